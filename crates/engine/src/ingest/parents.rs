//! Looks up the ancestries of a batch's parents, which is also the check that they exist.
//!
//! The order is by cost: this node's cache, then the cache of the parent's owner, then the store. Only the
//! store can say that a parent is unknown.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Batch, NodeId, Result, Role};
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::base::fault::broken_links;
use crate::base::id;
use crate::base::{Runtime, Trace};
use crate::catalog::Tree;
use crate::cluster::{Membership, Reply, Request};
use crate::format::block::Head;
use crate::lsm::Storage;
use crate::skiptree::{Ancestry, Levels, Topology};

/// Long, because an owner that is merely busy is still far cheaper than the store, and turning to the store
/// makes this node busier too.
const OWNER_PATIENCE: Duration = Duration::from_millis(700);
/// Two calls to one owner are this far apart, since a call costs as much as a batch however little it asks.
const CALL_INTERVAL: Duration = Duration::from_millis(2);
/// To one owner. It answers a call on one thread, which is too little when every parent is another writer's.
const CALLS_IN_FLIGHT: usize = 16;
/// Of one batch.
const STORE_LOOKUPS_IN_FLIGHT: usize = 256;
/// All batches together get a lookup for each of these bytes. Most only wait for a read that they share.
const MEMORY_PER_STORE_LOOKUP: u64 = 128 << 10;

/// An owner's address, and a tree's id and salt.
type Asked = (String, u64, u64);

/// Boxed, since a table has up to twice as many places as entries.
pub type Ancestries = FxHashMap<NodeId, Box<Ancestry>>;

pub struct Parents {
    membership: Arc<Membership>,
    /// By owner and tree. A key is present while a task sends its questions.
    waiting: Mutex<BTreeMap<Asked, Vec<Question>>>,
    /// Of all batches together, since a lookup holds far more memory than the node that asks for it.
    store_lookups: Arc<Semaphore>,
}

struct Question {
    ids: Vec<NodeId>,
    answer: oneshot::Sender<Vec<Bytes>>,
}

/// The parents that lie before the batch in its own stream, from `committed` on; and all others outside it.
pub fn outside_parents(batch: &Batch, committed: NodeId) -> (Vec<NodeId>, Vec<NodeId>) {
    let own_stream = |parent: NodeId| id::same_stream(parent, batch.first_id);
    let outside =
        batch.parents.iter().flatten().filter(|&&parent| parent < batch.first_id || !own_stream(parent));
    outside.partition(|&&parent| own_stream(parent) && parent >= committed)
}

/// Looks in `blocks`, which are in order.
pub fn ancestry_in(blocks: &[Arc<Topology>], id: NodeId, levels: Levels) -> Option<Ancestry> {
    blocks.get(blocks.partition_point(|block| block.ids().end <= id))?.ancestry(id, levels)
}

/// Answers [`Request::Ancestries`].
pub fn ancestries_at_hand(storage: &Storage, tree: u64, salt: u64, ids: &[NodeId]) -> Vec<Bytes> {
    let encode = |&id: &NodeId| {
        let mut bytes = Vec::new();
        storage.cached_head(tree, id)?.topology.ancestry(id, Levels { salt })?.encode(id, &mut bytes);
        Some(bytes.into())
    };
    ids.iter().map(|id| encode(id).unwrap_or_default()).collect()
}

impl Parents {
    pub fn new(membership: Arc<Membership>, memory_bytes: u64) -> Arc<Self> {
        let store_lookups = STORE_LOOKUPS_IN_FLIGHT.max((memory_bytes / MEMORY_PER_STORE_LOOKUP) as usize);
        let store_lookups = Arc::new(Semaphore::new(store_lookups));
        Arc::new(Parents { membership, waiting: Mutex::default(), store_lookups })
    }

    /// The whole ancestries of those `ids` that are committed or in `pending` blocks. The others are proven absent.
    ///
    /// Only one that came from the store can be thin, and takes a second lookup.
    pub async fn look_up(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        ids: Vec<NodeId>,
        pending: &[Arc<Topology>],
    ) -> Result<Ancestries> {
        let mut found = self.look_up_as_held(tree, ids, pending).await?;
        let bases = found.values().filter_map(|ancestry| ancestry.base()).collect_vec();
        if !bases.is_empty() {
            // A base is whole in its newest block. One that is cached from before a merge may be thin itself.
            let bases = Box::pin(self.look_up(tree, bases, &[])).await?;
            for (&id, ancestry) in found.iter_mut().filter(|(_, ancestry)| ancestry.is_thin) {
                let base = ancestry.base().and_then(|base| bases.get(&base));
                ancestry.complete(base.ok_or_else(|| broken_links(id))?, tree.levels());
            }
        }
        Ok(found)
    }

