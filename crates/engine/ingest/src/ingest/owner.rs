//! The owner of one partition: puts each stream's batches in order, and tells resends from conflicts.
//!
//! An owner may have been replaced without knowing it, and what it has queued may never be committed. So no
//! answer leaves before a commit of its own, which comes after all that was queued and which a replaced owner
//! cannot make. [`Owner::prove`] sees to that for every refusal. Only the retry of a slow command that it has
//! committed needs none. Nor does any answer leave before the inherited pieces are known to descend from no lost node.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join, try_join, try_join_all, try_join3};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Batch, Code, Error, NodeId, Received, Result, limits};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::ahead::Ahead;
use super::ancestries::{Ancestries, block_of};
use super::build::{Draft, build, memory_bytes, work_bytes};
use super::bundles::Bundles;
use super::growth::Growth;
use super::numbering::Numbering;
use super::parents::{Parents, outside_parents, ties_by_partition};
use super::pieces::{Entry, Pieces};
use super::resend;
use super::room::Room;
use super::slow::{Change, SlowChanges};
use super::stream::{Stream, Turn, Waited};
use super::window::Sender;
use crate::base::fault::broken_links;
use crate::base::{Caller, Trace, id};
use crate::catalog::{Tree, note_name, unknown_tree};
use crate::format::file::Item;
use crate::jobs::Nudger;
use crate::lsm::{OwnEpoch, Partition};
use crate::skiptree::PackedBlock;

/// A partition that knows more streams than one for each of these bytes of memory forgets them much sooner.
const MEMORY_PER_STREAM: u64 = 64 << 10;

pub struct Owner {
    pub tree: Arc<Tree>,
    partition: Arc<Partition>,
    pieces: Arc<Pieces>,
    numbering: Numbering,
    growth: Arc<Growth>,
    slow_changes: SlowChanges,
    /// By [`id::stream_start`]. Only streams in use: the others' progress is read from the partition's files.
    streams: Mutex<FxHashMap<NodeId, (Arc<Stream>, Instant)>>,
    last_used: Mutex<Instant>,
}

pub fn unopened(id: NodeId) -> Error {
    Code::BadRequest.error(format!("id {id} is not in a stream that was opened in this tree; if the tree was since created again, restored or \
         taken back by a failover, open a new stream"))
}

impl Owner {
    /// It is given up once the partition has `moved` on, or it would stop the next owner.
    pub async fn take_over(
        tree: Arc<Tree>,
        number: u16,
        nudger: Arc<Nudger>,
        growth: Arc<Growth>,
        bundles: Arc<Bundles>,
        moved: BoxFuture<'_, Error>,
    ) -> Result<Owner> {
        let partition = tree.partition(number);
        let take_over = async {
            loop {
                let tenure = partition
                    .take_over(|| tree.clone().confirm_open())
                    .await?
                    .ok_or_else(|| unknown_tree(&tree.name))?;
                // Epochs fill a partition that was cut back to before a restore, or its next pieces would count as restored.
                if tenure.logged.epoch.start + 1 >= tree.past_restores(number) {
                    return Ok(tenure);
                }
            }
        };
        let take_over = async {
            tokio::select! {
                biased;
                // guard takeovers-end-with-a-move: `moved` -> `moved, if false`
                error = moved => Err(error),
                tenure = take_over => tenure,
            }
        };
        // Trees of release 0.4.0 get the second record of their names here.
        let (tenure, noted) = join(take_over.boxed(), note_name(&tree.storage, &tree.name, tree.id)).await;
        // Even a takeover that failed may have left a fence to merge.
        nudger.note_takeover();
        let tenure = noted.and(tenure)?;
        tree.seek_inherited_orphans(&partition);
        tree.storage.metrics.takeovers.inc();
        tracing::info!(tree = tree.name, partition = number, log = %tenure.logged.log, "took a partition over");
        let pieces = Pieces::new(partition.clone(), tenure, nudger, bundles);
        let numbering = Numbering::new(tree.clone(), partition.clone(), partition.known().streams());
        Ok(Owner {
            tree,
            partition,
            pieces,
            numbering,
            growth,
            slow_changes: SlowChanges::default(),
            streams: Mutex::default(),
            last_used: Mutex::new(Instant::now()),
        })
    }

    pub fn is_working(&self) -> bool {
        !self.pieces.has_failed()
    }

