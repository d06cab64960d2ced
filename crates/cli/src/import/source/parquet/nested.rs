//! Structs, lists and maps as JSON.

use std::sync::{Arc, LazyLock};

use anyhow::Result;
use arrow_array::cast::AsArray;
use arrow_array::types::Float64Type;
use arrow_array::{Array, ArrayRef, Float64Array, LargeBinaryArray, MapArray};
use arrow_cast::display::{ArrayFormatter, FormatOptions};
use arrow_json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow_schema::{ArrowError, DataType, Field, FieldRef};

pub fn json_text(array: &ArrayRef) -> Result<LargeBinaryArray> {
    let field = Arc::new(Field::new("", array.data_type().clone(), true));
    let options =
        EncoderOptions::default().with_explicit_nulls(true).with_encoder_factory(Arc::new(Lossless));
    let mut encoder = make_encoder(&field, array, &options)?;
    let encode = |index| {
        array.is_valid(index).then(|| {
            let mut json = Vec::new();
            encoder.encode(index, &mut json);
            json
        })
    };
    Ok((0..array.len()).map(encode).collect())
}

/// Arrow writes `null` for a float that is not finite, and its error for a time past its calendar. It takes only
/// text for a map's keys.
#[derive(Debug)]
struct Lossless;

impl EncoderFactory for Lossless {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        static PLAIN: LazyLock<EncoderOptions> = LazyLock::new(EncoderOptions::default);
        let encoder: Box<dyn Encoder> = if array.data_type().is_floating() {
            let values = arrow_cast::cast(array, &DataType::Float64)?.as_primitive::<Float64Type>().clone();
            Box::new(Floats { values, finite: make_encoder(field, array, &PLAIN)? })
        } else if let Some(maps) = array.as_map_opt() {
            let fields = maps.entries().fields();
            let keys = make_encoder(&fields[0], maps.keys(), options)?;
            Box::new(Maps { maps, keys, values: make_encoder(&fields[1], maps.values(), options)? })
        } else if array.data_type().is_temporal() {
            let times = ArrayFormatter::try_new(array, &FormatOptions::new())?;
            (0..array.len()).try_for_each(|index| times.value(index).try_to_string().map(drop))?;
            return Ok(None);
        } else {
            return Ok(None);
        };
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}

/// As Python spells them.
struct Floats<'a> {
    values: Float64Array,
    finite: NullableEncoder<'a>,
}

impl Encoder for Floats<'_> {
    fn encode(&mut self, index: usize, out: &mut Vec<u8>) {
        match self.values.value(index) {
            f64::INFINITY => out.extend(b"Infinity"),
            f64::NEG_INFINITY => out.extend(b"-Infinity"),
            value if value.is_nan() => out.extend(b"NaN"),
            _ => self.finite.encode(index, out),
        }
    }
}

/// A key that is not text has its JSON for a name.
struct Maps<'a> {
    maps: &'a MapArray,
    keys: NullableEncoder<'a>,
    values: NullableEncoder<'a>,
}

impl Encoder for Maps<'_> {
    fn encode(&mut self, index: usize, out: &mut Vec<u8>) {
        let [start, end] = [index, index + 1].map(|at| self.maps.value_offsets()[at] as usize);
        out.push(b'{');
        for entry in start..end {
            let mut key = Vec::new();
            self.keys.encode(entry, &mut key);
            if !key.starts_with(b"\"") {
                key = serde_json::Value::from(String::from_utf8_lossy(&key)).to_string().into();
            }
            out.extend((entry > start).then_some(b',').into_iter().chain(key).chain([b':']));
            if self.values.is_null(entry) {
                out.extend(b"null");
            } else {
                self.values.encode(entry, out);
            }
        }
        out.push(b'}');
    }
}
