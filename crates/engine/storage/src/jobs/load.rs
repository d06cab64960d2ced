//! How busy a node is for its size: with partitions' large jobs, and with all that it does. And how fast it has been.

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::standing::first_rest;
use crate::base::{CpuTimes, CpuUse, Runtime, Settings};

/// With one core, a job still computes while another waits for the store. Each job takes room in a manifest.
const CORES: RangeInclusive<usize> = 2..=8;
/// An owner that uses this share of the cores that others leave it needs the rest for surges of appends.
const BUSY: f64 = 0.5;
/// A node that is a small part of its machine's load probably shares it with the compact nodes. They would only have to
/// read what it has in memory.
const MOST_OF_OTHERS: f64 = 0.5;

fn is_busy(CpuUse { own, all }: CpuUse) -> bool {
    own > BUSY * (1.0 - (all - own).min(MOST_OF_OTHERS))
}

pub struct Load {
    /// About how many jobs it can run at once.
    pub cores: usize,
    /// Each job holds a clone.
    jobs: Arc<()>,
    cpu: Mutex<Cpu>,
    merges: Mutex<Merges>,
    /// A node that merges a full log in this time is as fast as any need be.
    usual_merge_time: Duration,
    /// A slow node gets few merges, so what it has seen must fade for it to find that it has recovered.
    half_life: Duration,
}

#[derive(Default)]
struct Merges {
    running: Vec<Weak<TimedMerge>>,
    /// When the last one ended, and how long a full log had been taking then.
    ended: Option<(Instant, Duration)>,
}

/// A merge of a log, which is timed until this is dropped.
pub struct TimedMerge {
    load: Arc<Load>,
    began: Instant,
    /// Its size, but at least one.
    full_logs: f64,
}

impl TimedMerge {
    fn time_per_full_log(&self) -> Duration {
        self.began.elapsed().div_f64(self.full_logs).min(self.load.half_life)
    }
}

impl Drop for TimedMerge {
    /// One slow merge shows a slow node, and it takes a few quick ones to show a quick one.
    fn drop(&mut self) {
        let (took, before) = (self.time_per_full_log(), self.load.past_merge_time());
        self.load.merges.lock().ended = Some((Instant::now(), took.max((took + before) / 2)));
    }
}

#[derive(Default)]
struct Cpu {
    reading: Option<CpuTimes>,
    busy_until: Option<Instant>,
}

impl Load {
    pub fn new(cores: usize, settings: &Settings) -> Arc<Self> {
        Arc::new(Load {
            cores: cores.clamp(*CORES.start(), *CORES.end()),
            jobs: Arc::default(),
            cpu: Mutex::default(),
            merges: Mutex::default(),
            usual_merge_time: settings.merge_interval,
            half_life: first_rest(settings),
        })
    }

    pub fn watch_cpu(&self, runtime: &Runtime, settings: &Settings) {
        let (now, mut cpu) = (Instant::now(), self.cpu.lock());
        let before = *cpu.reading.get_or_insert_with(|| runtime.cpu_times());
        if now - before.at >= settings.light_merge_interval / 2
            && is_busy(cpu.reading.insert(runtime.cpu_times()).since(&before))
        {
            cpu.busy_until = Some(now + first_rest(settings));
        }
    }

    pub fn was_busy_lately(&self) -> bool {
        self.cpu.lock().busy_until > Some(Instant::now())
    }

    /// The job counts until this is dropped.
    pub fn add_job(&self) -> Arc<()> {
        self.jobs.clone()
    }

    pub fn jobs(&self) -> usize {
        Arc::strong_count(&self.jobs) - 1
    }

    pub fn time_merge(self: &Arc<Self>, full_logs: f64) -> Arc<TimedMerge> {
        let merge =
            Arc::new(TimedMerge { load: self.clone(), began: Instant::now(), full_logs: full_logs.max(1.0) });
        let running = &mut self.merges.lock().running;
        running.retain(|other| other.strong_count() > 0);
        running.push(Arc::downgrade(&merge));
        merge
    }

    /// How long the merge of a full log would take here, with its waits for memory, cores and the store.
    pub fn merge_time(&self) -> Duration {
        let running = self.merges.lock().running.clone();
        let so_far = running.iter().filter_map(|merge| Some(merge.upgrade()?.time_per_full_log()));
        so_far.fold(self.past_merge_time(), Duration::max)
    }

    fn past_merge_time(&self) -> Duration {
        let faded = |(at, took): (Instant, Duration)| {
            took.mul_f64(0.5f64.powf(at.elapsed().div_duration_f64(self.half_life)))
        };
        self.merges.lock().ended.map_or(Duration::ZERO, faded)
    }

    /// Of its cores, if it took one more job. A node that is twice as slow as usual has half the cores.
    pub fn percent_with_another(&self) -> usize {
        let slowness = self.merge_time().div_duration_f64(self.usual_merge_time).max(1.0);
        (slowness * 100.0 * (self.jobs() + 1) as f64) as usize / self.cores
    }
}

#[test]
fn an_owner_is_busy_by_the_cores_that_are_left_to_it() {
    let is_busy = |own, all| is_busy(CpuUse { own, all });
    assert!(is_busy(0.6, 0.6) && !is_busy(0.4, 0.4), "it has its machine to itself");
    assert!(is_busy(0.4, 0.75), "another program takes a third");
    assert!(!is_busy(0.15, 1.0), "the whole cluster is on one machine");
}
