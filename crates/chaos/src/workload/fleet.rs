//! Light trees that come and go beside the main one, and share its nodes' logs.

use std::time::Duration;

use rand::Rng;

use super::Client;
use crate::history::{Call, Reply};
use crate::http::TIMEOUT;
use crate::questions::{Paging, Question};

/// How many times longer than the main tree's clients theirs pause.
const LIGHTER: u64 = 8;

impl Client {
    /// Each tree is dropped or closed under its writers, or left as it is. Half of the closed ones are pruned.
    pub async fn run_light_trees(mut self, lane: usize, can_prune: bool) {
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
            let end = self.rng.random_range(0..5);
            match end {
                0 | 1 => drop(self.api.insist(self.request(Call::Drop)).await),
                2 | 3 => self.close().await,
                _ => {}
            }
            self.pause().await;
            stop.cancel();
            super::join(clients).await;
            if end == 3 && can_prune {
                self.prune().await;
            }
        }
    }

    /// Each tree gets a policy while it is written to. Once the writer stops, the cluster must drop it.
    pub async fn run_trees_with_policies(mut self) {
        let prefix = self.board.tree.clone();
        self.pause_ms *= LIGHTER;
        for number in 0.. {
            if self.stop.is_cancelled() {
                return;
            }
            self.turn_to(format!("{prefix}-p{number}"), Vec::new());
            let after_s = self.rng.random_range(1..=2);
            self.api.insist(self.request(Call::Create { partitions: 2 })).await.ok();
            let created = self.api.insist(self.request(Call::Incarnation)).await;
            self.api.insist(self.request(Call::Retain { after_s })).await.ok();
            let stop = self.stop.child_token();
            let mut helper = || Client { stop: stop.clone(), ..self.fork() };
            let clients = [tokio::spawn(helper().write()), tokio::spawn(helper().read())];
            self.rest(Duration::from_secs(6 * after_s)).await;
            stop.cancel();
            super::join(clients).await;
            // A create that was delayed may bring the name back, with no policy.
            while let (Ok(Reply::Incarnation(first)), Ok(Reply::Incarnation(now))) =
                (&created, self.api.insist(self.request(Call::Incarnation)).await)
                && *first == now
            {
                let described = self.api.insist(self.request(Call::Describe)).await;
                if matches!(described, Ok(Reply::Totals(totals)) if totals.policy_held) {
                    self.api.insist(self.request(Call::Retain { after_s })).await.ok();
                }
                tokio::time::sleep(Duration::from_millis(300)).await;
            }
        }
    }

    /// With readers before, during and after the switch.
    pub async fn prune(&mut self) {
        self.seal_all().await;
        let stop = self.api.give_up.child_token();
        let reader = tokio::spawn(Client { stop: stop.clone(), pause_ms: 100, ..self.fork() }.read());
        let mut reply = self.api.insist(self.request(Call::Prune)).await;
        while let Ok(Reply::Done) = reply {
            reply = self.api.insist(self.request(Call::PruneStatus)).await;
            for request in
                [self.ask(Question::Export { under: None }, Paging::default()), self.request(Call::Describe)]
            {
                self.api.send(request, TIMEOUT);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        stop.cancel();
        super::join([reader]).await;
    }

    pub async fn close(&mut self) {
        for call in [Call::Close, Call::Describe] {
            self.api.insist(self.request(call)).await.ok();
        }
    }
}
