//! A tree's rules, and the labels of a stored block.

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{NodeId, Result};
use rustc_hash::FxHashMap;

use crate::base::fault::broken_links;
use crate::base::wire::Reader;
use crate::base::{Settings, Trace};
use crate::catalog::Tree;
use crate::cells::Rules;
use crate::cells::label::Labels;
use crate::format::block::Head;
use crate::skiptree::{Ancestry, Levels};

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
        step_bytes: 4000,
        ..usual
    }
}

/// Those that ingest gave the block, if it has any.
pub fn stored(head: &Head) -> Option<Labels> {
    Labels::decode(&mut Reader(head.labels.as_deref()?))
}

/// The stored ones, or else those that its towers give, if they are whole.
pub fn at_hand(head: &Head, rules: &Rules) -> Option<Labels> {
    stored(head).or_else(|| Labels::from_towers(&head.topology, rules, |_| None))
}

/// The same in any case. That may take the head of each node that a thin entry rests on.
pub async fn of(tree: &Tree, head: &Head, trace: &Trace) -> Result<Labels> {
    let (rules, topology) = (&rules(tree), &head.topology);
    if let Some(labels) = at_hand(head, rules) {
        return Ok(labels);
    }
    let bases = topology.entry_ids().filter_map(|id| topology.climb(id)?.0.base()).unique();
    let look_up = async |base| Result::<_>::Ok((base, whole_ancestry(tree, base, &trace.fork()).await?));
    let bases = FxHashMap::from_iter(try_join_all(bases.map(look_up).collect_vec()).await?);
    Labels::from_towers(topology, rules, |base| bases.get(&base).cloned())
        .ok_or_else(|| broken_links(head.ids().start))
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
