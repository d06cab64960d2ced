//! The cluster's **uptime** is a span in which its store cannot have gone back unnoticed.
//!
//! Members that follow the roster stop when they find an older one. But to nodes that have all just started, a failover
//! looks like any restart. So the roster says when the uptime began, and its writer begins another unless some member has
//! followed it without a break. A member that stops ends the uptime too, since the store may have lost a write and kept the roster.
//!
//! A member that was paused or cut off is **in doubt**: the store may have gone on and back meanwhile, and those that saw it
//! may be gone. That lasts until a member that is not in doubt has answered, or all have. Until then no policy acts on its
//! word, and if it seats or unseats a member, it begins another uptime.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rootline_protocol::{Error, Result};
use tokio::time::{Instant, sleep, timeout};

use super::{Membership, State};
use crate::base::Trace;
use crate::cluster::Reply;
use crate::cluster::messages::Liveness;
use crate::cluster::timing::{ABANDONED_AFTER, FORGOTTEN_AFTER, HEARTBEAT, PROMPT, RENEWAL, SLOW_WINDOW};
use crate::format::roster::{Member, StoredRoster};

/// Whether this node may have missed rosters that the store has lost since.
pub struct Contact {
    /// When it last knew that it was running, and last heard of the roster from the store or a member.
    ran: Instant,
    heard: Instant,
    /// The end of the last break that nobody has vouched for.
    doubt: Option<Instant>,
    /// An epoch of the roster, and since when it has held at least.
    epoch: Option<(u64, Instant)>,
}

impl Contact {
    pub fn new() -> Self {
        Contact { ran: Instant::now(), heard: Instant::now(), doubt: None, epoch: None }
    }

    /// A doubt is of one uptime.
    pub fn note_roster(&mut self, is_of_a_new_uptime: bool) {
        self.note_news();
        self.doubt.take_if(|_| is_of_a_new_uptime);
    }

    pub fn note_news(&mut self) {
        self.doubt();
        self.heard = Instant::now();
    }

    pub fn doubt(&mut self) -> Option<Instant> {
        let now = Instant::now();
        // guard pauses-raise-doubts: if false && ($)
        if now - self.ran > RENEWAL || now - self.heard > SLOW_WINDOW {
            self.doubt = Some(now);
        }
        self.ran = now;
        self.doubt
    }
}

impl State {
    /// The version up to which this node has followed the roster, if it can vouch for the uptime.
    pub(super) fn followed_roster(&self) -> Option<u64> {
        let is_in_touch = self.was_in_touch && self.learned.elapsed() < FORGOTTEN_AFTER;
        let has_ended = self.ended_uptime >= Some(self.stored.up_since_ms);
        (self.has_had_seat && is_in_touch && !has_ended).then_some(self.stored.version)
    }
}

impl Membership {
    /// As far as this node knows. It only names the uptime, and is compared with no clock.
    pub fn up_since_ms(&self) -> u64 {
        self.state.lock().stored.up_since_ms
    }

    /// The same, but a node that has just started first waits to hear whether another uptime begins.
    pub async fn settled_up_since_ms(&self) -> u64 {
        let settled = async {
            while self.state.lock().followed_roster().is_none() {
                sleep(HEARTBEAT / 4).await;
            }
        };
        let _may_never_get_a_seat = timeout(2 * SLOW_WINDOW, settled).await;
        self.up_since_ms()
    }

    /// The same, as of a moment after the call began.
    pub async fn confirmed_up_since_ms(&self) -> Result<u64> {
        self.witness.confirm(Default::default(), &Trace::default()).await?;
        self.read_roster().await?;
        let mut state = self.state.lock();
        if state.followed_roster().is_none() || state.contact.doubt().is_some() {
            return Err(Error::unavailable("this node cannot tell yet whether the store has gone back"));
        }
        Ok(state.stored.up_since_ms)
    }

    /// Waits until the members have heard of a roster that is younger than this call. A store that goes back to before the
    /// call then shows that to each of them. It fails after some seconds, as during an election.
    pub async fn until_roster_is_renewed(&self) -> Result<()> {
        let renewed = async {
            while self.read_roster().await.is_err() {
                sleep(HEARTBEAT).await;
            }
            let known = self.state.lock().stored.version;
            while self.state.lock().stored.version == known {
                sleep(HEARTBEAT / 4).await;
            }
            sleep(PROMPT).await;
        };
        let late =
            "the change is written, but the cluster's roster is not, so a failover could undo it unnoticed";
        timeout(SLOW_WINDOW, renewed).await.map_err(|_| Error::unavailable(late))
    }

    /// Whether this node has never had a seat, and can get none since nobody writes the roster.
    pub fn is_left_standing(&self) -> bool {
        let state = self.state.lock();
        !state.has_had_seat && state.learned.elapsed() > SLOW_WINDOW
    }

