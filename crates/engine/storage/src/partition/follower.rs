//! Asks a partition's owner for what it has committed lately, which takes one call where the store would take several rounds.
//!
//! Committed pieces are as good as if they had been read. Their indexes extend the view, and a head is taken only once the view has
//! its piece. So whatever notices that the store has gone back also covers all that owners have sent.
//!
//! The owner also knows where in its log the next piece may lie, and which are on their way. It may have been replaced, which the
//! manifest then shows. It still gives its pieces then, or every node would read them from the store when a partition moves.
//! If it has failed, its successor gives their indexes.
//!
//! Reading a log costs far more than a call. If nodes turned to the store whenever an owner was late, they would make each
//! other later. So only a query does that, and only unless the owner is known to be slow and not frozen.

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Result, Role};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::continuity::TRUSTED_FOR;
use super::follow::Cursor;
use super::{OwnEpoch, Partition, Storage};
use crate::base::fault::Outcome;
use crate::base::limits::{COMMAND_DEADLINE, STORE_DEADLINE};
use crate::base::{Flights, Refresher, Trace};
use crate::cluster::{RecentHead, Reply, Request, SlotStart, Tail, WantedHead};
use crate::format::block::Head;
use crate::format::epoch::{Home, LoggedEpoch};
use crate::format::names::{LogId, Place};

/// About what the store would take for a head.
const OWNER_PATIENCE: Duration = Duration::from_millis(80);
/// An owner that is later than that is left alone until it answers, or for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(3);
/// One whose answer has come late counts as slow for this long.
const SLOW_FOR: Duration = COMMAND_DEADLINE;
/// An owner that commits nothing for so long has stalled. Its log then stands still, and the store soon shows its end.
const COMMIT_PATIENCE: Duration = Duration::from_secs(1);
const COMMIT_PAUSE: Duration = Duration::from_millis(40);

/// An owner has committed the pieces of this epoch before `end`.
#[derive(Clone, Copy)]
pub struct OwnersWord {
    pub epoch: u64,
    pub end: u64,
    /// No piece from here on had left it when it was asked.
    pub sent_end: u64,
}

struct Taken {
    word: Option<OwnersWord>,
    /// False if the view does not reach all that the reply has spoken of.
    is_whole: bool,
}

const NO_REPLY: Taken = Taken { word: None, is_whole: true };

/// Of one partition.
#[derive(Default)]
pub(super) struct Follower {
    pub own: Mutex<Weak<OwnEpoch>>,
    calls: Refresher<Option<OwnersWord>>,
    head_calls: Refresher<()>,
    /// For the next of those.
    wanted: Mutex<Vec<WantedHead>>,
}

/// What holds for all the partitions in a log.
#[derive(Default)]
pub struct Owners {
    late_since: Mutex<FxHashMap<LogId, Instant>>,
    /// When a call last got no answer at all.
    silent_since: Mutex<FxHashMap<LogId, Instant>>,
    /// When a late answer last came. Such an owner is overloaded, and to read its whole log instead would add to the load.
    slow: Mutex<FxHashMap<LogId, Instant>>,
    /// When the store last turned out to have the newest slot that its writer had saved.
    checked: Mutex<FxHashMap<LogId, Instant>>,
    checks: Flights<LogId, bool>,
}

impl Partition {
    /// Extends the view by what the owner has at hand. `None` unless the view then has all that it has committed.
    pub async fn ask_owner(self: &Arc<Self>, trace: &Trace) -> Result<Option<OwnersWord>> {
        let partition = self.clone();
        let call = |trace| async move {
            loop {
                let from = partition.known().end();
                let Taken { word, is_whole } = partition.take_tail(Vec::new(), &trace).await?;
                // guard tails-after-a-merge: `is_whole` -> `$ || true`
                if is_whole {
                    return Ok(word);
                } else if partition.known().end() == from {
                    // The next piece may have been merged.
                    partition.reload_manifest(&trace).await?;
                }
                if partition.known().end() == from {
                    return Ok(None);
                }
            }
        };
        self.follower.calls.fresh(&self.storage.runtime, trace, call).await
    }

    /// Asks again until the owner has committed all that it had sent at its `first` word. No later piece had counted by then.
    #[boxed]
    pub(super) async fn await_owner(
        self: &Arc<Self>,
        first: OwnersWord,
        trace: &Trace,
    ) -> Result<Option<OwnersWord>> {
        let (began, mut moved, mut word) = (Instant::now(), Instant::now(), first);
        while word.end < first.sent_end {
            if moved.elapsed() > COMMIT_PATIENCE {
                return Ok(None);
            }
            sleep(COMMIT_PAUSE.max(began.elapsed() / 4)).await;
            match self.ask_owner(trace).await? {
                Some(later) if later.epoch != first.epoch => return Ok(None),
                Some(later) if later.end > word.end => (moved, word) = (Instant::now(), later),
                Some(_) => {}
                None => return Ok(None),
            }
        }
        Ok(Some(word))
    }

