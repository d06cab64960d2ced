//! Reads a partition's unmerged pieces from the logs that its manifest names, and proves that there are no more.
//!
//! A missing slot is the log's end, or was collected, or is lost. So a view is **proven** by reading to the end and *then*
//! reading a manifest that still leads there. No slot is collected from its anchor on, and it names any later epoch.
//! Beside that read, a listing shows a slot that is lost, and a receipt a manifest that has gone back.
//!
//! A proof needs the end only as of its call, so it never chases a log that goes on:
//!
//! | it goes by | and needs |
//! |---|---|
//! | the owner's word | the pieces that the owner had sent when it was first asked |
//! | the next few places in the store | a listing that shows no more, or else a second reading |
//! | a listing | the slots that it has shown |

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{OptionFuture, join, try_join};
use rootline_macros::boxed;
use rootline_protocol::{Error, Result, Role};

use super::follower::OwnersWord;
use super::passes::Ending;
use super::{Partition, Slot, View, unless_closed};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::epoch::{Home, LoggedEpoch};
use crate::format::file::{Extent, Index, Prelude, SlotKind};
use crate::format::manifest::Manifest;
use crate::format::names::{FileName, Place};
use crate::log::{End, Reader, Search};

/// How far this node has followed one epoch through its log.
#[derive(Clone)]
pub(super) struct Cursor {
    epoch: u64,
    pub reader: Arc<Reader>,
    /// The view has every piece that lies in an earlier slot.
    pub slot: u64,
    /// Its writer has released it, and all its pieces lie before this slot.
    pub released: Option<u64>,
    /// Unless it is released, only the log can show where it ends, so its writer is asked no more.
    pub is_being_ended: bool,
    /// What this node has just made, for the next reading only.
    pub fence: Option<End>,
}

/// Where a reading has stopped.
#[derive(Clone)]
pub struct Reached {
    /// The first piece that it has not found, and where its manifest would have that.
    pub end: u64,
    pub home: Home,
    why: Stop,
}

#[derive(Clone)]
enum Stop {
    /// No piece can follow in this epoch.
    Over,
    /// In an old log.
    NoMoreYet,
    /// No later piece of this epoch counted when the reading began, and no collected slot can have feigned that.
    CaughtUp,
    LogEnds(End),
    /// In this slot, if in a log.
    Fault(Option<u64>, Fault),
}

impl Reached {
    pub fn is_over(&self) -> bool {
        matches!(self.why, Stop::Over | Stop::LogEnds(End { is_fenced: true, .. }))
    }

    /// Of its log, if it has stopped at one.
    fn slot(&self) -> u64 {
        match self.why {
            Stop::LogEnds(End { slot, .. }) | Stop::Fault(Some(slot), _) => slot,
            _ => u64::MAX,
        }
    }

    /// The place of the fence at which it has stopped.
    pub fn fence(&self) -> Option<Place> {
        let (Stop::LogEnds(End { slot, is_fenced: true, .. }), Home::Log(logged)) = (&self.why, self.home)
        else {
            return None;
        };
        Some(logged.log.at(*slot))
    }

    /// Whether a view under this later manifest has all that counted when the reading began, if it reaches the reading's end.
    fn is_proven_by(&self, manifest: &Manifest) -> bool {
        match (&self.why, self.home) {
            // guard epochs-of-proofs: `manifest.log.is_open(logged.epoch.id)` -> `$ || true`
            (Stop::CaughtUp, Home::Log(logged)) => manifest.log.is_open(logged.epoch.id),
            _ => self.holds_under(manifest),
        }
    }

    /// For a reading that must be made again. If the log or its merges have overtaken this one, they would the next too.
    fn next_search(&self, last: Search) -> Search {
        let was_open = matches!(self.why, Stop::LogEnds(End { is_fenced: false, .. }));
        // guard second-readings-list: `was_open` -> `$ && false`
        if was_open { Search::Listing } else { last }
    }

    /// Whether a reading by this later manifest would have stopped for the same reason.
    pub fn holds_under(&self, manifest: &Manifest) -> bool {
        let slot = self.slot();
        // guard floor-check-of-readers: `manifest.floor <= self.end` -> `true || $`
        manifest.floor <= self.end
            && match (self.home, manifest.log.home_of(self.end)) {
                (Home::Log(then), Home::Log(now)) => {
                    (then.epoch, then.end) == (now.epoch, now.end) && now.anchor <= slot
                }
                (then, now) => then == now,
            }
    }
}

