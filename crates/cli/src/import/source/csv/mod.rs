//! CSV and its relatives. The header's known names tell the delimiter, and where the table begins.

mod escapes;
mod ids;
mod lines;
mod nulls;
mod padding;
mod quoting;
mod titles;

use std::cmp::Reverse;
use std::io::{self, BufRead, Read};

use anyhow::{Context, Result, bail, ensure};
use csv::ByteRecord;

use self::escapes::Escapes;
use self::ids::{Ids, Keys};
use self::lines::Lines;
use self::nulls::NullWords;
use self::padding::Padding;
use self::quoting::Dialect;
pub use self::quoting::{ESCAPES, unescape};
use super::apostrophes::Writer;
use super::header::{Column, Header, Links, RowNumbers};
use super::rows::{Cells, Rows, utf8};
use super::{ROW_BYTES, unreadable};
use crate::import::Options;
use crate::import::guesses::Guess;
use crate::import::options::Roots;
use crate::import::spelling::whole_float;

const DELIMITERS: [u8; 4] = *b",;\t|";

pub struct Table {
    /// Where the header begins.
    offset: usize,
    dialect: Dialect,
    names: Vec<String>,
    header: Header,
    padding: Option<Padding>,
    escapes: Escapes,
    null_words: NullWords,
    ids: Ids,
    keys: Keys,
    row_numbers: RowNumbers,
    headers_seen: u64,
    /// It has an export's quoted header above depths without quotes. Programs that rewrite it quote both or neither.
    is_as_exported: bool,
}

pub fn read(mut table: Table, mut text: Box<dyn BufRead>, rows: &mut Rows<'_>) -> Result<()> {
    let mut above = vec![0; table.offset];
    text.read_exact(&mut above)?;
    titles::check(&above, &table, rows.options)?;
    let mut reader = table.dialect.parser().from_reader(Lines::after(&above, text));
    let mut record = ByteRecord::new();
    while reader.read_byte_record(&mut record).map_err(|error| unreadable(io_error(error)))? {
        let lines = reader.get_mut();
        let line = lines.row_line;
        let mut emit = || {
            ensure!(
                !lines.ended,
                "a quote is never closed, or the row has over {ROW_BYTES} bytes; {}",
                quoting::ADVICE
            );
            table.emit(&mut record, lines, rows)
        };
        emit().with_context(|| format!("line {line}"))?;
        lines.row.clear();
    }
    table.escapes.check(table.dialect, table.is_as_exported)?;
    table.keys.check()?;
    table.ids.check(table.dialect.quotes_header || table.header.links == Links::Order)
}

impl Table {
    /// Takes the first line that is a header. Only [`titles`] may stand above it.
    pub fn find(head: &[u8], options: &Options) -> Result<Table> {
        let (mut offset, mut refusals) = (0, Vec::new());
        for line in head.split_inclusive(|byte| b"\r\n".contains(byte)).take(200) {
            for delimiter in DELIMITERS {
                let dialect =
                    Dialect { delimiter, quoting: options.quoting, quotes_header: line.contains(&b'"') };
                let Some(Ok(record)) = dialect.parser().from_reader(line).into_records().next() else {
                    continue;
                };
                let names = Vec::from_iter(&record);
                match Header::of_table(&names, options) {
                    Ok(mut header) => {
                        let is_as_ours = Header::is_as_our_csv(&names);
                        if is_as_ours && header.links != Links::Keys {
                            header.writer = Writer::OurCsv;
                        } else if is_as_ours || line.trim_ascii().starts_with(b"\"") {
                            // A quote is how `rootline sql` marks an answer to which it has added an apostrophe.
                            header.writer = Writer::Unknown;
                        }
                        let is_as_exported = header.links != Links::Keys && line.starts_with(b"\"depth\",");
                        let padding = Padding::of(&names, &header);
                        let names = record.iter().map(String::from).collect();
                        return Ok(Table {
                            offset,
                            dialect,
                            names,
                            header,
                            padding,
                            escapes: Escapes::default(),
                            null_words: NullWords::default(),
                            ids: Ids::default(),
                            keys: Keys::default(),
                            row_numbers: RowNumbers::default(),
                            headers_seen: 0,
                            is_as_exported,
                        });
                    }
                    Err(error) => refusals.push(((Header::known(&names, options), names.len()), error)),
                }
            }
            offset += line.len();
        }
        let nearest = refusals.into_iter().min_by_key(|(likeness, _)| Reverse(*likeness));
        Err(nearest.filter(|(likeness, _)| *likeness > (0, 1)).map(|(_, error)| error).context(
            "it has no header line with key, parent_key, kind, time and body, and is not JSON Lines or Parquet, \
             plain or in gzip or zstd",
        )?)
    }

