//! Rootline's CSV puts an apostrophe before text that a spreadsheet would run, such as `=1+1` or `- started`. Other
//! programs carry that apostrophe into other files, and a text may also begin with one of its own.

use anyhow::{Result, bail};

use crate::import::options::Apostrophes;
use crate::output::{from_spreadsheet_text, needs_apostrophe};

/// What a file's columns say about who wrote its texts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writer {
    /// It is CSV, with the very columns of an export.
    OurCsv,
    /// It has some marks of our CSV, and may have been made from one.
    Unknown,
    Other,
}

/// The first places that tell what the apostrophes mean.
#[derive(Clone, Copy, Default)]
pub struct Evidence {
    taken_off: Option<u64>,
    in_doubt: Option<u64>,
    /// Our CSV has no such text without an apostrophe.
    has_bare_formula: bool,
}

impl Evidence {
    /// The cell's text. [`Evidence::check`] says later whether it was read rightly.
    pub fn read<'a>(
        &mut self,
        cell: &'a [u8],
        writer: Writer,
        said: Option<Apostrophes>,
        place: u64,
    ) -> &'a [u8] {
        let is_plain = cell.first().is_none_or(|first| first.is_ascii_alphanumeric() || *first == b'{');
        if is_plain || said.map_or(writer == Writer::Other, |said| said == Apostrophes::Keep) {
            return cell;
        }
        let Ok(cell_text) = str::from_utf8(cell) else { return cell };
        let text = from_spreadsheet_text(cell_text);
        match writer {
            _ if said.is_some() => {}
            _ if text.len() == cell.len() => self.has_bare_formula |= needs_apostrophe(text),
            Writer::OurCsv => _ = self.taken_off.get_or_insert(place),
            _ => {
                self.in_doubt.get_or_insert(place);
                return cell;
            }
        }
        text.as_bytes()
    }

    pub fn and(self, later: Evidence) -> Evidence {
        Evidence {
            taken_off: self.taken_off.or(later.taken_off),
            in_doubt: self.in_doubt.or(later.in_doubt),
            has_bare_formula: self.has_bare_formula || later.has_bare_formula,
        }
    }

    /// `place` is what the places count.
    pub fn check(self, place: &str) -> Result<()> {
        let Some(number) = (if self.has_bare_formula { self.taken_off } else { self.in_doubt }) else {
            return Ok(());
        };
        bail!(
            "{place} {number}: a text begins with an apostrophe, which Rootline's CSV may have put there for \
             spreadsheets; add --apostrophes strip if it has, or else --apostrophes keep"
        )
    }
}
