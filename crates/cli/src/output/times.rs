//! Keeps a Parquet file's times exact in pandas.
//!
//! pandas makes floats of integers inside a list if one is missing. So a file that has both a missing time and one
//! that a float would round has decimals for times.

use std::sync::Arc;

use arrow_array::RecordBatch;
use arrow_schema::{ArrowError, DataType, Field, Fields, Schema};
use rootline_protocol::Rows;

const EXACT_FLOATS: u64 = 1 << 53;

#[derive(Clone, Copy, Default)]
pub struct Times {
    has_missing: bool,
    has_large: bool,
}

impl Times {
    pub fn of(rows: &Rows) -> Times {
        let mut times = Times::default();
        times.note(rows);
        times
    }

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

pub fn as_decimals(batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
    let plain = batch.schema();
    let schema = Arc::new(Schema::new_with_metadata(with_decimals(plain.fields()), plain.metadata().clone()));
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| arrow_cast::cast(column, field.data_type()));
    RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)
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
