//! Tells compact nodes where there is work.
//!
//! An owner that merges its own logs keeps the news of its commits back until their writers seem to have stopped. One
//! with too little memory for that also tells of them once a minute, or when they are no longer **light**.
//!
//! A partition that moves falls silent here although its writers go on. So its news is put off, and is withdrawn once
//! the partition is seen to have an **heir**: another owner with an open epoch, who has news of its own.
//!
//! All of a node's news goes through one outbox, with one message in flight for each compact node. So however
//! many trees there are, a compact node that is slow to answer gets less to do and not more.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rootline_protocol::{Result, Role};
use tokio::time::{Instant, sleep_until};

use crate::base::sync::Mutex;
use crate::base::{Backoff, Peers, Runtime, Settings, Trace};
use crate::catalog::Tree;
use crate::cluster::{Membership, Nudge, Reply, Request, Roster, ask_from_outside};
use crate::format::names::PartitionKey;
use crate::format::roster::{Member, MemberId, StoredRoster};
use crate::lsm::Slot;

const INTERVAL: Duration = Duration::from_secs(1);
const RETRIES: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(2));
/// A reader that the owner does not answer has to read each slot, and asks for this many at once.
const LIGHT_SLOTS: usize = 256;
/// For each log with news, an owner waits this much longer before it takes a pause for the end. So the cost of its
/// mistakes does not grow with their number.
const SILENCE_FOR_A_LOG: Duration = Duration::from_millis(100);
/// Of the pieces that an owner inherits, so many show its writers' pace.
const RECENT_PAUSES: usize = 12;
/// The receiver reads the descriptor of each tree that a message names.
const NUDGES_IN_A_MESSAGE: usize = 256;
const PATIENCE: Duration = Duration::from_secs(10);

/// A tree's id, and a partition or (`None`) the tree as a whole.
type Subject = (u64, Option<u16>);

pub struct Outbox {
    runtime: Runtime,
    pub(super) membership: Arc<Membership>,
    /// `None` while no task is sending.
    news: Mutex<Option<BTreeMap<Subject, News>>>,
}

struct News {
    tree: Arc<Tree>,
    due: Instant,
    retries: Backoff,
    /// While it is kept back: when it came, and its first slot.
    kept: Option<(Instant, u64)>,
    /// By their pace, the writers have stopped if they are silent until then.
    silent_at: Instant,
    /// Since its partition has moved.
    is_put_off: bool,
    /// See [`Nudger::expect_commit`].
    commits: Weak<()>,
}

/// Whether these slots of a log would make only a small run.
pub fn is_light(slots: &[Arc<Slot>], settings: &Settings) -> bool {
    slots.len() < LIGHT_SLOTS.min(settings.backlog_slots / 4)
        && slots.iter().map(|slot| slot.bytes).sum::<u64>() < settings.small_run_bytes()
}

/// Nudges about one partition, for its owner.
pub struct Nudger {
    outbox: Arc<Outbox>,
    pub tree: Arc<Tree>,
    partition: u16,
    /// When it last nudged, and the silence after which the writers seem to have stopped.
    rhythm: Mutex<(Instant, Duration)>,
    commits: Arc<()>,
}

impl Nudger {
    pub fn new(outbox: Arc<Outbox>, tree: Arc<Tree>, partition: u16) -> Arc<Self> {
        let rhythm = Mutex::new((Instant::now(), Duration::ZERO));
        Arc::new(Nudger { outbox, tree, partition, rhythm, commits: Arc::default() })
    }

    pub fn membership(&self) -> &Membership {
        &self.outbox.membership
    }

    /// A takeover says nothing of the writers, so the log waits as long as any, and they are expected at their old pace.
    pub fn note_takeover(&self) {
        let view = self.tree.partition(self.partition).known();
        let appends = view.tail.iter().rev().filter(|slot| !slot.index.blocks.is_empty()).take(RECENT_PAUSES);
        let times = appends.map(|slot| slot.header.written_ms).tuple_windows();
        let longest_pause = times.map(|(later, earlier)| later.saturating_sub(earlier)).max();
        self.rhythm.lock().1 = 2 * Duration::from_millis(longest_pause.unwrap_or(0));
        self.nudge_after(self.tree.storage.settings.longest_merge_wait);
    }

