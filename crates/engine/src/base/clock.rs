//! The time by the object store's clock, so that no figure compares the clocks of two machines.

use parking_lot::Mutex;
use tokio::time::Instant;

/// S3 gives an object's time in whole seconds.
const STAMP_PRECISION_MS: u64 = 1000;

/// Runs on the monotonic clock, from a moment whose time is known.
pub struct Clock(Mutex<(Instant, u64)>);

impl Clock {
    pub fn new(guess_ms: u64) -> Self {
        Clock(Mutex::new((Instant::now(), guess_ms)))
    }

    pub fn unix_ms(&self) -> u64 {
        let (moment, ms) = *self.0.lock();
        ms + moment.elapsed().as_millis() as u64
    }

    /// Moves as little as it must to agree with the store's stamp on an object written after `since`.
    pub fn agree_with(&self, stamp_ms: u64, since: Instant) {
        let latest = stamp_ms + STAMP_PRECISION_MS + since.elapsed().as_millis() as u64;
        let now = self.unix_ms().clamp(stamp_ms, latest);
        *self.0.lock() = (Instant::now(), now);
    }
}
