//! Admits work by its cost.
//!
//! A query learns what it costs only as it runs. So it starts at once, and while it stays light it waits for
//! nothing: the server's cap on queries in flight bounds those. Once it proves heavy it needs a place in a
//! [`Lane`]. It gets one within [`PATIENCE`] of its start or is refused, having done little. With a place it
//! is never refused again, so a full node finishes as much as a busy one. A few that prove heavy only when
//! the time for a refusal has passed get their patience afresh.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};
use tokio::time::{Instant, sleep_until};

use super::places::{Place, Places};
use crate::base::Caller;

/// With the way there and back, a refusal takes under 2 s.
const PATIENCE: Duration = Duration::from_millis(1500);
/// What a query still waits that has spent its patience on a slow store.
const LEAST_WAIT: Duration = Duration::from_millis(200);
/// Past this age a refusal is late.
const LATEST_REFUSAL: Duration = Duration::from_millis(1750);
/// So many late queries get their patience afresh.
const LATE_WAITERS: usize = 16;
/// A light query holds no more than this...
const LIGHT_MEMORY_BYTES: usize = 128 << 10;
/// ...and works through no more than this, which takes a few milliseconds.
const LIGHT_WORK_BYTES: usize = 1 << 20;
/// A small node has fewer places and not smaller ones, as long as two remain.
const PLACE_BYTES: u64 = 3 << 20;
const PLACES_PER_TURN: u64 = 8;

/// Places for one sort of heavy work, which callers share. Each comes with memory.
pub struct Lane {
    work: &'static str,
    places: Arc<Places>,
    place_bytes: usize,
    /// For work that has outgrown its place.
    turns: Arc<Semaphore>,
    late: Semaphore,
}

impl Lane {
    pub fn new(work: &'static str, bytes: u64, most_places: u64) -> Arc<Self> {
        let places = (bytes / PLACE_BYTES).clamp(2, most_places);
        let place_bytes = LIGHT_MEMORY_BYTES.max((bytes / places) as usize);
        let turns = Arc::new(Semaphore::new(places.div_ceil(PLACES_PER_TURN) as usize));
        Arc::new(Lane {
            work,
            places: Places::new(places),
            place_bytes,
            turns,
            late: Semaphore::new(LATE_WAITERS),
        })
    }

    pub fn admission(self: &Arc<Self>) -> Admission {
        let (caller, began) = Caller::asking();
        Admission {
            lane: self.clone(),
            caller,
            began,
            worked: 0.into(),
            is_admitted: false.into(),
            refusal: SetOnce::new(),
            place: Mutex::default(),
        }
    }
}

/// A place, or the wait for one. Any part of the query can end the wait, since the one that began it may not be polled.
type Coming = Shared<BoxFuture<'static, Arc<Place>>>;

/// One query's standing in a lane. Dropping it frees the place.
pub struct Admission {
    lane: Arc<Lane>,
    caller: Caller,
    began: Instant,
    worked: AtomicUsize,
    is_admitted: AtomicBool,
    /// It ends the waits of all the query's parts.
    refusal: SetOnce<Error>,
    /// Its place, and then perhaps its turn.
    place: Mutex<(Option<Coming>, Option<OwnedSemaphorePermit>)>,
}

impl Admission {
    /// The most that the query may hold. It must cut larger work into pieces.
    pub fn most_bytes(&self) -> usize {
        self.lane.place_bytes
    }

    pub fn is_admitted(&self) -> bool {
        self.is_admitted.load(Relaxed)
    }

    /// To be called before the query holds this much in all.
    pub async fn hold(&self, bytes: usize) -> Result<()> {
        if bytes > LIGHT_MEMORY_BYTES { self.enter().await } else { Ok(()) }
    }

    /// To be called before the query works through this many more bytes.
    pub async fn work(&self, bytes: usize) -> Result<()> {
        if self.worked.fetch_add(bytes, Relaxed) + bytes > LIGHT_WORK_BYTES {
            self.enter().await
        } else {
            Ok(())
        }
    }

    /// Waits for memory that queries share. It may be refused only if it has been given nothing yet.
    pub async fn queue_for<T>(&self, what: &str, turn: impl Future<Output = T>) -> Result<T> {
        let deadline = (self.began + PATIENCE).max(Instant::now() + LEAST_WAIT);
        let refuse = async {
            let is_late = deadline > self.began + LATEST_REFUSAL && !self.is_admitted.load(Relaxed);
            let seat = is_late.then(|| self.lane.late.try_acquire().ok()).flatten();
            sleep_until(if seat.is_some() { Instant::now() + PATIENCE } else { deadline }).await;
            drop(seat);
            if !self.is_admitted.load(Relaxed) {
                _ = self.refusal.set(no_room(what));
            }
            self.refusal.wait().await
        };
        tokio::select! {
            biased;
            given = turn => Ok(given),
            refusal = self.refusal.wait() => Err(refusal.clone()),
            refusal = refuse => Err(refusal.clone()),
        }
    }

