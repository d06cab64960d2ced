//! Puts a node with each field at the top of an export in JSON Lines.
//!
//! DuckDB and Polars take the fields and their types from the first lines, and drop or null what comes later, even if
//! those lines have it as a null. An export is in no order, so a few nodes are kept back and then change places with its first.
//! A pipe cannot be changed, so it gets those of an earlier pass first.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
use std::os::unix::fs::FileExt;

use rootline_protocol::Rows;

use super::Shape;

#[derive(Default)]
pub struct Samples {
    rows: Rows,
    /// A bit for each field that they have a value for.
    fields: u8,
}

impl Samples {
    /// Keeps the rows that have a field first, and returns the others.
    pub fn take_from(&mut self, rows: &Rows) -> Rows {
        let mut others = Rows::default();
        for (node, payload) in rows.payloads.iter().enumerate() {
            let own = u8::from(payload.key().is_some());
            let fields = payload.events().fold(own, |fields, event| {
                let body = if str::from_utf8(event.body).is_ok() { 4 } else { 8 };
                fields | u8::from(event.time.is_some()) << 1 | body
            });
            let kept = if fields & !self.fields == 0 { &mut others } else { &mut self.rows };
            kept.extend_from(rows, node..node + 1);
            self.fields |= fields;
        }
        others
    }

    /// The rows that are not among these.
    pub fn others(&self, rows: &Rows) -> Rows {
        let mut others = Rows::default();
        for node in (0..rows.len()).filter(|&node| !self.rows.ids.contains(&rows.ids[node])) {
            others.extend_from(rows, node..node + 1);
        }
        others
    }

    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    /// Moves the file's first lines to its end. The samples take their place, with spaces for what is left of it.
    pub fn put_first(self, mut file: &File, shape: &Shape) -> io::Result<()> {
        let (mut samples, mut first) = (shape.json_lines(&self.rows), Vec::new());
        file.rewind()?;
        let mut lines = BufReader::new(file);
        while first.len() < samples.len() && lines.read_until(b'\n', &mut first)? > 0 {}
        if let Some(line_end) = samples.pop() {
            samples.resize(samples.len().max(first.len().saturating_sub(1)), b' ');
            samples.push(line_end);
        }
        file.write_all_at(&samples, 0)?;
        file.write_all_at(&first, file.metadata()?.len())
    }
}
