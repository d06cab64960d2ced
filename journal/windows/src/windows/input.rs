//! Reads a job's nodes, from log slots or from the windows of a group.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{NodeId, Payloads, Result};
use rustc_hash::FxHashMap;

use super::NONE;
use super::format::{Origin, Root};
use super::order::Forest;
use super::read::{Block, Contents, Opened};
use super::roll::{Cut, Window};
use crate::base::fault::broken_links;
use crate::base::id;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::format::contents::decode_body;
use crate::format::file::Index;
use crate::levels::Span;
use crate::skiptree::Link;

const SLOTS_IN_FLIGHT: usize = 128;
const FILES_IN_FLIGHT: usize = 16;
/// Work that is always worth another thread.
pub const HEAVY: usize = usize::MAX;

#[derive(Default)]
pub struct Input {
    pub forest: Forest,
    /// The nodes' events, in their order.
    pub chunks: Vec<Vec<Body>>,
    /// For a group: each node's window, and the nodes with a child in the window that follows.
    pub windows: Vec<u8>,
    pub seeds: Vec<u32>,
}

pub struct Body {
    pub nodes: usize,
    frame: Bytes,
    span: Option<Arc<Span>>,
}

impl Body {
    pub fn decode(&self) -> Option<Payloads> {
        match &self.span {
            Some(span) if span.head.is_arrow => Some(span.head.rows(Some(&self.frame))?.payloads),
            _ => decode_body(&self.frame),
        }
    }
}

type SlotBlock = (Head, Vec<Option<NodeId>>, Bytes);

pub async fn from_log(tree: &Arc<Tree>, cut: &Cut) -> Result<Input> {
    let slots =
        cut.slots.iter().zip(0..).flat_map(|(slots, number)| slots.clone().map(move |slot| (slot, number)));
    let read = |(slot, partition): (u64, u16)| {
        let tree = tree.clone();
        tree.clone().storage.runtime.spawn_child(async move {
            let bytes = tree.storage.store.read_whole(&tree.key(partition).slot(slot).path()).await?;
            let blocks = tree.storage.runtime.compute(bytes.len(), move || decode_slot(&bytes)).await;
            blocks.ok_or_else(|| broken_links(slot))
        })
    };
    // Roughly in the order of time, so that parents mostly come first.
    let progress = |&(slot, number): &(u64, u16)| {
        let slots = &cut.slots[usize::from(number)];
        ((slot - slots.start) << 20) / (slots.end - slots.start)
    };
    let slots = slots.sorted_by_key(progress).collect_vec();
    let slots: Vec<_> = stream::iter(slots).map(read).buffered(SLOTS_IN_FLIGHT).try_collect().await?;
    tree.storage.runtime.compute(HEAVY, move || link_slots(slots)).await.ok_or_else(|| broken_links(0))
}

fn decode_slot(bytes: &Bytes) -> Option<Vec<SlotBlock>> {
    let index = Index::decode(bytes)?;
    let blocks = index.blocks.iter().filter(|entry| !entry.is_seal()).map(|entry| {
        let head = Head::decode(&entry.head.within(bytes, 0)?)?;
        let parents = head.topology.parents()?;
        Some((head, parents, entry.body.within(bytes, 0)?))
    });
    blocks.collect()
}

fn link_slots(slots: Vec<Vec<SlotBlock>>) -> Option<Input> {
    let (mut streams, mut count) = (FxHashMap::<NodeId, Vec<(NodeId, NodeId, u32)>>::default(), 0);
    for ids in slots.iter().flatten().map(|block| block.0.ids()) {
        streams.entry(id::stream_start(ids.start)).or_default().push((ids.start, ids.end, count));
        count += (ids.end - ids.start) as u32;
    }
    let node_of = |id: NodeId| {
        let blocks = streams.get(&id::stream_start(id))?;
        let &(start, end, first) = blocks[..blocks.partition_point(|block| block.0 <= id)].last()?;
        (id < end).then(|| first + (id - start) as u32)
    };
    let mut input = Input::default();
    let Forest { ids, parents, roots } = &mut input.forest;
    ids.reserve(count as usize);
    parents.reserve(count as usize);
    for slot in slots {
        for (head, block_parents, _) in &slot {
            let (own, first) = (head.ids(), ids.len() as u32);
            for (id, &parent) in own.clone().zip(block_parents) {
                let inside =
                    |id| if own.contains(&id) { Some(first + (id - own.start) as u32) } else { node_of(id) };
                let inside = parent.and_then(inside);
                if inside.is_none() {
                    let link = match (parent, roots.last().and_then(|root| root.1)) {
                        (Some(parent), Some(last)) if last.id == parent => Some(last),
                        (Some(parent), _) => Some(Link { depth: head.topology.depth(id)? - 1, id: parent }),
                        (None, _) => None,
                    };
                    roots.push((ids.len() as u32, link));
                }
                ids.push(id);
                parents.push(inside.unwrap_or(NONE));
            }
        }
        let body = |(_, parents, frame): SlotBlock| Body { nodes: parents.len(), frame, span: None };
        input.chunks.push(slot.into_iter().map(body).collect());
    }
    Some(input)
}

