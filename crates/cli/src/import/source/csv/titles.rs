//! What stands above the header is left out, so it must be something that no table has for a row.

use anyhow::{Result, bail};

use super::{DELIMITERS, Table};
use crate::import::Options;
use crate::import::source::header::Header;

pub fn check(above: &[u8], table: &Table, options: &Options) -> Result<()> {
    let above = String::from_utf8_lossy(above).replace("\r\n", "\n");
    let lines = Vec::from_iter(above.split_terminator(['\r', '\n']));
    for (index, line) in lines.iter().enumerate().skip(options.titles) {
        if !is_title(line, table, options) {
            bail!(
                "line {} may be a row or another header, but the header is on line {}; put one header on top, or add \
                 --titles {} if the lines above it are titles",
                index + 1,
                lines.len() + 1,
                lines.len()
            );
        }
    }
    Ok(())
}

fn is_title(line: &str, table: &Table, options: &Options) -> bool {
    let (delimiters, own) = (DELIMITERS.map(char::from), char::from(table.dialect.delimiter));
    let cells = Vec::from_iter(line.split(delimiters));
    let is_blank = cells.iter().all(|cell| cell.trim().is_empty());
    let names_delimiter = line.trim_matches('"').strip_prefix("sep=").is_some_and(|rest| rest.len() == 1);
    let is_prose = cells[1..].iter().all(|cell| cell.starts_with(' '))
        && !(table.padding.is_some() && line.contains(own));
    let is_text = (is_prose || line.starts_with("# ")) && line.split(own).count() != table.names.len();
    is_blank || names_delimiter || (is_text && Header::known(&cells, options) < 2)
}
