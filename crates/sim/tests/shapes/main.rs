//! No legal tree takes a node past its memory, or keeps its levels from being built. A seed draws the tree's fan-out, depth and
//! ties, its nodes' sizes and how well they compress. Sizes are a sixteenth of those at `--memory 512MiB`.
//!
//! The allocator refuses what passes the budget, which aborts the test. `SEEDS=100..200` tries other seeds, and `--nocapture`
//! prints each shape.

mod queries;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cap::Cap;
use itertools::Itertools;
use mimalloc::MiMalloc;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore, SeedableRng};
use rootline_engine::Settings;
use rootline_engine_base::format::cell_runs::{CellRun, RunsManifest};
use rootline_engine_base::format::record::Record;
use rootline_protocol::{Event, NodeId, Payloads};
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, assert_verified, fall_silent};
use rootline_sim::world::{Mishap, World, simulate};
use rootline_sim::{Cluster, Tree, persist};
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: Cap<MiMalloc> = Cap::new(MiMalloc, usize::MAX);
/// The tests share the allocator.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

const MEMORY: usize = 32 << 20;
/// The levels have under a third of the memory, and the rest of the node is idle.
const JOB_MEMORY: usize = MEMORY / 3 * 2;
const FAN_IN: usize = 4;
/// A tree ends at the first of these.
const TREE_NODES: usize = 600_000;
const TREE_BYTES: usize = 64 << 20;
/// A smaller tree has no levels.
const LEAST_NODES: usize = 200;
const BATCH_NODES: usize = 4096;
const BATCH_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, Debug)]
enum Forks {
    /// So many lineages from the root take turns.
    Lineages(usize),
    /// The main run forks at every step, and all runs advance together. So all are equally deep.
    Lockstep { main_is_first: bool },
    /// Each node of the trunk has so many leaves.
    Comb(usize),
    /// Each node has so many children.
    Full(usize),
    /// The parent is any of the last so many nodes.
    Recent(usize),
}

#[derive(Clone, Copy, Debug)]
struct Shape {
    forks: Forks,
    /// Of one node in `large_every`. The others have `small_bytes`.
    large_bytes: usize,
    large_every: usize,
    small_bytes: usize,
    /// A node's bytes are cut into events of this size, and of two kinds.
    event_bytes: usize,
    compresses: bool,
    /// A fast tree is split into more cells.
    batch_ms: u64,
    /// About so many windows sort it, unless they would be too large.
    windows: u64,
}

impl Shape {
    fn draw(rng: &mut SmallRng) -> Shape {
        let mut pick = |choices: &[usize]| *choices.choose(rng).expect("there are choices");
        let forks = match pick(&[0, 0, 1, 2, 3, 4]) {
            0 => Forks::Lineages(pick(&[1, 1, 3, 40, 3000])),
            1 => Forks::Lockstep { main_is_first: pick(&[0, 1]) == 1 },
            2 => Forks::Comb(pick(&[1, 30, 5000])),
            3 => Forks::Full(pick(&[2, 3, 100])),
            _ => Forks::Recent(pick(&[3, 200, 50_000])),
        };
        Shape {
            forks,
            large_bytes: pick(&[0, 0, 0, 60, 2000, 20_000, 500_000, 1_100_000]),
            large_every: pick(&[1, 1, 200]),
            small_bytes: pick(&[0, 8]),
            event_bytes: pick(&[4000, usize::MAX]),
            compresses: pick(&[0, 1]) == 1,
            batch_ms: pick(&[20, 400]) as u64,
            windows: pick(&[1, 6, 24, 24]) as u64,
        }
    }

    /// Of the node with this number, which is not the root.
    fn parent(self, number: usize, rng: &mut SmallRng) -> usize {
        match self.forks {
            Forks::Lineages(count) => number.saturating_sub(count),
            Forks::Lockstep { main_is_first } => {
                let step = ((8 * number + 1).isqrt() - 1) / 2;
                let place = number - step * (step + 1) / 2;
                step * (step - 1) / 2
                    + if main_is_first { place.saturating_sub(1) } else { place.min(step - 1) }
            }
            Forks::Comb(leaves) => (number - 1) / (leaves + 1) * (leaves + 1),
            Forks::Full(children) => (number - 1) / children,
            Forks::Recent(reach) => number - rng.random_range(1..=reach.min(number)),
        }
    }

