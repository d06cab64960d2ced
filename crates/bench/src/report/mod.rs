//! What a run found: for each phase, named rows of named numbers, printed as a table or as JSON.

mod appends;
mod bill;
mod monitor;
mod parents;
mod queries;
mod seconds;
mod spread;
mod stages;
mod summary;
mod surge;

use std::fmt;

use serde::ser::{Serialize, Serializer};

pub use appends::AppendTally;
pub use monitor::{Monitor, TREE_INTERVAL};
pub use queries::{Costs, GET_DOLLARS, QueryTally};
pub use spread::Spread;

use crate::tree::Spec;

/// A longer timeline is thinned to this many lines in the table.
const TIMELINE_LINES: usize = 8;
const QUARTERS: [&str; 4] = ["first", "second", "third", "fourth"];

/// What several generators count apart, and report as one.
pub trait Merge {
    fn merge(&mut self, other: Self);
}

impl Merge for u32 {
    fn merge(&mut self, other: Self) {
        *self += other;
    }
}

impl<T: Merge, const N: usize> Merge for [T; N] {
    fn merge(&mut self, others: Self) {
        self.iter_mut().zip(others).for_each(|(own, other)| own.merge(other));
    }
}

#[derive(serde::Serialize)]
pub struct Report {
    pub tree: Spec,
    pub phases: Vec<PhaseReport>,
}

#[derive(Default, serde::Serialize)]
pub struct PhaseReport {
    pub phase: String,
    pub figures: Named<Named<f64>>,
    /// For matching the figures with machines' own records.
    pub measured_unix_s: Option<std::ops::Range<f64>>,
    pub timeline: Vec<Moment>,
    /// Of appends and of queries, from the start of the warm-up.
    pub seconds: Named<Vec<seconds::SecondReport>>,
    pub notes: Vec<String>,
}

/// The tree's state some seconds into a phase.
#[derive(Clone, Copy, serde::Serialize)]
pub struct Moment {
    pub seconds: f64,
    pub nodes: u64,
    pub files: u64,
    pub bytes: u64,
    pub merge_lag_s: f64,
    pub pack_lag_s: f64,
}

/// A JSON object that keeps its order.
#[derive(Default)]
pub struct Named<T>(Vec<(String, T)>);

impl<T> Named<T> {
    fn get(&self, name: &str) -> Option<&T> {
        self.0.iter().find(|(its_name, _)| its_name == name).map(|(_, value)| value)
    }
}

impl<T: Serialize> Serialize for Named<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, value)| (name, value)))
    }
}

impl PhaseReport {
    pub fn row<'a>(&mut self, name: impl Into<String>, figures: impl IntoIterator<Item = (&'a str, f64)>) {
        let figures = figures.into_iter().map(|(name, value)| (name.to_string(), value));
        self.figures.0.push((name.into(), Named(figures.collect())));
    }
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.phase)?;
        let width = self.figures.0.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
        for (name, figures) in &self.figures.0 {
            let cells =
                figures.0.iter().map(|(name, value)| format!("{:<14}", format!("{name} {}", short(*value))));
            writeln!(f, "  {name:<width$}  {}", cells.collect::<Vec<_>>().join("  ").trim_end())?;
        }
        if self.timeline.len() > 1 {
            writeln!(
                f,
                "  {:>9} {:>9} {:>7} {:>12} {:>11}",
                "seconds", "nodes", "files", "merge_lag_s", "pack_lag_s"
            )?;
            let step = self.timeline.len().div_ceil(TIMELINE_LINES);
            for moment in self.timeline.iter().rev().step_by(step).rev() {
                let Moment { seconds, nodes, files, merge_lag_s, pack_lag_s, .. } = *moment;
                let nodes = short(nodes as f64);
                writeln!(f, "  {seconds:>9.0} {nodes:>9} {files:>7} {merge_lag_s:>12.1} {pack_lag_s:>11.1}")?;
            }
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "  note: {note}"))
    }
}

/// Three or more significant digits.
pub fn short(value: f64) -> String {
    match value.abs() {
        1e9.. => format!("{:.2}G", value / 1e9),
        1e6.. => format!("{:.2}M", value / 1e6),
        _ if value.fract() == 0.0 || !value.is_finite() => format!("{value}"),
        size => format!("{value:.*}", (2.0 - size.log10().floor()).max(0.0) as usize),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_keep_three_digits() {
        let shown = [0.0, 0.001234, 1.234, 45.0, 456.7, 400_000.0, 1_500_000.0, 3e10].map(short);
        assert_eq!(shown, ["0", "0.00123", "1.23", "45", "457", "400000", "1.50M", "30.00G"]);
    }
}
