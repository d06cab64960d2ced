//! A row of the **spine**: where the path to a cell's top leaves each earlier cell, and when.
//!
//! With it a query asks for all those cells at once, and only in the runs that can have them.
//!
//! ```text
//! path    root ... cell a ... x [loose y] ... cell b ... top ... the row's cell
//! exits   top in b, y which is loose, x in a
//! ```
//!
//! Pages are postcard, and the table's filter holds each row's cell. Of two rows whose cells share a hash, one is kept.

use serde::{Deserialize, Serialize};

use super::table::Row;
use crate::base::TableSettings;
use crate::skiptree::Link;

/// A row is so many times larger than those of other tables.
const LARGER: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpineRow {
    pub cell: u32,
    /// From the cell's top upwards. Each is an ancestor of the one before.
    pub exits: Vec<Exit>,
    /// The top's tower from a few levels higher up. If there is any, the exits end at the deepest, whose own row goes on.
    pub links: Vec<Link>,
}

/// The last node that a path has in a cell, or in a loose stay.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exit {
    pub node: Link,
    /// `None` if it is loose.
    pub cell: Option<u32>,
    /// The Unix time of its stamp.
    pub second: u64,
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

    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.exits[..]) + size_of_val(&self.links[..])
    }

    fn settings(usual: &TableSettings) -> TableSettings {
        let [page_rows, file_rows] = [usual.page_rows, usual.file_rows].map(|rows| (rows / LARGER).max(2));
        TableSettings { page_rows, file_rows, ..*usual }
    }
}
