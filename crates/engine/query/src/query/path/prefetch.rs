//! Starts to read a path's events while its other pieces are still being found, so that they add no round.
//!
//! It only fills the caches, and only with as much as those can keep. Whoever needs what it reads meets any failure again.
//! Its reads count for the query, but its rounds only if the query comes to wait for them.

use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use rootline_protocol::NodeId;

use super::Question;
use super::recipe::Recipe;
use super::step::{Source, Step};
use crate::admission::{Need, Permit};
use crate::base::Trace;
use crate::format::block::Head;
use crate::format::file::BlockEntry;
use crate::format::names::Folder;
use crate::format::span_row::SpanCopy;
use crate::lsm::BodyPart;
use crate::query::old_spans::is_long;
use crate::runs::span::{FrameName, Span};

/// Nothing larger is read on a guess.
const GUESSED_BYTES: usize = 128 << 10;

pub struct Prefetch {
    question: Arc<Question>,
    /// What the last block needed beside its head, if that was its events. The next ones probably need the same.
    guess: Mutex<Option<BodyPart>>,
    reads: Mutex<Vec<(RemoteHandle<()>, Permit)>>,
}

impl Prefetch {
    pub fn new(question: &Arc<Question>) -> Arc<Self> {
        Arc::new(Prefetch { question: question.clone(), guess: Mutex::default(), reads: Mutex::default() })
    }

    pub fn learn_from(&self, head: &Head) {
        *self.guess.lock() = self.events_of(head);
    }

    /// For the block around `id`.
    pub fn after_head(&self, id: NodeId, head: &Head, trace: &Trace) {
        if let Some(part) = self.events_of(head).filter(|_| head.contents.bytes <= GUESSED_BYTES) {
            self.body(id, part, head.contents.bytes, trace);
        }
    }

    /// For a block whose head is about to be read. Says whether it reads the block's events, and with them its keys.
    pub fn beside_head(&self, block: &BlockEntry, trace: &Trace) -> bool {
        let (guess, bytes) = (*self.guess.lock(), block.body.len as usize);
        let part = guess.filter(|_| bytes <= GUESSED_BYTES && !block.may_be_in_digest());
        part.is_some_and(|part| self.body(block.first_id, part, bytes, trace))
    }

    /// For a span whose head is about to be read. The highest level's copies are not worth it.
    pub fn beside_span_head(&self, copy: &SpanCopy, trace: &Trace) {
        let (question, body, trace) = (self.question.clone(), copy.body, trace.shared());
        // Only the head of a long copy says where its frames of events are.
        if self.guess.lock().is_some() && !is_long(question.tree.stored_levels(), copy) {
            let frame = FrameName(Folder::Levels(question.tree.id), body);
            let read = async move {
                frame.read(&question.queries.parts, &question.tree.storage.store, &trace).await
            };
            self.start(body.extent.len as usize, read);
        }
    }

    pub fn after_span_head(&self, span: Arc<Span>, depths: Range<u32>, trace: &Trace) {
        let mut recipe = Recipe::new(&self.question, &Step { depths, source: Source::Span(span.clone()) });
        if let bytes @ 1.. = recipe.span_needs(&span).stored_bytes() {
            let trace = trace.shared();
            self.start(bytes, async move { recipe.read_span(&span, &trace).await });
        }
    }

    fn events_of(&self, head: &Head) -> Option<BodyPart> {
        self.question.selector.wants().beside(Some(head)).filter(|&part| part != BodyPart::Keys)
    }

    fn body(&self, id: NodeId, part: BodyPart, bytes: usize, trace: &Trace) -> bool {
        let (tree, trace) = (self.question.tree.clone(), trace.shared());
        self.start(bytes, async move { tree.partition_of(id, &trace).await?.body(id, part, &trace).await })
    }

    fn start(&self, bytes: usize, read: impl Future + Send + 'static) -> bool {
        let queries = &self.question.queries;
        let memory = self.question.admission.try_take(Need::Prefetch, bytes);
        let read = memory.map(|memory| (queries.runtime.spawn_child(read.map(drop)), memory));
        read.map(|read| self.reads.lock().push(read)).is_some()
    }
}
