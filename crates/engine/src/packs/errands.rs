//! The packer's errands: all work on a partition's blocks is done by that partition's compact node.
//!
//! So the packer receives only the nodes that it copies, and reading spreads with the partitions. An errand
//! only reads committed blocks. Any node gives the same result, and the packer runs one itself if it must.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Error, Result, Role};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::cut::{Cutting, cut};
use super::stretches::{self, Stretch};
use crate::cluster::{Membership, Messenger, Reply, Request};
use crate::tree::Tree;

/// Outlasts a stalled read. A node that has died is given up on sooner.
const PATIENCE: Duration = Duration::from_secs(12);
/// A node that fails an errand gets none for this long, so that a broken link costs one wait and not one a round.
const SHUNNED_FOR: Duration = Duration::from_secs(20);
/// Errands in flight, unless that leaves a partition fewer than three.
const IN_FLIGHT: usize = 48;

#[derive(Serialize, Deserialize)]
pub enum Errand {
    /// Gives the same stretches, climbed for as long as they stay in the partition.
    Climb(Vec<Stretch>),
    /// Gives the wanted nodes as one body for each slice.
    Cut { cuttings: Vec<Cutting>, slices: usize },
}

/// The compact nodes of one tree, as its packer sees them.
pub struct Crew {
    pub tree: Arc<Tree>,
    membership: Arc<Membership>,
    messenger: Messenger,
    /// When each node last failed an errand.
    failures: Mutex<BTreeMap<String, Instant>>,
}

impl Crew {
    pub fn new(tree: Arc<Tree>, membership: Arc<Membership>, messenger: Messenger) -> Arc<Self> {
        Arc::new(Crew { tree, membership, messenger, failures: Mutex::default() })
    }

    /// The results, in order, of errands that are sorted by their partition.
    pub(super) async fn run<T>(self: &Arc<Self>, errands: Vec<(u16, Errand)>) -> Result<Vec<T>>
    where
        T: DeserializeOwned + Send + 'static,
    {
        let start = |(partition, errand)| {
            let crew = self.clone();
            self.tree.context.runtime.spawn_child(async move { crew.send(partition, errand).await })
        };
        let queues = errands.into_iter().chunk_by(|(partition, _)| *partition);
        let queues = queues.into_iter().map(|(_, queue)| queue.collect_vec()).collect_vec();
        let in_flight = (IN_FLIGHT / queues.len().max(1)).max(3);
        let run_queue = |queue| stream::iter(queue).map(start).buffered(in_flight).try_collect::<Vec<_>>();
        Ok(try_join_all(queues.into_iter().map(run_queue)).await?.into_iter().flatten().collect())
    }

    async fn send<T: DeserializeOwned>(&self, partition: u16, errand: Errand) -> Result<T> {
        let (tree, errand) = (&self.tree, encode(&errand));
        let keeper = || self.membership.roster().keeper(Role::Compact, tree, partition).map(String::from);
        let is_shunned =
            |url: &String| self.failures.lock().get(url).is_some_and(|at| at.elapsed() < SHUNNED_FOR);
        if let Some(url) = keeper().filter(|url| *url != self.membership.url && !is_shunned(url)) {
            let request = Request::Errand {
                tree: tree.name.clone(),
                incarnation: tree.id,
                partition,
                errand: errand.clone(),
            };
            let is_keeper = || keeper().as_ref() == Some(&url);
            if let Ok(Reply::Errand(result)) =
                self.messenger.ask_while(&url, &request, PATIENCE, is_keeper).await
            {
                return decode(&result);
            }
            tree.context.metrics.errands_taken_back.inc();
            self.failures.lock().insert(url, Instant::now());
        }
        decode(&run_errand(tree, partition, &errand).await?)
    }
}

pub async fn run_errand(tree: &Arc<Tree>, partition: u16, errand: &[u8]) -> Result<Bytes> {
    let partition = tree.partition(partition);
    Ok(match decode(errand)? {
        Errand::Climb(stretches) => encode(&stretches::climb(&partition, stretches).await?),
        Errand::Cut { cuttings, slices } => encode(&cut(&partition, cuttings, slices).await?),
    })
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("errands are plain data").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|_| Error::unavailable("this version cannot read another node's errand"))
}
