//! Writes arranged cells into a sorted file.

use std::iter::successors;

use rootline_protocol::{NodeId, Payloads};

use super::forest::{Chain, Forest, Piece, Runs};
use crate::Rules;
use crate::format::{Body, Fragment, Index, Outline, Page, RouteFence, RouteWriter, Written, append};
use crate::label::Cell;
use crate::skiptree::Link;
use crate::stored::span::Form;

/// A page also ends once its payloads have so many bytes for each node that it could take.
const NODE_BYTES: usize = 256;
/// The pages of a long chain take so many times the nodes of a shared one...
const LONG_PAGE: usize = 4;
/// ...and copies so many.
const COPY_PAGE: usize = 32;
/// A merge joins a copy to its neighbours unless it has so many times the nodes of the shortest.
const MOVED_COPY: usize = 2;
/// A cell is bushy if it has more pages after those of its first chain.
const SIDE_PAGES: u32 = 2;

/// Has the payloads of some pieces.
#[derive(Clone, Copy)]
pub enum Holder<'a> {
    Decoded(&'a Payloads),
    Page(&'a Page),
}

pub struct FileWriter {
    rules: Rules,
    /// Of the chains that are long enough to be copies.
    copies: Form,
    bytes: Vec<u8>,
    index: Index,
    /// These follow all the pages. Until then their extents count from here.
    routes: Vec<u8>,
    tops: Vec<Link>,
    /// Of the open page.
    outline: Outline,
    payloads: Payloads,
    /// For each place in the order of the cell.
    page_of: Vec<u32>,
    pub decoded: Decoded,
}

/// The payloads of some pages, by their holders' numbers. Events may compress a thousandfold, so it never keeps them all.
#[derive(Default)]
pub struct Decoded {
    pages: Vec<Option<Payloads>>,
    bytes: usize,
    most_bytes: usize,
}

impl Decoded {
    pub fn new(holders: usize, most_bytes: usize) -> Self {
        Decoded { pages: vec![None; holders], bytes: 0, most_bytes }
    }

    fn get(&mut self, holder: usize, page: &Page) -> Option<&Payloads> {
        if self.pages[holder].is_none() {
            if self.bytes > self.most_bytes {
                *self = Decoded::new(self.pages.len(), self.most_bytes);
            }
            self.bytes += self.pages[holder].insert(page.payloads_anew()?).byte_len();
        }
        self.pages[holder].as_ref()
    }
}

/// A file with one chain, whose first node has this parent.
pub fn write_chain(parent: Option<Link>, ids: &[NodeId], payloads: &Payloads, rules: Rules) -> Written {
    let (mut forest, cell) = (Forest::default(), Cell::default());
    let (depth, parent) = (parent.map_or(0, |parent| parent.depth + 1), parent.map(|parent| parent.id));
    let piece = Piece { depth, parent, nodes: ids.len() as u32, run: 0, holder: 0, position: 0 };
    forest.push(piece, ids.iter().map(|&id| (id, false)));
    forest.arrange(cell, Runs { merged: 1, all: 1 }, &rules);
    let mut writer = FileWriter::new(rules, Form::ColumnsAndKinds, payloads.byte_len());
    writer.push(cell, &forest, &[Holder::Decoded(payloads)]).expect("they are decoded already");
    writer.finish()
}

impl FileWriter {
    /// It has room for so many `bytes`.
    pub fn new(rules: Rules, copies: Form, bytes: usize) -> Self {
        let (index, routes, tops, outline, payloads, page_of, decoded) = Default::default();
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
            tops,
            outline,
            payloads,
            page_of,
            decoded,
        }
    }

    /// Cells come in order. An error is the number of a holder that cannot be decoded.
    pub fn push(&mut self, cell: Cell, forest: &Forest, holders: &[Holder]) -> Result<(), u32> {
        self.page_of.clear();
        // A chain's end may yet prove a dead end as long as any other, and only a whole copy is sent as it is stored.
        let sides = forest.chains.iter().filter(|chain| chain.above.is_some());
        let tail = sides.map(|chain| chain.order.len()).max().unwrap_or(0).min(self.rules.copied_chain);
        for chain in &forest.chains {
            self.push_chain(cell, (chain, tail), forest, holders)?;
        }
        if let Some(first) = forest.chains.first()
            && self.index.pages.len() as u32 > self.page_of[first.order.end - 1] + SIDE_PAGES
        {
            self.push_routes(cell, forest);
        }
        if forest.order.len() >= self.rules.long_chain {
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
                Holder::Page(page) => self.decoded.get(piece.holder as usize, page).ok_or(piece.holder)?,
            };
            self.payloads.push_payload(payloads.get((piece.position + order[at] - first) as usize));
            self.push_id(cell, chain, forest, at);
            let pages = match form {
                Form::Rows if is_long => LONG_PAGE,
                Form::Rows => 1,
                _ => COPY_PAGE,
            };
            let most_nodes = pages * rules.shared_page_nodes;
            if self.payloads.len() >= most_nodes || self.payloads.byte_len() >= NODE_BYTES * most_nodes {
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
        let (mut routes, page) = (RouteWriter::default(), |at: usize| self.page_of[at] - self.page_of[0]);
        for chain in chains {
            let above = |chain: &Chain| chain.above.map(|(chain, at)| (&chains[chain as usize], at as usize));
            let root = successors(Some(chain), |chain| Some(above(chain)?.0)).last().unwrap_or(chain);
            let mut end = chain.order.start;
            for run in order[chain.order.clone()].chunk_by(|&a, &b| ids[a as usize] + 1 == ids[b as usize]) {
                end += run.len();
                let (first, steps) =
                    (ids[run[0] as usize], successors(Some((chain, end - 1)), |step| above(step.0)));
                let pages = steps.map(|(chain, last)| page(chain.order.start)..=page(last));
                routes.push(first..first + run.len() as u64, (root.depth, root.parent), pages);
            }
        }
        let least = chains.iter().map(|chain| chain.depth).min().unwrap_or(0);
        let end = chains.iter().map(|chain| chain.depth + chain.order.len() as u32).max().unwrap_or(0);
        routes.finish(self.rules.route_page_bytes, |ids, frame| {
            let extent = append(&mut self.routes, &frame);
            self.index.routes.push(RouteFence { cell, ids, depths: least..end, extent });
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
