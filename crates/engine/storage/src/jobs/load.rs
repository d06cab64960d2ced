//! How busy a node is for its size: with partitions' large jobs, and with all that it does.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::standing::first_rest;
use crate::base::{Runtime, Settings};

/// With one core, a job still computes while another waits for the store. Each job takes room in a manifest.
const CORES: RangeInclusive<usize> = 2..=8;
/// An owner that uses this share of its cores needs the rest for surges of appends.
const BUSY: f64 = 0.5;

pub struct Load {
    /// About how many jobs it can run at once.
    pub cores: usize,
    /// Each job holds a clone.
    jobs: Arc<()>,
    cpu: Mutex<Cpu>,
}

#[derive(Default)]
struct Cpu {
    /// When its time was last read, and what that was.
    reading: Option<(Instant, Duration)>,
    busy_until: Option<Instant>,
}

impl Load {
    pub fn new(cores: usize) -> Arc<Self> {
        Arc::new(Load {
            cores: cores.clamp(*CORES.start(), *CORES.end()),
            jobs: Arc::default(),
            cpu: Mutex::default(),
        })
    }

    pub fn watch_cpu(&self, runtime: &Runtime, settings: &Settings) {
        let (now, used, mut cpu) = (Instant::now(), runtime.busy_time(), self.cpu.lock());
        let (then, before) = *cpu.reading.get_or_insert((now, used));
        if now - then >= settings.light_merge_interval / 2 {
            cpu.reading = Some((now, used));
            if used.saturating_sub(before).div_duration_f64(now - then) > BUSY {
                cpu.busy_until = Some(now + first_rest(settings));
            }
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

    /// Of its cores, if it took one more job.
    pub fn percent_with_another(&self) -> usize {
        100 * (self.jobs() + 1) / self.cores
    }
}
