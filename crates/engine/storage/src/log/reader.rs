//! Finds where a log ends, and ends it. One reader serves all of a node's partitions in that log.
//!
//! | first two keys | the place |
//! |---|---|
//! | the slot twice, or once and a later slot vouches for it | counts |
//! | anything, and the third key has the slot | counts |
//! | the slot and nothing | counts. A reader waits briefly for the other copy, and a node then writes that if the store has room |
//! | the slot and a fence | is decided by the third key, which is offered the slot |
//! | a fence, and no slot | is decided by the third key. Whoever ends the log offers that a fence once it has seen two |
//! | a damaged copy, and no other | is the end if nothing of it was acknowledged. Whoever ends the log fences the other two keys |
//! | nothing | is the end, unless a later slot, a fence or the record of acknowledgements vouches for it |
//!
//! A whole record overrules slots and fences. If it ends at a gap, what lies behind that has landed late in an older copy of the
//! store. Its writer acknowledges none of it, since its look misses the slots of the gap. Of several stores one may go back alone,
//! so there no record counts as whole.
//!
//! One lost object cannot undo a slot that was saved, nor bring one to life behind a fence.
//!
//! A place that was collected looks like the end, and a stalled node may fence it. Only a manifest that is read afterwards
//! tells: no slot is collected from its anchor on.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use futures::future::{BoxFuture, Either, OptionFuture, Shared, select, try_join, try_join_all, try_join3};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::keys::{KEYS, Keys};
use super::listing::Listed;
use crate::base::fault::is_garbled;
use crate::base::fault::{Fault, Outcome};
use crate::base::{Refresher, Trace};
use crate::format::acks::section_of;
use crate::format::file::Extent;
use crate::format::names::{LogId, Place};
use crate::format::slot::{Body, Directory, Prelude, is_sound};
use crate::store::{Cache, Fetched, PAGE_OBJECTS, is_full};

/// So many places are probed at first. Mostly the writer has just said where its log ends.
const FIRST_PROBES: u64 = 2;
/// Enough for the directory of some 40 pieces.
const LEAST_READ: u32 = 2 << 10;
/// A second copy that takes longer is written by the reader. Most come within a few reads.
const COPY_PATIENCE: Duration = Duration::from_millis(400);
const COPY_PAUSE: Duration = Duration::from_millis(10);
/// A writer with several slots in flight wins every race for the next place. It is halted once it has won so many in a row.
const RACES_BEFORE_A_HALT: u64 = 3;
/// A fence is given up after this long and so many attempts. Time alone may only show that the store is slow.
const FENCE_PATIENCE: Duration = Duration::from_secs(10);
const FENCE_ATTEMPTS: u32 = 16;
/// So many places are listed or read at once near a log's end. A writer seldom has more in flight.
const NEAR_SLOTS: u64 = 12;

pub struct Reader {
    pub log: LogId,
    keys: Keys,
    directories: Arc<Cache<Place>>,
    /// All slots before this one count.
    counted: AtomicU64,
    /// Its writer has said that it had saved all before this one.
    told: AtomicU64,
    read_bytes: AtomicU32,
    ends: Refresher<End>,
    listed_ends: Refresher<End>,
    glances: Refresher<Option<End>>,
    fences: Refresher<End>,
    /// Told when a listing or a half-written slot has shown how far the log has come.
    is_at_end: Notify,
}

/// A place whose slot did not count when the search began.
#[derive(Clone)]
pub struct End {
    pub slot: u64,
    /// Then it never will, unless it [is passed](End::is_passed).
    pub is_fenced: bool,
    /// For a fence that has just taken the first two keys: the offer to the third, which says whether that has the slot.
    third_key: Shared<BoxFuture<'static, Result<bool>>>,
    /// `None` if the search itself has listed the log and read its record. A later listing would only show what has come since.
    is_hole: Option<Shared<BoxFuture<'static, Result<bool>>>>,
}

/// How a log's end is sought.
#[derive(Clone, Copy, PartialEq)]
pub enum Search {
    /// Reads the next few places first, which is the quickest unless the log is busy.
    Near,
    /// Its end needs no check for a hole, which a busy log would always fail.
    Listing,
}

#[derive(Clone)]
enum Key {
    Absent,
    Fence,
    Damaged,
    Slot(Arc<Directory>),
}

enum Verdict {
    Counts,
    Open,
    Fenced,
}

