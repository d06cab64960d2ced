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

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rootline_protocol::NodeId;

use crate::Rules;
use crate::format::{Address, CopyFrames, File, Page, PageFence, Route, RouteFence, Routes};
use crate::label::Cell;
use crate::skiptree::Link;
use crate::stored::file::Extent;

/// What the caller has read and opened.
pub trait Held {
    fn page(&self, address: Address) -> Option<Arc<Page>>;
    /// `all` has all the routes of that cell in the file.
    fn routes(&self, address: Address, all: Address) -> Option<Arc<Routes>>;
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

pub enum Climb<'a> {
    /// If one cannot be read, climb again without its file.
    Wants(Wants<'a>),
    /// From the start upwards, without a gap. `above` is the next node, unless the last piece begins at a root.
    Done { pieces: Vec<Piece>, above: Option<Link> },
}

pub struct Wants<'a> {
    /// What the climb cannot do without, each with its nodes if it is a page.
    pub parts: BTreeMap<Want, u32>,
    /// All the cell's routes in some files, by the files' numbers. To read a file's now may save a round.
    pub routes_ahead: Vec<(u64, &'a [RouteFence])>,
    pub reach: Reach,
}

/// How far a climb will get once it has what it wants.
#[derive(Clone, Copy)]
pub enum Reach {
    /// To the cell's top or the least depth.
    End,
    /// To below this node, which none of the files has.
    Gap(Link),
    /// To below this node at least.
    Unknown(Link),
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
pub fn climb<'a>(
    cell: Cell,
    (start, least): (Link, u32),
    files: &[File<'a>],
    held: &impl Held,
    rules: &Rules,
) -> Climb<'a> {
    let mut climber = Climber { cell, held, pages: Vec::new(), last_used: 0, wants: BTreeMap::new() };
    let mut bushy = Vec::new();
    for &file in files {
        let routes = file.index.routes_of(cell);
        if routes.is_empty() {
            file.index.pages_of(cell..=cell).iter().for_each(|page| _ = climber.page(file, page));
        } else if routes[0].depths.start <= start.depth && least < routes[0].depths.end {
            bushy.push((file, routes));
        }
    }
    let lacks_plain_pages = !climber.wants.is_empty();

    // The pieces have no gap unless it has gone on by routes alone.
    let (mut pieces, mut next, mut is_by_routes, mut reach) = (Vec::new(), Some(start), false, Reach::End);
    while let Some(node) = next.filter(|node| node.depth >= least && Cell::under(node.id) != cell) {
        let mut piece = climber.piece(node);
        if piece.is_none() {
            let (file, route) = match climber.route(node, &bushy) {
                Ok(found) => found,
                Err(missing) => {
                    let is_gap = missing.is_empty() && !lacks_plain_pages;
                    reach = if is_gap { Reach::Gap(node) } else { Reach::Unknown(node) };
                    climber.wants.extend(missing.into_iter().map(|address| (Want::Routes(address), 0)));
                    break;
                }
            };
            // A route only says what to read. The pieces come from the pages, once they are all there.
            if !climber.pages_on(file, &route, least) {
                (next, is_by_routes) = (route.above.filter(|above| above.depth < node.depth), true);
                continue;
            }
            piece = climber.piece(node);
        }
        let Some(piece) = piece else { break };
        next = piece.above();
        pieces.push(piece);
    }
    if !is_by_routes && !matches!(reach, Reach::Unknown(_)) {
        return Climb::Done { pieces, above: next };
    }
    bushy.retain(|(_, routes)| {
        matches!(reach, Reach::Unknown(_)) && all_of(routes).len <= rules.whole_routes_bytes
    });
    let routes_ahead = bushy.into_iter().map(|(file, routes)| (file.number, routes)).collect();
    Climb::Wants(Wants { parts: climber.wants, routes_ahead, reach })
}

/// The routes of one cell in one file lie together.
pub fn all_of(fences: &[RouteFence]) -> Extent {
    fences[0].extent.through(fences[fences.len() - 1].extent)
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
    /// Of those. The next piece is mostly in the page before.
    last_used: usize,
    wants: BTreeMap<Want, u32>,
}

impl<H: Held> Climber<'_, H> {
    /// Says whether it is held.
    fn page(&mut self, file: File, fence: &PageFence) -> bool {
        let address = file.address(fence.extent);
        let Some(page) = self.held.page(address) else {
            self.wants.insert(Want::Page(address, fence.copy), fence.nodes);
            return false;
        };
        self.last_used = self.pages.len();
        self.pages.push(Opened { address, page, copy: fence.copy.map(|copy| (file.number, copy)) });
        true
    }

    /// Adds a route's pages, but for those that can only have its nodes above the `least` depth. Says whether all are held.
    fn pages_on(&mut self, file: File, route: &Route, least: u32) -> bool {
        let fences = file.index.pages_of(self.cell..=self.cell);
        let downwards = route.pages.iter().rev().flat_map(|pages| pages.clone());
        let (mut end, mut are_held) = (route.above.map_or(0, |above| above.depth + 1), true);
        for fence in downwards.filter_map(|page| fences.get(page as usize)) {
            end = end.saturating_add(fence.nodes);
            are_held &= end <= least || self.page(file, fence);
        }
        are_held
    }

    /// The piece that ends at this node.
    fn piece(&mut self, node: Link) -> Option<Piece> {
        let (count, last_used) = (self.pages.len(), self.last_used);
        let mut backwards = (0..count).map(|back| (last_used + count - back) % count);
        let (at, piece) = backwards.find_map(|at| Some((at, self.piece_in(&self.pages[at], node)?)))?;
        self.last_used = at;
        Some(piece)
    }

    fn piece_in(&self, Opened { address, page, copy }: &Opened, node: Link) -> Option<Piece> {
        page.outline.fragments_of(self.cell).iter().find_map(|fragment| {
            let at = fragment.nodes.start + node.depth.checked_sub(fragment.depth)? as usize;
            let id =
                || page.outline.ids.get(at).copied().or_else(|| self.held.id_in_copy(*address, node.depth));
            (at < fragment.nodes.end && id() == Some(node.id)).then(|| Piece {
                address: *address,
                page: page.clone(),
                copy: *copy,
                positions: fragment.nodes.start..at + 1,
                depth: fragment.depth,
                parent: fragment.parent,
            })
        })
    }

    /// If the routes that are held lack the node, it gives the others that may have it.
    fn route<'f>(
        &self,
        node: Link,
        bushy: &[(File<'f>, &[RouteFence])],
    ) -> Result<(File<'f>, Route), Vec<Address>> {
        let mut missing = Vec::new();
        for &(file, fences) in bushy {
            let fence = fences.get(fences.partition_point(|fence| *fence.ids.end() < node.id));
            let fence =
                fence.filter(|fence| fence.ids.contains(&node.id) && fence.depths.contains(&node.depth));
            let Some(address) = fence.map(|fence| file.address(fence.extent)) else { continue };
            match self.held.routes(address, file.address(all_of(fences))).map(|routes| routes.to(node.id)) {
                Some(Some(route)) => return Ok((file, route)),
                Some(None) => {}
                None => missing.push(address),
            }
        }
        Err(missing)
    }
}
