//! With no faults, every answer equals the model's plain walk along parents.

use std::sync::Arc;

use parking_lot::Mutex;
use rootline_engine::Settings;
use rootline_protocol::{NodeId, Role};
use rootline_sim::layout::Object;
use rootline_sim::workload::{fall_silent, inputs, random_settings, read_back};
use rootline_sim::world::Mishap;
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

/// Grows a random forest over a few streams, cut into random batches.
async fn grow_randomly(tree: &Arc<Tree>, pens: &mut [Pen], batches: usize) {
    let dice = tree.dice();
    let fork_rate = dice.pick(&[0.02, 0.2, 1.0]);
    for _ in 0..batches {
        let pen = &mut pens[dice.roll(0..pens.len())];
        let start = tree.model.lock().next_id(pen.stream);
        for id in start..start + dice.skewed(40) {
            if dice.chance(fork_rate) {
                let model = tree.model.lock();
                let own = (id > pen.stream).then(|| dice.roll(pen.stream..id));
                let saved = (!model.saved().is_empty()).then(|| dice.pick(model.saved()));
                pen.tip =
                    dice.pick(&[None, own, own, saved, saved, model.deepest_saved(), model.deepest_saved()]);
            }
            pen.number(1);
        }
        pen.send(start..pen.leaf() + 1).await;
    }
}

async fn open_pens(tree: &Arc<Tree>, count: usize) -> Vec<Pen> {
    futures::future::join_all((0..count).map(|_| Pen::open(tree, "query-0"))).await
}

/// Everything, then some narrowed paths and common ancestors.
async fn ask_everything(tree: &Tree) {
    read_back(tree).await;
    let (dice, saved) = (tree.dice(), tree.model.lock().saved().to_vec());
    for _ in 0..5 {
        let (leaf, via) = (dice.pick(&saved), tree.cluster.any());
        let query = inputs::path_query(dice, tree.model.lock()[leaf].depth);
        tree.narrowed_path(&via, leaf, &query, inputs::format(dice)).await.unwrap();
        tree.common_ancestor(&via, &[leaf, dice.pick(&saved)]).await.unwrap();
    }
}

#[test]
fn random_trees_read_the_same_before_and_after_every_compaction_and_restart() {
    stories(0..12, |world| async move {
        let settings = Settings { backlog_slots: 2048, ..random_settings(&world.dice) };
        let (cluster, tree) = scene_with(&world, [2, 1, 1], settings).await;
        tree.grow_to(world.dice.roll(1..=3)).await;
        let (mut pens, mut steps) = (open_pens(&tree, 4).await, 0);
        for _ in 0..4 {
            cluster.pause("compact-0");
            grow_randomly(&tree, &mut pens, 8).await;
            ask_everything(&tree).await;

            // The compactor runs until it next replaces a manifest, and stops there while all is read.
            loop {
                let swap = world.store.trap_next(Mishap::SlowReply, |request| {
                    request.writes(Object::Manifest) || request.writes(Object::LevelsManifest)
                });
                cluster.resume("compact-0");
                let is_done = tokio::select! {
                    biased;
                    _ = swap.sprung() => false,
                    () = fall_silent(&cluster) => true,
                };
                cluster.pause("compact-0");
                swap.release();
                if is_done {
                    break;
                }
                wait(0.05).await;
                if world.dice.chance(0.5) {
                    cluster.restart(&cluster.any()).await;
                }
                ask_everything(&tree).await;
                steps += 1;
            }
            cluster.restart_all().await;
        }
        assert!(steps >= 8, "only {steps} compaction steps were checked");
        assert_intact(&tree).await;
    });
}

#[test]
fn paths_of_length_one_two_and_around_each_power_of_two_are_whole() {
    stories(0..3, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        tree.grow_to(2).await;
        let (mut pens, mut tip) = (open_pens(&tree, 3).await, None);
        while tree.model.lock().saved().len() <= 2049 {
            let pen = &mut pens[world.dice.roll(0..3)];
            pen.tip = tip;
            tip = Some(pen.write(world.dice.skewed(200) as usize).await);
        }
        let path = tree.model.lock().lineage(tip.unwrap());
        let ask_each_length = async || {
            for length in (1..=11).flat_map(|power| [(1 << power) - 1, 1 << power, (1 << power) + 1]) {
                assert_eq!(tree.path("query-0", path[length - 1]).await.unwrap().nodes, length as u64);
            }
        };
        ask_each_length().await;
        cluster.add(Role::Compact).await;
        fall_silent(&cluster).await;
        cluster.restart_all().await;
        ask_each_length().await;
    });
}

