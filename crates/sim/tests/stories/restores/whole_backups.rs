//! A backup or a restore that succeeds has left nothing out, and has destroyed no only copy.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rootline_engine::{Copied, Rereading, RestoreOptions, back_up_with_records, restore_with_records};
use rootline_protocol::{Code, Result, TreeState};
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::Mishap;
use rootline_sim::{Tree, persist};

use crate::backups::commits_backup;
use crate::kit::*;

async fn restore(tree: &Tree, options: RestoreOptions) -> Result<Copied> {
    let restore = tree.cluster.command("restore", |environment| {
        restore_with_records(environment.clone(), environment.store, "main", options)
    });
    Ok(restore.await?.0.unwrap())
}

async fn with_dead_ends(tree: &Arc<Tree>) {
    Pen::start(tree, 100).await.write_alike(17, None, b"all is well").await;
    tree.close().await;
    fall_silent(&tree.cluster).await;
}

/// The `recover` of 0.9.0 also undoes prunings, just before a striped cluster's backup.
#[test]
fn a_backup_takes_a_tree_whose_pruning_the_store_has_lost() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        with_dead_ends(&tree).await;
        let (mut before, whole) = (Backup::of(&tree), cluster.verify("main").await.unwrap().nodes);
        tree.prune("fault").await;
        assert!(cluster.back_up("backup", "main").await.unwrap().nodes < whole);
        cluster.kill_all();
        // Their last deletes may still be on their way.
        wait(1.0).await;
        let now = copy_of(&world);
        for key in now.keys().filter(|key| key.starts_with("backups/")) {
            before.0.put(&key.into(), now.get(key).unwrap().1, &Default::default(), world.unix_ms()).unwrap();
        }
        before.restore(&tree);
        assert_eq!(cluster.back_up("backup", "main").await.unwrap().nodes, whole);
    });
}

#[test]
fn the_backups_of_a_pruned_tree_keep_the_last_full_copy() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        with_dead_ends(&tree).await;
        cluster.back_up("backup", "main").await.unwrap();
        let whole = tree.model.lock().clone();
        let kept = tree.prune("fault").await.nodes_kept;
        for _ in 0..3 {
            assert_eq!(cluster.back_up("backup", "main").await.unwrap().nodes, kept);
        }
        let pruned = tree.model.lock().clone();
        for (before_pruning, model) in [(None, pruned.clone()), (Some(2), pruned), (Some(1), whole)] {
            lose_the_store(&tree).await;
            restore(&tree, RestoreOptions { before_pruning, may_be_done: false }).await.unwrap();
            *tree.model.lock() = model;
            assert_intact(&tree).await;
        }
    });
}

#[test]
fn a_backup_names_each_damaged_object_of_the_snapshot_from_before_a_pruning() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        with_dead_ends(&tree).await;
        let first = async { cluster.back_up("backup", "main").await.map(drop).unwrap() };
        let mut uploads = world.store.requests_during(first).await;
        uploads
            .retain(|request| request.is_write() && request.key.as_ref().starts_with("backups/main/trees/"));
        assert!(uploads.len() > 3);
        tree.prune("fault").await;
        for key in uploads.iter().map(|upload| upload.key.as_ref()) {
            let flip = || world.store.bucket.lock().damage(key, |bytes| *bytes.last_mut().unwrap() ^= 1);
            flip();
            let error = cluster.back_up("backup", "main").await.expect_err(key);
            assert_eq!(error.code, Code::Corrupt);
            assert!(error.message.contains(&key["backups/main/".len()..]), "{error}");
            flip();
        }
        cluster.back_up("backup", "main").await.unwrap();
    });
}

#[test]
fn a_backup_and_a_restore_do_not_wait_for_each_partition_in_turn() {
    stories(0..1, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 5).await;
        tree.grow_to(512).await;
        let began = world.now();
        cluster.back_up("backup", "main").await.unwrap();
        let backup = world.now() - began;
        lose_the_store(&tree).await;
        let began = world.now();
        assert_eq!(cluster.restore("main").await.unwrap().nodes, 5);
        let seconds = [backup, world.now() - began].map(|took| took.as_secs_f64());
        assert!(seconds.iter().all(|&took| took < 5.0), "{seconds:?}");
    });
}

#[test]
fn a_pruning_that_ends_just_before_a_backups_commit_is_no_drop() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        with_dead_ends(&tree).await;
        let held = hold(&world, "nightly", |request| request.key.as_ref().ends_with("--rootline-copies"));
        let back_up = cluster.command("nightly", |environment| {
            back_up_with_records(environment.clone(), environment.store, "main", Rereading::ALL)
        });
        let release = async {
            while !world.inspect("catalog/main").contains("replaced:") {
                wait(0.05).await;
            }
            held.release();
        };
        let keep = rootline_protocol::Keep { kinds: ["fault".to_owned()].into(), ..Default::default() };
        let prune = async {
            held.sprung().await;
            tree.run_pruning(&keep, false).await.unwrap()
        };
        assert_eq!(tokio::join!(biased; back_up, prune, release).0.unwrap().0.nodes, 117);
    });
}

#[test]
fn a_tree_that_is_closed_during_its_backup_is_restored_open() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let (mut pen, has_read_the_log) = (Pen::start(&tree, 5).await, AtomicBool::new(false));
        let held = hold(&world, "backup", move |request| {
            has_read_the_log.fetch_or(request.reads(Object::Slot), Relaxed)
                && request.reads(Object::Descriptor)
        });
        let (copied, ()) = tokio::join!(biased; cluster.back_up("backup", "main"), async {
            held.sprung().await;
            pen.write(5).await;
            tree.close().await;
            held.release();
        });
        copied.unwrap();
        lose_the_store(&tree).await;
        cluster.restore("main").await.unwrap();
        cluster.restart_all().await;
        let describe = || cluster.call("query-0", |node| async move { node.describe_tree("main").await });
        assert_eq!(persist(describe).await.unwrap().state, TreeState::Open);
    });
}

#[test]
fn a_lost_snapshot_is_told_from_a_first_backup_that_never_ended() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 5).await;
        let commit = world.store.trap_all(Mishap::Error, commits_backup);
        cluster.back_up("backup", "main").await.unwrap_err();
        assert_eq!(cluster.restore("main").await.unwrap_err().code, Code::UnknownTree);
        commit.release();
        cluster.back_up("backup", "main").await.unwrap();
        world.lose(commit.sprung().await.key.as_ref());
        assert_eq!(cluster.restore("main").await.unwrap_err().code, Code::Corrupt);
    });
}

#[test]
fn only_an_unchanged_restored_copy_counts_as_done() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let again = || restore(&tree, RestoreOptions { may_be_done: true, ..RestoreOptions::default() });
        Pen::start(&tree, 5).await;
        cluster.back_up("backup", "main").await.unwrap();
        assert_eq!(again().await.unwrap_err().code, Code::Conflict);
        lose_the_store(&tree).await;
        for _ in 0..2 {
            assert_eq!(again().await.unwrap().nodes, 5);
            assert_intact(&tree).await;
        }
        Pen::start(&tree, 1).await;
        assert_eq!(again().await.unwrap_err().code, Code::Conflict);
    });
}
