//! Admits work by its cost.
//!
//! A query learns what it costs only as it runs. So it starts at once, and while it stays light it waits for
//! nothing: the server's cap on queries in flight bounds those. Once it proves heavy it needs a place in a
//! [`Lane`], and waits for one. Its [`Standing`] says whether it is refused meanwhile, having done little. With a
//! place it never is, but for a slow link, so a full node finishes as much as a busy one.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rootline_protocol::Error;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::places::{Place, Places};
use super::standing::Standing;

/// For each place, one caller may have so many queries without one that are too old to be refused.
const LATE_PER_PLACE: u64 = 4;
/// A light query holds no more than this...
const LIGHT_MEMORY_BYTES: usize = 128 << 10;
/// ...and works through no more than this, which takes a few milliseconds.
const LIGHT_WORK_BYTES: usize = 1 << 20;
/// A small node has fewer places and not smaller ones, as long as two remain.
const PLACE_BYTES: u64 = 3 << 20;
const PLACES_PER_TURN: u64 = 8;

/// Places for one sort of heavy work, which callers share. Each comes with memory.
pub struct Lane {
    pub work: &'static str,
    places: Arc<Places>,
    place_bytes: usize,
    /// For work that has outgrown its place.
    turns: Arc<Semaphore>,
    /// Counts the queries that may need a place, and can no longer be refused.
    pub late: Arc<Places>,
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
            late: Places::new(LATE_PER_PLACE * places),
        })
    }

    pub fn is_full(&self) -> bool {
        self.places.has_queue()
    }

    pub fn admission(self: &Arc<Self>) -> Admission {
        Admission {
            lane: self.clone(),
            standing: Standing::current_in(self),
            worked: 0.into(),
            is_admitted: false.into(),
            place: Mutex::default(),
        }
    }
}

/// A place, or the wait for one. Any part of the query can end the wait, since the one that began it may not be polled.
type Coming = Shared<BoxFuture<'static, Arc<Place>>>;

/// What one query has of a lane. Dropping it frees the place.
pub struct Admission {
    lane: Arc<Lane>,
    pub standing: Arc<Standing>,
    worked: AtomicUsize,
    is_admitted: AtomicBool,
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
    pub async fn hold(&self, bytes: usize) {
        if bytes > LIGHT_MEMORY_BYTES {
            self.enter().await;
        }
    }

    /// To be called before the query works through this many more bytes.
    pub async fn work(&self, bytes: usize) {
        if self.worked.fetch_add(bytes, Relaxed) + bytes > LIGHT_WORK_BYTES {
            self.enter().await;
        }
    }

    /// Waits for memory that queries share. It may be refused meanwhile only if it has been given nothing yet.
    pub async fn queue_for<T>(&self, what: &'static str, turn: impl Future<Output = T>) -> T {
        let (mut turn, mut waiting) = (pin!(turn), None);
        let poll = std::future::poll_fn(|context| {
            let polled = turn.as_mut().poll(context);
            if polled.is_pending() && !self.is_admitted() {
                waiting.get_or_insert_with(|| self.standing.wait(what));
            }
            polled
        });
        poll.await
    }

    /// The same for what it is never refused after.
    pub async fn wait_for<T>(&self, what: &'static str, turn: impl Future<Output = T>) -> T {
        let given = self.queue_for(what, turn).await;
        self.never_refuse();
        given
    }

    pub fn never_refuse(&self) {
        self.is_admitted.store(true, Relaxed);
        self.standing.never_refuse();
    }

    /// To be called once by work that proves larger than its place. It is not refused, but only a few run
    /// at once: more would finish no sooner, and would take every thread.
    pub async fn outgrow(&self) {
        self.enter().await;
        let turn = self.lane.turns.clone().acquire_owned().await;
        self.place.lock().1 = Some(turn.expect("a lane is never closed"));
    }

    /// Frees the place early, and says whether there was one.
    pub async fn leave(&self) -> bool {
        std::mem::take(&mut *self.place.lock()).0.is_some_and(|place| place.peek().is_some())
    }

    async fn enter(&self) {
        let ask = || {
            let (places, caller) = (self.lane.places.clone(), self.standing.caller);
            async move { Arc::new(places.take(caller).await) }.boxed().shared()
        };
        let place = self.place.lock().0.get_or_insert_with(ask).clone();
        self.wait_for(self.lane.work, place).await;
    }
}

