//! The command line.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rootline_protocol::limits;
use serde_json::{Map, Value};

use crate::phases::{Phase, SurgeIn};
use crate::traffic::{ClientCache, UNEVEN_SPEEDS};
use crate::tree::{LARGE_DUMP, Shape, Spec};

/// One of `--large-nodes` takes as much room as so many others.
const LARGE_NODE_WEIGHT: u64 = 150;
/// A phase that does not keep to `--rate` is taken to append so many times as much.
const UNPACED_WEIGHT: u64 = 10;

const TREE: &str = "Tree";
const TRAFFIC: &str = "Traffic";
const LOCAL: &str = "Local cluster";
const REMOTE: &str = "Running cluster";

#[derive(clap::Args, Debug)]
pub struct Args {
    /// What to measure once the tree is loaded, in order; a phase may be repeated
    #[arg(long, value_delimiter = ',', default_value = "mixed,burst-mixed")]
    pub(crate) phases: Vec<Phase>,
    /// Print the report as JSON
    #[arg(long)]
    pub(crate) json: bool,

    /// How the tree branches
    #[arg(long, default_value = "search", help_heading = TREE)]
    pub(crate) shape: Shape,
    /// The least nodes to load, such as 300M [default: 30M, or what was loaded before]
    #[arg(long, value_parser = count, help_heading = TREE)]
    nodes: Option<u64>,
    /// The least depth [default: 400k, or what was loaded before]
    #[arg(long, value_parser = count, help_heading = TREE)]
    depth: Option<u64>,
    /// Decides every parent and event [default: 1, or what was loaded before]
    #[arg(long, help_heading = TREE)]
    seed: Option<u64>,
    /// About how often a deep path changes writer; the load waits for that many acknowledgements in a row
    /// [default: a hundredth of the depth, or what was loaded before]
    #[arg(long, value_parser = count, help_heading = TREE)]
    writer_changes: Option<u64>,
    /// One history node in this many crashes; best a prime [default: 100003, or what was loaded before]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..), help_heading = TREE)]
    crash_every: Option<u64>,
    /// Give every node a key of 32 hex digits; with false, only one in 10,007 has a key [default: true, or what
    /// was loaded before]
    #[arg(long, num_args = 0..=1, default_missing_value = "true", help_heading = TREE)]
    keys: Option<bool>,
    /// In fleet, give every node a further event of 4 to 20 kB
    #[arg(long, help_heading = TREE)]
    large_nodes: bool,
    /// Load so many nodes a second, with the store's usual latencies [default: as many as an instant store takes]
    #[arg(long, value_parser = count, help_heading = TREE)]
    pub(crate) load_rate: Option<u64>,
    /// The tree's name [default: bench-SHAPE]
    #[arg(long, help_heading = TREE)]
    tree: Option<String>,
    /// The tree's partitions [default: the cluster's]
    #[arg(long, help_heading = TREE)]
    pub(crate) partitions: Option<u16>,

