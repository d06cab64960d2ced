//! A backup or a restore meets another history, a drop, damage or the next backup.

use std::sync::Arc;
use std::time::Duration;

use rootline_protocol::Code;
use rootline_sim::layout::{Object, is_copy_of_slot};
use rootline_sim::model::Moment;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Bucket, Mishap, Request, Verb, World};
use rootline_sim::{Follower, Tree, persist};

use crate::backups::*;
use crate::kit::*;

fn is_copy_in(request: &Request, folder: &str) -> bool {
    is_in_backup(request) && request.key.as_ref().contains(folder)
}

fn copies_in(world: &World, folder: &str) -> Vec<String> {
    let bucket = world.store.bucket.lock();
    bucket
        .keys()
        .filter(|key| key.starts_with("backups/") && key.contains(folder))
        .map(String::from)
        .collect()
}

/// A copy has a plain fence in a receipt's place, which says the same of its epoch.
fn slots(world: &World) -> Vec<(String, String)> {
    world.stored(Object::FolderSlot).into_iter().map(|key| (key.clone(), header_of(world, &key))).collect()
}

fn header_of(world: &World, slot: &str) -> String {
    let text = world.inspect(slot).replace("kind: Receipt", "kind: Fence");
    let (start, end) = (text.find("SlotHeader").unwrap(), text.find("voucher").unwrap());
    text[start..end].to_owned()
}

/// Puts another store's tree in the place of this one.
async fn go_over_to(tree: &Tree, other: &Bucket) {
    tree.cluster.named(|_| true).iter().for_each(|name| tree.cluster.kill(name));
    wait(0.5).await;
    let own = tree.world().store.bucket.lock().clone();
    for key in own.keys().filter(|key| !key.starts_with("backups/")) {
        tree.world().store.bucket.lock().delete(key);
    }
    for key in other.keys().filter(|key| !key.starts_with("backups/")) {
        tree.world()
            .store
            .bucket
            .lock()
            .put(&key.into(), other.get(key).unwrap().1, &Default::default(), 0)
            .unwrap();
    }
}

#[test]
fn a_backup_that_loses_to_another_history_leaves_the_winner_whole() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let (shared, acknowledged) = back_up(&tree).await.unwrap();
        pen.write_slowly(3).await;
        let name = open_named(&tree, "job").await;
        let (original, model) = (world.store.bucket.lock().clone(), tree.model.lock().clone());

        lose_the_store(&tree).await;
        cluster.restore("main").await.unwrap();
        tree.model.lock().go_back_to(acknowledged);
        cluster.restart_all().await;
        Pen::start(&tree, 5).await;
        let writes =
            hold(&world, "loser", |request| request.is_write() && is_copy_of_slot(request.key.as_ref()));
        let win = async {
            writes.sprung().await;
            go_over_to(&tree, &original).await;
            *tree.model.lock() = model;
            let won = back_up(&tree).await.unwrap();
            writes.release();
            won
        };
        let (lost, (won, acknowledged)) = futures::join!(cluster.back_up("loser", "main"), win);
        assert!(lost.is_err() && won.nodes > shared.nodes);
        wait(1.0).await;
        lose_the_store(&tree).await;
        assert_eq!(cluster.restore("main").await.unwrap().nodes, acknowledged.0 as u64);
        cluster.add(rootline_protocol::Role::Compact).await;
        assert_intact(&tree).await;
        assert_eq!(open_named(&tree, "job").await, name);
    });
}

#[test]
fn what_a_dead_backup_of_a_lost_history_has_left_is_never_restored() {
    for dies_after_its_commit in [false, true] {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            let (first, acknowledged) = back_up(&tree).await.unwrap();
            cluster.kill("compact-0");
            open_named(&tree, "job").await;
            for _ in 0..2 {
                pen.write_slowly(2).await;
                cluster.restart("ingest-0").await;
            }
            pen.write(1).await;
            let commit = world.store.trap_all(Mishap::Error, commits_backup);
            back_up(&tree).await.unwrap_err();
            commit.release();

            assert_restores(&tree, first, acknowledged).await;
            let name = open_named(&tree, "job").await;
            Pen::start(&tree, 5).await.write_slowly(10).await;
            fall_silent(&cluster).await;
            let (kept, acknowledged) = (slots(&world), tree.model.lock().now());
            if dies_after_its_commit {
                let settles =
                    |request: &Request| request.verb == Verb::Swap && is_copy_in(request, "/trees/");
                let settle = world.store.trap_all(Mishap::Error, settles);
                back_up(&tree).await.unwrap_err();
                settle.release();
            } else {
                for _ in 0..2 {
                    back_up(&tree).await.unwrap();
                }
                assert_eq!(copies_in(&world, "/displaced/"), [""; 0]);
                assert!(
                    kept.iter()
                        .all(|(key, header)| header_of(&world, &format!("backups/main/{key}")) == *header)
                );
            }

            lose_the_store(&tree).await;
            assert_eq!(cluster.restore("main").await.unwrap().nodes, acknowledged.0 as u64);
            assert_eq!(slots(&world), kept);
            assert_intact(&tree).await;
            assert_eq!(open_named(&tree, "job").await, name);
        });
    }
}

