//! Admits a query by its cost.
//!
//! A query learns what it costs only as it runs. So it starts at once, and while it stays light it waits for
//! nothing: the server's cap on queries in flight bounds those. Once it proves heavy it waits for a place. Its
//! [`Standing`] says whether it is refused meanwhile, having done little. With a place it is not refused for a wait, so a
//! full node finishes as much as a busy one.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use super::limits::{ClassLimits, FREE_BYTES};
use super::standing::Standing;
use super::{Need, Permit, Queue, ReadAhead};

/// A light query works through no more than this, which takes a few milliseconds.
const LIGHT_WORK_BYTES: usize = 8 * FREE_BYTES;

/// A place, or the wait for one. Any part of the query can end the wait, since the one that began it may not be polled.
type Coming = Shared<BoxFuture<'static, Arc<Permit>>>;

/// One query's way to the queues. Dropping it frees the place.
pub struct Admission {
    class: Arc<ClassLimits>,
    pub standing: Arc<Standing>,
    worked: AtomicUsize,
    is_admitted: AtomicBool,
    /// Its place, and then perhaps its turn for long work.
    place: Mutex<(Option<Coming>, Option<Permit>)>,
}

impl Admission {
    pub(super) fn new(class: &Arc<ClassLimits>) -> Self {
        Admission {
            class: class.clone(),
            standing: Standing::current_in(class),
            worked: 0.into(),
            is_admitted: false.into(),
            place: Mutex::default(),
        }
    }

    /// The most that the query may hold in its place. It must cut larger work into pieces.
    pub fn most_bytes(&self) -> usize {
        self.class.place_bytes
    }

    pub fn is_admitted(&self) -> bool {
        self.is_admitted.load(Relaxed)
    }

    /// To be called before the query holds this much in all.
    pub async fn hold(&self, bytes: usize) {
        if bytes > FREE_BYTES {
            self.enter().await;
        }
    }

    /// To be called before the query works through this many more bytes.
    pub async fn work(&self, bytes: usize) {
        if self.worked.fetch_add(bytes, Relaxed) + bytes > LIGHT_WORK_BYTES {
            self.enter().await;
        }
    }

    /// Takes a place, unless it has one.
    pub async fn enter(&self) {
        let ask = || {
            let (queue, caller) = (self.queue(Need::Place).clone(), self.standing.caller);
            let bytes = self.most_bytes() as u64;
            async move { Arc::new(queue.take(caller, bytes).await) }.boxed().shared()
        };
        let place = self.place.lock().0.get_or_insert_with(ask).clone();
        self.admit_after(place).await;
    }

    /// To be called once by work that proves larger than its place. It is not refused, but only a few run
    /// at once: more would finish no sooner, and would take every thread.
    pub async fn outgrow(&self) {
        self.enter().await;
        let turn = self.queue(Need::LongWork).take(self.standing.caller, 0).await;
        self.place.lock().1 = Some(turn);
    }

    /// Frees the place early, and says whether there was one.
    pub fn leave(&self) -> bool {
        std::mem::take(&mut *self.place.lock()).0.is_some_and(|place| place.peek().is_some())
    }

    pub fn queue(&self, need: Need) -> &Queue {
        self.class.queue(need)
    }

    pub fn read_ahead(&self, need: Need) -> Arc<ReadAhead> {
        ReadAhead::new(self.queue(need), self.standing.caller)
    }

    /// Waits for memory that is needed briefly. A little takes no permit.
    pub async fn take(&self, need: Need, bytes: usize) -> Option<Permit> {
        if Self::is_little(bytes) {
            return None;
        }
        Some(self.wait(self.queue(need).take(self.standing.caller, bytes as u64)).await)
    }

    pub fn is_little(bytes: usize) -> bool {
        bytes <= 2 * FREE_BYTES
    }

    pub fn try_take(&self, need: Need, bytes: usize) -> Option<Permit> {
        self.queue(need).try_take(self.standing.caller, bytes as u64)
    }

    /// The query may be refused while it waits for `turn`, and not after that.
    pub async fn admit_after<T>(&self, turn: impl Future<Output = T>) -> T {
        let given = self.wait(turn).await;
        self.admit();
        given
    }

    pub fn admit(&self) {
        if !self.is_admitted.swap(true, Relaxed) {
            self.standing.admit();
        }
    }

