//! While the coordinator is late or slow: watches the store for its successor, or becomes that.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use rootline_protocol::Result;
use tokio::time::{Instant, sleep, sleep_until};

use super::install::UNWRITTEN_MS;
use super::{Membership, State};
use crate::base::Backoff;
use crate::cluster::Reply;
use crate::cluster::detector::Health;
use crate::cluster::election::{Candidate, is_turn_of};
use crate::cluster::messages::Liveness;
use crate::cluster::timing::{ABANDONED_AFTER, HEARTBEAT, PROMPT, SILENT_AFTER, STALE_AFTER, WRITE_GAP};
use crate::format::roster::{Member, MemberId, StoredRoster};

impl Membership {
    pub(super) fn campaign(self: &Arc<Self>, state: &mut State, is_beat: bool) {
        state.doubting = state.misses_coordinator().then(|| state.doubting.unwrap_or_else(Instant::now));
        let Some(began) = state.doubting else { return state.candidate = None };
        if state.has_doubts() && !std::mem::replace(&mut state.is_at_store, true) {
            self.runtime().spawn(self.clone().watch_roster());
        }
        let has_read = state.read > began && state.read.elapsed() < STALE_AFTER;
        let is_winning = state.candidate.as_ref().is_some_and(|candidate| candidate.wins(&state.stored));
        let may_poll = (has_read || began.elapsed() < ABANDONED_AFTER) && !state.has_left(self.me.id);
        if !may_poll || !(is_winning || is_turn_of(&self.me, &state.stored, began.elapsed())) {
            return state.candidate = None;
        }
        if let Some(lost) = state.stored.coordinator.filter(|_| is_beat || state.candidate.is_none()) {
            for seat in state.stored.seats.iter().filter(|seat| seat.member.url != self.me.url) {
                self.runtime().spawn(self.clone().poll(seat.member.url.clone(), lost));
            }
        }
        let failed = self.judge_as_candidate(state);
        if is_winning && has_read && state.may_stand() {
            self.announce(state, failed);
        }
    }

    fn judge_as_candidate(&self, state: &mut State) -> Vec<(MemberId, Health)> {
        let (has_clients, heeds_slowness) = (state.has_clients(), state.heeds_slowness());
        let has_stood_still = state.candidate.is_none() && !state.is_sound();
        let new = || Candidate::new(&self.me, !state.has_had_seat, &state.stored);
        let candidate = state.candidate.get_or_insert_with(new);
        candidate.has_clients = has_clients;
        let detector = &mut candidate.coordinator.detector;
        if has_stood_still {
            // The others may be doing the same.
            detector.excuse(HEARTBEAT);
        }
        detector.watch(&self.me).pulse.note_answer(Duration::ZERO);
        if let Some(last) = state.stored.coordinator().map(|last| detector.watch(last))
            && !last.pulse.is_gone()
        {
            (last.pulse, last.report) = (state.pulse.clone(), state.report.clone());
        }
        let announced = state.failed.keys().copied().collect();
        let failed = candidate.coordinator.find_failed(&state.stored, announced, heeds_slowness);
        failed.iter().map(|watch| (watch.member.id, watch.health)).collect()
    }

    /// A node on a copy of the store may have lost the same coordinator.
    async fn poll(self: Arc<Self>, url: String, lost: MemberId) -> Result<()> {
        let sent = Instant::now();
        let Reply::Vote { member, agrees } = self.messenger.poll(&url, lost).await? else { return Ok(()) };
        // guard voters-witness: `self.shares_store_with(member.id).await?` -> `true`
        if member.url == url && self.shares_store_with(member.id).await? {
            let State { candidate, stored, .. } = &mut *self.state.lock();
            if let Some(candidate) = candidate.as_mut().filter(|_| stored.coordinator == Some(lost)) {
                candidate.note_answer(stored, member, agrees, sent.elapsed());
            }
        }
        Ok(())
    }

    async fn watch_roster(self: Arc<Self>) {
        let (began, mut backoff) = (Instant::now(), Backoff::new(HEARTBEAT, WRITE_GAP));
        let doubted = self.state.lock().stored.coordinator().cloned();
        while self.state.lock().has_doubts() {
            let round = async {
                self.read_roster().await?;
                self.state.lock().read = Instant::now();
                if self.state.lock().may_stand() { self.stand().await } else { Ok(()) }
            };
            let _tried_again =
                round.await.inspect_err(|error| tracing::warn!(%error, "cannot reach the roster"));
            // An election takes seconds at most. After that, this node is the one cut off.
            sleep(if began.elapsed() < ABANDONED_AFTER {
                HEARTBEAT / 2
            } else {
                backoff.pause(self.runtime())
            })
            .await;
        }
        let mut state = self.state.lock();
        state.is_at_store = false;
        // One that was replaced for being slow needs longer to find its successor.
        if let Some((successor, last)) = state.coordinator.as_mut().zip(doubted) {
            let pulse = &mut successor.detector.watch(&last).pulse;
            if pulse.silence() < SILENT_AFTER {
                pulse.excuse(SILENT_AFTER);
                self.runtime().spawn(self.clone().probe(last));
            }
        }
    }

    /// Writes itself in as the coordinator. Another may be quicker.
    pub(super) async fn stand(&self) -> Result<()> {
        let (stored, learned, is_unheard, is_first_roster) = {
            let state = self.state.lock();
            let is_first_roster = !state.has_had_seat && state.rosters_without_seat == 1;
            (state.stored.clone(), state.learned, !state.pulse.has_answered, is_first_roster)
        };
        // What the time of a coordinator that it has never heard may have come to.
        let latest_ms = stored.written_ms.filter(|_| is_unheard).map(|ms| ms + UNWRITTEN_MS);
        if let Some(latest_ms) = latest_ms {
            // A coordinator that lives would renew the roster during every such wait.
            let wait = self.runtime().clock.wait_for(latest_ms) * is_first_roster.into();
            join(sleep(wait), self.ask_for_the_time(&stored)).await;
        }
        if stored.version > 0 {
            sleep_until(learned + WRITE_GAP).await;
        }
        let next = {
            let state = &mut *self.state.lock();
            state.excuse_own_stall();
            if state.stored.version != stored.version || !state.may_stand() {
                return Ok(());
            }
            latest_ms.inspect(|&ms| self.runtime().clock.take_back_leap(ms));
            let (found, stored) = (self.judge_as_candidate(state), state.with_heirs());
            let failed = found.iter().map(|&(id, _)| id).chain(state.failed.keys().copied());
            let Candidate { coordinator, has_clients, .. } = state.candidate.as_mut().expect("it has judged");
            let led = StoredRoster {
                coordinator: Some(self.me.id),
                coordinator_has_clients: *has_clients,
                ..stored
            };
            coordinator.revise(&led, failed)
        };
        self.write_roster(next).await
    }

    /// Members that live have gone on with it.
    pub(super) async fn ask_for_the_time(&self, stored: &StoredRoster) {
        let ask = async |member: &Member| {
            if let Ok(Reply::Time(Some(time))) =
                self.messenger.ask_directly(member, Liveness::Time, PROMPT).await
            {
                self.runtime().clock.catch_up(time.as_millis() as u64);
            }
        };
        let others = stored.seats.iter().map(|seat| &seat.member).filter(|member| member.url != self.me.url);
        join_all(others.map(ask)).await;
    }
}
