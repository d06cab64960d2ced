//! Finds a plan's nodes in a stream that is not named after it.
//!
//! The first imports named no stream, and 0.4.0 ordered an export's siblings by their old ids, so the name depends on
//! those. Such a stream is found by a key, and compared by a hash that no order changes.

use std::ops::Range;

use anyhow::Result;
use futures::future::try_join_all;
use rootline_protocol::{Code, Leaves, NodeId, PathQuery, PathsQuery, Rows, limits};
use tokio::task::block_in_place;
use xxhash_rust::xxh3::xxh3_64;

use super::order::NONE;
use super::upload::Upload;
use crate::nodes::exists;

const STREAMS_IN_FLIGHT: usize = 8;

/// Whether the stream of one of the `members` holds just the plan's nodes.
pub(super) async fn has_twin(upload: &Upload<'_>, mut members: Vec<NodeId>) -> Result<bool> {
    members.sort_unstable();
    let (mut rest, mut ours) = (&members[..], None);
    while !rest.is_empty() {
        let (next, later) = rest.split_at(rest.len().min(STREAMS_IN_FLIGHT));
        let streams = try_join_all(next.iter().map(|&member| stream_of_equal_size(upload, member))).await?;
        let mut streams: Vec<_> = streams.into_iter().flatten().collect();
        // A stream is compared once, however many members it has.
        streams.dedup();
        rest = later;
        for ids in streams {
            rest = &rest[rest.partition_point(|&member| member < ids.end)..];
            let (contents, hash) = match &mut ours {
                Some(ours) => ours,
                None => ours.insert(block_in_place(|| contents_and_hash(upload))?),
            };
            if hash_of_stream(upload, ids, contents).await? == Some(*hash) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The saved ids of the stream of `member`, if they are as many as the plan's.
async fn stream_of_equal_size(upload: &Upload<'_>, member: NodeId) -> Result<Option<Range<NodeId>>> {
    let nodes = u64::from(upload.plan.nodes);
    let is_saved = async |id: Option<NodeId>| match id {
        Some(id) => exists(upload.client, upload.tree, id).await,
        None => Ok(false),
    };
    let mut first = member;
    if is_saved(first.checked_sub(1)).await? {
        if is_saved(first.checked_sub(nodes)).await? {
            return Ok(None);
        }
        let mut least = (first + 1).saturating_sub(nodes);
        while least < first {
            let middle = least.midpoint(first);
            (least, first) =
                if is_saved(Some(middle)).await? { (least, middle) } else { (middle + 1, first) };
        }
    }
    let is_equal = is_saved(Some(first + nodes - 1)).await? && !is_saved(Some(first + nodes)).await?;
    Ok(is_equal.then_some(first..first + nodes))
}

/// The sorted hashes of the plan's payloads, and the hash of its forest.
fn contents_and_hash(upload: &Upload<'_>) -> Result<(Vec<u64>, u64)> {
    let mut forest = Forest::of(upload.plan.nodes as usize);
    upload.plan.for_each(|parent, payload| {
        forest.push(parent.unwrap_or(NONE), xxh3_64(payload));
        Ok(())
    })?;
    let mut contents = forest.hashes.clone();
    contents.sort_unstable();
    Ok((contents, forest.hash()))
}

/// Gives up at the first node whose parent is elsewhere, or whose payload is not among the `contents`.
async fn hash_of_stream(upload: &Upload<'_>, ids: Range<NodeId>, contents: &[u64]) -> Result<Option<u64>> {
    upload.progress.begin("Comparing", contents.len() as u64);
    let (mut forest, mut next, mut at_once) =
        (Forest::of(contents.len()), ids.start, limits::UNION_PATHS as u64);
    while next < ids.end {
        let group = next..ids.end.min(next + at_once);
        let path = PathQuery { last: Some(1), ..PathQuery::default() };
        let query = PathsQuery { leaves: Leaves::Ids(group.clone().collect()), path };
        let Hashed(mut nodes) = match upload.client.paths_into(upload.tree, &query, Hashed::default).await {
            Err(error) if error.code == Code::TooLarge && at_once > 1 => {
                at_once /= 2;
                continue;
            }
            read => read?,
        };
        nodes.sort_unstable();
        for (_, parent, content) in nodes {
            if parent.is_some_and(|parent| !ids.contains(&parent))
                || contents.binary_search(&content).is_err()
            {
                return Ok(None);
            }
            forest.push(parent.map_or(NONE, |parent| (parent - ids.start) as u32), content);
        }
        next = group.end;
        upload.progress.bar.set_position(next - ids.start);
    }
    Ok(Some(forest.hash()))
}

/// Each node's id, its parent's, and the hash of its payload.
#[derive(Default)]
struct Hashed(Vec<(NodeId, Option<NodeId>, u64)>);

impl Extend<Rows> for Hashed {
    fn extend<All: IntoIterator<Item = Rows>>(&mut self, all: All) {
        for rows in all {
            let nodes = rows.ids.iter().zip(&rows.parents).zip(rows.payloads.iter());
            self.0.extend(nodes.map(|((&id, &parent), payload)| (id, parent, xxh3_64(payload.as_bytes()))));
        }
    }
}

/// A parent comes before its children.
struct Forest {
    parents: Vec<u32>,
    hashes: Vec<u64>,
}

impl Forest {
    fn of(nodes: usize) -> Forest {
        Forest { parents: Vec::with_capacity(nodes), hashes: Vec::with_capacity(nodes) }
    }

    fn push(&mut self, parent: u32, content: u64) {
        self.parents.push(parent);
        self.hashes.push(content);
    }

    /// Siblings' subtrees are summed, so their order plays no part.
    fn hash(mut self) -> u64 {
        let mut roots = 0u64;
        while let Some((parent, hash)) = self.parents.pop().zip(self.hashes.pop()) {
            let sum = if parent == NONE { &mut roots } else { &mut self.hashes[parent as usize] };
            *sum = sum.wrapping_add(xxh3_64(&hash.to_be_bytes()));
        }
        roots
    }
}
