//! Refuses the types that `import` does not know. Arrow would read one as its inner numbers or bytes.

use anyhow::{Result, bail};
use arrow_schema::{DataType, Field};
use parquet::basic::{ConvertedType, LogicalType};
use parquet::schema::types::Type;

const KNOWN_EXTENSIONS: [&str; 2] = ["arrow.json", "arrow.uuid"];

/// Checks Parquet's own types, in the field and inside it.
pub fn check_stored(field: &Type, is_skipped: &dyn Fn(&str) -> bool) -> Result<()> {
    use LogicalType::*;
    let info = field.get_basic_info();
    match info.logical_type_ref() {
        None if matches!(info.converted_type(), ConvertedType::INTERVAL | ConvertedType::BSON) => {
            return refuse(field.name(), &info.converted_type().to_string());
        }
        // `Unknown` is the type of a column of nulls.
        None | Some(Unknown | String | Enum | Json | Uuid | Map | List) => {}
        Some(Integer(_) | Decimal(_) | Float16 | Date | Time(_) | Timestamp(_)) => {}
        Some(other) => {
            let name = format!("{other:?}").to_uppercase();
            return refuse(field.name(), name.split(['(', ' ']).next().unwrap_or_default());
        }
    }
    let inner = if field.is_group() { field.get_fields() } else { &[] };
    inner
        .iter()
        .filter(|inner| !is_skipped(inner.name()))
        .try_for_each(|inner| check_stored(inner, is_skipped))
}

/// Checks the types that a writer has added through Arrow, such as pandas' periods and intervals.
pub fn check_extensions(field: &Field, is_skipped: &dyn Fn(&str) -> bool) -> Result<()> {
    if let Some(name) = field.extension_type_name().filter(|name| !KNOWN_EXTENSIONS.contains(name)) {
        return refuse(field.name(), name);
    }
    let inner = match field.data_type() {
        DataType::Struct(fields) => fields,
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::ListView(item)
        | DataType::LargeListView(item)
        | DataType::FixedSizeList(item, _)
        | DataType::Map(item, _) => std::slice::from_ref(item),
        _ => &[],
    };
    inner
        .iter()
        .filter(|inner| !is_skipped(inner.name()))
        .try_for_each(|inner| check_extensions(inner, is_skipped))
}

fn refuse(field: &str, type_name: &str) -> Result<()> {
    bail!(
        "{field:?} has the type {type_name}, which import does not know; cast it to text, JSON, a number or a timestamp"
    )
}
