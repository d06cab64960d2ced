//! One node, while its rows come in.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use rootline_protocol::{Event, Payloads, limits};

use super::Options;
use super::source::Row;
use crate::births::Name;

pub struct Gathered {
    pub name: String,
    /// Only where it is not the name, as in an export.
    other_key: Option<Option<String>>,
    pub birth: Option<Name>,
    pub depth: Option<u32>,
    pub parent: String,
    pub has_parent_list: bool,
    /// Of its first row.
    pub place: u64,
    /// The encoded rows that have an event, with their numbers.
    rows: Vec<(u64, Vec<u8>)>,
    pub event_bytes: usize,
    /// The last row's [`Row::part`].
    part: u64,
    is_export: bool,
    has_other_parts: bool,
    /// Where a later export has the node again, how many of its events that has given.
    repeated: Option<usize>,
    has_other_parents: bool,
}

impl Gathered {
    pub fn new(row: &Row<'_>) -> Self {
        Gathered {
            name: row.name.into(),
            other_key: (row.key() != Some(row.name)).then(|| row.key().map(String::from)),
            birth: row.birth,
            depth: row.depth,
            parent: row.parent.into(),
            has_parent_list: row.has_parent_list,
            place: row.place,
            rows: Vec::new(),
            event_bytes: 0,
            part: row.part,
            is_export: row.is_export,
            has_other_parts: false,
            repeated: None,
            has_other_parents: false,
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
        // A placeholder gives way to the true birth once that is known.
        let births = [self.birth, row.birth].map(|birth| birth.filter(|birth| birth.tree.is_real()));
        ensure!(
            births.contains(&None) || births[0] == births[1],
            "the id {key} comes again with another birth. If it has lost digits in a spreadsheet, load id and parent as \
             text. If the exports of several trees were joined, import them one after the other"
        );
        self.birth = births[0].or(births[1]).or(self.birth).or(row.birth);
        self.has_other_parents |= row.parent != self.parent;
        let begins_part = std::mem::replace(&mut self.part, row.part) != row.part;
        self.has_other_parts |= begins_part;
        if begins_part && self.is_export {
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
        self.check_fits(self.event_bytes)
    }

    /// A node must fit a batch.
    fn check_fits(&self, bytes: usize) -> Result<()> {
        let (key, limit) = (&self.name, limits::BATCH_BYTES);
        ensure!(bytes <= limit, "the events of {key:?} have over {limit} bytes, which is the limit");
        Ok(())
    }

    pub fn payload(&mut self) -> Result<Payloads> {
        self.check_repeat_is_whole()?;
        self.check_lies_together()?;
        self.drop_repeats_of_other_parents()?;
        self.check_parts_differ()?;
        let mut payloads =
            Payloads::with_capacity(1, self.name.len() + self.event_bytes + 16 * self.rows.len());
        payloads.push(self.key(), events(&self.rows)?);
        self.check_fits(payloads.byte_len())?;
        Ok(payloads)
    }

    /// A join with a table of parents gives all of a node's events once for each.
    fn drop_repeats_of_other_parents(&mut self) -> Result<()> {
        if !self.has_other_parents {
            return Ok(());
        }
        let (mut numbers, mut groups, mut group_of_row) = (HashMap::new(), Vec::new(), Vec::new());
        for (_, row) in &self.rows {
            let (row, next) = (postcard::from_bytes::<Row<'_>>(row)?, numbers.len());
            let group = *numbers.entry(row.parent).or_insert(next);
            groups.resize_with(numbers.len(), Vec::new);
            groups[group].extend(row.event().map(|event| (event.kind, event.time, event.body)));
            group_of_row.push(group);
        }
        let (mut lists, mut events, mut is_kept) = (HashSet::new(), HashSet::<&(_, _, _)>::new(), Vec::new());
        for group in &groups {
            let is_new = lists.insert(group);
            ensure!(
                !is_new || !group.iter().any(|event| events.contains(event)),
                "the rows of {:?} for one parent repeat only some events of those for another, so these may be \
                 meant once or twice; give its events under one parent",
                self.name
            );
            events.extend(group);
            is_kept.push(is_new);
        }
        let mut group_of_row = group_of_row.into_iter();
        self.rows.retain(|_| group_of_row.next().is_some_and(|group| is_kept[group]));
        Ok(())
    }

    fn check_lies_together(&self) -> Result<()> {
        // An export has a node's rows together. Rows that lie apart were reordered, or are the node again.
        let mut runs = self.rows.chunk_by(|(a, _), (b, _)| a + 1 == *b);
        if let (true, Some(first), Some(second)) = (self.is_export, runs.next(), runs.next()) {
            ensure!(
                events(first)? != events(second)?,
                "the node {:?} has the same events in two places; if exports were joined, keep the header of each",
                self.name
            );
        }
        Ok(())
    }

    /// Edge lists that were joined may each have the trunk that they share, and a later one may have more of its events.
    fn check_parts_differ(&self) -> Result<()> {
        if !self.has_other_parts {
            return Ok(());
        }
        let mut parts = HashMap::<_, Vec<_>>::new();
        for (_, row) in &self.rows {
            let row = postcard::from_bytes::<Row<'_>>(row)?;
            let event = row.event().map(|event| (event.kind, event.time, event.body));
            parts.entry(row.part).or_default().extend(event);
        }
        let mut lists = Vec::from_iter(parts.values());
        lists.sort_unstable();
        ensure!(
            !lists.windows(2).any(|pair| pair[1].starts_with(pair[0])),
            "the node {:?} comes again with the same events, which may be meant once or twice; remove the \
             repeat, or for twice give all of them under one header or in one list",
            self.name
        );
        Ok(())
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

fn events<'a>(rows: &'a [(u64, Vec<u8>)]) -> Result<Vec<Event<'a>>> {
    let rows = rows.iter().map(|(_, row)| postcard::from_bytes::<Row<'_>>(row));
    let events = rows.filter_map(|row| row.map(|row| row.event()).transpose());
    Ok(events.collect::<Result<_, _>>()?)
}
