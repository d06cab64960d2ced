//! JSON Lines with one object a line, an array of such objects, and the JSON of a reply.

use std::borrow::Cow;
use std::fmt;
use std::io::BufRead;
use std::rc::Rc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rootline_protocol::limits;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::header::{Column, Header, RowNumbers};
use super::rows::{Cells, Rows, utf8};
use super::{ROW_BYTES, skip_while, unreadable};
use crate::import::spelling::whole_number;
use crate::import::{Memory, Options};

pub const REPLY_START: &[u8] = br#"{"nodes":["#;
/// An object may be a whole node, with every byte escaped.
const OBJECT_BYTES: usize = 7 * limits::BATCH_BYTES;
const LONE_SURROGATE: &str = "it holds half a surrogate pair, as Python writes for a byte that is not UTF-8; \
                              such bytes belong in body_base64";

pub fn read_lines(mut text: Box<dyn BufRead>, rows: &mut Rows<'_>) -> Result<()> {
    let (mut bytes, mut objects) = (Vec::new(), Objects::default());
    for line in 1.. {
        let line_end = |text: &[u8]| memchr::memchr(b'\n', text);
        read_through(&mut text, line_end, &mut bytes, rows.memory).with_context(|| format!("line {line}"))?;
        if bytes.is_empty() {
            break;
        }
        let mut emit = || {
            let json = utf8(&bytes)?.trim_start_matches('\u{feff}').trim_end();
            if json.is_empty() { Ok(()) } else { objects.emit(json, line, rows) }
        };
        emit().with_context(|| format!("line {line}"))?;
    }
    Ok(())
}

pub fn read_array(mut text: Box<dyn BufRead>, rows: &mut Rows<'_>) -> Result<()> {
    take_mark(&mut text)?;
    read_items(&mut text, "object", rows)?;
    ensure!(take_mark(&mut text)?.is_none(), "it goes on after its list; give one list, or JSON Lines");
    Ok(())
}

pub fn read_reply(mut text: Box<dyn BufRead>, rows: &mut Rows<'_>) -> Result<()> {
    text.read_exact(&mut [0; REPLY_START.len()])?;
    read_items(&mut text, "node", rows)?;
    let ends_here = take_mark(&mut text)? == Some(b'}') && take_mark(&mut text)?.is_none();
    ensure!(ends_here, "it has more than the list of nodes; give only that, as --format jsonl writes it");
    Ok(())
}

/// From behind a list's `[` to behind its `]`. It may be one line of any length, so it is read item by item.
fn read_items(text: &mut Box<dyn BufRead>, item: &str, rows: &mut Rows<'_>) -> Result<()> {
    if skip_while(text, |byte| byte.is_ascii_whitespace()).map_err(unreadable)? == Some(b']') {
        return take_mark(text).map(drop);
    }
    let (mut bytes, mut objects) = (Vec::new(), Objects::default());
    for place in 1.. {
        let mut emit = || {
            read_through(text, object_end(), &mut bytes, rows.memory)?;
            objects.emit(utf8(&bytes)?, place, rows)
        };
        emit().with_context(|| format!("{item} {place}"))?;
        match take_mark(text)? {
            Some(b',') => {}
            Some(b']') => break,
            _ => bail!("the list is damaged or cut short after {item} {place}"),
        }
    }
    Ok(())
}

/// Reads to the text's end, or to the byte that `find_last` finds in one of its pieces.
fn read_through(
    text: &mut Box<dyn BufRead>,
    mut find_last: impl FnMut(&[u8]) -> Option<usize>,
    bytes: &mut Vec<u8>,
    memory: Memory,
) -> Result<()> {
    let mut room = ROW_BYTES;
    bytes.clear();
    loop {
        let piece = text.fill_buf().map_err(unreadable)?;
        let last = find_last(piece);
        let length = last.map_or(piece.len(), |last| last + 1);
        ensure!(bytes.len() + length <= OBJECT_BYTES, "it has over {OBJECT_BYTES} bytes");
        if bytes.len() + length > room {
            room *= 2;
            memory.check(2 * room as u64, "an object of this size")?;
        }
        bytes.extend_from_slice(&piece[..length]);
        text.consume(length);
        if last.is_some() || length == 0 {
            return Ok(());
        }
    }
}

