//! Makes the part of a path that forks from the middle of a copy.
//!
//! A copy is compressed whole, so its first nodes can only be had by decoding all of it. The paths under one trunk fork from
//! the same few copies, each at another node. So such a copy is kept decoded for a while, and the path's share of it is cut
//! at round depths. Only the nodes below the last cut are then encoded for this path alone.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use rootline_protocol::Rows;

use super::Question;
use crate::base::Runtime;
use crate::base::fault::Outcome;
use crate::format::span_row::Place;
use crate::query::select::Fingerprint;
use crate::query::span::{SpanFrames, SpanNeeds};
use crate::runs::span::{FrameName, Span};
use crate::store::{Cache, Cached};

/// Each gives at most one cut, and no step before a cut is shorter than the last of them.
const ROUND_DEPTHS: [u32; 2] = [4096, 512];
/// A copy that is cut takes at most one part in so many of the cache, since each of its steps would otherwise decode it.
const LEAST_COPIES: u64 = 4;

pub struct Forks {
    decoded: Cache<Key>,
    largest_bytes: usize,
}

/// All that decides what a copy decodes to.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    body: FrameName,
    frames: [Option<Place>; 2],
    filter: Fingerprint,
}

/// The first job that needs the rows decodes them, and the others wait for that.
pub struct DecodedCopy {
    rows: OnceLock<Option<Rows>>,
    bytes: usize,
}

impl Forks {
    pub fn new(bytes: u64, runtime: Runtime) -> Self {
        Forks { decoded: Cache::new(bytes, runtime), largest_bytes: (bytes / LEAST_COPIES) as usize }
    }

    pub fn forget(&self) {
        self.decoded.forget(|_| true);
    }

    /// Cuts a path's depths in a copy into those of its steps.
    pub fn cut(&self, question: &Question, span: &Span, mut depths: Range<u32>) -> Vec<Range<u32>> {
        let mut steps = Vec::new();
        if depths.end < span.head.depths().end && decoded_bytes(question, span) <= self.largest_bytes {
            for cut in ROUND_DEPTHS.map(|round| (depths.end - 1) / round * round) {
                if cut >= depths.start.saturating_add(ROUND_DEPTHS[1]) {
                    steps.push(std::mem::replace(&mut depths.start, cut)..cut);
                }
            }
        }
        steps.push(depths);
        steps
    }

    /// For a step that has only some of a copy's nodes, and decodes these frames of it.
    pub fn copy(&self, question: &Question, SpanNeeds { span, events, keys }: SpanNeeds) -> Arc<DecodedCopy> {
        let (body, filter) = (FrameName(span.folder, span.body), question.selector.fingerprint());
        let (key, bytes) = (Key { body, frames: [events, keys], filter }, decoded_bytes(question, span));
        let insert = || self.decoded.insert(key.clone(), DecodedCopy { rows: OnceLock::new(), bytes });
        self.decoded.get(&key).unwrap_or_else(insert)
    }
}

impl DecodedCopy {
    pub fn rows(&self, question: &Question, span: &Span, frames: &SpanFrames) -> Outcome<&Rows> {
        let rows = self.rows.get_or_init(|| frames.decode(span, &question.selector.filter).ok());
        rows.as_ref().ok_or_else(|| span.damaged())
    }
}

impl Cached for DecodedCopy {
    fn weight(&self) -> usize {
        self.bytes
    }
}

fn decoded_bytes(Question { selector, .. }: &Question, span: &Span) -> usize {
    span.head.payload_bytes(&selector.filter, selector.keys) + Rows::ROW_BYTES * span.head.depths().len()
}
