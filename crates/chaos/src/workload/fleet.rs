//! Light trees that come and go beside the main one, and share its nodes' logs.

use std::time::Duration;

use rand::Rng;

use super::Client;
use crate::history::Call;

/// How many times longer than the main tree's clients theirs pause.
const LIGHTER: u64 = 8;

impl Client {
    /// Each tree is dropped or closed under its writers, or left as it is.
    pub async fn run_light_trees(mut self, lane: usize) {
        let prefix = self.board.tree.clone();
        self.pause_ms *= LIGHTER;
        for number in 0.. {
            if self.stop.is_cancelled() {
                return;
            }
            self.turn_to(format!("{prefix}-{lane}-{number}"), Vec::new());
            let partitions = self.rng.random_range(1..=2);
            self.api.insist(self.request(Call::Create { partitions })).await.ok();
            let stop = self.stop.child_token();
            let mut helper = || Client { stop: stop.clone(), ..self.fork() };
            let mut clients = vec![tokio::spawn(helper().write()), tokio::spawn(helper().read())];
            clients.extend((lane + number).is_multiple_of(4).then(|| tokio::spawn(helper().relay())));
            let life = Duration::from_millis(self.rng.random_range(500..12_000));
            self.rest(life).await;
            match self.rng.random_range(0..5) {
                0 | 1 => drop(self.api.insist(self.request(Call::Drop)).await),
                2 | 3 => self.close().await,
                _ => {}
            }
            self.pause().await;
            stop.cancel();
            super::join(clients).await;
        }
    }

    async fn close(&mut self) {
        for call in [Call::Close, Call::Describe] {
            self.api.insist(self.request(call)).await.ok();
        }
    }
}
