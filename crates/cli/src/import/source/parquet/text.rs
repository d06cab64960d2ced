//! Arrow's types as the text of cells.

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow_array::builder::LargeBinaryBuilder;
use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, LargeBinaryArray};
use arrow_cast::{CastOptions, cast_with_options};
use arrow_schema::DataType::{self, *};
use arrow_schema::TimeUnit;
use uuid::Uuid;

use super::nested::json_text;
use crate::import::Options;
use crate::import::source::header::Column;
use crate::import::source::json;
use crate::import::source::rows::utf8;

pub struct Texts {
    pub column: Column,
    /// Ends before the first cell that is wrong.
    cells: LargeBinaryArray,
    fault: Option<anyhow::Error>,
}

impl Texts {
    pub fn new(column: Column, array: &ArrayRef, is_uuid: bool, options: &Options) -> Result<Texts> {
        let described = || format!("the {} column has the type {}", column.name(), array.data_type());
        Texts::convert(column, array, is_uuid, options).with_context(described)
    }

    pub fn get(&self, index: usize) -> Result<&[u8]> {
        match &self.fault {
            Some(fault) if index >= self.cells.len() => Err(anyhow!("{}: {fault:#}", self.column.name())),
            _ => Ok(if self.cells.is_valid(index) { self.cells.value(index) } else { b"" }),
        }
    }

    pub fn is_valid(&self, index: usize) -> bool {
        index < self.cells.len() && self.cells.is_valid(index)
    }

    fn convert(column: Column, array: &ArrayRef, is_uuid: bool, options: &Options) -> Result<Texts> {
        let plain = |cells| Texts { column, cells, fault: None };
        let as_json = |cell: &[u8]| anyhow::Ok(json::cell(column, utf8(cell)?, options)?.into_owned());
        let (is_body, is_seconds) =
            (column == Column::Body, column == Column::Time && options.time_unit.is_some());
        Ok(match array.data_type() {
            Dictionary(_, values) => Texts::convert(column, &cast(array, values)?, is_uuid, options)?,
            Date32 | Date64 if is_seconds => Texts::convert(
                column,
                &cast(array, &Timestamp(TimeUnit::Millisecond, None))?,
                false,
                options,
            )?,
            Timestamp(unit, _) | Duration(unit) | Time32(unit) | Time64(unit) if is_seconds => {
                let places = match unit {
                    TimeUnit::Second => 0,
                    TimeUnit::Millisecond => 3,
                    TimeUnit::Microsecond => 6,
                    TimeUnit::Nanosecond => 9,
                };
                plain(text(&cast(array, &Int64)?)?).map(|ticks| Ok(format!("{}e-{places}", utf8(ticks)?)))
            }
            Timestamp(..) | Duration(_) | Date32 | Date64 | Time32(_) | Time64(_)
                if column == Column::Time =>
            {
                plain(text(&cast(array, &Int64)?)?)
            }
            Timestamp(..) | Duration(_) => bail!("it would lose its unit; cast it to text or to a number"),
            FixedSizeBinary(_) if is_uuid => {
                plain(text(array)?).map(|bytes| Ok(Uuid::from_slice(bytes)?.to_string()))
            }
            Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..) if !is_body => {
                plain(text(array)?).map(|cell| {
                    let cell = utf8(cell)?;
                    Ok(cell.trim_end_matches('0').strip_suffix('.').unwrap_or(cell).into())
                })
            }
            narrow @ (Float16 | Float32) if !is_body => plain(text(array)?).map(|cell| {
                // From here on, the type cannot tell neighbouring integers apart.
                let (bits, exact) = if *narrow == Float16 { (16, 1 << 11) } else { (32, 1 << 24) };
                let number: f32 = utf8(cell)?.parse()?;
                ensure!(
                    number.is_nan() || number.abs() < exact as f32,
                    "{number} may have lost digits as a {bits}-bit float"
                );
                as_json(cell)
            }),
            Float64 if !is_body => plain(text(array)?).map(as_json),
            // A list of parents, whose JSON has them without hyphens.
            nested if nested.is_nested() && is_uuid && !is_body => plain(json_text(array)?).map(|list| {
                let first = as_json(list)?;
                Ok(if first.is_empty() { first } else { Uuid::parse_str(&first)?.to_string() })
            }),
            nested if nested.is_nested() => plain(json_text(array)?).map(as_json),
            _ => plain(text(array)?),
        })
    }

    fn map(self, change: impl Fn(&[u8]) -> Result<String>) -> Texts {
        let mut cells = LargeBinaryBuilder::with_capacity(self.cells.len(), self.cells.value_data().len());
        let add = |cell: Option<&[u8]>| cell.map(&change).transpose().map(|cell| cells.append_option(cell));
        let fault = self.cells.iter().try_for_each(add).err();
        Texts { cells: cells.finish(), fault, ..self }
    }
}

/// Fails where the plain cast would give a null.
fn cast(array: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(array, to, &CastOptions { safe: false, ..CastOptions::default() })?)
}

fn text(array: &ArrayRef) -> Result<LargeBinaryArray> {
    let is_bytes = array.data_type().is_binary() || array.data_type().is_string();
    let array = if is_bytes { array } else { &cast(array, &LargeUtf8)? };
    Ok(cast(array, &LargeBinary)?.as_binary().clone())
}
