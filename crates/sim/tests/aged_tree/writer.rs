//! Appends short lineages under one root, and knows the answer to every query about them.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use rootline_protocol::{Batch, Event, EventFilter, Format, NodeId, PathQuery, Payloads};
use rootline_protocol::{SearchQuery, StoreCost, reply};
use rootline_sim::{Cluster, persist};
use tokio::time::sleep;

pub const TREE: &str = "aged";
/// What two rounds of merging make of the runs from the log.
const FULL_RUN_FILES: u64 = 64;
const LINEAGE_NODES: u64 = 8;
/// Every run has a node with a key and a crash.
const NODES_A_CRASH: u64 = 64;
/// Streams take turns at being replaced, after this many nodes each.
const STREAM_NODES: u64 = 1 << 16;
const STREAMS: usize = 4;

pub struct Writer {
    pub cluster: Arc<Cluster>,
    root: NodeId,
    /// The first id and the number of nodes of each. The last few are in use.
    streams: Vec<(NodeId, u64)>,
    appends: usize,
    pub largest_manifest: usize,
    manifest: String,
}

impl Writer {
    pub async fn start(cluster: &Arc<Cluster>) -> Writer {
        sleep(Duration::from_secs(2)).await;
        let create = |node: rootline_engine::Node| async move {
            node.create_tree(TREE, Some(1)).await?;
            node.incarnation(TREE).await
        };
        let manifest = format!("trees/{:016x}/0/manifest", cluster.call("ingest-0", create).await.unwrap());
        let mut writer = Writer {
            cluster: cluster.clone(),
            root: 0,
            streams: Vec::new(),
            appends: 0,
            largest_manifest: 0,
            manifest,
        };
        writer.root = writer.open().await;
        let mut payloads = Payloads::default();
        payloads.push(None, []);
        writer.send(Batch { first_id: writer.root, parents: vec![None], payloads }).await;
        for _ in 0..STREAMS {
            writer.streams.push((writer.open().await, 0));
        }
        writer
    }

    pub fn nodes(&self) -> u64 {
        1 + self.streams.iter().map(|(_, nodes)| nodes).sum::<u64>()
    }

    /// Skips the merges that lead to full runs, with one slot for each. Queries go on meanwhile.
    pub async fn add_full_runs(&mut self, up_to_files: u64) {
        for run in 0..up_to_files.saturating_sub(self.nodes()).div_ceil(FULL_RUN_FILES) {
            self.append(FULL_RUN_FILES).await;
            sleep(Duration::from_millis(200)).await;
            if run % 16 == 0 {
                self.path("query-0", self.leaf_at(self.cluster.world.dice.roll(0..=1000), 1000)).await;
            }
            self.cluster.world.store.history.lock().clear();
        }
    }

    pub async fn append(&mut self, nodes: u64) {
        self.appends += 1;
        let turn = self.streams.len() - 1 - self.appends % STREAMS;
        if self.streams[turn].1 >= STREAM_NODES {
            self.streams.push((self.open().await, 0));
            return Box::pin(self.append(nodes)).await;
        }
        let (first, saved) = self.streams[turn];
        let mut batch = Batch { first_id: first + saved, ..Batch::default() };
        for number in saved..saved + nodes {
            batch.parents.push(Some(if number % LINEAGE_NODES == 0 {
                self.root
            } else {
                first + number - 1
            }));
            let key = (number % NODES_A_CRASH == 0).then(|| (first + number).to_string());
            let crash = key.as_ref().map(|_| Event { kind: "crash", time: None, body: b"" });
            batch.payloads.push(key.as_deref(), crash);
        }
        self.send(batch).await;
        self.streams[turn].1 += nodes;
        let manifest = self.cluster.world.store.bucket.lock().get(&self.manifest);
        self.largest_manifest = self.largest_manifest.max(manifest.map_or(0, |(_, bytes)| bytes.len()));
    }

    /// The end of a lineage, about `part` in `whole` of the way through the streams.
    pub fn leaf_at(&self, part: u64, whole: u64) -> NodeId {
        let mut lineages_before =
            (self.nodes() / LINEAGE_NODES).saturating_sub(2 * STREAMS as u64) * part / whole;
        for &(first, nodes) in &self.streams {
            match lineages_before.checked_sub(nodes / LINEAGE_NODES) {
                Some(left) => lineages_before = left,
                None => return first + (lineages_before + 1) * LINEAGE_NODES - 1,
            }
        }
        unreachable!("the streams have that many lineages")
    }

    pub async fn path(&self, via: &str, leaf: NodeId) -> StoreCost {
        let ask = move |node: rootline_engine::Node| async move {
            let reply = node.path(TREE, leaf, PathQuery::default(), Format::Arrow).await?;
            Ok((reply.summary.cost, reply.body.try_collect::<Vec<_>>().await?.concat()))
        };
        let (cost, body) = self.cluster.call(via, ask).await.unwrap();
        let expected: Vec<_> = [self.root].into_iter().chain(leaf + 1 - LINEAGE_NODES..=leaf).collect();
        assert_eq!(reply::decode(Format::Arrow, body.into()).unwrap().ids, expected);
        cost
    }

    /// Finds the last crash before `leaf` by its key.
    pub async fn find_key(&self, leaf: NodeId) {
        let id = self.crash_before(leaf);
        let found =
            self.cluster.call("query-0", |node| async move { node.find_key(TREE, &id.to_string()).await });
        assert_eq!(found.await.unwrap(), [id]);
    }

    /// Finds the crash with the least id by its kind.
    pub async fn search(&self) {
        let id = self.streams.iter().filter(|(_, nodes)| *nodes > 0).map(|(first, _)| *first).min().unwrap();
        let filter = EventFilter { kinds: Some(["crash".to_owned()].into()), ..Default::default() };
        let query = SearchQuery { filter, limit: 1, ..Default::default() };
        let page = self.cluster.call("query-0", |node| async move { node.search(TREE, query).await });
        assert_eq!(page.await.unwrap().rows.ids, [id]);
    }

    fn crash_before(&self, leaf: NodeId) -> NodeId {
        let (first, _) =
            self.streams.iter().find(|(first, nodes)| (*first..first + nodes).contains(&leaf)).unwrap();
        leaf - (leaf - first) % NODES_A_CRASH
    }

    async fn open(&self) -> NodeId {
        let open = || self.cluster.call("ingest-0", |node| async move { node.open_stream(TREE).await });
        persist(open).await.unwrap().value
    }

    /// There is no retry: age must cause no refusal.
    async fn send(&self, batch: Batch) {
        self.cluster.call("ingest-0", |node| async move { node.append(TREE, batch).await }).await.unwrap();
    }
}
