//! Refuses a query within 2 s of its start, or never.
//!
//! No part of a query refuses it for a wait. It is judged once, when it is [`PATIENCE`] old, and is refused if it is
//! still waiting to be admitted, or has no turn on a slow link. One that is only slow may yet prove heavy, and must then wait for as long as that takes.
//! So that these do not pile up, it too is refused if its caller has many such **late** ones already. While the lane has
//! room, only those count that have come to wait, so a slow store alone refuses none.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::pending;
use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::admission::{Lane, no_room};
use super::link_turns::{LinkTurns, LinkUse};
use super::places::Place;
use crate::base::{Caller, may_be_refused};

/// With the way there and back, a refusal takes under 2 s.
pub const PATIENCE: Duration = Duration::from_millis(1500);
/// A shorter wait is no sign of a full node.
const LEAST_WAIT: Duration = Duration::from_millis(200);
const LINK: &str = "scans on its link to the object store";

tokio::task_local! {
    static STANDING: Arc<Standing>;
}

/// What outlasts one attempt at a query.
pub struct Standing {
    pub caller: Caller,
    began: Instant,
    lane: OnceLock<Arc<Lane>>,
    admitted: SetOnce<()>,
    waits: watch::Sender<Option<Waits>>,
    link: OnceLock<LinkUse>,
    /// The turn that its answer needs, having found no room among the others.
    crowded_out: Mutex<Option<Arc<Semaphore>>>,
    large_answer_turn: OnceLock<OwnedSemaphorePermit>,
}

#[derive(Clone, Copy)]
struct Waits {
    parts: usize,
    since: Instant,
    what: &'static str,
}

/// One part's wait, which ends when this is dropped.
pub struct Waiting<'a>(&'a Standing);

/// Runs a query, unless it is refused in time. If its answer finds no room when that time has passed, it starts again
/// with a turn for large answers. It cannot wait where it is, since it holds what the others need to finish.
pub async fn in_time<T, F: Future<Output = Result<T>>>(query: impl Fn() -> F) -> Result<T> {
    let standing = Standing::new();
    let attempts = async {
        loop {
            let outcome = query().await;
            let needed = standing.crowded_out.lock().take();
            let Some(turn) = needed.filter(|_| outcome.is_err() && !may_be_refused(standing.began)) else {
                return outcome;
            };
            if !standing.has_large_answer_turn() {
                let _waiting = standing.wait("large answers");
                let turn = turn.acquire_owned().await.expect("it is never closed");
                standing.large_answer_turn.get_or_init(|| turn);
            }
        }
    };
    tokio::select! {
        biased;
        refusal = standing.judge() => Err(refusal),
        outcome = STANDING.scope(standing.clone(), attempts) => outcome,
    }
}

impl Standing {
    fn new() -> Arc<Self> {
        let (caller, began) = Caller::asking();
        Arc::new(Standing {
            caller,
            began,
            lane: OnceLock::new(),
            admitted: SetOnce::new(),
            waits: watch::Sender::new(None),
            link: OnceLock::new(),
            crowded_out: Mutex::default(),
            large_answer_turn: OnceLock::new(),
        })
    }

    /// That of this task's query, which may come to need a place in `lane`.
    pub fn current_in(lane: &Arc<Lane>) -> Arc<Self> {
        let standing = STANDING.try_get().unwrap_or_else(|_| Standing::new());
        standing.lane.get_or_init(|| lane.clone());
        standing
    }

    pub fn share_link(&self, turns: &LinkTurns) {
        self.link.get_or_init(|| turns.join(self.caller));
    }

    /// To be called before a scan reads this many more bytes.
    pub fn use_link(&self, bytes: usize) -> Result<()> {
        self.unless_link_refuses(|link| link.may_read(bytes))
    }

    fn unless_link_refuses(&self, allows: impl FnOnce(&LinkUse) -> bool) -> Result<()> {
        match self.link.get().is_none_or(allows) || !may_be_refused(self.began) {
            true => Ok(()),
            false => Err(no_room(LINK)),
        }
    }

    pub fn never_refuse(&self) {
        let _set_before = self.admitted.set(());
    }

    pub fn wait(&self, what: &'static str) -> Waiting<'_> {
        self.waits.send_modify(|waits| {
            waits.get_or_insert(Waits { parts: 0, since: Instant::now(), what }).parts += 1;
        });
        Waiting(self)
    }

    /// With it, an answer has memory of its own.
    pub fn has_large_answer_turn(&self) -> bool {
        self.large_answer_turn.get().is_some()
    }

    /// The error with which to end this attempt.
    pub fn crowded_out(&self, turn: &Arc<Semaphore>) -> Error {
        *self.crowded_out.lock() = Some(turn.clone());
        no_room("large answers")
    }

    /// Ends only with a refusal.
    async fn judge(&self) -> Error {
        sleep_until(self.began + PATIENCE).await;
        match self.verdict() {
            Err(refusal) => return refusal,
            Ok(Some(_counted)) => _ = self.admitted.wait().await,
            Ok(None) => {}
        }
        let mut waits = self.waits.subscribe();
        loop {
            _ = waits.wait_for(Option::is_some).await;
            tokio::select! {
                biased;
                _ = waits.wait_for(Option::is_none) => {}
                () = self.count_as_late() => {}
            }
        }
    }

    /// Gives its place among the late ones, if it counts as one from now on.
    fn verdict(&self) -> Result<Option<Place>> {
        self.unless_link_refuses(LinkUse::may_go_on)?;
        let Some(lane) = self.lane.get().filter(|_| !self.admitted.initialized()) else { return Ok(None) };
        let lacks =
            self.waits.borrow().filter(|waits| waits.since.elapsed() >= LEAST_WAIT).map(|waits| waits.what);
        let refusal = || no_room(lacks.unwrap_or(lane.work));
        if lacks.is_some() && may_be_refused(self.began) {
            return Err(refusal());
        }
        // A node that is too busy to judge in time may refuse late here, since the queue would otherwise have no end.
        let counted = lane.late.try_take(self.caller).ok_or_else(refusal)?;
        Ok((lacks.is_some() || lane.is_full()).then_some(counted))
    }

    async fn count_as_late(&self) {
        sleep(LEAST_WAIT).await;
        let _counted = self.lane.get().expect("only a query in a lane waits").late.take(self.caller).await;
        pending().await
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waits.send_modify(|waits| {
            *waits =
                waits.filter(|waits| waits.parts > 1).map(|waits| Waits { parts: waits.parts - 1, ..waits });
        });
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_finds_no_room_is_refused_in_time_or_made_again_in_its_turn() {
    let (lane, turn) = (Lane::new("scans", 1 << 30, 16), Arc::new(Semaphore::new(1)));
    let ask = async |seconds| {
        let query = || async {
            let admission = lane.admission();
            admission.hold(usize::MAX).await;
            sleep(Duration::from_secs(seconds)).await;
            let standing = &admission.standing;
            if standing.has_large_answer_turn() { Ok(()) } else { Err(standing.crowded_out(&turn)) }
        };
        let began = Instant::now();
        (in_time(query).await.is_ok(), began.elapsed().as_secs())
    };
    assert_eq!(tokio::join!(biased; ask(1), ask(3), ask(4)), ((false, 1), (true, 6), (true, 10)));
}
