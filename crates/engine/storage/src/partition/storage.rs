//! A node's way to stored files: the store, the logs, and the caches that only `partition` and `lsm` read through.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use rootline_protocol::{NodeId, Role};

use super::Repairs;
use super::follower::Owners;
use super::passes::Passes;
use super::steady::Steadiness;
use crate::base::metrics::Metrics;
use crate::base::{Budget, Environment, Flights, Runtime, Settings};
use crate::block_cache::{BlockCache, OfBlock, ParentBlock};
use crate::cluster::Membership;
use crate::depths::Depths;
use crate::format::block::Head;
use crate::format::file::Extent;
use crate::format::names::{FileKey, Folder};
use crate::log::Logs;
use crate::store::{Cache, Store, Stored, Witness};

/// The starts of recent slots get one part in this many of the memory.
const RECENT_SLOTS_SHARE: u64 = 16;
const SPARES_SHARE: u64 = 32;

pub struct Storage {
    pub settings: Settings,
    pub(super) role: Role,
    pub runtime: Runtime,
    pub store: Store,
    pub witness: Arc<Witness>,
    pub logs: Logs,
    pub metrics: Metrics,
    /// The way to the logs' owners, in a node that has joined a cluster.
    pub membership: OnceLock<Weak<Membership>>,
    /// Only a node has them.
    pub repairs: OnceLock<Box<dyn Repairs>>,
    pub(super) recent_slots: Budget,
    /// Of an owner that merges its own logs.
    pub whole_slots: Option<Budget>,
    /// For objects that are kept until it is clear that no restore has overtaken a request, to be put back if one has.
    pub spares: Budget,
    pub(super) owners: Owners,
    pub(super) passes: Passes,
    pub(super) steadiness: Steadiness,
    /// When the note of a rollback was last read, and its time.
    pub(super) known_rollback:
        parking_lot::Mutex<Option<(tokio::time::Instant, Option<std::time::SystemTime>)>>,
    pub heads: BlockCache<Arc<Head>>,
    pub head_reads: Flights<(FileKey, Extent), Arc<[Arc<Head>]>>,
    /// The blocks that this node has committed, and those whose heads were needed again for a parent. A head that is read
    /// once does not push these out.
    parents: BlockCache<ParentBlock>,
    /// Of the blocks that have left `parents`, or were read for one. They take up to half of its memory.
    depths: BlockCache<Depths>,
    /// File indexes and row pages: small, and needed before anything else can be read.
    pub indexes: Cache,
    /// The bodies of blocks, as they are stored.
    pub bodies: Cache,
}

impl Storage {
    /// `role` sizes the caches, and decides how soon a slow read is copied.
    pub fn new(environment: &Environment, settings: Settings, role: Role) -> Arc<Self> {
        let (runtime, shares) = (Runtime::new(environment), settings.shares(role));
        let store =
            Store::new(environment.store.clone(), environment.stripes, runtime.clone(), &settings, role);
        let witness = Witness::new(store.clone(), environment.stripes);
        Arc::new(Storage {
            logs: Logs::new(witness.clone(), &settings),
            witness,
            store,
            membership: OnceLock::new(),
            repairs: OnceLock::new(),
            known_rollback: Default::default(),
            recent_slots: Budget::new(settings.memory_bytes / RECENT_SLOTS_SHARE),
            whole_slots: (shares.logs > 0).then(|| Budget::new(shares.logs)),
            spares: Budget::new(settings.memory_bytes / SPARES_SHARE),
            owners: Owners::default(),
            steadiness: Steadiness::default(),
            passes: Passes::new(&settings),
            heads: BlockCache::new(shares.heads),
            head_reads: Flights::default(),
            parents: BlockCache::new(shares.parents),
            depths: BlockCache::new(shares.parents / 2),
            indexes: Cache::new(shares.indexes, runtime.clone()),
            bodies: Cache::new(shares.bodies, runtime.clone()),
            settings,
            role,
            metrics: Metrics::clone(&runtime.metrics),
            runtime,
        })
    }

    /// How long garbage stays in this folder. The levels are built again if they lack files.
    pub fn grace(&self, folder: Folder) -> Duration {
        match folder {
            // guard lag-of-replicas: `.max(self.settings.replica_lag)` -> ``
            Folder::Partition(_) => self.settings.collection_grace.max(self.settings.replica_lag),
            Folder::Levels(_) | Folder::Runs(_) => self.settings.collection_grace,
        }
    }

    /// The head of the block that holds `id`, if it is in memory.
    pub fn cached_head(&self, tree: u64, id: NodeId) -> Option<Arc<Head>> {
        self.heads.get(tree, id)
    }

    /// The same for a parent.
    pub fn cached_parent(&self, tree: u64, id: NodeId) -> Option<ParentBlock> {
        self.parents.get(tree, id).or_else(|| {
            ParentBlock::of(&*self.heads.get(tree, id)?)
                .inspect(|block| self.cache_parents(tree, block.clone()))
        })
    }

    /// The number of the piece that has committed `id`, if the cache of parents knows it.
    pub fn cached_piece_of(&self, tree: u64, id: NodeId) -> Option<u64> {
        Some(self.parents.get(tree, id)?.slot_of(id)).filter(|&number| number > 0)
    }

    pub fn cache_parents(&self, tree: u64, block: ParentBlock) {
        self.parents
            .insert_beside(self.depths.bytes(), tree, block, |tree, old| self.cache_depths(tree, old));
    }

    pub fn cached_depths(&self, tree: u64, id: NodeId) -> Option<Depths> {
        self.depths.get(tree, id)
    }

    /// Only a block that has labels and stamps has all that they need.
    pub fn cache_depths_of(&self, tree: u64, head: &Head) {
        let is_fit = head.labels.is_some() && !head.stamps.0.is_empty();
        if is_fit && Depths::has_long_chains(&head.topology) && !self.depths.holds(tree, head.ids().end - 1) {
            ParentBlock::of(head).into_iter().for_each(|block| self.cache_depths(tree, block));
        }
    }

    /// The committed blocks that follow this one share its entry.
    fn cache_depths(&self, tree: u64, block: ParentBlock) {
        if !self.depths.holds(tree, block.ids().end - 1) {
            let blocks = std::iter::successors(Some(block), |block| {
                let end = block.ids().end;
                self.parents.get(tree, end).filter(|next| next.ids().start == end)
            });
            Depths::of(blocks).into_iter().for_each(|depths| self.depths.insert(tree, depths));
        }
    }

    /// Only a tree's views can tell whether what is cached of it is still of the store's history. So it goes with them.
    pub fn forget_trees(&self, trees: &BTreeSet<u64>) {
        let is_forgotten = |tree| trees.contains(&tree);
        self.heads.forget(is_forgotten);
        self.parents.forget(is_forgotten);
        self.depths.forget(is_forgotten);
        // The names of the levels' files never come back.
        for cache in [&self.indexes, &self.bodies] {
            cache.forget(
                |Stored(file, _)| matches!(file.folder, Folder::Partition(key) if is_forgotten(key.tree)),
            );
        }
    }

    /// The block must be committed.
    pub fn cache_head(&self, tree: u64, head: Arc<Head>) {
        self.heads.insert(tree, head);
    }
}
