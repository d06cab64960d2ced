//! Deadlines that do not count the time for which the machine keeps the run's threads waiting for a CPU.
//!
//! A node that is stuck sleeps, or spins on a core of its own. Neither is such a wait, so its deadline still passes.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// However busy the machine is, a deadline passes after so many times its length.
const MOST_STRETCH: u32 = 10;

#[derive(Default)]
pub struct Deadlines(Mutex<Waits>);

#[derive(Default)]
struct Waits {
    of_threads: HashMap<PathBuf, Duration>,
    /// The sum, over all looks, of the longest wait of any thread since the look before.
    total: Duration,
}

impl Deadlines {
    pub fn note_waits_of(&self, pids: impl Iterator<Item = u32>) {
        let threads = pids.flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task"))).flatten().flatten();
        let wait = |thread: fs::DirEntry| {
            let line = fs::read_to_string(thread.path().join("schedstat")).ok()?;
            Some((thread.path(), Duration::from_nanos(line.split(' ').nth(1)?.parse().ok()?)))
        };
        self.note(threads.filter_map(wait).collect());
    }

    fn note(&self, of_threads: HashMap<PathBuf, Duration>) {
        let mut waits = self.0.lock();
        let new =
            of_threads.iter().filter_map(|(thread, wait)| wait.checked_sub(*waits.of_threads.get(thread)?));
        *waits = Waits { total: waits.total + new.max().unwrap_or_default(), of_threads };
    }

    pub async fn sleep(&self, time: Duration) {
        let (began, before) = (Instant::now(), self.0.lock().total);
        let left =
            || (time + self.0.lock().total - before).min(MOST_STRETCH * time).checked_sub(began.elapsed());
        while let Some(left) = left().filter(|left| !left.is_zero()) {
            sleep(left).await;
        }
    }

    pub async fn timeout<T>(&self, time: Duration, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            value = work => Some(value),
            () = self.sleep(time) => None,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_longest_wait_for_a_cpu_stretches_a_deadline_and_not_for_ever() {
    for (waits, due) in [([0, 0], 10), ([3, 4], 14), ([0, 500], 100)] {
        let (deadlines, began) = (Deadlines::default(), Instant::now());
        let note = |waits: [u64; 2]| {
            deadlines
                .note(["a".into(), "b".into()].into_iter().zip(waits.map(Duration::from_secs)).collect());
        };
        note([0, 0]);
        tokio::join!(biased; deadlines.sleep(Duration::from_secs(10)), async { note(waits) });
        assert_eq!(began.elapsed().as_secs(), due);
    }
}