    /// While the log waits for the store, further commands would only pile up behind it.
    pub fn unless_stalled(&self) -> Result<()> {
        self.pieces.unless_stalled()
    }

    /// Before each commit. Only those keep the epoch open, since an idle one holds up the collection of its log.
    async fn admit_change(&self) -> Result<()> {
        *self.last_used.lock() = Instant::now();
        self.tree.refuse_if_orphaned().await
    }

    /// Returns whether the owner itself is worth keeping.
    pub fn forget_idle_streams(self: &Arc<Self>) -> bool {
        let idle_after = self.tree.storage.settings.idle_after;
        let is_settled = |stream: &Arc<Stream>| Arc::strong_count(stream) == 1 && stream.is_settled();
        let mut streams = self.streams.lock();
        let is_crowded = streams.len() as u64 * MEMORY_PER_STREAM > self.tree.storage.settings.memory_bytes;
        let kept_for = idle_after / if is_crowded { 120 } else { 4 };
        streams.retain(|_, (stream, used)| used.elapsed() < kept_for || !is_settled(stream));
        drop(streams);
        self.slow_changes.forget_old();
        // guard stalls-are-no-rest: if $ && false
        if self.unless_stalled().is_err() {
            *self.last_used.lock() = Instant::now();
        }
        // An idle epoch keeps its log from being collected, and a reader without its owner has to read all slots since.
        let kept_for = idle_after.max(self.tree.storage.settings.store_deadline);
        let is_in_use = Arc::strong_count(self) > 1 || self.last_used.lock().elapsed() < kept_for;
        is_in_use && !self.pieces.has_failed()
    }

    /// [`Numbering::open`] says what `seed` must be.
    pub async fn open_stream(&self, seed: u64) -> Result<NodeId> {
        self.admit_change().await?;
        let (first_id, series, commit) = self.numbering.open(&self.pieces, seed).await?;
        let stream = Arc::new(Stream::opened(first_id, series));
        self.streams.lock().entry(id::stream_start(first_id)).or_insert((stream, Instant::now()));
        commit.wait().await.map(|()| first_id)
    }

    /// Returns the id after the stream's last saved node.
    pub async fn seal(self: &Arc<Self>, first_id: NodeId, parents: &Arc<Parents>) -> Result<NodeId> {
        let owner = self.clone();
        let attempt = async move { owner.try_seal(first_id).await };
        self.go_on_with(Change::Seal(first_id), parents, attempt.boxed()).await
    }

    async fn try_seal(&self, first_id: NodeId) -> Result<NodeId> {
        self.admit_change().await?;
        if self.first_id_of(first_id).await? != first_id {
            return Err(Code::BadRequest.error(format!("{first_id} is not the first id of a stream")));
        }
        let stream = self.stream(first_id);
        let mut turn = stream.turn(&self.numbering, first_id).await?.ok_or_else(|| broken_links(first_id))?;
        let next_id = turn.next_id;
        let items =
            if std::mem::replace(&mut turn.sealed, true) { Vec::new() } else { vec![Item::Seal(next_id)] };
        let commit = self.pieces.push(Entry { items, ..Entry::default() });
        stream.finish(turn, commit, Arc::default()).await
    }

    /// Returns the id after the batch.
    pub async fn append(
        self: &Arc<Self>,
        batch: &Arc<Received>,
        is_hand_over: bool,
        ahead: Option<Box<Ahead>>,
        parents: &Arc<Parents>,
        room: &Arc<Room>,
    ) -> Result<NodeId> {
        let (owner, sent, lookups, room) = (self.clone(), batch.clone(), parents.clone(), room.clone());
        let attempt = async move {
            owner.try_append(&sent, is_hand_over, ahead, &lookups, &room).await.map(|()| sent.end_id())
        };
        self.go_on_with(Change::Append(batch), parents, attempt.boxed()).await
    }

    /// Succeeds once the stream has all the ids before this one, at least queued.
    pub async fn await_turn(&self, first_id: NodeId) -> Result<NodeId> {
        self.wait_for_turn(&self.stream(first_id), first_id, |_| Ok(())).await.map(|_| first_id)
    }

