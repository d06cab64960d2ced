//! `NULL` or `NA` is no time and no parent, but may well be a kind or a body. That is in doubt only in a file that
//! uses the same word for a missing time or parent.

use anyhow::{Result, bail};

use crate::import::source::header::Column;
use crate::import::spelling::is_null_word;

/// Each word, with the first line that has it for a missing value, and the first that has it as text.
#[derive(Default)]
pub struct NullWords(Vec<(String, [Option<u64>; 2])>);

impl NullWords {
    pub fn note(&mut self, column: Column, cell: &str, line: u64) -> Result<()> {
        if !is_null_word(cell) {
            return Ok(());
        }
        let index = self.0.iter().position(|(word, _)| word == cell).unwrap_or_else(|| {
            self.0.push((cell.into(), [None; 2]));
            self.0.len() - 1
        });
        let lines = &mut self.0[index].1;
        lines[usize::from(!matches!(column, Column::ParentKey | Column::Time))].get_or_insert(line);
        if let [Some(missing), Some(text)] = *lines {
            bail!(
                "{cell} stands for a missing time or parent (line {missing}), and also as a kind or a body (line {text}); \
                 add --null '{cell}' if it always means an empty cell, or --null '' if it is text there"
            );
        }
        Ok(())
    }
}