#[test]
fn a_backup_beside_a_drop_fails_and_spares_the_names() {
    for verb in [Verb::List, Verb::Get] {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            let name = open_named(&tree, "job").await;
            back_up(&tree).await.unwrap();
            let names = hold(&world, "backup", move |request| {
                request.verb == verb && !is_in_backup(request) && request.key.as_ref().contains("/streams")
            });
            let overtake = async {
                names.sprung().await;
                drop_tree(&tree).await;
                while !world.stored(Object::StreamName).is_empty() {
                    wait(0.1).await;
                }
                names.release();
            };
            let (second, ()) = futures::join!(back_up(&tree), overtake);
            assert_eq!(second.unwrap_err().code, Code::UnknownTree);
            cluster.restore("main").await.unwrap();
            assert_eq!(open_named(&tree, "job").await, name);
        });
    }
}

#[test]
fn a_backup_mends_whichever_slot_fence_or_name_is_cut_short() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::ZERO).await;
        open_named(&tree, "job").await;
        zigzag(&mut pens, 9).await;
        fall_silent(&tree.cluster).await;
        tree.cluster.kill("compact-0");
        zigzag(&mut pens, 3).await;
        let (backup, acknowledged) = back_up(&tree).await.unwrap();
        let whole = world.store.bucket.lock().clone();
        for key in [world.copies_of_slots(), copies_in(&world, "/streams/")].concat() {
            let parts = world.dice.pick(&[0, 1]);
            world.store.bucket.lock().damage(&key, |bytes| bytes.truncate(bytes.len() * parts / 2));
            back_up(&tree).await.unwrap();
            assert_eq!(world.store.bucket.lock().get(&key).unwrap().1, whole.get(&key).unwrap().1, "{key}");
        }
        assert_restores(&tree, backup, acknowledged).await;
    });
}

#[test]
fn damage_to_files_that_are_replaced_stops_no_backup() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        let is_replaced = |key: &String| !exists(&world, key.strip_prefix("backups/main/").unwrap());
        let mut replaced = Vec::new();
        while replaced.is_empty() {
            back_up(&tree).await.unwrap();
            pen.write_slowly(12).await;
            fall_silent(&cluster).await;
            replaced.extend(copies_in(&world, "/data/").into_iter().filter(is_replaced));
        }
        replaced.iter().for_each(|key| world.store.bucket.lock().damage(key, |bytes| bytes[0] ^= 1));
        let (backup, acknowledged) = back_up(&tree).await.unwrap();
        assert!(!replaced.iter().any(|key| exists(&world, key)));
        assert_restores(&tree, backup, acknowledged).await;
    });
}

#[test]
fn a_backup_keeps_a_fence_that_the_tree_has_lost() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        for _ in 0..2 {
            cluster.restart("ingest-0").await;
            pen.write(5).await;
        }
        fall_silent(&cluster).await;
        back_up(&tree).await.unwrap();
        let whole = slots(&world);
        world.store.bucket.lock().delete(&whole[1].0);
        back_up(&tree).await.unwrap();
        lose_the_store(&tree).await;
        cluster.restore("main").await.unwrap();
        assert_eq!(slots(&world), whole);
    });
}

