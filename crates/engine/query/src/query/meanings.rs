//! Decides which of a tree's kinds are crashes and faults, for every client.

use std::collections::BTreeSet;
use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::{ALL_CRASHES, ALL_FAULTS, BugsQuery, CausesQuery, Code, Meaning, Meanings, Result};

use super::{Queries, kinds};
use crate::admission::Class;
use crate::base::Trace;
use crate::catalog::Tree;

/// Of all the kinds that the tree has, or had before a pruning.
#[boxed]
pub async fn of_tree(queries: &Queries, tree: Arc<Tree>) -> Result<Meanings> {
    let all = some_of(queries, &tree, |kind| Meaning::of(kind).is_some()).await?;
    if !all.truncated {
        return Ok(all);
    }
    let (crash, fault) =
        (some_of(queries, &tree, is_crash).await?.crash, some_of(queries, &tree, is_fault).await?.fault);
    Ok(Meanings { crash, fault, ..all })
}

type Choice = fn(&str) -> bool;

fn is_crash(kind: &str) -> bool {
    Meaning::of(kind) == Some(Meaning::Crash)
}

fn is_fault(kind: &str) -> bool {
    Meaning::of(kind) == Some(Meaning::Fault)
}

#[boxed]
async fn some_of(queries: &Queries, tree: &Tree, only: Choice) -> Result<Meanings> {
    let (admission, trace) = (queries.limits.admission(Class::Scan), &Trace::default());
    let views = tree.prove_all(trace).await?;
    let (_, counts) = kinds::count_some(&admission, tree, &views, Some(only), trace).await?;
    let mut meanings = Meanings { truncated: counts.is_full(), ..Meanings::default() };
    meanings.extend(counts.events.into_keys());
    if !tree.life().pruned.is_empty() {
        match tree.stored_findings().await {
            // The questions that need them fail by themselves.
            Err(error) if error.code == Code::Corrupt => {}
            found => {
                let mut found = found?;
                found.bugs.retain(|_, bugs| !bugs.is_empty());
                meanings.extend(found.kinds.into_iter().flatten().chain(found.bugs.into_keys()));
            }
        }
    }
    Ok(meanings)
}

/// Spells out [`ALL_CRASHES`]. Returns the kinds that it leaves out, since a pruning has not kept their bugs.
#[boxed]
pub async fn spell_out_crashes(
    queries: &Queries,
    tree: &Arc<Tree>,
    against: Option<&Arc<Tree>>,
    kinds: &mut BTreeSet<String>,
) -> Result<BTreeSet<String>> {
    let (mut crashes, mut removed) = (BTreeSet::new(), BTreeSet::new());
    if !kinds.remove(ALL_CRASHES) {
        return Ok(removed);
    }
    let trees = Vec::from_iter(against.into_iter().chain([tree]));
    for &tree in &trees {
        crashes.extend(whole(some_of(queries, tree, is_crash).await?)?.crash);
    }
    for tree in trees {
        if tree.is_thinned(Some(&crashes)).await? {
            let stored = tree.stored_findings().await?.bugs;
            for kind in &crashes {
                if !stored.contains_key(kind) && tree.has_thinned(kind).await? {
                    removed.insert(kind.clone());
                }
            }
        }
    }
    kinds.extend(&crashes - &removed);
    kinds.extend(BugsQuery::default().kinds);
    Ok(&removed - kinds)
}

/// Spells out [`ALL_FAULTS`].
#[boxed]
pub async fn spell_out_faults(queries: &Queries, tree: &Arc<Tree>, query: &mut CausesQuery) -> Result<()> {
    // A fault may be named like a crash, as `node_crash` is.
    query.kinds.retain(|kind| !query.of.contains(kind));
    if query.of.remove(ALL_FAULTS) {
        let faults = &whole(some_of(queries, tree, is_fault).await?)?.fault - &query.kinds;
        query.of.extend(if faults.is_empty() { &CausesQuery::default().of - &query.kinds } else { faults });
    }
    Ok(())
}

fn whole(meanings: Meanings) -> Result<Meanings> {
    match meanings.truncated {
        true => Err(Code::TooLarge.error("too many kinds are named like crashes or faults; name the kinds")),
        false => Ok(meanings),
    }
}
