//! Finds the pieces of a path in a tree whose levels are sorted by cell.
//!
//! It keeps the ancestors that it knows of, and asks for each in the cheapest way that is left:
//!
//! | what is known of it | what is read | what that gives |
//! |---|---|---|
//! | its cell, or that it is a top | the spine's row | an ancestor in each earlier cell, and when the path was there |
//! | its cell and the time | that cell in the runs of that time | the path from it up to the cell's top |
//! | its trunk, which a row names | that trunk | the path from it up to the next high node |
//! | nothing, or that the runs lack it | its block | its stay, its cell and time, and more ancestors at every scale |
//!
//! An ancestor waits while a lookup for a deeper one may make it needless. So a path with a row and runs takes a few rounds
//! and no blocks. Where runs lack an ancestor, the descent is that of the skiptree. Where rows are lacking, it takes a few
//! rounds more for each promotion between two tops of the tower.
//!
//! Blocks also stand in for a cell if the query has no room for its pages, or needs so little of them that blocks are cheaper.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use futures::future::{join, poll_immediate};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Keys, NodeId, Result};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Queries;
use super::piece::{Nodes, Piece, check_gap_free};
use super::resolve::{Found, Path, Stays, is_within_trail, look_up_block};
use super::select::Selector;
use crate::base::Trace;
use crate::base::fault::{Fault, broken_links};
use crate::catalog::Tree;
use crate::format::cell_runs::RunsManifest;
use crate::format::names::is_value_file;
use crate::format::spine::{SpineRow, TrunkPage};
use crate::lsm::BodyPart;
use crate::runs::cells::Rules;
use crate::runs::cells::climb::Reach;
use crate::runs::cells::format::Address;
use crate::runs::cells::label::{Cell, Label, Loose};
use crate::runs::climber::{Climbed, Climber, FEW_BYTES, Purpose, Refusal, Wishes};
use crate::runs::read::{Opened, Wanted};
use crate::runs::span::usable;
use crate::runs::{labels, place, spine};
use crate::skiptree::{Ancestry, Coverage, Link};
use crate::store::JOB_GAP_BYTES;

/// So many blocks take no more reads than a climb.
const FEW_BLOCKS: usize = 2;
/// A descent from an ancestor to a given depth reads about so many blocks.
const BLOCKS_TO_CLOSE_IN: u32 = 8;
/// The leaf's stays tell little about those further up, so none is expected to have more nodes than this.
const LIKELY_STAY: u32 = 32;
/// A climb usually reads indexes, routes and pages. After so many lookups in its cell, no ancestor waits for what it may yet find.
const PATIENT_LOOKUPS: u32 = 4;
/// So many cached blocks take about a millisecond. Then other queries get the thread.
const BLOCKS_IN_A_TURN: usize = 128;

pub async fn resolve(path: Path<'_>, depths: Range<u32>, trace: &Trace) -> Result<Vec<Piece>> {
    let Path { tree, leaf, .. } = path;
    let (entry, _) = leaf.head.topology.follow(leaf.link).ok_or_else(|| broken_links(leaf.link.id))?;
    let blocks = entry.trail.iter().filter(|link| link.depth >= depths.start).count();
    let manifest = match blocks == 0 || blocks <= FEW_BLOCKS && blocks < entry.trail.len() {
        true => None,
        false => usable(tree, tree.runs_manifest.recent(trace).await.map_err(Fault::from))?,
    };
    let Some(manifest) = manifest.filter(|manifest| !manifest.runs.is_empty()) else {
        return path.resolve_without_spans(depths, trace.clone()).await;
    };
    let stay = (leaf.link.depth - entry.trail[0].depth) / entry.trail.len() as u32;
    let resolver = |may_guess| Resolver::new(path, depths.clone(), manifest.clone(), may_guess, stay, trace);
    // Pieces that join up as far as the leaf are its path, however they were found.
    if depths.end > leaf.link.depth {
        match resolver(true).run().await {
            Err(error) if error.code == Code::Corrupt => {}
            pieces => return pieces,
        }
    }
    match resolver(false).run().await {
        Err(error) if error.code == Code::Corrupt => path.resolve_without_spans(depths, trace.clone()).await,
        pieces => pieces,
    }
}

