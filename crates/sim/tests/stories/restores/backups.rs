//! Backups are taken while appends and compaction go on, and restored into an empty store.

use std::sync::Arc;
use std::time::Duration;

use rootline_engine::{Copied, Settings};
use rootline_protocol::Code;
use rootline_sim::layout::{Object, SlotKey, is_copy_of_slot};
use rootline_sim::model::Moment;
use rootline_sim::workload::{fall_silent, read_back};
use rootline_sim::world::{Mishap, Request, Verb, World};
use rootline_sim::{Cluster, Follower, Tree, persist};

use crate::kit::*;

pub fn is_in_backup(request: &Request) -> bool {
    request.key.as_ref().starts_with("backups/")
}

pub fn commits_backup(request: &Request) -> bool {
    request.is_write() && request.key.as_ref() == "backups/main/snapshot"
}

fn backed_up_files(world: &World) -> Vec<String> {
    let bucket = world.store.bucket.lock();
    bucket
        .keys()
        .filter_map(|key| key.strip_prefix("backups/main/"))
        .filter(|key| key.contains("/data/"))
        .map(String::from)
        .collect()
}

pub async fn three_partitions(world: &Arc<World>, collection_grace: Duration) -> (Arc<Tree>, Vec<Pen>) {
    let cluster = Cluster::start(world, Settings { collection_grace, ..Settings::tiny() }, [2, 1, 1]).await;
    let (tree, mut pens) = (Tree::create(&cluster, "main", 3).await, Vec::new());
    for partition in 0..3 {
        pens.push(pen_in(&tree, partition).await);
    }
    (tree, pens)
}

/// Lengthens one path, which changes partition with every batch.
pub async fn zigzag(pens: &mut [Pen], batches: usize) {
    for _ in 0..batches {
        let tip = pens[0].tip;
        pens.rotate_left(1);
        pens[0].tip = tip;
        pens[0].write(3).await;
    }
}

#[test]
fn a_backup_beside_appends_and_faults_holds_all_that_was_acknowledged_and_no_orphan() {
    stories(0..8, |world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::from_secs(3)).await;
        zigzag(&mut pens, 60).await;
        world.store.faults.lock().rates =
            vec![(Mishap::CorruptRead, 0.05), (Mishap::LostReply, 0.03), (Mishap::Error, 0.03)];
        let take_two = async {
            persist(|| back_up(&tree)).await.unwrap();
            wait(2.0).await;
            persist(|| back_up(&tree)).await.unwrap()
        };
        let ((backup, acknowledged), ()) = futures::join!(take_two, zigzag(&mut pens, 400));
        world.store.faults.lock().rates.clear();
        assert!(backup.nodes < tree.model.lock().saved().len() as u64, "the appends ended first");
        let is_write_to_tree =
            |request: &Request| request.is_from("backup") && request.is_write() && !is_in_backup(request);
        assert!(!world.store.history.lock().iter().any(is_write_to_tree));
        assert_restores(&tree, backup, acknowledged).await;

        let mut pen = Pen::open(&tree, "query-0").await;
        pen.tip = tree.model.lock().deepest_saved();
        pen.write(200).await;
        fall_silent(&tree.cluster).await;
        assert_served_by_levels(&tree, pen.leaf()).await;
        let (again, acknowledged) = back_up(&tree).await.unwrap();
        assert_restores(&tree, again, acknowledged).await;
    });
}

#[test]
fn a_child_is_left_out_if_its_parents_log_was_read_before_the_parent_came() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::from_secs(60)).await;
        zigzag(&mut pens, 6).await;
        let slot = slot_of(&world, 1);
        // Every reading of the second log ends long after that of the others.
        let slow = async {
            loop {
                let slot = slot.clone();
                let read = hold(&world, "backup", move |request| {
                    request.reads(Object::Slot) && request.concerns_log_of(&slot)
                });
                zigzag(&mut pens, 3).await;
                read.release();
                wait(0.05).await;
                if exists(&world, "backups/main/snapshot") {
                    return;
                }
            }
        };
        let (taken, ()) = futures::join!(back_up(&tree), slow);
        let (backup, acknowledged) = taken.unwrap();
        assert_restores(&tree, backup, acknowledged).await;
    });
}

