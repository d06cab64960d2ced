//! One query's climbs. It picks the files to ask, and holds what was read of them, so that no eviction can starve it.

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use itertools::Itertools;
use rootline_protocol::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::cells::Rules;
use crate::cells::climb::{Climb, Held, Want, climb};
use crate::cells::format::{Address, CopyFrames, File, Page, Routes};
use crate::cells::label::Cell;
use crate::format::cell_runs::RunsManifest;
use crate::format::spine::TrunkPage;
use crate::place::SKEW_SECONDS;
use crate::read::{Opened, StoredPage, Wanted};
use crate::skiptree::Link;

/// Runs of this tier or a later one have no bound on their number.
const OLD_TIER: u8 = 2;
/// A cell with no row is sought in so many of those at first.
const OLD_RUNS: usize = 2;

pub struct Climber {
    pub manifest: Arc<RunsManifest>,
    held: FxHashMap<Address, Opened>,
    unusable_files: FxHashSet<u64>,
}

pub enum Climbed {
    /// In order. Read them, [`Climber::take`] them, and climb again.
    Wants(Vec<Wanted>),
    /// As [`Climb::Done`].
    Done { pieces: Vec<PagePiece>, above: Option<Link> },
}

/// A part of the path that is in one page.
pub struct PagePiece {
    pub page: Arc<StoredPage>,
    pub depths: Range<u32>,
    /// Both are of its first node.
    pub position: u32,
    pub parent: Option<NodeId>,
}

/// What is held, and then what is cached.
struct AtHand<'a> {
    held: RefCell<&'a mut FxHashMap<Address, Opened>>,
    cached: &'a dyn Fn(Address) -> Option<Opened>,
}

impl AtHand<'_> {
    fn get(&self, address: Address) -> Option<Opened> {
        let mut held = self.held.borrow_mut();
        let known = held.get(&address).cloned();
        known.or_else(|| (self.cached)(address).inspect(|opened| drop(held.insert(address, opened.clone()))))
    }

    fn stored_page(&self, address: Address) -> Option<Arc<StoredPage>> {
        if let Opened::Page(page) = self.get(address)? { Some(page) } else { None }
    }
}

impl Held for AtHand<'_> {
    fn page(&self, address: Address) -> Option<Arc<Page>> {
        Some(self.stored_page(address)?.page.clone())
    }

    fn routes(&self, address: Address) -> Option<Arc<Routes>> {
        if let Opened::Routes(routes) = self.get(address)? { Some(routes) } else { None }
    }

    fn id_in_copy(&self, address: Address, depth: u32) -> Option<NodeId> {
        self.stored_page(address)?.span.as_ref()?.head.id_at(depth)
    }
}

impl Climber {
    pub fn new(manifest: Arc<RunsManifest>) -> Self {
        Climber { manifest, held: FxHashMap::default(), unusable_files: FxHashSet::default() }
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
        rules: &Rules,
        cached: &dyn Fn(Address) -> Option<Opened>,
    ) -> Climbed {
        let (first, last) =
            (seconds.start().saturating_sub(SKEW_SECONDS), seconds.end().saturating_add(SKEW_SECONDS));
        let runs = self
            .manifest
            .runs
            .iter()
            .filter(|run| *run.seconds.start() <= last && first <= *run.seconds.end());
        let files = runs
            .filter_map(|run| run.file_of(cell.0))
            .filter(|file| !self.unusable_files.contains(&file.number));
        let at_hand = AtHand { held: RefCell::new(&mut self.held), cached };
        let (mut indexes, mut wanted) = (Vec::new(), Vec::new());
        for address in files.map(|file| Address { file: file.number, extent: file.index_at }) {
            match at_hand.get(address) {
                Some(Opened::Index(index)) => indexes.push((address.file, index)),
                _ => wanted.push(Wanted::Index(address)),
            }
        }
        let files = indexes.iter().map(|(number, index)| File { number: *number, index }).collect_vec();
        match climb(cell, (start, least), &files, &at_hand, rules) {
            Climb::Wants(wants) => wanted.extend(wants.into_iter().map(|want| match want {
                Want::Page(address, copy) => Wanted::Page(address, copy),
                Want::Routes(address) => Wanted::Routes(address),
            })),
            Climb::Done { pieces, above } if wanted.is_empty() || !pieces.is_empty() => {
                let pieces = pieces.into_iter().map(|piece| PagePiece {
                    page: at_hand.stored_page(piece.address).expect("a climb's pages are held"),
                    depths: piece.depth..piece.depth + piece.positions.len() as u32,
                    position: piece.positions.start as u32,
                    parent: piece.parent,
                });
                return Climbed::Done { pieces: pieces.collect(), above };
            }
            Climb::Done { .. } => {}
        }
        Climbed::Wants(wanted)
    }

    /// The pages of a trunk that have some of these depths. `None` if there are none, or if one is unusable.
    pub fn trunk(
        &mut self,
        trunk: &[TrunkPage],
        depths: &Range<u32>,
        cached: &dyn Fn(Address) -> Option<Opened>,
    ) -> Option<Climbed> {
        let at_hand = AtHand { held: RefCell::new(&mut self.held), cached };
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
                None => wanted.push(Wanted::Page(address, own.copy.map(CopyFrames::from))),
            }
        }
        match wanted.is_empty() {
            true => (!pieces.is_empty()).then_some(Climbed::Done { pieces, above: None }),
            false => Some(Climbed::Wants(wanted)),
        }
    }

    /// Later climbs do without the files of which something could not be opened.
    pub fn take(&mut self, opened: Vec<(Address, Option<Opened>)>, newer: Option<Arc<RunsManifest>>) {
        for (address, opened) in opened {
            match opened {
                Some(opened) => drop(self.held.insert(address, opened)),
                None => drop(self.unusable_files.insert(address.file)),
            }
        }
        if let Some(newer) = newer.filter(|newer| newer.version > self.manifest.version) {
            self.manifest = newer;
        }
    }
}
