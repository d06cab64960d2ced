//! Finds the combinations of earlier faults that predict a crash. It does no I/O.
//!
//! This is a case-control study. The cases are crashes, the controls are random nodes of the same tree, and each comes
//! with its `history` of faults. A `pattern` is up to three faults within some depths of one another and of the node.
//! `scoring` says how much more often the crashes have one than the controls, and `ranking` picks the causes.

#[cfg(test)]
mod campaign;
mod earlier;
mod history;
mod pattern;
mod ranking;
mod scoring;
#[cfg(test)]
mod tests;

pub use history::{Evidence, Fault, HISTORY_FAULTS, History, Values};
pub use ranking::{Association, rank};
