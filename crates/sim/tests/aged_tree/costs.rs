//! What appends and queries cost at one age.

use std::time::Duration;

use itertools::Itertools;
use rootline_sim::world::{Request, Verb};
use tokio::time::sleep;

use crate::ALLOCATOR;
use crate::writer::Writer;

/// Enough for four full runs, each through all its merges.
const APPENDS: usize = 256;
const QUERIES: u64 = 64;
const NODES: [&str; 3] = ["ingest-0", "query-0", "compact-0"];

/// Means, but for the first two and the last.
#[derive(Debug, Default)]
pub struct Costs {
    nodes: u64,
    largest_manifest: usize,
    /// Of the ingest node, and of the compact node, for one append.
    append_requests: f64,
    compaction_requests: f64,
    compaction_listings: f64,
    /// On a node that has just started.
    path_reads: f64,
    path_rounds: f64,
    path_bytes: f64,
    key_reads: f64,
    search_reads: f64,
    memory: [usize; 3],
}

impl Costs {
    pub async fn measure(writer: &mut Writer) -> Costs {
        let (cluster, mut costs) = (writer.cluster.clone(), Costs::default());
        let store = &cluster.world.store;
        let leaves: Vec<_> = (0..QUERIES).map(|query| writer.leaf_at(query, QUERIES)).collect();
        let count = |requests: &[Request], node: &str, verbs: fn(Verb) -> bool| {
            let is_counted = |request: &&Request| {
                request.is_from(node) && verbs(request.verb) && request.key.as_ref().starts_with("trees/")
            };
            requests.iter().filter(is_counted).count() as f64
        };

        // At production's pace: one file in each merge of the log.
        let append = async {
            for _ in 0..APPENDS {
                writer.append(1).await;
                sleep(Duration::from_secs(3)).await;
            }
        };
        let requests = store.requests_during(append).await;
        costs.append_requests = count(&requests, "ingest-0", |_| true) / APPENDS as f64;
        costs.compaction_requests = count(&requests, "compact-0", |_| true) / APPENDS as f64;
        costs.compaction_listings = count(&requests, "compact-0", |verb| verb == Verb::List) / APPENDS as f64;

        // A node's memory is what its death frees, once queries have filled its caches.
        for (node, &leaf) in NODES.into_iter().cartesian_product(&leaves) {
            writer.path(node, leaf).await;
        }
        sleep(Duration::from_secs(60)).await;
        for (node, memory) in NODES.into_iter().zip(&mut costs.memory) {
            let before = ALLOCATOR.allocated();
            cluster.kill(node);
            tokio::task::yield_now().await;
            sleep(Duration::from_millis(1)).await;
            *memory = before.saturating_sub(ALLOCATOR.allocated());
        }
        cluster.restart_all().await;
        sleep(Duration::from_secs(60)).await;

        let small_caches = std::mem::replace(&mut cluster.settings.lock().most_cache_bytes, u64::MAX);
        let share = |total: u64| total as f64 / QUERIES as f64;
        for &leaf in &leaves {
            cluster.restart("query-0").await;
            let cost = writer.path("query-0", leaf).await;
            costs.path_reads += share(cost.reads);
            costs.path_rounds += share(cost.rounds.into());
            costs.path_bytes += share(cost.bytes);
            cluster.restart("query-0").await;
            let requests = store.requests_during(writer.find_key(leaf)).await;
            costs.key_reads += count(&requests, "query-0", |_| true) / QUERIES as f64;
            cluster.restart("query-0").await;
            let requests = store.requests_during(writer.search()).await;
            costs.search_reads += count(&requests, "query-0", |_| true) / QUERIES as f64;
        }
        cluster.settings.lock().most_cache_bytes = small_caches;
        cluster.restart("query-0").await;
        sleep(Duration::from_secs(60)).await;
        Costs { nodes: writer.nodes(), largest_manifest: writer.largest_manifest, ..costs }
    }

    pub fn assert_close_to(&self, young: &Costs) {
        let flat = |costs: &Costs| {
            let Costs {
                append_requests,
                compaction_requests,
                compaction_listings,
                path_reads,
                path_rounds,
                ..
            } = *costs;
            [append_requests, compaction_requests, compaction_listings, path_reads, path_rounds]
                .into_iter()
                .chain(costs.memory.map(|bytes| bytes as f64))
        };
        let is_flat = flat(self).zip(flat(young)).all(|(old, young)| old > 0.0 && old <= 1.25 * young);
        assert!(is_flat, "{self:#?} against {young:#?}");
        // These grow with the logarithm of the age, while there come to be 160,000 runs.
        assert!(self.key_reads < 16.0 && self.search_reads < 32.0 && self.path_bytes < 64e3, "{self:#?}");
        assert!(self.largest_manifest < 16 << 10, "{} nodes: {self:#?}", self.nodes);
    }
}