    /// While the result is held, the writers have not stopped: an append is waiting for other owners.
    pub fn expect_commit(&self) -> Arc<()> {
        self.commits.clone()
    }

    /// For a log that has grown.
    pub fn nudge(&self) {
        self.nudge_after(self.expected_silence());
    }

    fn nudge_after(&self, silence: Duration) {
        let (settings, view) = (&self.tree.storage.settings, self.tree.partition(self.partition).known());
        let now = Instant::now();
        let merges_itself = self.tree.storage.whole_slots.is_some();
        if !merges_itself {
            self.tree.partition(self.partition).renew_manifest(&Trace::default());
        }
        self.outbox.update(&self.tree, Some(self.partition), |news, is_new| {
            news.silent_at = now + silence;
            if is_new {
                news.kept = Some((now, view.end().saturating_sub(1)));
            }
            let Some((since, first)) = news.kept else { return };
            (news.is_put_off, news.commits) = (false, Arc::downgrade(&self.commits));
            let untold = &view.tail[view.tail.partition_point(|slot| slot.header.number < first)..];
            if merges_itself {
                news.due = now + silence.max(settings.merge_interval / 4);
            } else if is_light(untold, settings) {
                news.due = (now + silence).min(since + settings.longest_merge_wait);
            } else {
                news.release();
            }
        });
    }

    /// Twice the longest of the last dozen pauses or so.
    fn expected_silence(&self) -> Duration {
        let others = self.outbox.news.lock().as_ref().map_or(0, BTreeMap::len).saturating_sub(1);
        let (last, silence) = &mut *self.rhythm.lock();
        let pause = std::mem::replace(last, Instant::now()).elapsed();
        let longest = self.tree.storage.settings.longest_merge_wait;
        *silence = (*silence * 15 / 16).max(2 * pause).min(longest);
        (SILENCE_FOR_A_LOG * others as u32).clamp(*silence, longest)
    }
}

impl News {
    /// An owner that does not merge its own log tells of it in time, however busy the writers are.
    fn awaits_commit(&self) -> bool {
        let storage = &self.tree.storage;
        let may_wait = |(since, _): (Instant, u64)| {
            storage.whole_slots.is_some() || since.elapsed() + INTERVAL < storage.settings.longest_merge_wait
        };
        self.commits.strong_count() > 1 && self.kept.is_some_and(may_wait)
    }

    fn release(&mut self) {
        if self.kept.take().is_some() {
            self.due = Instant::now();
        }
    }
}

impl Outbox {
    pub fn new(runtime: Runtime, membership: Arc<Membership>) -> Arc<Self> {
        Arc::new(Outbox { runtime, membership, news: Mutex::default() })
    }

    /// Makes sure that a compact node accepts a message about this that is sent from now on.
    pub fn nudge(self: &Arc<Self>, tree: &Arc<Tree>, partition: Option<u16>) {
        self.update(tree, partition, |news, _| news.release());
    }

    /// How long news of this partition is still kept back, if its writers stay silent.
    pub fn time_until_nudge(&self, key: PartitionKey) -> Option<Duration> {
        let all = self.news.lock();
        let news = all.as_ref()?.get(&(key.tree, Some(key.number)))?;
        news.kept.map(|_| news.due.saturating_duration_since(Instant::now()))
    }

    /// Whether the partition has moved away, and by their pace its writers may still come to the new owner.
    pub fn awaits_heir(&self, key: PartitionKey) -> bool {
        let (all, subject) = (self.news.lock(), (key.tree, Some(key.number)));
        let news = all.as_ref().and_then(|all| all.get(&subject));
        news.is_some_and(|news| Instant::now() < news.silent_at && !self.owns(&news.tree, key.number))
    }

    /// For a partition that has an heir. News that is no longer kept back still goes out.
    pub fn withdraw(&self, key: PartitionKey) {
        let subject = (key.tree, Some(key.number));
        if let Some(all) = &mut *self.news.lock()
            && all.get(&subject).is_some_and(|news| self.has_moved(subject, news))
        {
            all.remove(&subject);
        }
    }

    /// Whether this is an owner's news that is kept back, and the partition now falls to another node.
    fn has_moved(&self, (_, partition): Subject, news: &News) -> bool {
        partition.filter(|_| news.kept.is_some()).is_some_and(|number| !self.owns(&news.tree, number))
    }

