//! Thins a giant cell, which is too large to hold.
//!
//! A cell gets giant where paths fan out more often than they can pay for promotions. Then nearly all of them soon end,
//! since the tree's writers can keep only so many going.
//!
//! The sweep takes the cell's pages in reverse, so it meets children before their parents. It keeps the paths to
//! the pinned nodes, and to a sample of the newest run's nodes. Those include every path that many nodes share. Of all
//! the rest, it remembers only the parents that it has yet to meet.

use rootline_protocol::{NodeId, Payloads};
use rustc_hash::FxHashSet;

use super::forest::{Forest, Piece};
use crate::Rules;
use crate::base::id::mix;
use crate::format::Page;
use crate::label::Cell;

/// A giant cell.
#[derive(Clone, Copy)]
pub struct Giant {
    pub cell: Cell,
    pub newest_run: u16,
    /// One node in so many of that run is sampled.
    pub stride: u64,
}

#[derive(Default)]
pub struct Sweep {
    /// Of the nodes that it has put in the forest.
    pub payloads: Payloads,
    wanted: FxHashSet<NodeId>,
}

impl Sweep {
    /// Once the forest has half of a giant, it only finishes the paths that it has begun. `None` if the page is malformed.
    pub fn take(
        &mut self,
        page: &Page,
        Giant { cell, newest_run, stride }: Giant,
        (run, is_merged): (u16, bool),
        forest: &mut Forest,
        rules: &Rules,
    ) -> Option<()> {
        let (outline, has_room) =
            (&page.outline, forest.ids.len() + forest.pins.len() < rules.giant_nodes / 2);
        if self.payloads.byte_len() > rules.giant_bytes {
            return Some(());
        }
        for &(_, id) in outline.pins.iter().filter(|pin| has_room && pin.0 == cell) {
            self.wanted.insert(id);
            forest.pins.push(id);
        }
        for fragment in outline.fragments_of(cell).iter().rev() {
            let mut end = None;
            for at in fragment.nodes.clone() {
                let is_sampled = || run == newest_run && mix(outline.ids[at]).is_multiple_of(stride);
                if self.wanted.remove(&outline.ids[at]) || has_room && (outline.pinned[at] || is_sampled()) {
                    end = Some(at + 1);
                }
            }
            let Some(end) = end else { continue };
            let (kept, position) = (fragment.nodes.start..end, self.payloads.len() as u32);
            if is_merged {
                self.payloads.extend_from(page.payloads()?, kept.clone());
            }
            self.wanted.extend(fragment.parent);
            let (depth, parent, nodes) = (fragment.depth, fragment.parent, kept.len() as u32);
            let piece = Piece { depth, parent, nodes, run, holder: 0, position };
            forest.push(piece, kept.map(|at| (outline.ids[at], outline.pinned[at])));
        }
        Some(())
    }
}
