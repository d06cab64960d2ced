//! Begins forwarded batches only as fast as they arrive.
//!
//! Those that are sent at once share a slow link evenly, and all would be given up at the same deadline. So the bytes on
//! their way to one node have a **width**. It starts small, doubles with each round of quick arrivals, and halves with
//! a slow one. The time that the owner then takes for a batch plays no part.
//!
//! Arrivals are also late if a batch is lost, if each connection is slow on a wide link, or if the owner is of a release
//! that tells of none. So a batch that waits sends a **sample** of the link, and a quick one widens it too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use crate::base::Peers;

/// A smaller command never waits.
pub const LARGE_FORWARD_BYTES: usize = 4 << 10;
const LEAST_WIDTH: usize = 64 << 10;
/// Up to this size a second batch goes in case the first is lost...
const SECOND_BYTES: usize = 1 << 20;
/// ...unless one was slow within this time.
const SLOW_FOR: Duration = Duration::from_secs(30);
const QUICK: Duration = Duration::from_secs(2);
const SLOW: Duration = Duration::from_secs(4);
/// Half of a command's time. A batch waits for no longer, so that it has the rest.
const LONGEST_WAIT: Duration = Duration::from_secs(14);
/// After a slow one it may need nearly all, and would take the link for nothing.
const WAIT_AFTER_SLOW: Duration = Duration::from_secs(5);
/// A batch sends no sample before it has waited so long.
const SAMPLE_AFTER: Duration = Duration::from_millis(200);
/// A sample has this part of the longest passage, and each connection carries this part of a batch.
const BYTES_PER_SAMPLED: u32 = 16;
/// Of all the bytes on their way. If it is in time, the link carries them in under `SLOW`.
const LINK_BYTES_PER_SAMPLED: usize = 6;
const MOST_SAMPLE_PARTS: usize = 32;
/// The longest that samples let a batch take. An owner cuts no body sooner.
const LONGEST_PASSAGE: Duration = Duration::from_secs(10);
/// Samples take from a slow link, so the pause doubles with each late one in a row, up to 8 s.
const MOST_DOUBLINGS: u32 = 3;

#[derive(Default)]
pub struct Forwards(Mutex<BTreeMap<String, Arc<Queue>>>);

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    /// Only the first looks at the state.
    turn: tokio::sync::Mutex<()>,
    freed: Notify,
}

#[derive(Default)]
struct State {
    width: usize,
    bytes: usize,
    batches: usize,
    /// When the last one began that arrived quickly.
    quick: Option<Instant>,
    /// When the last slow one ended.
    slow: Option<Instant>,
    /// In a row.
    late_samples: u32,
    next_sample: Option<Instant>,
}

/// Its bytes are on their way until it is dropped.
struct Passage<'a> {
    queue: &'a Queue,
    bytes: usize,
    began: Instant,
    has_arrived: bool,
}

impl Forwards {
    pub async fn send(&self, peers: &dyn Peers, url: &str, call: Bytes) -> Result<Bytes> {
        let (on_its_way, arrival) = oneshot::channel();
        if call.len() < LARGE_FORWARD_BYTES {
            return peers.forward(url, call, on_its_way).await;
        }
        let queue = self.queue_to(url);
        let Ok(Some(mut passage)) = timeout(LONGEST_WAIT, queue.enter(peers, url, call.len())).await else {
            return Err(Error::unavailable(format!(
                "the link to {url} is too slow for the appends that wait for it"
            )));
        };
        let mut reply = peers.forward(url, call, on_its_way);
        tokio::select! {
            biased;
            reply = &mut reply => {
                passage.has_arrived = reply.is_ok();
                return reply;
            }
            _ = arrival => passage.has_arrived = true,
        }
        drop(passage);
        reply.await
    }

    pub fn was_slow(&self, url: &str) -> bool {
        self.0.lock().get(url).is_some_and(|queue| queue.state.lock().was_slow())
    }

