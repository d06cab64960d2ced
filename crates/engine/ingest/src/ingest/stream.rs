//! What an owner knows of one stream. Its batches take turns, in the order of their ids.

use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use rootline_protocol::{Code, Error, NodeId, Result};
use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard, Notify};
use tokio::time::{Instant, timeout_at};

use super::ancestries::block_of;
use super::numbering::Numbering;
use super::pieces::Commit;
use super::room::REORDERING;
use crate::base::Trace;
use crate::base::id;
use crate::base::limits::PROMPT;
use crate::skiptree::PackedBlock;

#[derive(Default)]
pub struct Stream {
    /// Its opening may be only queued. Every reply that rests on it waits for a later commit.
    pub first_id: OnceLock<NodeId>,
    /// Held by the batch whose turn it is. `None` until it is read.
    progress: Mutex<Option<Progress>>,
    advanced: Notify,
    committed: AtomicU64,
}

/// How far a stream has come, counting what is queued.
pub struct Progress {
    pub next_id: NodeId,
    pub sealed: bool,
    /// `None` once a failover, a restore or a recovery has ended the stream.
    series: Option<u64>,
    /// What may not be committed yet, and so is in no cache. The log holds the blocks until then.
    pending: Vec<(Commit, Weak<[PackedBlock]>)>,
}

pub type Turn<'a> = MappedMutexGuard<'a, Progress>;

pub enum Waited<'a> {
    Turn(Turn<'a>),
    /// The batches from `next_id` on did not come.
    Gap {
        next_id: NodeId,
    },
    Unopened,
}

pub fn epoch_has_ended() -> Error {
    Error::unavailable("the parent's owner has let go of its partition")
}

impl Progress {
    async fn read(numbering: &Numbering, id: NodeId) -> Result<Option<Progress>> {
        let (partition, last_id, trace) = (&numbering.partition, id::stream_end(id), Trace::default());
        let read = || async { partition.entry_up_to(&*partition.view(&trace).await?, last_id, &trace).await };
        let found = match partition.despite_compaction(&trace, read).await? {
            Some(last) => Some((last.entry.ids().end, last.entry.is_seal())),
            None => numbering.first_id(id).await?.map(|first_id| (first_id, false)),
        };
        let Some((next_id, sealed)) = found else { return Ok(None) };
        Ok(Some(Progress { next_id, sealed, series: numbering.series_of(id).await?, pending: Vec::new() }))
    }

    /// Whether it takes more nodes.
    fn is_open(&self) -> bool {
        !self.sealed && self.series.is_some()
    }

    /// For a batch whose nodes from `id` on are not saved.
    pub fn refuse_unless_open(&self, id: NodeId) -> Result<()> {
        let why = match self.series {
            None => {
                "a failover, `rootline restore` or `rootline recover` has ended its stream, since the tree may have lost \
                 appends. Open a new stream, and if this one has a name, use another"
            }
            Some(_) if self.sealed => "its stream is sealed",
            Some(_) => return Ok(()),
        };
        Err(Code::Conflict.error(format!("node {id} is not saved, and {why}")))
    }

    /// For a node that is queued or saved. `None` if it is known to be saved.
    fn commit_of(&self, id: NodeId) -> Option<Commit> {
        let holds = |blocks: Arc<[PackedBlock]>| block_of(&blocks, id).is_some();
        self.pending
            .iter()
            .find(|(_, blocks)| blocks.upgrade().is_some_and(holds))
            .map(|(commit, _)| commit.clone())
    }

    /// In order.
    pub fn pending_blocks(&mut self) -> Vec<PackedBlock> {
        self.pending.retain(|(commit, _)| !commit.is_done());
        self.pending.iter().filter_map(|(_, blocks)| blocks.upgrade()).collect::<Vec<_>>().concat()
    }
}

impl Stream {
    pub fn opened(first_id: NodeId, series: u64) -> Self {
        let progress =
            Progress { next_id: first_id, sealed: false, series: Some(series), pending: Vec::new() };
        Stream { first_id: first_id.into(), progress: Some(progress).into(), ..Stream::default() }
    }

