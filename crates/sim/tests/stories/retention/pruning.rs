//! A pruned tree has exactly the kept paths, whatever happens on the way, and a policy never acts early.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryStreamExt;
use rootline_engine::Settings;
use rootline_protocol::{
    BugsQuery, Code, CountsQuery, Event, ExportQuery, Format, Keep, Payloads, Policy, Result, Role,
    TreeState, Trees,
};
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, assert_verified, fall_silent, read_back};
use rootline_sim::world::{Mishap, SlowKeys, Trap, World};
use rootline_sim::{Cluster, Tree, persist};

use crate::kit::*;

/// A trunk of 200 nodes that changes partition, with 400 nodes of dead ends.
pub async fn campaign(world: &Arc<World>, settings: Settings) -> (Arc<Cluster>, Arc<Tree>) {
    let (cluster, tree) = scene_with(world, [2, 1, 2], settings).await;
    tree.grow_to(2).await;
    let (mut pens, mut trunk) = ([pen_in(&tree, 0).await, pen_in(&tree, 1).await], None);
    for step in 0..20 {
        let pen = &mut pens[step % 2];
        pen.tip = trunk;
        trunk = Some(pen.write(13).await - 3);
        pen.write_alike(17, Some("dead end"), b"all is well").await;
        wait(0.1).await;
    }
    tree.close().await;
    (cluster, tree)
}

async fn state(cluster: &Cluster) -> Result<TreeState> {
    persist(|| cluster.call("query-0", |node| async move { Ok(node.describe_tree("main").await?.state) }))
        .await
}

/// Catches the compact nodes' writes of the descriptor from this one on. A pruning makes four: copying, copied, seal, switch.
pub fn trap_step(world: &World, mishap: Mishap, step: usize) -> Trap {
    let writes = AtomicUsize::new(0);
    world.store.trap_all(mishap, move |request| {
        request.caller.starts_with("compact")
            && request.writes(Object::Descriptor)
            && writes.fetch_add(1, Relaxed) >= step
    })
}

/// Those are written once all rewrites have ended.
fn fail_staged_manifests(world: &World) -> Trap {
    let old = world.stored(Object::Manifest);
    world.store.trap_all(Mishap::Error, move |request| {
        request.writes(Object::Manifest) && !old.contains(&request.key.to_string())
    })
}

#[test]
fn all_compact_nodes_prune_a_tree_to_its_kept_paths() {
    story(|world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        assert_eq!(tree.run_pruning(&keep("crsh"), false).await.unwrap_err().code, Code::BadRequest);
        let dry = tree.run_pruning(&keep("crash"), true).await.unwrap();
        assert_intact(&tree).await;
        let part = cluster
            .call("query-0", |node| async move { node.export_plan("main", None).await })
            .await
            .unwrap()
            .parts
            .remove(0);

        let requests = world
            .store
            .requests_during(async { assert_eq!(tree.prune("crash").await.nodes_kept, dry.nodes_kept) })
            .await;
        for node in ["compact-0", "compact-1"] {
            assert!(requests.iter().any(|request| request.is_from(node) && request.writes(Object::Data)));
        }
        let stale = cluster.call("query-0", |node| async move {
            node.export("main", ExportQuery::Part(part), Format::Json).await.map(drop)
        });
        assert_eq!(stale.await.unwrap_err().code, Code::BadRequest);
        let biased =
            cluster.call("query-0", |node| async move { node.counts("main", CountsQuery::default()).await });
        assert_eq!(biased.await.unwrap_err().code, Code::Removed);
        assert_eq!(tree.run_pruning(&keep("log"), false).await.unwrap_err().code, Code::Removed);
        tree.find_key("query-0", "dead end").await.unwrap();
        tree.bugs(&BugsQuery::default()).await.unwrap();
        assert_intact(&tree).await;
        let leaf = tree.model.lock().deepest_saved().unwrap();
        assert!(reads_of(&cold_path(&tree, leaf).await, Object::Spans) > 0);
    });
}

#[test]
fn the_levels_of_a_pruned_tree_copy_its_paths_only_once() {
    stories(0..2, |world| async move {
        let settings = Settings { stored_levels: [6, 8, 10, 13], ..Settings::for_memory(1 << 30) };
        let (cluster, tree) = scene_with(&world, [1, 1, 2], settings).await;
        let mut pens = [Pen::open(&tree, "ingest-0").await, Pen::open(&tree, "ingest-0").await];
        let mut extend = async |mut tip, batches| {
            for batch in 0..batches {
                let pen: &mut Pen = &mut pens[batch % 2];
                pen.tip = tip;
                tip = Some(pen.write(3).await);
            }
            tip
        };
        let mut trunk = None;
        for _ in 0..40 {
            trunk = extend(trunk, 40).await;
            extend(trunk, 30).await;
        }
        tree.close().await;
        tree.prune("crash").await;
        fall_silent(&cluster).await;
        let (copied, kept) = (copied_nodes(&world), tree.describe("query-0").await.unwrap().nodes as usize);
        assert!((kept / 2..kept + kept / 4).contains(&copied), "{copied} copies of {kept} nodes");
        assert_intact(&tree).await;
    });
}

