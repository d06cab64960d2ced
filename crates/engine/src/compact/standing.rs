//! How long each of a partition's jobs has been with its holder, however often that has claimed it anew.

use std::time::Duration;

use tokio::time::Instant;

use super::policy;
use crate::base::Settings;
use crate::format::jobs::Claim;
use crate::format::manifest::{Manifest, Work};

/// A member that a job was taken from waits so many times as long to take it back. So a slow job ends somewhere.
const PATIENCE_GROWTH: u32 = 8;

pub struct Standing {
    me: u64,
    jobs: Vec<Held>,
}

struct Held {
    work: Work,
    holder: u64,
    since: Instant,
    /// How often it has been taken from this member.
    losses: u32,
}

impl Standing {
    pub fn new(me: u64) -> Self {
        Standing { me, jobs: Vec::new() }
    }

    /// Says whether another member has taken a job from this one.
    pub fn note(&mut self, manifest: &Manifest) -> bool {
        let mut has_lost = false;
        let follow = |claim: &Claim<Work>| {
            let before = self.find(manifest, &claim.work);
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
        self.jobs = manifest.jobs.claims.iter().map(follow).collect();
        has_lost
    }

    /// Whether another member has had this claim's job for too long.
    pub fn is_overdue(&self, manifest: &Manifest, claim: &Claim<Work>, settings: &Settings) -> bool {
        let patience = |held: &Held| -> Duration {
            policy::patience(settings).saturating_mul(PATIENCE_GROWTH.saturating_pow(held.losses))
        };
        let held = self.find(manifest, &claim.work).filter(|held| held.holder == claim.holder);
        claim.holder != self.me && held.is_some_and(|held| held.since.elapsed() >= patience(held))
    }

    /// Each try at the log's merge takes more slots.
    fn find(&self, manifest: &Manifest, work: &Work) -> Option<&Held> {
        let is_log_merge = |work| policy::is_log_merge(manifest, work);
        self.jobs.iter().find(|held| held.work == *work || is_log_merge(&held.work) && is_log_merge(work))
    }
}
