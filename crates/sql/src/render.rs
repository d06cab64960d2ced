//! Writes an answer as the body of a reply, in JSON or Arrow.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use base64::display::Base64Display;
use base64::prelude::BASE64_STANDARD;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, make_array};
use datafusion::arrow::datatypes::{DataType, FieldRef, Schema, TimeUnit, UInt64Type};
use datafusion::arrow::error::ArrowError;
use datafusion::arrow::ipc::writer::StreamWriter;
use datafusion::arrow::json::writer::{
    Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder,
};
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use rootline_protocol::Format;
use rootline_protocol::sql::{CAVEATS_KEY, Caveats, JsonColumn};
use serde_json::json;

use crate::{Answer, Error};

const CHUNK_BYTES: usize = 64 << 10;

/// Hands the body to `send` in chunks, and frees each batch once it is written.
pub fn render(
    answer: Answer,
    caveats: Caveats,
    format: Format,
    send: impl FnMut(Vec<u8>),
) -> Result<(), Error> {
    let mut out = BufWriter::with_capacity(CHUNK_BYTES, Chunks(send));
    let written = match format {
        Format::Json => write_json(answer, &caveats, &mut out),
        Format::Arrow | Format::Compact => write_arrow(answer, &caveats, &mut out),
    };
    let flushed = written.and_then(|()| Ok(out.flush()?));
    flushed.map_err(|error| Error::invalid(format!("the answer cannot be written: {error}"), None))
}

/// Whether each time can be written. Arrow's writers, here and in the clients, would put their error in its place.
pub(crate) fn check_times(values: &ArrayRef) -> Result<(), ()> {
    match values.data_type() {
        DataType::Timestamp(TimeUnit::Nanosecond, _) | DataType::Interval(_) => Ok(()),
        of if of.is_temporal() => {
            let formatter = ArrayFormatter::try_new(values, &FormatOptions::new()).map_err(drop)?;
            let is_whole = |text: String| if text == "<invalid>" { Err(()) } else { Ok(()) };
            (0..values.len())
                .try_for_each(|row| is_whole(formatter.value(row).try_to_string().map_err(drop)?))
        }
        _ => {
            values.to_data().child_data().iter().try_for_each(|parts| check_times(&make_array(parts.clone())))
        }
    }
}

fn write_arrow(answer: Answer, caveats: &Caveats, out: impl Write) -> Result<(), ArrowError> {
    let mut schema = Schema::new(answer.schema.fields().clone());
    schema.metadata.insert(CAVEATS_KEY.to_owned(), json!(caveats).to_string());
    let mut writer = StreamWriter::try_new(out, &schema)?;
    answer.batches.into_iter().try_for_each(|batch| writer.write(&batch))?;
    writer.finish()
}

/// As [`rootline_protocol::sql::JsonAnswer`].
fn write_json(answer: Answer, caveats: &Caveats, mut out: impl Write) -> Result<(), ArrowError> {
    let column = |field: &FieldRef| JsonColumn {
        name: field.name().clone(),
        data_type: field.data_type().to_string(),
    };
    write!(
        out,
        r#"{{"columns":{},"rows":["#,
        json!(Vec::from_iter(answer.schema.fields().iter().map(column)))
    )?;
    let options =
        EncoderOptions::default().with_explicit_nulls(true).with_encoder_factory(Arc::new(AsInOtherReplies));
    let (mut line, mut separator) = (Vec::new(), "");
    for batch in answer.batches {
        let mut encoders = encoders(&batch, &options)?;
        for row in 0..batch.num_rows() {
            line.clear();
            write!(line, "{}[", std::mem::replace(&mut separator, ","))?;
            for (at, encoder) in encoders.iter_mut().enumerate() {
                line.extend((at > 0).then_some(b','));
                if encoder.is_null(row) { line.extend(b"null") } else { encoder.encode(row, &mut line) }
            }
            line.push(b']');
            out.write_all(&line)?;
        }
    }
    Ok(write!(out, r#"],"thinned":{},"unknown_kinds":{}}}"#, caveats.thinned, json!(caveats.unknown_kinds))?)
}

fn encoders<'a>(
    batch: &'a RecordBatch,
    options: &'a EncoderOptions,
) -> Result<Vec<NullableEncoder<'a>>, ArrowError> {
    let columns = batch.schema_ref().fields().iter().zip(batch.columns());
    columns.map(|(field, column)| make_encoder(field, column, options)).collect()
}

/// Ids are strings, since they pass 2^53, and bytes are base64.
#[derive(Debug)]
struct AsInOtherReplies;

impl EncoderFactory for AsInOtherReplies {
    fn make_default_encoder<'a>(
        &self,
        _: &'a FieldRef,
        array: &'a dyn Array,
        _: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let write: WriteValue = match array.data_type() {
            DataType::UInt64 => {
                let ids = array.as_primitive::<UInt64Type>();
                Box::new(|row, out| write!(out, "{}", ids.value(row)))
            }
            // Arithmetic on an id gives this.
            DataType::Decimal128(20.., 0) => {
                let numbers = ArrayFormatter::try_new(array, &FormatOptions::new())?;
                Box::new(move |row, out| write!(out, "{}", numbers.value(row)))
            }
            DataType::Binary => {
                let bytes = array.as_binary::<i32>();
                Box::new(|row, out| write!(out, "{}", Base64Display::new(bytes.value(row), &BASE64_STANDARD)))
            }
            _ => return Ok(None),
        };
        Ok(Some(NullableEncoder::new(Box::new(Quoted(write)), array.nulls().cloned())))
    }
}

type WriteValue<'a> = Box<dyn Fn(usize, &mut Vec<u8>) -> io::Result<()> + 'a>;

/// For text that needs no escapes.
struct Quoted<'a>(WriteValue<'a>);

impl Encoder for Quoted<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.push(b'"');
        (self.0)(row, out).expect("writing to memory");
        out.push(b'"');
    }
}

struct Chunks<F>(F);

impl<F: FnMut(Vec<u8>)> Write for Chunks<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        (self.0)(chunk.to_vec());
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
