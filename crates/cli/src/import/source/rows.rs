//! Turns the cells of any format into rows that are within the limits.

use anyhow::{Context, Result, anyhow, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rootline_protocol::{Event, limits};
use serde::{Deserialize, Serialize};

use super::apostrophes::Evidence;
use super::header::{Column, Header, Links};
use crate::births::Name;
use crate::import::forest::numbered;
use crate::import::sorter::Sorter;
use crate::import::spill::Records;
use crate::import::{Memory, Options, spelling};
use crate::output::Threads;

/// An export that is too large for the memory is refused without reading it to its end.
const NODES_BETWEEN_CHECKS: u64 = 1 << 16;

/// One row as written. A null or absent cell is empty.
#[derive(Clone, Copy, Default)]
pub struct Cells<'a> {
    cells: [&'a [u8]; Column::ALL.len()],
    /// The format tells an empty key from a null, and this is not a null.
    pub has_key: bool,
    /// The parent is the first of a list, so it is one name whatever it holds.
    pub has_parent_list: bool,
    /// Differs between the files that this one may have been joined from.
    pub part: u64,
}

impl<'a> Cells<'a> {
    pub fn set(&mut self, column: Column, cell: &'a [u8]) {
        self.cells[column as usize] = cell;
    }

    fn is_blank(&self) -> bool {
        self.cells.iter().all(|cell| cell.trim_ascii().is_empty())
    }

    /// For an item of the row's list of events. The row's own time serves items that have no field for one.
    pub fn for_event(self, header: &Header) -> Result<Self> {
        ensure!(
            [Column::Kind, Column::Body, Column::BodyBase64]
                .iter()
                .all(|&column| self.get(column).is_empty()),
            "it has both a list of events and a kind or a body of its own"
        );
        let time = utf8(self.get(Column::Time))?.trim();
        ensure!(
            time.is_empty() || spelling::is_null_word(time) || !header.columns.contains(&Some(Column::Time)),
            "it has both a list of events with times and a time of its own, which would be lost; remove one"
        );
        Ok(self)
    }

    fn get(&self, column: Column) -> &'a [u8] {
        self.cells[column as usize]
    }

    fn text(&self, column: Column, limit: usize) -> Result<&'a str> {
        let (cell, name) = (self.get(column), column.name());
        ensure!(cell.len() <= limit, "the {name} has {} bytes, and the limit is {limit}", cell.len());
        utf8(cell)
    }
}

/// A node, with one of its events or none.
#[derive(Serialize, Deserialize)]
pub struct Row<'a> {
    /// The line or row number, for messages.
    pub place: u64,
    /// What the file calls the node: its key, or in an export its old id.
    pub name: &'a str,
    /// The parent's name; empty for a root.
    pub parent: &'a str,
    /// See [`Cells::has_parent_list`].
    pub has_parent_list: bool,
    /// See [`Cells::part`].
    pub part: u64,
    /// Each part of an export that has a node has all of it.
    pub is_export: bool,
    pub birth: Option<Name>,
    /// In its source.
    pub depth: Option<u32>,
    #[serde(borrow)]
    key: RowKey<'a>,
    kind: &'a str,
    time: Option<i64>,
    #[serde(with = "serde_bytes")]
    body: &'a [u8],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum RowKey<'a> {
    /// In an edge list.
    SameAsName,
    Exported(Option<&'a str>),
}

impl<'a> Row<'a> {
    pub fn key(&self) -> Option<&'a str> {
        match self.key {
            RowKey::SameAsName => Some(self.name),
            RowKey::Exported(key) => key,
        }
    }

    pub fn event(&self) -> Option<Event<'a>> {
        (!self.kind.is_empty()).then_some(Event { kind: self.kind, time: self.time, body: self.body })
    }
}

