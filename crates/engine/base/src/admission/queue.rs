//! A pool of bytes, and the fair queues through which work takes them.
//!
//! A queue may hold a share of what the other queues leave. So a queue that is alone gets much of the pool, busy queues
//! divide it by their shares, and some of it is always free for another. A queue that holds nothing grants its next
//! request whatever the size, so no queue can stop another.
//!
//! Within a queue, the caller that holds the least goes first, and then the oldest request. In a queue for bytes, a caller
//! that is served goes to the back, so one that asks for little waits briefly even if most of the others hold nothing.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::waiters::{Turn, Waiters};
use crate::base::{Caller, Holdings};

pub struct Pool(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    has_new_waiter: Notify,
}

struct State {
    capacity: u64,
    used: u64,
    queues: Vec<QueueState>,
    /// Numbers the places in the queues.
    requests: u64,
}

/// How much a queue may hold.
#[derive(Clone, Copy)]
pub enum Share {
    /// Of the bytes that the other queues leave.
    Percent(u64),
    /// So many permits for one caller, and a few more for the others. For what is held for long.
    Permits(u64),
}

struct QueueState {
    share: Share,
    bytes: u64,
    /// In the unit of the share.
    holdings: Holdings,
    waiting: Waiters<Request>,
}

struct Request {
    bytes: u64,
    reply: oneshot::Sender<Permit>,
}

#[derive(Clone)]
pub struct Queue {
    pool: Arc<Shared>,
    index: usize,
}

/// Gives its bytes back when it is dropped.
pub struct Permit {
    queue: Queue,
    caller: Caller,
    bytes: u64,
}

/// Takes a request out of its queue when nobody waits for it any more.
struct Waiting(Queue, Turn);

impl Pool {
    pub fn new(bytes: u64) -> Self {
        let state = State { capacity: bytes, used: 0, queues: Vec::new(), requests: 0 };
        Pool(Arc::new(Shared { state: state.into(), has_new_waiter: Notify::new() }))
    }

    pub fn queue(&self, share: Share) -> Queue {
        let holdings = Holdings::new(if let Share::Permits(permits) = share { permits } else { 0 });
        let queues = &mut self.0.state.lock().queues;
        queues.push(QueueState { share, bytes: 0, holdings, waiting: Waiters::default() });
        Queue { pool: self.0.clone(), index: queues.len() - 1 }
    }
}

impl Queue {
    /// For turns at something other than memory. One caller gets so many at once.
    pub fn of_turns(turns: usize) -> Self {
        Pool::new(0).queue(Share::Permits(turns as u64))
    }

    /// One that has so many bytes to itself.
    pub fn of_bytes(bytes: u64) -> Self {
        Pool::new(bytes).queue(Share::Percent(100))
    }

    pub async fn take(&self, caller: Caller, bytes: u64) -> Permit {
        self.take_since(Instant::now(), caller, bytes).await
    }

    /// Joins the queue at once, as if it had waited `since` then.
    pub fn take_since(
        &self,
        since: Instant,
        caller: Caller,
        bytes: u64,
    ) -> impl Future<Output = Permit> + use<> {
        let ((reply, permit), mut state) = (oneshot::channel(), self.pool.state.lock());
        state.requests += 1;
        let turn = Turn { caller, age: (since, state.requests) };
        state.queues[self.index].waiting.insert(turn, Request { bytes, reply });
        self.serve(state);
        let waiting = permit.is_empty().then(|| {
            self.pool.has_new_waiter.notify_waiters();
            Waiting(self.clone(), turn)
        });
        async move {
            let _waiting = waiting;
            permit.await.expect("a request stays in its queue while it is awaited")
        }
    }

    /// For work that can do without. It passes nobody, and stays within the share.
    pub fn try_take(&self, caller: Caller, bytes: u64) -> Option<Permit> {
        let mut state = self.pool.state.lock();
        let queue = &state.queues[self.index];
        let fits = bytes <= state.limit(self.index).saturating_sub(queue.bytes);
        (fits && queue.waiting.is_empty() && queue.admits(caller)).then(|| {
            state.change(self.index, caller, None, Some(bytes));
            Permit { queue: self.clone(), caller, bytes }
        })
    }

