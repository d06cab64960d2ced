//! Makes the changes of the `placement` that no failure forces. No I/O.
//!
//! Their partitions move by releases, so no log is fenced. Each roster makes one **step**, of the first sort that is due:
//!
//! | step | moves | when |
//! |---|---|---|
//! | from an owner that is leaving | a sixth of its shares, or the budget if that is more | at once, since it will not wait |
//! | from one owner that answers or commits late, to all that keep up | the budget | while it is late |
//! | to an owner that is back, or new | three quarters of the budget | while appends are prompt |
//! | to an owner that has been relieved | a sixth of its shares, or twice what it has, within that | while it also keeps up |
//! | the balancer's pins | the budget | while appends are prompt |

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use rootline_protocol::Role;
use tokio::time::Instant;

use super::detector::FULL;
use super::placement::{hand_on, shares_of, site_of, spread};
use super::timing::{FORGIVEN_AFTER, SLOW_WINDOW, STEADY_AFTER};
use crate::format::placement::{BUCKETS, Placement, Share, Site};
use crate::format::roster::StoredRoster;

/// About so many partitions that are in use move in one step.
pub const BUDGET: usize = 32;
const LEAVING_STEPS: usize = 6;
/// An owner that has been relieved gets so many shares back at first, so that it can show its limit before it lags again.
const TRIAL_SHARES: usize = (BUCKETS as usize).div_ceil(6);
/// If it had lagged, it must keep up for so long before each further step. The takeovers, and then its slots, take that
/// to show the difference.
const TRIAL: Duration = SLOW_WINDOW.saturating_mul(2);
/// Appends that stay late for so long are not late for the sake of the last step. One more is made, or a slow
/// store would keep a node from its work for good.
const LONGEST_PAUSE: Duration = STEADY_AFTER;
/// An owner that is late again when its work comes back rests twice as long, up to this.
const LONGEST_REST: Duration = STEADY_AFTER.saturating_mul(4);

/// An ingest node that serves.
#[derive(Clone, Copy)]
pub struct Owner {
    pub site: Site,
    pub is_leaving: bool,
    /// It answers late, or its commits do not keep up with its peers'. That need not be bad enough for it to be relieved.
    pub is_behind: bool,
    /// The partitions that it has lately had commands for, if it has said.
    pub partitions: Option<usize>,
    pub busy: f64,
}

/// Of an owner that has been relieved.
struct Rest {
    was_late: Instant,
    /// For how long it then gets no work.
    length: Duration,
    has_lagged: bool,
    /// When it last got some of its shares back, or was behind with those.
    tried: Option<Instant>,
}

pub struct Mover {
    /// The owner that is being relieved now.
    late: Option<Site>,
    /// Each is remembered until it is forgiven.
    rests: BTreeMap<Site, Rest>,
    /// Since when each owner that is on its way out has had no share.
    emptied: BTreeMap<Site, Instant>,
    /// When a step was last made, or could have been.
    stepped: Instant,
    /// The most partitions that were lately in use, and when. Writers that wait for a stalled store seem idle.
    most_in_use: (usize, Instant),
    /// The seats of ingest nodes, and since when they have been these.
    seated: (BTreeSet<Site>, Instant),
}

impl Mover {
    pub fn new() -> Self {
        let (rests, emptied, now) = (BTreeMap::new(), BTreeMap::new(), Instant::now());
        Mover {
            late: None,
            rests,
            emptied,
            stepped: now,
            most_in_use: (0, now),
            seated: (BTreeSet::new(), now),
        }
    }

