//! Predicts how long a path would take at one node, so that a slow node gets fewer. No I/O.
//!
//! A busy node shares its cores among its paths, so each takes about as many **turns** as there are paths in flight. The
//! prediction is that number times a turn's usual length. It rises as soon as paths pile up, before any has been late.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// With fewer in flight, a path's own size decides its time, and it gains more from the cache of its usual node.
const CROWD: u32 = 4;
/// Paths differ much, so a turn is the mean of about so many.
const SAMPLES: u32 = 32;
/// A node that has answered no path for so long is tried again.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// The guess for such a node.
const UNKNOWN_TURN: Duration = Duration::from_millis(400);
/// Another node must promise to be so many times as quick.
const LEAST_GAIN: f64 = 1.2;

#[derive(Default)]
pub(super) struct PathsInFlight(Mutex<State>);

#[derive(Default)]
struct State {
    count: u32,
    turn: Option<Turn>,
}

#[derive(Clone, Copy)]
struct Turn {
    mean: Duration,
    samples: u32,
    measured: Instant,
}

/// One path, which counts until this is dropped.
pub(super) struct Flight<'a> {
    paths: &'a PathsInFlight,
    began: Instant,
    turns: u32,
}

impl State {
    fn turn(&self) -> Option<Turn> {
        self.turn.filter(|turn| turn.measured.elapsed() < KEPT_FOR)
    }
}

impl PathsInFlight {
    pub fn begin(&self) -> Flight<'_> {
        let mut state = self.0.lock();
        state.count += 1;
        Flight { paths: self, began: Instant::now(), turns: state.count }
    }

    /// Of one more path.
    pub fn expected_time(&self) -> Duration {
        let state = self.0.lock();
        state.turn().map_or(UNKNOWN_TURN, |turn| turn.mean) * (state.count + 1)
    }

    pub fn should_yield_to(&self, other: &PathsInFlight) -> bool {
        let is_known_crowd = {
            let state = self.0.lock();
            state.count >= CROWD && state.turn().is_some()
        };
        is_known_crowd && other.expected_time().mul_f64(LEAST_GAIN) < self.expected_time()
    }
}

impl Flight<'_> {
    /// Refusals and failures are quick however slow the node is, so only answers are timed.
    pub fn note_answer(self) {
        let (mut state, new) = (self.paths.0.lock(), self.began.elapsed() / self.turns);
        let (mean, samples) = state.turn().map_or((new, 1), |old| (old.mean, SAMPLES.min(old.samples + 1)));
        let mean = (mean * (samples - 1) + new) / samples;
        state.turn = Some(Turn { mean, samples, measured: Instant::now() });
    }
}

impl Drop for Flight<'_> {
    fn drop(&mut self) {
        self.paths.0.lock().count -= 1;
    }
}
