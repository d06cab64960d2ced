//! Appends: from any node to the partition's owner, and from there into the log.
//!
//! `Ingest` routes a command. At the `owner` the batches of a `stream` take turns, `parents` looks up their
//! parents, `build` turns them into blocks, and the `log` commits them in groups. `numbering` opens streams,
//! and `growth` adds partitions.

mod build;
mod growth;
mod log;
mod named;
mod numbering;
mod owner;
mod parents;
mod stream;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use growth::Growth;
use owner::Owner;
use parents::Parents;
use parking_lot::Mutex;
use rootline_protocol::{Code, Error, NodeId, Result, Role};
use tokio::time::{Instant, sleep, timeout};

use crate::base::{Budget, Flights, Trace};
use crate::catalog::Tree;
use crate::cluster::{Command, Membership, Messenger, REROUTE_INTERVAL, Reply, Request};
use crate::format::names::PartitionKey;
use crate::jobs::Nudger;
use crate::lsm::Storage;
pub use parents::ancestries_at_hand;

/// One attempt at a command may extent a takeover, a gap wait and a stalled commit.
const COMMAND_DEADLINE: Duration = Duration::from_secs(20);

/// An answer, and the node that should get the stream's next append.
pub struct Routed<T> {
    pub value: T,
    pub owner: String,
    /// The incarnation of the tree that answered.
    pub tree: u64,
}

pub struct Ingest {
    storage: Arc<Storage>,
    membership: Arc<Membership>,
    messenger: Messenger,
    parents: Arc<Parents>,
    /// The memory of the appends in flight.
    budget: Budget,
    owners: Mutex<BTreeMap<PartitionKey, Arc<Owner>>>,
    takeovers: Flights<PartitionKey, Arc<Owner>>,
    next_partition: AtomicU16,
}

impl Ingest {
    pub fn new(
        storage: Arc<Storage>,
        membership: Arc<Membership>,
        messenger: Messenger,
        budget: Budget,
    ) -> Arc<Self> {
        Arc::new(Ingest {
            budget,
            parents: Parents::new(membership.clone(), messenger.clone()),
            owners: Mutex::default(),
            takeovers: Flights::default(),
            next_partition: AtomicU16::new(storage.runtime.random() as u16),
            storage,
            membership,
            messenger,
        })
    }

    /// New streams go to each partition in turn, passing over those that have no numbers left.
    pub async fn open_stream(self: &Arc<Self>, tree: Arc<Tree>) -> Result<Routed<NodeId>> {
        let partitions = tree.partition_count();
        let first = self.next_partition.fetch_add(1, Ordering::Relaxed) % partitions;
        let mut partition = first;
        loop {
            let opened = self.route(tree.clone(), Command::Open { partition }).await;
            partition = (partition + 1) % partitions;
            if partition == first || !opened.as_ref().is_err_and(|error| error.code == Code::TooLarge) {
                return opened;
            }
        }
    }

    /// Runs a command at its partition's owner, and follows the partition if it moves.
    pub async fn route(self: &Arc<Self>, tree: Arc<Tree>, command: Command) -> Result<Routed<NodeId>> {
        let (partition, began) = (partition_of(&tree, &command)?, Instant::now());
        loop {
            let result = match self.keeper(&tree, partition) {
                None => Err(Error::unavailable("no ingest node is running")),
                Some(owner) if owner == self.membership.url => self
                    .execute(tree.clone(), command.clone())
                    .await
                    .map(|value| Routed { value, owner, tree: tree.id }),
                Some(owner) => self.forward(&tree, partition, &owner, &command).await.map(|value| Routed {
                    value,
                    owner,
                    tree: tree.id,
                }),
            };
            match result {
                Err(error)
                    if error.code == Code::Unavailable
                        && began.elapsed() < self.storage.settings.route_deadline =>
                {
                    sleep(self.storage.runtime.jitter(REROUTE_INTERVAL)).await;
                }
                result => return result,
            }
        }
    }

    /// Runs a command here, taking the partition over first if need be.
    pub async fn execute(self: &Arc<Self>, tree: Arc<Tree>, command: Command) -> Result<NodeId> {
        let partition = partition_of(&tree, &command)?;
        if !self.keeps(&tree, partition) {
            return Err(Error::unavailable(format!("partition {partition} is moving to another node")));
        }
        let run = async {
            let owner = self.owner(tree, partition).await?;
            match command {
                Command::Open { .. } => owner.open_stream(self.membership.digest()).await,
                Command::Append(batch) => {
                    owner.append(&batch, &self.parents, &self.budget).await.map(|()| batch.end_id())
                }
                Command::Seal { first_id } => owner.seal(first_id).await,
            }
        };
        timeout(COMMAND_DEADLINE, run)
            .await
            .map_err(|_| Error::unavailable("the append is taking too long"))?
    }

    /// Lets go of partitions that have moved, failed or fallen silent, and of silent streams.
    pub fn forget_idle(&self) {
        self.owners
            .lock()
            .retain(|key, owner| owner.forget_idle_streams() && self.keeps(&owner.tree, key.number));
    }

    fn keeper(&self, tree: &Tree, partition: u16) -> Option<String> {
        tree.keeper(&self.membership.roster(), Role::Ingest, partition).map(String::from)
    }

    fn keeps(&self, tree: &Tree, partition: u16) -> bool {
        tree.keeper(&self.membership.roster(), Role::Ingest, partition) == Some(&self.membership.url)
    }

    async fn forward(&self, tree: &Tree, partition: u16, owner: &str, command: &Command) -> Result<NodeId> {
        let bytes = if let Command::Append(batch) = command { 2 * build::memory_bytes(batch) } else { 0 };
        let _copy = self.budget.try_reserve(bytes).ok_or_else(owner::too_many_appends)?;
        let request = Request::Command { tree: tree.name.clone(), command: command.clone() };
        let is_keeper = || self.keeper(tree, partition).as_deref() == Some(owner);
        match self.messenger.ask_while(owner, &request, COMMAND_DEADLINE, is_keeper).await? {
            Reply::Id(id) => Ok(id),
            _ => Err(Error::unavailable(format!("{owner} sent an unexpected reply"))),
        }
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
            let nudger =
                Nudger::new(ingest.membership.clone(), ingest.messenger.clone(), tree.clone(), Some(number));
            let growth = Growth::new(tree.clone(), ingest.membership.clone());
            let owner = Arc::new(Owner::take_over(tree, number, nudger, growth).await?);
            ingest.owners.lock().insert(key, owner.clone());
            Ok(owner)
        };
        Ok(self.takeovers.run(&self.storage.runtime, key, &Trace::default(), take_over).await?)
    }

    fn working_owner(&self, key: PartitionKey) -> Option<Arc<Owner>> {
        self.owners
            .lock()
            .get(&key)
            .filter(|owner| owner.is_working())
            .cloned()
            .inspect(|owner| owner.note_use())
    }
}

fn partition_of(tree: &Tree, command: &Command) -> Result<u16> {
    let first_id = match *command {
        Command::Open { partition } if partition < tree.partition_count() => return Ok(partition),
        Command::Open { partition } => {
            return Err(Code::BadRequest.error(format!("the tree has no partition {partition}")));
        }
        Command::Append(ref batch) => batch.first_id,
        Command::Seal { first_id } => first_id,
    };
    tree.known_partition_of(first_id).ok_or_else(|| owner::unopened(first_id))
}
