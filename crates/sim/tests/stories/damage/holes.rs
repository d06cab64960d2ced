//! Something else deletes slots of a log, or the record of a name. What is left never passes for the whole.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootline_engine::{Node, Settings};
use rootline_protocol::{Code, Result, Role, SearchQuery};
use rootline_sim::layout::{Object, SlotKey, is_log};
use rootline_sim::workload::{fall_silent, read_back};
use rootline_sim::world::{Bucket, Mishap, Verb, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// A log that has been busy for a while, with no compact node to merge it.
async fn busy_log(world: &Arc<World>) -> (Arc<Tree>, Pen) {
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    let mut pen = Pen::start(&tree, 5).await;
    for _ in 0..80 {
        pen.write(1).await;
    }
    *cluster.excuses_corrupt.lock() = true;
    (tree, pen)
}

/// Deletes every copy of each. Returns the store as it was.
fn lose(world: &World, keys: &[String]) -> Bucket {
    let sound = world.store.bucket.lock().clone();
    keys.iter().for_each(|key| world.lose(key));
    sound
}

fn put_back(world: &World, keys: &[String], sound: &Bucket) {
    for key in
        keys.iter().flat_map(|key| SlotKey::parse(key).map_or(vec![key.clone()], |slot| slot.keys().into()))
    {
        if let Ok((_, bytes)) = sound.get(&key) {
            world.store.bucket.lock().put(&key.into(), bytes, &Default::default(), 0).unwrap();
        }
    }
}

#[track_caller]
fn assert_names<T>(outcome: Result<T>, key: &str) {
    let error = outcome.err().expect("the loss goes unnoticed");
    assert!(error.code == Code::Corrupt && error.message.contains(key), "{error}");
}

#[test]
fn a_gap_near_a_busy_logs_end_gives_corrupt_and_costs_no_later_slot() {
    for (later_slots, are_witnesses_gone) in [(1, false), (2, false), (2, true)] {
        stories(0..2, |world| async move {
            let (tree, mut pen) = busy_log(&world).await;
            let hole = [world.commits().into_iter().nth_back(later_slots).unwrap()];
            tree.cluster.named(|_| true).iter().for_each(|name| tree.cluster.kill(name));
            let sound = lose(&world, &hole);
            if are_witnesses_gone {
                lose(&world, &world.stored(Object::Witness));
            }
            tree.cluster.restart_all().await;
            wait_until_presumed_dead().await;

            assert_names(tree.describe("query-0").await, &hole[0]);
            assert_names(pen.attempt("ingest-0", 5).await.unwrap(), &hole[0]);
            assert!(tree.cluster.verify("main").await.unwrap().problems[0].contains(&hole[0]));

            put_back(&world, &hole, &sound);
            tree.cluster.add(Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_wide_gap_gives_corrupt_to_a_reader_that_has_just_proven_the_log() {
    story(|world| async move {
        let (tree, mut pen) = busy_log(&world).await;
        tree.describe("query-0").await.unwrap();
        let seen = world.commits().len();
        for _ in 0..8 {
            pen.write(1).await;
        }
        tree.cluster.kill("ingest-0");
        let hole = &world.commits()[seen..seen + 4];
        lose(&world, hole);
        assert_names(tree.describe("query-0").await, &hole[0]);
    });
}

#[test]
fn no_repair_gives_up_the_slots_after_a_gap_and_a_recovery_gives_up_no_others() {
    for (later_slots, is_owner_killed) in [(2, true), (3, true), (30, true), (30, false)] {
        stories(0..2, |world| async move {
            let (tree, mut pen) = busy_log(&world).await;
            let (cluster, kept) = (&tree.cluster, tree.model.lock().now());
            for _ in 0..=later_slots {
                pen.write(1).await;
            }
            cluster.excuses_stops.store(true, Relaxed);
            if is_owner_killed {
                cluster.kill("ingest-0");
            }
            let commits = world.commits();
            let (hole, later) = commits[commits.len() - later_slots - 1..].split_at(1);
            lose(&world, hole);
            assert!(cluster.repair("main").await.unwrap().problems[0].contains(&hole[0]));
            assert!(later.iter().all(|key| exists(&world, key)));

            let done = cluster.recover("main").await.unwrap();
            assert!(done.given_up.len() == 1 && done.given_up[0].cause.contains(&hole[0]), "{done:?}");
            let set_aside = world.stored(Object::SetAside);
            let bytes = |key: &String| world.store.bucket.lock().get(key).unwrap().1;
            for slot in later {
                assert!(set_aside.iter().any(|key| bytes(slot).ends_with(&bytes(key))), "{slot} is not kept");
            }
            assert!(
                set_aside.len() == later_slots
                    && set_aside.iter().all(|key| world.inspect(key).contains("kind: Commit"))
            );
            let commit = |node: Node| async move { node.open_stream("main").await.map(drop) };
            cluster.call("ingest-0", commit).await.expect_err("the owner goes on from what was given up");
            assert!(cluster.recover("main").await.unwrap().given_up.is_empty());
            tree.model.lock().go_back_to(kept);
            cluster.restart_all().await;
            *cluster.excuses_corrupt.lock() = false;
            cluster.add(Role::Compact).await;
            Pen::start(&tree, 5).await.write_slowly(3).await;
            assert_intact(&tree).await;
        });
    }
}

/// The copies that are lost take turns.
fn lose_one_copy_of_each(world: &World, slots: &[String], first_copy: usize) -> Vec<String> {
    let lost = Vec::from_iter(
        slots.iter().zip(first_copy..).map(|(slot, copy)| world.copies_of(slot).remove(copy % 2)),
    );
    lost.iter().for_each(|key| world.store.bucket.lock().delete(key));
    lost
}

#[test]
fn the_loss_of_one_copy_of_each_slot_costs_nothing_and_a_repair_writes_them_again() {
    story(|world| async move {
        let (tree, mut pen) = busy_log(&world).await;
        *tree.cluster.excuses_corrupt.lock() = false;
        tree.cluster.kill_all();
        let slots = world.commits();
        let lost = lose_one_copy_of_each(&world, &slots, 0);
        let found = tree.cluster.verify("main").await.unwrap();
        // Whoever reads the last slots writes their second copies.
        let is_named = |key: &String| found.mendable.iter().any(|problem| problem.contains(key));
        assert!(
            found.nodes == 85 && lost.iter().all(|key| is_named(key) || exists(&world, key)),
            "{found:?}"
        );
        assert!(found.problems.len() > 40 && found.problems.len() == found.mendable.len());
        assert_eq!(tree.cluster.repair("main").await.unwrap().problems, [""; 0]);

        lose_one_copy_of_each(&world, &slots, 1);
        tree.cluster.restart_all().await;
        pen.write(5).await;
        tree.cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn the_loss_of_both_copies_of_an_ended_epochs_last_slots_gives_corrupt_and_no_repair_hides_it() {
    story(|world| async move {
        let (tree, mut pen) = busy_log(&world).await;
        let last = Vec::from_iter(world.commits().into_iter().rev().take(3));
        tree.cluster.restart("ingest-0").await;
        Pen::open(&tree, "query-0").await;
        tree.cluster.named(|_| true).iter().for_each(|name| tree.cluster.kill(name));
        let sound = lose(&world, &last);
        tree.cluster.restart_all().await;
        wait_until_presumed_dead().await;

        assert_names(tree.describe("query-0").await, &last[2]);
        assert_names(pen.attempt("ingest-0", 5).await.unwrap(), &last[2]);
        assert!(tree.cluster.repair("main").await.unwrap().problems[0].contains(&last[2]));
        put_back(&world, &last, &sound);
        tree.cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_replaced_owner_that_lives_on_writes_nothing_and_its_successors_last_slot_is_stored_twice() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [2, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let replaced = pen.owner.clone();
        cluster.pause(&replaced);
        pen.write_slowly(1).await;
        cluster.resume(&replaced);
        pen.write_slowly(20).await;
        fall_silent(&cluster).await;
        wait(20.0).await;
        let idle = world.store.requests_during(wait(10.0)).await;
        assert!(!idle.iter().any(|request| request.is_write() && !request.concerns(Object::Roster)));

        let last = [world.commits().pop().unwrap()];
        cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
        lose_one_copy_of_each(&world, &last, world.dice.roll(0..2));
        cluster.restart_all().await;
        read_back(&tree).await;
    });
}

#[test]
fn a_lost_descriptor_gives_corrupt_and_no_new_tree() {
    story(|world| async move {
        let (tree, _) = busy_log(&world).await;
        let descriptor = world.stored(Object::Descriptor);
        tree.cluster.named(|_| true).iter().for_each(|name| tree.cluster.kill(name));
        let sound = lose(&world, &descriptor);
        tree.cluster.restart_all().await;

        let create = |node: Node| async move { node.create_tree("main", None).await };
        assert_names(tree.cluster.call("ingest-0", create).await, &descriptor[0]);
        assert_names(tree.describe("query-0").await, &descriptor[0]);
        assert!(tree.cluster.verify("main").await.unwrap().problems[0].contains(&descriptor[0]));
        put_back(&world, &descriptor, &sound);
        tree.describe("query-0").await.unwrap();
    });
}

#[test]
fn a_lost_stream_name_is_reported_and_gives_the_same_stream() {
    story(|world| async move {
        let (cluster, _) = scene(&world, [1, 1, 0]).await;
        let open =
            |node: Node| async move { node.open_named_stream("main", "a").await.map(|opened| opened.value) };
        let first_id = persist(|| cluster.call("query-0", open)).await.unwrap();
        let name = world.stored(Object::StreamName);
        lose(&world, &name);

        assert!(cluster.verify("main").await.unwrap().problems[0].contains(&name[0]));
        assert_eq!(cluster.call("query-0", open).await.unwrap(), first_id);
        assert_eq!(cluster.verify("main").await.unwrap().problems, [""; 0]);
    });
}

#[test]
fn a_replaced_owner_acknowledges_nothing_although_its_successors_fence_is_lost() {
    for (is_merged, lost_key) in
        [false, true].into_iter().flat_map(|is_merged| [0, 1, 2].map(|key| (is_merged, key)))
    {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, usize::from(is_merged)]).await;
            cluster.excuses_stops.store(true, Relaxed);
            *cluster.excuses_corrupt.lock() = true;
            let mut pen = Pen::start(&tree, 5).await;
            let write = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
            let late = pen.attempt("ingest-0", 5);
            let slot = SlotKey::parse(write.sprung().await.key.as_ref()).unwrap();
            cluster.pause("ingest-0");
            cluster.add(Role::Ingest).await;
            wait(2.0).await;
            Pen::start(&tree, 5).await;
            wait(1.5).await;

            let fence = &slot.keys()[lost_key];
            assert!(world.is_fence(fence));
            world.store.bucket.lock().delete(fence);
            cluster.kill("ingest-1");
            // If it were elected in time, it would take the partition back and rightly save the batch anew.
            world.store.trap_all(Mishap::Error, |request| request.writes(Object::Roster));
            write.release();
            cluster.resume("ingest-0");
            late.await.unwrap().expect_err("no reader could find it");
        });
    }
}

#[test]
fn a_reader_goes_on_after_the_loss_of_the_last_merged_fence() {
    for is_collected in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            tree.describe("query-0").await.unwrap();
            pen.write(5).await;
            cluster.restart("ingest-0").await;
            pen.write(5).await;
            while !world.commits().is_empty() {
                wait(0.1).await;
            }
            if is_collected {
                wait_until_slots_are_collected(&cluster).await;
            }
            lose(&world, &world.stored(Object::FolderSlot)[1..]);
            tree.describe("query-0").await.unwrap();
        });
    }
}

#[test]
fn a_lost_fence_makes_a_token_corrupt_until_it_is_put_back_and_never_lost() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let plan = |node: Node| async move { node.export_plan("main", None).await };
        let since = Some(cluster.call("query-0", plan).await.unwrap().since);
        for _ in 0..2 {
            cluster.restart("ingest-0").await;
            pen.write(5).await;
        }
        fall_silent(&cluster).await;
        *cluster.excuses_corrupt.lock() = true;
        let fences = world.stored(Object::FolderSlot);
        let sound = lose(&world, &fences[1..2]);
        cluster.restart("query-0").await;

        let follow = async || {
            let query = SearchQuery { since: since.clone(), ..Default::default() };
            cluster.call("query-0", |node: Node| async move { node.search("main", query).await }).await
        };
        assert_names(follow().await, &fences[0]);
        put_back(&world, &fences[1..2], &sound);
        follow().await.unwrap();
    });
}