/// Whichever fence it is, and whether the last snapshot is from before it or there is none.
#[test]
fn a_backup_fails_without_a_fence_until_that_is_put_back() {
    for (lost, has_backup) in [(0, false), (1, false), (2, false), (1, true), (2, true)] {
        stories(0..1, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            if has_backup {
                back_up(&tree).await.unwrap();
            }
            let record = || world.store.bucket.lock().get("backups/main/snapshot").ok();
            let before = record();
            for _ in 0..2 {
                cluster.restart("ingest-0").await;
                pen.write(5).await;
            }
            fall_silent(&cluster).await;
            let fence = world.stored(Object::FolderSlot).remove(lost);
            let bytes = world.store.bucket.lock().get(&fence).unwrap().1;
            world.store.bucket.lock().delete(&fence);
            *cluster.excuses_corrupt.lock() = true;
            let error = back_up(&tree).await.unwrap_err();
            assert!(error.code == Code::Corrupt && error.message.contains("is missing"), "{error}");
            assert_eq!(record(), before);

            world
                .store
                .bucket
                .lock()
                .put(&fence.into(), bytes, &Default::default(), world.unix_ms())
                .unwrap();
            *cluster.excuses_corrupt.lock() = false;
            let (backup, acknowledged) = back_up(&tree).await.unwrap();
            assert_restores(&tree, backup, acknowledged).await;
        });
    }
}

/// A tree with a backup, a token that this covers, and a newer backup that lacks files of the first.
async fn two_backups(world: &Arc<World>) -> (Arc<Tree>, Follower, Bucket, Bucket) {
    let (tree, mut pens) = three_partitions(world, Duration::ZERO).await;
    let mut follower = Follower::default();
    open_named(&tree, "job").await;
    zigzag(&mut pens, 30).await;
    tree.follow(&mut follower).await.unwrap();
    let mut buckets = Vec::new();
    for batches in [3, 90] {
        zigzag(&mut pens, batches).await;
        // The first has unmerged pieces, which the second replaces.
        if !buckets.is_empty() {
            fall_silent(&tree.cluster).await;
        }
        persist(|| back_up(&tree)).await.unwrap();
        buckets.push(world.store.bucket.lock().clone());
    }
    lose_the_store(&tree).await;
    (tree, follower, buckets.remove(0), buckets.remove(0))
}

fn set_backups(world: &World, from: &Bucket) {
    copies_in(world, "").iter().for_each(|key| world.store.bucket.lock().delete(key));
    for key in from.keys().filter(|key| key.starts_with("backups/")) {
        world.store.bucket.lock().put(&key.into(), from.get(key).unwrap().1, &Default::default(), 0).unwrap();
    }
}

#[test]
fn a_restore_goes_on_with_the_backup_that_overtakes_it() {
    stories(0..2, |world| async move {
        let (tree, mut follower, older, newer) = two_backups(&world).await;
        set_backups(&world, &older);
        let is_replaced = |key: &&str| key.starts_with("backups/") && newer.get(key).is_err();
        let replaced = Vec::from_iter(older.keys().filter(is_replaced).map(String::from));
        let reads =
            hold(&world, "restore", move |request| replaced.iter().any(|key| key == request.key.as_ref()));
        let overtake = async {
            reads.sprung().await;
            set_backups(&world, &newer);
            reads.release();
        };
        let (restored, ()) = futures::join!(tree.cluster.restore("main"), overtake);
        assert_eq!(Moment(restored.unwrap().nodes as usize), tree.model.lock().now());
        assert_intact(&tree).await;
        tree.follow(&mut follower).await.unwrap();
    });
}

#[test]
fn a_restore_that_is_run_again_after_the_next_backup_keeps_the_tokens() {
    for last_write in [Object::FolderSlot, Object::StreamName, Object::Descriptor] {
        stories(0..2, |world| async move {
            let (tree, mut follower, older, newer) = two_backups(&world).await;
            set_backups(&world, &older);
            let death = world.store.trap_all(Mishap::Error, move |request| request.writes(last_write));
            tree.cluster.restore("main").await.unwrap_err();
            death.release();
            set_backups(&world, &newer);
            tree.cluster.restore("main").await.unwrap();
            assert_intact(&tree).await;
            tree.follow(&mut follower).await.unwrap();
        });
    }
}