/// Reads, on a node that has just met the tree, what any path's lookups start with. Otherwise it does nothing.
pub fn read_ahead(queries: &Arc<Queries>, tree: &Arc<Tree>, trace: &Trace) {
    if tree.runs_manifest.is_stale() {
        let (runtime, queries, tree, trace) =
            (&queries.runtime, queries.clone(), tree.clone(), trace.shared());
        runtime.spawn(async move {
            let manifest = tree.runs_manifest.recent(&trace).await?;
            let (of_spine, of_runs) = (trace.fork(), trace.fork());
            let indexes = queries.runs.open_indexes(&tree, &manifest, &of_runs);
            join(spine::open(&tree, &manifest, &of_spine), indexes).await.1
        });
    }
}

/// For depths that could not be read from these files. Unless a merge has replaced one, blocks stand in.
#[boxed]
pub async fn resolve_without(
    path: Path<'_>,
    files: &[u64],
    depths: Range<u32>,
    trace: &Trace,
) -> Result<Vec<Piece>> {
    let manifest = usable(path.tree, path.tree.runs_manifest.reload(trace).await.map_err(Fault::from))?;
    let is_gone = |manifest: &RunsManifest, &number: &u64| {
        !is_value_file(number) && manifest.files().all(|file| file.number != number)
    };
    match manifest.is_some_and(|manifest| files.iter().any(|number| is_gone(&manifest, number))) {
        true => resolve(path, depths, trace).await,
        false => path.resolve_without_spans(depths, trace.clone()).await,
    }
}

/// An ancestor that is still to be dealt with.
struct Known {
    id: NodeId,
    /// In which it was learnt.
    round: u32,
    /// If that has been read. Its stay is used only if the runs lack the node.
    block: Option<Box<Labelled>>,
    /// While a lookup for it is in flight: the least depth that waits for that.
    holds_back: Option<u32>,
}

struct Labelled {
    found: Found,
    own: Label,
    of_entry: Label,
}

/// The path's part in one cell or one loose stay, as far as is known. It reaches up to the nearest known top.
struct Stretch {
    cell: Option<Cell>,
    seconds: RangeInclusive<u64>,
    /// A row has listed it, so its own row would tell nothing new.
    is_listed: bool,
    /// If there are any, it reaches as far up as they do, through other cells.
    trunk: Vec<TrunkPage>,
}

enum Lookup {
    /// A **probe** is for a node whose cell is not known. The runs probably have it.
    Block {
        is_probe: bool,
    },
    /// With the cell's top, if that is known.
    Row(Cell, Option<Link>),
    Runs(Vec<Wanted>),
}

enum Answer {
    Block(Labelled),
    Row(Option<SpineRow>),
    /// With a newer manifest if any is unusable, since a merge may have replaced its file.
    Runs(Vec<(Address, Option<Opened>)>, Option<Arc<RunsManifest>>),
}

struct Resolver<'a> {
    path: Path<'a>,
    rules: Rules,
    trace: Trace,
    /// Whether to trust a row that has only the hash of the path's cell.
    may_guess: bool,
    /// The nodes that the path has in a block, going by its last few.
    stay: u32,
    climber: Climber,
    /// How often each cell's runs were asked.
    climbs: FxHashMap<Cell, u32>,
    /// The cells that are left to the blocks.
    shunned: FxHashSet<Cell>,
    coverage: Coverage,
    /// The caller can do without the depths above this one.
    first: u32,
    /// These three are by depth, and a stretch by that of its last node.
    known: BTreeMap<u32, Known>,
    tops: BTreeMap<u32, NodeId>,
    stretches: BTreeMap<u32, Stretch>,
    asked_rows: FxHashSet<Cell>,
    /// The lookups that are still to be started, each with its round.
    due: Vec<(Link, Lookup, u32)>,
    in_runs: Vec<Piece>,
    /// So many of those have been prefetched.
    prefetched: usize,
    stays: Stays<'a>,
}

