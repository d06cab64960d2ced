//! Sends large replies in turns.
//!
//! A fast reader never fills its socket, so its task would write megabytes without a pause, and an append
//! or a heartbeat would wait behind hundreds of such tasks.
//!
//! Paths also wait in a [`Queue`], which gives each turn to the oldest request that can use it. If all took turns
//! alike, each would be as slow as the last, and the largest several times slower.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::stream::try_unfold;
use futures::{Stream, TryStreamExt};
use rootline_engine::{Caller, Permit, Queue};
use rootline_protocol::Result;
use tokio::task::yield_now;
use tokio::time::Instant;

/// About a third of a millisecond of copying to a socket.
const TURN_BYTES: usize = 1 << 20;
/// A reply that has had so many turns goes to the back of the queue. Any usual path needs fewer.
const TURNS_IN_A_ROW: usize = 32;

thread_local! {
    /// Of the connection that is being polled.
    static HELD: RefCell<Option<Permit>> = const { RefCell::new(None) };
}

/// A reply's place in the queue.
pub struct Ticket {
    pub queue: Queue,
    pub caller: Caller,
    pub since: Instant,
    /// Set while it waits for the node, and not for its client.
    pub is_queued: Arc<AtomicBool>,
}

/// To be called after each poll of a connection. So no turn is held while a client or a part is awaited.
pub fn end_turn() {
    HELD.take();
}

/// The same bytes, uncopied, with a pause for other tasks after each turn. The first turn needs no `ticket`.
pub fn in_turns(
    chunks: impl Stream<Item = Result<Bytes>> + Unpin,
    ticket: Option<Ticket>,
) -> impl Stream<Item = Result<Bytes>> {
    try_unfold((chunks, ticket, Bytes::new(), 0), async |(mut chunks, mut ticket, mut chunk, sent)| {
        if chunk.is_empty() {
            let Some(next) = chunks.try_next().await? else { return Ok(None) };
            chunk = next;
        }
        if sent >= TURN_BYTES && !chunk.is_empty() {
            let is_used_up = sent % TURN_BYTES == 0;
            match &mut ticket {
                Some(ticket) if is_used_up || HELD.with_borrow(Option::is_none) => ticket.wait(sent).await,
                None if is_used_up => yield_now().await,
                _ => {}
            }
        }
        let piece = chunk.split_to(chunk.len().min(TURN_BYTES - sent % TURN_BYTES));
        let sent = sent + piece.len();
        Ok(Some((piece, (chunks, ticket, chunk, sent))))
    })
}

impl Ticket {
    async fn wait(&mut self, sent: usize) {
        if sent.is_multiple_of(TURNS_IN_A_ROW * TURN_BYTES) {
            self.since = Instant::now();
        }
        self.is_queued.store(true, Relaxed);
        // It joins before its last turn ends, so that it gets the next unless an older reply waits.
        let turn = self.queue.take_since(self.since, self.caller, 0);
        end_turn();
        yield_now().await;
        HELD.set(Some(turn.await));
        self.is_queued.store(false, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::pin::pin;
    use std::time::Duration;

    use futures::future::join_all;
    use futures::stream::iter;
    use futures::{FutureExt, StreamExt};
    use parking_lot::Mutex;

    use super::*;

    #[tokio::test]
    async fn the_bytes_are_the_same_and_no_turn_is_long() {
        let sizes = [0, 1, 5 * TURN_BYTES + 7, 0, TURN_BYTES].into_iter().chain([10_000; 200]);
        let chunks: Vec<Bytes> = sizes.map(|size| (0..size).map(|n| (n % 251) as u8).collect()).collect();
        let mut turns = Box::pin(in_turns(iter(chunks.clone().into_iter().map(Ok)), None));
        let (mut received, mut turn_start) = (Vec::new(), 0);
        loop {
            match turns.try_next().now_or_never().map(Result::unwrap) {
                Some(Some(piece)) => received.extend(piece),
                Some(None) => break,
                None => turn_start = received.len(),
            }
            assert!(received.len() - turn_start < 2 * TURN_BYTES);
        }
        assert!(received == chunks.concat());
    }

    /// Reads replies of so many turns side by side, the oldest first, and gives the order in which they end. The
    /// client of a `stalled` one stops after two turns.
    async fn order_of_ends(turns: &[usize], stalled: Option<usize>) -> Vec<usize> {
        let (queue, began, ends) = (Queue::of_turns(1), Instant::now(), &Mutex::new(Vec::new()));
        let read = |(number, &turns): (usize, &usize)| {
            let since = began - Duration::from_secs(100 - number as u64);
            let ticket =
                Ticket { queue: queue.clone(), caller: Caller::default(), since, is_queued: Arc::default() };
            let mut read = Box::pin(async move {
                let chunks = iter(vec![Bytes::from(vec![0; TURN_BYTES]); turns]).map(Ok);
                let mut body = pin!(in_turns(chunks, Some(ticket)));
                let wanted = if stalled == Some(number) { 2 } else { turns };
                assert_eq!(body.as_mut().take(wanted).count().await, wanted);
                ends.lock().push(number);
                if wanted < turns {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    assert_eq!(ends.lock().len(), 3, "the others have waited for it");
                }
            });
            poll_fn(move |context| (read.poll_unpin(context), end_turn()).0)
        };
        join_all(turns.iter().enumerate().rev().map(read)).await;
        ends.lock().clone()
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_reply_goes_first_unless_it_is_huge_or_its_client_stalls() {
        assert_eq!(order_of_ends(&[20, 10, 5, 1], None).await, [3, 0, 1, 2]);
        assert_eq!(order_of_ends(&[2 * TURNS_IN_A_ROW, 10, 5], None).await, [1, 2, 0]);
        assert_eq!(order_of_ends(&[20, 10, 5], Some(0)).await, [0, 1, 2]);
    }
}
