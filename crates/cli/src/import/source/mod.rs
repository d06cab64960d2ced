//! Reads an edge list, whatever its format, as rows. The format is told from the bytes, not the name.

mod apostrophes;
mod compression;
mod csv;
mod header;
mod json;
mod parquet;
mod rows;
mod utf16;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;

pub use self::csv::{ESCAPES, unescape};
pub use header::Naming;
pub use rows::{Row, Rows, SortedRows};

use crate::output::NodeFormat;

/// Room for the largest body with every byte escaped. It keeps a file without line ends out of memory.
const ROW_BYTES: usize = 32 << 20;
/// How much of a file is looked at to find its format and its header.
const HEAD_BYTES: u64 = 64 << 10;

const PARQUET: &[u8] = b"PAR1";

type Input = Box<dyn Read>;

/// `-` is standard input. Returns what [`Row::place`] counts: `line`, `row`, `node` or `object`.
pub fn read(path: &Path, progress: &ProgressBar, rows: &mut Rows<'_>) -> Result<&'static str> {
    if path == Path::new("-") {
        return read_stream(path, Box::new(io::stdin()), progress, rows);
    }
    let file = File::open(path).context("cannot open it")?;
    let metadata = file.metadata()?;
    progress.set_length(metadata.len());
    let (head, input) = peek(Box::new(progress.wrap_read(file.try_clone()?)))?;
    if head.starts_with(PARQUET) && metadata.is_file() {
        return parquet::read(file, progress, rows).map(|()| "row");
    }
    read_stream(path, input, progress, rows)
}

fn read_stream(
    path: &Path,
    input: Input,
    progress: &ProgressBar,
    rows: &mut Rows<'_>,
) -> Result<&'static str> {
    let (head, mut input) = peek(compression::decompressed(input)?)?;
    if head.starts_with(PARQUET) {
        let mut file = tempfile::tempfile()?;
        io::copy(&mut input, &mut file)?;
        return parquet::read(file, progress, rows).map(|()| "row");
    }
    if head.starts_with(b"PK\x03\x04") {
        bail!("it is a ZIP archive or a workbook; unpack it, or save the sheet as CSV");
    }
    let (head, text) = peek(utf16::as_utf8(&head, input)?)?;
    let text: Box<dyn BufRead> = Box::new(BufReader::with_capacity(1 << 18, text));
    let mut marks = head.iter().filter(|byte| !byte.is_ascii_whitespace());
    match (marks.next(), marks.next()) {
        (None, _) if head.len() < HEAD_BYTES as usize && is_named_json_lines(path) => Ok("line"),
        (None, _) => bail!("it is empty, as when its writer has failed; only a file named .jsonl may be"),
        _ if head.starts_with(json::REPLY_START) => json::read_reply(text, rows).map(|()| "node"),
        (Some(b'{'), _) => json::read_lines(text, rows).map(|()| "line"),
        (Some(b'['), Some(b'{' | b']')) => json::read_array(text, rows).map(|()| "object"),
        _ => match csv::Table::find(&head, rows.options) {
            // JSON Lines under a line of something else, which its reader names.
            Err(_) if head.windows(3).any(|bytes| bytes == b"\n{\"") => {
                json::read_lines(text, rows).map(|()| "line")
            }
            table => csv::read(table?, text, rows).map(|()| "line"),
        },
    }
}

/// Only that format has no bytes at all for no rows.
fn is_named_json_lines(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    NodeFormat::of_name(name.trim_end_matches(".gz").trim_end_matches(".zst").as_ref())
        == Some(NodeFormat::Jsonl)
}

/// The first bytes, and a reader that still starts with them.
fn peek(mut input: Input) -> Result<(Vec<u8>, Input)> {
    let mut head = Vec::new();
    input.by_ref().take(HEAD_BYTES).read_to_end(&mut head).map_err(unreadable)?;
    Ok((head.clone(), Box::new(Cursor::new(head).chain(input))))
}

/// The first byte that is not skipped, which is left to read.
fn skip_while(input: &mut impl BufRead, is_skipped: impl Fn(u8) -> bool) -> io::Result<Option<u8>> {
    loop {
        match input.fill_buf()?.first() {
            Some(&byte) if is_skipped(byte) => input.consume(1),
            other => return Ok(other.copied()),
        }
    }
}

fn unreadable(error: io::Error) -> anyhow::Error {
    let cause = match error.raw_os_error() {
        Some(_) => "cannot read it",
        None if compression::has_long_window(&error) => {
            "it was compressed with --long; pipe it through `zstd -dc --long=31` into `rootline import TREE -`"
        }
        None => "it is damaged or cut short",
    };
    anyhow::Error::new(error).context(cause)
}
