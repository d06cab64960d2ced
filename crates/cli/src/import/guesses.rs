//! Readings that are nearly always right, so that a refusal would stop too many sound files. Each gets a warning.

use std::sync::OnceLock;

use crate::output::note;

#[derive(Clone, Copy)]
pub enum Guess {
    RowNumbers,
    OneDigit,
    LastRowIsWhole,
}

/// The first warning for each.
#[derive(Default)]
pub struct Guesses([OnceLock<String>; 3]);

impl Guesses {
    pub fn note(&self, guess: Guess, warning: impl FnOnce() -> String) {
        self.0[guess as usize].get_or_init(warning);
    }

    pub fn warn(&self) {
        self.0.iter().filter_map(OnceLock::get).for_each(|warning| note(format!("warning: {warning}")));
    }
}
