//! Requests against stores with quotas and links with limits, in simulated time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{GetResult, GetResultPayload, ObjectStoreExt};
use parking_lot::Mutex;
use rootline_protocol::Result;
use tokio::time::{Instant, sleep, timeout};

use super::{Attempt, Class, Request, Traffic};
use crate::base::{Runtime, Settings, Stage, testing};
use crate::format::names::PROBES;

static KEY: Path = Path::ROOT;
const READ: Request =
    Request { class: Class::Lookup, path: &KEY, bytes: 0, is_write: false, is_listing: false };
const QUOTA: u64 = 5500;

fn traffic(one_write_a_second: bool) -> Traffic {
    let runtime = Runtime::new(&testing::environment(Arc::new(InMemory::new()), 1));
    Traffic::new(
        runtime,
        &Settings { one_write_a_second, ..Settings::for_memory(4 << 30) },
        rootline_protocol::Role::Ingest,
    )
}

/// Allows [`QUOTA`] reads in each second, which take 25 ms on average.
struct Bucket {
    started: Instant,
    second_and_spent: Mutex<(u64, u64)>,
}

impl Bucket {
    fn read(&self, runtime: &Runtime) -> impl Future<Output = Attempt<()>> + use<> {
        let (mut state, second) = (self.second_and_spent.lock(), self.started.elapsed().as_secs());
        *state = (second, if state.0 == second { state.1 + 1 } else { 1 });
        let allowed = state.1 <= QUOTA;
        let is_slow = runtime.random().is_multiple_of(20);
        let latency = runtime.jitter(Duration::from_millis(if is_slow { 100 } else { 21 }));
        async move {
            sleep(latency).await;
            if allowed { Ok(()) } else { Err("503 Service Unavailable: SlowDown".into()) }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn throttling_slows_reads_to_the_quota_and_does_not_multiply_them() {
    for (nodes, most_extra) in [(1, 0.10), (2, 0.15), (8, 0.25)] {
        let started = Instant::now();
        let bucket = Bucket { started, second_and_spent: Mutex::default() };
        let nodes: Vec<_> = (0..nodes).map(|_| traffic(false)).collect();
        let reader = async |node: &Traffic| {
            for _ in 0..20 {
                node.run(READ, || bucket.read(&node.runtime)).await.unwrap();
            }
        };
        join_all(nodes.iter().cycle().take(QUOTA as usize).map(reader)).await;
        let metrics = nodes.iter().map(|node| &node.runtime.metrics);
        let extra: u64 = metrics.map(|node| node.store_throttled.get() + node.store_hedges.get()).sum();
        let extra = extra as f64 / (20 * QUOTA) as f64;
        let took = started.elapsed();
        println!("{} nodes: {extra} more requests, in {took:?}", nodes.len());
        assert!(extra < most_extra && took < Duration::from_secs(22), "{extra} more requests, in {took:?}");

        sleep(Duration::from_secs(3)).await;
        let (node, calm) = (&nodes[0], Instant::now());
        join_all((0..2000).map(|_| node.run(READ, || bucket.read(&node.runtime)))).await;
        assert!(calm.elapsed() < Duration::from_millis(250), "the window stayed narrow");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_to_one_name_keep_a_second_apart_from_the_start_or_from_the_first_refusal() {
    for is_known in [true, false] {
        let (node, path) = (traffic(is_known), Path::from("a"));
        let write = Request::write(Class::Commit, &path, 0);
        let last_write = Mutex::new(None::<Instant>);
        let attempt = || {
            let mut last = last_write.lock();
            let too_soon = last.is_some_and(|last| last.elapsed() < Duration::from_secs(1));
            *last = if too_soon { *last } else { Some(Instant::now()) };
            async move {
                if too_soon {
                    return Err("429 Too Many Requests".into());
                }
                // Slow enough to be copied.
                sleep(Duration::from_millis(400)).await;
                Ok(())
            }
        };
        node.run(write, attempt).await.unwrap();
        for written in join_all((0..10).map(|_| node.run(write, attempt))).await {
            written.unwrap();
        }
        assert_eq!(node.runtime.metrics.store_throttled.get(), u64::from(!is_known));
    }
}

#[tokio::test(start_paused = true)]
async fn one_429_slows_writes_for_a_minute_and_not_for_good() {
    let (node, path) = (traffic(false), Path::from("a"));
    let (write, refuses) = (Request::write(Class::Record, &path, 0), Mutex::new(true));
    let attempt = || {
        std::future::ready(if std::mem::take(&mut *refuses.lock()) {
            Err("429 Too Many Requests".into())
        } else {
            Ok(())
        })
    };
    for is_paced in [true, false] {
        let began = Instant::now();
        for _ in 0..3 {
            node.run(write, attempt).await.unwrap();
        }
        assert_eq!(began.elapsed() > Duration::from_secs(1), is_paced);
        sleep(Duration::from_secs(60)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_throttles_all_trees_at_once_slows_them_all_to_its_quota() {
    let (node, started) = (traffic(false), Instant::now());
    let bucket = Bucket { started, second_and_spent: Mutex::default() };
    let reader = async |tree: u64| {
        let path = Path::from(format!("trees/{tree}/file"));
        for _ in 0..20 {
            node.run(Request { path: &path, ..READ }, || bucket.read(&node.runtime)).await.unwrap();
        }
    };
    join_all((0..QUOTA).map(reader)).await;
    let (refused, took) = (node.runtime.metrics.store_throttled.get(), started.elapsed());
    assert!(refused < 2 * QUOTA && took < Duration::from_secs(22), "{refused} were refused in {took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_among_a_hundred_has_few_reads_at_a_store_for_as_long_as_that_is_slow() {
    let (node, open) = (traffic(false), Arc::new(()));
    node.share(1, 100);
    let most_at_once = async |latency_ms| {
        let most = Mutex::new(0);
        let read = || {
            let (connection, mut most) = (open.clone(), most.lock());
            *most = Arc::strong_count(&open).max(*most);
            sleep(Duration::from_millis(latency_ms)).map(move |()| Ok(connection))
        };
        join_all((0..1000).map(|_| node.run(READ, read).map(drop))).await;
        sleep(Duration::from_secs(10)).await;
        most.into_inner()
    };
    assert!(most_at_once(900).await >= 1000);
    assert!(most_at_once(900).await < 100);
    most_at_once(10).await;
    assert!(most_at_once(10).await >= 1000);
}

/// A link that its transfers share evenly, as TCP's do.
#[derive(Clone)]
struct Wire {
    bytes_a_second: f64,
    transfers: Arc<()>,
    carried: Arc<Mutex<f64>>,
}

impl Wire {
    fn new(bytes_a_second: f64) -> Self {
        Wire { bytes_a_second, transfers: Arc::default(), carried: Arc::default() }
    }

    async fn upload(&self, node: &Traffic, class: Class, bytes: usize) -> Result<()> {
        self.carry(node, Request::write(class, &Path::from("a"), bytes)).await
    }

    async fn carry(&self, node: &Traffic, request: Request<'_>) -> Result<()> {
        let send = || {
            let (wire, bytes) = (self.clone(), request.bytes);
            async move {
                let mut left = bytes as f64;
                while left > 0.0 {
                    sleep(Duration::from_millis(10)).await;
                    let share = wire.bytes_a_second / 100.0 / (Arc::strong_count(&wire.transfers) - 1) as f64;
                    *wire.carried.lock() += share.min(left);
                    left -= share;
                }
                Ok(())
            }
        };
        node.run(request, send).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_link_serves_commits_then_merges_then_the_rest_and_wastes_little() {
    let (node, wire, file) = (traffic(false), Wire::new(45e6), 16 << 20);
    let (done, slowest_commit) = (Mutex::new([0; 3]), Mutex::new(Duration::ZERO));
    let keep_sending = async |which: usize, class: Class, bytes: usize, every: Duration| {
        loop {
            let (began, pace) = (Instant::now(), sleep(every));
            wire.upload(&node, class, bytes).await.unwrap();
            done.lock()[which] += bytes;
            if class == Class::Commit {
                let mut slowest = slowest_commit.lock();
                *slowest = began.elapsed().max(*slowest);
            }
            pace.await;
        }
    };
    // 5 MB/s of commits, 28 of merges, and derived work with no end.
    let derived = join_all((0..24).map(|_| keep_sending(2, Class::Derived, file, Duration::ZERO)));
    let merges =
        join_all((0..2).map(|_| keep_sending(1, Class::LogMerge, file, Duration::from_millis(1200))));
    let commits = keep_sending(0, Class::Commit, 1 << 20, Duration::from_millis(200));
    let mut all =
        Box::pin(node.runtime.in_stage(Stage::LowLevel, async { tokio::join!(derived, merges, commits) }));
    assert!(timeout(Duration::from_secs(30), &mut all).await.is_err());
    (*done.lock(), *wire.carried.lock(), *slowest_commit.lock()) = Default::default();
    assert!(timeout(Duration::from_secs(120), &mut all).await.is_err());

    let [commits, merges, derived] = done.lock().map(|bytes| bytes as f64 / 120e6);
    let wasted = 1.0 - (commits + merges + derived) / (*wire.carried.lock() / 120e6);
    println!("{commits} {merges} {derived} MB/s, {wasted} wasted, {:?}", slowest_commit.lock());
    assert!(commits > 5.0 && merges > 26.0 && derived > 8.0, "{commits}, {merges} and {derived} MB/s");
    assert!(wasted < 0.03 && *slowest_commit.lock() < Duration::from_millis(200));
}

#[tokio::test(start_paused = true)]
async fn a_jobs_transfer_outlasts_a_slow_link_and_a_spell_of_failures() {
    let (node, wire, began) = (traffic(false), Wire::new(1e6), Instant::now());
    let job = async {
        for _ in 0..20 {
            wire.upload(&node, Class::Bulk.outside_jobs(), 16 << 20).await.unwrap();
        }
        assert!(began.elapsed() < Duration::from_secs(20 * 17 * 3 / 2), "{:?}", began.elapsed());
        let back = Instant::now() + Duration::from_secs(60);
        let read = || async move { if Instant::now() < back { Err("500".into()) } else { Ok(()) } };
        node.run(Request { class: Class::Lookup.outside_jobs(), ..READ }, read).await.unwrap();
    };
    node.runtime.in_stage(Stage::LogMerge, job).await;
}

/// The files need the link for 215 s, and a job's request has 112 s.
#[tokio::test(start_paused = true)]
async fn jobs_whose_uploads_were_all_given_up_together_finish_when_they_try_again() {
    for stage in [Stage::LogMerge, Stage::RunMerge, Stage::LowLevel] {
        let (node, wire) = (traffic(false), Wire::new(1.25e6));
        let job = async || while wire.upload(&node, Class::Bulk.outside_jobs(), 16 << 20).await.is_err() {};
        let jobs = node.runtime.in_stage(stage, join_all((0..16).map(|_| job())));
        assert!(timeout(Duration::from_secs(2 * 215), jobs).await.is_ok(), "uploads are still given up");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_known_as_one_and_the_request_goes_on_if_it_is_never_sent() {
    let (node, copies) = (traffic(false), Arc::new(Mutex::new(0)));
    let attempt = || {
        let copies = copies.clone();
        async move {
            if super::is_hedge() {
                *copies.lock() += 1;
                return std::future::pending().await;
            }
            sleep(Duration::from_millis(100)).await;
            Attempt::Ok(())
        }
    };
    assert_eq!((node.run(READ, attempt).await, *copies.lock()), (Ok(()), 1));
}

#[tokio::test(start_paused = true)]
async fn a_failed_read_is_sent_again_although_its_copy_is_withheld() {
    let (node, sent, began) = (traffic(false), Arc::new(Mutex::new(0)), Instant::now());
    let attempt = || {
        let sent = sent.clone();
        async move {
            if super::is_hedge() {
                return std::future::pending().await;
            }
            *sent.lock() += 1;
            sleep(Duration::from_millis(100)).await;
            if *sent.lock() == 1 { Err("500".into()) } else { Attempt::Ok(()) }
        }
    };
    let outcome = node.run(READ, attempt).await;
    assert_eq!(outcome, Ok(()), "after {:?}, {} sent", began.elapsed(), sent.lock());
}

/// Each partition's writer has a full slot whenever its last has landed, and the node tests the store meanwhile.
#[tokio::test(start_paused = true)]
async fn commits_that_offer_more_than_the_link_carries_all_finish_and_waste_little() {
    for (rate, partitions) in [(8e6, 8), (45e6, 64), (1e6, 8), (3e5, 4)] {
        let (node, wire, saved) = (traffic(false), Wire::new(rate), Mutex::new(0_u64));
        let commit = async |_| loop {
            wire.upload(&node, Class::Commit, 8 << 20).await.unwrap();
            *saved.lock() += 8 << 20;
        };
        let test_store = async {
            loop {
                wire.upload(&node, Class::Liveness, 100).await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }
        };
        let all = async { tokio::join!(join_all((0..partitions).map(commit)), test_store) };
        let seconds = 4e9 / rate.max(4e6);
        assert!(timeout(Duration::from_secs_f64(seconds), all).await.is_err());
        let share = *saved.lock() as f64 / seconds / rate;
        assert!(share > 0.75, "{share} of {rate} bytes a second");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_commit_is_given_up_in_time_if_the_store_answers_nothing() {
    let (node, began, path) = (traffic(false), Instant::now(), Path::from("a"));
    let commit = Request::write(Class::Commit, &path, 8 << 20);
    assert!(node.run(commit, std::future::pending::<Attempt<()>>).await.is_err());
    assert!(began.elapsed() < Duration::from_secs(8), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_lost_commit_is_copied_soon_although_an_earlier_one_was_slow() {
    for (slow_s, calm_s, most_s) in [(5, 15, 2), (5, 0, 12), (200, 0, 45)] {
        let (node, path, seconds) = (traffic(false), Path::from("a"), Duration::from_secs);
        let commit = |bytes| Request::write(Class::Commit, &path, bytes);
        let commits = async {
            let slow = || async move {
                sleep(seconds(slow_s)).await;
                Ok(())
            };
            node.run(commit(1 << 20), slow).await.unwrap();
            sleep(seconds(calm_s)).await;
            let lost = || async { if super::is_hedge() { Ok(()) } else { std::future::pending().await } };
            timeout(seconds(most_s), node.run(commit(8 << 20), lost)).await.expect("no copy").unwrap();
        };
        let test_store = async {
            loop {
                node.run(READ, || async { Ok(()) }).await.unwrap();
                sleep(seconds(1)).await;
            }
        };
        tokio::select! { () = commits => {}, () = test_store => {} }
    }
}

/// Runs `work` while the store answers small requests at once.
async fn beside_small_reads<T>(node: &Traffic, work: impl Future<Output = T>) -> T {
    let test_store = async {
        loop {
            node.run(READ, || async { Ok(()) }).await.unwrap();
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! { biased; never = test_store => never, done = work => done }
}

#[tokio::test(start_paused = true)]
async fn each_lost_request_of_a_large_commit_costs_at_most_the_stores_deadline() {
    for (bytes, lost) in [(100 << 10, 5), (8 << 20, 5), (8 << 20, 8)] {
        let (node, path, sent, began) = (traffic(false), Path::from("a"), Mutex::new(0), Instant::now());
        let attempt = || {
            *sent.lock() += 1;
            let is_lost = *sent.lock() <= lost;
            async move { if is_lost { std::future::pending().await } else { Ok(()) } }
        };
        let commit = Request::write(Class::Commit, &path, bytes);
        beside_small_reads(&node, node.run(commit, attempt)).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(7) * lost, "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn lookups_that_ask_for_more_than_the_link_carries_are_answered_at_its_rate() {
    for (rate, bytes, readers) in [(4e6, 2 << 20, 40), (5e5, 200 << 10, 100), (40e6, 4 << 20, 200)] {
        let (node, wire, read) = (traffic(false), Wire::new(rate), Mutex::new(0));
        let keep_reading = async |_| loop {
            let is_answered = wire.carry(&node, Request { bytes, ..READ }).await.is_ok();
            *read.lock() += bytes * usize::from(is_answered);
        };
        let all = beside_small_reads(&node, join_all((0..readers).map(keep_reading)));
        assert!(timeout(Duration::from_secs(100), all).await.is_err());
        let share = *read.lock() as f64 / 100.0 / rate;
        assert!(share > 0.7, "{share} of {rate} bytes a second");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slow_for_all_gets_few_hedges() {
    const READS: usize = 2000;
    let (node, attempts) = (traffic(false), &Mutex::new(0));
    let attempt = || {
        *attempts.lock() += 1;
        sleep(Duration::from_secs(3)).map(Ok)
    };
    for _ in 0..READS / 200 {
        try_join_all((0..200).map(|_| node.run(READ, attempt))).await.unwrap();
    }
    let attempts = *attempts.lock();
    assert!(attempts < 2 * READS, "{attempts} attempts");
}

#[tokio::test(start_paused = true)]
async fn slow_keys_and_a_slow_store_hold_no_lookup_back() {
    for is_store_slow in [false, true] {
        let (node, slow) = (traffic(false), Duration::from_secs(3));
        let usual = if is_store_slow { slow } else { Duration::from_millis(30) };
        let keep_reading = async |(bytes, latency)| loop {
            let began = Instant::now();
            node.run(Request { bytes, ..READ }, || sleep(latency).map(Ok)).await.unwrap();
            assert!(began.elapsed() < latency + Duration::from_millis(10), "it has waited");
        };
        let readers = [(0, usual), (1 << 20, usual)].into_iter().chain([(1 << 20, slow); 6]);
        assert!(timeout(Duration::from_secs(60), join_all(readers.map(keep_reading))).await.is_err());
    }
}

/// A reply's body, of which so many bytes come each tenth of a second.
async fn download(bytes: usize, pace: usize) -> Attempt<()> {
    let chunks = futures::stream::iter((0..bytes).step_by(pace)).then(move |at| async move {
        sleep(Duration::from_millis(100)).await;
        Ok(vec![0; pace.min(bytes - at)].into())
    });
    let (store, path) = (InMemory::new(), Path::from("a"));
    store.put(&path, vec![0; bytes].into()).await?;
    let reply = GetResult { payload: GetResultPayload::Stream(chunks.boxed()), ..store.get(&path).await? };
    Ok(super::watched(reply).bytes().await.map(drop)?)
}

#[tokio::test(start_paused = true)]
async fn a_read_on_a_slow_connection_gets_copies_until_one_is_on_a_sound_one() {
    // The second size takes a sound connection longer than a trial lasts.
    for (bytes, readers) in [(50 << 10, 50), (500 << 10, 4)] {
        let node = traffic(false);
        let hopeless = node.run(Request { bytes, ..READ }, || download(bytes, 100));
        let read = async |slow_attempts: usize| {
            let sent = Mutex::new(0);
            let attempt = || {
                *sent.lock() += 1;
                download(bytes, if *sent.lock() <= slow_attempts { 100 } else { 50 << 10 })
            };
            node.run(Request { bytes, ..READ }, attempt).await.unwrap();
        };
        let began = Instant::now();
        tokio::select! {
            biased;
            _ = hopeless => panic!("it needs a minute"),
            _ = join_all((0..readers).map(|reader| read(1 + reader % 2))) => {}
        }
        assert!(began.elapsed() < Duration::from_secs(30), "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn small_reads_that_all_arrive_slowly_share_their_later_hedges() {
    const READS: usize = 10;
    let (node, sent) = (traffic(false), Mutex::new(0));
    // Each takes 10 s.
    let attempt = || {
        *sent.lock() += 1;
        download(1000, 10)
    };
    try_join_all((0..READS).map(|_| node.run(Request { bytes: 1000, ..READ }, attempt))).await.unwrap();
    assert!(*sent.lock() <= 2 * READS + 10, "{} attempts", sent.lock());
}

/// The larger one is alone on its link, and so makes that look slow.
#[tokio::test(start_paused = true)]
async fn a_read_that_meets_many_slow_connections_in_a_row_ends_within_15_s() {
    for (bytes, slow_attempts) in [(3 << 10, 9), (100 << 10, 5)] {
        let (node, sent, began) = (traffic(false), Mutex::new(0), Instant::now());
        let attempt = || {
            *sent.lock() += 1;
            download(bytes, if *sent.lock() <= slow_attempts { 10 } else { 50 << 10 })
        };
        node.run(Request { bytes, ..READ }, attempt).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(15), "{bytes} bytes: {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn the_link_is_behind_while_replies_need_it_for_seconds_and_not_for_a_slow_store() {
    for (latency_s, pace, is_behind) in [(0, 10 << 10, true), (0, 60 << 10, false), (5, 1 << 20, false)] {
        let (node, bytes) = (traffic(false), 1 << 20);
        let attempt = || sleep(Duration::from_secs(latency_s)).then(move |()| download(bytes, pace));
        let look =
            sleep(Duration::from_millis(1500)).map(|()| node.links[0].backlog() > Duration::from_secs(2));
        assert_eq!(tokio::join!(node.run(Request { bytes, ..READ }, attempt), look), (Ok(()), is_behind));
        sleep(Duration::from_secs(3)).await;
        assert!(node.links[0].backlog().is_zero());
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_whose_body_always_breaks_off_is_given_up() {
    let (node, bytes) = (traffic(false), 100 << 10);
    let attempt = || download(bytes, 1 << 10).map(|_| Attempt::<()>::Err("the connection was reset".into()));
    let read = timeout(Duration::from_secs(300), node.run(Request { bytes, ..READ }, attempt));
    assert!(read.await.expect("it goes on for ever").is_err());
}

/// A starved node makes one read look slow. Then a query reads ahead, and does not get to polling that read.
#[tokio::test(start_paused = true)]
async fn a_read_that_nobody_polls_holds_others_back_only_briefly() {
    let (node, bytes) = (traffic(false), 100 << 10);
    let read = |pace| node.run(Request { bytes, ..READ }, move || download(bytes, pace));
    read(2 << 10).await.unwrap();
    let mut neglected = Vec::from_iter((0..4).map(|_| Box::pin(read(bytes))));
    assert!(neglected.iter_mut().all(|read| read.now_or_never().is_none()));
    timeout(Duration::from_secs(2), read(bytes)).await.expect("it waits for an idle link").unwrap();
}

/// Some of them are on the link, and the others wait for it.
#[tokio::test(start_paused = true)]
async fn uploads_that_nobody_polls_hold_others_back_only_briefly() {
    let node = traffic(false);
    let upload = |seconds| {
        let request = Request::write(Class::Commit, &KEY, 100 << 10);
        node.run(request, move || sleep(Duration::from_secs(seconds)).map(Ok))
    };
    upload(3).await.unwrap();
    let mut neglected = Vec::from_iter((0..4).map(|_| Box::pin(upload(1))));
    assert!(neglected.iter_mut().all(|upload| upload.now_or_never().is_none()));
    timeout(Duration::from_secs(3), upload(0)).await.expect("it waits for an idle link").unwrap();
}

/// Each needs the link for 20 s.
async fn send_four_overdue_uploads(class: Class) {
    let (node, link) = (traffic(false), Arc::new(tokio::sync::Mutex::new(())));
    let send = || {
        let link = link.clone();
        async move {
            for _ in 0..200 {
                let _turn = link.lock().await;
                sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        }
    };
    let uploads = (0..4).map(|_| node.run(Request::write(class, &KEY, 1 << 20), send));
    // A commit is presumed to make progress only while the store answers something.
    let small_writes = async {
        loop {
            node.run(Request::write(Class::Record, &KEY, 1), || async { Ok(()) }).await.unwrap();
            sleep(Duration::from_secs(1)).await;
        }
    };
    let ends = tokio::select! {
        biased;
        ends = timeout(Duration::from_secs(200), join_all(uploads)) => ends.expect("all make way for ever"),
        never = small_writes, if !class.can_wait() => never,
    };
    ends.into_iter().for_each(Result::unwrap);
}

#[tokio::test(start_paused = true)]
async fn of_uploads_that_are_overdue_at_once_one_goes_on() {
    send_four_overdue_uploads(Class::Bulk).await;
}

#[tokio::test(start_paused = true)]
async fn of_commits_that_are_overdue_at_once_one_goes_on() {
    send_four_overdue_uploads(Class::Commit).await;
}

#[tokio::test(start_paused = true)]
async fn a_retried_upload_is_not_dropped_for_its_failed_attempt_after_a_pause() {
    let (node, attempts) = (traffic(false), Mutex::new(0..));
    let attempt = || {
        let (number, upload) = (attempts.lock().next(), sleep(Duration::from_secs(6)));
        async move {
            if number == Some(0) {
                return Err("reset".into());
            }
            upload.await;
            Ok(number)
        }
    };
    let pause = async {
        while attempts.lock().start < 2 {
            sleep(Duration::from_millis(1)).await;
        }
        tokio::time::advance(Duration::from_secs(5)).await;
    };
    let (saved, ()) = tokio::join!(node.run(Request::write(Class::Commit, &KEY, 1 << 20), attempt), pause);
    assert_eq!(saved.unwrap(), Some(1));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_reached_the_store_late_is_not_followed_within_a_second() {
    let node = traffic(true);
    let write = |ms| {
        let arrival = move || sleep(Duration::from_millis(ms)).map(|()| Ok(Instant::now()));
        node.run(Request::write(Class::Record, &KEY, 0), arrival)
    };
    let (late, next) = (write(400).await.unwrap(), write(0).await.unwrap());
    assert!(next - late >= Duration::from_secs(1), "{:?}", next - late);
}

#[tokio::test(start_paused = true)]
async fn the_writes_that_look_for_a_limit_on_rewrites_get_no_hedge_within_a_second() {
    let (node, probe) = (traffic(false), Path::from(format!("{PROBES}/1")));
    let slow = || sleep(Duration::from_millis(900)).map(Ok);
    node.run(Request::write(Class::Record, &probe, 0), slow).await.unwrap();
    assert_eq!(node.runtime.metrics.store_hedges.get(), 0);
}

#[tokio::test(start_paused = true)]
async fn an_awaited_slot_is_sent_twice_only_while_first_copies_are_quick() {
    let (node, slot, sent) = (traffic(false), Path::from("slot"), Mutex::new(0));
    let attempt = || {
        *sent.lock() += 1;
        sleep(Duration::from_millis(10)).map(Ok)
    };
    for (first_copy_ms, is_awaited, attempts) in
        [(50, false, 1), (50, true, 2), (120, true, 1), (50, true, 2)]
    {
        for _ in 0..12 {
            sleep(Duration::from_millis(200)).await;
            node.first_copies.lock().note(Duration::from_millis(first_copy_ms));
        }
        *node.awaited_slot.lock() = is_awaited.then(Instant::now);
        node.run(Request::write(Class::Commit, &slot, 1 << 20), attempt).await.unwrap();
        assert_eq!(std::mem::take(&mut *sent.lock()), attempts, "{first_copy_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_awaited_slots_record_and_looks_are_sent_twice_and_never_to_a_store_that_limits_writes() {
    let (slot, record) = (Path::from("slot"), Path::from("record"));
    let look = Request::read(Class::Record, &slot, super::PRELUDE_BYTES as usize);
    let requests = [Request::write(Class::Commit, &record, 100), look, Request { bytes: 1000, ..look }];
    for (is_limited, rest_s, expected) in [(false, 0, [2, 2, 1]), (false, 1, [1, 1, 1]), (true, 0, [1, 2, 1])]
    {
        let (node, sent) = (traffic(is_limited), Mutex::new(0));
        let attempt = || {
            *sent.lock() += 1;
            sleep(Duration::from_millis(10)).map(Ok)
        };
        *node.awaited_slot.lock() = Some(Instant::now());
        node.run(Request::write(Class::Commit, &slot, 1 << 20), attempt).await.unwrap();
        assert_eq!(std::mem::take(&mut *sent.lock()), 1);
        sleep(Duration::from_secs(rest_s)).await;
        for (request, attempts) in requests.into_iter().zip(expected) {
            node.run(request, attempt).await.unwrap();
            assert_eq!(std::mem::take(&mut *sent.lock()), attempts, "after {rest_s} s");
        }
    }
}
