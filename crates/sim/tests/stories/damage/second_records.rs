//! A small object that only repeats what others say is damaged, and is written again.

use std::sync::Arc;

use rootline_protocol::Role;
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, World};

use crate::kit::*;

fn flip_a_bit(world: &World, sort: Object) -> String {
    let key = world.stored(sort).remove(0);
    world.store.bucket.lock().damage(&key, |bytes| *bytes.last_mut().unwrap() ^= 1);
    key
}

#[test]
fn verify_names_each_damaged_second_record_and_a_repair_writes_it_again() {
    use Object::{LogEnd, RestoreClaim, StreamName, StreamNameCopy, UsedName, Watermark};
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let name = open_named(&tree, "job").await;
        Pen::start(&tree, 5).await.write_slowly(10).await;
        fall_silent(&cluster).await;
        let (backup, acknowledged) = back_up(&tree).await.unwrap();
        assert_restores(&tree, backup, acknowledged).await;
        fall_silent(&cluster).await;
        let alone =
            [LogEnd, Watermark, StreamName, StreamNameCopy, UsedName, RestoreClaim].map(|sort| vec![sort]);
        for sorts in alone.into_iter().chain([vec![Watermark, LogEnd]]) {
            let keys = Vec::from_iter(sorts.iter().map(|&sort| flip_a_bit(&world, sort)));
            let found = cluster.verify("main").await.unwrap();
            assert!(found.mendable.len() == 1 && found.mendable[0].contains(&keys[0]), "{found:?}");
            assert_eq!(found.problems.len(), keys.len(), "{found:?}");
            let found = cluster.repair("main").await.unwrap();
            assert!(found.problems.is_empty() && found.repairs.len() == keys.len(), "{found:?}");
        }
        assert_eq!(open_named(&tree, "job").await, name);
        Pen::start(&tree, 5).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_repair_writes_lost_second_records_of_names_again() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        open_named(&tree, "job").await;
        fall_silent(&cluster).await;
        for sort in [Object::UsedName, Object::StreamNameCopy] {
            let key = world.stored(sort).remove(0);
            world.store.bucket.lock().delete(&key);
            let found = cluster.repair("main").await.unwrap();
            assert!(found.problems.is_empty() && found.repairs.concat().contains(&key), "{found:?}");
            assert!(exists(&world, key));
        }
        assert_eq!(cluster.repair("main").await.unwrap().repairs, [""; 0]);
    });
}

/// Only a restored tree, or one of an earlier format, has such a record.
async fn restored_log(world: &Arc<World>) -> Arc<Tree> {
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    Pen::start(&tree, 5).await.write_slowly(3).await;
    back_up(&tree).await.unwrap();
    lose_the_store(&tree).await;
    cluster.restore("main").await.unwrap();
    tree
}

#[test]
fn a_record_of_the_end_that_was_written_again_shows_the_loss_of_the_last_slot() {
    story(|world| async move {
        let cluster = &restored_log(&world).await.cluster;
        flip_a_bit(&world, Object::LogEnd);
        assert_eq!(cluster.repair("main").await.unwrap().problems, [""; 0]);
        let last = world.commits().pop().unwrap();
        world.store.bucket.lock().delete(&last);
        assert!(cluster.verify("main").await.unwrap().problems[0].contains(&last));
    });
}

#[test]
fn a_damaged_record_of_the_end_lets_no_repair_give_up_the_slots_after_a_hole() {
    story(|world| async move {
        let cluster = &restored_log(&world).await.cluster;
        flip_a_bit(&world, Object::LogEnd);
        let lost = world.commits().into_iter().nth_back(1).unwrap();
        world.store.bucket.lock().delete(&lost);
        let found = cluster.repair("main").await.unwrap();
        assert!(
            found.repairs.is_empty() && found.problems.iter().any(|line| line.contains(&lost)),
            "{found:?}"
        );
    });
}

#[test]
fn a_damaged_name_is_backed_up_and_opened_from_its_copy() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let name = open_named(&tree, "job").await;
        Pen::start(&tree, 5).await;
        flip_a_bit(&world, Object::StreamName);
        let (backup, acknowledged) = back_up(&tree).await.unwrap();
        assert_eq!(open_named(&tree, "job").await, name);
        assert_restores(&tree, backup, acknowledged).await;
        assert_eq!(open_named(&tree, "job").await, name);
    });
}

#[test]
fn a_damaged_claim_stops_no_restore() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 5).await;
        let (backup, acknowledged) = back_up(&tree).await.unwrap();
        assert_restores(&tree, backup, acknowledged).await;
        for _ in 0..2 {
            flip_a_bit(&world, Object::RestoreClaim);
            drop_tree(&tree).await;
            assert_eq!(cluster.restore("main").await.unwrap().nodes, backup.nodes);
        }
        assert_intact(&tree).await;
    });
}

#[test]
fn a_damaged_roster_stops_no_takeover_and_no_start() {
    for dead in ["ingest-0", "ingest-1"] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [2, 1, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            flip_a_bit(&world, Object::Roster);
            cluster.kill(dead);
            pen.write_slowly(5).await;
            wait(10.0).await;
            assert!(world.inspect("members/roster").contains("query-0"));
            flip_a_bit(&world, Object::Roster);
            cluster.add(Role::Query).await;
            wait(10.0).await;
            let roster = world.inspect("members/roster");
            assert!(roster.contains("query-0") && roster.contains("query-1"), "{roster}");
            pen.write(5).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_node_whose_probes_are_garbled_too_takes_no_roster_for_damaged() {
    story(|world| async move {
        let (cluster, _) = scene(&world, [2, 1, 0]).await;
        world.store.trap_all(Mishap::CorruptRead, |request| request.reads(Object::Probe));
        flip_a_bit(&world, Object::Roster);
        cluster.kill("ingest-0");
        let requests = world.store.requests_during(wait(10.0)).await;
        let has_read = requests.iter().position(|request| request.reads(Object::Roster)).unwrap();
        assert!(!requests[has_read..].iter().any(|request| request.writes(Object::Roster)));
    });
}