#[test]
fn a_pruning_outlives_the_death_of_all_compact_nodes_at_each_step() {
    for step in 0..4 {
        stories(0..2, |world| async move {
            let (cluster, tree) = campaign(&world, Settings::tiny()).await;
            let write = trap_step(&world, world.dice.pick(&[Mishap::SlowRequest, Mishap::SlowReply]), step);
            let crash = async {
                write.sprung().await;
                cluster.restart("compact-0").await;
                cluster.restart("compact-1").await;
                write.release();
            };
            tokio::join!(biased; tree.prune("crash"), crash);
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_pruning_whose_copy_has_lost_its_files_fails_and_can_be_asked_for_again() {
    story(|world| async move {
        let (cluster, tree) =
            campaign(&world, Settings { log_bytes: 1024, full_run_bytes: 3000, ..Settings::tiny() }).await;
        fall_silent(&cluster).await;
        let (old, staged) = (world.stored(Object::Data), fail_staged_manifests(&world));
        *cluster.excuses_corrupt.lock() = true;
        let lose = async {
            staged.sprung().await;
            for key in world.stored(Object::Data).iter().filter(|key| !old.contains(key)) {
                world.store.bucket.lock().delete(key);
            }
            staged.release();
        };
        let crashes = keep("crash");
        let (outcome, ()) = tokio::join!(biased; tree.run_pruning(&crashes, false), lose);
        assert_eq!(outcome.unwrap_err().code, Code::Corrupt);
        *cluster.excuses_corrupt.lock() = false;
        tree.prune("crash").await;
        assert_intact(&tree).await;
    });
}

/// Finding the damage takes several reads, which is longer than a merge waits for the levels.
#[test]
fn a_damaged_manifest_of_the_levels_on_a_slow_store_holds_no_pruning_up() {
    story(|world| async move {
        let (tree, mut pen) =
            built_trunk(&world, Settings { full_run_bytes: 1 << 30, merge_fan_in: 2, ..Settings::tiny() })
                .await;
        let manifest = world.stored(Object::LevelsManifest).remove(0);
        world.store.bucket.lock().damage(&manifest, |bytes| bytes[9] ^= 1);
        let slow = SlowKeys { one_in: 1, salt: 0, delay: Settings::tiny().merge_interval / 3 };
        world.store.faults.lock().slow_keys = Some(slow);
        pen.write_slowly(8).await;
        tree.close().await;
        tree.prune("crash").await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_reply_that_a_pruning_overtakes_ends_with_a_retryable_error() {
    story(|world| async move {
        let (cluster, tree) = campaign(&world, Settings { most_cache_bytes: 0, ..Settings::tiny() }).await;
        fall_silent(&cluster).await;
        let export = cluster.call("query-0", |node| async move {
            node.export("main", ExportQuery::Whole { under: None }, Format::Arrow).await
        });
        let chunks = export.await.unwrap();
        tree.run_pruning(&keep("crash"), false).await.unwrap();
        fall_silent(&cluster).await;
        let error = cluster.call("query-0", |_| chunks.try_collect::<Vec<_>>()).await.map(drop).unwrap_err();
        assert!(error.is_retryable() && error.message.contains("was pruned"), "{error}");
    });
}

#[test]
fn no_step_that_reaches_an_older_copy_of_the_store_costs_a_kept_node() {
    for step in 1..4 {
        story(|world| async move {
            let (cluster, tree) = campaign(&world, Settings::tiny()).await;
            let (upload, write) = (
                world.store.trap_next(Mishap::SlowReply, |request| {
                    request.caller.starts_with("compact") && request.writes(Object::Descriptor)
                }),
                trap_step(&world, Mishap::SlowRequest, step - 1),
            );
            fall_silent(&cluster).await;
            let go_back = async {
                upload.sprung().await;
                let copy = world.store.bucket.lock().clone();
                upload.release();
                write.sprung().await;
                cluster.excuses_stops.store(true, Relaxed);
                *cluster.excuses_corrupt.lock() = true;
                *world.store.bucket.lock() = copy;
                write.release();
            };
            let crashes = keep("crash");
            tokio::select! { biased; () = go_back => {}, _ = tree.run_pruning(&crashes, false) => panic!("it has ended") };
            wait(20.0).await;
            cluster.restart_all().await;
            wait(20.0).await;
            tree.prune("crash").await;
            read_back(&tree).await;
            assert_verified(&tree).await;
        });
    }
}

#[test]
fn the_removed_nodes_stay_in_the_store_until_a_replica_has_the_switch() {
    stories(0..2, |world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        fall_silent(&cluster).await;
        cluster.settings.lock().replica_lag = Duration::from_secs(60);
        cluster.restart_all().await;
        let old = world.stored(Object::Data);
        tree.prune("crash").await;
        wait(45.0).await;
        assert!(old.iter().all(|key| exists(&world, key)));
        wait(30.0).await;
        assert!(!old.iter().any(|key| exists(&world, key)));
    });
}

#[test]
fn a_damaged_tree_is_not_pruned_and_a_dropped_one_leaves_no_copy() {
    story(|world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        fall_silent(&cluster).await;
        *cluster.excuses_corrupt.lock() = true;
        let (files, crashes) = (world.stored(Object::Data), keep("crash"));
        let flip = || {
            files.iter().for_each(|key| {
                world
                    .store
                    .bucket
                    .lock()
                    .damage(key, |bytes| bytes.iter_mut().skip(300).for_each(|byte| *byte ^= 1))
            })
        };
        flip();
        assert_eq!(tree.run_pruning(&crashes, false).await.unwrap_err().code, Code::Corrupt);
        flip();
        assert_intact(&tree).await;

        let write = trap_step(&world, Mishap::SlowRequest, world.dice.roll(1..4));
        tokio::select! { biased; _ = write.sprung() => {}, _ = tree.run_pruning(&crashes, false) => panic!("it has ended") };
        tree.drop_tree().await;
        write.release();
        wait(30.0).await;
        fall_silent(&cluster).await;
        assert_no_garbage(&cluster, &[]).await;
    });
}

#[test]
fn bugs_outlive_their_crashes_also_in_a_backup_that_meets_the_switch() {
    story(|world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        let bugs = || {
            cluster.call("query-0", |node| async move {
                node.bugs("main", BugsQuery::default(), &Trees::All).await
            })
        };
        let before = bugs().await.unwrap();
        cluster.back_up("first", "main").await.unwrap();
        let held = hold(&world, "second", |request| request.reads(Object::Manifest));
        let (switch, faults) = (trap_step(&world, Mishap::SlowRequest, 3), tree.prune("fault"));
        let back_up = async {
            switch.sprung().await;
            let meet = async {
                held.sprung().await;
                switch.release();
                wait(6.0 + world.dice.delay(900).as_secs_f64()).await;
                held.release();
            };
            tokio::join!(biased; persist(|| cluster.back_up("second", "main")), meet).0.unwrap()
        };
        let (result, copied) = tokio::join!(biased; faults, back_up);
        assert!([result.nodes_before, result.nodes_kept].contains(&copied.nodes));
        assert_eq!(cluster.back_up("third", "main").await.unwrap().nodes, result.nodes_kept);

        cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
        cluster.restore("main").await.unwrap();
        // The model checks the shallowest that is left.
        let (after, mut expected) = (tree.bugs(&BugsQuery::default()).await.unwrap(), before);
        let is_removed = |id: &mut u64| tree.model.lock().removed.contains(id);
        for (bug, left) in expected.bugs.iter_mut().zip(&after.bugs) {
            bug.first.take_if(is_removed);
            bug.newest.take_if(is_removed);
            if bug.shallowest.take_if(is_removed).is_some() {
                (bug.shallowest, bug.shallowest_depth) = (left.shallowest, left.shallowest_depth);
            }
        }
        assert!(expected.total > 0 && after == expected);
        tree.assert_removed().await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_second_pruning_keeps_a_sample_of_the_first() {
    stories(0..2, |world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        for _ in 0..200 {
            pen.tip = None;
            pen.write_alike(1, None, b"").await;
        }
        tree.close().await;
        for (share, expected) in [(0.5, 70..130), (0.1, 5..40)] {
            let sample = Keep { sample: [("log".to_owned(), share)].into(), ..Keep::default() };
            assert!(expected.contains(&tree.run_pruning(&sample, false).await.unwrap().nodes_kept));
        }
        let mut kept = std::collections::BTreeSet::new();
        for id in pen.stream..pen.stream + 200 {
            match tree
                .cluster
                .call("query-0", move |node| async move { node.common_ancestor("main", &[id]).await })
                .await
            {
                Ok(_) => _ = kept.insert(id),
                Err(error) => assert_eq!(error.code, Code::Removed),
            }
        }
        tree.model.lock().prune_to(&kept, [].into());
        assert_intact(&tree).await;
    });
}

#[test]
fn a_policy_waits_out_its_time_after_the_last_append_whatever_the_clocks_say() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 2]).await;
        let (mut pen, policy) = (Pen::start(&tree, 5).await, Policy { after_s: 20, drop: true, keep: None });
        tree.set_policy(Some(policy.clone())).await;
        wait(30.0).await;
        tree.set_policy(None).await;
        wait(30.0).await;
        tree.set_policy(Some(policy)).await;
        wait(35.0).await;
        let last_append = world.now();
        pen.write(1).await;

        const YEAR_MS: u64 = 365 * 86_400_000;
        *world.store.clock_error_ms.lock() = YEAR_MS;
        for node in cluster.named(|_| true) {
            wait(5.0).await;
            cluster.restart_with_clock_error(&node, YEAR_MS as i64).await;
        }
        while state(&cluster).await == Ok(TreeState::Open) {
            assert!(world.now() - last_append < Duration::from_secs(80));
            wait(0.2).await;
        }
        assert!(world.now() - last_append > Duration::from_secs(40));
        wait(10.0).await;
        assert_eq!(state(&cluster).await.unwrap_err().code, Code::UnknownTree);
        fall_silent(&cluster).await;
        assert_no_garbage(&cluster, &[]).await;
    });
}

#[test]
fn a_policy_prunes_but_not_to_a_kind_that_the_tree_lacks() {
    stories(0..2, |world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        for (kind, expected) in [("crsh", TreeState::Closed), ("crash", TreeState::Pruned)] {
            tree.set_policy(Some(Policy { after_s: 5, drop: false, keep: Some(keep(kind)) })).await;
            wait(40.0).await;
            let found = cluster
                .call("query-0", |node| async move { node.describe_tree("main").await })
                .await
                .unwrap();
            assert_eq!(
                (found.state, found.prune_failure.is_some(), found.policy),
                (expected, kind == "crsh", None)
            );
        }
        tree.prune("crash").await;
        assert_intact(&tree).await;
    });
}

