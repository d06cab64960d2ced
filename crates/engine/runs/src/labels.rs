//! A tree's rules, and the labels of a stored block.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Result};
use rustc_hash::FxHashMap;

use crate::base::fault::broken_links;
use crate::base::wire::Reader;
use crate::base::{Settings, Trace, id};
use crate::catalog::Tree;
use crate::cells::Rules;
use crate::cells::label::{Label, Labels};
use crate::format::block::Head;
use crate::lsm::{FileBlocks, StampedHead};
use crate::skiptree::{Ancestry, Levels, Link};

const FILES_AT_ONCE: usize = 2;
const LOOKUPS_IN_FLIGHT: usize = 64;

pub fn rules(tree: &Tree) -> Rules {
    rules_for(&tree.storage.settings, tree.levels())
}

/// A pruned tree is nearly all trunks, and is kept for long. So its copies repeat nothing.
pub fn rules_of_jobs(tree: &Tree) -> Rules {
    Rules { repeats_kinds: !tree.is_pruned_copy(), ..rules(tree) }
}

pub fn rules_for(settings: &Settings, levels: Levels) -> Rules {
    let usual = Rules { top_level: settings.stored_levels[2], ..Rules::new(levels) };
    if !settings.runs.has_tiny_cells {
        return usual;
    }
    Rules {
        crowd: 2000,
        narrow_width: 4,
        promotion_nodes: 64,
        saved_promotions: 4,
        reserved_promotions: 1,
        huge_node_bytes: 16 << 10,
        shared_page_nodes: 16,
        long_chain: 8,
        copied_chain: 16,
        route_page_bytes: 128,
        whole_routes_bytes: 512,
        giant_nodes: 2000,
        giant_tips: 64,
        read_bytes: 16_000,
        ..usual
    }
}

/// Those that ingest gave the block, if it has any.
pub fn stored(head: &Head) -> Option<Labels> {
    Labels::decode(&mut Reader(head.labels.as_deref()?))
}

/// Of the entry of the stay that ends at `id`, in a block that has none. A thin entry takes the head of its base.
pub async fn of_stay(tree: &Tree, head: &Head, id: NodeId, trace: &Trace) -> Result<Labels> {
    let (mut entry, ids) = head.topology.climb(id).ok_or_else(|| broken_links(id))?;
    if let Some(base) = entry.base() {
        entry.complete(&whole_ancestry(tree, base, trace).await?, tree.levels());
    }
    let (first, mut labels) = (ids.nth(0).ok_or_else(|| broken_links(id))?, Labels::default());
    labels.push((first - head.ids().start) as u32, Label::from_tower(&entry, &rules(tree)));
    Ok(labels)
}

/// For each block the stored ones, or else those that its towers give.
#[boxed]
pub async fn of_blocks(tree: &Tree, heads: Vec<Arc<Head>>, bytes: usize) -> Result<Vec<Labels>> {
    let (runtime, rules, of_job) = (&tree.storage.runtime, rules(tree), heads.clone());
    let at_hand = move || {
        let label =
            |head: &Arc<Head>| stored(head).or_else(|| Labels::from_towers(&head.topology, &rules, |_| None));
        let labels = of_job.iter().map(label).collect_vec();
        let thin =
            of_job.iter().zip(&labels).filter(|(_, labels)| labels.is_none()).map(|(head, _)| &head.topology);
        let bases = thin.flat_map(|thin| thin.entry_ids().filter_map(|id| thin.climb(id)?.0.base()));
        let bases = bases.sorted_unstable().dedup().collect_vec();
        (labels, bases)
    };
    let (labels, bases) = runtime.compute(bytes, at_hand).await;
    let work = if bases.is_empty() { 0 } else { bytes };
    let tops = tops_above(tree, bases).await?;
    let complete = move || {
        let base =
            |id| Some(Ancestry { tower: tops.get(&id)?.iter().copied().collect(), ..Ancestry::default() });
        let label = |(labels, head): (Option<Labels>, &Arc<Head>)| {
            let labels = labels.or_else(|| Labels::from_towers(&head.topology, &rules, base));
            labels.ok_or_else(|| broken_links(head.ids().start))
        };
        labels.into_iter().zip(&heads).map(label).collect()
    };
    runtime.compute(work, complete).await
}

/// The nearest high ancestor of each of these nodes, which are in order. Where lineages interleave they are in nearly every
/// block of some seconds, which no cache holds. So their heads are read in bulk, a few files at a time.
async fn tops_above(tree: &Tree, ids: Vec<NodeId>) -> Result<FxHashMap<NodeId, Option<Link>>> {
    let (rules, trace, mut files) = (rules(tree), &Trace::default(), Vec::new());
    for ids in ids.chunk_by(|&a, &b| id::bank(a) == id::bank(b)) {
        files.extend(tree.partition_of(ids[0], trace).await?.blocks_around(ids, 0, &(0..u64::MAX)).await?.0);
    }
    let top = move |ancestry: Ancestry| ancestry.tower.into_iter().rfind(|link| rules.is_high(link.id));
    let ids = Arc::new(ids);
    let of_file = |file: FileBlocks| {
        let (bytes, ids) = (file.head_bytes(), ids.clone());
        async move {
            let heads = file.heads().await?;
            let find = move || {
                let mut found = Vec::new();
                for StampedHead { head, .. } in heads {
                    let [first, end] =
                        [head.ids().start, head.ids().end].map(|at| ids.partition_point(|&id| id < at));
                    let whole = |id| head.topology.ancestry(id, rules.levels).filter(|own| !own.is_thin);
                    found.extend(ids[first..end].iter().filter_map(|&id| Some((id, top(whole(id)?)))));
                }
                found
            };
            Result::<_>::Ok(tree.storage.runtime.compute(bytes, find).await)
        }
    };
    let mut tops =
        FxHashMap::from_iter(stream::iter(files).map(of_file).buffered(FILES_AT_ONCE).try_concat().await?);
    // A merge has joined the blocks of a few, which are thin themselves.
    let thin = ids.iter().copied().filter(|id| !tops.contains_key(id)).collect_vec();
    let look_up = |id| async move { Result::<_>::Ok((id, top(whole_ancestry(tree, id, trace).await?))) };
    let rest: Vec<_> = stream::iter(thin).map(look_up).buffered(LOOKUPS_IN_FLIGHT).try_collect().await?;
    tops.extend(rest);
    Ok(tops)
}

pub(crate) async fn whole_ancestry(tree: &Tree, id: NodeId, trace: &Trace) -> Result<Ancestry> {
    let (mut stored, mut next) = (Vec::new(), Some(id));
    while let Some(id) = next {
        let ancestry = tree.head(id, trace).await?.and_then(|head| head.topology.ancestry(id, tree.levels()));
        let ancestry = ancestry.ok_or_else(|| broken_links(id))?;
        next = ancestry.base();
        stored.push(ancestry);
    }
    let complete = |base: Ancestry, mut thin: Ancestry| {
        thin.complete(&base, tree.levels());
        thin
    };
    Ok(stored.into_iter().rev().reduce(complete).expect("it has the node's own"))
}