impl<'a> Resolver<'a> {
    fn new(
        path: Path<'a>,
        depths: Range<u32>,
        manifest: Arc<RunsManifest>,
        may_guess: bool,
        stay: u32,
        trace: &Trace,
    ) -> Self {
        let (known, tops, stretches, asked_rows, due, in_runs, prefetched) = Default::default();
        Resolver {
            path,
            rules: labels::rules(path.tree),
            trace: trace.clone(),
            may_guess,
            stay: stay.clamp(1, LIKELY_STAY),
            climber: Climber::new(manifest, path.queries.runs.hold(path.tree)),
            climbs: FxHashMap::default(),
            shunned: FxHashSet::default(),
            first: depths.start,
            coverage: Coverage::new(depths),
            known,
            tops,
            stretches,
            asked_rows,
            due,
            in_runs,
            prefetched,
            stays: Stays::new(path, trace.clone()),
        }
    }

    async fn run(mut self) -> Result<Vec<Piece>> {
        let spine = &spine::Reader::default();
        let (path, old_below, mut lookups) = (self.path, &AtomicU32::new(0), FuturesUnordered::new());
        let leaf = label(path, path.leaf.clone(), &self.trace).await?;
        let mut round = self.trace.rounds();
        self.take_block(leaf, round)?;
        loop {
            let has_paused = self.plan(self.stays.most_lookups().saturating_sub(lookups.len()), round)?;
            let pieces = self.stays.pieces.len() + self.in_runs.len();
            path.allowance.expect(2 * size_of::<Piece>() * pieces).await?;
            if self.coverage.is_whole() {
                drop(lookups);
                return self.finish().await;
            }
            // So many blocks take a while, and may have waited for a place. The levels have probably got further since.
            if self.stays.pieces.len() >= BLOCKS_IN_A_TURN {
                path.tree.runs_manifest.renew(&self.trace);
                self.climber.take(Vec::new(), Some(path.tree.runs_manifest.known()));
            }
            for (link, lookup, round) in self.due.drain(..) {
                let (manifest, trace) = (self.climber.manifest.clone(), self.trace.fork_at(round));
                let prefetch = path.prefetch.filter(|_| self.coverage.wanted.contains(&link.depth));
                lookups.push(async move {
                    let answer =
                        look_up(Path { prefetch, ..path }, &manifest, link, lookup, old_below, spine, &trace);
                    (link, answer.await, trace.rounds())
                });
            }
            self.stays.expect_lookups(lookups.len()).await;
            let mut next = poll_immediate(lookups.next()).await.flatten();
            if has_paused {
                tokio::task::yield_now().await;
            } else if next.is_none() {
                self.prefetch(round);
                next = Some(lookups.next().await.ok_or_else(|| broken_links(path.leaf.link.id))?);
            }
            // A plan passes all the lookups in flight. So one serves all the answers that have come.
            let mut latest = None;
            while let Some((link, answer, round)) = next.filter(|_| !self.coverage.is_whole()) {
                self.take(link, answer?, round)?;
                latest = latest.max(Some(round));
                tokio::task::coop::consume_budget().await;
                next = poll_immediate(lookups.next()).await.flatten();
            }
            round = latest.unwrap_or(round);
        }
    }

    /// Goes through the known ancestors from the deepest up, and finds at most so many lookups. It takes cached blocks
    /// on its way, and says whether it has paused after [`BLOCKS_IN_A_TURN`] of those.
    fn plan(&mut self, room: usize, round: u32) -> Result<bool> {
        let (last, mut end, mut last_block) = (self.coverage.wanted.end - 1, u32::MAX, None::<Link>);
        let mut taken = 0;
        while self.due.len() < room
            && let Some((&depth, known)) = self.known.range(..end).next_back()
        {
            let (link, round) = (Link { depth, id: known.id }, known.round.max(round));
            end = known.holds_back.unwrap_or(depth).min(depth);
            // The range may end above the leaf. Then its end is approached from below, one lookup at a time.
            let is_needless = match depth > last {
                true => self.coverage.contains(last) || self.known.range(last..depth).next().is_some(),
                false => self.coverage.contains(depth),
            };
            if known.holds_back.is_some() {
                last_block = Some(link);
            } else if is_needless {
                self.known.remove(&depth);
            } else if !last_block.is_some_and(|below| self.is_likely_with(link, below)) {
                let cached = known.block.is_none().then(|| self.cached_block(link)).flatten();
                let lookup = match &cached {
                    Some(found) if self.is_fresh(found) => Some((Lookup::Block { is_probe: false }, depth)),
                    _ => self.seek(link, round)?,
                };
                let is_for_block = matches!(lookup, Some((Lookup::Block { .. }, _)));
                let labelled = |found| label(self.path, found, &self.trace).now_or_never();
                match (lookup, cached.filter(|_| is_for_block).and_then(labelled)) {
                    (_, Some(block)) => {
                        self.take_block(block?, round)?;
                        (end, taken) = (depth + 1, taken + 1);
                        if taken == BLOCKS_IN_A_TURN {
                            return Ok(true);
                        }
                    }
                    (Some((lookup, holds_back)), None) => {
                        self.ask(link, lookup, holds_back, round);
                        (end, last_block) = (holds_back.min(depth), Some(link));
                    }
                    (None, None) => {}
                }
            }
        }
        Ok(false)
    }