    /// Waits for nodes of this partition that a child in another stream has named. Returns how many they are.
    pub async fn await_saved(&self, ids: Vec<NodeId>, wait: Duration, or_queued: bool) -> Result<u64> {
        let (deadline, storage) = (Instant::now() + wait, &self.tree.storage);
        let saved = async |id| match self
            .stream(id)
            .until_queued(&self.numbering, id, deadline, || self.is_working())
            .await?
        {
            Some(commit) if !or_queued => commit.wait().await,
            _ => Ok(()),
        };
        let unsaved = ids.iter().copied().filter(|&id| storage.cached_parent(self.tree.id, id).is_none());
        try_join_all(unsaved.map(saved).collect_vec()).await?;
        // A stream counts what a failed log has queued as if it were saved.
        self.is_working()
            .then_some(ids.len() as u64)
            .ok_or_else(|| Error::unavailable("the parent's commit has failed"))
    }

    /// Takes the outcome of a slow attempt at the same `change`, or else makes this `attempt`.
    async fn go_on_with(
        &self,
        change: Change<'_>,
        parents: &Arc<Parents>,
        attempt: BoxFuture<'static, Result<NodeId>>,
    ) -> Result<NodeId> {
        if let Some(outcome) = self.slow_changes.earlier_outcome(change).await
            && self.still_holds(&outcome, parents).boxed().await?
        {
            return outcome;
        }
        self.slow_changes.run(&self.tree.storage.runtime, change, attempt).await
    }

    /// Passes a `command`'s outcome on, once what this owner has inherited is known to hold no orphan. A refusal becomes
    /// `unavailable` unless this owner can still commit.
    pub async fn prove<T>(&self, command: impl Future<Output = Result<T>>) -> Result<T> {
        let number = self.partition.key.number;
        let (outcome, ()) = try_join(command.map(Ok), self.tree.confirm_inherited(number)).await?;
        debug_assert!(
            self.tree.is_rooted((number, 0)) || !self.is_working(),
            "an answer may rest on an orphan"
        );
        // guard freshness-of-owners: `!matches!(error.code, Code::Unavailable | Code::Overloaded)`
        //   -> `error.code == Code::UnknownParent`
        // guard proof-of-unknown-parents: `Code::Overloaded` -> `$ | Code::UnknownParent`
        if outcome.as_ref().is_err_and(|error| !matches!(error.code, Code::Unavailable | Code::Overloaded)) {
            self.pieces.barrier().await?;
        }
        outcome
    }

    pub fn epoch(&self) -> Arc<OwnEpoch> {
        self.pieces.epoch.clone()
    }

    /// Whether an earlier attempt's outcome is also this one's.
    async fn still_holds(&self, outcome: &Result<NodeId>, parents: &Arc<Parents>) -> Result<bool> {
        match outcome {
            // guard barrier-of-slow-appends: `self.is_still_stored().await` -> `Ok(true)`
            Ok(_) => self.is_still_stored().await,
            Err(Error { code: Code::Conflict | Code::TooLarge, .. }) => Ok(true),
            &Err(Error { code: Code::UnknownParent, parent: Some(parent), .. }) => {
                // One of the batch's own stream may be only queued.
                self.pieces.barrier().await?;
                Ok(parents
                    .look_up(&self.tree, vec![parent], self.partition.key.number, &[])
                    .await?
                    .is_empty())
            }
            Err(_) => Ok(false),
        }
    }

    /// Whether no drop and no restore has undone this owner's commits.
    pub async fn is_still_stored(&self) -> Result<bool> {
        let trace = &Trace::default();
        let witnessed = self.tree.storage.witness.confirm(Duration::ZERO, trace);
        Ok(try_join3(self.tree.is_still_live(), self.partition.confirm_view(trace), witnessed).await?.0)
    }

