//! Decides who serves, from what the [`Detector`] has found. No I/O.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use rootline_protocol::Role;
use tokio::time::Instant;

use super::balance::{Balancer, Carrier};
use super::detector::{Detector, Health, Watch, keeping_up, most, peers};
use super::load::{INHERITING, Pace};
use super::messages::Plan;
use super::mover::{Mover, Owner};
use super::placement::{bequeath, site_of};
use super::roster::last_resorts;
use super::stuck::Rescues;
use super::timing::{
    ABANDONED_AFTER, FORGIVEN_AFTER, FORGOTTEN_AFTER, HEARTBEAT, LATE_AFTER, SILENT_AFTER, SLOW_WINDOW,
    WRITE_GAP, probation,
};
use crate::format::placement::Site;
use crate::format::roster::{Member, MemberId, Seat, StoredRoster};

/// Of a role's members that answer, at most one in this many is kept from work.
const ONE_SUSPENDED_IN: usize = 3;
/// Where most peers keep stalling, chance decides who is suspended most often. That earns no more strikes than this.
const MOST_SHARED_STRIKES: u8 = 2;

pub struct Coordinator {
    pub detector: Detector,
    mover: Mover,
    balancer: Balancer,
    rescues: Rescues,
    /// When an owner was last found to have failed.
    owner_failed: Option<Instant>,
}

impl Coordinator {
    pub fn new() -> Self {
        Coordinator {
            detector: Detector::default(),
            mover: Mover::new(),
            balancer: Balancer::new(),
            rescues: Rescues::default(),
            owner_failed: None,
        }
    }

    /// Judges every member anew, and returns those that should lose their work now. Slowness counts for one at a time,
    /// since the room that the others had for its work is then gone. Any but a lag counts only if `heeds_slowness`.
    /// The `announced` have lost theirs, although the roster does not show it yet.
    pub fn find_failed(
        &mut self,
        roster: &StoredRoster,
        mut announced: BTreeSet<MemberId>,
        heeds_slowness: bool,
    ) -> Vec<&Watch> {
        self.detector.judge(roster);
        let serving = roster.serving().map(|member| self.detector.of(member));
        // It only misses the probes that reach another node at its address, and that one is about to stop.
        let has_twin = |member: &Member| {
            self.detector.all().any(|at| at.member.url == member.url && at.member != *member && at.answers())
        };
        let are_inheriting = self.are_inheriting();
        let slow = serving.clone().filter(|Watch { member, health, .. }| {
            // Those that are only on probation would take its place.
            let stays_out = |peer: &Watch| !peer.has_been_well_for(Duration::ZERO);
            let is_relieved = self.mover.has_been_empty_for(site_of(member), Duration::ZERO);
            let lags = *health == Health::Lagging && !is_relieved && !are_inheriting;
            // Owners time their own slots, so a stall of this node does not bear on a lag.
            // guard slow-members: `heeds_slowness` -> `$ && false`
            // guard busy-coordinators-relieve: `|| lags` -> `|| heeds_slowness && lags`
            (heeds_slowness && matches!(health, Health::Late | Health::Slow) || lags)
                && !has_twin(member)
                && self.can_spare(roster, member, stays_out)
        });
        let slow =
            slow.min_by_key(|watch| (Reverse(watch.health), !self.mover.is_resting(site_of(&watch.member))));
        // guard late-owners-release: `watch.health <= Health::Late` -> `$ && false`
        let late = slow.filter(|watch| watch.health <= Health::Late && watch.member.role == Role::Ingest);
        if let Some(Watch { member, health, .. }) =
            late.filter(|it| !self.mover.is_resting(site_of(&it.member)))
        {
            tracing::warn!(url = member.url, ?health, "an owner is slow, so its partitions move");
        }
        let late = late.map(|watch| (site_of(&watch.member), watch.health == Health::Lagging));
        // It is suspended only if it is still late with no work, by which time it has released all that it will.
        let slow =
            slow.filter(|_| late.is_none_or(|(site, _)| self.mover.has_been_empty_for(site, SLOW_WINDOW)));
        let mut failed = serving.filter(|watch| watch.health > Health::Slow).collect_vec();
        failed.sort_by_key(|watch| Reverse(watch.pulse.silence()));
        failed.retain(|watch| {
            // guard a-third-for-a-stall: `self.is_waited_for(roster, watch, &announced)` -> `$ && false`
            let is_waited_for = self.is_waited_for(roster, watch, &announced);
            announced.extend((!is_waited_for).then_some(watch.member.id));
            !is_waited_for
        });
        if failed.iter().any(|watch| watch.member.role == Role::Ingest) {
            self.owner_failed = Some(Instant::now());
        }
        self.mover.relieve(late);
        failed.into_iter().chain(slow).collect()
    }

