//! Appends: from any node to the partition's owner, and from there into the log.
//!
//! `route` takes a command to its `owner`. There the batches of a `stream` take turns, `parents` gets the `ancestries`
//! of their parents, `build` turns them into blocks, and `pieces` commits those in the node's log and checks the parents' `marks`.
//! A `slow` command outlives its request. `numbering` opens streams, and `growth` adds partitions. Owners ask each other in `bundles`.
//! An append that waits for a takeover looks its parents up `ahead`.

mod ahead;
mod ancestries;
mod build;
mod bundles;
mod closed;
mod growth;
mod hand_over;
mod index_rows;
mod labeller;
mod marks;
mod named;
mod numbering;
mod owner;
mod parents;
mod pieces;
#[cfg(test)]
mod races;
mod resend;
mod room;
mod route;
mod sealed;
mod slow;
mod stream;
mod window;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, Weak};

use bundles::Bundles;
use futures::FutureExt;
use growth::Growth;
use owner::Owner;
use parents::Parents;
use parking_lot::Mutex;
use room::Room;
use rootline_protocol::{Code, Error, NodeId, Result, Role};
use slow::SlowOpenings;
use tokio::time::{Instant, timeout};

use crate::base::limits::{COMMAND_DEADLINE, REFUSAL_DEADLINE};
use crate::base::{Flights, Trace};
use crate::catalog::{Catalog, Tree, is_moving};
use crate::cluster::{Command, Membership, Reply, Request, Tail, WantedHead};
use crate::format::names::PartitionKey;
use crate::format::slot::EpochKey;
use crate::jobs::{Nudger, Outbox};
use crate::lsm::{OwnEpoch, Storage};

/// With more, a node that is short of CPU would end all of them late, and some would time out and begin again.
const TAKEOVERS_AT_ONCE: usize = 256;

/// An answer, and the node that should get the stream's next append.
pub struct Routed<T> {
    pub value: T,
    pub owner: String,
    /// The incarnation of the tree that answered.
    pub tree: u64,
}

/// A stream's first id, after the owner that has committed its opening. It does not keep that owner's epoch open.
type Opened = (Weak<Owner>, NodeId);

pub struct Ingest {
    catalog: Arc<Catalog>,
    storage: Arc<Storage>,
    membership: Arc<Membership>,
    outbox: Arc<Outbox>,
    pub parents: Arc<Parents>,
    pub bundles: Arc<Bundles>,
    pub room: Arc<Room>,
    owners: Mutex<BTreeMap<PartitionKey, Arc<Owner>>>,
    /// Those of the owners, and of former owners for as long as they have pieces at hand.
    epochs: Mutex<BTreeMap<EpochKey, Arc<OwnEpoch>>>,
    takeovers: Flights<PartitionKey, Arc<Owner>>,
    takeover_turns: tokio::sync::Semaphore,
    slow_openings: SlowOpenings<Opened>,
    next_partition: AtomicU16,
    /// For hand-overs that wait at other owners. They leave half of the calls to the appends, such as their parents.
    waiting_calls: tokio::sync::Semaphore,
}

impl Ingest {
    pub fn new(
        storage: Arc<Storage>,
        catalog: Arc<Catalog>,
        membership: Arc<Membership>,
        outbox: Arc<Outbox>,
        memory_bytes: u64,
    ) -> Arc<Self> {
        let bundles = Bundles::new(membership.clone(), storage.runtime.clone());
        Arc::new(Ingest {
            room: Arc::new(Room::new(memory_bytes)),
            parents: Parents::new(membership.clone(), bundles.clone(), storage.settings.memory_bytes),
            bundles,
            owners: Mutex::default(),
            epochs: Mutex::default(),
            takeovers: Flights::default(),
            takeover_turns: tokio::sync::Semaphore::new(TAKEOVERS_AT_ONCE),
            slow_openings: SlowOpenings::new(),
            waiting_calls: tokio::sync::Semaphore::new(membership.messenger.most_forwards() / 2),
            next_partition: AtomicU16::new(storage.runtime.random() as u16),
            storage,
            catalog,
            membership,
            outbox,
        })
    }

    /// New streams go to each partition in turn, passing over those that have no numbers left.
    pub async fn open_stream(self: &Arc<Self>, tree: Arc<Tree>) -> Result<Routed<NodeId>> {
        let first = match self.ask_for_a_place(&tree).boxed().await {
            Some(partition) => partition,
            None => self.place_stream(&tree).await?,
        };
        let (partitions, mut partition) = (tree.partition_count(), first);
        loop {
            let opened = self.route(tree.clone(), Command::Open { partition }).await;
            partition = (partition + 1) % partitions;
            if partition == first || !opened.as_ref().is_err_and(|error| error.code == Code::TooLarge) {
                return opened;
            }
        }
    }

