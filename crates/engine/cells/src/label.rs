//! Gives each node its cell. Ingest does this, since only it has every node's parent at hand.
//!
//! A child inherits its parent's cell, unless the parent is a top. Most tops are chosen by their level. That is not enough
//! in two cases, in which ingest **promotes** an entry:
//!
//! - Its cell is **crowded**. If a million lineages start from one node, they should not all share a cell. A few fast ones
//!   are no crowd, since they soon reach the next tops.
//! - Its parent is **stale**: it is many seconds old. Such a fork is nearly always a dead end, and not worth a copy.
//!
//! A promoted entry's stay in its block is **loose**: it is in no run, and each of its nodes is a top. So a dead end
//! costs the levels nothing, and a lineage that goes on gets a cell of its own.
//!
//! ```text
//! blocks   [ a  b ]   [ c  d ]   [ e  f ]   [ g ..       c is promoted
//! cells      1  1       loose      2  2       2          cell 2 is named after d
//! ```
//!
//! A promotion costs every later query for that path a read or two. So a path has a budget, which its label carries.
//! A path whose parents are stale again and again is simply slow. It earns nothing while that lasts, and so is sorted
//! like any other once it has spent its savings.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU32};

use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::Rules;
use crate::base::id::mix;
use crate::base::wire::Reader;
use crate::skiptree::{Ancestry, RawLabel, Topology};
use crate::stored::labels;

/// Cells share so many counters. One that shares a crowd's is promoted with it, which is only a little waste.
const COUNTERS: usize = 1 << 16;
/// An entry adds a route, so it counts as so many nodes more.
const ENTRY_NODES: u32 = 8;
/// A cell's depth grows in leaps, so it may save up room for so many crowds.
const SAVED_CROWDS: i64 = 8;

/// A hash of the cell's top. Two cells with the same hash are stored as one, which does no harm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cell(pub u32);

impl Cell {
    pub fn under(top: NodeId) -> Cell {
        Cell((mix(!top) >> 32) as u32)
    }
}

/// What a loose stay's parent is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loose {
    /// The next merge is asked to keep it.
    UnderRecent,
    UnderOld,
    /// The loose node just before it. A rollout that a batch's end has cut stays loose, once and for free.
    UnderLoose,
}

/// The default is a root's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Label {
    pub cell: Cell,
    pub loose: Option<Loose>,
    /// The nodes that its path must still grow to pay for its promotions.
    debt: u32,
}

impl Label {
    /// For a node of a block that has no labels, from its whole ancestry. It is as if nothing had been promoted.
    pub fn from_tower(ancestry: &Ancestry, rules: &Rules) -> Label {
        let top = ancestry.tower.iter().rfind(|link| rules.is_high(link.id));
        Label { cell: top.map_or(Cell::default(), |top| Cell::under(top.id)), ..Label::default() }
    }

    /// Whether a child would be promoted if this node were stale.
    pub fn can_pay_for_age(self, rules: &Rules) -> bool {
        self.can_pay(rules.saved_promotions - rules.reserved_promotions, rules)
    }

    fn can_pay(self, promotions: u32, rules: &Rules) -> bool {
        self.debt + rules.promotion_nodes <= promotions * rules.promotion_nodes
    }

    /// Of a child in the same stay as `parent`, whose label this is.
    #[inline]
    pub fn child(self, parent: NodeId, rules: &Rules) -> Label {
        let cell = if rules.is_high(parent) { Cell::under(parent) } else { self.cell };
        Label { cell, debt: self.debt.saturating_sub(1), ..self }
    }
}

impl Rules {
    #[inline]
    pub fn is_high(&self, id: NodeId) -> bool {
        self.levels.of(id) >= self.top_level
    }
}

/// A node whose parent is not in its block.
pub struct Entry {
    pub id: NodeId,
    pub parent: Option<Parent>,
    /// About how many nodes of its block are under it.
    pub nodes: u32,
    /// When it is appended.
    pub second: u64,
}

#[derive(Clone, Copy)]
pub struct Parent {
    pub id: NodeId,
    pub depth: u32,
    pub label: Label,
    /// About when it was appended.
    pub second: u64,
}