    fn are_inheriting(&self) -> bool {
        // guard heirs-may-lag: `at.elapsed() < INHERITING` -> `$ && false`
        self.owner_failed.is_some_and(|at| at.elapsed() < INHERITING)
    }

    /// A stall that all share begins just as the deaths of a few do. So once a third of a role is out, and more than one,
    /// a further silence must last longer, above all if several members have just come back from one.
    fn is_waited_for(&self, roster: &StoredRoster, watch: &Watch, announced: &BTreeSet<MemberId>) -> bool {
        // A pause of this node alone makes all seem late, but leaves them no gap.
        let stalled = self.detector.all().filter(|other| other.pulse.longest_gap() > LATE_AFTER).count();
        let patience = match watch.member.role {
            _ if stalled > 2 => ABANDONED_AFTER,
            // Appends wait for it, so a mere chance of a stall is not enough.
            Role::Ingest => return false,
            _ => 2 * SILENT_AFTER,
        };
        let may_live = |seat: &&Seat| self.of(&seat.member).pulse.silence() <= ABANDONED_AFTER;
        let peers = peers(roster, &watch.member).filter(may_live).collect_vec();
        let out = peers.iter().filter(|seat| !seat.is_serving || announced.contains(&seat.member.id)).count();
        !watch.answers()
            && watch.pulse.silence() <= patience
            && out >= (peers.len() + 1).div_ceil(ONE_SUSPENDED_IN).max(2)
    }

    /// Then it is probably this node that is cut off.
    pub fn hears_a_minority(&self, roster: &StoredRoster) -> bool {
        let heard = self.detector.all().filter(|watch| watch.pulse.is_prompt());
        let heard: BTreeSet<_> = heard.map(|watch| &watch.member.url).collect();
        // guard patience-of-a-minority: `heard.len() <` -> `heard.len() + 1000 <`
        heard.len() < roster.serving().filter(|member| !heard.contains(&member.url)).count()
    }

    /// The roster as it should be, once the `failed` are suspended. Its members have just been judged.
    pub fn revise(&mut self, stored: &StoredRoster, failed: impl Iterator<Item = MemberId>) -> StoredRoster {
        let mut roster = stored.clone();
        roster.seats.retain(|seat| !self.is_leaving(stored, &seat.member));
        failed.for_each(|id| suspend(&mut roster, id, |seat| self.strikes_after_failure(stored, seat)));
        self.seat_newcomers(&mut roster);
        self.reinstate(&mut roster);
        self.forget(&mut roster);
        if roster.coordinator().is_none() {
            let successor = roster.serving().min_by_key(|member| self.of(member).pulse.silence());
            roster.coordinator = successor.map(|member| member.id);
        }
        roster.epoch += u64::from(!roster.serving().eq(stored.serving()));
        self.place(&mut roster);
        assert!(roster.seats.iter().map(|seat| &seat.member.url).all_unique(), "an address has one seat");
        roster
    }

    /// Those that should inherit nothing. Owners that fail together are found up to a heartbeat apart, but by the time of
    /// the first, the others have missed one.
    pub fn doubtful(&self) -> BTreeSet<Site> {
        let is_fit = |watch: &&Watch| {
            watch.pulse.silence() < 2 * HEARTBEAT
                && watch.plan() == Plan::Stay
                && !self.mover.is_resting(site_of(&watch.member))
        };
        let site = |watch: &Watch| site_of(&watch.member);
        // An address may have had several lives.
        let fit: BTreeSet<_> = self.detector.all().filter(is_fit).map(site).collect();
        self.detector.all().map(site).filter(|site| !fit.contains(site)).collect()
    }