    /// Answers [`Request::PlaceStream`].
    pub async fn place_stream(&self, tree: &Arc<Tree>) -> Result<u16> {
        let turn = self.next_partition.fetch_add(1, Ordering::Relaxed);
        tree.partition_for_stream(&self.catalog, turn, self.membership.roster().count(Role::Ingest)).await
    }

    /// `None` if this node should place the stream itself.
    async fn ask_for_a_place(&self, tree: &Arc<Tree>) -> Option<u16> {
        let roster = self.membership.roster();
        let placer =
            roster.member_for(Role::Ingest, tree.id, 0, 1).filter(|&it| *it != self.membership.me)?;
        // guard one-placer-of-first-streams: `.then_some(())` -> `$.filter(|()| false)`
        tree.is_among_first_streams(&self.catalog, roster.count(Role::Ingest)).then_some(())?;
        let request = Request::PlaceStream { tree: tree.name.clone() };
        let reply = self.membership.ask_while_it_serves(placer, request, REFUSAL_DEADLINE).await;
        let Ok(Reply::Placed(partition)) = reply else { return None };
        if partition >= tree.partition_count() {
            tree.clone().confirm().await.ok()?;
        }
        Some(partition).filter(|&partition| partition < tree.partition_count())
    }

    /// For a command that another node has forwarded.
    pub async fn execute(self: &Arc<Self>, tree: Arc<Tree>, command: Command) -> Result<NodeId> {
        in_time(self.run_here(tree, command)).await
    }

    /// Takes the partition over first if need be.
    async fn run_here(self: &Arc<Self>, tree: Arc<Tree>, command: Command) -> Result<NodeId> {
        let partition = partition_of(&tree, &command)?;
        if !self.keeps(&tree, partition) {
            // guard doubts-of-owners: drop
            tree.doubt()?;
            return Err(is_moving(partition));
        }
        self.membership.note_work(tree.key(partition), route::work(&command));
        if let Command::Open { .. } = command {
            return self.open_here(tree, partition).boxed().await;
        }
        let (owner, ahead) = match (self.working_owner(tree.key(partition)), &command) {
            (Some(owner), _) => (owner, None),
            (None, Command::Append(batch)) => self.take_over_for(tree, partition, batch).boxed().await?,
            (None, _) => (self.owner(tree, partition).await?, None),
        };
        // guard stalled-logs-refuse: drop
        owner.unless_stalled()?;
        let run = async {
            match command {
                Command::Append(ref batch) | Command::HandOver(ref batch) => {
                    let is_hand_over = matches!(command, Command::HandOver(_));
                    let began = Instant::now();
                    let saved = owner.append(batch, is_hand_over, ahead, &self.parents, &self.room).await;
                    saved.inspect(|_| self.membership.note_append(began.elapsed()))
                }
                Command::Seal { first_id } => owner.seal(first_id, &self.parents).boxed().await,
                Command::AwaitTurn { first_id } => owner.await_turn(first_id).boxed().await,
                Command::AwaitSaved { ids, wait, or_queued } => {
                    owner.await_saved(ids, wait, or_queued).boxed().await
                }
                Command::Open { .. } => unreachable!("it needs no owner yet"),
            }
        };
        owner.prove(run).await
    }

    /// The stream may be in another of this node's partitions, if the caller of a slow opening has left it there.
    async fn open_here(self: &Arc<Self>, tree: Arc<Tree>, partition: u16) -> Result<NodeId> {
        // guard abandoned-openings-are-checked: `owner.is_still_stored().await` -> `Ok(owner.is_working())`
        let is_stored = async |(owner, _): Opened| match owner.upgrade() {
            Some(owner) => owner.is_still_stored().await,
            None => Ok(false),
        };
        if let Some((_, first_id)) = self.slow_openings.take_abandoned(tree.id, is_stored).await? {
            return Ok(first_id);
        }
        let (ingest, id) = (self.clone(), tree.id);
        let open = async move {
            let key = tree.key(partition);
            let owner = ingest.owner(tree, partition).await?;
            owner.unless_stalled()?;
            let first_id = owner.prove(owner.open_stream(ingest.membership.digest(key))).await?;
            Ok((Arc::downgrade(&owner), first_id))
        };
        Ok(self.slow_openings.run(&self.storage.runtime, id, open.boxed()).await?.1)
    }

