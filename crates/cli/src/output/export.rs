//! The formats that other programs read, and nodes as JSON. Each format holds every node that it is given.

use std::borrow::Cow;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use arrow_array::RecordBatch;
use arrow_array::builder::StringBuilder;
use arrow_schema::{DataType, Field, Schema};
use clap::ValueEnum;
use rootline_protocol::{Format, Rows, json, reply};

use super::parallel::Threads;
use crate::births::{Births, Name};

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

/// Which columns the nodes have beside their depths, ids, keys and events.
#[derive(Clone)]
pub struct Shape {
    /// They are not one path.
    pub has_parents: bool,
    pub births: Option<Arc<Births>>,
}

impl Shape {
    pub const FOREST: Shape = Shape { has_parents: true, births: None };

    pub(super) fn record_batch(&self, rows: &Rows) -> RecordBatch {
        let batch = if self.has_parents { rows.to_forest_record_batch() } else { rows.to_record_batch() };
        let Some(births) = &self.births else { return batch };
        let mut texts = StringBuilder::with_capacity(rows.len(), rows.len() * Name::TEXT_BYTES);
        for &id in &rows.ids {
            texts.append_value(str::from_utf8(&births.of(id).text()).expect("it is ASCII"));
        }
        let (schema, mut columns, _) = batch.into_parts();
        let fields =
            schema.fields().iter().cloned().chain([Field::new("birth", DataType::Utf8, false).into()]);
        let schema = Schema::new_with_metadata(Vec::from_iter(fields), schema.metadata().clone());
        columns.push(Arc::new(texts.finish()));
        RecordBatch::try_new(schema.into(), columns).expect("the column suits its field")
    }

    /// What stands between the brackets of a list of these nodes.
    pub fn json_items(&self, rows: &Rows) -> Vec<u8> {
        let mut items = self.objects(rows, b',');
        items.pop();
        items
    }

    /// A root is its own parent, since pandas would round all the ids of a field that has a null.
    pub fn json_lines(&self, rows: &Rows) -> Vec<u8> {
        if !rows.parents.contains(&None) {
            return self.objects(rows, b'\n');
        }
        let parents = rows.parents.iter().zip(&rows.ids).map(|(parent, &id)| parent.or(Some(id))).collect();
        self.objects(&Rows { parents, ..rows.clone() }, b'\n')
    }

    /// From the encoder that servers use, each followed by `end`.
    fn objects(&self, rows: &Rows, end: u8) -> Vec<u8> {
        let lines = json::write_lines(rows);
        let (mut objects, mut start) =
            (Vec::with_capacity(lines.len() + rows.len() * (Name::TEXT_BYTES + 11)), 0);
        for (line_end, &id) in memchr::memchr_iter(b'\n', &lines).zip(&rows.ids) {
            objects.extend_from_slice(&lines[start..line_end - 1]);
            if let Some(births) = &self.births {
                objects.extend_from_slice(br#","birth":""#);
                objects.extend_from_slice(&births.of(id).text());
                objects.push(b'"');
            }
            objects.extend_from_slice(&[b'}', end]);
            start = line_end + 1;
        }
        objects
    }
}

/// `{"nodes": [...]}`
pub fn write_json_nodes(out: &mut dyn Write, pieces: &[Rows]) -> io::Result<()> {
    out.write_all(&reply::opening(Format::Json))?;
    write_json_items(out, pieces, &Shape::FOREST)?;
    out.write_all(&reply::closing(Format::Json))
}

/// What stands between the brackets.
pub fn write_json_items(out: &mut dyn Write, pieces: &[Rows], shape: &Shape) -> io::Result<()> {
    let threads = Threads::for_nodes(pieces);
    let (pieces, mut separator) = (Vec::from_iter(pieces.iter().filter(|rows| !rows.is_empty())), None);
    threads.in_order(
        &pieces,
        |rows| shape.json_items(rows),
        |items| {
            out.write_all(&separator.replace(reply::separator(Format::Json)).unwrap_or_default())?;
            out.write_all(&items)
        },
    )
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