    /// Only one with labels, since to work those out may take a read.
    fn cached_block(&self, link: Link) -> Option<Found> {
        let Path { tree, recall, .. } = self.path;
        let head = match recall {
            Some(recall) => recall.cached_head(tree, link.id),
            None => tree.storage.cached_head(tree.id, link.id),
        };
        head.filter(|head| head.labels.is_some()).map(|head| Found { link, head })
    }

    fn is_fresh(&self, Found { link, head }: &Found) -> bool {
        place::is_fresh(self.path.tree, &self.climber.manifest, head, link.id)
    }

    /// Whether the lookup for a deeper ancestor will probably give this one. Large nodes have consecutive ids in many blocks.
    fn is_likely_with(&self, link: Link, below: Link) -> bool {
        link.is_likely_in_block_of(below) && below.depth - link.depth < 2 * self.stay
    }

    /// Does for an ancestor what can be done without a read. Otherwise gives the lookup, and the least depth that should wait for it.
    fn seek(&mut self, link: Link, round: u32) -> Result<Option<(Lookup, u32)>> {
        let after = |top: Option<Link>| top.map_or(0, |top| top.depth + 1);
        let (top, stretch) = (self.tops_above(link.depth).next(), self.stretch_at(link.depth));
        let row = match stretch {
            Some(&Stretch { cell: Some(cell), is_listed: false, .. }) => {
                Some((cell, top.filter(|top| Cell::under(top.id) == cell)))
            }
            Some(_) => None,
            None => self.tops.contains_key(&link.depth).then(|| (Cell::under(link.id), Some(link))),
        };
        let stretch =
            stretch.map(|Stretch { cell, seconds, trunk, .. }| (*cell, seconds.clone(), trunk.clone()));
        if let Some((cell, top)) = row
            && (top.is_some() || self.may_guess && cell != Cell::default())
            && self.asked_rows.insert(cell)
        {
            let end = self.tops_above(link.depth).find(|top| spine::ends_rows(top.id, &self.rules));
            return Ok(Some((Lookup::Row(cell, top), after(end))));
        }
        let Some((cell, seconds, trunk)) = stretch else {
            return Ok(Some((Lookup::Block { is_probe: true }, after(top))));
        };
        match self.climb(link, cell, &seconds, &trunk)? {
            Some(Climbed::Wants(Wishes { wanted, reach })) => {
                let climbs =
                    cell.map_or(0, |cell| *self.climbs.entry(cell).and_modify(|n| *n += 1).or_insert(1));
                let end = match reach {
                    Reach::Gap(end) => Some(end),
                    Reach::Unknown(end) if climbs > PATIENT_LOOKUPS => Some(end),
                    Reach::Unknown(_) | Reach::End => None,
                };
                // Only a route has named it. So it must lie above the last depth, where the pieces below will prove it.
                if let Some(end) = end.filter(|end| end.depth + 1 < self.coverage.wanted.end) {
                    self.learn(end, cell, round);
                }
                return Ok(Some((Lookup::Runs(wanted), after(end.max(top)))));
            }
            Some(Climbed::Done { pieces, above }) if !pieces.is_empty() => {
                self.known.remove(&link.depth);
                for piece in pieces.into_iter().map(Piece::of_run) {
                    if !self.coverage.add(piece.depths.clone()).is_empty() {
                        self.in_runs.push(piece);
                    }
                }
                above.into_iter().for_each(|above| self.learn(above, cell, round));
            }
            _ => match self.known.get_mut(&link.depth).and_then(|known| known.block.take()) {
                Some(block) => self.take_stay(&block, round)?,
                None => return Ok(Some((Lookup::Block { is_probe: false }, link.depth))),
            },
        }
        Ok(None)
    }

