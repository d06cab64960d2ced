//! Caches compact replies in segments, so that a path whose trunk was asked for before is a few copies.
//!
//! A **segment** runs from one link of a leaf's tower to the next. Every leaf under a link has the same
//! links above it, so a path is about ten segments that it shares with its relatives, and a few nodes of its
//! own. A segment is named by the node above it and its last one, so those that are found join up, and
//! no change in how nodes are stored outdates one.

use bytes::Bytes;
use rootline_protocol::{Format, Result};

use super::Question;
use super::part::{Encoded, PartKey};
use super::step::{Source, Step, lowest_cut};
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::query::resolve::Found;
use crate::query::select::Selector;
use crate::skiptree::Link;

/// The last node of each segment. There are none where a reply is too large to be worth a second copy.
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

/// The cached segments from the root on, which leave at least one depth before `end`, and their last node.
pub fn cached(question: &Question, end: u32) -> (Vec<Step>, Option<Link>) {
    let (mut steps, mut last) = (Vec::new(), None::<Link>);
    for &link in question.segment_ends.iter().take_while(|link| link.depth + 1 < end) {
        let start = last.map_or(0, |last| last.depth + 1);
        if let Some(encoded) = question.queries.parts.get(&key(question, last, link)) {
            steps.push(Step { depths: start..link.depth + 1, source: Source::Segment(encoded) });
            last = Some(link);
        }
    }
    (steps, last)
}

/// Joins a reply's parts into segments as they are sent.
#[derive(Default)]
pub struct Recorder {
    /// The node before the parts, and the depth after them.
    above: Option<Link>,
    end: u32,
    parts: Vec<Bytes>,
    /// Of the reply so far.
    bytes: usize,
}

impl Recorder {
    /// Says whether to go on. Only a reply from the root is recorded, and only while it is small and shares no columns.
    pub fn record(&mut self, question: &Question, step: &Step, part: &Encoded) -> bool {
        let [part] = &part.chunks[..] else { return false };
        self.bytes += part.len();
        let next = question.segment_ends.iter().find(|link| link.depth + 1 >= step.depths.end);
        let fits = step.depths.start == self.end && self.bytes <= question.queries.segment_bytes;
        let Some(&link) = next.filter(|_| fits) else { return false };
        self.parts.push(part.clone());
        self.end = step.depths.end;
        if link.depth + 1 == self.end {
            if !matches!(step.source, Source::Segment(_)) {
                let segment = Encoded { chunks: vec![self.parts.concat().into()], matches: None };
                question.queries.parts.insert(key(question, self.above, link), segment);
            }
            self.parts.clear();
            self.above = Some(link);
        }
        true
    }
}

fn key(question: &Question, above: Option<Link>, last: Link) -> PartKey {
    let (tree, above) = (question.tree.id, above.map(|above| above.id));
    PartKey::Segment { tree, above, last: last.id, shape: question.shape() }
}
