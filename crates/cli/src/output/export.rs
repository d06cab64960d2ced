//! The formats that other programs read, and nodes as JSON. Each format holds every node that it is given.

use std::borrow::Cow;
use std::io::{self, Write};
use std::path::Path;

use arrow_array::RecordBatch;
use clap::ValueEnum;
use rootline_protocol::{Format, Rows, json, reply};

use super::parallel::Threads;

const PART_NODES: usize = 16_384;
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
    let threads = Threads::for_nodes(pieces);
    let (pieces, mut separator) = (Vec::from_iter(pieces.iter().filter(|rows| !rows.is_empty())), None);
    threads.in_order(
        &pieces,
        |rows| reply::encode_part(Format::Json, rows),
        |items| {
            out.write_all(&separator.replace(reply::separator(Format::Json)).unwrap_or_default())?;
            out.write_all(&items)
        },
    )
}

/// A root is its own parent, since pandas would round all the ids of a field that has a null.
pub fn json_lines(rows: &Rows) -> Vec<u8> {
    if !rows.parents.contains(&None) {
        return json::write_lines(rows);
    }
    let parents = rows.parents.iter().zip(&rows.ids).map(|(parent, &id)| parent.or(Some(id))).collect();
    json::write_lines(&Rows { parents, ..rows.clone() })
}

/// The rows, a few MB at a time.
pub(super) fn parts(rows: &Rows) -> impl Iterator<Item = Cow<'_, Rows>> {
    let mut next = 0;
    std::iter::from_fn(move || {
        let start = next;
        while next < rows.len().min(start + PART_NODES)
            && rows.payloads.bytes_of(start..next).len() < PART_BYTES
        {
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
