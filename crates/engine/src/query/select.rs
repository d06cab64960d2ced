//! Applies a query's filter to nodes.

use std::ops::RangeInclusive;
use std::sync::Arc;

use memchr::memmem::Finder;
use rootline_protocol::{EventFilter, NodeId, Payload, Payloads, RawEvent, Rows};
use rustc_hash::FxHashSet;

use super::matcher::{self, Matcher};
use crate::base::Runtime;

pub struct Selector {
    pub filter: Arc<EventFilter>,
    /// Leaves out the nodes with no matching event.
    pub matching_only: bool,
    keeps_all_events: bool,
    times: Option<RangeInclusive<i64>>,
    kinds: Option<FxHashSet<Vec<u8>>>,
    text: Option<Finder<'static>>,
    regex: Option<Matcher>,
}

impl Selector {
    pub fn new(filter: EventFilter, matching_only: bool) -> Self {
        let kinds =
            filter.kinds.as_ref().map(|kinds| kinds.iter().map(|kind| kind.clone().into_bytes()).collect());
        let text = filter.contains.as_ref().map(|text| Finder::new(text).into_owned());
        let (keeps_all_events, times) = (filter == EventFilter::default(), filter.times());
        let regex = filter.regex.clone().map(Matcher::new);
        Selector { filter: Arc::new(filter), matching_only, keeps_all_events, times, kinds, text, regex }
    }

    /// Runs a job that applies this to about `bytes`. With a regular expression, nothing else may apply it.
    pub async fn compute<T: Send + 'static>(
        &self,
        runtime: &Runtime,
        bytes: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match self.regex {
            Some(_) => matcher::compute(runtime, job).await,
            None => runtime.compute(bytes, job).await,
        }
    }

    pub fn keeps_all(&self) -> bool {
        self.keeps_all_events() && !self.matching_only
    }

    pub fn keeps_all_events(&self) -> bool {
        self.keeps_all_events
    }

    /// Adds the node to `rows` with its matching events, unless it is left out.
    pub fn push(&self, rows: &mut Rows, depth: u32, id: NodeId, payload: Payload) {
        if self.matching_only && !self.keeps(payload) {
            return;
        }
        rows.depths.push(depth);
        rows.ids.push(id);
        self.push_events(&mut rows.payloads, payload);
    }

    /// Adds the node's key and its matching events.
    pub fn push_events(&self, payloads: &mut Payloads, payload: Payload) {
        if payload.as_bytes().is_empty() || self.keeps_all_events() {
            payloads.push_payload(payload);
        } else {
            payloads.push_filtered(payload, |event| self.matches(event));
        }
    }

    /// Whether the node has a matching event.
    pub fn keeps(&self, payload: Payload) -> bool {
        payload.raw_events().any(|event| self.matches(&event))
    }

    pub fn matches(&self, event: &RawEvent) -> bool {
        self.kinds.as_ref().is_none_or(|kinds| kinds.contains(event.kind))
            && self.times.as_ref().is_none_or(|times| event.time.is_some_and(|time| times.contains(&time)))
            && self.text.as_ref().is_none_or(|text| text.find(event.body).is_some())
            && self.regex.as_ref().is_none_or(|regex| regex.is_match(event.body))
    }
}
