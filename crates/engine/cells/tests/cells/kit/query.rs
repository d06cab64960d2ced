//! Reads a path from runs and blocks, and counts the cost.
//!
//! A walk through the blocks' heads stands in for the spine: it says where the path leaves each cell, and when.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use rootline_engine_base::format::contents::decode_body;
use rootline_engine_base::format::span::SpanHead;
use rootline_engine_base::skiptree::Link;
use rootline_engine_cells::climb::{Climb, Held, Want, Wants, climb};
use rootline_engine_cells::format::{Address, CopyFrames, Page, Routes};
use rootline_engine_cells::label::Cell;
use rootline_protocol::reply::Group;
use rootline_protocol::{EventFilter, NodeId, Payloads};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Log, Runs};

/// One read passes over a gap of so many bytes.
const GAP: u32 = 64 << 10;

/// It forgets nothing.
#[derive(Default)]
pub struct Cache {
    pages: FxHashMap<Address, Arc<Page>>,
    routes: FxHashMap<Address, Arc<Routes>>,
    blocks: FxHashSet<NodeId>,
    copies: BTreeSet<(u64, CopyFrames)>,
}

impl Held for Cache {
    fn page(&self, address: Address) -> Option<Arc<Page>> {
        self.pages.get(&address).cloned()
    }

    fn routes(&self, address: Address, _all: Address) -> Option<Arc<Routes>> {
        self.routes.get(&address).cloned()
    }
}

#[derive(Default)]
pub struct Answer {
    /// From the leaf upwards.
    pub ids: Vec<NodeId>,
    pub payloads: Payloads,
    /// The nodes that came from copies.
    pub copied: usize,
    /// Of sorted files.
    pub reads: usize,
    pub bytes: usize,
    /// The blocks that were read.
    pub blocks: usize,
    /// The leaf's block is the first, and the spine's row the second.
    pub rounds: usize,
}

/// The path's part in one cell, or a loose stay.
struct Stretch {
    cell: Option<Cell>,
    exit: Link,
    first_depth: u32,
    seconds: RangeInclusive<u64>,
}

/// The nodes that were appended from this second on.
pub fn path(log: &Log, runs: &Runs, leaf: NodeId, since: u64, cache: &mut Cache) -> Answer {
    let mut query = Query { log, runs, cache, answer: Answer::default() };
    for (number, stretch) in stretches(log, leaf, since).iter().enumerate() {
        query.read_stretch(stretch, if number == 0 { 1 } else { 2 }, leaf);
    }
    query.answer
}

fn stretches(log: &Log, leaf: NodeId, since: u64) -> Vec<Stretch> {
    let (mut stretches, mut next) = (Vec::<Stretch>::new(), Some(leaf));
    while let Some((id, logged)) = next.map(|id| (id, log.block(id))).filter(|node| node.1.second >= since) {
        let (entry, ids) = logged.block.head.topology.climb(id).unwrap();
        for (depth, id) in (entry.depth..).zip(ids.iter()).collect_vec().into_iter().rev() {
            let (label, second) = (log.label(id), logged.second);
            let cell = label.loose.is_none().then_some(label.cell);
            match stretches
                .last_mut()
                .filter(|last| last.cell == cell && (cell.is_some() || Some(id) != next))
            {
                Some(last) => (last.first_depth, last.seconds) = (depth, second..=*last.seconds.end()),
                None => stretches.push(Stretch {
                    cell,
                    exit: Link { depth, id },
                    first_depth: depth,
                    seconds: second..=second,
                }),
            }
        }
        next = entry.parent();
    }
    stretches
}

struct Query<'a> {
    log: &'a Log,
    runs: &'a Runs,
    cache: &'a mut Cache,
    answer: Answer,
}

