//! One partition's part in its owner's log: all that joins one slot becomes one piece.
//!
//! The log's own look shows that the store has kept its earlier slots. A piece checks what those do not stand for. It checks its
//! parents after its write, which may have landed in an older copy of the store, and beside the record of its acknowledgement.
//!
//! | what | when |
//! |---|---|
//! | the epoch, its receipt, and the descriptor with the partition's banks | until a slot that came after them is saved |
//! | the epoch | after a long silence or a slow write |
//! | a parent that came with its owner's mark | that mark, once for all pieces of the slot |
//! | any other parent from a partition that is not written here | its tie, which that partition's owner confirms |
//! | every parent in another partition | once more, if the record has taken much longer than that check |
//!
//! A check that fails ends the epoch, so each is repeated while the store stalls.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, OptionFuture, Shared, join, join_all, try_join, try_join3};
use rootline_protocol::{Code, Error, Result};
use tokio::time::{Instant, sleep_until};

use super::bundles::Bundles;
use super::marks;
use crate::admission::Permit;
use crate::base::metrics::tree_label;
use crate::base::sync::Mutex;
use crate::base::{Runtime, Trace};
use crate::cluster::Proofs;
use crate::format::epoch::Home;
use crate::format::file::{File, FileWriter, Item, SlotHeader, SlotKind};
use crate::format::names::LogId;
use crate::format::rows::Row;
use crate::format::tally::Tally;
use crate::format::ties::{Tie, Ties};
use crate::jobs::Nudger;
use crate::log::{Cut, Recheck, Seat, has_changed_hands};
use crate::lsm::{OwnEpoch, ParentBlock, Partition, Tenure};
use crate::skiptree::PackedBlock;

/// Entries are made once there is this much work. One after another they take far less CPU than each by itself,
/// since they find the compressor in its caches. The slot waits for what is left at its cut.
const WORK_AT_ONCE: usize = 192 << 10;
/// A piece is acknowledged no sooner after it was stamped. Members' clocks are closer than that, so an append that
/// follows it gets a later stamp in any partition. Only a local store writes faster.
const LEAST_COMMIT: Duration = Duration::from_millis(3);

/// Another node may have fenced a log that has been still for this long, and all three fences may have been lost.
const TIME_FOR_A_TAKEOVER: Duration = Duration::from_secs(2);

/// What is committed whole or not at all.
#[derive(Default)]
pub struct Entry {
    pub items: Vec<Item>,
    pub rows: Vec<Row>,
    pub tally: Tally,
    pub ties: Ties,
    /// Both are kept until the commit, for the stream's next batches and against the budget.
    pub blocks: Arc<[PackedBlock]>,
    pub memory: Option<Permit>,
}

/// The outcome of one piece. Success also proves that this node was the owner when its entries were queued.
#[derive(Clone)]
pub struct Commit(Shared<oneshot::Receiver<()>>);

impl Commit {
    fn new() -> (oneshot::Sender<()>, Commit) {
        let (succeeded, outcome) = oneshot::channel();
        (succeeded, Commit(outcome.shared()))
    }

    pub async fn wait(self) -> Result<()> {
        self.0.await.map_err(|_| has_changed_hands())
    }

    pub fn is_done(&self) -> bool {
        self.0.clone().now_or_never().is_some_and(|result| result.is_ok())
    }
}

pub struct Pieces {
    partition: Arc<Partition>,
    pub epoch: Arc<OwnEpoch>,
    pub nudger: Arc<Nudger>,
    bundles: Arc<Bundles>,
    state: Mutex<State>,
}

struct State {
    /// The number and the outcome of the last piece. At first that is the epoch's fence.
    last: (u64, Option<Commit>),
    /// Until their slots are cut.
    gathering: BTreeMap<u64, Gathered>,
    /// The tree's count of banks, the first slot that came after those and the epoch, and whether a look has followed that slot.
    grown: Option<(usize, u64, bool)>,
}

#[derive(Default)]
struct Gathered {
    begun: Vec<BoxFuture<'static, Vec<Entry>>>,
    /// Those that come after them, and the work of making these.
    unmade: Vec<Box<dyn FnOnce() -> Entry + Send>>,
    work: usize,
    bytes: usize,
    /// The logs that hold its nodes' parents, and have marks.
    marked: BTreeSet<LogId>,
    unmarked: Vec<Tie>,
}

impl Gathered {
    fn begin(&mut self, runtime: &Runtime) {
        let unmade = std::mem::take(&mut self.unmade);
        let make = move || unmade.into_iter().map(|make| make()).collect();
        self.begun.push(runtime.start_computing(std::mem::take(&mut self.work), make).boxed());
    }
}

