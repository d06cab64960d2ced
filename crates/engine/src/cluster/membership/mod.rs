//! One node's part in the cluster. Five times a second it sends a heartbeat, or `lead`s if it is the
//! coordinator. While the coordinator is late it `campaign`s, and it `answer`s the same from the others.

mod answer;
mod call_back;
mod campaign;
mod install;
mod lead;
mod state;
mod store_check;
mod trial;
mod twins;
mod waking;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Code, Error, Result, Role};
use state::State;
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::gate::Gate;
use super::load::{Busy, Meter};
use super::messages::{Liveness, Plan, Report};
use super::timing::{HEARTBEAT, LATE_AFTER, SLOW_WINDOW, STORE_CHECK};
use super::{Address, Messenger, Reply, Request, Roster};
use crate::base::id::mix;
use crate::base::{Peers, Runtime};
use crate::format::names::PartitionKey;
use crate::format::roster::{Member, MemberId};
use crate::store::{Store, Witness};

/// Any host name fits, and the roster stays small.
const URL_BYTES: usize = 300;
/// Time to replace a dead coordinator, and for its successor to write.
const LEAVING_TIME: Duration = Duration::from_secs(6);

pub struct Membership {
    pub me: Member,
    pub messenger: Messenger,
    peers: Arc<dyn Peers>,
    gate: Arc<Gate>,
    witness: Arc<Witness>,
    store: Store,
    roster: Arc<Mutex<Arc<Roster>>>,
    /// That one and the few before it, newest first.
    rosters: Mutex<Arc<[Arc<Roster>]>>,
    roster_changed: Notify,
    state: Mutex<State>,
    meter: Mutex<Meter>,
    busy: Mutex<Busy>,
    client_called: AtomicBool,
    /// Until when it has followed the cluster's time.
    awake: Mutex<Instant>,
    waking: tokio::sync::Mutex<()>,
}