impl End {
    /// Whether the log goes on after all, so that this place's slot is lost or collected, or has come since.
    /// No later search stops short of what has shown that.
    pub async fn is_passed(&self, trace: &Trace) -> Result<bool> {
        let Some(is_hole) = self.is_hole.clone() else { return Ok(false) };
        trace.count_read();
        let (has_come, is_hole) = try_join(self.third_key.clone(), is_hole).await?;
        trace.add_rounds(1);
        Ok(has_come || is_hole)
    }
}

impl Reader {
    pub(super) fn new(log: LogId, keys: Keys, directories: Arc<Cache<Place>>) -> Self {
        let (counted, read_bytes) = (0.into(), LEAST_READ.into());
        Reader {
            log,
            keys,
            directories,
            counted,
            told: 0.into(),
            read_bytes,
            ends: Refresher::default(),
            listed_ends: Refresher::default(),
            glances: Refresher::default(),
            fences: Refresher::default(),
            is_at_end: Notify::new(),
        }
    }

    /// For slots that a manifest, a record or their writer shows to have been saved.
    pub fn note_counted(&self, end: u64) {
        self.counted.fetch_max(end, SeqCst);
    }

    /// For slots that their writer says it has saved.
    pub fn note_told(&self, end: u64) {
        self.told.fetch_max(end, SeqCst);
    }

    /// For a slot that is missing. If only its writer's word vouches for it, the store has gone back, and this node stops.
    #[boxed]
    pub async fn stop_if_undone(self: &Arc<Self>, slot: u64) -> Result<()> {
        // guard slots-that-were-only-told-of: if false && $
        if slot < self.told.load(SeqCst) && !self.was_saved(slot).await? {
            return Err(self.keys.store.has_lost(&self.log.at(slot).path(0)));
        }
        Ok(())
    }

    /// For slots that only a later slot or a fence vouches for.
    #[boxed]
    pub async fn note_vouched(&self, end: u64, trace: &Trace) -> Result<()> {
        let counted = self.counted.load(SeqCst);
        if end > counted {
            let recorded = self.keys.recorded_from(self.log.at(counted), trace).await?;
            // guard records-overrule-late-slots: `recorded.is_whole` -> `$ && false`
            self.note_counted(if recorded.is_whole { recorded.end } else { recorded.end.max(end) });
        }
        Ok(())
    }

    /// Of a slot that counts.
    #[boxed]
    pub async fn directory(self: &Arc<Self>, slot: u64, trace: &Trace) -> Outcome<Arc<Directory>> {
        let (reader, place) = (self.clone(), self.log.at(slot));
        let load = |trace| async move {
            let (mut fault, mut absent, mut unknown) =
                (Fault::Missing(place.path(0).into()), Vec::new(), Ok(()));
            for copy in 0..KEYS {
                match reader.read(slot, copy, &trace).await {
                    Ok(Key::Slot(directory)) => return Ok(Arc::unwrap_or_clone(directory)),
                    Ok(Key::Damaged) => fault = Fault::Damaged(place.path(copy).into()),
                    Ok(Key::Absent) => absent.push(copy),
                    Ok(Key::Fence) => {}
                    Err(error) if is_garbled(&error) => unknown = Err(error),
                    Err(outage) => return Err(outage.into()),
                }
            }
            unknown?;
            // guard denied-slots-are-not-lost: drop
            reader.keys.confirm_absent(place, absent).await?;
            Err(fault)
        };
        self.directories.get_or_load(place, trace, load).await
    }

    /// As of the call or later.
    pub async fn find_end(self: &Arc<Self>, trace: &Trace) -> Result<End> {
        self.seek_end(Search::Near, trace).await
    }

    /// The same, if the next few places show it.
    #[boxed]
    pub async fn glance_at_end(self: &Arc<Self>, trace: &Trace) -> Result<Option<End>> {
        let reader = self.clone();
        let glance = |trace| async move { reader.probe(FIRST_PROBES, COPY_PATIENCE, &trace).await };
        self.glances.fresh(self.keys.store.runtime(), trace, glance).await
    }

