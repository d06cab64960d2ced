//! Running totals of a batch, a log slot or a partition.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::table::Row;
use crate::base::wire::{Reader, Writer};

/// A slot's header or a manifest counts kinds only while they take this little, at [`KIND_BYTES`] and its
/// name for each. Every node that follows a log holds all its headers.
const FEW_KINDS_BYTES: usize = 6 << 10;
const KIND_BYTES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub max_depth: u32,
    /// Entry k counts the nodes of exactly level k.
    pub levels: Vec<u64>,
    pub kinds: BTreeMap<String, u64>,
    /// In a slot: `kinds` does not count, and the blocks' heads do. In a manifest: an earlier format has
    /// dropped some counts.
    pub kinds_truncated: bool,
}

impl Tally {
    pub fn nodes(&self) -> u64 {
        self.levels.iter().sum()
    }

    pub fn count_nodes(&mut self, level: usize, nodes: u64) {
        if self.levels.len() <= level {
            self.levels.resize(level + 1, 0);
        }
        self.levels[level] += nodes;
    }

    pub fn count_events(&mut self, kind: &str, events: u64) {
        if let Some(count) = self.kinds.get_mut(kind) {
            *count += events;
        } else if !self.kinds_truncated {
            self.kinds.insert(kind.to_owned(), events);
            if !are_few(&self.kinds) {
                self.give_up_kinds();
            }
        }
    }

    pub fn add(&mut self, other: &Tally) {
        self.add_nodes(other);
        if other.kinds_truncated {
            self.give_up_kinds();
        }
        other.kinds.iter().for_each(|(kind, &events)| self.count_events(kind, events));
    }

    /// Leaves the kinds out.
    pub fn add_nodes(&mut self, other: &Tally) {
        self.max_depth = self.max_depth.max(other.max_depth);
        other.levels.iter().enumerate().for_each(|(level, &nodes)| self.count_nodes(level, nodes));
    }

    fn give_up_kinds(&mut self) {
        (self.kinds, self.kinds_truncated) = (BTreeMap::new(), true);
    }
}

pub fn are_few(kinds: &BTreeMap<String, u64>) -> bool {
    kinds.keys().map(|kind| KIND_BYTES + kind.len()).sum::<usize>() <= FEW_KINDS_BYTES
}

/// Exact counts of the kinds that sort first. One that is pushed out never comes back.
pub struct KindCounts {
    pub events: BTreeMap<String, u64>,
    pub has_more: bool,
    most: usize,
    only: Option<fn(&str) -> bool>,
    after: String,
}

impl KindCounts {
    pub fn first(most: usize) -> Self {
        KindCounts { events: BTreeMap::new(), has_more: false, most, only: None, after: String::new() }
    }

    /// Passes over all other kinds.
    pub fn of(self, only: Option<fn(&str) -> bool>) -> Self {
        KindCounts { only, ..self }
    }

    /// For the kinds that these had no room for.
    pub fn rest(&self) -> Option<Self> {
        let (last, _) = self.events.last_key_value().filter(|_| self.has_more)?;
        Some(KindCounts { after: last.clone(), ..KindCounts::first(self.most).of(self.only) })
    }

    pub fn is_full(&self) -> bool {
        self.has_more && self.events.len() == self.most
    }

    /// Whether there is no room for this kind, or for any that sorts later.
    pub fn is_past(&self, kind: &str) -> bool {
        self.is_full() && self.events.last_key_value().is_none_or(|(last, _)| last.as_str() < kind)
    }

    pub fn add(&mut self, kind: &str, events: u64) {
        if kind <= self.after.as_str() || self.is_past(kind) {
            return;
        } else if let Some(count) = self.events.get_mut(kind) {
            *count += events;
            return;
        } else if self.only.is_some_and(|is_wanted| !is_wanted(kind)) {
            return;
        }
        self.events.insert(kind.to_owned(), events);
        if self.events.len() > self.most {
            self.events.pop_last();
            self.has_more = true;
        }
    }

    pub fn add_all(&mut self, counts: &BTreeMap<String, u64>) {
        counts.iter().for_each(|(kind, &events)| self.add(kind, events));
    }
}

/// A row of the table that counts a partition's kinds once they are many.
#[derive(Clone, Debug, PartialEq)]
pub struct KindCount {
    pub kind: Arc<str>,
    pub events: u64,
}

impl Row for KindCount {
    type Key = Arc<str>;

    fn key(&self) -> Arc<str> {
        self.kind.clone()
    }

    fn hashes(&self) -> [Option<u64>; 2] {
        [None, None]
    }

    fn encode(rows: &[Self], page: &mut Vec<u8>) {
        for row in rows {
            page.field(row.kind.as_bytes());
            page.number(row.events);
        }
    }

    fn decode(page: &[u8]) -> Option<Vec<Self>> {
        let (mut reader, mut rows) = (Reader(page), Vec::new());
        while !reader.0.is_empty() {
            rows.push(KindCount {
                kind: str::from_utf8(reader.field()?).ok()?.into(),
                events: reader.number()?,
            });
        }
        Some(rows)
    }

    fn absorb(&mut self, other: &Self) {
        self.events += other.events;
    }

    fn memory_bytes(&self) -> usize {
        KIND_BYTES + self.kind.len()
    }
}

/// An order-free checksum of nodes and index rows. A merge's output must have the sum of its inputs'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum(pub u64);

impl std::ops::AddAssign for Sum {
    fn add_assign(&mut self, other: Sum) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

impl std::iter::Sum for Sum {
    fn sum<I: Iterator<Item = Sum>>(sums: I) -> Sum {
        Sum(sums.fold(0, |total, sum| total.wrapping_add(sum.0)))
    }
}
