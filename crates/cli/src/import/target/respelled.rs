//! One cell can give several keys: `1e5` is a number in JSON and text in CSV, spaces around it may be padding, and `NA`
//! is no key only with `--null`. A saved node would then pass for a new one.

use std::pin::pin;

use anyhow::Result;
use futures::TryStreamExt;
use rootline_protocol::{NodeId, Payload, Payloads, Rows, limits};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::task::block_in_place;

use super::Lookup;
use super::saved::Content;
use crate::import::plan::Parent;
use crate::import::{Options, Plan, Progress};

/// A node of the tree that the plan lacks, and that differs from a new one only in how its key is spelled.
pub struct Respelled {
    pub id: NodeId,
    pub saved_key: String,
    pub new_key: Option<String>,
}

/// `saved` has each position's id, if the tree has it.
pub async fn find(
    tree: &Lookup,
    plan: &Plan,
    saved: &[Option<NodeId>],
    options: &Options,
    progress: &Progress,
) -> Result<Option<Respelled>> {
    if saved.iter().all(Option::is_some) {
        return Ok(None);
    }
    let mut keys = tree.new_keys();
    for_each_spelling(plan, saved, options, |_, _, key| keys.push(&key))?;
    let matches = tree.find(keys, progress).await?;
    if matches.is_empty() {
        return Ok(None);
    }
    let mut sought = FxHashMap::default();
    for_each_spelling(plan, saved, options, |parent, payload, key| {
        if matches.of(&key).len() > 0 {
            let mut respelled = Payloads::default();
            respelled.push_with_key(Some(&key), payload);
            sought.insert(
                (parent, Content::of(respelled.get(0)).whole),
                (key, payload.key().map(String::from)),
            );
        }
        Ok(())
    })?;
    let (mut ids, in_plan) = (matches.into_ids(), FxHashSet::from_iter(saved.iter().flatten()));
    ids.retain(|id| !in_plan.contains(id));
    let mut replies = pin!(tree.read(&ids, Vec::<Rows>::new));
    while let Some(reply) = replies.try_next().await? {
        for rows in reply {
            for ((&id, &parent), payload) in rows.ids.iter().zip(&rows.parents).zip(rows.payloads.iter()) {
                if let Some((saved_key, new_key)) = sought.remove(&(parent, Content::of(payload).whole)) {
                    return Ok(Some(Respelled { id, saved_key, new_key }));
                }
            }
        }
    }
    Ok(None)
}

/// `visit` gets each new node that is a root or has a saved parent, once for each other spelling of its key.
fn for_each_spelling(
    plan: &Plan,
    saved: &[Option<NodeId>],
    options: &Options,
    mut visit: impl FnMut(Option<NodeId>, Payload<'_>, String) -> Result<()>,
) -> Result<()> {
    let id_at = |position: u32| saved[position as usize];
    block_in_place(|| {
        plan.for_each(|node| {
            let mut others = match node.payload.key() {
                Some(key) => other_spellings(key, plan.has_exponents),
                None => Vec::from_iter(options.null.clone()),
            };
            others.retain(|other| (1..=limits::KEY_BYTES).contains(&other.len()));
            if others.is_empty() || id_at(node.position).is_some() {
                return Ok(());
            }
            let parent = match node.parent {
                Parent::None => None,
                Parent::Saved(id) => Some(id),
                Parent::Planned(position) if id_at(position).is_none() => return Ok(()),
                Parent::Planned(position) => id_at(position),
            };
            others.into_iter().try_for_each(|other| visit(parent, node.payload, other))
        })
    })
}

/// Without its padding, and with an exponent in place of its zeros or the other way round. A key that may be
/// hexadecimal, such as `1e3`, is taken for a number only if the file says so.
fn other_spellings(key: &str, has_exponents: bool) -> Vec<String> {
    if key.trim() != key {
        return vec![key.trim().into()];
    }
    if has_exponents && key.parse::<i64>().is_ok() {
        let zeros = (key.len() - key.trim_end_matches('0').len()).min(key.len() - 1);
        let spell = |zeros| ['e', 'E'].map(|letter| format!("{}{letter}{zeros}", &key[..key.len() - zeros]));
        return (1..=zeros).flat_map(spell).collect();
    }
    let number = key
        .parse()
        .ok()
        .filter(|number: &f64| number.is_finite() && key.contains(['e', 'E']) && key.contains('.'));
    // As a decimal of 18 places shows it.
    Vec::from_iter(
        number.map(|number| format!("{number:.18}").trim_end_matches('0').trim_end_matches('.').into()),
    )
}
