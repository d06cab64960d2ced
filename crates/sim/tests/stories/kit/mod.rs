//! What the stories share. Each sets up one race or failure, and the checked client judges every reply in it.
//!
//! `RUST_LOG=debug cargo test --workspace --test 'stories_*' NAME -- --nocapture` prints a story's trace.

#![allow(dead_code, unused_imports, reason = "each program of stories uses only a part of the kit")]

mod backups;
mod busy_logs;
mod going_back;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rootline_engine::{RunSettings, Settings};
use rootline_protocol::{Keep, NodeId, Result};
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, assert_verified, fall_silent, inputs, read_back};
use rootline_sim::world::{Mishap, Request, Trap, World, simulate};
use rootline_sim::{Cluster, Tree, persist};
use tokio::task::JoinHandle;

pub use self::backups::*;
pub use self::busy_logs::*;
pub use self::going_back::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Tells a story a few times, each with other timings.
pub fn story<F: Future<Output = ()>>(tell: impl Fn(Arc<World>) -> F + Sync) {
    stories(0..4, tell);
}

/// Each seed has a thread of its own, so that no long story keeps the suite waiting on one core.
/// `STORY_ROUND=N` tells each story with other seeds.
pub fn stories<F: Future<Output = ()>>(seeds: Range<u64>, tell: impl Fn(Arc<World>) -> F + Sync) {
    let round: u64 = std::env::var("STORY_ROUND").map_or(0, |round| round.parse().expect("a number"));
    let tell_seed = &|seed| {
        simulate(1000 * round + seed, |world| {
            world.store.faults.lock().latency_ms = 10;
            world.network.faults.lock().latency_ms = 2;
            tell(world)
        })
    };
    // So that a trace has one telling only.
    let only = std::env::var("SEED").ok().map(|seed| seed.parse::<u64>().expect("SEED is a number"));
    let seeds = only.map_or(seeds, |seed| seed..seed + 1);
    std::thread::scope(|scope| {
        for telling in Vec::from_iter(seeds.map(|seed| scope.spawn(move || tell_seed(seed)))) {
            telling.join().unwrap().unwrap_or_else(|failure| panic!("{failure}"));
        }
    });
}

/// This many ingest, query and compact nodes, which know each other, and a tree of one partition.
/// Thresholds are tiny, and files are collected with no grace.
pub async fn scene(world: &Arc<World>, nodes: [usize; 3]) -> (Arc<Cluster>, Arc<Tree>) {
    scene_with(world, nodes, Settings::tiny()).await
}

pub async fn scene_with(
    world: &Arc<World>,
    nodes: [usize; 3],
    settings: Settings,
) -> (Arc<Cluster>, Arc<Tree>) {
    let cluster = Cluster::start(world, settings, nodes).await;
    wait(2.0).await;
    let tree = Tree::create(&cluster, "main", 1).await;
    (cluster, tree)
}

pub async fn wait(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
}

/// Long enough for the others to give up on a silent node.
pub async fn wait_until_presumed_dead() {
    wait(4.0).await;
}

/// An open epoch keeps its last slots, so this takes until the epochs have fallen idle.
pub async fn wait_until_slots_are_collected(cluster: &Cluster) {
    let (world, idle_after) = (&cluster.world, cluster.settings.lock().idle_after);
    let due = world.now() + idle_after + Duration::from_secs(60);
    while let [slot, ..] = &world.uncollected_slots()[..] {
        assert!(world.now() < due, "{slot} is not collected");
        wait(1.0).await;
    }
}

/// The usual ending: with every cache emptied, the tree holds exactly what was saved.
pub async fn assert_intact(tree: &Tree) {
    tree.cluster.restart_all().await;
    fall_silent(&tree.cluster).await;
    assert_no_garbage(&tree.cluster, &[tree]).await;
    read_back(tree).await;
    assert_verified(tree).await;
}

/// One for each epoch that has had a commit.
pub fn receipts(world: &World) -> usize {
    world.stored(Object::FolderSlot).iter().filter(|key| world.inspect(key).contains("kind: Receipt")).count()
}

