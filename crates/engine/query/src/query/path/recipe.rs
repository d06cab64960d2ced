//! Works out what a step's part is made of, so that nothing is encoded twice.
//!
//! In Arrow a part is three groups of columns: ids, keys and events. Each is cut out of a stored frame if the span
//! has it as it is wanted. Otherwise it is encoded once and cached, and the ids and keys then serve every filter.
//! Other parts are encoded and cached whole.

use std::ops::Range;
use std::sync::Arc;

use rootline_protocol::reply::{self, Columns, Group};
use rootline_protocol::{Format, Keys, Result, Rows};

use super::Question;
use super::forks::DecodedCopy;
use super::part::{Encoded, PartKey, PathRange, Shape};
use super::segments;
use super::step::{Source, Stay, Step};
use crate::admission::Permit;
use crate::base::Trace;
use crate::base::fault::{Outcome, broken_links};
use crate::format::span_row::Place;
use crate::query::block::{StoredBlock, Wants};
use crate::query::span::{SpanFrames, SpanNeeds};
use crate::runs::read::DecodedPage;
use crate::runs::span::{Frame, FrameName, Span};

/// Events exist this many times while they are encoded: decoded, selected, and as they are sent.
const COPIES: usize = 4;
/// About what a row takes besides its events, in all those copies.
const ROW_BYTES: usize = 96;

pub struct Recipe {
    question: Arc<Question>,
    step: Step,
    made_of: MadeOf,
}

/// With what is at hand of it.
enum MadeOf {
    Whole(Option<Encoded>),
    Columns(Box<[Ingredient; 3]>),
}

struct Ingredient {
    group: Group,
    /// The frame that has it as it is sent.
    stored: Option<Place>,
    columns: Option<Columns>,
}

/// What was read of a step's nodes in order to encode them.
pub enum Read {
    Span(SpanFrames),
    /// They hold the step's nodes, in order.
    Blocks(Vec<StoredBlock>),
    /// One for each chain.
    Pages(Vec<Arc<DecodedPage>>),
}

impl Recipe {
    /// Takes from the cache what that has.
    pub fn new(question: &Arc<Question>, step: &Step) -> Self {
        let mut recipe =
            Recipe { question: question.clone(), step: step.clone(), made_of: MadeOf::Whole(None) };
        let (cache, stored) = (&question.queries.parts, Group::ALL.map(|group| recipe.stored(group)));
        let has_columns = match question.format {
            _ if question.selector.matching_only => false,
            Format::Json => false,
            Format::Arrow => true,
            // Its runs pay only where most nodes have neither a key nor an event.
            Format::Compact => stored.iter().any(Option::is_some) || recipe.has_keys_of_a_span(),
        };
        // The groups mostly share a frame.
        let mut last = None::<(Place, Option<Arc<Frame>>)>;
        let find = |group: Group| {
            let stored = stored[group as usize];
            let columns = match stored.zip(recipe.span()) {
                Some((place, span)) => {
                    last.take_if(|last| last.0 != place);
                    let get = || (place, cache.get(&FrameName(span.folder, place).into()));
                    last.get_or_insert_with(get).1.as_ref().and_then(|frame| frame.columns(&span.head, group))
                }
                None => cache.get(&recipe.key_of(group)).as_deref().cloned(),
            };
            Ingredient { group, stored, columns }
        };
        recipe.made_of = match &step.source {
            Source::Segment { last, .. } => MadeOf::Whole(segments::part(question, step.depths.start, *last)),
            _ if has_columns => MadeOf::Columns(Group::ALL.map(find).into()),
            _ => MadeOf::Whole(cache.get(&recipe.key()).as_deref().cloned()),
        };
        recipe
    }

    pub fn step(&self) -> &Step {
        &self.step
    }

    pub fn is_complete(&self) -> bool {
        Group::ALL.into_iter().all(|group| !self.lacks(group))
    }

    /// If it is complete.
    pub fn part(&self) -> Option<Encoded> {
        match &self.made_of {
            MadeOf::Whole(encoded) => encoded.clone(),
            MadeOf::Columns(all) => {
                let [ids, keys, events] = all.each_ref().map(|ingredient| ingredient.columns.as_ref());
                Some(Encoded { chunks: Columns::join(&[ids?, keys?, events?]), matches: None })
            }
        }
    }

    /// About the most that it holds from its reads until it is sent, but for the time in which it is encoded.
    pub fn loading_bytes(&self) -> usize {
        let at_hand = match &self.made_of {
            MadeOf::Whole(encoded) => encoded.as_ref().map_or(0, Encoded::byte_len),
            MadeOf::Columns(all) => all.iter().flat_map(|one| &one.columns).map(Columns::memory_bytes).sum(),
        };
        at_hand
            + match &self.step.source {
                _ if self.is_complete() => 0,
                Source::Span(span) if self.needs_encoding() => {
                    self.span_needs(span).stored_bytes()
                        + span.head.contents.byte_len()
                        + self.step.depths.len()
                }
                Source::Span(span) => self.span_needs(span).stored_bytes(),
                Source::Stays { bytes, .. } | Source::Pages { bytes, .. } => *bytes,
                Source::Segment { .. } => 0,
                Source::Forgotten { .. } => unreachable!("it is not loaded"),
            }
    }