    /// Goes up from an ancestor by its trunk or its cell. `None` if it is left to the blocks.
    fn climb(
        &mut self,
        link: Link,
        cell: Option<Cell>,
        seconds: &RangeInclusive<u64>,
        trunk: &[TrunkPage],
    ) -> Result<Option<Climbed>> {
        let (Path { queries, tree, recall, allowance, .. }, wanted) = (self.path, &self.coverage.wanted);
        let cached = |address| queries.runs.cached(tree, address).or_else(|| recall?.opened(address));
        let (start, purpose) = ((link, wanted.start), self.purpose(link));
        let climbed = self.climber.trunk(trunk, wanted, &self.rules, &cached).or_else(|| {
            let cell = cell.filter(|cell| !self.shunned.contains(cell))?;
            Some(self.climber.climb(cell, start, seconds, purpose, &self.rules, &cached))
        });
        for (address, routes) in self.climber.take_unpacked() {
            recall.inspect(|recall| recall.keep_opened(&[(address, Some(routes.clone()))]));
            queries.runs.cache(tree, address, routes);
        }
        if let Some(Err(refusal)) = &climbed {
            if let Refusal::NoRoom = refusal {
                allowance.ask_for_fewer_depths()?;
            }
            self.shunned.extend(cell);
        }
        Ok(climbed.and_then(Result::ok))
    }

    /// A climb from here may waste as many bytes as the blocks of its wanted nodes could have, or as their heads' requests are worth.
    fn purpose(&self, link: Link) -> Purpose {
        let (Path { tree, leaf, selector, allowance, recall, .. }, wanted) =
            (self.path, &self.coverage.wanted);
        let body = selector.and_then(|selector| selector.wants().beside(Some(&leaf.head)));
        let most_node_bytes = match body {
            Some(BodyPart::Events | BodyPart::Whole) => u32::MAX,
            Some(BodyPart::Keys) | None => JOB_GAP_BYTES / self.stay,
        };
        if allowance.is_for_a_part() {
            return Purpose { most_node_bytes, ..Purpose::ALL };
        }
        let (block_bytes, passed) =
            (tree.storage.settings.block_bytes as u32, (link.depth + 1).saturating_sub(wanted.end));
        let waste = u64::from(block_bytes * if passed == 0 { 1 } else { BLOCKS_TO_CLOSE_IN });
        Purpose {
            passed,
            needed: link.depth + 1 - passed - wanted.start,
            // The other paths of the question probably need the same pages.
            waste: if recall.is_some() { waste.max(FEW_BYTES) } else { waste },
            waste_per_node: block_bytes / self.stay,
            most_node_bytes,
        }
    }

    fn ask(&mut self, link: Link, lookup: Lookup, holds_back: u32, round: u32) {
        if let Some(known) = self.known.get_mut(&link.depth) {
            known.holds_back = Some(holds_back);
            self.due.push((link, lookup, round));
        }
    }

    /// The nearest is first.
    fn tops_above(&self, depth: u32) -> impl Iterator<Item = Link> {
        self.tops.range(..depth).rev().map(|(&depth, &id)| Link { depth, id })
    }

    fn stretch_at(&self, depth: u32) -> Option<&Stretch> {
        let (&last, stretch) = self.stretches.range(depth..).next()?;
        self.tops.range(depth..last).next().is_none().then_some(stretch)
    }

    /// Only whether it is a top, and whether the path may end below it.
    fn learn_top(&mut self, link: Link, below: Option<Cell>) {
        if self.rules.is_high(link.id) || below == Some(Cell::under(link.id)) {
            self.tops.insert(link.depth, link.id);
        }
        if (self.first..self.coverage.wanted.end - 1).contains(&link.depth)
            && self.rules.is_high(link.id)
            && self.path.may_end_below.is_some_and(|has_path| has_path(link))
        {
            self.first = link.depth + 1;
            self.coverage.add(0..self.first);
        }
    }

    /// Notes an ancestor, with the cell of its child if that is known.
    fn learn(&mut self, link: Link, below: Option<Cell>, round: u32) {
        self.learn_top(link, below);
        if link.depth >= self.coverage.wanted.start && !self.coverage.contains(link.depth) {
            self.known.entry(link.depth).or_insert(Known {
                id: link.id,
                round,
                block: None,
                holds_back: None,
            });
        }
    }

