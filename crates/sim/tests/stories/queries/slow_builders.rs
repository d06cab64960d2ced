//! A slow compact node only does less of the levels' work.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use itertools::Itertools;
use rootline_engine::Settings;
use rootline_engine_base::format::cell_runs::Work;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::Mishap;

use crate::cell_jobs::{assert_sorted, manifest, spread, zigzag};
use crate::kit::*;
use crate::shortfalls::{merge_jobs, with_jobs_of};

#[derive(Debug)]
struct Course {
    worst_lag: f64,
    mean_lag: f64,
    /// By compact nodes, of blocks and of the levels, for each batch.
    bytes_read: u64,
}

/// Two minutes of appends. One compact node of three gets its requests for the levels' files through only once in `delay`.
fn course(seed: u64, delay: Option<f64>) -> Course {
    let found = OnceLock::new();
    let note = &found;
    stories(seed..seed + 1, |world| async move {
        let (tree, mut pens) = spread(&world, Settings::tiny(), [1, 1, 3]).await;
        zigzag(&tree, &mut pens, 20).await;
        let (slow, end) = (format!("compact-{}", seed % 3), world.now().as_secs() + 120);
        let slow_down = async {
            while let Some(delay) = delay.filter(|_| world.now().as_secs() < end) {
                let held = hold(&world, &slow, |request| request.concerns(Object::Cells));
                wait(delay).await;
                held.release();
            }
        };
        let mut lags = Vec::new();
        let write = async {
            while world.now().as_secs() < end {
                lags.push(zigzag(&tree, &mut pens, 1).await);
                wait(0.3).await;
            }
        };
        let requests =
            world.store.requests_during(async { _ = tokio::join!(biased; write, slow_down) }).await;
        let reads = requests.iter().filter(|read| read.reads(Object::Data) || read.reads(Object::Cells));
        let reads = reads.filter(|read| read.caller.starts_with("compact"));
        let bytes = reads.flat_map(|read| read.range.clone()).map(|range| range.end - range.start);
        let (worst_lag, batches) = (lags.iter().copied().fold(0.0, f64::max), lags.len());
        let mean_lag = lags.iter().sum::<f64>() / batches as f64;
        note.set(Course { worst_lag, mean_lag, bytes_read: bytes.sum::<u64>() / batches as u64 }).unwrap();
        fall_silent(&tree.cluster).await;
        assert_sorted(&tree, pens[0].leaf());
        assert_intact(&tree).await;
    });
    found.into_inner().unwrap()
}

#[test]
fn however_slow_one_builder_is_the_lag_stays_short_and_little_more_is_read() {
    let healthy = course(0, None);
    for (seed, delay) in (0..).zip([3.0, 12.0, 30.0, 120.0]) {
        let own = course(seed, Some(delay));
        println!("{delay} s: {own:?}");
        assert!(own.worst_lag < 20.0 && own.mean_lag < healthy.mean_lag + 3.0, "{own:?}, {healthy:?}");
        assert!(own.bytes_read < healthy.bytes_read * 5 / 4, "{own:?}, {healthy:?}");
    }
}

#[test]
fn a_slow_merge_that_makes_progress_is_begun_once() {
    story(|world| async move {
        let (tree, mut pens) = spread(&world, with_jobs_of(1 << 30), [1, 1, 3]).await;
        let mut jobs = BTreeSet::new();
        // Only the first merge's node is slow. None of its requests waits for over 12 s, but a merge has several rounds.
        let slow_down = async {
            let mut slow = world.store.trap_all(Mishap::SlowRequest, |request| request.reads(Object::Cells));
            let builder = slow.sprung().await.caller;
            for _ in 0..5 {
                for _ in 0..120 {
                    wait(0.1).await;
                    jobs.extend(merge_jobs(&tree));
                }
                slow.release();
                slow = hold(&world, &builder, |request| request.concerns(Object::Cells));
            }
            slow.release();
        };
        tokio::join!(biased; zigzag(&tree, &mut pens, 300), slow_down);
        assert!(!jobs.is_empty());
        assert!(jobs.iter().map(|(_, inputs)| inputs).all_unique(), "a merge was begun again");
    });
}

#[test]
fn a_builder_that_has_lost_its_jobs_for_hanging_uploads_takes_no_more() {
    story(|world| async move {
        let (tree, mut pens) = spread(&world, Settings::tiny(), [1, 1, 3]).await;
        let first = OnceLock::new();
        let hanging = world.store.trap_all(Mishap::SlowRequest, move |request| {
            request.writes(Object::Cells) && *first.get_or_init(|| request.caller.clone()) == request.caller
        });
        let mut write_until = async |second| {
            while world.now().as_secs() < second {
                zigzag(&tree, &mut pens, 1).await;
                wait(0.5).await;
            }
        };
        let early = world.store.requests_during(write_until(60)).await;
        let later = world.store.requests_during(write_until(120)).await;
        let builder = hanging.sprung().await.caller;
        let is_new = |key| early.iter().all(|request| request.key != key);
        let uploads = later.into_iter().filter(|it| it.caller == builder && it.writes(Object::Cells));
        let files = uploads.map(|it| it.key).unique().filter(|key| is_new(key.clone())).count();
        assert_eq!(files, 0, "it goes on taking jobs");
    });
}

#[test]
fn a_merge_that_has_stalled_is_taken_over_by_a_builder_that_has_other_jobs() {
    stories(0..3, |world| async move {
        let (tree, mut pens) = spread(&world, Settings::tiny(), [1, 1, 3]).await;
        zigzag(&tree, &mut pens, 20).await;
        let first = OnceLock::new();
        let _hanging = world.store.trap_all(Mishap::SlowRequest, move |request| {
            request.reads(Object::Cells) && *first.get_or_init(|| request.caller.clone()) == request.caller
        });
        // Every upload takes seconds, so no builder is ever without a job.
        let slow_down = async {
            for _ in 0..80 {
                let held = world.store.trap_all(Mishap::SlowRequest, |request| request.writes(Object::Cells));
                wait(2.0).await;
                held.release();
            }
        };
        let mut sightings = Vec::new();
        // For longer than the largest merge may stall.
        let write = async {
            for _ in 0..320 {
                tokio::join!(biased; zigzag(&tree, &mut pens, 1), wait(0.5));
                let manifest = manifest(&tree);
                for claim in &manifest.jobs.claims {
                    let Work::Merge { inputs, .. } = &claim.work else { continue };
                    let runs = inputs.iter().filter_map(|&id| manifest.run(id));
                    let size = runs.map(|run| run.bytes()).sum::<u64>() / Settings::tiny().runs.merge_bytes;
                    sightings.push((claim.job, (world.now().as_secs(), size.clamp(1, 8))));
                }
            }
        };
        tokio::join!(biased; write, slow_down);
        let jobs = sightings.into_iter().into_group_map().into_values();
        let jobs = jobs.map(|own| (own[own.len() - 1].0 - own[0].0, own[0].1)).collect_vec();
        assert!(jobs.iter().any(|&(seconds, _)| seconds >= 12), "no merge has stalled");
        // A merge of several times the usual size has as many times the 14 s.
        for (seconds, size) in jobs {
            assert!(seconds < 14 * size + 16, "a merge of size {size} was claimed for {seconds} s");
        }
    });
}
