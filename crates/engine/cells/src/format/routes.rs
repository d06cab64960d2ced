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

/// A part of a route: a chain's pages, up to a node of that chain.
#[derive(Clone, Copy)]
pub(crate) struct Leg {
    /// As [`RouteWriter::push_chain`] has numbered it.
    pub chain: u32,
    pub last_page: u32,
}

struct Chain {
    first_page: u32,
    /// That of its parent, if the file has it.
    above: Option<Leg>,
    /// The depth and the parent of its route's highest node.
    top: (u32, Option<NodeId>),
}

/// Takes a cell's routes in any order. It holds only the first leg of each, however many they have.
#[derive(Default)]
pub(crate) struct RouteWriter {
    chains: Vec<Chain>,
    /// Each first id, with the count of consecutive ids.
    rows: Vec<(NodeId, u32, Leg)>,
}

impl RouteWriter {
    pub fn chains(&self) -> u32 {
        self.chains.len() as u32
    }

    /// `first` is the depth and the parent of its first node. Chains are numbered from 0, and follow those above them.
    pub fn push_chain(&mut self, first_page: u32, first: (u32, Option<NodeId>), above: Option<Leg>) {
        let top = above.map_or(first, |above| self.chains[above.chain as usize].top);
        self.chains.push(Chain { first_page, above, top });
    }

    pub fn push(&mut self, ids: Range<NodeId>, leg: Leg) {
        self.rows.push((ids.start, (ids.end - ids.start) as u32, leg));
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.chains[..]) + size_of_val(&self.rows[..])
    }

    /// Hands over each page with its ids. `base` is the first page that may hold the cell.
    pub fn finish(
        mut self,
        base: u32,
        page_bytes: usize,
        mut take: impl FnMut(RangeInclusive<NodeId>, Vec<u8>),
    ) {
        self.rows.sort_unstable_by_key(|row| row.0);
        let (mut rows, mut route) = (self.rows.iter().peekable(), Vec::new());
        while let Some(&&(start, ..)) = rows.peek() {
            let (mut plain, mut near, mut last) = (Vec::with_capacity(page_bytes + 64), 0, start);
            while let Some(&(first, nodes, leg)) = rows.next_if(|_| plain.len() < page_bytes) {
                put_id(&mut plain, first, std::mem::replace(&mut near, first));
                plain.number(nodes);
                route.clear();
                self.put_route(&mut route, (first, leg), base);
                plain.field(&route);
                last = first + u64::from(nodes) - 1;
            }
            take(start..=last, frame(compress(&plain)));
        }
    }

    fn put_route(&self, route: &mut Vec<u8>, (first, leg): (NodeId, Leg), base: u32) {
        let chain = |leg: &Leg| &self.chains[leg.chain as usize];
        let (depth, parent) = chain(&leg).top;
        route.number(depth);
        if let Some(parent) = parent {
            put_id(route, parent, first);
        }
        for leg in std::iter::successors(Some(leg), |leg| chain(leg).above) {
            route.number(leg.last_page - base);
            route.number(leg.last_page - chain(&leg).first_page);
        }
    }
}
