//! Begins forwarded batches only as fast as they arrive.
//!
//! Those that are sent at once share a slow link evenly, and all would be given up at the same deadline. So the bytes on
//! their way to one node have a **width**. It starts small, doubles with each round of quick arrivals, and halves with
//! a slow one. The time that the owner then takes for a batch plays no part.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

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
}

/// Its bytes are on their way until it is dropped.
struct Passage<'a> {
    queue: &'a Queue,
    bytes: usize,
    began: Instant,
}

impl Forwards {
    pub async fn send(&self, peers: &dyn Peers, url: &str, call: Bytes) -> Result<Bytes> {
        let (on_its_way, arrival) = oneshot::channel();
        if call.len() < LARGE_FORWARD_BYTES {
            return peers.forward(url, call, on_its_way).await;
        }
        let queue = self.queue_to(url);
        let Ok(Some(passage)) = timeout(LONGEST_WAIT, queue.enter(call.len())).await else {
            return Err(Error::unavailable(format!(
                "the link to {url} is too slow for the appends that wait for it"
            )));
        };
        let mut reply = peers.forward(url, call, on_its_way);
        tokio::select! {
            biased;
            reply = &mut reply => return reply,
            _ = arrival => drop(passage),
        }
        reply.await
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
    async fn enter(&self, bytes: usize) -> Option<Passage<'_>> {
        let (asked, _turn) = (Instant::now(), self.turn.lock().await);
        loop {
            let freed = self.freed.notified();
            if asked.elapsed() > WAIT_AFTER_SLOW && self.state.lock().was_slow() {
                return None;
            } else if self.state.lock().admit(bytes) {
                return Some(Passage { queue: self, bytes, began: Instant::now() });
            }
            freed.await;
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
        if took < QUICK {
            // Never far past what is wanted, since the link may turn slow.
            let do_others_wait = self.queue.turn.try_lock().is_err();
            state.width = if do_others_wait {
                state.width.max(LEAST_WIDTH) + self.bytes
            } else {
                state.width.min(2 * state.bytes)
            };
            state.quick = state.quick.max(Some(self.began));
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
