//! One node's part in the cluster. Five times a second it sends a heartbeat, or `lead`s if it is the
//! coordinator. While the coordinator is late it `campaign`s, and it `answer`s the same from the others.

mod answer;
mod campaign;
mod lead;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Code, Error, Result, Role};
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::coordinator::Coordinator;
use super::load::Meter;
use super::messages::{Liveness, Report};
use super::pulse::Pulse;
use super::timing::{HEARTBEAT, LATE_AFTER, SILENT_AFTER, SLOW_WINDOW, STORE_CHECK, WRITE_GAP};
use super::{Messenger, Reply, Roster};
use crate::base::id::mix;
use crate::base::{Peers, Runtime};
use crate::format::names::{PartitionKey, ROSTER};
use crate::format::roster::{Member, StoredRoster};
use crate::store::Store;

/// Any host name fits, and the roster stays small.
const URL_BYTES: usize = 300;
/// Time to replace a dead coordinator, and for its successor to write.
const LEAVING_TIME: Duration = Duration::from_secs(6);
/// A node stops once another has served at its address through this many rosters. A dead one lasts three at most.
const TWIN_ROSTERS: u32 = 8;
/// A node that can be called has a seat well before this many.
const UNSEATED_ROSTERS: u32 = 6;

pub struct Membership {
    pub me: Member,
    pub messenger: Messenger,
    store: Store,
    roster: Arc<Mutex<Arc<Roster>>>,
    roster_changed: Notify,
    state: Mutex<State>,
    meter: Mutex<Meter>,
    client_called: AtomicBool,
}

struct State {
    stored: StoredRoster,
    /// When this node learned of `stored`, which is after it was written.
    learned: Instant,
    /// Present while `stored` names this node.
    coordinator: Option<Coordinator>,
    /// The coordinator's, while that is another node.
    pulse: Pulse,
    /// A task is writing the roster, or campaigning.
    is_at_store: bool,
    has_had_seat: bool,
    is_leaving: bool,
    reaches_store: bool,
    /// When this node last stood still, or did not reach the store.
    troubled: Option<Instant>,
    last_client: Option<Instant>,
    twin_rosters: u32,
    rosters_without_seat: u32,
}

