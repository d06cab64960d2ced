//! One node, while its rows come in.

use anyhow::{Result, bail, ensure};
use rootline_protocol::{Event, Payloads, limits};

use super::Options;
use super::source::Row;

/// A node must fit a batch, in which each event also takes a time and offsets.
pub const NODE_BYTES: usize = limits::BATCH_BYTES - (2 << 20);

pub struct Gathered {
    pub name: String,
    /// Only where it is not the name, as in an export.
    pub other_key: Option<Option<String>>,
    pub parent: String,
    /// Of its first row.
    pub place: u64,
    /// The encoded rows that have an event, with their numbers.
    rows: Vec<(u64, Vec<u8>)>,
    pub event_bytes: usize,
    /// The last row's [`Row::export`].
    export: Option<u64>,
    /// Where a later export has the node again, how many of its events that has given.
    repeated: Option<usize>,
}

impl Gathered {
    pub fn new(row: &Row<'_>) -> Self {
        Gathered {
            name: row.name.into(),
            other_key: (row.key() != Some(row.name)).then(|| row.key().map(String::from)),
            parent: row.parent.into(),
            place: row.place,
            rows: Vec::new(),
            event_bytes: 0,
            export: row.export,
            repeated: None,
        }
    }

    /// `number` counts all rows of the file.
    pub fn add(
        &mut self,
        row: &Row<'_>,
        number: u64,
        encoded: &[u8],
        place: &str,
        options: &Options,
    ) -> Result<()> {
        let key = row.name;
        if row.parent != self.parent && !options.first_parent {
            let name = |parent: &str| if parent.is_empty() { "none".into() } else { format!("{parent:?}") };
            let (first, second) = (name(&self.parent), name(row.parent));
            bail!(
                "the key {key:?} has two parents: {first} on {place} {}, and {second} here; to keep the first, add --first-parent",
                self.place
            );
        }
        self.check_same(row.key() == self.key())?;
        if std::mem::replace(&mut self.export, row.export) != row.export {
            self.check_repeat_is_whole()?;
            self.repeated = Some(0);
        }
        let Some(event) = row.event() else { return Ok(()) };
        if let Some(index) = self.repeated {
            self.repeated = Some(index + 1);
            return self.check_same(events(self.rows.get(index..=index).unwrap_or_default())? == [event]);
        }
        self.rows.push((number, encoded.into()));
        self.event_bytes += event.kind.len() + event.body.len();
        let limit = limits::NODE_EVENTS;
        ensure!(self.rows.len() <= limit, "the node {key:?} has over {limit} events, which is the limit");
        ensure!(
            self.event_bytes <= NODE_BYTES,
            "the events of {key:?} have over {NODE_BYTES} bytes, which is the limit"
        );
        Ok(())
    }

    pub fn payload(&self) -> Result<Payloads> {
        self.check_repeat_is_whole()?;
        // An export has a node's rows together. Rows that lie apart were reordered, or are the node again.
        let mut runs = self.rows.chunk_by(|(a, _), (b, _)| a + 1 == *b);
        if let (Some(_), Some(first), Some(second)) = (self.export, runs.next(), runs.next()) {
            ensure!(
                events(first)? != events(second)?,
                "the node {:?} has the same events in two places; if exports were joined, keep the header of each",
                self.name
            );
        }
        let mut payloads =
            Payloads::with_capacity(1, self.name.len() + self.event_bytes + 16 * self.rows.len());
        payloads.push(self.key(), events(&self.rows)?);
        Ok(payloads)
    }

    fn key(&self) -> Option<&str> {
        self.other_key.as_ref().map_or(Some(&self.name), Option::as_deref)
    }

    fn check_repeat_is_whole(&self) -> Result<()> {
        self.check_same(self.repeated.is_none_or(|events| events == self.rows.len()))
    }

    fn check_same(&self, is_same: bool) -> Result<()> {
        ensure!(is_same, "the node {:?} comes again with another key or other events", self.name);
        Ok(())
    }
}

fn events(rows: &[(u64, Vec<u8>)]) -> Result<Vec<Event<'_>>> {
    let rows = rows.iter().map(|(_, row)| postcard::from_bytes::<Row<'_>>(row));
    Ok(rows.filter_map(|row| row.map(|row| row.event()).transpose()).collect::<Result<_, _>>()?)
}
