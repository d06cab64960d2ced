//! Paths of lineages that are interleaved node by node, and whose ends the levels lack.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Format, NodeId, PathQuery};
use rootline_sim::Tree;
use rootline_sim::workload::{fall_silent, inputs};
use rootline_sim::world::{SlowKeys, World};

use crate::kit::*;

const LINEAGES: usize = 4;
/// Of each lineage, in a batch. A batch is a block.
const STAY: usize = 16;
/// The levels have so many batches, and lack the rest.
const SORTED: usize = 20;
const UNSORTED: usize = 1000;
/// A query node uses a manifest for three times as long.
const REFRESH: Duration = Duration::from_secs(60);

/// Gives the lineages' tips.
async fn lagging_levels(world: &Arc<World>) -> (Arc<Tree>, Vec<NodeId>) {
    let (block_nodes, block_bytes, block_topology_bytes) = (LINEAGES * STAY, 6 << 10, 16 << 10);
    let usual =
        Settings { block_nodes, block_bytes, block_topology_bytes, ..Settings::for_memory(256 << 20) };
    let (cluster, tree) =
        scene_with(world, [1, 1, 1], Settings { small_tree_bytes: 0, manifest_refresh: REFRESH, ..usual })
            .await;
    let (mut pens, mut tips) = (Vec::new(), [None; LINEAGES]);
    for _ in 0..3 {
        pens.push(Pen::open(&tree, "ingest-0").await);
    }
    for batch in 0..SORTED + UNSORTED {
        if batch == SORTED {
            fall_silent(&cluster).await;
            cluster.kill("compact-0");
        }
        let pen = &mut pens[batch % 3];
        let start = tree.model.lock().next_id(pen.stream);
        for lineage in (0..LINEAGES).cycle().take(block_nodes) {
            let payload = inputs::payload(tree.dice());
            tips[lineage] = Some(tree.model.lock().add(pen.stream, tips[lineage], payload));
        }
        pen.send(start..start + block_nodes as u64).await;
    }
    (tree, tips.into_iter().flatten().collect())
}

async fn unsorted_part(tree: &Tree, leaf: NodeId) -> Vec<u8> {
    let ask = move |node: Node| async move {
        let query = PathQuery { from_depth: Some((SORTED * STAY) as u32), ..PathQuery::default() };
        let reply = node.path("main", leaf, query, Format::Arrow).await?;
        Ok(reply.body.try_collect::<Vec<_>>().await?.concat())
    };
    tree.cluster.call("query-0", ask).await.unwrap()
}

/// A part is cached under its depths. So one that is cut otherwise is read and encoded again.
#[test]
fn a_path_is_cut_into_the_same_parts_in_whatever_order_its_blocks_come() {
    stories(0..2, |world| async move {
        let (tree, tips) = lagging_levels(&world).await;
        // So that its heads come from the store.
        tree.cluster.restart("ingest-0").await;
        tree.cluster.restart("query-0").await;
        let delay = Duration::from_millis(100);
        world.store.faults.lock().slow_keys = Some(SlowKeys { one_in: 2, salt: 0, delay });
        let cold = unsorted_part(&tree, tips[0]).await;
        assert!(cold == unsorted_part(&tree, tips[0]).await);
        tree.path("query-0", tips[0]).await.unwrap();
    });
}

#[test]
fn a_path_reads_each_unsorted_block_once_and_its_neighbours_read_none() {
    stories(0..2, |world| async move {
        let (tree, tips) = lagging_levels(&world).await;
        tree.cluster.restart("query-0").await;
        let cost = tree.path("query-0", tips[0]).await.unwrap().cost;
        assert!(cost.reads as usize <= 2 * UNSORTED && cost.rounds <= 20, "{cost:?}");
        for &tip in &tips[1..] {
            let cost = tree.path("query-0", tip).await.unwrap().cost;
            assert!(cost.reads <= 10, "{cost:?}");
        }
    });
}

#[test]
fn a_path_of_many_blocks_goes_on_with_levels_that_have_caught_up() {
    stories(0..2, |world| async move {
        let (tree, tips) = lagging_levels(&world).await;
        tree.cluster.restart("query-0").await;
        let last = PathQuery { last: Some(1), ..PathQuery::default() };
        tree.narrowed_path("query-0", tips[0], &last, Format::Arrow).await.unwrap();
        tree.cluster.restart("compact-0").await;
        wait(1.5 * REFRESH.as_secs_f64()).await;
        let cost = tree.path("query-0", tips[0]).await.unwrap().cost;
        // Each block has over 1,100 bytes. The first of them may come before the newer manifest does.
        assert!(cost.bytes as usize <= 750 * UNSORTED, "{cost:?}");
    });
}