    #[boxed]
    async fn seek_end(self: &Arc<Self>, search: Search, trace: &Trace) -> Result<End> {
        let (searches, probes) = match search {
            Search::Near => (&self.ends, &[FIRST_PROBES, 2 * FIRST_PROBES][..]),
            Search::Listing => (&self.listed_ends, &[][..]),
        };
        let seek = |trace| {
            let reader = self.clone();
            async move {
                for &probes in probes {
                    if let Some(end) = reader.probe(probes, COPY_PATIENCE, &trace).await? {
                        return Ok(end);
                    }
                }
                let end = reader.find_distant_end(COPY_PATIENCE, &trace).await?;
                Ok(End { is_hole: end.is_hole.filter(|_| end.is_fenced), ..end })
            }
        };
        searches.fresh(self.keys.store.runtime(), trace, seek).await
    }

    /// The same. If its last slots take a while to judge, `meanwhile` is given a place before which all slots count.
    pub async fn find_end_beside<F: Future>(
        self: &Arc<Self>,
        search: Search,
        trace: &Trace,
        meanwhile: impl FnOnce(u64) -> F,
    ) -> Result<End> {
        let is_at_end = self.is_at_end.notified().boxed();
        match select(self.seek_end(search, trace), is_at_end).await {
            Either::Left((end, _)) => end,
            Either::Right(((), end)) => {
                Ok(try_join(end, meanwhile(self.counted.load(SeqCst)).map(Ok)).await?.0)
            }
        }
    }

    /// Makes sure that the log gains no more slots.
    #[boxed]
    pub async fn fence(self: &Arc<Self>) -> Result<()> {
        while self.begin_fence().await?.third_key.await? {}
        Ok(())
    }

    #[boxed]
    async fn begin_fence(self: &Arc<Self>) -> Result<End> {
        let fence = |trace| {
            let (reader, began, mut attempts) = (self.clone(), Instant::now(), 0);
            async move {
                loop {
                    // The writer may be dead, so nobody waits for its second copies.
                    let end = reader.find_distant_end(Duration::ZERO, &trace).await?;
                    if end.is_fenced {
                        return Ok(end);
                    } else if began.elapsed() > FENCE_PATIENCE && attempts >= FENCE_ATTEMPTS {
                        return Err(Error::unavailable("another node keeps writing to its log").into());
                    } else if let Some(slot) = reader.offer_fences(end.slot).await? {
                        let third_key =
                            reader.clone().offer_fence(slot, KEYS - 1).map_ok(|held| held != Prelude::Fence);
                        return Ok(End {
                            third_key: third_key.boxed().shared(),
                            ..reader.end_at(slot, true)
                        });
                    }
                    attempts += 1;
                }
            }
        };
        self.fences.any(self.keys.store.runtime(), &Trace::default(), fence).await
    }

    /// The same, but only [`End::is_passed`] completes the fence. `meanwhile` is given a place before which all slots count.
    pub async fn fence_beside<F: Future>(self: &Arc<Self>, meanwhile: impl FnOnce(u64) -> F) -> Result<End> {
        let fence = self.begin_fence().shared();
        let is_at_end = select(self.is_at_end.notified().boxed(), fence.clone());
        let meanwhile = async {
            is_at_end.await;
            meanwhile(self.counted.load(SeqCst)).await
        };
        Ok(try_join(fence, meanwhile.map(Ok)).await?.0)
    }

    /// Whether anything shows that the slot has had two copies.
    pub async fn was_saved(self: &Arc<Self>, slot: u64) -> Result<bool> {
        self.clone().is_hole(slot, false).await
    }

    /// Whether the store has a fence that the writer cannot pass.
    pub async fn has_fence(self: &Arc<Self>, slot: u64) -> Result<bool> {
        let keys = try_join_all([0, 1].map(|copy| self.read_aside(slot, copy, &Trace::default()))).await?;
        Ok(keys.iter().any(|key| matches!(key, Key::Fence)))
    }

    /// From a place on that does not count yet, for as long as the writer gets there first. Returns the
    /// one whose first two keys it has won.
    async fn offer_fences(self: &Arc<Self>, from: u64) -> Result<Option<u64>> {
        for slot in from..from + NEAR_SLOTS {
            match try_join(self.clone().offer_fence(slot, 0), self.clone().offer_fence(slot, 1)).await? {
                (Prelude::Fence, Prelude::Fence) => return Ok(Some(slot)),
                (Prelude::Slot { .. }, Prelude::Slot { .. }) => {}
                _ => break,
            }
            // guard busy-writers-are-halted: if $ && false
            if slot + 1 == from + RACES_BEFORE_A_HALT {
                self.keys.halt_writer(self.log.at(slot)).await?;
            }
        }
        Ok(None)
    }