    fn queue_to(&self, url: &str) -> Arc<Queue> {
        let mut queues = self.0.lock();
        if !queues.contains_key(url) {
            queues.retain(|_, queue| Arc::strong_count(queue) > 1 || queue.state.lock().was_slow());
        }
        queues.entry(url.to_owned()).or_default().clone()
    }
}

impl Queue {
    async fn enter(&self, peers: &dyn Peers, url: &str, bytes: usize) -> Option<Passage<'_>> {
        let (asked, _turn) = (Instant::now(), self.turn.lock().await);
        loop {
            let freed = self.freed.notified();
            if asked.elapsed() > WAIT_AFTER_SLOW && self.state.lock().was_slow() {
                return None;
            } else if self.state.lock().admit(bytes) {
                return Some(Passage { queue: self, bytes, began: Instant::now(), has_arrived: false });
            }
            let due = self.state.lock().next_sample.unwrap_or(asked).max(asked + SAMPLE_AFTER);
            tokio::select! {
                biased;
                () = freed => {}
                () = sleep_until(due) => self.sample(peers, url, bytes).await,
            }
        }
    }

    /// It is a fixed part of all the bytes on their way, since a few packets pass a full link as fast as a free one.
    /// It goes over as many connections as they do. Every release answers at once that it cannot read it.
    async fn sample(&self, peers: &dyn Peers, url: &str, waiting: usize) {
        let (on_their_way, batches) = {
            let state = self.state.lock();
            (state.bytes, state.batches.clamp(1, MOST_SAMPLE_PARTS))
        };
        let sampled = |bytes: usize| bytes / BYTES_PER_SAMPLED as usize;
        let part =
            Bytes::from(vec![0; sampled(waiting.max(on_their_way / batches)).max(LARGE_FORWARD_BYTES)]);
        let parts = (0..(on_their_way / LINK_BYTES_PER_SAMPLED).div_ceil(part.len()).max(1))
            .map(|_| peers.call(url, part.clone()));
        let (began, patience) = (Instant::now(), LONGEST_PASSAGE / BYTES_PER_SAMPLED);
        let is_in_time = matches!(timeout(patience, try_join_all(parts)).await, Ok(Ok(_)));
        let mut state = self.state.lock();
        if is_in_time {
            // Even if the link is full, so many times the bytes would arrive in time.
            let growth = patience.div_duration_f64(began.elapsed()).clamp(1.0, 2.0);
            state.width = state.width.max((on_their_way as f64 * growth) as usize + 1);
            (state.slow, state.late_samples) = (None, 0);
        } else {
            state.next_sample = Some(Instant::now() + Duration::from_secs(1 << state.late_samples));
            state.late_samples = MOST_DOUBLINGS.min(state.late_samples + 1);
        }
    }
}

impl State {
    fn was_slow(&self) -> bool {
        self.slow.is_some_and(|ended| ended.elapsed() < SLOW_FOR)
    }

    fn admit(&mut self, bytes: usize) -> bool {
        let has_room = self.bytes < self.width.max(LEAST_WIDTH)
            || (self.batches < 2 && bytes <= SECOND_BYTES && !self.was_slow());
        if has_room {
            (self.bytes, self.batches) = (self.bytes + bytes, self.batches + 1);
        }
        has_room
    }
}

