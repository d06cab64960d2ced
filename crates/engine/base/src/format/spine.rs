//! A row of the **spine**: where the path to a cell's top leaves each earlier cell, and when.
//!
//! With it a query asks for all those cells at once, and only in the runs that can have them.
//!
//! ```text
//! path    root ... cell a ... x [loose y] ... cell b ... top ... the row's cell
//! exits   top in b, y which is loose, x in a
//! ```
//!
//! A **trunk** is a copy of a path from one high node to the next, in a sorted file that no run names. Its exit stands for
//! all the cells and loose stays in between.
//!
//! Pages are postcard, and the table's filter holds each row's cell. Of two rows whose cells share a hash, one is kept.

use std::cmp::Reverse;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::file::Extent;
use super::table::Row;
use crate::base::TableSettings;
use crate::skiptree::Link;

/// A row is so many times larger than those of other tables.
pub const LARGER: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpineRow {
    pub cell: u32,
    /// From the cell's top upwards. Each is an ancestor of the one before.
    pub exits: Vec<Exit>,
    /// The top's tower from a few levels higher up. If there is any, the exits end at the deepest, whose own row goes on.
    pub links: Vec<Link>,
}

/// The last node that a path has in a cell, or in a loose stay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exit {
    pub node: Link,
    /// `None` if it is loose.
    pub cell: Option<u32>,
    /// The Unix time of its stamp.
    pub second: u64,
    /// If there are any, they hold the path from below the next exit down to this one.
    pub trunk: Vec<TrunkPage>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrunkPage {
    pub depths: Range<u32>,
    pub file: u64,
    pub extent: Extent,
    /// If it is a copy: its head, its digest's keys, its keys and its body.
    pub copy: Option<[Extent; 4]>,
}

impl SpineRow {
    pub fn top(&self) -> Option<Link> {
        self.exits.first().map(|exit| exit.node)
    }
}

impl Row for SpineRow {
    type Key = u32;

    fn key(&self) -> u32 {
        self.cell
    }

    fn hashes(&self) -> [Option<u64>; 2] {
        [Some(self.cell.into()), None]
    }

    fn encode(rows: &[Self], page: &mut Vec<u8>) {
        *page = postcard::to_extend(rows, std::mem::take(page)).expect("rows are plain data");
    }

    fn decode(page: &[u8]) -> Option<Vec<Self>> {
        postcard::from_bytes(page).ok()
    }

    /// A row is written again when trunks shorten it.
    fn absorb(&mut self, other: &Self) {
        let worth =
            |row: &Self| (row.exits.first().map(|top| !top.trunk.is_empty()), Reverse(row.exits.len()));
        if other.top() == self.top() && worth(other) > worth(self) {
            self.clone_from(other);
        }
    }

    fn memory_bytes(&self) -> usize {
        let trunks = self.exits.iter().map(|exit| size_of_val(&exit.trunk[..])).sum::<usize>();
        size_of::<Self>() + size_of_val(&self.exits[..]) + trunks + size_of_val(&self.links[..])
    }

    fn settings(usual: &TableSettings) -> TableSettings {
        let [page_rows, file_rows] = [usual.page_rows, usual.file_rows].map(|rows| (rows / LARGER).max(2));
        TableSettings { page_rows, file_rows, ..*usual }
    }
}
