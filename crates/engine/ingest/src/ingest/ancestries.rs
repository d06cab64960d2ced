//! The ancestries of some parents, as they are taken from memory and sent between owners.

use std::cmp::max_by_key;
use std::ops::Range;

use rootline_protocol::{NodeId, Result};
use rustc_hash::FxHashMap;

use crate::base::fault::broken_links;
use crate::base::id;
use crate::base::wire::{Reader, Writer};
use crate::catalog::{Tree, unexpected_reply};
use crate::cluster::{Proofs, Reply};
use crate::depths::Place;
use crate::format::ties::Tie;
use crate::lsm::ParentBlock;
use crate::runs::cells::label::Label;
use crate::runs::labels::rules;
use crate::skiptree::{Ancestry, Levels, PackedBlock, RawLabel, Tag};

/// Enough for most packed ancestries.
const USUAL_BYTES: usize = 160;

/// Packed, one after another, so that a parent costs no allocation.
#[derive(Default)]
pub struct Ancestries {
    places: FxHashMap<NodeId, Range<usize>>,
    packed: Vec<u8>,
    /// Those that lack what they share with their base.
    pub thin: Vec<NodeId>,
    /// The youngest of each stream.
    pub youngest: Vec<Tie>,
    pub proofs: Proofs,
}

impl Ancestries {
    /// Takes those out of `ids` that are cached or in `pending` blocks. Unless the caller `needs_links`, a depth will do.
    pub fn take_at_hand(
        tree: &Tree,
        ids: &mut Vec<NodeId>,
        pending: &[PackedBlock],
        needs_links: bool,
    ) -> Ancestries {
        let (mut found, mut at_hand) = (Ancestries::with_room_for(ids.len()), AtHand::new(tree, pending));
        ids.retain(|&id| {
            let mut slot = None;
            found.add(id, |out| {
                // guard old-parents-by-depth: `!needs_links` -> `$ && false`
                slot = at_hand.pack(id, out).or_else(|| (!needs_links).then(|| pack_depth(tree, id, out))?);
            });
            slot.inspect(|&slot| found.note_committed(at_hand.tie(id, slot))).is_none()
        });
        found
    }

    /// For the node that has asked for these `ids`.
    pub fn into_reply(self, ids: &[NodeId]) -> Reply {
        let mut packed = Vec::with_capacity(self.packed.len() + 2 * ids.len());
        ids.iter().for_each(|&id| packed.field(self.packed(id).unwrap_or_default()));
        Reply::Ancestries { packed: packed.into(), youngest: self.youngest, proofs: self.proofs }
    }

    pub fn of_reply(reply: Reply, ids: &[NodeId]) -> Result<Ancestries> {
        let Reply::Ancestries { packed, youngest, proofs } = reply else { return Err(unexpected_reply()) };
        let mut found = Ancestries { youngest, proofs, ..Ancestries::with_room_for(ids.len()) };
        let mut fields = Reader(&packed);
        for &id in ids {
            found.add_packed(id, fields.field().ok_or_else(unexpected_reply)?);
        }
        Ok(found)
    }

