//! The bytes of a sorted file, which holds a run's nodes for a range of cells.
//!
//! ```text
//! file = page* routes* index
//! ```
//!
//! A cell's nodes are cut into **chains**, in which each node is the parent of the next. A chain follows each node's
//! heaviest child, so a path passes through few of them. Chains lie in **pages**, parents before their children.
//!
//! A **bushy** cell has several pages of side branches. Its **routes** say which pages hold the path to each node. Other
//! cells are simply read whole, unless they were written in parts. The **index** says where the pages and the routes of each cell are.

mod describe;
mod index;
mod page;
mod routes;

use bytes::Bytes;
pub use describe::describe;
pub use index::{CopyFrames, Index, PageFence, RouteFence};
pub(crate) use page::Body;
pub use page::{Expanded, Fragment, Outline, Page};
use rootline_protocol::NodeId;
pub(crate) use routes::{Leg, RouteWriter};
pub use routes::{Route, Routes};

use crate::base::wire::{Reader, Writer};
use crate::skiptree::Link;
use crate::stored::file::Extent;

/// A file as a job has made it.
pub struct Written {
    pub bytes: Bytes,
    pub index: Index,
    /// Where the index is in the bytes.
    pub index_at: Extent,
    /// The tops of the cells that begin in this file, and have a long chain's worth of nodes in it. The spine needs their rows.
    pub tops: Vec<Link>,
}

/// A stored file, under a number that no other file of its tree has.
#[derive(Clone, Copy)]
pub struct File<'a> {
    pub number: u64,
    pub index: &'a Index,
}

/// Where a page or a page of routes is. Neither ever changes, so they can be cached under this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Address {
    pub file: u64,
    pub extent: Extent,
}

impl File<'_> {
    pub fn address(&self, extent: Extent) -> Address {
        Address { file: self.number, extent }
    }
}

/// Says where it has put the bytes.
pub(crate) fn append(file: &mut Vec<u8>, bytes: &[u8]) -> Extent {
    file.extend_from_slice(bytes);
    let end = u32::try_from(file.len()).expect("a job ends a file well before 4 GiB");
    Extent { start: end - bytes.len() as u32, len: bytes.len() as u32 }
}

/// Streams advance at about the same pace, so an id's stream and its sequence are each close to those of `near`.
#[inline]
fn put_id(out: &mut Vec<u8>, id: NodeId, near: NodeId) {
    for shift in [32, 0] {
        out.number(i64::from(((id >> shift) as u32).wrapping_sub((near >> shift) as u32).cast_signed()));
    }
}

#[inline]
fn take_id(reader: &mut Reader, near: NodeId) -> Option<NodeId> {
    let mut half = |near: u64| Some(u64::from((near as u32).wrapping_add(reader.number::<i64>()? as u32)));
    Some(half(near >> 32)? << 32 | half(near)?)
}