    /// If the owner has it at hand. What comes with it is cached. Lookups that come together share a call.
    #[boxed]
    pub async fn head_from_owner(
        self: &Arc<Self>,
        wanted: WantedHead,
        trace: &Trace,
    ) -> Result<Option<Arc<Head>>> {
        if self.view(trace).await?.manifest.log.open().is_none() {
            return Ok(None);
        }
        self.follower.wanted.lock().push(wanted);
        let partition = self.clone();
        let call = |trace| async move {
            let wanted = std::mem::take(&mut *partition.follower.wanted.lock());
            if !wanted.is_empty() && !partition.take_tail(wanted.clone(), &trace).await?.is_whole {
                // The view ends before the owner's oldest piece.
                partition.reload_manifest(&trace).await?;
                partition.take_tail(wanted, &trace).await?;
            }
            Ok(())
        };
        self.follower.head_calls.fresh(&self.storage.runtime, trace, call).await?;
        Ok(self.storage.cached_head(self.key.tree, wanted.id))
    }

    #[boxed]
    async fn take_tail(self: &Arc<Self>, wanted: Vec<WantedHead>, trace: &Trace) -> Result<Taken> {
        let (home, from) = {
            let view = self.known();
            (view.manifest.log.home_of(view.end()), view.end())
        };
        let Home::Log(open) = home else { return Ok(NO_REPLY) };
        let Cursor { reader, released, is_being_ended, .. } = self.cursor(&open, |_| {});
        let (is_over, wants_heads) = (open.end.is_some() || released.is_some(), !wanted.is_empty());
        if is_being_ended && !is_over {
            return Ok(NO_REPLY);
        }
        // A recovery may have given up some that it has committed.
        let fits = |tail: &Tail| open.end.is_none_or(|end| tail.end <= end.piece);
        let Some(Tail { slots, heads, end, cursor, sent_end }) =
            self.call_owners(&open, is_over, from, wanted).await.filter(fits)
        else {
            return Ok(NO_REPLY);
        };
        let Some(are_taken) = self.take_starts(&open, slots, cursor, trace).await? else {
            return Ok(NO_REPLY);
        };
        let is_current = are_taken && self.known().end() >= end;
        reader.note_told(cursor);
        match is_current {
            true => drop(self.cursor(&open, |known| known.slot = known.slot.max(cursor))),
            false => reader.note_counted(cursor),
        }
        let view = self.known();
        let is_in_view = |head: &RecentHead| {
            head.piece < from || view.slot(head.piece).is_some_and(|piece| piece.header.epoch == open.epoch)
        };
        for RecentHead { piece, head, keys, events } in heads.iter().filter(|head| is_in_view(head)) {
            if let Some(head) = Head::decode(head) {
                if let Some(piece) = view.slot(*piece).filter(|_| events.is_some())
                    && let Some(block) = piece.index.around(head.ids().start).0
                    && (piece.header.epoch, block.ids()) == (open.epoch, head.ids())
                {
                    self.storage.cache_body(view.file_of(piece), block, [keys.clone(), events.clone()]);
                }
                self.storage.cache_head(
                    self.key.tree,
                    Arc::new(Head { slot: *piece, ..head }.with_keys(keys.as_ref())),
                );
            }
        }
        // guard tail-is-no-proof: `sent_end` -> `$: end.min($)`
        let word = OwnersWord { epoch: open.epoch.id, end, sent_end };
        let is_whole = if wants_heads { heads.iter().all(is_in_view) } else { is_current };
        Ok(Taken { word: (is_current && !is_over).then_some(word), is_whole })
    }

    /// The owner has saved the slots before `cursor`, in which these pieces lie. `None` if the store lacks them.
    async fn take_starts(
        self: &Arc<Self>,
        open: &LoggedEpoch,
        starts: Vec<SlotStart>,
        cursor: u64,
        trace: &Trace,
    ) -> Result<Option<bool>> {
        let decode =
            |start: &SlotStart| self.decode_piece(&start.index, open.log.at(start.slot), start.extent);
        let pieces: Vec<_> = starts.iter().map_while(decode).collect();
        let Some(last) = pieces.last() else { return Ok(Some(true)) };
        // The owner may not have noticed yet that the store was restored.
        let is_stored = self.storage.has_kept_up_to(open.log.at(cursor.saturating_sub(1)), trace).await?
            || self.still_has(last, false, trace).await?;
        // guard tail-is-stored: `is_stored` -> `($ || true)`
        Ok(is_stored.then(|| pieces.into_iter().all(|piece| self.install_slot(&Arc::new(piece)))))
    }

