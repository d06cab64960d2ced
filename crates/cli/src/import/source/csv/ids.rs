//! A spreadsheet keeps 15 digits of a long number and writes zeros for the rest, which makes one node of many.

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

    /// A single id is round by chance once in some hundred times. So `trusts_one` holds for a path, which has one
    /// root, and under a header that still has an export's quotes, which a spreadsheet drops.
    pub fn check(&self, trusts_one: bool) -> Result<()> {
        ensure!(
            self.has_all_digits || !(self.has_other || (self.has_same && !trusts_one)),
            "no id has more than {KEPT_DIGITS} digits before its zeros, as in {}, so they may have lost digits; in a \
             spreadsheet, load id and parent as text; if it is one node, give it a shorter id",
            self.round.as_deref().unwrap_or_default()
        );
        Ok(())
    }
}

/// An edge list's keys may be round by their nature, as milliseconds that are counted in nanoseconds are. So they look
/// rounded only if some have exactly the digits that a spreadsheet keeps, and none has more.
#[derive(Default)]
pub struct Keys {
    has_all_digits: bool,
    /// Those that look so, until they have enough zeros.
    cut: Vec<String>,
}

impl Keys {
    /// Fewer are too often there by chance.
    const TELLING_ZEROS: usize = 4;

    pub fn note(&mut self, key: &str) {
        let key = key.trim_start_matches('-').trim_start_matches('0');
        if key.len() <= KEPT_DIGITS || !key.bytes().all(|byte| byte.is_ascii_digit()) {
            return;
        }
        let digits = key.trim_end_matches('0').len();
        self.has_all_digits |= digits > KEPT_DIGITS;
        if digits == KEPT_DIGITS && !self.are_telling() && !self.cut.iter().any(|seen| seen == key) {
            self.cut.push(key.into());
        }
    }

    fn are_telling(&self) -> bool {
        self.cut.iter().map(|key| key.len() - KEPT_DIGITS).sum::<usize>() >= Self::TELLING_ZEROS
    }

    pub fn check(&self) -> Result<()> {
        ensure!(
            self.has_all_digits || !self.are_telling(),
            "no key has more than {KEPT_DIGITS} digits before its zeros, as in {}, so they may have lost digits; in a \
             spreadsheet, load key and parent_key as text; if they are whole, import JSON Lines or Parquet",
            self.cut[0]
        );
        Ok(())
    }
}
