//! Writes arranged cells into a sorted file.

use std::ops::Range;

use rootline_protocol::{NodeId, Payloads};

use super::forest::{Chain, Forest, Piece, Runs};
use crate::Rules;
use crate::format::{Body, Fragment, Index, Leg, Outline, Page, RouteFence, RouteWriter, Written, append};
use crate::label::Cell;
use crate::skiptree::Link;
use crate::stored::span::Form;

/// A page also ends once its payloads have so many bytes for each node that it could take.
const NODE_BYTES: usize = 256;
/// Where memory is short, a shared page has one part in so many of the largest page's bytes.
const SHARED_PAGE_SHARE: usize = 8;
/// The pages of a long chain take so many times the nodes of a shared one...
const LONG_PAGE: usize = 4;
/// ...and copies so many.
const COPY_PAGE: usize = 32;
/// A merge joins a copy to its neighbours unless it has so many times the nodes of the shortest.
const MOVED_COPY: usize = 2;
/// A cell is bushy if it has more pages after those of its first chain.
const SIDE_PAGES: u32 = 2;
/// The memory for writing a node and a piece, which is mostly for their routes.
const ROUTED_NODE_BYTES: usize = 32;
const ROUTED_PIECE_BYTES: usize = 64;
/// Readers hold a file's index whole. So its memory counts so many times towards the file's end.
pub const INDEX_WEIGHT: usize = 8;

