//! One incarnation of a tree, as a node sees it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use parking_lot::{Mutex, RwLock};
use rootline_macros::boxed;
use rootline_protocol::{Error, NodeId, Result, Role};
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use super::latest::Latest;
use super::orphans::Orphans;
use super::rooted::Rooted;
use super::series::EarlierNames;
use super::spread::Spread;
use super::unknown_tree;
use super::used_names::load_descriptor;
use super::written::Written;
use crate::base::fault::broken_links;
use crate::base::metrics::tree_label;
use crate::base::{Trace, id};
use crate::cluster::{Roster, WantedHead};
use crate::format::block::Head;
use crate::format::cell_runs::RunsManifest;
use crate::format::descriptor::{Banks, Descriptor, Incarnation, State};
use crate::format::levels::LevelsManifest;
use crate::format::life::Life;
use crate::format::names::{self, Folder, PartitionKey};
use crate::format::roster::Member;
use crate::lsm::{Partition, Storage, View, WithHead};
use crate::skiptree::{Levels, StoredLevels};

/// The end of a path may well touch so many partitions. In a tree with more, it reads only the manifests that it needs.
const READ_TOGETHER: usize = 8;
const DOUBT_INTERVAL: Duration = Duration::from_secs(1);

/// One incarnation of a tree.
pub struct Tree {
    pub storage: Arc<Storage>,
    pub name: String,
    pub id: u64,
    /// A restored tree keeps this, though it may get another id.
    pub salt: u64,
    pub first_stream: u32,
    restores: Vec<Vec<u64>>,
    /// Whether an earlier format created it, which kept spans under this manifest.
    pub is_old: bool,
    pub levels_manifest: Arc<Latest<LevelsManifest>>,
    pub runs_manifest: Arc<Latest<RunsManifest>>,
    size: RwLock<Size>,
    /// With the version of the descriptor that it is from.
    life: RwLock<(u64, Arc<Life>)>,
    /// From the same descriptor.
    series: AtomicU64,
    pub(super) never_had_names: AtomicBool,
    pub(super) earlier_names: EarlierNames,
    staged: Mutex<Option<Arc<Tree>>>,
    pub(super) closing: tokio::sync::Mutex<()>,
    /// From the findings of a pruned tree.
    pub(super) earlier_kinds: tokio::sync::OnceCell<Option<BTreeSet<String>>>,
    pub(super) spread: Spread,
    doubt: Mutex<Doubt>,
    /// For work in the background.
    me: Weak<Tree>,
    partitions: RwLock<BTreeMap<u16, Arc<Partition>>>,
    /// Those that the last check of the ties had to look up.
    pub(super) found_parents: Mutex<FxHashSet<NodeId>>,
    pub(super) orphans: Orphans,
    pub(super) rooted: Rooted,
    /// For the partitions that this node has failed to read as their owner.
    pub(super) unread_since: Mutex<BTreeMap<u16, Instant>>,
    pub(super) written: Written,
}

#[derive(Default)]
struct Doubt {
    last_raised: Option<Instant>,
    is_dropped: bool,
}

/// It only grows, and every new partition comes with a new bank.
struct Size {
    partitions: u16,
    banks: Banks,
}

impl Size {
    fn of(descriptor: &Descriptor) -> Size {
        Size { partitions: descriptor.current.partitions, banks: descriptor.banks.clone() }
    }
}

impl Drop for Tree {
    /// Otherwise a node's metrics would grow with every tree that it has ever had.
    fn drop(&mut self) {
        self.storage.metrics.tree_appended_nodes.remove(&tree_label(&self.name));
    }
}

