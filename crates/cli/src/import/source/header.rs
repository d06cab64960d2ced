//! What the columns of a file mean, in every format.

use std::collections::BTreeMap;
use std::str::FromStr;

use anyhow::{Result, bail, ensure};

use super::apostrophes::Writer;
use crate::import::Options;
use crate::import::guesses::Guess;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    Key,
    ParentKey,
    Kind,
    Time,
    Body,
    BodyBase64,
    /// A list of events, each with a kind, a time and a body.
    Events,
    // Only an export has these four.
    Depth,
    Id,
    Parent,
    Birth,
}

use Column::*;

impl Column {
    pub const ALL: [Column; 11] =
        [Key, ParentKey, Kind, Time, Body, BodyBase64, Events, Depth, Id, Parent, Birth];
    const OF_EVENT: [Column; 4] = [Kind, Time, Body, BodyBase64];
    const OF_EXPORT: [Column; 4] = [Depth, Id, Parent, Birth];

    pub fn name(self) -> &'static str {
        [
            "key",
            "parent_key",
            "kind",
            "time",
            "body",
            "body_base64",
            "events",
            "depth",
            "id",
            "parent",
            "birth",
        ][self as usize]
    }
}

/// `parent_key`, `Parent Key` and `parentKey` are the same name.
fn is_same(a: &str, b: &str) -> bool {
    fn letters(name: &str) -> impl Iterator<Item = char> {
        name.chars().filter(|c| c.is_alphanumeric()).map(|c| c.to_ascii_lowercase())
    }
    letters(a).eq(letters(b))
}

/// One item of `--columns`: what the file's column of this name holds, or `None` to leave it out.
#[derive(Clone)]
pub struct Naming(Option<Column>, String);

impl FromStr for Naming {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str =
            "write COLUMN=NAME, where COLUMN is key, parent_key, kind, time, body, events or skip";
        let (meaning, name) = text.split_once('=').ok_or(FORM)?;
        let column = Column::ALL.into_iter().find(|c| c.name() == meaning && !Column::OF_EXPORT.contains(c));
        (column.is_some() || meaning == "skip").then(|| Naming(column, name.into())).ok_or(FORM)
    }
}

/// How the rows say who a node's parent is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Links {
    /// An edge list: `parent_key` is another row's `key`.
    Keys,
    /// An export: `parent` is another row's `id`.
    Ids,
    /// An exported path: the parent is the node before.
    Order,
}

pub struct Header {
    /// `None` for one that is left out.
    pub columns: Vec<Option<Column>>,
    pub links: Links,
    /// The columns that are left out unasked. Whoever reads the rows checks them with [`RowNumbers`].
    pub row_numbers: Vec<usize>,
    pub writer: Writer,
}

impl Header {
    pub fn of_table(names: &[&str], options: &Options) -> Result<Header> {
        Header::new(names, &[Key, ParentKey], options)
    }

    /// A root may leave its parent out.
    pub fn of_object(names: &[&str], options: &Options) -> Result<Header> {
        Header::new(names, &[Key], options)
    }

    /// For the items of an `events` column.
    pub fn of_event(names: &[&str], options: &Options) -> Result<Header> {
        let columns = keep(names, |column| Column::OF_EVENT.contains(&column), options)?;
        let unnamed = refuse_unknown(names, &columns, options)?;
        ensure!(unnamed.is_empty(), would_be_lost(&[names[unnamed[0]]]));
        Ok(Header { columns, links: Links::Keys, row_numbers: Vec::new(), writer: Writer::Other })
    }

    /// How many of the names are known, which tells a header from a title.
    pub fn known(names: &[&str], options: &Options) -> usize {
        names.iter().filter(|name| meaning(name, options).is_some()).count()
    }

    fn new(names: &[&str], required: &[Column], options: &Options) -> Result<Header> {
        let has = |column| names.iter().any(|name| meaning(name, options) == Some(column));
        let is_export = has(Depth) && has(Id) && (has(Key) || has(Events)) && !has(ParentKey);
        let columns = keep(names, |column| is_export || !Column::OF_EXPORT.contains(&column), options)?;
        if !is_export && let Some(missing) = required.iter().find(|&&column| !has(column)) {
            let missing = missing.name();
            bail!(
                "it has no {missing} column: its columns are {names:?}, and an edge list has key, parent_key, kind, \
                 time and body; say which is which with --columns {missing}=NAME,..."
            );
        }
        let row_numbers = refuse_unknown(names, &columns, options).map_err(|error| {
            if is_export || has(ParentKey) { error } else { error.context("it has no parent_key column") }
        })?;
        let links = match (is_export, has(Parent)) {
            (false, _) => Links::Keys,
            (true, true) => Links::Ids,
            (true, false) => Links::Order,
        };
        // Of Rootline's formats, only CSV has a row for each event.
        let writer = if is_export && !has(Events) { Writer::Unknown } else { Writer::Other };
        Ok(Header { columns, links, row_numbers, writer })
    }

