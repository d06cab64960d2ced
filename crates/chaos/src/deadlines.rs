//! Deadlines that do not count the time for which other programs keep the run's threads waiting for a CPU.
//!
//! A node that is stuck sleeps, or spins on a core of its own. Neither is such a wait, so its deadline still passes.
//! Nor do nodes excuse themselves by filling all cores: a wait counts only by the others' share of the machine's work.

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
    /// How long each has run, and has waited.
    of_threads: HashMap<PathBuf, [Duration; 2]>,
    machine_busy: Duration,
    /// The sum, over all looks, of the others' share in the longest wait of any thread since the look before.
    total: Duration,
}

/// Of all cores together, with the time that a hypervisor has taken.
fn machine_busy() -> Option<Duration> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let ticks = Vec::from_iter(stat.split_whitespace().skip(1).map_while(|ticks| ticks.parse::<u64>().ok()));
    let [user, nice, system, _idle, _iowait, irq, softirq, steal, ..] = ticks[..] else { return None };
    Some(Duration::from_millis(10 * (user + nice + system + irq + softirq + steal)))
}

impl Deadlines {
    pub fn note_waits_of(&self, pids: impl Iterator<Item = u32>) {
        let threads = pids.flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task"))).flatten().flatten();
        let wait = |thread: fs::DirEntry| {
            let line = fs::read_to_string(thread.path().join("schedstat")).ok()?;
            let mut times = line.split(' ').map(|nanos| nanos.parse().ok().map(Duration::from_nanos));
            Some((thread.path(), [times.next()??, times.next()??]))
        };
        self.note(threads.filter_map(wait).collect(), machine_busy().unwrap_or_default());
    }

    fn note(&self, of_threads: HashMap<PathBuf, [Duration; 2]>, machine_busy: Duration) {
        let mut waits = self.0.lock();
        let since = |index: usize| {
            let before = &waits.of_threads;
            of_threads
                .iter()
                .filter_map(move |(thread, now)| now[index].checked_sub(before.get(thread)?[index]))
        };
        let all = machine_busy.saturating_sub(waits.machine_busy).max(Duration::from_nanos(1));
        let others_share = all.saturating_sub(since(0).sum()).div_duration_f64(all);
        let total = waits.total + since(1).max().unwrap_or_default().mul_f64(others_share);
        *waits = Waits { total, of_threads, machine_busy };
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
async fn only_the_longest_wait_behind_other_programs_stretches_a_deadline_and_not_for_ever() {
    for (waits, own_work, due) in
        [([0, 0], 0, 10), ([3, 4], 0, 14), ([3, 4], 5, 12), ([3, 4], 10, 10), ([0, 500], 0, 100)]
    {
        let (deadlines, began) = (Deadlines::default(), Instant::now());
        let note = |waits: [u64; 2], ran, machine_busy| {
            let times = waits.map(|wait| [ran, wait].map(Duration::from_secs));
            deadlines.note(
                ["a".into(), "b".into()].into_iter().zip(times).collect(),
                Duration::from_secs(machine_busy),
            );
        };
        note([0, 0], 0, 0);
        tokio::join!(biased; deadlines.sleep(Duration::from_secs(10)), async { note(waits, own_work, 20) });
        assert_eq!(began.elapsed().as_secs(), due);
    }
}