#[test]
fn parents_that_seem_younger_than_their_children_are_kept() {
    story(|world| async move {
        *world.store.clock_error_ms.lock() = 86_400_000;
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        tree.grow_to(2).await;
        let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        children.tip = Some(parents.write_alike(20, None, b"").await - 5);
        cluster.kill_all();
        wait(1.0).await;
        *world.store.clock_error_ms.lock() = 0;
        world.stored(Object::Roster).iter().for_each(|roster| world.store.bucket.lock().delete(roster));
        cluster.restart_all().await;
        children.write(100).await;
        tree.close().await;
        tree.prune("crash").await;
        read_back(&tree).await;
    });
}

#[test]
fn a_policy_that_is_withdrawn_at_the_last_moment_drops_nothing() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 5).await;
        tree.close().await;
        // Two writes add the idle time, and the third drops the tree.
        let write = trap_step(&world, Mishap::SlowRequest, 2);
        tree.set_policy(Some(Policy { after_s: 1, drop: true, keep: None })).await;
        write.sprung().await;
        tree.set_policy(None).await;
        write.release();
        wait(10.0).await;
        assert_eq!(state(&cluster).await, Ok(TreeState::Closed));
    });
}

#[test]
fn damaged_levels_in_the_copy_do_not_hold_the_switch_up() {
    stories(0..2, |world| async move {
        let (_, tree) = campaign(&world, Settings::tiny()).await;
        let (old, copied) = (world.stored(Object::Manifest), trap_step(&world, Mishap::SlowRequest, 1));
        let damage = async {
            copied.sprung().await;
            let staged = world.stored(Object::Manifest).into_iter().find(|key| !old.contains(key)).unwrap();
            let (key, levels) = [(); 2].map(|()| staged.replace("/0/", "/runs/")).into();
            let begun = world.store.trap_next(Mishap::SlowReply, move |request| {
                request.is_write() && request.key.as_ref() == key
            });
            copied.release();
            begun.sprung().await;
            wait(0.1).await;
            world.store.bucket.lock().damage(&levels, |bytes| bytes[8] ^= 1);
            begun.release();
        };
        tokio::join!(biased; tree.prune("crash"), damage);
        read_back(&tree).await;
    });
}