impl Membership {
    /// Founds the cluster if it has no members. Otherwise the node gets work once it answers at `url`.
    pub async fn join(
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
            messenger: Messenger::new(peers.clone(), runtime.clone(), me.clone(), Arc::clone(&roster)),
            peers,
            me,
            gate: Gate::new(witness.clone(), runtime.clone()),
            witness,
            store,
            roster,
            rosters: Mutex::default(),
            roster_changed: Notify::new(),
            state: Mutex::new(State::new()),
            meter: Mutex::new(Meter::new(runtime.busy_time())),
            busy: Mutex::new(Busy::new(runtime.busy_time())),
            client_called: false.into(),
            awake: Instant::now().into(),
            waking: Default::default(),
        });
        membership.read_roster().await?;
        membership.resume_time();
        if membership.state.lock().stored.coordinator.is_none() {
            membership.stand().await?;
        }
        *membership.awake.lock() = Instant::now();
        runtime.spawn(membership.clone().keep_beating());
        runtime.spawn(membership.clone().keep_checking_store());
        if role == Role::Ingest {
            runtime.spawn(membership.clone().keep_holding_trials());
            runtime.spawn(membership.clone().keep_asking_for_call_backs());
        }
        Ok(membership)
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.roster.lock().clone()
    }

    /// The last few, newest first.
    pub fn rosters(&self) -> Arc<[Arc<Roster>]> {
        self.rosters.lock().clone()
    }

    /// Ends once `seen` is no longer the newest roster.
    pub async fn changed_from(&self, seen: &Arc<Roster>) {
        let changed = self.roster_changed.notified();
        if Arc::ptr_eq(&self.roster(), seen) {
            changed.await;
        }
    }

    /// A number that the nodes which see the same members share, and that none had before this one started.
    pub fn digest(&self) -> u64 {
        let roster = self.roster();
        let lives = roster.serving().iter().chain([&self.me]).map(|member| member.id).sorted().dedup();
        lives.fold(0, |digest, id| mix(digest ^ id))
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
        self.meter.lock().add(partition, work);
    }

    /// Hands this node's work over, if and when another can do it.
    pub fn offer_to_leave(&self) {
        self.state.lock().plan = Plan::Drain;
    }

    /// Gives up this node's work, and returns once the others have heard of that.
    pub async fn leave(&self) {
        self.state.lock().plan = Plan::Leave;
        let unseated = async {
            while self.state.lock().stored.seat(self.me.id).is_some() {
                sleep(HEARTBEAT / 4).await;
            }
        };
        if timeout(LEAVING_TIME, unseated).await.is_err() {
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
        let mut beats = interval(HEARTBEAT);
        beats.set_missed_tick_behavior(MissedTickBehavior::Skip);
        // A node that has stopped must not be given work in the moment before it exits.
        while self.runtime().unless_stopped().is_ok() {
            let stall = beats.tick().await.elapsed();
            if stall > HEARTBEAT {
                self.state.lock().note_stall(stall);
            }
            if self.me.role == Role::Ingest {
                self.stay_awake();
            }
            self.beat();
        }
    }

    fn beat(self: &Arc<Self>) {
        let busy_time = self.runtime().busy_time();
        let (load, busy) = (self.meter.lock().read(busy_time), self.busy.lock().read(busy_time));
        let mut state = self.state.lock();
        if self.client_called.swap(false, Ordering::Relaxed) {
            state.last_client = Some(Instant::now());
        }
        let report = Report { store: state.store_report(), plan: state.plan, busy, load };
        if state.store_checks.report().wait > STORE_CHECK {
            state.troubled = Some(Instant::now());
        }
        if state.coordinator.is_some() {
            return self.lead(&mut state, report);
        }
        self.call_twin(&state.stored);
        if let Some(coordinator) = state.stored.coordinator() {
            if state.pulse.is_silent() && state.stored.serving().all(|other| other.role != self.me.role) {
                self.runtime().spawn(self.clone().claim_last_seat(
                    coordinator.clone(),
                    state.stored.version,
                    report.clone(),
                ));
            }
            // One stalled heartbeat must not hold up the next.
            self.runtime().spawn(self.clone().send_heartbeat(
                coordinator.clone(),
                state.stored.version,
                report,
            ));
        }
        if self.should_campaign(&state) && !std::mem::replace(&mut state.is_at_store, true) {
            self.runtime().spawn(self.clone().campaign());
        }
    }

    async fn send_heartbeat(self: Arc<Self>, to: Member, version: u64, report: Report) {
        let time = self.runtime().clock.kept_time();
        let heartbeat = Liveness::Heartbeat { from: self.me.clone(), version, report, time };
        let sent = Instant::now();
        let reply = self.messenger.ask_directly(&to, heartbeat, SLOW_WINDOW).await;
        let Ok(Reply::Roster { newer, report, wants_store_check, time }) = reply else {
            self.store.metrics().failed_heartbeats.inc();
            return;
        };
        let mut state = self.state.lock();
        if let Some(time) = time.filter(|_| state.stored.coordinator == Some(to.id)) {
            state.pulse.note_answer(sent.elapsed());
            // guard coordinators-clock: `self.runtime().clock.follow(time, sent)` -> `let _ = time`
            self.runtime().clock.follow(time, sent);
            state.report = report;
            state.store_checks.is_wanted |= wants_store_check;
        }
        if let Some(newer) = newer {
            self.install(&mut state, newer);
        }
    }

    /// None of its role serves. So the coordinator must hear of this node, if only through a third.
    async fn claim_last_seat(self: Arc<Self>, to: Member, version: u64, report: Report) {
        let heartbeat = Liveness::Heartbeat { from: self.me.clone(), version, report, time: None };
        let _shown_by_the_roster = self.messenger.ask(&to, Request::Liveness(heartbeat), SLOW_WINDOW).await;
    }

    fn should_campaign(&self, state: &State) -> bool {
        state.coordinator.is_none() && state.doubts_coordinator(LATE_AFTER)
    }
}
