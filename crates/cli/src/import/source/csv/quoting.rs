//! The parser makes something of any quotes. So each row is held against the bytes that it came from, and refused
//! if another program may have meant something else by them.

use anyhow::{Context, Result, ensure};
use csv::{ByteRecord, ReaderBuilder};
use memchr::{memchr, memchr_iter};

use super::padding::Padding;
use crate::import::options::Quoting;

pub const ADVICE: &str = "write a quote inside a quoted cell as \"\", or add --quoting none if quotes are text, \
                          or --quoting spark for \\\"";

/// The letters that `COPY` puts after a backslash, each with the byte that it stands for.
pub const ESCAPES: [(u8, u8); 7] =
    [(b'\\', b'\\'), (b'b', 8), (b't', 9), (b'n', 10), (b'v', 11), (b'f', 12), (b'r', 13)];

#[derive(Clone, Copy)]
pub struct Dialect {
    pub delimiter: u8,
    /// Unless the user says, quotes are doubled.
    pub quoting: Option<Quoting>,
    pub quotes_header: bool,
}

impl Dialect {
    pub fn parser(self) -> ReaderBuilder {
        let is_spark = self.quoting == Some(Quoting::Spark);
        let mut builder = ReaderBuilder::new();
        builder.has_headers(false).flexible(true).delimiter(self.delimiter);
        builder.quoting(!matches!(self.quoting, Some(Quoting::Postgres | Quoting::None)));
        builder.double_quote(!is_spark).escape(is_spark.then_some(b'\\'));
        builder
    }

    /// Finishes what the parser made of the row that was `written`. Returns which cells are quoted.
    pub fn unquote(
        self,
        record: &mut ByteRecord,
        written: &[u8],
        padding: Option<Padding>,
    ) -> Result<Vec<usize>> {
        let has = |byte| memchr(byte, written).is_some();
        let mut quoted = Vec::new();
        if matches!(self.quoting, Some(Quoting::Double | Quoting::Spark) | None) && has(b'"') {
            quoted = self.check_quotes(record, written, padding.is_some())?;
        }
        if let Some(padding) = padding {
            *record = padding.remove(record, &quoted)?;
        }
        if self.quoting == Some(Quoting::Postgres) && has(b'\\') {
            *record = record.iter().map(unescape).collect::<Result<_>>()?;
        }
        ensure!(
            !(self.may_lack_quoting() && self.delimiter == b'\t' && has_copys_escape(written)),
            "between tabs, \\n, \\t and \\\\ may be escapes; add --quoting postgres if they are, or else --quoting none \
             or --quoting double"
        );
        Ok(quoted)
    }

    /// Whether a word for a missing value is written as only such a value would be: as `COPY` does, or bare among
    /// quoted text, as R does.
    pub fn may_mean_null(self, word: &str, is_quoted: bool) -> bool {
        !is_quoted
            && !matches!(self.quoting, Some(Quoting::Postgres | Quoting::None))
            && (word == "\\N" || (self.quotes_header && ["NA", "NULL"].contains(&word)))
    }

    /// Many programs put tabs or bars between cells and never quote.
    fn may_lack_quoting(self) -> bool {
        b"\t|".contains(&self.delimiter) && self.quoting.is_none() && !self.quotes_header
    }

    /// Returns which cells are quoted.
    fn check_quotes(self, record: &ByteRecord, mut written: &[u8], is_padded: bool) -> Result<Vec<usize>> {
        let mut quoted = Vec::new();
        for (index, cell) in record.iter().enumerate() {
            let length = if written.starts_with(b"\"") {
                quoted.push(index);
                let has = |bytes: &[u8]| cell.iter().any(|byte| bytes.contains(byte));
                let (is_split, has_lines) = (has(&[self.delimiter]), has(b"\r\n"));
                let needs_quotes = is_split || has_lines || has(b"\"");
                ensure!(
                    !self.may_lack_quoting() || cell.is_empty() || (needs_quotes && !(is_split && has_lines)),
                    "between tabs or bars, the quotes around a cell may be text; add --quoting none if they are, or \
                     else --quoting double"
                );
                let length = self
                    .quoted_length(cell, written)
                    .with_context(|| format!("a cell goes on after its closing quote; {ADVICE}"))?;
                ensure!(
                    self.quoting != Some(Quoting::Spark) || !has_lone_backslash(&written[..length]),
                    "a backslash inside quotes escapes no quote, backslash or line end, so it would be lost; write the \
                     file with doubled quotes, as qmethod = \"double\" does in R"
                );
                length
            } else {
                ensure!(
                    !(is_padded && cell.trim_ascii().starts_with(b"\"")),
                    "a space comes before a cell's opening quote; remove it, or add --quoting none if quotes are text"
                );
                cell.len()
            };
            written = written.get(length + 1..).unwrap_or_default();
        }
        Ok(quoted)
    }

    /// The length of `cell` at the start of `written`, if that is quoted from end to end.
    fn quoted_length(self, cell: &[u8], written: &[u8]) -> Option<usize> {
        let escape = if self.quoting == Some(Quoting::Spark) { b'\\' } else { b'"' };
        let mut at = 1;
        for &byte in cell {
            let is_escaped = *written.get(at)? == escape;
            at += usize::from(is_escaped);
            if *written.get(at)? != byte || (byte == b'"' && !is_escaped) {
                return None;
            }
            at += 1;
        }
        (written.get(at) == Some(&b'"')).then_some(at + 1)
    }
}

pub fn has_copys_escape(text: &[u8]) -> bool {
    memchr_iter(b'\\', text).any(|at| text.get(at + 1).is_some_and(|next| b"\\nrtbfv".contains(next)))
}

pub fn has_lone_backslash(cell: &[u8]) -> bool {
    let mut bytes = cell.iter();
    while bytes.any(|&byte| byte == b'\\') {
        if bytes.next().is_none_or(|byte| !b"\"\\\r\n".contains(byte)) {
            return true;
        }
    }
    false
}

/// Undoes the escapes that `COPY TO` writes.
pub fn unescape(cell: &[u8]) -> Result<Vec<u8>> {
    let (mut text, mut bytes) = (Vec::new(), cell.iter().copied());
    while let Some(byte) = bytes.next().filter(|_| cell != b"\\N") {
        text.push(match (byte == b'\\').then(|| bytes.next()) {
            None => byte,
            Some(next) => {
                let escape = ESCAPES.iter().find(|(letter, _)| Some(*letter) == next);
                escape
                    .context("a backslash begins none of COPY's escapes; if it is text, use --quoting none")?
                    .1
            }
        });
    }
    Ok(text)
}
