//! Jobs keep to their memory, and copy a shared prefix once, however large the events are and however well they
//! compress. Sizes are a sixteenth of those at `--memory 512MiB`.
//!
//! The allocator refuses what passes the budget, which aborts the test.

use std::sync::Arc;
use std::time::Duration;

use cap::Cap;
use mimalloc::MiMalloc;
use parking_lot::Mutex;
use rootline_engine::Settings;
use rootline_protocol::{CountsQuery, Event, NodeId, Payloads};
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, assert_verified, fall_silent};
use rootline_sim::world::{Mishap, World, simulate};
use rootline_sim::{Cluster, Tree, persist};

#[global_allocator]
static ALLOCATOR: Cap<MiMalloc> = Cap::new(MiMalloc, usize::MAX);
/// The stories share the allocator.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

const MEMORY: usize = 32 << 20;
const LARGE: usize = 256 << 10;

fn settings() -> Settings {
    Settings {
        block_bytes: 6 << 10,
        file_bytes: 1 << 20,
        excerpt_bytes: 256 << 10,
        ..Settings::for_memory(MEMORY as u64)
    }
}

struct Scribe {
    tree: Arc<Tree>,
    stream: NodeId,
    sent: NodeId,
}

impl Scribe {
    fn add(&self, parent: Option<NodeId>, kind: &str, body: &[u8]) -> NodeId {
        let mut payload = Payloads::default();
        payload.push(None, [Event { kind, time: None, body }]);
        self.tree.model.lock().add(self.stream, parent, payload)
    }

    async fn send(&mut self) {
        let ids = self.sent..self.tree.model.lock().next_id(self.stream);
        persist(|| self.tree.append("ingest-0", ids.clone())).await.expect("appending");
        self.sent = ids.end;
    }

    /// Makes each branch 200 small nodes longer, in 20 batches. Returns a tip.
    async fn grow(&mut self, mut tips: Vec<NodeId>) -> NodeId {
        for _ in 0..20 {
            for tip in &mut tips {
                (0..10).for_each(|_| *tip = self.add(Some(*tip), "log", b"step"));
            }
            self.send().await;
        }
        tips[0]
    }

    fn noise(&self) -> Vec<u8> {
        (0..LARGE).map(|_| self.tree.dice().roll(0..=255)).collect()
    }
}

/// Tells a story about a tree of one partition.
fn tell<T>(settings: Settings, story: impl AsyncFnOnce(&World, Scribe) -> T) -> T {
    let _alone = ONE_AT_A_TIME.lock();
    let story = async |world: Arc<World>| {
        let cluster = Cluster::start(&world, settings, [1, 1, 1]).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        let tree = Tree::create(&cluster, "main", 1).await;
        let stream = persist(|| tree.open_stream("ingest-0")).await.expect("opening a stream");
        story(&world, Scribe { tree, stream, sent: stream }).await
    };
    simulate(0, story).unwrap_or_else(|failure| panic!("{failure}")).value
}

async fn within_memory<T>(work: impl Future<Output = T>) -> T {
    ALLOCATOR.set_limit(ALLOCATOR.allocated() + MEMORY).expect("it is above what is in use");
    let result = work.await;
    ALLOCATOR.set_limit(usize::MAX).expect("it is above what is in use");
    result
}

/// `write` appends while no job can be claimed, and gives a leaf. Returns the bytes of the spans that are then built.
fn build(write: impl AsyncFnOnce(&mut Scribe) -> NodeId) -> usize {
    tell(settings(), async |world, mut scribe| {
        let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::LevelsManifest));
        let (leaf, tree) = (write(&mut scribe).await, &scribe.tree);
        tokio::time::sleep(Duration::from_secs(20)).await;
        stuck.release();
        within_memory(fall_silent(&tree.cluster)).await;

        assert_no_garbage(&tree.cluster, &[tree]).await;
        assert_verified(tree).await;
        tree.path("query-0", leaf).await.expect("a path");
        let bytes = |key: &String| world.store.bucket.lock().get(key).expect("it is listed").1.len();
        world.stored(Object::Spans).iter().map(bytes).sum()
    })
}

