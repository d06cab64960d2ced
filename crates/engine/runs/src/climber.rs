//! One query's climbs. It picks the files to ask, and holds what was read of them, so that no eviction can starve it.
//!
//! It makes room for each part before it asks for it.

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use itertools::Itertools;
use rootline_protocol::{Keys, NodeId};
use rustc_hash::FxHashSet;

use crate::cells::Rules;
use crate::cells::climb::{Climb, Held, Reach, Want, Wants, all_of, climb};
use crate::cells::format::{Address, CopyFrames, File, Fragment, Page, RouteFence, Routes};
use crate::cells::label::Cell;
use crate::format::cell_runs::RunsManifest;
use crate::format::spine::TrunkPage;
use crate::place::SKEW_SECONDS;
use crate::read::held::{Hold, NoRoom};
use crate::read::{Opened, StoredPage, Wanted, requests};
use crate::skiptree::Link;

/// Runs of this tier or a later one have no bound on their number.
const OLD_TIER: u8 = 2;
/// A cell with no row is sought in so many of those at first.
const OLD_RUNS: usize = 2;

/// Routes that are read ahead may take one part in so many of what the query may hold.
const AHEAD_SHARE: usize = 3;
/// An index is likely to grow so many times when it is opened.
const OPENING_GROWTH: usize = 8;
/// One request reads so much.
pub const FEW_BYTES: u64 = 2 << 20;

pub struct Climber {
    pub manifest: Arc<RunsManifest>,
    parts: Parts,
    unusable_files: FxHashSet<u64>,
}

pub enum Climbed {
    /// Read them, [`Climber::take`] them, and climb again.
    Wants(Wishes),
    /// As [`Climb::Done`].
    Done { pieces: Vec<PagePiece>, above: Option<Link> },
}

pub struct Wishes {
    /// In order.
    pub wanted: Vec<Wanted>,
    pub reach: Reach,
}

/// Why a climb is not made.
pub enum Refusal {
    NoRoom,
    /// Its pages have too much besides what is needed.
    Wasteful,
}

/// What a climb's pages may cost before blocks are cheaper.
#[derive(Clone, Copy)]
pub struct Purpose {
    /// It passes so many nodes that it does not need, and then needs so many at most.
    pub passed: u32,
    pub needed: u32,
    /// It may read so many bytes of other nodes, and the second more for each that it needs.
    pub waste: u64,
    pub waste_per_node: u32,
    /// A page of rows cannot be read without its events, so this is a limit where those are not needed.
    pub most_node_bytes: u32,
}

/// A part of the path that is in one page.
pub struct PagePiece {
    pub page: Arc<StoredPage>,
    pub depths: Range<u32>,
    /// Both are of its first node.
    pub position: u32,
    pub parent: Option<NodeId>,
}

struct Parts {
    hold: Hold,
    /// The routes that were read ahead, and their bytes in all.
    ahead: FxHashSet<Address>,
    ahead_bytes: usize,
    /// The routes that were opened out of those, for the cache.
    unpacked: Vec<(Address, Opened)>,
    /// A part was at hand or has been read, and could not be held. It ends all further climbs.
    is_full: bool,
}

/// What is held, and then what is cached.
struct AtHand<'a> {
    parts: RefCell<&'a mut Parts>,
    cached: &'a dyn Fn(Address) -> Option<Opened>,
}

impl Purpose {
    pub const ALL: Purpose =
        Purpose { passed: 0, needed: u32::MAX, waste: 0, waste_per_node: 0, most_node_bytes: u32::MAX };

    /// The pages are in order, each with its nodes.
    fn allows(self, wanted: &[(Wanted, u32)]) -> bool {
        let pages = wanted.iter().filter(|(one, _)| matches!(one, Wanted::Page(..)));
        let (pages, nodes): (Vec<_>, Vec<_>) = pages.map(|&(one, nodes)| (one, u64::from(nodes))).unzip();
        let (own, nodes) = (
            pages.iter().map(|page| u64::from(page.extent(Keys::None).len)).sum::<u64>(),
            nodes.iter().sum::<u64>(),
        );
        let bytes: u64 = requests(&pages, Keys::None).map(|(_, extent)| u64::from(extent.len)).sum();
        let needed = nodes.saturating_sub(self.passed.into()).min(self.needed.into());
        let most_waste = self.waste + needed * u64::from(self.waste_per_node);
        bytes as f64 * (nodes - needed) as f64 <= most_waste as f64 * nodes as f64
            && own <= u64::from(self.most_node_bytes).saturating_mul(nodes).max(FEW_BYTES)
    }
}

impl From<NoRoom> for Refusal {
    fn from(_: NoRoom) -> Self {
        Refusal::NoRoom
    }
}

impl Parts {
    fn keep(&mut self, address: Address, opened: Opened) -> Option<Opened> {
        self.hold.keep(address, opened).inspect_err(|NoRoom| self.is_full = true).ok()
    }

    fn check_room(&self) -> Result<(), NoRoom> {
        if self.is_full { Err(NoRoom) } else { Ok(()) }
    }

