//! Chooses each new stream's partition, and adds partitions to a tree in which many streams are opened.
//!
//! A tree starts with one partition, since each costs merges. But a stream stays in its partition for good, so growth
//! by load comes too late for a fleet that starts at once. The streams that a node is asked to open tell of it sooner.
//! Even a few streams may be too heavy for one partition, so each gets its own while the cluster has few in use.
//! Those may each come through another node, so one ingest node places them all.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::{Result, limits};
use tokio::time::Instant;

use super::{Catalog, Tree, lifecycle};
use crate::base::{Refresher, Settings, Trace};

/// So many streams are opened for each partition in a `PERIOD` before more are added. Each node counts its own part of
/// them, which is at least a few: in a large cluster, two streams at one node say nothing of the others.
const STREAMS_OF_A_PARTITION: usize = 64;
const LEAST_PART: usize = 4;
/// With this many partitions in its open trees, a node takes new streams to be light. So few cost about $130 a month.
const CROWD: usize = 32;
const PERIOD: Duration = Duration::from_secs(60);

pub(super) struct Spread {
    openings: Mutex<Openings>,
    growth: Refresher<()>,
    /// The streams that this node's own clients have asked for.
    seen: AtomicUsize,
}

/// This node's, in one period.
struct Openings {
    since: Instant,
    asked: usize,
    by_partition: Vec<usize>,
}

impl Openings {
    fn starting_now() -> Self {
        Openings { since: Instant::now(), asked: 0, by_partition: Vec::new() }
    }
}

impl Default for Spread {
    fn default() -> Self {
        Spread { openings: Openings::starting_now().into(), growth: Refresher::default(), seen: 0.into() }
    }
}

impl Tree {
    /// Counts a stream, and says whether it is one of those that should each get a partition.
    pub fn is_among_first_streams(&self, catalog: &Catalog, ingest_nodes: usize) -> bool {
        let most = wanted_partitions(limits::PARTITIONS.into(), ingest_nodes, &self.storage.settings);
        self.spread.seen.fetch_add(1, Relaxed) < most.into() && !self.takes_streams_for_light(catalog)
    }

    fn takes_streams_for_light(&self, catalog: &Catalog) -> bool {
        let in_use =
            || catalog.all_opened().iter().map(|tree| usize::from(tree.partition_count())).sum::<usize>();
        self.life().is_sized || in_use() >= CROWD
    }

    /// The partition to which this node has lately given the fewest streams. Of equal ones, the first from `turn` on.
    pub async fn partition_for_stream(
        self: &Arc<Self>,
        catalog: &Catalog,
        turn: u16,
        ingest_nodes: usize,
    ) -> Result<u16> {
        let asked = {
            let mut openings = self.spread.openings.lock();
            if openings.since.elapsed() >= PERIOD {
                *openings = Openings::starting_now();
            }
            openings.asked += 1;
            openings.asked
        };
        let part = match self.takes_streams_for_light(catalog) {
            true => (STREAMS_OF_A_PARTITION / ingest_nodes.max(1)).max(LEAST_PART),
            false => 1,
        };
        if wanted_partitions(asked.div_ceil(part), ingest_nodes, &self.storage.settings)
            > self.partition_count()
        {
            let tree = self.clone();
            let grow = |_| async move {
                let asked = asked.max(tree.spread.openings.lock().asked);
                let wanted = wanted_partitions(asked.div_ceil(part), ingest_nodes, &tree.storage.settings);
                Ok(lifecycle::grow(&tree, wanted).await?)
            };
            self.spread.growth.fresh(&self.storage.runtime, &Trace::default(), grow).await?;
        }
        let (count, mut openings) = (usize::from(self.partition_count()), self.spread.openings.lock());
        let given = &mut openings.by_partition;
        given.resize(count.max(given.len()), 0);
        let in_turn = (0..count).map(|step| (usize::from(turn) + step) % count);
        let partition = in_turn.min_by_key(|&partition| given[partition]).unwrap_or(0);
        given[partition] += 1;
        Ok(partition as u16)
    }
}

/// It doubles, up to the same number for each ingest node and at least two. More come only with load.
fn wanted_partitions(least: usize, ingest_nodes: usize, settings: &Settings) -> u16 {
    let most = usize::from(settings.partitions).max(2 * ingest_nodes).next_multiple_of(ingest_nodes.max(1));
    least.next_power_of_two().min(most).min(limits::PARTITIONS.into()) as u16
}
