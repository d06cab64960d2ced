//! Lets appends in only as fast as the CPU gets through them.
//!
//! Memory is no guard: a budget holds seconds of appends, and while they queue for threads so do heartbeats,
//! commits and the lookups of other nodes. So the queue is kept outside, where an append costs nothing: its body
//! is not even read. Each one that enters takes a **ticket**, which then passes through the queues of the compute
//! threads and the I/O threads before it is given to the next. There are tickets for about 60 ms of work.
//!
//! The time that a commit takes plays no part. After a third of its wait, an append stays only if those that stayed
//! before it can enter in the other two thirds, at the pace that it has seen. So most refusals come early.
//! One of a few callers that has no other append waiting always stays, since its turn is near.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_engine::may_be_refused;
use rootline_protocol::{Error, Result};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::Caller;
use crate::host::COMPUTE;

const BYTES_PER_CORE: usize = 2 << 20;
/// What any append costs, in the bytes that cost as much.
const APPEND_BYTES: usize = 32 << 10;
/// So many times the tickets may stay at any pace, or one pause of the machine would refuse them.
const ALWAYS_STAYING: usize = 8;
/// Used tickets wait until they are this share of all, since a trip costs a tenth of an append.
const TRIPS: usize = 8;
/// The longest that a refused caller is asked to stay away, beyond what is left of its wait.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

pub struct Door {
    bytes: usize,
    longest_wait: Duration,
    state: Mutex<State>,
}

struct State {
    /// The bytes of the tickets that are out.
    out: usize,
    /// Those among them that wait for the next trip through the queues, and whether a trip is under way.
    used: usize,
    is_returning: bool,
    /// Origins take turns, and so do the callers of each. So one that sends little never waits long.
    turns: VecDeque<u64>,
    callers: HashMap<u64, VecDeque<Caller>>,
    waiting: HashMap<Caller, VecDeque<(usize, oneshot::Sender<Ticket>)>>,
    /// The bytes that have ever entered, and those that have stayed past a third of their wait.
    entered: usize,
    staying: usize,
    /// The bytes that have entered lately, of which it forgets a share each second, and when that was last done.
    pace: (f64, Instant),
    /// When all who were refused will have come back.
    last_return: Instant,
}

/// Starts on its way when it is dropped.
pub struct Ticket {
    door: Arc<Door>,
    bytes: usize,
}

struct Staying<'a> {
    door: &'a Door,
    bytes: usize,
}

impl Door {
    pub fn new(cores: usize, longest_wait: Duration) -> Arc<Self> {
        let (turns, waiting, now) = (VecDeque::new(), HashMap::new(), Instant::now());
        let state = State {
            out: 0,
            used: 0,
            is_returning: false,
            turns,
            callers: HashMap::new(),
            waiting,
            entered: 0,
            staying: 0,
            pace: (0.0, now),
            last_return: now,
        };
        Arc::new(Door { bytes: cores * BYTES_PER_CORE, longest_wait, state: Mutex::new(state) })
    }

    pub async fn enter(self: &Arc<Self>, caller: Caller, body_bytes: usize) -> Result<Ticket> {
        self.enter_after(Instant::now(), caller, body_bytes).await
    }

    /// For one that has been on its way `since` then. It waits for what is left, unless it is too late for a refusal.
    pub async fn enter_after(
        self: &Arc<Self>,
        since: Instant,
        caller: Caller,
        body_bytes: usize,
    ) -> Result<Ticket> {
        let (bytes, (sender, mut ticket)) = (self.cost(body_bytes), oneshot::channel());
        let (entered_before, is_next) = {
            let state = &mut *self.state.lock();
            let are_few = state.waiting.len() < ALWAYS_STAYING;
            let queue = state.waiting.entry(caller).or_default();
            let callers = state.callers.entry(caller.origin).or_default();
            state.turns.extend(callers.is_empty().then_some(caller.origin));
            callers.extend(queue.is_empty().then_some(caller));
            let is_next = are_few && queue.iter().rev().all(|(_, sender)| sender.is_closed());
            queue.push_back((bytes, sender));
            self.let_in(state);
            (state.entered, is_next)
        };
        let left = self.longest_wait.saturating_sub(since.elapsed());
        if left.is_zero() && !may_be_refused(since) {
            return Ok(ticket.await.expect("one that waits keeps its turn"));
        }
        let (first, rest) = (left / 3, left * 2 / 3);
        let unspent = match timeout(first, &mut ticket).await {
            Ok(Ok(ticket)) => return Ok(ticket),
            _ => match self.stay(bytes, entered_before, is_next) {
                None => rest,
                Some(_staying) => match timeout(rest, ticket).await {
                    Ok(Ok(ticket)) => return Ok(ticket),
                    _ => Duration::ZERO,
                },
            },
        };
        let late = Error::overloaded("this node's CPU is behind with the appends that it has");
        let mut refusal = self.defer(late, body_bytes);
        // Or an early refusal would bring more retries than a late one.
        refusal.retry_after_ms = refusal.retry_after_ms.map(|ms| ms + unspent.as_millis() as u64);
        Err(refusal)
    }