    fn owns(&self, tree: &Tree, partition: u16) -> bool {
        self.membership.is_me(tree.keeper(&self.membership.roster(), Role::Ingest, partition))
    }

    /// `change` is told whether the news is new, and so due at once.
    fn update(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        partition: Option<u16>,
        change: impl FnOnce(&mut News, bool),
    ) {
        let mut all = self.news.lock();
        if all.is_none() {
            self.runtime.spawn(self.clone().send_news());
        }
        let (all, subject) = (all.get_or_insert_default(), (tree.id, partition));
        let new = || News {
            tree: tree.clone(),
            due: Instant::now(),
            retries: RETRIES,
            kept: None,
            silent_at: Instant::now(),
            is_put_off: false,
            commits: Weak::new(),
        };
        let is_new = !all.contains_key(&subject);
        change(all.entry(subject).or_insert_with(new), is_new);
    }

    /// Tells two other compact nodes of a job in this partition that this one leaves
    /// to any with less than its own `load`. Nothing depends on their hearing it.
    pub fn offer(&self, tree: &Tree, partition: u16, load: usize) {
        let (roster, me) = (self.membership.roster(), &self.membership.me);
        let others = roster.serving().iter().filter(|member| member.role == Role::Compact && *member != me);
        for (_, other) in others.map(|other| (self.runtime.random(), other)).k_smallest(2) {
            self.send_offer(other.clone(), tree, Some(partition), Some(load));
        }
    }

    /// Tells the keeper that this owner merges the log itself, and has made runs. A nudge follows when the log falls silent.
    pub fn tell_of_runs(self: &Arc<Self>, tree: &Arc<Tree>, number: u16) {
        // guard runs-behind-a-nudge: if $ && false
        if self.time_until_nudge(tree.key(number)).is_none() {
            // It has done so during the merge, and this must not take that nudge back.
            self.nudge(tree, Some(number));
        } else if let Some(keeper) = tree.keeper(&self.membership.roster(), Role::Compact, number) {
            self.send_once(
                keeper.clone(),
                Request::Runs { tree: tree.name.clone(), partition: tree.key(number) },
            );
        }
    }

    /// Has these members look at their claims, and give up any that they do not know.
    pub fn remind(&self, tree: &Tree, partition: Option<u16>, holders: Vec<MemberId>) {
        for member in self.membership.roster().serving().iter().filter(|member| holders.contains(&member.id))
        {
            self.send_offer(member.clone(), tree, partition, None);
        }
    }

    fn send_offer(&self, member: Member, tree: &Tree, partition: Option<u16>, load: Option<usize>) {
        let nudge = Nudge { tree: tree.name.clone(), incarnation: tree.id, partition };
        self.send_once(member, Request::Offer { nudge, load });
    }

    /// Nothing may depend on its arrival.
    pub fn send_once(&self, member: Member, request: Request) {
        let membership = self.membership.clone();
        self.runtime.spawn(async move { membership.messenger.ask(&member, request, INTERVAL).await });
    }

    async fn send_news(self: Arc<Self>) {
        while let Some(due) = self.take_due() {
            let (next_round, roster) = (self.next_round(!due.is_empty()), self.membership.roster());
            let mut by_keeper = BTreeMap::<_, Vec<_>>::new();
            for ((id, partition), news) in due {
                let keeper = match partition {
                    Some(number) => news.tree.keeper(&roster, Role::Compact, number),
                    None => roster.tree_keeper(&news.tree.name),
                };
                by_keeper.entry(keeper.cloned()).or_default().push(((id, partition), news));
            }
            join_all(by_keeper.into_iter().map(|(keeper, news)| self.send_to(keeper, news))).await;
            self.rest_until(next_round).await;
        }
    }

    /// Time in which this node has stood still is no silence of the writers. It may have lost their partitions meanwhile.
    async fn rest_until(&self, next_round: Instant) {
        let expected = next_round.max(Instant::now());
        sleep_until(next_round).await;
        let standstill = expected.elapsed();
        if standstill > INTERVAL {
            let mut all = self.news.lock();
            let kept = all.iter_mut().flat_map(BTreeMap::values_mut).filter(|news| news.kept.is_some());
            kept.for_each(|news| {
                (news.due, news.silent_at) = (news.due + standstill, news.silent_at + standstill)
            });
        }
    }

