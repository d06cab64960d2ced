//! Makes Arrow batches of the rows that a scan has found.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, BinaryArray, Int64Array, RecordBatch, RecordBatchOptions, StringArray,
    TimestampMillisecondArray, UInt64Array,
};
use datafusion::arrow::buffer::{Buffer, OffsetBuffer};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use rootline_protocol::sql::{Column, Found, Scan, Texts, messages};

/// As in DataFusion's own batches.
const BATCH_ROWS: usize = 8192;

/// Each batch has buffers of its own with no spare room, since an operator that keeps it counts them whole.
pub struct Batches {
    found: Found,
    columns: Vec<Column>,
    schema: SchemaRef,
    next_row: usize,
    /// For each row, if a column is a node's.
    nodes: Vec<u32>,
    key_starts: Vec<usize>,
    /// Of the next row's.
    kind_start: usize,
    body_start: usize,
}

impl Batches {
    pub fn new(scan: &Scan, encoded: &[u8]) -> Result<Batches> {
        let found: Found =
            messages::decode(encoded).ok_or_else(|| internal_datafusion_err!("a scan's reply"))?;
        let nodes =
            found.rows_of_nodes.iter().zip(0..).flat_map(|(&rows, node)| repeat_n(node, rows as usize));
        let starts = found
            .keys
            .lengths
            .iter()
            .scan(0, |at, &length| Some(std::mem::replace(at, *at + length as usize)));
        let (nodes, key_starts) = (nodes.collect(), starts.collect());
        let (columns, schema) = (scan.columns.clone(), scan.schema());
        Ok(Batches { found, columns, schema, next_row: 0, nodes, key_starts, kind_start: 0, body_start: 0 })
    }

    fn column(&self, name: Column, rows: Range<usize>) -> ArrayRef {
        let (found, nodes) = (&self.found, self.nodes.get(rows.clone()).unwrap_or_default());
        let nodes = nodes.iter().map(|&node| node as usize);
        match name {
            Column::Id => Arc::new(UInt64Array::from_iter_values(nodes.map(|node| found.ids[node]))),
            Column::Parent => Arc::new(UInt64Array::from_iter(nodes.map(|node| found.parents[node]))),
            Column::Depth => {
                Arc::new(Int64Array::from_iter_values(nodes.map(|node| found.depths[node].into())))
            }
            Column::Key => {
                let key = |node: usize| {
                    &found.keys.bytes[self.key_starts[node]..][..found.keys.lengths[node] as usize]
                };
                let mut keys =
                    BinaryArray::from_iter(nodes.map(|node| found.has_keys[node].then(|| key(node))));
                datafusion::arrow::array::Array::shrink_to_fit(&mut keys);
                text(keys)
            }
            Column::Committed => {
                let times = nodes.map(|node| Some(found.committed[node] as i64).filter(|&ms| ms > 0));
                Arc::new(TimestampMillisecondArray::from_iter(times).with_timezone("UTC"))
            }
            Column::Seq => {
                Arc::new(Int64Array::from_iter_values(found.seqs[rows].iter().map(|&seq| seq.into())))
            }
            Column::Kind => text(binary(&found.kinds, rows, self.kind_start)),
            Column::Time => Arc::new(Int64Array::from_iter(found.times[rows].iter().copied())),
            Column::Body => text(binary(&found.bodies, rows, self.body_start)),
            Column::Bytes => Arc::new(binary(&found.bodies, rows, self.body_start)),
        }
    }
}

impl Iterator for Batches {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let rows = Some(self.next_row..self.found.rows.min(self.next_row + BATCH_ROWS))
            .filter(|rows| !rows.is_empty())?;
        let columns = self.columns.iter().map(|&name| self.column(name, rows.clone())).collect();
        let bytes =
            |texts: &Texts| texts.lengths.get(rows.clone()).map_or(0, |lengths| lengths.iter().sum::<u32>());
        self.kind_start += bytes(&self.found.kinds) as usize;
        self.body_start += bytes(&self.found.bodies) as usize;
        self.next_row = rows.end;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        Some(RecordBatch::try_new_with_options(self.schema.clone(), columns, &options).map_err(Into::into))
    }
}

/// The first of the `rows` begins at `start`.
fn binary(texts: &Texts, rows: Range<usize>, start: usize) -> BinaryArray {
    let offsets =
        OffsetBuffer::<i32>::from_lengths(texts.lengths[rows].iter().map(|&length| length as usize));
    let bytes = Buffer::from_vec(texts.bytes[start..][..offsets[offsets.len() - 1] as usize].to_vec());
    BinaryArray::new(offsets, bytes, None)
}

/// Null where it is not UTF-8. Mostly all is, which one pass shows.
fn text(bytes: BinaryArray) -> ArrayRef {
    let one_by_one = |_| bytes.iter().map(|value| str::from_utf8(value?).ok()).collect();
    Arc::new(StringArray::try_from_binary(bytes.clone()).unwrap_or_else(one_by_one))
}