    async fn look_up_as_held(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        mut ids: Vec<NodeId>,
        pending: &[Arc<Topology>],
    ) -> Result<Ancestries> {
        ids.sort_unstable();
        ids.dedup();
        let mut found = Ancestries::with_capacity_and_hasher(ids.len(), Default::default());
        let (metrics, wanted, mut last) = (&tree.storage.metrics, ids.len(), None::<Arc<Head>>);
        ids.retain(|&id| {
            let ancestry = ancestry_in(pending, id, tree.levels()).or_else(|| {
                let head = last.take().filter(|head| head.ids().contains(&id));
                last = head.or_else(|| tree.storage.cached_head(tree.id, id));
                last.as_ref()?.topology.ancestry(id, tree.levels())
            });
            ancestry.map(|ancestry| found.insert(id, ancestry.into())).is_none()
        });
        metrics.parents_cached.inc_by(found.len() as u64);
        if ids.is_empty() {
            return Ok(found);
        }

        let answers = Box::pin(self.ask_owners(tree, &ids)).await;
        metrics.parents_from_owners.inc_by(answers.len() as u64);
        found.extend(answers);
        metrics.parents_from_store.inc_by((wanted - found.len()) as u64);
        ids.retain(|id| !found.contains_key(id));
        if !ids.is_empty() {
            Box::pin(self.read_from_store(tree, ids, &mut found)).await?;
        }
        Ok(found)
    }

    async fn read_from_store(&self, tree: &Tree, ids: Vec<NodeId>, found: &mut Ancestries) -> Result<()> {
        let admit = |id| self.store_lookups.clone().acquire_owned().map(move |place| (id, place));
        let read = |(id, place)| async move {
            let _place = place;
            (id, tree.head(id, &Trace::default()).await)
        };
        let mut reads =
            pin!(stream::iter(ids).then(admit).map(read).buffer_unordered(STORE_LOOKUPS_IN_FLIGHT));
        while let Some((id, head)) = reads.next().await {
            if let Some(head) = head? {
                let ancestry = head.topology.ancestry(id, tree.levels()).ok_or_else(|| broken_links(id))?;
                found.insert(id, ancestry.into());
            }
        }
        Ok(())
    }

    async fn ask_owners(self: &Arc<Self>, tree: &Tree, ids: &[NodeId]) -> Vec<(NodeId, Box<Ancestry>)> {
        let roster = self.membership.roster();
        let mut by_owner = BTreeMap::<&str, Vec<NodeId>>::new();
        for ids in ids.chunk_by(|a, b| id::bank(*a) == id::bank(*b)) {
            if let Some(owner) = tree
                .known_partition_of(ids[0])
                .and_then(|partition| tree.keeper(&roster, Role::Ingest, partition))
                .filter(|&owner| *owner != self.membership.me)
            {
                by_owner.entry(&owner.url).or_default().extend(ids);
            }
        }
        let ask = async |(owner, ids): (&str, Vec<NodeId>)| {
            let answers = self.enqueue(tree, owner, ids.clone()).await.unwrap_or_default();
            ids.into_iter()
                .zip(answers)
                .filter_map(|(id, bytes)| Some((id, Box::new(Ancestry::decode(id, &bytes)?))))
                .collect_vec()
        };
        let mut asks = Vec::new();
        for question in by_owner {
            asks.push(ask(question));
        }
        join_all(asks).await.concat()
    }

    fn enqueue(
        self: &Arc<Self>,
        tree: &Tree,
        owner: &str,
        ids: Vec<NodeId>,
    ) -> oneshot::Receiver<Vec<Bytes>> {
        let (key, (answer, answered)) = ((owner.to_owned(), tree.id, tree.salt), oneshot::channel());
        let mut waiting = self.waiting.lock();
        if !waiting.contains_key(&key) {
            tree.storage.runtime.spawn(self.clone().send_waiting(key.clone(), tree.storage.runtime.clone()));
        }
        waiting.entry(key).or_default().push(Question { ids, answer });
        answered
    }

    async fn send_waiting(self: Arc<Self>, key: Asked, runtime: Runtime) {
        let calls = Arc::new(Semaphore::new(CALLS_IN_FLIGHT));
        loop {
            let place = calls.clone().acquire_owned().await;
            let is_quiet = calls.available_permits() == CALLS_IN_FLIGHT - 1;
            let Some(questions) = self.take_waiting(&key, is_quiet) else { return };
            if !questions.is_empty() {
                runtime.spawn(self.clone().call(key.clone(), questions).map(|()| place));
            }
            sleep(CALL_INTERVAL).await;
        }
    }

    async fn call(self: Arc<Self>, key: Asked, questions: Vec<Question>) {
        let ids = questions.iter().flat_map(|question| &question.ids).copied().collect();
        let request = Request::Ancestries { tree: key.1, ids, salt: key.2 };
        let Ok(Reply::Ancestries(answers)) =
            self.membership.messenger.ask(&key.0, &request, OWNER_PATIENCE).await
        else {
            // Those that came meanwhile have waited too, so they also go to the store.
            return drop(self.take_waiting(&key, false));
        };
        let mut answers = answers.into_iter();
        for Question { ids, answer } in questions {
            let _ = answer.send(answers.by_ref().take(ids.len()).collect());
        }
    }

    /// `None` once there are neither questions nor calls, which ends the key's task.
    fn take_waiting(&self, key: &Asked, is_quiet: bool) -> Option<Vec<Question>> {
        let mut waiting = self.waiting.lock();
        let questions = std::mem::take(waiting.get_mut(key)?);
        if questions.is_empty() && is_quiet {
            waiting.remove(key);
            return None;
        }
        Some(questions)
    }
}