    /// Writers, each with its own stream and connection
    #[arg(long, default_value = "4000", value_parser = count, help_heading = TRAFFIC)]
    pub(crate) writers: u64,
    /// Nodes a second from all writers together; 0 for no writers. In trickle, at most four for each writer
    #[arg(long, default_value = "1.5M", value_parser = count, help_heading = TRAFFIC)]
    rate: u64,
    /// Milliseconds from one of a writer's batches to the next
    #[arg(long, default_value_t = 250, value_name = "MS", value_parser = clap::value_parser!(u16).range(1..), help_heading = TRAFFIC)]
    batch_interval: u16,
    /// Give the writers four speeds, from 0.1 to 2.7 times their mean
    #[arg(long, help_heading = TRAFFIC)]
    pub(crate) uneven: bool,
    /// Restart all writers together this often, with new connections and streams; in fleet, each tree's writers
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..), help_heading = TRAFFIC)]
    pub(crate) restart_every: Option<u32>,
    /// The trees among which the phase fleet divides the writers, very unevenly
    #[arg(long, default_value = "1000", value_parser = count, help_heading = TRAFFIC)]
    pub(crate) trees: u64,
    /// How long each of those is written, before its writers go on to a new one
    #[arg(long, default_value_t = 3600, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..1 << 32), help_heading = TRAFFIC)]
    pub(crate) tree_life: u64,
    /// How many times --rate the phase surge offers
    #[arg(long, default_value_t = 10.0, value_name = "TIMES", help_heading = TRAFFIC)]
    pub(crate) surge: f64,
    /// What there is more of then
    #[arg(long, default_value = "nodes", help_heading = TRAFFIC)]
    pub(crate) surge_in: SurgeIn,
    /// Queriers, each with one query in flight; also the size of a burst
    #[arg(long, default_value = "200", value_parser = count, help_heading = TRAFFIC)]
    pub(crate) queriers: u64,
    /// Ask for rare kinds with keys=matching, so that only the nodes with such an event carry their key
    #[arg(long, help_heading = TRAFFIC)]
    pub(crate) matching_keys: bool,
    /// Ask for faults too wherever logs are asked for
    #[arg(long, help_heading = TRAFFIC)]
    pub(crate) logs_and_faults: bool,
    /// Read Arrow paths through the Python client that is installed in this interpreter
    #[arg(long, value_name = "PROGRAM", help_heading = TRAFFIC)]
    pub(crate) python: Option<PathBuf>,
    /// The Python processes that share the queriers, as threads
    #[arg(long, default_value = "8", value_parser = clap::value_parser!(u16).range(1..), help_heading = TRAFFIC)]
    pub(crate) python_processes: u16,
    /// Bits a second, such as 1G, of a link between this generator's queriers and all query nodes [default: no limit]
    #[arg(long, value_name = "BITS", value_parser = count, help_heading = TRAFFIC)]
    pub(crate) link_rate: Option<u64>,
    /// That link's round trip
    #[arg(long, default_value_t = 0, value_name = "MS", requires = "link_rate", value_parser = clap::value_parser!(u16).range(..=1000), help_heading = TRAFFIC)]
    pub(crate) link_delay: u16,
    /// What the queriers hold of earlier paths, unless they ask for JSON [default: off, or memory with --python]
    #[arg(long, value_name = "WHERE", help_heading = TRAFFIC)]
    pub(crate) client_cache: Option<ClientCache>,
    /// Send compact batches, as the Rust writer does, and not Arrow, as the Python writer does
    #[arg(long, help_heading = TRAFFIC)]
    pub(crate) compress: bool,
    /// Requests that a live writer may have in flight, each on its own connection. The clients allow 8 [default: those of 0.75 s]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=16), help_heading = TRAFFIC)]
    pub(crate) in_flight: Option<u8>,
    /// Measured seconds of each phase with steady traffic
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..), help_heading = TRAFFIC)]
    pub(crate) seconds: u32,
    /// Seconds of that traffic before measuring starts
    #[arg(long, default_value_t = 10, help_heading = TRAFFIC)]
    pub(crate) warmup: u32,
    /// Cold queries of each sort in the phases cold, cold-live and features
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..), help_heading = TRAFFIC)]
    pub(crate) samples: u32,
    /// The most seconds to wait for merging and the levels to catch up, after the load and in the phase settle
    #[arg(long, default_value_t = 600, help_heading = TRAFFIC)]
    pub(crate) settle: u32,

    /// Keep the cluster's data here; a tree that is loaded already is used again [default: a temporary folder, in memory if the run fits]
    #[arg(long, conflicts_with = "url", help_heading = LOCAL)]
    pub(crate) dir: Option<PathBuf>,
    /// Ingest nodes
    #[arg(long, default_value_t = 2, value_parser = nodes(), conflicts_with = "url", help_heading = LOCAL)]
    pub(crate) ingest: u16,
    /// Query nodes
    #[arg(long, default_value_t = 2, value_parser = nodes(), conflicts_with = "url", help_heading = LOCAL)]
    pub(crate) query: u16,
    /// Compact nodes
    #[arg(long, default_value_t = 2, value_parser = nodes(), conflicts_with = "url", help_heading = LOCAL)]
    pub(crate) compact: u16,
    /// Have no compact node for the first seconds of each phase with steady traffic and no other fault
    #[arg(long, value_name = "SECONDS", conflicts_with = "url", help_heading = LOCAL)]
    pub(crate) no_compact_for: Option<u32>,
    /// Each node's memory budget, such as 4GiB
    #[arg(long, conflicts_with = "url", help_heading = LOCAL)]
    pub(crate) memory: Option<String>,
    /// The stand-in stores' profile once the history is loaded, such as new-bucket
    #[arg(long, value_name = "PROFILE", default_value = "s3")]
    pub(crate) store_profile: String,
    /// The stand-in stores' faults once the history is loaded, such as '{"links": {"compact": 45e6}}'
    #[arg(long, value_name = "JSON", default_value = "{}", value_parser = object)]
    pub(crate) store_faults: Map<String, Value>,
    /// The `rootline` program that the cluster runs, to compare builds [default: this one]
    #[arg(long, conflicts_with = "url", help_heading = LOCAL)]
    pub(crate) program: Option<PathBuf>,

    /// Nodes of a running cluster. Appends go to its ingest nodes and queries to its query nodes
    #[arg(long, value_delimiter = ',', help_heading = REMOTE)]
    pub(crate) url: Vec<String>,
    /// Its stand-in stores, whose profile is then set and whose counters are read
    #[arg(long, value_delimiter = ',', requires = "url", help_heading = REMOTE)]
    pub(crate) store_url: Vec<String>,
    /// A token that may create trees, append and read
    #[arg(long, env = "ROOTLINE_TOKEN", hide_env_values = true, help_heading = REMOTE)]
    pub(crate) token: Option<String>,
    /// Certificates to trust, in PEM
    #[arg(long, requires = "url", help_heading = REMOTE)]
    pub(crate) ca_file: Option<PathBuf>,
    /// I/N: this is generator I, from 0, of N that run the same command and share its work
    #[arg(long, default_value = "0/1", value_parser = shard, requires = "url", help_heading = REMOTE)]
    pub(crate) shard: Shard,
    /// A new name for each run of several generators, under which they meet and merge their figures
    #[arg(long, default_value = "first", help_heading = REMOTE)]
    pub(crate) run: String,
}

