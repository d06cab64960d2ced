//! `rootline demo`: the whole job in small. Workers explore a buggy system by forking one another's states,
//! until a run crashes; then the cluster alone tells how it came to that.

mod replicas;

use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rootline_client::Client;
use rootline_local::{Cluster, Config};
use rootline_protocol::{Event, EventFilter, NodeId, PathQuery, SearchQuery};

use crate::exit::interruption;
use crate::output::{EventLines, count, print};
use replicas::Replicas;

const TREE: &str = "demo";
const WORKERS: usize = 4;
const ROLLOUT_STEPS: usize = 150;
/// A rollout starts from one of the latest states.
const RECENT_STATES: usize = 8;

/// What the workers share.
#[derive(Default)]
struct Search {
    /// States whose nodes are durable, so that any worker may fork them.
    frontier: Mutex<Vec<(NodeId, Replicas)>>,
    crashed: AtomicBool,
}

pub async fn run() -> Result<()> {
    let interrupted = interruption()?;
    let dir = tempfile::Builder::new().prefix("rootline-demo-").tempdir()?;
    let config = Config {
        query: 1,
        compact: 1,
        memory: Some("1GiB".into()),
        ..Config::new(std::env::current_exe()?, dir.path())
    };
    // Either way the cluster is dropped, which ends its processes, before its folder is removed.
    tokio::select! {
        biased;
        () = interrupted => bail!("interrupted"),
        done = show(config) => done,
    }
}

async fn show(config: Config) -> Result<()> {
    print("Starting an object store, 2 ingest nodes, a query node and a compact node, each as a process...")?;
    let cluster = Cluster::start(config).await?;
    let client = Client::new(cluster.url())?;
    client.create_tree(TREE, None).await?;

    print(format!("{WORKERS} workers simulate a replicated log under faults, forking each other's runs..."))?;
    let search = Search::default();
    try_join_all((0..WORKERS).map(|_| explore(&client, &search))).await?;

    let query = SearchQuery { filter: kinds(&["crash"]), limit: 1, ..SearchQuery::default() };
    let crash = first_match(&client, query).await?;
    let tree = client.describe_tree(TREE).await?;
    print(format!("A run crashed at node {crash}, in a tree of {}.", count(tree.nodes, "node")))?;

    let (started, filter) = (Instant::now(), kinds(&["fault", "election", "crash"]));
    let path =
        client.path(TREE, crash, &PathQuery { filter, matching_only: true, ..PathQuery::default() }).await?;
    let (nodes, elapsed) = (count(path.summary.nodes, "node"), started.elapsed().as_millis());
    print(format!("\n$ rootline path {TREE} {crash} --kinds fault,election,crash"))?;
    let lines = EventLines { heading: true, ..EventLines::for_stdout() };
    lines.write(&mut io::stdout(), &path.rows)?;
    print(format!("A path of {nodes}, read in {elapsed} ms."))?;

    print(format!("\n$ rootline path {TREE} {crash} --last 5"))?;
    let end = client.path(TREE, crash, &PathQuery { last: Some(5), ..PathQuery::default() }).await?;
    lines.write(&mut io::stdout(), &end.rows)?;
    print(
        "\nThe bug: a replica that is behind can win the election. Keep a cluster with: rootline up --dir data",
    )
}

/// One worker: forks a recent state, runs on from it, and offers where it got to.
async fn explore(client: &Client, search: &Search) -> Result<()> {
    let (writer, mut random) = (client.writer(TREE).await?, SmallRng::from_os_rng());
    while !search.crashed.load(Ordering::Relaxed) {
        let (mut node, mut state) = search.pick(&mut random);
        for _ in 0..ROLLOUT_STEPS {
            let seen = state.step(&mut random);
            let time = Some(state.clock_ms);
            let events: Vec<_> =
                seen.iter().map(|(kind, text)| Event { kind, time, body: text.as_bytes() }).collect();
            node = Some(writer.append(node, None, &events).await?);
            if state.crashed {
                search.crashed.store(true, Ordering::Relaxed);
                break;
            }
        }
        writer.flush().await?;
        if let Some(node) = node.filter(|_| !state.crashed) {
            search.frontier.lock().expect("no worker panics").push((node, state));
        }
    }
    writer.close().await?;
    Ok(())
}

impl Search {
    fn pick(&self, random: &mut impl Rng) -> (Option<NodeId>, Replicas) {
        let frontier = self.frontier.lock().expect("no worker panics");
        let recent = &frontier[frontier.len().saturating_sub(RECENT_STATES)..];
        recent.choose(random).map_or_else(Default::default, |(node, state)| (Some(*node), state.clone()))
    }
}

async fn first_match(client: &Client, mut query: SearchQuery) -> Result<NodeId> {
    loop {
        let page = client.search(TREE, &query).await?;
        if let Some(&id) = page.rows.ids.first() {
            return Ok(id);
        }
        query.cursor = Some(page.cursor.context("the search did not find the crash")?);
    }
}

fn kinds(kinds: &[&str]) -> EventFilter {
    EventFilter {
        kinds: Some(kinds.iter().map(|kind| kind.to_string()).collect()),
        contains: None,
        ..EventFilter::default()
    }
}
