//! Finds out whether a body arrives slowly for its link, or only for its connection.
//!
//! A copy cures a slow connection, and on a slow link only takes the link from the others. So the copy of a read whose
//! body is arriving is on **trial**, and is dropped unless it soon proves much faster. A node has one trial at a time,
//! and each that succeeds earns a few more beside it.

use std::time::Duration;

use futures::future::AbortHandle;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::arrival::Arrival;

/// Besides twice the time that the first reply took to begin.
const TRIAL_TIME: Duration = Duration::from_millis(500);
/// A copy must move this many times as much as the first attempt...
const FASTER: usize = 4;
/// ...and this much more, which any new connection may get at once.
const FIRST_ROUND_BYTES: usize = 16 << 10;
const EARNED_BY_SUCCESS: usize = 4;
const MOST_EARNED: usize = 64;

#[derive(Default)]
pub struct Trials(Mutex<State>);

#[derive(Default)]
struct State {
    running: usize,
    earned: usize,
}

pub struct Trial<'a> {
    trials: &'a Trials,
    pub ends: Instant,
    copy: AbortHandle,
    arrival: Arrival,
    /// What the first attempt had moved when this began.
    head_start: usize,
}

impl Trials {
    /// Calls `send` if there is a turn. That may decline, or sends a copy which reports to the given arrival.
    pub fn begin(
        &self,
        first: &Arrival,
        send: impl FnOnce(&Arrival) -> Option<AbortHandle>,
    ) -> Option<Trial<'_>> {
        let (state, arrival) = (&mut *self.0.lock(), first.beside());
        let is_free = state.running == 0 && first.rests_until < Some(Instant::now());
        let earned = state.earned.checked_sub((!is_free).into())?;
        let copy = send(&arrival)?;
        *state = State { running: state.running + 1, earned };
        let ends = Instant::now() + TRIAL_TIME + 2 * first.asked.elapsed().saturating_sub(first.time());
        Some(Trial { trials: self, ends, copy, arrival, head_start: first.bytes() })
    }
}

impl Trial<'_> {
    /// A copy that is much faster goes on, and is the `first` from now on.
    pub fn judge(self, first: &mut Arrival) {
        if self.arrival.bytes() > FASTER * (first.bytes() - self.head_start) + FIRST_ROUND_BYTES {
            self.earn();
            *first = self.arrival.clone();
        } else {
            self.copy.abort();
            first.rests_until = Some(Instant::now() + first.time());
        }
    }

    /// The read was answered during the trial.
    pub fn end_early(self, first: &Arrival) {
        if self.arrival.bytes() > first.bytes() {
            self.earn();
        }
    }

    fn earn(&self) {
        let state = &mut *self.trials.0.lock();
        state.earned = MOST_EARNED.min(state.earned + EARNED_BY_SUCCESS);
    }
}

impl Drop for Trial<'_> {
    fn drop(&mut self) {
        self.trials.0.lock().running -= 1;
    }
}