    /// An interval after this one if that `has_news`, and otherwise as soon as any is due.
    fn next_round(&self, has_news: bool) -> Instant {
        let (news, latest) = (self.news.lock(), Instant::now() + INTERVAL);
        let kept = news.iter().flat_map(BTreeMap::values).filter(|news| news.kept.is_some() && !has_news);
        kept.map(|news| news.due).fold(latest, Instant::min)
    }

    fn take_due(&self) -> Option<Vec<(Subject, News)>> {
        // guard race-in-outbox (races): `let (mut news, now) = (self.news.lock(), Instant::now());
        //   news.take_if(|news| news.is_empty())`
        //   -> `let is_done = self.news.lock().as_ref()?.is_empty(); let (mut news, now) = (self.news.lock(),
        //   Instant::now()); news.take_if(|_| is_done)`
        let (mut news, now) = (self.news.lock(), Instant::now());
        news.take_if(|news| news.is_empty());
        let is_due = |&subject: &Subject, news: &mut News| {
            // guard waiting-appends-are-no-silence: if $ && false
            if news.due <= now && news.awaits_commit() {
                news.due = now + INTERVAL;
            }
            // Not only once it is due: by then the partition may be back, with its first append still to come.
            if !news.is_put_off && self.has_moved(subject, news) {
                (news.due, news.is_put_off) =
                    (news.due.max(now) + news.tree.storage.settings.idle_after, true);
            }
            news.due <= now
        };
        Some(news.as_mut()?.extract_if(.., is_due).collect())
    }

    /// Keeps what is not accepted, even if there is no keeper: no sweep need come to make up for it.
    async fn send_to(&self, keeper: Option<Member>, news: Vec<(Subject, News)>) {
        let nudge = |&((incarnation, partition), ref news): &(Subject, News)| Nudge {
            tree: news.tree.name.clone(),
            incarnation,
            partition,
        };
        let mut accepted = Vec::new();
        for message in news.chunks(NUDGES_IN_A_MESSAGE) {
            let (Some(keeper), request) = (&keeper, Request::Nudges(message.iter().map(nudge).collect_vec()))
            else {
                break;
            };
            match self.membership.messenger.ask(keeper, request, PATIENCE).await {
                Ok(Reply::Accepted(each)) => accepted.extend(each),
                _ => break,
            }
        }
        for (position, (subject, mut news)) in news.into_iter().enumerate() {
            if accepted.get(position) != Some(&true) {
                (news.due, news.kept) = (Instant::now() + news.retries.pause(&self.runtime), None);
                self.news.lock().get_or_insert_default().insert(subject, news);
            }
        }
    }
}

/// Nudges about all partitions from a program that is no member, and says whether a compact node accepted.
///
/// It may have no token, or no way to them. Then it raises the roster's epoch, and they look at every tree.
pub async fn nudge_from_outside(tree: &Tree, peers: &dyn Peers) -> Result<bool> {
    let store = &tree.storage.store;
    // Its nodes could read neither the message nor the roster. Those that replace them look at every tree.
    if store.roster_of_earlier_format().await?.is_some() {
        return Ok(false);
    }
    let mut stored = store.load_roster().await?;
    let (roster, epoch) = (Roster::new(&stored), stored.epoch);
    let nudge = |partition| Nudge { tree: tree.name.clone(), incarnation: tree.id, partition };
    let compact = roster.serving().iter().filter(|member| member.role == Role::Compact).collect_vec();
    // Any compact node passes them on to the partitions' keepers.
    let tell_one = |from| async move {
        for member in compact {
            let request =
                Request::Nudges((0..tree.partition_count()).map(Some).chain([None]).map(nudge).collect());
            let reply = ask_from_outside(peers, from, member, request).await;
            if matches!(reply, Ok(Reply::Accepted(each)) if !each.contains(&false)) {
                return true;
            }
        }
        false
    };
    if roster.count(Role::Compact) == 0 {
        return Ok(false);
    }
    let was_told = tree.storage.witness.visit(tell_one).await?;
    while !was_told && stored.epoch == epoch && stored.version > 0 {
        stored = store.replace_roster(StoredRoster { epoch: epoch + 1, ..stored }).await?;
    }
    Ok(was_told)
}