/// Takes a file's rows, and sorts them by name and number.
pub struct Rows<'a> {
    pub options: &'a Options,
    pub memory: Memory,
    sorter: Sorter,
    /// What other threads have read.
    sections: Vec<SortedRows>,
    /// Of the last row. Rows that follow one another in the file have consecutive numbers.
    number: u64,
    count: u64,
    has_export: bool,
    exported_nodes: u64,
    /// Of the last row of an export.
    last_id: String,
    apostrophes: Evidence,
    encoded: Vec<u8>,
    path: PathEnd,
    /// Some key is a number of JSON with an exponent, and so is not read as it is written.
    pub has_exponents: bool,
}

pub struct SortedRows {
    pub records: Records,
    pub count: u64,
    /// Some row is of an export.
    pub has_export: bool,
    /// At least as many as it has.
    pub exported_nodes: u64,
    pub apostrophes: Evidence,
}

/// How far an exported path has come.
#[derive(Default)]
struct PathEnd {
    nodes: u64,
    id: String,
    parent: String,
}

impl PathEnd {
    fn parent_of(&mut self, id: &str, depth: &str) -> Result<&str> {
        if id != self.id {
            ensure!(
                depth.parse() == Ok(self.nodes),
                "it is an export without parents, and has the depth {depth:?} where a whole path has {}; export \
                 the path with all its nodes",
                self.nodes
            );
            self.parent = std::mem::replace(&mut self.id, id.into());
            self.nodes += 1;
        } else if !id.is_empty() {
            ensure!(
                depth.parse() == Ok(self.nodes - 1),
                "the id {id} comes again at another depth, so it may have lost digits; in a spreadsheet, load id as text"
            );
        }
        Ok(&self.parent)
    }
}

impl<'a> Rows<'a> {
    pub fn new(options: &'a Options, memory: Memory, threads: Threads) -> Self {
        Rows {
            options,
            memory,
            sorter: Sorter::with(threads),
            sections: Vec::new(),
            number: 0,
            count: 0,
            has_export: false,
            exported_nodes: 0,
            last_id: String::new(),
            apostrophes: Evidence::default(),
            encoded: Vec::new(),
            path: PathEnd::default(),
            has_exponents: false,
        }
    }

    /// Checks the row and passes it on, unless it is blank.
    pub fn emit(&mut self, mut cells: Cells<'_>, header: &Header, place: u64) -> Result<()> {
        if cells.is_blank() {
            return Ok(());
        }
        for column in [Column::Key, Column::ParentKey, Column::Kind, Column::Body] {
            let text =
                self.apostrophes.read(cells.get(column), header.writer, self.options.apostrophes, place);
            cells.set(column, text);
        }
        let (cells, links) = (&cells, header.links);
        let (mut above, mut decoded) = ("", Vec::new());
        if links == Links::Order {
            let text = |column| cells.text(column, limits::KEY_BYTES);
            above = self.path.parent_of(text(Column::Id)?, text(Column::Depth)?)?;
        }
        let row = Row { place, ..Row::of(cells, links, above, self.options, &mut decoded)? };
        (self.number, self.count) = (self.number + 1, self.count + 1);
        self.has_export |= row.is_export;
        if row.is_export && row.name != self.last_id {
            row.name.clone_into(&mut self.last_id);
            self.exported_nodes += 1;
            if self.exported_nodes.is_multiple_of(NODES_BETWEEN_CHECKS) {
                self.memory.check_nodes(self.exported_nodes, true)?;
            }
        }
        self.encoded.clear();
        self.sorter.push(&numbered(row.name, self.number), postcard::to_io(&row, &mut self.encoded)?)
    }

