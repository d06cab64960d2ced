//! A Parquet file of nodes, whose row groups can be encoded on several threads.

use std::convert::Infallible;
use std::io::{self, Write};
use std::sync::Arc;

use anyhow::Result;
use arrow_array::RecordBatch;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::{
    ArrowColumnChunk, ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves,
};
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::errors::ParquetError;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::ColumnPath;
use rootline_protocol::Rows;

use super::export::{Shape, parts};
use super::parallel::Threads;
use super::times::{Times, as_decimals};

/// Readers share a file out among their threads by row groups.
const GROUP_NODES: usize = 512 << 10;
const GROUP_BYTES: usize = 128 << 20;
/// Nodes that are in memory are cut into smaller groups, which are encoded side by side.
const SMALL_GROUP_NODES: usize = 24 << 10;

pub struct ParquetFile<Out: Write + Send> {
    file: SerializedFileWriter<Out>,
    /// Those that it holds.
    times: Times,
    columns: Columns,
}

/// Makes the encoders of one file.
#[derive(Clone)]
pub struct Columns {
    factory: Arc<ArrowRowGroupWriterFactory>,
    layout: Layout,
}

#[derive(Clone)]
struct Layout {
    shape: Shape,
    has_decimals: bool,
}

impl Layout {
    fn record_batch(&self, rows: &Rows) -> Result<RecordBatch> {
        let batch = self.shape.record_batch(rows);
        Ok(if self.has_decimals { as_decimals(&batch)? } else { batch })
    }
}

/// Holds rows as compressed row groups, until the file takes them.
pub struct RowGroups {
    columns: Columns,
    closed: Vec<Vec<ArrowColumnChunk>>,
    /// Empty between groups.
    open: Vec<ArrowColumnWriter>,
    times: Times,
    nodes: usize,
    bytes: usize,
}

impl<Out: Write + Send> ParquetFile<Out> {
    /// The type of its times suits those that are `expected`.
    pub fn new(out: Out, shape: Shape, expected: Times) -> Result<Self> {
        let layout = Layout { shape, has_decimals: expected.need_decimals() };
        let schema = layout.record_batch(&Rows::default())?.schema();
        let (file, factory) =
            ArrowWriter::try_new(out, schema, Some(properties()))?.into_serialized_writer()?;
        Ok(ParquetFile {
            file,
            times: Times::default(),
            columns: Columns { factory: factory.into(), layout },
        })
    }

    pub fn columns(&self) -> Columns {
        self.columns.clone()
    }

    pub fn append(&mut self, groups: RowGroups) -> Result<()> {
        self.times.add(groups.times);
        for chunks in groups.finish()? {
            let mut group = self.file.next_row_group().map_err(with_io_cause)?;
            chunks
                .into_iter()
                .try_for_each(|chunk| chunk.append_to_row_group(&mut group))
                .map_err(with_io_cause)?;
            group.close().map_err(with_io_cause)?;
        }
        Ok(())
    }

    /// Returns the times that it holds.
    pub fn finish(self) -> Result<Times> {
        self.file.close().map_err(with_io_cause)?;
        Ok(self.times)
    }
}

/// Numbers mostly rise in small steps, and only kinds repeat enough to pay for a dictionary.
fn properties() -> WriterProperties {
    let of_event = |field: &str| ColumnPath::new(["events", "list", "item", field].map(String::from).into());
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_column_encoding("birth".into(), Encoding::DELTA_BYTE_ARRAY)
        .set_column_dictionary_enabled(of_event("kind"), true)
        .set_column_statistics_enabled(of_event("body"), EnabledStatistics::None);
    let numbers = ["depth", "id", "parent"].map(ColumnPath::from).into_iter();
    numbers
        .fold(properties, |all, column| all.set_column_encoding(column, Encoding::DELTA_BINARY_PACKED))
        .build()
}

impl Columns {
    pub fn row_groups(&self) -> RowGroups {
        RowGroups {
            columns: self.clone(),
            closed: Vec::new(),
            open: Vec::new(),
            times: Times::default(),
            nodes: 0,
            bytes: 0,
        }
    }
}

impl RowGroups {
    pub fn write(&mut self, rows: &Rows) -> Result<()> {
        self.times.note(rows);
        for part in parts(rows) {
            if self.open.is_empty() {
                // The group's number matters only to encrypted files.
                self.open = self.columns.factory.create_column_writers(0)?;
            }
            let (batch, mut leaves) = (self.columns.layout.record_batch(&part)?, Vec::new());
            for (field, array) in batch.schema().fields().iter().zip(batch.columns()) {
                leaves.extend(compute_leaves(field, array)?);
            }
            self.open.iter_mut().zip(&leaves).try_for_each(|(column, leaf)| column.write(leaf))?;
            (self.nodes, self.bytes) = (self.nodes + part.len(), self.bytes + part.payloads.byte_len());
            if self.nodes >= GROUP_NODES || self.bytes >= GROUP_BYTES {
                self.close_group()?;
            }
        }
        Ok(())
    }

    fn close_group(&mut self) -> Result<()> {
        if !self.open.is_empty() {
            self.closed.push(self.open.drain(..).map(ArrowColumnWriter::close).collect::<Result<_, _>>()?);
            (self.nodes, self.bytes) = (0, 0);
        }
        Ok(())
    }

    fn finish(mut self) -> Result<Vec<Vec<ArrowColumnChunk>>> {
        self.close_group().map(|()| self.closed)
    }
}

pub fn write_parquet(out: impl Write + Send, pieces: &[Rows], shape: Shape) -> Result<()> {
    let mut times = Times::default();
    let Ok(()) = Threads::for_nodes(pieces).in_order(pieces, Times::of, |found| {
        times.add(found);
        Ok::<_, Infallible>(())
    });
    let mut file = ParquetFile::new(out, shape, times)?;
    let (columns, mut nodes) = (file.columns(), 0);
    let is_last = |rows: &Rows| {
        nodes = Some(nodes + rows.len()).filter(|&nodes| nodes < SMALL_GROUP_NODES).unwrap_or(0);
        nodes == 0
    };
    let encode = |pieces: &&[Rows]| {
        let mut groups = columns.row_groups();
        pieces.iter().try_for_each(|rows| groups.write(rows))?;
        groups.close_group().map(|()| groups)
    };
    Threads::for_compressing(pieces).in_order(
        &Vec::from_iter(pieces.split_inclusive(is_last)),
        encode,
        |groups| file.append(groups?),
    )?;
    file.finish().map(drop)
}

/// A closed pipe is told by its `io::Error`, which the Parquet writer wraps.
fn with_io_cause(error: ParquetError) -> anyhow::Error {
    match error {
        ParquetError::External(cause) => {
            cause.downcast::<io::Error>().map_or_else(anyhow::Error::from_boxed, |cause| (*cause).into())
        }
        other => other.into(),
    }
}
