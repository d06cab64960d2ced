//! Nodes as CSV: one row for each event, or for a node without any.

use std::borrow::Cow;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rootline_protocol::Rows;

use super::Shape;
use super::escape::{Escaped, needs_apostrophe};

/// `parent` and `birth` are last, so that the other columns are always in the same places.
///
/// Quotes tell `import` that no other program has escaped the backslashes. They also show the quoting to readers that
/// guess it from the first rows.
pub fn heading(shape: &Shape, is_quoted: bool) -> String {
    let parent = if shape.has_parents { ",parent" } else { "" };
    let birth = if shape.births.is_some() { ",birth" } else { "" };
    let names = format!("depth,id,key,kind,time,body,body_base64{parent}{birth}");
    if is_quoted { format!("\"{}\"\n", names.replace(',', "\",\"")) } else { names + "\n" }
}

/// Whether a cell in quotes has one.
pub fn has_backslash(pieces: &[Rows]) -> bool {
    let has = |text: &[u8]| memchr::memchr(b'\\', text).is_some();
    let mut payloads = pieces
        .iter()
        .filter(|rows| has(rows.payloads.bytes_of(0..rows.len())))
        .flat_map(|rows| rows.payloads.iter())
        .filter(|payload| has(payload.as_bytes()));
    payloads.any(|payload| {
        let texts = payload.raw_events().flat_map(|event| [event.kind, event.body]).chain(payload.raw_key());
        texts.filter(|text| has(text)).any(|text| needs_quotes(text) && str::from_utf8(text).is_ok())
    })
}

/// A root is its own parent, since pandas would round all the ids of a column with an empty cell.
pub fn rows(rows: &Rows, shape: &Shape, is_terminal: bool) -> Vec<u8> {
    let new = |bytes| Cells { bytes: Vec::with_capacity(bytes), is_terminal };
    let (mut out, mut start, mut end) = (new(64 * rows.len() + 2 * rows.payloads.byte_len()), new(0), new(0));
    for (node, payload) in rows.payloads.iter().enumerate() {
        start.bytes.clear();
        start.number(rows.depths[node]).comma().number(rows.ids[node]).comma();
        match payload.raw_key() {
            Some([]) => start.raw(b"\"\","),
            key => start.name(key.unwrap_or_default()).comma(),
        };
        end.bytes.clear();
        if shape.has_parents {
            end.comma().number(rows.parents[node].unwrap_or(rows.ids[node]));
        }
        if let Some(births) = &shape.births {
            end.comma().raw(&births.of(rows.ids[node]).text());
        }
        end.raw(b"\n");
        let before = out.bytes.len();
        for event in payload.raw_events() {
            out.raw(&start.bytes).name(event.kind).comma();
            if let Some(time) = event.time {
                out.number(time);
            }
            match out.comma().text(event.body) {
                Some(out) => out.comma(),
                // Base64 may begin with `+`, but has none of the marks that make a formula call anything.
                None => out.comma().raw(BASE64_STANDARD.encode(event.body).as_bytes()),
            };
            out.raw(&end.bytes);
        }
        if out.bytes.len() == before {
            out.raw(&start.bytes).raw(b",,,").raw(&end.bytes);
        }
    }
    out.bytes
}

pub enum Cell<'a> {
    Null,
    Text(Cow<'a, str>),
    /// Text that is in quotes whatever it holds.
    Quoted(&'a str),
    /// A number, or base64. Either may begin with a sign, but has none of the marks that make a formula call anything.
    Bare(Cow<'a, str>),
}

/// Any other row. An empty text is in quotes, and so is a lone null, since readers pass over a blank line.
pub fn line<'a>(cells: impl Iterator<Item = Cell<'a>>, is_terminal: bool) -> Vec<u8> {
    let mut line = Cells { bytes: Vec::new(), is_terminal };
    for (at, cell) in cells.enumerate() {
        if at > 0 {
            line.comma();
        }
        match cell {
            Cell::Null => &mut line,
            Cell::Text(text) | Cell::Bare(text) if text.is_empty() => line.raw(b"\"\""),
            Cell::Text(text) => line.name(text.as_bytes()),
            Cell::Quoted(text) => line.escaped(text, true),
            Cell::Bare(text) => line.raw(text.as_bytes()),
        };
    }
    if line.bytes.is_empty() {
        line.raw(b"\"\"");
    }
    line.raw(b"\n");
    line.bytes
}

/// A spreadsheet may also split at `;` or a tab, and run what follows as a formula. CSV libraries do not quote those.
fn needs_quotes(text: &[u8]) -> bool {
    text.iter().fold(false, |needs, byte| needs | matches!(byte, b',' | b';' | b'\t' | b'"' | b'\r' | b'\n'))
}

struct Cells {
    bytes: Vec<u8>,
    is_terminal: bool,
}

impl Cells {
    fn raw(&mut self, bytes: &[u8]) -> &mut Self {
        self.bytes.extend_from_slice(bytes);
        self
    }

    fn comma(&mut self) -> &mut Self {
        self.raw(b",")
    }

    fn number(&mut self, number: impl itoa::Integer) -> &mut Self {
        self.raw(itoa::Buffer::new().format(number).as_bytes())
    }

    fn name(&mut self, key_or_kind: &[u8]) -> &mut Self {
        self.text(key_or_kind).expect("keys and kinds are text")
    }

    /// Writes nothing and gives `None` if the bytes are not UTF-8.
    #[inline]
    fn text(&mut self, text: &[u8]) -> Option<&mut Self> {
        let is_special = |byte: &u8| matches!(byte, ..b' ' | b',' | b';' | b'"' | 0x7f..);
        let is_plain = text.first().is_none_or(u8::is_ascii_alphanumeric)
            && !text.iter().fold(false, |any, byte| any | is_special(byte));
        Some(if is_plain { self.raw(text) } else { self.escaped(str::from_utf8(text).ok()?, false) })
    }

    fn escaped(&mut self, text: &str, is_quoted: bool) -> &mut Self {
        let apostrophe: &[u8] = if needs_apostrophe(text) { b"'" } else { b"" };
        let escaped = self.is_terminal.then(|| Escaped(text.as_bytes()).to_string());
        let text = escaped.as_deref().unwrap_or(text).as_bytes();
        if !is_quoted && !needs_quotes(text) {
            return self.raw(apostrophe).raw(text);
        }
        self.raw(b"\"").raw(apostrophe);
        let mut written = 0;
        for quote in memchr::memchr_iter(b'"', text) {
            self.raw(&text[written..=quote]);
            written = quote;
        }
        self.raw(&text[written..]).raw(b"\"")
    }
}

#[cfg(test)]
mod tests {
    use rootline_protocol::Event;

    use super::*;

    #[test]
    fn control_characters_are_escaped_only_for_a_terminal() {
        let mut nodes = Rows { depths: vec![0], ids: vec![7], ..Rows::default() };
        nodes.payloads.push(Some("a\x07"), [Event { kind: "log", time: None, body: b"\x1b[2J" }]);
        let row = |is_terminal| {
            String::from_utf8(rows(&nodes, &Shape { has_parents: false, births: None }, is_terminal)).unwrap()
        };
        assert_eq!(row(false), "0,7,a\x07,log,,\x1b[2J,\n");
        assert_eq!(row(true), "0,7,a\\x07,log,,\\x1b[2J,\n");
    }
}