#[test]
fn a_restore_whose_claim_was_taken_over_publishes_nothing() {
    stories(0..2, |world| async move {
        let (tree, _, older, newer) = two_backups(&world).await;
        set_backups(&world, &older);
        let publishing = hold(&world, "slow", |request| request.writes(Object::Descriptor));
        let take_over = async {
            publishing.sprung().await;
            set_backups(&world, &newer);
            let manifests = hold(&world, "restore", |request| request.writes(Object::Manifest));
            let let_the_slow_one_go = async {
                manifests.sprung().await;
                publishing.release();
                wait(2.0).await;
                manifests.release();
            };
            futures::join!(tree.cluster.restore("main"), let_the_slow_one_go).0
        };
        let (slow, later) = futures::join!(tree.cluster.restore_as("slow", "main"), take_over);
        assert!(slow.unwrap_err().is_retryable());
        later.unwrap();
        assert_intact(&tree).await;
    });
}

#[test]
fn no_node_answers_from_the_dropped_tree_once_the_drop_is_undone() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        back_up(&tree).await.unwrap();
        let lost = pen.write(1).await;
        cluster.restart("query-0").await;
        tree.path("query-0", lost).await.unwrap();
        drop_tree(&tree).await;
        cluster.restore("main").await.unwrap();
        let ask = |node: rootline_engine::Node| async move { node.common_ancestor("main", &[lost; 2]).await };
        assert_eq!(cluster.call("query-0", ask).await.unwrap_err().code, Code::UnknownNode);
    });
}

#[test]
fn a_bucket_that_ignores_conditions_gets_no_backup() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 5).await;
        world.store.bucket.lock().ignores_conditions = true;
        let refusal = back_up(&tree).await.unwrap_err();
        assert!(!refusal.is_retryable() && refusal.message.contains("conditional writes"), "{refusal}");
        assert!(!exists(&world, "backups/main/snapshot"));
    });
}

#[test]
fn a_tree_that_is_restored_from_where_no_node_listens_gets_its_levels() {
    stories(0..2, |world| async move {
        let (tree, pen) = built_trunk(&world, rootline_engine::Settings::tiny()).await;
        back_up(&tree).await.unwrap();
        drop_tree(&tree).await;
        fall_silent(&tree.cluster).await;
        let cut = world.store.trap_all(Mishap::Error, |_| false);
        world.network.isolate_until_released("restore", &cut);
        tree.cluster.restore("main").await.unwrap();
        wait(30.0).await;
        fall_silent(&tree.cluster).await;
        assert!(!world.stored(Object::Spans).is_empty());
        assert_served_by_levels(&tree, pen.leaf()).await;
    });
}

#[test]
fn a_backup_mends_damage_anywhere_in_a_file_that_it_still_needs() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::ZERO).await;
        zigzag(&mut pens, 400).await;
        fall_silent(&tree.cluster).await;
        tree.cluster.kill("compact-0");
        pens[0].write(400).await;
        let (backup, acknowledged) = back_up(&tree).await.unwrap();
        let whole = world.store.bucket.lock().clone();
        let largest_slot =
            world.copies_of_slots().into_iter().max_by_key(|key| whole.get(key).unwrap().1.len());
        for key in copies_in(&world, "/data/").into_iter().step_by(20).chain(largest_slot) {
            world.store.bucket.lock().damage(&key, |bytes| *bytes.last_mut().unwrap() ^= 1);
            back_up(&tree).await.unwrap();
            assert_eq!(world.store.bucket.lock().get(&key).unwrap().1, whole.get(&key).unwrap().1, "{key}");
        }
        assert_restores(&tree, backup, acknowledged).await;
    });
}

#[test]
fn late_deletes_take_nothing_from_the_backup_of_a_copy_that_has_merged_less() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let name = open_named(&tree, "job").await;
        let mut pen = Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        cluster.kill("compact-0");
        pen.write(5).await;
        cluster.kill("ingest-0");
        back_up(&tree).await.unwrap();
        let copy = world.store.bucket.lock().clone();
        cluster.restart("compact-0").await;
        wait(10.0).await;
        assert_eq!(world.commits(), [""; 0]);
        // The last of its role would keep its log.
        cluster.restart("ingest-0").await;
        wait_until_slots_are_collected(&cluster).await;

        let deletes = hold(&world, "original", |request| {
            request.verb == Verb::Delete && is_copy_in(request, "/trees/")
        });
        let go_on = async {
            deletes.sprung().await;
            go_over_to(&tree, &copy).await;
            let later = back_up(&tree).await.unwrap();
            deletes.release();
            later
        };
        let (_, (backup, acknowledged)) = futures::join!(cluster.back_up("original", "main"), go_on);
        assert_restores(&tree, backup, acknowledged).await;
        assert_eq!(open_named(&tree, "job").await, name);

        // The next one stays in the new folder, and nothing is left in the old.
        back_up(&tree).await.unwrap();
        assert_eq!(back_up(&tree).await.unwrap().0.files, 0);
        assert_eq!(copies_in(&world, "/data/").len(), world.stored(Object::Data).len());
        assert_eq!(world.copies_of_slots().len(), world.stored(Object::FolderSlot).len());
    });
}