/// A slot with an unmerged piece of this partition.
pub fn slot_of(world: &World, partition: u64) -> String {
    world
        .commits()
        .into_iter()
        .rfind(|slot| world.partitions_in(slot).contains(&partition))
        .expect("it has one")
}

/// Loses every record of acknowledgements, which would show what a story wants shown in another way.
pub fn lose_acks(world: &World) {
    world.stored(Object::Acks).iter().for_each(|key| world.lose(key));
}

pub fn exists(world: &World, key: impl AsRef<str>) -> bool {
    world.store.bucket.lock().get(key.as_ref()).is_ok()
}

/// The other of `ingest-0` and `ingest-1`, or of two nodes of another role.
pub fn rival_of(name: &str) -> String {
    if name.ends_with('0') { name.replace('0', "1") } else { name.replace('1', "0") }
}

/// Holds every request of `node` that `chooses` accepts, hedged copies included, before it takes effect.
pub fn hold(world: &World, node: &str, chooses: impl Fn(&Request) -> bool + Send + Sync + 'static) -> Trap {
    let node = node.to_owned();
    world.store.trap_all(Mishap::SlowRequest, move |request| request.is_from(&node) && chooses(request))
}

/// The others think that `node` is dead, and it never learns what they do, until the trap is released.
pub fn keep_in_the_dark(world: &World, node: &str) -> Trap {
    let name = node.to_owned();
    let trap = world
        .store
        .trap_all(Mishap::Error, move |request| request.is_from(&name) && request.concerns(Object::Roster));
    world.network.isolate_until_released(node, &trap);
    trap
}

/// Writes one stream, as a chain.
pub struct Pen {
    pub tree: Arc<Tree>,
    pub stream: NodeId,
    /// The parent of the next node.
    pub tip: Option<NodeId>,
    /// The ingest node that acknowledged last.
    pub owner: String,
    /// Where requests go.
    pub via: String,
}

impl Pen {
    pub async fn open(tree: &Arc<Tree>, via: &str) -> Pen {
        let stream = persist(|| tree.open_stream(via)).await.expect("opening a stream");
        Pen { tree: tree.clone(), stream, tip: None, owner: String::new(), via: via.to_owned() }
    }

    /// Opens a stream through `query-0`, and writes its first nodes.
    pub async fn start(tree: &Arc<Tree>, nodes: usize) -> Pen {
        let mut pen = Pen::open(tree, "query-0").await;
        pen.write(nodes).await;
        pen
    }

    /// Goes on from its tip in a new stream of the same partition, as a writer must after a recovery.
    pub async fn reopen(&mut self) {
        let partition = self.tree.world().partition_of(self.tree.name, self.stream);
        self.stream = pen_in(&self.tree, partition).await.stream;
    }

    /// Numbers more nodes, and sends nothing.
    pub fn number(&mut self, nodes: usize) -> Range<NodeId> {
        let mut model = self.tree.model.lock();
        let start = model.next_id(self.stream);
        for _ in 0..nodes {
            self.tip = Some(model.add(self.stream, self.tip, inputs::payload(self.tree.dice())));
        }
        start..model.next_id(self.stream)
    }

    /// Appends one batch, persists until it is acknowledged, and returns its last node.
    pub async fn write(&mut self, nodes: usize) -> NodeId {
        let ids = self.number(nodes);
        self.send(ids.clone()).await;
        ids.end - 1
    }

    /// Appends one batch of nodes that each have this key and one `log` event.
    pub async fn write_alike(&mut self, nodes: usize, key: Option<&str>, body: &[u8]) -> NodeId {
        let mut payload = rootline_protocol::Payloads::default();
        payload.push(key, [rootline_protocol::Event { kind: "log", time: None, body }]);
        let start = self.tree.model.lock().next_id(self.stream);
        for _ in 0..nodes {
            self.tip = Some(self.tree.model.lock().add(self.stream, self.tip, payload.clone()));
        }
        self.send(start..start + nodes as u64).await;
        self.leaf()
    }

    /// Appends batches far enough apart that each becomes a run.
    pub async fn write_slowly(&mut self, batches: usize) {
        for _ in 0..batches {
            self.write(10).await;
            wait(0.5).await;
        }
    }

