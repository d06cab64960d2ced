//! What a failover to a replica that lags must not cost.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootline_engine::{Node, Settings};
use rootline_protocol::Role;
use rootline_sim::layout::Object;
use rootline_sim::persist;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Verb};
use tokio::time::Instant;

use crate::kit::*;

/// A slot from after the copy has landed in it, and the copy has lost one of its own.
#[test]
fn a_repair_gives_up_no_slot_behind_a_hole_in_a_copy_that_a_later_slot_has_reached() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 1).await;
        for _ in 0..2 {
            pen.write(1).await;
        }
        wait(1.0).await;
        let (slots, mut copy) = (world.commits(), world.store.bucket.lock().clone());
        wait(6.0).await;
        pen.write(1).await;
        cluster.kill_all();
        wait(1.0).await;

        let late = world.commits().pop().unwrap();
        let (_, bytes) = world.store.bucket.lock().get(&late).unwrap();
        copy.put(&late.into(), bytes, &Default::default(), 0).unwrap();
        *world.store.bucket.lock() = copy;
        world.lose(&slots[slots.len() - 2]);
        let found = cluster.repair("main").await.unwrap();
        assert!(!found.problems.is_empty() && exists(&world, slots.last().unwrap()), "{found:?}");
    });
}

/// No delete is on its way, and the copy is too young for the witness to show it.
#[test]
fn no_delete_trusts_a_manifest_from_before_an_outage() {
    restore_while_the_witness_meets(Mishap::Error);
}

#[test]
fn no_delete_trusts_a_manifest_from_before_a_stall() {
    restore_while_the_witness_meets(Mishap::SlowRequest);
}

/// A compact node collects the slots of a dead owner, or else the runs that it has merged.
fn restore_while_the_witness_meets(mishap: Mishap) {
    for object in [Object::Slot, Object::Data] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, usize::from(object == Object::Data)]).await;
            let mut pen = Pen::start(&tree, 5).await;
            if object == Object::Data {
                fall_silent(&cluster).await;
            }
            let (copy, needed, seen) = (Backup::of(&tree), world.stored(object), world.clone());
            let is_due = AtomicBool::new(false);
            let outage = world.store.trap_all(mishap, move |request| {
                let is_allowed = match object {
                    Object::Data => request.verb == Verb::Swap && request.concerns(Object::Watermark),
                    _ => request.reads(Object::Manifest) && seen.commits().is_empty(),
                };
                is_due.fetch_or(is_allowed, Relaxed)
                    && request.is_from("compact-0")
                    && request.reads(Object::Witness)
            });
            if object == Object::Data {
                pen.write_alike(5, None, b"merged with the first run").await;
                pen.write_slowly(12).await;
            }
            cluster.kill("ingest-0");
            if object == Object::Slot {
                cluster.add(Role::Compact).await;
            }
            outage.sprung().await;
            cluster.kill("query-0");
            wait(0.2).await;
            copy.restore_unwitnessed(&tree);
            outage.release();
            wait(2.0).await;
            needed.iter().for_each(|key| assert!(exists(&world, key), "{key} was deleted"));
        });
    }
}

const LAG: Duration = Duration::from_secs(120);

fn with_lag() -> Settings {
    Settings { replica_lag: LAG, ..Settings::tiny() }
}

#[test]
fn garbage_waits_for_the_lag_and_no_longer_however_often_the_store_is_out() {
    story(|world| async move {
        let (_, tree) = scene_with(&world, [1, 1, 1], with_lag()).await;
        let (began, mut pen) = (Instant::now(), Pen::start(&tree, 5).await);
        let slot = world.commits().remove(0);
        while exists(&world, &slot) {
            assert!(began.elapsed() < 2 * LAG, "{slot} is still there");
            pen.write_slowly(20).await;
            let outage = world.store.trap_all(Mishap::Error, |request| {
                request.is_from("compact-0") && request.concerns(Object::Manifest)
            });
            pen.write(1).await;
            wait(20.0).await;
            outage.release();
            assert!(exists(&world, &slot) || began.elapsed() > LAG, "{slot} is gone within the lag");
        }
    });
}