    fn stay(&self, bytes: usize, entered_before: usize, is_next: bool) -> Option<Staying<'_>> {
        let state = &mut *self.state.lock();
        // Less than twice, since the pace varies.
        let room = (state.entered - entered_before) * 3 / 2;
        (is_next || state.staying < room.max(ALWAYS_STAYING * self.bytes)).then(|| {
            state.staying += bytes;
            Staying { door: self, bytes }
        })
    }

    /// While appends wait, asks a refused one to come back when there will be time for it. Its body has to be
    /// received all the same, so prompt retries would take the CPU and the link from those that got in.
    pub fn defer(&self, refusal: Error, body_bytes: usize) -> Error {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let Some(least_ms) = refusal.retry_after_ms.filter(|_| !state.turns.is_empty()) else {
            return refusal;
        };
        let share = self.cost(body_bytes) as f64 / state.pace.0.max(self.bytes as f64);
        state.last_return =
            (state.last_return.max(now) + Duration::from_secs_f64(share)).min(now + LONGEST_PAUSE);
        Error { retry_after_ms: Some(least_ms.max((state.last_return - now).as_millis() as u64)), ..refusal }
    }

    fn cost(&self, body_bytes: usize) -> usize {
        body_bytes.saturating_add(APPEND_BYTES).min(self.bytes)
    }

    /// All that are used travel together, which saves waking a thread for each.
    async fn return_tickets(self: Arc<Self>) {
        loop {
            let bytes = std::mem::take(&mut self.state.lock().used);
            _ = COMPUTE.spawn_blocking(|| ()).await;
            let state = &mut *self.state.lock();
            state.out -= bytes;
            self.let_in(state);
            state.is_returning = state.used >= self.bytes / TRIPS;
            if !state.is_returning {
                return;
            }
        }
    }

    fn let_in(self: &Arc<Self>, state: &mut State) {
        while state.out < self.bytes
            && let Some(origin) = state.turns.pop_front()
        {
            let callers = state.callers.entry(origin).or_default();
            let caller = callers.pop_front().expect("an origin with a turn has a caller");
            let queue = state.waiting.get_mut(&caller).expect("a caller with a turn is waiting");
            let next = std::iter::from_fn(|| queue.pop_front()).find(|(_, sender)| !sender.is_closed());
            if queue.is_empty() {
                state.waiting.remove(&caller);
            } else {
                callers.push_back(caller);
            }
            if callers.is_empty() {
                state.callers.remove(&origin);
            } else {
                state.turns.push_back(origin);
            }
            if let Some((bytes, sender)) = next {
                let (lately, since) = state.pace;
                state.pace = (lately * (-since.elapsed().as_secs_f64()).exp() + bytes as f64, Instant::now());
                (state.out, state.entered) = (state.out + bytes, state.entered + bytes);
                // Its caller has just left. Dropping the ticket here would take the lock again.
                if let Err(unused) = sender.send(Ticket { door: self.clone(), bytes }) {
                    tokio::spawn(async move { drop(unused) });
                }
            }
        }
    }
}

