//! Reads what a question wants of a span besides its head, and leaves decoding it to a compute thread.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use itertools::Itertools;
use rootline_protocol::{EventFilter, Rows};

use super::Queries;
use super::select::Selector;
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::catalog::Tree;
use crate::format::span_row::Place;
use crate::runs::span::{FrameName, Span};

/// The frames that a question needs.
pub struct SpanNeeds<'a> {
    pub span: &'a Arc<Span>,
    pub events: Option<Place>,
    pub keys: Option<Place>,
}

/// Verified, and as they are stored.
pub struct SpanFrames {
    pub events: Option<Bytes>,
    pub keys: Option<Bytes>,
}

impl<'a> SpanNeeds<'a> {
    /// In order to decode its nodes.
    pub fn of(span: &'a Arc<Span>, Selector { filter, keys, .. }: &Selector) -> Self {
        let events = span.head.needs_body(filter).then(|| span.events(filter));
        SpanNeeds { span, events, keys: span.keys(span.head.needs_keys(filter, *keys)) }
    }

    pub fn stored_bytes(&self) -> usize {
        self.keys.iter().chain(&self.events).dedup().map(|place| place.extent.len as usize).sum()
    }

    pub async fn read(self, queries: &Queries, tree: &Tree, trace: &Trace) -> Outcome<SpanFrames> {
        let read = async |place: Option<Place>, trace: Trace| match place {
            Some(place) => FrameName(self.span.folder, place)
                .read(&queries.parts, &tree.storage.store, &trace)
                .await
                .map(Some),
            None => Ok(None),
        };
        let (events, keys) = try_join(read(self.events, trace.fork()), read(self.keys, trace.fork())).await?;
        Ok(SpanFrames { events, keys })
    }
}

impl SpanFrames {
    /// All the span's nodes. What the question does not want may be left out.
    pub fn decode(&self, span: &Span, filter: &EventFilter) -> Outcome<Rows> {
        span.head.rows(filter, self.events.as_ref(), self.keys.as_ref()).ok_or_else(|| span.damaged())
    }
}
