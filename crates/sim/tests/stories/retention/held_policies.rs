//! A policy deletes nothing once the store may have gone back, until it is set again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rootline_protocol::{Code, Policy, Result, TreeDescription, TreeState};
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Trap, World};
use rootline_sim::{Cluster, Tree, persist};

use crate::kit::*;
use crate::pruning::trap_step;

pub const NODES: [&str; 3] = ["ingest-0", "query-0", "compact-0"];

pub fn drop_after(after_s: u64) -> Option<Policy> {
    Some(Policy { after_s, drop: true, keep: None })
}

/// One that drops the tree once it has been idle for so long, and makes it due halfway.
pub fn drop_at(idle_s: u64) -> Option<Policy> {
    drop_after(idle_s / 2)
}

/// Of a policy of 1 or 2 s. The write that makes the tree due comes before the first step.
pub fn trap_removal(world: &World, mishap: Mishap, step: usize) -> Trap {
    trap_step(world, mishap, 1 + step)
}

pub async fn scene_with_policy(world: &Arc<World>, drop_at_s: u64) -> (Arc<Cluster>, Arc<Tree>) {
    let (cluster, tree) = scene(world, [1, 1, 1]).await;
    Pen::start(&tree, 5).await;
    fall_silent(&cluster).await;
    tree.set_policy(drop_at(drop_at_s)).await;
    cluster.excuses_stops.store(true, Relaxed);
    (cluster, tree)
}

pub async fn describe(cluster: &Cluster) -> Result<TreeDescription> {
    persist(|| cluster.call("query-0", |node| async move { node.describe_tree("main").await })).await
}

async fn assert_held(cluster: &Cluster, state: TreeState) {
    wait(150.0).await;
    let found = describe(cluster).await.expect("the policy has dropped the tree");
    assert_eq!((found.state, found.policy_held), (state, true));
    fall_silent(cluster).await;
}

pub async fn assert_dropped_within(cluster: &Cluster, seconds: f64) {
    wait(seconds).await;
    assert_eq!(describe(cluster).await.unwrap_err().code, Code::UnknownTree);
}

/// As a service manager does, so that new nodes meet others that have not noticed yet.
async fn restart_each_that_stops(cluster: &Cluster) {
    for _ in 0..30 {
        wait(0.5).await;
        for name in NODES.into_iter().filter(|name| cluster.has_stopped(name)) {
            wait(0.1).await;
            cluster.restart(name).await;
        }
    }
}

#[test]
fn a_failover_revives_no_policy_whether_or_not_a_node_runs_through_it() {
    for (stops_first, later) in [(false, None), (true, None), (false, drop_at(3600))] {
        story(|world| async {
            let (world, later) = (world, later.clone());
            let (cluster, tree) = scene_with_policy(&world, 40).await;
            wait(10.0).await;
            let copy = world.store.bucket.lock().clone();
            tree.set_policy(later).await;
            wait(world.dice.pick(&[2.0, 60.0])).await;
            if stops_first {
                cluster.kill_all();
            }
            *world.store.bucket.lock() = copy;
            if stops_first {
                cluster.restart_all().await
            } else {
                restart_each_that_stops(&cluster).await
            }
            assert_held(&cluster, TreeState::Open).await;

            tree.set_policy(drop_at(40)).await;
            wait(38.0).await;
            assert!(!describe(&cluster).await.unwrap().policy_held);
            assert_dropped_within(&cluster, 30.0).await;
        });
    }
}

#[test]
fn nor_does_a_copy_that_was_made_after_an_orderly_stop() {
    story(|world| async move {
        let (cluster, tree) = scene_with_policy(&world, 40).await;
        for name in NODES {
            cluster.drain(name).await;
        }
        let copy = world.store.bucket.lock().clone();
        cluster.restart_all().await;
        tree.set_policy(None).await;
        cluster.kill_all();
        *world.store.bucket.lock() = copy;
        cluster.restart_all().await;
        assert_held(&cluster, TreeState::Open).await;
    });
}

/// The keeper's writes raise the descriptor's version past the lost one.
#[test]
fn nor_does_a_failover_that_loses_only_the_withdrawal() {
    lose_only_the_withdrawal(0.0);
}

#[test]
fn a_lost_withdrawal_is_also_noticed_while_no_keeper_runs() {
    lose_only_the_withdrawal(8.0);
}

fn lose_only_the_withdrawal(without_keeper_s: f64) {
    stories(0..12, |world| async move {
        let (cluster, tree) = scene_with_policy(&world, 60).await;
        wait(15.0).await;
        cluster.kill("compact-0");
        wait(5.0 + world.dice.delay(1500).as_secs_f64()).await;
        // The copy has every write but the withdrawal.
        let key = world.stored(Object::Descriptor).remove(0);
        let (_, before) = world.store.bucket.lock().get(&key).unwrap();
        tree.set_policy(None).await;
        let mut copy = world.store.bucket.lock().clone();
        copy.put(&key.into(), before, &Default::default(), world.unix_ms()).unwrap();
        *world.store.bucket.lock() = copy;
        wait(without_keeper_s).await;
        cluster.restart("compact-0").await;
        restart_each_that_stops(&cluster).await;
        assert_held(&cluster, TreeState::Open).await;
    });
}