    /// Its ids below this are committed. More may be.
    pub fn committed(&self) -> NodeId {
        self.committed.load(SeqCst)
    }

    pub async fn pending_blocks(&self) -> Vec<PackedBlock> {
        self.progress.lock().await.as_mut().map(Progress::pending_blocks).unwrap_or_default()
    }

    /// Whether the partition's files say all that is known here.
    pub fn is_settled(&self) -> bool {
        let committed = |progress: &Progress| progress.pending.iter().all(|(commit, _)| commit.is_done());
        self.progress.try_lock().is_ok_and(|progress| progress.iter().all(committed))
    }

    /// `id` is any of the stream's ids. `None` if the partition's files do not show it opened.
    pub async fn turn(&self, numbering: &Numbering, id: NodeId) -> Result<Option<Turn<'_>>> {
        let mut progress = self.progress.lock().await;
        if progress.is_none() {
            *progress = Box::pin(Progress::read(numbering, id)).await?;
        }
        if let Some(progress) = &mut *progress {
            // guard earlier-series-are-ended: drop
            progress.series.take_if(|series| *series != numbering.series());
        }
        Ok(MutexGuard::try_map(progress, Option::as_mut).ok())
    }

    /// Waits briefly for the batches before `first_id`, and meanwhile holds what `while_early` gives, which is
    /// asked again and again with the time so far.
    pub async fn turn_of<P>(
        &self,
        numbering: &Numbering,
        first_id: NodeId,
        mut while_early: impl FnMut(Duration) -> Result<P>,
    ) -> Result<Waited<'_>> {
        let began = Instant::now();
        let deadline = began + numbering.partition.storage.settings.gap_wait;
        loop {
            let Some(turn) = self.turn(numbering, first_id).await? else { return Ok(Waited::Unopened) };
            let next_id = turn.next_id;
            if first_id <= next_id || !turn.is_open() {
                return Ok(Waited::Turn(turn));
            }
            let advanced = pin!(self.advanced.notified());
            drop(turn);
            let _place = while_early(began.elapsed())?;
            let again = deadline.min(Instant::now() + REORDERING);
            if timeout_at(again, advanced).await.is_err() && again == deadline {
                return Ok(Waited::Gap { next_id });
            }
        }
    }

    /// Waits until the stream has `id`, and returns its commit unless that is known to be done.
    pub async fn until_queued(
        &self,
        numbering: &Numbering,
        id: NodeId,
        deadline: Instant,
        is_epoch_open: impl Fn() -> bool,
    ) -> Result<Option<Commit>> {
        let refusal =
            |code: Code, why| Error { parent: Some(id), ..code.error(format!("parent {id} {why}")) };
        loop {
            let turn = self.turn(numbering, id).await?.filter(|turn| id < turn.next_id || turn.is_open());
            let turn = turn.ok_or_else(|| {
                refusal(Code::UnknownParent, "is not in the tree, and its stream is not open")
            })?;
            if id < turn.next_id {
                return Ok(turn.commit_of(id));
            }
            let advanced = pin!(self.advanced.notified());
            drop(turn);
            let again = deadline.min(Instant::now() + PROMPT);
            if timeout_at(again, advanced).await.is_ok() {
                continue;
            } else if !is_epoch_open() {
                return Err(epoch_has_ended());
            } else if again == deadline {
                return Err(refusal(Code::ParentPending, "is not saved yet"));
            }
        }
    }

    /// Ends a turn that has queued `blocks`, or a seal, and waits for their `commit`.
    pub async fn finish(
        &self,
        mut turn: Turn<'_>,
        commit: Commit,
        blocks: Arc<[PackedBlock]>,
    ) -> Result<NodeId> {
        let next_id = blocks.last().map_or(turn.next_id, |block| block.ids().end);
        turn.next_id = next_id;
        turn.pending.push((commit.clone(), Arc::downgrade(&blocks)));
        drop(blocks);
        drop(turn);
        self.advanced.notify_waiters();
        commit.wait().await?;
        self.committed.fetch_max(next_id, SeqCst);
        Ok(next_id)
    }
}
