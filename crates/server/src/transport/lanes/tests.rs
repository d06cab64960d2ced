//! Clients that ask again and again, over links in simulated time.

use std::convert::Infallible;
use std::pin::pin;

use futures::future::join_all;
use futures::stream::iter;
use rand::seq::IndexedRandom;
use tokio::time::sleep_until;

use super::*;

const MB: f64 = 1e6;
const GIGABIT: f64 = 125.0 * MB;
/// The main job's sizes and their shares.
const MIX: [(f64, u32); 3] = [(7.1 * MB, 65), (12.0 * MB, 25), (18.0 * MB, 10)];
const MEAN: f64 = 9.415 * MB;
const SLICE_BYTES: usize = 64 << 10;
const SOCKET_BYTES: f64 = 256e3;

/// Whoever sends books its next slice, so all get equal shares.
struct Link {
    rate: f64,
    booked_until: Mutex<Instant>,
}

impl Link {
    fn new(rate: f64) -> Arc<Link> {
        Arc::new(Link { rate, booked_until: Instant::now().into() })
    }

    async fn carry(&self, bytes: usize) {
        let left = {
            let mut booked = self.booked_until.lock();
            *booked = Instant::now().max(*booked) + Duration::from_secs_f64(bytes as f64 / self.rate);
            *booked
        };
        // Timers have whole milliseconds.
        if left > Instant::now() + Duration::from_millis(1) {
            sleep_until(left - Duration::from_millis(1)).await;
        }
    }
}

#[derive(Clone)]
struct Client {
    line: Line,
    /// In the order in which its bytes cross them.
    links: Vec<Arc<Link>>,
    stalls_after: f64,
}

fn clients(count: usize, line: &Line, links: impl Fn() -> Vec<Arc<Link>>) -> Vec<Client> {
    Vec::from_iter((0..count).map(|_| Client { line: line.clone(), links: links(), stalls_after: f64::MAX }))
}

impl Client {
    /// Gives the longest silence.
    async fn fetch(&self, bytes: usize) -> Duration {
        static ZEROS: [u8; 1 << 20] = [0; 1 << 20];
        let chunks = (0..bytes).step_by(ZEROS.len()).map(|at| &ZEROS[..ZEROS.len().min(bytes - at)]);
        let frames = iter(chunks.map(|chunk| Ok::<_, Infallible>(Frame::data(Bytes::from_static(chunk)))));
        let (socket, mut unsent) = tokio::sync::mpsc::channel(SOCKET_BYTES as usize / SLICE_BYTES);
        let write = async move {
            let mut body = pin!(self.line.join(Instant::now(), frames));
            while let Some(Ok(frame)) = body.next().await {
                for slice in frame.into_data().unwrap().chunks(SLICE_BYTES) {
                    socket.send(slice.len()).await.unwrap();
                }
            }
        };
        let read = async {
            let (mut received, mut silence, mut heard) = (0, Duration::ZERO, Instant::now());
            while let Some(slice) = unsent.recv().await {
                silence = silence.max(heard.elapsed());
                for link in &self.links {
                    link.carry(slice).await;
                }
                (received, heard) = (received + slice, Instant::now());
                if received as f64 > self.stalls_after {
                    std::future::pending::<()>().await;
                }
            }
            assert_eq!(received, bytes);
            silence
        };
        tokio::join!(write, read).1
    }

    /// The seconds and the size of each reply that began after the first third of the time.
    async fn ask_for(self, seed: u64, seconds: f64) -> Vec<(f64, f64)> {
        let (mut rng, began, mut replies) = (SmallRng::seed_from_u64(seed), Instant::now(), Vec::new());
        sleep(Duration::from_secs_f64(rng.random_range(0.0..seconds / 20.0))).await;
        let ask = async {
            loop {
                let (bytes, asked) =
                    (MIX.choose_weighted(&mut rng, |size| size.1).unwrap().0, Instant::now());
                assert!(self.fetch(bytes as usize).await <= 2 * SIGN_OF_LIFE.1);
                if (asked - began).as_secs_f64() > seconds / 3.0 {
                    replies.push((asked.elapsed().as_secs_f64(), bytes));
                }
            }
        };
        let _: Result<(), _> = timeout(Duration::from_secs_f64(seconds), ask).await;
        replies
    }
}

/// The replies of each group.
async fn run<const N: usize>(seconds: f64, groups: [Vec<Client>; N]) -> [Vec<(f64, f64)>; N] {
    let start = |(client, seed): (Client, u64)| tokio::spawn(client.ask_for(seed, seconds));
    let tasks = groups.map(|group| Vec::from_iter(group.into_iter().zip(0..).map(start)));
    let replies = join_all(tasks.map(join_all)).await.into_iter();
    Vec::from_iter(replies.map(|all| all.into_iter().flat_map(Result::unwrap).collect())).try_into().unwrap()
}

