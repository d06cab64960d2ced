//! `NULL` or `NA` is no time and no parent, but may well be a kind or a body. That is in doubt only in a file that
//! uses the same word for a missing time or parent, or that writes it unlike text.

use anyhow::{Result, bail, ensure};

use crate::import::source::header::Column;
use crate::import::spelling::is_null_word;

#[derive(Default)]
pub struct NullWords {
    /// Each word, with the first line that has it for a missing value, and the first that has it as text.
    words: Vec<(String, [Option<u64>; 2])>,
    /// Of the word that `--null` names.
    is_quoted: Option<bool>,
}

impl NullWords {
    /// For the word that `--null` names, in a file that quotes its text.
    pub fn note_named(&mut self, word: &str, is_quoted: bool) -> Result<()> {
        ensure!(
            *self.is_quoted.get_or_insert(is_quoted) == is_quoted,
            "{word} is both bare and in quotes, where it may be text; write the missing values as empty cells"
        );
        Ok(())
    }

    pub fn note(
        &mut self,
        column: Column,
        cell: &str,
        line: u64,
        may_mean_null: impl Fn() -> bool,
    ) -> Result<()> {
        if !is_null_word(cell) {
            return Ok(());
        }
        let index = self.words.iter().position(|(word, _)| word == cell).unwrap_or_else(|| {
            self.words.push((cell.into(), [None; 2]));
            self.words.len() - 1
        });
        let lines = &mut self.words[index].1;
        let is_text = !matches!(column, Column::ParentKey | Column::Parent | Column::Time);
        lines[usize::from(is_text)].get_or_insert(line);
        let cure = || {
            format!("add --null '{cell}' if it always means an empty cell, or --null '' if it is text there")
        };
        if let [Some(missing), Some(text)] = *lines {
            bail!(
                "{cell} stands for a missing time or parent (line {missing}), and also as a kind or a body (line {text}); {}",
                cure()
            );
        }
        ensure!(
            !(is_text && may_mean_null()),
            "{cell} may stand for a missing {}; {}",
            column.name(),
            cure()
        );
        Ok(())
    }
}