    /// What more it could grant now. That is nothing while anyone waits.
    pub fn free_bytes(&self) -> u64 {
        let state = self.pool.state.lock();
        let queue = &state.queues[self.index];
        if queue.waiting.is_empty() { state.limit(self.index).saturating_sub(queue.bytes) } else { 0 }
    }

    /// Whether it would hold at most half of its share with so many more bytes.
    pub fn has_plenty(&self, bytes: u64) -> bool {
        let state = self.pool.state.lock();
        let queue = &state.queues[self.index];
        queue.waiting.is_empty() && queue.bytes + bytes <= state.limit(self.index) / 2
    }

    /// The most bytes for which that holds.
    pub fn plenty(&self) -> u64 {
        let state = self.pool.state.lock();
        let queue = &state.queues[self.index];
        if queue.waiting.is_empty() { (state.limit(self.index) / 2).saturating_sub(queue.bytes) } else { 0 }
    }

    pub fn held_by(&self, caller: Caller) -> u64 {
        self.pool.state.lock().queues[self.index].holdings.held(caller).1
    }

    pub fn has_waiters(&self) -> bool {
        !self.pool.state.lock().queues[self.index].waiting.is_empty()
    }

    /// Ends once somebody waits. For a holder that can give its permit up.
    pub async fn wanted(&self) {
        loop {
            let has_new_waiter = self.pool.has_new_waiter.notified();
            if self.has_waiters() {
                return;
            }
            has_new_waiter.await;
        }
    }

    /// Grants all that the pool's queues now can.
    fn serve(&self, mut state: MutexGuard<State>) {
        let mut granted = Vec::new();
        for index in 0..state.queues.len() {
            while let Some((caller, Request { bytes, reply })) = state.next_grant(index) {
                granted
                    .push((reply, Permit { queue: Queue { pool: self.pool.clone(), index }, caller, bytes }));
            }
        }
        // A permit that nobody receives takes the lock again.
        drop(state);
        granted.into_iter().for_each(|(reply, permit)| drop(reply.send(permit)));
    }
}

impl State {
    fn limit(&self, index: usize) -> u64 {
        let queue = &self.queues[index];
        match queue.share {
            Share::Percent(percent) => self.capacity.saturating_sub(self.used - queue.bytes) * percent / 100,
            Share::Permits(_) => u64::MAX,
        }
    }

    fn next_grant(&mut self, index: usize) -> Option<(Caller, Request)> {
        let queue = &self.queues[index];
        let (turn, request) = queue.first()?;
        if queue.bytes > 0 && queue.bytes + request.bytes > self.limit(index) {
            return None;
        }
        self.change(index, turn.caller, None, Some(request.bytes));
        self.requests += 1;
        let queue = &mut self.queues[index];
        let back = matches!(queue.share, Share::Percent(_)).then(|| (Instant::now(), self.requests));
        Some((turn.caller, queue.waiting.remove(turn, back)?))
    }

    /// Notes that a permit has come, changed its size or gone.
    fn change(&mut self, index: usize, caller: Caller, from: Option<u64>, to: Option<u64>) {
        let queue = &mut self.queues[index];
        let [from_bytes, to_bytes] = [from, to].map(Option::unwrap_or_default);
        self.used = self.used - from_bytes + to_bytes;
        queue.bytes = queue.bytes - from_bytes + to_bytes;
        match queue.share {
            Share::Percent(_) => queue.holdings.change(caller, from_bytes, to_bytes),
            Share::Permits(_) => queue.holdings.change(caller, from.is_some().into(), to.is_some().into()),
        }
        debug_assert_eq!(self.used, self.queues.iter().map(|queue| queue.bytes).sum::<u64>());
    }
}

impl QueueState {
    fn admits(&self, caller: Caller) -> bool {
        matches!(self.share, Share::Percent(_)) || self.holdings.has_room(caller, 0, 1)
    }

    fn first(&self) -> Option<(Turn, &Request)> {
        if matches!(self.share, Share::Permits(_)) && self.holdings.is_full() {
            return None;
        }
        self.waiting.first(&self.holdings, |caller| self.admits(caller))
    }
}

impl Permit {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Gives back all but `bytes`.
    pub fn shrink(&mut self, bytes: u64) {
        if bytes < self.bytes {
            self.keep(Some(bytes));
        }
    }

