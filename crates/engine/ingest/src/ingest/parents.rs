//! Looks up the ancestries of a batch's parents, which is also the check that they exist.
//!
//! The order is by cost: this node's cache, then the caches of the parent's owner and of those that it had before,
//! then the store. Only the store can say that a parent is unknown.
//!
//! A cache may have outlived a restore. So each parent comes with its [`Sources`], which its child's commit checks.

use std::cmp::max_by_key;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Batch, NodeId, Result, Role};
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::bundles::Bundles;
use super::labeller::LazyCrowds;
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::base::id;
use crate::base::wire::{Reader, Writer};
use crate::catalog::Tree;
use crate::cluster::{Membership, Reply, Request, SILENT_AFTER};
use crate::format::roster::{Member, MemberId};
use crate::format::slot::Mark;
use crate::format::ties::Tie;
use crate::lsm::ParentBlock;
use crate::skiptree::{Ancestry, Levels, PackedBlock};

/// When a partition moves, its blocks stay in the cache of the node that committed them.
const ASKED: [Whom; 3] = [Whom::Owner(0), Whom::Owner(1), Whom::Successor];
/// Of one batch.
const STORE_LOOKUPS_IN_FLIGHT: usize = 256;
/// All batches together get a lookup for each of these bytes. Most only wait for a read that they share.
const MEMORY_PER_STORE_LOOKUP: u64 = 128 << 10;

/// Enough for most packed ancestries.
const USUAL_BYTES: usize = 160;

#[derive(Clone, Copy, PartialEq)]
enum Whom {
    /// Of the other nodes that have had the partition, from the last on.
    Owner(usize),
    /// The owner, if an earlier one has failed. It reads that one's log for all.
    Successor,
}

/// Packed, one after another, so that a parent costs no allocation.
#[derive(Default)]
pub struct Ancestries {
    places: FxHashMap<NodeId, Range<usize>>,
    packed: Vec<u8>,
    thin: Vec<NodeId>,
    /// The youngest of each stream.
    pub youngest: Vec<Tie>,
    pub sources: Sources,
}

/// What the store must still have, if it has some parents.
#[derive(Default)]
pub struct Sources {
    /// From the owners that gave them.
    pub marks: Vec<Mark>,
    /// Other partitions, of which this node has taken them from its caches or from the store.
    pub unconfirmed: Vec<u16>,
}

impl Ancestries {
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn byte_len(&self) -> usize {
        self.packed.len()
    }

    pub fn packed(&self, id: NodeId) -> Option<&[u8]> {
        Some(&self.packed[self.places.get(&id)?.clone()])
    }

    pub fn extend(&mut self, other: Ancestries) {
        if self.is_empty() {
            return *self = other;
        }
        for (id, place) in other.places {
            self.add_packed(id, &other.packed[place]);
        }
    }

    fn get(&self, id: NodeId, levels: Levels) -> Result<Ancestry> {
        let mut ancestry = Ancestry::default();
        self.packed(id)
            .and_then(|packed| ancestry.unpack_over(packed, levels))
            .ok_or_else(|| broken_links(id))?;
        Ok(ancestry)
    }

