//! Parquet. Every column is turned into [`text`], so that it means what it would in CSV.

mod footer;
mod index;
mod nested;
mod sections;
mod text;
mod types;

use std::fs::File;

use anyhow::{Context, Result, bail, ensure};
use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, LargeListArray, RecordBatch};
use arrow_cast::cast;
use arrow_schema::{DataType, Fields};
use indicatif::ProgressBar;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{LogicalType, Type};
use parquet::column::reader::get_typed_column_reader;
use parquet::data_type::{Int96, Int96Type};
use parquet::file::metadata::ParquetMetaData;
use parquet::file::reader::{FileReader, SerializedFileReader};

use self::sections::{Section, SharedFile};
use self::text::Texts;
use super::header::{Column, Header, Links, RowNumbers, is_asked_to_skip, would_be_lost};
use super::rows::{Cells, Rows};
use crate::import::Options;

const DAMAGED: &str = "it is damaged or cut short";
/// Few, because each row may hold megabytes.
const ROWS_AT_ONCE: u64 = 128;
const BYTES_AT_ONCE: u64 = 4 << 20;
/// A page is decompressed whole, and writers end one only after about this many values.
const PAGE_VALUES: u64 = 1024;
/// With larger pages, one thread reads the file.
const SMALL_PAGE_BYTES: u64 = 64 << 20;

pub fn read(file: File, progress: &ProgressBar, rows: &mut Rows<'_>) -> Result<()> {
    let footer = footer::read(&file)?;
    let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file.try_clone()?, footer.clone());
    let (schema, options) = (builder.parquet_schema(), rows.options);
    let header = Header::of_table(&names(builder.schema().fields()), options)?;
    index::check(builder.metadata().file_metadata(), &names(builder.schema().fields()), options)?;
    for &index in &header.row_numbers {
        let alone = ParquetRecordBatchReaderBuilder::new_with_metadata(file.try_clone()?, footer.clone());
        let (name, mut row_numbers) = (builder.schema().field(index).name(), RowNumbers::default());
        for batch in alone.with_projection(ProjectionMask::roots(schema, [index])).build().context(DAMAGED)? {
            let array = batch.context(DAMAGED)?.column(0).clone();
            ensure!(array.data_type().is_integer() || array.data_type().is_null(), would_be_lost(&[name]));
            let cells = cast(&array, &DataType::Utf8)?;
            cells
                .as_string::<i32>()
                .iter()
                .try_for_each(|cell| row_numbers.check(name, cell.unwrap_or_default(), options))?;
        }
    }
    let mut uuids = Vec::new();
    for (leaf, descriptor) in schema.columns().iter().enumerate() {
        let Some(column) = header.columns[schema.get_column_root_idx(leaf)] else { continue };
        // As in events.list.element.body.
        let of_event = descriptor.path().parts().get(3).filter(|_| column == Column::Events);
        if of_event.is_some_and(|field| is_asked_to_skip(field, &[], options)) {
            continue;
        }
        if descriptor.logical_type_ref() == Some(&LogicalType::Uuid) {
            ensure!(
                descriptor.path().parts().len() == 1 || column == Column::ParentKey,
                "the UUID in {} would be saved as its bytes; cast it to text",
                descriptor.path()
            );
            uuids.push(column);
        } else if descriptor.physical_type() == Type::INT96 {
            check_int96(file.try_clone()?, leaf)?;
        }
    }
    let known = (0..header.columns.len()).filter(|&index| header.columns[index].is_some());
    for index in known.clone() {
        let is_skipped = |name: &str| {
            header.columns[index] == Some(Column::Events) && is_asked_to_skip(name, &[], options)
        };
        types::check_stored(&schema.root_schema().get_fields()[index], &is_skipped)?;
        types::check_extensions(builder.schema().field(index), &is_skipped)?;
    }
    let projection = ProjectionMask::roots(schema, known);
    let all_rows = builder.metadata().file_metadata().num_rows().unsigned_abs();
    progress.set_length(all_rows);
    progress.set_position(0);
    let (row_bytes, page_bytes) = sizes(builder.metadata(), &projection);
    rows.memory.check(page_bytes.saturating_mul(3), "reading its pages")?;
    let rows_at_once = (BYTES_AT_ONCE / row_bytes.max(1)).clamp(1, ROWS_AT_ONCE) as usize;
    // A path's rows take their parents from their order.
    let is_whole = header.links == Links::Order || page_bytes > SMALL_PAGE_BYTES;
    let sections = sections::cut(builder.metadata(), if is_whole { 1 } else { rows.memory.threads().0 });
    // Without lists of events, a node's rows may go on in the next section, and so must their numbers.
    let has_lists = header.columns.contains(&Some(Column::Events));
    if has_lists && header.links != Links::Keys {
        rows.memory.check_nodes(all_rows, true)?;
    }
    let numbered = |(index, section): (u64, Section)| {
        (if has_lists { index << 56 } else { section.rows_before }, section)
    };
    let file = SharedFile::from(file);
    rows.read_sections(&Vec::from_iter((0..).zip(sections).map(numbered)), |section, rows| {
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file.clone(), footer.clone());
        let builder = builder.with_row_groups(section.groups.clone()).with_projection(projection.clone());
        let mut row = section.rows_before;
        for batch in builder.with_batch_size(rows_at_once).build().context(DAMAGED)? {
            let batch = batch.context(DAMAGED)?;
            emit_batch(&batch, &header, &uuids, &mut row, rows)?;
            progress.inc(batch.num_rows() as u64);
        }
        let (found, said) = (row - section.rows_before, section.rows);
        ensure!(found == said, "{DAMAGED}: it has {found} rows where it says that it has {said}");
        Ok(())
    })
}

