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

struct State<L: Limit> {
    limit: L,
    /// By priority, age and number.
    queue: BTreeMap<(usize, Instant, u64), Waiter<L>>,
    arrivals: u64,
}

struct Waiter<L: Limit> {
    load: Load,
    turn: oneshot::Sender<Permit<L>>,
}

/// Its load counts until it is dropped.
pub struct Permit<L: Limit> {
    pub limiter: Arc<Limiter<L>>,
    pub load: Load,
}

impl<L: Limit> Limiter<L> {
    pub fn new(limit: L) -> Arc<Self> {
        Arc::new(Limiter(Mutex::new(State { limit, queue: BTreeMap::new(), arrivals: 0 })))
    }

    /// Of one priority, whoever has wanted room `since` the earliest time is served first.
    pub async fn enter(self: &Arc<Self>, load: Load, since: Instant) -> Permit<L> {
        let mut granted = {
            let State { limit, queue, arrivals } = &mut *self.0.lock();
            let place = (load.priority, since, *arrivals);
            if queue.first_key_value().is_none_or(|(first, _)| place < *first) && limit.has_room(load) {
                return self.grant(limit, load);
            }
            let (turn, granted) = oneshot::channel();
            queue.insert(place, Waiter { load, turn });
            *arrivals += 1;
            granted
        };
        loop {
            self.update(|_, _| ());
            // A limit may also rise with time alone.
            if let Ok(permit) = timeout(PROMPT, &mut granted).await {
                return permit.expect("a waiter leaves the queue with a permit");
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
        let queue = &self.0.lock().queue;
        queue.values().filter(|waiter| !waiter.turn.is_closed()).map(|waiter| waiter.load.bytes).sum()
    }

    /// `change` is told whether anyone waits. Those that have room after it go on.
    pub fn update<T>(self: &Arc<Self>, change: impl FnOnce(&mut L, bool) -> T) -> T {
        let (mut state, mut granted) = (self.0.lock(), Vec::new());
        let State { limit, queue, .. } = &mut *state;
        let changed = change(limit, !queue.is_empty());
        while let Some(first) = queue.first_entry()
            && (first.get().turn.is_closed() || limit.has_room(first.get().load))
        {
            let Waiter { load, turn } = first.remove();
            if !turn.is_closed() {
                granted.push((turn, self.grant(limit, load)));
            }
        }
        // A permit that nobody receives takes the lock.
        drop(state);
        granted.into_iter().for_each(|(turn, permit)| drop(turn.send(permit)));
        changed
    }

    fn grant(self: &Arc<Self>, limit: &mut L, load: Load) -> Permit<L> {
        limit.take(load);
        Permit { limiter: self.clone(), load }
    }
}

impl<L: Limit> Drop for Permit<L> {
    fn drop(&mut self) {
        self.limiter.update(|limit, _| limit.give_back(self.load));
    }
}
