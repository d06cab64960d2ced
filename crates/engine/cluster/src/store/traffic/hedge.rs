//! When a slow request gets a **hedge**, which is a second attempt beside the first. No I/O.
//!
//! A request is hedged once it has taken longer than all but a share of its lane's, and than twice what its link
//! explains. Further hedges follow at doubling intervals. Hedges have a budget of bytes, so a store that is slow for all
//! gets few.

use std::time::Duration;

use tokio::time::Instant;

use crate::base::limits::{PROMPT, STORE_DEADLINE, percent};

/// Keeps a fast store from being asked twice for every hiccup, and a slow one from never being.
pub const DELAYS: std::ops::Range<Duration> = Duration::from_millis(20)..percent(PROMPT, 200);
/// For the slowest tenth, until the store has been timed. Larger shares start at the least delay, since a new
/// query node's first reads hold up all its paths.
const FIRST_DELAY: Duration = Duration::from_millis(80);
/// However slow its link is, an attempt may be lost.
const LONGEST_INTERVAL: Duration = percent(STORE_DEADLINE, 600);
/// A request costs about as much as this many bytes, however small it is.
const LEAST_BYTES: usize = 32 << 10;
/// What a calm spell saves up: about a hundred small hedges.
const MOST_CREDIT: f64 = 3e6;
/// So that a request whose connection is dead gets its hedge in the end.
const CREDIT_A_SECOND: f64 = 250e3;

/// One lane's.
pub struct Hedging {
    /// Of the requests, this share is slow enough. Hedges get half as much again of the bytes.
    share: f64,
    least_delay: Duration,
    /// How long a small request may take before it is slow.
    pub delay: Duration,
    /// In bytes. A hedge is sent while there is any, so a large one leaves a debt.
    credit: f64,
    credited: Instant,
}

/// One request's.
pub struct Schedule {
    pub last: Instant,
    pub has_hedged: bool,
    interval: Duration,
    next_interval: Duration,
    longest_interval: Duration,
}

impl Hedging {
    pub fn new(share: f64, least_delay: Duration) -> Self {
        let delay = if share > 0.1 { least_delay } else { least_delay.max(FIRST_DELAY) };
        Hedging { share, least_delay, delay, credit: MOST_CREDIT, credited: Instant::now() }
    }

    /// Nudges the delay so that the same share stays slow, whatever the store's speed.
    pub fn note_request(&mut self, bytes: usize, was_slow: bool) {
        let step = f64::from(u8::from(was_slow)) - self.share;
        self.delay = self.delay.mul_f64(1.0 + 0.03 * step).clamp(self.least_delay, DELAYS.end);
        self.credit = MOST_CREDIT.min(self.credit + 1.5 * self.share * bytes.max(LEAST_BYTES) as f64);
    }

    pub fn try_spend(&mut self, bytes: usize) -> bool {
        let waited = std::mem::replace(&mut self.credited, Instant::now()).elapsed();
        self.credit = MOST_CREDIT.min(self.credit + CREDIT_A_SECOND * waited.as_secs_f64());
        // guard copies-budget (units): `self.credit > 0.0` -> `true`
        let has_credit = self.credit > 0.0;
        if has_credit {
            self.credit -= bytes.max(LEAST_BYTES) as f64;
        }
        has_credit
    }
}

impl Schedule {
    pub fn new(interval: Duration, longest_interval: Duration) -> Self {
        Schedule {
            last: Instant::now(),
            has_hedged: false,
            interval,
            next_interval: interval,
            longest_interval,
        }
    }

    /// Where an attempt is known to need the `explained` time.
    pub fn due(&self, explained: Duration) -> Instant {
        self.last + self.interval.max(explained.min(LONGEST_INTERVAL))
    }

    pub fn note_hedge(&mut self) {
        (self.last, self.has_hedged, self.interval) = (Instant::now(), true, self.next_interval);
        self.next_interval = self.longest_interval.min(2 * self.interval);
    }
}