#[test]
fn a_witness_that_cannot_be_read_for_a_while_stops_no_node() {
    story(|world| async move {
        let (tree, mut pen) = busy_log(&world).await;
        let witnesses = world.stored(Object::Witness);
        let flip = || {
            let mut bucket = world.store.bucket.lock();
            witnesses.iter().for_each(|key| bucket.damage(key, |bytes| *bytes.last_mut().unwrap() ^= 1));
        };
        wait(30.0).await;
        flip();
        let _saved_or_refused = pen.attempt("ingest-0", 5).await;
        wait(2.0).await;
        flip();
        Pen::start(&tree, 5).await;
        assert!(!tree.cluster.has_stopped("ingest-0"));
    });
}

#[test]
fn a_node_whose_witness_is_damaged_for_good_leaves_its_partitions_to_another() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [2, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let owner = pen.owner.clone();
        let requests = world.store.requests_during(wait(20.0)).await;
        let raise =
            requests.iter().find(|request| request.is_from(&owner) && request.writes(Object::Witness));
        // As a new version, so that no raise which is on its way replaces the damage.
        let key = &raise.unwrap().key;
        let mut bytes = world.store.bucket.lock().get(key.as_ref()).unwrap().1.to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        world.store.bucket.lock().put(key, bytes.into(), &Default::default(), world.unix_ms()).unwrap();
        cluster.excuses_stops.store(true, std::sync::atomic::Ordering::Relaxed);

        let began = world.now();
        pen.write(5).await;
        while !cluster.has_stopped(&owner) && (world.now() - began).as_secs() < 20 {
            wait(0.1).await;
        }
        assert!(pen.owner != owner && (world.now() - began).as_secs() < 20, "{:?}", world.now() - began);
        assert_eq!(
            Vec::from_iter(cluster.named(|_| true).into_iter().filter(|name| cluster.has_stopped(name))),
            [owner]
        );
        assert_intact(&tree).await;
    });
}