    async fn offer_fence(self: Arc<Self>, slot: u64, copy: usize) -> Result<Prelude> {
        self.keys.store.offer(&self.log.at(slot).path(copy), None, || ready(Ok(()))).await
    }

    /// Only a fence, which has no `patience`, needs the newest place. Any other search ends where its first whole listing did.
    async fn find_distant_end(self: &Arc<Self>, patience: Duration, trace: &Trace) -> Outcome<End> {
        let mut unlisted = u64::MAX;
        loop {
            let from = self.counted.load(SeqCst);
            let list = async |copy| self.keys.list(self.log, copy, from, PAGE_OBJECTS, &trace.fork()).await;
            let (listed, acks, witnessed) = try_join3(
                try_join_all((0..KEYS).map(list)),
                self.keys.acks_at(self.log.at(from), &trace.fork()),
                self.keys.witness.end_of(self.log, &trace.fork()),
            )
            .await?;
            let slots = listed.iter().flatten().filter(|listed| !listed.is_fence).map(|listed| listed.slot);
            let copies = slots.sorted_unstable().dedup_with_count().collect_vec();
            let slots = copies.iter().map(|&(_, slot)| slot).collect_vec();
            let last = slots.last();
            self.note_counted(witnessed.max(acks.map_or(0, |acks| acks.end)));
            let count_whole_slots = || {
                for &(_, slot) in copies.iter().filter(|&&(copies, _)| copies > 1) {
                    let _if_it_is_next = self.counted.compare_exchange(slot, slot + 1, SeqCst, SeqCst);
                }
                self.counted.load(SeqCst)
            };
            count_whole_slots();
            self.note_vouched(first_fence(&listed), trace).await?;
            if last >= Some(&(count_whole_slots() + NEAR_SLOTS - 2 * FIRST_PROBES)) {
                self.note_vouched(self.vouched_by(&slots, trace).await?, trace).await?;
            }
            let listed_end = count_whole_slots();
            self.is_at_end.notify_waiters();
            // guard record-of-the-last-section: if $ && false
            if section_of(listed_end) > from {
                self.note_counted(self.keys.recorded_from(self.log.at(listed_end), trace).await?.end);
            }
            // The usual end of a dead writer's log needs no probes: two copies of each slot, and then nothing or three fences.
            let end = count_whole_slots();
            let rest = listed.iter().flatten().filter(|key| key.slot >= end).collect_vec();
            let is_fenced = rest.len() == KEYS && rest.iter().all(|key| key.is_fence && key.slot == end);
            let is_whole = listed.iter().all(|page| page.len() < PAGE_OBJECTS);
            if (rest.is_empty() || is_fenced) && is_whole {
                return Ok(self.end_at(end, is_fenced));
            }
            // guard searches-do-not-chase: if $ && false
            if is_whole && !patience.is_zero() {
                unlisted = rest.iter().map(|key| key.slot + 1).fold(end, u64::max).min(unlisted);
            }
            let is_near = is_whole || self.counted.load(SeqCst) == from;
            let places = unlisted.saturating_sub(self.counted.load(SeqCst)).min(NEAR_SLOTS);
            if is_near && let Some(end) = self.probe(places, patience, trace).await? {
                // A lost slot is no end, and a fence there would be in the way of putting it back.
                if end.is_fenced || !self.goes_on_after(end.slot, slots).await? {
                    return Ok(end);
                }
            } else if is_near && patience.is_zero() {
                // The writer has passed all those places since the listing, so no fence would ever be offered.
                self.keys.halt_writer(self.log.at(self.counted.load(SeqCst))).await?;
            }
            let end = self.counted.load(SeqCst);
            if end >= unlisted {
                return Ok(self.end_at(end, false));
            }
        }
    }

