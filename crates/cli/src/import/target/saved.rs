//! Reads what a comparison needs of the tree's nodes: by their ids, by their keys, or by going through the whole tree.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rootline_client::Client;
use rootline_protocol::{Code, NodeId, Payload, Rows};
use rustc_hash::FxHashSet;
use tokio::task::block_in_place;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Lookup;
use crate::births::READS_IN_FLIGHT;
use crate::exit::has_code;
use crate::import::{Memory, Plan, Progress};
use crate::nodes::exists;

/// For a node that is read, in all the tables of a comparison.
const MEMORY_PER_NODE: u64 = 100;

/// Hashes of a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Content {
    pub key: Option<u64>,
    /// Of its key and events.
    pub whole: u64,
}

impl Content {
    pub fn of(payload: Payload<'_>) -> Content {
        Content { key: payload.raw_key().map(xxh3_64), whole: xxh3_64(payload.as_bytes()) }
    }

    /// Siblings that look alike have the same.
    pub fn below(self, parent: Option<NodeId>) -> u64 {
        xxh3_64_with_seed(&self.whole.to_be_bytes(), parent.unwrap_or(NodeId::MAX))
    }
}

#[derive(Clone, Copy)]
pub struct Saved {
    pub id: NodeId,
    pub parent: Option<NodeId>,
    pub content: Content,
}

/// In the order of their ids.
pub struct SavedNodes(pub Vec<Saved>);

impl SavedNodes {
    pub fn get(&self, id: NodeId) -> Option<&Saved> {
        Some(&self.0[self.0.binary_search_by_key(&id, |saved| saved.id).ok()?])
    }
}

impl Lookup {
    /// Those of these ids that the tree has, in order and each once.
    pub(super) async fn existing(&self, mut ids: Vec<NodeId>) -> Result<Vec<NodeId>> {
        ids.sort_unstable();
        ids.dedup();
        let of_streams = stream::iter(ids.chunk_by(|a, b| a >> 32 == b >> 32)).map(async |ids| {
            anyhow::Ok(&ids[..count_saved(&self.client, &self.tree, ids.len(), |place| ids[place]).await?])
        });
        Ok(of_streams.buffered(READS_IN_FLIGHT).try_collect::<Vec<_>>().await?.concat())
    }

    /// How many nodes the tree has outside these streams, which must take no more.
    pub(super) async fn count_outside(&self, streams: &[Range<NodeId>]) -> Result<u64> {
        let counts = stream::iter(streams).map(|ids| {
            count_saved(&self.client, &self.tree, (ids.end - ids.start) as usize, |place| {
                ids.start + place as u64
            })
        });
        let counts: Vec<usize> = counts.buffer_unordered(READS_IN_FLIGHT).try_collect().await?;
        Ok(self.nodes.saturating_sub(counts.iter().sum::<usize>() as u64))
    }

    pub(super) async fn with_ids(&self, ids: Vec<NodeId>, progress: &Progress) -> Result<SavedNodes> {
        self.read_existing(&self.existing(ids).await?, progress).await
    }

    async fn read_existing(&self, ids: &[NodeId], progress: &Progress) -> Result<SavedNodes> {
        progress.begin("Comparing", ids.len() as u64);
        collect(self.read(ids, || Part { wanted: None, rows: 0, nodes: Vec::new() }), progress).await
    }

    /// At least the nodes that are like one of the plan's. `sought` gives a position's hash that they must have: of its
    /// key, of its whole content, or of that below a parent.
    pub(super) async fn like(
        &self,
        plan: &Plan,
        sought: impl Fn(u32) -> Option<u64>,
        progress: &Progress,
    ) -> Result<SavedNodes> {
        let count = (0..plan.nodes).filter_map(&sought).count() as u64;
        if count == 0 {
            return Ok(SavedNodes(Vec::new()));
        }
        // A tree of about that size, as after an earlier import of the file, is read sooner than its keys are looked up.
        let (mut keys, mut can_look_up) = (self.new_keys(), !(count / 2..=count * 2).contains(&self.nodes));
        block_in_place(|| {
            plan.for_each(|node| {
                match (sought(node.position), node.payload.key()) {
                    (Some(_), Some(key)) if can_look_up => keys.push(key)?,
                    (Some(_), _) => can_look_up = false,
                    (None, _) => {}
                }
                Ok(())
            })
        })?;
        if can_look_up {
            match self.find(keys, progress).await {
                Err(error) if has_code(&error, Code::TooLarge) => {}
                matches => return self.read_existing(&matches?.into_ids(), progress).await,
            }
        }
        let wanted = Some(Arc::new(FxHashSet::from_iter((0..plan.nodes).filter_map(sought))));
        let export = self.client.export(&self.tree).await?;
        progress.begin("Comparing", export.plan.nodes.unwrap_or(0));
        let parts = export.parts_into(move || Part { wanted: wanted.clone(), rows: 0, nodes: Vec::new() });
        collect(parts.err_into(), progress).await
    }
}

/// How many of `count` rising ids of one stream are saved. Another process may be adding more.
pub async fn count_saved(
    client: &Client,
    tree: &str,
    count: usize,
    id: impl Fn(usize) -> NodeId,
) -> Result<usize> {
    let holds = async |count: usize| match exists(client, tree, id(count - 1)).await {
        Err(error) if has_code(&error, Code::Removed) => Ok(true),
        found => found,
    };
    if count == 0 || holds(count).await? {
        return Ok(count);
    } else if count == 1 || !holds(1).await? {
        return Ok(0);
    }
    let (mut saved, mut unsaved) = (1, count);
    while saved + 1 < unsaved {
        let middle = saved.midpoint(unsaved);
        *(if holds(middle).await? { &mut saved } else { &mut unsaved }) = middle;
    }
    Ok(saved)
}

async fn collect(parts: impl Stream<Item = Result<Part>>, progress: &Progress) -> Result<SavedNodes> {
    let (mut parts, mut all, mut checked) = (pin!(parts), Vec::new(), 1 << 16);
    while let Some(Part { nodes, rows, .. }) = parts.try_next().await? {
        all.extend(nodes);
        if all.len() > checked {
            checked = 2 * all.len();
            Memory::of_machine()
                .check(MEMORY_PER_NODE * all.len() as u64, "comparing these nodes with the tree")?;
        }
        progress.bar.inc(rows);
    }
    all.sort_unstable_by_key(|saved| saved.id);
    Ok(SavedNodes(all))
}

/// What is kept of one reply.
struct Part {
    /// All, unless given.
    wanted: Option<Arc<FxHashSet<u64>>>,
    rows: u64,
    nodes: Vec<Saved>,
}

impl Extend<Rows> for Part {
    fn extend<All: IntoIterator<Item = Rows>>(&mut self, all: All) {
        for rows in all {
            self.rows += rows.len() as u64;
            for ((&id, &parent), payload) in rows.ids.iter().zip(&rows.parents).zip(rows.payloads.iter()) {
                let content = Content::of(payload);
                let mut hashes = content.key.into_iter().chain([content.whole, content.below(parent)]);
                if self.wanted.as_ref().is_none_or(|wanted| hashes.any(|hash| wanted.contains(&hash))) {
                    self.nodes.push(Saved { id, parent, content });
                }
            }
        }
    }
}
