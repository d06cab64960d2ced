//! A spreadsheet keeps 15 digits of an export's ids and writes zeros for the rest, which makes one node of many.

use anyhow::{Result, ensure};

const KEPT_DIGITS: usize = 15;
/// Fewer are too often there by chance.
const TELLING_ZEROS: usize = 3;

#[derive(Default)]
pub struct Ids {
    has_all_digits: bool,
    /// Up to two that differ and look rounded.
    round: Vec<String>,
}

impl Ids {
    pub fn note(&mut self, id: &str) {
        let rest = id.get(KEPT_DIGITS..).unwrap_or_default();
        if rest.bytes().any(|digit| digit != b'0') {
            self.has_all_digits = true;
        } else if rest.len() >= TELLING_ZEROS
            && self.round.len() < 2
            && !self.round.iter().any(|seen| seen == id)
        {
            self.round.push(id.into());
        }
    }

    pub fn check(&self) -> Result<()> {
        ensure!(
            self.has_all_digits || self.round.len() < 2,
            "no id has more than {KEPT_DIGITS} digits before its zeros, as in {}, so they may have lost digits; in a \
             spreadsheet, load id and parent as text",
            self.round[0]
        );
        Ok(())
    }
}
