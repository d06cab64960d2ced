//! Merging and collection, with no grace period, race writers, readers and each other.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use object_store::PutMode;
use rootline_engine::Settings;
use rootline_protocol::{Code, Role};
use rootline_sim::layout::{Object, folder_slot, is_log};
use rootline_sim::workload::{assert_no_garbage, fall_silent, read_back};
use rootline_sim::world::{Mishap, Request, StoreFaults, Verb};

use crate::kit::*;

#[test]
fn a_folder_that_takes_long_to_list_is_collected_from_a_store_that_fails_now_and_then() {
    stories(0..2, |world| async move {
        let (_cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 5).await;
        let manifest = world.stored(Object::Manifest).remove(0);
        tree.cluster.pause("compact-0");
        tree.drop_tree().await;
        for slot in 1000..9000 {
            let (key, bytes) = (folder_slot(&manifest, slot).into(), vec![0; 100].into());
            world.store.bucket.lock().put(&key, bytes, &PutMode::Create, 0).unwrap();
        }

        // Listing these takes twice as long as one request may, and deleting them takes thousands of requests.
        let rates = vec![(Mishap::Error, 0.01)];
        *world.store.faults.lock() =
            StoreFaults { latency_ms: 100, rates, short_pages: Some(100), ..Default::default() };
        tree.cluster.resume("compact-0");
        wait(120.0).await;
        assert_eq!(world.stored(Object::FolderSlot).len(), 1, "only the owner's receipt stays");
    });
}

#[test]
fn a_file_that_is_uploaded_but_not_published_is_not_collected() {
    for stalled_upload in 0..8 {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;

            // One upload lands, but its job hears of that only after other jobs and collections have run.
            let (uploads, chosen) = (AtomicUsize::new(0), std::sync::OnceLock::new());
            let stall = world.store.trap_all(Mishap::SlowReply, move |request| {
                if request.writes(Object::Data) && uploads.fetch_add(1, Relaxed) == stalled_upload {
                    chosen.get_or_init(|| request.key.clone());
                }
                request.writes(Object::Data) && chosen.get() == Some(&request.key)
            });
            let watch = async {
                let file = stall.sprung().await.key;
                let meanwhile = world.store.requests_during(wait(3.0)).await;
                assert!(!meanwhile.iter().any(|request| request.verb == Verb::Delete && request.key == file));
                stall.release();
            };
            tokio::join!(biased; watch, async { Pen::start(&tree, 10).await.write_slowly(16).await });
            fall_silent(&cluster).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_compactor_whose_claim_was_revoked_publishes_nothing() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 2]).await;

        // A compactor freezes between uploading and publishing.
        let upload = world.store.trap_next(Mishap::SlowReply, |request| request.writes(Object::Data));
        let mut pen = Pen::start(&tree, 10).await;
        let frozen = upload.sprung().await;
        cluster.pause(&frozen.caller);
        upload.release();

        // The other does the same job again, and collects the first one's output.
        pen.write_slowly(3).await;
        wait_until_presumed_dead().await;
        fall_silent(&cluster).await;
        assert_no_garbage(&cluster, &[&tree]).await;
        assert!(!exists(&world, &frozen.key));

        cluster.resume(&frozen.caller);
        fall_silent(&cluster).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_frozen_compactors_manifest_cannot_replace_a_newer_one() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 2]).await;
        let mut pen = Pen::start(&tree, 10).await;
        fall_silent(&cluster).await;

        let swap = world.store.trap_next(Mishap::SlowRequest, |request| {
            request.writes(Object::Manifest) && !request.is_from("ingest-0")
        });
        pen.write(10).await;
        let frozen = swap.sprung().await;
        cluster.pause(&frozen.caller);
        pen.write_slowly(12).await;
        fall_silent(&cluster).await;

        let newer = world.inspect(frozen.key.as_ref());
        swap.release();
        wait(0.1).await;
        cluster.resume(&frozen.caller);
        fall_silent(&cluster).await;
        assert_eq!(world.inspect(frozen.key.as_ref()), newer);
        assert_intact(&tree).await;
    });
}

