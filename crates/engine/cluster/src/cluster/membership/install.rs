//! Takes in each new version of the roster, from the store or from the coordinator.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rootline_protocol::Result;
use tokio::time::Instant;

use super::{Membership, State};
use crate::base::Trace;
use crate::cluster::Roster;
use crate::cluster::coordinator::Coordinator;
use crate::cluster::detector::{Health, peers};
use crate::cluster::messages::Liveness;
use crate::cluster::pulse::Pulse;
use crate::cluster::roster::last_resorts;
use crate::cluster::timing::{FORGOTTEN_AFTER, HEARTBEAT, RENEWAL, SLOW_WINDOW};
use crate::format::names::ROSTER;
use crate::format::placement::Placement;
use crate::format::roster::{MemberId, StoredRoster};

/// A node that can be called has a seat well before this many.
const UNSEATED_ROSTERS: u32 = 6;

/// More than a node can have missed: one that is written again must be news to every member.
const UNSEEN_ROSTERS: u64 = 1 << 32;

/// A partition's former owners are known for so many changes.
const KEPT_ROSTERS: usize = 16;

/// Quick restarts under 0.5.1 may have put the cluster's time some seconds ahead of the store's.
const NOTABLY_AHEAD: Duration = Duration::from_secs(60);

/// How far the cluster's time may have come past the roster's before that was due again.
pub(super) const UNWRITTEN_MS: u64 = RENEWAL.saturating_add(HEARTBEAT).as_millis() as u64;

impl Membership {
    pub async fn read_roster(&self) -> Result<()> {
        let known = self.state.lock().stored.version;
        self.install_from_store(known, self.store.load_roster().await?).await
    }

    /// For a node that starts: goes on from the cluster's time, whatever the store's clock shows by now.
    pub(super) fn resume_time(&self) {
        let Some(written_ms) = self.state.lock().stored.written_ms else { return };
        let ahead = self.runtime().clock.resume(written_ms + UNWRITTEN_MS);
        self.runtime().clock.catch_up(written_ms);
        if ahead > NOTABLY_AHEAD {
            tracing::warn!(
                ?ahead,
                "the cluster's time is ahead of the store's clock; to set it back, stop every node and delete {ROSTER}*"
            );
        }
    }

    /// Writes `next` unless the roster that it was made from has been replaced.
    pub(super) async fn write_roster(&self, next: StoredRoster) -> Result<()> {
        let up_since_ms = self.next_up_since_ms(&next).await;
        let next = StoredRoster { up_since_ms, written_ms: Some(self.runtime().unix_ms()), ..next };
        let gist = |State { stored, .. }: &State| {
            (stored.coordinator, stored.epoch, stored.pins.clone(), stored.placement.clone())
        };
        let before = gist(&self.state.lock());
        self.install_from_store(next.version, self.store.replace_roster(next).await?).await?;
        // While nodes disagree on a partition's owner, its appends wait.
        let state = self.state.lock();
        if state.coordinator.is_some() && gist(&state) != before {
            self.tell_all(&state, || Liveness::Roster((&state.stored).into()));
        }
        Ok(())
    }

    /// `found` was read after the store had had version `known`.
    async fn install_from_store(&self, known: u64, mut found: StoredRoster) -> Result<()> {
        while found.version < known {
            let last = self.state.lock().stored.clone();
            // One that was deleted has no seats, or those of nodes that have started since and founded it anew.
            if found.seats.iter().any(|seat| last.seat(seat.member.id).is_some()) {
                let mut state = self.state.lock();
                // guard rosters-of-newcomers: if true || $
                if state.has_had_seat {
                    return Err(self.store.has_lost(&ROSTER.into()));
                }
                // A member that has not noticed the loss yet may have passed its roster on. The witness shows a later loss.
                state.stored.version = 0;
                break;
            }
            // If the store has gone back to before all these members, it has lost the witness too.
            self.witness.note_deleted_roster()?;
            self.witness.confirm(Duration::ZERO, &Trace::default()).await?;
            tracing::warn!("something has deleted the roster; writing it again");
            let (version, written_ms) = (last.version + UNSEEN_ROSTERS, Some(self.runtime().unix_ms()));
            let again = StoredRoster { version, written_ms, ..last };
            found = self.store.supersede_roster(found.version, again).await?;
        }
        self.install(&mut self.state.lock(), found);
        Ok(())
    }