/// Before each request for the children's log, that gains a child of a node which has only just come.
#[test]
fn a_backup_holds_no_child_that_it_has_read_after_its_last_look_at_the_parents() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [2, 1, 1], Settings::for_memory(256 << 20)).await;
        cluster.kill("compact-0");
        tree.grow_to(2).await;
        wait(2.0).await;
        let mut pens = [pen_in(&tree, 1).await, pen_in(&tree, 0).await];
        zigzag(&mut pens, 4).await;
        assert_ne!(pens[0].owner, pens[1].owner);
        let log = SlotKey::parse(&slot_of(&world, 1)).unwrap().log;
        let hold_reads = || {
            let log = log.clone();
            hold(&world, "backup", move |request| request.key.as_ref().contains(&log))
        };
        let mut reads = hold_reads();
        let fork = async {
            while !exists(&world, "backups/main/snapshot") {
                wait(0.2).await;
                zigzag(&mut pens, 2).await;
                std::mem::replace(&mut reads, hold_reads()).release();
            }
        };
        let (backup, acknowledged) = futures::join!(back_up(&tree), fork).0.unwrap();
        reads.release();
        assert_restores(&tree, backup, acknowledged).await;
    });
}

#[test]
fn a_second_backup_copies_only_what_is_new_and_deletes_what_was_replaced() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::ZERO).await;
        zigzag(&mut pens, 400).await;
        fall_silent(&tree.cluster).await;
        // Until a log has been silent for some seconds, its readers probe far past its end.
        wait(7.0).await;
        let (first, _) = back_up(&tree).await.unwrap();
        let again =
            world.store.requests_during(async { assert_eq!(back_up(&tree).await.unwrap().0.files, 0) }).await;
        // It reads each file in the backup once.
        let (checks, again): (Vec<_>, Vec<_>) = again.into_iter().partition(|request| {
            is_in_backup(request) && request.key.as_ref().contains("/data/") && request.range.is_none()
        });
        assert_eq!(checks.len(), backed_up_files(&world).len());
        assert!(again.len() < first.files as usize, "{} requests for {first:?}", again.len());

        zigzag(&mut pens, 30).await;
        fall_silent(&tree.cluster).await;
        let (second, acknowledged) = back_up(&tree).await.unwrap();
        assert!(second.files > 0 && second.bytes < first.bytes / 2, "{second:?} after {first:?}");
        assert_eq!(backed_up_files(&world), world.stored(Object::Data));
        assert_restores(&tree, second, acknowledged).await;
    });
}

#[test]
fn a_backup_whose_files_are_collected_under_it_takes_a_later_snapshot() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::ZERO).await;
        zigzag(&mut pens, 9).await;
        // It looks for its own copy of a piece, and then reads the piece.
        let copy = hold(&world, "backup", |request| is_copy_of_slot(request.key.as_ref()));
        let overtake = async {
            copy.sprung().await;
            let slot = world.commits().remove(0);
            while !world.copies_of(&slot).is_empty() {
                zigzag(&mut pens, 3).await;
            }
            copy.release();
        };
        let (taken, ()) = futures::join!(back_up(&tree), overtake);
        let (backup, acknowledged) = taken.unwrap();
        assert!(backup.nodes > acknowledged.0 as u64);
        assert_restores(&tree, backup, acknowledged).await;
    });
}

#[test]
fn a_backup_that_dies_leaves_the_last_one_whole_and_the_next_goes_on_from_it() {
    for goes_on in [false, true] {
        stories(0..2, |world| async move {
            let (tree, mut pens) = three_partitions(&world, Duration::ZERO).await;
            zigzag(&mut pens, 60).await;
            let mut last = persist(|| back_up(&tree)).await.unwrap();
            zigzag(&mut pens, 100).await;
            fall_silent(&tree.cluster).await;
            let commit = world.store.trap_all(Mishap::Error, commits_backup);
            assert!(back_up(&tree).await.unwrap_err().is_retryable());
            commit.release();
            if goes_on {
                last = back_up(&tree).await.unwrap();
                assert_eq!(last.0.files, 0);
            }
            assert_restores(&tree, last.0, last.1).await;
        });
    }
}

#[test]
fn of_two_backups_at_once_the_overtaken_one_does_not_commit() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::ZERO).await;
        zigzag(&mut pens, 30).await;
        fall_silent(&tree.cluster).await;
        let listing = hold(&world, "slow", |request| {
            request.verb == Verb::List && request.key.as_ref().contains("streams")
        });
        let overtake = async {
            listing.sprung().await;
            zigzag(&mut pens, 9).await;
            let later = back_up(&tree).await.unwrap();
            listing.release();
            later
        };
        let (earlier, (backup, acknowledged)) =
            futures::join!(tree.cluster.back_up("slow", "main"), overtake);
        assert!(earlier.unwrap_err().message.contains("another backup"));
        assert_restores(&tree, backup, acknowledged).await;
    });
}