#[test]
fn an_object_that_is_no_descriptor_hides_no_tree() {
    stories(0..1, |world| async move {
        let (cluster, _) = scene(&world, [1, 1, 0]).await;
        for key in ["catalog/.DS_Store", "catalog/old/main"] {
            world.store.bucket.lock().put(&key.into(), "foreign".into(), &Default::default(), 0).unwrap();
        }
        let list = |node: Node| async move { node.list_trees().await };
        assert_eq!(cluster.call("query-0", list).await.unwrap(), ["main"]);
    });
}

#[test]
fn the_loss_of_a_copy_of_the_last_slot_costs_nothing_although_every_node_ends_at_its_acknowledgement() {
    for copy in 0..2 {
        story(|world| async move {
            let (tree, _) = busy_log(&world).await;
            tree.cluster.kill_all();
            lose_one_copy_of_each(&world, &[world.commits().pop().unwrap()], copy);
            tree.cluster.restart_all().await;
            assert_eq!(tree.describe("query-0").await.unwrap().nodes, 85);
            read_back(&tree).await;
        });
    }
}

#[test]
fn a_fence_that_is_lost_among_others_is_named_by_verify_and_by_an_old_view() {
    story(|world| async move {
        let settings = Settings { idle_after: Duration::from_secs(600), ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 2, 1], settings).await;
        let mut pen = Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        tree.describe("query-1").await.unwrap();
        fall_silent(&cluster).await;
        for _ in 0..2 {
            cluster.restart("ingest-0").await;
            pen.write(5).await;
        }
        fall_silent(&cluster).await;
        *cluster.excuses_corrupt.lock() = true;
        let fences = world.stored(Object::FolderSlot);
        let sound = lose(&world, &fences[1..2]);

        assert_names(tree.describe("query-1").await, &fences[0]);
        assert!(cluster.verify("main").await.unwrap().problems[0].contains(&fences[2]));
        put_back(&world, &fences[1..2], &sound);
        tree.describe("query-1").await.unwrap();
        assert_intact(&tree).await;
    });
}

