//! How busy a node is with partitions' large jobs, for its size.

use std::ops::RangeInclusive;
use std::sync::Arc;

/// With one core, a job still computes while another waits for the store. Each job takes room in a manifest.
const CORES: RangeInclusive<usize> = 2..=8;

pub struct Load {
    /// About how many jobs it can run at once.
    pub cores: usize,
    /// Each job holds a clone.
    jobs: Arc<()>,
}

impl Load {
    pub fn new(cores: usize) -> Arc<Self> {
        Arc::new(Load { cores: cores.clamp(*CORES.start(), *CORES.end()), jobs: Arc::default() })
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
