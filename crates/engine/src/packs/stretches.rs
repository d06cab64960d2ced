//! Finds the stretch of path that ends at an anchor, for many anchors at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rootline_protocol::{NodeId, Result, Rows};
use serde::{Deserialize, Serialize};

use super::errands::{Crew, Errand};
use crate::fault::broken_links;
use crate::format::block::Head;
use crate::id;
use crate::skiptree::{Ancestry, Link};
use crate::tree::Partition;

const ERRAND_STRETCHES: usize = 1024;
/// About the work of one climb, as [`crate::runtime::Runtime::compute`] counts it.
const CLIMB_BYTES: usize = 512;

/// The path from the anchor before, exclusive, down to `anchor`.
#[derive(Serialize, Deserialize)]
pub struct Stretch {
    pub anchor: Link,
    pub above: Option<Link>,
    /// The deepest node that `stays` lacks.
    next: Option<Link>,
    /// From the anchor up.
    pub stays: Vec<Stay>,
    /// A guess at its events' bytes. It is exact for large nodes, which have a block each.
    pub bytes: usize,
}

/// Consecutive nodes of the block that starts at the id `block`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stay {
    pub block: NodeId,
    pub positions: Range<u32>,
}

impl Stay {
    pub fn ids(&self) -> Range<NodeId> {
        self.block + NodeId::from(self.positions.start)..self.block + NodeId::from(self.positions.end)
    }
}

impl Stretch {
    /// Of its first node.
    pub fn depth(&self) -> u32 {
        self.above.map_or(0, |above| above.depth + 1)
    }

    pub fn nodes(&self) -> u32 {
        self.anchor.depth + 1 - self.depth()
    }

    /// About the memory of its rows.
    pub fn memory_bytes(&self) -> usize {
        self.bytes + Rows::ROW_BYTES * self.nodes() as usize
    }

    pub fn first_id(&self) -> Option<NodeId> {
        self.stays.last().map(|stay| stay.ids().start)
    }

    /// Its pieces from the anchor up. All but the first end at depths that are multiples of `nodes`, so
    /// stretches that share their upper part have the same pieces there.
    pub fn pieces(&self, nodes: u32) -> Vec<Stretch> {
        let begin = |anchor| Stretch { anchor, stays: Vec::new(), ..*self };
        let (mut pieces, mut piece, mut depth) = (Vec::new(), begin(self.anchor), self.anchor.depth);
        for mut stay in self.stays.iter().cloned() {
            while !stay.positions.is_empty() {
                if depth % nodes == 0 && !piece.stays.is_empty() {
                    let end = Link { depth, id: stay.ids().end - 1 };
                    pieces.push(Stretch { above: Some(end), ..std::mem::replace(&mut piece, begin(end)) });
                }
                let taken = (stay.positions.len() as u32).min((depth + nodes - 1) % nodes + 1);
                piece.stays.push(Stay { positions: stay.positions.end - taken..stay.positions.end, ..stay });
                (stay.positions.end, depth) = (stay.positions.end - taken, depth.saturating_sub(taken));
            }
        }
        pieces.push(piece);
        pieces
            .iter_mut()
            .for_each(|piece| piece.bytes = self.bytes * piece.nodes() as usize / self.nodes() as usize);
        pieces
    }

    /// Adds the path's stay in the block that holds `link`, and returns the ancestry of its entry.
    fn climb(&mut self, link: Link, head: &Head) -> Result<Ancestry> {
        let (entry, ids) = head.topology.follow(link).ok_or_else(|| broken_links(link.id))?;
        if link == self.anchor {
            self.above = entry.anchors.last().copied();
        }
        let (ids, block) = (ids.slice(self.depth().saturating_sub(entry.depth)..ids.len()), head.ids().start);
        let stay = |run: &Range<NodeId>| Stay {
            block,
            positions: (run.start - block) as u32..(run.end - block) as u32,
        };
        self.stays.extend(ids.0.iter().rev().map(stay));
        self.bytes += head.contents.bytes * ids.len() as usize / head.topology.len();
        let parent = entry.parent().map(|id| Link { depth: entry.depth - 1, id });
        self.next = parent.filter(|parent| parent.depth >= self.depth());
        Ok(entry)
    }
}