    /// Makes room for these, each with its nodes if it is a page.
    fn reserve(&mut self, wanted: &[(Wanted, u32)], rules: &Rules) -> Result<(), NoRoom> {
        self.check_room()?;
        self.hold.reserve(wanted.iter().map(|&(one, nodes)| (one.address(), likely_bytes(one, nodes, rules))))
    }

    /// Makes room for all of a cell's routes in one file, unless they were asked for before or there is none to spare.
    fn read_ahead(&mut self, address: Address) -> bool {
        let bytes = address.extent.len as usize;
        let is_read = self.ahead_bytes + bytes <= self.hold.most_bytes() / AHEAD_SHARE
            && self.ahead.insert(address)
            && self.hold.reserve([(address, bytes)]).is_ok();
        self.ahead_bytes += if is_read { bytes } else { 0 };
        is_read
    }
}

fn has(whole: Address, part: Address) -> bool {
    whole.file == part.file
        && whole.extent.start <= part.extent.start
        && part.extent.end() <= whole.extent.end()
}

/// Once it is opened. For a page this is a bound: only short chains share one.
fn likely_bytes(wanted: Wanted, nodes: u32, rules: &Rules) -> usize {
    let nodes = nodes as usize;
    match wanted {
        Wanted::Page(_, Some(copy)) => copy.head.len as usize,
        Wanted::Page(..) if nodes > rules.shared_page_nodes => size_of::<NodeId>() * nodes,
        Wanted::Page(..) => (size_of::<NodeId>() + size_of::<Fragment>()) * nodes,
        Wanted::Index(address) => OPENING_GROWTH * address.extent.len as usize,
        Wanted::Routes(_) => rules.route_page_bytes,
        Wanted::PackedRoutes(address) => address.extent.len as usize,
    }
}

impl AtHand<'_> {
    fn get(&self, address: Address) -> Option<Opened> {
        let mut parts = self.parts.borrow_mut();
        parts.hold.get(address).or_else(|| parts.keep(address, (self.cached)(address)?))
    }

    /// The same, but what is only cached stays so.
    fn peek(&self, address: Address) -> Option<Opened> {
        self.parts.borrow().hold.get(address).or_else(|| (self.cached)(address))
    }

    /// A page that is damaged here is read again by itself.
    fn unpack(&self, address: Address, all: Address) -> Option<Opened> {
        let Opened::PackedRoutes(bytes) = self.peek(all)? else { return None };
        let routes = Routes::open(&address.extent.within(&bytes, all.extent.start)?)?;
        let mut parts = self.parts.borrow_mut();
        let opened = parts.keep(address, Opened::Routes(routes.into()))?;
        parts.unpacked.push((address, opened.clone()));
        Some(opened)
    }

    fn stored_page(&self, address: Address) -> Option<Arc<StoredPage>> {
        if let Opened::Page(page) = self.get(address)? { Some(page) } else { None }
    }
}

impl Held for AtHand<'_> {
    fn page(&self, address: Address) -> Option<Arc<Page>> {
        Some(self.stored_page(address)?.page.clone())
    }

    fn routes(&self, address: Address, all: Address) -> Option<Arc<Routes>> {
        let opened = self.get(address).or_else(|| self.unpack(address, all))?;
        if let Opened::Routes(routes) = opened { Some(routes) } else { None }
    }

    fn id_in_copy(&self, address: Address, depth: u32) -> Option<NodeId> {
        self.stored_page(address)?.span.as_ref()?.head.id_at(depth)
    }
}

impl Climber {
    pub fn new(manifest: Arc<RunsManifest>, hold: Hold) -> Self {
        let (ahead, ahead_bytes, unpacked, is_full) = Default::default();
        let parts = Parts { hold, ahead, ahead_bytes, unpacked, is_full };
        Climber { manifest, parts, unusable_files: FxHashSet::default() }
    }

    /// The pieces that it has given keep their pages, so this should last as long as they do.
    pub fn into_hold(self) -> Hold {
        self.parts.hold
    }

    /// The routes that it has opened itself since the last call.
    pub fn take_unpacked(&mut self) -> Vec<(Address, Opened)> {
        std::mem::take(&mut self.parts.unpacked)
    }

    /// How far back from this second to look for a cell whose beginning is not known.
    pub fn horizon(&self, second: u64) -> u64 {
        let old =
            self.manifest.runs.iter().filter(|run| run.tier >= OLD_TIER && *run.seconds.start() <= second);
        old.rev().nth(OLD_RUNS - 1).map_or(0, |run| *run.seconds.end())
    }