    /// Reads the next so many places at once. `None` if they all count.
    async fn probe(self: &Arc<Self>, places: u64, patience: Duration, trace: &Trace) -> Outcome<Option<End>> {
        let from = self.counted.load(SeqCst);
        let probe = |slot| try_join_all((0..KEYS).map(move |copy| self.read_aside(slot, copy, trace)));
        let mut probes: FuturesOrdered<_> = (from..from + places).map(probe).collect();
        for slot in from..from + places {
            let mut keys = probes.next().await.expect("each place has a probe")?;
            // guard slots-in-the-third-key: `Key::Slot(_)` -> `$ if false`
            let verdict = match keys[KEYS - 1] {
                Key::Slot(_) => Verdict::Counts,
                _ if keys.iter().all(|key| matches!(key, Key::Fence)) => Verdict::Fenced,
                _ => self.judge(slot, &mut keys[..KEYS - 1], patience, trace).await?,
            };
            match verdict {
                Verdict::Counts => self.note_counted(slot + 1),
                verdict => return Ok(Some(self.end_at(slot, matches!(verdict, Verdict::Fenced)))),
            }
            if let Some(Key::Slot(directory)) = keys.into_iter().find(|key| matches!(key, Key::Slot(_))) {
                self.directories.insert(self.log.at(slot), Arc::unwrap_or_clone(directory));
            }
        }
        Ok(None)
    }

    fn end_at(self: &Arc<Self>, slot: u64, is_fenced: bool) -> End {
        End {
            slot,
            is_fenced,
            third_key: ready(Ok(false)).boxed().shared(),
            is_hole: Some(self.clone().is_hole(slot, is_fenced).boxed().shared()),
        }
    }

    async fn judge(
        self: &Arc<Self>,
        slot: u64,
        keys: &mut [Key],
        patience: Duration,
        trace: &Trace,
    ) -> Outcome<Verdict> {
        let (began, is_fencing) = (Instant::now(), patience.is_zero());
        let complete = |from, to| self.complete(self.log.at(slot), from, to, is_fencing);
        loop {
            let Some(whole) = keys.iter().position(|key| matches!(key, Key::Slot(_))) else {
                if matches!(keys, [Key::Absent, Key::Absent]) {
                    return Ok(Verdict::Open);
                }
                let is_damaged = keys.iter().any(|key| matches!(key, Key::Damaged));
                return Ok(match self.read(slot, KEYS - 1, trace).await? {
                    Key::Fence => Verdict::Fenced,
                    Key::Damaged if matches!(keys, [Key::Fence, Key::Fence]) => Verdict::Fenced,
                    Key::Absent if !is_damaged => Verdict::Open,
                    Key::Absent => break,
                    // What is damaged may have been a slot, which its readers will miss.
                    Key::Slot(_) | Key::Damaged => Verdict::Counts,
                });
            };
            let other = 1 - whole;
            match keys[other] {
                Key::Slot(_) => return Ok(Verdict::Counts),
                Key::Absent if began.elapsed() < patience => {
                    self.is_at_end.notify_waiters();
                    sleep(COPY_PAUSE.max(began.elapsed() / 4)).await;
                    keys[other] = self.read(slot, other, trace).await?;
                }
                // It may be half collected, or have been put back.
                Key::Absent | Key::Fence | Key::Damaged
                    if self.is_vouched(slot, self.later_slots(slot + 1).await?).await? =>
                {
                    return Ok(Verdict::Counts);
                }
                Key::Absent
                    if self.keys.omits_unsaved.load(SeqCst)
                        && self.is_unacknowledged(slot, trace).await? =>
                {
                    return Ok(Verdict::Open);
                }
                // guard completing-a-half-slot: `complete(whole, other).await` -> `Outcome::Ok(Some(true))`
                Key::Absent => match complete(whole, other).await {
                    Ok(Some(true)) => return Ok(Verdict::Counts),
                    Ok(Some(false)) => keys[other] = Key::Fence,
                    Ok(None) => keys[whole] = Key::Absent,
                    Err(Fault::Damaged(_)) => break,
                    Err(fault) => return Err(fault),
                },
                Key::Fence | Key::Damaged => match self.read(slot, KEYS - 1, trace).await? {
                    Key::Slot(_) | Key::Damaged => return Ok(Verdict::Counts),
                    Key::Fence => return Ok(Verdict::Fenced),
                    Key::Absent => match complete(whole, KEYS - 1).await {
                        Ok(Some(counts)) => {
                            return Ok(if counts { Verdict::Counts } else { Verdict::Fenced });
                        }
                        Ok(None) => keys[whole] = Key::Absent,
                        Err(Fault::Damaged(_)) => break,
                        Err(fault) => return Err(fault),
                    },
                },
            }
        }
        let free = keys.iter().position(|key| matches!(key, Key::Absent | Key::Fence));
        Ok(self.judge_damaged(slot, free, is_fencing, trace).await?)
    }

