//! Appends lineages under one root, and knows the answer to every query about them.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use rootline_protocol::{Batch, Event, EventFilter, Format, NodeId, PathQuery, Payloads};
use rootline_protocol::{SearchQuery, StoreCost, reply};
use rootline_sim::{Cluster, persist};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_128;

pub const TREE: &str = "aged";
/// The first of them has a crash.
const RUN_NODES: u64 = 128;
/// Enough for a path to pass through several cells.
const LINEAGE_NODES: u64 = 2048;
/// Streams take turns at being replaced, after this many nodes each.
const STREAM_NODES: u64 = 1 << 16;
const STREAMS: usize = 4;

pub struct Writer {
    pub cluster: Arc<Cluster>,
    root: NodeId,
    /// The first id and the number of nodes of each. The last few are in use.
    streams: Vec<(NodeId, u64)>,
    pub appends: u64,
    pub largest_manifests: [usize; 2],
    manifests: [String; 2],
}

impl Writer {
    pub async fn start(cluster: &Arc<Cluster>) -> Writer {
        sleep(Duration::from_secs(2)).await;
        let create = |node: rootline_engine::Node| async move {
            node.create_tree(TREE, Some(1)).await?;
            node.incarnation(TREE).await
        };
        let incarnation = cluster.call("ingest-0", create).await.unwrap();
        let mut writer = Writer {
            cluster: cluster.clone(),
            root: 0,
            streams: Vec::new(),
            appends: 0,
            largest_manifests: [0; 2],
            manifests: ["0", "runs"].map(|folder| format!("trees/{incarnation:016x}/{folder}/manifest")),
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

    pub async fn append(&mut self) {
        let turn = self.streams.len() - 1 - self.appends as usize % STREAMS;
        if self.streams[turn].1 >= STREAM_NODES {
            self.streams.push((self.open().await, 0));
            return Box::pin(self.append()).await;
        }
        let (first, saved) = self.streams[turn];
        let mut batch = Batch { first_id: first + saved, ..Batch::default() };
        for number in saved..saved + RUN_NODES {
            let id = first + number;
            batch.parents.push(Some(if number % LINEAGE_NODES == 0 { self.root } else { id - 1 }));
            let kind = if number == saved { "crash" } else { "step" };
            batch
                .payloads
                .push(Some(&key_of(id)), [Event { kind, time: None, body: &hash(!id).to_le_bytes() }]);
        }
        self.send(batch).await;
        self.streams[turn].1 += RUN_NODES;
        self.appends += 1;
        for (manifest, largest) in self.manifests.iter().zip(&mut self.largest_manifests) {
            let stored = self.cluster.world.store.bucket.lock().get(manifest);
            *largest = stored.map_or(0, |(_, bytes)| bytes.len()).max(*largest);
        }
    }

    pub fn assert_no_garbage_was_forgotten(&self) {
        for text in self.manifests.iter().map(|manifest| self.cluster.world.inspect(manifest)) {
            assert_eq!(
                text.lines().map(str::trim).find(|line| line.starts_with("overflowed")),
                Some("overflowed: 0,")
            );
        }
    }

    /// The end of a lineage, about `part` in `whole` of the way through the streams.
    pub fn leaf_at(&self, part: u64, whole: u64) -> NodeId {
        let lineages: u64 = self.streams.iter().map(|(_, nodes)| nodes / LINEAGE_NODES).sum();
        let mut lineages_before = lineages * part / whole;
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

    pub async fn find_key(&self, id: NodeId) {
        let found =
            self.cluster.call("query-0", |node| async move { node.find_key(TREE, &key_of(id)).await });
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

    async fn open(&self) -> NodeId {
        let open = || self.cluster.call("ingest-0", |node| async move { node.open_stream(TREE).await });
        persist(open).await.unwrap().value
    }

    /// There is no retry: age must cause no refusal.
    async fn send(&self, batch: Batch) {
        self.cluster.call("ingest-0", |node| async move { node.append(TREE, batch).await }).await.unwrap();
    }
}

fn hash(id: NodeId) -> u128 {
    xxh3_128(&id.to_le_bytes())
}

fn key_of(id: NodeId) -> String {
    format!("{:032x}", hash(id))
}