/// The 99th percentile of the replies' times, each divided by what it `should` take.
fn p99(replies: &[(f64, f64)], should: impl Fn(f64) -> f64) -> f64 {
    let mut ratios = Vec::from_iter(replies.iter().map(|&(seconds, bytes)| seconds / should(bytes)));
    ratios.sort_by(f64::total_cmp);
    ratios[ratios.len() * 99 / 100]
}

#[tokio::test(start_paused = true)]
async fn on_a_full_link_a_reply_waits_for_about_the_sum_of_the_others() {
    for (nodes, rate) in [(1, GIGABIT), (2, GIGABIT), (1, 10.0 * GIGABIT), (2, 10.0 * GIGABIT)] {
        let (link, in_order) = (Link::new(rate), 200.0 * MEAN / rate);
        let all =
            (0..nodes).flat_map(|node| clients(200 / nodes, &Line::new(node as u64), || vec![link.clone()]));
        let [replies] = run(9.0 * in_order, [all.collect()]).await;
        let ratio = p99(&replies, |_| in_order);
        assert!(ratio < if nodes == 1 { 1.15 } else { 1.25 }, "{ratio} with {nodes} nodes at {rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_and_stalled_clients_keep_nobody_from_a_full_link() {
    let (line, link) = (Line::new(0), Link::new(GIGABIT));
    let slow = clients(50, &line, || vec![link.clone(), Link::new(0.1 * MB)]);
    let mut stalled = clients(100, &line, || vec![link.clone()]);
    stalled.iter_mut().zip(0..).for_each(|(client, number)| client.stalls_after = 5e4 * f64::from(number));
    let [usual, ..] = run(135.0, [clients(200, &line, || vec![link.clone()]), slow, stalled]).await;
    let ratio = p99(&usual, |_| 200.0 * MEAN / (GIGABIT - 5.0 * MB));
    assert!(ratio < 1.15, "{ratio}");
}

#[tokio::test(start_paused = true)]
async fn slow_clients_on_links_of_their_own_wait_neither_for_each_other_nor_keep_a_fast_one_waiting() {
    for rate in [0.5 * MB, 12.0 * MB] {
        let line = Line::new(0);
        let groups =
            [(100, rate), (1, GIGABIT)].map(|(count, rate)| clients(count, &line, || vec![Link::new(rate)]));
        let [slow, fast] = run(30.0 * MEAN / rate, groups).await;
        let (took, should) =
            slow.iter().fold((0.0, 0.0), |(took, should), one| (took + one.0, should + one.1 / rate));
        let ratios = [took / should, p99(&slow, |bytes| bytes / rate), p99(&fast, |bytes| bytes / GIGABIT)];
        assert!(ratios[0] < 1.1 && ratios[1] < 2.0 && ratios[2] < 1.05, "{ratios:?} at {rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_clients_soon_have_lanes_once_the_link_is_no_longer_full() {
    for rate in [1.0 * MB, 8.0 * MB] {
        let (line, link) = (Line::new(0), Link::new(GIGABIT));
        let slow = clients(100, &line, || vec![Link::new(rate)]);
        let (_, [slow]) =
            tokio::join!(run(10.0, [clients(100, &line, || vec![link.clone()])]), run(60.0, [slow]));
        let ratio = p99(&slow, |bytes| bytes / rate);
        assert!(ratio < 2.0, "{ratio} at {rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fast_client_passes_the_line_for_another_link() {
    let (line, narrow) = (Line::new(0), Link::new(GIGABIT / 10.0));
    let far = clients(50, &line, || vec![narrow.clone()]);
    let [far, near] = run(300.0, [far, clients(1, &line, || vec![Link::new(GIGABIT)])]).await;
    let ratios = [p99(&far, |_| 50.0 * MEAN / narrow.rate), p99(&near, |bytes| bytes / GIGABIT)];
    assert!(ratios[0] < 1.3 && ratios[1] < 1.05, "{ratios:?}");
}

#[tokio::test(start_paused = true)]
async fn the_line_ends_with_its_replies() {
    let (line, link) = (Line::new(0), Link::new(GIGABIT));
    let asking = tokio::spawn(run(10.0, [clients(100, &line, || vec![link.clone()])]));
    sleep(Duration::from_secs(8)).await;
    assert!(line.0.lock().lanes.is_some_and(|lanes| lanes < 20));
    asking.await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert!(
        line.0.lock().lanes.is_none() && line.0.lock().replies.is_empty() && Arc::strong_count(&line.0) == 1
    );
}