/// `row` is the number of the last one.
fn emit_batch(
    batch: &RecordBatch,
    header: &Header,
    uuids: &[Column],
    row: &mut u64,
    rows: &mut Rows<'_>,
) -> Result<()> {
    let options = rows.options;
    let (mut own, mut events, mut has_parent_list) = (Vec::new(), None, false);
    for (&column, array) in header.columns.iter().flatten().zip(batch.columns()) {
        has_parent_list |= column == Column::ParentKey && array.data_type().is_nested();
        match column {
            Column::Events => events = Events::new(array, options).context("events")?,
            _ => own.push(Texts::new(column, array, uuids.contains(&column), options)?),
        }
    }
    for index in 0..batch.num_rows() {
        *row += 1;
        let mut emit = || {
            let mut node = with(Cells::default(), &own, index)?;
            node.has_parent_list = has_parent_list;
            node.part = if header.columns.contains(&Some(Column::Events)) { *row } else { 0 };
            let Some(Events { list, header: of_event, fields }) =
                events.as_ref().filter(|events| events.has_any(index))
            else {
                return rows.emit(node, header, *row);
            };
            let mut events = list.value_offsets()[index] as usize..list.value_offsets()[index + 1] as usize;
            events.try_for_each(|event| {
                rows.emit(with(node.for_event(of_event)?, fields, event)?, header, *row)
            })
        };
        emit().with_context(|| format!("row {row}"))?;
    }
    Ok(())
}

/// Estimates of the largest row, and of the largest pages that are open together.
fn sizes(file: &ParquetMetaData, projection: &ProjectionMask) -> (u64, u64) {
    file.row_groups().iter().fold((0, 0), |(row_bytes, page_bytes), group| {
        let read = group.columns().iter().enumerate().filter(|(leaf, _)| projection.leaf_included(*leaf));
        let (stored, plain) = read.fold((0u64, 0u64), |(stored, plain), (_, column)| {
            let bytes = column.uncompressed_size();
            let unencoded = column.unencoded_byte_array_data_bytes().unwrap_or(bytes);
            (stored.saturating_add(bytes.unsigned_abs()), plain.saturating_add(unencoded.unsigned_abs()))
        });
        let rows = group.num_rows().unsigned_abs().max(1);
        (row_bytes.max(plain / rows), page_bytes.max(stored / rows * rows.min(PAGE_VALUES)))
    })
}

fn names(fields: &Fields) -> Vec<&str> {
    fields.iter().map(|field| field.name().as_str()).collect()
}

fn with<'a>(mut cells: Cells<'a>, columns: &'a [Texts], index: usize) -> Result<Cells<'a>> {
    for texts in columns {
        cells.set(texts.column, texts.get(index)?);
        cells.has_key |= texts.column == Column::Key && texts.is_valid(index);
    }
    Ok(cells)
}

/// A column of lists of events.
struct Events {
    list: LargeListArray,
    header: Header,
    fields: Vec<Texts>,
}

impl Events {
    /// `None` if it has no event. Programs then guess its type, each in its own way.
    fn new(array: &ArrayRef, options: &Options) -> Result<Option<Events>> {
        if array.logical_null_count() == array.len() {
            return Ok(None);
        }
        let (DataType::List(item) | DataType::LargeList(item)) = array.data_type() else {
            bail!("it must be a list of structs");
        };
        let list: LargeListArray = cast(array, &DataType::LargeList(item.clone()))?.as_list().clone();
        if list.values().is_empty() {
            return Ok(None);
        }
        let structs = list.values().as_struct_opt().context("it must be a list of structs")?;
        let header = Header::of_event(&names(structs.fields()), options)?;
        let known = header.columns.iter().zip(structs.columns());
        let fields = known.filter_map(|(column, array)| Some(Texts::new((*column)?, array, false, options)));
        Ok(Some(Events { fields: fields.collect::<Result<_>>()?, list, header }))
    }

    fn has_any(&self, row: usize) -> bool {
        self.list.is_valid(row) && self.list.value_length(row) > 0
    }
}

/// Arrow reads Spark's INT96 timestamps as nanoseconds, and lets those that do not fit wrap around.
fn check_int96(file: File, leaf: usize) -> Result<()> {
    let (reader, mut row) = (SerializedFileReader::new(file).context(DAMAGED)?, 0u64);
    let (mut definitions, mut repetitions, mut times) = (Vec::new(), Vec::new(), Vec::<Int96>::new());
    for group in 0..reader.num_row_groups() {
        let column = reader.get_row_group(group).and_then(|group| group.get_column_reader(leaf));
        let mut column = get_typed_column_reader::<Int96Type>(column.context(DAMAGED)?);
        while column
            .read_records(1, Some(&mut definitions), Some(&mut repetitions), &mut times)
            .context(DAMAGED)?
            .0
            > 0
        {
            row += 1;
            ensure!(
                times.drain(..).all(|time| time.to_nanos().div_euclid(1_000_000_000) == time.to_seconds()),
                "row {row}: an INT96 time lies outside the years 1678 to 2261, and is past 64 bits in nanoseconds; \
                 write the column as TIMESTAMP_MICROS"
            );
            definitions.clear();
            repetitions.clear();
        }
    }
    Ok(())
}
