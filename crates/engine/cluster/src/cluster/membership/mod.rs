//! One node's part in the cluster. Five times a second it sends a heartbeat, or `lead`s if it is the
//! coordinator. While the coordinator is late it `campaign`s, and it `answer`s the same from the others.

mod answer;
mod campaign;
mod install;
mod lead;
mod progress;
mod state;
mod twins;
mod uptime;
mod waking;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Code, Error, Result, Role};
use state::State;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::gate::Gate;
use super::load::{Meter, Pace, SHORT_WINDOW, WINDOW};
use super::messages::{Liveness, Plan, Report};
use super::stuck::{Failures, Outcome};
use super::timing::{ABANDONED_AFTER, HEARTBEAT, PROMPT, RECONNECT, SILENT_AFTER, SLOW_WINDOW};
use super::{Address, Messenger, Reply, Request, Roster};
use crate::base::id::mix;
use crate::base::{Peers, Runtime};
use crate::format::names::PartitionKey;
use crate::format::roster::{Member, MemberId};
use crate::store::{Store, UsualTime, Witness};

/// Any host name fits, and the roster stays small.
const URL_BYTES: usize = 300;
/// Time to replace a dead coordinator, and for its successor to write.
const LEAVING_TIME: Duration = Duration::from_secs(6);
/// An owner goes on waiting while its shares are being handed on, up to this long.
const LONGEST_LEAVING: Duration = Duration::from_secs(11);

pub struct Membership {
    pub me: Member,
    pub messenger: Messenger,
    gate: Arc<Gate>,
    witness: Arc<Witness>,
    store: Store,
    roster: Arc<Mutex<Arc<Roster>>>,
    /// That one and the few before it, newest first.
    rosters: Mutex<Arc<[Arc<Roster>]>>,
    roster_changed: Notify,
    /// When an ingest node last stopped serving.
    owner_lost: Mutex<Option<Instant>>,
    /// When one last began or ceased to serve, or shares last moved.
    owners_changed: Mutex<Instant>,
    state: Mutex<State>,
    meters: Mutex<[Meter; 2]>,
    failures: Mutex<Failures>,
    pace: Mutex<Pace>,
    appends: Mutex<UsualTime>,
    has_had_work: AtomicBool,
    client_called: AtomicBool,
    /// Until when it has followed the cluster's time.
    awake: Mutex<Instant>,
    waking: tokio::sync::Mutex<()>,
}

impl Membership {
    /// Reads the roster, for a node that answers at `url`.
    pub async fn new(
        witness: Arc<Witness>,
        peers: Arc<dyn Peers>,
        role: Role,
        url: String,
    ) -> Result<Arc<Self>> {
        if url.len() > URL_BYTES {
            return Err(Code::BadRequest.error(format!("this node's URL has over {URL_BYTES} bytes")));
        }
        let (store, me) = (witness.store.clone(), Member { id: witness.id, role, url });
        let (runtime, roster) = (store.runtime().clone(), Arc::default());
        let membership = Arc::new(Membership {
            messenger: Messenger::new(peers, runtime.clone(), me.clone(), Arc::clone(&roster)),
            me,
            gate: Gate::new(witness.clone(), runtime.clone()),
            witness,
            store,
            roster,
            rosters: Mutex::default(),
            roster_changed: Notify::new(),
            owner_lost: Mutex::default(),
            owners_changed: Instant::now().into(),
            state: Mutex::new(State::new()),
            meters: [WINDOW, SHORT_WINDOW].map(|window| Meter::new(window, runtime.cpu_times())).into(),
            failures: Mutex::default(),
            pace: Mutex::default(),
            appends: Mutex::default(),
            has_had_work: false.into(),
            client_called: false.into(),
            awake: runtime.now_counting_sleep().into(),
            waking: Default::default(),
        });
        membership.read_roster().await?;
        membership.resume_time();
        Ok(membership)
    }

    /// Founds the cluster if it has no members. Otherwise the node gets work once it answers.
    pub async fn join(self: &Arc<Self>) -> Result<()> {
        if self.state.lock().stored.coordinator.is_none() {
            self.stand().await?;
        }
        *self.awake.lock() = self.runtime().now_counting_sleep();
        self.runtime().spawn(self.clone().keep_beating());
        self.runtime().spawn(self.clone().keep_probing_store());
        self.runtime().spawn(self.clone().keep_connecting());
        Ok(())
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.roster.lock().clone()
    }