    /// What few batches need is boxed, since every batch in flight would otherwise hold room for it.
    async fn try_append(
        &self,
        batch: &Arc<Received>,
        is_hand_over: bool,
        ahead: Option<Box<Ahead>>,
        parents: &Arc<Parents>,
        room: &Room,
    ) -> Result<()> {
        let (storage, stream) = (&self.tree.storage, self.stream(batch.first_id));
        let asking @ (caller, since) = Caller::asking();
        let arrived = Instant::now();
        self.check_stream_limit(batch).await?;
        self.admit_change().await?;
        let sender = Sender { tree: self.tree.id, caller };
        room.window.check(sender, memory_bytes(batch), self.pieces.is_congested())?;
        // guard backpressure: drop
        self.check_backlog(room)?;
        let memory = room.reserve(batch, asking).await?;

        // Committed parents are looked up before the turn, so a stream's batches do that in parallel.
        let (mut own, mut committed) = outside_parents(batch, stream.committed());
        let mut pending =
            if is_hand_over { self.queued_in_other_streams(batch, &committed).await } else { Vec::new() };
        own.extend(committed.extract_if(.., |id| block_of(&pending, *id).is_some()));
        let number = self.partition.key.number;
        let may_wait = committed.iter().any(|&id| id::bank(id) != id::bank(batch.first_id));
        let _expected = may_wait.then(|| self.pieces.nudger.expect_commit());
        let mut ancestries = ahead.and_then(|ahead| ahead.unless_stale()).unwrap_or_default();
        committed.retain(|&id| ancestries.packed(id).is_none());
        ancestries.extend(parents.look_up(&self.tree, committed, number, &[]).await?);
        let (youngest, proofs) =
            (std::mem::take(&mut ancestries.youngest), std::mem::take(&mut ancestries.proofs));
        let (near, far): (Vec<_>, Vec<_>) =
            ties_by_partition(&self.tree, &youngest).partition(|bank| bank.0 == Some(number));
        self.pieces.refuse_later(near.into_iter().flat_map(|bank| bank.1).copied())?;
        let ties = far.into_iter().flat_map(|bank| bank.1).copied().collect();

        let has_parents = Instant::now();

        // Batches that came early must not keep out the one that they wait for.
        let mut memory = Some(memory);
        let (mut turn, memory) = loop {
            let while_early = |waited| {
                memory = None;
                room.place_to_wait(waited, since)
            };
            let turn = self.wait_for_turn(&stream, batch.first_id, while_early).await?;
            if let Some(memory) = memory.take().or_else(|| room.try_reserve(batch, caller)) {
                break (turn, memory);
            }
            drop(turn);
            memory = Some(room.reserve(batch, asking).await?);
        };
        let saved = batch.first_id..turn.next_id.clamp(batch.first_id, batch.end_id());
        if saved.end < batch.end_id() {
            turn.refuse_unless_open(saved.end)?;
        }
        if saved.end == batch.end_id() {
            drop(turn);
            return Box::pin(self.compare_with_saved(batch, saved)).await;
        }
        if !saved.is_empty() {
            Box::pin(self.compare_with_saved(batch, saved.clone())).await?;
        }

        pending.extend(turn.pending_blocks());
        pending.sort_by_key(|block| block.ids().start);
        let saved_parents = batch
            .parents
            .iter()
            .skip(saved.clone().count())
            .flatten()
            .filter(|parent| saved.contains(parent));
        let own = own.into_iter().chain(saved_parents.copied()).collect();
        ancestries.extend(parents.look_up(&self.tree, own, number, &pending).await?);

        let (draft, size) = (self.draft(batch, saved.end, ancestries, parents).await?, work_bytes(batch));
        let (blocks, bytes) = (draft.entry.blocks.clone(), draft.stored_bytes(batch));
        let place = room.window.enter(sender, bytes as u64).await;

        // Nothing waits from here to the end of the turn, so a caller that leaves cannot make a gap.
        let (salt, new) = (self.tree.salt, batch.clone());
        let encode = move || Entry { memory: Some(memory), ties, ..draft.encode(salt, &new) };
        let commit = self.pieces.push_unmade(bytes, size, proofs, encode);
        self.growth.count(batch);
        let queued = Instant::now();
        stream.finish(turn, commit, blocks).await?;
        place.note_saved(storage);
        let stages = [
            ("parents", has_parents - arrived),
            ("build", queued - has_parents),
            ("commit", queued.elapsed()),
        ];
        storage.metrics.count_append(stages);
        Ok(())
    }

    /// Builds the batch's nodes from `first_id` on.
    async fn draft(
        &self,
        batch: &Arc<Received>,
        first_id: NodeId,
        mut ancestries: Ancestries,
        parents: &Arc<Parents>,
    ) -> Result<Draft> {
        loop {
            let (tree, new, owners) = (self.tree.clone(), batch.clone(), parents.clone());
            let work =
                move || build(&tree, &new, first_id, &ancestries, &owners.crowds).map(|it| (it, ancestries));
            let draft;
            (draft, ancestries) = self.tree.storage.runtime.compute(work_bytes(batch), work).await?;
            if draft.lacking_bases.is_empty() {
                return Ok(draft);
            }
            let (ids, own) = (draft.lacking_bases, self.partition.key.number);
            ancestries.add_bases(&ids, &parents.look_up_whole(&self.tree, ids.clone(), own).await?)?;
        }
    }