#[test]
fn an_owner_that_merges_alone_waits_for_the_lag_at_no_cost_in_requests() {
    story(|world| async move {
        let settings = Settings { full_run_bytes: 1, ..with_lag() };
        let (_, tree) = scene_with(&world, [1, 1, 0], settings).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        let mut slots = Vec::new();
        for _ in 0..2 {
            pen.write_slowly(4).await;
            slots.extend(world.slots());
            wait(20.0).await;
            assert_eq!(tree.describe("query-0").await.unwrap().merge_lag_s, 0.0);
            wait(20.0).await;
            let mut requests = world.store.requests_during(wait(10.0)).await;
            requests.retain(|request| !request.concerns(Object::Roster));
            assert!(requests.is_empty(), "{requests:?}");
        }
        assert!(slots.len() >= 8 && slots.iter().all(|slot| exists(&world, slot)));
        wait(LAG.as_secs_f64()).await;
        wait(LAG.as_secs_f64() / 4.0).await;
        // The slot of the last merged piece stays while its epoch is open.
        assert!(world.slots().len() <= 3, "{:?}", world.slots());
    });
}

/// A sweep is what makes up for levels that were lost.
#[test]
fn a_keeper_that_waits_for_the_lag_passes_a_nudge_on_to_the_levels() {
    story(|world| async move {
        let (tree, pen) = built_trunk(&world, with_lag()).await;
        let manifest = world.stored(Object::LevelsManifest).remove(0);
        world.store.bucket.lock().delete(&manifest);
        tree.cluster.add(Role::Query).await;
        wait(30.0).await;
        assert_served_by_levels(&tree, pen.leaf()).await;
    });
}

#[test]
fn a_file_and_a_watermark_that_reach_a_copy_from_before_the_first_commit_take_a_recovery() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut copy = world.store.bucket.lock().clone();
        let raise = world.store.trap_all(Mishap::Error, |request| {
            request.verb == Verb::Swap && request.concerns(Object::Watermark)
        });
        Pen::start(&tree, 5).await;
        cluster.restart("ingest-0").await;
        raise.sprung().await;
        wait(3.0).await;
        cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
        wait(1.0).await;
        raise.release();

        for key in [world.stored(Object::Data), world.stored(Object::Watermark)].concat() {
            let (_, bytes) = world.store.bucket.lock().get(&key).unwrap();
            copy.put(&key.into(), bytes, &Default::default(), 0).unwrap();
        }
        *world.store.bucket.lock() = copy;
        assert!(recover(&tree).await);
        let describe = |node: Node| async move { node.describe_tree("main").await.map(drop) };
        persist(|| cluster.call("query-0", describe)).await.unwrap();
    });
}

#[test]
fn an_orphan_waits_for_the_lag_at_no_cost_in_requests() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], with_lag()).await;
        // Enough runs that some are joined, whatever their sizes.
        Pen::start(&tree, 5).await.write_slowly(20).await;
        let (files, earlier) = (world.stored(Object::Data), world.store.bucket.lock().clone());
        wait(5.0 * LAG.as_secs_f64()).await;
        let orphan = files.iter().find(|file| !exists(&world, file)).unwrap();
        let bytes = earlier.get(orphan).unwrap().1;
        world.store.bucket.lock().put(&orphan.as_str().into(), bytes, &Default::default(), 0).unwrap();
        cluster.restart("compact-0").await;
        wait(40.0).await;
        let mut requests = world.store.requests_during(wait(30.0)).await;
        requests.retain(|request| !request.concerns(Object::Roster));
        assert!(requests.is_empty() && exists(&world, orphan), "{requests:?}");
        wait(LAG.as_secs_f64()).await;
        assert!(!exists(&world, orphan));
    });
}
