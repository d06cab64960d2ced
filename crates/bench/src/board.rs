//! Notes that generators leave for each other and for later runs, kept in the cluster itself: each is a
//! root of a second, small tree, found by its key.

use std::time::Duration;

use anyhow::{Context, Result};
use rootline_client::Client;
use rootline_protocol::{Batch, Event, NodeId, PathQuery, Payloads};
use tokio::sync::Mutex;

use crate::args::Shard;

const POLL: Duration = Duration::from_millis(5);

pub fn name(tree: &str) -> String {
    format!("{tree}-notes")
}

pub struct Board {
    client: Client,
    name: String,
    shard: Shard,
    next_id: Mutex<Option<NodeId>>,
}

impl Board {
    pub async fn open(client: Client, tree: &str, shard: Shard) -> Result<Board> {
        let name = name(tree);
        client.create_tree(&name, Some(1)).await?;
        Ok(Board { client, name, shard, next_id: Mutex::new(None) })
    }

    /// For work that this generator shares with no other.
    pub fn alone(&self) -> Board {
        Board {
            client: self.client.clone(),
            name: self.name.clone(),
            shard: Shard::ALONE,
            next_id: Mutex::new(None),
        }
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
        payloads.push(Some(key), [Event { kind: "note", time: None, body }]);
        self.client.append(&self.name, &Batch { first_id, parents: vec![None], payloads }).await?;
        *next_id = Some(first_id + 1);
        Ok(())
    }

    pub async fn read(&self, key: &str) -> Result<Option<Vec<u8>>> {
        let Some(&id) = self.client.find_key(&self.name, key).await?.first() else { return Ok(None) };
        let note = self.client.path(&self.name, id, &PathQuery::default()).await?.rows.payloads;
        Ok(Some(note.get(0).events().next().context("a note is empty")?.body.to_vec()))
    }

    /// Waits until `count` notes have this key.
    pub async fn wait(&self, key: &str, count: u64) -> Result<()> {
        while (self.client.find_key(&self.name, key).await?.len() as u64) < count {
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    }

    /// Returns once every generator has come to this point.
    pub async fn meet(&self, point: &str) -> Result<()> {
        if self.shard.count > 1 {
            self.post(point, &[]).await?;
            self.wait(point, self.shard.count).await?;
        }
        Ok(())
    }
}
