//! The progress report. When one of this node's requests to the store stalls, it repeats the like as a **probe** until
//! one passes. The coordinator has its peers try the same, and its detector compares them.

use std::sync::Arc;
use std::time::Duration;

use rootline_protocol::Role;
use tokio::time::{Instant, sleep, sleep_until};

use super::Membership;
use crate::cluster::detector::{STUCK_AFTER, peers};
use crate::cluster::messages::Progress;
use crate::cluster::timing::{HEARTBEAT, PROMPT, SLOW_WINDOW};
use crate::store::{Exchange, PROBE_TIME, Stall, Store};

/// A node that gets so many answers a second is only busy. Its probes are late for its own queues.
const BUSY_ANSWERS: f64 = 500.0;
/// A larger request is repeated at this size first, which passes in time on a busy owner's share of a sound link.
const FIRST_PROBE_BYTES: usize = 256 << 10;
const MOST_GROWTH: f64 = 8.0;

#[derive(Clone, Copy, Default)]
pub struct Probing {
    /// What it repeats, and whether for its own sake.
    task: Option<(Stall, bool)>,
    waiting_since: Option<Instant>,
    /// The store's count at that time.
    answers_before: usize,
    /// When the last one that passed began, and what its upload took.
    passed: Option<(Instant, Duration)>,
    failed: Option<Instant>,
}

impl Probing {
    pub fn report(&self, store: &Store) -> Option<Progress> {
        let (stall, is_own) = self.task?;
        // After an outage, the first to find the store back is no better than the others.
        let is_steady = self.failed.is_none_or(|failed| failed.elapsed() > 2 * SLOW_WINDOW);
        let passed = self.passed.filter(|_| is_steady).map(|(began, took)| (began.elapsed(), took));
        // An owner that has committed during the wait is no worse for running out of appends.
        // guard idle-owners-stay: `store.has_committed_all()` -> `$ && false`
        let idle_since = self.waiting_since.filter(|_| store.has_committed_all());
        let counts = |commit: Instant| {
            commit.elapsed() < STUCK_AFTER || idle_since.is_some_and(|since| commit > since)
        };
        let answers = store.answers() - self.answers_before;
        // guard busy-owners-stay: `BUSY_ANSWERS` -> `1e9 * $`
        let is_busy = answers as f64 > BUSY_ANSWERS * self.wait().as_secs_f64();
        Some(Progress {
            stall,
            is_own,
            wait: self.wait(),
            passed,
            uploads: store.uploads_in_flight(),
            commits: store.last_commit().is_some_and(counts),
            gets_on: store.last_prompt_commit().is_some_and(counts) || is_busy,
        })
    }

    /// For long enough that the commands which have failed with it are forgotten.
    pub fn has_lately_failed(&self) -> bool {
        self.failed.is_some_and(|failed| failed.elapsed() < 3 * SLOW_WINDOW)
    }

    pub fn wait(&self) -> Duration {
        self.waiting_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// While no commit ends, probes grow towards the stalled request's size, as far as the last has shown room on the link.
    fn most_bytes(&self, store: &Store) -> usize {
        // guard probes-grow: `> PROMPT + PROBE_TIME` -> `$ && false`
        let stands_still = store.last_commit().is_none_or(|at| at.elapsed() > PROMPT + PROBE_TIME);
        let last = self.task.filter(|_| stands_still).map_or(0, |(last, _)| last.exchange.bytes);
        let growth = self.passed.map_or(1.0, |(_, took)| (PROBE_TIME / 2).div_duration_f64(took));
        (last << (growth.clamp(1.0, MOST_GROWTH) as usize).ilog2()).max(FIRST_PROBE_BYTES)
    }

    /// One that has grown accuses no node whose commits have resumed.
    fn shrink_to(&mut self, most_bytes: usize) {
        if let Some((Stall { exchange, .. }, true)) = &mut self.task {
            exchange.bytes = exchange.bytes.min(most_bytes);
        }
    }

    /// A failed probe is repeated for as long as there is any cause for one, or the node is suspended.
    fn begin(&mut self, stalled: Option<Stall>, wanted: Option<Stall>, is_serving: bool) -> Option<Stall> {
        let failing = self.waiting_since.and(self.task).map(|(stall, _)| stall);
        let own = stalled.or(failing.filter(|_| !is_serving));
        let next = wanted.or(own).map(|stall| failing.unwrap_or(stall));
        self.passed.take_if(|_| next != self.task.map(|(stall, _)| stall));
        self.task = next.map(|stall| (stall, own.is_some()));
        self.waiting_since = next.map(|_| self.waiting_since.unwrap_or_else(Instant::now));
        next
    }

    /// Returns the time until the next may begin. A node that is stuck and keeps its work is no worse than its peers,
    /// and more probes would only add load.
    fn end(&mut self, began: Instant, took: Option<Duration>, is_serving: bool) -> Duration {
        match took {
            Some(took) => (self.passed, self.waiting_since) = (Some((began, took)), None),
            None => self.failed = Some(Instant::now()),
        }
        if is_serving && self.wait() > STUCK_AFTER { SLOW_WINDOW + PROBE_TIME } else { PROBE_TIME }
    }
}

impl Membership {
    pub(super) async fn keep_probing_store(self: Arc<Self>) {
        loop {
            let (began, is_serving) = (Instant::now(), self.roster().serves(self.me.id));
            let next = {
                let state = &mut *self.state.lock();
                // Unless partitions could move to a peer, a large probe would only take the link.
                let can_move =
                    self.me.role == Role::Ingest && peers(&state.stored, &self.me).next().is_some();
                let least = |stall| Stall { exchange: Exchange::default(), ..stall };
                let most_bytes = state.probing.most_bytes(&self.store);
                state.probing.shrink_to(most_bytes);
                let stall = self.store.take_stall(most_bytes);
                let stall = stall.map(|stall| if can_move { stall } else { least(stall) });
                if state.probing.waiting_since.is_none() {
                    state.probing.answers_before = self.store.answers();
                }
                state.probing.begin(stall, state.wanted_probe.take(), is_serving)
            };
            let Some(stall) = next else {
                sleep(HEARTBEAT / 2).await;
                continue;
            };
            let took = self.store.probe(stall).await;
            let pause = self.state.lock().probing.end(began, took, is_serving);
            sleep_until(began + pause).await;
        }
    }
}
