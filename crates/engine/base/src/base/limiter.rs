//! A queue with priorities in front of a [`Limit`], which decides who has room.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::limits::PROMPT;

/// Room may also come with time alone, so waiters look for it. About so many do that in each [`PROMPT`], however many wait.
const LOOKOUTS: usize = 256;

/// A state machine without I/O.
pub trait Limit {
    fn has_room(&self, load: Load) -> bool;
    fn take(&mut self, load: Load);
    fn give_back(&mut self, load: Load);
}

#[derive(Clone, Copy, Default)]
pub struct Load {
    /// 0 is served first.
    pub priority: usize,
    pub bytes: usize,
}

pub struct Limiter<L: Limit>(Mutex<State<L>>);

/// Priority, age and number.
type Place = (usize, Instant, u64);

struct State<L: Limit> {
    limit: L,
    queue: BTreeMap<Place, (Load, oneshot::Sender<()>)>,
    /// Room that is kept for those who have been woken, and since when. One that nobody polls loses it.
    unclaimed: BTreeMap<Place, (Load, Instant)>,
    /// The same, oldest first, and some that have claimed their room since.
    woken: VecDeque<(Place, Instant)>,
    arrivals: u64,
}

/// Leaves the queue when it is dropped.
struct Waiter<'a, L: Limit>(&'a Limiter<L>, Place);

/// Its load counts until it is dropped.
pub struct Permit<L: Limit> {
    pub limiter: Arc<Limiter<L>>,
    pub load: Load,
}

impl<L: Limit> Limiter<L> {
    pub fn new(limit: L) -> Arc<Self> {
        Arc::new(Limiter(Mutex::new(State {
            limit,
            queue: BTreeMap::new(),
            unclaimed: BTreeMap::new(),
            woken: VecDeque::new(),
            arrivals: 0,
        })))
    }

    /// Of one priority, whoever has wanted room `since` the earliest time is served first.
    pub async fn enter(self: &Arc<Self>, load: Load, since: Instant) -> Permit<L> {
        let place = {
            let State { limit, queue, arrivals, .. } = &mut *self.0.lock();
            let place = (load.priority, since, *arrivals);
            if queue.first_key_value().is_none_or(|(first, _)| place < *first) && limit.has_room(load) {
                return self.grant(limit, load);
            }
            *arrivals += 1;
            place
        };
        let _waiter = Waiter(self, place);
        loop {
            let (turn, mut woken) = oneshot::channel();
            self.0.lock().queue.insert(place, (load, turn));
            self.update(|_, _| ());
            let pause = || PROMPT * (1 + self.0.lock().queue.len() / LOOKOUTS) as u32;
            while timeout(pause(), &mut woken).await.is_err() {
                self.update(|_, _| ());
            }
            if self.0.lock().claim(place, load) {
                return Permit { limiter: self.clone(), load };
            }
        }
    }

    /// For a load that goes whether or not there is room.
    pub fn force(self: &Arc<Self>, load: Load) -> Permit<L> {
        self.grant(&mut self.0.lock().limit, load)
    }

    pub fn read<T>(&self, read: impl FnOnce(&L) -> T) -> T {
        read(&self.0.lock().limit)
    }

    pub fn waiting_bytes(&self) -> usize {
        self.0.lock().queue.values().map(|(load, _)| load.bytes).sum()
    }

    /// `change` is told whether anyone waits. Those that have room after it go on.
    pub fn update<T>(&self, change: impl FnOnce(&mut L, bool) -> T) -> T {
        let State { limit, queue, unclaimed, woken, .. } = &mut *self.0.lock();
        let changed = change(limit, !queue.is_empty());
        let now = Instant::now();
        for (place, at) in woken.drain(..woken.partition_point(|&(_, at)| now - at >= PROMPT)) {
            for (_, (load, _)) in unclaimed.extract_if(place..=place, |_, (_, since)| *since == at) {
                limit.give_back(load);
            }
        }
        while let Some(first) = queue.first_entry().filter(|first| limit.has_room(first.get().0)) {
            let (place, (load, turn)) = first.remove_entry();
            limit.take(load);
            unclaimed.insert(place, (load, now));
            woken.push_back((place, now));
            let _or_it_is_leaving = turn.send(());
        }
        changed
    }

    fn grant(self: &Arc<Self>, limit: &mut L, load: Load) -> Permit<L> {
        limit.take(load);
        Permit { limiter: self.clone(), load }
    }
}

impl<L: Limit> State<L> {
    /// One that was polled too late takes its room back from others that have not claimed theirs. On a busy node all may be
    /// as late, and the room would go round for ever.
    fn claim(&mut self, place: Place, load: Load) -> bool {
        if self.unclaimed.remove(&place).is_some() {
            return true;
        }
        while !self.limit.has_room(load) {
            let Some((_, (theirs, _))) = self.unclaimed.pop_last() else { return false };
            self.limit.give_back(theirs);
        }
        self.limit.take(load);
        true
    }
}

impl<L: Limit> Drop for Waiter<'_, L> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        let (queued, unclaimed) = (state.queue.remove(&self.1), state.unclaimed.remove(&self.1));
        drop(state);
        if queued.is_some() || unclaimed.is_some() {
            self.0.update(|limit, _| unclaimed.map(|(load, _)| limit.give_back(load)));
        }
    }
}

impl<L: Limit> Drop for Permit<L> {
    fn drop(&mut self) {
        self.limiter.update(|limit, _| limit.give_back(self.load));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::advance;

    use super::*;

    /// Also counts how often it is asked.
    struct Places {
        free: usize,
        asked: Cell<usize>,
    }

    impl Limit for Places {
        fn has_room(&self, _: Load) -> bool {
            self.asked.update(|asked| asked + 1);
            self.free > 0
        }

        fn take(&mut self, _: Load) {
            self.free -= 1;
        }

        fn give_back(&mut self, _: Load) {
            self.free += 1;
        }
    }

    async fn enter(limiter: &Arc<Limiter<Places>>) -> Permit<Places> {
        limiter.enter(Load::default(), Instant::now()).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_polls_each_waiter_only_once_a_second_still_lets_one_in_each_time() {
        let limiter = Limiter::new(Places { free: 1, asked: 0.into() });
        let first = enter(&limiter).await;
        let mut waiters = Vec::from_iter((0..10).map(|_| enter(&limiter).boxed()));
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        drop(first);
        for _ in 0..10 {
            let mut left = Vec::new();
            for mut waiter in waiters {
                advance(Duration::from_secs(1)).await;
                limiter.update(|_, _| ());
                left.extend((&mut waiter).now_or_never().is_none().then_some(waiter));
            }
            waiters = left;
        }
        assert_eq!(waiters.len(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiter_that_nobody_polls_keeps_no_room() {
        let limiter = Limiter::new(Places { free: 1, asked: 0.into() });
        let (first, mut forgotten) = (enter(&limiter).await, enter(&limiter).boxed());
        assert!((&mut forgotten).now_or_never().is_none());
        drop(first);
        let _next = timeout(3 * PROMPT, enter(&limiter)).await.unwrap();
        assert!(forgotten.now_or_never().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_queue_takes_little_work_to_wait_in() {
        let limiter = Limiter::new(Places { free: 0, asked: 0.into() });
        let waiters = join_all((0..10_000).map(|_| enter(&limiter)));
        assert!(timeout(Duration::from_secs(10), waiters).await.is_err());
        let asked = limiter.read(|places| places.asked.get());
        assert!(asked < 50_000, "{asked}");
    }
}
