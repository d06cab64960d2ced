//! Reads what a question wants of a span besides its head, and leaves decoding it to a compute thread.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use rootline_protocol::Rows;

use super::Queries;
use super::part::PartKey;
use super::select::Selector;
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::catalog::Tree;
use crate::format::span_row::Place;
use crate::levels::Span;

/// The frames that a question needs.
pub struct SpanNeeds<'a> {
    span: &'a Arc<Span>,
    pub body: bool,
    pub keys: Option<Place>,
}

/// Verified, and as they are stored.
#[derive(Default)]
pub struct SpanFrames {
    pub body: Option<Bytes>,
    pub keys: Option<Bytes>,
}

impl<'a> SpanNeeds<'a> {
    pub fn of(span: &'a Arc<Span>, selector: &Selector) -> Self {
        let keys = span.keys(span.head.needs_keys(&selector.filter, selector.keys));
        SpanNeeds { span, body: span.head.needs_body(&selector.filter), keys }
    }

    pub fn stored_bytes(&self) -> usize {
        let places = self.keys.into_iter().chain(self.body.then_some(self.span.body));
        places.map(|place| place.extent.len as usize).sum()
    }

    pub async fn read(self, queries: &Queries, tree: &Tree, trace: &Trace) -> Outcome<SpanFrames> {
        let (for_body, for_keys) = (trace.fork(), trace.fork());
        let body = async {
            if !self.body {
                return Ok(None);
            }
            let read = |trace| self.span.read(self.span.body, tree.storage.store.clone(), trace);
            let body = queries.parts.get_or_load(PartKey::body(self.span), &for_body, read).await?;
            Ok(Some(Bytes::clone(&body)))
        };
        let keys = async {
            let Some(place) = self.keys else { return Ok(None) };
            queries.spans.keys(tree, self.span, place, &for_keys).await.map(Some)
        };
        try_join(body, keys).await.map(|(body, keys)| SpanFrames { body, keys })
    }
}

impl SpanFrames {
    /// All the span's nodes. What the question does not want may be left out.
    pub fn decode(&self, span: &Span) -> Outcome<Rows> {
        span.head.rows(self.body.as_ref(), self.keys.as_ref()).ok_or_else(|| span.damaged())
    }
}
