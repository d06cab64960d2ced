//! The requests of one slot: its two copies, and the reads after them.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{OptionFuture, try_join, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Confirmations, Filled, Marks, Recheck, Writer};
use crate::base::Trace;
use crate::format::checkpoint::Start;
use crate::format::slot::{Body, Directory, Replica};
use crate::log::KEYS;
use crate::log::commits::Read;
use crate::store::SLOW_KEY;

/// After this long without a slot, the store may have lost much else and no slot, so the witness is read too.
const SILENCE: Duration = Duration::from_millis(400);
/// The third key is offered the slot if the second copy takes this much longer than the first, and three times as long. Until
/// then a hedge for the same key gains more for its bytes.
pub(super) const SECOND_COPY_PATIENCE: Duration = Duration::from_millis(60);

/// A slot that is ready to be written.
struct Assembled {
    slot: u64,
    body: Body,
    /// When it began to be gathered.
    began: Instant,
    marks: Arc<Marks>,
    rechecks: Vec<Recheck>,
}

impl Writer {
    /// Completes the `directory` with its `pieces`, and writes the slot.
    pub(super) async fn write(
        self: Arc<Self>,
        directory: Directory,
        pieces: Vec<oneshot::Receiver<Filled>>,
        marks: Arc<Marks>,
        began: Instant,
        silence: Duration,
    ) -> Result<()> {
        let (keys, place) = (&self.keys, directory.place);
        let write = async {
            let pieces =
                try_join_all(pieces).await.map_err(|_| Error::unavailable("a piece was not made"))?;
            let (pieces, rechecks): (Vec<_>, Vec<_>) = pieces.into_iter().unzip();
            let (directory, body) = directory.assemble(pieces.clone());
            let start = |(&entry, (_, piece)): (_, &(_, Bytes))| Start::of(place.slot, entry, piece);
            let starts = directory.entries.iter().zip(&pieces).map(start).collect();
            self.state.lock().sent(place.slot).starts = starts;
            let rechecks = rechecks.into_iter().flatten().collect();
            self.end_stage(self.state.lock().sent(place.slot), "encode");
            Ok((
                directory,
                self.write_twice(Arc::new(Assembled { slot: place.slot, body, began, marks, rechecks }))
                    .await?,
            ))
        };
        // guard witness-after-a-silence: `silence > SILENCE` -> `$ && false`
        let witnessed = OptionFuture::from(
            (silence > SILENCE).then(|| self.persist(place.slot, || keys.confirm_witness(place))),
        );
        let ((directory, (second, is_prompt)), _) = try_join(write, witnessed.map(Option::transpose)).await?;
        keys.store.metrics().log_slots.inc();
        self.note_second_copy(directory, second, is_prompt);
        Ok(())
    }

    /// Notes the first copy, and returns the second and whether that was prompt.
    async fn write_twice(self: &Arc<Self>, assembled: Arc<Assembled>) -> Result<(Replica, bool)> {
        let (began, offer) = (Instant::now(), |key| self.clone().offer(assembled.clone(), key).boxed());
        let mut offers = FuturesUnordered::from_iter([offer(0), offer(1)]);
        let first = offers.select_next_some().await?;
        self.note_first_copy(assembled.slot, first);
        // A slot in the third key counts by itself, so that must not be its only copy.
        let (third, due) =
            (offer(KEYS as u8 - 1), Instant::now() + (2 * began.elapsed()).max(SECOND_COPY_PATIENCE));
        offers.push(sleep_until(due).then(|()| third).boxed());
        let second = offers.select_next_some().await?;
        if usize::from(second.key) == KEYS - 1 {
            // The write that it has overtaken goes on, since readers try that key first.
            self.keys.store.runtime().spawn(timeout(SLOW_KEY, offers.count()));
        }
        Ok((second, Instant::now() < due))
    }

    async fn offer(self: Arc<Self>, assembled: Arc<Assembled>, key: u8) -> Result<Replica> {
        let (store, path) = (&self.keys.store, self.id.at(assembled.slot).path(key.into()));
        let look = || self.clone().look_before_offer(assembled.clone());
        let offer = || store.offer(&path, Some(&assembled.body), look);
        let nonce = self.persist_since(assembled.began, offer, look).await?.nonce();
        Ok(Replica { key, nonce: nonce.ok_or_else(|| Error::unavailable("another node has fenced it"))? })
    }

    /// A long wait may have been a failover, and the slot would bring nodes into a copy that lacks their parents.
    #[boxed]
    async fn look_before_offer(self: Arc<Self>, assembled: Arc<Assembled>) -> Result<()> {
        let Assembled { slot, began, marks, rechecks, .. } = &*assembled;
        self.clone().look_before_repeat(*slot).await?;
        // guard parents-after-a-stall: if $ && false
        if began.elapsed() >= self.stalls.deadline {
            let marks = Vec::from_iter(marks.by_log.values().map(|mark| self.keys.has_mark(mark)));
            let has_marks = !try_join_all(marks).await?.contains(&false);
            try_join_all(Vec::from_iter(rechecks.iter().map(|recheck| recheck(has_marks)))).await?;
        }
        Ok(())
    }