    /// Decides where the partitions go, once it is settled who serves.
    fn place(&mut self, roster: &mut StoredRoster) {
        bequeath(roster, &self.doubtful());
        let suspended = roster.seats.iter().filter(|seat| !seat.is_serving);
        suspended.for_each(|seat| self.mover.end_rest(site_of(&seat.member)));
        let ingest = roster.serving().filter(|member| member.role == Role::Ingest);
        let watches = ingest.map(|member| self.detector.of(member)).collect_vec();
        let prompt = keeping_up(&watches);
        let peers_of = |watch: &Watch, among: &[_]| {
            among.iter().copied().filter(|other: &&Watch| other.member != watch.member).collect_vec()
        };
        let is_behind = |watch: &Watch| {
            let is_timed = watch.report.as_ref().is_some_and(|report| report.first_copy.is_some());
            matches!(watch.health, Health::Lagging | Health::Late)
                || is_timed && !prompt.contains(&watch.member.id)
                || watch.is_short_of_cores(&peers_of(watch, &watches))
        };
        let owners = Vec::from_iter(watches.iter().map(|watch| Owner {
            site: site_of(&watch.member),
            is_leaving: watch.plan() != Plan::Stay,
            is_behind: is_behind(watch),
            partitions: watch.partitions(),
            busy: watch.report.as_ref().map_or(0.0, |report| report.recent.busy.all),
        }));
        let reports = || self.detector.all().filter(|watch| watch.answers()).flat_map(|watch| &watch.report);
        // Commits pass one slow store by, but a takeover waits for the one that has its manifest.
        let failing = watches.iter().filter(|watch| watch.fails_probes()).count();
        // guard moves-wait-for-the-store: `failing >` -> `0 * failing >`
        let is_store_slow = failing > 1 && 3 * failing >= watches.len();
        let is_prompt = !is_store_slow && Pace::is_prompt(reports().map(|it| it.pace));
        let may_move = self.mover.step(roster, &owners, is_prompt);
        // The others lose their pins.
        let takers = self.mover.takers(&owners);
        let (watches, others): (Vec<_>, Vec<_>) = watches
            .into_iter()
            .partition(|watch| takers.is_empty() || takers.contains(&site_of(&watch.member)));
        self.rescues.revise(roster, &watches, &reports().flat_map(|report| &report.stuck).copied().collect());
        let (prompt, heeds_strain) = (keeping_up(&watches), !is_store_slow && !self.are_inheriting());
        let carriers = watches.iter().map(|owner| {
            let strain = owner.strain(&peers_of(owner, &watches)).filter(|_| heeds_strain);
            Carrier::of(owner, prompt.contains(&owner.member.id), strain)
        });
        let resting = others.iter().filter(|owner| owner.plan() == Plan::Stay);
        let resting = resting.filter_map(|owner| Carrier::of(owner, false, None)).collect_vec();
        if let Some(carriers) = carriers.collect::<Option<Vec<_>>>() {
            self.balancer.revise(roster, &carriers, &resting, may_move);
        }
    }

    fn of(&self, member: &Member) -> &Watch {
        self.detector.of(member)
    }

    /// An ingest node stays until its heirs have had the time to ask for its partitions. One that only drains also keeps
    /// them while there is nobody to hand them to.
    fn is_leaving(&self, roster: &StoredRoster, member: &Member) -> bool {
        let stays = |seat: &Seat| seat.is_serving && self.of(&seat.member).plan() == Plan::Stay;
        let watch = self.of(member);
        let has_work = roster.serving().contains(member)
            && watch.report.as_ref().is_some_and(|report| report.has_had_work);
        match watch.plan() {
            Plan::Stay => false,
            _ if member.role != Role::Ingest => true,
            // guard leavers-release: `!has_work` -> `$ || true`
            _ if peers(roster, member).any(stays) => {
                !has_work || self.mover.has_been_empty_for(site_of(member), WRITE_GAP)
            }
            plan => plan == Plan::Leave,
        }
    }

    /// Whether the peers are enough without this member, those that rest, and each suspended one that `stays_out`.
    fn can_spare(&self, roster: &StoredRoster, member: &Member, stays_out: impl Fn(&Watch) -> bool) -> bool {
        let peers = peers(roster, member).filter(|seat| self.of(&seat.member).answers()).collect_vec();
        let is_out = |seat: &Seat| match seat.is_serving {
            true => self.mover.is_resting(site_of(&seat.member)),
            false => stays_out(self.of(&seat.member)),
        };
        let out = peers.iter().filter(|seat| is_out(seat)).count();
        // guard a-third-at-most: `ONE_SUSPENDED_IN` -> `1`
        !peers.is_empty() && out < (peers.len() + 1).div_ceil(ONE_SUSPENDED_IN)
    }

    /// As when the whole cluster restarts.
    fn fails_with_its_peers(&self, roster: &StoredRoster, member: &Member) -> bool {
        let peers = self.detector.peers(roster, member);
        peers.is_empty() || most(&peers, Watch::is_down_or_new)
    }

