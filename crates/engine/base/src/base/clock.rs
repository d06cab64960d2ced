//! The cluster's time, by which `newest` in counts orders the commits of all partitions.
//!
//! A node that starts has a guess, from the store's stamp and the roster. Once a member has shared its time or stamped
//! a slot with it, it **keeps** it: the coordinator takes the latest time that any member keeps, and all follow the
//! coordinator. So the time never steps back. Where it is ahead of the store's, it runs a little slower. After a step
//! forward, acknowledgements wait until the other members have that time too.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// S3 gives an object's time in whole seconds.
const STAMP_PRECISION: Duration = Duration::from_secs(1);
/// For so long after the coordinator's word, the store's coarser one is not taken.
const FOLLOWS_FOR: Duration = Duration::from_secs(60);
/// A clock that is ahead loses this part of the time that passes, which is 0.2 ms between two heartbeats.
const SLOWING: u32 = 1000;
/// A member that is less far ahead of the coordinator has only missed some of that slowing.
const SLOWED_AT_MOST: Duration = Duration::from_millis(50);
/// A step reaches the coordinator with one heartbeat, and the other members with the next.
const STEP_SPREADS_IN: Duration = super::limits::HEARTBEAT.saturating_mul(3);
/// By how much two nodes of one cluster may disagree.
pub const MOST_SKEW: Duration = STAMP_PRECISION.saturating_add(STEP_SPREADS_IN);

/// Runs on the monotonic clock, from a moment whose time is known.
pub struct Clock(Mutex<Setting>);

struct Setting {
    moment: Instant,
    time: Duration,
    /// How far it is ahead of the store's.
    excess: Duration,
    standing: Standing,
    /// How much of a resumed time is mere caution: no store, roster or member has shown it.
    leap: Duration,
    followed: Option<Instant>,
    /// The steps forward that may still be spreading: until when, and their sizes.
    steps: VecDeque<(Instant, Duration)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Guessed,
    /// A guess that is no earlier than the time of the members, if any still live.
    Resumed,
    Kept,
}

impl Setting {
    fn now(&mut self) -> Duration {
        let passed = self.moment.elapsed();
        let lost = self.excess.min(passed / SLOWING);
        (self.moment, self.time, self.excess) =
            (self.moment + passed, self.time + passed - lost, self.excess - lost);
        while self.steps.pop_front_if(|(until, _)| *until <= self.moment).is_some() {}
        self.time
    }

    fn reach(&mut self, time: Duration) {
        let step = time.saturating_sub(self.now());
        self.leap = self.leap.min(self.time.saturating_sub(time));
        if !step.is_zero() {
            self.time = time;
            self.steps.push_back((self.moment + STEP_SPREADS_IN, step));
        }
    }

    fn unshared_leap(&self) -> Duration {
        if self.standing == Standing::Resumed { self.leap } else { Duration::ZERO }
    }

    fn keep(&mut self) -> Duration {
        let time = self.now();
        if std::mem::replace(&mut self.standing, Standing::Kept) == Standing::Resumed {
            self.steps.push_back((self.moment + STEP_SPREADS_IN, STEP_SPREADS_IN));
        }
        time
    }

    /// Another member has had `time` a moment ago.
    fn learn(&mut self, time: Duration) {
        if self.standing == Standing::Kept {
            return self.reach(time);
        }
        (self.moment, self.time, self.standing) = (Instant::now(), time, Standing::Kept);
    }
}

impl Clock {
    pub fn new(guess_ms: u64) -> Self {
        Clock(Mutex::new(Setting {
            moment: Instant::now(),
            time: Duration::from_millis(guess_ms),
            excess: Duration::ZERO,
            standing: Standing::Guessed,
            leap: Duration::ZERO,
            followed: None,
            steps: VecDeque::new(),
        }))
    }

    pub fn unix_ms(&self) -> u64 {
        self.0.lock().now().as_millis() as u64
    }

    /// A slot's time, and how long it takes at most until no member's is earlier.
    pub fn stamp(&self) -> (u64, Duration) {
        let mut setting = self.0.lock();
        let time = setting.keep();
        let spreading = setting.steps.back().map_or(Duration::ZERO, |&(until, _)| until - setting.moment);
        (time.as_millis() as u64, spreading.min(setting.steps.iter().map(|&(_, size)| size).sum()))
    }

    /// With the store's stamp on an object written after `since`.
    pub fn agree_with(&self, stamp_ms: u64, since: Instant) {
        let (mut setting, earliest) = (self.0.lock(), Duration::from_millis(stamp_ms));
        let (time, latest) = (setting.now(), earliest + STAMP_PRECISION + since.elapsed());
        if setting.standing == Standing::Guessed {
            // guard store-clock: drop
            setting.time = time.clamp(earliest, latest);
        } else if setting.followed.is_none_or(|followed| followed.elapsed() > FOLLOWS_FOR) {
            setting.reach(earliest);
            setting.excess = time.saturating_sub(latest);
        }
    }

    /// For a node that starts, in a cluster whose time may have come to `floor_ms`. Says how far that moves it.
    pub fn resume(&self, floor_ms: u64) -> Duration {
        let mut setting = self.0.lock();
        let step = Duration::from_millis(floor_ms).saturating_sub(setting.now());
        (setting.time, setting.standing, setting.leap) = (setting.time + step, Standing::Resumed, step);
        step
    }

    /// How long it takes to come to `floor_ms` without the leap.
    pub fn wait_for(&self, floor_ms: u64) -> Duration {
        let mut setting = self.0.lock();
        (Duration::from_millis(floor_ms) + setting.unshared_leap()).saturating_sub(setting.now())
    }