impl Tree {
    pub fn new(storage: Arc<Storage>, name: &str, descriptor: &Descriptor) -> Arc<Tree> {
        let levels = Folder::Levels(descriptor.current.id).manifest();
        let runs = Folder::Runs(descriptor.current.id).manifest();
        Arc::new_cyclic(|me| Tree {
            me: me.clone(),
            is_old: !descriptor.never_had_spans,
            runs_manifest: Latest::new(storage.store.clone(), runs, storage.settings.manifest_refresh),
            levels_manifest: Latest::new(storage.store.clone(), levels, storage.settings.manifest_refresh),
            storage,
            name: name.to_owned(),
            id: descriptor.current.id,
            salt: descriptor.salt,
            first_stream: descriptor.first_stream,
            restores: descriptor.restores.clone(),
            size: Size::of(descriptor).into(),
            life: RwLock::new((descriptor.version, descriptor.life.clone().into())),
            series: descriptor.series.into(),
            never_had_names: descriptor.never_had_names.into(),
            earlier_names: EarlierNames::default(),
            staged: Mutex::default(),
            closing: Default::default(),
            earlier_kinds: Default::default(),
            spread: Spread::default(),
            doubt: Mutex::default(),
            partitions: RwLock::default(),
            orphans: Orphans::default(),
            rooted: Rooted::default(),
            unread_since: Mutex::default(),
            written: Written::default(),
            found_parents: Mutex::default(),
        })
    }

    /// How many restores came before the `slot` that committed a node. Only stamps of one era are by one clock.
    pub fn era(&self, id: NodeId, slot: u64) -> usize {
        let end = |ends: &Vec<u64>| ends.get(usize::from(self.known_partition_of(id)?)).copied();
        self.restores.iter().filter(|ends| end(ends).is_none_or(|end| end <= slot)).count()
    }

    /// The first slot of a partition that is later than every restore.
    pub fn past_restores(&self, partition: u16) -> u64 {
        self.restores.iter().filter_map(|ends| ends.get(usize::from(partition)).copied()).max().unwrap_or(0)
    }

    pub fn levels(&self) -> Levels {
        Levels { salt: self.salt }
    }

    /// False once this node has seen that its spans are deleted.
    pub fn may_have_spans(&self) -> bool {
        let are_deleted = |runs: Arc<RunsManifest>| runs.has_begun() && runs.history.is_none();
        self.is_old && !are_deleted(self.runs_manifest.known())
    }

    /// As of the last read.
    pub fn has_no_levels_manifest(&self) -> bool {
        self.runs_manifest.known().version == 0
    }

    pub fn stored_levels(&self) -> StoredLevels {
        StoredLevels { levels: self.levels(), numbers: self.storage.settings.stored_levels }
    }

    /// It only grows.
    pub fn partition_count(&self) -> u16 {
        self.size.read().partitions
    }

    /// It rises whenever the tree grows.
    pub fn bank_count(&self) -> usize {
        self.size.read().banks.partitions.len()
    }

    /// The ids of each bank with the number of its partition, in the order of ids. A partition may have several.
    pub fn banks(&self) -> Vec<(RangeInclusive<NodeId>, u16)> {
        let banks = self.size.read().banks.iter().sorted();
        banks.map(|(bank, partition)| (id::in_bank(bank), partition)).collect()
    }

    pub fn newest_bank(&self, partition: u16) -> u16 {
        self.size.read().banks.newest_of(partition).expect("every partition has a bank")
    }

    /// Takes in a descriptor, and says whether it shows this incarnation live. A complete staged one counts.
    pub fn learn(&self, descriptor: &Descriptor) -> bool {
        let is_live = descriptor.state == State::Live
            && (descriptor.current.id == self.id || descriptor.life.copied() == Some(self.id));
        if descriptor.written.0 == self.id {
            self.written.seen.lock().extend(&descriptor.written.1);
        }
        let mut size = self.size.write();
        if is_live && descriptor.banks.partitions.len() > size.banks.partitions.len() {
            *size = Size::of(descriptor);
        }
        let mut life = self.life.write();
        if is_live && descriptor.version >= life.0 && descriptor.life.changes.lacks(life.1.changes.revision())
        {
            // Other writes have raised an older copy's version past the lost one.
            self.has_gone_back();
        } else if is_live && descriptor.version > life.0 {
            *life = (descriptor.version, descriptor.life.clone().into());
            self.series.store(descriptor.series, SeqCst);
            self.never_had_names.store(descriptor.never_had_names, SeqCst);
        }
        is_live
    }