    /// For a slot with no sound copy. It is not copied, since its writer would take that for its own second copy.
    #[boxed]
    async fn judge_damaged(
        self: &Arc<Self>,
        slot: u64,
        free_key: Option<usize>,
        is_fencing: bool,
        trace: &Trace,
    ) -> Result<Verdict> {
        let Some(free_key) = free_key else { return Ok(Verdict::Counts) };
        // guard damaged-half-slots-end-the-log: if true || $
        if !self.is_unacknowledged(slot, trace).await? {
            return Ok(Verdict::Counts);
        } else if !is_fencing {
            return Ok(Verdict::Open);
        }
        for copy in [free_key, KEYS - 1] {
            if self.clone().offer_fence(slot, copy).await? != Prelude::Fence {
                return Ok(Verdict::Counts);
            }
        }
        Ok(Verdict::Fenced)
    }

    /// Whether a whole record ends before the slot, and no later one vouches for it.
    #[boxed]
    async fn is_unacknowledged(self: &Arc<Self>, slot: u64, trace: &Trace) -> Result<bool> {
        let recorded = self.keys.recorded_from(self.log.at(slot), trace).await?;
        let vouched = self.vouched_by(&self.later_slots(slot + 1).await?, trace).await?;
        // guard backups-trust-later-slots: `.max(vouched)` -> `.max(0 * vouched)`
        Ok(recorded.is_whole && recorded.end.max(vouched) <= slot)
    }

    /// As [`Reader::copy`]. Whoever fences the log will complete the slot, so it counts also for a reader that cannot write.
    async fn complete(
        &self,
        place: Place,
        from: usize,
        to: usize,
        is_fencing: bool,
    ) -> Outcome<Option<bool>> {
        // With several stores a backup cannot leave the slot out, so it makes it last if it may write.
        // guard backups-complete-half-slots: if false && $
        if !is_fencing && self.keys.omits_unsaved.load(SeqCst) && self.keys.witness.stores() > 1 {
            let copied = timeout(FENCE_PATIENCE, self.copy(place, from, to)).await;
            return Ok(copied.ok().and_then(Outcome::ok).unwrap_or(Some(true)));
        }
        // guard commands-only-read: if $ && false
        if !is_fencing && !self.keys.witness.is_of_a_node() {
            return Ok(Some(true));
        }
        match self.copy(place, from, to).await {
            Err(Fault::Other(error)) if !is_fencing && is_full(&error) => Ok(Some(true)),
            copied => copied,
        }
    }

    /// Says whether the key `to` then holds the slot, and not a fence. `None` if the slot has gone since it was seen.
    #[boxed]
    async fn copy(&self, place: Place, from: usize, to: usize) -> Outcome<Option<bool>> {
        let store = &self.keys.store;
        // A read that was garbled on its way must not become a copy.
        let decode = |read: Fetched| match Prelude::decode(&read.bytes)? {
            // guard fence-in-a-half-slots-key: `Some(None)` -> `None`
            Prelude::Fence => Some(None),
            Prelude::Slot { .. } => Body::of(&read.bytes).filter(|_| is_sound(&read.bytes)).map(Some),
        };
        let found = store.read_start(&place.path(from), u32::MAX, &Trace::default(), decode).await?;
        let Some(body) = found.flatten() else { return Ok(None) };
        // A failure may be a restore under way, and the slot would prove a loss in the copy.
        let is_still_there = || {
            let keys = self.keys.clone();
            async move {
                let is_there = keys.has(place, &Trace::default()).await?;
                is_there.then_some(()).ok_or_else(|| Error::unavailable("the slot has gone"))
            }
        };
        Ok(Some(store.offer(&place.path(to), Some(&body), is_still_there).await? != Prelude::Fence))
    }

    async fn is_hole(self: Arc<Self>, end: u64, is_fenced: bool) -> Result<bool> {
        let (listed, recorded) =
            try_join(self.list_near(end), self.keys.recorded_from(self.log.at(end), &Trace::default()))
                .await?;
        let vouched = recorded.end.max(if is_fenced || recorded.is_whole { 0 } else { first_fence(&listed) });
        self.note_counted(vouched);
        let mut later = slots_among(&listed);
        later.retain(|&slot| if slot == end { !is_fenced } else { !recorded.is_whole });
        Ok(vouched > end || self.goes_on_after(end, later).await?)
    }

