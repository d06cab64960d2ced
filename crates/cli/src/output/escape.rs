//! Keeps users' bytes from acting on a terminal or a spreadsheet.

use std::fmt::{self, Display, Formatter};
use std::io::Write;

/// Shows bytes as one line of text, with `\n`, `\x1b` or `\u{202e}` for what is not printable.
pub struct Escaped<'a>(pub &'a [u8]);

impl Escaped<'_> {
    /// Several times as fast as `write!` where there is nothing to escape.
    pub fn push_to(&self, out: &mut Vec<u8>) {
        if self.0.iter().fold(true, |is_plain, byte| is_plain & matches!(byte, b' '..=b'~')) {
            out.extend_from_slice(self.0);
        } else {
            write!(out, "{self}").expect("writing to memory");
        }
    }
}

impl Display for Escaped<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for chunk in self.0.utf8_chunks() {
            let mut rest = chunk.valid();
            while let Some((at, character)) = rest.char_indices().find(|&(_, character)| acts(character)) {
                f.write_str(&rest[..at])?;
                match u8::try_from(character) {
                    Ok(byte) if byte.is_ascii() => write!(f, "{}", byte.escape_ascii())?,
                    _ => write!(f, "{}", character.escape_unicode())?,
                }
                rest = &rest[at + character.len_utf8()..];
            }
            f.write_str(rest)?;
            write!(f, "{}", chunk.invalid().escape_ascii())?;
        }
        Ok(())
    }
}

/// Control characters, line separators, and the marks that reorder the text after them.
fn acts(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Takes off the apostrophe that our CSV has put before the text.
pub fn from_spreadsheet_text(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| needs_apostrophe(text)).unwrap_or(cell)
}

/// True of text that a spreadsheet would run as a formula, and of text that looks as if it had been given an apostrophe
/// for that, so that [`from_spreadsheet_text`] can take it off again.
pub fn needs_apostrophe(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    let unpadded = text.trim_start_matches(|letter: char| letter.is_whitespace() || letter == '\u{feff}');
    let is_formula = text.starts_with(['\t', '\r']) || unpadded.starts_with(['=', '+', '-', '@']);
    let is_number =
        || text.strip_prefix('-').is_some_and(|rest| rest.bytes().all(|b| b.is_ascii_digit() || b == b'.'));
    is_formula && !is_number()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spreadsheet_text(text: &str) -> String {
        format!("{}{text}", if needs_apostrophe(text) { "'" } else { "" })
    }

    #[test]
    fn only_what_is_not_printable_is_escaped() {
        let bytes = ["é \"a\\b\"\n\x1b[2J\u{9b}\u{202e}".as_bytes(), b"\xff!"].concat();
        assert_eq!(Escaped(&bytes).to_string(), r#"é "a\b"\n\x1b[2J\u{9b}\u{202e}\xff!"#);
    }

    #[test]
    fn formulas_become_text_and_numbers_stay() {
        let cells = ["=1+1", " @SUM(A1)", "-1+1", "\tx", "-1.5", "a=b"].map(spreadsheet_text);
        assert_eq!(cells, ["'=1+1", "' @SUM(A1)", "'-1+1", "'\tx", "-1.5", "a=b"]);
    }

    proptest::proptest! {
        #[test]
        fn spreadsheet_text_can_be_undone(text in "['=\\-1 \ta]{0,5}") {
            assert_eq!(from_spreadsheet_text(&spreadsheet_text(&text)), text);
        }
    }
}