/// A piece that is ready to be written.
struct Made {
    file: File,
    /// It is acknowledged no sooner.
    earliest: Instant,
    held: Vec<(Arc<[PackedBlock]>, Option<Permit>)>,
}

/// The epoch is kept for longer, for its tail.
impl Drop for Pieces {
    fn drop(&mut self) {
        self.epoch.tenure.writer.close(self.epoch.tenure.key);
    }
}

impl Pieces {
    pub fn new(
        partition: Arc<Partition>,
        tenure: Tenure,
        nudger: Arc<Nudger>,
        bundles: Arc<Bundles>,
    ) -> Arc<Self> {
        let state =
            State { last: (tenure.logged.epoch.start, None), gathering: BTreeMap::new(), grown: None };
        let epoch = OwnEpoch::new(&partition, tenure);
        Arc::new(Pieces { partition, epoch, nudger, bundles, state: Mutex::new(state) })
    }

    pub fn has_failed(&self) -> bool {
        !self.epoch.tenure.is_held()
    }

    pub fn is_congested(&self) -> bool {
        self.epoch.tenure.writer.is_congested()
    }

    pub fn unless_stalled(&self) -> Result<()> {
        self.epoch.tenure.writer.unless_stalled()
    }

    /// Queues an entry behind all earlier ones. If one of those fails, so does this.
    pub fn push(self: &Arc<Self>, entry: Entry) -> Commit {
        self.push_unmade(0, 0, Proofs::default(), || entry)
    }

    /// The same for one of about `bytes` that takes `work` to make, as [`Runtime::compute`] counts it, and whose parents
    /// came with these `proofs`.
    pub fn push_unmade(
        self: &Arc<Self>,
        bytes: usize,
        work: usize,
        proofs: Proofs,
        make: impl FnOnce() -> Entry + Send + 'static,
    ) -> Commit {
        let (runtime, tenure, make) = (&self.partition.storage.runtime, &self.epoch.tenure, Box::new(make));
        // The entry may build on a successor's nodes. A store that has gone back lacks those, and would take it.
        // guard replaced-owners-write-nothing: if $ && false
        if self.partition.known().epoch().id != tenure.key.id {
            tenure.writer.close(tenure.key);
        }
        let State { last: (number, commit), gathering, .. } = &mut *self.state.lock();
        let Ok(seat) = tenure.writer.join(tenure.key, bytes, &proofs.marks) else { return Commit::new().1 };
        if let Some(seat) = seat {
            let (succeeded, next) = Commit::new();
            *number += 1;
            self.epoch.note_seat(seat.slot);
            runtime.spawn(self.clone().commit(seat, *number, commit.replace(next), succeeded));
        }
        let piece = gathering.entry(*number).or_default();
        piece.unmade.push(make);
        (piece.bytes, piece.work) = (piece.bytes + bytes, piece.work + work);
        piece.marked.extend(proofs.marks.iter().map(|mark| mark.log));
        piece.unmarked.extend(proofs.unmarked);
        if piece.work >= WORK_AT_ONCE {
            piece.begin(runtime);
        }
        commit.clone().expect("a seat was taken")
    }

    /// For `parents` in this partition. One that the view lacks is a successor's, and has come from another node or the levels.
    pub fn refuse_later(&self, mut parents: impl Iterator<Item = Tie>) -> Result<()> {
        let end = self.partition.known().end();
        if parents.any(|parent| parent.slot >= end) {
            self.epoch.tenure.writer.close(self.epoch.tenure.key);
            return Err(has_changed_hands());
        }
        Ok(())
    }

    /// Waits until all that is queued is durable, and proves that nobody else has taken the partition over.
    pub async fn barrier(self: &Arc<Self>) -> Result<()> {
        self.push(Entry::default()).wait().await
    }

    async fn commit(
        self: Arc<Self>,
        seat: Seat,
        number: u64,
        before: Option<Commit>,
        succeeded: oneshot::Sender<()>,
    ) {
        match self.try_commit(seat, number, before).await {
            Ok(()) => _ = succeeded.send(()),
            Err(error) => {
                tracing::warn!(partition = %self.partition.key.folder(), %error, "giving the partition up");
                self.epoch.tenure.writer.close(self.epoch.tenure.key);
            }
        }
        // Even one that has failed may have landed.
        self.nudger.nudge();
    }

