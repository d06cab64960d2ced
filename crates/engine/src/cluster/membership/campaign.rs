//! While the coordinator is late or slow: watches the store for its successor, or becomes that.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use rootline_protocol::Result;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Membership;
use super::install::UNWRITTEN_MS;
use crate::base::Backoff;
use crate::cluster::Reply;
use crate::cluster::election::{self, Candidate};
use crate::cluster::messages::Liveness;
use crate::cluster::timing::{ABANDONED_AFTER, HEARTBEAT, PROMPT, WRITE_GAP};
use crate::format::roster::{Member, MemberId, StoredRoster};

impl Membership {
    pub(super) async fn campaign(self: Arc<Self>) {
        let (began, mut lost_since) = (Instant::now(), None);
        let mut backoff = Backoff::new(HEARTBEAT, WRITE_GAP);
        while self.should_campaign(&self.state.lock()) {
            let round = async {
                self.read_roster().await?;
                let (has_lost, turn) = {
                    let state = self.state.lock();
                    // One that has left only watches for the successor.
                    let has_lost = state.coordinator.is_none()
                        && !state.has_left(self.me.id)
                        && state.has_lost_coordinator();
                    (has_lost, election::turn(&state.stored, &self.me))
                };
                lost_since = has_lost.then(|| lost_since.unwrap_or_else(Instant::now));
                if lost_since.is_some_and(|since| since.elapsed() >= turn) {
                    self.stand().await
                } else {
                    Ok(false)
                }
            };
            let is_close = round.await.inspect_err(|error| tracing::warn!(%error, "cannot reach the roster"));
            // An election takes seconds at most. After that, this node is the one cut off.
            let is_urgent = is_close == Ok(true) || began.elapsed() < ABANDONED_AFTER;
            sleep(if is_urgent { HEARTBEAT / 2 } else { backoff.pause(self.runtime()) }).await;
        }
        self.state.lock().is_at_store = false;
    }

    /// Writes itself in as the coordinator if it may, and says whether it might. Another may be quicker.
    pub(super) async fn stand(&self) -> Result<bool> {
        let (stored, learned, mut candidate) = {
            let state = self.state.lock();
            let (is_new, has_clients) = (!state.has_had_seat, state.has_clients());
            let candidate = Candidate {
                me: self.me.clone(),
                is_new,
                has_clients,
                supporters: Vec::new(),
                gone: Vec::new(),
            };
            (state.stored.clone(), state.learned, candidate)
        };
        let unanswered = self.poll(&stored, &mut candidate).await;
        if !candidate.wins(&stored) {
            if learned.elapsed() < ABANDONED_AFTER {
                return Ok(false);
            }
            candidate.gone = unanswered;
        }
        let (is_unheard, is_first_roster) = {
            let state = self.state.lock();
            (!state.pulse.has_answered, !state.has_had_seat && state.rosters_without_seat == 1)
        };
        // What the time of a coordinator that it has never heard may have come to.
        let latest_ms = stored.written_ms.filter(|_| is_unheard).map(|ms| ms + UNWRITTEN_MS);
        if stored.version > 0 {
            self.announce_silent_coordinator(&stored);
            if let Some(latest_ms) = latest_ms {
                // A coordinator that lives would renew the roster during every such wait.
                let wait = self.runtime().clock.wait_for(latest_ms) * is_first_roster.into();
                join(sleep(wait), self.ask_for_the_time(&stored)).await;
            }
            sleep_until(learned + WRITE_GAP).await;
        }
        let next = {
            let state = self.state.lock();
            if state.stored.version != stored.version || !state.has_lost_coordinator() {
                return Ok(true);
            }
            if let Some(latest_ms) = latest_ms {
                self.runtime().clock.take_back_leap(latest_ms);
            }
            candidate.first_roster(&stored, (state.pulse.clone(), state.report.clone()), state.is_sound())
        };
        self.write_roster(next).await?;
        let state = self.state.lock();
        if state.coordinator.is_some() {
            self.tell_all(&state, || Liveness::Elected(state.stored.clone()));
        }
        Ok(true)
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

    fn announce_silent_coordinator(&self, stored: &StoredRoster) {
        let mut state = self.state.lock();
        if state.stored.version == stored.version && state.pulse.is_silent() {
            self.announce_silent(&mut state, Vec::from_iter(stored.coordinator));
        }
    }

    /// Gathers supporters until there are enough. Returns the addresses at which the call failed.
    async fn poll(&self, stored: &StoredRoster, candidate: &mut Candidate) -> Vec<String> {
        let Some(coordinator) = stored.coordinator else { return Vec::new() };
        let others = stored.seats.iter().map(|seat| &seat.member.url).filter(|&url| *url != self.me.url);
        let ask = |url: &String| {
            let url = url.clone();
            async move {
                timeout(PROMPT, self.supporter_at(&url, coordinator))
                    .await
                    .ok()
                    .and_then(Result::ok)
                    .ok_or(url)
            }
        };
        let (mut replies, mut unanswered) = (others.map(ask).collect::<FuturesUnordered<_>>(), Vec::new());
        while !candidate.wins(stored)
            && let Some(reply) = replies.next().await
        {
            match reply {
                Ok(supporter) => candidate.supporters.extend(supporter),
                Err(url) => unanswered.push(url),
            }
        }
        unanswered
    }

    /// A node on a copy of the store may have lost the same coordinator.
    async fn supporter_at(&self, url: &str, coordinator: MemberId) -> Result<Option<Member>> {
        let Reply::Member(member) = self.messenger.poll(url, coordinator).await? else { return Ok(None) };
        // guard voters-witness: `self.shares_store_with(member.id).await?.then_some(member)`
        //   -> `Some(member)`
        Ok(self.shares_store_with(member.id).await?.then_some(member))
    }
}
