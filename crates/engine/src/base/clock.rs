//! The cluster's time. The store's stamps set it to within a second, and all members follow their coordinator's.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// S3 gives an object's time in whole seconds.
const STAMP_PRECISION: Duration = Duration::from_secs(1);
/// For so long after the coordinator's word, the store's coarser one is not taken.
const FOLLOWS_FOR: Duration = Duration::from_secs(60);

/// Runs on the monotonic clock, from a moment whose time is known.
pub struct Clock(Mutex<Setting>);

struct Setting {
    moment: Instant,
    time: Duration,
    /// Other members have this time too.
    is_shared: bool,
    followed: Option<Instant>,
}

impl Setting {
    /// Moves as little as it must to lie from `earliest` to `doubt` after that.
    fn correct(&mut self, earliest: Duration, doubt: Duration) {
        let now = Instant::now();
        self.time = (self.time + (now - self.moment)).clamp(earliest, earliest + doubt);
        self.moment = now;
    }

    fn time(&self) -> Duration {
        self.time + self.moment.elapsed()
    }
}

impl Clock {
    pub fn new(guess_ms: u64) -> Self {
        let time = Duration::from_millis(guess_ms);
        Clock(Mutex::new(Setting { moment: Instant::now(), time, is_shared: false, followed: None }))
    }

    pub fn unix_ms(&self) -> u64 {
        self.0.lock().time().as_millis() as u64
    }

    /// With the store's stamp on an object written after `since`.
    pub fn agree_with(&self, stamp_ms: u64, since: Instant) {
        let mut setting = self.0.lock();
        if setting.followed.is_none_or(|followed| followed.elapsed() > FOLLOWS_FOR) {
            setting.correct(Duration::from_millis(stamp_ms), STAMP_PRECISION + since.elapsed());
        }
    }

    /// For a heartbeat: the time since 1970, if other members have it too.
    pub fn shared_time(&self) -> Option<Duration> {
        Some(self.0.lock()).filter(|setting| setting.is_shared).map(|setting| setting.time())
    }

    /// The coordinator's answer to a heartbeat. One that has only just started first takes over the members' time.
    pub fn lead(&self, shared: Option<Duration>) -> Duration {
        let mut setting = self.0.lock();
        if let (false, Some(time)) = (std::mem::replace(&mut setting.is_shared, true), shared) {
            setting.correct(time, Duration::ZERO);
        }
        setting.time()
    }

    /// The coordinator has read `time` after `since`. The quickest such exchange bounds how far the two are apart.
    pub fn follow(&self, time: Duration, since: Instant) {
        let mut setting = self.0.lock();
        setting.correct(time, since.elapsed());
        (setting.is_shared, setting.followed) = (true, Some(Instant::now()));
    }
}

#[cfg(test)]
mod tests {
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

    #[tokio::test(start_paused = true)]
    async fn no_slow_heartbeat_stamp_or_new_coordinator_moves_a_shared_time() {
        let (coordinator, member) = (Clock::new(STORE_MS), Clock::new(STORE_MS + 900));
        member.follow(coordinator.lead(None), Instant::now());
        let (sent, time) = (Instant::now(), coordinator.lead(member.shared_time()));
        advance(Duration::from_secs(3)).await;
        member.follow(time, sent);
        member.agree_with(STORE_MS + 4000, Instant::now());
        assert_eq!(member.unix_ms(), coordinator.unix_ms());

        let successor = Clock::new(STORE_MS + 3500);
        member.follow(successor.lead(member.shared_time()), Instant::now());
        assert_eq!([member.unix_ms(), successor.unix_ms()], [coordinator.unix_ms(); 2]);
    }
}
