//! Some programs double a sign where no parser can tell that from text. One that is left single anywhere in the file
//! shows that they are text.

use anyhow::{Result, bail};
use csv::ByteRecord;
use memchr::{memchr, memchr2};

use super::quoting::{Dialect, has_copys_escape, has_lone_backslash};
use crate::import::options::Quoting;

#[derive(Default)]
pub struct Escapes {
    /// Inside quotes, where Spark doubles them.
    backslashes: Doubling,
    /// Outside quotes, where readr doubles them between tabs.
    quotes: Doubling,
    /// Outside quotes, where a file with the nulls of `COPY` may have its other escapes too.
    first_escape: Option<u64>,
    has_copys_null: bool,
}

#[derive(Default)]
struct Doubling {
    first_line: Option<u64>,
    is_text: bool,
}

impl Escapes {
    /// `is_text` tells the cells that an export may have written itself, whatever they hold.
    pub fn note(
        &mut self,
        record: &ByteRecord,
        quoted: &[usize],
        line: u64,
        is_text: impl Fn(usize) -> bool,
    ) {
        if memchr2(b'"', b'\\', record.as_slice()).is_none() {
            return;
        }
        for (index, cell) in record.iter().enumerate() {
            let has = |byte| memchr(byte, cell).is_some();
            if quoted.contains(&index) {
                // Spark would have put a backslash before a quote.
                self.backslashes.is_text |= has(b'"') || has_lone_backslash(cell);
                self.backslashes.note(has(b'\\'), line);
            } else {
                let mut runs = cell.split(|&byte| byte != b'"');
                self.quotes.is_text |= runs.any(|quotes| quotes.len() % 2 == 1);
                self.quotes.note(has(b'"'), line);
                self.has_copys_null |= cell == b"\\N" && !is_text(index);
                self.first_escape = self.first_escape.or(has_copys_escape(cell).then_some(line));
            }
        }
    }

    /// An export's own backslashes look just like Spark's.
    pub fn check(&self, dialect: Dialect, is_as_exported: bool) -> Result<()> {
        let is_unsaid = dialect.quoting.is_none();
        if let Some(line) = self.first_escape.filter(|_| is_unsaid && self.has_copys_null) {
            bail!(
                "line {line}: beside \\N, a backslash may be an escape; add --quoting postgres if it is, or else \
                 --quoting double"
            );
        }
        if let Some(line) = self.backslashes.doubt().filter(|_| is_unsaid && !is_as_exported) {
            bail!(
                "line {line}: each backslash inside quotes may be an escape; add --quoting spark if it is, or else \
                 --quoting double"
            );
        }
        let may_be_readrs = dialect.delimiter == b'\t'
            && !dialect.quotes_header
            && matches!(dialect.quoting, None | Some(Quoting::Double));
        if let Some(line) = self.quotes.doubt().filter(|_| may_be_readrs) {
            bail!(
                "line {line}: each quote outside quoted cells is doubled; add --quoting none if they are text, or else \
                 write the file with quote = \"needed\" in readr"
            );
        }
        Ok(())
    }
}

impl Doubling {
    fn note(&mut self, has_sign: bool, line: u64) {
        self.first_line = self.first_line.or(has_sign.then_some(line));
    }

    fn doubt(&self) -> Option<u64> {
        self.first_line.filter(|_| !self.is_text)
    }
}
