//! The store fails over to a copy that has a job's claim and lacks its files, under the swaps that end the job.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootline_engine::Settings;
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::world::{Mishap, Request, Trap, World};

use crate::kit::*;

fn is_keepers_swap(request: &Request) -> bool {
    request.is_from("compact-0") && request.writes(Object::Manifest)
}

/// Lets so many go by first.
fn hold_swaps(world: &World, earlier: usize) -> Trap {
    let seen = AtomicUsize::new(0);
    hold(world, "compact-0", move |request| is_keepers_swap(request) && seen.fetch_add(1, Relaxed) >= earlier)
}

/// A merge of the log is about to upload its file.
async fn copy_with_a_claim(world: &Arc<World>) -> (Arc<Tree>, Backup) {
    let (_, tree) = scene(world, [1, 1, 1]).await;
    let upload = hold(world, "compact-0", |request| request.writes(Object::Data));
    Pen::start(&tree, 5).await;
    upload.sprung().await;
    upload.release();
    let copy = Backup::of(&tree);
    (tree, copy)
}

#[test]
fn no_overtaken_swap_publishes_lost_files_whether_or_not_its_node_goes_on() {
    for (earlier, is_killed) in [(0, false), (0, true), (1, false), (1, true)] {
        story(|world| async move {
            let (tree, copy) = copy_with_a_claim(&world).await;
            let swap = hold_swaps(&world, earlier);
            swap.sprung().await;
            if is_killed {
                tree.cluster.kill("compact-0");
            }
            copy.restore_unwitnessed(&tree);
            swap.release();
            wait(3.0).await;
            assert_intact(&tree).await;
        });
    }
}

/// The first request stalls or fails, a second one takes its place, and the first lands in the copy.
#[test]
fn a_swap_that_lands_in_the_store_and_again_in_the_copy_lets_no_lost_file_be_published() {
    for mishap in [Mishap::SlowRequest, Mishap::LandsLate] {
        for is_killed in [false, true] {
            story(|world| async move {
                let (tree, copy) = copy_with_a_claim(&world).await;
                let (twin, swap) = (world.store.trap_next(mishap, is_keepers_swap), hold_swaps(&world, 1));
                swap.sprung().await;
                if is_killed {
                    tree.cluster.kill("compact-0");
                }
                copy.restore_unwitnessed(&tree);
                twin.release();
                wait(0.1).await;
                swap.release();
                wait(3.0).await;
                assert_intact(&tree).await;
            });
        }
    }
}

#[test]
fn a_window_whose_file_the_copy_lacks_is_made_again_unasked() {
    stories(0..2, |world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let upload = hold(&world, "compact-0", |request| request.writes(Object::Cells));
        Pen::start(&tree, 100).await;
        upload.sprung().await;
        wait(3.0).await;
        let swap = hold(&world, "compact-0", |request| request.writes(Object::RunsManifest));
        let copy = Backup::of(&tree);
        upload.release();
        swap.sprung().await;
        wait(0.5).await;
        assert!(!world.stored(Object::Cells).is_empty());
        copy.restore_unwitnessed(&tree);
        swap.release();
        wait(3.0).await;
        assert_intact(&tree).await;
    });
}

/// The owner's merges raise the copy's manifest past the version that the keeper's swap was meant for.
#[test]
fn a_swap_that_loses_to_others_in_the_copy_publishes_no_lost_file() {
    for earlier in [0, 1] {
        stories(0..2, |world| async move {
            // The swap that is held must not be given up meanwhile.
            let settings = Settings { store_deadline: Duration::from_secs(20), ..busy_logs() };
            let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
            let mut pen = Pen::open(&tree, "query-0").await;
            keep_writing(&tree, &mut pen, 10).await;
            let is_upload =
                |request: &Request| request.writes(Object::Data) && request.key.as_ref().contains("/0/");
            let upload = hold(&world, "compact-0", is_upload);
            while upload.catches() == 0 {
                keep_writing(&tree, &mut pen, 1).await;
            }
            let (copy, swap) = (Backup::of(&tree), hold_swaps(&world, earlier));
            upload.release();
            swap.sprung().await;
            cluster.kill("ingest-0");
            copy.restore_unwitnessed(&tree);
            cluster.restart("ingest-0").await;
            keep_writing(&tree, &mut pen, 5).await;
            swap.release();
            wait(3.0).await;
            assert_intact(&tree).await;
        });
    }
}
