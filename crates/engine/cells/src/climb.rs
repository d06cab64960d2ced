//! Finds a path's nodes in one cell, in all the files that may hold it.
//!
//! [`climb`] keeps no state. It goes as far as it can with what the caller holds, and says what else to read. The caller
//! reads that side by side, and calls it again:
//!
//! 1. The first round reads each file's routes for the cell, or its pages where it is not bushy.
//! 2. The second reads the pages that the routes name.
//!
//! Only a giant cell takes more, one round for each run, since its routes are too large to read whole.
//!
//! A climb stops at the cell's top, or at a node that no file has. The caller goes on from that node's block.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rootline_protocol::NodeId;

use crate::Rules;
use crate::format::{Address, CopyFrames, File, Page, PageFence, Route, RouteFence, Routes};
use crate::label::Cell;
use crate::skiptree::Link;

/// What the caller has read and opened.
pub trait Held {
    fn page(&self, address: Address) -> Option<Arc<Page>>;
    fn routes(&self, address: Address) -> Option<Arc<Routes>>;
    /// For a page that is held [without its ids](Page::without_ids).
    fn id_in_copy(&self, _address: Address, _depth: u32) -> Option<NodeId> {
        None
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Want {
    /// If it is a copy, the caller may as well read the frames that its query needs in the same round.
    Page(Address, Option<CopyFrames>),
    Routes(Address),
}

pub enum Climb {
    /// In the order of their addresses. If one cannot be read, climb again without its file.
    Wants(BTreeSet<Want>),
    /// From the start upwards, without a gap. `above` is the next node, unless the last piece begins at a root.
    Done { pieces: Vec<Piece>, above: Option<Link> },
}

/// A part of the path that is in one page.
pub struct Piece {
    pub address: Address,
    pub page: Arc<Page>,
    /// If the page is a copy: its file, and the frames there that have its keys and events.
    pub copy: Option<(u64, CopyFrames)>,
    pub positions: Range<usize>,
    /// Of its first node.
    pub depth: u32,
    pub parent: Option<NodeId>,
}

impl Piece {
    pub fn ids(&self) -> &[NodeId] {
        &self.page.outline.ids[self.positions.clone()]
    }

    fn above(&self) -> Option<Link> {
        self.parent.map(|id| Link { depth: self.depth - 1, id })
    }
}

/// Climbs from `start`, which is in `cell`, until it has the `least` depth. Any choice of files gives a true part of the path.
pub fn climb(
    cell: Cell,
    (start, least): (Link, u32),
    files: &[File],
    held: &impl Held,
    rules: &Rules,
) -> Climb {
    let mut climber = Climber { cell, held, pages: Vec::new(), wants: BTreeSet::new() };
    let mut bushy = Vec::new();
    for file in files {
        let routes = file.index.routes_of(cell);
        if routes.is_empty() {
            file.index.pages_of(cell..=cell).iter().for_each(|page| climber.page(file, page));
        } else if routes[0].depths.start <= start.depth && least < routes[0].depths.end {
            bushy.push((file, routes));
        }
    }

    let (mut pieces, mut next) = (Vec::new(), Some(start));
    while let Some(node) = next.filter(|node| node.depth >= least && Cell::under(node.id) != cell) {
        let mut piece = climber.piece(node);
        if piece.is_none() {
            let Some((file, route)) = climber.route(node, &bushy) else { break };
            let pages = file.index.pages_of(cell..=cell);
            for page in route.pages.into_iter().flatten().filter_map(|page| pages.get(page as usize)) {
                climber.page(file, page);
            }
            // A route only says what to read. The pieces come from the pages, once they are all there.
            if !climber.wants.is_empty() {
                next = route.above.filter(|above| above.depth < node.depth);
                continue;
            }
            piece = climber.piece(node);
        }
        let Some(piece) = piece else { break };
        next = piece.above();
        pieces.push(piece);
    }
    if climber.wants.is_empty() {
        return Climb::Done { pieces, above: next };
    }
    for (file, routes) in bushy {
        if routes[0].extent.through(routes[routes.len() - 1].extent).len <= rules.whole_routes_bytes {
            routes.iter().for_each(|routes| _ = climber.routes(file.address(routes.extent)));
        }
    }
    Climb::Wants(climber.wants)
}

struct Opened {
    address: Address,
    page: Arc<Page>,
    copy: Option<(u64, CopyFrames)>,
}

struct Climber<'a, H> {
    cell: Cell,
    held: &'a H,
    /// Those that may have some of the path.
    pages: Vec<Opened>,
    wants: BTreeSet<Want>,
}

impl<H: Held> Climber<'_, H> {
    fn page(&mut self, file: &File, fence: &PageFence) {
        let address = file.address(fence.extent);
        match self.held.page(address) {
            Some(page) => {
                self.pages.push(Opened { address, page, copy: fence.copy.map(|copy| (file.number, copy)) })
            }
            None => _ = self.wants.insert(Want::Page(address, fence.copy)),
        }
    }

    fn routes(&mut self, address: Address) -> Option<Arc<Routes>> {
        let routes = self.held.routes(address);
        self.wants.extend(routes.is_none().then_some(Want::Routes(address)));
        routes
    }

    /// The piece that ends at this node.
    fn piece(&self, node: Link) -> Option<Piece> {
        self.pages.iter().rev().find_map(|Opened { address, page, copy }| {
            page.outline.fragments_of(self.cell).iter().find_map(|fragment| {
                let at = fragment.nodes.start + node.depth.checked_sub(fragment.depth)? as usize;
                let id = || {
                    page.outline.ids.get(at).copied().or_else(|| self.held.id_in_copy(*address, node.depth))
                };
                (at < fragment.nodes.end && id() == Some(node.id)).then(|| Piece {
                    address: *address,
                    page: page.clone(),
                    copy: *copy,
                    positions: fragment.nodes.start..at + 1,
                    depth: fragment.depth,
                    parent: fragment.parent,
                })
            })
        })
    }

    /// It wants more routes only if those that are held lack the node.
    fn route<'f>(
        &mut self,
        node: Link,
        bushy: &[(&'f File, &[RouteFence])],
    ) -> Option<(&'f File<'f>, Route)> {
        let mut missing = Vec::new();
        for &(file, fences) in bushy {
            let fence = fences.get(fences.partition_point(|fence| *fence.ids.end() < node.id));
            let fence =
                fence.filter(|fence| fence.ids.contains(&node.id) && fence.depths.contains(&node.depth));
            let Some(address) = fence.map(|fence| file.address(fence.extent)) else { continue };
            match self.held.routes(address).map(|routes| routes.to(node.id)) {
                Some(Some(route)) => return Some((file, route)),
                Some(None) => {}
                None => missing.push(Want::Routes(address)),
            }
        }
        self.wants.extend(missing);
        None
    }
}