#[test]
fn ids_may_fall_as_depth_rises() {
    story(|world| async move {
        let (_, tree) = scene(&world, [2, 1, 1]).await;
        tree.grow_to(3).await;
        let (mut pens, mut tip) = (open_pens(&tree, 150).await, None);
        pens.sort_by_key(|pen| std::cmp::Reverse(pen.stream));
        for pen in &mut pens {
            pen.tip = tip;
            tip = Some(pen.write(1).await);
        }
        assert!(tree.model.lock().lineage(tip.unwrap()).is_sorted_by(|parent, child| parent > child));
        ask_everything(&tree).await;
        assert_intact(&tree).await;
    });
}

/// A walk along parents would take a round for each node, since no two of a path share a block.
/// The stored levels are lost, and no cap on lookups in flight adds rounds of its own.
/// Levels are random, so the bound is for the median of nine trees, and twice as much for the worst.
#[test]
fn lookups_take_a_logarithmic_number_of_rounds() {
    const LINEAGES: usize = 4;
    const POWERS: [u32; 3] = [5, 8, 11];
    let rounds = &Mutex::new(POWERS.map(|_| Vec::new()));
    stories(0..9, |world| async move {
        let settings = Settings {
            block_nodes: LINEAGES,
            file_bytes: 1 << 20,
            page_rows: 1024,
            lookups_in_flight: 2048,
            heads_with_leaf: 0,
            ..Settings::tiny()
        };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        let mut tips: [Option<NodeId>; LINEAGES] = Default::default();
        for node in 0..2048 * LINEAGES {
            pen.tip = tips[node % LINEAGES];
            tips[node % LINEAGES] = Some(pen.number(1).start);
        }
        let batches = (pen.stream..=pen.leaf()).step_by(1024).map(|start| start..start + 1024);
        for ids in batches {
            pen.send(ids).await;
        }
        fall_silent(&cluster).await;
        lose_levels(&tree).await;

        let path = tree.model.lock().lineage(pen.leaf());
        for (size, power) in POWERS.into_iter().enumerate() {
            cluster.restart("query-0").await;
            let cost = tree.path("query-0", path[(1 << power) - 1]).await.unwrap().cost;
            assert!(cost.reads >= 1 << power, "the path is scattered: {cost:?}");
            rounds.lock()[size].push(cost.rounds);
        }
    });
    for (power, rounds) in POWERS.into_iter().zip(&mut *rounds.lock()) {
        rounds.sort_unstable();
        let bound = 2 * power + 6;
        assert!(rounds[4] <= bound && rounds[8] <= 2 * bound, "2^{power} nodes took {rounds:?} rounds");
    }
}

#[test]
fn an_ancestry_is_completed_from_a_head_that_was_cached_before_a_merge() {
    stories(0..8, |world| async move {
        let settings = Settings {
            block_topology_bytes: 4096,
            idle_after: std::time::Duration::from_secs(120),
            ..Settings::tiny()
        };
        let cluster = Cluster::start(&world, settings, [2, 1, 1]).await;
        wait(2.0).await;
        let tree = Tree::create(&cluster, "main", 2).await;
        let (mut trunk, mut other) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        // Links into other streams make entries large enough to be stored thin.
        for _ in 0..32 {
            let mut pen = pen_in(&tree, 1).await;
            pen.tip = other.tip;
            other.tip = Some(pen.write(8).await);
            other.owner = pen.owner;
        }
        trunk.tip = other.tip;
        cluster.kill("compact-0");

        // The fork's trail is short, but a merge puts it under an entry whose trail is full.
        trunk.write(12).await;
        for _ in 0..9 {
            trunk.write(1).await;
        }
        let (fork, owner) = (trunk.leaf(), trunk.owner.clone());
        tree.path(&other.owner, fork).await.unwrap();
        cluster.restart("compact-0").await;
        fall_silent(&cluster).await;

        // So a trail starts at the fork, which the other node still holds thin.
        cluster.restart(&owner).await;
        let mut branch = pen_in(&tree, 0).await;
        branch.tip = Some(fork);
        other.tip = Some(branch.write(1).await);
        cluster.restart(&owner).await;
        // The tower that it completes is stored whole once the trail is full.
        for _ in 0..8 {
            other.write(1).await;
        }
        assert_intact(&tree).await;
    });
}
