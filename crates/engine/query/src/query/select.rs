//! Applies a query's filter to nodes.

use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};

use memchr::memmem::Finder;
use rootline_protocol::{EventFilter, Keys, NodeId, PathQuery, Payload, Payloads, RawEvent, Rows};
use rustc_hash::FxHashSet;
use sha2::{Digest, Sha256};

use super::block::Wants;
use super::matcher::{self, Matcher};
use crate::base::Runtime;
use crate::format::file::BlockEntry;

/// Stands for a filter in a cache's keys, which are not weighed. The filter itself may hold a compiled pattern.
pub type Fingerprint = [u8; 32];

pub struct Selector {
    pub filter: Arc<EventFilter>,
    fingerprint: OnceLock<Fingerprint>,
    /// Leaves out the nodes with no matching event.
    pub matching_only: bool,
    /// The least that serves the question.
    pub keys: Keys,
    /// The question is for all keys, so some are read before it is known that a node needs them.
    is_eager: bool,
    keeps_all_events: bool,
    times: Option<RangeInclusive<i64>>,
    kinds: Option<FxHashSet<Vec<u8>>>,
    text: Option<Finder<'static>>,
    excluded_text: Option<Finder<'static>>,
    regex: Option<Matcher>,
}

impl Selector {
    pub fn new(filter: EventFilter, matching_only: bool) -> Self {
        let kinds =
            filter.kinds.as_ref().map(|kinds| kinds.iter().map(|kind| kind.clone().into_bytes()).collect());
        let finder = |text: &Option<Vec<u8>>| text.as_ref().map(|text| Finder::new(text).into_owned());
        let (text, excluded_text) = (finder(&filter.contains), finder(&filter.not_contains));
        let (keeps_all_events, times) = (filter == EventFilter::default(), filter.times());
        let regex = filter.regex.clone().map(Matcher::new);
        let (filter, fingerprint, keys, is_eager) = (Arc::new(filter), OnceLock::new(), Keys::All, true);
        Selector {
            filter,
            fingerprint,
            matching_only,
            keys,
            is_eager,
            keeps_all_events,
            times,
            kinds,
            text,
            excluded_text,
            regex,
        }
        .with_keys(keys)
    }

    pub fn of(query: &PathQuery) -> Self {
        Selector::new(query.filter.clone(), query.matching_only).with_keys(query.keys)
    }

    pub fn with_keys(self, asked: Keys) -> Self {
        let matches_nothing = self.kinds.as_ref().is_some_and(FxHashSet::is_empty);
        let keys = match asked {
            Keys::All if !self.matching_only => Keys::All,
            Keys::All | Keys::Matching if !matches_nothing => Keys::Matching,
            _ => Keys::None,
        };
        Selector { keys, is_eager: asked == Keys::All, ..self }
    }

    pub fn fingerprint(&self) -> Fingerprint {
        *self.fingerprint.get_or_init(|| {
            let query = PathQuery { filter: EventFilter::clone(&self.filter), ..PathQuery::default() };
            Sha256::digest(query.to_query_string()).into()
        })
    }

    pub fn wants(&self) -> Wants<'_> {
        Wants { kinds: self.filter.kinds.as_ref(), keys: self.keys }
    }

    /// Whether to read a block's keys beside its head, which may then be all that is needed.
    pub fn wants_keys_with_head(&self, block: &BlockEntry) -> bool {
        self.is_eager && self.keys != Keys::None && (self.kinds.is_some() || block.may_be_in_digest())
    }

    /// Which of a span's keys to read with its head.
    pub fn keys_with_span(&self) -> Keys {
        if self.keys == Keys::Matching && self.keeps_all_events { Keys::All } else { self.keys }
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

    /// Of the nodes and their events.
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

    /// The same for the rows of a path.
    pub fn select(&self, all: Rows) -> Rows {
        if self.keeps_all() && self.keys == Keys::All { all } else { self.select_some(&all, 0..all.len()) }
    }

    pub fn select_some(&self, all: &Rows, rows: Range<usize>) -> Rows {
        if self.matching_only {
            let mut kept = Rows::default();
            rows.for_each(|row| self.push(&mut kept, all.depths[row], all.ids[row], all.payloads.get(row)));
            return kept;
        }
        let mut payloads = Payloads::with_capacity(rows.len(), 0);
        for payload in rows.clone().map(|row| all.payloads.get(row)) {
            match payload.as_bytes() {
                [] => payloads.push_payload(payload),
                _ => self.push_events(&mut payloads, payload),
            }
        }
        Rows {
            depths: all.depths[rows.clone()].into(),
            ids: all.ids[rows].into(),
            payloads,
            ..Rows::default()
        }
    }

    /// Adds the node's matching events, and its key if that is wanted.
    pub fn push_events(&self, payloads: &mut Payloads, payload: Payload) {
        match self.keys {
            _ if payload.as_bytes().is_empty() => payloads.push_payload(payload),
            keys if !self.keeps_all_events => {
                payloads.push_narrowed(payload, keys, |event| self.matches(event))
            }
            Keys::All => payloads.push_payload(payload),
            Keys::Matching if self.keeps(payload) => payloads.push_payload(payload),
            Keys::Matching | Keys::None => payloads.push_with_key(None, payload),
        }
    }

    /// The same, unless the node is left out. It passes over the events once.
    pub fn push_unless_left_out(&self, payloads: &mut Payloads, payload: Payload) -> bool {
        if !self.matching_only {
            self.push_events(payloads, payload);
            return true;
        } else if payload.as_bytes().is_empty() {
            return false;
        }
        let (before, mut is_kept) = (payloads.len(), false);
        payloads.push_narrowed(payload, self.keys, |event| {
            let matches = self.matches(event);
            is_kept |= matches;
            matches
        });
        if !is_kept {
            payloads.truncate(before);
        }
        is_kept
    }

    /// A text without which a node is left out.
    pub fn needed_text(&self) -> Option<&Finder<'static>> {
        self.text.as_ref().filter(|_| self.matching_only)
    }

    /// Whether it wants neither events nor keys.
    pub fn wants_no_payloads(&self) -> bool {
        !self.matching_only && self.keys == Keys::None && self.kinds.as_ref().is_some_and(FxHashSet::is_empty)
    }

    /// Whether the node has a matching event.
    pub fn keeps(&self, payload: Payload) -> bool {
        payload.raw_events().any(|event| self.matches(&event))
    }

    pub fn matches(&self, event: &RawEvent) -> bool {
        self.kinds.as_ref().is_none_or(|kinds| kinds.contains(event.kind))
            && self.times.as_ref().is_none_or(|times| event.time.is_some_and(|time| times.contains(&time)))
            && self.text.as_ref().is_none_or(|text| text.find(event.body).is_some())
            && self.excluded_text.as_ref().is_none_or(|text| text.find(event.body).is_none())
            && self.regex.as_ref().is_none_or(|regex| regex.is_match(event.body))
    }
}