    /// The same for what it is never refused after.
    pub async fn wait_for<T>(&self, what: &str, turn: impl Future<Output = T>) -> Result<T> {
        self.queue_for(what, turn).await.inspect(|_| self.never_refuse())
    }

    pub fn never_refuse(&self) {
        self.is_admitted.store(true, Relaxed);
    }

    /// To be called once by work that proves larger than its place. It is not refused, but only a few run
    /// at once: more would finish no sooner, and would take every thread.
    pub async fn outgrow(&self) -> Result<()> {
        self.enter().await?;
        let turn = self.lane.turns.clone().acquire_owned().await;
        self.place.lock().1 = Some(turn.expect("a lane is never closed"));
        Ok(())
    }

    /// Frees the place early, and says whether there was one.
    pub async fn leave(&self) -> bool {
        std::mem::take(&mut *self.place.lock()).0.is_some_and(|place| place.peek().is_some())
    }

    async fn enter(&self) -> Result<()> {
        let ask = || {
            let (places, caller) = (self.lane.places.clone(), self.caller);
            async move { Arc::new(places.take(caller).await) }.boxed().shared()
        };
        let place = self.place.lock().0.get_or_insert_with(ask).clone();
        self.wait_for(self.lane.work, place).await.map(drop).inspect_err(|_| self.place.lock().0 = None)
    }
}

pub fn no_room(what: &str) -> Error {
    Error::overloaded(format!("this node has no room for more {what}"))
}

#[cfg(test)]
mod tests {
    use rootline_protocol::Code;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_lane_refuses_only_new_heavy_work_and_does_so_in_time() {
        let lane = Lane::new("scans", 1 << 30, 2);
        let [first, second, light, late] = std::array::from_fn(|_| lane.admission());
        first.work(LIGHT_WORK_BYTES + 1).await.unwrap();
        second.hold(LIGHT_MEMORY_BYTES + 1).await.unwrap();

        let began = Instant::now();
        light.hold(LIGHT_MEMORY_BYTES).await.unwrap();
        light.work(LIGHT_WORK_BYTES).await.unwrap();
        first.work(1 << 40).await.unwrap();
        assert_eq!(began.elapsed(), Duration::ZERO);
        assert_eq!(light.work(1).await.unwrap_err().code, Code::Overloaded);
        assert_eq!(began.elapsed(), PATIENCE);

        let slow = || tokio::time::sleep(10 * PATIENCE);
        assert!(late.wait_for("replies", slow()).await.is_err());
        assert!(first.wait_for("replies", slow()).await.is_ok());
        drop(second);
        late.hold(1 << 20).await.unwrap();

        first.outgrow().await.unwrap();
        let leave_later = async {
            slow().await;
            (first.leave().await, Instant::now())
        };
        let ((had_place, left), turn) =
            tokio::join!(leave_later, async { late.outgrow().await.map(|()| Instant::now()) });
        assert!(had_place && turn == Ok(left));
    }

    #[tokio::test(start_paused = true)]
    async fn a_part_that_is_not_polled_does_not_keep_the_others_from_their_place() {
        let lane = Lane::new("scans", 1 << 30, 2);
        let [first, second, third] = std::array::from_fn(|_| lane.admission());
        tokio::try_join!(first.enter(), second.enter()).unwrap();
        let mut forgotten = Box::pin(third.enter());
        assert!((&mut forgotten).now_or_never().is_none());
        drop(first);
        assert_eq!(third.enter().now_or_never(), Some(Ok(())));
    }

    #[tokio::test(start_paused = true)]
    async fn a_greedy_caller_leaves_a_place_and_a_wait_for_memory_ends_in_time() {
        let lane = Lane::new("scans", 1 << 30, 16);
        let enter = |caller: Caller| {
            caller.asks(Instant::now(), async {
                let admission = lane.admission();
                admission.hold(usize::MAX).await.map(|()| admission)
            })
        };
        let greedy = futures::future::join_all((0..40).map(|name| enter(Caller::named(name)))).await;
        assert_eq!(greedy.iter().flatten().count(), 18);
        let _other = enter(Caller { origin: 1, name: 40 }).await.unwrap();

        let (light, began) = (lane.admission(), Instant::now());
        light.queue_for("scans", async {}).await.unwrap();
        assert!(light.queue_for("scans", std::future::pending::<()>()).await.is_err());
        assert_eq!(began.elapsed(), PATIENCE);
        assert!(light.hold(usize::MAX).await.is_err());
        assert_eq!(began.elapsed(), PATIENCE, "another part of a refused query waits");

        let late = Vec::from_iter((0..40).map(|_| lane.admission()));
        tokio::time::sleep(LATEST_REFUSAL).await;
        let waits = late.iter().map(|late| tokio::time::timeout(PATIENCE / 2, late.hold(usize::MAX)));
        assert_eq!(
            futures::future::join_all(waits).await.iter().filter(|wait| wait.is_err()).count(),
            LATE_WAITERS
        );
        assert!(late[0].hold(usize::MAX).await.is_err(), "a late query waits without end");
    }
}
