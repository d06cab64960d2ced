//! When a log's next slot begins. Does no I/O.
//!
//! A slot costs the same however little it holds, so a busy log waits for the commit interval between two. That
//! gains nothing where each writer waits for its last batch, so a log whose waits gather nothing stops waiting.
//! The time that batches have waited for their parents counts towards the interval, for up to half of it.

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
    last_began: Instant,
    typical_write: Duration,
    /// Of the last entries, for their parents.
    typical_wait: Duration,
    fruitless_waits: u32,
    slots_without_wait: u32,
}

impl Pace {
    pub fn new(interval: Duration) -> Self {
        let fruitless_waits = *FRUITLESS_WAITS.start();
        let (last_began, slots_without_wait) = (Instant::now(), slots_without_wait(fruitless_waits));
        Pace {
            interval,
            last_began,
            typical_write: FAST_WRITE,
            typical_wait: Duration::ZERO,
            fruitless_waits,
            slots_without_wait,
        }
    }

    /// When any slot may begin.
    pub fn earliest(&self) -> Instant {
        self.last_began + LEAST_INTERVAL
    }

    /// When a slot that is not full may begin.
    pub fn due(&self) -> Instant {
        let waits = self.slots_without_wait == 0 && self.typical_write > FAST_WRITE;
        self.last_began + if waits { self.interval() } else { Duration::ZERO }
    }

    /// Notes an entry that has `waited` so long for its parents.
    pub fn note_entry(&mut self, waited: Duration) {
        self.typical_wait = (63 * self.typical_wait + waited.min(self.interval)) / 64;
    }

    /// Notes a wait that lasted until it was due, and when an entry last joined others in its slot.
    pub fn note_wait(&mut self, last_joined: Option<Instant>) {
        // What comes earlier may be the answer to the last slot's acknowledgements.
        let has_gathered = last_joined.is_some_and(|at| at > self.last_began + self.interval() / 2);
        self.fruitless_waits =
            if has_gathered { 0 } else { (self.fruitless_waits + 1).min(*FRUITLESS_WAITS.end()) };
        // The slot that has waited counts too.
        self.slots_without_wait = slots_without_wait(self.fruitless_waits) + 1;
    }

    /// Notes a slot that has just been written.
    pub fn note_slot(&mut self, began: Instant) {
        self.last_began = began;
        self.typical_write = (7 * self.typical_write + began.elapsed().min(4 * FAST_WRITE)) / 8;
        self.slots_without_wait = self.slots_without_wait.saturating_sub(1);
    }

    fn interval(&self) -> Duration {
        self.interval - self.typical_wait.min(self.interval / 2)
    }
}

fn slots_without_wait(fruitless_waits: u32) -> u32 {
    (1u32 << fruitless_waits).saturating_sub(2)
}