/// With numbers of the same length in place of Python's words for those that JSON lacks.
pub fn without_nan(json: &str) -> String {
    json.replace("NaN", "0.0").replace("Infinity", "0.000000")
}

/// Finds an object's closing brace. A parser would stop at `NaN`.
fn object_end() -> impl FnMut(&[u8]) -> Option<usize> {
    let (mut depth, mut is_text, mut is_escaped) = (0, false, false);
    move |piece| {
        piece.iter().position(|&byte| {
            match byte {
                _ if is_escaped => is_escaped = false,
                b'\\' => is_escaped = true,
                b'"' => is_text = !is_text,
                b'{' if !is_text => depth += 1,
                b'}' if !is_text => {
                    depth -= 1;
                    return depth <= 0;
                }
                _ => {}
            }
            false
        })
    }
}

/// The next byte that is not white space.
fn take_mark(text: &mut Box<dyn BufRead>) -> Result<Option<u8>> {
    let mark = skip_while(text, |byte| byte.is_ascii_whitespace()).map_err(unreadable)?;
    Ok(mark.inspect(|_| text.consume(1)))
}

/// A JSON string, copied only if it has escapes.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// In the order of their names. A name that comes with two values is there twice, for the header to refuse.
#[derive(Default)]
struct Fields<'a>(Vec<(Text<'a>, &'a RawValue)>);

impl<'a> Deserialize<'a> for Fields<'a> {
    fn deserialize<D: Deserializer<'a>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_map(Fields::default())
    }
}

impl<'a> Visitor<'a> for Fields<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(mut self, mut object: M) -> Result<Self, M::Error> {
        while let Some(field) = object.next_entry()? {
            self.0.push(field);
        }
        self.0.sort_by(|a, b| a.0.cmp(&b.0));
        self.0.dedup_by(|a, b| a.0 == b.0 && a.1.get() == b.1.get());
        Ok(self)
    }
}

impl<'a> Fields<'a> {
    fn get(&self, header: &Header, column: Column) -> Option<&'a RawValue> {
        Some(self.0[header.columns.iter().position(|&other| other == Some(column))?].1)
    }
}

/// The header of the last object, which the next one most likely shares.
#[derive(Default)]
struct LastHeader(Option<(Vec<String>, Rc<Header>)>);

impl LastHeader {
    fn of(&mut self, fields: &Fields<'_>, new: impl Fn(&[&str]) -> Result<Header>) -> Result<Rc<Header>> {
        let names = || fields.0.iter().map(|(name, _)| &*name.0);
        if let Some((_, header)) = self.0.as_ref().filter(|(last, _)| names().eq(last)) {
            return Ok(header.clone());
        }
        let header = Rc::new(new(&Vec::from_iter(names()))?);
        self.0 = Some((names().map(String::from).collect(), header.clone()));
        Ok(header)
    }
}

#[derive(Default)]
struct Objects {
    node: LastHeader,
    event: LastHeader,
    row_numbers: RowNumbers,
}