    fn emit(&mut self, record: &mut ByteRecord, lines: &Lines, rows: &mut Rows<'_>) -> Result<()> {
        let (written, line) = (&lines.row, lines.row_line);
        // The header itself, which comes again where files were joined.
        let is_name = |(cell, name): (&[u8], &String)| {
            cell.strip_prefix("\u{feff}".as_bytes()).unwrap_or(cell) == name.as_bytes()
        };
        let is_header = record.len() == self.names.len() && record.iter().zip(&self.names).all(is_name);
        if is_header {
            (self.headers_seen, self.row_numbers) = (self.headers_seen + 1, RowNumbers::default());
        }
        if is_header || record.as_slice().trim_ascii().is_empty() {
            return Ok(());
        }
        utf8(record.as_slice())?;
        let quoted = self.dialect.unquote(record, written, self.padding)?;
        self.is_as_exported &= quoted.first() != Some(&0);
        let may_be_ours = self.header.links != Links::Keys && self.dialect.delimiter == b',';
        self.escapes.note(record, &quoted, line, |index| {
            may_be_ours
                && matches!(
                    self.header.columns.get(index),
                    Some(Some(Column::Key | Column::Kind | Column::Body))
                )
        });
        self.check_length(record)?;
        if lines.stops_in_row() {
            self.check_last_row(record, &quoted, line, rows.options)?;
        }
        // Otherwise such a row is refused for its parent.
        if rows.options.roots == Some(Roots::Unlisted) {
            let names = record.iter().map(utf8).collect::<Result<Vec<_>>>()?;
            let is_header =
                Header::known(&names, rows.options) > 1 && Header::of_table(&names, rows.options).is_ok();
            ensure!(!is_header, "this header differs from the first; give all parts the same columns");
        }
        for &index in &self.header.row_numbers {
            self.row_numbers.check(
                &self.names[index],
                utf8(record.get(index).unwrap_or_default())?,
                rows.options,
            )?;
        }
        let (mut cells, links) = (Cells::default(), self.header.links);
        cells.part = self.headers_seen;
        for (index, (column, cell)) in self.header.columns.iter().zip(&*record).enumerate() {
            let Some(column) = *column else { continue };
            let mut cell = utf8(cell)?;
            let is_name = column == if links == Links::Keys { Column::Key } else { Column::Id };
            let is_quoted = || quoted.contains(&index);
            if rows.options.null.as_deref() == Some(cell) {
                if !cell.is_empty() && self.dialect.quotes_header {
                    self.null_words.note_named(cell, is_quoted())?;
                }
                cell = "";
            } else if is_name {
                // Rounding may have given several nodes this name.
                if cell.contains(['.', '+']) {
                    whole_float(&cell.trim().replace(',', "."), rows.options)?;
                }
                if column == Column::Id {
                    self.ids.note(cell.trim());
                } else {
                    ensure!(
                        rows.options.null.is_some() || !self.dialect.may_mean_null(cell, is_quoted()),
                        "{cell} may stand for a missing key, and every row names its node; add --null '' if it is text"
                    );
                    self.keys.note(cell.trim());
                }
            } else if rows.options.null.is_none() {
                // An export leaves such text bare itself.
                let may_mean_null = || links == Links::Keys && self.dialect.may_mean_null(cell, is_quoted());
                self.null_words.note(column, cell, line, may_mean_null)?;
            }
            cells.set(column, cell.as_bytes());
        }
        // An export writes an empty key as "". A program that quotes all text writes a missing one so, and also quotes
        // the cells that an export leaves bare.
        let place = |column| self.header.columns.iter().position(|&other| other == Some(column));
        if let Some((key, bare)) = place(Column::Key).zip(place(Column::Birth).or(place(Column::BodyBase64)))
        {
            cells.has_key = quoted.contains(&key) && record[key].is_empty() && !quoted.contains(&bare);
        }
        rows.emit(cells, &self.header, line)
    }