    /// Whether these are the columns of Rootline's CSV, in their order, whatever `--columns` makes of them.
    pub fn is_as_our_csv(names: &[&str]) -> bool {
        let ours = [Depth, Id, Key, Kind, Time, Body, BodyBase64];
        let are_ours = |names: &[&str]| names.iter().zip(ours).all(|(name, ours)| is_same(name, ours.name()));
        names.windows(ours.len()).any(are_ours)
    }
}

/// One that spells the name as it is comes first.
fn naming_of<'a>(name: &str, options: &'a Options) -> Option<&'a Naming> {
    let alike = || options.columns.iter().filter(|naming| is_same(&naming.1, name));
    alike().find(|naming| naming.1.trim() == name.trim()).or_else(|| alike().next())
}

/// `skip=_time` does not ask to leave out `time`. Nor does `skip=Time`, if there is also a column of that very name.
pub fn is_asked_to_skip(name: &str, names: &[&str], options: &Options) -> bool {
    let Some(Naming(None, asked)) = naming_of(name, options) else { return false };
    let (name, asked) = (name.trim(), asked.trim());
    let marks =
        |name: &str| [!name.starts_with(char::is_alphanumeric), !name.ends_with(char::is_alphanumeric)];
    let has_its_marks = marks(name).into_iter().zip(marks(asked)).all(|(own, asked)| own || !asked);
    name == asked || (has_its_marks && !names.iter().any(|other| other.trim() == asked))
}

fn meaning(name: &str, options: &Options) -> Option<Column> {
    if let Some(Naming(column, _)) = naming_of(name, options) {
        return *column;
    }
    let is_renamed = |column| options.columns.iter().any(|naming| naming.0 == Some(column));
    Column::ALL.into_iter().find(|&column| is_same(column.name(), name) && !is_renamed(column))
}

fn keep(names: &[&str], fits: impl Fn(Column) -> bool, options: &Options) -> Result<Vec<Option<Column>>> {
    let mut columns = Vec::new();
    for name in names {
        let column = meaning(name, options).filter(|&column| fits(column));
        ensure!(column.is_none() || !columns.contains(&column), "it has two {name:?} columns");
        columns.push(column);
    }
    Ok(columns)
}

/// Nodes cannot be taken back, so nothing is left out unasked, except for a data frame's row numbers. Returns those.
fn refuse_unknown(names: &[&str], columns: &[Option<Column>], options: &Options) -> Result<Vec<usize>> {
    let (row_numbers, unknown): (Vec<_>, Vec<_>) = (0..names.len())
        .filter(|&index| columns[index].is_none() && !is_asked_to_skip(names[index], names, options))
        .partition(|&index| ["", "Unnamed: 0", "__index_level_0__"].contains(&names[index].trim()));
    ensure!(unknown.is_empty(), would_be_lost(&Vec::from_iter(unknown.iter().map(|&index| names[index]))));
    Ok(row_numbers)
}

/// Checks that columns are empty or only count the rows, from 0 or from 1. Any other numbers may be data, such as times.
#[derive(Default)]
pub struct RowNumbers(BTreeMap<String, u64>);

impl RowNumbers {
    pub fn check(&mut self, name: &str, cell: &str, options: &Options) -> Result<()> {
        let number: Option<u64> = cell.trim().parse().ok();
        match (self.0.get_mut(name), number) {
            _ if cell.trim().is_empty() => {}
            (Some(last), Some(number)) if number == *last + 1 => *last = number,
            (None, Some(first @ (0 | 1))) => {
                self.0.insert(name.into(), first);
                options.guesses.note(Guess::RowNumbers, || {
                    format!(
                        "the column {name:?} counts the rows, and was left out; say so with --columns skip={name:?}, or \
                         if it has data, name it there and import into another tree"
                    )
                });
            }
            _ => bail!(would_be_lost(&[name])),
        }
        Ok(())
    }
}

pub fn would_be_lost(names: &[&str]) -> String {
    format!(
        "the columns {names:?} would be lost; name each in --columns as the key, parent_key, kind, time or body, \
         or leave it out, as in --columns skip={:?}",
        names[0]
    )
}