    /// The last few, newest first.
    pub fn rosters(&self) -> Arc<[Arc<Roster>]> {
        self.rosters.lock().clone()
    }

    /// The member with this id, if it has work or has lately had some.
    pub fn recent_member(&self, id: MemberId) -> Option<Member> {
        self.rosters().iter().find_map(|roster| roster.member(id)).cloned()
    }

    /// Ends once `seen` is no longer the newest roster.
    pub async fn changed_from(&self, seen: &Arc<Roster>) {
        let changed = self.roster_changed.notified();
        if Arc::ptr_eq(&self.roster(), seen) {
            changed.await;
        }
    }

    /// Ends once this member is given no more work.
    pub async fn until_out(&self, id: MemberId) {
        while let Some(roster) = Some(self.roster()).filter(|roster| roster.serves(id)) {
            self.changed_from(&roster).await;
        }
    }

    /// One call, which ends early if the member loses its work.
    pub async fn ask_while_it_serves(
        &self,
        member: &Member,
        request: Request,
        patience: Duration,
    ) -> Result<Reply> {
        tokio::select! {
            biased;
            reply = self.messenger.ask(member, request, patience) => reply,
            () = self.until_out(member.id) => Err(Error::unavailable(format!("{} has failed", member.url))),
        }
    }

    /// Whether it serves by a roster that is still being renewed, or serves and has lately answered this node.
    pub fn is_at_work(&self, member: &Member) -> bool {
        let is_current = self.state.lock().learned.elapsed() < ABANDONED_AFTER;
        self.roster().serves(member.id) && (is_current || self.messenger.has_heard(member, SLOW_WINDOW))
    }

    /// For work that can wait, and would be in the way of the successors of owners that have just failed.
    pub async fn until_takeovers_are_done(&self) {
        let lost = *self.owner_lost.lock();
        if let Some(lost) = lost {
            sleep_until(lost + SLOW_WINDOW).await;
        }
    }

    /// The same, also for an `owner` that has failed too lately for the roster to show it.
    pub async fn until_no_takeover_from(&self, owner: Option<MemberId>) {
        let (roster, asked) = (self.roster(), Instant::now());
        // guard jobs-ask-the-owner: `**owner != self.me` -> `$ && false`
        if let Some(owner) = owner.and_then(|id| roster.member(id)).filter(|owner| **owner != self.me)
            && self.messenger.ask_directly(owner, Liveness::Time, PROMPT).await.is_err()
        {
            let _or_it_stays = timeout_at(asked + 2 * SILENT_AFTER, self.until_out(owner.id)).await;
        }
        self.until_takeovers_are_done().await;
    }

    pub fn owners_changed(&self) -> Instant {
        *self.owners_changed.lock()
    }

    /// A number that the nodes which see the same members and moves share, and that none had before this one started.
    /// Growth changes a `partition`'s owner unseen, so only one of its possible owners has the shared number.
    pub fn digest(&self, partition: PartitionKey) -> u64 {
        let roster = self.roster();
        let lives = roster.serving().iter().chain([&self.me]).map(|member| member.id).sorted().dedup();
        // A failover may have lost what a partition's owner gave out before it moved.
        // guard moves-change-first-ids: `roster.pins()` -> `$.take(0)`
        let moves = roster.pins().flat_map(|(key, owner)| [key.tree, key.number.into(), owner]);
        // guard growth-changes-first-ids: `!self.is_me(roster.first_choice(partition))` -> `$ && false`
        let own = Some(self.me.id).filter(|_| !self.is_me(roster.first_choice(partition)));
        lives.chain(moves).chain(own).fold(0, |digest, id| mix(digest ^ id))
    }

    pub fn is_me(&self, member: Option<&Member>) -> bool {
        member.is_some_and(|member| member.id == self.me.id)
    }

    /// Refuses a call that is meant for another life, or comes from another cluster.
    pub async fn admit(&self, Address { from, to }: Address) -> Result<()> {
        // guard addressee: `to != self.me.id` -> `$ && false`
        if to.is_some_and(|to| to != self.me.id) {
            return Err(Error::unavailable(format!("another node is at {} now", self.me.url)));
        }
        // guard callers-witness: if $ && false
        if !self.shares_store_with(from).await? {
            return Err(Error::unavailable(format!("the node at {} uses another store", self.me.url)));
        }
        Ok(())
    }