    /// Says whether `pack` has appended one. It replaces any that `id` had.
    fn add(&mut self, id: NodeId, pack: impl FnOnce(&mut Vec<u8>)) -> bool {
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

    fn note_committed(&mut self, found: Tie) {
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

    /// Appends nothing if it is not at hand.
    fn pack(&mut self, id: NodeId, out: &mut Vec<u8>) {
        if !self.last.as_ref().is_some_and(|last| last.packed.ids().contains(&id)) {
            let pending = block_of(self.pending, id).map(|block| ParentBlock::in_slot(block.clone(), 0));
            self.last = pending.or_else(|| self.tree.storage.cached_parent(self.tree.id, id));
        }
        if let Some(block) = &self.last {
            block.packed.copy_ancestry(id, self.tree.levels(), out);
        }
    }

    /// For the `id` that was packed last, if that was at hand.
    fn committed(&mut self, id: NodeId) -> Option<Tie> {
        let (block, bank) = (self.last.as_ref()?, id::bank(id));
        self.epoch.take_if(|known| known.0 != bank);
        let (_, epoch) = *self.epoch.get_or_insert_with(|| (bank, self.tree.known_epoch_of(id)));
        Some(Tie { parent: id, slot: block.slot_of(id), epoch })
    }
}

pub struct Parents {
    membership: Arc<Membership>,
    bundles: Arc<Bundles>,
    /// Of all batches together, since a lookup holds far more memory than the node that asks for it.
    store_lookups: Arc<Semaphore>,
    pub crowds: LazyCrowds,
}

/// The parents that lie before the batch in its own stream, from `committed` on; and all others outside it.
pub fn outside_parents(batch: &Batch, committed: NodeId) -> (Vec<NodeId>, Vec<NodeId>) {
    let own_stream = |parent: NodeId| id::same_stream(parent, batch.first_id);
    let outside =
        batch.parents.iter().flatten().filter(|&&parent| parent < batch.first_id || !own_stream(parent));
    outside.partition(|&&parent| own_stream(parent) && parent >= committed)
}

/// Looks in `blocks`, which are in order.
pub fn block_of(blocks: &[PackedBlock], id: NodeId) -> Option<&PackedBlock> {
    blocks
        .get(blocks.partition_point(|block| block.ids().end <= id))
        .filter(|block| block.ids().contains(&id))
}

fn partitions_of(tree: &Tree, ids: &[NodeId]) -> BTreeSet<u16> {
    let banks = ids.iter().dedup_by(|a, b| id::bank(**a) == id::bank(**b));
    banks.filter_map(|&id| tree.known_partition_of(id)).collect()
}

/// For each id a field, and the slot and the epoch of its [`Tie`].
async fn confirmed_ancestries(tree: &Arc<Tree>, ids: &[NodeId]) -> Result<Reply> {
    let (answers, given) = ancestries_at_hand(tree, ids);
    tree.confirm_rooted(&given).await?;
    let given = given.into_iter().map(|tie| tie.parent).collect_vec();
    let (mut mark, mut checks) = (None::<Mark>, Vec::new());
    for partition in partitions_of(tree, &given).into_iter().map(|number| tree.partition(number)) {
        let later = partition.mark().filter(|new| mark.as_ref().is_none_or(|mark| mark.log == new.log));
        let is_marked = later.is_some();
        mark = later.or(mark);
        checks.push(async move {
            let trace = &Trace::default();
            if !is_marked {
                return partition.confirm_view(trace).await;
            }
            // A recovery leaves the mark's slots where they are, and an idle owner does not meet its fence.
            partition.renew_manifest(trace);
            partition.replace_stale_manifest(trace).await
        });
    }
    try_join_all(checks).await?;
    Ok(Reply::Ancestries(answers.into(), mark))
}

/// Takes those out of `ids` that are cached or in `pending` blocks, and returns them after their ancestries.
fn take_at_hand(tree: &Tree, ids: &mut Vec<NodeId>, pending: &[PackedBlock]) -> (Ancestries, Vec<NodeId>) {
    ids.sort_unstable();
    ids.dedup();
    let (storage, mut found) = (&tree.storage, Ancestries::default());
    found.places.reserve(ids.len());
    found.packed.reserve(USUAL_BYTES * ids.len());
    let mut at_hand = AtHand::new(tree, pending);
    let take = |&mut id: &mut NodeId| {
        let is_at_hand = found.add(id, |out| at_hand.pack(id, out));
        at_hand.committed(id).inspect(|&committed| found.note_committed(committed));
        is_at_hand
    };
    let taken = ids.extract_if(.., take).collect_vec();
    storage.metrics.parents_cached.inc_by(taken.len() as u64);
    (found, taken)
}

/// Also returns the ties of those that have one.
fn ancestries_at_hand(tree: &Tree, ids: &[NodeId]) -> (Vec<u8>, Vec<Tie>) {
    let (mut at_hand, mut given) = (AtHand::new(tree, &[]), Vec::with_capacity(ids.len()));
    let (mut answers, mut packed) = (Vec::with_capacity(USUAL_BYTES * ids.len()), Vec::new());
    for &id in ids {
        packed.clear();
        at_hand.pack(id, &mut packed);
        answers.field(&packed);
        let tie = at_hand.committed(id);
        given.extend(tie.filter(|_| !packed.is_empty()));
        answers.number(tie.map_or(0, |tie| tie.slot));
        answers.number(tie.map_or(0, |tie| tie.epoch));
    }
    (answers, given)
}

impl Parents {
    pub fn new(membership: Arc<Membership>, bundles: Arc<Bundles>, memory_bytes: u64) -> Arc<Self> {
        let store_lookups = STORE_LOOKUPS_IN_FLIGHT.max((memory_bytes / MEMORY_PER_STORE_LOOKUP) as usize);
        let store_lookups = Arc::new(Semaphore::new(store_lookups));
        Arc::new(Parents { membership, bundles, store_lookups, crowds: LazyCrowds::new() })
    }

    /// Answers [`Request::Ancestries`].
    pub async fn answer(&self, tree: &Arc<Tree>, ids: &[NodeId], reads: bool) -> Result<Reply> {
        if reads {
            Box::pin(self.read_from_store(tree, ids.to_vec(), &mut Ancestries::default())).await?;
        }
        confirmed_ancestries(tree, ids).await
    }

    /// The whole ancestries of those `ids` that are committed or in `pending` blocks. The others are proven absent.
    pub async fn look_up(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        ids: Vec<NodeId>,
        pending: &[PackedBlock],
    ) -> Result<Ancestries> {
        let mut found = self.look_up_as_held(tree, ids, pending).await?;
        self.complete(tree, &mut found).await?;
        Ok(found)
    }

    /// The same for committed ones, with their [`Sources`]. The batch's `own` partition needs none.
    pub async fn look_up_for_commit(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        mut ids: Vec<NodeId>,
        own: u16,
    ) -> Result<Ancestries> {
        let (mut found, mut unmarked) = take_at_hand(tree, &mut ids, &[]);
        tree.confirm_rooted(&found.youngest).await?;
        if !ids.is_empty() || !found.thin.is_empty() {
            unmarked.extend(Box::pin(self.fetch(tree, ids, &mut found)).await?);
            Box::pin(self.complete(tree, &mut found)).await?;
        }
        // guard look-at-parents: `number != own` -> `$ && false`
        let is_unconfirmed = |&number: &u16| number != own && !tree.partition(number).is_written_here();
        found.sources.unconfirmed.extend(partitions_of(tree, &unmarked).into_iter().filter(is_unconfirmed));
        // A recovery may have given a cached parent up. The check after the write would refuse the child, but leave it stored.
        let others = found.sources.unconfirmed.iter().map(|&number| tree.partition(number)).collect_vec();
        let trace = &Trace::default();
        // guard manifests-before-cached-parents: drop
        try_join_all(others.iter().map(|other| other.replace_stale_manifest(trace))).await?;
        Ok(found)
    }

    /// Only an ancestry that came from the store can be thin, and takes a second lookup.
    async fn complete(self: &Arc<Self>, tree: &Arc<Tree>, found: &mut Ancestries) -> Result<()> {
        if !found.thin.is_empty() {
            let (thin, levels) = (std::mem::take(&mut found.thin), tree.levels());
            let base_of = |ancestry: &Ancestry, id| ancestry.base().ok_or_else(|| broken_links(id));
            let bases = thin.iter().map(|&id| base_of(&found.get(id, levels)?, id)).try_collect()?;
            // A base is whole in its newest block. One that is cached from before a merge may be thin itself.
            // guard whole-bases: `.look_up(tree, bases, &[])` -> `.look_up_as_held(tree, bases, &[])`
            let bases = Box::pin(self.look_up(tree, bases, &[])).await?;
            for id in thin {
                let mut ancestry = found.get(id, levels)?;
                ancestry.complete(&bases.get(base_of(&ancestry, id)?, levels)?, levels);
                found.add(id, |out| ancestry.pack(out));
            }
        }
        Ok(())
    }

    async fn look_up_as_held(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        mut ids: Vec<NodeId>,
        pending: &[PackedBlock],
    ) -> Result<Ancestries> {
        let (mut found, _) = take_at_hand(tree, &mut ids, pending);
        tree.confirm_rooted(&found.youngest).await?;
        self.fetch(tree, ids, &mut found).await?;
        Ok(found)
    }

    /// Returns the `ids` that no other node has given.
    async fn fetch(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        mut ids: Vec<NodeId>,
        found: &mut Ancestries,
    ) -> Result<Vec<NodeId>> {
        let (metrics, missing) = (&tree.storage.metrics, ids.len());
        for whom in ASKED {
            if ids.is_empty() {
                break;
            }
            Box::pin(self.ask_owners(tree, whom, &ids, found)).await;
            ids.retain(|id| !found.places.contains_key(id));
        }
        metrics.parents_from_owners.inc_by((missing - ids.len()) as u64);
        metrics.parents_from_store.inc_by(ids.len() as u64);
        if !ids.is_empty() {
            Box::pin(self.read_from_store(tree, ids.clone(), found)).await?;
        }
        Ok(ids)
    }

    async fn read_from_store(
        &self,
        tree: &Arc<Tree>,
        ids: Vec<NodeId>,
        found: &mut Ancestries,
    ) -> Result<()> {
        let admit = |id| self.store_lookups.clone().acquire_owned().map(move |place| (id, place));
        let read = |(id, place)| async move {
            let _place = place;
            (id, tree.head(id, &Trace::default()).await)
        };
        let mut reads =
            pin!(stream::iter(ids).then(admit).map(read).buffer_unordered(STORE_LOOKUPS_IN_FLIGHT));
        let mut ties = Vec::new();
        while let Some((id, head)) = reads.next().await {
            if let Some(head) = head? {
                let ancestry = head.tagged_ancestry(id, tree.levels()).ok_or_else(|| broken_links(id))?;
                found.add(id, |out| ancestry.pack(out));
                let tie = Tie { parent: id, slot: head.slot_of(id), epoch: tree.known_epoch_of(id) };
                found.note_committed(tie);
                ties.push(tie);
            }
        }
        tree.confirm_rooted(&ties).await
    }

    async fn ask_owners(self: &Arc<Self>, tree: &Tree, whom: Whom, ids: &[NodeId], found: &mut Ancestries) {
        let (rosters, mut by_owner) = (self.membership.rosters(), BTreeMap::<MemberId, Vec<NodeId>>::new());
        let (are_many, reads) = (rosters[0].has_many_owners(), whom == Whom::Successor);
        let is_other = |owner: &&Member| owner.id != self.membership.me.id && rosters[0].serves(owner.id);
        for ids in ids.chunk_by(|a, b| id::bank(*a) == id::bank(*b)) {
            let Some(partition) = tree.known_partition_of(ids[0]) else { continue };
            let mut owners = rosters.iter().filter_map(|roster| tree.keeper(roster, Role::Ingest, partition));
            let owner = match whom {
                Whom::Owner(nth) => owners.filter(is_other).dedup().nth(nth),
                Whom::Successor => owners.next().filter(|last| {
                    are_many && is_other(last) && owners.any(|earlier| !rosters[0].serves(earlier.id))
                }),
            };
            if let Some(owner) = owner {
                by_owner.entry(owner.id).or_default().extend(ids);
            }
        }
        let ask = async |(&owner, ids): (_, &Vec<NodeId>)| {
            let (asked, request) =
                (Instant::now(), || Request::Ancestries { tree: tree.id, ids: ids.clone(), reads });
            let reply = self.bundles.ask(owner, request).await;
            // It may soon have a successor.
            if reply.is_err() && are_many {
                let _or_it_stays =
                    timeout_at(asked + 2 * SILENT_AFTER, self.membership.until_out(owner)).await;
            }
            reply
        };
        let replies = join_all(by_owner.iter().map(ask).collect_vec()).await;
        for (ids, reply) in by_owner.values().zip(replies) {
            let Ok(Reply::Ancestries(answers, mark)) = reply else { continue };
            let mut answers = Reader(&answers);
            for &parent in ids {
                let packed = answers.field().unwrap_or_default();
                let [slot, epoch] = [(); 2].map(|()| answers.number().unwrap_or(0));
                if found.add_packed(parent, packed) {
                    found.note_committed(Tie { parent, slot, epoch });
                }
            }
            found.sources.marks.extend(mark);
        }
    }
}
