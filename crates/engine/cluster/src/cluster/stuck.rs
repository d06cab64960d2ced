//! Judges an owner by its real work. No I/O.
//!
//! No probe repeats all that a takeover or a commit needs. So each node reports the partitions whose commands keep failing
//! or never end, whatever the cause, and the coordinator lets another owner try. The fault may as well be the partition's, so nothing else
//! moves, and only a few owners try.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;

use super::detector::{FULL, Health, Watch};
use super::timing::{FORGOTTEN_AFTER, RENEWAL};
use crate::base::limits::{COMMAND_DEADLINE, percent};
use crate::format::names::PartitionKey;
use crate::format::roster::{MemberId, StoredRoster};

/// A dead owner is replaced sooner, and a way round a cut is found. A report also lasts this long, so a revision sees it.
const FAILING_FOR: Duration = percent(RENEWAL, 200);
/// A command that is only slow gets nearly all its time, since a move begins its upload again.
const UNANSWERED_FOR: Duration = COMMAND_DEADLINE.saturating_sub(FAILING_FOR);
/// Of one partition within [`FORGOTTEN_AFTER`].
const MOST_MOVES: usize = 2;
/// Keeps heartbeats small. The others follow once these have moved.
const MOST_REPORTED: usize = 256;

type Placed = (PartitionKey, MemberId);

#[derive(Clone, Copy)]
pub enum Outcome {
    Succeeded,
    Failed {
        began: Instant,
    },
    /// So far. Its client may well leave before it ends.
    Unanswered {
        began: Instant,
    },
}

/// Of the commands that one node has taken to their owners.
#[derive(Default)]
pub struct Failures {
    failing: BTreeMap<Placed, Failing>,
    /// When each owner last carried one out.
    answered: BTreeMap<MemberId, Instant>,
}

struct Failing {
    since: Instant,
    last: Instant,
    /// The least that has failed. A smaller command's success says nothing.
    work: u64,
    /// For how long that may go on.
    patience: Duration,
}

impl Failing {
    /// For the retry of a command that was not answered.
    fn go_on(&mut self) {
        if self.patience == UNANSWERED_FOR {
            self.last = Instant::now();
        }
    }
}

impl Failures {
    pub fn note(&mut self, placed @ (partition, _): Placed, work: u64, outcome: Outcome) {
        let has_succeeded = matches!(outcome, Outcome::Succeeded);
        let is_over =
            |at: &Placed, failing: &mut Failing| *at != placed || has_succeeded && work >= failing.work;
        self.failing.extract_if((partition, 0)..=(partition, MemberId::MAX), is_over).for_each(drop);
        self.answered.extend(has_succeeded.then(|| (placed.1, Instant::now())));
        let (began, patience) = match outcome {
            // A commit that hangs stops the whole log, so this owner is only busy, and a move would make it busier.
            Outcome::Unanswered { began } if self.answered.get(&placed.1) > Some(&(began + FAILING_FOR)) => {
                return self
                    .failing
                    .extract_if(placed..=placed, |_, it| it.patience == UNANSWERED_FOR)
                    .for_each(drop);
            }
            Outcome::Failed { began } => (began, FAILING_FOR),
            // guard unanswered-commands: `began.elapsed() > FAILING_FOR` -> `$ && false`
            Outcome::Unanswered { began } if began.elapsed() > FAILING_FOR => (began, UNANSWERED_FOR),
            _ => return self.failing.get_mut(&placed).filter(|_| !has_succeeded).map_or((), Failing::go_on),
        };
        let failing =
            self.failing.entry(placed).or_insert(Failing { since: began, last: began, work, patience });
        (failing.work, failing.patience) = (work.min(failing.work), patience.min(failing.patience));
        failing.last = Instant::now();
    }

    pub fn stuck(&mut self) -> Vec<Placed> {
        self.answered.retain(|_, at| at.elapsed() < COMMAND_DEADLINE);
        self.failing.retain(|_, failing| failing.last.elapsed() < FAILING_FOR);
        let stuck =
            self.failing.iter().filter(|(_, failing)| failing.last - failing.since > failing.patience);
        stuck.map(|(&placed, _)| placed).take(MOST_REPORTED).collect()
    }
}

/// The coordinator's record of when it took each stuck partition from an owner.
#[derive(Default)]
pub struct Rescues(BTreeMap<Placed, Instant>);

impl Rescues {
    /// Pins each stuck partition to another of the serving `owners`.
    pub fn revise(&mut self, roster: &mut StoredRoster, owners: &[&Watch], stuck: &BTreeSet<Placed>) {
        self.0.retain(|_, moved| moved.elapsed() < FORGOTTEN_AFTER);
        let failing: BTreeSet<_> = stuck.iter().map(|&(_, owner)| owner).collect();
        // An overload and a lost store are held against the peers', by the balancer and the detector.
        let seems_well = |owner: &&&Watch| {
            let report = owner.report.as_ref();
            owner.health == Health::Well
                && report.is_some_and(|it| it.recent.busy.own < FULL && !it.has_failed_probes)
        };
        let (suspects, sound): (Vec<_>, Vec<_>) = owners
            .iter()
            .filter(seems_well)
            .map(|owner| owner.member.id)
            .partition(|id| failing.contains(id));
        // Where most peers do no better the cause is shared, and takeovers would add to it.
        if 2 * sound.len() + 1 < owners.len() {
            return;
        }
        for (turn, &(partition, owner)) in stuck.iter().filter(|(_, id)| suspects.contains(id)).enumerate() {
            let tried = self.0.range((partition, 0)..=(partition, MemberId::MAX));
            // It returns to an owner that it has left if its pin goes.
            let tried = tried.map(|(&(_, id), _)| id).filter(|&id| id != owner).collect_vec();
            let untried = sound.iter().filter(|id| !tried.contains(id)).collect_vec();
            let is_there = roster.pins.get(&partition).is_none_or(|&pinned| pinned == owner);
            // guard stuck-partitions-move: if $ && false
            if is_there && tried.len() < MOST_MOVES && !untried.is_empty() {
                tracing::warn!(partition = %partition.folder(), "a partition's appends keep failing, so it moves");
                roster.pins.insert(partition, *untried[turn % untried.len()]);
                self.0.insert((partition, owner), Instant::now());
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_command_that_never_ends_counts_only_if_its_owner_carries_out_no_others() {
    for is_busy in [false, true] {
        let [slow, other] = [0, 1].map(|number| (PartitionKey { tree: 1, number }, 7));
        let (mut failures, began) = (Failures::default(), Instant::now());
        while began.elapsed() < COMMAND_DEADLINE {
            tokio::time::sleep(Duration::from_millis(400)).await;
            if is_busy {
                failures.note(other, 1, Outcome::Succeeded);
            }
            failures.note(slow, 1, Outcome::Unanswered { began });
        }
        assert_eq!(failures.stuck().is_empty(), is_busy);
    }
}
