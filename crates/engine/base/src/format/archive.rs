//! A partition's old runs, which are never merged again. The manifest names none of them: two tables say
//! where each thing in them is.

use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::file::Extent;
use super::manifest::Run;
use super::record::Record;
use super::rows::{self, Term};
use super::table::{Row, Table};
use super::tally::Sum;
use crate::base::wire::{Reader, Writer};
use crate::base::{TableSettings, Tiers, id};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Archive {
    /// Its runs hold the slots below this.
    pub end: u64,
    pub totals: Totals,
    pub pointers: Table<Pointer>,
    /// A copy of the runs' index rows, marks aside.
    pub rows: Table<rows::Row>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub runs: u64,
    /// The runs' files, and each one's record.
    pub files: u64,
    pub bytes: u64,
    /// When the last slot was written.
    pub last_ms: u64,
    /// No stream that starts after this id is in any run.
    pub last_id: Option<NodeId>,
    pub of_runs: Sum,
    /// Of what the two tables hold.
    pub of_tables: Sum,
}

impl Totals {
    pub fn add(&mut self, later: &Totals) {
        self.runs += later.runs;
        self.files += later.files;
        self.bytes += later.bytes;
        self.last_ms = later.last_ms;
        self.last_id = self.last_id.max(later.last_id);
        self.of_runs += later.of_runs;
        self.of_tables += later.of_tables;
    }
}

/// An archived run is an object of its own.
impl Record for Run {
    const MAGIC: [u8; 4] = *b"RLRN";
}

/// Leads from a target to a file, and says how much of the file to read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pointer {
    pub target: Target,
    pub file: u64,
    pub len: u32,
    /// Where the heads of the target's stream lie in the file, so that they can be read beside its index. It is only a hint.
    pub heads: Option<Extent>,
}

/// The tag of a [`Target::Ids`] that has a hint.
const WITH_HEADS: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Target {
    /// The complement of a stream's first id in a file. So the next target after an id's complement leads to
    /// the index of the file that holds the id.
    Ids(u64),
    /// The last slot of a run. It leads to the run's record.
    Run(u64),
    /// A job whose first `len` files are archived, which tells them from garbage.
    Job(u64),
}

impl Target {
    pub fn id(id: NodeId) -> Target {
        Target::Ids(!id)
    }

    pub fn hash(self) -> Option<u64> {
        match self {
            Target::Ids(complement) => Some(id::stream_start(!complement)),
            Target::Run(_) | Target::Job(_) => None,
        }
    }

    fn numbers(self) -> (u64, u64) {
        match self {
            Target::Ids(number) => (0, number),
            Target::Run(number) => (1, number),
            Target::Job(number) => (2, number),
        }
    }
}

impl Pointer {
    pub fn sum(&self) -> Sum {
        let (tag, number) = self.target.numbers();
        rows::sum_row(&[number, self.file, u64::from(self.len) << 2 | tag])
    }
}

impl Row for Pointer {
    type Key = Target;

    fn key(&self) -> Target {
        self.target
    }

    fn hashes(&self) -> [Option<u64>; 2] {
        [self.target.hash(), None]
    }

    fn encode(rows: &[Self], page: &mut Vec<u8>) {
        let mut before = (0, 0);
        for &Pointer { target, file, len, heads } in rows {
            let (tag, number) = target.numbers();
            debug_assert!(heads.is_none() || matches!(target, Target::Ids(_)));
            page.number(u64::from(len) << 2 | heads.map_or(tag, |_| WITH_HEADS));
            page.number(number.wrapping_sub(before.0));
            page.number(file.wrapping_sub(before.1) as i64);
            heads.iter().flat_map(|heads| [heads.start, heads.len]).for_each(|number| page.number(number));
            before = (number, file);
        }
    }

    fn decode(page: &[u8]) -> Option<Vec<Self>> {
        let (mut reader, mut rows, mut number, mut file) = (Reader(page), Vec::new(), 0u64, 0u64);
        while !reader.0.is_empty() {
            let tagged: u64 = reader.number()?;
            number = number.wrapping_add(reader.number()?);
            file = file.wrapping_add_signed(reader.number()?);
            let target = [Target::Ids, Target::Run, Target::Job, Target::Ids][tagged as usize & 3](number);
            let heads = match tagged & 3 {
                WITH_HEADS => Some(Extent { start: reader.number()?, len: reader.number()? }),
                _ => None,
            };
            rows.push(Pointer { target, file, len: u32::try_from(tagged >> 2).ok()?, heads });
        }
        Some(rows)
    }

    /// Pointers are few, and every path needs them.
    fn settings(usual: &TableSettings) -> TableSettings {
        let flat = Tiers { runs: 2, growth: 64 };
        TableSettings { small: flat, large: flat, ..*usual }
    }
}

impl Row for rows::Row {
    type Key = Self;

    fn key(&self) -> Self {
        *self
    }

    fn hashes(&self) -> [Option<u64>; 2] {
        [Some(Term::of(self).hash()), None]
    }

    fn encode(rows: &[Self], page: &mut Vec<u8>) {
        rows::encode_rows(rows, page);
    }

    fn decode(page: &[u8]) -> Option<Vec<Self>> {
        Some(rows::decode_rows(page))
    }

    fn pack(rows: &[Self]) -> Vec<u8> {
        rows::pack_keys(rows).unwrap_or_else(|| super::table::compressed(rows))
    }

    fn unpack(page: &[u8]) -> Option<Vec<Self>> {
        rows::expand(page)
    }

    /// With a key on every node these are the most that a tree rewrites, so large runs are many. Each then takes
    /// little room in the root, and no lookup reads much of it: its filters would never stay in a cache.
    fn settings(usual: &TableSettings) -> TableSettings {
        TableSettings {
            small: Tiers { runs: 2, growth: 8 },
            large: Tiers { runs: 8, growth: 8 },
            root_segments: usual.root_segments.min(4),
            list_entries: usual.list_entries.min(512),
            filtered_rows: 64 * usual.file_rows as u64,
            ..*usual
        }
    }
}
