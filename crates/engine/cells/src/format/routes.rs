//! A bushy cell's routes, in the order of the ids.
//!
//! A node's **route** names the pages that hold its path in this cell of this file, and the node above them. So a query
//! goes from run to run by routes alone, and then reads all the pages together.
//!
//! ```text
//! routes = frame(compressed((first id, count of consecutive ids, field(route))*))
//! route  = depth of its highest node, [that node's parent], (last page, count of pages before it)*
//! ```
//!
//! Pages count from the first that may hold the cell. Ids are stored as differences.

use std::ops::{Range, RangeInclusive};

use rootline_protocol::NodeId;

use super::{put_id, take_id};
use crate::base::wire::{Reader, Writer, compress, decompress, frame, unframe};
use crate::skiptree::Link;

#[derive(Debug, PartialEq)]
pub struct Route {
    pub pages: Vec<RangeInclusive<u32>>,
    /// `None` if the path begins here.
    pub above: Option<Link>,
}

/// One page of routes.
pub struct Routes {
    rows: Vec<Row>,
    bytes: Vec<u8>,
}

struct Row {
    first: NodeId,
    nodes: u32,
    /// Where its route's field starts in the bytes.
    route: u32,
}

impl Routes {
    pub fn open(frame: &[u8]) -> Option<Routes> {
        let bytes = decompress(unframe(frame)?)?;
        let (mut reader, mut rows, mut first) = (Reader(&bytes), Vec::new(), 0);
        while !reader.0.is_empty() {
            first = take_id(&mut reader, first)?;
            rows.push(Row { first, nodes: reader.number()?, route: (bytes.len() - reader.0.len()) as u32 });
            reader.field()?;
        }
        Some(Routes { rows, bytes })
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of::<Row>() * self.rows.capacity() + self.bytes.capacity()
    }

    pub fn to(&self, id: NodeId) -> Option<Route> {
        let row = self.rows[..self.rows.partition_point(|row| row.first <= id)].last()?;
        (id.checked_sub(row.first)? < u64::from(row.nodes)).then_some(())?;
        let mut reader = Reader(Reader(&self.bytes[row.route as usize..]).field()?);
        let above = match reader.number::<u32>()?.checked_sub(1) {
            Some(depth) => Some(Link { depth, id: take_id(&mut reader, row.first)? }),
            None => None,
        };
        let mut pages = Vec::new();
        while !reader.0.is_empty() {
            let last: u32 = reader.number()?;
            pages.push(last.checked_sub(reader.number()?)?..=last);
        }
        Some(Route { pages, above })
    }
}

/// Takes a cell's routes in any order.
#[derive(Default)]
pub(crate) struct RouteWriter {
    rows: Vec<Row>,
    bytes: Vec<u8>,
    route: Vec<u8>,
}

impl RouteWriter {
    /// `depth` and `parent` are those of the route's highest node.
    pub fn push(
        &mut self,
        ids: Range<NodeId>,
        (depth, parent): (u32, Option<NodeId>),
        pages: impl Iterator<Item = RangeInclusive<u32>>,
    ) {
        self.route.clear();
        self.route.number(depth);
        if let Some(parent) = parent {
            put_id(&mut self.route, parent, ids.start);
        }
        for pages in pages {
            self.route.number(*pages.end());
            self.route.number(pages.end() - pages.start());
        }
        self.rows.push(Row {
            first: ids.start,
            nodes: (ids.end - ids.start) as u32,
            route: self.bytes.len() as u32,
        });
        self.bytes.field(&self.route);
    }

    /// Hands over each page with its ids.
    pub fn finish(mut self, page_bytes: usize, mut take: impl FnMut(RangeInclusive<NodeId>, Vec<u8>)) {
        self.rows.sort_unstable_by_key(|row| row.first);
        let mut rows = self.rows.iter().peekable();
        while let Some(&&Row { first, .. }) = rows.peek() {
            let (mut plain, mut near, mut last) = (Vec::with_capacity(page_bytes + 64), 0, first);
            while let Some(row) = rows.next_if(|_| plain.len() < page_bytes) {
                put_id(&mut plain, row.first, std::mem::replace(&mut near, row.first));
                plain.number(row.nodes);
                plain.field(Reader(&self.bytes[row.route as usize..]).field().expect("it was written here"));
                last = row.first + u64::from(row.nodes) - 1;
            }
            take(first..=last, frame(compress(&plain)));
        }
    }
}
