//! Reads `{"nodes": [...]}` with one serde visitor that knows which slot of the document it is in.
//! It never nests deeper than an event's fields, and `serde_json` skips unknown ones without recursion.

use std::fmt;
use std::io::{BufReader, Read};

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use bytes::{Buf, Bytes};
use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

use super::utf8::{Utf8Reader, not_utf8};
use crate::collector::{Collector, Side};
use crate::error::bad_request;
use crate::rules::{self, Object};
use crate::{Error, NodeId, Result};

pub(crate) fn read_nodes(json: &[u8], nodes: &mut Collector) -> Result<()> {
    let json =
        str::from_utf8(without_byte_order_mark(json)).map_err(|error| not_utf8(error.valid_up_to()))?;
    read_with(serde_json::Deserializer::from_str(json), nodes)
}

/// The same for a text of which only the `start` has come.
pub(crate) fn read_arriving_nodes(start: Bytes, rest: impl Read, nodes: &mut Collector) -> Result<()> {
    let start = start.slice_ref(without_byte_order_mark(&start)).reader();
    let mut text = Utf8Reader::new(start.chain(rest));
    let read = read_with(serde_json::Deserializer::from_reader(BufReader::new(&mut text)), nodes);
    text.failure.map_or(read, Err)
}

fn without_byte_order_mark(json: &[u8]) -> &[u8] {
    json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json)
}

fn read_with<'a>(
    mut parser: serde_json::Deserializer<impl serde_json::de::Read<'a>>,
    nodes: &mut Collector,
) -> Result<()> {
    let mut state = State { nodes, slot: Slot::Document, refusal: None, found: Found::default() };
    let parsed = Value(&mut state, Slot::Document).deserialize(&mut parser).and_then(|()| parser.end());
    parsed.map_err(|error| {
        let refusal = state.refusal.take();
        refusal.unwrap_or_else(|| state.place(bad_request(format!("malformed JSON: {error}"))))
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Slot {
    Document,
    Nodes,
    Node,
    Id,
    Parent,
    Depth,
    Key,
    Events,
    Event,
    Kind,
    Time,
    Body,
    BodyBase64,
}

impl Slot {
    fn name(self) -> &'static str {
        match self {
            Slot::Document | Slot::Node | Slot::Event => "",
            Slot::Nodes => "nodes",
            Slot::Id => "id",
            Slot::Parent => "parent",
            Slot::Depth => "depth",
            Slot::Key => "key",
            Slot::Events => "events",
            Slot::Kind => "kind",
            Slot::Time => "time",
            Slot::Body => "body",
            Slot::BodyBase64 => "body_base64",
        }
    }

    fn expected(self) -> &'static str {
        match self {
            Slot::Document | Slot::Node | Slot::Event => "an object",
            Slot::Nodes | Slot::Events => "a list",
            Slot::Id => "a decimal string, such as \"7\"",
            Slot::Parent => "a decimal string, or null for a root",
            Slot::Depth => "a whole number",
            Slot::Time => "a signed 64-bit whole number, or null",
            Slot::Key | Slot::Kind | Slot::Body | Slot::BodyBase64 => "a string",
        }
    }

    /// The field of this object that has this name.
    #[inline]
    fn field(self, name: &str, side: Side) -> Option<Slot> {
        Some(match (self, name) {
            (Slot::Document, "nodes") => Slot::Nodes,
            (Slot::Node, "id") => Slot::Id,
            (Slot::Node, "parent") => Slot::Parent,
            (Slot::Node, "depth") if side == Side::Reply => Slot::Depth,
            (Slot::Node, "key") => Slot::Key,
            (Slot::Node, "events") => Slot::Events,
            (Slot::Event, "kind") => Slot::Kind,
            (Slot::Event, "time") => Slot::Time,
            (Slot::Event, "body") => Slot::Body,
            (Slot::Event, "body_base64") => Slot::BodyBase64,
            _ => return None,
        })
    }

    fn required_fields(self, side: Side) -> &'static [Slot] {
        match (self, side) {
            (Slot::Node, Side::Append) => &[Slot::Id, Slot::Parent],
            (Slot::Node, Side::Reply) => &[Slot::Id, Slot::Depth],
            (Slot::Event, _) => &[Slot::Kind],
            _ => &[Slot::Nodes],
        }
    }

    fn bit(self) -> u16 {
        1 << self as u16
    }
}

