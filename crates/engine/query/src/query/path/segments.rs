//! Caches replies in segments, so that the part of a path that many others share is a few large buffers. It is then
//! neither looked up in the levels, nor put together from hundreds of parts.
//!
//! A **segment** is a stretch of a reply as it is sent. It is named by its last node, and names the node above it. A node's
//! ancestors never change, so the segments that are found join up, and no change in how nodes are stored outdates one.
//!
//! A segment is a second copy, so only two sorts of path get them:
//!
//! | path | its segments end at |
//! |---|---|
//! | one with a small compact reply | the links of its leaf's tower. Every leaf under a link has the same links above it |
//! | one that many recent queries have shared | the high nodes that end cells, down to the last popular one |

use std::hash::BuildHasher;

use bytes::Bytes;
use parking_lot::Mutex;
use rootline_protocol::{Format, NodeId, Result};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::Question;
use super::part::{Encoded, PartKey};
use super::step::{Source, Step, lowest_cut};
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::query::resolve::Found;
use crate::query::select::Selector;
use crate::skiptree::{Link, STORED_LEVELS};
use crate::store::Cached;

/// A node is popular once so many of the recent paths had to put together the reply down to it. So the popular segments have
/// no more bytes than 32 replies, and paths that share little are never copied.
const POPULAR_PATHS: u32 = 8;
const RECENT_PATHS: u32 = 256;
/// A segment ends once it has so many bytes, which are about a turn at the socket...
const FULL_BYTES: usize = 1 << 20;
/// ...and goes on past a high node while it has fewer than these.
const FEW_BYTES: usize = 64 << 10;

pub struct Segment {
    above: Option<Link>,
    bytes: Bytes,
}

impl Cached for Segment {
    fn weight(&self) -> usize {
        self.bytes.len()
    }
}

/// The links of the leaf's tower that end segments. There are none where a reply is too large to be worth a second copy.
pub async fn ends(
    tree: &Tree,
    leaf: &Found,
    selector: &Selector,
    format: Format,
    trace: &Trace,
) -> Result<Vec<Link>> {
    if selector.keeps_all_events() || selector.matching_only || format != Format::Compact {
        return Ok(Vec::new());
    }
    let of = |head: &Head, id| head.topology.ancestry(id, tree.levels()).ok_or_else(|| broken_links(id));
    let mut ancestry = of(&leaf.head, leaf.link.id)?;
    if let Some(base) = ancestry.base() {
        // No span can be sought before this is read, so it adds no round.
        let base = of(&*tree.head(base, trace).await?.ok_or_else(|| broken_links(base))?, base)?;
        if base.is_thin {
            return Ok(Vec::new());
        }
        ancestry.complete(&base, tree.levels());
    }
    let lowest = lowest_cut(tree);
    Ok(ancestry.tower.into_iter().filter(|link| tree.levels().of(link.id) >= lowest).collect())
}

/// The steps from this node up to the root, if all their segments are cached. They hold none of those.
pub fn up_from(question: &Question, last: Link) -> Option<Vec<Step>> {
    let (mut steps, mut next) = (Vec::new(), Some(last));
    while let Some(last) = next {
        let segment = question.queries.parts.get::<Segment>(&key(question, last.id))?;
        let source = Source::Segment { last: last.id, bytes: segment.bytes.len() };
        steps.push(Step { depths: after(segment.above)..last.depth + 1, source });
        next = segment.above;
    }
    Some(steps)
}

/// The part from this depth down to the node, unless it has left the cache.
pub fn part(question: &Question, depth: u32, last: NodeId) -> Option<Encoded> {
    let segment = question.queries.parts.get::<Segment>(&key(question, last))?;
    (after(segment.above) == depth).then(|| Encoded { chunks: vec![segment.bytes.clone()], matches: None })
}

/// Counts how many recent paths have passed each high node below their segments, by the hash of its segment's key.
/// A collision only makes a segment early.
#[derive(Default)]
pub struct Popularity(Mutex<(u32, FxHashMap<u64, u32>)>);

