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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::advance;

    use super::*;

    const STORE_MS: u64 = 1_800_000_000_000;

    #[tokio::test(start_paused = true)]
    async fn any_guess_ends_within_the_stamps_precision_and_the_requests_time() {
        for guess_ms in [0, STORE_MS - 1, STORE_MS + 3_600_000, u64::MAX / 2] {
            let (clock, began) = (Clock::new(guess_ms), Instant::now());
            advance(Duration::from_millis(300)).await;
            clock.agree_with(STORE_MS, began);
            let agreed = clock.unix_ms();
            assert!((STORE_MS..=STORE_MS + 1300).contains(&agreed), "{guess_ms} became {agreed}");
            advance(Duration::from_secs(3600)).await;
            assert_eq!(clock.unix_ms(), agreed + 3_600_000);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_guess_that_fits_the_stamp_keeps_its_milliseconds() {
        let clock = Clock::new(STORE_MS + 678);
        clock.agree_with(STORE_MS, Instant::now());
        assert_eq!(clock.unix_ms(), STORE_MS + 678);
    }
}
