//! One incarnation of a tree, as a node sees it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

use futures::future::try_join_all;
use parking_lot::RwLock;
use rootline_protocol::{NodeId, Result, Role};

use crate::base::Trace;
use crate::base::id;
use crate::cluster::Roster;
use crate::format::block::Head;
use crate::format::descriptor::{Descriptor, State};
use crate::format::names::{self, PartitionKey};
use crate::lsm::{Partition, Storage, View};
use crate::skiptree::Levels;

/// A path touches a few dozen partitions at most, so reading ahead pays only in a tree with no more.
const RENEWED_TOGETHER: usize = 64;

/// One incarnation of a tree.
pub struct Tree {
    pub storage: Arc<Storage>,
    pub name: String,
    pub id: u64,
    pub first_stream: u32,
    pub(super) partition_count: AtomicU16,
    partitions: RwLock<BTreeMap<u16, Arc<Partition>>>,
}

impl Tree {
    pub fn new(storage: Arc<Storage>, name: &str, descriptor: &Descriptor) -> Arc<Tree> {
        Arc::new(Tree {
            storage,
            name: name.to_owned(),
            id: descriptor.current.id,
            first_stream: descriptor.first_stream,
            partition_count: descriptor.current.partitions.into(),
            partitions: RwLock::default(),
        })
    }

    pub fn levels(&self) -> Levels {
        Levels { salt: self.id }
    }

    /// It only grows.
    pub fn partition_count(&self) -> u16 {
        self.partition_count.load(Ordering::Relaxed)
    }

    /// Rereads the descriptor to learn of growth, and says whether this incarnation is still live.
    pub async fn is_still_live(&self) -> Result<bool> {
        let descriptor: Descriptor =
            self.storage.store.load(&names::descriptor(&self.name), &Trace::default()).await?;
        let is_live = descriptor.state == State::Live && descriptor.current.id == self.id;
        if is_live {
            self.partition_count.fetch_max(descriptor.current.partitions, Ordering::Relaxed);
        }
        Ok(is_live)
    }

    /// The node of `role` that looks after a partition.
    pub fn keeper<'a>(&self, roster: &'a Roster, role: Role, partition: u16) -> Option<&'a str> {
        roster.member_for(role, self.id, partition, self.partition_count())
    }

    pub fn key(&self, number: u16) -> PartitionKey {
        PartitionKey { tree: self.id, number }
    }

    pub fn partition(&self, number: u16) -> Arc<Partition> {
        if let Some(partition) = self.partitions.read().get(&number) {
            return partition.clone();
        }
        let new = || Partition::new(self.storage.clone(), self.key(number));
        self.partitions.write().entry(number).or_insert_with(new).clone()
    }

    /// The head of the block that holds `id`. `None` proves that no such node was committed when the call began.
    pub async fn head(&self, id: NodeId, trace: &Trace) -> Result<Option<Arc<Head>>> {
        match self.storage.cached_head(self.id, id) {
            Some(head) => Ok(Some(head)),
            None => self.partition(id::partition(id)).head(id, trace).await,
        }
    }

    /// Renews in the background the manifests that a path is likely to need, so that it does not meet
    /// them one round after another.
    pub fn renew_manifests(&self, trace: &Trace) {
        let all = Some(0..self.partition_count()).filter(|all| all.len() <= RENEWED_TOGETHER);
        all.into_iter().flatten().for_each(|number| self.partition(number).renew_manifest(trace));
    }

    /// A view of each partition with the newest manifest, whatever it has of the log.
    pub async fn manifests(&self) -> Result<Vec<Arc<View>>> {
        let reload = |number| async move {
            let partition = self.partition(number);
            partition.reload_manifest(&Trace::default()).await.map(|()| partition.known())
        };
        try_join_all((0..self.partition_count()).map(reload)).await
    }

    /// A view of each partition that holds every append acknowledged before the call.
    pub async fn prove_all(&self, trace: &Trace) -> Result<Vec<Arc<View>>> {
        try_join_all((0..self.partition_count()).map(|number| {
            let (partition, trace) = (self.partition(number), trace.fork());
            async move { partition.prove(&trace).await }
        }))
        .await
    }
}
