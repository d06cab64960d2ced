//! Heads or packed blocks by the ids that they hold. No file is named, so compaction invalidates nothing.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Mutex, RwLock};
use rootline_protocol::NodeId;
use rustc_hash::FxHashMap;

use crate::base::id;
use crate::format::block::Head;
use crate::format::stamps::Stamps;
use crate::skiptree::PackedBlock;

const SHARDS: usize = 32;
/// What the queues and the allocator spend on an entry, and the map on a stream.
const ENTRY_BYTES: u64 = 96;
const STREAM_BYTES: u64 = 160;
/// A head is spared for another round after this many uses. Those of one query would halve the time that new heads have.
const USES_TO_STAY: u8 = 3;

/// A tree's incarnation and an id.
type Key = (u64, NodeId);

/// A cheap handle.
pub trait OfBlock: Clone {
    fn ids(&self) -> Range<NodeId>;
    fn bytes(&self) -> u64;
    fn stays_after(uses: u8) -> bool;
    /// Whether it should replace another of the same ids.
    fn has_more_than(&self, _other: &Self) -> bool {
        false
    }
}

/// The ancestries of a committed block.
#[derive(Clone)]
pub struct ParentBlock {
    pub packed: PackedBlock,
    /// As in its [`Head`].
    slot: u64,
    stamps: Option<Arc<Stamps>>,
}

impl ParentBlock {
    pub fn in_slot(packed: PackedBlock, slot: u64) -> Self {
        ParentBlock { packed, slot, stamps: None }
    }

    pub fn of(head: &Head) -> Option<Self> {
        let stamps = (!head.stamps.0.is_empty()).then(|| Arc::new(head.stamps.clone()));
        Some(ParentBlock {
            stamps,
            ..ParentBlock::in_slot(PackedBlock::of(&head.topology, &head.tags())?, head.slot)
        })
    }

    /// As [`Head::slot_of`].
    pub fn slot_of(&self, id: NodeId) -> u64 {
        self.stamps.as_ref().and_then(|stamps| stamps.slot_at(id - self.ids().start)).unwrap_or(self.slot)
    }
}

impl OfBlock for ParentBlock {
    fn ids(&self) -> Range<NodeId> {
        self.packed.ids()
    }

    fn bytes(&self) -> u64 {
        let stamps = self.stamps.as_ref().map_or(0, |stamps| 2 * size_of::<Stamps>() + stamps.0.len());
        // The allocator rounds up.
        ((self.packed.byte_len() + stamps) * 17 / 16 + size_of::<Self>() - size_of::<PackedBlock>()) as u64
    }

    /// Most have been used as often as they ever will be. To spare those would be to evict the newest, which have not.
    fn stays_after(_: u8) -> bool {
        false
    }
}

impl OfBlock for Arc<Head> {
    fn ids(&self) -> Range<NodeId> {
        self.topology.ids()
    }

    fn bytes(&self) -> u64 {
        self.memory_bytes() as u64
    }

    fn stays_after(uses: u8) -> bool {
        uses >= USES_TO_STAY
    }

    fn has_more_than(&self, other: &Self) -> bool {
        self.keys.is_some() && other.keys.is_none()
    }
}

/// Holds committed blocks only, and evicts by the clock algorithm.
pub struct BlockCache<T> {
    shards: Vec<Mutex<Shard<T>>>,
    bytes: AtomicU64,
    capacity: u64,
    /// The blocks' first ids. One for all shards: they fill unevenly, so evicting from each in turn would empty some.
    clock: Mutex<VecDeque<Key>>,
    /// Is read from a block's eviction until the block is handed on.
    evictions: RwLock<()>,
}

/// By [`id::stream_start`], each stream's blocks in order.
type Shard<T> = FxHashMap<Key, VecDeque<Entry<T>>>;

struct Entry<T> {
    /// Of its first id.
    sequence: u32,
    uses: u8,
    block: T,
}

impl<T: OfBlock> BlockCache<T> {
    pub fn new(capacity: u64) -> Self {
        let shards = (0..SHARDS).map(|_| Mutex::default()).collect();
        BlockCache {
            shards,
            bytes: 0.into(),
            capacity,
            clock: Mutex::default(),
            evictions: RwLock::default(),
        }
    }