    /// This one, or the pruned copy that is about to replace it.
    pub fn incarnation(self: &Arc<Self>, id: u64) -> Option<Arc<Tree>> {
        if self.life().copied() != Some(id) || id == self.id {
            return (id == self.id).then(|| self.clone());
        }
        let mut staged = self.staged.lock();
        staged.take_if(|staged| staged.id != id);
        Some(staged.get_or_insert_with(|| self.with_id(id)).clone())
    }

    /// The same tree in another folder, of which nothing is known yet.
    pub fn with_id(&self, id: u64) -> Arc<Tree> {
        let mut descriptor = self.descriptor();
        descriptor.current.id = id;
        Tree::new(self.storage.clone(), &self.name, &descriptor)
    }

    /// What this node knows of it.
    pub fn descriptor(&self) -> Descriptor {
        let (size, (version, life)) = (self.size.read(), self.life.read().clone());
        Descriptor {
            version,
            state: State::Live,
            current: Incarnation { id: self.id, partitions: size.partitions },
            first_stream: self.first_stream,
            retired: Vec::new(),
            banks: size.banks.clone(),
            salt: self.salt,
            restores: self.restores.clone(),
            life: Life::clone(&life),
            written: Default::default(),
            series: self.series(),
            never_had_spans: !self.is_old,
            never_had_names: self.never_had_names.load(SeqCst),
        }
    }

    /// Of the newest descriptor that this node has read or written.
    pub fn version(&self) -> u64 {
        self.life.read().0
    }

    /// As of the newest descriptor that this node has seen.
    pub fn life(&self) -> Arc<Life> {
        self.life.read().1.clone()
    }

    /// The series of the streams that take more nodes, as of the same descriptor.
    pub fn series(&self) -> u64 {
        self.series.load(SeqCst)
    }

    /// Rereads the descriptor to learn of growth, and says whether this incarnation is still live.
    pub async fn is_still_live(&self) -> Result<bool> {
        self.reread(&Trace::default()).await
    }

    /// Succeeds if the store has this incarnation, live and with every bank that this node knows of.
    pub async fn confirm(self: Arc<Self>) -> Result<()> {
        if self.is_still_live().await? { Ok(()) } else { Err(unknown_tree(&self.name)) }
    }

    /// For an incarnation that was seen being dropped. It is live only in a store that has gone back.
    pub(super) async fn confirm_dropped(self: Arc<Self>) -> Result<()> {
        if self.is_still_live().await? { Err(self.has_gone_back()) } else { Ok(()) }
    }

    /// Stops this node.
    pub(super) fn has_gone_back(&self) -> Error {
        self.storage.store.has_older(&names::descriptor(&self.name))
    }

    /// For a command that has gone astray, since who keeps a partition depends on the tree's incarnation and size.
    /// Rereads the descriptor in the background, and fails once that has shown this incarnation dropped.
    pub fn doubt(&self) -> Result<()> {
        let (tree, mut doubt) = (self.me.upgrade().expect("it is in use"), self.doubt.lock());
        if doubt.last_raised.is_none_or(|raised| raised.elapsed() > DOUBT_INTERVAL) {
            doubt.last_raised = Some(Instant::now());
            self.storage.runtime.spawn(async move {
                let is_dropped = tree.is_still_live().await == Ok(false);
                tree.doubt.lock().is_dropped = is_dropped;
            });
        }
        if doubt.is_dropped { Err(unknown_tree(&self.name)) } else { Ok(()) }
    }

    #[boxed]
    async fn reread(&self, trace: &Trace) -> Result<bool> {
        let known = self.size.read().banks.partitions.clone();
        let descriptor = load_descriptor(&self.storage.store, &self.name, trace).await?;
        match self.learn(&descriptor) {
            true if !descriptor.banks.partitions.starts_with(&known) => Err(self.has_gone_back()),
            is_live => Ok(is_live),
        }
    }

