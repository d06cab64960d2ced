//! Prunings of large trees, under every question.

use std::time::Duration;

use rand::Rng;

use super::Client;
use super::surveyor::UNPAGED;
use crate::campaign::SUFFIX;
use crate::history::Call;

impl Client {
    /// Each tree has runs, levels and several partitions. Every other one is a campaign with planted bugs.
    pub async fn prune_large_trees(mut self, lane: usize) {
        let prefix = self.board.tree.clone();
        for number in lane.. {
            if self.stop.is_cancelled() {
                return;
            }
            let is_campaign = number % 2 == 1;
            self.turn_to(
                format!("{prefix}-r{lane}-{number}{}", if is_campaign { SUFFIX } else { "" }),
                Vec::new(),
            );
            let partitions = self.rng.random_range(1..=6);
            self.api.insist(self.request(Call::Create { partitions })).await.ok();
            self.grow_and_close(is_campaign).await;

            let stop = self.api.give_up.child_token();
            let asker =
                tokio::spawn(Client { stop: stop.clone(), ..self.fork() }.ask_through_a_pruning(is_campaign));
            if self.rng.random_bool(0.5) {
                // The request that follows may come first, join the policy's pruning, or find it done.
                let (after_s, time) = (self.rng.random_range(1..=3), self.rng.random_range(0..12_000));
                self.api.insist(self.request(Call::PruneAfter { after_s })).await.ok();
                self.rest(Duration::from_millis(time)).await;
            }
            self.prune().await;
            stop.cancel();
            super::join([asker]).await;
        }
    }

    async fn grow_and_close(&mut self, is_campaign: bool) {
        let (stop, depth) = (self.stop.child_token(), self.rng.random_range(1..20_000));
        if !is_campaign {
            self.grow_deep_trunks(2, depth).await;
        }
        let mut helper = || Client { stop: stop.clone(), ..self.fork() };
        let writers = if is_campaign {
            [(); 3].map(|()| tokio::spawn(helper().simulate()))
        } else {
            [tokio::spawn(helper().write()), tokio::spawn(helper().branch()), tokio::spawn(helper().relay())]
        };
        let life = Duration::from_millis(self.rng.random_range(2_000..15_000));
        self.rest(life).await;
        self.close().await;
        stop.cancel();
        super::join(writers).await;
    }

    async fn ask_through_a_pruning(mut self, is_campaign: bool) {
        while !self.stop.is_cancelled() {
            let sort = self.rng.random_range(UNPAGED);
            self.survey_once(sort, false).await;
            if is_campaign {
                self.triage().await;
            }
            self.pause().await;
        }
        if is_campaign {
            self.triage().await;
        }
        self.read_back().await;
    }
}