#[test]
fn nor_does_a_short_one_that_kills_all_who_have_seen_the_withdrawal() {
    lose_a_change_and_its_node(None);
}

#[test]
fn nor_does_one_that_kills_all_who_have_seen_a_longer_policy() {
    lose_a_change_and_its_node(Some(3600));
}

/// No node is ever paused or alone, so none is in doubt.
fn lose_a_change_and_its_node(after_s: Option<u64>) {
    stories(0..12, |world| async move {
        let (cluster, _) = scene_with_policy(&world, 60).await;
        let via = cluster.add(rootline_protocol::Role::Query).await;
        wait(10.0 + world.dice.delay(1500).as_secs_f64()).await;
        cluster.kill("compact-0");
        let copy = world.store.bucket.lock().clone();
        let later = after_s.and_then(drop_at);
        cluster
            .call(&via, |node| async move { node.set_policy("main", None, later.as_ref()).await })
            .await
            .unwrap();
        cluster.kill(&via);
        *world.store.bucket.lock() = copy;
        cluster.restart("compact-0").await;
        restart_each_that_stops(&cluster).await;
        assert_held(&cluster, TreeState::Open).await;
    });
}

/// The roster stays, and an idle node notices nothing.
#[test]
fn nor_does_a_store_that_goes_back_but_for_its_roster() {
    story(|world| async move {
        let (cluster, tree) = scene_with_policy(&world, 100).await;
        cluster.add(rootline_protocol::Role::Query).await;
        wait(30.0).await;
        let copy = world.store.bucket.lock().clone();
        cluster
            .call("query-0", |node| async move { node.set_policy(tree.name, None, None).await })
            .await
            .unwrap();
        wait(2.0).await;
        go_back_but_for_the_roster(&world, &copy);
        restart_each_that_stops(&cluster).await;
        assert_held(&cluster, TreeState::Open).await;
    });
}

/// A keeper that has heard of the stop waits for another uptime, which only the coordinator can begin.
#[test]
fn a_stop_holds_the_policies_although_the_coordinator_is_not_told() {
    story(|world| async move {
        let (cluster, _) = scene_with_policy(&world, 100).await;
        let earlier = [Object::Witness, Object::Birth].map(|sort| world.stored(sort)).concat();
        let stopper = cluster.add(rootline_protocol::Role::Query).await;
        wait(5.0).await;
        world.network.cut(&stopper, "ingest-0");
        let own = [Object::Witness, Object::Birth].map(|sort| world.stored(sort)).concat();
        own.iter().filter(|key| !earlier.contains(key)).for_each(|key| world.lose(key));
        let _may_fail = cluster.call(&stopper, |node| async move { node.describe_tree("main").await }).await;
        wait(10.0).await;
        assert!(cluster.has_stopped(&stopper));
        cluster.kill(&stopper);
        assert_held(&cluster, TreeState::Open).await;
    });
}

#[test]
fn a_node_that_slept_from_before_the_copy_does_not_vouch_for_it() {
    story(|world| async move {
        let (cluster, tree) = scene_with_policy(&world, 40).await;
        let sleeper = world.dice.pick(&NODES);
        cluster.pause(sleeper);
        wait(world.dice.pick(&[0.1, 5.0])).await;
        let copy = world.store.bucket.lock().clone();
        let via = if sleeper == "query-0" { "ingest-0" } else { "query-0" };
        cluster.call(via, |node| async move { node.set_policy(tree.name, None, None).await }).await.unwrap();
        wait(70.0).await;
        let others = NODES.into_iter().filter(|&name| name != sleeper);
        others.clone().for_each(|name| cluster.kill(name));
        *world.store.bucket.lock() = copy;
        cluster.resume(sleeper);
        for name in others {
            cluster.restart(name).await;
        }
        restart_each_that_stops(&cluster).await;
        assert_held(&cluster, TreeState::Open).await;
    });
}

