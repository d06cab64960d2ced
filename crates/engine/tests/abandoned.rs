//! A regular expression that would take many minutes stops when its caller leaves, in every call that takes one.
//! It needs real threads, which the simulation lacks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, LocalBoxFuture};
use futures::{FutureExt, TryStreamExt};
use object_store::memory::InMemory;
use parking_lot::Mutex;
use rootline_engine::{Environment, Host, Node, Peers, Settings};
use rootline_protocol::{
    Batch, ChildrenQuery, CountsQuery, Error, Event, EventFilter, Format, Leaves, NodeId,
};
use rootline_protocol::{OutcomesQuery, PathQuery, PathsQuery, Result, Role, SearchQuery};
use tokio::time::{sleep, timeout};

/// Only ever reached by a test that is about to fail.
const GIVE_UP: Duration = Duration::from_secs(60);
const NODES: u64 = 200;

#[derive(Default)]
struct Machine {
    nodes: Mutex<BTreeMap<String, Node>>,
    jobs: Arc<AtomicUsize>,
}

#[async_trait]
impl Peers for Machine {
    async fn call(&self, url: &str, request: Bytes) -> Result<Bytes> {
        let node = self.nodes.lock().get(url).cloned().ok_or_else(|| Error::unavailable("no such node"))?;
        Ok(node.answer_peer(request).await)
    }
}

impl Host for Machine {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    #[expect(clippy::disallowed_methods, reason = "this is the host")]
    fn compute(&self, job: Box<dyn FnOnce() + Send>) {
        let jobs = self.jobs.clone();
        jobs.fetch_add(1, SeqCst);
        std::thread::spawn(move || {
            job();
            jobs.fetch_sub(1, SeqCst);
        });
    }

    fn unix_ms(&self) -> u64 {
        0
    }
}

async fn until(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(GIVE_UP, wait).await.unwrap_or_else(|_| panic!("never: {what}"));
}

/// A chain whose second node has 4 MB of digits. Returns its ids' start.
async fn write_a_dump(node: &Node) -> NodeId {
    node.create_tree("t", Some(1)).await.unwrap();
    let first_id = node.open_stream("t").await.unwrap().value;
    let mut batch = Batch { first_id, ..Batch::default() };
    let dump =
        String::from_iter((0..250_000u64).map(|at| format!("{:016x}", at.wrapping_mul(0x9e3779b97f4a7c15))));
    for id in first_id..first_id + NODES {
        let body = if id == first_id + 1 { dump.as_bytes() } else { b"" };
        batch.parents.push((id > first_id).then(|| id - 1));
        batch.payloads.push(None, [Event { kind: "packet", time: None, body }]);
    }
    node.append("t", batch).await.unwrap();
    first_id
}

fn calls(node: &Node, root: NodeId) -> [(&'static str, LocalBoxFuture<'_, Result<()>>); 7] {
    let regex = Some("[0-7][0-9a-f]{9000}[^0-9a-f]".parse().unwrap());
    let (all, leaf) = (EventFilter { regex, ..EventFilter::of_kinds(["packet"]) }, root + NODES - 1);
    let filter = || all.clone();
    let path = |matching_only| {
        let query = PathQuery { filter: filter(), matching_only, ..PathQuery::default() };
        async move { node.path("t", leaf, query, Format::Json).await?.body.map_ok(drop).try_collect::<()>().await }
    };
    let paths = PathsQuery {
        leaves: Leaves::Ids(vec![leaf]),
        path: PathQuery { filter: filter(), ..Default::default() },
    };
    let paths = async move { node.paths("t", paths, Format::Json).await?.map_ok(drop).try_collect().await };
    fn call<'a, T>(call: impl Future<Output = Result<T>> + 'a) -> LocalBoxFuture<'a, Result<()>> {
        call.map(|reply| reply.map(drop)).boxed_local()
    }
    [
        ("path", call(path(false))),
        ("matching nodes of a path", call(path(true))),
        ("paths", call::<()>(paths)),
        ("search", call(node.search("t", SearchQuery { filter: filter(), ..Default::default() }))),
        (
            "children",
            call(node.children("t", root, ChildrenQuery { filter: filter(), ..Default::default() })),
        ),
        ("counts", call(node.counts("t", CountsQuery { filter: filter(), ..Default::default() }))),
        (
            "outcomes",
            call(node.outcomes("t", leaf, OutcomesQuery { filter: filter(), ..Default::default() })),
        ),
    ]
}

/// The test has one I/O thread, so a match on that would stop it too.
#[tokio::test]
async fn a_regular_expression_ends_with_its_request() {
    let (machine, store) = (Arc::new(Machine::default()), Arc::new(InMemory::new()));
    let start = async |role: Role| {
        let (url, seed) = (format!("http://{role:?}"), role as u64);
        let environment = Environment {
            store: store.clone(),
            stripes: 1,
            peers: machine.clone(),
            host: machine.clone(),
            seed,
        };
        let settings = Settings { largest_span_bytes: 16 << 20, memory_bytes: 4 << 30, ..Settings::tiny() };
        let node = Node::start(role, url.clone(), environment, settings).await.unwrap();
        machine.nodes.lock().insert(url, node.clone());
        node
    };
    let node = start(Role::Ingest).await;
    let root = write_a_dump(&node).await;
    let jobs = || machine.jobs.load(SeqCst);

    // First from the log's blocks, then from runs and spans.
    for is_compacted in [false, true] {
        if is_compacted {
            start(Role::Compact).await;
            let has_spans =
                async || node.tree_status("t").await.is_ok_and(|status| status.levels[0].spans > 0);
            until("spans are built", has_spans).await;
        }
        for (name, call) in calls(&node, root) {
            let is_at_work = async || {
                for _ in 0..20 {
                    sleep(Duration::from_millis(10)).await;
                    if jobs() == 0 {
                        return false;
                    }
                }
                true
            };
            tokio::select! {
                biased;
                reply = call => panic!("{name} has ended by itself: {reply:?}"),
                () = until("it matches", is_at_work) => {}
            }
            until(&format!("{name} stops"), async || jobs() == 0).await;
        }
    }
}
