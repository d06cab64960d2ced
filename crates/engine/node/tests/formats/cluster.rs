//! Nodes in one process, on a bucket in memory that is read from the files in `buckets/` or written to them.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use rootline_engine::{Environment, Host, Node, Peers, Settings};
use rootline_protocol::{Error, Result, Role};

use crate::watched::Watched;

const BUCKETS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/buckets");

#[derive(Clone, Default)]
pub struct Cluster {
    store: Arc<Watched>,
    nodes: Arc<Mutex<BTreeMap<String, Node>>>,
    seed: Arc<AtomicU64>,
}

impl Cluster {
    pub fn with_seed(seed: u64) -> Self {
        Cluster { seed: Arc::new(seed.into()), ..Cluster::default() }
    }

    pub async fn from_files(bucket: &str) -> Self {
        // The nodes that wrote the bucket had lower seeds.
        let cluster = Cluster::with_seed(match bucket {
            "v1" | "v2" => 1000,
            "v3" => 2000,
            "v4" => 6000,
            "v5" => 11000,
            "v6" => 15000,
            "v7" | "v7-accidents" => 30000,
            "v8-pruned" => 60000,
            "v10-release" => 80000,
            "v11-cells" => 110_000,
            _ => 50000,
        });
        cluster.add_files(bucket).await;
        cluster
    }

    pub async fn add_files(&self, bucket: &str) {
        copy(&LocalFileSystem::new_with_prefix(format!("{BUCKETS}/{bucket}")).unwrap(), &self.store).await;
    }

    pub async fn write_files(&self, bucket: &str) {
        let folder = format!("{BUCKETS}/{bucket}");
        fs::create_dir(&folder).expect("a bucket is written only once");
        copy(&self.store.objects, &LocalFileSystem::new_with_prefix(folder).unwrap()).await;
    }

    /// What is left if all nodes die now. Its clock is later.
    pub async fn after_a_crash(&self) -> Self {
        let cluster = Cluster::with_seed(self.seed.load(Ordering::Relaxed) + 1000);
        copy(&self.store.objects, &cluster.store).await;
        cluster
    }

    /// The same after each change that `work` makes to the levels.
    pub async fn steps_of(&self, work: impl Future<Output = ()>) -> Vec<Self> {
        *self.store.steps.lock() = Some(Vec::new());
        work.await;
        let step = |objects| Cluster {
            store: Watched { objects: Arc::new(objects), ..Watched::default() }.into(),
            ..Cluster::with_seed(self.seed.load(Ordering::Relaxed) + 1000)
        };
        self.store.steps.lock().take().into_iter().flatten().map(step).collect()
    }

    /// The keys that were read since the last call.
    pub fn take_reads(&self) -> Vec<String> {
        std::mem::take(&mut self.store.reads.lock())
    }

    /// From now on, reads of these keys never end.
    pub fn stick(&self, keys: Vec<String>) {
        *self.store.stuck.lock() = keys;
    }

    /// All but the packs of formats 1 and 2, which are derived and no longer read.
    pub async fn objects(&self) -> Vec<(String, Bytes)> {
        objects(&self.store.objects).await.into_iter().filter(|(key, _)| !key.contains("/pack")).collect()
    }

    pub async fn keys(&self) -> Vec<String> {
        objects(&self.store.objects).await.into_iter().map(|(key, _)| key).collect()
    }

    pub fn environment(&self) -> Environment {
        let (this, seed) = (Arc::new(self.clone()), self.seed.fetch_add(1, Ordering::Relaxed));
        Environment { store: self.store.clone(), stripes: 1, peers: this.clone(), host: this, seed }
    }

    pub async fn start(&self, role: Role) -> Node {
        let settings = Settings { file_bytes: 16 << 10, ..Settings::tiny() };
        self.start_with(role, settings).await
    }

    pub async fn start_with(&self, role: Role, settings: Settings) -> Node {
        let url = format!("http://{role:?}").to_lowercase();
        let node = Node::start(role, url.clone(), self.environment(), settings).await.unwrap();
        self.nodes.lock().insert(url, node.clone());
        node
    }
}

async fn objects(store: &dyn ObjectStore) -> Vec<(String, Bytes)> {
    let read = async |key: Path| Ok((key.to_string(), store.get(&key).await?.bytes().await?));
    store.list(None).and_then(|object| read(object.location)).try_collect().await.unwrap()
}

async fn copy(from: &dyn ObjectStore, to: &dyn ObjectStore) {
    for (key, bytes) in objects(from).await {
        to.put(&key.into(), bytes.into()).await.unwrap();
    }
}

#[async_trait]
impl Peers for Cluster {
    async fn call(&self, url: &str, request: Bytes) -> Result<Bytes> {
        let node = self.nodes.lock().get(url).cloned().ok_or_else(|| Error::unavailable("no such node"))?;
        Ok(node.answer_peer(request).await)
    }
}

impl Host for Cluster {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn compute(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn unix_ms(&self) -> u64 {
        // Each cluster is later than the one that wrote the bucket, so unmerged slots show as lag.
        1_800_000_000_000 + self.seed.load(Ordering::Relaxed) * 1000
    }
}
