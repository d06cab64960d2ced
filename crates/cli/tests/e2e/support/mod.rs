//! Starts clusters for the tests.

mod gateway;
mod http;
mod minio;
mod program;

use std::time::Duration;

use rootline_local::{Cluster, Config, Role};
use serde_json::Value;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

pub use gateway::{failing_gateway, pausing_gateway};
#[cfg(feature = "sql")]
pub use http::Reply;
pub use http::{Http, chain, event, ids_of, node};
pub use program::{Ended, PROGRAM, Program};

/// Far longer than anything should take, so that only a hang reaches it.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub struct World {
    pub cluster: Cluster,
    pub dir: TempDir,
}

impl World {
    /// Two ingest nodes, a query node and a compact node, on the stand-in store without delays.
    pub async fn start() -> World {
        World::with(|_| {}).await
    }

    pub async fn with(change: impl FnOnce(&mut Config)) -> World {
        let dir = tempfile::tempdir().unwrap();
        let mut config = Config::new(PROGRAM, dir.path().join("cluster"));
        (config.query, config.compact, config.store_profile) = (1, 1, "instant".into());
        change(&mut config);
        World { cluster: Cluster::start(config).await.unwrap(), dir }
    }

    /// The query node.
    pub fn http(&self) -> Http {
        Http::new(self.cluster.url())
    }

    /// Every node that takes requests: the query nodes, then the ingest nodes.
    pub fn every_node(&self) -> Vec<Http> {
        [Role::Query, Role::Ingest]
            .iter()
            .flat_map(|&role| self.cluster.urls(role))
            .map(|url| Http::new(&url))
            .collect()
    }

    pub fn store(&self) -> Http {
        Http::new(&self.cluster.urls(Role::Store)[0])
    }

    pub async fn set_faults(&self, faults: Value) {
        let store = self.store();
        assert!(store.send(store.request("PUT", "/_faults").json(&faults)).await.status < 300);
    }

    pub fn program(&self) -> Program {
        let mut program = Program::new(self.cluster.url(), self.dir.path());
        program.cache = Some(self.dir.path().join("cluster/paths"));
        program
    }

    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.dir.path().join(name), content).unwrap();
    }
}

/// Runs a test on the stand-in store, and again on MinIO where there is one.
pub async fn on_each_store(test: impl AsyncFn(&mut World)) {
    test(&mut World::start().await).await;
    if let Some(program) = std::env::var_os("ROOTLINE_TEST_MINIO") {
        println!("passed on the stand-in; now on MinIO");
        let minio = minio::Minio::start(&program).await;
        test(&mut World::with(|config| config.bucket = Some(minio.bucket.clone())).await).await;
    }
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        sleep(Duration::from_millis(50)).await;
    }
}