impl Drop for Staying<'_> {
    fn drop(&mut self) {
        self.door.state.lock().staying -= self.bytes;
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let state = &mut *self.door.state.lock();
        state.used += self.bytes;
        if state.used >= self.door.bytes / TRIPS && !std::mem::replace(&mut state.is_returning, true) {
            tokio::spawn(self.door.clone().return_tickets());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::{join_all, select_all};

    use super::*;

    const GREEDY: Caller = Caller::named(1);
    const POLITE: Caller = Caller::named(2);

    #[tokio::test]
    async fn a_caller_that_sends_little_passes_one_that_has_many_waiting() {
        let door = Door::new(1, Duration::from_secs(600));
        let mut ticket = door.enter(GREEDY, usize::MAX).await.unwrap();
        let callers = [GREEDY; 50].into_iter().chain([POLITE]);
        let enter =
            |caller| door.enter(caller, usize::MAX).map(move |ticket| (caller, ticket.unwrap())).boxed();
        let mut waiting = Vec::from_iter(callers.map(enter));
        for expected in [GREEDY, POLITE, GREEDY] {
            assert!(waiting.iter_mut().all(|entering| entering.now_or_never().is_none()));
            drop(ticket);
            let caller;
            ((caller, ticket), _, waiting) = select_all(waiting).await;
            assert_eq!(caller, expected);
        }
    }

    #[tokio::test]
    async fn an_origin_gets_no_more_turns_for_its_many_names() {
        let door = Door::new(1, Duration::from_secs(600));
        let mut ticket = door.enter(GREEDY, usize::MAX).await.unwrap();
        let callers = (0..50).map(Caller::named).chain([Caller { origin: 1, name: 50 }]);
        let enter = |caller: Caller| {
            door.enter(caller, usize::MAX).map(move |ticket| (caller.origin, ticket.unwrap()))
        };
        let mut waiting = Vec::from_iter(callers.map(enter).map(FutureExt::boxed));
        for expected in [0, 1, 0] {
            assert!(waiting.iter_mut().all(|entering| entering.now_or_never().is_none()));
            drop(ticket);
            let origin;
            ((origin, ticket), _, waiting) = select_all(waiting).await;
            assert_eq!(origin, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn those_that_would_wait_in_vain_are_refused_early() {
        let (door, began) = (Door::new(1, Duration::from_millis(1500)), Instant::now());
        let _ticket = door.enter(GREEDY, usize::MAX).await.unwrap();
        assert_eq!(door.state.lock().entered, door.bytes);
        let wait =
            |number| door.enter(Caller::named(number), usize::MAX).map(|_| began.elapsed().as_millis());
        let waits = async || join_all((0..100).map(wait)).await;
        let count = |waits: &[u128], ms| waits.iter().filter(|&&wait| wait == ms).count();
        let while_paused = waits().await;
        assert_eq!((count(&while_paused, 500), count(&while_paused, 1500)), (92, 8));

        let let_in_others = async { door.state.lock().entered += 40 * door.bytes };
        let (while_moving, ()) = tokio::join!(waits(), let_in_others);
        assert_eq!((count(&while_moving, 2000), count(&while_moving, 3000)), (40, 60));
    }

    #[tokio::test(start_paused = true)]
    async fn a_light_caller_is_not_refused_early_for_a_greedy_ones_queue() {
        let (door, began) = (Door::new(1, Duration::from_millis(1500)), Instant::now());
        let _ticket = door.enter(GREEDY, usize::MAX).await.unwrap();
        let callers = [GREEDY; 50].into_iter().chain([POLITE]);
        let wait = |caller| door.enter(caller, usize::MAX).map(|_| began.elapsed().as_millis());
        assert_eq!(join_all(callers.map(wait)).await[49..], [500, 1500]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_forwarded_append_is_refused_in_time_or_not_at_all() {
        let (door, since) = (Door::new(1, Duration::from_millis(1500)), Instant::now());
        let ticket = door.enter(GREEDY, usize::MAX).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1200)).await;
        assert!(door.enter_after(since, POLITE, 0).await.is_err());
        assert_eq!(since.elapsed(), Duration::from_millis(1500));

        tokio::time::sleep(Duration::from_secs(1)).await;
        let mut late = door.enter_after(since, POLITE, 0).boxed();
        assert!(timeout(Duration::from_secs(60), &mut late).await.is_err());
        drop(ticket);
        assert!(late.await.is_ok());
    }

    #[tokio::test]
    async fn those_that_wait_too_long_are_asked_to_return_one_after_another_and_leave_nothing_behind() {
        let door = Door::new(1, Duration::from_millis(50));
        let ticket = door.enter(GREEDY, usize::MAX).await.unwrap();
        let refusals = join_all((0..40).map(|_| door.enter(GREEDY, 1 << 20))).await;
        let mut pauses =
            Vec::from_iter(refusals.into_iter().filter_map(|refusal| refusal.err()?.retry_after_ms));
        pauses.sort_unstable();
        assert!(pauses.len() == 40 && pauses[0] < 600 && (5000..5050).contains(&pauses[39]), "{pauses:?}");

        drop(ticket);
        while door.enter(GREEDY, 0).await.is_err() {}
        assert_eq!(door.defer(Error::overloaded("full"), 1 << 20), Error::overloaded("full"));
    }
}