impl Drop for Passage<'_> {
    fn drop(&mut self) {
        let (mut state, took) = (self.queue.state.lock(), self.began.elapsed());
        if took < QUICK && self.has_arrived {
            // Never far past what is wanted, since the link may turn slow.
            let do_others_wait = self.queue.turn.try_lock().is_err();
            state.width = if do_others_wait {
                state.width.max(LEAST_WIDTH) + self.bytes
            } else {
                state.width.min(2 * state.bytes)
            };
            (state.quick, state.late_samples) = (state.quick.max(Some(self.began)), 0);
        } else if took > SLOW && state.quick < Some(self.began) {
            // Had a later one been quick, the connection would be slow and not the link.
            (state.width, state.slow) = (state.width / 2, Some(Instant::now()));
        }
        (state.bytes, state.batches) = (state.bytes - self.bytes, state.batches - 1);
        drop(state);
        self.queue.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// A call's first byte is the tenths of a second that it needs to arrive. Its commit then takes ten seconds.
    struct Owner;

    #[async_trait]
    impl Peers for Owner {
        async fn call(&self, _: &str, _: Bytes) -> Result<Bytes> {
            sleep(Duration::from_secs(10)).await;
            Ok(Bytes::new())
        }

        async fn forward(&self, url: &str, call: Bytes, on_its_way: oneshot::Sender<()>) -> Result<Bytes> {
            sleep(Duration::from_millis(100) * call[0].into()).await;
            drop(on_its_way);
            self.call(url, call).await
        }
    }

    /// Loses the calls that begin with 1, and answers the others at once.
    struct Lossy;

    #[async_trait]
    impl Peers for Lossy {
        async fn call(&self, _: &str, _: Bytes) -> Result<Bytes> {
            Ok(Bytes::new())
        }

        async fn forward(&self, url: &str, call: Bytes, _on_its_way: oneshot::Sender<()>) -> Result<Bytes> {
            if call[0] == 1 { std::future::pending().await } else { self.call(url, call).await }
        }
    }

    /// Carries 250 kB/s in turn, and counts the batches that were begun. Those that begin with 1 fail at once.
    #[derive(Default)]
    struct Narrow {
        link: tokio::sync::Mutex<()>,
        begun: Mutex<usize>,
    }

    #[async_trait]
    impl Peers for Narrow {
        /// Samples pass the batches, as a new connection's first packets do.
        async fn call(&self, _: &str, sample: Bytes) -> Result<Bytes> {
            let _turn = self.link.lock().await;
            sleep(Duration::from_micros(4) * sample.len() as u32).await;
            Ok(Bytes::new())
        }

        async fn forward(&self, _: &str, call: Bytes, _on_its_way: oneshot::Sender<()>) -> Result<Bytes> {
            if call[0] == 1 {
                sleep(Duration::from_millis(1)).await;
                return Err(Error::unavailable("reset"));
            }
            *self.begun.lock() += 1;
            std::future::pending().await
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_samples_nor_failures_begin_more_than_the_link_carries_in_time() {
        for failing in [0, 300] {
            let (forwards, link) = (Forwards::default(), Narrow::default());
            let send = |at| forwards.send(&link, "owner", vec![u8::from(at < failing); 100_000].into());
            assert!(timeout(Duration::from_secs(9), join_all((0..failing + 300).map(send))).await.is_err());
            let begun = *link.begun.lock();
            assert!((2..=30).contains(&begun), "{begun}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lost_batches_of_any_size_and_number_hold_the_next_for_under_a_second() {
        for (lost, bytes) in [(1, 2 << 20), (2, 100 << 10), (20, 2 << 20)] {
            let forwards = Forwards::default();
            let send = |is_lost: u8| forwards.send(&Lossy, "owner", vec![is_lost; bytes].into());
            tokio::select! {
                biased;
                _ = join_all((0..lost).map(|_| send(1))) => panic!("they are lost"),
                next = timeout(Duration::from_secs(1), send(0)) => next.unwrap().map(drop).unwrap(),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_slow_store_nor_lost_batches_nor_a_frozen_node_hold_others_back() {
        let (forwards, began) = (Forwards::default(), Instant::now());
        let send = async |(url, tenths)| {
            let is_saved = forwards.send(&Owner, url, vec![tenths; 100 << 10].into()).await.is_ok();
            (url == "sound" && tenths == 1).then(|| (is_saved, began.elapsed()))
        };
        let some_lost = (0..200).map(|at| ("sound", if at % 10 == 0 { 255 } else { 1 }));
        let ends = join_all([("frozen", 255); 10].into_iter().chain(some_lost).map(send)).await;
        for (is_saved, took) in ends.into_iter().flatten() {
            assert!(is_saved && took < Duration::from_secs(12), "{took:?}");
        }
    }
}