#[test]
fn a_backup_replaces_no_copy_whose_reads_are_garbled() {
    stories(0..2, |world| async move {
        let (_, tree) = scene(&world, [1, 1, 0]).await;
        open_named(&tree, "job").await;
        back_up(&tree).await.unwrap();
        world.store.trap_all(Mishap::CorruptRead, |request| {
            request.verb == Verb::Get && is_copy_in(request, "/streams/")
        });
        let second = async { assert!(back_up(&tree).await.unwrap_err().is_retryable()) };
        let requests = world.store.requests_during(second).await;
        assert!(!requests.iter().any(|request| request.is_write() && is_copy_in(request, "/trees/")));
    });
}

/// The damaged file may be another history's, whose backup has just committed it, and only the reads may be bad.
#[test]
fn a_backup_overwrites_no_damaged_file_that_its_last_snapshot_lacks() {
    for has_snapshot in [false, true] {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            fall_silent(&cluster).await;
            if has_snapshot {
                back_up(&tree).await.unwrap();
            }
            let committed = copies_in(&world, "/data/");
            pen.write_slowly(3).await;
            fall_silent(&cluster).await;
            let death = world.store.trap_all(Mishap::Error, commits_backup);
            back_up(&tree).await.unwrap_err();
            death.release();

            let left = copies_in(&world, "/data/").into_iter().rfind(|key| !committed.contains(key)).unwrap();
            world.store.bucket.lock().damage(&left, |bytes| bytes[0] ^= 1);
            let damaged = world.store.bucket.lock().get(&left).unwrap().1;
            let commit = hold(&world, "backup", commits_backup);
            let look = async {
                commit.sprung().await;
                assert!(world.store.bucket.lock().get(&left).unwrap().1 == damaged, "{left} was overwritten");
                commit.release();
            };
            let (done, ()) = futures::join!(back_up(&tree), look);
            let (backup, acknowledged) = done.unwrap();
            assert_eq!(copies_in(&world, "/data/").len(), world.stored(Object::Data).len());
            assert_restores(&tree, backup, acknowledged).await;
        });
    }
}

#[test]
fn a_restore_that_meets_garbled_reads_keeps_the_tokens() {
    stories(0..2, |world| async move {
        let (tree, mut follower, _, _) = two_backups(&world).await;
        let death = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Descriptor));
        tree.cluster.restore("main").await.unwrap_err();
        death.release();
        let first = world.stored(Object::Manifest).remove(0);
        let garbling =
            world.store.trap_all(Mishap::CorruptRead, move |request| request.key.as_ref() == first);
        assert!(tree.cluster.restore("main").await.unwrap_err().is_retryable());
        garbling.release();
        tree.cluster.restore("main").await.unwrap();
        assert_intact(&tree).await;
        tree.follow(&mut follower).await.unwrap();
    });
}

#[test]
fn a_restore_that_died_after_publishing_is_finished_by_the_next() {
    stories(0..2, |world| async move {
        let (tree, pen) = built_trunk(&world, rootline_engine::Settings::tiny()).await;
        back_up(&tree).await.unwrap();
        drop_tree(&tree).await;
        fall_silent(&tree.cluster).await;
        let has_published = std::sync::atomic::AtomicBool::new(false);
        let death = world.store.trap_all(Mishap::Error, move |request| {
            request.is_from("restore")
                && has_published
                    .fetch_or(request.writes(Object::Descriptor), std::sync::atomic::Ordering::Relaxed)
        });
        tree.cluster.restore("main").await.unwrap_err();
        death.release();
        assert_eq!(tree.cluster.restore("main").await.unwrap().files, 0);
        wait(30.0).await;
        fall_silent(&tree.cluster).await;
        assert!(!world.stored(Object::Spans).is_empty());
        assert_served_by_levels(&tree, pen.leaf()).await;
        assert_eq!(tree.cluster.restore("main").await.unwrap_err().code, Code::Conflict);
    });
}