    async fn try_commit(&self, seat: Seat, number: u64, before: Option<Commit>) -> Result<()> {
        let (storage, tree, slot) = (&self.partition.storage, &self.nudger.tree, seat.slot);
        // A recovery is fencing the log, and might lose every race for its next place.
        if self.partition.known().manifest.is_frozen() {
            self.epoch.tenure.writer.retire();
        }
        let cut = seat.until_cut().await;
        let mut piece = self.state.lock().gathering.remove(&number).expect("a seat comes with an entry");
        let (marked, unmarked) =
            (std::mem::take(&mut piece.marked), Ties::from_iter(piece.unmarked.drain(..)));
        let (cut, has_marks) = (cut?, !marked.is_empty());
        let (written, writer) = (seat.until_written(), &self.epoch.tenure.writer);
        let write = async {
            let made = self.make(number, piece).await;
            let File { bytes, prelude, .. } = &made.file;
            let recheck = self.recheck(&made.file, has_marks, &unmarked);
            let saved =
                seat.fill(number, bytes.clone(), prelude.index_end, made.file.heads_end(), recheck).await?;
            Result::<_>::Ok((made, saved))
        };
        let has_unmarked = async {
            let confirm = || writer.outlast_stalls(|| tree.find_parents(unmarked.clone())).boxed();
            OptionFuture::from((!unmarked.as_slice().is_empty()).then(confirm)).await.transpose()
        };
        let has_parent_logs = async {
            Ok(marks::are_kept(&marked, &cut.marks, writer, &storage.logs.keys, &self.bundles).await)
        };
        let parents = async {
            // guard parents-after-the-write: `written.await?` -> `drop(written)`
            written.await?;
            try_join(has_parent_logs, has_unmarked)
                .await
                .map(|(has_parent_logs, _)| (has_parent_logs, Instant::now()))
        };
        let checks = try_join(parents, self.confirm_epoch(number, slot, &cut));
        // The slot waits for every piece, whatever becomes of its checks.
        let (written, checked) = join(write, checks).await;
        let (((has_parent_logs, parents_checked), ()), (Made { file, earliest, held }, (extent, took))) =
            (checked?, written?);
        let SlotHeader { ties, tally, .. } = file.index.slot.as_ref().expect("a piece has a header");
        // guard manifest-after-a-stall: if $ && false
        if took > TIME_FOR_A_TAKEOVER {
            // guard parents-after-a-slow-record: `parents_checked.elapsed() > TIME_FOR_A_TAKEOVER` -> `$ && false`
            let stale =
                if parents_checked.elapsed() > TIME_FOR_A_TAKEOVER { ties.clone() } else { Ties::default() };
            let check = || try_join(self.confirm_home(number), tree.find_parents(stale.clone()));
            writer.outlast_stalls(check).boxed().await?;
        }
        if !has_parent_logs {
            writer.outlast_stalls(|| tree.confirm_parents(ties)).boxed().await?;
        }
        OptionFuture::from(before.map(Commit::wait)).await.transpose()?;
        let nodes = tally.nodes();
        // guard closed-manifests-stop-commits: `|| self.partition.known().manifest.closed` -> ``
        if !self.epoch.add(&self.partition, file, slot, extent) || self.partition.known().manifest.closed {
            return Err(Error::unavailable("the tree was dropped, or has gone on without this piece"));
        }
        let blocks = held.iter().flat_map(|(blocks, _)| blocks.iter());
        blocks.for_each(|block| storage.cache_parents(tree.id, ParentBlock::in_slot(block.clone(), number)));
        storage.metrics.appended_nodes.inc_by(nodes);
        storage.metrics.tree_appended_nodes.get_or_create(&tree_label(&tree.name)).inc_by(nodes);
        drop(held);
        if number == self.epoch.tenure.logged.epoch.start + 1 && self.partition.known().manifest.floor == 0 {
            tree.note_written(self.partition.key.number);
        }
        if earliest > Instant::now() {
            sleep_until(earliest).await;
        }
        Ok(())
    }

    /// For a piece that builds on more than the log's earlier slots: on parents elsewhere, or on banks that are new.
    fn recheck(&self, file: &File, has_marks: bool, unmarked: &Ties) -> Option<Recheck> {
        let banks = self.nudger.tree.bank_count();
        let is_covered = self.state.lock().grown.is_some_and(|grown| grown.0 == banks && grown.2);
        if is_covered && !has_marks && unmarked.as_slice().is_empty() {
            return None;
        }
        let ties = file.index.slot.as_ref().filter(|_| has_marks).map(|header| header.ties.clone());
        let needs = Arc::new((self.nudger.tree.clone(), ties, unmarked.clone()));
        Some(Box::new(move |has_parent_logs| {
            let needs = needs.clone();
            Box::pin(async move {
                let (tree, ties, unmarked) = &*needs;
                // A tree that is dropped ends only its own epochs.
                if (!is_covered || !has_parent_logs) && !tree.is_still_live().await? {
                    return Ok(());
                }
                if let Some(ties) = ties.as_ref().filter(|_| !has_parent_logs) {
                    tree.confirm_parents(ties).await?;
                }
                let found = tree.find_parents(unmarked.clone()).await;
                found.or_else(|error| if error.code == Code::UnknownTree { Ok(()) } else { Err(error) })
            })
        }))
    }

