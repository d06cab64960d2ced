//! What the user says about a file that could be read in several ways. Each refusal names the option to add.

use super::guesses::Guesses;
use super::source::Naming;

#[derive(clap::Args, Default)]
#[command(next_help_heading = "Reading an ambiguous file")]
pub struct Options {
    /// Other names for the columns, and columns to leave out, as in key=id,body=message,skip=label
    #[arg(long, value_name = "COLUMN=NAME", value_delimiter = ',')]
    pub columns: Vec<Naming>,
    /// The kind of each row that has a time or a body, but no kind
    #[arg(long)]
    pub kind: Option<String>,
    /// What else marks a root: parent=VALUE; self, for its own parent; or unlisted, for a parent without a row
    #[arg(long, value_name = "HOW", value_parser = roots)]
    pub roots: Option<Roots>,
    /// Keep the first of a node's several parents
    #[arg(long)]
    pub first_parent: bool,
    /// Read times as dates or as seconds, and store them in this unit
    #[arg(long, value_name = "UNIT")]
    pub time_unit: Option<TimeUnit>,
    /// How the cells of a text table are quoted
    #[arg(long)]
    pub quoting: Option<Quoting>,
    /// How many lines above the header are titles, whatever they look like
    #[arg(long, value_name = "N", default_value_t = 0, hide_default_value = true)]
    pub titles: usize,
    /// Take numbers such as 1.2e+07 as exact, although they leave digits out
    #[arg(long)]
    pub exact_numbers: bool,
    /// The word for an empty cell in a text table, or '' if there is none
    #[arg(long, value_name = "WORD")]
    pub null: Option<String>,
    /// What to do with the ' before a text such as '=1+1, which Rootline's CSV puts there for spreadsheets
    #[arg(long, value_name = "WHAT")]
    pub apostrophes: Option<Apostrophes>,
    /// What was taken for granted, for want of an option.
    #[arg(skip)]
    pub guesses: Guesses,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Apostrophes {
    Keep,
    Strip,
}

#[derive(Clone, Copy, clap::Args)]
pub struct SourceArgs {
    /// Add a node beside a saved one that looks like it, if the birth of either is unknown
    #[arg(long, value_name = "WHICH")]
    source: Option<SourceTree>,
}

impl SourceArgs {
    pub fn is_unrelated(self) -> bool {
        matches!(self.source, Some(SourceTree::Unrelated))
    }

    pub fn settles_doubts(self) -> bool {
        matches!(self.source, Some(SourceTree::Same | SourceTree::Unrelated))
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SourceTree {
    /// The nodes are from the tree that the saved ones came from
    Same,
    /// They are from a tree that shares no node with the saved ones
    Unrelated,
    /// They may be from a copy, which only births can settle
    #[value(hide = true)]
    Other,
}

#[derive(Clone, PartialEq, Eq)]
pub enum Roots {
    Parent(String),
    OwnParent,
    Unlisted,
}

fn roots(text: &str) -> Result<Roots, &'static str> {
    match text.split_once('=') {
        Some(("parent", value)) => Ok(Roots::Parent(value.into())),
        None if text == "self" => Ok(Roots::OwnParent),
        None if text == "unlisted" => Ok(Roots::Unlisted),
        _ => Err("it is parent=VALUE, self or unlisted"),
    }
}

/// Each stands for its number of decimal places.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum TimeUnit {
    S = 0,
    Ms = 3,
    Us = 6,
    Ns = 9,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Quoting {
    /// "a ""b""", as spreadsheets write
    Double,
    /// "a \"b\"", as Spark writes
    Spark,
    /// No quotes, but \t, \n, \\ and \N, as PostgreSQL's COPY and jq's @tsv write
    Postgres,
    /// Quotes and backslashes are text
    None,
}