    fn take(&mut self, link: Link, answer: Answer, round: u32) -> Result<()> {
        if let Some(known) = self.known.get_mut(&link.depth) {
            (known.holds_back, known.round) = (None, round);
        }
        match answer {
            Answer::Block(block) => return self.take_block(block, round),
            Answer::Row(row) => row.into_iter().for_each(|row| self.take_row(link, &row, round)),
            Answer::Runs(opened, manifest) => self.climber.take(opened, manifest),
        }
        Ok(())
    }

    /// `link` is its top, or in its cell.
    fn take_row(&mut self, link: Link, row: &SpineRow, round: u32) {
        let Some(top) = row.exits.first().filter(|top| top.node.depth <= link.depth) else { return };
        for stretch in self.stretches.values_mut().filter(|stretch| stretch.cell == Some(Cell(row.cell))) {
            stretch.seconds = top.second.min(*stretch.seconds.end())..=*stretch.seconds.end();
        }
        for (at, exit) in row.exits.iter().enumerate() {
            let above = row.exits.get(at + 1);
            if above.is_some() || row.links.is_empty() {
                let seconds = above.map_or(0, |above| above.second.min(exit.second))..=exit.second;
                let (cell, trunk) = (exit.cell.map(Cell), exit.trunk.clone());
                self.stretches.insert(exit.node.depth, Stretch { cell, seconds, is_listed: true, trunk });
            }
            self.tops.insert(exit.node.depth, exit.node.id);
            self.learn(exit.node, None, round);
        }
        row.links.iter().for_each(|&link| self.learn(link, None, round));
    }

    fn take_block(&mut self, block: Labelled, round: u32) -> Result<()> {
        let Labelled { found: Found { link, head }, own, of_entry } = &block;
        let (link, is_fresh) = (*link, self.is_fresh(&block.found));
        let (entry, _) = head.topology.follow(link).ok_or_else(|| broken_links(link.id))?;
        for link in entry.links() {
            match is_within_trail(&entry, link) {
                true => self.learn_top(link, Some(of_entry.cell)),
                false => self.learn(link, Some(of_entry.cell), round),
            }
        }
        self.path.prefetch.inspect(|prefetch| prefetch.learn_from(head));
        if own.loose.is_none() && !is_fresh && self.add_stretch(link.depth, own.cell, &block.found) {
            self.known.insert(
                link.depth,
                Known { id: link.id, round, block: Some(block.into()), holds_back: None },
            );
            return Ok(());
        }
        self.take_stay(&block, round)?;
        if is_fresh && link == self.path.leaf.link {
            self.ask_for_trail(&entry, round);
        }
        Ok(())
    }

    fn take_stay(&mut self, Labelled { found, of_entry, .. }: &Labelled, round: u32) -> Result<()> {
        self.known.remove(&found.link.depth);
        let entry = self.stays.take(found, round, |depths| !self.coverage.add(depths).is_empty())?;
        // A loose entry's label has the cell that it would have been in. Only the parent's block can say how old that is.
        let is_in_cell = |parent: &NodeId| Cell::under(*parent) != of_entry.cell;
        if entry.parent().filter(is_in_cell).is_some() && of_entry.loose != Some(Loose::UnderOld) {
            self.add_stretch(entry.depth - 1, of_entry.cell, found);
        }
        Ok(())
    }

    /// The blocks just above a node that no run has yet are hardly older, so they do not wait for a climb.
    fn ask_for_trail(&mut self, entry: &Ancestry, round: u32) {
        for (at, &link) in entry.trail.iter().enumerate() {
            let first = at.checked_sub(1).map_or(link.depth, |above| entry.trail[above].depth + 1);
            let is_with_next =
                entry.trail.get(at + 1).is_some_and(|&below| link.is_likely_in_block_of(below));
            if self.coverage.wanted.contains(&link.depth) && !is_with_next {
                self.ask(link, Lookup::Block { is_probe: false }, first, round);
            }
        }
    }