pub fn no_room(what: &str) -> Error {
    Error::overloaded(format!("this node has no room for more {what}"))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::{join_all, pending};
    use rootline_protocol::{Code, Result};
    use tokio::time::{Instant, sleep};

    use super::super::standing::{PATIENCE, in_time};
    use super::*;
    use crate::base::Caller;

    /// Works lightly for `light`, and then with a place for `heavy`. Gives how it ended, and when.
    async fn ask(
        lane: &Arc<Lane>,
        caller: Caller,
        [light, heavy]: [Duration; 2],
    ) -> (Option<Code>, Duration) {
        let query = || async {
            let admission = lane.admission();
            sleep(light).await;
            admission.hold(if heavy.is_zero() { 0 } else { usize::MAX }).await;
            sleep(heavy).await;
            Ok(())
        };
        let began = Instant::now();
        let outcome = caller.asks(began, in_time(query)).await;
        (outcome.err().map(|error| error.code), began.elapsed())
    }

    const REFUSED: (Option<Code>, Duration) = (Some(Code::Overloaded), PATIENCE);
    const NOW: Duration = Duration::ZERO;
    const LONG: Duration = Duration::from_secs(15);

    #[tokio::test(start_paused = true)]
    async fn a_full_lane_refuses_only_new_heavy_work_and_does_so_in_time() {
        let lane = Lane::new("scans", 1 << 30, 2);
        let [first, second] = std::array::from_fn(|_| lane.admission());
        first.work(LIGHT_WORK_BYTES + 1).await;
        second.hold(LIGHT_MEMORY_BYTES + 1).await;

        let began = Instant::now();
        first.work(1 << 40).await;
        let light = || async {
            let light = lane.admission();
            light.hold(LIGHT_MEMORY_BYTES).await;
            light.work(LIGHT_WORK_BYTES).await;
            assert_eq!(began.elapsed(), Duration::ZERO);
            light.work(1).await;
            Ok(())
        };
        assert_eq!(in_time(light).await.unwrap_err().code, Code::Overloaded);
        assert_eq!(began.elapsed(), PATIENCE);

        let wait = async |bytes| {
            let admission = lane.admission();
            admission.hold(bytes).await;
            admission.wait_for("replies", sleep(LONG)).await;
            Ok(())
        };
        assert!(in_time(|| wait(0)).await.is_err());
        drop(second);
        assert!(in_time(|| wait(1 << 20)).await.is_ok());

        let late = lane.admission();
        first.outgrow().await;
        let leave_later = async {
            sleep(LONG).await;
            (first.leave().await, Instant::now())
        };
        let ((had_place, left), turn) = tokio::join!(leave_later, late.outgrow().map(|()| Instant::now()));
        assert!(had_place && turn == left);
    }

    #[tokio::test(start_paused = true)]
    async fn a_part_that_is_not_polled_does_not_keep_the_others_from_their_place() {
        let lane = Lane::new("scans", 1 << 30, 2);
        let [first, second, third] = std::array::from_fn(|_| lane.admission());
        tokio::join!(first.enter(), second.enter());
        let mut forgotten = Box::pin(third.enter());
        assert!((&mut forgotten).now_or_never().is_none());
        drop(first);
        assert_eq!(third.enter().now_or_never(), Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_greedy_caller_leaves_a_place_and_a_wait_for_memory_ends_in_time() {
        let lane = Lane::new("scans", 1 << 30, 16);
        let callers = (0..40).map(Caller::named).chain([Caller { origin: 1, name: 40 }]);
        let ends = join_all(callers.map(|caller| ask(&lane, caller, [NOW, LONG]))).await;
        assert_eq!(ends, [&[(None, LONG); 18][..], &[REFUSED; 22], &[(None, LONG)]].concat());

        let began = Instant::now();
        let light = || async {
            let light = lane.admission();
            light.queue_for("scans", async {}).await;
            light.queue_for("scans", pending::<Result<()>>()).await
        };
        assert!(in_time(light).await.is_err());
        assert_eq!(began.elapsed(), PATIENCE);
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_prove_heavy_late_are_answered_or_refused_in_time_and_do_not_pile_up() {
        let (lane, [light, heavy]) = (Lane::new("scans", 1 << 30, 2), [3, 1].map(Duration::from_secs));
        let ask_after = async |seconds: f64, caller, times| {
            sleep(Duration::from_secs_f64(seconds)).await;
            ask(&lane, caller, times).await
        };
        let flood = (0..1000).map(|at| ask_after(f64::from(at) / 10.0, Caller::named(0), [light, heavy]));
        let (flood, polite) = tokio::join!(join_all(flood), ask_after(50.0, Caller::named(1), [light, NOW]));
        let (refused, answered): (Vec<_>, Vec<_>) = flood.into_iter().partition(|end| end.0.is_some());
        assert!(refused.iter().all(|&end| end == REFUSED), "{refused:?}");
        assert!(answered.len() >= 190 && answered.iter().all(|end| end.1 < 25 * heavy), "{answered:?}");
        assert_eq!(polite, (None, light));

        let slow_store = join_all((0..1000).map(|_| ask(&lane, Caller::named(0), [LONG, NOW]))).await;
        assert_eq!(slow_store, [(None, LONG); 1000]);

        let early = join_all((0..3).map(|_| ask_after(0.5, Caller::named(0), [NOW, LONG])));
        let burst = join_all((0..100).map(|_| ask(&lane, Caller::named(0), [light, heavy])));
        let (_, burst) = tokio::join!(early, burst);
        assert_eq!(burst.iter().filter(|&&end| end == REFUSED).count(), 92);
    }
}