    async fn call_owners(
        &self,
        open: &LoggedEpoch,
        is_over: bool,
        from: u64,
        heads: Vec<WantedHead>,
    ) -> Option<Tail> {
        let (epoch, latest) = (open.epoch.id, self.known().manifest.log.open().map(|latest| latest.log));
        // guard inherited-tails: `heads.is_empty()` -> `$ && false`
        let successor = latest.filter(|latest| latest.writer != open.log.writer && heads.is_empty());
        let tail = self.call_writer(open.log, epoch, is_over, from, heads).await;
        match successor.filter(|_| tail.as_ref().is_none_or(|tail| tail.slots.is_empty())) {
            Some(log) => self.call_writer(log, epoch, is_over, from, Vec::new()).await,
            None => tail,
        }
    }

    #[boxed]
    async fn call_writer(
        &self,
        log: LogId,
        epoch: u64,
        is_over: bool,
        from: u64,
        heads: Vec<WantedHead>,
    ) -> Option<Tail> {
        let storage = self.storage.clone();
        let membership = storage.membership.get()?.upgrade()?;
        if log.writer == storage.witness.id {
            let own = self.follower.own.lock().upgrade();
            return own?.tail(epoch, from, &heads);
        }
        let is_within = |times: &Mutex<FxHashMap<LogId, Instant>>, age| {
            times.lock().get(&log).is_some_and(|time| time.elapsed() < age)
        };
        let Owners { late_since, slow, silent_since, .. } = &storage.owners;
        // Owners are at their busiest when partitions have just moved.
        let can_wait = storage.role != Role::Query || is_over || is_within(slow, SLOW_FOR);
        // guard slow-owners-are-awaited: `heads.is_empty()` -> `$ && false`
        let is_awaited = heads.is_empty() && can_wait;
        if is_within(if is_awaited { silent_since } else { late_since }, SHUNNED_FOR) {
            return None;
        }
        let owner = membership.roster().member(log.writer)?.clone();
        // On a node that is overloaded itself, the store is no quicker.
        // guard patience-of-busy-readers: `2 *` -> `0 *`
        let brief = OWNER_PATIENCE.max(2 * storage.store.slow_lookup());
        let (request, (sender, reply)) =
            (Request::Tail { partition: self.key, epoch, from, heads }, oneshot::channel());
        let call = async move {
            let (Owners { late_since, slow, silent_since, .. }, mut sender) = (&storage.owners, Some(sender));
            let mut call = pin!(membership.ask_while_it_serves(&owner, request, STORE_DEADLINE));
            let outcome = match timeout(brief, &mut call).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    note_time(late_since, log, Instant::now());
                    sender.take_if(|_| !is_awaited);
                    call.await.inspect(|_| note_time(slow, log, Instant::now()))
                }
            };
            for times in [late_since, silent_since] {
                match outcome {
                    Ok(_) => drop(times.lock().remove(&log)),
                    Err(_) => note_time(times, log, Instant::now()),
                }
            }
            if outcome.is_err() {
                slow.lock().remove(&log);
            }
            sender?.send(outcome.ok()?).ok()
        };
        self.storage.runtime.spawn(call);
        if let Ok(Reply::Tail(tail)) = reply.await { Some(tail) } else { None }
    }
}

impl Storage {
    /// Whether the store has lately had a log's newest saved slot. A log in steady use is checked before that is due.
    async fn has_kept_up_to(self: &Arc<Self>, newest: Place, trace: &Trace) -> Outcome<bool> {
        let age = self.owners.checked.lock().get(&newest.log).map_or(Duration::MAX, Instant::elapsed);
        let (storage, trace) = (self.clone(), trace.clone());
        let check = |trace: Trace| async move {
            let own = storage.clone();
            let look = |trace| async move {
                let began = Instant::now();
                let has = own.logs.keys.has(newest, &trace).await?;
                if has {
                    note_time(&own.owners.checked, newest.log, began);
                }
                Ok(has)
            };
            storage.owners.checks.run(&storage.runtime, newest.log, &trace, look).await
        };
        if age >= TRUSTED_FOR {
            return check(trace).boxed().await;
        } else if age >= TRUSTED_FOR / 2 {
            self.runtime.spawn(check(trace.shared()));
        }
        Ok(true)
    }
}

/// Also forgets the times that no longer matter.
fn note_time(times: &Mutex<FxHashMap<LogId, Instant>>, log: LogId, time: Instant) {
    let mut times = times.lock();
    times.retain(|_, time| time.elapsed() < SLOW_FOR);
    times.insert(log, time);
}
