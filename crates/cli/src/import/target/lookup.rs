//! Asks a tree about millions of keys or ids, in batches.

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rootline_client::Client;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Code, NodeId, Rows, limits};
use tokio::task::block_in_place;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::import::Progress;
use crate::import::spill::{Cursor, DAMAGED, Sorter};

const REQUESTS_IN_FLIGHT: usize = 6;
/// In JSON a byte takes at most six, and a key three more.
const KEY_BYTES_AT_ONCE: usize = limits::UNION_REQUEST_BYTES / 6 - limits::KEY_BYTES - limits::LOOKUP_NAMES;

/// A tree that has nodes.
pub struct Lookup {
    pub(super) client: Client,
    pub(super) tree: String,
    origin: Incarnation,
}

/// The tree's index is in this order. So a batch of neighbouring keys reads a slice of it, and all batches read it once.
type KeyHash = [u8; 16];

fn hash(origin: Incarnation, key: &str) -> KeyHash {
    xxh3_128_with_seed(key.as_bytes(), origin.0).to_be_bytes()
}

/// Keys to look up, in any order and with repeats.
pub struct Keys {
    origin: Incarnation,
    sorter: Sorter,
    count: u64,
}

impl Keys {
    pub fn push(&mut self, key: &str) -> Result<()> {
        self.count += 1;
        self.sorter.push(&hash(self.origin, key), key.as_bytes())
    }
}

/// The tree's nodes that have one of those keys.
pub struct Matches {
    origin: Incarnation,
    /// In order.
    nodes: Vec<(KeyHash, NodeId)>,
}

impl Matches {
    pub fn of(&self, key: &str) -> impl ExactSizeIterator<Item = NodeId> {
        let hash = hash(self.origin, key);
        let from_first = &self.nodes[self.nodes.partition_point(|(other, _)| *other < hash)..];
        // Most keys have one node or none, and are spared a second search.
        let near =
            if from_first.get(1).is_some_and(|(other, _)| *other == hash) { from_first.len() } else { 1 };
        let near = &from_first[..near.min(from_first.len())];
        near[..near.partition_point(|(other, _)| *other == hash)].iter().map(|&(_, id)| id)
    }

    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }

    pub fn into_ids(self) -> Vec<NodeId> {
        let mut ids = Vec::from_iter(self.nodes.into_iter().map(|(_, id)| id));
        ids.sort_unstable();
        ids
    }
}

impl Lookup {
    /// `None` if the tree is empty or absent.
    pub async fn open(client: &Client, tree: &str) -> Result<Option<Lookup>> {
        match tokio::try_join!(client.origin(tree), client.describe_tree(tree)) {
            Err(error) if error.code == Code::UnknownTree => Ok(None),
            found => {
                let (origin, description) = found?;
                Ok((description.nodes > 0).then(|| Lookup {
                    client: client.clone(),
                    tree: tree.into(),
                    origin,
                }))
            }
        }
    }

    pub fn new_keys(&self) -> Keys {
        Keys { origin: self.origin, sorter: Sorter::new(), count: 0 }
    }

    /// Fails with `too_large` if the keys of one batch name very many nodes.
    pub async fn find(&self, keys: Keys, progress: &Progress) -> Result<Matches> {
        progress.begin("Looking up", keys.count);
        let mut sorted = block_in_place(|| keys.sorter.finish())?.read()?;
        let batches = std::iter::from_fn(|| next_batch(&mut sorted).transpose());
        let ask = |(hashes, keys): (Vec<KeyHash>, Vec<String>)| {
            let (client, tree) = (self.client.fork(), self.tree.clone());
            let asked = tokio::spawn(async move { client.find_keys(&tree, keys).await });
            async { Ok((hashes, asked.await??)) }
        };
        let (mut answers, mut nodes) =
            (stream::iter(batches).map_ok(ask).try_buffered(REQUESTS_IN_FLIGHT), Vec::new());
        while let Some((hashes, found)) = answers.try_next().await? {
            progress.bar.inc(hashes.len() as u64);
            for (hash, ids) in hashes.into_iter().zip(found) {
                nodes.extend(ids.into_iter().map(|id| (hash, id)));
            }
        }
        Ok(Matches { origin: self.origin, nodes })
    }

    /// A sink for each batch of these nodes. In the order of their ids, a batch lies in few blocks.
    pub(super) fn read<Sink: Extend<Rows> + Send + 'static>(
        &self,
        ids: &[NodeId],
        new_sink: impl Fn() -> Sink + Clone + Send + Sync + 'static,
    ) -> impl Stream<Item = Result<Sink>> {
        let ask = move |ids: &[NodeId]| {
            let (client, tree, ids, new_sink) =
                (self.client.fork(), self.tree.clone(), ids.to_vec(), new_sink.clone());
            let asked = tokio::spawn(async move { client.nodes_into(&tree, &ids, new_sink).await });
            async { Ok(asked.await??) }
        };
        stream::iter(ids.chunks(limits::LOOKUP_NAMES)).map(ask).buffer_unordered(REQUESTS_IN_FLIGHT)
    }
}

/// Each key once.
fn next_batch(sorted: &mut Cursor) -> Result<Option<(Vec<KeyHash>, Vec<String>)>> {
    let (mut hashes, mut keys, mut bytes) = (Vec::new(), Vec::new(), 0);
    while keys.len() < limits::LOOKUP_NAMES
        && bytes < KEY_BYTES_AT_ONCE
        && let Some((hash, key)) = sorted.take()?
    {
        let hash = KeyHash::try_from(hash)?;
        bytes += key.len();
        hashes.push(hash);
        keys.push(str::from_utf8(key).context(DAMAGED)?.to_owned());
        while sorted.peek().is_some_and(|(next, _)| next == hash) {
            sorted.skip(1)?;
        }
    }
    Ok((!keys.is_empty()).then_some((hashes, keys)))
}
