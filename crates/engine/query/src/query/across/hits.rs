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
    /// `payloads` start at the node `first_id`. Without them the rows have neither keys nor events.
    pub fn of_block(
        block: &StampedHead,
        payloads: Option<(NodeId, &Payloads)>,
        selector: &Selector,
    ) -> Result<Hits> {
        let (first_id, mut hits) = (block.head.ids().start, Hits::new(Some(block.head.clone())));
        let mut places = Vec::new();
        for (nodes, stamp) in &block.nodes {
            for (node, id) in nodes.clone().map(|node| (node, first_id + node as u64)) {
                let payload = payloads.map(|(first, payloads)| payloads.get((id - first) as usize));
                if selector.matching_only && payload.is_some_and(|payload| !selector.keeps(payload)) {
                    continue;
                }
                if places.is_empty() {
                    places = block.head.topology.places().ok_or_else(|| broken_links(id))?;
                }
                hits.push(id, places[node], *stamp, payload.unwrap_or_default(), selector);
            }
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
                hits.push(id, Ancestry::decode_place(id, ancestry)?, excerpt.stamps[node], payload, selector);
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

    fn push(
        &mut self,
        id: NodeId,
        place: (u32, Option<NodeId>),
        stamp: Stamp,
        payload: Payload,
        selector: &Selector,
    ) {
        self.rows.depths.push(place.0);
        self.rows.ids.push(id);
        self.rows.parents.push(place.1);
        self.stamps.push(stamp);
        selector.push_events(&mut self.rows.payloads, payload);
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