    /// The node of `role` that looks after a partition.
    pub fn keeper<'a>(&self, roster: &'a Roster, role: Role, partition: u16) -> Option<&'a Member> {
        roster.keeper(role, self.key(partition), self.partition_count())
    }

    pub fn key(&self, number: u16) -> PartitionKey {
        PartitionKey { tree: self.id, number }
    }

    pub fn partition(&self, number: u16) -> Arc<Partition> {
        if let Some(partition) = self.partitions.read().get(&number) {
            return partition.clone();
        }
        let new = Partition::new(self.storage.clone(), self.key(number));
        new.tree_name.get_or_init(|| self.name.clone());
        if let Some(&end) = self.restores.last().and_then(|ends| ends.get(usize::from(number))) {
            new.restored_end.get_or_init(|| end);
        }
        self.partitions.write().entry(number).or_insert(new).clone()
    }

    /// The number of the partition for `id`, as far as this node has heard of the tree's growth.
    pub fn known_partition_of(&self, id: NodeId) -> Option<u16> {
        self.size.read().banks.partition_of(id)
    }

    /// The id of the epoch that the log with `id` is in, as far as this node has read it. Otherwise 0.
    pub fn known_epoch_of(&self, id: NodeId) -> u64 {
        self.known_partition_of(id).map_or(0, |number| self.partition(number).known().epoch().id)
    }

    /// The partition that would hold `id`. `None` proves that the tree had no such node when the call began.
    #[boxed]
    pub async fn find_partition(&self, id: NodeId, trace: &Trace) -> Result<Option<Arc<Partition>>> {
        // guard freshness-of-banks: `self.known_partition_of(id).is_none()` -> `false`
        if self.known_partition_of(id).is_none() && !self.reread(trace).await? {
            return Err(unknown_tree(&self.name));
        }
        Ok(self.known_partition_of(id).map(|number| self.partition(number)))
    }

    /// The partition of a node that is known to exist.
    pub async fn partition_of(&self, id: NodeId, trace: &Trace) -> Result<Arc<Partition>> {
        self.find_partition(id, trace).await?.ok_or_else(|| broken_links(id))
    }

    /// The head of the block that holds `id`. `None` proves that no such node was committed when the call began.
    pub async fn head(&self, id: NodeId, trace: &Trace) -> Result<Option<Arc<Head>>> {
        self.head_with(id, WithHead::NOTHING, trace).await
    }

    /// As [`Partition::head_with`].
    pub async fn head_with(
        &self,
        id: NodeId,
        with: WithHead<'_>,
        trace: &Trace,
    ) -> Result<Option<Arc<Head>>> {
        if let Some(head) = self.storage.cached_head(self.id, id) {
            return Ok(Some(head));
        }
        match self.find_partition(id, trace).await? {
            Some(partition) => partition.head_with(id, with, trace).await,
            None => Ok(None),
        }
    }

    /// The head of the block that holds `id`, if this node or the partition's owner has it in memory.
    pub async fn recent_head(&self, id: NodeId, with_keys: bool, trace: &Trace) -> Result<Option<Arc<Head>>> {
        match (self.storage.cached_head(self.id, id), self.known_partition_of(id)) {
            (None, Some(number)) => {
                self.partition(number)
                    .head_from_owner(WantedHead { id, with_keys, with_events: false }, trace)
                    .await
            }
            (head, _) => Ok(head),
        }
    }

    /// On a node that has not lately read a path of the tree, reads its manifests in the background, so that a path does
    /// not meet them one round after another. From then on each is renewed only by its use.
    pub fn renew_manifests(&self, trace: &Trace) {
        let all = Some(0..self.partition_count()).filter(|all| all.len() <= READ_TOGETHER && self.is_cold());
        all.into_iter().flatten().for_each(|number| self.partition(number).renew_manifest(trace));
        self.runs_manifest.renew(trace);
    }

    /// Whether this node has not lately read a path of it.
    pub fn is_cold(&self) -> bool {
        self.runs_manifest.is_stale()
    }

    /// As [`Partition::read_if_small`], for each partition.
    pub async fn read_if_small(&self, trace: &Trace) {
        // No one request should take much longer than its first byte.
        let (count, bytes) = (self.partition_count(), self.storage.settings.small_tree_bytes);
        let most = bytes / u64::from(count).max(4);
        if most > 0 && usize::from(count) <= READ_TOGETHER {
            let read = async |number, trace: Trace| self.partition(number).read_if_small(most, &trace).await;
            join_all((0..count).map(|number| read(number, trace.fork())).collect::<Vec<_>>()).await;
        }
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