#[test]
fn a_new_leader_repeats_no_rewrite_that_was_finished() {
    stories(0..2, |world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        fall_silent(&cluster).await;
        let staged = fail_staged_manifests(&world);
        let crash = async {
            staged.sprung().await;
            ["compact-0", "compact-1"].iter().for_each(|node| cluster.kill(node));
            staged.release();
            let copied = trap_step(&world, Mishap::SlowRequest, 1);
            let take_over = async {
                cluster.restart("compact-0").await;
                copied.sprung().await;
            };
            assert!(
                !world
                    .store
                    .requests_during(take_over)
                    .await
                    .iter()
                    .any(|request| request.writes(Object::Data))
            );
            copied.release();
            cluster.restart("compact-1").await;
        };
        tokio::join!(biased; tree.prune("crash"), crash);
        assert_intact(&tree).await;
    });
}

/// As when the store has gone back between a leader's files and its manifests.
#[test]
fn a_new_leader_begins_another_copy_if_a_manifest_of_the_first_lacks_a_file() {
    stories(0..2, |world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        fall_silent(&cluster).await;
        let (old, copied) = (world.stored(Object::Data), trap_step(&world, Mishap::Error, 1));
        let crash = async {
            copied.sprung().await;
            ["compact-0", "compact-1"].iter().for_each(|node| cluster.kill(node));
            wait(1.0).await;
            copied.release();
            world
                .stored(Object::Data)
                .iter()
                .filter(|key| !old.contains(key))
                .for_each(|key| world.lose(key));
            cluster.restart("compact-0").await;
            cluster.restart("compact-1").await;
        };
        tokio::join!(biased; tree.prune("crash"), crash);
        assert_intact(&tree).await;
    });
}