    /// Names the owner to relieve after each judgement, and says whether it lags.
    pub fn relieve(&mut self, late: Option<(Site, bool)>) {
        self.rests.retain(|_, rest| rest.was_late.elapsed() < FORGIVEN_AFTER);
        if let Some((site, has_lagged)) = late {
            let length = match self.rests.get(&site) {
                Some(rest) if self.is_resting(site) => rest.length,
                Some(rest) if rest.was_late.elapsed() < rest.length + LONGEST_REST => {
                    LONGEST_REST.min(2 * rest.length)
                }
                _ => STEADY_AFTER,
            };
            self.rests.insert(site, Rest { was_late: Instant::now(), length, has_lagged, tried: None });
        }
        self.late = late.map(|(site, _)| site);
    }

    pub fn is_resting(&self, site: Site) -> bool {
        self.rests.get(&site).is_some_and(|rest| rest.was_late.elapsed() < rest.length)
    }

    /// For an owner that has been suspended, and has its probation instead.
    pub fn end_rest(&mut self, site: Site) {
        self.rests.remove(&site);
    }

    /// Whether an owner that is leaving or resting has had no share for so long.
    pub fn has_been_empty_for(&self, site: Site, time: Duration) -> bool {
        self.emptied.get(&site).is_some_and(|emptied| emptied.elapsed() >= time)
    }

    /// Those that may be given work. If all are leaving or resting, they keep what they have.
    pub fn takers(&self, owners: &[Owner]) -> BTreeSet<Site> {
        let staying = || owners.iter().filter(|owner| !owner.is_leaving).map(|owner| owner.site);
        let fit: BTreeSet<_> = staying().filter(|&site| !self.is_resting(site)).collect();
        if fit.is_empty() { staying().collect() } else { fit }
    }

    /// Makes the step that is due. Returns whether the budget is left for the balancer.
    pub fn step(&mut self, roster: &mut StoredRoster, owners: &[Owner], are_appends_prompt: bool) -> bool {
        let seats = roster.seats.iter().filter(|seat| seat.member.role == Role::Ingest);
        let seated = seats.map(|seat| site_of(&seat.member)).collect();
        if self.seated.0 != seated {
            self.seated = (seated, Instant::now());
        }
        let (placement, takers) = (&mut roster.placement, self.takers(owners));
        self.note_emptied(placement, owners, &takers);
        let in_use = owners.iter().filter_map(|owner| owner.partitions).sum::<usize>();
        let is_known = owners.iter().all(|owner| owner.partitions.is_some());
        if in_use >= self.most_in_use.0 || self.most_in_use.1.elapsed() > LONGEST_PAUSE {
            self.most_in_use = (in_use, Instant::now());
        }
        let budget = match is_known {
            true => (BUDGET * placement.shares().count())
                .checked_div(self.most_in_use.0)
                .unwrap_or(usize::MAX)
                .max(1),
            false => 0,
        };
        let held_by = |site, most| placement.shares().filter(move |&(_, owner)| owner == site).take(most);
        let leaving = owners.iter().filter(|owner| owner.is_leaving);
        let least = (placement.shares().count() / owners.len().max(1)).div_ceil(LEAVING_STEPS);
        let left = leaving.flat_map(|owner| held_by(owner.site, budget.max(least))).collect_vec();
        let late = self.late.filter(|late| left.is_empty() && !takers.contains(late));
        let shed = late.into_iter().flat_map(|late| held_by(late, budget)).collect_vec();
        let prompt = &takers - &owners.iter().filter(|it| it.is_behind).map(|it| it.site).collect();
        for (_, rest) in self.rests.iter_mut().filter(|(site, _)| !prompt.contains(site)) {
            rest.tried = rest.tried.map(|_| Instant::now());
        }
        if !left.is_empty() || !shed.is_empty() {
            // What went to an owner that is behind would have to move again.
            let heirs = if prompt.is_empty() { &takers } else { &prompt };
            hand_on(placement, left, heirs);
            spread(placement, shed, heirs);
            self.stepped = Instant::now();
            return false;
        }
        // Where some owners are full and others idle, appends are late for want of these moves.
        let is_uneven = owners.iter().any(|owner| owner.busy >= FULL)
            && owners.iter().any(|owner| owner.busy < FULL / 2.0 && takers.contains(&owner.site));
        // guard moves-wait-for-prompt-appends: `are_appends_prompt` -> `$ || true`
        let may_move = are_appends_prompt || in_use == 0 || is_uneven;
        if may_move {
            // guard pauses-count-from-the-trouble: drop
            self.stepped = Instant::now();
        } else if self.stepped.elapsed() < LONGEST_PAUSE {
            return false;
        }
        let changes = self.way_home(placement, &takers);
        // The budget assumes shares of the average size, and some hold far more. These moves can wait, so they leave room for that.
        let budget = budget - budget / 4;
        let trial = |(&site, rest): (&Site, &Rest)| {
            // guard trials-take-time: `rest.has_lagged` -> `$ && false`
            let is_on_trial = rest.has_lagged && rest.tried.is_some_and(|at| at.elapsed() < TRIAL);
            let gets_more = prompt.contains(&site) && !is_on_trial || is_uneven;
            (site, if gets_more { TRIAL_SHARES.max(2 * held_by(site, usize::MAX).count()) } else { 0 })
        };
        let mut trials: BTreeMap<_, _> = self.rests.iter().map(trial).collect();
        let is_due = |&&(share, owner): &&(Share, Option<Site>)| {
            let is_return = owner.is_some() && placement.owner(share).is_some();
            let trial = trials.get_mut(&share.home).filter(|_| is_return);
            trial.is_none_or(|left| left.checked_sub(1).map(|fewer| *left = fewer).is_some())
        };
        // guard budget-of-moves: `budget` -> `budget.max(usize::MAX)`
        for &(share, owner) in changes.iter().filter(is_due).take(budget).collect_vec() {
            placement.set(share, owner);
            self.rests.entry(share.home).and_modify(|rest| rest.tried = Some(Instant::now()));
            self.stepped = Instant::now();
        }
        changes.is_empty()
    }

