//! What appends and queries cost at one age.

use std::pin::{Pin, pin};
use std::time::Duration;

use itertools::Itertools;
use rootline_sim::layout::Object;
use rootline_sim::world::{Request, Verb, World};
use tokio::time::sleep;

use crate::ALLOCATOR;
use crate::writer::Writer;

const BETWEEN_APPENDS: Duration = Duration::from_millis(500);
const QUERIES: u64 = 64;
const NODES: [&str; 3] = ["ingest-0", "query-0", "compact-0"];

#[derive(Debug, Default)]
pub struct Costs {
    nodes: u64,
    /// The partition's and the levels'. They are as large as in production, so no other count of bytes has them.
    largest_manifests: [usize; 2],
    /// Of the ingest and compact nodes. Means of all appends since the age before, so that the rarest merges count.
    append: Traffic,
    /// Means on a node that has just started.
    path: Traffic,
    path_rounds: f64,
    key: Traffic,
    search: Traffic,
    memory: [usize; 3],
}

#[derive(Debug, Default)]
struct Traffic {
    requests: f64,
    listings: f64,
    level_reads: f64,
    read_bytes: f64,
    written_bytes: f64,
}

impl Traffic {
    /// Adds a share of the requests of these nodes. What they wrote must have landed, and not been collected.
    fn add(&mut self, world: &World, requests: &[Request], nodes: &[&str], shares: u64) {
        let share = |count: u64| count as f64 / shares as f64;
        let is_counted = |request: &&Request| {
            nodes.iter().any(|node| request.is_from(node)) && request.key.as_ref().starts_with("trees/")
        };
        for request in requests.iter().filter(is_counted) {
            self.requests += share(1);
            self.listings += share((request.verb == Verb::List).into());
            self.level_reads += share(request.reads(Object::Cells).into());
            if request.key.filename() == Some("manifest") {
                continue;
            }
            let size = world.store.bucket.lock().get(request.key.as_ref()).map_or(0, |(meta, _)| meta.size);
            let range = request.range.clone().unwrap_or(0..size);
            match request.verb {
                Verb::Get => self.read_bytes += share(range.end.min(size).saturating_sub(range.start)),
                Verb::Put | Verb::Create | Verb::Swap => self.written_bytes += share(size),
                Verb::List | Verb::Delete => {}
            }
        }
    }
}

impl Costs {
    /// Appends until there have been so many `runs`, with queries meanwhile.
    pub async fn measure(writer: &mut Writer, runs: u64) -> Costs {
        let (cluster, mut costs) = (writer.cluster.clone(), Costs::default());
        let (world, appends) = (&*cluster.world, runs - writer.appends);
        world.store.history.lock().clear();
        for append in 0..appends {
            writer.append().await;
            if append % 64 == 63 {
                writer.path("query-0", writer.leaf_at(world.dice.roll(0..1000), 1000)).await;
            }
            let requests = std::mem::take(&mut *world.store.history.lock());
            sleep(BETWEEN_APPENDS).await;
            costs.append.add(world, &requests, &["ingest-0", "compact-0"], appends);
        }

        // A node's memory is what its death frees, once queries have filled its caches.
        let leaves: Vec<_> = (0..QUERIES).map(|query| writer.leaf_at(query, QUERIES)).collect();
        for (node, &leaf) in NODES.into_iter().cartesian_product(&leaves) {
            writer.path(node, leaf).await;
        }
        sleep(Duration::from_secs(60)).await;
        for (node, memory) in NODES.into_iter().zip(&mut costs.memory) {
            cluster.process(node).forget_ended_tasks();
            let before = ALLOCATOR.allocated();
            cluster.kill(node);
            tokio::task::yield_now().await;
            sleep(Duration::from_millis(1)).await;
            *memory = before.saturating_sub(ALLOCATOR.allocated());
        }
        cluster.restart_all().await;
        sleep(Duration::from_secs(60)).await;

        let small_caches = std::mem::replace(&mut cluster.settings.lock().most_cache_bytes, u64::MAX);
        let on_a_new_node = async |traffic: &mut Traffic, query: Pin<&mut dyn Future<Output = ()>>| {
            cluster.restart("query-0").await;
            traffic.add(world, &world.store.requests_during(query).await, &["query-0"], QUERIES);
        };
        for &leaf in &leaves {
            let path = async {
                costs.path_rounds += f64::from(writer.path("query-0", leaf).await.rounds) / QUERIES as f64;
            };
            on_a_new_node(&mut costs.path, pin!(path)).await;
            on_a_new_node(&mut costs.key, pin!(writer.find_key(leaf))).await;
            on_a_new_node(&mut costs.search, pin!(writer.search())).await;
        }
        cluster.settings.lock().most_cache_bytes = small_caches;
        cluster.restart("query-0").await;
        sleep(Duration::from_secs(60)).await;
        Costs { nodes: writer.nodes(), largest_manifests: writer.largest_manifests, ..costs }
    }

    fn assert_within(&self, young: &Costs, factor: f64, what: &str, cost: &dyn Fn(&Costs) -> f64) {
        let is_within = cost(self) > 0.0 && cost(self) <= factor * cost(young);
        assert!(is_within, "{what}: {self:#?} against {young:#?}");
    }

    pub fn assert_appends_as_cheap_as(&self, young: &Costs) {
        self.assert_within(young, 1.25, "an append's requests", &|costs| costs.append.requests);
    }

    pub fn assert_paths_as_quick_as(&self, young: &Costs) {
        self.assert_within(young, 1.25, "a path's rounds", &|costs| costs.path_rounds);
    }

    pub fn assert_close_to(&self, young: &Costs) {
        let assert_within =
            |factor, what, cost: &dyn Fn(&Costs) -> f64| self.assert_within(young, factor, what, cost);
        assert_within(2.0, "an append's bytes", &|costs| {
            costs.append.read_bytes + costs.append.written_bytes
        });
        assert_within(1.5, "an append's requests, at worst", &|costs| costs.append.requests);
        assert_within(1.25, "listings", &|costs| costs.append.listings);
        assert_within(1.25, "a path's reads", &|costs| costs.path.requests);
        assert_within(2.0, "a path's bytes", &|costs| costs.path.read_bytes);
        assert_within(1.3, "a path's rounds, at worst", &|costs| costs.path_rounds);
        assert_within(1.25, "a path's reads of the levels", &|costs| costs.path.level_reads);
        for node in 0..NODES.len() {
            assert_within(1.25, "memory", &|costs| costs.memory[node] as f64);
        }
        // Each of at most 6 tiers has at most 7 runs, and a run takes a list, an index and a page.
        assert!(self.key.requests.max(self.search.requests) < (6 * 7 * 3) as f64, "{self:#?}");
        assert!(
            self.largest_manifests.iter().all(|&bytes| bytes < 16 << 10),
            "{} nodes: {self:#?}",
            self.nodes
        );
    }
}
