//! When a log's next slot is cut. Does no I/O.
//!
//! A slot costs the same however little it holds, so a busy log waits for the commit interval between two. That
//! gains nothing where each writer waits for its last batch, so a log whose waits gather nothing stops waiting.

use std::time::Duration;

use tokio::time::Instant;

/// Bounds the number of slots on a fast store.
const LEAST_INTERVAL: Duration = Duration::from_millis(4);
/// A store that writes faster than this is a local one, or was chosen for its speed.
const FAST_WRITE: Duration = Duration::from_millis(15);
/// After n waits in a row that gathered nothing, 2^n - 2 slots do not wait. A new log starts with a few.
const FRUITLESS_WAITS: std::ops::RangeInclusive<u32> = 4..=6;

pub struct Pace {
    interval: Duration,
    last_cut: Option<Instant>,
    typical_write: Duration,
    fruitless_waits: u32,
    slots_without_wait: u32,
}

/// What the next slot would hold.
#[derive(Clone, Copy)]
pub struct Waiting {
    /// It is full, or opens an epoch.
    pub is_urgent: bool,
    /// When an entry last joined others in it.
    pub last_joined: Option<Instant>,
}

impl Pace {
    pub fn new(interval: Duration) -> Self {
        let fruitless_waits = *FRUITLESS_WAITS.start();
        let slots_without_wait = slots_without_wait(fruitless_waits);
        Pace { interval, last_cut: None, typical_write: FAST_WRITE, fruitless_waits, slots_without_wait }
    }

    /// A log `is_idle` if all its slots are acknowledged.
    pub fn due(&self, waiting: Waiting, is_idle: bool) -> Instant {
        let waits = !waiting.is_urgent
            && (!is_idle || self.slots_without_wait == 0 && self.typical_write > FAST_WRITE);
        let interval = if waits { self.interval.max(LEAST_INTERVAL) } else { LEAST_INTERVAL };
        self.last_cut.map_or_else(Instant::now, |cut| cut + interval)
    }

    /// Notes a slot that is cut now, and returns the time since the last.
    pub fn note_cut(&mut self, waiting: Waiting) -> Duration {
        let Some(last) = self.last_cut.replace(Instant::now()) else { return Duration::MAX };
        // What comes earlier may be the answer to the last slot's acknowledgements.
        if waiting.last_joined.is_some_and(|at| at > last + self.interval * 3 / 4)
            && last.elapsed() < 2 * self.interval
        {
            (self.fruitless_waits, self.slots_without_wait) = (0, 0);
        } else if self.slots_without_wait > 0 {
            self.slots_without_wait -= 1;
        } else if !waiting.is_urgent {
            self.fruitless_waits = (self.fruitless_waits + 1).min(*FRUITLESS_WAITS.end());
            self.slots_without_wait = slots_without_wait(self.fruitless_waits);
        }
        last.elapsed()
    }

    pub fn note_write(&mut self, took: Duration) {
        self.typical_write = (7 * self.typical_write + took.min(4 * FAST_WRITE)) / 8;
    }
}

fn slots_without_wait(fruitless_waits: u32) -> u32 {
    (1u32 << fruitless_waits).saturating_sub(2)
}
