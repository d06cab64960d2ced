//! Sorts the blocks of a few seconds by cell. It holds their decoded nodes, and keeps all that are neither loose nor huge.

use std::collections::VecDeque;
use std::hint::black_box;
use std::ops::Range;

use itertools::Itertools;
use rootline_protocol::{NodeId, Payload, Payloads};

use super::forest::{Forest, Piece, Runs};
use super::writer::{FileWriter, Holder, Share};
use crate::Rules;
use crate::format::Written;
use crate::label::{Cell, Labels, Loose};
use crate::skiptree::Topology;
use crate::stored::contents::{decode_body, decode_some};
use crate::stored::span::Form;

/// Nodes are first dealt out by the top bits of their cells, so that each share is then sorted in the CPU's cache.
const BUCKET_BITS: u32 = 9;
/// A bucket of small nodes goes on in a new one of this size once it is full, since growing would copy it.
const BUCKET_BYTES: usize = 32 << 10;
const SMALL_NODE_BYTES: usize = 1 << 10;
/// So much stays in the CPU's cache, in lines of so many bytes.
const CACHED_BYTES: usize = 4 << 20;
const LINE_BYTES: usize = 64;
/// A cell is cut into parts between its stays, so none is longer than a page.
const MOST_STAY_NODES: u32 = 1 << 14;

#[derive(Default)]
struct Bucket {
    stays: Vec<Stay>,
    payloads: Payloads,
    pinned: Vec<bool>,
    pins: Vec<(Cell, NodeId)>,
}

/// Consecutive ids of one cell, each the parent of the next.
struct Stay {
    cell: Cell,
    first_id: NodeId,
    piece: Piece,
}

pub struct Window {
    rules: Rules,
    /// For each share of the cells, oldest first.
    buckets: Vec<Vec<Bucket>>,
}

impl Window {
    pub fn new(rules: Rules) -> Self {
        Window { rules, buckets: (0..1 << BUCKET_BITS).map(|_| Vec::new()).collect() }
    }

    /// Adds the nodes of a block that are at these positions, which are those of the window's slots.
    ///
    /// `body` is not looked at if the labels [`Labels::are_all_loose`], and so need not be read. The path to a node
    /// that `is_asked_for`, such as a crash, stays in the levels. `None` if the block is malformed, and adds nothing.
    pub fn add(
        &mut self,
        (topology, labels, body): (&Topology, &Labels, &[u8]),
        positions: Range<usize>,
        is_asked_for: impl Fn(Payload) -> bool,
    ) -> Option<()> {
        let (first_id, places, rules) = (topology.ids().start, topology.places()?, &self.rules);
        // A joined block may hold far more than the caller has room for.
        let payloads = match labels.are_all_loose() {
            true => Payloads::default(),
            false if positions == (0..topology.len()) => decode_body(body)?,
            false => decode_some(body, topology.len(), [positions.clone()].into_iter())?,
        };
        let payload = |at: usize| payloads.get(at - positions.start);
        let labels = labels.all(first_id, &places, rules)?;
        let held =
            || topology.held().flat_map(|held| held.start.max(positions.start)..held.end.min(positions.end));
        held().all(|at| at - positions.start < payloads.len() || labels[at].loose.is_some()).then_some(())?;
        for at in held() {
            let (id, (depth, parent), label) = (first_id + at as u64, places[at], labels[at]);
            let bytes = label.loose.is_none().then(|| payload(at).as_bytes().len());
            let buckets = &mut self.buckets[label.cell.0 as usize >> (32 - BUCKET_BITS)];
            let bucket = Bucket::with_room(buckets, bytes);
            if bytes.is_none_or(|bytes| bytes > rules.huge_node_bytes) {
                // A merge sees one cell at a time, and would take the branch that ends above this stay for dead.
                let is_in_run = |parent: &NodeId| {
                    let own = parent.checked_sub(first_id).and_then(|at| labels.get(at as usize));
                    Cell::under(*parent) != label.cell && own.is_none_or(|own| own.loose.is_none())
                };
                let pin = parent
                    .filter(|_| label.loose.is_none_or(|loose| loose == Loose::UnderRecent))
                    .filter(is_in_run)
                    .map(|id| (label.cell, id));
                bucket.pins.extend(pin.filter(|pin| bucket.pins.last() != Some(pin)));
                continue;
            }
            let follows = |stay: &Stay| {
                stay.cell == label.cell
                    && stay.first_id + u64::from(stay.piece.nodes) == id
                    && parent == Some(id - 1)
                    && stay.piece.nodes < MOST_STAY_NODES
                    && stay.payload_bytes(&bucket.payloads) < rules.page_bytes
            };
            match bucket.stays.last_mut() {
                Some(stay) if follows(stay) => stay.piece.nodes += 1,
                _ => {
                    let position = bucket.payloads.len() as u32;
                    let piece = Piece { depth, parent, nodes: 1, run: 0, holder: 0, position };
                    bucket.stays.push(Stay { cell: label.cell, first_id: id, piece });
                }
            }
            bucket.payloads.push_payload(payload(at));
            bucket.pinned.push(rules.is_high(id) || is_asked_for(payload(at)));
        }
        Some(())
    }