    /// Runs in lockstep are equally deep only after a whole step.
    fn ends_step(self, nodes: usize) -> bool {
        !matches!(self.forks, Forks::Lockstep { .. }) || (8 * nodes + 1).isqrt().pow(2) == 8 * nodes + 1
    }

    fn payload(self, number: usize, rng: &mut SmallRng) -> Payloads {
        let bytes = if number.is_multiple_of(self.large_every) { self.large_bytes } else { self.small_bytes };
        let (mut body, mut payload) = (vec![0; bytes], Payloads::default());
        if !self.compresses {
            rng.fill_bytes(&mut body);
        }
        let events = body.chunks(self.event_bytes).zip(["log", "packet"].into_iter().cycle());
        payload.push(None, events.map(|(body, kind)| Event { kind, time: None, body }));
        payload
    }

    /// Returns the tree's ids.
    async fn grow(self, tree: &Tree, rng: &mut SmallRng) -> Range<NodeId> {
        let first = persist(|| tree.open_stream("ingest-0")).await.expect("opening a stream");
        let (mut nodes, mut bytes) = (0, 0);
        while nodes < LEAST_NODES || nodes < TREE_NODES && bytes < TREE_BYTES {
            let (start, bytes_before) = (nodes, bytes);
            while bytes - bytes_before < BATCH_BYTES
                && (nodes - start < BATCH_NODES || !self.ends_step(nodes))
            {
                let parent = (nodes > 0).then(|| first + self.parent(nodes, rng) as u64);
                let payload = self.payload(nodes, rng);
                (nodes, bytes) = (nodes + 1, bytes + payload.byte_len());
                tree.model.lock().add(first, parent, payload);
            }
            let ids = first + start as u64..first + nodes as u64;
            persist(|| tree.append("ingest-0", ids.clone())).await.expect("appending");
            sleep(Duration::from_millis(self.batch_ms)).await;
        }
        first..first + nodes as u64
    }
}

fn settings() -> Settings {
    let mut settings = Settings::for_memory(MEMORY as u64);
    settings.runs.fan_in = FAN_IN;
    Settings {
        file_bytes: 1 << 20,
        excerpt_bytes: 256 << 10,
        log_bytes: 2 << 20,
        full_run_bytes: 768 << 10,
        ..settings
    }
}

fn stored_bytes(world: &World, kind: Option<Object>) -> usize {
    let keys = kind.map(|kind| world.stored(kind));
    let bucket = world.store.bucket.lock();
    let bytes = |key: &str| bucket.get(key).expect("it is listed").1.len();
    keys.map_or_else(|| bucket.keys().map(bytes).sum(), |keys| keys.iter().map(|key| bytes(key)).sum())
}

/// What the store holds meanwhile does not count.
async fn within<T>(world: &Arc<World>, bytes: usize, work: impl Future<Output = T>) -> T {
    let (limit, watched) = (ALLOCATOR.allocated() + bytes - stored_bytes(world, None), Arc::downgrade(world));
    let follow = move |more: usize| {
        let stored = stored_bytes(&watched.upgrade().expect("it makes a request"), None);
        ALLOCATOR.set_limit(limit + stored + more).expect("the limit has been kept");
    };
    follow(0);
    let uploads = world.store.trap_all(Mishap::Error, move |request| {
        if request.writes(Object::Cells) {
            follow(request.uploaded_bytes);
        }
        false
    });
    let result = work.await;
    uploads.release();
    ALLOCATOR.set_limit(usize::MAX).expect("it is above what is in use");
    result
}

/// Each answer is checked against a plain walk.
async fn ask(tree: &Tree, leaves: &[NodeId]) {
    for &leaf in leaves {
        persist(|| tree.path("query-0", leaf)).await.expect("a path");
    }
}