#[test]
fn a_damaged_second_record_of_a_name_is_reported_and_mended_by_its_next_use() {
    for object in [Object::UsedName, Object::StreamNameCopy] {
        stories(0..2, |world| async move {
            let (cluster, _) = scene(&world, [1, 1, 0]).await;
            let open = |node: Node| async move { Ok(node.open_named_stream("main", "a").await?.value) };
            let first_id = persist(|| cluster.call("query-0", open)).await.unwrap();
            // The owner is still noting its first use of the tree, and would mend the record before it is reported.
            wait(1.0).await;
            let key = world.stored(object).remove(0);
            world.store.bucket.lock().damage(&key, |bytes| bytes[7] ^= 1);
            assert!(cluster.verify("main").await.unwrap().problems[0].contains(&key));

            cluster.restart("ingest-0").await;
            let open_another = |node: Node| async move { node.open_stream("main").await };
            persist(|| cluster.call("query-0", open_another)).await.unwrap();
            assert_eq!(cluster.call("query-0", open).await.unwrap(), first_id);
            assert_eq!(cluster.verify("main").await.unwrap().problems, [""; 0]);
        });
    }
}

#[test]
fn a_restored_tree_shows_the_loss_of_its_last_slot_or_its_manifest() {
    for (compact_nodes, object) in [(0, Object::FolderSlot), (1, Object::Manifest)] {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, compact_nodes]).await;
            Pen::start(&tree, 5).await;
            wait(10.0).await;
            back_up(&tree).await.unwrap();
            lose_the_store(&tree).await;
            cluster.restore("main").await.unwrap();
            *cluster.excuses_corrupt.lock() = true;
            let lost = [world.stored(object).pop().unwrap()];
            lose(&world, &lost);
            cluster.restart("query-0").await;
            assert_names(tree.describe("query-0").await, &lost[0]);
        });
    }
}