impl Parent {
    /// From its whole ancestry. One that has no tag is taken to be from the second `now`.
    pub fn of(id: NodeId, ancestry: &Ancestry, now: u64, rules: &Rules) -> Parent {
        let depth = ancestry.depth;
        let Some(tag) = ancestry.tag else {
            return Parent { id, depth, label: Label::from_tower(ancestry, rules), second: now };
        };
        let above = Label::from(tag.label);
        let mut between =
            ancestry.tower.iter().rev().take_while(|link| link.depth + tag.at >= ancestry.depth);
        let cell = between.find(|link| rules.is_high(link.id)).map_or(above.cell, |top| Cell::under(top.id));
        let label = Label { cell, debt: above.debt.saturating_sub(tag.at), ..above };
        Parent { id, depth, label, second: if tag.second == 0 { now } else { tag.second.into() } }
    }
}

/// One owner's count of the nodes that each cell of its trees has lately gained. Losing it does no harm, and nor does a count
/// that two threads race for.
pub struct Crowds(Box<[Counter]>);

#[derive(Default)]
struct Counter {
    second: AtomicU32,
    /// Less those that its gain in depth makes room for.
    nodes: AtomicI32,
    /// In the second before.
    earlier: AtomicI32,
    deepest: AtomicU32,
}

impl Default for Crowds {
    fn default() -> Self {
        Crowds((0..COUNTERS).map(|_| Counter::default()).collect())
    }
}

impl Crowds {
    pub fn enter(&self, Entry { id, parent, nodes, second }: Entry, rules: &Rules) -> Label {
        let mut label = parent.map_or(Label::default(), |Parent { id, label, .. }| {
            let child = Label { loose: None, ..label.child(id, rules) };
            if label.loose.is_some() { Label { cell: Cell::under(id), ..child } } else { child }
        });
        let is_cut = |parent: Parent| {
            parent.id + 1 == id && matches!(parent.label.loose, Some(Loose::UnderRecent | Loose::UnderOld))
        };
        if parent.is_some_and(is_cut) {
            return Label { loose: Some(Loose::UnderLoose), ..label };
        }
        let (age, depth) =
            parent.map_or((0, 0), |parent| (second.saturating_sub(parent.second), parent.depth));
        let (is_stale, unreserved) =
            (age > rules.stale_seconds, rules.saved_promotions - rules.reserved_promotions);
        if is_stale && label.can_pay_for_age(rules)
            || self.count(label.cell, (depth, nodes), second as u32, rules) > rules.crowd.into()
                && label.can_pay(rules.saved_promotions, rules)
        {
            label.loose = Some(if age > rules.old_seconds { Loose::UnderOld } else { Loose::UnderRecent });
            label.debt += rules.promotion_nodes;
        } else if is_stale {
            label.debt = label.debt.max(unreserved * rules.promotion_nodes);
        }
        label
    }

    /// A crowd counts for a second more, so that all its lineages are split, and not only the last to arrive.
    fn count(&self, cell: Cell, (depth, more): (u32, u32), now: u32, rules: &Rules) -> i64 {
        // Every tree has the roots' cell.
        let Counter { second, nodes, earlier, deepest } =
            &self.0[(u64::from(cell.0) ^ rules.levels.salt) as usize % COUNTERS];
        let (last, mut count, mut reached) =
            (second.load(Relaxed), nodes.load(Relaxed), deepest.load(Relaxed));
        // A batch that began in the last second may still be at work.
        if last != now && last != now.wrapping_add(1) {
            if last.wrapping_add(1) != now {
                (count, reached) = (0, depth);
            }
            earlier.store(count, Relaxed);
            second.store(now, Relaxed);
            count = count.min(0);
        }
        let room = i64::from(depth.saturating_sub(reached)) * i64::from(rules.narrow_width);
        let least = (-SAVED_CROWDS * i64::from(rules.crowd)).max(i32::MIN.into());
        let count = (i64::from(count) + i64::from(more + ENTRY_NODES) - room).clamp(least, i32::MAX.into());
        nodes.store(count as i32, Relaxed);
        deepest.store(reached.max(depth), Relaxed);
        count.max(earlier.load(Relaxed).into())
    }
}

