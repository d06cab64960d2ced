//! Turns a loaded step into a part of the reply. A part that is a whole span is cached as it is sent, so a
//! warm query encodes almost nothing.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rootline_protocol::{Format, Keys, NodeId, Result, Rows, reply};

use super::block::StoredBlock;
use super::load::{Events, Loaded};
use super::path::Question;
use super::read_ahead::Room;
use super::select::Fingerprint;
use super::span::{SpanFrames, SpanNeeds};
use super::step::{Source, Stay};
use crate::base::fault::{Outcome, broken_links};
use crate::base::{Budget, Reservation, Trace};
use crate::levels::{self, Span, SpanName};
use crate::store::Cached;

/// `Copy`, so that it holds no memory that the cache does not weigh.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum PartKey {
    /// As it is stored, which one copy of the same nodes may be as Arrow and another not.
    Body(SpanName, bool),
    Span {
        name: SpanName,
        format: Format,
        filter: Fingerprint,
        matching_only: bool,
        keys: Keys,
    },
    Segment {
        tree: u64,
        above: Option<NodeId>,
        last: NodeId,
        format: Format,
        filter: Fingerprint,
        keys: Keys,
    },
}

impl PartKey {
    pub fn body(span: &Span) -> Self {
        PartKey::Body(span.name, span.head.is_arrow)
    }
}

/// Events exist this many times while they are encoded: decoded, selected, and as they are sent.
const COPIES: usize = 4;
/// About what a row takes besides its events, in all those copies.
const ROW_BYTES: usize = 96;
/// Less memory than this is not reserved, so that a small query never queues behind large ones.
const FREE_BYTES: usize = 256 << 10;

#[derive(Clone)]
pub struct Encoded {
    /// Empty if there are no rows. JSON may be packed.
    pub bytes: Bytes,
    /// The rows' depths, if only matching nodes are kept.
    pub matches: Option<Arc<[u32]>>,
}

impl Cached for Encoded {
    fn weight(&self) -> usize {
        self.bytes.len() + self.matches.as_deref().map_or(0, size_of_val)
    }
}

/// Holds its memory in one of the node's budgets.
pub struct Part {
    pub encoded: Encoded,
    _memory: (Option<Room>, Option<Reservation>),
}

/// `None` if the step's span cannot be used.
pub async fn encode(question: Arc<Question>, Loaded { step, events, room }: Loaded) -> Result<Option<Part>> {
    let bytes = match (&events, &step.source) {
        (Events::Unusable, _) => return Ok(None),
        (Events::Encoded(encoded), _) => {
            return Ok(Some(Part { encoded: encoded.clone(), _memory: (Some(room), None) }));
        }
        (Events::Span(part, _), _) => part.encoding_bytes(),
        (_, Source::Stays { bytes, .. }) => COPIES * bytes + ROW_BYTES * step.depths.len(),
        _ => unreachable!("only stays are in blocks"),
    };
    let queries = question.queries.clone();
    let mut memory =
        if bytes > FREE_BYTES { Some(question.pools().encoding.reserve(bytes as u64).await) } else { None };
    let encoded = match (events, step.source) {
        (Events::Span(part, frames), _) => {
            levels::usable(&question.tree, Box::pin(part.encode(frames)).await)?
        }
        (Events::Blocks(blocks), Source::Stays { stays, .. }) => {
            let asked = question.clone();
            let work = move || Ok(encode_rows(&asked, &select(&asked, &stays, step.depths, blocks)?));
            Some(question.selector.compute::<Result<_>>(&queries.runtime, bytes / COPIES, work).await?)
        }
        _ => unreachable!("the others need no encoding"),
    };
    Ok(encoded.map(|encoded| {
        memory.iter_mut().for_each(|memory| Budget::shrink(memory, encoded.weight() as u64));
        Part { encoded, _memory: (None, memory) }
    }))
}

fn encode_rows(question: &Question, rows: &Rows) -> Encoded {
    Encoded {
        bytes: if rows.is_empty() { Bytes::new() } else { reply::pack_part(question.format, rows) },
        matches: question.selector.matching_only.then(|| rows.depths[..].into()),
    }
}

/// The selected rows of these stays, from `depths.start` on. One block is decoded at a time.
fn select(question: &Question, stays: &[Stay], depths: Range<u32>, blocks: Vec<StoredBlock>) -> Result<Rows> {
    let (mut rows, mut blocks) = (Rows::default(), blocks.into_iter());
    for stay in stays {
        let (mut ids, mut payloads) = (0..0, Default::default());
        for (depth, id) in (stay.depth..).zip(stay.ids.iter()) {
            if !ids.contains(&id) {
                let block = blocks.next().filter(|block| block.ids().contains(&id));
                let block = block.ok_or_else(|| broken_links(id))?;
                (ids, payloads) = (block.ids(), block.decode()?);
            }
            if depth >= depths.start {
                question.selector.push(&mut rows, depth, id, payloads.get((id - ids.start) as usize));
            }
        }
    }
    Ok(rows)
}