    async fn make(&self, number: u64, mut piece: Gathered) -> Made {
        let storage = &self.partition.storage;
        let (mut items, mut rows, mut tally, mut ties, mut held) =
            (Vec::new(), Vec::new(), Tally::default(), Vec::new(), Vec::new());
        piece.begin(&storage.runtime);
        self.nudger.membership().wake_up().await;
        let (written_ms, spreading) = storage.runtime.clock.stamp();
        let earliest = Instant::now() + LEAST_COMMIT + spreading;
        for entry in join_all(piece.begun).await.into_iter().flatten() {
            items.extend(entry.items);
            rows.extend(entry.rows);
            tally.add(&entry.tally);
            ties.extend(entry.ties.iter());
            held.push((entry.blocks, entry.memory));
        }
        let (epoch, kind, ties) = (self.epoch.tenure.logged.epoch, SlotKind::Commit, Ties::from_iter(ties));
        let header = SlotHeader { number, kind, streams: 0, written_ms, tally, epoch, voucher: None, ties };
        let (nonce, page_rows) = (storage.runtime.random(), storage.settings.page_rows);
        let salt = self.nudger.tree.salt;
        let assemble = move || {
            let mut writer = FileWriter::default();
            items.sort_unstable_by_key(Item::first_id);
            super::index_rows::write(&mut writer, &items, rows, salt, page_rows);
            items.into_iter().for_each(|item| writer.push_item(item));
            writer.finish(Some(header), nonce)
        };
        // Mostly copying, which is far cheaper by the byte than the work that `compute` expects.
        Made { file: storage.runtime.compute(piece.bytes / 16, assemble).await, earliest, held }
    }

    /// For a piece in this `slot`.
    async fn confirm_epoch(&self, number: u64, slot: u64, &Cut { saved, silence, .. }: &Cut) -> Result<()> {
        let (partition, tree, logged) = (&self.partition, &self.nudger.tree, &self.epoch.tenure.logged);
        let banks = tree.bank_count();
        let (since, is_covered) = {
            let grown = &mut self.state.lock().grown;
            // This slot was cut after the epoch had opened, but perhaps before the banks were added.
            let first = if grown.take_if(|grown| grown.0 != banks).is_some() {
                self.epoch.tenure.writer.next()
            } else {
                slot
            };
            match *grown.get_or_insert((banks, first, false)) {
                (.., true) if silence < TIME_FOR_A_TAKEOVER => return Ok(()),
                (_, since, is_covered) => (since, is_covered),
            }
        };
        let (is_first, began) = (number == logged.epoch.start + 1, Instant::now());
        let check = || async {
            // After a stall the store may be a copy from before the epoch, in which a receipt would prove a loss.
            // guard epoch-before-a-late-receipt: if $ && false
            if is_first && began.elapsed() >= partition.storage.settings.store_deadline {
                self.confirm_home(number).await?;
                if partition.known().manifest.closed {
                    return Err(has_changed_hands());
                }
            }
            let receipt = OptionFuture::from(is_first.then(|| partition.write_receipt(logged)));
            let descriptor = OptionFuture::from((!is_covered).then(|| tree.clone().confirm()));
            // guard look-at-a-new-epoch: `self.confirm_home(number)` -> `std::future::ready(Ok(()))`
            try_join3(
                receipt.map(Option::transpose),
                self.confirm_home(number),
                descriptor.map(Option::transpose),
            )
            .await
        };
        self.epoch.tenure.writer.outlast_stalls(check).boxed().await?;
        if saved > since
            && let Some(grown) = self.state.lock().grown.as_mut().filter(|grown| grown.0 == banks)
        {
            grown.2 = true;
            self.epoch.note_covered();
        }
        Ok(())
    }

    /// Succeeds if the manifest, as of now, has the piece with this number in this epoch.
    async fn confirm_home(&self, number: u64) -> Result<()> {
        let (partition, trace) = (&self.partition, &Trace::default());
        partition.reload_manifest(trace).await?;
        let view = partition.known();
        let home = match view.manifest.log.home_of(number) {
            _ if number < view.manifest.floor => partition.epoch_before(&view, number + 1, trace).await?,
            Home::Log(logged) => Some(logged.epoch.id),
            Home::Folder { .. } | Home::Nowhere => None,
        };
        if home == Some(self.epoch.tenure.key.id) { Ok(()) } else { Err(has_changed_hands()) }
    }
}
