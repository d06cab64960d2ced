//! Tells an owner that is slow from one that was unlucky, by what most of its slots or appends have lately taken. No I/O.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;

use crate::base::limits::HEARTBEAT;

/// Fewer say too little.
const SAMPLES: RangeInclusive<usize> = 6..=12;
/// An owner that has been relieved gets its work back no sooner, and is then judged afresh.
const KEPT_FOR: Duration = HEARTBEAT.saturating_mul(100);

/// When each ended and what it took, the newest first.
#[derive(Default)]
pub struct UsualTime(VecDeque<(Instant, Duration)>);

impl UsualTime {
    /// Those that a stall has held up end together, and count once.
    pub fn note(&mut self, took: Duration) {
        if self.0.front().is_none_or(|(at, _)| at.elapsed() >= HEARTBEAT) {
            self.0.push_front((Instant::now(), took));
            self.0.truncate(*SAMPLES.end());
        }
    }

    /// What three in four have taken at least.
    pub fn usual(&self) -> Option<Duration> {
        let times = self.0.iter().filter(|(at, _)| at.elapsed() < KEPT_FOR).map(|&(_, took)| took).sorted();
        SAMPLES.contains(&times.len()).then(|| times.as_slice()[times.len() / 4])
    }
}

#[tokio::test(start_paused = true)]
async fn only_slowness_that_lasts_is_usual() {
    let (mut times, [fast, slow]) = (UsualTime::default(), [50, 900].map(Duration::from_millis));
    let mut after = async |bursts, slots, took| {
        for _ in 0..bursts {
            tokio::time::advance(2 * HEARTBEAT).await;
            (0..slots).for_each(|_| times.note(took));
        }
        times.usual()
    };
    assert_eq!(after(5, 1, fast).await, None);
    assert_eq!(after(1, 64, slow).await, Some(fast), "a stall");
    assert_eq!(after(6, 1, slow).await, Some(fast));
    assert_eq!(after(2, 1, slow).await, Some(slow));
    assert_eq!(after(50, 0, slow).await, None, "a rest");
}