    /// For a row without a line end. Only a closing quote or a birth shows that its last cell is whole.
    fn check_last_row(
        &self,
        record: &ByteRecord,
        quoted: &[usize],
        line: u64,
        options: &Options,
    ) -> Result<()> {
        let (columns, last) = (&self.header.columns, record.len() - 1);
        let is_whole = last + 1 >= columns.len()
            && (quoted.contains(&last) || columns.last() == Some(&Some(Column::Birth)));
        // Rootline ends every line.
        let is_ours = self.header.writer == Writer::OurCsv || columns.contains(&Some(Column::Birth));
        ensure!(
            !self.may_be_cut(record) && (is_whole || !is_ours),
            "the file ends inside this row, so it may be cut short; if the row is whole, add a line end"
        );
        if !is_whole {
            options.guesses.note(Guess::LastRowIsWhole, || {
                format!("line {line} is the last and has no line end, so it may be cut short; it was read as it is")
            });
        }
        Ok(())
    }

    fn may_be_cut(&self, record: &ByteRecord) -> bool {
        let columns = &self.header.columns;
        let cell = |column| record.get(columns.iter().position(|&other| other == Some(column))?);
        let has = |column| cell(column).is_some_and(|cell| !cell.is_empty());
        let is_short = self.names.iter().skip(record.len()).any(|name| !name.trim().is_empty());
        (is_short && [Column::Kind, Column::Time, Column::Body].into_iter().any(has))
            || match columns.last() {
                Some(Some(Column::Parent)) => !has(Column::Parent) && cell(Column::Depth) != Some(b"0"),
                Some(Some(Column::Birth)) => !has(Column::Birth),
                Some(Some(Column::BodyBase64)) => {
                    self.header.links != Links::Keys && has(Column::Kind) && !has(Column::Body)
                }
                _ => false,
            }
    }

    fn check_length(&self, record: &ByteRecord) -> Result<()> {
        let columns = &self.header.columns;
        let is_unnamed = |index: usize| self.names.get(index).is_none_or(|name| name.trim().is_empty());
        // The first column may hold row numbers.
        let is_long = record
            .iter()
            .enumerate()
            .skip(1)
            .any(|(index, cell)| is_unnamed(index) && !cell.trim_ascii().is_empty());
        // A node without events may stop after its parent; anything else that is short was cut.
        let missing = columns.get(record.len()..).unwrap_or_default();
        let lacks = |column| missing.contains(&Some(column));
        let has_kind =
            columns.iter().zip(record).any(|(c, cell)| *c == Some(Column::Kind) && !cell.is_empty());
        let lacks_link = [Column::Key, Column::ParentKey, Column::Parent].into_iter().any(lacks);
        if is_long || lacks_link || (has_kind && lacks(Column::Body)) {
            bail!(
                "the row has {} cells and the header names {}; put quotes around a cell that holds {:?} or a line end",
                record.len(),
                (0..columns.len()).filter(|&index| index == 0 || !is_unnamed(index)).count(),
                char::from(self.dialect.delimiter)
            );
        }
        Ok(())
    }
}

fn io_error(error: csv::Error) -> io::Error {
    match error.into_kind() {
        csv::ErrorKind::Io(error) => error,
        other => io::Error::other(format!("{other:?}")),
    }
}