/// The labels that a block stores: those of its entries, by position. Its other nodes inherit theirs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Labels(Vec<(u32, Label)>);

impl Labels {
    /// For a block that has none. `base` gives the whole ancestry of a node that a thin entry rests on.
    pub fn from_towers(
        topology: &Topology,
        rules: &Rules,
        mut base: impl FnMut(NodeId) -> Option<Ancestry>,
    ) -> Option<Labels> {
        let label = |id| {
            let mut entry = topology.climb(id)?.0;
            if let Some(start) = entry.base() {
                entry.complete(&base(start)?, rules.levels);
            }
            Some(((id - topology.ids().start) as u32, Label::from_tower(&entry, rules)))
        };
        topology.entry_ids().map(label).collect::<Option<_>>().map(Labels)
    }

    /// Entries come in order.
    pub fn push(&mut self, position: u32, label: Label) {
        assert!(self.0.last().is_none_or(|last| last.0 < position), "labels are out of order");
        self.0.push((position, label));
    }

    /// Adds those of a block that is joined on at this position. An entry that thereby becomes a fork keeps its label.
    pub fn extend(&mut self, position: u32, next: &Labels) {
        next.0.iter().for_each(|&(at, label)| self.push(position + at, label));
    }

    /// Here and below, `None` means that the labels are not this block's.
    pub fn of(&self, id: NodeId, topology: &Topology, rules: &Rules) -> Option<Label> {
        self.along(id, topology, rules)?.pop()
    }

    /// Those of the stay that ends at this node, from its entry down.
    pub fn along(&self, id: NodeId, topology: &Topology, rules: &Rules) -> Option<Vec<Label>> {
        let (mut above, ids) = (None::<(NodeId, Label)>, topology.climb(id)?.1);
        let label = |id| {
            let own = self.0.binary_search_by_key(&((id - topology.ids().start) as u32), |own| own.0);
            let inherited = || above.map(|(parent, label)| label.child(parent, rules));
            above = Some((id, own.ok().map(|at| self.0[at].1).or_else(inherited)?));
            Some(above?.1)
        };
        ids.iter().map(label).collect()
    }

    /// Every node's label, given the block's [`Topology::places`]. The ids in a gap get a root's.
    pub(crate) fn all(
        &self,
        first_id: NodeId,
        places: &[(u32, Option<NodeId>)],
        rules: &Rules,
    ) -> Option<Vec<Label>> {
        let (mut own, mut all) = (self.0.iter().peekable(), Vec::<Label>::with_capacity(places.len()));
        for (position, &(_, parent)) in (0..).zip(places) {
            all.push(match (own.next_if(|own| own.0 == position), parent) {
                (Some(own), _) => own.1,
                (None, Some(parent)) => all.get(parent.checked_sub(first_id)? as usize)?.child(parent, rules),
                (None, None) => Label::default(),
            });
        }
        Some(all)
    }

    pub fn are_all_loose(&self) -> bool {
        self.0.iter().all(|(_, label)| label.loose.is_some())
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        labels::encode(self.0.iter().map(|&(position, label)| (position, label.into())), out);
    }

    pub fn decode(reader: &mut Reader) -> Option<Labels> {
        Some(Labels(
            labels::decode(reader)?.into_iter().map(|(position, raw)| (position, raw.into())).collect(),
        ))
    }
}

/// Its state is its debt * 4 + how it is loose.
impl From<Label> for RawLabel {
    fn from(Label { cell, loose, debt }: Label) -> RawLabel {
        RawLabel { cell: cell.0, state: debt << 2 | loose.map_or(0, |how| how as u32 + 1) }
    }
}

impl From<RawLabel> for Label {
    fn from(RawLabel { cell, state }: RawLabel) -> Label {
        let loose = [None, Some(Loose::UnderRecent), Some(Loose::UnderOld), Some(Loose::UnderLoose)];
        Label { cell: Cell(cell), loose: loose[state as usize & 3], debt: state >> 2 }
    }
}
