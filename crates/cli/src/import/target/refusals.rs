//! Says why a plan cannot be added to a tree, and what to do.

use rootline_protocol::NodeId;

use super::DRAWN_IDS;
use super::overlap::{Clash, Twins};
use super::respelled::Respelled;
use crate::import::Plan;

const TWINS_NAMED: usize = 5;

pub fn clash(tree: &str, plan: &Plan, Clash { key, id, has_same_events }: &Clash) -> String {
    let difference = if *has_same_events { "another parent" } else { "other events" };
    let for_exports = match plan.ids.first() {
        Some(id) if DRAWN_IDS.contains(id) => {
            ". If these are two nodes of one tree, whose earlier exports are imported, add --source same"
        }
        _ => "",
    };
    format!(
        "{tree} already has the key {key:?} with {difference}, as `rootline path {tree} --id {id} --last 2 --nodes all` \
         shows. Saved nodes never change: read the file with the options that it was imported with, give a changed \
         node a new key, or import into another tree{for_exports}"
    )
}

pub fn respelled(tree: &str, Respelled { id, saved_key, new_key }: &Respelled) -> String {
    let new_key = new_key.as_ref().map_or("no key".into(), |key| format!("the key {key:?}"));
    format!(
        "{tree} already has the key {saved_key:?} on node {id}, and the file has a node with the same parent and events \
         and {new_key}. If that is the same node, spell its key as it was saved. If not, put both in the file"
    )
}

pub fn twins(tree: &str, plan: &Plan, twins: &Twins) -> String {
    format!(
        "siblings that look alike cannot be told apart: {}. No record says which is which, and what lies below them \
         does not settle it, or takes too long to compare. Use another target, or if only some paths were given, first \
         import a whole export of their tree",
        name(tree, plan, twins)
    )
}

pub fn roots(tree: &str, plan: &Plan, roots: &Twins) -> String {
    format!(
        "roots that look alike cannot be told apart: {}. If the saved ones came from the same tree as this file, add \
         --source same, and the file's are added beside them. That needs their ids, which the import of a whole export \
         records. To take them for the same roots, as in a whole export of a copy, add --source other",
        name(tree, plan, roots)
    )
}

fn name(tree: &str, plan: &Plan, Twins { positions, ids }: &Twins) -> String {
    let ours =
        Vec::from_iter(positions.iter().filter_map(|&position| plan.ids.get(position as usize).copied()));
    let ours = if ours.is_empty() { "the node with their key".into() } else { list(&ours) };
    format!("{} in {tree}, and {ours} in the source", list(ids))
}

fn list(ids: &[NodeId]) -> String {
    let named = Vec::from_iter(ids.iter().take(TWINS_NAMED).map(NodeId::to_string)).join(", ");
    if ids.len() > TWINS_NAMED { format!("{named} and {} more", ids.len() - TWINS_NAMED) } else { named }
}
