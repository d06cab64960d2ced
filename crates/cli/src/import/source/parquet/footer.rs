//! A file's footer, and the checks that it describes all of the file.

use std::fs::File;
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::file::metadata::{FileMetaData, ParquetMetaData, ParquetMetaDataReader};

use super::DAMAGED;
use crate::import::source::PARQUET;

pub fn read(file: &File) -> Result<ArrowReaderMetadata> {
    let footer = ParquetMetaDataReader::new().parse_and_finish(file).context(DAMAGED)?;
    check_is_one_file(file, &footer)?;
    // The reader believes the footer's total, which some writers leave at 0.
    let (own, groups) = (footer.file_metadata(), footer.row_groups());
    let counted = FileMetaData::new(
        own.version(),
        groups.iter().fold(0, |rows, group| group.num_rows().saturating_add(rows)),
        own.created_by().map(String::from),
        own.key_value_metadata().cloned(),
        own.schema_descr_ptr(),
        own.column_orders().cloned(),
    );
    let footer = Arc::new(ParquetMetaData::new(counted, groups.into()));
    ArrowReaderMetadata::try_new(footer, ArrowReaderOptions::new()).context(DAMAGED)
}

/// Of joined files, the last one's footer counts from the first one's start, and so leaves as many bytes undescribed as
/// come before the last one. The seam lies within that many bytes of the start, and often in those bytes too.
fn check_is_one_file(file: &File, footer: &ParquetMetaData) -> Result<()> {
    let columns = footer.row_groups().iter().flat_map(|group| group.columns());
    let pieces = columns.flat_map(|column| {
        [
            (column.dictionary_page_offset().or(Some(column.data_page_offset())), column.compressed_size()),
            (column.column_index_offset(), column.column_index_length().unwrap_or(0).into()),
            (column.offset_index_offset(), column.offset_index_length().unwrap_or(0).into()),
            (column.bloom_filter_offset(), column.bloom_filter_length().unwrap_or(0).into()),
        ]
    });
    let ends = pieces.filter_map(|(start, length)| Some(start?.saturating_add(length)));
    let described = ends.fold(PARQUET.len() as i64, i64::max).unsigned_abs();
    let (tail, mut footer_bytes) = (file.metadata()?.len() - 8, [0; 4]);
    file.read_exact_at(&mut footer_bytes, tail)?;
    let rest = (tail - u64::from(u32::from_le_bytes(footer_bytes))).saturating_sub(described);
    let seam = [PARQUET, PARQUET].concat();
    ensure!(
        !holds(file, described, rest, PARQUET)? && !holds(file, PARQUET.len() as u64, rest, &seam)?,
        "it is several Parquet files in a row; merge them with a program that reads Parquet"
    );
    Ok(())
}

fn holds(mut file: &File, start: u64, bytes: u64, mark: &[u8]) -> Result<bool> {
    file.seek(SeekFrom::Start(start)).context(DAMAGED)?;
    let mut last = vec![0; mark.len()];
    for byte in BufReader::new(file.take(bytes)).bytes() {
        last.rotate_left(1);
        last[mark.len() - 1] = byte?;
        if last == mark {
            return Ok(true);
        }
    }
    Ok(false)
}
