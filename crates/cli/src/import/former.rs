//! How 0.4.0 read a cell. It got some files wrong, and their nodes have another digest now, so only the former one
//! shows that a tree has them. These rules must not follow the present ones.

use arrow_array::types::Decimal128Type;
use arrow_cast::parse::parse_decimal;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reading {
    /// That of 0.4.0.
    Former,
    /// As at present, except that it cut a list's first parent, and let `skip` take a namesake. So did 0.4.0.
    V0_5,
    /// As at present, but without `--null`, `--quoting` or both. Up to 0.6.0, fewer files needed those.
    Unadvised {
        has_null: bool,
        quotes: Quotes,
    },
    Present,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Quotes {
    AsGiven,
    /// As without `--quoting`.
    Doubled,
    /// As with `--quoting none`.
    Text,
}

impl Reading {
    pub const RELEASES: [Reading; 2] = [Reading::Former, Reading::V0_5];

    pub fn keeps_names_whole(self) -> bool {
        matches!(self, Reading::Unadvised { .. } | Reading::Present)
    }
}

/// It left `1e5` as written, and rounded to 18 places. What it refused as inexact is refused now too.
pub fn whole_float(text: &str) -> Option<i64> {
    const PLACES: i8 = 18;
    let one = 10i128.pow(PLACES as u32);
    let scaled =
        text.contains(['.', '+']).then(|| parse_decimal::<Decimal128Type>(text, 38, PLACES))?.ok()?;
    (scaled % one == 0).then(|| (scaled / one).try_into().ok())?
}

/// It saw no formula behind a byte order mark.
pub fn from_spreadsheet_text(cell: &str) -> &str {
    let is_formula = |text: &str| {
        let text = text.trim_start_matches('\'');
        let is_number =
            text.strip_prefix('-').is_some_and(|rest| rest.bytes().all(|b| b.is_ascii_digit() || b == b'.'));
        (text.starts_with(['\t', '\r']) || text.trim_start().starts_with(['=', '+', '-', '@'])) && !is_number
    };
    cell.strip_prefix('\'').filter(|text| is_formula(text)).unwrap_or(cell)
}