    /// Answers [`crate::cluster::Request::Tail`], if this node is or was the owner.
    pub fn tail(&self, key: PartitionKey, epoch: u64, from: u64, heads: &[WantedHead]) -> Option<Tail> {
        let kept = self.epochs.lock().get(&EpochKey { partition: key, id: epoch }).cloned();
        let own = kept.and_then(|own| own.tail(epoch, from, heads));
        own.or_else(|| self.catalog.opened(key.tree)?.partition(key.number).inherited_tail(epoch, from))
    }

    pub fn owned(&self) -> Vec<(Arc<Tree>, u16)> {
        self.owners.lock().iter().map(|(key, owner)| (owner.tree.clone(), key.number)).collect()
    }

    /// Lets go of partitions that have moved, failed or fallen silent, and of silent streams.
    pub fn forget_idle(&self) {
        self.slow_openings.forget_old();
        self.owners
            .lock()
            .retain(|key, owner| owner.forget_idle_streams() && self.keeps(&owner.tree, key.number));
        let tails = self.owned().into_iter().map(|(tree, number)| tree.partition(number).known().tail.len());
        self.room.note_tails(&Vec::from_iter(tails), self.storage.settings.backlog_pieces);
        self.epochs.lock().retain(|_, own| own.is_of_use());
    }

    fn keeps(&self, tree: &Tree, partition: u16) -> bool {
        self.membership.is_me(tree.keeper(&self.membership.roster(), Role::Ingest, partition))
    }

    async fn until_moved(&self, tree: &Tree, partition: u16) -> Error {
        while let Some(roster) = Some(self.membership.roster()).filter(|_| self.keeps(tree, partition)) {
            self.membership.changed_from(&roster).await;
        }
        is_moving(partition)
    }

    async fn owner(self: &Arc<Self>, tree: Arc<Tree>, number: u16) -> Result<Arc<Owner>> {
        let key = PartitionKey { tree: tree.id, number };
        if let Some(owner) = self.working_owner(key) {
            return Ok(owner);
        }
        let ingest = self.clone();
        let take_over = |_| async move {
            if let Some(owner) = ingest.working_owner(key) {
                return Ok(owner);
            }
            let _turn = tokio::select! {
                biased;
                error = ingest.until_moved(&tree, number) => return Err(error.into()),
                turn = ingest.takeover_turns.acquire() => turn,
            };
            let nudger = Nudger::new(ingest.outbox.clone(), tree.clone(), number);
            let growth = Growth::new(tree.clone(), ingest.membership.clone());
            let (bundles, moved) = (ingest.bundles.clone(), ingest.until_moved(&tree, number).boxed());
            let owner =
                Arc::new(Owner::take_over(tree.clone(), number, nudger, growth, bundles, moved).await?);
            let epoch = owner.epoch();
            ingest.epochs.lock().insert(epoch.tenure.key, epoch);
            ingest.owners.lock().insert(key, owner.clone());
            Ok(owner)
        };
        Ok(self.takeovers.run(&self.storage.runtime, key, &Trace::default(), take_over).boxed().await?)
    }

    fn working_owner(&self, key: PartitionKey) -> Option<Arc<Owner>> {
        self.owners.lock().get(&key).filter(|owner| owner.is_working()).cloned()
    }
}

fn in_time<T>(command: impl Future<Output = Result<T>>) -> impl Future<Output = Result<T>> {
    timeout(COMMAND_DEADLINE, command).map(|outcome| outcome.map_err(|_| too_slow())?)
}

fn too_slow() -> Error {
    Error::unavailable("the append is taking too long")
}

fn partition_of(tree: &Tree, command: &Command) -> Result<u16> {
    let first_id = match *command {
        Command::Open { partition } if partition < tree.partition_count() => return Ok(partition),
        Command::Open { partition } => {
            return Err(Code::BadRequest.error(format!("the tree has no partition {partition}")));
        }
        Command::Append(ref batch) | Command::HandOver(ref batch) => batch.first_id,
        Command::Seal { first_id } | Command::AwaitTurn { first_id } => first_id,
        Command::AwaitSaved { ref ids, .. } => ids.first().copied().unwrap_or_default(),
    };
    tree.known_partition_of(first_id).ok_or_else(|| owner::unopened(first_id))
}