    fn keep(&mut self, bytes: Option<u64>) {
        let mut state = self.queue.pool.state.lock();
        state.change(self.queue.index, self.caller, Some(self.bytes), bytes);
        self.bytes = bytes.unwrap_or(0);
        self.queue.serve(state);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.keep(None);
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let Waiting(queue, turn) = self;
        let mut state = queue.pool.state.lock();
        if state.queues[queue.index].waiting.remove(*turn, None).is_some() {
            queue.serve(state);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    const GREEDY: Caller = Caller::named(1);
    const MODEST: Caller = Caller::named(2);

    fn fill(queue: &Queue) -> Vec<Permit> {
        std::iter::from_fn(|| queue.take(GREEDY, 10).now_or_never()).collect()
    }

    #[test]
    fn each_queue_gets_its_share_of_what_the_others_leave_and_always_one_permit() {
        let pool = Pool::new(1600);
        let queues = [50, 50, 25].map(|percent| pool.queue(Share::Percent(percent)));
        let held = queues.each_ref().map(fill);
        assert_eq!(held.each_ref().map(Vec::len), [80, 40, 10]);

        let last = pool.queue(Share::Percent(50));
        assert!(last.try_take(GREEDY, 5000).is_none());
        let huge = last.take(GREEDY, 5000).now_or_never().unwrap();
        assert!(last.take(MODEST, 1).now_or_never().is_none());
        drop((held, huge));
        assert_eq!(last.free_bytes(), 800);
    }

    #[test]
    fn what_one_queue_gives_back_serves_another() {
        let pool = Pool::new(400);
        let [first, second] = [50, 50].map(|percent| pool.queue(Share::Percent(percent)));
        let (mut large, _small) = (first.try_take(GREEDY, 200).unwrap(), fill(&second));
        let mut waiting = second.take(GREEDY, 10).boxed();
        assert!((&mut waiting).now_or_never().is_none() && second.wanted().now_or_never().is_some());
        large.shrink(180);
        assert!(waiting.now_or_never().is_some() && second.wanted().now_or_never().is_none());
    }

    #[test]
    fn the_caller_that_holds_the_fewest_bytes_goes_first_and_then_the_oldest_request() {
        let (queue, now) = (Pool::new(100).queue(Share::Percent(100)), Instant::now());
        let mut held = fill(&queue);
        let mut waiting =
            Vec::from_iter([(GREEDY, 2), (GREEDY, 1), (MODEST, 3)].map(|(caller, at)| {
                (at, queue.take_since(now + Duration::from_secs(at), caller, 10).boxed())
            }));
        for expected in [3, 1, 2] {
            held.remove(0);
            let at = waiting.iter().position(|(at, _)| *at == expected).unwrap();
            held.push(waiting.remove(at).1.now_or_never().unwrap());
        }
    }

    #[test]
    fn callers_that_hold_nothing_take_turns() {
        let queue = Queue::of_bytes(10);
        let mut held = queue.try_take(GREEDY, 10);
        let mut waiting = [1, 1, 1, 3, 3, 3, 2]
            .map(|name| queue.take_since(Instant::now(), Caller::named(name), 10).boxed());
        for expected in [0, 3, 6, 1, 4, 2, 5] {
            drop(held);
            held = Some((&mut waiting[expected]).now_or_never().unwrap());
        }
    }

    #[test]
    fn small_requests_pass_a_large_one_only_once_it_is_given_up() {
        let queue = Pool::new(100).queue(Share::Percent(100));
        let _held = queue.try_take(GREEDY, 50);
        let [large, mut small] =
            [80, 10].map(|bytes| queue.take_since(Instant::now(), MODEST, bytes).boxed());
        assert!((&mut small).now_or_never().is_none() && queue.try_take(MODEST, 1).is_none());
        drop(large);
        assert!(small.now_or_never().is_some());
    }

    #[test]
    fn a_caller_leaves_turns_for_its_origin_and_that_for_others() {
        let queue = Queue::of_turns(2);
        let callers = [GREEDY, GREEDY, GREEDY, MODEST, Caller::named(3), Caller { origin: 1, name: 4 }];
        let turns = callers.map(|caller| queue.take(caller, 0).now_or_never());
        assert_eq!(turns.each_ref().map(Option::is_some), [true, true, false, true, false, true]);
    }
}
