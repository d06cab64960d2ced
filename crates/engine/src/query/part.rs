//! A part of a reply. Those that are a whole span are cached as sent, so a warm query encodes almost nothing.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rootline_protocol::{EventFilter, Format, Result, Rows, reply};

use super::Queries;
use super::select::Selector;
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::catalog::Tree;
use crate::levels::{Span, SpanName};

/// A span in one format and with one filter, or (`None`) its body as it is stored.
pub type PartKey = (SpanName, Option<(Format, Arc<EventFilter>)>);

/// About what a row takes in JSON, besides its events.
const JSON_ROW_BYTES: usize = 56;

/// All that is needed to encode it has been read.
pub enum Part {
    Ready { rows: usize, bytes: Bytes },
    Rows(Rows),
    Span(SpanPart),
}

pub struct SpanPart {
    pub span: Arc<Span>,
    pub selector: Arc<Selector>,
    pub format: Format,
    pub body: Option<Bytes>,
}

impl Part {
    pub fn rows(&self) -> usize {
        match self {
            Part::Ready { rows, .. } => *rows,
            Part::Rows(rows) => rows.len(),
            Part::Span(part) => part.span.head.depths().len(),
        }
    }

    pub async fn encode(self, queries: Arc<Queries>, format: Format) -> Result<Bytes> {
        match self {
            Part::Ready { bytes, .. } => Ok(bytes),
            Part::Rows(rows) => Ok(queries
                .runtime
                .compute(rows.memory_bytes(), move || reply::encode_part(format, &rows))
                .await),
            Part::Span(part) => part.encode(queries).await,
        }
    }
}

impl SpanPart {
    pub fn needs_body(&self) -> bool {
        self.is_sent_as_stored() || !self.span.head.contents.digest_has(self.selector.filter.kinds.as_ref())
    }

    /// About the memory that encoding it takes.
    pub fn encoding_bytes(&self) -> usize {
        let row_bytes = if self.format == Format::Json { JSON_ROW_BYTES } else { Rows::ROW_BYTES };
        let events = if self.needs_body() { 2 * self.span.head.weight() } else { 0 };
        if self.is_sent_as_stored() { 0 } else { events + self.span.head.depths().len() * row_bytes }
    }

    /// The whole span as it is sent, if that is in the cache.
    pub fn ready(&self, queries: &Queries) -> Option<Bytes> {
        let cached = Bytes::clone(&*queries.parts.get::<Bytes>(&self.key())?);
        if self.is_sent_as_stored() { self.span.head.arrow_part(&cached) } else { Some(cached) }
    }

    pub async fn read_body(&self, tree: &Tree, queries: &Queries, trace: &Trace) -> Outcome<Bytes> {
        let read = |trace| self.span.clone().read_body(tree.storage.store.clone(), trace);
        Ok(Bytes::clone(&*queries.parts.get_or_load((self.span.name, None), trace, read).await?))
    }

    /// The selected rows at these depths.
    pub fn rows(&self, depths: Range<u32>) -> Option<Rows> {
        let all = self.span.head.rows(self.body.as_ref())?;
        let mut rows = Rows {
            depths: Vec::with_capacity(depths.len()),
            ids: Vec::with_capacity(depths.len()),
            ..Rows::default()
        };
        for row in depths.map(|depth| (depth - self.span.head.depth) as usize) {
            self.selector.push(&mut rows, all.depths[row], all.ids[row], all.payloads.get(row));
        }
        Some(rows)
    }

    async fn encode(self, queries: Arc<Queries>) -> Result<Bytes> {
        let body = self.body.as_ref().filter(|_| self.is_sent_as_stored());
        if let Some(stored) = body.and_then(|body| self.span.head.arrow_part(body)) {
            return Ok(stored);
        }
        let (key, runtime) = (self.key(), queries.runtime.clone());
        let encode = |_| async move {
            let (damaged, weight) = (self.span.damaged(), self.span.head.weight());
            let work = move || Some(reply::encode_part(self.format, &self.rows(self.span.head.depths())?));
            runtime.compute(weight, work).await.ok_or(damaged)
        };
        Ok(Bytes::clone(&*queries.parts.get_or_load(key, &Trace::default(), encode).await?))
    }

    fn is_sent_as_stored(&self) -> bool {
        self.span.head.is_arrow && self.format == Format::Arrow && self.selector.keeps_all_events()
    }

    fn key(&self) -> PartKey {
        (self.span.name, (!self.is_sent_as_stored()).then(|| (self.format, self.selector.filter.clone())))
    }
}
