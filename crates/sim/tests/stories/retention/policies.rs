//! A policy counts only the time since it was set in which the tree could have been appended to, and gives way to the last.

use std::sync::Arc;
use std::time::Duration;

use rootline_protocol::{Code, Policy, Role, TreeState};
use rootline_sim::Cluster;
use rootline_sim::layout::Object;
use rootline_sim::world::{Mishap, World, simulate_for};

use crate::held_policies::{
    NODES, assert_dropped_within, describe, drop_after, drop_at, scene_with_policy, trap_removal,
};
use crate::kit::*;
use crate::pruning::campaign;

async fn assert_open_for(cluster: &Cluster, seconds: f64) {
    wait(seconds).await;
    assert_eq!(describe(cluster).await.expect("the policy has dropped the tree").state, TreeState::Open);
}

#[test]
fn each_setting_starts_the_time_anew_whatever_the_keeper_has_missed() {
    for (is_withdrawn, is_paused) in [(false, false), (true, false), (false, true), (true, true)] {
        story(|world| async move {
            let (cluster, tree) = scene_with_policy(&world, 640).await;
            wait(world.dice.pick(&[9.0, 600.0])).await;
            if is_paused {
                cluster.pause("compact-0");
            }
            for policy in [None, drop_at(640)].into_iter().skip(usize::from(!is_withdrawn)) {
                let name = tree.name;
                let set = cluster.call("query-0", move |node| async move {
                    node.set_policy(name, None, policy.as_ref()).await
                });
                set.await.unwrap();
            }
            cluster.resume("compact-0");
            assert_open_for(&cluster, 639.0).await;
            assert_dropped_within(&cluster, 60.0).await;
        });
    }
}

/// A policy of 30 s has counted some seconds when an outage of 35 s begins.
fn outlast<F: Future<Output = ()>>(outage: impl Fn(Arc<World>, Arc<Cluster>) -> F + Sync) {
    story(|world| async {
        let (cluster, _) = scene_with_policy(&world, 30).await;
        wait(3.0 + world.dice.delay(2000).as_secs_f64()).await;
        outage(world, cluster.clone()).await;
        assert_open_for(&cluster, 22.0).await;
        assert_dropped_within(&cluster, 40.0).await;
    });
}

#[test]
fn a_pause_of_all_nodes_is_no_idle_time_and_holds_no_policy() {
    outlast(|world, cluster| async move {
        NODES.iter().for_each(|name| cluster.pause(name));
        wait(35.0).await;
        for name in NODES.into_iter().rev() {
            wait(world.dice.pick(&[0.0, 4.0])).await;
            cluster.resume(name);
        }
    });
}

#[test]
fn nor_is_a_time_without_an_owner() {
    outlast(|world, cluster| async move {
        let is_killed = world.dice.chance(0.5);
        if is_killed {
            cluster.kill("ingest-0")
        } else {
            cluster.pause("ingest-0")
        }
        wait(35.0).await;
        if is_killed { cluster.restart("ingest-0").await } else { cluster.resume("ingest-0") }
    });
}

#[test]
fn nor_is_a_time_in_which_the_owner_cannot_write() {
    outlast(|world, _| async move {
        let outage =
            world.store.trap_all(Mishap::Error, |request| request.is_from("ingest-0") && request.is_write());
        wait(35.0).await;
        outage.release();
    });
}

#[test]
fn an_outage_within_one_long_wait_is_taken_off() {
    let outlast = |world| async move {
        let (cluster, _) = scene_with_policy(&world, 2 * 2560).await;
        for _ in 0..10 {
            wait(10.0).await;
            cluster.pause("ingest-0");
            wait(20.0).await;
            cluster.resume("ingest-0");
            wait(20.0).await;
        }
        assert_open_for(&cluster, 2200.0 + 2560.0).await;
        assert_dropped_within(&cluster, 500.0).await;
    };
    for seed in 0..2 {
        simulate_for(Duration::from_hours(2), seed, outlast).unwrap_or_else(|failure| panic!("{failure}"));
    }
}

#[test]
fn a_tree_is_not_idle_while_its_writer_is_refused() {
    story(|world| async move {
        let (cluster, tree) = scene_with_policy(&world, 10).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        let outage = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Slot));
        let ids = pen.number(1);
        for _ in 0..8 {
            assert!(tree.append("query-0", ids.clone()).await.unwrap_err().is_retryable());
            wait(3.0).await;
        }
        outage.release();
        pen.send(ids).await;
        assert_open_for(&cluster, 9.0).await;
    });
}