#[test]
fn a_large_root_is_copied_once_for_all_its_branches() {
    for branches in [3, 200] {
        let bytes = build(async |scribe| {
            let root = scribe.add(None, "snapshot", &scribe.noise());
            scribe.send().await;
            scribe.grow(vec![root; branches]).await
        });
        assert!((LARGE..2 * LARGE).contains(&bytes), "{bytes} bytes of spans for {branches} branches");
    }
}

/// A span that ends in the trunk has a copy of its own nodes, so twice is allowed.
#[test]
fn large_nodes_are_not_copied_for_the_branches_at_every_depth_below_them() {
    let bytes = build(async |scribe| {
        let mut trunk = Vec::new();
        for depth in 0..100 {
            let body = if depth % 25 == 0 { scribe.noise() } else { b"step".to_vec() };
            trunk.push(scribe.add(trunk.last().copied(), "log", &body));
        }
        scribe.send().await;
        scribe.grow(trunk).await
    });
    assert!((4 * LARGE..9 * LARGE).contains(&bytes), "{bytes} bytes of spans");
}

#[test]
fn a_chain_of_large_events_that_compress_well_is_built_within_the_memory() {
    // Where every node is large its block says so. Where the ends of stretches are small, nothing does.
    for small_nodes in [0, 20] {
        let bytes = build(async |scribe| {
            let mut tip = None;
            for _ in 0..300 {
                tip = Some(scribe.add(tip, "snapshot", &[0; LARGE]));
                (0..small_nodes).for_each(|_| tip = Some(scribe.add(tip, "log", b"step")));
                scribe.send().await;
            }
            tip.expect("there are nodes")
        });
        assert!(bytes > 0);
    }
}

/// Appends 40 MB of `core` events, which are rare by their number, and one `crash`. All get into one file.
async fn write_dumps(world: &World, scribe: &mut Scribe) {
    let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Manifest));
    scribe.add(None, "crash", b"disk full");
    for dump in 0..700 {
        scribe.add(None, if dump % 7 < 3 { "core" } else { "state" }, &[0; LARGE / 2]);
        for _ in 0..4 {
            scribe.add(None, "log", b"step");
        }
        if dump % 10 == 9 {
            scribe.send().await;
        }
    }
    stuck.release();
}

fn has_excerpt(world: &World, kind: &str) -> bool {
    world.stored(Object::Data).iter().any(|key| world.inspect(key).contains(&format!("excerpt of {kind:?}")))
}

async fn count_cores(tree: &Tree) {
    let mut query = CountsQuery::default();
    query.filter.kinds = Some(["core".to_owned()].into());
    assert_eq!(within_memory(tree.counts(&query)).await.expect("counting").total, 300);
    assert_verified(tree).await;
}

#[test]
fn a_kind_of_large_events_gets_no_excerpt_and_other_kinds_keep_theirs() {
    tell(Settings { rare_kinds_share: 2, ..settings() }, async |world, mut scribe| {
        write_dumps(world, &mut scribe).await;
        within_memory(fall_silent(&scribe.tree.cluster)).await;
        assert_eq!(["core", "crash"].map(|kind| has_excerpt(world, kind)), [false, true]);
        count_cores(&scribe.tree).await;
    });
}

#[test]
fn a_large_excerpt_of_an_earlier_version_is_neither_decoded_nor_damaged() {
    tell(
        Settings { rare_kinds_share: 2, excerpt_bytes: usize::MAX, ..settings() },
        async |world, mut scribe| {
            write_dumps(world, &mut scribe).await;
            let cluster = &scribe.tree.cluster;
            fall_silent(cluster).await;
            assert!(has_excerpt(world, "core"));
            *cluster.settings.lock() = settings();
            cluster.restart_all().await;
            fall_silent(cluster).await;
            count_cores(&scribe.tree).await;
        },
    );
}