impl Partition {
    /// A view that holds everything committed before the call.
    pub async fn prove(self: &Arc<Self>, trace: &Trace) -> Result<Arc<View>> {
        unless_closed(self.prove_even_if_closed(trace).await?)
    }

    pub async fn prove_even_if_closed(self: &Arc<Self>, trace: &Trace) -> Result<Arc<View>> {
        Ok(self.prove_end(trace).await?.0)
    }

    /// For a merge, which loses nothing by stopping where a piece is lost, or before those that its owner has not committed.
    pub async fn prove_for_merge(self: &Arc<Self>, trace: &Trace) -> Result<Arc<View>> {
        self.replace_stale_manifest(trace).await?;
        if let Some(word) = self.ask_owner(trace).await?.filter(|word| word.end < word.sent_end) {
            self.reload_manifest(trace).await?;
            if self.known().manifest.log.is_open(word.epoch) {
                return unless_closed(self.known());
            }
        }
        unless_closed(self.prove_up_to_a_hole(trace).await?)
    }

    /// The pieces that a running owner has committed.
    pub async fn acknowledged_by_owner(self: &Arc<Self>, trace: &Trace) -> Result<Range<u64>> {
        let Some(OwnersWord { epoch, end, .. }) = self.ask_owner(trace).await? else { return Ok(0..0) };
        Ok(self.known().manifest.log.find(epoch).map_or(0..0, |logged| logged.epoch.start..end))
    }

    /// Takes a loss for the end.
    #[boxed]
    pub async fn prove_up_to_a_hole(self: &Arc<Self>, trace: &Trace) -> Result<Arc<View>> {
        let mut search = Search::Near;
        loop {
            let reached = self.follow_log(search, trace).await?;
            search = reached.next_search(search);
            self.reload_manifest(trace).await?;
            if let Some(view) = self.view_that_reaches(&reached) {
                return Ok(view);
            }
        }
    }

    #[boxed]
    pub(super) async fn prove_end(self: &Arc<Self>, trace: &Trace) -> Result<(Arc<View>, Reached)> {
        let (mut suspected, mut search) = (None, Search::Near);
        loop {
            let reached = self.follow_log(search, trace).await?;
            search = reached.next_search(search);
            let stop = (reached.end, reached.home, reached.slot());
            let [one, other] = [trace.fork(), trace.fork()];
            let ((), loss) = try_join(self.reload_manifest(&one), self.find_loss(&reached, &other)).await?;
            let Some(view) = self.view_that_reaches(&reached) else { continue };
            // guard holes: `!view.is_closed()` -> `false`
            match loss.filter(|_| !view.is_closed()) {
                None => return Ok((view, reached)),
                // Only a reading and a manifest that come after the evidence can fail to explain it.
                // This node stops if it has seen more.
                Some(loss) if suspected == Some(stop) => {
                    if matches!(reached.home, Home::Folder { .. })
                        && self.was_denied(reached.end, trace).await?
                    {
                        continue;
                    }
                    if let (Home::Log(logged), Stop::Fault(Some(slot), Fault::Missing(_))) =
                        (reached.home, &reached.why)
                    {
                        self.storage.logs.reader(logged.log).stop_if_undone(*slot).await?;
                    }
                    self.tree_name.get().inspect(|name| self.storage.logs.note_loss(name));
                    return self.confirm_view(trace).await.and(Err(loss));
                }
                Some(_) => suspected = Some(stop),
            }
        }
    }

    /// Reads pieces until there is none. That alone proves nothing.
    #[boxed]
    async fn follow_log(self: &Arc<Self>, search: Search, trace: &Trace) -> Result<Reached> {
        self.replace_stale_manifest(trace).await?;
        let read = |trace: Trace| {
            let partition = self.clone();
            async move {
                // guard last-slot-of-readers: `partition.check_last_slot(&trace.fork())` -> `std::future::ready(Ok(()))`
                let (reached, ()) = try_join(
                    partition.read_to_end(search, &trace.fork()),
                    partition.check_last_slot(&trace.fork()),
                )
                .await?;
                Ok(reached)
            }
        };
        let reads = if search == Search::Near { &self.log_reads } else { &self.listed_log_reads };
        reads.fresh(&self.storage.runtime, trace, read).await
    }

