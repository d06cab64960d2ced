//! The lines that workers send, and the nodes that they stand for.

mod plain;

use std::borrow::Cow;

use base64::prelude::{BASE64_STANDARD, BASE64_STANDARD_NO_PAD, Engine};
use rootline_protocol::{Event, Payload, Payloads, limits, validate_node};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

/// Stands for a key. Two of 2^40 keys share one with a chance of 2^-49.
pub type KeyHash = u128;

pub fn hash_key(key: &[u8]) -> KeyHash {
    xxh3_128(key)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Until {
    Spooled,
    Saved,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node<'a> {
    pub parent_key: Option<&'a str>,
    /// The bytes of a [`Payload`].
    #[serde(with = "serde_bytes")]
    pub payload: &'a [u8],
}

/// A node that outlives its line.
pub struct KeptNode {
    parent_key: Option<Box<str>>,
    payload: Box<[u8]>,
}

impl From<Node<'_>> for KeptNode {
    fn from(node: Node) -> KeptNode {
        KeptNode { parent_key: node.parent_key.map(Box::from), payload: node.payload.into() }
    }
}

impl KeptNode {
    pub fn get(&self) -> Node<'_> {
        Node { parent_key: self.parent_key.as_deref(), payload: &self.payload }
    }

    pub fn bytes(&self) -> usize {
        self.parent_key.as_deref().map_or(0, str::len) + self.payload.len()
    }
}

/// What tells a repeat from another node with the same key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Identity {
    pub key: KeyHash,
    pub content: u64,
}

impl Identity {
    fn of(parent_key: Option<&str>, payload: Payload) -> Option<Identity> {
        let parent = parent_key.map_or(0, |key| xxh3_64(key.as_bytes()));
        Some(Identity {
            key: hash_key(payload.raw_key()?),
            content: xxh3_64_with_seed(payload.as_bytes(), parent),
        })
    }
}

impl<'a> Node<'a> {
    pub fn payload(self) -> Payload<'a> {
        Payload::from_bytes(self.payload).expect("it was made here, and the spool has checksums")
    }

    /// A node without a key has none.
    pub fn identity(self) -> Option<Identity> {
        Identity::of(self.parent_key, self.payload())
    }

    /// A line that stands for this node. Each body has its shorter spelling, so that the line can be sent again.
    pub fn to_line(self) -> Vec<u8> {
        let event = |Event { kind, time, body }| {
            let as_bytes = json!({"kind": kind, "time": time, "body_base64": BASE64_STANDARD.encode(body)});
            let as_text = str::from_utf8(body).map(|text| json!({"kind": kind, "time": time, "body": text}));
            as_text.into_iter().chain([as_bytes]).min_by_key(|event| event.to_string().len())
        };
        let events = Value::from_iter(self.payload().events().map(event));
        json!({"key": self.payload().key(), "parent_key": self.parent_key, "events": events})
            .to_string()
            .into()
    }
}

/// The nodes of some lines.
#[derive(Default)]
pub struct Nodes {
    payloads: Payloads,
    parent_keys: String,
    /// Where each node's parent key ends, unless it is a root.
    parent_ends: Vec<Option<u32>>,
    pub identities: Vec<Option<Identity>>,
}

impl Nodes {
    pub fn iter(&self) -> impl Iterator<Item = Node<'_>> {
        let mut start = 0;
        self.payloads.iter().zip(&self.parent_ends).map(move |(payload, end)| {
            let parent_key =
                end.map(|end| &self.parent_keys[std::mem::replace(&mut start, end as usize)..end as usize]);
            Node { parent_key, payload: payload.as_bytes() }
        })
    }

    /// Adds the line's node, or returns what it waits for. A blank line is neither.
    pub fn read(&mut self, line: &[u8]) -> Result<Option<Until>, String> {
        let text = str::from_utf8(line).map_err(|_| "it is not UTF-8; send bytes as body_base64")?;
        let text = text.trim_start_matches('\u{feff}').trim_ascii();
        if text.is_empty() {
            return Ok(None);
        }
        if !text.starts_with('{') {
            return Err("it is not a JSON object".into());
        }
        let Line { key, parent_key, events, wait } = plain::read(text)
            .map_or_else(|| serde_json::from_str(text), Ok)
            .map_err(|error| error.to_string())?;
        match (wait, key.is_some() || parent_key.is_some() || events.is_some()) {
            (Some(until), false) => return Ok(Some(until)),
            (Some(_), true) => return Err("\"wait\" needs a line of its own".into()),
            (None, false) => return Err("it needs \"key\", \"parent_key\", \"events\" or \"wait\"".into()),
            (None, true) => {}
        }
        let mut events = events.unwrap_or_default();
        events.iter_mut().try_for_each(LineEvent::decode_body)?;
        let (key, events) = (key.as_ref().map(|key| &*key.0), events.iter().map(LineEvent::as_event));
        validate_node(key, events.clone()).map_err(|error| error.message)?;
        if parent_key.as_ref().is_some_and(|key| key.0.len() > limits::KEY_BYTES) {
            return Err(format!("parent_key: a key may have at most {} bytes", limits::KEY_BYTES));
        }
        if key.is_some() && key == parent_key.as_ref().map(|key| &*key.0) {
            return Err("a node cannot be its own parent".into());
        }
        self.payloads.push(key, events);
        let payload = self.payloads.get(self.identities.len());
        self.identities.push(Identity::of(parent_key.as_ref().map(|key| &*key.0), payload));
        self.parent_ends.push(parent_key.map(|key| {
            self.parent_keys.push_str(&key.0);
            self.parent_keys.len() as u32
        }));
        Ok(None)
    }
}

/// Serde borrows a `Cow` only where it is a field's whole type.
#[derive(Debug, PartialEq, Deserialize)]
#[serde(transparent)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct Line<'a> {
    #[serde(borrow)]
    key: Option<Text<'a>>,
    parent_key: Option<Text<'a>>,
    events: Option<Vec<LineEvent<'a>>>,
    wait: Option<Until>,
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an event")]
struct LineEvent<'a> {
    #[serde(borrow)]
    kind: Text<'a>,
    time: Option<i64>,
    body: Option<Text<'a>>,
    body_base64: Option<Text<'a>>,
    #[serde(skip)]
    decoded: Vec<u8>,
}

impl LineEvent<'_> {
    fn decode_body(&mut self) -> Result<(), String> {
        match (&self.body, &self.body_base64) {
            (Some(_), None) => Ok(()),
            (None, Some(text)) => BASE64_STANDARD_NO_PAD
                .decode_vec(text.0.trim_end_matches('='), &mut self.decoded)
                .map_err(|error| format!("body_base64 is not standard base64: {error}")),
            _ => Err("an event needs either \"body\" or \"body_base64\"".into()),
        }
    }

    fn as_event(&self) -> Event<'_> {
        let body = self.body.as_ref().map_or(&self.decoded[..], |text| text.0.as_bytes());
        Event { kind: &self.kind.0, time: self.time, body }
    }
}
