//! Decides which stretches a job's marks need packed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{NodeId, Result};

use super::errands::Crew;
use super::memory::Memory;
use super::plan::{Route, Step, route_of};
use super::read;
use super::stretches::{self, Stretch};
use crate::fault::{Outcome, broken_links};
use crate::format::manifest::Run;
use crate::format::names::{FileName, PACKS};
use crate::format::rows::{Row, marked_anchor};
use crate::id;
use crate::skiptree::Link;
use crate::store::Trace;
use crate::tree::Tree;

/// Anchors that are not recent are looked up in tasks of this many, and so many tasks at once.
const TASK_ANCHORS: usize = 32;
const TASKS_IN_FLIGHT: usize = 32;
/// An anchor is old once this many times the packer's memory has been appended after it.
const OLD_AFTER: u64 = 3;

/// The stretches that the marks need, and those above them that have no pack yet, shallowest first.
/// The routes above all of them are in `memory` afterwards.
pub async fn unpacked_stretches(
    crew: &Crew,
    memory: &mut Memory,
    marks: &[Row],
) -> Result<Vec<Arc<Stretch>>> {
    let mut found = BTreeMap::<Link, Arc<Stretch>>::new();
    let (mut anchors, mut needed): (BTreeSet<Link>, _) = (marks.iter().map(marked_anchor).collect(), false);
    while !anchors.is_empty() {
        let unknown = anchors.into_iter().filter(|anchor| memory.route(anchor.id).is_none());
        let (mut unpacked, older): (Vec<_>, Vec<_>) = unknown.partition(|anchor| memory.is_recent(anchor.id));
        for (&anchor, finding) in older.iter().zip(examine_all(&crew.tree, &older, needed).await?) {
            match finding {
                Finding::Packed(step) => memory.remember(anchor.id, step),
                Finding::Unpacked => unpacked.push(anchor),
                Finding::NotWorthIt => {}
            }
        }
        let stretches = stretches::find(crew, &unpacked).await?;
        anchors = stretches.iter().filter_map(|stretch| stretch.above).collect();
        found.extend(stretches.into_iter().map(|stretch| (stretch.anchor, Arc::new(stretch))));
        anchors.retain(|anchor| !found.contains_key(anchor));
        needed = true;
    }
    Ok(found.into_values().collect())
}

enum Finding {
    Packed(Arc<Step>),
    Unpacked,
    NotWorthIt,
}

async fn examine_all(tree: &Arc<Tree>, anchors: &[Link], needed: bool) -> Result<Vec<Finding>> {
    let start = |anchors: Vec<Link>| {
        let for_task = tree.clone();
        tree.context.runtime.spawn_child(async move {
            try_join_all(anchors.into_iter().map(|anchor| examine(&for_task, anchor.id, needed))).await
        })
    };
    let tasks = anchors.chunks(TASK_ANCHORS).map(<[Link]>::to_vec).collect_vec();
    stream::iter(tasks).map(start).buffered(TASKS_IN_FLIGHT).try_concat().await
}

/// An anchor is `needed` if a stretch below it is being packed.
async fn examine(tree: &Tree, anchor: NodeId, needed: bool) -> Result<Finding> {
    if let Some(step) = read::usable(tree, stored_route(tree, anchor).await)?.flatten() {
        return Ok(Finding::Packed(step));
    }
    if needed || !is_old(tree, anchor).await? {
        return Ok(Finding::Unpacked);
    }
    // An old stretch costs two reads a block. Forks from old nodes mark many, so one waits until the
    // path has three stretches in a row without a pack.
    let trace = Trace::default();
    let climbed = tree.head(anchor, &trace).await?.and_then(|head| head.topology.climb(anchor));
    let (entry, _) = climbed.ok_or_else(|| broken_links(anchor))?;
    let Some(above) = entry.marked_anchor() else { return Ok(Finding::NotWorthIt) };
    let address = read::usable(tree, read::address(tree, above.id, &trace).await)?.flatten();
    Ok(if address.is_some() { Finding::NotWorthIt } else { Finding::Unpacked })
}

/// Whether so much has been appended since `id` that its neighbours' blocks are unlikely to be wanted too.
async fn is_old(tree: &Tree, id: NodeId) -> Result<bool> {
    let (partition, trace) = (tree.partition(id::partition(id)), Trace::default());
    let location = partition.despite_compaction(&trace, || partition.locate(id, &trace)).await?;
    let Some(FileName::Data(name)) = location.map(|location| location.file.name) else { return Ok(false) };
    let (view, packed) =
        (partition.known(), tree.partition(PACKS).known().manifest.packing.cursor(partition.key.number));
    let since = view.manifest.runs.iter().skip_while(|run| run.files.iter().all(|file| file.name != name));
    let bytes: u64 = since.take_while(|run| run.slots.end <= packed).map(Run::bytes).sum();
    Ok(bytes * u64::from(tree.partition_count()) > OLD_AFTER * tree.context.pack_budget.bytes())
}

async fn stored_route(tree: &Tree, anchor: NodeId) -> Outcome<Route> {
    let trace = Trace::default();
    let Some(address) = read::address(tree, anchor, &trace).await? else { return Ok(None) };
    let pack = read::head(tree, address, &trace).await?;
    let above = read::whole_route(tree, &pack, &trace).await?;
    Ok(route_of([pack.reference()].into_iter().chain(above)))
}
