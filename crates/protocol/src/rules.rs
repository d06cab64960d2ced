//! What makes a name, an id, a node and a batch valid, whatever format they came in.

use crate::error::{bad_request, quoted};
use crate::{Batch, Code, Error, Event, NodeId, Result, limits};

const COPIES_SUFFIX: &str = "--rootline-copies";

pub fn validate_tree_name(name: &str) -> Result<()> {
    let plain = |byte: &u8| byte.is_ascii_lowercase() || byte.is_ascii_digit();
    let valid = copies_target(name).unwrap_or(name).len() <= 63
        && name.as_bytes().first().is_some_and(plain)
        && name.bytes().all(|byte| plain(&byte) || byte == b'_' || byte == b'-');
    if valid {
        return Ok(());
    }
    Err(bad_request(format!(
        "tree name {}: use 1 to 63 of a-z, 0-9, _ and -, starting with a letter or digit",
        quoted(name)
    )))
}

/// The tree in which `copy-paths` keeps its records for this one. Tokens, listings, drops and backups take it for a part of it.
/// A tree of records has none of its own.
pub fn copies_tree(name: &str) -> Option<String> {
    copies_target(name).is_none().then(|| format!("{name}{COPIES_SUFFIX}"))
}

/// The tree whose records of copies this one holds, if any.
pub fn copies_target(name: &str) -> Option<&str> {
    name.strip_suffix(COPIES_SUFFIX)
}

/// Reads a decimal id. An error's message starts with `place`.
pub fn parse_id(place: &str, text: &str) -> Result<NodeId> {
    decimal_id(text).map_err(|error| error.at(place))
}

pub(crate) fn decimal_id(text: &str) -> Result<NodeId> {
    let id = text.parse().ok().filter(|_| !text.starts_with('+'));
    id.ok_or_else(|| bad_request(format!("{} is not an unsigned 64-bit decimal id", quoted(text))))
}

/// Checks one node's key and events against the limits.
pub fn validate_node<'a>(key: Option<&str>, events: impl IntoIterator<Item = Event<'a>>) -> Result<()> {
    check_key_length(key.map_or(0, str::len)).map_err(|error| error.at("key"))?;
    for (index, event) in events.into_iter().enumerate() {
        check_event(index, event.kind.as_bytes(), event.body)
            .map_err(|error| error.at(format_args!("events[{index}]")))?;
    }
    Ok(())
}

impl Batch {
    /// Checks everything that can be known without the tree.
    pub fn validate(&self) -> Result<()> {
        if self.payloads.len() != self.len() {
            return Err(bad_request("the batch needs one parent and one payload for each node"));
        }
        check_ids(self.first_id, self.len())?;
        check_batch_bytes(self.payloads.byte_len())?;
        for (index, payload) in self.payloads.iter().enumerate() {
            validate_node(payload.key(), payload.events())
                .map_err(|error| error.code.error(format!("nodes[{index}].{error}")))?;
        }
        Ok(())
    }
}

pub(crate) fn check_ids(first_id: NodeId, nodes: usize) -> Result<()> {
    if nodes == 0 {
        return Err(bad_request("nodes: a batch needs at least one node"));
    }
    check_batch_nodes(nodes)?;
    let end = first_id.checked_add(nodes as u64);
    end.map(drop).ok_or_else(|| bad_request("nodes: the ids reach the end of the 64-bit range"))
}

pub(crate) fn check_batch_nodes(nodes: usize) -> Result<()> {
    at_most(nodes, limits::BATCH_NODES, "a batch", "nodes")
}

pub(crate) fn check_batch_bytes(bytes: usize) -> Result<()> {
    at_most(bytes, limits::BATCH_BYTES, "a batch, once decompressed,", "bytes")
}

pub(crate) fn check_key_length(bytes: usize) -> Result<()> {
    at_most(bytes, limits::KEY_BYTES, "a key", "bytes")
}

pub(crate) fn check_kind_length(bytes: usize) -> Result<()> {
    at_most(bytes, limits::KIND_BYTES, "a kind", "bytes")
}

pub(crate) fn check_body_length(bytes: usize) -> Result<()> {
    at_most(bytes, limits::BODY_BYTES, "a body", "bytes")
}

/// Checks a node's event number `index`, counted from 0.
#[inline]
pub(crate) fn check_event(index: usize, kind: &[u8], body: &[u8]) -> Result<()> {
    #[cold]
    fn unnameable(kind: &[u8]) -> Error {
        bad_request(format!("kind {} is empty or has a comma", quoted(&String::from_utf8_lossy(kind))))
    }
    at_most(index + 1, limits::NODE_EVENTS, "a node", "events")?;
    check_kind_length(kind.len())?;
    check_body_length(body.len())?;
    // Neither could be named in `kinds=`.
    if kind.is_empty() || kind.contains(&b',') { Err(unnameable(kind)) } else { Ok(()) }
}

#[inline]
pub(crate) fn at_most(found: usize, limit: usize, whole: &str, unit: &str) -> Result<()> {
    #[cold]
    fn too_large(limit: usize, whole: &str, unit: &str) -> Error {
        Code::TooLarge.error(format!("{whole} may have at most {limit} {unit}"))
    }
    if found <= limit { Ok(()) } else { Err(too_large(limit, whole, unit)) }
}

/// The objects that an append is made of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Object {
    Batch,
    Node,
    Event,
}

/// Refuses a field of an append that would not be saved. Those that our replies add are passed over, so that
/// a reply can be appended.
pub(crate) fn check_unsaved_field(object: Object, name: &str) -> Result<()> {
    let advice = match (object, name) {
        (Object::Batch, "cursor" | "since" | "unknown_kinds" | "thinned") | (Object::Node, "depth") => {
            return Ok(());
        }
        (Object::Batch, _) => "a batch has only \"nodes\"",
        (Object::Node, "kind" | "time" | "body" | "body_base64") => "put it in the list \"events\"",
        (Object::Node, _) => "a node has \"id\", \"parent\", \"key\" and \"events\"",
        (Object::Event, _) => "an event has \"kind\", \"time\" and \"body\"",
    };
    Err(bad_request(format!("unknown field {}, which would be lost; {advice}", quoted(name))))
}
