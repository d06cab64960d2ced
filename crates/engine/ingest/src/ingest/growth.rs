//! Adds partitions to a tree whose load calls for them.
//!
//! A stream stays in its partition, so a busy partition may stay busy however many are added. Its load
//! therefore only makes its owner look: what decides is the load of the whole tree, on which all owners agree.

use std::sync::Arc;

use parking_lot::Mutex;
use rootline_protocol::{Batch, Result, Role, limits};
use tokio::time::Instant;

use super::build::work_bytes;
use crate::catalog::{Tree, lifecycle};
use crate::cluster::Membership;
use crate::format::tally::Tally;

/// What a batch costs however small it is, as [`work_bytes`] counts.
const BATCH_WORK: usize = 8 << 10;
/// Growth aims at this load for each partition. A load of 1 is `Settings::partition_work`.
const AIM: f64 = 0.5;
/// An ingest node that has no partition is given one if each then has this load. Every log costs requests.
const WORTH_A_NODE: f64 = 0.125;

pub struct Growth {
    tree: Arc<Tree>,
    membership: Arc<Membership>,
    period: Mutex<Period>,
    /// The tree's nodes at the end of the period before, if that was busy.
    counted: Mutex<Option<(Instant, u64)>>,
}

/// What one partition took in.
struct Period {
    began: Instant,
    work: usize,
    nodes: usize,
}

impl Period {
    fn starting_now() -> Self {
        Period { began: Instant::now(), work: 0, nodes: 0 }
    }
}

impl Growth {
    pub fn new(tree: Arc<Tree>, membership: Arc<Membership>) -> Arc<Self> {
        let period = Period::starting_now().into();
        Arc::new(Growth { tree, membership, period, counted: Mutex::default() })
    }

    pub fn count(self: &Arc<Self>, batch: &Batch) {
        let (storage, mut period) = (&self.tree.storage, self.period.lock());
        period.work += work_bytes(batch) + BATCH_WORK;
        period.nodes += batch.len();
        if period.began.elapsed() >= storage.settings.growth_period {
            let (growth, ended) = (self.clone(), std::mem::replace(&mut *period, Period::starting_now()));
            storage.runtime.spawn(async move {
                growth.review(ended).await.inspect_err(|error| tracing::warn!(%error, "cannot grow the tree"))
            });
        }
    }

    async fn review(&self, period: Period) -> Result<()> {
        let (tree, before) = (&self.tree, self.counted.lock().take());
        let load_of = |nodes: f64, since: Instant| {
            let work = nodes * period.work as f64 / period.nodes as f64;
            work / since.elapsed().as_secs_f64() / tree.storage.settings.partition_work as f64
        };
        let (partitions, ingest_nodes) =
            (tree.partition_count(), self.membership.roster().count(Role::Ingest));
        let if_all_were_alike = load_of(period.nodes as f64, period.began) * f64::from(partitions);
        if wanted_partitions(if_all_were_alike, partitions, ingest_nodes) == partitions {
            return Ok(());
        }
        // With the slots that it knows, or a merge that comes late would look like a burst.
        let nodes: u64 =
            tree.manifests().await?.iter().flat_map(|view| view.tallies()).map(Tally::nodes).sum();
        *self.counted.lock() = Some((Instant::now(), nodes));
        let Some((since, nodes_before)) = before else { return Ok(()) };
        let load = load_of(nodes.saturating_sub(nodes_before) as f64, since);
        let wanted = wanted_partitions(load, partitions, ingest_nodes);
        if wanted > partitions {
            tracing::info!(tree = tree.name, partitions, wanted, "adding partitions for the tree's load");
            lifecycle::grow(tree, wanted).await?;
        }
        Ok(())
    }
}

/// For a tree of this `load` in all.
fn wanted_partitions(load: f64, partitions: u16, ingest_nodes: usize) -> u16 {
    let for_load = if load > f64::from(partitions) { (load / AIM) as u16 } else { 0 };
    let for_nodes = (load / WORTH_A_NODE).min(ingest_nodes as f64) as u16;
    for_load.max(for_nodes).min(limits::PARTITIONS).max(partitions)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_follow_the_load_and_the_nodes_that_it_could_use() {
        assert_eq!(wanted_partitions(7.9, 8, 4), 8);
        assert_eq!(wanted_partitions(9.0, 8, 4), 18);
        assert_eq!(wanted_partitions(9.0, 18, 4), 18, "the same load asks for no more");
        assert_eq!(wanted_partitions(0.1, 8, 40), 8, "idle nodes alone are no reason");
        assert_eq!(wanted_partitions(3.0, 8, 40), 24);
        assert_eq!(wanted_partitions(1e9, 8, 4), 512);
    }
}
