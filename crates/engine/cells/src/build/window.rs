//! Sorts the blocks of a few seconds by cell. It holds their decoded nodes, and keeps all that are neither loose nor huge.

use std::ops::Range;

use itertools::Itertools;
use rootline_protocol::{NodeId, Payload, Payloads};

use super::forest::{Forest, Piece, Runs};
use super::writer::{FileWriter, Holder};
use crate::Rules;
use crate::format::Written;
use crate::label::{Cell, Labels, Loose};
use crate::skiptree::Topology;
use crate::stored::contents::{decode_body, decode_some};
use crate::stored::span::Form;

/// Nodes are first dealt out by the top bits of their cells, so that each share is then sorted in the CPU's cache.
const BUCKET_BITS: u32 = 9;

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
    buckets: Vec<Bucket>,
}

impl Window {
    pub fn new(rules: Rules) -> Self {
        Window { rules, buckets: (0..1 << BUCKET_BITS).map(|_| Bucket::default()).collect() }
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
            let bucket = &mut self.buckets[label.cell.0 as usize >> (32 - BUCKET_BITS)];
            if label.loose.is_some() || payload(at).as_bytes().len() > rules.huge_node_bytes {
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
        self.buckets.iter().map(Bucket::memory_bytes).sum()
    }

    pub fn finish(self) -> Written {
        Window::divide(vec![self], 1).remove(0).finish()
    }

    /// Joins windows that were filled side by side, and cuts them into about so many equal ranges of cells.
    pub fn divide(windows: Vec<Window>, parts: usize) -> Vec<Part> {
        let Some(rules) = windows.first().map(|window| window.rules) else { return Vec::new() };
        let buckets_each = (1 << BUCKET_BITS) / parts.next_power_of_two().min(1 << BUCKET_BITS);
        let mut windows = windows.into_iter().map(|window| window.buckets.into_iter()).collect_vec();
        let part = |_| {
            let next_of_each = |_| windows.iter_mut().filter_map(Iterator::next).collect();
            Part { rules, buckets: (0..buckets_each).map(next_of_each).collect() }
        };
        (0..1 << BUCKET_BITS).step_by(buckets_each).map(part).collect()
    }
}

impl Bucket {
    fn memory_bytes(&self) -> usize {
        self.payloads.byte_len()
            + 5 * self.pinned.len()
            + size_of_val(&self.stays[..])
            + size_of_val(&self.pins[..])
    }
}

/// The nodes of a range of cells, which become one file.
pub struct Part {
    rules: Rules,
    /// Each bucket of the range, from each window.
    buckets: Vec<Vec<Bucket>>,
}

impl Part {
    pub fn memory_bytes(&self) -> usize {
        self.buckets.iter().flatten().map(Bucket::memory_bytes).sum()
    }

    pub fn finish(self) -> Written {
        let mut writer = FileWriter::new(self.rules, Form::ColumnsAndKinds, self.memory_bytes() / 2);
        let (mut forest, mut sorted) = (Forest::default(), Vec::new());
        for buckets in self.buckets {
            for (holder, bucket) in (0u32..).zip(&buckets) {
                sorted.extend(bucket.stays.iter().zip(0u32..).map(|(stay, at)| (stay.cell, holder, at)));
            }
            sorted.sort_unstable();
            let pins =
                buckets.iter().flat_map(|bucket| bucket.pins.iter().copied()).sorted_unstable().dedup();
            let holders = buckets.iter().map(|bucket| Holder::Decoded(&bucket.payloads)).collect_vec();
            let (mut sorted, mut pins) = (sorted.drain(..).peekable(), pins.peekable());
            while let Some(cell) =
                sorted.peek().map(|stay| stay.0).into_iter().chain(pins.peek().map(|pin| pin.0)).min()
            {
                forest.clear();
                while let Some((_, holder, at)) = sorted.next_if(|stay| stay.0 == cell) {
                    let Bucket { stays, pinned, .. } = &buckets[holder as usize];
                    let Stay { first_id, piece, .. } = stays[at as usize];
                    let pinned = &pinned[piece.position as usize..][..piece.nodes as usize];
                    forest.push(Piece { holder, ..piece }, (first_id..).zip(pinned.iter().copied()));
                }
                forest.pins.extend(std::iter::from_fn(|| Some(pins.next_if(|pin| pin.0 == cell)?.1)));
                forest.arrange(cell, Runs { merged: 1, all: 1 }, &self.rules);
                writer.push(cell, &forest, &holders).expect("they are decoded already");
            }
        }
        writer.finish()
    }
}