    /// Applies `change` to the cursor in this epoch, and returns the result.
    pub(super) fn cursor(&self, logged: &LoggedEpoch, change: impl FnOnce(&mut Cursor)) -> Cursor {
        let mut cursor = self.cursor.lock();
        if cursor.as_ref().is_none_or(|cursor| cursor.epoch != logged.epoch.id) {
            let reader = self.storage.logs.reader(logged.log);
            *cursor = Some(Cursor {
                epoch: logged.epoch.id,
                reader,
                slot: 0,
                released: None,
                is_being_ended: false,
                fence: None,
            });
        }
        let cursor = cursor.as_mut().expect("one was just ensured");
        change(cursor);
        cursor.reader.note_counted(cursor.slot.max(logged.anchor + 1));
        cursor.clone()
    }

    fn view_that_reaches(&self, reached: &Reached) -> Option<Arc<View>> {
        let reaches = |view: &Arc<View>| reached.end <= view.end() && reached.is_proven_by(&view.manifest);
        Some(self.known()).filter(|view| view.manifest.closed || reaches(view))
    }

    #[boxed]
    async fn find_loss(&self, Reached { end, home, why }: &Reached, trace: &Trace) -> Result<Option<Error>> {
        if let Stop::Fault(_, fault) = why {
            return Ok(Some(self.lost(fault)));
        } else if let Home::Folder { .. } = home {
            let mut view = View::clone(&self.known());
            view.tail.retain(|slot| slot.header.number < *end);
            return self.loss_in_old_log(&view, trace).await;
        }
        let hole = async {
            let (Stop::LogEnds(end), Home::Log(logged)) = (why, home) else { return Ok(None) };
            let missing = || self.lost(Fault::Missing(logged.log.at(end.slot).path(0).into()));
            // guard listing-for-holes: `.then(missing)` -> `$.filter(|_| false)`
            Ok(end.is_passed(&trace.fork()).await?.then(missing))
        };
        let receipt = async {
            let found = self.read_slot(*end, &trace.fork()).await?;
            // Any other is of a history that was lost, or was never acknowledged.
            let view = self.known();
            let last = view.epoch_before(*end).filter(|&id| Some(id) != view.manifest.log.rebuilt_in);
            let found = found.filter(|found| Some(found.slot.header.follows()) == last);
            // guard receipts: `== SlotKind::Receipt` -> `$ && false`
            Ok(found
                .filter(|found| found.slot.header.kind == SlotKind::Receipt)
                .map(|_| self.lacks_epoch(*end)))
        };
        try_join(hole, receipt).await.map(|(hole, receipt)| hole.or(receipt))
    }

    async fn read_to_end(self: &Arc<Self>, search: Search, trace: &Trace) -> Result<Reached> {
        loop {
            let view = self.known();
            let home = if view.is_closed() { Home::Nowhere } else { view.manifest.log.home_of(view.end()) };
            let (end, why, decided) = match home {
                Home::Nowhere => (view.end(), Stop::Over, None),
                Home::Folder { end: decided } => match self
                    .read_folder(view.end(), decided.unwrap_or(u64::MAX), trace)
                    .await
                {
                    (end, Err(fault)) => (end, Stop::Fault(None, fault), decided),
                    (end, Ok(())) if decided.is_none() => (end, Stop::NoMoreYet, None),
                    (end, Ok(())) => {
                        (end, Stop::Fault(None, Fault::Missing(self.key.slot(end).path().into())), decided)
                    }
                },
                Home::Log(logged) => {
                    let (end, why) = self.read_epoch(&logged, search, trace).await?;
                    (end, why, logged.end.map(|end| end.piece))
                }
            };
            match why {
                Stop::Fault(_, Fault::Other(error)) => return Err(error),
                _ if decided.is_some_and(|decided| decided <= end) => {}
                why => return Ok(Reached { end, home, why }),
            }
        }
    }

