//! A queue with priorities in front of a [`Limit`], which decides who has room.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::limits::PROMPT;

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
            // Room may also come with time alone.
            while timeout(PROMPT, &mut woken).await.is_err() {
                self.update(|_, _| ());
            }
            if self.0.lock().unclaimed.remove(&place).is_some() {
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
        let State { limit, queue, unclaimed, .. } = &mut *self.0.lock();
        let changed = change(limit, !queue.is_empty());
        for (_, (load, _)) in unclaimed.extract_if(.., |_, (_, woken)| woken.elapsed() >= PROMPT) {
            limit.give_back(load);
        }
        while let Some(first) = queue.first_entry().filter(|first| limit.has_room(first.get().0)) {
            let (place, (load, turn)) = first.remove_entry();
            limit.take(load);
            unclaimed.insert(place, (load, Instant::now()));
            let _or_it_is_leaving = turn.send(());
        }
        changed
    }

    fn grant(self: &Arc<Self>, limit: &mut L, load: Load) -> Permit<L> {
        limit.take(load);
        Permit { limiter: self.clone(), load }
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
