//! Nodes that a scan has found, with when they were committed and the way to their ancestors.

use std::sync::Arc;

use rootline_protocol::{NodeId, Payload, Payloads, Result, Rows};

use crate::base::fault::broken_links;
use crate::format::block::Head;
use crate::format::excerpt::Excerpt;
use crate::format::stamps::Stamp;
use crate::lsm::StampedHead;
use crate::query::select::Selector;
use crate::skiptree::{Ancestry, IdRuns, Link};

/// In id order, from one block or one excerpt.
pub struct Hits {
    pub rows: Rows,
    pub stamps: Vec<Stamp>,
    /// Without one, each row has its encoded ancestry.
    head: Option<Arc<Head>>,
    ancestries: Vec<Box<[u8]>>,
}

impl Hits {
    /// `payloads` start at the node `first_id`. Without them the rows have neither keys nor events. If the selector
    /// keeps all, they are copied in one piece, with any keys that they have.
    pub fn of_block(
        block: &StampedHead,
        payloads: Option<(NodeId, &Payloads)>,
        selector: &Selector,
    ) -> Result<Hits> {
        let (first_id, mut hits) = (block.head.ids().start, Hits::new(Some(block.head.clone())));
        if selector.matching_only && payloads.is_some_and(|(_, payloads)| payloads.byte_len() == 0) {
            return Ok(hits);
        }
        let mut places = Vec::new();
        for (nodes, stamp) in &block.nodes {
            let (ids, rows) = (first_id + nodes.start as u64..first_id + nodes.end as u64, &mut hits.rows);
            match payloads {
                Some((first, payloads)) if !selector.keeps_all() => {
                    let is_kept = |id: &NodeId| {
                        selector.push_unless_left_out(&mut rows.payloads, payloads.get((id - first) as usize))
                    };
                    rows.ids.extend(ids.filter(is_kept));
                }
                Some((first, payloads)) => {
                    rows.payloads
                        .extend_from(payloads, (ids.start - first) as usize..(ids.end - first) as usize);
                    rows.ids.extend(ids);
                }
                None => {
                    rows.payloads.push_empty(nodes.len());
                    rows.ids.extend(ids);
                }
            }
            let new = &rows.ids[rows.depths.len()..];
            if places.is_empty() && !new.is_empty() {
                places = block.head.topology.places().ok_or_else(|| broken_links(new[0]))?;
            }
            rows.depths.extend(new.iter().map(|id| places[(id - first_id) as usize].0));
            rows.parents.extend(new.iter().map(|id| places[(id - first_id) as usize].1));
            hits.stamps.resize(rows.ids.len(), *stamp);
        }
        Ok(hits)
    }

    /// The matching nodes that `is_wanted` accepts by their position.
    pub fn of_excerpt(
        excerpt: &Excerpt,
        selector: &Selector,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Option<Hits> {
        let mut hits = Hits::new(None);
        for (node, payload) in excerpt.payloads.iter().enumerate() {
            if selector.keeps(payload) && is_wanted(node) {
                let (id, ancestry) = (excerpt.ids[node], excerpt.ancestry(node)?);
                let (depth, parent) = Ancestry::decode_place(id, ancestry)?;
                hits.rows.depths.push(depth);
                hits.rows.ids.push(id);
                hits.rows.parents.push(parent);
                selector.push_events(&mut hits.rows.payloads, payload);
                hits.stamps.push(excerpt.stamps[node]);
                hits.ancestries.push(ancestry.into());
            }
        }
        Some(hits)
    }

    /// Of a page that another node has gathered. It knows neither their stamps nor their ancestors.
    pub fn of_rows(rows: Rows) -> Hits {
        Hits { stamps: vec![Stamp::default(); rows.len()], rows, head: None, ancestries: Vec::new() }
    }

    fn new(head: Option<Arc<Head>>) -> Hits {
        Hits { rows: Rows::default(), stamps: Vec::new(), head, ancestries: Vec::new() }
    }

    /// `None` for those of an excerpt.
    pub fn head(&self) -> Option<&Arc<Head>> {
        self.head.as_ref()
    }

    pub fn link(&self, row: usize) -> Link {
        Link { depth: self.rows.depths[row], id: self.rows.ids[row] }
    }

    /// The ancestry of a node of the row's path, and the ids from that node down to the row's.
    pub fn stay(&self, row: usize) -> Result<(Ancestry, IdRuns)> {
        let id = self.rows.ids[row];
        let alone = || IdRuns(std::iter::once(id..id + 1).collect());
        let stay = match &self.head {
            Some(head) => head.topology.climb(id),
            None => Ancestry::decode(id, &self.ancestries[row]).map(|ancestry| (ancestry, alone())),
        };
        stay.ok_or_else(|| broken_links(id))
    }

    /// Keeps the rows that `keep` accepts.
    pub fn retain(&mut self, keep: impl Fn(usize) -> bool) {
        self.rewrite(|row, payload, payloads| {
            if keep(row) {
                payloads.push_payload(payload);
            }
        });
    }

    /// Keeps the rows for which `write` adds a payload.
    pub fn rewrite(&mut self, write: impl Fn(usize, Payload, &mut Payloads)) {
        let mut kept = Hits::new(self.head.take());
        for (row, payload) in self.rows.payloads.iter().enumerate() {
            write(row, payload, &mut kept.rows.payloads);
            if kept.rows.payloads.len() > kept.rows.len() {
                kept.rows.depths.push(self.rows.depths[row]);
                kept.rows.ids.push(self.rows.ids[row]);
                kept.rows.parents.push(self.rows.parents[row]);
                kept.stamps.push(self.stamps[row]);
                kept.ancestries.extend(self.ancestries.get_mut(row).map(std::mem::take));
            }
        }
        *self = kept;
    }

    pub fn row_bytes(&self, row: usize) -> usize {
        let head = self.head.as_ref().filter(|_| row == 0).map_or(0, |head| head.memory_bytes());
        let ancestry = self.ancestries.get(row).map_or(0, |ancestry| ancestry.len() + 32);
        3 * Rows::ROW_BYTES + self.rows.payloads.get(row).as_bytes().len() + ancestry + head
    }

    pub fn memory_bytes(&self) -> usize {
        (0..self.rows.len()).map(|row| self.row_bytes(row)).sum()
    }
}
