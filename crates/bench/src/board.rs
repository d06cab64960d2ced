//! Notes that generators leave for each other and for later runs, kept in the cluster itself: each is a
//! root of a second, small tree, found by its key.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rootline_client::Client;
use rootline_protocol::{Batch, Event, NodeId, PathQuery, Payloads};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;

use crate::args::Shard;
use crate::report::Merge;

const POLL: Duration = Duration::from_millis(5);
/// A longer note has several events.
const EVENT_BYTES: usize = 1 << 20;

pub fn name(tree: &str) -> String {
    format!("{tree}-notes")
}

pub struct Board {
    client: Client,
    name: String,
    shard: Shard,
    run: String,
    /// All generators meet at the same points in the same order, so a number names each.
    meetings: AtomicU32,
    next_id: Mutex<Option<NodeId>>,
}

impl Board {
    pub async fn open(client: Client, tree: &str, shard: Shard, run: &str) -> Result<Board> {
        let name = name(tree);
        client.create_tree(&name, Some(1)).await?;
        Ok(Board { client, name, shard, run: run.into(), meetings: 0.into(), next_id: Mutex::new(None) })
    }

    /// For work that this generator shares with no other.
    pub fn alone(&self) -> Board {
        Board {
            client: self.client.clone(),
            name: self.name.clone(),
            shard: Shard::ALONE,
            run: self.run.clone(),
            meetings: 0.into(),
            next_id: Mutex::new(None),
        }
    }

    /// One generator watches the tree for all.
    pub fn is_first(&self) -> bool {
        self.shard.index == 0
    }

    pub fn generators(&self) -> u64 {
        self.shard.count
    }

    pub async fn post(&self, key: &str, body: &[u8]) -> Result<()> {
        let mut next_id = self.next_id.lock().await;
        let first_id = match next_id.take() {
            Some(id) => id,
            None => self.client.open_stream(&self.name).await?,
        };
        let mut payloads = Payloads::default();
        payloads
            .push(Some(key), body.chunks(EVENT_BYTES).map(|body| Event { kind: "note", time: None, body }));
        self.client.append(&self.name, &Batch { first_id, parents: vec![None], payloads }).await?;
        *next_id = Some(first_id + 1);
        Ok(())
    }

    pub async fn read(&self, key: &str) -> Result<Option<Vec<u8>>> {
        let Some(&id) = self.client.find_key(&self.name, key).await?.first() else { return Ok(None) };
        self.body(id).await.map(Some)
    }

    async fn body(&self, id: NodeId) -> Result<Vec<u8>> {
        let note = self.client.path(&self.name, id, &PathQuery::default()).await?.rows.payloads;
        Ok(note.get(0).events().flat_map(|event| event.body).copied().collect())
    }

    /// Waits until `count` notes have this key.
    pub async fn wait(&self, key: &str, count: u64) -> Result<()> {
        while (self.client.find_key(&self.name, key).await?.len() as u64) < count {
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    }

    /// Returns once every generator has come to this point.
    pub async fn meet(&self) -> Result<()> {
        self.exchange(Vec::new()).await.map(drop)
    }

    /// The same, with what all of them have counted.
    pub async fn merged<T: Merge + Serialize + DeserializeOwned>(&self, own: T) -> Result<T> {
        let mut all = None::<T>;
        for id in self.exchange(postcard::to_stdvec(&own)?).await? {
            let other =
                postcard::from_bytes(&self.body(id).await?).context("a generator is of another version")?;
            match &mut all {
                Some(all) => all.merge(other),
                None => all = Some(other),
            }
        }
        Ok(all.unwrap_or(own))
    }

    /// Returns every generator's note, or none if this one is alone.
    async fn exchange(&self, note: Vec<u8>) -> Result<Vec<NodeId>> {
        if self.shard.count == 1 {
            return Ok(Vec::new());
        }
        let key = format!("run {} meeting {}", self.run, self.meetings.fetch_add(1, Relaxed));
        self.post(&key, &note).await?;
        self.wait(&key, self.shard.count).await?;
        let ids = self.client.find_key(&self.name, &key).await?;
        ensure!(
            ids.len() as u64 == self.shard.count,
            "an earlier run was named {}; give another --run",
            self.run
        );
        Ok(ids)
    }
}
