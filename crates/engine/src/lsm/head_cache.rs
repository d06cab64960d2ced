//! Block heads by the ids that they hold. No file is named, so compaction invalidates nothing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rootline_protocol::NodeId;

use crate::base::Flights;
use crate::base::id;
use crate::format::block::Head;
use crate::format::names::FileKey;

const SHARDS: usize = 32;
/// What the map, the queue and the allocator spend on an entry.
const ENTRY_BYTES: u64 = 160;
/// A head is spared for another round after this many uses. The batch or two that continue a block use it
/// and never come back, and sparing it would halve the time that new heads have.
const USES_TO_STAY: u8 = 3;

/// A tree's incarnation and a block's first id.
type Key = (u64, NodeId);

/// Holds committed heads only, and evicts by the clock algorithm.
pub struct HeadCache {
    shards: Vec<Mutex<Shard>>,
    bytes: AtomicU64,
    capacity: u64,
    /// One for all shards. They fill unevenly, so evicting from each in turn would empty some.
    clock: Mutex<VecDeque<Key>>,
    pub loads: Flights<(FileKey, NodeId), Arc<Head>>,
}

type Shard = BTreeMap<Key, Entry>;

struct Entry {
    head: Arc<Head>,
    uses: u8,
}

impl HeadCache {
    pub fn new(capacity: u64) -> Self {
        let shards = (0..SHARDS).map(|_| Mutex::default()).collect();
        HeadCache { shards, bytes: 0.into(), capacity, clock: Mutex::default(), loads: Flights::default() }
    }

    pub fn get(&self, tree: u64, id: NodeId) -> Option<Arc<Head>> {
        let mut shard = self.shard(tree, id).lock();
        let (_, entry) = shard.range_mut((tree, id::stream_start(id))..=(tree, id)).next_back()?;
        entry.head.ids().contains(&id).then(|| {
            entry.uses = entry.uses.saturating_add(1);
            entry.head.clone()
        })
    }

    pub fn insert(&self, tree: u64, head: Arc<Head>) {
        let ids = head.ids();
        let mut shard = self.shard(tree, ids.start).lock();
        // A merge only joins blocks, so two that overlap are nested. The larger one stays, or the one with keys.
        let before = shard.range((tree, id::stream_start(ids.start))..=(tree, ids.start)).next_back();
        let gains_keys = |old: &Head| old.ids() == ids && old.keys.is_none() && head.keys.is_some();
        if before.is_some_and(|(_, entry)| entry.head.ids().end >= ids.end && !gains_keys(&entry.head)) {
            return;
        }
        for (_, inside) in shard.extract_if((tree, ids.start)..(tree, ids.end), |_, _| true) {
            self.bytes.fetch_sub(inside.head.memory_bytes() as u64, Relaxed);
        }
        self.bytes.fetch_add(head.memory_bytes() as u64 + ENTRY_BYTES, Relaxed);
        shard.insert((tree, ids.start), Entry { head, uses: 0 });
        drop(shard);
        self.clock.lock().push_back((tree, ids.start));
        while self.bytes.load(Relaxed) > self.capacity {
            self.advance_clock();
        }
    }

    fn advance_clock(&self) {
        let Some(key) = self.clock.lock().pop_front() else { return };
        let mut shard = self.shard(key.0, key.1).lock();
        if shard.get_mut(&key).is_some_and(|entry| std::mem::take(&mut entry.uses) >= USES_TO_STAY) {
            self.clock.lock().push_back(key);
        } else {
            let freed = shard.remove(&key).map_or(0, |entry| entry.head.memory_bytes());
            self.bytes.fetch_sub(freed as u64 + ENTRY_BYTES, Relaxed);
        }
    }

    fn shard(&self, tree: u64, id: NodeId) -> &Mutex<Shard> {
        &self.shards[id::mix(tree ^ id::stream_start(id)) as usize % SHARDS]
    }
}

#[cfg(test)]
mod tests {
    use rootline_protocol::Payloads;

    use super::*;
    use crate::format::contents::Contents;
    use crate::skiptree::Topology;

    fn head(first_id: NodeId) -> Arc<Head> {
        let mut topology = Topology::starting_at(first_id);
        topology.push_entry(&Default::default());
        let contents = Contents::of(&Payloads::default(), 0..0);
        Arc::new(Head { topology, contents, sum: Default::default(), stamps: Default::default(), keys: None })
    }

    #[test]
    fn a_full_cache_keeps_the_newest_heads_of_every_stream() {
        let newest = |round| (0..50).map(move |stream| id::new(0, stream, round));
        let cache = HeadCache::new(1000 * (head(0).memory_bytes() as u64 + ENTRY_BYTES));
        (0..=400).flat_map(newest).for_each(|id| cache.insert(7, head(id)));
        assert!((390..=400).flat_map(newest).all(|id| cache.get(7, id).is_some()));
        assert!(newest(370).all(|id| cache.get(7, id).is_none()));
    }
}
