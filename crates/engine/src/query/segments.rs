//! Caches filtered replies in segments, so that a path whose trunk was asked for before is a few copies.
//!
//! A **segment** runs from one link of a leaf's tower to the next. Every leaf under a link has the same
//! links above it, so a path is about ten segments that it shares with its relatives, and a few nodes of its
//! own. A segment is named by the node above it and its last one, so those that are found join up, and
//! no change in how nodes are stored outdates one.

use bytes::Bytes;
use rootline_protocol::{Format, Result};

use super::part::{Encoded, PartKey};
use super::path::Question;
use super::resolve::Found;
use super::select::Selector;
use super::step::{Source, Step};
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::skiptree::Link;

/// The shortest segments are an eighth of the shortest spans, which leaves a path about two blocks of its own.
const LEVELS_BELOW_SPANS: u32 = 3;

/// The last node of each segment. There are none where a reply is too large to be worth a second copy.
pub async fn ends(
    tree: &Tree,
    leaf: &Found,
    selector: &Selector,
    format: Format,
    trace: &Trace,
) -> Result<Vec<Link>> {
    if selector.keeps_all_events() || selector.matching_only || format == Format::Json {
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
    let lowest = tree.stored_levels().numbers[0].saturating_sub(LEVELS_BELOW_SPANS);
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
    /// Says whether to go on. Only a reply from the root is recorded, and only while it is small.
    pub fn record(&mut self, question: &Question, step: &Step, part: &Bytes) -> bool {
        self.bytes += part.len();
        let next = question.segment_ends.iter().find(|link| link.depth + 1 >= step.depths.end);
        let fits = step.depths.start == self.end && self.bytes <= question.queries.segment_bytes;
        let Some(&link) = next.filter(|_| fits) else { return false };
        self.parts.push(part.clone());
        self.end = step.depths.end;
        if link.depth + 1 == self.end {
            if !matches!(step.source, Source::Segment(_)) {
                let segment = Encoded { bytes: self.parts.concat().into(), matches: None };
                question.queries.parts.insert(key(question, self.above, link), segment);
            }
            self.parts.clear();
            self.above = Some(link);
        }
        true
    }
}

fn key(question: &Question, above: Option<Link>, last: Link) -> PartKey {
    let Question { tree, format, selector, .. } = question;
    PartKey::Segment {
        tree: tree.id,
        above: above.map(|above| above.id),
        last: last.id,
        format: *format,
        filter: selector.fingerprint(),
        keys: selector.keys,
    }
}