/// The fields of the node and the event being read, which may come in any order.
#[derive(Default)]
struct Found {
    id: NodeId,
    parent: Option<NodeId>,
    depth: Option<u64>,
    has_key: bool,
    key: String,
    kind: String,
    time: Option<i64>,
    has_body: bool,
    body: Vec<u8>,
}

struct State<'a> {
    nodes: &'a mut Collector,
    /// Where the parser is, for messages.
    slot: Slot,
    /// Serde's errors carry only text, so ours waits here while the parser unwinds.
    refusal: Option<Error>,
    found: Found,
}

impl State<'_> {
    fn place(&self, error: Error) -> Error {
        use Slot::*;
        match self.slot {
            Document => error.at("the request body"),
            Nodes => error.at("nodes"),
            Node | Id | Parent | Depth | Key | Events => self.nodes.in_node(self.slot.name(), error),
            Event | Kind | Time | Body | BodyBase64 => self.nodes.in_event(self.slot.name(), error),
        }
    }

    #[cold]
    fn stop<E: de::Error>(&mut self, placed: Error) -> E {
        self.refusal = Some(placed);
        E::custom("")
    }

    #[cold]
    fn refuse<E: de::Error>(&mut self, error: Error) -> E {
        self.stop(self.place(error))
    }

    fn wrong_type(&self) -> Error {
        bad_request(format!("must be {}", self.slot.expected()))
    }

    #[inline]
    fn text(&mut self, text: &str) -> Result<()> {
        let found = &mut self.found;
        match self.slot {
            Slot::Id => found.id = rules::decimal_id(text)?,
            Slot::Parent => found.parent = Some(rules::decimal_id(text)?),
            Slot::Key => {
                rules::check_key_length(text.len())?;
                text.clone_into(&mut found.key);
                found.has_key = true;
            }
            Slot::Kind => {
                rules::check_kind_length(text.len())?;
                text.clone_into(&mut found.kind);
            }
            Slot::Body | Slot::BodyBase64 if found.has_body => {
                return Err(bad_request("an event has either body or body_base64"));
            }
            Slot::Body => {
                rules::check_body_length(text.len())?;
                text.as_bytes().clone_into(&mut found.body);
                found.has_body = true;
            }
            Slot::BodyBase64 => {
                let unpadded = text.trim_end_matches('=');
                rules::check_body_length(unpadded.len() * 3 / 4)?;
                found.body.clear();
                let decoded = BASE64_STANDARD_NO_PAD.decode_vec(unpadded, &mut found.body);
                decoded.map_err(|error| bad_request(format!("is not standard base64: {error}")))?;
                found.has_body = true;
            }
            _ => return Err(self.wrong_type()),
        }
        Ok(())
    }

    fn integer(&mut self, number: i128) -> Result<()> {
        match (self.slot, i64::try_from(number)) {
            (Slot::Time, Ok(time)) => self.found.time = Some(time),
            (Slot::Depth, Ok(depth)) => self.found.depth = u64::try_from(depth).ok(),
            _ => return Err(self.wrong_type()),
        }
        Ok(())
    }

    /// Ends the object at `self.slot`, which had the fields in `seen`. The error has its place.
    fn end_object(&mut self, seen: u16) -> Result<()> {
        let required = self.slot.required_fields(self.nodes.side);
        if let Some(missing) = required.iter().find(|field| seen & field.bit() == 0) {
            let message = format!("needs \"{}\": {}", missing.name(), missing.expected());
            return Err(self.place(bad_request(message)));
        }
        let found = &mut self.found;
        match self.slot {
            Slot::Node => {
                let key = std::mem::take(&mut found.has_key).then_some(found.key.as_str());
                let link = match self.nodes.side {
                    Side::Append => found.parent.take(),
                    Side::Reply => found.depth.take(),
                };
                if self.nodes.side == Side::Reply && seen & Slot::Parent.bit() != 0 {
                    self.nodes.add_parent(found.parent.take());
                }
                self.nodes.end_node(found.id, link, key.map(str::as_bytes))
            }
            Slot::Event if std::mem::take(&mut found.has_body) => {
                self.nodes.add_event(found.kind.as_bytes(), found.time.take(), &found.body)
            }
            Slot::Event => Err(self.place(bad_request("needs \"body\" or \"body_base64\": a string"))),
            _ => Ok(()),
        }
    }
}

