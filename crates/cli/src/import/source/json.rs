//! JSON Lines with one object a line, an array of such objects, and the JSON of a reply.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::{BufRead, Read};
use std::rc::Rc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::header::{Column, Header};
use super::rows::{Cells, Rows, utf8};
use super::{ROW_BYTES, skip_while, unreadable};
use crate::import::Options;
use crate::import::spelling::whole_number;

pub const REPLY_START: &[u8] = br#"{"nodes":["#;
const LONE_SURROGATE: &str = "it holds half a surrogate pair, as Python writes for a byte that is not UTF-8; \
                              such bytes belong in body_base64";

pub fn read_lines(mut text: Box<dyn BufRead>, rows: &mut Rows<'_>) -> Result<()> {
    let (mut bytes, mut objects) = (Vec::new(), Objects::default());
    for line in 1.. {
        bytes.clear();
        if text.by_ref().take(ROW_BYTES as u64).read_until(b'\n', &mut bytes).map_err(unreadable)? == 0 {
            break;
        }
        let mut emit = || {
            ensure!(bytes.len() < ROW_BYTES, "the line has over {ROW_BYTES} bytes");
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
    let mut objects = Objects::default();
    for place in 1.. {
        let mut json = serde_json::Deserializer::from_reader(text.by_ref().take(ROW_BYTES as u64));
        let object = Box::<RawValue>::deserialize(&mut json)
            .with_context(|| format!("{item} {place} is not whole JSON, or has over {ROW_BYTES} bytes"))?;
        objects.emit(object.get(), place, rows).with_context(|| format!("{item} {place}"))?;
        match take_mark(text)? {
            Some(b',') => {}
            Some(b']') => break,
            _ => bail!("the list is damaged or cut short after {item} {place}"),
        }
    }
    Ok(())
}

/// The next byte that is not white space.
fn take_mark(text: &mut Box<dyn BufRead>) -> Result<Option<u8>> {
    let mark = skip_while(text, |byte| byte.is_ascii_whitespace()).map_err(unreadable)?;
    Ok(mark.inspect(|_| text.consume(1)))
}

/// A JSON string, copied only if it has escapes.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

type Fields<'a> = BTreeMap<Text<'a>, &'a RawValue>;

/// The header of the last object, which the next one most likely shares.
#[derive(Default)]
struct LastHeader(Option<(Vec<String>, Rc<Header>)>);

impl LastHeader {
    fn of(&mut self, fields: &Fields<'_>, new: impl Fn(&[&str]) -> Result<Header>) -> Result<Rc<Header>> {
        let names = || fields.keys().map(|name| &*name.0);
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
}

impl Objects {
    fn emit(&mut self, json: &str, place: u64, rows: &mut Rows<'_>) -> Result<()> {
        // Python writes NaN and Infinity, which are not JSON. Such a line is parsed with numbers of the same
        // length in their place, and each value is then taken from the line as written.
        let mended;
        let (fields, parsed): (Fields<'_>, _) = match serde_json::from_str(json) {
            Ok(fields) => (fields, json),
            Err(_) => {
                mended = json.replace("NaN", "0.0").replace("Infinity", "0.000000");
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
                header.columns.iter().zip(fields).filter_map(|(column, field)| Some(((*column)?, field)));
            let value = |(column, (Text(name), value)): (Column, (&Text<'_>, &&RawValue))| {
                Ok((column, cell(column, as_written(value), options).with_context(|| name.to_string())?))
            };
            known.filter(|(column, _)| *column != Column::Events).map(value).collect::<Result<Vec<_>>>()
        };

        let header = self.node.of(&fields, |names| Header::of_object(names, options))?;
        let own = values(&header, &fields)?;
        let mut node = with(Cells::default(), &own);
        let mut columns = header.columns.iter().zip(fields.values());
        node.has_key =
            columns.any(|(column, value)| *column == Some(Column::Key) && value.get().starts_with('"'));
        let events =
            header.columns.iter().zip(fields.values()).find(|(column, _)| **column == Some(Column::Events));
        let events: Option<Vec<Fields<'_>>> = match events {
            Some((_, list)) => {
                serde_json::from_str(list.get()).ok().context("events must be a list of objects")?
            }
            None => None,
        };
        let Some(events) = events.filter(|events| !events.is_empty()) else {
            return rows.emit(&node, header.links, place);
        };
        ensure!(!node.has_event(), "the object has both a list of events and a kind or a body of its own");
        for event in &events {
            let of_event =
                self.event.of(event, |names| Header::of_event(names, options)).context("events")?;
            rows.emit(&with(node, &values(&of_event, event)?), header.links, place)?;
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
        b"null" | b"NaN" => "".into(),
        // Its syntax is checked, so only an escape that names no character can fail.
        [b'"', ..] => serde_json::from_str::<Text<'_>>(json).ok().context(LONE_SURROGATE)?.0,
        _ if column == Column::Body => json.into(),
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
        _ => whole_number(json)?.map_or(json.into(), |whole| whole.to_string().into()),
    })
}