    /// For a call to the member that serves at `url`.
    pub fn address_of(&self, url: &str) -> Option<Address> {
        let to = self.roster().serving().iter().find(|member| member.url == url)?.id;
        Some(Address { from: self.me.id, to: Some(to) })
    }

    /// Whether the cluster goes on without this node, and out of its reach.
    pub fn is_cut_off(&self) -> bool {
        let state = self.state.lock();
        state.has_had_seat
            && state.coordinator.is_none()
            && state.pulse.is_silent()
            && !state.stored.serving().any(|member| *member == self.me)
    }

    /// A client is waiting for an append here.
    pub fn note_client(&self) {
        self.client_called.store(true, Ordering::Relaxed);
    }

    pub fn note_work(&self, partition: PartitionKey, work: u64) {
        self.meters.lock().iter_mut().for_each(|meter| meter.add(partition, work));
        self.has_had_work.store(true, Ordering::Relaxed);
    }

    /// For an append that this node has saved as its owner.
    pub fn note_append(&self, took: Duration) {
        self.appends.lock().note(took);
    }

    /// For a command with so much `work` that this node has taken to the partition's `owner`, which may be itself.
    pub fn note_outcome(&self, partition: PartitionKey, owner: MemberId, work: u64, outcome: Outcome) {
        self.failures.lock().note((partition, owner), work, outcome);
        self.pace.lock().note(outcome);
    }

    /// Hands this node's work over, if and when another can do it.
    pub fn offer_to_leave(&self) {
        self.state.lock().plan = Plan::Drain;
    }

    /// Gives up this node's work, and returns once the others have heard of that.
    pub async fn leave(&self) {
        self.state.lock().plan = Plan::Leave;
        let began = Instant::now();
        let unseated = async {
            let last_step = || self.owners_changed().max(began);
            while self.state.lock().stored.seat(self.me.id).is_some() {
                if last_step().elapsed() > LEAVING_TIME {
                    return false;
                }
                sleep(HEARTBEAT / 4).await;
            }
            true
        };
        if timeout(LONGEST_LEAVING, unseated).await != Ok(true) {
            tracing::warn!("cannot leave the roster; the others will find this node silent");
        }
        sleep(3 * HEARTBEAT).await;
    }

    fn runtime(&self) -> &Runtime {
        self.store.runtime()
    }

    /// Up to so many at random, of those that have a seat and are `wanted`. Those that serve come first.
    fn some_others(&self, count: usize, wanted: impl Fn(&Member) -> bool) -> Vec<Member> {
        let state = self.state.lock();
        let seats = state.stored.seats.iter();
        seats
            .filter(|seat| seat.member.url != self.me.url && wanted(&seat.member))
            .sorted_by_cached_key(|seat| (!seat.is_serving, self.runtime().random()))
            .take(count)
            .map(|seat| seat.member.clone())
            .collect()
    }

    async fn shares_store_with(&self, id: MemberId) -> Result<bool> {
        let is_known = id == self.me.id || self.state.lock().stored.seat(id).is_some();
        Ok(is_known || self.gate.finds_witness_of(id).await?)
    }

    async fn keep_beating(self: Arc<Self>) {
        let mut next_beat = Instant::now();
        // A node that has stopped must not be given work in the moment before it exits.
        while self.runtime().unless_stopped().is_ok() {
            let now = Instant::now();
            self.state.lock().excuse_own_stall();
            let is_beat = now >= next_beat;
            if is_beat {
                next_beat = (next_beat + HEARTBEAT).max(now + HEARTBEAT / 2);
                self.beat();
            }
            let wake = {
                let state = &mut *self.state.lock();
                self.lead(state);
                self.campaign(state, is_beat);
                let wake =
                    if state.is_anyone_late() { next_beat.min(now + HEARTBEAT / 8) } else { next_beat };
                *state.due.insert(wake)
            };
            sleep_until(wake).await;
        }
    }

