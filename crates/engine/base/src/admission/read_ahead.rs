//! How far one query may read ahead of what it has used.
//!
//! A query that holds nothing waits its turn for one read's memory. It gets more only while it holds less
//! than is free. So a query alone reads everything in one round, many share the queue about evenly, and
//! since nobody waits for others while holding any, all of them finish.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use tokio::sync::{Notify, SetOnce};

use super::{Permit, Queue, limits};
use crate::base::Caller;

const FREE_BYTES: u64 = limits::FREE_BYTES as u64;
/// Enough to keep a fast network busy.
const MOST_BYTES: u64 = 64 << 20;

pub struct ReadAhead {
    queue: Queue,
    caller: Caller,
    held: AtomicU64,
    is_paused: AtomicBool,
    released: Notify,
    /// Set once a read has had to wait for the query's earlier ones to be used.
    pub filled: SetOnce<()>,
}

/// The memory for one read, which is given back on drop.
pub struct Room {
    owner: Arc<ReadAhead>,
    bytes: u64,
    permit: Option<Permit>,
}

impl ReadAhead {
    pub(super) fn new(queue: &Queue, caller: Caller) -> Arc<Self> {
        Arc::new(ReadAhead {
            queue: queue.clone(),
            caller,
            held: 0.into(),
            is_paused: false.into(),
            released: Notify::new(),
            filled: SetOnce::new(),
        })
    }

    /// While paused, the query gets room for one read at a time.
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.store(is_paused, SeqCst);
    }

    /// For what need not be held, and so is only while memory is plenty.
    pub fn spare_room(self: &Arc<Self>, bytes: usize) -> Option<Room> {
        let (bytes, held) = (bytes as u64, self.held.load(SeqCst));
        let permit = match held + bytes {
            ..=FREE_BYTES => None,
            ..=MOST_BYTES if self.queue.has_plenty(bytes) && !self.is_paused.load(SeqCst) => {
                Some(self.queue.try_take(self.caller, bytes)?)
            }
            _ => return None,
        };
        self.held.fetch_add(bytes, SeqCst);
        Some(Room { owner: self.clone(), bytes, permit })
    }

    /// Rooms must be asked for one at a time, in the order in which they are used.
    pub async fn room(self: &Arc<Self>, bytes: usize) -> Room {
        let bytes = bytes as u64;
        let permit = loop {
            let released = pin!(self.released.notified());
            let held = self.held.load(SeqCst);
            if held + bytes <= FREE_BYTES {
                break None;
            }
            if held == 0 {
                break Some(self.queue.take(self.caller, bytes).await);
            }
            if !self.is_paused.load(SeqCst)
                && held + bytes <= self.queue.free_bytes().min(MOST_BYTES)
                && let Some(permit) = self.queue.try_take(self.caller, bytes)
            {
                break Some(permit);
            }
            let _set_before = self.filled.set(());
            released.await;
        };
        self.held.fetch_add(bytes, SeqCst);
        Room { owner: self.clone(), bytes, permit }
    }
}

impl Room {
    /// Keeps only what the read turned out to need.
    pub fn shrink(&mut self, bytes: usize) {
        let spare = self.bytes.saturating_sub(bytes as u64);
        self.bytes -= spare;
        if let Some(permit) = &mut self.permit {
            permit.shrink(self.bytes);
        }
        self.owner.held.fetch_sub(spare, SeqCst);
        self.owner.released.notify_waiters();
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.shrink(0);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::admission::{Pool, Share};

    fn fill(reader: &Arc<ReadAhead>) -> Vec<Room> {
        std::iter::from_fn(|| reader.room(1 << 20).now_or_never()).collect()
    }

    #[test]
    fn each_reader_leaves_room_for_the_next_and_a_small_one_needs_none() {
        let queue = Pool::new(32 << 20).queue(Share::Percent(100));
        let rooms: Vec<_> = (0..7).map(|_| fill(&ReadAhead::new(&queue, Caller::default()))).collect();
        assert_eq!(rooms.iter().map(Vec::len).collect::<Vec<_>>(), [16, 8, 4, 2, 1, 1, 0]);
        assert!(ReadAhead::new(&queue, Caller::default()).room(FREE_BYTES as usize).now_or_never().is_some());
        drop(rooms);
        assert_eq!(queue.free_bytes(), 32 << 20);
        assert!(ReadAhead::new(&queue, Caller::default()).room(1 << 40).now_or_never().is_some());
    }
}
