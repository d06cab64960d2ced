//! A backup reads all its files back. A quick one reads what is new or changed, and the rest in turn.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rootline_engine::{Copied, Rereading, back_up_with_records};
use rootline_protocol::Result;
use rootline_sim::Tree;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::World;

use crate::backups::{three_partitions, zigzag};
use crate::kit::*;

/// As in a large backup.
const SHARE: Rereading = Rereading { least_bytes: 0 };

async fn run(tree: &Tree, rereading: Rereading) -> Result<Copied> {
    let run = tree.cluster.command("backup", |environment| {
        back_up_with_records(environment.clone(), environment.store, "main", rereading)
    });
    Ok(run.await?.0)
}

/// With the keys of the backup's files of nodes, which only a check reads.
async fn backed_up_tree(world: &Arc<World>) -> (Arc<Tree>, Vec<String>) {
    let (tree, mut pens) = three_partitions(world, Duration::ZERO).await;
    zigzag(&mut pens, 600).await;
    fall_silent(&tree.cluster).await;
    tree.cluster.kill("compact-0");
    run(&tree, SHARE).await.unwrap();
    let keys = Vec::from_iter(world.store.bucket.lock().keys().map(String::from));
    let is_of_nodes = |key: &String| {
        key.starts_with("backups/") && key.contains("/data/") && world.inspect(key).starts_with("file of")
    };
    let files = Vec::from_iter(keys.into_iter().filter(is_of_nodes));
    assert!(files.len() >= 20, "{files:?}");
    (tree, files)
}

async fn read_in_a_run(tree: &Tree, files: &[String], rereading: Rereading) -> BTreeSet<String> {
    let requests =
        tree.world().store.requests_during(async { _ = run(tree, rereading).await.unwrap() }).await;
    requests.iter().map(|request| request.key.to_string()).filter(|key| files.contains(key)).collect()
}

/// It changes neither the size nor the version.
fn rot(world: &World, key: &str) {
    world.store.bucket.lock().damage(key, |bytes| *bytes.last_mut().unwrap() ^= 1);
}

#[test]
fn a_backup_with_nothing_new_reads_its_files_in_turn() {
    stories(0..2, |world| async move {
        let (tree, files) = backed_up_tree(&world).await;
        let (first_done_ms, mut seen) = (world.unix_ms(), BTreeSet::new());
        wait(60.0).await;
        assert!(run(&tree, SHARE).await.unwrap().oldest_check_ms.unwrap() < first_done_ms);
        for _ in 0..32 {
            let read = read_in_a_run(&tree, &files, SHARE).await;
            assert!(read.len() * 3 <= files.len(), "{} of {}", read.len(), files.len());
            seen.extend(read);
        }
        assert_eq!(seen.len(), files.len());
        assert!(run(&tree, SHARE).await.unwrap().oldest_check_ms.unwrap() > first_done_ms);
        assert_eq!(read_in_a_run(&tree, &files, Rereading::ALL).await, seen);

        tree.close().await;
        assert_eq!(read_in_a_run(&tree, &files, SHARE).await, seen, "it may be pruned next");
        assert!(read_in_a_run(&tree, &files, SHARE).await.len() * 3 <= files.len());
    });
}

#[test]
fn a_backup_mends_a_changed_file_at_once_and_a_rotten_one_in_its_turn() {
    stories(0..2, |world| async move {
        let (tree, files) = backed_up_tree(&world).await;
        let acknowledged = tree.model.lock().now();
        for key in files.iter().step_by(files.len() / 4) {
            rot(&world, key);
            let damaged = world.store.bucket.lock().get(key).unwrap().1;
            world
                .store
                .bucket
                .lock()
                .put(&key.as_str().into(), damaged, &Default::default(), world.unix_ms())
                .unwrap();
            assert_eq!(run(&tree, SHARE).await.unwrap().files, 1);
        }
        rot(&world, &files[files.len() / 2]);
        let mut runs = Vec::new();
        for _ in 0..32 {
            runs.push(run(&tree, SHARE).await.unwrap());
        }
        assert_eq!(runs.iter().map(|run| run.files).sum::<u64>(), 1);
        assert_restores(&tree, runs[31], acknowledged).await;
    });
}

#[test]
fn damage_that_a_backup_has_seen_fails_each_run_until_it_is_mended() {
    stories(0..2, |world| async move {
        let (tree, files) = backed_up_tree(&world).await;
        let just_checked = read_in_a_run(&tree, &files, SHARE).await.into_iter().next();
        let copy = just_checked.unwrap_or_else(|| files[0].clone());
        let original = &copy["backups/main/".len()..];
        [&copy, original].into_iter().for_each(|key| rot(&world, key));
        run(&tree, Rereading::ALL).await.unwrap_err();
        run(&tree, SHARE).await.unwrap_err();
        rot(&world, original);
        assert_eq!(run(&tree, SHARE).await.unwrap().files, 1);
    });
}

#[test]
fn a_quick_backup_reads_its_least_bytes_wherever_they_lie_and_says_what_it_has_left() {
    story(|world| async move {
        let (tree, mut pens) = three_partitions(&world, Duration::ZERO).await;
        zigzag(&mut pens[..1], 200).await;
        fall_silent(&tree.cluster).await;
        tree.cluster.kill("compact-0");
        let first = tree.cluster.back_up("backup", "main").await.unwrap();
        let left = run(&tree, SHARE).await.unwrap().unread_bytes;
        assert!(left > first.bytes / 2, "{left} of {first:?}");
        assert_eq!(run(&tree, Rereading { least_bytes: first.bytes }).await.unwrap().unread_bytes, 0);
        assert_eq!(tree.cluster.back_up("backup", "main").await.unwrap().unread_bytes, 0);
    });
}
