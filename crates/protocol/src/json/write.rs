//! Writes nodes as JSON.

use base64::prelude::{BASE64_STANDARD, Engine};

use super::packed::pack;
use super::{CLOSING, OPENING};
use crate::{Batch, NodeId, Payload, Payloads, RawEvent, Rows};

/// Smaller parts are not worth unpacking for each client.
const PACKED_FROM_BYTES: usize = 4 << 20;

pub(crate) fn write_batch(batch: &Batch) -> Vec<u8> {
    let mut json = Json::for_payloads(&batch.payloads);
    json.raw(OPENING).list(batch.parents.iter().enumerate(), |json, (node, parent)| {
        json.raw(br#"{"id":"#).id(batch.first_id.wrapping_add(node as u64)).parent(*parent);
        json.payload(batch.payloads.get(node)).raw(b"}");
    });
    json.raw(CLOSING);
    json.bytes
}

/// The nodes with commas between them, and no brackets around them.
pub(crate) fn write_part(rows: &Rows) -> Vec<u8> {
    write_rows(rows, false)
}

/// The same, packed if it is large.
pub(crate) fn pack_part(rows: &Rows) -> Vec<u8> {
    write_rows(rows, rows.payloads.byte_len() > PACKED_FROM_BYTES)
}

fn write_rows(rows: &Rows, is_packed: bool) -> Vec<u8> {
    let mut json = Json { is_packed, ..Json::for_payloads(&rows.payloads) };
    json.list(0..rows.len(), |json, node| _ = json.row(rows, node));
    json.bytes
}

/// One node a line.
pub fn write_lines(rows: &Rows) -> Vec<u8> {
    let mut json = Json::for_payloads(&rows.payloads);
    (0..rows.len()).for_each(|node| _ = json.row(rows, node).raw(b"\n"));
    json.bytes
}

struct Json {
    bytes: Vec<u8>,
    is_packed: bool,
}

impl Json {
    fn for_payloads(payloads: &Payloads) -> Self {
        Json {
            bytes: Vec::with_capacity(payloads.len() * 80 + payloads.byte_len() * 3 / 2),
            is_packed: false,
        }
    }

    #[inline]
    fn raw(&mut self, bytes: &[u8]) -> &mut Self {
        self.bytes.extend_from_slice(bytes);
        self
    }

    fn number(&mut self, number: impl itoa::Integer) -> &mut Self {
        self.raw(itoa::Buffer::new().format(number).as_bytes())
    }

    fn id(&mut self, id: NodeId) -> &mut Self {
        self.raw(b"\"").number(id).raw(b"\"")
    }

    fn parent(&mut self, parent: Option<NodeId>) -> &mut Self {
        self.raw(br#","parent":"#);
        match parent {
            Some(parent) => self.id(parent),
            None => self.raw(b"null"),
        }
    }

    /// Writes nothing and gives `None` if the bytes are not UTF-8.
    #[inline]
    fn text(&mut self, text: &[u8]) -> Option<&mut Self> {
        // Without a branch for each byte, this is several times as fast as checking and escaping.
        let is_plain = text
            .iter()
            .fold(true, |is_plain, byte| is_plain & !matches!(byte, ..b' ' | b'"' | b'\\' | 0x80..));
        if is_plain {
            self.raw(b"\"").raw(text).raw(b"\"");
        } else {
            self.escaped(str::from_utf8(text).ok()?);
        }
        Some(self)
    }

    fn escaped(&mut self, text: &str) {
        if self.is_packed {
            self.raw(b"\"").bytes.extend(text.bytes().map(pack));
            self.raw(b"\"");
        } else {
            serde_json::to_writer(&mut self.bytes, text).expect("writing to memory");
        }
    }

    fn list<T>(&mut self, items: impl Iterator<Item = T>, mut write: impl FnMut(&mut Self, T)) -> &mut Self {
        for (index, item) in items.enumerate() {
            if index > 0 {
                self.bytes.push(b',');
            }
            write(self, item);
        }
        self
    }

    fn row(&mut self, rows: &Rows, node: usize) -> &mut Self {
        self.raw(br#"{"depth":"#).number(rows.depths[node]).raw(br#","id":"#).id(rows.ids[node]);
        if let Some(&parent) = rows.parents.get(node) {
            self.parent(parent);
        }
        self.payload(rows.payloads.get(node)).raw(b"}")
    }

    fn payload(&mut self, payload: Payload<'_>) -> &mut Self {
        if let Some(key) = payload.raw_key() {
            self.raw(br#","key":"#).text(key).expect("a payload's key is text");
        }
        self.raw(br#","events":["#).list(payload.raw_events(), Self::event).raw(b"]")
    }

    fn event(&mut self, event: RawEvent<'_>) {
        self.raw(br#"{"kind":"#).text(event.kind).expect("a payload's kinds are text").raw(br#","time":"#);
        match event.time {
            Some(time) => self.number(time),
            None => self.raw(b"null"),
        };
        let before = self.bytes.len();
        if self.raw(br#","body":"#).text(event.body).is_none() {
            self.bytes.truncate(before);
            self.raw(br#","body_base64":""#).base64(event.body).raw(b"\"");
        }
        self.raw(b"}");
    }

    fn base64(&mut self, bytes: &[u8]) -> &mut Self {
        let start = self.bytes.len();
        self.bytes.resize(start + bytes.len().div_ceil(3) * 4, 0);
        BASE64_STANDARD.encode_slice(bytes, &mut self.bytes[start..]).expect("the room was made");
        self
    }
}
