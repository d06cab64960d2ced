//! When a slow request is raced against a copy, and how many bytes such copies may take.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Keeps a fast store from being asked twice for every hiccup, and a slow one from never being.
pub const DELAYS: std::ops::Range<Duration> = Duration::from_millis(20)..Duration::from_secs(1);
/// For the slowest tenth, until the store has been timed. It is half of this for larger shares.
const FIRST_DELAY: Duration = Duration::from_millis(80);
/// A request costs about as much as this many bytes, however small it is.
const LEAST_BYTES: usize = 32 << 10;
/// What a calm spell saves up: about a hundred small copies.
const MOST_CREDIT: f64 = 3e6;
/// So that a request whose connection is dead gets its copy in the end.
const CREDIT_A_SECOND: f64 = 250e3;

tokio::task_local! {
    pub static IS_COPY: bool;
    pub static HAS_LOST: ();
}

/// Whether another attempt has already answered the request that this task is making.
pub fn has_lost_its_race() -> bool {
    HAS_LOST.try_get().is_ok()
}

/// Tells a store's client that the request which it is sending need not be sent.
pub fn is_copy_of_slow_request() -> bool {
    IS_COPY.try_get().unwrap_or(false)
}

pub struct Copies {
    /// Of the requests, this share is slow enough for a copy. Copies get half as much again of the bytes.
    share: f64,
    least_delay: Duration,
    state: Mutex<State>,
}

struct State {
    delay: Duration,
    /// In bytes. A copy is sent while there is any, so one large copy leaves a debt.
    credit: f64,
    credited: Instant,
}

impl Copies {
    pub fn new(share: f64, least_delay: Duration) -> Self {
        let delay = least_delay.max(FIRST_DELAY.mul_f64(0.1 / share.clamp(0.1, 0.2)));
        let state = State { delay, credit: MOST_CREDIT, credited: Instant::now() };
        Copies { share, least_delay, state: Mutex::new(state) }
    }

    /// How long a small request may take before it is slow.
    pub fn delay(&self) -> Duration {
        self.state.lock().delay
    }

    /// Nudges the delay so that the same share stays slow, whatever the store's speed.
    pub fn note_request(&self, bytes: usize, was_slow: bool) {
        let (mut state, step) = (self.state.lock(), f64::from(u8::from(was_slow)) - self.share);
        state.delay = state.delay.mul_f64(1.0 + 0.03 * step).clamp(self.least_delay, DELAYS.end);
        state.credit = MOST_CREDIT.min(state.credit + 1.5 * self.share * bytes.max(LEAST_BYTES) as f64);
    }

    pub fn try_spend(&self, bytes: usize) -> bool {
        let mut state = self.state.lock();
        let waited = std::mem::replace(&mut state.credited, Instant::now()).elapsed();
        state.credit = MOST_CREDIT.min(state.credit + CREDIT_A_SECOND * waited.as_secs_f64());
        // guard copies-budget: `state.credit > 0.0` -> `true`
        let has_credit = state.credit > 0.0;
        if has_credit {
            state.credit -= bytes.max(LEAST_BYTES) as f64;
        }
        has_credit
    }
}