pub async fn from_group(tree: &Arc<Tree>, children: &[Window], following: &Window) -> Result<Input> {
    let open = |window: &Window| Opened::open(tree.storage.clone(), tree.id, window.clone());
    let children = try_join_all(children.iter().map(open)).await?;
    let (mut input, mut files, mut firsts, mut count) = (Input::default(), Vec::new(), Vec::new(), 0);
    for (number, child) in children.iter().enumerate() {
        let blocks = child.header.blocks.chunk_by(|a, b| a.head.file == b.head.file);
        files.extend(blocks.map(|blocks| (child.clone(), count, blocks.to_vec())));
        firsts.push(count);
        count += child.window.nodes as u32;
        input.windows.resize(count as usize, number as u8);
    }
    let read = |(child, first, places): (Arc<Opened>, u32, Vec<super::format::BlockPlace>)| {
        tree.storage.runtime.spawn_child(async move {
            let storage = child.storage.clone();
            let bytes = storage.store.read_whole(&child.file(places[0].head.file)).await?;
            let decode = move || {
                let (mut forest, mut bodies) = (Forest::default(), Vec::new());
                for place in places {
                    let block = Block::decode(&child, place, &place.head.extent.within(&bytes, 0)?)?;
                    let span = add_block(&mut forest, &block, first)?;
                    bodies.push(Body {
                        nodes: place.nodes as usize,
                        frame: place.body.within(&bytes, 0)?,
                        span,
                    });
                }
                Some((forest, bodies))
            };
            storage.runtime.compute(HEAVY, decode).await.ok_or_else(|| broken_links(0))
        })
    };
    let mut files = stream::iter(files).map(read).buffered(FILES_IN_FLIGHT);
    input.forest.ids.reserve(count as usize);
    input.forest.parents.reserve(count as usize);
    while let Some((forest, bodies)) = files.try_next().await? {
        input.forest.ids.extend(forest.ids);
        input.forest.parents.extend(forest.parents);
        input.forest.roots.extend(forest.roots);
        input.chunks.push(bodies);
    }

    let later: Vec<Root> = open(following).await?.roots().await?;
    let outside = input.forest.roots.iter().map(|root| root.1).chain(later.iter().map(|root| root.parent));
    let wanted: Vec<_> = outside.flatten().map(|link| link.id).dedup().collect();
    let sort = move || wanted.into_iter().sorted_unstable().dedup().collect_vec();
    let wanted = Arc::new(tree.storage.runtime.compute(HEAVY, sort).await);
    let found = try_join_all(children.iter().map(|child| child.locate_all(wanted.clone()))).await?;
    let link = move || {
        let mut nodes = FxHashMap::default();
        for (found, first) in found.into_iter().zip(firsts) {
            nodes.extend(found.into_iter().map(|(id, position)| (id, first + position)));
        }
        let node_of = |link: Option<Link>| nodes.get(&link?.id).copied();
        let Forest { parents, roots, .. } = &mut input.forest;
        roots.retain(|&(node, parent)| {
            parents[node as usize] = node_of(parent).unwrap_or(NONE);
            parents[node as usize] == NONE
        });
        input.seeds = later.iter().filter_map(|root| node_of(root.parent)).collect();
        input
    };
    Ok(tree.storage.runtime.compute(HEAVY, link).await)
}

/// `first` is the number of the first node of the block's window.
fn add_block(forest: &mut Forest, block: &Block, first: u32) -> Option<Option<Arc<Span>>> {
    for chain in &block.chains {
        let node = first + chain.positions.start;
        forest.parents.push(match chain.origin {
            Origin::Near(distance) => node - distance,
            Origin::Far { position, .. } => first + position,
            Origin::Root { .. } | Origin::Sibling => {
                forest.roots.push((node, chain.parent));
                NONE
            }
        });
        forest.parents.extend(node..first + chain.positions.end - 1);
    }
    match &block.contents {
        Contents::Span(span) => forest.ids.extend(span.head.ids()?.iter()),
        Contents::Mixed { ids, .. } => forest.ids.extend(ids),
    }
    Some(if let Contents::Span(span) = &block.contents { Some(span.clone()) } else { None })
}