    /// For a place that reads have taken for the end. A store with too few drives lists what it does not give.
    async fn goes_on_after(self: &Arc<Self>, end: u64, listed: Vec<u64>) -> Result<bool> {
        let (place, trace) = (self.log.at(end), &Trace::default());
        let unless_denied = OptionFuture::from(listed.contains(&end).then(|| self.keys.has(place, trace)));
        Ok(try_join(self.is_vouched(end, listed), unless_denied.map(Option::transpose)).await?.0)
    }

    /// The first few that are stored from this one on.
    async fn later_slots(&self, from: u64) -> Result<Vec<u64>> {
        Ok(slots_among(&self.list_near(from).await?))
    }

    async fn list_near(&self, from: u64) -> Result<Vec<Vec<Listed>>> {
        let trace = &Trace::default();
        // Only a rollback leaves a slot in the third key alone. Nodes meet it when they fence the log, and a recovery must before.
        // guard recovery-lists-the-third-key: if true || $
        let keys = if self.keys.witness.is_of_a_node() { KEYS - 1 } else { KEYS };
        try_join_all((0..keys).map(|copy| self.keys.list(self.log, copy, from, NEAR_SLOTS as usize, trace)))
            .await
    }

    /// By any slot from the first that is `listed` on.
    async fn is_vouched(self: &Arc<Self>, slot: u64, mut listed: Vec<u64>) -> Result<bool> {
        loop {
            let later = &listed[listed.partition_point(|&listed| listed <= slot)..];
            let vouched = self.vouched_by(later, &Trace::default()).await?;
            self.note_vouched(vouched, &Trace::default()).await?;
            if vouched > slot || listed.len() < NEAR_SLOTS as usize {
                return Ok(vouched.min(self.counted.load(SeqCst)) > slot);
            }
            listed = self.later_slots(listed[listed.len() - 1] + 1).await?;
        }
    }

    /// The first slot that none of these vouches for.
    async fn vouched_by(self: &Arc<Self>, slots: &[u64], trace: &Trace) -> Result<u64> {
        for &slot in slots.iter().rev() {
            match self.directory(slot, trace).await {
                Ok(directory) => return Ok(directory.saved),
                Err(Fault::Other(error)) => return Err(error),
                Err(Fault::Missing(_) | Fault::Damaged(_)) => {}
            }
        }
        Ok(0)
    }

    /// On a strand of its own, and to its end even if the walk has failed.
    fn read_aside(
        self: &Arc<Self>,
        slot: u64,
        copy: usize,
        trace: &Trace,
    ) -> impl Future<Output = Result<Key>> + use<> {
        let (reader, trace) = (self.clone(), trace.fork());
        self.keys.store.runtime().spawn_detached(async move { reader.read(slot, copy, &trace).await })
    }

    #[boxed]
    async fn read(&self, slot: u64, copy: usize, trace: &Trace) -> Result<Key> {
        let (place, mut extent) = (self.log.at(slot), Extent::first(self.read_bytes.load(SeqCst)));
        loop {
            let decode = |read: Fetched| match Prelude::decode(&read.bytes)? {
                Prelude::Fence => Some(Ok(Key::Fence)),
                Prelude::Slot { directory_end, .. } if directory_end > extent.len => Some(Err(directory_end)),
                Prelude::Slot { .. } => {
                    let directory =
                        Directory::decode(&read.bytes).filter(|directory| directory.place == place);
                    Some(Ok(Key::Slot(directory?.into())))
                }
            };
            match self.keys.store.read_start(&place.path(copy), extent.len, trace, decode).await {
                Ok(None) => return Ok(Key::Absent),
                Ok(Some(Ok(key))) => return Ok(key),
                Ok(Some(Err(directory_end))) => {
                    extent.len = directory_end;
                    self.read_bytes.fetch_max(directory_end.saturating_mul(2), SeqCst);
                }
                Err(Fault::Other(error)) => return Err(error),
                Err(Fault::Missing(_) | Fault::Damaged(_)) => return Ok(Key::Damaged),
            }
        }
    }
}

fn slots_among(listed: &[Vec<Listed>]) -> Vec<u64> {
    let slots = listed.iter().flatten().filter(|key| !key.is_fence).map(|key| key.slot);
    slots.sorted_unstable().dedup().collect()
}

/// A fence is offered only where all earlier slots count, so it vouches for them.
fn first_fence(listed: &[Vec<Listed>]) -> u64 {
    // guard fences-vouch: `key.is_fence` -> `$ && false`
    listed.iter().flatten().filter(|key| key.is_fence).map(|key| key.slot).min().unwrap_or(0)
}
