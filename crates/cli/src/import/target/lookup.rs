//! Asks a tree about millions of keys or ids, in batches.

use anyhow::{Context, Result, ensure};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rootline_client::Client;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Code, NodeId, Rows, limits};
use tokio::task::block_in_place;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::births::Pinned;
use crate::import::Progress;
use crate::import::sorter::Sorter;
use crate::import::spill::{Cursor, DAMAGED};

const REQUESTS_IN_FLIGHT: usize = 6;
/// In JSON a byte takes at most six, and a key three more.
const KEY_BYTES_AT_ONCE: usize = limits::UNION_REQUEST_BYTES / 6 - limits::KEY_BYTES - limits::LOOKUP_NAMES;

/// A tree that has nodes.
pub struct Lookup {
    pub(super) client: Client,
    pub(super) tree: String,
    pub(super) nodes: u64,
    pub pinned: Pinned,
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
    /// Where each of some equal ranges of hashes begins, and the last one ends. That spares most of a search.
    starts: Vec<usize>,
}

impl Matches {
    fn new(origin: Incarnation, nodes: Vec<(KeyHash, NodeId)>) -> Matches {
        let (ranges, mut starts) = (nodes.len() / 4 + 1, Vec::new());
        for (place, (hash, _)) in nodes.iter().enumerate() {
            starts.resize(range_of(hash, ranges) + 1, place);
        }
        starts.resize(ranges + 1, nodes.len());
        Matches { origin, nodes, starts }
    }

    pub fn of(&self, key: &str) -> impl ExactSizeIterator<Item = NodeId> {
        let hash = hash(self.origin, key);
        let range = range_of(&hash, self.starts.len() - 1);
        let near = &self.nodes[self.starts[range]..self.starts[range + 1]];
        let near = &near[near.partition_point(|(other, _)| *other < hash)..];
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

fn range_of(hash: &KeyHash, ranges: usize) -> usize {
    (((u128::from_be_bytes(*hash) >> 64) * ranges as u128) >> 64) as usize
}

impl Lookup {
    /// `None` if the tree is empty or absent.
    pub async fn open(client: &Client, tree: &str) -> Result<Option<Lookup>> {
        match tokio::try_join!(Pinned::new(client, tree), client.describe_tree(tree)) {
            Err(error) if error.code == Code::UnknownTree => Ok(None),
            found => {
                let (pinned, description) = found?;
                Ok((description.nodes > 0).then(|| Lookup {
                    client: client.clone(),
                    tree: tree.into(),
                    nodes: description.nodes,
                    pinned,
                }))
            }
        }
    }

    pub fn new_keys(&self) -> Keys {
        Keys { origin: self.pinned.origin, sorter: Sorter::new(), count: 0 }
    }

    /// Fails with `too_large` if the keys name far more nodes than they are, which might not fit in memory.
    pub async fn find(&self, keys: Keys, progress: &Progress) -> Result<Matches> {
        progress.begin("Looking up", keys.count);
        let most = 2 * keys.count as usize + limits::KEY_MATCHES;
        let mut sorted = block_in_place(|| keys.sorter.finish())?.read()?;
        let batches = std::iter::from_fn(|| next_batch(&mut sorted).transpose());
        let ask = |(hashes, keys): (Vec<KeyHash>, Vec<String>)| {
            let (client, tree) = (self.client.fork(), self.tree.clone());
            let asked = tokio::spawn(async move { find_in_halves(&client, &tree, &keys).await });
            async { anyhow::Ok((hashes, asked.await??)) }
        };
        let (mut answers, mut nodes) =
            (stream::iter(batches).map_ok(ask).try_buffered(REQUESTS_IN_FLIGHT), Vec::new());
        while let Some((hashes, found)) = answers.try_next().await? {
            progress.bar.inc(hashes.len() as u64);
            for (hash, ids) in hashes.into_iter().zip(found) {
                nodes.extend(ids.into_iter().map(|id| (hash, id)));
            }
            ensure_few(nodes.len(), most)?;
        }
        Ok(Matches::new(self.pinned.origin, nodes))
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

/// In a very large tree, a whole batch may be more work than a node does for one request.
async fn find_in_halves(client: &Client, tree: &str, mut keys: &[String]) -> Result<Vec<Vec<NodeId>>> {
    let (mut found, mut at_once, mut nodes) = (Vec::new(), keys.len(), 0);
    while !keys.is_empty() {
        let (asked, rest) = keys.split_at(at_once.min(keys.len()));
        match client.find_keys(tree, asked.to_vec()).await {
            Err(error) if error.code == Code::TooLarge && asked.len() > 1 => at_once = asked.len() / 2,
            ids => {
                found.extend(ids?.into_iter().inspect(|ids| nodes += ids.len()));
                keys = rest;
            }
        }
        ensure_few(nodes, limits::KEY_MATCHES)?;
    }
    Ok(found)
}

fn ensure_few(nodes: usize, most: usize) -> Result<()> {
    ensure!(nodes <= most, Code::TooLarge.error(format!("over {most} nodes of the tree have these keys")));
    Ok(())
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
