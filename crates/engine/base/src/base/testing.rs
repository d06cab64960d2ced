//! An environment for unit tests: a bucket in memory, no peers, and the test's own thread.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use object_store::ObjectStore;
use rootline_protocol::{Error, Result};

use super::{Environment, Host, Peers};

struct Alone;

pub fn environment(store: Arc<dyn ObjectStore>, seed: u64) -> Environment {
    Environment { store, stripes: 1, peers: Arc::new(Alone), host: Arc::new(Alone), seed }
}

#[async_trait]
impl Peers for Alone {
    async fn call(&self, _: &str, _: Bytes) -> Result<Bytes> {
        Err(Error::unavailable("no such node"))
    }
}

impl Host for Alone {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn compute(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn unix_ms(&self) -> u64 {
        0
    }
}