    /// Climbs from `start` to the `least` depth at most, in the runs of these seconds.
    pub fn climb(
        &mut self,
        cell: Cell,
        (start, least): (Link, u32),
        seconds: &RangeInclusive<u64>,
        purpose: Purpose,
        rules: &Rules,
        cached: &dyn Fn(Address) -> Option<Opened>,
    ) -> Result<Climbed, Refusal> {
        self.parts.check_room()?;
        let (first, last) =
            (seconds.start().saturating_sub(SKEW_SECONDS), seconds.end().saturating_add(SKEW_SECONDS));
        let runs = self
            .manifest
            .runs
            .iter()
            .filter(|run| *run.seconds.start() <= last && first <= *run.seconds.end());
        let files = runs
            .flat_map(|run| run.files_of(cell.0))
            .filter(|file| !self.unusable_files.contains(&file.number));
        let at_hand = AtHand { parts: RefCell::new(&mut self.parts), cached };
        let (mut indexes, mut wanted) = (Vec::new(), Vec::new());
        for address in files.map(|file| Address { file: file.number, extent: file.index_at }) {
            match at_hand.get(address) {
                Some(Opened::Index(index)) => indexes.push((address.file, index)),
                _ => wanted.push((Wanted::Index(address), 0)),
            }
        }
        let files = indexes.iter().map(|(number, index)| File { number: *number, index }).collect_vec();
        let mut wants = match climb(cell, (start, least), &files, &at_hand, rules) {
            Climb::Wants(wants) => wants,
            Climb::Done { pieces, above } if wanted.is_empty() || !pieces.is_empty() => {
                let pieces = pieces.into_iter().map(|piece| PagePiece {
                    page: at_hand.stored_page(piece.address).expect("a climb's pages are held"),
                    depths: piece.depth..piece.depth + piece.positions.len() as u32,
                    position: piece.positions.start as u32,
                    parent: piece.parent,
                });
                return Ok(Climbed::Done { pieces: pieces.collect(), above });
            }
            Climb::Done { .. } => {
                Wants { parts: [].into(), routes_ahead: Vec::new(), reach: Reach::Gap(start) }
            }
        };
        if let (Reach::Gap(node), [_, ..]) = (wants.reach, &wanted[..]) {
            wants.reach = Reach::Unknown(node);
        }
        wanted.extend(wants.parts.into_iter().map(|(want, nodes)| match want {
            Want::Page(address, copy) => (Wanted::Page(address, copy), nodes),
            Want::Routes(address) => (Wanted::Routes(address), nodes),
        }));
        if !purpose.allows(&wanted) {
            return Err(Refusal::Wasteful);
        }
        let all_routes = |(file, fences): (u64, &[RouteFence])| {
            let address = Address { file, extent: all_of(fences) };
            if fences.len() == 1 { Wanted::Routes(address) } else { Wanted::PackedRoutes(address) }
        };
        let ahead = wants.routes_ahead.into_iter().map(all_routes);
        let mut ahead = ahead.filter(|all| at_hand.peek(all.address()).is_none()).collect_vec();
        self.parts.reserve(&wanted, rules)?;
        // The path's end is in the newest files.
        ahead.reverse();
        ahead.retain(|all| self.parts.read_ahead(all.address()));
        wanted.retain(|(one, _)| !ahead.iter().any(|whole| has(whole.address(), one.address())));
        let wanted = wanted.into_iter().map(|(one, _)| one).chain(ahead).sorted().collect();
        Ok(Climbed::Wants(Wishes { wanted, reach: wants.reach }))
    }

    /// The pages of a trunk that have some of these depths. `None` if there are none, or if one is unusable.
    pub fn trunk(
        &mut self,
        trunk: &[TrunkPage],
        depths: &Range<u32>,
        rules: &Rules,
        cached: &dyn Fn(Address) -> Option<Opened>,
    ) -> Option<Result<Climbed, Refusal>> {
        let at_hand = AtHand { parts: RefCell::new(&mut self.parts), cached };
        let (mut pieces, mut wanted) = (Vec::new(), Vec::new());
        for own in trunk.iter().filter(|own| own.depths.start < depths.end && depths.start < own.depths.end) {
            let address = Address { file: own.file, extent: own.extent };
            match at_hand.stored_page(address) {
                _ if self.unusable_files.contains(&own.file) => return None,
                Some(page) => {
                    let only = page.page.outline.fragments.iter().exactly_one().ok()?;
                    let (depths, parent) = (only.depth..only.depth + only.nodes.len() as u32, only.parent);
                    pieces.push((depths == own.depths).then_some(PagePiece {
                        page,
                        depths,
                        position: 0,
                        parent,
                    })?);
                }
                None => wanted
                    .push((Wanted::Page(address, own.copy.map(CopyFrames::from)), own.depths.len() as u32)),
            }
        }
        if wanted.is_empty() {
            return (!pieces.is_empty()).then_some(Ok(Climbed::Done { pieces, above: None }));
        }
        let wishes = Wishes { wanted: wanted.iter().map(|one| one.0).collect(), reach: Reach::End };
        Some(self.parts.reserve(&wanted, rules).map(|()| Climbed::Wants(wishes)).map_err(Refusal::from))
    }

    /// Later climbs do without the files of which something could not be opened.
    pub fn take(&mut self, opened: Vec<(Address, Option<Opened>)>, newer: Option<Arc<RunsManifest>>) {
        for (address, opened) in opened {
            match opened {
                Some(opened) => drop(self.parts.keep(address, opened)),
                None => drop(self.unusable_files.insert(address.file)),
            }
        }
        if let Some(newer) = newer.filter(|newer| newer.version > self.manifest.version) {
            self.manifest = newer;
        }
    }
}