    fn note_emptied(&mut self, placement: &Placement, owners: &[Owner], takers: &BTreeSet<Site>) {
        let is_empty = |site: &Site| !takers.contains(site) && placement.shares().all(|(_, it)| it != *site);
        let since = |site| (site, self.emptied.get(&site).copied().unwrap_or_else(Instant::now));
        self.emptied = owners.iter().map(|owner| owner.site).filter(is_empty).map(since).collect();
    }

    /// What it takes for each of the `takers` to own its home's shares. A home whose node has gone for good is given up,
    /// which spreads what its heirs have over all. That waits for a new node or a long calm, since the old may come back.
    fn way_home(&self, placement: &Placement, takers: &BTreeSet<Site>) -> Vec<(Share, Option<Site>)> {
        let own = takers.iter().flat_map(|&home| shares_of(home));
        let away = own.filter(|&share| placement.owner(share) != Some(share.home)).collect_vec();
        let (seated, since) = &self.seated;
        let is_due = since.elapsed() > FORGIVEN_AFTER || away.iter().any(|&it| placement.owner(it).is_none());
        let vacant = placement.shares().map(|(share, _)| share).filter(|share| !seated.contains(&share.home));
        let given_up = vacant.filter(|_| is_due && !takers.is_empty()).map(|share| (share, None));
        let changes = away.into_iter().map(|share| (share, Some(share.home))).chain(given_up);
        // A bucket gains its new homes before it loses any, so it always has one.
        changes.sorted_by_key(|&(share, owner)| (share.bucket, owner.is_none())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::coordinator::suspend;
    use crate::cluster::placement::bequeath;
    use crate::cluster::placement::tests::{owners_of, roster_of, seat};

    const TREES: u64 = 3000;

    /// Makes a step a second, and returns how many partitions each has moved.
    async fn steps(
        roster: &mut StoredRoster,
        leaving: Option<u64>,
        is_prompt: bool,
        count: usize,
    ) -> Vec<usize> {
        let (mut mover, mut moved, mut before) = (Mover::new(), Vec::new(), owners_of(roster, TREES, 1));
        for _ in 0..count {
            let owners = Vec::from_iter(roster.serving().map(|member| Owner {
                site: site_of(member),
                is_leaving: leaving == Some(member.id),
                is_behind: false,
                partitions: Some(before.iter().filter(|&&id| id == member.id).count()),
                busy: 0.5,
            }));
            let placement = roster.placement.clone();
            mover.step(roster, &owners, is_prompt);
            if roster.placement != placement {
                let after = owners_of(roster, TREES, 1);
                moved.push(before.iter().zip(&after).filter(|(was, is)| was != is).count());
                before = after;
            }
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        moved
    }

    fn after_a_return() -> StoredRoster {
        let mut roster = roster_of(6);
        (0..2).for_each(|id| suspend(&mut roster, id, |_| 1));
        bequeath(&mut roster, &BTreeSet::new());
        roster.seats.iter_mut().for_each(|seat| seat.is_serving = true);
        roster
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_that_are_back_or_new_get_their_work_within_the_budget() {
        let mut with_newcomers = roster_of(4);
        with_newcomers.seats.extend([seat(4), seat(5)]);
        for mut roster in [after_a_return(), with_newcomers] {
            let moved = steps(&mut roster, None, true, 100).await;
            assert!(moved.iter().all(|&moved| moved < 2 * BUDGET), "{moved:?}");
            assert!(moved.iter().sum::<usize>() < 1150, "{moved:?}");
            assert_eq!(roster.placement, roster_of(6).placement);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn writers_that_wait_for_a_stalled_store_do_not_widen_the_budget() {
        let (mut roster, mut mover) = (after_a_return(), Mover::new());
        for partitions in [TREES as usize / 6, 0, 1] {
            let before = owners_of(&roster, TREES, 1);
            let owner = |member| Owner {
                site: site_of(member),
                is_leaving: false,
                is_behind: false,
                partitions: Some(partitions),
                busy: 0.5,
            };
            let owners = roster.serving().map(owner).collect_vec();
            mover.step(&mut roster, &owners, true);
            let after = owners_of(&roster, TREES, 1);
            assert!(before.iter().zip(&after).filter(|(was, is)| was != is).count() < 2 * BUDGET);
            tokio::time::advance(Duration::from_secs(5)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_owner_that_is_late_again_and_again_rests_for_longer() {
        let (mut mover, site) = (Mover::new(), site_of(&seat(0).member));
        for (well_for, rest) in [(0, 20), (10, 40), (10, 80), (10, 80), (90, 20)] {
            tokio::time::advance(Duration::from_secs(well_for)).await;
            (0..3).for_each(|_| mover.relieve(Some((site, false))));
            tokio::time::advance(Duration::from_secs(rest - 1)).await;
            assert!(mover.is_resting(site));
            tokio::time::advance(Duration::from_secs(1)).await;
            assert!(!mover.is_resting(site));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn late_appends_all_but_stop_a_return() {
        assert_eq!(steps(&mut after_a_return(), None, false, 50).await.len(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn an_owner_that_leaves_is_empty_after_six_steps_although_appends_are_late() {
        let mut roster = roster_of(6);
        assert_eq!(steps(&mut roster, Some(0), false, 15).await.len(), LEAVING_STEPS);
        assert!(!owners_of(&roster, TREES, 1).contains(&0));
    }

    #[tokio::test(start_paused = true)]
    async fn the_home_of_a_node_that_stays_away_is_given_up_in_the_end() {
        let mut roster = roster_of(7);
        roster.seats.pop();
        bequeath(&mut roster, &BTreeSet::new());
        assert!(steps(&mut roster, None, true, 590).await.is_empty());
        steps(&mut roster, None, true, 640).await;
        assert_eq!(roster.placement, roster_of(6).placement);
    }
}