/// Reads one JSON value into a slot.
struct Value<'s, 'a>(&'s mut State<'a>, Slot);

impl Value<'_, '_> {
    fn wrong_type<E: de::Error>(self) -> Result<(), E> {
        Err(self.0.refuse(self.0.wrong_type()))
    }
}

impl<'de> DeserializeSeed<'de> for Value<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<(), D::Error> {
        self.0.slot = self.1;
        parser.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Value<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.1.expected())
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<(), E> {
        self.0.text(text).map_err(|error| self.0.refuse(error))
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<(), E> {
        self.0.integer(number.into()).map_err(|error| self.0.refuse(error))
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<(), E> {
        self.0.integer(number.into()).map_err(|error| self.0.refuse(error))
    }

    fn visit_f64<E: de::Error>(self, _: f64) -> Result<(), E> {
        self.wrong_type()
    }

    fn visit_bool<E: de::Error>(self, _: bool) -> Result<(), E> {
        self.wrong_type()
    }

    fn visit_unit<E: de::Error>(self) -> Result<(), E> {
        match self.1 {
            Slot::Parent | Slot::Key | Slot::Events | Slot::Time | Slot::Body | Slot::BodyBase64 => Ok(()),
            _ => self.wrong_type(),
        }
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<(), A::Error> {
        let item = match self.1 {
            Slot::Nodes => Slot::Node,
            Slot::Events => Slot::Event,
            _ => return self.wrong_type(),
        };
        while list.next_element_seed(Value(self.0, item))?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<(), A::Error> {
        if !matches!(self.1, Slot::Document | Slot::Node | Slot::Event) {
            return self.wrong_type();
        }
        let Value(state, slot) = self;
        let mut seen = 0;
        while let Some(field) = object.next_key_seed(Name(state, slot))? {
            match field {
                None => drop(object.next_value::<IgnoredAny>()?),
                Some(field) if seen & field.bit() != 0 => {
                    return Err(state.refuse(bad_request(format!("has \"{}\" twice", field.name()))));
                }
                Some(field) => {
                    seen |= field.bit();
                    object.next_value_seed(Value(state, field))?;
                    state.slot = slot;
                }
            }
        }
        state.end_object(seen).map_err(|placed| state.stop(placed))
    }
}

/// Reads a field's name in an object. Gives `None` for one that is passed over.
struct Name<'s, 'a>(&'s mut State<'a>, Slot);

impl<'de> DeserializeSeed<'de> for Name<'_, '_> {
    type Value = Option<Slot>;

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<Option<Slot>, D::Error> {
        parser.deserialize_str(self)
    }
}

impl Visitor<'_> for Name<'_, '_> {
    type Value = Option<Slot>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a field's name")
    }

    fn visit_str<E: de::Error>(self, name: &str) -> Result<Option<Slot>, E> {
        let Name(state, slot) = self;
        let field = slot.field(name, state.nodes.side);
        if field.is_none() && state.nodes.side == Side::Append {
            let object = match slot {
                Slot::Document => Object::Batch,
                Slot::Node => Object::Node,
                _ => Object::Event,
            };
            rules::check_unsaved_field(object, name).map_err(|error| state.refuse(error))?;
        }
        Ok(field)
    }
}
