//! A writer's bookkeeping, with no I/O: which nodes are durable, in flight, and not yet sent.
//!
//! ```text
//! first_id        durable_end                                         next_id
//!    | acknowledged | in flight | unsent full batches | the open batch |
//! ```

use std::collections::VecDeque;

use rootline_protocol::{Batch, Code, Error, Event, NodeId, Result, limits};
use tokio::time::Instant;

use super::WriterOptions;
use super::unsaved::Unsaved;

/// Leaves room for what an Arrow batch has beside its nodes.
const LARGEST_BATCH: usize = limits::BATCH_BYTES - 1024;

/// No less than the node takes in memory or as Arrow. An error if no batch could hold it.
pub(super) fn node_bytes(key: Option<&str>, events: &[Event<'_>]) -> Result<usize> {
    let events: usize = events.iter().map(|event| 17 + event.kind.len() + event.body.len()).sum();
    let bytes = 32 + key.map_or(0, str::len) + events;
    if bytes > LARGEST_BATCH {
        return Err(
            Code::TooLarge.error(format!("a node must fit in a batch of {} bytes", limits::BATCH_BYTES))
        );
    }
    Ok(bytes)
}

pub(super) struct Unsent {
    pub batch: Batch,
    pub bytes: usize,
    opened: Instant,
}

pub(super) enum Next {
    Send(Unsent),
    /// The open batch is due then.
    WaitUntil(Instant),
    Nothing,
}

pub(super) struct Ledger {
    options: WriterOptions,
    first_id: NodeId,
    pub durable_end: NodeId,
    pub next_id: NodeId,
    /// Someone waits for the nodes before this id, so they do not linger.
    pub wanted_end: NodeId,
    /// The last one is open.
    unsent: VecDeque<Unsent>,
    /// Of the nodes that are not yet durable.
    held_bytes: usize,
    /// Why a batch was given up. No later node can be saved after that.
    pub failure: Option<Error>,
    pub dropped: bool,
    /// Set while some nodes are not durable, unless the caller has been told that they never will be.
    pub unsaved: Option<Unsaved>,
    /// The smallest body that was refused for its size.
    pub refused_bytes: usize,
}

impl Ledger {
    pub fn new(first_id: NodeId, mut options: WriterOptions) -> Ledger {
        options.batch_nodes = options.batch_nodes.clamp(1, limits::BATCH_NODES);
        options.batch_bytes = options.batch_bytes.min(LARGEST_BATCH);
        Ledger {
            options,
            first_id,
            durable_end: first_id,
            next_id: first_id,
            wanted_end: first_id,
            unsent: VecDeque::new(),
            held_bytes: 0,
            failure: None,
            dropped: false,
            unsaved: None,
            refused_bytes: usize::MAX,
        }
    }

    /// One node always fits in an empty buffer.
    pub fn has_room(&self, bytes: usize) -> bool {
        self.held_bytes == 0 || self.held_bytes + bytes <= self.options.buffer_bytes
    }

    /// Refuses what the cluster would, which would fail the whole writer.
    pub fn check_next(&self, parent: Option<NodeId>) -> Result<()> {
        let stream_end = self.first_id.saturating_add(limits::STREAM_IDS);
        if self.next_id >= stream_end {
            return Err(Code::TooLarge.error("the stream has used all its ids; open another writer"));
        }
        match parent.filter(|parent| (self.next_id..stream_end).contains(parent)) {
            Some(id) => {
                Err(Error { parent, ..Code::UnknownParent.error(format!("parent {id} is not appended yet")) })
            }
            None => Ok(()),
        }
    }

    /// Numbers a node. Also says whether the sender has news: a batch that is new or full.
    pub fn add(
        &mut self,
        parent: Option<NodeId>,
        key: Option<&str>,
        events: &[Event<'_>],
        bytes: usize,
    ) -> (NodeId, bool) {
        let id = self.next_id;
        let WriterOptions { batch_nodes, batch_bytes, .. } = self.options;
        let fits = |open: &Unsent| open.batch.len() < batch_nodes && open.bytes + bytes <= batch_bytes;
        // The parent may itself wait for a node of the open batch, which then could never be saved.
        let may_wait = self.options.wait_for_parents
            && parent.is_some_and(|parent| !(self.first_id..id).contains(&parent));
        if may_wait || !self.unsent.back().is_some_and(fits) {
            let batch = Batch { first_id: id, ..Batch::default() };
            self.unsent.push_back(Unsent { batch, bytes: 0, opened: Instant::now() });
        }
        let open = self.unsent.back_mut().expect("a batch was just opened");
        open.batch.parents.push(parent);
        open.batch.payloads.push(key, events.iter().copied());
        open.bytes += bytes;
        self.held_bytes += bytes;
        self.next_id += 1;
        self.unsaved.get_or_insert_with(Unsaved::new);
        (id, open.batch.len() == 1 || open.batch.len() == batch_nodes)
    }

    pub fn next(&mut self) -> Next {
        let Some(oldest) = self.unsent.front() else { return Next::Nothing };
        let full = self.unsent.len() > 1 || oldest.batch.len() == self.options.batch_nodes;
        let urgent = full || self.dropped || oldest.batch.first_id < self.wanted_end;
        match oldest.opened.checked_add(self.options.linger) {
            None if !urgent => Next::Nothing,
            Some(due) if !urgent && Instant::now() < due => Next::WaitUntil(due),
            _ => self.unsent.pop_front().map_or(Next::Nothing, Next::Send),
        }
    }

    pub fn acknowledge(&mut self, end_id: NodeId, bytes: usize) {
        self.durable_end = end_id;
        self.held_bytes -= bytes;
        if end_id == self.next_id {
            self.unsaved = None;
        }
    }

    /// Later batches stay well below a body that was refused for its size.
    pub fn note_refused(&mut self, body_bytes: usize) {
        self.refused_bytes = self.refused_bytes.min(body_bytes);
        self.options.batch_bytes = self.options.batch_bytes.min(body_bytes / 2);
    }

    /// The failure, for handing to the caller.
    pub fn tell_failure(&mut self) -> Option<Error> {
        self.failure.clone().inspect(|_| self.unsaved = None)
    }

    pub fn fail(&mut self, error: Error) {
        self.failure.get_or_insert(error);
        self.unsent.clear();
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        if let Some(unsaved) = self.unsaved.take() {
            let (count, first) = (self.next_id - self.durable_end, self.durable_end);
            let cause = self.failure.as_ref().map_or("", |failure| &failure.message);
            unsaved.report(format_args!("{count} nodes from id {first} on may not be saved: {cause}"));
        }
    }
}