impl Membership {
    /// Founds the cluster if it has no members. Otherwise the node gets work once it answers at `url`.
    pub async fn join(store: Store, peers: Arc<dyn Peers>, role: Role, url: String) -> Result<Arc<Self>> {
        if url.len() > URL_BYTES {
            return Err(Code::BadRequest.error(format!("this node's URL has over {URL_BYTES} bytes")));
        }
        let (runtime, roster) = (store.runtime().clone(), Arc::default());
        let membership = Arc::new(Membership {
            messenger: Messenger::new(peers, runtime.clone(), url.clone(), Arc::clone(&roster)),
            me: Member { id: runtime.random(), role, url },
            store,
            roster,
            roster_changed: Notify::new(),
            state: Mutex::new(State::new()),
            meter: Mutex::new(Meter::new(runtime.busy_time())),
            client_called: false.into(),
        });
        membership.read_roster().await?;
        if membership.state.lock().stored.coordinator.is_none() {
            membership.stand().await?;
        }
        runtime.spawn(membership.clone().keep_beating());
        runtime.spawn(membership.clone().keep_checking_store());
        Ok(membership)
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.roster.lock().clone()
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

    /// Gives up this node's work, and returns once the others have heard of that.
    pub async fn leave(&self) {
        self.state.lock().is_leaving = true;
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

    async fn keep_beating(self: Arc<Self>) {
        let mut beats = interval(HEARTBEAT);
        beats.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            let stall = beats.tick().await.elapsed();
            if stall > HEARTBEAT {
                self.state.lock().note_stall(stall);
            }
            self.beat();
        }
    }

    fn beat(self: &Arc<Self>) {
        let load = self.meter.lock().read(self.runtime().busy_time());
        let mut state = self.state.lock();
        if self.client_called.swap(false, Ordering::Relaxed) {
            state.last_client = Some(Instant::now());
        }
        let report = Report { reaches_store: state.reaches_store, is_leaving: state.is_leaving, load };
        if state.coordinator.is_some() {
            return self.lead(&mut state, report);
        }
        if let Some(coordinator) = state.stored.coordinator() {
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
        let heartbeat = Liveness::Heartbeat { coordinator: to.id, from: self.me.clone(), version, report };
        let sent = Instant::now();
        let reply = self.messenger.ask_directly(&to.url, heartbeat, SLOW_WINDOW).await;
        let Ok(Reply::Roster { newer, is_coordinator, reaches_store }) = reply else {
            self.store.metrics().failed_heartbeats.inc();
            return;
        };
        let mut state = self.state.lock();
        if is_coordinator && state.stored.coordinator == Some(to.id) {
            state.pulse.note_answer(sent.elapsed());
            state.pulse.reaches_store = reaches_store;
        }
        if let Some(newer) = newer {
            self.install(&mut state, newer);
        }
    }

    /// Tests this node's way to the store whenever a request has stalled, and then until it works.
    async fn keep_checking_store(self: Arc<Self>) {
        let stalls = &self.store.metrics().store_stalls;
        let (mut seen, mut reaches_store) = (stalls.get(), true);
        loop {
            sleep(HEARTBEAT).await;
            if std::mem::replace(&mut seen, stalls.get()) != seen || !reaches_store {
                reaches_store = self.store.works_within(STORE_CHECK).await;
                self.state.lock().note_store_check(reaches_store);
                sleep(WRITE_GAP / 2).await;
            }
        }
    }

    async fn read_roster(&self) -> Result<()> {
        let known = self.state.lock().stored.version;
        self.install_from_store(known, self.store.load_roster().await?)
    }

    /// Writes `next` unless the roster that it was made from has been replaced.
    async fn write_roster(&self, next: StoredRoster) -> Result<()> {
        self.install_from_store(next.version, self.store.replace_roster(next).await?)
    }

    /// `found` was read after the store had had version `known`.
    fn install_from_store(&self, known: u64, found: StoredRoster) -> Result<()> {
        if found.version < known {
            return Err(self.store.has_lost(&ROSTER.into()));
        }
        self.install(&mut self.state.lock(), found);
        Ok(())
    }

    fn install(&self, state: &mut State, stored: StoredRoster) {
        if stored.version <= state.stored.version {
            return;
        }
        if stored.coordinator != state.stored.coordinator {
            let coordinator = stored.coordinator();
            tracing::info!(url = coordinator.map(|member| &member.url), "the coordinator changed");
            state.coordinator = self.is_me(coordinator).then(|| Coordinator::new(&stored));
            let is_my_last_life =
                !state.has_had_seat && coordinator.is_some_and(|last| last.url == self.me.url);
            state.pulse = if coordinator.is_none() || is_my_last_life { Pulse::gone() } else { Pulse::new() };
        }
        state.has_had_seat |= stored.seat(self.me.id).is_some();
        state.rosters_without_seat =
            if stored.seat(self.me.id).is_some() { 0 } else { state.rosters_without_seat + 1 };
        if state.rosters_without_seat == UNSEATED_ROSTERS && !state.is_leaving {
            tracing::warn!(
                url = self.me.url,
                "this node gets no work, since the coordinator cannot call it; check --advertise"
            );
        }
        self.stop_if_address_is_taken(state, &stored);
        let roster = Roster::new(&stored);
        if !roster.is_same(&self.roster()) {
            let is_serving = roster.serving().contains(&self.me);
            tracing::info!(members = roster.serving().len(), is_serving, suspended = ?stored.seats.iter().filter(|seat| !seat.is_serving).map(|seat| &seat.member.url).collect_vec(), "the roster changed");
            self.store.metrics().live_members.set(roster.serving().len() as i64);
            *self.roster.lock() = Arc::new(roster);
            self.roster_changed.notify_waiters();
        }
        (state.stored, state.learned) = (stored, Instant::now());
    }

    /// Calls meant for the other node might reach this one, so it must not stay.
    fn stop_if_address_is_taken(&self, state: &mut State, stored: &StoredRoster) {
        let has_twin = stored.serving().any(|other| other.url == self.me.url && other.id != self.me.id);
        state.twin_rosters = if has_twin { state.twin_rosters + 1 } else { 0 };
        if state.twin_rosters > TWIN_ROSTERS {
            let cause =
                format!("another running node advertises {}; give each its own --advertise", self.me.url);
            self.runtime().stop(Error::unavailable(cause));
        }
    }

    fn should_campaign(&self, state: &State) -> bool {
        let has_left = state.is_leaving && state.stored.seat(self.me.id).is_none();
        state.coordinator.is_none() && !has_left && state.doubts_coordinator(LATE_AFTER)
    }
}

impl State {
    fn new() -> Self {
        State {
            stored: StoredRoster::default(),
            learned: Instant::now(),
            coordinator: None,
            pulse: Pulse::gone(),
            is_at_store: false,
            has_had_seat: false,
            is_leaving: false,
            reaches_store: true,
            troubled: None,
            last_client: None,
            twin_rosters: 0,
            rosters_without_seat: 0,
        }
    }

    /// Whether this node is fit to call another slow.
    fn is_sound(&self) -> bool {
        self.reaches_store && self.troubled.is_none_or(|troubled| troubled.elapsed() > SLOW_WINDOW)
    }

    fn has_clients(&self) -> bool {
        self.last_client.is_some_and(|called| called.elapsed() < SILENT_AFTER)
    }

    fn doubts_coordinator(&self, patience: Duration) -> bool {
        self.pulse.silence() > patience || (self.is_sound() && self.pulse.is_slow())
    }

    fn note_stall(&mut self, stall: Duration) {
        self.troubled = Some(Instant::now());
        self.pulse.excuse(stall);
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.excuse(stall);
        }
    }

    fn note_store_check(&mut self, reaches_store: bool) {
        if !std::mem::replace(&mut self.reaches_store, reaches_store) {
            self.troubled = Some(Instant::now());
        }
    }
}
