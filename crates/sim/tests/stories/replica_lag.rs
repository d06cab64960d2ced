//! What a failover to a replica that lags must not cost.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rootline_protocol::Role;
use rootline_sim::layout::Object;
use rootline_sim::world::{Mishap, Verb};

use crate::kit::*;
use crate::restores::Backup;

/// The copy's own record of the log's end would have shown that the slot was acknowledged.
#[test]
fn a_repair_gives_up_no_slot_behind_a_hole_that_an_overtaken_record_hides() {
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
        cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
        wait(1.0).await;

        let record = copy.keys().find(|key| key.ends_with("/ends/0")).unwrap().to_owned();
        let (_, later) = world.store.bucket.lock().get(&record).unwrap();
        copy.damage(&record, |bytes| *bytes = later.to_vec());
        copy.delete(&slots[slots.len() - 2]);
        *world.store.bucket.lock() = copy;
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

fn restore_while_the_witness_meets(mishap: Mishap) {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 5).await;
        let (copy, slots, is_raised) = (Backup::of(&tree), world.commits(), AtomicBool::new(false));
        cluster.kill("ingest-0");
        let outage = world.store.trap_all(mishap, move |request| {
            is_raised.fetch_or(request.verb == Verb::Swap && request.concerns(Object::Watermark), Relaxed)
                && request.is_from("compact-0")
                && request.reads(Object::Witness)
        });
        cluster.add(Role::Compact).await;
        outage.sprung().await;
        cluster.kill("query-0");
        wait(0.2).await;
        copy.restore_unwitnessed(&tree);
        let release = async {
            outage.release();
            wait(2.0).await;
        };
        let requests = world.store.requests_during(release).await;
        assert!(slots.iter().all(|key| exists(&world, key)), "{requests:?}");
    });
}
