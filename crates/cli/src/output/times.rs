//! Keeps a Parquet file's times exact in pandas.
//!
//! pandas makes floats of integers inside a list if one is missing. So a file that has both a missing time and one
//! that a float would round has decimals for times. That is known only at its end, so it is written again.

use std::io::Write;
use std::sync::Arc;

use anyhow::Result;
use arrow_array::RecordBatch;
use arrow_schema::{DataType, Field, Fields, Schema};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::file::properties::WriterProperties;
use rootline_protocol::Rows;

use super::export::PART_NODES;

const EXACT_FLOATS: u64 = 1 << 53;

#[derive(Clone, Copy, Default)]
pub struct Times {
    has_missing: bool,
    has_large: bool,
}

impl Times {
    pub fn note(&mut self, rows: &Rows) {
        for event in rows.payloads.iter().flat_map(|payload| payload.raw_events()) {
            self.has_missing |= event.time.is_none();
            self.has_large |= event.time.is_some_and(|time| time.unsigned_abs() > EXACT_FLOATS);
        }
    }

    pub fn add(&mut self, other: Times) {
        self.has_missing |= other.has_missing;
        self.has_large |= other.has_large;
    }

    pub fn need_decimals(self) -> bool {
        self.has_missing && self.has_large
    }
}

pub fn rewrite_as_decimals(
    file: &std::fs::File,
    out: impl Write + Send,
    properties: WriterProperties,
) -> Result<()> {
    let footer = ArrowReaderMetadata::load(file, ArrowReaderOptions::new())?;
    let plain = footer.schema();
    let schema = Arc::new(Schema::new_with_metadata(with_decimals(plain.fields()), plain.metadata().clone()));
    let mut writer = ArrowWriter::try_new(out, schema.clone(), Some(properties))?;
    // One at a time, since a row group is known to fit in memory.
    for group in 0..footer.metadata().num_row_groups() {
        let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(file.try_clone()?, footer.clone());
        for batch in reader.with_row_groups(vec![group]).with_batch_size(PART_NODES).build()? {
            let batch = batch?;
            let columns = batch.columns().iter().zip(schema.fields());
            let columns = columns.map(|(column, field)| arrow_cast::cast(column, field.data_type()));
            writer.write(&RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?)?;
        }
        writer.flush()?;
    }
    Ok(writer.into_inner()?.flush()?)
}

fn with_decimals(fields: &Fields) -> Fields {
    fn convert(field: &Arc<Field>) -> Field {
        Field::clone(field).with_data_type(match field.data_type() {
            _ if field.name() == "time" => DataType::Decimal128(19, 0),
            DataType::List(item) => DataType::List(convert(item).into()),
            DataType::Struct(fields) => DataType::Struct(with_decimals(fields)),
            other => other.clone(),
        })
    }
    fields.iter().map(convert).collect()
}