    async fn wait<T>(&self, turn: impl Future<Output = T>) -> T {
        let (mut turn, mut waiting) = (pin!(turn), None);
        let poll = std::future::poll_fn(|context| {
            let polled = turn.as_mut().poll(context);
            if polled.is_pending() && !self.is_admitted() {
                waiting.get_or_insert_with(|| self.standing.wait());
            }
            polled
        });
        poll.await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::{join_all, pending};
    use rootline_protocol::{Code, Result};
    use tokio::time::{Instant, sleep};

    use super::super::{Class, Limits, PATIENCE, in_time};
    use super::*;
    use crate::base::Caller;

    fn with_places(places: u64) -> Limits {
        Limits::new(places * (30 << 20), 1)
    }

    /// Works lightly for `light`, and then with a place for `heavy`. Gives how it ended, and when.
    async fn ask(limits: &Limits, caller: Caller, [light, heavy]: [Duration; 2]) -> (Option<Code>, Duration) {
        let query = || async {
            let admission = limits.admission(Class::Scan);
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
    async fn a_full_node_refuses_only_new_heavy_work_and_does_so_in_time() {
        let limits = with_places(2);
        let [first, second] = std::array::from_fn(|_| limits.admission(Class::Scan));
        first.work(LIGHT_WORK_BYTES + 1).await;
        second.hold(FREE_BYTES + 1).await;

        let began = Instant::now();
        first.work(1 << 40).await;
        let light = || async {
            let light = limits.admission(Class::Scan);
            light.hold(FREE_BYTES).await;
            light.work(LIGHT_WORK_BYTES).await;
            assert_eq!(began.elapsed(), Duration::ZERO);
            light.work(1).await;
            Ok(())
        };
        assert_eq!(in_time(light).await.unwrap_err().code, Code::Overloaded);
        assert_eq!(began.elapsed(), PATIENCE);

        let wait = async |bytes| {
            let admission = limits.admission(Class::Scan);
            admission.hold(bytes).await;
            admission.admit_after(sleep(LONG)).await;
            Ok(())
        };
        assert!(in_time(|| wait(0)).await.is_err());
        drop(second);
        assert!(in_time(|| wait(1 << 20)).await.is_ok());

        let late = limits.admission(Class::Scan);
        first.outgrow().await;
        let leave_later = async {
            sleep(LONG).await;
            (first.leave(), Instant::now())
        };
        let ((had_place, left), turn) = tokio::join!(leave_later, late.outgrow().map(|()| Instant::now()));
        assert!(had_place && turn == left);
    }

    #[tokio::test(start_paused = true)]
    async fn a_part_that_is_not_polled_does_not_keep_the_others_from_their_place() {
        let limits = with_places(2);
        let [first, second, third] = std::array::from_fn(|_| limits.admission(Class::Scan));
        tokio::join!(first.enter(), second.enter());
        let mut forgotten = Box::pin(third.enter());
        assert!((&mut forgotten).now_or_never().is_none());
        drop(first);
        assert_eq!(third.enter().now_or_never(), Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_greedy_caller_leaves_a_place_and_a_wait_for_memory_ends_in_time() {
        let limits = with_places(16);
        let callers = (0..40).map(Caller::named).chain([Caller { origin: 1, name: 40 }]);
        let ends = join_all(callers.map(|caller| ask(&limits, caller, [NOW, LONG]))).await;
        assert_eq!(ends, [&[(None, LONG); 18][..], &[REFUSED; 22], &[(None, LONG)]].concat());

        let began = Instant::now();
        let light = || async {
            let light = limits.admission(Class::Scan);
            light.wait(async {}).await;
            light.wait(pending::<Result<()>>()).await
        };
        assert!(in_time(light).await.is_err());
        assert_eq!(began.elapsed(), PATIENCE);
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_prove_heavy_late_are_answered_or_refused_in_time_and_do_not_pile_up() {
        let (limits, [light, heavy]) = (with_places(2), [3, 1].map(Duration::from_secs));
        let ask_after = async |seconds: f64, caller, times| {
            sleep(Duration::from_secs_f64(seconds)).await;
            ask(&limits, caller, times).await
        };
        let flood = (0..1000).map(|at| ask_after(f64::from(at) / 10.0, Caller::named(0), [light, heavy]));
        let (flood, polite) = tokio::join!(join_all(flood), ask_after(50.0, Caller::named(1), [light, NOW]));
        let (refused, answered): (Vec<_>, Vec<_>) = flood.into_iter().partition(|end| end.0.is_some());
        assert!(refused.iter().all(|&end| end == REFUSED), "{refused:?}");
        assert!(answered.len() >= 190 && answered.iter().all(|end| end.1 < 25 * heavy), "{answered:?}");
        assert_eq!(polite, (None, light));

        let slow_store = join_all((0..1000).map(|_| ask(&limits, Caller::named(0), [LONG, NOW]))).await;
        assert_eq!(slow_store, [(None, LONG); 1000]);

        let early = join_all((0..3).map(|_| ask_after(0.5, Caller::named(0), [NOW, LONG])));
        let burst = join_all((0..100).map(|_| ask(&limits, Caller::named(0), [light, heavy])));
        let (_, burst) = tokio::join!(early, burst);
        assert_eq!(burst.iter().filter(|&&end| end == REFUSED).count(), 92);
    }
}
