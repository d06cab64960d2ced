//! When a log's next slot is cut. Does no I/O.
//!
//! A slot costs the same however little it holds, so a light log waits for the commit interval between two, and a busy one for
//! a part of it. That gains nothing where each writer waits for its last batch, so a log whose waits gather nothing stops waiting.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::Instant;

/// Bounds the number of slots on a fast store.
const LEAST_INTERVAL: Duration = Duration::from_millis(4);
/// A busy log cuts so many slots in one commit interval, and an awaited one so many.
const BUSY_SLOTS: u32 = 3;
const AWAITED_SLOTS: u32 = 5;
/// A store that writes faster than this is a local one, or was chosen for its speed.
const FAST_WRITE: Duration = Duration::from_millis(15);
/// After n waits in a row that gathered nothing, 2^n - 2 slots do not wait. A new log starts with a few.
const FRUITLESS_WAITS: RangeInclusive<u32> = 4..=6;
/// Unacknowledged slots. Beyond the least, twice as many are sent as were acknowledged `LATELY`. So a slow store gets more side by
/// side, and a narrow link no more than it carries in a few seconds.
const WINDOW: RangeInclusive<usize> = 4..=64;
const LATELY: Duration = Duration::from_secs(2);
/// After this long without an acknowledgement the link may have narrowed, and the window begins anew.
const STALL: Duration = Duration::from_secs(1);

pub struct Pace {
    interval: Duration,
    last_cut: Option<Instant>,
    /// When each unacknowledged slot was cut.
    in_flight: VecDeque<Instant>,
    /// When the last few were acknowledged.
    acknowledged: VecDeque<Instant>,
    typical_commit: Duration,
    fruitless_waits: u32,
    slots_without_wait: u32,
}

/// What the next slot would hold.
#[derive(Clone, Copy)]
pub struct Waiting {
    pub load: Load,
    /// When an entry last joined others in it.
    pub last_joined: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Load {
    Light,
    /// It is worth its requests.
    Busy,
    /// Its writers cannot go on until it is acknowledged.
    Awaited,
    /// It is full, or begins an epoch.
    Urgent,
}

impl Pace {
    pub fn new(interval: Duration) -> Self {
        let fruitless_waits = *FRUITLESS_WAITS.start();
        Pace {
            interval,
            last_cut: None,
            in_flight: VecDeque::new(),
            acknowledged: VecDeque::new(),
            typical_commit: FAST_WRITE,
            fruitless_waits,
            slots_without_wait: slots_without_wait(fruitless_waits),
        }
    }

    /// `None` until another slot is acknowledged.
    pub fn due(&self, load: Load) -> Option<Instant> {
        let Some(last_cut) = self.last_cut else { return Some(Instant::now()) };
        let wait = match self.in_flight.front() {
            _ if load == Load::Urgent => Duration::ZERO,
            // A slow store gets fewer and larger slots.
            Some(&oldest) => self.interval_at(load).max((last_cut - oldest) / *WINDOW.start() as u32),
            None if self.slots_without_wait == 0 && self.typical_commit > FAST_WRITE => {
                self.interval_at(load)
            }
            None => Duration::ZERO,
        };
        let window = (WINDOW.start() + 2 * self.acknowledged.len()).min(*WINDOW.end());
        (self.in_flight.len() < window).then(|| last_cut + wait.max(LEAST_INTERVAL))
    }

    /// Notes a slot that is cut now, and returns the time since the last.
    pub fn note_cut(&mut self, Waiting { load, last_joined }: Waiting) -> Duration {
        self.in_flight.push_back(Instant::now());
        let has_stalled =
            self.in_flight.front().max(self.acknowledged.back()).is_some_and(|at| at.elapsed() > STALL);
        self.acknowledged.retain(|at| at.elapsed() < LATELY && !has_stalled);
        let Some(last) = self.last_cut.replace(Instant::now()) else { return Duration::MAX };
        // What comes earlier may be the answer to the last slot's acknowledgements.
        if last_joined.is_some_and(|at| at > last + self.interval_at(load) * 3 / 4)
            && last.elapsed() < 2 * self.interval
        {
            (self.fruitless_waits, self.slots_without_wait) = (0, 0);
        } else if self.slots_without_wait > 0 {
            self.slots_without_wait -= 1;
        } else if load != Load::Urgent {
            self.fruitless_waits = (self.fruitless_waits + 1).min(*FRUITLESS_WAITS.end());
            self.slots_without_wait = slots_without_wait(self.fruitless_waits);
        }
        last.elapsed()
    }

    pub fn note_acknowledgement(&mut self) {
        let took = self.in_flight.pop_front().expect("it was cut").elapsed();
        self.typical_commit = (7 * self.typical_commit + took.min(4 * FAST_WRITE)) / 8;
        self.acknowledged.push_back(Instant::now());
    }

    fn interval_at(&self, load: Load) -> Duration {
        match load {
            Load::Light => self.interval,
            Load::Awaited => self.interval / AWAITED_SLOTS,
            Load::Busy | Load::Urgent => self.interval / BUSY_SLOTS,
        }
    }
}

fn slots_without_wait(fruitless_waits: u32) -> u32 {
    (1u32 << fruitless_waits).saturating_sub(2)
}

#[tokio::test(start_paused = true)]
async fn the_slots_in_flight_are_bounded_and_few_until_some_are_acknowledged() {
    let fill = |pace: &mut Pace| {
        while pace.due(Load::Urgent).is_some() && pace.in_flight.len() < 1000 {
            pace.note_cut(Waiting { load: Load::Urgent, last_joined: None });
        }
        pace.in_flight.len()
    };
    let mut pace = Pace::new(Duration::from_millis(140));
    for window in [4, 12, 36, 64, 64] {
        assert_eq!(fill(&mut pace), window);
        (0..window).for_each(|_| pace.note_acknowledgement());
    }
    pace.note_cut(Waiting { load: Load::Urgent, last_joined: None });
    tokio::time::sleep(2 * STALL).await;
    assert_eq!(fill(&mut pace), 4);
}
