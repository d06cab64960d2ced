//! A reader of saved nodes, nodes in doubt, absent nodes and dropped trees.

use std::sync::Arc;

use rootline_protocol::{NodeId, Result};

use super::{Stage, inputs};
use crate::Tree;

/// Returns the number of reads that got an answer. None waits for the one before it, so a frozen node
/// wakes up to several.
pub(super) async fn read(stage: Arc<Stage>) -> u64 {
    let (world, mut reads) = (&stage.cluster.world, Vec::new());
    while stage.goes_on(stage.plan.think_ms).await {
        let trees = if world.dice.chance(0.8) { stage.live_trees() } else { stage.trees.lock().clone() };
        let tree = world.dice.pick(&trees);
        reads.push(world.spawn(async move { read_once(&tree).await }));
    }
    futures::future::join_all(reads).await.into_iter().flatten().flatten().count() as u64
}

async fn read_once(tree: &Tree) -> Result<()> {
    let (dice, via) = (tree.dice(), &tree.cluster.any());
    match dice.roll(0..20) {
        0 | 1 => tree.find_key(via, &inputs::key(dice)).await,
        2 => tree.search(&inputs::filter(dice), dice.pick(&[15, 100, 1000])).await,
        3 | 4 => {
            tree.common_ancestor(via, &Vec::from_iter((0..dice.roll(1..=3)).map(|_| pick_node(tree)))).await
        }
        5 => tree.describe(via).await.map(drop),
        6 => tree.unknown_kinds(via, &inputs::filter(dice).kinds.unwrap_or_default()).await.map(drop),
        7 => tree.list_trees(via).await.map(drop),
        8..13 => tree.path(via, pick_node(tree)).await.map(drop),
        _ => {
            let leaf = pick_node(tree);
            let depth = tree.model.lock().node(leaf).map_or(0, |node| node.depth);
            tree.narrowed_path(via, leaf, &inputs::path_query(dice, depth), inputs::format(dice))
                .await
                .map(drop)
        }
    }
}

pub(super) fn pick_node(tree: &Tree) -> NodeId {
    let (dice, model) = (tree.dice(), tree.model.lock());
    let (saved, streams) = (model.saved(), model.streams());
    let node = match dice.roll(0..10) {
        0..3 => saved.last().copied(),
        3..6 => model.deepest_saved(),
        6 | 7 if !saved.is_empty() => Some(dice.pick(saved)),
        // A stream's latest node, which may be in flight, or one that it has yet to number.
        _ if !streams.is_empty() => Some(dice.pick(&streams).end - dice.pick(&[0, 1, 1])),
        _ => None,
    };
    node.unwrap_or_else(|| dice.roll(0..=u64::MAX))
}
