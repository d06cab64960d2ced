//! Nodes in one process, on a bucket in memory that is read from the files in `bucket/` or written to them.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use rootline_engine::{Environment, Host, Node, Peers, Settings};
use rootline_protocol::{Error, Result, Role};

const BUCKET: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/", env!("CARGO_CRATE_NAME"), "/bucket");

#[derive(Clone, Default)]
pub struct Cluster {
    store: Arc<InMemory>,
    nodes: Arc<Mutex<BTreeMap<String, Node>>>,
    seed: Arc<AtomicU64>,
}

impl Cluster {
    pub fn with_seed(seed: u64) -> Self {
        Cluster { seed: Arc::new(seed.into()), ..Cluster::default() }
    }

    pub async fn from_files() -> Self {
        Cluster::from_files_of(env!("CARGO_CRATE_NAME")).await
    }

    pub async fn from_files_of(test: &str) -> Self {
        let bucket = format!("{}/tests/{test}/bucket", env!("CARGO_MANIFEST_DIR"));
        // The nodes that wrote the bucket had lower seeds.
        let cluster = Cluster::with_seed(match test {
            "format_v6" => 15000,
            "format_v5" => 11000,
            "format_v4" => 6000,
            "format_v3" => 2000,
            _ => 1000,
        });
        copy(&LocalFileSystem::new_with_prefix(bucket).unwrap(), &cluster.store).await;
        cluster
    }

    pub async fn write_files(&self) {
        fs::create_dir(BUCKET).expect("the bucket is written only once");
        copy(&self.store, &LocalFileSystem::new_with_prefix(BUCKET).unwrap()).await;
    }

    /// All but the packs of formats 1 and 2, which are derived and no longer read.
    pub async fn objects(&self) -> Vec<(String, Bytes)> {
        objects(&self.store).await.into_iter().filter(|(key, _)| !key.contains("/pack")).collect()
    }

    #[allow(dead_code, reason = "only format 3 looks for the packs")]
    pub async fn keys(&self) -> Vec<String> {
        objects(&self.store).await.into_iter().map(|(key, _)| key).collect()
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