    /// Reads each section of a file on a thread of its own. Its rows' numbers follow the one that is given with it.
    pub fn read_sections<Section: Sync>(
        &mut self,
        sections: &[(u64, Section)],
        read: impl Fn(&Section, &mut Rows<'_>) -> Result<()> + Sync,
    ) -> Result<()> {
        let Rows { options, memory, .. } = *self;
        let threads = Threads(memory.threads().0 / sections.len().max(1));
        self.sections = Threads(sections.len()).each(sections, |(number, section)| {
            let mut rows = Rows { number: *number, ..Rows::new(options, memory, threads) };
            read(section, &mut rows)?;
            rows.finish()
        })?;
        Ok(())
    }

    pub fn finish(mut self) -> Result<SortedRows> {
        let Rows { count, has_export, exported_nodes, apostrophes, .. } = self;
        self.sections.push(SortedRows {
            records: self.sorter.finish()?,
            count,
            has_export,
            exported_nodes,
            apostrophes,
        });
        Ok(SortedRows {
            count: self.sections.iter().map(|section| section.count).sum(),
            has_export: self.sections.iter().any(|section| section.has_export),
            exported_nodes: self.sections.iter().map(|section| section.exported_nodes).sum(),
            apostrophes: self.sections.iter().fold(Evidence::default(), |all, one| all.and(one.apostrophes)),
            records: self.sections.into_iter().map(|section| section.records).collect(),
        })
    }
}

impl<'a> Row<'a> {
    /// `above` is the node before it in an exported path, and `decoded` takes a body in base64.
    fn of(
        cells: &Cells<'a>,
        links: Links,
        above: &'a str,
        options: &'a Options,
        decoded: &'a mut Vec<u8>,
    ) -> Result<Self> {
        let text = |column| cells.text(column, limits::KEY_BYTES);
        ensure!(cells.get(Column::Events).is_empty(), "events must be a list of objects, in JSON or Parquet");
        let key = text(Column::Key)?;
        let (name, parent) = match links {
            Links::Keys => (key, text(Column::ParentKey)?),
            Links::Ids => match (text(Column::Id)?, text(Column::Parent)?) {
                (root, parent) if parent == root => (root, ""),
                link => link,
            },
            Links::Order => (text(Column::Id)?, above),
        };
        let (key, naming) = match links {
            Links::Keys => (RowKey::SameAsName, "key"),
            _ => (RowKey::Exported((cells.has_key || !key.is_empty()).then_some(key)), "id"),
        };
        ensure!(!name.is_empty(), "the {naming} is empty; every row names its node");

        let time = spelling::time(text(Column::Time)?.trim(), options)?;
        *decoded =
            BASE64_STANDARD.decode(cells.get(Column::BodyBase64)).context("body_base64 is not base64")?;
        let mut body = cells.get(Column::Body);
        if !decoded.is_empty() {
            ensure!(body.is_empty(), "the row has both a body and a body_base64");
            body = decoded;
        }
        let limit = limits::BODY_BYTES;
        ensure!(body.len() <= limit, "the body has {} bytes, and the limit is {limit}", body.len());

        let mut kind = utf8(cells.get(Column::Kind))?;
        if kind.is_empty() && (time.is_some() || !body.is_empty()) {
            kind = options.kind.as_deref().filter(|kind| !kind.is_empty()).context(
                "the row has a time or a body but no kind; to make such rows events, add --kind KIND",
            )?;
        }
        let limit = limits::KIND_BYTES;
        ensure!(kind.len() <= limit, "the kind has {} bytes, and the limit is {limit}", kind.len());
        ensure!(!kind.contains(','), "the kind {kind:?} has a comma, which a kind may not");
        Ok(Row {
            place: 0,
            name,
            parent,
            has_parent_list: cells.has_parent_list,
            part: cells.part,
            is_export: links != Links::Keys,
            birth: Some(text(Column::Birth)?.trim())
                .filter(|birth| !birth.is_empty())
                .map(str::parse)
                .transpose()?,
            depth: utf8(cells.get(Column::Depth)).ok().and_then(whole_depth),
            key,
            kind,
            time,
            body,
        })
    }
}

/// A data frame may have made it a float.
fn whole_depth(text: &str) -> Option<u32> {
    text.trim().trim_end_matches(".0").parse().ok()
}

pub fn utf8(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|_| anyhow!("the text is not UTF-8; save the file as UTF-8"))
}