    #[boxed]
    async fn read_epoch(
        self: &Arc<Self>,
        logged: &LoggedEpoch,
        search: Search,
        trace: &Trace,
    ) -> Result<(u64, Stop)> {
        let is_about_it = |word: &OwnersWord| logged.end.is_none() && word.epoch == logged.epoch.id;
        let mut near_end = None;
        if let Some(first) = self.ask_owner(trace).await?.filter(is_about_it) {
            // The store is quicker than a commit to show that a lone piece has not landed.
            if search == Search::Near && first.sent_end == first.end + 1 {
                near_end = self.cursor(logged, |_| {}).reader.glance_at_end(trace).await?;
            }
            if near_end.is_none()
                && let Some(word) = self.await_owner(first, trace).await?
            {
                return Ok((word.end, Stop::CaughtUp));
            }
        } else if let Some(end) = logged.end.filter(|end| end.piece <= self.known().end()) {
            return Ok((end.piece, Stop::Over));
        }
        let (mut fence, is_released) = (None, self.released.notified());
        let Cursor { reader, released, .. } = self.cursor(logged, |cursor| fence = cursor.fence.take());
        let (next, damaged) = (self.known().end(), Fault::Damaged(self.key.manifest().into()));
        if next <= logged.epoch.start {
            return Ok((next, Stop::Fault(None, damaged)));
        }
        let (until, why) = match (logged.end, released, fence.or(near_end)) {
            (Some(end), ..) => (end.slot, Stop::Fault(None, damaged)),
            (None, Some(released), _) => (released, Stop::Over),
            (None, None, Some(end)) => (end.slot, Stop::LogEnds(end)),
            (None, None, None) => {
                // A lookup ends as soon as its piece is there, and a killed writer often leaves half a slot behind it.
                let read_ahead = |until| async move { self.read_pieces(logged, until, &trace.fork()).await };
                tokio::select! {
                    biased;
                    end = reader.find_end_beside(search, trace, read_ahead) => end.map(|end| (end.slot, Stop::LogEnds(end)))?,
                    // The takeover's own reading waits for this one, and the end of a log that goes on is slow to find.
                    // guard releases-end-the-search: `is_released` -> `is_released, if false`
                    () = is_released => return self.read_epoch(logged, search, trace).await,
                }
            }
        };
        // A merge may well pass this end while its pieces are read, so the manifest is asked at once whether it is one.
        let is_listed =
            search == Search::Listing && matches!(why, Stop::LogEnds(End { is_fenced: false, .. }));
        let is_uncollected = async {
            self.reload_manifest(&trace.fork()).await?;
            let manifest = self.known().manifest.clone();
            // guard anchors-of-listed-ends: `now.anchor <= until` -> `$ || true`
            Result::<_>::Ok(manifest.log.find(logged.epoch.id).is_some_and(|now| now.anchor <= until))
        };
        let is_uncollected = OptionFuture::from(is_listed.then_some(is_uncollected));
        let (read, is_uncollected) =
            join(self.read_past_gaps(logged, until, &trace.fork()), is_uncollected).await;
        let why = if is_uncollected.transpose()? == Some(true) { Stop::CaughtUp } else { why };
        read.map(|(next, fault)| (next, fault.map_or(why, |(slot, fault)| Stop::Fault(Some(slot), fault))))
    }

    /// Reads the slots before `until`, and goes on behind a lost one that has held nothing of this epoch.
    async fn read_past_gaps(
        self: &Arc<Self>,
        logged: &LoggedEpoch,
        until: u64,
        trace: &Trace,
    ) -> Result<Ending> {
        loop {
            let (next, fault) = self.read_pieces(logged, until, trace).await;
            if let Some((lost, Fault::Missing(_) | Fault::Damaged(_))) = fault {
                let keys = &self.storage.logs.keys;
                let possible = keys.next_possible_piece(logged.log.at(lost), logged.epoch.id, trace).await?;
                if possible > lost {
                    self.cursor(logged, |cursor| cursor.slot = cursor.slot.max(possible));
                    continue;
                }
            }
            return Ok((next, fault));
        }
    }

    /// Stops the epoch's writer. The pieces that count already are read meanwhile, to save the next reading its rounds.
    pub(super) async fn fence(self: &Arc<Self>, open: &LoggedEpoch) -> Result<End> {
        let read_ahead = |until| async move {
            let view = self.known();
            if view.manifest.log.home_of(view.end()) == Home::Log(*open) {
                let trace = &Trace::default();
                let _or_by_the_next_reading =
                    join(self.check_last_slot(trace), self.read_pieces(open, until, trace)).await;
            }
        };
        self.cursor(open, |_| {}).reader.fence_beside(read_ahead).await
    }

    /// From the `start` of a piece that has this `extent` in its slot.
    pub fn decode_piece(&self, start: &[u8], place: Place, extent: Extent) -> Option<Slot> {
        let index = Index::decode(start)?;
        let file = FileName::Piece(index.slot.as_ref()?.number, place);
        let stored = start.get(..Prelude::decode(start)?.index_end as usize)?;
        let stored_index = (self.storage.role == Role::Ingest).then(|| Bytes::copy_from_slice(stored));
        Some(Slot { stored_index, ..Slot::new(index, start, file, extent)? })
    }
}
