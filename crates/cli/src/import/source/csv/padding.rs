//! Under a header with a space after each delimiter, the spaces around a cell without quotes are layout.

use anyhow::{Result, ensure};
use csv::ByteRecord;

use crate::import::source::header::{Column, Header};

#[derive(Clone, Copy)]
pub struct Padding {
    /// The header has further spaces.
    is_aligned: bool,
    body: Option<usize>,
}

impl Padding {
    pub fn of(names: &[&str], header: &Header) -> Option<Padding> {
        names.iter().skip(1).all(|name| name.starts_with(' ')).then(|| Padding {
            is_aligned: names
                .iter()
                .enumerate()
                .any(|(index, name)| has_further_spaces(index, name.as_bytes())),
            body: header.columns.iter().position(|&column| column == Some(Column::Body)),
        })
    }

    /// Where only the body has further spaces, they may be its own.
    pub fn remove(self, record: &ByteRecord, quoted: &[usize]) -> Result<ByteRecord> {
        let cells = || record.iter().enumerate();
        let wide =
            cells().filter(|&(index, cell)| !quoted.contains(&index) && has_further_spaces(index, cell));
        ensure!(
            self.is_aligned || self.body.is_none_or(|body| wide.map(|(index, _)| index).ne([body])),
            "the spaces around the body may be layout, as the header's are, or text; put quotes around it, or remove them"
        );
        Ok(cells()
            .map(|(index, cell)| if quoted.contains(&index) { cell } else { cell.trim_ascii() })
            .collect())
    }
}

fn has_further_spaces(index: usize, cell: &[u8]) -> bool {
    cell.strip_prefix(b" ").filter(|_| index > 0).unwrap_or(cell) != cell.trim_ascii()
}