impl Query<'_> {
    /// The stretch is `known` after so many rounds.
    fn read_stretch(&mut self, stretch: &Stretch, known: usize, leaf: NodeId) {
        let Query { log, runs, .. } = *self;
        let overlaps = |seconds: &RangeInclusive<u64>| {
            seconds.start() <= stretch.seconds.end() && stretch.seconds.start() <= seconds.end()
        };
        let files = runs.tiers.iter().flatten().filter(|run| overlaps(&run.seconds));
        let files = files.flat_map(|run| runs.files_of(run)).collect_vec();
        // The round after which a block has named each ancestor.
        let mut named = FxHashMap::from_iter([(leaf, 0)]);
        let (mut next, mut round) = (Some(stretch.exit), known);
        while let Some(node) = next.filter(|node| node.depth >= stretch.first_depth) {
            let found = stretch.cell.map(|cell| climb(cell, (node, 0), &files, &*self.cache, &log.rules));
            match found {
                Some(Climb::Wants(Wants { parts, routes_ahead, .. })) => {
                    let ahead = routes_ahead.into_iter().flat_map(|(file, fences)| {
                        fences.iter().map(move |fence| Address { file, extent: fence.extent })
                    });
                    let ahead = ahead.filter(|address| !self.cache.routes.contains_key(address));
                    self.read(&parts.into_keys().chain(ahead.map(Want::Routes)).collect());
                    round += 1;
                }
                Some(Climb::Done { pieces, above }) if !pieces.is_empty() => {
                    for piece in pieces {
                        let copied = piece.copy.map(|(file, frames)| self.read_copy(file, frames));
                        let payloads = copied.as_ref().or(piece.page.payloads()).unwrap();
                        self.answer.ids.extend(piece.ids().iter().rev());
                        piece
                            .positions
                            .clone()
                            .rev()
                            .for_each(|at| self.answer.payloads.push_payload(payloads.get(at)));
                        self.answer.copied += piece.copy.map_or(0, |_| piece.positions.len());
                    }
                    next = above;
                }
                _ => {
                    let block = &log.block(node.id).block;
                    let is_new = self.cache.blocks.insert(block.head.ids().start);
                    self.answer.blocks += usize::from(is_new);
                    let read_in = named.get(&node.id).unwrap_or(&round) + usize::from(is_new);
                    let (entry, ids) = block.head.topology.follow(node).unwrap();
                    entry.links().for_each(|link| _ = named.entry(link.id).or_insert(read_in));
                    let (payloads, ids) = (decode_body(&block.body_frame).unwrap(), ids.iter().collect_vec());
                    for &id in ids.iter().rev().take((node.depth + 1 - stretch.first_depth) as usize) {
                        self.answer.ids.push(id);
                        self.answer
                            .payloads
                            .push_payload(payloads.get((id - block.head.ids().start) as usize));
                    }
                    (next, round) =
                        (entry.parent().map(|id| Link { depth: entry.depth - 1, id }), round.max(read_in));
                }
            }
        }
        self.answer.rounds = self.answer.rounds.max(round);
    }

    /// All its keys and events. They count as one more read, in the round of its outline.
    fn read_copy(&mut self, file: u64, frames: CopyFrames) -> Payloads {
        let (read, all) = (|extent| self.runs.read(Address { file, extent }), &EventFilter::default());
        let head = SpanHead::decode(&read(frames.head)).unwrap();
        let events_at = head.events_in(frames.body, all);
        let (events, keys) = (read(events_at), Some(read(frames.keys)).filter(|keys| !keys.is_empty()));
        assert!(head.columns(&events, Group::Events).is_some(), "a reply can be cut out of it");
        if self.cache.copies.insert((file, frames)) {
            self.answer.reads += 1;
            self.answer.bytes += frames.head.through(events_at).len as usize;
        }
        head.rows(all, Some(&events), keys.as_ref()).unwrap().payloads
    }

    fn read(&mut self, wants: &BTreeSet<Want>) {
        let mut last: Option<Address> = None;
        for &want in wants {
            let (Want::Page(address, _) | Want::Routes(address)) = want;
            let frame = self.runs.read(address);
            let gap = last.replace(address).filter(|last| last.file == address.file);
            let gap = gap
                .and_then(|last| address.extent.start.checked_sub(last.extent.end()))
                .filter(|&gap| gap <= GAP);
            self.answer.reads += usize::from(gap.is_none());
            self.answer.bytes += frame.len() + gap.unwrap_or(0) as usize;
            match want {
                Want::Page(..) => _ = self.cache.pages.insert(address, Page::open(&frame).unwrap().into()),
                Want::Routes(_) => {
                    _ = self.cache.routes.insert(address, Routes::open(&frame).unwrap().into())
                }
            }
        }
    }
}