impl Objects {
    fn emit(&mut self, json: &str, place: u64, rows: &mut Rows<'_>) -> Result<()> {
        // Python writes NaN and Infinity, which are not JSON. Such a line is parsed with numbers of the same
        // length in their place, and each value is then taken from the line as written.
        let mended;
        let (fields, parsed): (Fields<'_>, _) = match serde_json::from_str(json) {
            Ok(fields) => (fields, json),
            Err(_) => {
                mended = without_nan(json);
                let fields = serde_json::from_str(&mended).map_err(|error| {
                    anyhow!("it is not one whole JSON object: {}", error.to_string().replace("line 1 ", ""))
                })?;
                (fields, &*mended)
            }
        };
        let as_written = |value: &RawValue| {
            &json[value.get().as_ptr().addr() - parsed.as_ptr().addr()..][..value.get().len()]
        };
        let options = rows.options;
        let values = |header: &Header, fields: &Fields<'_>| {
            let known =
                header.columns.iter().zip(&fields.0).filter_map(|(column, field)| Some(((*column)?, field)));
            let value = |(column, (Text(name), value)): (Column, &(Text<'_>, &RawValue))| {
                let cell = cell(column, as_written(value), options);
                Ok((column, cell.with_context(|| name.to_string())?))
            };
            let mut values = known
                .filter(|(column, _)| *column != Column::Events)
                .map(value)
                .collect::<Result<Vec<_>>>()?;
            // A data frame's empty cell, in a row that can have no body.
            let has = |wanted| values.iter().any(|(column, cell)| *column == wanted && !cell.is_empty());
            let is_nan = fields.get(header, Column::Body).is_some_and(|body| as_written(body) == "NaN");
            if is_nan && (has(Column::BodyBase64) || !(has(Column::Kind) || options.kind.is_some())) {
                values.retain(|(column, _)| *column != Column::Body);
            }
            anyhow::Ok(values)
        };

        let header = self.node.of(&fields, |names| Header::of_object(names, options))?;
        for (Text(name), value) in header.row_numbers.iter().map(|&index| &fields.0[index]) {
            self.row_numbers.check(name, &cell(Column::Body, as_written(value), options)?, options)?;
        }
        let own = values(&header, &fields)?;
        let mut node = with(Cells::default(), &own);
        let key = fields.get(&header, Column::Key).map_or("", RawValue::get);
        node.has_key = key.starts_with('"');
        rows.has_exponents |= !node.has_key && key.contains(['e', 'E']);
        node.has_parent_list =
            fields.get(&header, Column::ParentKey).is_some_and(|parent| parent.get().starts_with('['));
        let events: Option<Vec<Fields<'_>>> = match fields.get(&header, Column::Events) {
            Some(list) => {
                node.part = place;
                serde_json::from_str(list.get()).ok().context("events must be a list of objects")?
            }
            None => None,
        };
        let Some(events) = events.filter(|events| !events.is_empty()) else {
            return rows.emit(node, &header, place);
        };
        for event in &events {
            let of_event =
                self.event.of(event, |names| Header::of_event(names, options)).context("events")?;
            rows.emit(with(node.for_event(&of_event)?, &values(&of_event, event)?), &header, place)?;
        }
        Ok(())
    }
}

fn with<'a>(mut cells: Cells<'a>, values: &'a [(Column, Cow<'_, str>)]) -> Cells<'a> {
    values.iter().for_each(|(column, value)| cells.set(*column, value.as_bytes()));
    cells
}

/// A string's text. Any other value stays as written, so a body may be JSON and a key a number.
pub fn cell<'a>(column: Column, json: &'a str, options: &Options) -> Result<Cow<'a, str>> {
    Ok(match json.as_bytes() {
        b"null" => "".into(),
        // Its syntax is checked, so only an escape that names no character can fail.
        [b'"', ..] => serde_json::from_str::<Text<'_>>(json).ok().context(LONE_SURROGATE)?.0,
        _ if column == Column::Body => json.into(),
        b"NaN" => "".into(),
        [b'[', ..] if column == Column::ParentKey => {
            let parents: Vec<&RawValue> = serde_json::from_str(json)?;
            ensure!(parents.len() < 2 || options.first_parent, "a node has one parent; add --first-parent");
            ensure!(
                parents.iter().all(|parent| !parent.get().starts_with('[')),
                "it must be a string or a number"
            );
            parents.first().map_or(Ok("".into()), |first| cell(column, first.get(), options))?
        }
        [b'[' | b'{', ..] => bail!("it must be a string or a number"),
        _ => whole_number(json, options)?.map_or(json.into(), |whole| whole.to_string().into()),
    })
}
