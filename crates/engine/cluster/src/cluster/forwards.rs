//! Begins forwarded batches only as fast as they arrive. The owner's reply begins once it has the batch, so the time
//! of the commit plays no part.
//!
//! The way to each owner has a [`Link`]. But it may be the owner's own link that is slow, and no sender knows of the
//! others. So batches that take very long go on only while the owner gives them their [`Turn`].

use std::collections::BTreeMap;
use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::turns::Turn;
use crate::base::limits::{COMMAND_DEADLINE, HEARTBEAT, LARGE_BYTES, REFUSAL_DEADLINE, percent};
use crate::base::{LONG, Link, Load, Peers};

static HORIZON: [Duration; 1] = [REFUSAL_DEADLINE];
/// So many batches are sent before any has arrived, since some may be lost.
const FIRST_WINDOW: usize = 24;
const SLOW: Duration = percent(REFUSAL_DEADLINE, 200);
/// A batch waits for no longer, so that it has the rest of its time.
const LONGEST_WAIT: Duration = percent(COMMAND_DEADLINE, 50);
/// After a slow one it may need nearly all, and would take the link for nothing.
const WAIT_AFTER_SLOW: Duration = percent(LONG, 50);

#[derive(Default)]
pub struct Forwards {
    links: Mutex<BTreeMap<String, Link>>,
    /// When a batch for each owner was last overdue, or had to wait for its turn.
    delays: Mutex<BTreeMap<String, Instant>>,
}

impl Forwards {
    /// `ask_turn` is told whether the batch is overdue. `None` if the owner has it from an earlier attempt.
    pub async fn send<F: Future<Output = Turn>>(
        &self,
        peers: &dyn Peers,
        url: &str,
        call: Bytes,
        ask_turn: impl Fn(bool) -> F,
    ) -> Result<Option<Bytes>> {
        let ((on_its_way, arrival), bytes) = (oneshot::channel(), call.len());
        if bytes < LARGE_BYTES {
            return peers.forward(url, call, on_its_way).await.map(Some);
        }
        let too_slow =
            || Error::unavailable(format!("the link to {url} is too slow for the appends that wait for it"));
        let (link, asked) = (self.link_to(url), Instant::now());
        let ask_turn = async |is_overdue| {
            let turn = ask_turn(is_overdue).await;
            self.delays
                .lock()
                .extend((is_overdue || turn == Turn::Wait).then(|| (url.into(), Instant::now())));
            turn
        };
        let ask_while = async |expected| loop {
            match ask_turn(false).await {
                turn if turn == expected => sleep(HEARTBEAT).await,
                turn => return turn,
            }
        };
        let patience = || if self.was_slow(url) { WAIT_AFTER_SLOW } else { LONGEST_WAIT };
        let enter = async {
            let transfer = link.enter(Load { priority: 0, bytes }, asked).await;
            let has_arrived = self.was_slow(url) && ask_while(Turn::Wait).await == Turn::Arrived;
            (!has_arrived).then(|| transfer.begin())
        };
        let entered = timeout(patience(), enter).await.ok().filter(|_| asked.elapsed() <= patience());
        let Some(transfer) = entered.ok_or_else(too_slow)? else { return Ok(None) };
        let was_slow = self.was_slow(url);
        let keep_turn = async {
            let in_time = async { if was_slow { ask_while(Turn::Go).await } else { pending().await } };
            if let Ok(turn) = timeout(LONG, in_time).await {
                return turn;
            } else if transfer.should_yield(1) && !was_slow {
                // It was begun before anything was known of the link.
                return ask_turn(true).await;
            }
            loop {
                match ask_turn(true).await {
                    Turn::Go => sleep(HEARTBEAT).await,
                    turn => return turn,
                }
                transfer.note_overdue();
            }
        };
        let mut reply = peers.forward(url, call, on_its_way);
        tokio::select! {
            biased;
            reply = &mut reply => return reply.inspect(|_| transfer.note_end(None)).map(Some),
            _ = arrival => transfer.note_end(None),
            turn = keep_turn => return if turn == Turn::Arrived { Ok(None) } else { Err(too_slow()) },
        }
        drop(transfer);
        reply.await.map(Some)
    }

    pub fn was_slow(&self, url: &str) -> bool {
        self.links.lock().get(url).is_some_and(|link| link.delay(usize::MAX) > SLOW) || self.was_delayed(url)
    }

    fn was_delayed(&self, url: &str) -> bool {
        let mut delays = self.delays.lock();
        delays.retain(|_, delayed| delayed.elapsed() < LONG);
        delays.contains_key(url)
    }

    fn link_to(&self, url: &str) -> Link {
        let mut links = self.links.lock();
        if !links.contains_key(url) {
            links.retain(|_, link| !link.is_unused());
        }
        links.entry(url.to_owned()).or_insert_with(|| Link::new(&HORIZON, FIRST_WINDOW)).clone()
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
            let send = |at| {
                forwards
                    .send(&link, "owner", vec![u8::from(at < failing); 100_000].into(), async |_| Turn::Go)
            };
            assert!(timeout(Duration::from_secs(9), join_all((0..failing + 300).map(send))).await.is_err());
            let begun = *link.begun.lock();
            assert!((2..=30).contains(&begun), "{begun}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lost_batches_of_any_size_and_number_hold_the_next_for_under_a_second() {
        for (lost, bytes) in [(1, 2 << 20), (2, 100 << 10), (20, 2 << 20)] {
            let forwards = Forwards::default();
            let send =
                |is_lost: u8| forwards.send(&Lossy, "owner", vec![is_lost; bytes].into(), async |_| Turn::Go);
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
            let is_saved =
                forwards.send(&Owner, url, vec![tenths; 100 << 10].into(), async |_| Turn::Go).await.is_ok();
            (url == "sound" && tenths == 1).then(|| (is_saved, began.elapsed()))
        };
        let some_lost = (0..200).map(|at| ("sound", if at % 10 == 0 { 255 } else { 1 }));
        let ends = join_all([("frozen", 255); 10].into_iter().chain(some_lost).map(send)).await;
        for (is_saved, took) in ends.into_iter().flatten() {
            assert!(is_saved && took < Duration::from_secs(12), "{took:?}");
        }
    }
}
