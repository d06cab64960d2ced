//! Cuts a path reply, as it arrives, into pieces that are the same bytes in every reply that shares them.
//! The pieces cover all the rows' bytes, so a cut in a wrong place can only fail a reply, never pass one.

use std::sync::LazyLock;

use anyhow::{Result, ensure};
use bytes::{Buf, Bytes};
use memchr::memmem::Finder;
use rootline_protocol::{Format, reply};

/// JSON is cut before each depth that is a multiple of this.
const JSON_PIECE_ROWS: u32 = 2048;
/// Cannot occur inside a string, where a quote is escaped.
const ROW_START: &[u8] = br#",{"depth":"#;
static ROW_FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new(ROW_START));

/// Hands on each piece as slices of the chunks that it came in, so nothing is copied.
pub struct Cutter {
    pub format: Format,
    /// What has not come yet of the reply's opening.
    opening: Bytes,
    piece: Vec<Bytes>,
    /// The bytes that an Arrow message lacks, once its header has come.
    missing: Option<usize>,
}

impl Cutter {
    pub fn new(format: Format) -> Self {
        Cutter { format, opening: reply::opening(format), piece: Vec::new(), missing: None }
    }

    pub fn push(&mut self, mut chunk: Bytes, mut emit: impl FnMut(&[Bytes])) -> Result<()> {
        // A release without the compact format sends Arrow, whose opening parts from it within a few bytes.
        let matched = reply::opening(self.format).len() - self.opening.len();
        let is_start = |opening: &[u8]| opening.starts_with(&chunk) || chunk.starts_with(opening);
        if self.format == Format::Compact && !is_start(&self.opening) {
            let arrow = reply::opening(Format::Arrow);
            ensure!(
                arrow.starts_with(&reply::opening(self.format)[..matched]),
                "the reply has a wrong opening"
            );
            (self.format, self.opening) = (Format::Arrow, arrow.slice(matched..));
        }
        let length = self.opening.len().min(chunk.len());
        ensure!(self.opening.split_to(length) == chunk.split_to(length), "the reply has a wrong opening");
        while let Some(end) = self.end_of_piece(&mut chunk)? {
            self.piece.push(chunk.split_to(end));
            emit(&self.piece);
            self.piece.clear();
            chunk.advance(reply::separator(self.format).len());
        }
        self.piece.extend((!chunk.is_empty()).then_some(chunk));
        Ok(())
    }

    pub fn finish(self, mut emit: impl FnMut(&[Bytes])) -> Result<()> {
        let (mut rest, closing) = (self.piece.concat(), reply::closing(self.format));
        ensure!(rest.ends_with(&closing), "the reply has a wrong closing");
        rest.truncate(rest.len() - closing.len());
        if self.format == Format::Json || !rest.is_empty() {
            emit(&[rest.into()]);
        }
        Ok(())
    }

    fn end_of_piece(&mut self, chunk: &mut Bytes) -> Result<Option<usize>> {
        if self.format == Format::Json {
            // A cut that straddles two chunks is missed, which only makes one piece of two.
            let first = row_from(chunk, 0).map(|(_, depth)| depth.next_multiple_of(JSON_PIECE_ROWS));
            return Ok(first.and_then(|depth| find_row(chunk, depth)));
        }
        if self.missing.is_none() {
            if !self.piece.is_empty() {
                *chunk = [&*std::mem::take(&mut self.piece).concat(), chunk].concat().into();
            }
            let closing = reply::closing(self.format);
            if *chunk != closing {
                self.missing = reply::arrow_message_length(chunk)?;
                ensure!(self.missing != Some(closing.len()), "bytes follow the reply's closing");
            }
        }
        let end = self.missing.take_if(|missing| *missing <= chunk.len());
        self.missing = self.missing.map(|missing| missing - chunk.len());
        Ok(end)
    }
}

/// The comma before the first row from `position` on, and that row's depth.
fn row_from(rows: &[u8], position: usize) -> Option<(usize, u32)> {
    let comma = position + ROW_FINDER.find(&rows[position..])?;
    let digits = rows[comma + ROW_START.len()..].iter().take_while(|byte| byte.is_ascii_digit());
    let ends = comma + ROW_START.len() + digits.clone().count() < rows.len();
    ends.then(|| (comma, digits.take(9).fold(0, |number, digit| number * 10 + u32::from(digit - b'0'))))
}

/// The comma before the row of this depth. Depths rise, so bisection finds it without reading the rows.
fn find_row(rows: &[u8], depth: u32) -> Option<usize> {
    let (mut low, mut high) = (0, rows.len());
    while low < high {
        let middle = low.midpoint(high);
        match row_from(rows, middle) {
            Some((comma, found)) if found == depth => return Some(comma),
            Some((comma, found)) if found < depth => low = comma + 1,
            _ => high = middle,
        }
    }
    None
}
