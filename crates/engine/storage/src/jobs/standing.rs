//! When a member takes a root's work from others, and when it leaves work to them. All times follow from one patience.
//!
//! | a member that | then |
//! |---|---|
//! | has seen a job stay with another for so long, however often that has claimed it anew | may take it over |
//! | has seen its work left undone for so long | **stands in** for the others for a while |
//! | has lost a job, or was too slow at one | **rests**: it leaves such jobs to others, for twice as long each time in a row |

use std::time::Duration;

use tokio::time::Instant;

use super::Root;
use crate::base::Settings;
use crate::format::jobs::Claim;
use crate::format::jobs::HasJobs;

/// A member that a job was taken from waits so many times as long to take it back. So a slow job ends somewhere.
const PATIENCE_GROWTH: u32 = 8;
const REST_DOUBLINGS: u32 = 4;

fn patience(settings: &Settings) -> Duration {
    2 * settings.store_deadline
}

/// Long enough for another member to take a job over and finish it.
pub fn first_rest(settings: &Settings) -> Duration {
    2 * patience(settings)
}

pub struct Standing<T: Root> {
    me: u64,
    patience: Duration,
    first_rest: Duration,
    jobs: Vec<Held<T::Work>>,
    /// How far the work that it leaves to others has come, and since when.
    progress: (u64, Instant),
    stands_in_until: Instant,
    rests_until: Instant,
    /// How many jobs in a row it has lost or been slow at.
    setbacks: u32,
}

struct Held<W> {
    work: W,
    holder: u64,
    since: Instant,
    /// How often it has been taken from this member.
    losses: u32,
}

impl<T: Root> Standing<T> {
    pub fn new(me: u64, settings: &Settings) -> Self {
        let now = Instant::now();
        Standing {
            me,
            patience: patience(settings),
            first_rest: first_rest(settings),
            jobs: Vec::new(),
            progress: (0, now),
            stands_in_until: now,
            rests_until: now,
            setbacks: 0,
        }
    }

    /// Says whether another member has taken a job from this one.
    pub fn note(&mut self, root: &T::Record) -> bool {
        let mut has_lost = false;
        let follow = |claim: &Claim<T::Work>| {
            let before = self.find(root, claim);
            let is_lost = before.is_some_and(|held| held.holder == self.me && claim.holder != self.me);
            has_lost |= is_lost;
            Held {
                work: claim.work.clone(),
                holder: claim.holder,
                since: before
                    .filter(|held| held.holder == claim.holder)
                    .map_or_else(Instant::now, |held| held.since),
                losses: before.map_or(0, |held| held.losses) + u32::from(is_lost),
            }
        };
        self.jobs = root.jobs().claims.iter().map(follow).collect();
        if has_lost {
            // The one that took it can work.
            self.stands_in_until = Instant::now();
            self.note_own_job(true);
        }
        has_lost
    }

    pub fn note_own_job(&mut self, was_slow: bool) {
        if was_slow {
            self.rests_until = Instant::now() + self.first_rest * (1 << self.setbacks.min(REST_DOUBLINGS));
        }
        self.setbacks = if was_slow { self.setbacks + 1 } else { 0 };
    }

    /// For work that has come to this `position`, and that this member may be doing itself.
    pub fn note_progress(&mut self, position: u64, is_at_it: bool, is_awaited: bool) {
        if self.progress.0 != position || is_at_it {
            self.progress = (position, Instant::now());
        } else if is_awaited && self.progress.1.elapsed() >= self.patience {
            self.stands_in_until = Instant::now() + PATIENCE_GROWTH * self.patience;
        }
    }

    pub fn is_resting(&self) -> bool {
        Instant::now() < self.rests_until
    }

    pub fn stands_in(&self) -> bool {
        Instant::now() < self.stands_in_until
    }

    /// Whether another member has had this claim's job for too long.
    pub fn is_overdue(&self, root: &T::Record, claim: &Claim<T::Work>) -> bool {
        self.is_overdue_at_size(root, claim, 1)
    }

    /// The same for a job of this [size](Root::size).
    pub(super) fn is_overdue_at_size(&self, root: &T::Record, claim: &Claim<T::Work>, size: u32) -> bool {
        let patience = |losses| (size * self.patience).saturating_mul(PATIENCE_GROWTH.saturating_pow(losses));
        let held = self.find(root, claim).filter(|held| held.holder == claim.holder);
        claim.holder != self.me && held.is_some_and(|held| held.since.elapsed() >= patience(held.losses))
    }

    /// Of several tries at the claim's job, its own holder's.
    fn find(&self, root: &T::Record, claim: &Claim<T::Work>) -> Option<&Held<T::Work>> {
        let tries = self.jobs.iter().filter(|held| T::is_same_job(root, &held.work, &claim.work));
        tries.min_by_key(|held| held.holder != claim.holder)
    }
}