async fn build_and_ask(world: Arc<World>, shape: Shape, mut rng: SmallRng) {
    // The other roles have room for all of the tree.
    let roomy = Settings { memory_bytes: 32 * MEMORY as u64, ..settings() };
    let cluster = Cluster::start(&world, roomy, [1, 1, 1]).await;
    sleep(Duration::from_secs(2)).await;
    let tree = Tree::create(&cluster, "main", 1).await;
    let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::RunsManifest));
    let ids = shape.grow(&tree, &mut rng).await;
    sleep(Duration::from_secs(130)).await;
    let deepest = tree.model.lock().deepest_saved().expect("it has nodes");
    let leaves = [deepest, ids.end - 1, rng.random_range(ids.clone()), rng.random_range(ids.clone())];
    ask(&tree, &leaves).await;

    let (mut small, tree_bytes) = (settings(), stored_bytes(&world, Some(Object::Data)));
    small.runs.window_bytes = tree_bytes as u64 / shape.windows;
    *cluster.settings.lock() = small;
    cluster.restart("compact-0").await;
    stuck.release();
    let build = async {
        let began = world.now();
        while tree.describe("query-0").await.expect("a description").pack_lag_s > 0.0 {
            assert!(world.now() - began < Duration::from_secs(300), "the jobs never end");
            sleep(Duration::from_secs(1)).await;
        }
        fall_silent(&cluster).await
    };
    within(&world, JOB_MEMORY, build).await;

    let key = &world.stored(Object::RunsManifest)[0];
    let manifest = RunsManifest::decode(&world.store.bucket.lock().get(key).unwrap().1).unwrap();
    let tiers = manifest.runs.iter().map(|run| run.tier).counts();
    let (nodes, level_bytes) = ((ids.end - ids.start) as usize, manifest.bytes() as usize);
    println!(
        "  {nodes} nodes in {tree_bytes} bytes, and {level_bytes} in {} files of {tiers:?}",
        manifest.file_count()
    );
    assert!(!manifest.runs.iter().any(CellRun::is_final), "some runs are never merged");
    assert!(tiers.values().all(|&runs| runs <= 2 * FAN_IN), "the runs have piled up: {tiers:?}");
    // A copy repeats its common kinds, a trunk repeats a copy, and a node may have a route of its own.
    assert!(level_bytes <= 4 * tree_bytes + 16 * nodes, "the levels take {level_bytes} bytes");
    assert_no_garbage(&cluster, &[&tree]).await;
    assert_verified(&tree).await;
    ask(&tree, &leaves).await;
}

fn try_shape(seed: u64, choose: impl FnOnce(Shape) -> Shape) {
    let (_alone, mut rng) = (ONE_AT_A_TIME.lock(), SmallRng::seed_from_u64(seed));
    let shape = choose(Shape::draw(&mut rng));
    println!("seed {seed}: {shape:?}");
    let outcome = simulate(seed, async |world| build_and_ask(world, shape, rng).await);
    outcome.unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn any_shape_gets_its_levels_within_the_memory() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split("..").map(|seed| seed.parse().unwrap()).collect_tuple().expect("a range");
    (first..end).for_each(|seed| try_shape(seed, |shape| shape));
}

#[test]
fn forks_in_lockstep_get_their_levels_within_the_memory() {
    for main_is_first in [true, false] {
        let forks = Forks::Lockstep { main_is_first };
        try_shape(0, |any| Shape { forks, large_bytes: 0, small_bytes: 0, batch_ms: 400, windows: 6, ..any });
    }
}

#[test]
fn a_lineage_of_large_nodes_gets_its_levels_within_the_memory() {
    for large_bytes in [20_000, 500_000] {
        let forks = Forks::Lineages(1);
        try_shape(0, |any| Shape {
            forks,
            large_bytes,
            large_every: 1,
            compresses: false,
            windows: 24,
            ..any
        });
    }
}