/// Some depths of a span, as one question wants them.
pub struct SpanPart {
    question: Arc<Question>,
    span: Arc<Span>,
    depths: Range<u32>,
}

impl SpanPart {
    pub fn new(question: &Arc<Question>, span: &Arc<Span>, depths: &Range<u32>) -> Self {
        SpanPart { question: question.clone(), span: span.clone(), depths: depths.clone() }
    }

    pub fn needs(&self) -> SpanNeeds<'_> {
        let mut needs = SpanNeeds::of(&self.span, &self.question.selector);
        needs.body |= self.is_sent_as_stored() || self.is_spliced();
        needs
    }

    pub fn cached(&self) -> Option<Encoded> {
        let parts = &self.question.queries.parts;
        match self.is_sent_as_stored() {
            true => self.as_stored(&*parts.get::<Bytes>(&PartKey::body(&self.span))?),
            false => parts.get(&self.key()?).as_deref().cloned(),
        }
    }

    /// The body itself, if that is what the question wants.
    pub fn as_stored(&self, body: &Bytes) -> Option<Encoded> {
        let bytes = self.span.head.arrow_part(body).filter(|_| self.is_sent_as_stored())?;
        Some(Encoded { bytes, matches: None })
    }

    fn encoding_bytes(&self) -> usize {
        let (head, selector) = (&self.span.head, &self.question.selector);
        match self.is_spliced() {
            true => self.needs().stored_bytes(),
            false => {
                COPIES * head.payload_bytes(&selector.filter, selector.keys) + ROW_BYTES * head.depths().len()
            }
        }
    }

    async fn encode(self, frames: SpanFrames) -> Outcome<Encoded> {
        let (question, key, bytes) = (self.question.clone(), self.key(), self.encoding_bytes() / COPIES);
        let (queries, has_regex) = (question.queries.clone(), question.selector.filter.regex.is_some());
        let work = move || match self.is_spliced() {
            true => self.splice(&frames).ok_or_else(|| self.span.damaged()),
            false => Ok(encode_rows(&self.question, &self.select(frames.decode(&self.span)?))),
        };
        let encoding = async move { question.selector.compute(&question.queries.runtime, bytes, work).await };
        match key {
            // What is shared runs to its end even if all its callers leave, and this may take minutes.
            Some(key) if has_regex => Ok(Encoded::clone(&*queries.parts.insert(key, encoding.await?))),
            Some(key) => {
                Ok(Encoded::clone(&*queries.parts.get_or_load(key, &Trace::default(), |_| encoding).await?))
            }
            None => encoding.await,
        }
    }

    fn splice(&self, frames: &SpanFrames) -> Option<Encoded> {
        let [body, keys] =
            [&frames.body, &frames.keys].map(|frame| self.span.head.arrow_part(frame.as_ref()?));
        Some(Encoded { bytes: reply::with_keys(body?, keys?).ok()?, matches: None })
    }

    fn select(&self, all: Rows) -> Rows {
        let selector = &self.question.selector;
        if self.is_whole() && selector.keeps_all() && selector.keys == Keys::All {
            return all;
        }
        let [start, end] = [self.depths.start, self.depths.end].map(|depth| depth - self.span.head.depth);
        selector.select(all, start as usize..end as usize)
    }

    fn is_whole(&self) -> bool {
        self.depths == self.span.head.depths()
    }

    /// Whether the body is the part, keys aside.
    fn is_as_stored(&self) -> bool {
        let Question { format, selector, .. } = &*self.question;
        self.span.head.is_arrow && *format == Format::Arrow && selector.keeps_all() && self.is_whole()
    }

    fn is_sent_as_stored(&self) -> bool {
        let head = &self.span.head;
        self.is_as_stored()
            && match self.question.selector.keys {
                Keys::All => !head.contents.has_keys_apart(),
                Keys::Matching => !head.contents.has_keys_apart() && !head.has_keys_within(),
                Keys::None => !head.has_keys_within(),
            }
    }

    /// Whether the part is the stored body with the stored keys, neither of them decoded.
    fn is_spliced(&self) -> bool {
        self.is_as_stored()
            && self.question.selector.keys == Keys::All
            && self.span.head.contents.has_keys_apart()
    }

    /// Few paths leave a span at the same node, so only whole ones are cached.
    fn key(&self) -> Option<PartKey> {
        let Question { format, selector, .. } = &*self.question;
        let (name, matching_only) = (self.span.name, selector.matching_only);
        self.is_whole().then(|| PartKey::Span {
            name,
            format: *format,
            filter: selector.fingerprint(),
            matching_only,
            keys: selector.keys,
        })
    }
}
