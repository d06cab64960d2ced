//! A spreadsheet keeps 15 digits of an export's ids and writes zeros for the rest, which makes one node of many.

use anyhow::{Result, ensure};

const KEPT_DIGITS: usize = 15;

#[derive(Default)]
pub struct Ids {
    has_all_digits: bool,
    /// The first that looks rounded.
    round: Option<String>,
    /// Whether a further row has that id, and whether one has another such id.
    has_same: bool,
    has_other: bool,
}

impl Ids {
    pub fn note(&mut self, id: &str) {
        let Some(rest) = id.get(KEPT_DIGITS..).filter(|rest| !rest.is_empty()) else { return };
        self.has_all_digits |= rest.bytes().any(|digit| digit != b'0');
        match &self.round {
            None => self.round = Some(id.into()),
            Some(first) if first == id => self.has_same = true,
            Some(_) => self.has_other = true,
        }
    }

    /// A single id is round by chance once in some hundred times. So it is believed under a header that still has an
    /// export's quotes, which a spreadsheet drops.
    pub fn check(&self, quotes_header: bool) -> Result<()> {
        ensure!(
            self.has_all_digits || !(self.has_other || (self.has_same && !quotes_header)),
            "no id has more than {KEPT_DIGITS} digits before its zeros, as in {}, so they may have lost digits; in a \
             spreadsheet, load id and parent as text; if it is one node, give it a shorter id",
            self.round.as_deref().unwrap_or_default()
        );
        Ok(())
    }
}