#[derive(Clone, Copy, Debug)]
pub struct Shard {
    pub index: u64,
    pub count: u64,
}

impl Shard {
    pub const ALONE: Shard = Shard { index: 0, count: 1 };

    /// Whether this generator writes that stream of the history.
    pub fn writes(self, stream: usize) -> bool {
        stream as u64 % self.count == self.index
    }

    /// This generator's share of `total`.
    pub fn share(self, total: u64) -> u64 {
        (total + self.count - 1 - self.index) / self.count
    }

    /// The numbers of that share, which follow those of the generators before it.
    pub fn numbers(self, total: u64) -> std::ops::Range<u64> {
        let start = (0..self.index).map(|index| Shard { index, ..self }.share(total)).sum();
        start..start + self.share(total)
    }
}

impl Args {
    /// About how many nodes the load and all phases append.
    pub(crate) fn most_nodes(&self) -> u64 {
        let seconds = u64::from(self.warmup) + u64::from(self.seconds);
        let is_unpaced = |phase: &Phase| matches!(phase, Phase::IngestMax | Phase::Surge);
        let phases = self.phases.iter().map(|phase| if is_unpaced(phase) { UNPACED_WEIGHT } else { 1 });
        let live = self.rate().saturating_mul(seconds).saturating_mul(phases.sum());
        let nodes = self.spec(None).nodes.saturating_add(live);
        nodes.saturating_mul(if self.large_nodes { LARGE_NODE_WEIGHT } else { 1 })
    }

    pub(crate) fn tree_name(&self) -> String {
        self.tree.clone().unwrap_or_else(|| format!("bench-{}", self.shape))
    }

    pub(crate) fn batch_interval_s(&self) -> f64 {
        f64::from(self.batch_interval) / 1e3
    }

    /// Nodes a second from all writers together.
    pub(crate) fn rate(&self) -> u64 {
        let one_a_batch = (self.writers as f64 / self.batch_interval_s()) as u64;
        if self.shape == Shape::Trickle { self.rate.min(one_a_batch) } else { self.rate }
    }

