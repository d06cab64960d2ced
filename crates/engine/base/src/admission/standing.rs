//! Refuses a query within 2 s of its start, or never.
//!
//! A query is judged once, when it is [`PATIENCE`] old, and is refused if it is still waiting to be admitted. One that is
//! only slow may yet prove heavy, and must then wait for as long as that takes. So that these **late** queries do not pile
//! up, it too is refused if its caller has many already. While there are free places, only those count as late that have
//! come to wait, so a slow store alone refuses none.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::future::pending;
use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use tokio::time::{Instant, sleep_until};

use super::limits::ClassLimits;
use super::{Need, Permit};
use crate::base::limits::{PROMPT, REFUSAL_DEADLINE};
use crate::base::{Caller, Holdings, may_be_refused};

/// With the way there and back, a refusal takes under 2 s.
pub const PATIENCE: Duration = REFUSAL_DEADLINE.saturating_sub(PROMPT);
/// A shorter wait is no sign of a full node.
const LEAST_WAIT: Duration = Duration::from_millis(200);
const LATE_PER_PLACE: u64 = 4;
/// A scan that reads no more than this needs no turn on a slow link.
const FREE_LINK_BYTES: usize = 16 << 10;

tokio::task_local! {
    static STANDING: Arc<Standing>;
}

/// What outlasts one attempt at a query.
pub struct Standing {
    pub caller: Caller,
    began: Instant,
    class: OnceLock<Arc<ClassLimits>>,
    is_link_slow: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_admitted: bool,
    /// How many of its parts wait to be admitted, and since when.
    waits: Option<(usize, Instant)>,
    /// Others were waiting for a place when it was judged.
    met_a_queue: bool,
    link_bytes: usize,
    link_turn: Option<Permit>,
    /// What to set aside for the answer before the next attempt.
    answer_wanted: Option<u64>,
    answer: Option<Permit>,
}

/// One part's wait, which ends when this is dropped.
pub(super) struct Waiting<'a>(&'a Standing);

/// Runs a query, unless it is refused in time. If its answer finds no room, it starts again with memory set aside. It
/// cannot wait where it is, since it holds what the others need to finish.
pub async fn in_time<T, F: Future<Output = Result<T>>>(query: impl Fn() -> F) -> Result<T> {
    let standing = Standing::new();
    let attempts = async {
        loop {
            let outcome = query().await;
            let wanted = standing.state.lock().answer_wanted.take().filter(|_| outcome.is_err());
            let Some((bytes, class)) = wanted.zip(standing.class.get()) else { return outcome };
            standing.state.lock().is_admitted = false;
            let _waiting = standing.wait();
            let answer = class.queue(Need::Answer).take(standing.caller, bytes).await;
            standing.state.lock().answer = Some(answer);
        }
    };
    let refusal = async {
        sleep_until(standing.began + PATIENCE).await;
        standing.judge()?;
        pending().await
    };
    tokio::select! {
        biased;
        refusal = refusal => refusal,
        outcome = STANDING.scope(standing.clone(), attempts) => outcome,
    }
}

impl Standing {
    fn new() -> Arc<Self> {
        let ((caller, began), (class, is_link_slow, state)) = (Caller::asking(), Default::default());
        Arc::new(Standing { caller, began, class, is_link_slow, state })
    }

    /// That of this task's query.
    pub(super) fn current_in(class: &Arc<ClassLimits>) -> Arc<Self> {
        let standing = STANDING.try_get().unwrap_or_else(|_| Standing::new());
        standing.class.get_or_init(|| class.clone());
        standing
    }

    pub(super) fn admit(&self) {
        self.state.lock().is_admitted = true;
    }

