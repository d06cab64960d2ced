//! Whether a node merges a log, or leaves that to others for a while.

use std::time::Duration;

use tokio::time::Instant;

use crate::lsm::Storage;

/// An owner whose CPU is this busy rests, and so does any node whose merge took longer than the log took to fill.
const BUSY: f64 = 0.5;
/// A rest doubles with each slow merge in a row, since each such try holds the log up again.
const RESTS: std::ops::Range<Duration> = Duration::from_secs(30)..Duration::from_secs(480);

/// An owner that the compact nodes have left waiting does without them for this long.
const STANDS_IN_FOR: Duration = Duration::from_secs(120);

pub struct Stamina {
    stands_in_until: Instant,
    rests_until: Instant,
    next_rest: Duration,
    /// When it last read its CPU time.
    cpu: (Instant, Duration),
}

impl Stamina {
    pub fn new(storage: &Storage) -> Self {
        let now = Instant::now();
        Stamina {
            stands_in_until: now,
            rests_until: now,
            next_rest: RESTS.start,
            cpu: (now, storage.runtime.busy_time()),
        }
    }

    pub fn is_resting(&self) -> bool {
        Instant::now() < self.rests_until
    }

    pub fn stand_in(&mut self) {
        self.stands_in_until = Instant::now() + STANDS_IN_FOR;
    }

    pub fn stands_in(&self) -> bool {
        Instant::now() < self.stands_in_until
    }

    /// For an owner, whose appends need the CPU more.
    pub fn watch_cpu(&mut self, storage: &Storage) -> &Self {
        let (now, used) = (Instant::now(), storage.runtime.busy_time());
        if now - self.cpu.0 >= storage.settings.light_merge_interval / 2 {
            let (then, before) = std::mem::replace(&mut self.cpu, (now, used));
            if (used - before).div_duration_f64(now - then) > BUSY {
                self.rests_until = self.rests_until.max(now + RESTS.start);
            }
        }
        self
    }

    /// For a node that a job was taken from. The one that took it can work.
    pub fn step_back(&mut self) {
        self.stands_in_until = Instant::now();
        self.note_merge(true);
    }

    pub fn note_merge(&mut self, was_slow: bool) {
        if was_slow {
            self.rests_until = Instant::now() + self.next_rest;
        }
        self.next_rest = if was_slow { RESTS.end.min(2 * self.next_rest) } else { RESTS.start };
    }
}
