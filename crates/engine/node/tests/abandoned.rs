//! A regular expression that would take many minutes stops when its caller leaves, in every call that takes one.
//! Until then it holds up no other query. It needs real threads, which the simulation lacks.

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
    store: Arc<InMemory>,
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

fn calls(node: &Node, root: NodeId, has_regex: bool) -> [(&'static str, LocalBoxFuture<'_, Result<()>>); 7] {
    let regex = has_regex.then(|| "[0-7][0-9a-f]{9000}[^0-9a-f]".parse().unwrap());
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

impl Machine {
    async fn start(self: &Arc<Self>, role: Role, memory_bytes: u64) -> Node {
        let (url, seed, store) = (format!("http://{role:?}"), role as u64, self.store.clone());
        let environment = Environment { store, stripes: 1, peers: self.clone(), host: self.clone(), seed };
        let settings = Settings { memory_bytes, ..Settings::tiny() };
        let node = Node::start(role, url.clone(), environment, settings).await.unwrap();
        self.nodes.lock().insert(url, node.clone());
        node
    }

    async fn compact(self: &Arc<Self>, node: &Node) {
        self.start(Role::Compact, 4 << 30).await;
        let has_spans = async || node.tree_status("t").await.is_ok_and(|status| status.levels[0].spans > 0);
        until("spans are built", has_spans).await;
    }

    fn is_idle(&self) -> bool {
        self.jobs.load(SeqCst) == 0
    }

    /// Runs `meanwhile` once `call` is matching, and then leaves the call.
    async fn interrupt(&self, name: &str, call: LocalBoxFuture<'_, Result<()>>, meanwhile: impl Future) {
        let is_at_work = async || {
            for _ in 0..20 {
                sleep(Duration::from_millis(10)).await;
                if self.is_idle() {
                    return false;
                }
            }
            true
        };
        tokio::select! {
            biased;
            reply = call => panic!("{name} has ended by itself: {reply:?}"),
            _ = until("it matches", is_at_work).then(|()| meanwhile) => {}
        }
        until(&format!("{name} stops"), async || self.is_idle()).await;
    }
}

/// The test has one I/O thread, so a match on that would stop it too.
#[tokio::test]
async fn a_regular_expression_ends_with_its_request() {
    let machine = Arc::new(Machine::default());
    let node = machine.start(Role::Ingest, 4 << 30).await;
    let root = write_a_dump(&node).await;

    // First from the log's blocks, then from runs and spans.
    for is_compacted in [false, true] {
        if is_compacted {
            machine.compact(&node).await;
        }
        for (name, call) in calls(&node, root, true) {
            machine.interrupt(name, call, async {}).await;
        }
    }
}

/// The dump is larger than any of this node's budgets.
#[tokio::test]
async fn a_regular_expression_holds_up_no_call_without_one() {
    let machine = Arc::new(Machine::default());
    let root = write_a_dump(&machine.start(Role::Ingest, 4 << 30).await).await;
    let node = machine.start(Role::Query, 64 << 20).await;
    for (name, call) in calls(&node, root, true) {
        let others = async {
            for (other, call) in calls(&node, root, false) {
                timeout(GIVE_UP, call).await.unwrap_or_else(|_| panic!("{other} waits for {name}")).unwrap();
            }
        };
        machine.interrupt(name, call, others).await;
    }
}