    /// About what it holds. The caller must end a window well before this reaches 4 GiB.
    pub fn memory_bytes(&self) -> usize {
        self.buckets.iter().flatten().map(Bucket::memory_bytes).sum()
    }

    /// Joins windows that were filled side by side, and cuts them into about so many equal ranges of cells.
    pub fn divide(windows: Vec<Window>, parts: usize) -> Vec<Part> {
        let Some(rules) = windows.first().map(|window| window.rules) else { return Vec::new() };
        let buckets_each = (1 << BUCKET_BITS) / parts.next_power_of_two().min(1 << BUCKET_BITS);
        let mut windows = windows.into_iter().map(|window| window.buckets.into_iter()).collect_vec();
        let part = |_| {
            let next_of_each = |_| windows.iter_mut().filter_map(Iterator::next).flatten().collect();
            let (sorted, pins, last_cell) = Default::default();
            Part { rules, buckets: (0..buckets_each).map(next_of_each).collect(), sorted, pins, last_cell }
        };
        (0..1 << BUCKET_BITS).step_by(buckets_each).map(part).collect()
    }
}

impl Stay {
    fn positions(&self) -> Range<usize> {
        self.piece.position as usize..(self.piece.position + self.piece.nodes) as usize
    }

    fn payload_bytes(&self, payloads: &Payloads) -> usize {
        payloads.bytes_of(self.positions()).len()
    }
}

impl Bucket {
    /// The one that takes the next node, which has so many `bytes` unless it is loose.
    fn with_room(buckets: &mut Vec<Bucket>, bytes: Option<usize>) -> &mut Bucket {
        let is_full = |last: &Bucket| {
            bytes.is_some_and(|bytes| {
                bytes <= SMALL_NODE_BYTES && last.payloads.byte_len() + bytes > BUCKET_BYTES
            })
        };
        match buckets.last() {
            None => buckets.push(Bucket::default()),
            Some(last) if is_full(last) => {
                let (nodes, stays) = (last.pinned.len() / 8 * 9, last.stays.len() / 8 * 9);
                let (payloads, pins) = (Payloads::with_capacity(nodes, BUCKET_BYTES), Vec::new());
                let (stays, pinned) = (Vec::with_capacity(stays), Vec::with_capacity(nodes));
                buckets.push(Bucket { stays, payloads, pinned, pins });
            }
            Some(_) => {}
        }
        buckets.last_mut().expect("it has one")
    }

    fn writing_bytes(&self) -> usize {
        FileWriter::bytes_for(self.pinned.len(), self.stays.len() + self.pins.len(), self.payloads.byte_len())
    }

    fn memory_bytes(&self) -> usize {
        self.payloads.byte_len()
            + 5 * self.pinned.len()
            + size_of_val(&self.stays[..])
            + size_of_val(&self.pins[..])
    }
}

/// The nodes of a range of cells, which usually become one file.
pub struct Part {
    rules: Rules,
    /// Each bucket of the range that is still to be written, from each window.
    buckets: VecDeque<Vec<Bucket>>,
    /// What is left of the first of those. A stay goes by its cell, its holder and its place there.
    sorted: VecDeque<(Cell, u32, u32)>,
    pins: VecDeque<(Cell, NodeId)>,
    last_cell: Option<Cell>,
}

