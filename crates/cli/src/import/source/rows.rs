//! Turns the cells of any format into rows that are within the limits.

use anyhow::{Context, Result, anyhow, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rootline_protocol::{Event, limits};
use serde::{Deserialize, Serialize};

use super::header::{Column, Header, Links};
use crate::import::former::Reading;
use crate::import::{Memory, Options, spelling};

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
    /// Where 0.4.0 may have read something else.
    former: [Option<&'a [u8]>; Column::ALL.len()],
    /// The cells that differ in a [`Reading::Unadvised`], with those of one reading together.
    pub unadvised: &'a [(Reading, Column, &'a [u8])],
    /// See [`Header::once_skipped`].
    once_skipped: [bool; Column::ALL.len()],
}

impl<'a> Cells<'a> {
    pub fn set(&mut self, column: Column, cell: &'a [u8]) {
        self.cells[column as usize] = cell;
    }

    pub fn set_former(&mut self, column: Column, cell: &'a [u8]) {
        self.former[column as usize] = Some(cell);
    }

    /// For a row's header, and then for that of an item of its events.
    pub fn under(mut self, header: &Header) -> Self {
        let were_events_skipped = self.once_skipped[Column::Events as usize];
        for column in header.columns.iter().flatten() {
            self.once_skipped[*column as usize] |=
                were_events_skipped || header.once_skipped.contains(column);
        }
        self
    }

    /// Only if they differ.
    fn former(&self, reading: Reading) -> Option<Cells<'a>> {
        let cells = std::array::from_fn(|column| match self.former[column] {
            _ if self.once_skipped[column] => b"",
            Some(former) if reading == Reading::Former => former,
            _ => self.cells[column],
        });
        let has_key = self.has_key && !self.once_skipped[Column::Key as usize];
        (cells != self.cells).then_some(Cells { cells, has_key, ..*self })
    }

    /// The readings in which the row differs.
    fn others(&self) -> impl Iterator<Item = (Reading, Cells<'a>)> {
        let unadvised = self.unadvised.chunk_by(|a, b| a.0 == b.0).map(|changes| {
            let mut cells = *self;
            changes.iter().for_each(|&(_, column, cell)| cells.set(column, cell));
            (changes[0].0, cells)
        });
        Reading::RELEASES
            .into_iter()
            .filter_map(|reading| Some((reading, self.former(reading)?)))
            .chain(unadvised)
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
        Ok(self.under(header))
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
#[derive(Default, Serialize, Deserialize)]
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
    #[serde(borrow)]
    key: RowKey<'a>,
    kind: &'a str,
    time: Option<i64>,
    #[serde(with = "serde_bytes")]
    body: &'a [u8],
    #[serde(borrow)]
    former: Vec<Former<'a>>,
    /// The other bodies of those readings, each once.
    #[serde(borrow)]
    former_bodies: Vec<&'a serde_bytes::Bytes>,
}

/// A row as an earlier release read it, where that differs.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Former<'a> {
    reading: Reading,
    name: &'a str,
    parent: &'a str,
    #[serde(borrow)]
    key: RowKey<'a>,
    kind: &'a str,
    time: Option<i64>,
    /// Its place in [`Row::former_bodies`], if it differs.
    body: Option<usize>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
enum RowKey<'a> {
    /// In an edge list.
    #[default]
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

    /// Such a row is kept only for its other reading.
    pub fn is_blank(&self) -> bool {
        self.name.is_empty()
    }

    pub fn was_misread(&self) -> bool {
        !self.former.is_empty()
    }

    /// The readings in which it differs, each with whether it then has another name.
    pub fn other_readings(&self) -> impl Iterator<Item = (Reading, bool)> {
        self.former.iter().map(|former| (former.reading, former.name != self.name))
    }

    pub fn in_reading(self, reading: Reading) -> Row<'a> {
        match self.former.iter().find(|former| former.reading == reading) {
            Some(&Former { name, parent, key, kind, time, body, .. }) => {
                let body = body.map_or(self.body, |body| self.former_bodies[body]);
                Row { name, parent, key, kind, time, body, ..self }
            }
            None => self,
        }
    }

    /// As [`Self::in_reading`], and without the others.
    pub fn only_in_reading(self, reading: Reading) -> Row<'a> {
        Row { former: Vec::new(), former_bodies: Vec::new(), ..self.in_reading(reading) }
    }

    pub fn event(&self) -> Option<Event<'a>> {
        (!self.kind.is_empty()).then_some(Event { kind: self.kind, time: self.time, body: self.body })
    }
}

pub struct Rows<'a> {
    pub options: &'a Options,
    pub memory: Memory,
    sink: &'a mut dyn FnMut(Row<'_>) -> Result<()>,
    path: PathEnd,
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
    pub fn new(options: &'a Options, memory: Memory, sink: &'a mut dyn FnMut(Row<'_>) -> Result<()>) -> Self {
        Rows { options, memory, sink, path: PathEnd::default() }
    }

    /// Checks the row and passes it on, unless it is blank in every reading.
    pub fn emit(&mut self, cells: &Cells<'_>, links: Links, place: u64) -> Result<()> {
        let mut above = "";
        if links == Links::Order && !cells.is_blank() {
            let text = |column| cells.text(column, limits::KEY_BYTES);
            above = self.path.parent_of(text(Column::Id)?, text(Column::Depth)?)?;
        }
        let mut decoded = Vec::new();
        let mut others = Vec::from_iter(cells.others().map(|(reading, cells)| (reading, cells, Vec::new())));
        let mut row = Row { place, ..Row::of(cells, links, above, self.options, &mut decoded)? };
        for (reading, cells, decoded) in &mut others {
            // If this fails, that release refused the file.
            if let Ok(Row { name, parent, key, kind, time, body, .. }) =
                Row::of(cells, links, above, self.options, decoded)
            {
                let bodies = &mut row.former_bodies;
                let body = (body != row.body).then(|| {
                    bodies.iter().position(|&other| **other == *body).unwrap_or_else(|| {
                        bodies.push(body.into());
                        bodies.len() - 1
                    })
                });
                row.former.push(Former { reading: *reading, name, parent, key, kind, time, body });
            }
        }
        if row.is_blank() && !row.was_misread() { Ok(()) } else { (self.sink)(row) }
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
        if cells.is_blank() {
            return Ok(Row::default());
        }
        let text = |column| cells.text(column, limits::KEY_BYTES);
        ensure!(cells.get(Column::Events).is_empty(), "events must be a list of objects, in JSON or Parquet");
        let key = text(Column::Key)?;
        let (name, parent) = match links {
            Links::Keys => (key, text(Column::ParentKey)?),
            Links::Ids => (text(Column::Id)?, text(Column::Parent)?),
            Links::Order => (text(Column::Id)?, above),
        };
        let (key, naming) = match links {
            Links::Keys => (RowKey::SameAsName, "key"),
            _ => (RowKey::Exported((cells.has_key || !key.is_empty()).then_some(key)), "id"),
        };
        ensure!(!name.is_empty(), "the {naming} is empty; every row names its node");

        let time = spelling::time(text(Column::Time)?.trim(), options.time_unit)?;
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
            key,
            kind,
            time,
            body,
            former: Vec::new(),
            former_bodies: Vec::new(),
        })
    }
}

pub fn utf8(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|_| anyhow!("the text is not UTF-8; save the file as UTF-8"))
}