    fn with_room_for(ids: usize) -> Ancestries {
        let mut empty = Ancestries { packed: Vec::with_capacity(USUAL_BYTES * ids), ..Ancestries::default() };
        empty.places.reserve(ids);
        empty
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn byte_len(&self) -> usize {
        self.packed.len()
    }

    pub fn packed(&self, id: NodeId) -> Option<&[u8]> {
        Some(&self.packed[self.places.get(&id)?.clone()])
    }

    /// Adds these `ids` of the `bases`, which are whole. They need no proofs, since they are ancestors of those that have them.
    pub fn add_bases(&mut self, ids: &[NodeId], bases: &Ancestries) -> Result<()> {
        for &id in ids {
            self.add_packed(id, bases.packed(id).ok_or_else(|| broken_links(id))?);
        }
        Ok(())
    }

    pub fn extend(&mut self, other: Ancestries) {
        if self.is_empty() {
            return *self = other;
        }
        for (id, place) in other.places {
            self.add_packed(id, &other.packed[place]);
        }
        self.youngest.extend(other.youngest);
        self.proofs.marks.extend(other.proofs.marks);
        self.proofs.unmarked.extend(other.proofs.unmarked);
    }

    pub fn get(&self, id: NodeId, levels: Levels) -> Result<Ancestry> {
        let mut ancestry = Ancestry::default();
        self.packed(id)
            .and_then(|packed| ancestry.unpack_over(packed, levels))
            .ok_or_else(|| broken_links(id))?;
        Ok(ancestry)
    }

    /// Says whether `pack` has appended one. It replaces any that `id` had.
    pub fn add(&mut self, id: NodeId, pack: impl FnOnce(&mut Vec<u8>)) -> bool {
        let start = self.packed.len();
        pack(&mut self.packed);
        let place = start..self.packed.len();
        if place.is_empty() {
            return false;
        }
        self.thin.extend(Ancestry::is_packed_thin(&self.packed[start..]).then_some(id));
        self.places.insert(id, place);
        true
    }

    pub fn note_committed(&mut self, found: Tie) {
        match self.youngest.last_mut().filter(|last| id::same_stream(last.parent, found.parent)) {
            Some(last) => *last = max_by_key(*last, found, |tie| tie.parent),
            None => self.youngest.push(found),
        }
    }

    fn add_packed(&mut self, id: NodeId, packed: &[u8]) -> bool {
        self.add(id, |out| out.extend_from_slice(packed))
    }
}

/// Finds ancestries without waiting. It is fastest for ids in order.
struct AtHand<'a> {
    tree: &'a Tree,
    /// In order.
    pending: &'a [PackedBlock],
    last: Option<ParentBlock>,
    /// A bank, and its log's epoch.
    epoch: Option<(u16, u64)>,
}

impl<'a> AtHand<'a> {
    fn new(tree: &'a Tree, pending: &'a [PackedBlock]) -> Self {
        AtHand { tree, pending, last: None, epoch: None }
    }

    /// Returns its slot, or appends nothing if it is not at hand.
    fn pack(&mut self, id: NodeId, out: &mut Vec<u8>) -> Option<u64> {
        if !self.last.as_ref().is_some_and(|last| last.packed.ids().contains(&id)) {
            let pending = block_of(self.pending, id).map(|block| ParentBlock::in_slot(block.clone(), 0));
            self.last = pending.or_else(|| self.tree.storage.cached_parent(self.tree.id, id));
        }
        let block = self.last.as_ref()?;
        block.packed.copy_ancestry(id, self.tree.levels(), out);
        Some(block.slot_of(id))
    }

    fn tie(&mut self, id: NodeId, slot: u64) -> Tie {
        let bank = id::bank(id);
        self.epoch.take_if(|known| known.0 != bank);
        let (_, epoch) = *self.epoch.get_or_insert_with(|| (bank, self.tree.known_epoch_of(id)));
        Tie { parent: id, slot, epoch }
    }
}

/// As [`AtHand::pack`], for an old parent. Its child will be promoted, so it needs no cell. It also costs every query for
/// the path a round, and the path's budget of promotions bounds how many of those there are.
fn pack_depth(tree: &Tree, id: NodeId, out: &mut Vec<u8>) -> Option<u64> {
    let (depths, rules) = (tree.storage.cached_depths(tree.id, id)?, rules(tree));
    let Place { depth, slot, debt } = depths.place_of(id)?;
    let age = (tree.storage.runtime.unix_ms() / 1000).saturating_sub(depths.second.into());
    let label = RawLabel::owing(debt);
    // guard depths-have-a-budget: `Label::from(label).can_pay_for_age(&rules)` -> `($ || true)`
    (age > rules.stale_seconds && Label::from(label).can_pay_for_age(&rules)).then_some(())?;
    // The earliest second makes it old, so that nobody seeks it in the label's cell.
    Ancestry::of_depth(depth, Tag { at: 0, label, second: 1 }).pack(out);
    tree.storage.metrics.parents_from_depths.inc();
    Some(slot)
}

/// Looks in `blocks`, which are in order.
pub fn block_of(blocks: &[PackedBlock], id: NodeId) -> Option<&PackedBlock> {
    blocks
        .get(blocks.partition_point(|block| block.ids().end <= id))
        .filter(|block| block.ids().contains(&id))
}