    /// For the nodes up from `depth`, which are no younger than `below`. Says whether that was not known.
    fn add_stretch(&mut self, depth: u32, cell: Cell, below: &Found) -> bool {
        let (tree, manifest) = (self.path.tree, &self.climber.manifest);
        let last =
            place::seconds(tree, manifest, &below.head, below.link.id).map_or(u64::MAX, |own| *own.end());
        let has_it = |known: &Stretch| known.cell == Some(cell) && *known.seconds.start() <= last;
        if self.stretch_at(depth).is_some_and(has_it) {
            return false;
        }
        // The cell is younger than any top above it, whose head the relatives of this path have probably left in the cache.
        let top = self.tops_above(depth).next();
        let top = top.and_then(|top| {
            place::seconds(tree, manifest, &*tree.storage.cached_head(tree.id, top.id)?, top.id)
        });
        let first = top.map_or(0, |top| *top.start()).max(self.climber.horizon(last)).min(last);
        let stretch =
            Stretch { cell: Some(cell), seconds: first..=last, is_listed: false, trunk: Vec::new() };
        self.stretches.insert(depth, stretch);
        true
    }

    /// Only when there is something to wait for. Otherwise the path's parts are probably cached.
    fn prefetch(&mut self, round: u32) {
        self.stays.prefetch();
        let new = &self.in_runs[std::mem::replace(&mut self.prefetched, self.in_runs.len())..];
        for (Piece { depths, nodes }, prefetch) in new.iter().cartesian_product(self.path.prefetch) {
            let wanted = &self.coverage.wanted;
            if let Nodes::Span(span) = nodes {
                let depths = depths.start.max(wanted.start)..depths.end.min(wanted.end);
                prefetch.after_span_head(span.clone(), depths, &self.trace.fork_at(round));
            }
        }
    }

    /// Long pieces get their depths first, since a whole copy is cached as it is sent.
    async fn finish(mut self) -> Result<Vec<Piece>> {
        let (wanted, mut pieces) = (self.first..self.coverage.wanted.end, Vec::new());
        self.path.allowance.keep(self.climber.into_hold());
        let mut coverage = Coverage::new(wanted.clone());
        self.in_runs.sort_by_key(|piece| Reverse(piece.depths.len()));
        for Piece { depths, nodes } in self.in_runs.into_iter().chain(self.stays.finish().await) {
            pieces.extend(
                coverage.add(depths).into_iter().map(|depths| Piece { depths, nodes: nodes.clone() }),
            );
        }
        pieces.sort_unstable_by_key(|piece| piece.depths.start);
        check_gap_free(&pieces, &wanted, self.path.leaf.link).map(|()| pieces)
    }
}

async fn label(path: Path<'_>, found: Found, trace: &Trace) -> Result<Labelled> {
    let labels = place::labels_along(path.tree, &found.head, found.link.id, trace).await?;
    Ok(Labelled { found, own: labels[labels.len() - 1], of_entry: labels[0] })
}

async fn look_up(
    path: Path<'_>,
    manifest: &RunsManifest,
    link: Link,
    lookup: Lookup,
    old_below: &AtomicU32,
    spine: &spine::Reader,
    trace: &Trace,
) -> Result<Answer> {
    let Path { queries, tree, selector, recall, .. } = path;
    Ok(match lookup {
        Lookup::Block { is_probe } => {
            let path = if is_probe { Path { prefetch: None, selector: None, ..path } } else { path };
            Answer::Block(label(path, look_up_block(path, link, old_below, trace).await?, trace).await?)
        }
        Lookup::Row(cell, top) => {
            let row = match recall.and_then(|recall| recall.spine_row(cell)) {
                Some(row) => row,
                None => spine.row(tree, manifest, cell, trace).await?,
            };
            recall.inspect(|recall| recall.keep_spine_row(cell, &row));
            Answer::Row(row.filter(|row| top.is_none() || row.top() == top))
        }
        Lookup::Runs(wanted) => {
            let keys = selector.map_or(Keys::None, Selector::keys_with_span);
            let opened = queries.runs.open(tree, &wanted, keys, trace).await?;
            recall.inspect(|recall| recall.keep_opened(&opened));
            let newer = match opened.iter().all(|(_, opened)| opened.is_some()) {
                true => None,
                false => usable(tree, tree.runs_manifest.reload(trace).await.map_err(Fault::from))?,
            };
            Answer::Runs(opened, newer)
        }
    })
}
