//! What steady appends cost at S3's prices, and how long they wait, with S3's latencies and no time for the CPU.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rootline_engine::Node;
use rootline_protocol::{Batch, Event, NodeId, Payloads, Role};
use tokio::time::{Instant, sleep, sleep_until};

use crate::layout::Object;
use crate::world::{Request, Verb};
use crate::{Cluster, persist};

pub const TREE: &str = "billed";
const MONTH: Duration = Duration::from_hours(30 * 24);
/// A fork's parent is among this many of the last batches for each writer.
const RECENT_BATCHES: usize = 8;

/// Writers that each send at a steady rate, whether or not their last batch is acknowledged.
#[derive(Clone, Copy)]
pub struct Load {
    /// Each has a writer, and the `n`th has one `n`th as many of the others as the first, which is [`TREE`].
    pub trees: usize,
    pub partitions: Option<u16>,
    pub writers: usize,
    pub batch_nodes: u64,
    pub batch_interval: Duration,
    /// The share of batches that fork from a recent batch of any writer. The others go on from their writer's last.
    pub forks: f64,
    pub warmup: Duration,
    pub measured: Duration,
}

pub struct Bill {
    requests: Vec<Request>,
    period: Duration,
    /// In order.
    waits: Vec<Duration>,
    /// The last nodes of the batches in [`TREE`], in the order of their acknowledgements.
    pub leaves: Vec<NodeId>,
}

impl Bill {
    pub async fn of(cluster: &Arc<Cluster>, load: Load) -> Bill {
        cluster.world.store.faults.lock().is_like_s3 = true;
        sleep(Duration::from_secs(2)).await;
        let run = Arc::new(Run {
            cluster: cluster.clone(),
            load,
            measured_from: Instant::now() + load.warmup,
            acknowledged: vec![Vec::new(); load.trees].into(),
            waits: Mutex::default(),
        });
        let tree_of = |writer: usize| match writer.checked_sub(load.trees) {
            Some(other) => {
                (load.trees as f64 + 1.0).powf(other as f64 / (load.writers - load.trees) as f64) as usize - 1
            }
            None => writer,
        };
        let write = |writer| cluster.world.spawn(run.clone().write(writer, tree_of(writer)));
        let writers: Vec<_> = (0..load.writers).map(write).collect();
        sleep(load.warmup).await;
        let requests = cluster.world.store.requests_during(sleep(load.measured)).await;
        join_all(writers).await;
        let (mut waits, leaves) = (run.waits.lock().clone(), run.acknowledged.lock()[0].clone());
        waits.sort_unstable();
        Bill { requests, period: load.measured, waits, leaves }
    }

    pub fn dollars_a_month(&self) -> f64 {
        self.requests.iter().map(|request| self.monthly_price(request)).sum()
    }

    /// Of the nodes whose names begin so, without the deletes, which are free.
    pub fn requests_for_each_append(&self, callers: &str) -> f64 {
        let is_counted =
            |request: &&Request| request.verb != Verb::Delete && request.caller.starts_with(callers);
        self.requests.iter().filter(is_counted).count() as f64 / self.waits.len() as f64
    }

    pub fn acknowledgement(&self, quantile: f64) -> Duration {
        self.waits[((self.waits.len() - 1) as f64 * quantile) as usize]
    }

    fn monthly_price(&self, request: &Request) -> f64 {
        let of_a_million = match request.verb {
            Verb::Get => 0.4,
            Verb::Delete => 0.0,
            Verb::List | Verb::Put | Verb::Create | Verb::Swap => 5.0,
        };
        of_a_million / 1e6 * MONTH.div_duration_f64(self.period)
    }
}

impl fmt::Display for Bill {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lines = BTreeMap::<_, (f64, f64)>::new();
        for request in self.requests.iter().filter(|request| request.verb != Verb::Delete) {
            let role = request.caller.split('-').next().unwrap_or_default();
            let object = Object::at(request.key.as_ref()).map(|object| format!("{object:?}"));
            let what = format!("{role} {:?} {}", request.verb, object.unwrap_or_default());
            let (rate, dollars) = lines.entry(what).or_default();
            *rate += 1.0 / self.period.as_secs_f64();
            *dollars += self.monthly_price(request);
        }
        for (what, (rate, dollars)) in lines {
            writeln!(f, "{what:30} {rate:7.1}/s  ${dollars:.0}")?;
        }
        let [median, p99] = [0.5, 0.99].map(|quantile| self.acknowledgement(quantile));
        write!(f, "${:.0} a month; acknowledgements p50 {median:?}, p99 {p99:?}", self.dollars_a_month())
    }
}

fn name_of(tree: usize) -> String {
    if tree == 0 { TREE.to_owned() } else { format!("{TREE}-{tree}") }
}

struct Run {
    cluster: Arc<Cluster>,
    load: Load,
    measured_from: Instant,
    /// By tree.
    acknowledged: Mutex<Vec<Vec<NodeId>>>,
    waits: Mutex<Vec<Duration>>,
}

impl Run {
    async fn write(self: Arc<Self>, writer: usize, tree: usize) {
        let (world, load) = (&self.cluster.world, self.load);
        let nodes = self.cluster.named(|role| role == Role::Ingest);
        let start = move |node: Node| async move {
            node.create_tree(&name_of(tree), load.partitions).await?;
            node.open_stream(&name_of(tree)).await
        };
        let stream =
            persist(|| self.cluster.call(&nodes[writer % nodes.len()], start)).await.expect("starting");
        let mut due = Instant::now() + load.batch_interval.mul_f64(world.dice.roll(0.0..1.0));
        let (mut first_id, mut tip, mut sent) = (stream.value, None, Vec::new());
        while due < self.measured_from + load.measured {
            sleep_until(due).await;
            let batch = self.batch(first_id, self.fork(tree).or(tip));
            (first_id, tip) = (batch.end_id(), Some(batch.end_id() - 1));
            sent.push(world.spawn(self.clone().send(tree, stream.owner.clone(), batch)));
            due += load.batch_interval;
        }
        join_all(sent).await;
    }

    fn fork(&self, tree: usize) -> Option<NodeId> {
        let (dice, saved) = (&self.cluster.world.dice, &self.acknowledged.lock()[tree]);
        let recent = &saved[saved.len().saturating_sub(RECENT_BATCHES * self.load.writers)..];
        (!recent.is_empty() && dice.chance(self.load.forks)).then(|| dice.pick(recent))
    }

    /// A chain whose nodes have 67 bytes of events, which shrink to about a third.
    fn batch(&self, first_id: NodeId, parent: Option<NodeId>) -> Batch {
        let (ids, mut payloads) = (first_id..first_id + self.load.batch_nodes, Payloads::default());
        for id in ids.clone() {
            let mut body = [b' '; 64];
            body[..16].copy_from_slice(&xxhash_rust::xxh3::xxh3_128(&id.to_le_bytes()).to_le_bytes());
            payloads.push(None, [Event { kind: "log", time: None, body: &body }]);
        }
        let parents = [parent].into_iter().chain((first_id..ids.end - 1).map(Some)).collect();
        Batch { first_id, parents, payloads }
    }

    async fn send(self: Arc<Self>, tree: usize, owner: String, batch: Batch) {
        let began = Instant::now();
        let attempt = || {
            let batch = batch.clone();
            self.cluster.call(&owner, |node| async move { node.append(&name_of(tree), batch).await })
        };
        persist(attempt).await.expect("appending");
        self.acknowledged.lock()[tree].push(batch.end_id() - 1);
        if began >= self.measured_from {
            self.waits.lock().push(began.elapsed());
        }
    }
}
