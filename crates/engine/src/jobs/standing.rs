//! How long each of a root's jobs has been with its holder, however often that has claimed it anew.

use std::time::Duration;

use tokio::time::Instant;

use super::Root;
use crate::base::Settings;
use crate::format::jobs::Claim;

/// A member that a job was taken from waits so many times as long to take it back. So a slow job ends somewhere.
const PATIENCE_GROWTH: u32 = 8;

/// How long a node leaves work to another, while something waits for it.
pub fn patience(settings: &Settings) -> Duration {
    2 * settings.store_deadline
}

pub struct Standing<T: Root> {
    me: u64,
    patience: Duration,
    jobs: Vec<Held<T::Work>>,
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
        Standing { me, patience: patience(settings), jobs: Vec::new() }
    }

    /// Says whether another member has taken a job from this one.
    pub fn note(&mut self, root: &T) -> bool {
        let mut has_lost = false;
        let follow = |claim: &Claim<T::Work>| {
            let before = self.find(root, &claim.work);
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
        has_lost
    }

    /// Whether another member has had this claim's job for too long.
    pub fn is_overdue(&self, root: &T, claim: &Claim<T::Work>) -> bool {
        let patience = |losses| self.patience.saturating_mul(PATIENCE_GROWTH.saturating_pow(losses));
        let held = self.find(root, &claim.work).filter(|held| held.holder == claim.holder);
        claim.holder != self.me && held.is_some_and(|held| held.since.elapsed() >= patience(held.losses))
    }

    fn find(&self, root: &T, work: &T::Work) -> Option<&Held<T::Work>> {
        self.jobs.iter().find(|held| root.is_same_job(&held.work, work))
    }
}
