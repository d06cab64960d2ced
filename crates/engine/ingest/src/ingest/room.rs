//! The memory of a node's appends in flight.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::{Batch, Error, Result};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use super::build::memory_bytes;
use super::window::Window;
use crate::admission::{Permit, Queue};
use crate::base::{Caller, may_be_refused};

/// One early batch may wait for each of these bytes of the budget past its first 24 MiB, and one stream's
/// always may. So at the default `--memory` each of 4,000 writers can have one.
const BYTES_PER_EARLY_BATCH: u64 = 160 << 10;

/// Long enough for batches that were sent in order. While appends are being refused, one that is earlier still is
/// probably behind a refused one.
pub const REORDERING: Duration = Duration::from_millis(250);

/// The budget is this many times the memory for late batches, that for hand-overs, and that for light callers.
const BUDGET_PER_LATE: u64 = 8;

/// What a request holds besides its batch: a connection's buffers, and its calls to the parents' owners.
const WAITING_REQUEST_BYTES: u64 = 16 << 10;

pub struct Room {
    bytes: u64,
    usual: Queue,
    /// For callers that hold little, since one batch of another may take all the rest.
    light: Queue,
    /// What an owner's batches wait for once it is too late to refuse them. Forwarded ones never hold it, or two
    /// nodes could wait for each other.
    late: Queue,
    /// For batches that wait for their parents, which they must not keep out.
    hand_overs: Queue,
    /// A refused batch strands those sent behind it. Were all to wait, they would fill the node, and keep out
    /// the retries that they wait for.
    early: Semaphore,
    last_refusal: Mutex<Option<Instant>>,
    longest_tail: AtomicUsize,
    pub(super) window: Window,
}

impl Room {
    pub fn new(bytes: u64) -> Self {
        let early = (bytes.saturating_sub(24 << 20) / BYTES_PER_EARLY_BATCH) as usize;
        Room {
            bytes,
            usual: Queue::of_bytes(bytes),
            light: Queue::of_bytes(bytes / BUDGET_PER_LATE),
            longest_tail: usize::MAX.into(),
            late: Queue::of_bytes(bytes / BUDGET_PER_LATE),
            hand_overs: Queue::of_bytes(bytes / BUDGET_PER_LATE),
            early: Semaphore::new(early.max(rootline_protocol::limits::STREAM_BATCHES_IN_FLIGHT)),
            last_refusal: Mutex::default(),
            window: Window::new(),
        }
    }

    /// For the batch, and for what is made of it: its blocks, or the message that forwards it.
    pub fn try_reserve(&self, batch: &Batch, caller: Caller) -> Option<Permit> {
        let bytes = self.bytes.min(2 * memory_bytes(batch));
        let is_light = || self.usual.held_by(caller) + bytes <= self.bytes / BUDGET_PER_LATE;
        self.usual
            .try_take(caller, bytes)
            .or_else(|| is_light().then(|| self.light.try_take(caller, bytes))?)
    }

    /// Takes the number of unmerged pieces in each partition. Past `most` in all, only those below the mean may grow.
    pub fn note_tails(&self, tails: &[usize], most: usize) {
        let is_full = tails.iter().sum::<usize>() > most;
        // guard pieces-of-a-node: `is_full` -> `$ && false`
        self.longest_tail.store(if is_full { (most / tails.len()).max(2) } else { usize::MAX }, Relaxed);
    }

    pub fn longest_tail(&self) -> usize {
        self.longest_tail.load(Relaxed)
    }

    /// For the owner of a batch. It must not hold the stream's turn.
    pub async fn reserve(&self, batch: &Batch, asking: (Caller, Instant)) -> Result<Permit> {
        self.reserve_or_wait_in(&self.late, batch, asking).await
    }

    pub async fn reserve_to_forward(&self, batch: &Batch, asking: (Caller, Instant)) -> Result<Permit> {
        self.reserve_or_wait_in(&self.usual, batch, asking).await
    }

    async fn reserve_or_wait_in(
        &self,
        queue: &Queue,
        batch: &Batch,
        (caller, since): (Caller, Instant),
    ) -> Result<Permit> {
        match self.try_reserve(batch, caller) {
            Some(memory) => Ok(memory),
            None if may_be_refused(since) => Err(too_many_appends()),
            None => Ok(queue.take_since(since, caller, 2 * memory_bytes(batch)).await),
        }
    }

    pub fn try_reserve_for_hand_over(&self, batch: &Batch) -> Option<Permit> {
        let bytes = (memory_bytes(batch) + WAITING_REQUEST_BYTES).min(self.bytes / BUDGET_PER_LATE);
        self.hand_overs.try_take(Caller::asking().0, bytes)
    }

    pub fn note_refusal(&self) {
        *self.last_refusal.lock() = Some(Instant::now());
    }

    /// For a batch that has `waited` so long for earlier ones.
    pub fn place_to_wait(&self, waited: Duration, since: Instant) -> Result<Option<SemaphorePermit<'_>>> {
        if !may_be_refused(since) {
            return Ok(self.early.try_acquire().ok());
        } else if waited >= REORDERING
            && self.last_refusal.lock().is_some_and(|at| at.elapsed() < waited + 4 * REORDERING)
        {
            return Err(too_many_appends());
        }
        self.early.try_acquire().map(Some).map_err(|_| too_many_appends())
    }
}

fn too_many_appends() -> Error {
    Error::overloaded("this node has too many appends in flight")
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_finds_no_room_is_refused_in_time_or_waits_and_no_forwarded_one_keeps_it_out() {
    use futures::FutureExt;
    let mut batch = Batch { first_id: 1, parents: vec![None], payloads: Default::default() };
    batch.payloads.push(Some("key"), []);
    let (room, since) = (Room::new(1), Instant::now());
    let asking = (Caller::default(), since);
    let forwarded = room.reserve_to_forward(&batch, asking).await.unwrap();
    room.note_refusal();
    assert!(room.reserve(&batch, asking).await.is_err() && room.place_to_wait(REORDERING, since).is_err());

    tokio::time::sleep(Duration::from_secs(2)).await;
    room.note_refusal();
    assert!(room.place_to_wait(REORDERING, since).is_ok());
    let first = room.reserve(&batch, asking).await.unwrap();
    let (mut second, mut next) =
        (room.reserve(&batch, asking).boxed(), room.reserve_to_forward(&batch, asking).boxed());
    assert!((&mut second).now_or_never().is_none() && (&mut next).now_or_never().is_none());
    drop((first, forwarded));
    assert!(second.await.is_ok() && next.await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_takes_all_the_room_keeps_out_only_its_own_callers() {
    let [small, large] = [1, 10_000].map(|nodes| {
        let mut batch = Batch { first_id: 1, parents: vec![None; nodes], payloads: Default::default() };
        (0..nodes).for_each(|_| batch.payloads.push(Some("key"), []));
        batch
    });
    let (room, [heavy, light]) = (Room::new(1 << 20), [1, 2].map(Caller::named));
    let _all = room.try_reserve(&large, heavy).unwrap();
    assert!(room.try_reserve(&small, heavy).is_none() && room.try_reserve(&large, light).is_none());
    assert!(room.try_reserve(&small, light).is_some());
}
