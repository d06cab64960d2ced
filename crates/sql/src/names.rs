//! Names that occur once in a query.
//!
//! DataFusion tells columns and tables apart by their names, and many of its mistakes are about two that share one. So
//! a name gets a number, between two characters that no message shows.

const OPEN: char = '\u{e000}';
const CLOSE: char = '\u{e001}';

/// Every node that plans a text gives the same names.
#[derive(Debug, Default)]
pub struct Names(usize);

impl Names {
    pub fn fresh(&mut self, name: &str) -> String {
        format!("{name}{}", hidden(self.number()))
    }

    pub fn number(&mut self) -> usize {
        self.0 += 1;
        self.0
    }
}

/// Text that [`plain`] takes out.
pub fn hidden(text: impl std::fmt::Display) -> String {
    format!("{OPEN}{text}{CLOSE}")
}

/// A name or a message, without the numbers.
pub fn plain(text: &str) -> String {
    text.split(CLOSE).map(|part| part.split_once(OPEN).map_or(part, |(shown, _)| shown)).collect()
}