#[test]
fn a_backup_is_not_replaced_by_a_tree_that_lacks_its_appends() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::ZERO).await;
        zigzag(&mut pens, 9).await;
        fall_silent(&tree.cluster).await;
        let older = world.store.bucket.lock().clone();
        zigzag(&mut pens, 30).await;
        let (backup, acknowledged) = back_up(&tree).await.unwrap();

        lose_the_store(&tree).await;
        for key in older.keys() {
            world
                .store
                .bucket
                .lock()
                .put(&key.into(), older.get(key).unwrap().1, &Default::default(), 0)
                .unwrap();
        }
        assert_eq!(back_up(&tree).await.unwrap_err().code, Code::Conflict);

        lose_the_store(&tree).await;
        tree.cluster.restart_all().await;
        Tree::create(&tree.cluster, "main", 3).await;
        assert_eq!(back_up(&tree).await.unwrap_err().code, Code::Conflict);
        assert_restores(&tree, backup, acknowledged).await;
    });
}

#[test]
fn a_damaged_file_stops_a_backup_or_a_restore_and_is_named() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::ZERO).await;
        zigzag(&mut pens, 60).await;
        fall_silent(&tree.cluster).await;
        let key = world.dice.pick(&world.stored(Object::Data));
        let flip = |key: &str| world.store.bucket.lock().damage(key, |bytes| *bytes.last_mut().unwrap() ^= 1);
        let assert_names_it = |error: rootline_protocol::Error| {
            assert!(error.code == Code::Corrupt && error.message.contains(&key), "{error}")
        };
        flip(&key);
        assert_names_it(back_up(&tree).await.unwrap_err());
        flip(&key);
        let (backup, acknowledged) = back_up(&tree).await.unwrap();

        lose_the_store(&tree).await;
        flip(&format!("backups/main/{key}"));
        assert_names_it(tree.cluster.restore("main").await.unwrap_err());
        assert_eq!(world.stored(Object::Descriptor), [""; 0]);
        flip(&format!("backups/main/{key}"));
        assert_restores(&tree, backup, acknowledged).await;
    });
}

#[test]
fn a_restore_replaces_no_live_tree_and_may_be_cut_short() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::ZERO).await;
        assert_eq!(tree.cluster.restore("main").await.unwrap_err().code, Code::UnknownTree);
        zigzag(&mut pens, 90).await;
        fall_silent(&tree.cluster).await;
        back_up(&tree).await.unwrap();
        assert_eq!(tree.cluster.restore("main").await.unwrap_err().code, Code::Conflict);

        // A cluster that is running on another store takes it up.
        lose_the_store(&tree).await;
        tree.cluster.restart_all().await;
        fall_silent(&tree.cluster).await;
        let last_step = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Descriptor));
        assert!(tree.cluster.restore("main").await.unwrap_err().is_retryable());
        last_step.release();
        assert_eq!(tree.cluster.restore("main").await.unwrap().files, 0);
        fall_silent(&tree.cluster).await;
        assert_served_by_levels(&tree, pens[0].leaf()).await;
        assert_intact(&tree).await;
    });
}

/// Restores into the running cluster, and gives clients that know only what the backup holds.
async fn undo_a_drop(tree: &Arc<Tree>, backup: Copied, is_collected: bool) {
    let drop = |node: rootline_engine::Node| async move { node.drop_tree("main", None).await };
    tree.cluster.call("query-0", drop).await.unwrap();
    if is_collected {
        fall_silent(&tree.cluster).await;
    }
    let last_step = tree
        .world()
        .store
        .trap_all(Mishap::Error, |request| request.is_from("restore") && request.writes(Object::Descriptor));
    assert!(tree.cluster.restore("main").await.unwrap_err().is_retryable());
    last_step.release();
    assert_eq!(tree.cluster.restore("main").await.unwrap().files, 0);
    tree.model.lock().go_back_to(Moment(backup.nodes as usize));
    // A node that has not heard of the drop trusts its descriptor for this long.
    tokio::time::sleep(Settings::tiny().descriptor_lifetime).await;
}

#[test]
fn a_tree_that_was_dropped_is_restored_into_the_running_cluster_and_backed_up_again() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::ZERO).await;
        zigzag(&mut pens, 90).await;
        for is_collected in [true, false] {
            let (backup, _) = back_up(&tree).await.unwrap();
            zigzag(&mut pens, 6).await;
            let lost = pens[0].leaf();
            tree.path("query-0", lost).await.unwrap();
            undo_a_drop(&tree, backup, is_collected).await;

            let ask =
                |node: rootline_engine::Node| async move { node.common_ancestor("main", &[lost; 2]).await };
            assert_eq!(tree.cluster.call("query-0", ask).await.unwrap_err().code, Code::UnknownNode);
            read_back(&tree).await;
            for (partition, pen) in (0..).zip(&mut pens) {
                *pen = pen_in(&tree, partition).await;
            }
            pens[0].tip = tree.model.lock().deepest_saved();
            zigzag(&mut pens, 90).await;
            fall_silent(&tree.cluster).await;
            assert_served_by_levels(&tree, pens[0].leaf()).await;
            assert_intact(&tree).await;
        }
        let (backup, acknowledged) = back_up(&tree).await.unwrap();
        assert_eq!(backed_up_files(&world).len(), world.stored(Object::Data).len());
        assert_restores(&tree, backup, acknowledged).await;
    });
}