#[test]
fn parents_in_much_older_runs_wait_in_the_store_and_are_all_kept() {
    stories(0..2, |world| async move {
        let (_, tree) =
            scene_with(&world, [1, 1, 1], Settings { full_run_files: 1, ..Settings::tiny() }).await;
        let (mut pen, mut roots) = (Pen::open(&tree, "query-0").await, Vec::new());
        for _ in 0..80 {
            pen.tip = None;
            roots.push(pen.write_alike(1, None, b"").await);
        }
        for &root in roots.iter().step_by(2) {
            let mut crash = Payloads::default();
            crash.push(None, [Event { kind: "crash", time: None, body: b"" }]);
            let id = tree.model.lock().add(pen.stream, Some(root), crash);
            pen.send(id..id + 1).await;
            wait(1.0).await;
        }
        tree.close().await;
        let dry_run =
            async { assert_eq!(tree.run_pruning(&keep("crash"), true).await.unwrap().nodes_kept, 80) };
        let requests = world.store.requests_during(dry_run).await;
        assert!(requests.iter().filter(|request| request.writes(Object::Scratch)).count() > 1);
        assert_intact(&tree).await;
        tree.prune("crash").await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_new_keeper_takes_over_from_a_leader_that_has_failed_and_still_serves() {
    stories(0..3, |world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        fall_silent(&cluster).await;
        let staged = fail_staged_manifests(&world);
        let replace_keeper = async {
            staged.sprung().await;
            for _ in 0..6 {
                cluster.add(Role::Compact).await;
            }
            wait(150.0).await;
            staged.release();
        };
        let crashes = keep("crash");
        tokio::join!(biased; tree.run_pruning(&crashes, false), replace_keeper).0.unwrap();
        tree.prune("crash").await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_pruning_that_is_polled_does_not_wait_for_the_sweep_of_all_trees() {
    stories(0..1, |world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        fall_silent(&cluster).await;
        let write = trap_step(&world, Mishap::SlowReply, 0);
        let crash = async {
            write.sprung().await;
            ["compact-0", "compact-1"].iter().for_each(|node| cluster.kill(node));
            write.release();
            // A sweep comes to these first.
            wait(2.0).await;
            for number in 0..120 {
                Tree::create(&cluster, format!("a-{number}").leak(), 1).await;
            }
            cluster.restart("compact-0").await;
            world.now()
        };
        let crashes = keep("crash");
        let (result, restarted) = tokio::join!(biased; tree.run_pruning(&crashes, false), crash);
        assert!(result.is_ok() && world.now() - restarted < Duration::from_secs(60));
    });
}

#[test]
fn a_drop_does_not_wait_for_the_replica_lag_of_a_pruning() {
    story(|world| async move {
        let settings = Settings { replica_lag: Duration::from_secs(900), ..Settings::tiny() };
        let (_, tree) = campaign(&world, settings).await;
        tree.prune("crash").await;
        wait(30.0).await;
        assert!(!world.stored(Object::Data).is_empty());
        drop_tree(&tree).await;
        wait(60.0).await;
        assert_eq!(world.stored(Object::Data), [""; 0]);
    });
}