    /// The uncommitted blocks of this partition's other streams that may hold these `parents`, in order. The batch's own commit
    /// succeeds only after theirs.
    async fn queued_in_other_streams(&self, batch: &Batch, parents: &[NodeId]) -> Vec<PackedBlock> {
        let is_near =
            |id: NodeId| id::bank(id) == id::bank(batch.first_id) && !id::same_stream(id, batch.first_id);
        let unsettled = |id: NodeId| {
            let streams = self.streams.lock();
            let (&start, (stream, _)) = streams.get_key_value(&id::stream_start(id))?;
            (stream.committed() <= id).then(|| (start, stream.clone()))
        };
        let streams =
            BTreeMap::from_iter(parents.iter().copied().filter(|&id| is_near(id)).filter_map(unsettled));
        let mut blocks = Vec::new();
        for stream in streams.into_values() {
            blocks.extend(stream.pending_blocks().await);
        }
        blocks
    }

    /// The first id of the opened stream that holds `id`.
    async fn first_id_of(&self, id: NodeId) -> Result<NodeId> {
        let first_id = match self.stream(id).first_id.get().copied() {
            None => self.numbering.first_id(id).await?,
            known => known,
        };
        first_id.filter(|&first_id| first_id <= id).ok_or_else(|| unopened(id))
    }

    async fn check_stream_limit(&self, batch: &Batch) -> Result<()> {
        let is_too_far_from = |id: NodeId| batch.first_id - id + batch.len() as u64 > limits::STREAM_IDS;
        if is_too_far_from(id::stream_start(batch.first_id))
            && is_too_far_from(Box::pin(self.first_id_of(batch.first_id)).await?)
        {
            return Err(
                Code::TooLarge.error(format!("a stream has {} ids; open another", limits::STREAM_IDS))
            );
        }
        Ok(())
    }

    /// It may not have been opened.
    fn stream(&self, id: NodeId) -> Arc<Stream> {
        let mut streams = self.streams.lock();
        let (stream, used) =
            streams.entry(id::stream_start(id)).or_insert_with(|| (Arc::default(), Instant::now()));
        *used = Instant::now();
        stream.clone()
    }

    async fn wait_for_turn<'a, P>(
        &self,
        stream: &'a Stream,
        first_id: NodeId,
        while_early: impl FnMut(Duration) -> Result<P>,
    ) -> Result<Turn<'a>> {
        match stream.turn_of(&self.numbering, first_id, while_early).await? {
            Waited::Turn(turn) => Ok(turn),
            Waited::Unopened => Err(unopened(first_id)),
            Waited::Gap { next_id } => {
                let message = format!("the stream is saved only up to id {next_id}, exclusive");
                Err(Error { next_id: Some(next_id), ..Code::SequenceGap.error(message) })
            }
        }
    }

    /// Succeeds if these `ids` of the batch, which are saved or queued, are saved with the same content.
    async fn compare_with_saved(&self, batch: &Batch, ids: Range<NodeId>) -> Result<()> {
        self.pieces.barrier().await?;
        match resend::is_saved(&self.partition, batch, ids.clone()).await? {
            true => Ok(()),
            // Ids before a stream's first are not its own.
            false => self.first_id_of(ids.start).await.and(Err(broken_links(ids.start))),
        }
    }

    fn check_backlog(&self, room: &Room) -> Result<()> {
        let (view, storage) = (self.partition.known(), &self.tree.storage);
        let settings = &storage.settings;
        if view.tail.len() < settings.backlog_slots.min(room.longest_tail())
            && view.tail_bytes() < settings.backlog_bytes
            && view.manifest.backlog_percent(settings) < 100
        {
            return Ok(());
        }
        storage.metrics.backlog_refusals.inc();
        // No commit will do this while appends are refused.
        self.pieces.nudger.nudge();
        // Compaction may have caught up already.
        self.partition.renew_manifest_now(&Trace::default());
        Err(Error::overloaded("compaction is too far behind; check that compact nodes are running"))
    }
}
