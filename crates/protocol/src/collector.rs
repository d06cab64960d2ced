//! Where the JSON and Arrow decoders put the nodes they find. It enforces the limits as the nodes
//! come, so no input can make it hold much more than a batch, and it knows the place for a message.

use std::mem::take;

use crate::error::bad_request;
use crate::payloads::{event_bytes, payload_bytes, put_event};
use crate::{Batch, Code, Error, NodeId, Result, Rows, limits, rules};

/// `Payloads` counts in 32 bits. This leaves room for the node that passes the bound.
const REPLY_BYTES: usize = u32::MAX as usize - 2 * limits::BATCH_BYTES;

/// Appended nodes have a `parent`, and a reply's a `depth`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    Append,
    Reply,
}

impl Side {
    pub fn link_name(self) -> &'static str {
        match self {
            Side::Append => "parent",
            Side::Reply => "depth",
        }
    }
}

pub(crate) struct Collector {
    pub side: Side,
    rows: Rows,
    parents: Vec<Option<NodeId>>,
    /// Nodes ended so far, with those already taken.
    nodes: usize,
    /// The events of the node being read.
    events: Vec<u8>,
    event_count: usize,
    /// If it only measures, the bytes that it has let go: of the nodes that have ended, and of this one.
    measured: Option<(usize, usize)>,
}

impl Collector {
    pub fn new(side: Side) -> Self {
        let (parents, events) = (Vec::new(), Vec::with_capacity(1024));
        Collector { side, rows: Rows::default(), parents, nodes: 0, events, event_count: 0, measured: None }
    }

    /// Checks an append in the same way, but keeps no keys and no events.
    pub fn measuring() -> Self {
        Collector { measured: Some((0, 0)), ..Collector::new(Side::Append) }
    }

    pub fn measured_bytes(&self) -> usize {
        self.measured.map_or(0, |(ended, _)| ended)
    }

    /// Spares an append its regrowth. The sizes are guesses, and may come from the sender.
    pub fn reserve(&mut self, nodes: usize, bytes: usize) {
        if self.side == Side::Append && self.measured.is_none() {
            let nodes = nodes.min(limits::BATCH_NODES);
            self.rows.ids.reserve(nodes);
            self.parents.reserve(nodes);
            self.rows.payloads.reserve(nodes, bytes.min(limits::BATCH_BYTES));
        }
    }

    /// `kind` must be text.
    #[inline]
    pub fn add_event(&mut self, kind: &[u8], time: Option<i64>, body: &[u8]) -> Result<()> {
        rules::check_event(self.event_count, kind, body).map_err(|error| self.in_event("", error))?;
        let bytes = match &mut self.measured {
            None => {
                put_event(&mut self.events, kind, time, body);
                self.events.len()
            }
            Some((_, node)) => {
                *node += event_bytes(kind, time, body);
                *node
            }
        };
        self.event_count += 1;
        rules::check_batch_bytes(bytes).map_err(|error| self.in_node("", error))
    }

    /// Ends a node with the events added since the last one. `link` is its parent or its depth, and `key` must be text.
    #[inline]
    pub fn end_node(&mut self, id: NodeId, link: Option<u64>, key: Option<&[u8]>) -> Result<()> {
        rules::check_key_length(key.map_or(0, <[u8]>::len)).map_err(|error| self.in_node("key", error))?;
        match &mut self.measured {
            None => self.rows.payloads.push_encoded(key, &self.events),
            Some((ended, node)) => *ended += payload_bytes(key, take(node)),
        }
        match self.side {
            Side::Append => self.end_appended(id, link)?,
            Side::Reply => self.end_replied(link)?,
        }
        self.rows.ids.push(id);
        self.events.clear();
        self.event_count = 0;
        self.nodes += 1;
        Ok(())
    }

    /// Gives the parent of the reply's node that is being read.
    pub fn add_parent(&mut self, parent: Option<NodeId>) {
        self.rows.parents.push(parent);
    }

    /// Adds a reply's nodes that have been checked in bulk.
    pub fn add_rows(&mut self, rows: Rows) -> Result<()> {
        check_reply_bytes(self.rows.payloads.byte_len() + rows.payloads.byte_len())?;
        self.nodes += rows.len();
        match self.rows.is_empty() {
            true => self.rows = rows,
            false => self.rows.extend_from(&rows, 0..rows.len()),
        }
        Ok(())
    }

    /// Of the payloads that it holds.
    pub fn byte_len(&self) -> usize {
        self.rows.payloads.byte_len()
    }

    /// Those of the node being read, encoded.
    pub fn events(&self) -> &[u8] {
        &self.events
    }

    pub fn nodes(&self) -> usize {
        self.nodes
    }

    #[inline]
    fn end_appended(&mut self, id: NodeId, parent: Option<NodeId>) -> Result<()> {
        rules::check_batch_nodes(self.nodes + 1)
            .and_then(|()| rules::check_batch_bytes(self.rows.payloads.byte_len() + self.measured_bytes()))
            .map_err(|error| self.in_node("", error))?;
        if let Some(&previous) = self.rows.ids.last()
            && previous.checked_add(1) != Some(id)
        {
            let message = format!("a batch's ids must be consecutive, but {id} follows {previous}");
            return Err(self.in_node("id", bad_request(message)));
        }
        self.parents.push(parent);
        Ok(())
    }

    fn end_replied(&mut self, depth: Option<u64>) -> Result<()> {
        check_reply_bytes(self.rows.payloads.byte_len())?;
        let depth = depth.and_then(|depth| u32::try_from(depth).ok());
        let depth = depth.ok_or_else(|| self.in_node("depth", bad_request("is not a 32-bit number")))?;
        self.rows.depths.push(depth);
        if ![0, self.rows.depths.len()].contains(&self.rows.parents.len()) {
            return Err(self.in_node("parent", bad_request("is given for only some of the nodes")));
        }
        Ok(())
    }

    pub fn into_batch(self) -> Result<Batch> {
        let first_id = self.rows.ids.first().copied().unwrap_or_default();
        rules::check_ids(first_id, self.nodes)?;
        Ok(Batch { first_id, parents: self.parents, payloads: self.rows.payloads })
    }

    pub fn take_rows(&mut self) -> Rows {
        take(&mut self.rows)
    }

    /// Places an error at a field of the node being read, or at the node itself if `field` is empty.
    #[cold]
    pub fn in_node(&self, field: &str, error: Error) -> Error {
        error.at(format_args!("nodes[{}]{}{field}", self.nodes, dot_before(field)))
    }

    #[cold]
    pub fn in_event(&self, field: &str, error: Error) -> Error {
        self.in_node(&format!("events[{}]{}{field}", self.event_count, dot_before(field)), error)
    }
}

pub(crate) fn check_reply_bytes(bytes: usize) -> Result<()> {
    match bytes {
        ..=REPLY_BYTES => Ok(()),
        _ => Err(Code::TooLarge.error("the reply is too large to decode at once; narrow it")),
    }
}

fn dot_before(field: &str) -> &'static str {
    if field.is_empty() { "" } else { "." }
}