#[test]
fn nor_does_one_that_was_paused_or_cut_off_for_only_seconds() {
    stories(0..12, |world| async move {
        let (cluster, tree) = scene_with_policy(&world, 20).await;
        let (sleeper, is_paused) = (world.dice.pick(&NODES), world.dice.chance(0.7));
        let dark = if is_paused {
            cluster.pause(sleeper);
            None
        } else {
            Some(keep_in_the_dark(&world, sleeper))
        };
        wait(world.dice.pick(&[0.1, 5.0])).await;
        let copy = world.store.bucket.lock().clone();
        let via = if sleeper == "query-0" { "ingest-0" } else { "query-0" };
        cluster.call(via, |node| async move { node.set_policy(tree.name, None, None).await }).await.unwrap();
        wait(if is_paused { world.dice.pick(&[2.0, 30.0]) } else { 6.0 }).await;
        let others = NODES.into_iter().filter(|&name| name != sleeper);
        others.clone().for_each(|name| cluster.kill(name));
        *world.store.bucket.lock() = copy;
        dark.map_or_else(|| cluster.resume(sleeper), |dark| dark.release());
        wait(world.dice.pick(&[0.0, 8.0, 30.0])).await;
        for name in others {
            cluster.restart(name).await;
        }
        restart_each_that_stops(&cluster).await;
        // An idle query node notices the loss only when it is asked, and stops then.
        tokio::join!(biased; assert_held(&cluster, TreeState::Open), async {
            wait(150.0).await;
            for _ in 0..30 {
                wait(0.5).await;
                if cluster.has_stopped(sleeper) {
                    return cluster.restart(sleeper).await;
                }
            }
        });
    });
}

#[test]
fn a_keeper_that_wakes_first_from_a_long_pause_of_all_nodes_drops_nothing() {
    story(|world| async move {
        let (cluster, tree) = scene_with_policy(&world, 3600).await;
        tree.close().await;
        let drop = trap_removal(&world, Mishap::Error, 1);
        tree.set_policy(drop_at(2)).await;
        drop.sprung().await;
        NODES.iter().for_each(|name| cluster.pause(name));
        drop.release();
        wait(70.0).await;
        for name in NODES.into_iter().rev() {
            cluster.resume(name);
            wait(world.dice.pick(&[0.0, 3.0])).await;
        }
        assert_held(&cluster, TreeState::Closed).await;
    });
}

/// The keeper never learns of it, and would drop the tree before the node that took the withdrawal reads it back.
#[test]
fn a_withdrawal_that_is_lost_at_the_last_moment_is_noticed() {
    story(|world| async move {
        let (cluster, tree) = scene_with_policy(&world, 3600).await;
        let last_count = trap_removal(&world, Mishap::SlowReply, 0);
        tree.set_policy(drop_at(2)).await;
        let key = last_count.sprung().await.key;
        let blind = hold(&world, "compact-0", |request| request.reads(Object::Descriptor));
        wait(0.1).await;
        let (_, before) = world.store.bucket.lock().get(key.as_ref()).unwrap();
        cluster
            .call("query-0", |node| async move { node.set_policy(tree.name, None, None).await })
            .await
            .unwrap();
        world.store.bucket.lock().put(&key, before, &Default::default(), world.unix_ms()).unwrap();
        blind.release();
        last_count.release();
        restart_each_that_stops(&cluster).await;
        assert_held(&cluster, TreeState::Open).await;
    });
}

#[test]
fn a_keeper_that_has_not_noticed_a_failover_drops_nothing() {
    story(|world| async move {
        let (cluster, tree) = scene_with_policy(&world, 3600).await;
        tree.close().await;
        tree.set_policy(drop_at(10)).await;
        wait(5.0).await;
        let dark = keep_in_the_dark(&world, "compact-0");
        let outage = world.store.trap_all(Mishap::Error, |request| request.is_from("compact-0"));
        wait(1.0).await;
        let copy = world.store.bucket.lock().clone();
        tree.set_policy(None).await;
        wait(2.0).await;
        *world.store.bucket.lock() = copy;
        outage.release();
        wait(20.0).await;
        dark.release();
        cluster.restart_all().await;
        assert_held(&cluster, TreeState::Closed).await;
    });
}

#[test]
fn a_restored_tree_is_not_dropped_by_the_policy_in_its_backup() {
    story(|world| async move {
        let (cluster, _) = scene_with_policy(&world, 40).await;
        cluster.back_up("backup", "main").await.unwrap();
        assert_dropped_within(&cluster, 70.0).await;
        cluster.restore("main").await.unwrap();
        assert_held(&cluster, TreeState::Open).await;
    });
}

#[test]
fn restarts_one_by_one_and_a_short_outage_hold_no_policy() {
    stories(0..8, |world| async move {
        let (cluster, tree) = scene_with_policy(&world, 3600).await;
        cluster.restart_all().await;
        tree.set_policy(drop_at(100)).await;
        for name in NODES.into_iter().chain(NODES) {
            wait(5.0).await;
            if world.dice.chance(0.5) {
                cluster.drain(name).await;
            }
            cluster.restart(name).await;
        }
        let outage = world.store.trap_all(Mishap::Error, |_| true);
        wait(30.0).await;
        outage.release();
        assert_dropped_within(&cluster, 150.0).await;
    });
}
