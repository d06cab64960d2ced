//! Hands the parser one line at a time. That shows which line a row ends on, how the row was written, and whether
//! the parser was still inside it when the text ended: by itself it takes an open quote to run to the end of the file.

use std::io::{self, BufRead, Chain, Read};

use crate::import::source::ROW_BYTES;

pub struct Lines {
    /// With a line end added.
    text: Chain<Box<dyn BufRead>, &'static [u8]>,
    /// The line of `last`, the latest byte handed out.
    line: u64,
    last: u8,
    /// The row so far, with its line end. Whoever has read a row clears it.
    pub row: Vec<u8>,
    /// The line that `row` begins on.
    pub row_line: u64,
    pub ended: bool,
}

impl Lines {
    pub fn after(above: &[u8], text: Box<dyn BufRead>) -> Lines {
        let ends = memchr::memchr2_iter(b'\r', b'\n', above);
        let line = ends.filter(|&at| above[at] == b'\r' || !above[..at].ends_with(b"\r")).count() as u64;
        let text = text.chain(&b"\n"[..]);
        Lines { text, line, last: b'\n', row: Vec::new(), row_line: 0, ended: false }
    }

    /// The row is the last, and has no line end of its own.
    pub fn stops_in_row(&self) -> bool {
        self.text.get_ref().1.is_empty()
    }
}

impl Read for Lines {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let text = self.text.fill_buf()?;
        if text.is_empty() || self.row.len() > ROW_BYTES {
            self.ended = true;
            return Ok(0);
        }
        let text = &text[..text.len().min(buffer.len())];
        let length = memchr::memchr2(b'\r', b'\n', text).map_or(text.len(), |at| at + 1);
        buffer[..length].copy_from_slice(&text[..length]);
        self.line += u64::from(self.last == b'\n' || (self.last == b'\r' && text[0] != b'\n'));
        self.last = text[length - 1];
        if self.row.is_empty() {
            self.row_line = self.line;
        }
        // Blank lines between rows belong to none.
        if !self.row.is_empty() || !b"\r\n".contains(&text[0]) {
            self.row.extend_from_slice(&text[..length]);
        }
        self.text.consume(length);
        Ok(length)
    }
}