    pub fn get(&self, tree: u64, id: NodeId) -> Option<T> {
        self.find(tree, id, |entry| {
            entry.uses = entry.uses.saturating_add(1);
            entry.block.clone()
        })
    }

    /// It counts as no use.
    pub fn holds(&self, tree: u64, id: NodeId) -> bool {
        self.find(tree, id, |_| ()).is_some()
    }

    fn find<R>(&self, tree: u64, id: NodeId, take: impl FnOnce(&mut Entry<T>) -> R) -> Option<R> {
        let mut shard = self.shard(tree, id).lock();
        let entries = shard.get_mut(&(tree, id::stream_start(id)))?;
        let entry = entries.get_mut(starting_by(entries, id).checked_sub(1)?)?;
        entry.block.ids().contains(&id).then(|| take(entry))
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn insert(&self, tree: u64, block: T) {
        self.insert_beside(0, tree, block, |_, _| {});
    }

    /// The same where another cache has `taken` so much of the capacity, and is given what is `evicted`, with its tree.
    pub fn insert_beside(&self, taken: u64, tree: u64, block: T, evicted: impl Fn(u64, T)) {
        let ids = block.ids();
        let mut shard = self.shard(tree, ids.start).lock();
        let entries = shard.entry((tree, id::stream_start(ids.start))).or_insert_with(|| {
            self.bytes.fetch_add(STREAM_BYTES, Relaxed);
            VecDeque::new()
        });
        // A merge only joins blocks, so two that overlap are nested. The larger one stays. Depths that overlap otherwise
        // may lose some of their ids.
        let mut at = starting_by(entries, ids.start);
        if let Some(before) = at.checked_sub(1).map(|before| &entries[before]) {
            let old = before.block.ids();
            if old.end >= ids.end && !(old == ids && block.has_more_than(&before.block)) {
                return;
            }
            at -= usize::from(old.start == ids.start);
        }
        for inside in entries.drain(at..starting_by(entries, ids.end - 1)) {
            self.bytes.fetch_sub(inside.block.bytes(), Relaxed);
        }
        self.bytes.fetch_add(block.bytes() + ENTRY_BYTES, Relaxed);
        entries.insert(at, Entry { sequence: id::sequence(ids.start), uses: 0, block });
        drop(shard);
        self.clock.lock().push_back((tree, ids.start));
        while self.bytes().saturating_add(taken) > self.capacity && self.advance_clock(&evicted) {}
    }

    /// None of their blocks is handed on afterwards. Their places on the clock are freed as it comes round.
    pub fn forget(&self, is_forgotten: impl Fn(u64) -> bool) {
        for shard in &self.shards {
            for (_, entries) in shard.lock().extract_if(|&(tree, _), _| is_forgotten(tree)) {
                let blocks: u64 = entries.iter().map(|entry| entry.block.bytes()).sum();
                self.bytes.fetch_sub(blocks + STREAM_BYTES, Relaxed);
            }
        }
        drop(self.evictions.write());
    }

    /// False if there is nothing to evict.
    fn advance_clock(&self, evicted: &impl Fn(u64, T)) -> bool {
        let _until_handed_on = self.evictions.read();
        let Some((tree, first_id)) = self.clock.lock().pop_front() else { return false };
        let (mut shard, stream) = (self.shard(tree, first_id).lock(), (tree, id::stream_start(first_id)));
        let (mut freed, mut removed) = (ENTRY_BYTES, None);
        if let Some(entries) = shard.get_mut(&stream)
            && let Ok(at) = entries.binary_search_by_key(&id::sequence(first_id), |entry| entry.sequence)
        {
            if T::stays_after(std::mem::take(&mut entries[at].uses)) {
                self.clock.lock().push_back((tree, first_id));
                return true;
            }
            removed = entries.remove(at).map(|entry| entry.block);
            freed += removed.as_ref().map_or(0, T::bytes);
            if entries.is_empty() {
                shard.remove(&stream);
                freed += STREAM_BYTES;
            } else if entries.capacity() > 3 * entries.len() + 1 {
                entries.shrink_to(2 * entries.len());
            }
        }
        drop(shard);
        self.bytes.fetch_sub(freed, Relaxed);
        removed.into_iter().for_each(|block| evicted(tree, block));
        true
    }

    fn shard(&self, tree: u64, id: NodeId) -> &Mutex<Shard<T>> {
        &self.shards[id::mix(tree ^ id::stream_start(id)) as usize % SHARDS]
    }
}

/// How many of a stream's entries start at or before `id`. Most lookups are for one of the last few.
fn starting_by<T>(entries: &VecDeque<Entry<T>>, id: NodeId) -> usize {
    let starts_by = |entry: &Entry<T>| entry.sequence <= id::sequence(id);
    let later = entries.iter().rev().take(8).position(starts_by);
    later.map_or_else(|| entries.partition_point(starts_by), |later| entries.len() - later)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::block::Block;
    use crate::skiptree::Topology;

    fn topology(ids: Range<NodeId>) -> Topology {
        let mut topology = Topology::starting_at(ids.start);
        topology.push_entry(&Default::default());
        (ids.start..ids.end - 1).for_each(|parent| topology.push_child(parent));
        topology
    }

    fn block(ids: Range<NodeId>) -> ParentBlock {
        ParentBlock::in_slot(PackedBlock::of(&topology(ids), &[]).unwrap(), 0)
    }

    fn head(id: NodeId) -> Arc<Head> {
        Block::encode(topology(id..id + 1), &[], &Default::default(), 0..0).head
    }

    #[test]
    fn blocks_that_have_had_their_children_do_not_outlast_those_that_have_not() {
        let cache = BlockCache::new(100 * (block(0..1).bytes() + ENTRY_BYTES));
        for id in 0..1000 {
            cache.insert(7, block(id..id + 1));
            assert!((0..20).all(|_| cache.get(7, id.saturating_sub(10)).is_some()));
        }
    }

    #[test]
    fn a_full_cache_keeps_the_newest_heads_of_every_stream_and_those_in_use() {
        let newest = |round| (0..50).map(move |stream| id::new(0, stream, round));
        let cache = BlockCache::new(1000 * (head(0).bytes() + ENTRY_BYTES));
        for id in (0..=400).flat_map(newest) {
            cache.insert(7, head(id));
            assert!(cache.get(7, 0).is_some());
        }
        assert!((390..=400).flat_map(newest).all(|id| cache.get(7, id).is_some()));
        assert!(newest(370).all(|id| cache.get(7, id).is_none()));
    }

    #[test]
    fn a_tree_is_forgotten_only_once_its_evicted_blocks_are_handed_on() {
        let (cache, next) = (&BlockCache::new(u64::MAX), &BlockCache::new(u64::MAX));
        cache.insert(7, block(0..1));
        std::thread::scope(|threads| {
            let hand_on = |tree, evicted| {
                let (done, is_done) = std::sync::mpsc::channel();
                threads.spawn(move || {
                    [cache, next].iter().for_each(|cache| cache.forget(|tree| tree == 7));
                    done.send(())
                });
                let _unless_it_waits = is_done.recv_timeout(std::time::Duration::from_millis(200));
                next.insert(tree, evicted);
            };
            assert!(cache.advance_clock(&hand_on));
        });
        assert!(!next.holds(7, 0));
    }

    #[test]
    fn the_largest_block_of_an_id_is_found_in_any_order_and_all_its_bytes_are_given_back() {
        let (mut cache, mut largest) = (BlockCache::new(u64::MAX), [0; 1024]);
        for random in (0..600).map(id::mix) {
            let nodes = 1 << (random % 4);
            let start = (random >> 8) % 1024 / nodes * nodes;
            cache.insert(7, block(start..start + nodes));
            (start..start + nodes).for_each(|id| largest[id as usize] = nodes.max(largest[id as usize]));
            assert!(
                (0..1024)
                    .map(|id| cache.get(7, id).map_or(0, |block| block.ids().count() as u64))
                    .eq(largest)
            );
        }
        cache.capacity = 0;
        cache.insert(8, block(0..1));
        assert_eq!(cache.bytes.into_inner(), 0);
        assert!(cache.shards.iter().all(|shard| shard.lock().is_empty()));
    }
}
