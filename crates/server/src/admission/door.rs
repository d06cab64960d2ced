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

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_engine::{Permit, Queue, may_be_refused};
use rootline_protocol::{Error, Result};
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
    tickets: Queue,
    state: Mutex<State>,
}

struct State {
    /// The tickets that wait for the next trip through the threads' queues, their bytes, and whether a trip is under way.
    used: (Vec<Permit>, usize),
    is_returning: bool,
    /// How many appends each caller has waiting.
    waiting: HashMap<Caller, usize>,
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
    permit: Option<Permit>,
}

struct Waiting<'a> {
    door: &'a Door,
    caller: Caller,
    entered_before: usize,
    is_next: bool,
    staying: usize,
}

impl Door {
    pub fn new(cores: usize, longest_wait: Duration) -> Arc<Self> {
        let (bytes, now) = (cores * BYTES_PER_CORE, Instant::now());
        let state = State {
            used: Default::default(),
            is_returning: false,
            waiting: HashMap::new(),
            entered: 0,
            staying: 0,
            pace: (0.0, now),
            last_return: now,
        };
        // Any append fits beside the tickets that wait for a trip.
        let tickets = Queue::of_bytes((bytes + bytes / TRIPS) as u64);
        Arc::new(Door { bytes, longest_wait, tickets, state: Mutex::new(state) })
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
        let bytes = self.cost(body_bytes);
        let permit = match self.tickets.try_take(caller, bytes as u64) {
            Some(permit) => permit,
            None => Box::pin(self.wait(since, caller, body_bytes)).await?,
        };
        let state = &mut *self.state.lock();
        let (lately, then) = state.pace;
        state.pace = (lately * (-then.elapsed().as_secs_f64()).exp() + bytes as f64, Instant::now());
        state.entered += bytes;
        Ok(Ticket { door: self.clone(), permit: Some(permit) })
    }

    async fn wait(&self, since: Instant, caller: Caller, body_bytes: usize) -> Result<Permit> {
        let (mut waiting, bytes) = (Waiting::begin(self, caller), self.cost(body_bytes));
        let mut permit = pin!(self.tickets.take_since(since, caller, bytes as u64));
        let left = self.longest_wait.saturating_sub(since.elapsed());
        if left.is_zero() && !may_be_refused(since) {
            return Ok(permit.await);
        }
        let (first, rest) = (left / 3, left * 2 / 3);
        let unspent = match timeout(first, &mut permit).await {
            Ok(permit) => return Ok(permit),
            Err(_) if !waiting.stays(bytes) => rest,
            Err(_) => match timeout(rest, permit).await {
                Ok(permit) => return Ok(permit),
                Err(_) => Duration::ZERO,
            },
        };
        let late = Error::overloaded("this node's CPU is behind with the appends that it has");
        let mut refusal = self.defer(late, body_bytes);
        // Or an early refusal would bring more retries than a late one.
        refusal.retry_after_ms = refusal.retry_after_ms.map(|ms| ms + unspent.as_millis() as u64);
        Err(refusal)
    }

    /// While appends wait, asks a refused one to come back when there will be time for it. Its body has to be
    /// received all the same, so prompt retries would take the CPU and the link from those that got in.
    pub fn defer(&self, refusal: Error, body_bytes: usize) -> Error {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let Some(least_ms) = refusal.retry_after_ms.filter(|_| !state.waiting.is_empty()) else {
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
            let used = std::mem::take(&mut self.state.lock().used);
            _ = COMPUTE.spawn_blocking(|| ()).await;
            drop(used);
            let state = &mut *self.state.lock();
            state.is_returning = state.used.1 >= self.bytes / TRIPS;
            if !state.is_returning {
                return;
            }
        }
    }
}

impl<'a> Waiting<'a> {
    fn begin(door: &'a Door, caller: Caller) -> Self {
        let state = &mut *door.state.lock();
        let is_next = state.waiting.len() < ALWAYS_STAYING && !state.waiting.contains_key(&caller);
        *state.waiting.entry(caller).or_default() += 1;
        Waiting { door, caller, entered_before: state.entered, is_next, staying: 0 }
    }

    fn stays(&mut self, bytes: usize) -> bool {
        let state = &mut *self.door.state.lock();
        // Less than twice, since the pace varies.
        let room = (state.entered - self.entered_before) * 3 / 2;
        let stays = self.is_next || state.staying < room.max(ALWAYS_STAYING * self.door.bytes);
        self.staying = if stays { bytes } else { 0 };
        state.staying += self.staying;
        stays
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let state = &mut *self.door.state.lock();
        state.staying -= self.staying;
        if *state.waiting.entry(self.caller).and_modify(|appends| *appends -= 1).or_default() == 0 {
            state.waiting.remove(&self.caller);
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let (state, permit) = (&mut *self.door.state.lock(), self.permit.take().expect("it is dropped once"));
        state.used.1 += permit.bytes() as usize;
        state.used.0.push(permit);
        if state.used.1 >= self.door.bytes / TRIPS && !std::mem::replace(&mut state.is_returning, true) {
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
        assert!(door.enter_after(since, POLITE, 1 << 20).await.is_err());
        assert_eq!(since.elapsed(), Duration::from_millis(1500));

        tokio::time::sleep(Duration::from_secs(1)).await;
        let mut late = door.enter_after(since, POLITE, 1 << 20).boxed();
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