/// Each round takes every stretch up to where its path leaves a partition.
pub async fn find(crew: &Arc<Crew>, anchors: &[Link]) -> Result<Vec<Stretch>> {
    let begin = |&anchor| Stretch { anchor, above: None, next: Some(anchor), stays: Vec::new(), bytes: 0 };
    let mut stretches = anchors.iter().map(begin).collect_vec();
    loop {
        let open = stretches.iter_mut().filter_map(|stretch| Some((stretch.next?.id, stretch)));
        let open = open.sorted_unstable_by_key(|(next, _)| *next).collect_vec();
        if open.is_empty() {
            return Ok(stretches);
        }
        let by_partition = open.chunk_by(|(a, _), (b, _)| id::partition(*a) == id::partition(*b));
        let errands = by_partition.flat_map(|open| open.chunks(ERRAND_STRETCHES)).map(|open| {
            let rests = open.iter().map(|(_, stretch)| Stretch { stays: Vec::new(), ..**stretch });
            (id::partition(open[0].0), Errand::Climb(rests.collect()))
        });
        let climbed: Vec<Vec<Stretch>> = crew.run(errands.collect()).await?;
        for ((_, stretch), climbed) in open.into_iter().zip(climbed.into_iter().flatten()) {
            stretch.stays.extend(climbed.stays);
            (stretch.above, stretch.next, stretch.bytes) = (climbed.above, climbed.next, climbed.bytes);
        }
    }
}

/// The heads of recent blocks are in the cache, where the merge of the log left them.
pub async fn climb(partition: &Arc<Partition>, mut stretches: Vec<Stretch>) -> Result<Vec<Stretch>> {
    let mut read = Vec::new();
    loop {
        let missing;
        let (at, bytes) = (partition.clone(), CLIMB_BYTES * stretches.len());
        let work = move || climb_known(&at, read, &mut stretches).map(|missing| (stretches, missing));
        (stretches, missing) = partition.context.runtime.compute(bytes, work).await?;
        if missing.is_empty() {
            return Ok(stretches);
        }
        read = partition.heads(&missing).await?;
    }
}

/// Climbs through the heads that were just `read` or are cached. Returns the nodes whose heads to read next.
fn climb_known(
    partition: &Partition,
    read: Vec<Arc<Head>>,
    stretches: &mut [Stretch],
) -> Result<Vec<NodeId>> {
    let is_here = |link: &Link| id::partition(link.id) == partition.key.number;
    // Neighbouring stretches share their blocks, and other errands share the cache's locks.
    let mut seen: BTreeMap<_, _> = read.into_iter().map(|head| (head.ids().end, head)).collect();
    let mut known = |id: NodeId| match seen.range(id + 1..).next().filter(|(_, head)| head.ids().start <= id)
    {
        Some((_, head)) => Some(head.clone()),
        None => partition.context.heads.get(partition.key.tree, id).inspect(|head| {
            seen.insert(head.ids().end, head.clone());
        }),
    };
    let mut missing = Vec::new();
    for stretch in stretches {
        let mut entry = Ancestry::default();
        while let Some(link) = stretch.next.filter(is_here) {
            let Some(head) = known(link.id) else {
                let ahead = entry.links().filter(|link| link.depth >= stretch.depth() && is_here(link));
                missing.extend(ahead.map(|link| link.id).filter(|&id| known(id).is_none()).chain([link.id]));
                break;
            };
            entry = stretch.climb(link, &head)?;
        }
    }
    missing.sort_unstable();
    missing.dedup();
    Ok(missing)
}