#[test]
fn a_query_outlives_the_files_that_it_began_with() {
    story(|world| async move {
        // With one tier the next merge takes the file, well before the held read is given up.
        let settings = Settings { smallest_tier_bytes: 1 << 20, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 2, 1], settings).await;
        let mut pen = Pen::start(&tree, 20).await;
        let leaf = pen.leaf();
        fall_silent(&cluster).await;

        let reads = hold(&world, "query-1", |request| request.reads(Object::Data));
        let replace_the_file = async {
            let file = reads.sprung().await.key;
            while exists(&world, &file) {
                pen.write_slowly(1).await;
            }
            reads.release();
        };
        let (path, ()) = tokio::join!(biased; tree.path("query-1", leaf), replace_the_file);
        assert_eq!(path.expect("the same attempt succeeds").nodes, 20);
    });
}

#[test]
fn appends_get_429_while_compaction_is_stopped_and_then_recover() {
    story(|world| async move {
        let settings =
            Settings { backlog_slots: 16, manifest_refresh: Duration::from_secs(600), ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 0], settings).await;
        let mut pen = Pen::start(&tree, 5).await;
        let (batch, refusal) = loop {
            let batch = pen.number(5);
            if let Err(refusal) = tree.append("query-0", batch.clone()).await {
                break (batch, refusal);
            }
            assert!(world.commits().len() < 16, "the log grows without bound");
        };
        assert_eq!(refusal.code, Code::Overloaded);

        // Refusals pile nothing up, and reads go on.
        for _ in 0..20 {
            assert_eq!(tree.append("query-0", batch.clone()).await.unwrap_err().code, Code::Overloaded);
            wait(1.0).await;
        }
        assert_eq!(world.commits().len(), 15, "the epoch's fence counts too");
        tree.path("query-0", batch.start - 1).await.unwrap();
        assert!(tree.describe("query-0").await.unwrap().merge_lag_s > 20.0);

        cluster.add(Role::Compact).await;
        pen.send(batch).await;
        pen.write_slowly(3).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn short_listings_with_writes_between_their_pages_lose_nothing() {
    story(|world| async move {
        world.store.faults.lock().short_pages = Some(2);
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 10).await.write_slowly(20).await;
        fall_silent(&cluster).await;
        assert_no_garbage(&cluster, &[&tree]).await;

        // No answer rests on a listing. One past a log's end can only show a hole.
        let requests = world.store.requests_during(read_back(&tree)).await;
        for listing in requests.iter().filter(|request| request.verb == Verb::List) {
            assert!(listing.concerns(Object::Roster) || is_log(listing.key.as_ref()), "{listing}");
        }
    });
}

#[test]
fn sweeping_an_idle_tree_takes_few_reads_and_listing_it_again_none() {
    story(|world| async move {
        let settings = Settings::for_memory(256 << 20);
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        Pen::start(&tree, 10).await;
        wait(60.0).await;
        let reads = |requests: Vec<Request>| {
            requests
                .iter()
                .filter(|request| request.verb == Verb::Get && !request.concerns(Object::Roster))
                .count()
        };

        cluster.add(Role::Query).await;
        let sweep = reads(world.store.requests_during(wait(60.0)).await);
        assert!((1..30).contains(&sweep), "{sweep} reads for a partition and the levels");

        let list = async || assert_eq!(tree.list_trees("query-0").await.unwrap(), ["main"]);
        assert_eq!(reads(world.store.requests_during(list()).await), 1);
        assert_eq!(reads(world.store.requests_during(list()).await), 0);
    });
}

#[test]
fn an_idle_tree_makes_no_store_requests() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [2, 2, 2]).await;
        Pen::start(&tree, 10).await.write_slowly(5).await;
        read_back(&tree).await;
        fall_silent(&cluster).await;
        let mut requests = world.store.requests_during(wait(300.0)).await;
        requests.retain(|request| !request.concerns(Object::Roster));
        assert!(requests.is_empty(), "{requests:?}");
    });
}
