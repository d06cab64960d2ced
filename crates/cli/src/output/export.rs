//! Nodes in the formats that other programs read. Each holds every node that it is given.

use std::borrow::Cow;
use std::io::{self, Write};
use std::path::Path;

use arrow_array::RecordBatch;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use clap::ValueEnum;
use rootline_protocol::{Format, Rows, reply};

use super::escape::{Escaped, spreadsheet_text};

pub(super) const PART_NODES: usize = 16_384;
const PART_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum NodeFormat {
    /// One line for each event
    #[value(alias = "txt")]
    Text,
    /// The HTTP reply
    Json,
    /// One node a line, as in the HTTP reply
    #[value(alias = "ndjson")]
    Jsonl,
    /// One row for each event, or for a node without any
    Csv,
    /// One row for each node, with the columns of the Arrow reply
    Parquet,
}

impl NodeFormat {
    pub fn of_name(file: &Path) -> Option<NodeFormat> {
        NodeFormat::from_str(file.extension()?.to_str()?, true).ok()
    }
}

/// Whether rows are one path, or each names its parent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    Path,
    Forest,
}

impl Shape {
    pub(super) fn record_batch(self, rows: &Rows) -> RecordBatch {
        match self {
            Shape::Path => rows.to_record_batch(),
            Shape::Forest => rows.to_forest_record_batch(),
        }
    }
}

/// `{"nodes": [...]}`, from the encoder that servers use.
pub fn write_json_nodes(out: &mut dyn Write, pieces: &[Rows]) -> io::Result<()> {
    out.write_all(&reply::opening(Format::Json))?;
    write_json_items(out, pieces)?;
    out.write_all(&reply::closing(Format::Json))
}

/// What stands between the brackets.
pub fn write_json_items(out: &mut dyn Write, pieces: &[Rows]) -> io::Result<()> {
    for (index, part) in pieces.iter().flat_map(|rows| parts(rows, PART_NODES)).enumerate() {
        if index > 0 {
            out.write_all(&reply::separator(Format::Json))?;
        }
        out.write_all(&reply::encode_part(Format::Json, &part))?;
    }
    Ok(())
}

pub fn write_json_lines(out: &mut dyn Write, rows: &Rows) -> io::Result<()> {
    parts(rows, 1).try_for_each(|node| {
        out.write_all(&reply::encode_part(Format::Json, &node))?;
        out.write_all(b"\n")
    })
}

/// `parent` is last, so that the other columns are where a path has them.
pub fn write_csv_heading(out: &mut dyn Write, shape: Shape) -> io::Result<()> {
    writeln!(
        out,
        "depth,id,key,kind,time,body,body_base64{}",
        if shape == Shape::Forest { ",parent" } else { "" }
    )
}

/// Readers that guess the quoting from the first rows find it here, however late the first quoted cell comes.
pub fn write_quoted_csv_heading(out: &mut dyn Write, shape: Shape) -> io::Result<()> {
    let mut plain = Vec::new();
    write_csv_heading(&mut plain, shape)?;
    writeln!(out, "\"{}\"", String::from_utf8_lossy(&plain).trim_end().replace(',', "\",\""))
}

pub fn write_csv_rows(out: &mut dyn Write, rows: &Rows, shape: Shape, is_terminal: bool) -> io::Result<()> {
    let mut csv = csv::WriterBuilder::new().quote_style(csv::QuoteStyle::Never).from_writer(out);
    // The plain conversion would hide that the cause is a closed pipe.
    let mut write = |cells: [&str; 8]| {
        let cells = cells.into_iter().take(if shape == Shape::Forest { 8 } else { 7 });
        let written = if is_terminal {
            csv.write_record(cells.map(|cell| quoted(&Escaped(cell.as_bytes()).to_string()).into_owned()))
        } else {
            csv.write_record(cells.map(quoted))
        };
        written.map_err(|error| match error.kind() {
            csv::ErrorKind::Io(cause) => io::Error::new(cause.kind(), error),
            _ => error.into(),
        })
    };
    for (node, payload) in rows.payloads.iter().enumerate() {
        let (depth, id) = (rows.depths[node].to_string(), rows.ids[node].to_string());
        let parent = rows.parents.get(node).copied().flatten().map(|id| id.to_string()).unwrap_or_default();
        let key = spreadsheet_text(payload.key().unwrap_or_default());
        if payload.events().next().is_none() {
            write([&depth, &id, &key, "", "", "", "", &parent])?;
        }
        for event in payload.events() {
            let time = event.time.map(|time| time.to_string()).unwrap_or_default();
            let (text, encoded) = match str::from_utf8(event.body) {
                Ok(text) => (text, String::new()),
                Err(_) => ("", BASE64_STANDARD.encode(event.body)),
            };
            // Base64 may begin with `+`, but has none of the marks that make a formula call anything.
            let [kind, text] = [event.kind, text].map(spreadsheet_text);
            write([&depth, &id, &key, &kind, &time, &text, &encoded, &parent])?;
        }
    }
    csv.flush()
}

/// A spreadsheet may also split at `;` or a tab, and run what follows as a formula. The library would not quote those.
fn quoted(cell: &str) -> Cow<'_, [u8]> {
    if cell.contains([',', ';', '\t', '"', '\r', '\n']) {
        format!("\"{}\"", cell.replace('"', "\"\"")).into_bytes().into()
    } else {
        cell.as_bytes().into()
    }
}

/// The rows, at most `nodes` at a time.
pub(super) fn parts(rows: &Rows, nodes: usize) -> impl Iterator<Item = Cow<'_, Rows>> {
    let mut next = 0;
    std::iter::from_fn(move || {
        let start = next;
        while next < rows.len().min(start + nodes) && rows.payloads.bytes_of(start..next).len() < PART_BYTES {
            next += 1;
        }
        if !rows.is_empty() && next - start == rows.len() {
            return Some(Cow::Borrowed(rows));
        }
        let mut part = Rows::default();
        part.extend_from(rows, start..next);
        (!part.is_empty()).then_some(Cow::Owned(part))
    })
}

#[cfg(test)]
mod tests {
    use rootline_protocol::Event;

    use super::*;

    #[test]
    fn csv_escapes_control_characters_only_for_a_terminal() {
        let mut rows = Rows { depths: vec![0], ids: vec![7], ..Rows::default() };
        rows.payloads.push(Some("a\x07"), [Event { kind: "log", time: None, body: b"\x1b[2J" }]);
        let row = |is_terminal| {
            let mut out = Vec::new();
            write_csv_rows(&mut out, &rows, Shape::Path, is_terminal).unwrap();
            String::from_utf8(out).unwrap().lines().last().unwrap().to_owned()
        };
        assert_eq!(row(false), "0,7,a\x07,log,,\x1b[2J,");
        assert_eq!(row(true), r"0,7,a\x07,log,,\x1b[2J,");
    }
}