/// The descriptor says how long the restored log is.
#[test]
fn a_restored_tree_that_has_lost_its_slots_and_the_record_of_their_end_is_not_empty() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 5).await;
        back_up(&tree).await.unwrap();
        lose_the_store(&tree).await;
        cluster.restore("main").await.unwrap();
        *cluster.excuses_corrupt.lock() = true;
        lose(&world, &[Object::FolderSlot, Object::LogEnd].map(|object| world.stored(object)).concat());
        cluster.restart("query-0").await;
        assert_eq!(tree.describe("query-0").await.unwrap_err().code, Code::Corrupt);
    });
}

#[test]
fn what_the_store_lists_and_then_denies_is_not_taken_for_absent() {
    let kinds = [
        [Object::Descriptor, Object::UsedName],
        [Object::StreamName, Object::StreamNameCopy],
        [Object::Slot, Object::FolderSlot],
        [Object::Slot, Object::Slot],
        [Object::Manifest, Object::FolderSlot],
    ];
    for denied in kinds {
        stories(0..2, |world| async move {
            let (tree, _) = busy_log(&world).await;
            let open = |node: Node| async move {
                node.create_tree("main", None).await?;
                node.open_named_stream("main", "job-0").await?;
                node.describe_tree("main").await
            };
            persist(|| tree.cluster.call("query-0", open)).await.unwrap();
            tree.cluster.named(|_| true).iter().for_each(|name| tree.cluster.kill(name));
            let keys = denied.map(|object| world.stored(object)).concat();
            world.store.bucket.lock().denied = keys;
            tree.cluster.restart_all().await;
            wait_until_presumed_dead().await;
            tree.cluster.call("query-0", open).await.expect_err("it has begun afresh");
            world.store.bucket.lock().denied.clear();
            tree.cluster.add(Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

/// MinIO hides all that was written while some drives were away, the name is created again, and the drives return. Each key
/// then has its later write. Returns the hidden tree, and the store as it had been.
async fn create_over_a_hidden_tree(world: &Arc<World>) -> (Arc<Tree>, Bucket) {
    let (cluster, tree) = scene(world, [1, 1, 1]).await;
    Pen::start(&tree, 5).await.write_slowly(10).await;
    cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
    let of_tree = |key: &String| {
        ["catalog/", "used-names/", "trees/", "acks/", "checkpoints/"].iter().any(|it| key.starts_with(it))
            || is_log(key)
    };
    let mut hidden =
        Vec::from_iter(world.store.bucket.lock().keys().map(|key| key.to_string()).filter(of_tree));
    let sound = lose(world, &hidden);
    cluster.restart_all().await;
    wait_until_presumed_dead().await;
    let create = |node: Node| async move { node.create_tree("main", None).await };
    persist(|| cluster.call("query-0", create)).await.unwrap();
    hidden.retain(|key| !exists(world, key));
    put_back(world, &hidden, &sound);
    cluster.restart_all().await;
    wait(600.0).await;
    (tree, sound)
}

#[test]
fn a_create_over_a_hidden_tree_deletes_none_of_its_nodes() {
    story(|world| async move {
        let (tree, sound) = create_over_a_hidden_tree(&world).await;
        tree.cluster.named(|_| true).iter().for_each(|name| tree.cluster.kill(name));
        let replaced = [Object::Descriptor, Object::UsedName].map(|sort| world.stored(sort)).concat();
        lose(&world, &replaced);
        put_back(&world, &replaced, &sound);
        tree.cluster.restart_all().await;
        read_back(&tree).await;
    });
}

/// A known issue.
#[test]
#[should_panic(expected = "nothing reports the hidden tree")]
fn a_tree_that_was_replaced_while_it_was_hidden_is_reported() {
    story(|world| async move {
        let (tree, _) = create_over_a_hidden_tree(&world).await;
        let found = tree.cluster.verify("main").await.unwrap();
        assert!(!found.problems.is_empty(), "nothing reports the hidden tree");
    });
}

/// The listing that would show the gap ends only after it is filled, and another reading has passed a part of the rest.
#[test]
fn a_gap_that_is_filled_during_a_proof_hides_no_node_that_was_shown() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 2, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        tree.describe("query-1").await.unwrap();
        pen.write(1).await;
        let (hole, earlier) = ([world.commits().pop().unwrap()], pen.write(1).await);
        let shown = pen.write(1).await;
        tree.path("query-0", shown).await.unwrap();
        cluster.kill("ingest-0");

        let sound = lose(&world, &hole);
        let proof =
            hold(&world, "query-1", |request| request.verb == Verb::List && is_log(request.key.as_ref()));
        let fill_the_gap = async {
            proof.sprung().await;
            wait(0.2).await;
            put_back(&world, &hole, &sound);
            // A second reading moves the view past the gap, but not yet to the node that was shown.
            let last = SlotKey::parse(&world.commits().pop().unwrap());
            let read = hold(&world, "query-1", move |request| SlotKey::parse(request.key.as_ref()) == last);
            let let_go = async {
                wait(0.3).await;
                proof.release();
                wait(0.5).await;
                read.release();
            };
            futures::join!(tree.path("query-1", earlier), let_go).0.unwrap();
        };
        futures::join!(tree.path("query-1", shown), fill_the_gap).0.unwrap();
    });
}

/// The log is fenced while the epoch is open, or the epoch has ended and no fence is there yet.
#[test]
fn no_fence_takes_the_place_of_last_slots_whose_loss_shows() {
    for loses_acks in [false, true] {
        for is_fenced in [false, true] {
            story(|world| async move {
                let (tree, mut pen) = busy_log(&world).await;
                let cluster = &tree.cluster;
                let mut other = Pen::start(&Tree::create(cluster, "other", 1).await, 1).await;
                pen.write_slowly(2).await;
                let last = Vec::from_iter(world.commits().into_iter().rev().take(2));
                if is_fenced {
                    cluster.restart("ingest-0").await;
                    other.write(1).await;
                } else {
                    wait(15.0).await;
                }
                cluster.kill_all();
                let sound = lose(&world, &last);
                if loses_acks {
                    lose_acks(&world);
                }
                cluster.restart_all().await;
                cluster.add(Role::Compact).await;
                wait(10.0).await;

                assert_names(tree.describe("query-0").await, &last[1]);
                assert_names(pen.attempt("ingest-0", 5).await.unwrap(), &last[1]);
                assert!(last.iter().all(|slot| world.copies_of(slot).is_empty()));
                put_back(&world, &last, &sound);
                other.tree.drop_tree().await;
                assert_intact(&tree).await;
            });
        }
    }
}