    pub(super) fn wait(&self) -> Waiting<'_> {
        self.state.lock().waits.get_or_insert((0, Instant::now())).0 += 1;
        Waiting(self)
    }

    /// Makes a scan take turns with others on a slow link. Side by side, they might all outlast their clients.
    pub fn share_link(&self, is_slow: impl Fn() -> bool + Send + Sync + 'static) {
        self.is_link_slow.get_or_init(|| Box::new(is_slow));
    }

    /// To be called before a scan reads this many more bytes.
    pub fn use_link(&self, bytes: usize) -> Result<()> {
        let state = &mut *self.state.lock();
        state.link_bytes += bytes;
        if state.link_bytes <= FREE_LINK_BYTES { Ok(()) } else { self.take_link_turn(state) }
    }

    /// No scan waits for it, since it may hold what the one with the turn needs.
    fn take_link_turn(&self, state: &mut State) -> Result<()> {
        let Some((is_slow, class)) = self.is_link_slow.get().zip(self.class.get()) else { return Ok(()) };
        if state.link_turn.is_none() && is_slow() {
            state.link_turn = class.queue(Need::SlowLink).try_take(self.caller, 0);
            if state.link_turn.is_none() && may_be_refused(self.began) {
                return Err(no_room("scans on its link to the object store"));
            }
        }
        Ok(())
    }

    pub fn has_memory_for_answer(&self) -> bool {
        self.state.lock().answer.is_some()
    }

    /// For a query whose answer grows no more.
    pub fn take_memory_for_answer(&self) -> Option<Permit> {
        self.state.lock().answer.take()
    }

    /// The error with which to end this attempt. The next has so many bytes for its answer.
    pub fn start_again_with(&self, bytes: u64) -> Error {
        self.state.lock().answer_wanted = Some(bytes);
        no_room("large answers")
    }

    fn judge(self: &Arc<Self>) -> Result<()> {
        let Some(class) = self.class.get() else { return Ok(()) };
        let is_admitted = {
            let state = &mut *self.state.lock();
            self.take_link_turn(state)?;
            if !state.is_admitted && state.is_kept_waiting() && may_be_refused(self.began) {
                return Err(no_room(class.name));
            }
            state.met_a_queue = class.queue(Need::Place).has_waiters();
            state.is_admitted
        };
        let (mut old, mut late) = (class.old.lock(), Holdings::new(LATE_PER_PLACE * class.places));
        old.retain(|other| other.strong_count() > 0);
        for other in old.iter().filter_map(Weak::upgrade).filter(|other| other.state.lock().is_late()) {
            late.change(other.caller, 0, 1);
        }
        // A node that is too busy to judge in time may refuse late here, since the queue would otherwise have no end.
        if !is_admitted && !late.has_room(self.caller, 0, 1) {
            return Err(no_room(class.name));
        }
        old.push(Arc::downgrade(self));
        Ok(())
    }
}

impl State {
    fn is_kept_waiting(&self) -> bool {
        self.waits.is_some_and(|(_, since)| since.elapsed() >= LEAST_WAIT)
    }

    fn is_late(&self) -> bool {
        self.is_kept_waiting() || self.met_a_queue && !self.is_admitted
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let waits = &mut self.0.state.lock().waits;
        *waits = waits.filter(|&(parts, _)| parts > 1).map(|(parts, since)| (parts - 1, since));
    }
}

fn no_room(what: &str) -> Error {
    Error::overloaded(format!("this node has no room for more {what}"))
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_finds_no_room_is_refused_in_time_or_made_again_in_its_turn() {
    use tokio::time::sleep;
    let limits = super::Limits::new(1 << 30, 1);
    let ask = async |ms| {
        let query = || async {
            let admission = limits.admission(super::Class::Scan);
            admission.enter().await;
            sleep(Duration::from_millis(ms)).await;
            let standing = &admission.standing;
            if standing.has_memory_for_answer() { Ok(()) } else { Err(standing.start_again_with(1 << 30)) }
        };
        let began = Instant::now();
        (in_time(query).await.is_ok(), began.elapsed().as_millis())
    };
    let ends = tokio::join!(biased; ask(900), ask(1000), ask(3000), ask(4000));
    assert_eq!(ends, ((true, 1800), (false, 1500), (true, 6000), (true, 10_000)));
}