    /// What the options ask for, where those left out are as in `loaded`.
    pub(crate) fn spec(&self, loaded: Option<Spec>) -> Spec {
        // A fleet makes its own trees.
        let (nodes, depth) = if self.phases == [Phase::Fleet] { (1, 100) } else { (30_000_000, 400_000) };
        let depth = self.depth.or(loaded.map(|spec| spec.depth)).unwrap_or(depth);
        let writer_changes = self.writer_changes.or(loaded.map(|spec| spec.writer_changes));
        Spec {
            shape: self.shape,
            seed: self.seed.or(loaded.map(|spec| spec.seed)).unwrap_or(1),
            nodes: self.nodes.or(loaded.map(|spec| spec.nodes)).unwrap_or(nodes),
            depth,
            writer_changes: writer_changes.unwrap_or(depth.div_ceil(100)),
            crash_every: self.crash_every.or(loaded.map(|spec| spec.crash_every)).unwrap_or(100_003),
            keys: self.keys.or(loaded.map(|spec| spec.keys)).unwrap_or(true),
            large_nodes: self.large_nodes,
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let spec = self.spec(None);
        let deepest = u64::from(limits::PATH_NODES) / 10 * 9;
        ensure!((100..=deepest).contains(&spec.depth), "--depth must be from 100 to {deepest}");
        ensure!((1..=1_000_000_000_000).contains(&spec.nodes), "--nodes must be from 1 to 1000G");
        ensure!(spec.writer_changes > 0, "--writer-changes must be at least 1");
        ensure!(self.load_rate != Some(0), "--load-rate must be at least 1");
        ensure!(self.link_rate.is_none_or(|bits| bits >= 100_000), "--link-rate must be at least 100k");
        let (fewest, most) = (self.shard.count, 100_000 * self.shard.count);
        ensure!((fewest..=most).contains(&self.writers), "--writers must be from {fewest} to {most}");
        ensure!((fewest..=most).contains(&self.queriers), "--queriers must be from {fewest} to {most}");
        let speeds: &[f64] = if self.uneven { &UNEVEN_SPEEDS } else { &[1.0] };
        let fewest = fewest * speeds.len() as u64;
        ensure!(self.writers >= fewest, "--uneven needs at least {fewest} writers");
        for speed in speeds {
            let batch_nodes = speed * self.rate() as f64 * self.batch_interval_s() / self.writers as f64;
            ensure!(
                self.rate == 0 || (1.0..=limits::BATCH_NODES as f64).contains(&batch_nodes),
                "--rate and --writers make batches of {batch_nodes:.1} nodes; a batch has 1 to {}",
                limits::BATCH_NODES
            );
        }
        if self.phases.contains(&Phase::Fleet) {
            let (fewest, most) = (self.shard.count, self.writers);
            ensure!(
                (fewest..=most).contains(&self.trees),
                "--trees must be from {fewest} to the {most} --writers"
            );
            ensure!(!self.uneven && self.python.is_none(), "fleet takes neither --uneven nor --python");
        }
        if self.large_nodes {
            ensure!(self.phases == [Phase::Fleet], "--large-nodes needs --phases fleet");
            let batch_nodes = self.rate() as f64 * self.batch_interval_s() / self.writers as f64;
            let most = limits::BATCH_BYTES as u64 / LARGE_DUMP.end;
            ensure!(
                batch_nodes <= most as f64,
                "with --large-nodes a batch has at most {most} nodes; lower --rate"
            );
        }
        if self.phases.contains(&Phase::Surge) {
            let batch_nodes = self.surge * self.rate() as f64 * self.batch_interval_s() / self.writers as f64;
            ensure!((1.0..=100.0).contains(&self.surge), "--surge must be from 1 to 100");
            ensure!(
                self.surge_in != SurgeIn::Nodes || batch_nodes <= limits::BATCH_NODES as f64,
                "--surge makes batches too large"
            );
            ensure!(self.seconds >= 15, "surge needs at least 15 --seconds");
            ensure!(
                !self.uneven && self.restart_every.is_none(),
                "surge takes neither --uneven nor --restart-every"
            );
        }
        let phase_s = self.warmup.saturating_add(self.seconds);
        ensure!(
            self.no_compact_for.is_none_or(|seconds| seconds < phase_s),
            "--no-compact-for must be under the {phase_s} s of --warmup and --seconds"
        );
        rootline_protocol::validate_tree_name(&crate::board::name(&self.tree_name()))?;
        self.phases.iter().try_for_each(|phase| phase.validate(self))
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_value(self, f)
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_value(self, f)
    }
}

fn write_value(value: &impl ValueEnum, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    f.write_str(value.to_possible_value().expect("no value is hidden").get_name())
}

fn nodes() -> impl clap::builder::TypedValueParser<Value = u16> {
    clap::value_parser!(u16).range(1..=256)
}

fn count(text: &str) -> Result<u64, String> {
    let units = [('k', 1e3), ('M', 1e6), ('G', 1e9)];
    let scaled = units.iter().find_map(|&(suffix, unit)| Some((text.strip_suffix(suffix)?, unit)));
    let (number, unit) = scaled.unwrap_or((text, 1.0));
    let value =
        number.parse::<f64>().ok().map(|number| number * unit).filter(|value| (0.0..1e15).contains(value));
    value.map(|value| value.round() as u64).ok_or("expected a number such as 4000, 400k, 1.5M or 30G".into())
}

fn object(text: &str) -> serde_json::Result<Map<String, Value>> {
    serde_json::from_str(text)
}

fn shard(text: &str) -> Result<Shard, String> {
    let parsed =
        text.split_once('/').and_then(|(index, count)| Some((index.parse().ok()?, count.parse().ok()?)));
    let valid = parsed.filter(|&(index, count): &(u64, u64)| index < count && count <= 1000);
    valid
        .map(|(index, count)| Shard { index, count })
        .ok_or("expected I/N with I below N, such as 0/4".into())
}

#[test]
fn generators_number_their_shares_in_turn() {
    assert!((0..12).flat_map(|index| Shard { index, count: 12 }.numbers(200)).eq(0..200));
}