impl Part {
    pub fn memory_bytes(&self) -> usize {
        self.buckets.iter().flatten().map(Bucket::memory_bytes).sum()
    }

    /// With so much `room`, each cell is written whole.
    pub fn wanted_room(&self) -> usize {
        let largest =
            self.buckets.iter().map(|own| own.iter().map(Bucket::writing_bytes).sum::<usize>()).max();
        largest.unwrap_or(0).div_ceil(3) * 4
    }

    pub fn is_written(&self) -> bool {
        self.buckets.is_empty()
    }

    /// It takes about `room` besides the nodes: three quarters for a cell, and the rest for the file. The file also gets the
    /// memory of each bucket that is done.
    pub fn next_file(&mut self, room: usize) -> Written {
        let (mut file_bytes, mut forest) = (room / 4, Forest::default());
        let capacity = (self.memory_bytes() / 2).min(room + self.memory_bytes() - self.first_bytes());
        let mut writer = FileWriter::new(self.rules, Form::ColumnsAndKinds, capacity);
        let is_ample = self.wanted_room() <= room;
        while !self.is_written() && (is_ample || writer.weight() <= file_bytes) {
            if self.next_cell().is_none() {
                self.sort_first();
            }
            if let Some(cell) = self.next_cell() {
                self.write_part(cell, room / 4 * 3, &mut forest, &mut writer);
            }
            if self.next_cell().is_none() {
                file_bytes += self.first_bytes();
                self.buckets.pop_front();
            }
        }
        writer.finish()
    }

    fn first_bytes(&self) -> usize {
        self.buckets.front().into_iter().flatten().map(Bucket::memory_bytes).sum()
    }

    fn next_cell(&self) -> Option<Cell> {
        self.sorted.front().map(|stay| stay.0).into_iter().chain(self.pins.front().map(|pin| pin.0)).min()
    }

    fn sort_first(&mut self) {
        for (holder, bucket) in (0u32..).zip(&self.buckets[0]) {
            self.sorted.extend(bucket.stays.iter().zip(0u32..).map(|(stay, at)| (stay.cell, holder, at)));
        }
        self.sorted.make_contiguous().sort_by_key(|stay| stay.0);
        // The nodes are written in another order. Reading them once as they lie is far faster than missing the cache for each.
        if self.first_bytes() <= CACHED_BYTES {
            let all = self.buckets[0].iter().map(|bucket| bucket.payloads.bytes_of(0..bucket.payloads.len()));
            all.for_each(|bytes| {
                _ = black_box(bytes.iter().step_by(LINE_BYTES).fold(0, |all, byte| all | byte))
            });
        }
        let pins = self.buckets[0].iter().flat_map(|bucket| bucket.pins.iter().copied());
        self.pins.extend(pins.sorted_unstable().dedup());
    }

    /// The oldest of the cell's nodes that are left, and then its pins, as far as they fit.
    fn write_part(&mut self, cell: Cell, most_bytes: usize, forest: &mut Forest, writer: &mut FileWriter) {
        let (buckets, mut bytes) = (&self.buckets[0], 0);
        forest.clear();
        while bytes <= most_bytes
            && let Some((_, holder, at)) = self.sorted.pop_front_if(|stay| stay.0 == cell)
        {
            let Bucket { stays, pinned, payloads, .. } = &buckets[holder as usize];
            let (stay, pinned) = (&stays[at as usize], &pinned[stays[at as usize].positions()]);
            forest.push(Piece { holder, ..stay.piece }, (stay.first_id..).zip(pinned.iter().copied()));
            bytes += FileWriter::bytes_for(pinned.len(), 1, stay.payload_bytes(payloads));
        }
        while bytes <= most_bytes
            && let Some((_, id)) = self.pins.pop_front_if(|pin| pin.0 == cell)
        {
            forest.pins.push(id);
            bytes += FileWriter::bytes_for(0, 1, 0);
        }
        let is_whole = self.last_cell.replace(cell) != Some(cell) && self.next_cell() != Some(cell);
        let holders = buckets.iter().map(|bucket| Holder::Decoded(&bucket.payloads)).collect_vec();
        forest.arrange(cell, Runs::ONE, &self.rules);
        let share = if is_whole { Share::Whole } else { Share::Part };
        writer.push((cell, share), forest, &holders).expect("they are decoded already");
    }
}