impl Popularity {
    pub fn forget(&self) {
        *self.0.lock() = Default::default();
    }

    /// Counts a path, and gives the deepest node that it makes popular. Those that follow it at once find none, and so
    /// do not repeat its copying.
    fn count(&self, question: &Question, steps: &[Step]) -> Option<Link> {
        let made = steps.iter().filter(|step| !matches!(step.source, Source::Segment { .. }));
        let high = Vec::from_iter(made.filter_map(Step::last).filter(|last| is_high(question, last.id)));
        if high.is_empty() {
            return None;
        }
        let (paths, counts) = &mut *self.0.lock();
        *paths = (*paths + 1) % RECENT_PATHS;
        if *paths == 0 {
            *counts = FxHashMap::default();
        }
        let mut count = |link: &Link| {
            let count = counts.entry(FxBuildHasher.hash_one(key(question, link.id))).or_default();
            *count += 1;
            count.is_multiple_of(POPULAR_PATHS)
        };
        high.into_iter().fold(None, |deepest, link| Some(link).filter(&mut count).or(deepest))
    }
}

/// Joins a reply's parts into segments as they are sent.
#[derive(Default)]
pub struct Recorder {
    /// Down to this node, a reply of any size is recorded.
    popular: Option<Link>,
    /// The node before the chunks.
    above: Option<Link>,
    chunks: Vec<Bytes>,
    /// Of the chunks, and of the reply so far.
    bytes: usize,
    reply_bytes: usize,
}

impl Recorder {
    /// Only a reply from the root is recorded.
    pub fn new(question: &Question, steps: &[Step]) -> Option<Self> {
        steps.first().filter(|first| question.may_have_segments && first.depths.start == 0)?;
        Some(Recorder { popular: question.queries.popularity.count(question, steps), ..Recorder::default() })
    }

    /// Says whether to go on.
    pub fn record(&mut self, question: &Question, step: &Step, part: &Encoded) -> bool {
        let (most_bytes, length) = (question.queries.segment_bytes, part.byte_len());
        self.reply_bytes += length;
        if let Source::Segment { .. } = step.source {
            self.above = step.last();
            return self.chunks.is_empty();
        }
        let is_on_the_way_to = |link: &Link| step.depths.end <= link.depth + 1;
        let popular = self.popular.filter(is_on_the_way_to);
        // A part of several chunks shares its columns with other questions.
        let is_small = part.chunks.len() == 1 && self.reply_bytes <= most_bytes;
        let in_tower = question.segment_ends.iter().copied().find(is_on_the_way_to);
        self.bytes += length;
        if popular.or(in_tower.filter(|_| is_small)).is_none() || self.bytes > most_bytes {
            return false;
        }
        self.chunks.extend_from_slice(&part.chunks);
        let wanted = popular.into_iter().chain(in_tower).find(|link| link.depth + 1 == step.depths.end);
        let is_end = |last: &Link| {
            self.bytes >= FULL_BYTES.min(most_bytes / 2)
                || self.bytes >= FEW_BYTES && is_high(question, last.id)
        };
        if let Some(last) = wanted.or(step.last().filter(is_end)) {
            self.end_segment(question, last);
        }
        true
    }

    fn end_segment(&mut self, question: &Question, last: Link) {
        let (cache, key, above) = (&question.queries.parts, key(question, last.id), self.above);
        if cache.get::<Segment>(&key).is_none_or(|cached| cached.above != above) {
            cache.insert(key, Segment { above, bytes: self.chunks.concat().into() });
        }
        (self.above, self.chunks, self.bytes) = (Some(last), Vec::new(), 0);
    }
}

fn after(node: Option<Link>) -> u32 {
    node.map_or(0, |node| node.depth + 1)
}

fn is_high(question: &Question, id: NodeId) -> bool {
    question.tree.stored_levels().reaches(STORED_LEVELS - 1, id)
}

fn key(question: &Question, last: NodeId) -> PartKey {
    PartKey::Segment { tree: question.tree.id, last, shape: question.shape() }
}