    fn strikes_after_failure(&self, roster: &StoredRoster, seat: &Seat) -> u8 {
        let peers = self.detector.peers(roster, &seat.member);
        let do_all_stall = peers.len() > 1 && most(&peers, |peer| peer.pulse.was_lately_late());
        let is_excused = (do_all_stall && seat.strikes >= MOST_SHARED_STRIKES)
            || self.fails_with_its_peers(roster, &seat.member);
        seat.strikes.saturating_add((seat.is_serving && !is_excused).into())
    }

    /// A new life takes over the strikes of its address, and serves at once if it is well and has not restarted before.
    fn seat_newcomers(&self, roster: &mut StoredRoster) {
        for watch @ Watch { member, pulse, health, .. } in self.detector.all() {
            let earlier = roster.seats.iter().find(|seat| seat.member.url == member.url);
            let is_taken =
                earlier.is_some_and(|seat| seat.member == *member || self.of(&seat.member).answers());
            let is_heard = pulse.has_answered && watch.answers();
            if ((is_heard && !is_taken) || self.is_last_hope(roster, watch))
                && !self.is_leaving(roster, member)
            {
                let strikes = earlier.map_or(0, |seat| self.strikes_after_failure(roster, seat));
                // guard strikes-of-an-address: `<= 1` -> `<= 250`
                let is_trusted = strikes <= 1 || self.fails_with_its_peers(roster, member);
                let is_serving = is_heard && *health == Health::Well && is_trusted;
                roster.seats.retain(|seat| seat.member.url != member.url);
                roster.seats.push(Seat { member: member.clone(), is_serving, strikes });
            }
        }
    }

    /// Where none of a role serves or answers, the last seat has the work. One that the coordinator cannot call takes that
    /// seat from one that shows less promise, whether or not it has a seat already.
    fn is_last_hope(&self, roster: &StoredRoster, watch @ Watch { member, pulse, .. }: &Watch) -> bool {
        let is_rival = |seat: &&Seat| seat.member.role == member.role || seat.member.url == member.url;
        let is_heard = |seat: &Seat| seat.is_serving || self.of(&seat.member).answers();
        let holder = last_resorts(roster).filter(|last| last.role == member.role);
        let twin =
            roster.seats.iter().map(|seat| &seat.member).filter(|&at| at.url == member.url && at != member);
        pulse.is_calling()
            && !watch.answers()
            && !roster.seats.iter().filter(is_rival).any(is_heard)
            && holder.chain(twin).all(|ousted| self.of(ousted).pulse.promise() < pulse.promise())
    }

    /// Ends the suspension of those that have proven themselves, or are needed.
    fn reinstate(&self, roster: &mut StoredRoster) {
        let promise = |seat: &Seat| (self.of(&seat.member).health, seat.strikes);
        for index in (0..roster.seats.len()).sorted_by_key(|&index| promise(&roster.seats[index])) {
            let Seat { member, strikes, .. } = &roster.seats[index];
            let watch = self.of(member);
            // guard probation: `probation(*strikes)` -> `probation(strikes / 255) / 4`
            let probation = probation(*strikes) * self.can_spare(roster, member, |_| true).into();
            let has_better_peer = watch.health == Health::WithoutStore;
            let is_last = !has_better_peer && roster.serving().all(|other| other.role != member.role);
            // Slow peers excuse a silence, but do not end one.
            let is_heard = watch.pulse.has_answered && !watch.pulse.is_silent();
            roster.seats[index].is_serving |= is_heard && (is_last || watch.has_been_well_for(probation));
        }
    }

    /// The last of a role keeps its seat: clients may still reach it.
    fn forget(&self, roster: &mut StoredRoster) {
        let last_resorts = last_resorts(roster).map(|member| member.id).collect_vec();
        roster.seats.retain_mut(|seat| {
            let watch = self.of(&seat.member);
            if watch.has_been_well_for(FORGIVEN_AFTER) {
                seat.strikes = 0;
            }
            watch.pulse.silence() < FORGOTTEN_AFTER || last_resorts.contains(&seat.member.id)
        });
    }
}

/// Does nothing to a member that does not serve.
pub fn suspend(roster: &mut StoredRoster, id: MemberId, strikes: impl Fn(&Seat) -> u8) {
    let seats = roster.seats.extract_if(.., |seat| seat.member.id == id && seat.is_serving).collect_vec();
    let suspended = |seat: Seat| Seat { is_serving: false, strikes: strikes(&seat), ..seat };
    roster.seats.extend(seats.into_iter().map(suspended));
}