/// Has the payloads of some pieces.
#[derive(Clone, Copy)]
pub enum Holder<'a> {
    Decoded(&'a Payloads),
    Page(&'a Page),
}

/// How much of its cell a forest has.
#[derive(Clone, Copy, PartialEq)]
pub enum Share {
    Whole,
    Part,
}

pub struct FileWriter {
    rules: Rules,
    /// Of the chains that are long enough to be copies.
    copies: Form,
    bytes: Vec<u8>,
    index: Index,
    /// These follow all the pages. Until then their extents count from here.
    routes: Vec<u8>,
    /// Those of the last cell, of which more parts may come, with its depths.
    open_routes: Option<(Cell, Range<u32>, RouteWriter)>,
    tops: Vec<Link>,
    /// Of the open page.
    outline: Outline,
    payloads: Payloads,
    /// For each place in the order of the cell.
    page_of: Vec<u32>,
}

/// A file with one chain, whose first node has this parent.
pub fn write_chain(parent: Option<Link>, ids: &[NodeId], payloads: &Payloads, rules: Rules) -> Written {
    let (mut forest, cell) = (Forest::default(), Cell::default());
    let (depth, parent) = (parent.map_or(0, |parent| parent.depth + 1), parent.map(|parent| parent.id));
    let piece = Piece { depth, parent, nodes: ids.len() as u32, run: 0, holder: 0, position: 0 };
    forest.push(piece, ids.iter().map(|&id| (id, false)));
    forest.arrange(cell, Runs::ONE, &rules);
    let mut writer = FileWriter::new(rules, Form::ColumnsAndKinds, payloads.byte_len());
    writer
        .push((cell, Share::Whole), &forest, &[Holder::Decoded(payloads)])
        .expect("they are decoded already");
    writer.finish()
}

impl FileWriter {
    /// The memory that it takes to arrange and write these, besides the payloads themselves.
    pub fn bytes_for(nodes: usize, pieces: usize, payload_bytes: usize) -> usize {
        Forest::bytes_for(nodes, pieces)
            + ROUTED_NODE_BYTES * nodes
            + ROUTED_PIECE_BYTES * pieces
            + payload_bytes
    }

    /// It has room for so many `bytes`.
    pub fn new(rules: Rules, copies: Form, bytes: usize) -> Self {
        let (index, routes, open_routes, tops, outline, payloads, page_of) = Default::default();
        FileWriter {
            rules,
            copies: if copies == Form::ColumnsAndKinds && !rules.repeats_kinds {
                Form::Columns
            } else {
                copies
            },
            bytes: Vec::with_capacity(bytes),
            index,
            routes,
            open_routes,
            tops,
            outline,
            payloads,
            page_of,
        }
    }

    /// At least the memory of what it has written.
    pub fn weight(&self) -> usize {
        let open = self.open_routes.as_ref().map_or(0, |(.., routes)| routes.memory_bytes());
        let index = size_of_val(&self.index.pages[..]) + size_of_val(&self.index.routes[..]);
        self.bytes.len() + 2 * (self.routes.len() + open) + INDEX_WEIGHT * index + size_of_val(&self.tops[..])
    }

    /// Cells come in order. An error is the number of a holder that cannot be decoded.
    pub fn push(
        &mut self,
        (cell, share): (Cell, Share),
        forest: &Forest,
        holders: &[Holder],
    ) -> Result<(), u32> {
        if self.open_routes.as_ref().is_some_and(|open| open.0 != cell) {
            self.end_routes();
        }
        self.page_of.clear();
        // A chain's end may yet prove a dead end as long as any other, and only a whole copy is sent as it is stored.
        let sides = forest.chains.iter().filter(|chain| chain.above.is_some());
        let tail = sides.map(|chain| chain.order.len()).max().unwrap_or(0).min(self.rules.copied_chain);
        for chain in &forest.chains {
            self.push_chain(cell, (chain, tail), forest, holders)?;
        }
        if let Some(first) = forest.chains.first()
            && (share == Share::Part
                || self.index.pages.len() as u32 > self.page_of[first.order.end - 1] + SIDE_PAGES)
        {
            self.push_routes(cell, forest);
        }
        if share == Share::Whole {
            self.end_routes();
        }
        if share == Share::Part || forest.order.len() >= self.rules.long_chain {
            let parents = forest
                .chains
                .iter()
                .filter_map(|chain| Some(Link { id: chain.parent?, depth: chain.depth - 1 }));
            self.tops.extend(parents.filter(|parent| Cell::under(parent.id) == cell).min());
        }
        for &id in &forest.pins {
            self.outline.pins.push((cell, id));
            if self.outline.pins.len() >= LONG_PAGE * self.rules.shared_page_nodes {
                self.end_page(Form::Rows);
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Written {
        self.end_page(Form::Rows);
        self.end_routes();
        let routes = append(&mut self.bytes, &self.routes);
        self.index.routes.iter_mut().for_each(|fence| fence.extent.start += routes.start);
        let index_at = append(&mut self.bytes, &self.index.encode());
        Written { bytes: self.bytes.into(), index: self.index, index_at, tops: self.tops }
    }

    /// Its last `tail` nodes are not copied.
    fn push_chain(
        &mut self,
        cell: Cell,
        (chain, tail): (&Chain, usize),
        forest: &Forest,
        holders: &[Holder],
    ) -> Result<(), u32> {
        let (order, rules) = (&forest.order[chain.order.clone()], self.rules);
        let is_long = order.len() >= rules.long_chain;
        let copied = order.len().saturating_sub(tail);
        let mut form = if is_long && copied >= rules.copied_chain { self.copies } else { Form::Rows };
        if is_long {
            self.end_page(Form::Rows);
        }
        let shared_bytes = (NODE_BYTES * rules.shared_page_nodes).min(rules.page_bytes / SHARED_PAGE_SHARE);
        let mut at = 0;
        while at < order.len() {
            if at >= copied && form != Form::Rows {
                self.end_page(std::mem::replace(&mut form, Form::Rows));
            }
            let (piece, first) = forest.pieces[forest.nodes[order[at] as usize].piece as usize];
            let (holder, nodes) = (holders[piece.holder as usize], piece.nodes as usize);
            if let Holder::Page(page) = holder
                && nodes >= rules.long_chain
                && nodes == page.outline.ids.len()
                && order[at] == first
                && order.get(at + nodes - 1) == Some(&(first + piece.nodes - 1))
                && (form == Form::Rows
                    || matches!(page.body, Body::Copy(_))
                        && nodes >= copied.min(MOVED_COPY * rules.copied_chain))
            {
                self.end_page(form);
                (at..at + nodes).for_each(|at| self.push_id(cell, chain, forest, at));
                self.end_page_with(&page.body);
                at += nodes;
                continue;
            }
            let payloads = match holder {
                Holder::Decoded(payloads) => payloads,
                Holder::Page(page) => page.payloads().ok_or(piece.holder)?,
            };
            let payload = payloads.get((piece.position + order[at] - first) as usize);
            // A merge holds a page of several cells from each run at once, so none has a large node.
            if payload.as_bytes().len() >= shared_bytes
                && self.outline.cells().is_some_and(|(first, _)| first != cell)
            {
                self.end_page(form);
            }
            self.payloads.push_payload(payload);
            self.push_id(cell, chain, forest, at);
            let pages = match form {
                Form::Rows if is_long => LONG_PAGE,
                Form::Rows => 1,
                _ => COPY_PAGE,
            };
            let most_nodes = pages * rules.shared_page_nodes;
            let most_bytes = rules.page_bytes.min(pages * shared_bytes);
            if self.payloads.len() >= most_nodes || self.payloads.byte_len() >= most_bytes {
                self.end_page(form);
            }
            at += 1;
        }
        if is_long {
            self.end_page(form);
        }
        Ok(())
    }

    /// Adds the chain's node at this offset to the open page's outline.
    #[inline]
    fn push_id(&mut self, cell: Cell, chain: &Chain, forest: &Forest, at: usize) {
        let (outline, order) = (&mut self.outline, &forest.order[chain.order.start..]);
        let position = outline.ids.len();
        match outline.fragments.last_mut() {
            Some(fragment) if at > 0 => fragment.nodes.end += 1,
            _ => {
                let parent = if at == 0 { chain.parent } else { Some(forest.ids[order[at - 1] as usize]) };
                let depth = chain.depth + at as u32;
                outline.fragments.push(Fragment { cell, depth, parent, nodes: position..position + 1 });
            }
        }
        outline.ids.push(forest.ids[order[at] as usize]);
        outline.pinned.push(forest.nodes[order[at] as usize].is_pinned);
        self.page_of.push(self.index.pages.len() as u32);
    }

    fn push_routes(&mut self, cell: Cell, forest: &Forest) {
        let Forest { chains, order, ids, .. } = forest;
        let new = || (cell, chains[0].depth..chains[0].depth, RouteWriter::default());
        let (_, depths, routes) = self.open_routes.get_or_insert_with(new);
        let earlier = routes.chains();
        let leg =
            |(chain, at): (u32, u32)| Leg { chain: earlier + chain, last_page: self.page_of[at as usize] };
        for (number, chain) in (0..).zip(chains) {
            let mut end = chain.order.start;
            routes.push_chain(self.page_of[end], (chain.depth, chain.parent), chain.above.map(leg));
            for run in order[chain.order.clone()].chunk_by(|&a, &b| ids[a as usize] + 1 == ids[b as usize]) {
                end += run.len();
                let first = ids[run[0] as usize];
                routes.push(first..first + run.len() as u64, leg((number, end as u32 - 1)));
            }
            *depths = depths.start.min(chain.depth)..depths.end.max(chain.depth + chain.order.len() as u32);
        }
    }

    fn end_routes(&mut self) {
        let Some((cell, depths, routes)) = self.open_routes.take() else { return };
        let base = self.index.pages.partition_point(|page| page.last < cell) as u32;
        routes.finish(base, self.rules.route_page_bytes, |ids, frame| {
            let extent = append(&mut self.routes, &frame);
            self.index.routes.push(RouteFence { cell, ids, depths: depths.clone(), extent });
        });
    }

    fn end_page(&mut self, form: Form) {
        if !self.outline.ids.is_empty() || !self.outline.pins.is_empty() {
            self.end_page_with(&self.outline.body(&self.payloads, form));
            self.payloads.truncate(0);
        }
    }

    fn end_page_with(&mut self, body: &Body) {
        self.index.pages.push(self.outline.end_page(body, &mut self.bytes));
    }
}