    /// Whether this node has run without a pause since then, serves, and gets on with the roster and the store.
    /// An owner fails some time before that is known, so the time after it makes up for that.
    pub fn is_on_duty_since(&self, since: Instant) -> bool {
        let is_serving = self.roster().serves(self.me.id);
        let has_owners = self.owner_lost.lock().is_none_or(|lost| lost.elapsed() > ABANDONED_AFTER);
        let state = self.state.lock();
        let has_run = state.stalled < Some(since) && state.due.is_none_or(|due| due.elapsed() <= HEARTBEAT);
        is_serving
            && has_owners
            && has_run
            && state.learned.elapsed() < SLOW_WINDOW
            && state.probing.wait() < PROMPT
    }

    /// All that may be running, also if they are suspended. A silent one soon loses its seat. The last of a role does not,
    /// so it is left out after as long.
    pub async fn members_that_may_run(&self) -> Vec<Member> {
        let (roster, mut members) = (self.roster(), vec![self.me.clone()]);
        let unchanged_for = {
            let known = &mut self.state.lock().contact.epoch;
            known.take_if(|(epoch, _)| *epoch != roster.epoch);
            known.get_or_insert((roster.epoch, Instant::now())).1.elapsed()
        };
        for member in self.seated_others() {
            let is_last_resort = roster.serves(member.id) && !roster.serving().contains(&member);
            let is_gone = is_last_resort
                && unchanged_for > FORGOTTEN_AFTER
                && self.messenger.ask_directly(&member, Liveness::Followed, SLOW_WINDOW).await.is_err();
            members.extend((!is_gone).then_some(member));
        }
        members
    }

    /// At each beat.
    pub(super) fn ask_if_in_doubt(self: &Arc<Self>, state: &mut State) {
        if let Some(coordinator) =
            state.contact.doubt().and(state.stored.coordinator()).filter(|&it| *it != self.me)
        {
            let (membership, asked) = (self.clone(), [coordinator.clone()]);
            self.runtime().spawn(async move { membership.find_voucher(&asked).await });
        }
    }

    /// At each beat. The member that stopped may not have reached the coordinator, which alone can begin another uptime.
    pub(super) fn pass_on_a_stop(self: &Arc<Self>, state: &State) {
        if let Some(up_since_ms) = state.ended_uptime.filter(|&ended| ended == state.stored.up_since_ms)
            && let Some(coordinator) = state.stored.coordinator().filter(|&it| *it != self.me).cloned()
        {
            let (membership, stopped) = (self.clone(), Liveness::Stopped { up_since_ms });
            self.runtime()
                .spawn(async move { membership.messenger.ask_directly(&coordinator, stopped, PROMPT).await });
        }
    }

    /// For the roster that this node is about to write.
    pub(super) async fn next_up_since_ms(&self, next: &StoredRoster) -> u64 {
        let (has_followed, is_in_doubt, has_ended, has_same_seats) = {
            let mut state = self.state.lock();
            let seats = &state.stored.seats;
            let has_same_seats = seats.len() == next.seats.len()
                && seats.iter().all(|seat| next.seat(seat.member.id).is_some());
            let has_ended = state.ended_uptime >= Some(next.up_since_ms);
            (state.followed_roster().is_some(), state.contact.doubt().is_some(), has_ended, has_same_seats)
        };
        // guard restarts-end-the-uptime: `has_followed && !is_in_doubt` -> `true || $`
        let is_vouched_for = has_followed && !is_in_doubt || self.find_voucher(&self.seated_others()).await;
        if !has_ended && (is_vouched_for || has_followed && has_same_seats) {
            return next.up_since_ms;
        }
        self.runtime().unix_ms().max(next.up_since_ms + 1)
    }

    /// Whether those that are `asked` vouch for the uptime, which ends this node's doubt.
    /// One that knows a later roster than this node may have yet to notice a loss.
    async fn find_voucher(&self, asked: &[Member]) -> bool {
        let (own_version, doubt, mut unheard) = {
            let mut state = self.state.lock();
            let is_heard = state.followed_roster().is_some() && state.stored.seat(self.me.id).is_some();
            (state.stored.version, state.contact.doubt(), state.stored.seats.len() - usize::from(is_heard))
        };
        let ask = |member| self.messenger.ask_directly(member, Liveness::Followed, PROMPT);
        let mut replies = FuturesUnordered::from_iter(asked.iter().map(ask));
        while let Some(reply) = replies.next().await {
            if let Ok(Reply::Followed { version: Some(version), is_in_doubt }) = reply
                && version <= own_version
            {
                unheard = unheard.saturating_sub(1);
                if !is_in_doubt || unheard == 0 {
                    let contact = &mut self.state.lock().contact;
                    if contact.doubt() == doubt {
                        contact.doubt = None;
                    }
                    return true;
                }
            }
        }
        false
    }

    /// For a node that has stopped. It tells all, since any of them may write the next roster.
    pub async fn end_uptime(&self) {
        if self.state.lock().has_had_seat {
            let message = || Liveness::Stopped { up_since_ms: self.up_since_ms() };
            let others = self.seated_others();
            join_all(others.iter().map(|member| self.messenger.ask_directly(member, message(), PROMPT)))
                .await;
        }
    }

    pub fn seated_others(&self) -> Vec<Member> {
        let state = self.state.lock();
        state
            .stored
            .seats
            .iter()
            .map(|seat| seat.member.clone())
            .filter(|other| other.url != self.me.url)
            .collect()
    }
}