    pub(super) fn install(&self, state: &mut State, stored: StoredRoster) {
        state.contact.note_roster(stored.up_since_ms > state.stored.up_since_ms);
        if stored.version <= state.stored.version {
            return;
        }
        // Another member has written it again.
        let was_deleted =
            state.stored.version > 0 && stored.version - state.stored.version > UNSEEN_ROSTERS / 2;
        if was_deleted && self.witness.note_deleted_roster().is_err() {
            return;
        }
        self.witness.note_roster(&stored);
        if let Some(written_ms) = stored.written_ms {
            self.runtime().clock.catch_up(written_ms);
        }
        if stored.coordinator != state.stored.coordinator {
            let coordinator = stored.coordinator();
            tracing::info!(url = coordinator.map(|member| &member.url), "the coordinator changed");
            let prepared = state.candidate.take().map(|candidate| candidate.coordinator);
            state.coordinator = self.is_me(coordinator).then(|| prepared.unwrap_or_else(Coordinator::new));
            (state.report, state.doubting) = (None, None);
            let is_my_last_life =
                !state.has_had_seat && coordinator.is_some_and(|last| last.url == self.me.url);
            state.pulse = if coordinator.is_none() || is_my_last_life { Pulse::gone() } else { Pulse::new() };
        }
        state.has_had_seat |= stored.seat(self.me.id).is_some();
        state.rosters_without_seat =
            if stored.seat(self.me.id).is_some() { 0 } else { state.rosters_without_seat + 1 };
        if state.rosters_without_seat == UNSEATED_ROSTERS && !state.has_left(self.me.id) {
            tracing::warn!(
                url = self.me.url,
                "this node gets no work, since the coordinator cannot call it; check --advertise"
            );
        }
        if state.stored.seat(self.me.id).is_none() && last_resorts(&stored).contains(&self.me) {
            tracing::warn!(
                url = self.me.url,
                "the coordinator cannot call this node, which has work only as the last of its role; check --advertise"
            );
        }
        self.count_twin(state, &stored);
        self.store.share(stored.seats.len());
        let peers = peers(&stored, &self.me).map(|seat| &seat.member.url).collect_vec();
        self.store.place_logs(peers.iter().filter(|&&url| *url < self.me.url).count(), peers.len() + 1);
        state
            .failed
            .retain(|&id, due| stored.version < *due && stored.serving().any(|member| member.id == id));
        // guard breaks-end-the-uptime: `state.learned.elapsed() < FORGOTTEN_AFTER` -> `true || $`
        state.was_in_touch = state.learned.elapsed() < FORGOTTEN_AFTER;
        (state.stored, state.learned) = (stored, Instant::now());
        self.publish(state);
    }

    /// Tells the others at once. The next write of the roster may be a second away, and its key may be slow.
    pub(super) fn announce(&self, state: &mut State, failed: Vec<(MemberId, Health)>) {
        let mut members = Vec::new();
        for (id, health) in failed.into_iter().filter(|(id, _)| !state.failed.contains_key(id)) {
            let url = state.stored.seat(id).map(|seat| &seat.member.url);
            match health {
                Health::Silent => tracing::warn!(url, "a node does not answer"),
                _ => tracing::warn!(url, ?health, "a node is far slower than its peers"),
            }
            members.push(id);
        }
        if members.is_empty() {
            return;
        }
        let version = state.stored.version;
        self.expect_suspension(state, &members, state.expected().placement, version);
        state.heirs = state.expected().placement;
        let placement = || state.heirs.clone();
        self.tell_all(state, || Liveness::Failed {
            members: members.clone(),
            placement: placement(),
            version,
        });
    }

    /// Tells those that serve. One that misses the message learns the same from the roster, a little later.
    pub(super) fn tell_all(&self, state: &State, message: impl Fn() -> Liveness) {
        for member in state.expected().serving().filter(|member| member.url != self.me.url) {
            let (messenger, member, message) = (self.messenger.clone(), member.clone(), message());
            self.runtime().spawn(async move { messenger.ask_directly(&member, message, SLOW_WINDOW).await });
        }
    }

    /// The version after the sender's may be on its way already, without the suspension. The next one settles it.
    pub(super) fn expect_suspension(
        &self,
        state: &mut State,
        members: &[MemberId],
        heirs: Placement,
        version: u64,
    ) {
        if state.stored.version < version + 2 {
            state.failed.extend(members.iter().map(|&id| (id, version + 2)));
            state.heirs = heirs;
            self.publish(state);
        }
    }

    fn publish(&self, state: &State) {
        let stored = &state.expected();
        // guard announcements-are-no-epochs: `&state.stored` -> `stored`
        let roster = Roster::new(stored).ahead_of(&state.stored);
        if !roster.is_same(&self.roster()) {
            let is_serving = roster.serving().contains(&self.me);
            if roster.serving() != self.roster().serving() {
                tracing::info!(members = roster.serving().len(), is_serving, suspended = ?stored.seats.iter().filter(|seat| !seat.is_serving).map(|seat| (&seat.member.url, seat.strikes)).collect_vec(), "the roster changed");
            }
            self.store.metrics().live_members.set(roster.serving().len() as i64);
            if self.roster().owners().any(|was| !roster.serves(was.id)) {
                *self.owner_lost.lock() = Some(Instant::now());
            }
            if !roster.owners().eq(self.roster().owners()) || roster.placement != self.roster().placement {
                *self.owners_changed.lock() = Instant::now();
            }
            let (roster, earlier) = (Arc::new(roster), self.rosters());
            *self.rosters.lock() =
                [&roster].into_iter().chain(&*earlier).take(KEPT_ROSTERS).cloned().collect();
            *self.roster.lock() = roster;
            self.roster_changed.notify_waiters();
        }
    }
}
