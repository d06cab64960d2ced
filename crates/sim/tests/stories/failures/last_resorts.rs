//! The last node of a role has its work, although the coordinator cannot call it.

use std::sync::Arc;

use rootline_protocol::Role;
use rootline_sim::world::World;
use tokio::time::Instant;

use crate::kit::*;

#[test]
fn the_only_ingest_node_restarts_while_it_is_cut_off_from_the_coordinator() {
    for (coordinator, is_both_ways) in [("compact-0", false), ("compact-0", true), ("query-0", true)] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            // The one that stays becomes the coordinator.
            let others = cluster.named(|_| true).into_iter().filter(|node| node != coordinator);
            let others = Vec::from_iter(others);
            others.iter().for_each(|node| cluster.kill(node));
            wait(10.0).await;
            for node in &others {
                cluster.restart(node).await;
            }
            wait(5.0).await;
            let mut pen = Pen::open(&tree, "query-0").await;
            if is_both_ways {
                world.network.cut(coordinator, "ingest-0");
            } else {
                world.network.unreachable.lock().insert("ingest-0".into());
                pen.via = "ingest-0".into();
            }
            for _ in 0..3 {
                wait(5.0).await;
                cluster.restart("ingest-0").await;
                let began = Instant::now();
                pen.write(1).await;
                let took = began.elapsed().as_secs_f64();
                assert!(took < 10.0, "{took}");
            }
        });
    }
}

/// Its stream is at `ingest-0`, the only ingest node, and `compact-0` is the coordinator.
async fn pen_beside_a_cut(world: &Arc<World>) -> Pen {
    let (cluster, tree) = scene(world, [1, 1, 1]).await;
    for node in ["ingest-0", "query-0"] {
        cluster.drain(node).await;
    }
    wait(5.0).await;
    for node in ["ingest-0", "query-0"] {
        cluster.restart(node).await;
    }
    wait(5.0).await;
    let pen = Pen::open(&tree, "query-0").await;
    world.network.cut("compact-0", "ingest-0");
    wait(5.0).await;
    pen
}

async fn assert_soon_saved_by(pen: &mut Pen, owner: &str) {
    let began = Instant::now();
    pen.write(1).await;
    let took = began.elapsed().as_secs_f64();
    assert!(took < 10.0 && pen.owner == owner, "{} after {took} s", pen.owner);
}

#[test]
fn the_only_ingest_node_leaves_and_comes_back_while_it_is_cut_off_from_the_coordinator() {
    story(|world| async move {
        let mut pen = pen_beside_a_cut(&world).await;
        for absence in [0.0, 90.0] {
            pen.tree.cluster.drain("ingest-0").await;
            wait(absence).await;
            pen.tree.cluster.restart("ingest-0").await;
            assert_soon_saved_by(&mut pen, "ingest-0").await;
        }
    });
}

#[test]
fn a_node_that_nobody_can_call_gets_the_work_only_once_the_last_has_died() {
    story(|world| async move {
        let mut pen = pen_beside_a_cut(&world).await;
        world.network.unreachable.lock().insert("ingest-1".into());
        pen.tree.cluster.add(Role::Ingest).await;
        for _ in 0..20 {
            wait(1.0).await;
            assert_soon_saved_by(&mut pen, "ingest-0").await;
        }
        pen.tree.cluster.kill("ingest-0");
        pen.via = "ingest-1".into();
        assert_soon_saved_by(&mut pen, "ingest-1").await;
    });
}

#[test]
fn a_node_that_others_reach_takes_the_work_back_from_one_that_nobody_can_call() {
    story(|world| async move {
        let mut pen = pen_beside_a_cut(&world).await;
        world.network.unreachable.lock().insert("ingest-1".into());
        pen.tree.cluster.add(Role::Ingest).await;
        for absence in [4.0, 90.0] {
            pen.tree.cluster.kill("ingest-0");
            wait(absence).await;
            pen.tree.cluster.restart("ingest-0").await;
            for _ in 0..10 {
                assert_soon_saved_by(&mut pen, "ingest-0").await;
                wait(1.0).await;
            }
        }
    });
}

#[test]
fn a_dead_owner_leaves_the_work_to_one_of_its_peers_that_the_coordinator_cannot_call() {
    for (peers, is_both_ways) in [(1, false), (1, true), (2, true)] {
        story(|world| async move {
            let mut pen = pen_beside_a_cut(&world).await;
            let cluster = pen.tree.cluster.clone();
            // With these, most members still hear the coordinator.
            for _ in 0..3 {
                cluster.add(Role::Query).await;
            }
            for _ in 1..peers {
                let peer = cluster.add(Role::Ingest).await;
                wait(5.0).await;
                world.network.cut("compact-0", &peer);
            }
            if is_both_ways {
                cluster
                    .named(|role| role == Role::Ingest)
                    .iter()
                    .for_each(|peer| world.network.cut(peer, "compact-0"));
            }
            let victim = cluster.add(Role::Ingest).await;
            wait(8.0).await;
            assert_soon_saved_by(&mut pen, &victim).await;
            cluster.kill(&victim);
            let began = Instant::now();
            pen.write(1).await;
            assert!(began.elapsed().as_secs() < 10, "{:?}", began.elapsed());
            wait(5.0).await;
            pen.write(1).await;
            let heir = pen.owner.clone();
            for _ in 0..70 {
                wait(1.0).await;
                assert_soon_saved_by(&mut pen, &heir).await;
            }
        });
    }
}
