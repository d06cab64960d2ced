//! Policies that are renewed and withdrawn at about the time when they would act, and requests that come after that.

use std::time::Duration;

use rand::Rng;

use super::Client;
use crate::history::{Call, Reply};

impl Client {
    /// Every other policy prunes. The trees that are left must stay whole.
    pub async fn withdraw_policies(mut self, lane: usize) {
        let prefix = self.board.tree.clone();
        for number in 0.. {
            if self.stop.is_cancelled() {
                return;
            }
            self.turn_to(format!("{prefix}-w{lane}-{number}"), Vec::new());
            self.api.insist(self.request(Call::Create { partitions: 1 })).await.ok();
            self.grow_deep_trunks(1, 1).await;
            let seen = self.api.insist(self.request(Call::Incarnation)).await;
            let (after_s, prunes) = (self.rng.random_range(1..=2), number % 2 == 1);
            let time = Duration::from_millis(self.rng.random_range(0..4_000 * after_s));
            // A renewal after the pruning would be a new policy, and its withdrawal no proof of anything.
            for _ in 0..if prunes { 1 } else { self.rng.random_range(1..=2) } {
                let policy = if prunes { Call::PruneAfter { after_s } } else { Call::Retain { after_s } };
                self.api.insist(self.request(policy)).await.ok();
                self.rest(time).await;
                self.api.insist(self.request(Call::Describe)).await.ok();
            }
            if self.api.insist(self.request(Call::Withdraw)).await.is_ok()
                && let Ok(Reply::Incarnation(incarnation)) = seen
            {
                self.api.insist(self.request(Call::RetainLate { incarnation })).await.ok();
            }
            self.rest(time).await;
            for call in [Call::Open, Call::Describe] {
                self.api.insist(self.request(call)).await.ok();
            }
            if prunes {
                self.close().await;
                self.prune().await;
            }
        }
    }
}