#[test]
fn a_restored_copy_goes_on_from_its_own_backup_and_from_no_later_one() {
    for is_overtaken in [false, true] {
        stories(0..2, |world| async move {
            let (_, tree) = scene(&world, [1, 1, 1]).await;
            let mut pen = Pen::start(&tree, 1).await;
            let mut last = back_up(&tree).await.unwrap();
            let (first, first_bucket) = (last, world.store.bucket.lock().clone());
            pen.write(1).await;
            if is_overtaken {
                last = back_up(&tree).await.unwrap();
            }
            let (model, backups) = (tree.model.lock().clone(), world.store.bucket.lock().clone());

            // The copy is restored from the first backup, and has its log grow past the second's end.
            lose_the_store(&tree).await;
            *world.store.bucket.lock() = first_bucket;
            assert_restores(&tree, first.0, first.1).await;
            for _ in 0..2 {
                tree.cluster.restart("ingest-0").await;
                Pen::start(&tree, 1).await.write(1).await;
                fall_silent(&tree.cluster).await;
            }
            for key in backups.keys().filter(|key| key.starts_with("backups/")) {
                let bytes = backups.get(key).unwrap().1;
                world.store.bucket.lock().put(&key.into(), bytes, &Default::default(), 0).unwrap();
            }
            if is_overtaken {
                assert_eq!(back_up(&tree).await.unwrap_err().code, Code::Conflict);
                *tree.model.lock() = model;
            } else {
                last = back_up(&tree).await.unwrap();
            }
            assert_restores(&tree, last.0, last.1).await;
        });
    }
}

#[test]
fn a_token_outlasts_takeovers_and_a_restore_into_another_store() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let (mut pen, mut follower) = (Pen::start(&tree, 5).await, Follower::default());
        tree.follow(&mut follower).await.unwrap();
        for _ in 0..2 {
            cluster.restart("ingest-0").await;
            pen.write(5).await;
        }
        fall_silent(&cluster).await;
        let (backup, acknowledged) = back_up(&tree).await.unwrap();
        assert_restores(&tree, backup, acknowledged).await;
        tree.follow(&mut follower).await.unwrap();
    });
}

#[test]
fn a_backup_copies_again_whichever_file_it_has_lost() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::ZERO).await;
        zigzag(&mut pens, 90).await;
        fall_silent(&tree.cluster).await;
        tree.cluster.kill("compact-0");
        zigzag(&mut pens, 3).await;
        let (backup, acknowledged) = back_up(&tree).await.unwrap();
        let whole = world.store.bucket.lock().clone();
        for key in whole.keys().filter(|key| key.starts_with("backups/main/trees/")) {
            if key.contains("/data/") && world.dice.chance(0.5) {
                world.store.bucket.lock().damage(key, |bytes| bytes.truncate(bytes.len() / 2));
            } else {
                world.store.bucket.lock().delete(key);
            }
            assert_eq!(back_up(&tree).await.unwrap().0.files, 1, "{key}");
            assert_eq!(world.store.bucket.lock().get(key).unwrap().1, whole.get(key).unwrap().1);
        }
        assert_restores(&tree, backup, acknowledged).await;
    });
}

#[test]
fn a_streams_name_is_restored_only_with_its_stream() {
    stories(0..2, |world| async move {
        let (tree, _) = three_partitions(&world, Duration::ZERO).await;
        let open = async |name: &'static str| {
            let open = |node: rootline_engine::Node| async move {
                Ok(node.open_named_stream("main", name).await?.value)
            };
            persist(|| tree.cluster.call("query-0", open)).await.unwrap()
        };
        let early = open("early").await;
        fall_silent(&tree.cluster).await;
        let listing = hold(&world, "backup", |request| {
            request.verb == Verb::List && request.key.as_ref().contains("streams")
        });
        let open_late = async {
            listing.sprung().await;
            let late = open("late").await;
            listing.release();
            late
        };
        let (taken, late) = futures::join!(back_up(&tree), open_late);
        let (backup, acknowledged) = taken.unwrap();
        assert_restores(&tree, backup, acknowledged).await;
        assert_eq!(open("early").await, early);
        assert_ne!(open("late").await, late);
    });
}