    pub async fn send(&mut self, ids: Range<NodeId>) {
        self.owner = persist(|| self.tree.append(&self.via, ids.clone())).await.expect("appending");
    }

    /// Makes one attempt at a new batch through `via`, in the background.
    pub fn attempt(&mut self, via: &str, nodes: usize) -> JoinHandle<Result<String>> {
        let (tree, via, ids) = (self.tree.clone(), via.to_owned(), self.number(nodes));
        self.tree.world().spawn(async move { tree.append(&via, ids).await })
    }

    pub fn leaf(&self) -> NodeId {
        self.tip.expect("the pen has numbered a node")
    }
}

/// Persists until a new stream falls into this partition.
pub async fn pen_in(tree: &Arc<Tree>, partition: u64) -> Pen {
    for attempt in 0..100 {
        let pen = Pen::open(tree, "query-0").await;
        if tree.world().partition_of(tree.name, pen.stream) == partition {
            return pen;
        }
        // A node gives partitions out in turn, so two pens that keep step would each get the other's for ever.
        wait(if attempt < 50 { 0.1 } else { tree.dice().roll(0.0..0.5) }).await;
    }
    panic!("no stream went to partition {partition}");
}

/// The store requests of a path on a node just started.
pub async fn cold_path(tree: &Tree, leaf: NodeId) -> Vec<Request> {
    tree.cluster.restart("query-0").await;
    let ask = async { assert!(tree.path("query-0", leaf).await.unwrap().rows > 0) };
    let mut requests = tree.world().store.requests_during(ask).await;
    requests.retain(|request| request.is_from("query-0"));
    requests
}

pub fn reads_of(requests: &[Request], sort: Object) -> usize {
    requests.iter().filter(|request| request.reads(sort)).count()
}

/// A path of 600 nodes, 75 blocks, that is merged and in the levels.
pub async fn built_trunk(world: &Arc<World>, settings: Settings) -> (Arc<Tree>, Pen) {
    let (cluster, tree) = scene_with(world, [1, 1, 1], settings).await;
    let mut pen = Pen::start(&tree, 200).await;
    for _ in 0..2 {
        fall_silent(&cluster).await;
        pen.write(200).await;
    }
    fall_silent(&cluster).await;
    (tree, pen)
}

/// A cold path reads the levels, and only a few blocks: at most a head, a body and an index for each of 21.
pub async fn assert_served_by_levels(tree: &Tree, leaf: NodeId) {
    let requests = cold_path(tree, leaf).await;
    let (levels, blocks) = (reads_of(&requests, Object::Cells), reads_of(&requests, Object::Data));
    assert!(levels > 0 && blocks <= 64, "{levels} reads of levels and {blocks} of blocks");
}

/// Paths must then come from blocks, until `compact-0` is restarted.
pub async fn lose_levels(tree: &Tree) {
    tree.cluster.kill("compact-0");
    wait(1.0).await;
    tree.world().stored(Object::RunsManifest).iter().for_each(|key| tree.world().lose(key));
    tree.cluster.restart("query-0").await;
}

/// A path is one cell, whose pages and copies have the sizes of production. A window takes all that waits.
pub fn with_long_copies(settings: Settings) -> Settings {
    let runs = RunSettings { has_tiny_cells: false, window_bytes: 64 << 20, ..settings.runs };
    Settings { runs, stored_levels: [6, 8, 24, 27], ..settings }
}

/// In all runs and trunks.
pub fn copied_nodes(world: &World) -> usize {
    let nodes = |key: &String| {
        world.inspect(key).split_once("sorted by cell, with ")?.1.split(' ').next()?.parse::<usize>().ok()
    };
    world.stored(Object::Cells).iter().filter_map(nodes).sum()
}

pub fn keep(kind: &str) -> Keep {
    Keep { kinds: [kind.to_owned()].into(), ..Keep::default() }
}

pub async fn drop_tree(tree: &Tree) {
    tree.cluster.call("ingest-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
}

pub async fn open_named(tree: &Tree, name: &'static str) -> NodeId {
    let open =
        |node: rootline_engine::Node| async move { Ok(node.open_named_stream("main", name).await?.value) };
    persist(|| tree.cluster.call("query-0", open)).await.unwrap()
}
