//! What the client commands print, and where it goes.

pub mod csv;
mod destination;
mod draft;
mod escape;
pub mod export;
mod nodes;
mod parallel;
pub mod parquet;
pub mod samples;
mod text;
pub mod times;

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;

pub use destination::{OutputArgs, refuse_compressed};
pub use draft::Draft;
pub use escape::{Escaped, from_spreadsheet_text, needs_apostrophe};
pub use export::{NodeFormat, Shape, write_json_nodes};
pub use nodes::NodeWriter;
pub use parallel::Threads;
pub use text::EventLines;

/// For results other than a list of nodes.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum ReportFormat {
    Text,
    Json,
}

/// Unlike `println!`, returns the error of a closed pipe.
pub fn print(line: impl Display) -> Result<()> {
    Ok(writeln!(io::stdout(), "{line}")?)
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print(serde_json::to_string(value)?)
}

/// Aligns the cells in columns.
pub fn print_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> Result<()> {
    let rows: Vec<_> =
        rows.into_iter().map(|row| row.map(|cell| Escaped(cell.as_bytes()).to_string())).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    rows.iter().try_for_each(|row| {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        print(line.trim_end())
    })
}

pub fn print_headed<const N: usize>(
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Result<()> {
    print_table([heading.map(String::from)].into_iter().chain(rows))
}

/// Writes to standard error. A message may quote a file or a server, so it is escaped too.
pub fn note(message: impl Display) {
    for line in message.to_string().lines() {
        writeln!(io::stderr(), "{}", Escaped(line.as_bytes())).ok();
    }
}

/// `1 node`, `1,200 nodes`
pub fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", indicatif::HumanCount(number), if number == 1 { "" } else { "s" })
}

pub fn seconds(seconds: f64) -> String {
    format!("{seconds:.1} s")
}