    async fn keep_connecting(self: Arc<Self>) {
        loop {
            sleep(RECONNECT).await;
            let State { stored, coordinator, .. } = &mut *self.state.lock();
            // A lone owner has nobody to leave its work to.
            if stored.seats.iter().filter(|seat| seat.member.role == Role::Ingest).count() < 2 {
                continue;
            }
            for other in stored.seats.iter().map(|seat| &seat.member).filter(|other| other.url != self.me.url)
            {
                match coordinator {
                    Some(coordinator) if other.role == Role::Ingest => {
                        coordinator.detector.watch(other).pulse.expect_connections();
                    }
                    None if self.me.role == Role::Ingest && stored.coordinator == Some(other.id) => {}
                    _ => continue,
                }
                self.runtime().spawn(self.clone().connect(other.clone()));
            }
        }
    }

    fn beat(self: &Arc<Self>) {
        if self.me.role == Role::Ingest {
            self.stay_awake();
        }
        self.messenger.forget_old_commands();
        // A node that cannot read the roster learns of its successor from any member.
        let is_stale = self.state.lock().learned.elapsed() > ABANDONED_AFTER;
        let any_member = is_stale.then(|| self.some_others(1, |_| true).pop()).flatten();
        let times = self.runtime().cpu_times();
        let [load, recent] = self.meters.lock().each_mut().map(|meter| meter.read(times));
        let mut state = self.state.lock();
        if self.client_called.swap(false, Ordering::Relaxed) {
            state.last_client = Some(Instant::now());
        }
        self.ask_if_in_doubt(&mut state);
        self.pass_on_a_stop(&state);
        let progress = state.probing.report(&self.store);
        let (stuck, has_failed_probes) = (self.failures.lock().stuck(), state.probing.has_lately_failed());
        let (pace, has_had_work) = (self.pace.lock().read(), self.has_had_work.load(Ordering::Relaxed));
        let (plan, first_copy, append) =
            (state.plan, self.store.usual_first_copy(), self.appends.lock().usual());
        let report = Report {
            progress,
            has_failed_probes,
            stuck,
            plan,
            load,
            recent,
            pace,
            first_copy,
            append,
            has_had_work,
        };
        let version = state.stored.version;
        let coordinator = state.stored.coordinator().filter(|&coordinator| *coordinator != self.me).cloned();
        // One stalled heartbeat must not hold up the next.
        for to in coordinator.iter().chain(&any_member).dedup() {
            self.runtime().spawn(self.clone().send_heartbeat(to.clone(), version, report.clone()));
        }
        self.call_twin(&state.stored);
        let is_last = || state.stored.serving().all(|other| other.role != self.me.role);
        match coordinator {
            Some(to) if state.pulse.is_silent() && is_last() => {
                self.runtime().spawn(self.clone().claim_last_seat(to, version, report));
            }
            Some(_) => {}
            None => state.report = Some(report),
        }
    }

    async fn send_heartbeat(self: Arc<Self>, to: Member, version: u64, report: Report) {
        let time = self.runtime().clock.kept_time();
        let heartbeat = Liveness::Heartbeat { from: self.me.clone(), version, report: report.into(), time };
        let sent = Instant::now();
        let reply = self.messenger.ask_directly(&to, heartbeat, SLOW_WINDOW).await;
        let Ok(Reply::Roster { newer, report, probe, time }) = reply else {
            self.store.metrics().failed_heartbeats.inc();
            return;
        };
        let mut state = self.state.lock();
        state.contact.note_news();
        if let Some(time) = time.filter(|_| state.stored.coordinator == Some(to.id)) {
            state.pulse.note_answer(sent.elapsed());
            // guard coordinators-clock: `self.runtime().clock.follow(time, sent)` -> `let _ = time`
            self.runtime().clock.follow(time, sent);
            state.report = report.map(|report| *report);
            state.wanted_probe = probe;
        }
        if let Some(newer) = newer {
            self.install(&mut state, (*newer).into());
        }
    }

    /// None of its role serves. So the coordinator must hear of this node, if only through a third.
    async fn claim_last_seat(self: Arc<Self>, to: Member, version: u64, report: Report) {
        let heartbeat =
            Liveness::Heartbeat { from: self.me.clone(), version, report: report.into(), time: None };
        let _shown_by_the_roster = self.messenger.ask(&to, Request::Liveness(heartbeat), SLOW_WINDOW).await;
    }
}