    /// For a node that will lead, and has waited for `floor_ms`. Else each quick restart would put the time further ahead.
    pub fn take_back_leap(&self, floor_ms: u64) {
        let mut setting = self.0.lock();
        setting.reach(Duration::from_millis(floor_ms));
        (setting.time, setting.leap) = (setting.time - setting.unshared_leap(), Duration::ZERO);
    }

    /// For a node that runs, and may have missed a step of the cluster's time, which has come to `floor_ms`.
    pub fn catch_up(&self, floor_ms: u64) {
        let mut setting = self.0.lock();
        if setting.standing != Standing::Guessed {
            setting.reach(Duration::from_millis(floor_ms));
        }
    }

    /// For a heartbeat: the time since 1970, unless it is only a guess.
    pub fn kept_time(&self) -> Option<Duration> {
        Some(self.0.lock()).filter(|setting| setting.standing == Standing::Kept).map(|mut kept| kept.now())
    }

    /// The coordinator's answer to a heartbeat that brought the time which its member keeps.
    pub fn lead(&self, kept: Option<Duration>) -> Duration {
        let mut setting = self.0.lock();
        let now = setting.now();
        if let Some(time) = kept.filter(|&time| setting.excess.is_zero() || time > now + SLOWED_AT_MOST) {
            setting.learn(time);
        }
        setting.keep()
    }

    /// The coordinator has read `time` after `since`. The quickest such exchange bounds how far the two are apart.
    pub fn follow(&self, time: Duration, since: Instant) {
        let mut setting = self.0.lock();
        setting.learn(time);
        let ahead = setting.time.saturating_sub(time + since.elapsed());
        if ahead <= SLOWED_AT_MOST {
            setting.time -= ahead;
        }
        (setting.excess, setting.followed) = (Duration::ZERO, Some(Instant::now()));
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
    async fn no_slow_heartbeat_stamp_or_new_coordinator_moves_a_kept_time() {
        let (coordinator, member) = (Clock::new(STORE_MS), Clock::new(STORE_MS + 900));
        member.follow(coordinator.lead(None), Instant::now());
        let (sent, time) = (Instant::now(), coordinator.lead(member.kept_time()));
        advance(Duration::from_secs(3)).await;
        member.follow(time, sent);
        member.agree_with(STORE_MS + 4000, Instant::now());
        assert_eq!(member.unix_ms(), coordinator.unix_ms());

        let successor = Clock::new(STORE_MS + 3500);
        member.follow(successor.lead(member.kept_time()), Instant::now());
        assert_eq!([member.unix_ms(), successor.unix_ms()], [coordinator.unix_ms(); 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn quick_restarts_neither_add_to_the_time_nor_set_it_back() {
        for store_behind_ms in [0, 900, 3_600_000] {
            let (began, mut written_ms) = (Instant::now(), STORE_MS);
            let true_ms = || STORE_MS + began.elapsed().as_millis() as u64;
            for _ in 0..10 {
                let (clock, floor_ms) = (Clock::new(true_ms() - store_behind_ms), written_ms + 1700);
                clock.resume(floor_ms);
                clock.catch_up(written_ms);
                advance(clock.wait_for(floor_ms)).await;
                clock.take_back_leap(floor_ms);
                written_ms = clock.unix_ms();
                assert_eq!([written_ms, true_ms()], [floor_ms; 2]);
            }
        }
    }

    fn beat(member: &Clock, coordinator: &Clock) {
        member.follow(coordinator.lead(member.kept_time()), Instant::now());
    }

    /// Each in turn stamps a slot and acknowledges it, while the others beat. Gives how long that took.
    async fn assert_in_order(clocks: &[&Clock], mut last: u64, rounds: usize) -> Duration {
        let (began, mut beaten) = (Instant::now(), Instant::now());
        for clock in clocks.iter().cycle().take(rounds * clocks.len()) {
            let (stamp, wait) = clock.stamp();
            assert!(stamp > last, "{} ms too early after {:?}", last - stamp, began.elapsed());
            last = stamp;
            for _ in 0..3 + wait.as_millis() {
                advance(Duration::from_millis(1)).await;
                if beaten.elapsed() >= Duration::from_millis(200) {
                    clocks[1..].iter().for_each(|member| beat(member, clocks[0]));
                    beaten = Instant::now();
                }
            }
        }
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn stamps_stay_in_order_when_the_stores_clock_steps_either_way() {
        for step_ms in [-86_400_000, -1100, 20, 1500, 86_400_000] {
            let (coordinator, member) = (Clock::new(STORE_MS), Clock::new(STORE_MS));
            beat(&member, &coordinator);
            let (last, _) = member.stamp();
            advance(Duration::from_millis(3)).await;
            coordinator.agree_with(STORE_MS.saturating_add_signed(step_ms), Instant::now());
            let took = assert_in_order(&[&coordinator, &member], last, 20_000).await;
            assert!(took < Duration::from_millis(121_500), "{took:?}");
            let error = coordinator.unix_ms() as i64 - (STORE_MS as i64 + took.as_millis() as i64 + step_ms);
            assert!((0..=1003).contains(&error) || step_ms < -1100, "{error} after {step_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stamps_stay_in_order_when_a_new_coordinator_hears_a_new_member_first() {
        for guess_ms in [STORE_MS - 900, STORE_MS + 900] {
            let [old, coordinator, new] = [STORE_MS, guess_ms, guess_ms].map(Clock::new);
            let (last, _) = old.stamp();
            advance(Duration::from_millis(3)).await;
            for clock in [&coordinator, &new] {
                clock.resume(STORE_MS + 100);
            }
            beat(&new, &coordinator);
            assert_in_order(&[&coordinator, &new, &old], last, 200).await;
        }
    }
}