#[test]
fn a_writer_that_comes_back_at_the_last_moment_keeps_its_tree_open() {
    // The first write ends the count, and the second drops the tree.
    for (mishap, step) in
        [(Mishap::SlowRequest, 0), (Mishap::SlowReply, 0), (Mishap::SlowRequest, 1), (Mishap::LandsLate, 1)]
    {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            let (mut pen, write) = (Pen::start(&tree, 5).await, trap_removal(&world, mishap, step));
            tree.set_policy(drop_at(2)).await;
            write.sprung().await;
            wait(0.1).await;
            pen.write(1).await;
            write.release();
            assert_open_for(&cluster, 1.8).await;
            pen.write_slowly(10).await;
            assert_dropped_within(&cluster, 15.0).await;
        });
    }
}

#[test]
fn a_policys_pruning_ends_at_any_step_if_the_policy_is_withdrawn_replaced_or_held() {
    // Two writes begin it, and it makes four.
    for step in 2..6 {
        stories(0..6, |world| async move {
            let (cluster, tree) = campaign(&world, rootline_engine::Settings::tiny()).await;
            let is_held = world.dice.chance(0.3);
            let write = trap_removal(&world, if is_held { Mishap::Error } else { Mishap::SlowRequest }, step);
            tree.set_policy(Some(Policy { after_s: 2, drop: false, keep: Some(keep("crash")) })).await;
            write.sprung().await;
            assert_eq!(describe(&cluster).await.unwrap().state, TreeState::Pruning);
            if is_held {
                cluster.kill_all();
                cluster.restart_all().await;
            } else {
                tree.set_policy(world.dice.chance(0.5).then(|| drop_after(86_400)).flatten()).await;
            }
            write.release();
            wait(60.0).await;
            let found = describe(&cluster).await.unwrap();
            assert_eq!((found.state, found.policy_held), (TreeState::Closed, is_held));
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_tree_is_not_idle_while_a_suspended_node_has_its_batch() {
    story(|world| async move {
        let (cluster, _) = scene_with_policy(&world, 20).await;
        let door = cluster.add(Role::Query).await;
        wait(3.0).await;
        let at_hand = cluster.call(&door, |node| async move { Ok(node.note_batch("main")) }).await;
        cluster.pause(&door);
        assert_open_for(&cluster, 45.0).await;
        cluster.resume(&door);
        drop(at_hand);
        assert_open_for(&cluster, 19.0).await;
        assert_dropped_within(&cluster, 30.0).await;
    });
}

#[test]
fn a_node_that_is_gone_for_good_delays_a_policy_only_by_a_minute() {
    for query_nodes in [1, 2] {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, query_nodes, 1]).await;
            wait(5.0).await;
            tree.set_policy(drop_at(10)).await;
            cluster.kill("query-0");
            wait(80.0).await;
            let found = cluster.call("ingest-0", |node| async move { node.describe_tree("main").await });
            assert_eq!(found.await.unwrap_err().code, Code::UnknownTree);
        });
    }
}

#[test]
fn a_tree_is_not_idle_while_its_writer_can_open_no_stream() {
    story(|world| async move {
        let (cluster, tree) = scene_with_policy(&world, 10).await;
        let outage = world.store.trap_all(Mishap::Throttle, |request| {
            request.is_from("ingest-0") && request.writes(Object::Slot)
        });
        for _ in 0..8 {
            assert!(tree.open_stream("query-0").await.unwrap_err().is_retryable());
            wait(3.0).await;
        }
        outage.release();
        assert_open_for(&cluster, 6.0).await;
    });
}

#[test]
fn a_refused_batch_is_remembered_for_longer_than_two_hours() {
    let told = simulate_for(Duration::from_hours(3), 0, |world| async move {
        let (cluster, _) = scene_with_policy(&world, 8000).await;
        wait(500.0).await;
        drop(cluster.call("query-0", |node| async move { Ok(node.note_batch("main")) }).await);
        assert_open_for(&cluster, 7900.0).await;
    });
    told.unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn a_refused_batch_outlives_its_node_and_then_the_keeper() {
    stories(0..4, |world| async move {
        let (cluster, _) = scene_with_policy(&world, 1280).await;
        wait(600.0 + world.dice.delay(20_000).as_secs_f64()).await;
        drop(cluster.call("query-0", |node| async move { Ok(node.note_batch("main")) }).await);
        for name in ["query-0", "compact-0"] {
            wait(1.0).await;
            cluster.restart(name).await;
        }
        assert_open_for(&cluster, 1260.0).await;
        assert_dropped_within(&cluster, 120.0).await;
    });
}

#[test]
fn a_policy_that_replaces_another_counts_from_its_reply() {
    story(|world| async move {
        let (cluster, tree) = scene_with_policy(&world, 3600).await;
        if world.dice.chance(0.5) {
            tree.close().await;
        }
        tree.set_policy(drop_after(1)).await;
        wait(1.8).await;
        describe(&cluster).await.expect("the policy has dropped the tree");
        assert_dropped_within(&cluster, 10.0).await;
    });
}