    /// A failure may be a restore under way, and the slot or its record would prove a loss in the copy.
    #[boxed]
    pub(super) async fn look_before_repeat(self: Arc<Self>, slot: u64) -> Result<()> {
        let written = self.state.lock().commits.written_twice();
        let find = async |(slot, replicas): (u64, [Replica; 2])| self.find(slot, &replicas).await;
        let finds = Vec::from_iter(written.into_iter().map(find));
        try_join(try_join_all(finds), self.keys.confirm_witness(self.id.at(slot))).await.map(drop)
    }

    /// The last slot whose look has passed. A store that has gone back since lacks it.
    #[boxed]
    pub(super) async fn find_last(&self) -> Result<()> {
        let mark = self.mark();
        let Some(replicas) = mark.replicas.last() else { return Ok(()) };
        self.find(mark.end() - 1, replicas).await
    }

    /// For another node, whose children have parents here. Succeeds if the store has all that was acknowledged before the call.
    #[boxed]
    pub async fn confirm(self: &Arc<Self>) -> Result<()> {
        let look = |_| {
            let writer = self.clone();
            async move {
                let Confirmations { begun, passed, has_passed, .. } = &writer.confirmations;
                let number = begun.fetch_add(1, SeqCst) + 1;
                if !writer.keys.has_mark(&writer.mark()).await? {
                    return Err(Error::unavailable("the store lacks the last slots of a log").into());
                }
                passed.fetch_max(number, SeqCst);
                has_passed.notify_waiters();
                Ok(())
            }
        };
        let Confirmations { looks, begun, passed, has_passed } = &self.confirmations;
        let (earlier, trace) = (begun.load(SeqCst), &Trace::default());
        // A commit waits for the slowest of many logs, so any look that began after the call will do.
        let is_overtaken = async {
            loop {
                let news = has_passed.notified();
                if passed.load(SeqCst) > earlier {
                    break;
                }
                news.await;
            }
        };
        tokio::select! {
            biased;
            outcome = looks.fresh(self.keys.store.runtime(), trace, look) => outcome,
            () = is_overtaken => Ok(()),
        }
    }

    pub(super) async fn read(self: Arc<Self>, read: Read) -> Result<()> {
        // guard slot-before-a-commit: drop
        self.persist(read.slot, || self.find(read.slot, &read.replicas)).await?;
        self.state.lock().commits.note_found(read);
        Ok(())
    }

    /// If the store has lost both copies, the node stops.
    #[boxed]
    async fn find(&self, slot: u64, replicas: &[Replica]) -> Result<()> {
        let (keys, place) = (&self.keys, self.id.at(slot));
        keys.store.runtime().unless_stopped()?;
        let is_found =
            keys.store.ever_finds(|| keys.store.steadily(|| keys.has_any(place, replicas))).await?;
        // A look before a repeated request may come after that has ended, and this node's collector has moved on.
        if is_found || slot < self.mark().first {
            return Ok(());
        }
        Err(match self.is_collected(slot).await? || self.state.lock().has_ended {
            true => Error::unavailable("its slots have been collected"),
            false => keys.store.has_lost(&place.path(0)),
        })
    }

    /// For a slot that is gone. Another node fences the log first, and then deletes the slots in order.
    async fn is_collected(&self, slot: u64) -> Result<bool> {
        let has_fence = async |copy, first_slot| {
            let listed = self.keys.list(self.id, copy, 0, usize::MAX, &Trace::default()).await?;
            Result::<_>::Ok(
                listed
                    .iter()
                    .take_while(|key| key.is_fence || key.slot >= first_slot)
                    .any(|key| key.is_fence),
            )
        };
        // guard fences-without-a-third-key: `has_fence(0, slot).await?` -> `$ && false`
        Ok(has_fence(KEYS - 1, 0).await? || has_fence(0, slot).await? && has_fence(1, slot).await?)
    }

    /// Repeats a request for this `slot` for as long as the store stalls, or the log gets on without it.
    pub(super) async fn persist<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        slot: u64,
        request: impl Fn() -> F,
    ) -> Result<T> {
        self.persist_since(Instant::now(), request, || self.clone().look_before_repeat(slot)).await
    }

    /// The store may come back as an older copy. So once a deadline has passed `since` that time, a `look` comes before each
    /// attempt, to keep it out of the copy. Another follows, since the copy may have overtaken the attempt.
    async fn persist_since<T, F: Future<Output = Result<T>>, L: Future<Output = Result<()>>>(
        &self,
        since: Instant,
        request: impl Fn() -> F,
        look: impl Fn() -> L,
    ) -> Result<T> {
        let attempt = || async {
            let is_late = since.elapsed() >= self.stalls.deadline;
            OptionFuture::from(is_late.then(&look)).await.transpose()?;
            let answer = request().await?;
            OptionFuture::from(is_late.then(&look)).await.transpose()?;
            Ok(answer)
        };
        let answer = self.stalls.outlast(attempt, || self.moved()).await?;
        self.state.lock().moved = Instant::now();
        Ok(answer)
    }
}
