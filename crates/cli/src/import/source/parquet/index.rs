//! pandas writes an index of evenly spaced numbers only into the file's metadata, even if it was a column.

use anyhow::{Result, ensure};
use parquet::file::metadata::FileMetaData;
use serde_json::Value;

use crate::import::Options;
use crate::import::source::header::is_asked_to_skip;
use crate::import::source::json::without_nan;

/// Refuses such an index, unless it holds row numbers, is a column too, or is to be left out.
pub fn check(file: &FileMetaData, columns: &[&str], options: &Options) -> Result<()> {
    let entry = file.key_value_metadata().into_iter().flatten().find(|entry| entry.key == "pandas");
    let text = entry.and_then(|entry| entry.value.as_deref()).unwrap_or_default();
    let pandas: Value = serde_json::from_str(&without_nan(text)).unwrap_or_default();
    let indexes = pandas["index_columns"].as_array().into_iter().flatten();
    for index in indexes.filter(|index| index["kind"] == "range") {
        let name = index["name"].as_str().unwrap_or_default();
        let is_row_number =
            name.is_empty() && (index["start"] == 0 || index["start"] == 1) && index["step"] == 1;
        ensure!(
            is_row_number || columns.contains(&name) || is_asked_to_skip(name, columns, options),
            "the data frame's index {name:?} is only in the file's metadata, and would be lost; write the file with \
             index=True, or leave it out with --columns skip={name:?}"
        );
    }
    Ok(())
}