    pub fn encoding_bytes(&self) -> usize {
        let selector = &self.question.selector;
        match &self.step.source {
            _ if !self.needs_encoding() => 0,
            Source::Span(span) => {
                let (head, has_body) = (&span.head, self.decodes_events());
                let payloads = match has_body {
                    true => head.payload_bytes(&selector.filter, selector.keys),
                    false => head.contents.most_digest_bytes() + head.contents.key_bytes,
                };
                COPIES * payloads + ROW_BYTES * head.depths().len()
            }
            Source::Stays { bytes, .. } | Source::Pages { bytes, .. } => {
                COPIES * bytes + ROW_BYTES * self.step.depths.len()
            }
            Source::Segment { .. } => 0,
            Source::Forgotten { .. } => unreachable!("it is not encoded"),
        }
    }

    /// What is wanted of blocks.
    pub fn wants(&self) -> Wants<'_> {
        let wants = self.question.selector.wants();
        Wants { keys: if self.encodes(Group::Keys) { wants.keys } else { Keys::None }, ..wants }
    }

    /// Reads the span's frames, and takes those that are sent as they are. Gives those that must be decoded.
    pub async fn read_span(&mut self, span: &Arc<Span>, trace: &Trace) -> Outcome<SpanFrames> {
        let (Question { queries, tree, .. }, to_decode) = (&*self.question, self.to_decode(span));
        let SpanFrames { events, keys } = self.span_needs(span).read(queries, tree, trace).await?;
        if let MadeOf::Columns(all) = &mut self.made_of {
            for one in all.iter_mut().filter(|one| one.stored.is_some() && one.columns.is_none()) {
                let frame = if one.group == Group::Events { &events } else { &keys };
                let columns = frame.as_ref().and_then(|frame| span.head.columns(frame, one.group));
                one.columns = Some(columns.ok_or_else(|| span.damaged())?);
            }
        }
        Ok(SpanFrames { events: to_decode.events.and(events), keys: to_decode.keys.and(keys) })
    }

    /// Encodes and caches what it lacks. Queries that want the same part at once share the work.
    /// `memory` is freed when the work is done, whether or not this is polled.
    pub async fn encode(self, read: Read, memory: Option<Permit>) -> Outcome<Encoded> {
        let (question, key, bytes) = (self.question.clone(), self.key(), self.encoding_bytes() / COPIES);
        let (queries, has_regex) = (question.queries.clone(), question.selector.filter.regex.is_some());
        let partial = self.span().filter(|span| span.head.depths() != self.step.depths);
        let copy = partial.map(|span| queries.forks.copy(&question, self.to_decode(span)));
        let work = move || (self.complete(read, copy), memory).0;
        let encoding = async move { question.selector.compute(&question.queries.runtime, bytes, work).await };
        match has_regex {
            // What is shared runs to its end even if all its callers leave, and this may take minutes.
            true => encoding.await,
            false => queries.encodings.run(&queries.runtime, key, &Trace::default(), |_| encoding).await,
        }
    }

    fn complete(mut self, read: Read, copy: Option<Arc<DecodedCopy>>) -> Outcome<Encoded> {
        let (question, depths) = (self.question.clone(), self.step.depths.clone());
        let Question { queries, selector, format, .. } = &*question;
        let rows = match (&self.step.source, read) {
            (Source::Span(span), Read::Span(frames)) => {
                let [start, end] = [depths.start, depths.end].map(|depth| (depth - span.head.depth) as usize);
                match copy {
                    Some(copy) => selector.select_some(copy.rows(&question, span, &frames)?, start..end),
                    None => selector.select(frames.decode(span, &selector.filter)?),
                }
            }
            (Source::Stays { stays, .. }, Read::Blocks(blocks)) => select(&question, stays, depths, blocks)?,
            (Source::Pages { chains, .. }, Read::Pages(pages)) => {
                let mut rows = Rows::default();
                for (chain, page) in chains.iter().zip(pages) {
                    let nodes = chain.position..chain.position + chain.depths.len();
                    let (payloads, ids) = (page.payloads(nodes.clone())?, &page.ids()[nodes]);
                    for ((depth, &id), payload) in chain.depths.clone().zip(ids).zip(payloads.iter()) {
                        if depth >= depths.start {
                            selector.push(&mut rows, depth, id, payload);
                        }
                    }
                }
                rows
            }
            _ => unreachable!("it was read from its own source"),
        };
        let keys = Group::ALL.map(|group| self.key_of(group));
        let MadeOf::Columns(all) = &mut self.made_of else {
            let chunks = Vec::from_iter((!rows.is_empty()).then(|| reply::pack_part(*format, &rows)));
            let encoded = Encoded { chunks, matches: selector.matching_only.then(|| rows.depths[..].into()) };
            return Ok(Encoded::clone(&queries.parts.insert(self.key(), encoded)));
        };
        for (one, key) in all.iter_mut().zip(keys).filter(|(one, _)| one.columns.is_none()) {
            let encode = || queries.parts.insert(key, Columns::encode(*format, one.group, &rows));
            // A question with another filter may have been quicker.
            one.columns = Some(Columns::clone(&queries.parts.get(&key).unwrap_or_else(encode)));
        }
        Ok(self.part().expect("nothing is lacking"))
    }

    fn span(&self) -> Option<&Arc<Span>> {
        if let Source::Span(span) = &self.step.source { Some(span) } else { None }
    }

    fn has_keys_of_a_span(&self) -> bool {
        self.question.selector.keys == Keys::All
            && self.span().is_some_and(|span| span.head.contents.has_keys_apart())
    }

    fn stored(&self, group: Group) -> Option<Place> {
        let Question { selector, format, .. } = &*self.question;
        let span = self.span().filter(|span| span.head.depths() == self.step.depths)?;
        let all_keys = span.keys(Keys::All).filter(|_| selector.keys == Keys::All);
        match group {
            Group::Events if all_keys.is_some() && span.head.stores_with_keys(&selector.filter) => all_keys,
            _ if !span.head.stores(group, &selector.filter) => None,
            Group::Ids if *format != Format::Arrow => None,
            Group::Ids | Group::Keys => all_keys,
            Group::Events => Some(span.events(&selector.filter)),
        }
    }

    fn lacks(&self, group: Group) -> bool {
        match &self.made_of {
            MadeOf::Whole(encoded) => encoded.is_none(),
            MadeOf::Columns(all) => all[group as usize].columns.is_none(),
        }
    }

    /// The frame that it still has to cut this group out of.
    fn to_cut(&self, group: Group) -> Option<Place> {
        let MadeOf::Columns(all) = &self.made_of else { return None };
        all[group as usize].stored.filter(|_| self.lacks(group))
    }

    fn encodes(&self, group: Group) -> bool {
        self.lacks(group) && self.to_cut(group).is_none()
    }

    fn needs_encoding(&self) -> bool {
        Group::ALL.into_iter().any(|group| self.encodes(group))
    }

    /// Only the events tell which nodes have a matching key.
    fn decodes_events(&self) -> bool {
        self.encodes(Group::Events)
            || self.encodes(Group::Keys) && self.question.selector.keys == Keys::Matching
    }

    fn to_decode<'a>(&self, span: &'a Arc<Span>) -> SpanNeeds<'a> {
        let SpanNeeds { span, events, keys } = SpanNeeds::of(span, &self.question.selector);
        let events = events.filter(|_| self.decodes_events());
        SpanNeeds { span, events, keys: keys.filter(|_| self.encodes(Group::Keys)) }
    }

    pub fn span_needs<'a>(&self, span: &'a Arc<Span>) -> SpanNeeds<'a> {
        let SpanNeeds { span, events, keys } = self.to_decode(span);
        let keys = keys.or(self.to_cut(Group::Keys)).or(self.to_cut(Group::Ids));
        SpanNeeds { span, events: events.or(self.to_cut(Group::Events)), keys }
    }

    fn nodes(&self) -> PathRange {
        let towards = match &self.step.source {
            Source::Span(span) => span.name.id,
            Source::Stays { stays, .. } => stays[stays.len() - 1].last_id(),
            Source::Pages { chains, .. } => chains[chains.len() - 1].last_id,
            Source::Segment { .. } | Source::Forgotten { .. } => unreachable!("neither is looked up"),
        };
        PathRange {
            tree: self.question.tree.id,
            towards,
            start: self.step.depths.start,
            end: self.step.depths.end,
        }
    }

    fn key(&self) -> PartKey {
        PartKey::Whole { nodes: self.nodes(), shape: self.question.shape() }
    }

    fn key_of(&self, group: Group) -> PartKey {
        let Shape { format, filter, keys, .. } = self.question.shape();
        let shape = match group {
            Group::Ids => Shape { format, ..Shape::default() },
            Group::Keys if keys == Keys::Matching => Shape { keys, filter, ..Shape::default() },
            Group::Keys => Shape { keys, ..Shape::default() },
            Group::Events => Shape { filter, ..Shape::default() },
        };
        PartKey::Columns { nodes: self.nodes(), group, shape }
    }
}

/// The selected rows of these stays, from `depths.start` on. One block is decoded at a time.
fn select(question: &Question, stays: &[Stay], depths: Range<u32>, blocks: Vec<StoredBlock>) -> Result<Rows> {
    let (mut rows, mut blocks) = (Rows::default(), blocks.into_iter());
    for stay in stays {
        let mut done = 0;
        while let Some(first) = stay.ids.nth(done) {
            let block = blocks.next().filter(|block| block.ids().contains(&first));
            let ids = stay.ids.slice(done..stay.ids.len());
            let payloads = block.ok_or_else(|| broken_links(first))?.decode_some(&ids)?;
            for ((depth, id), payload) in (stay.depth + done..).zip(ids.iter()).zip(payloads.iter()) {
                if depth >= depths.start {
                    question.selector.push(&mut rows, depth, id, payload);
                }
            }
            done += payloads.len() as u32;
        }
    }
    Ok(rows)
}
