//! An engineer who keeps marking a bug and changing the rules, and colleagues who look at both.

use std::time::Duration;

use rand::Rng;

use super::Client;
use crate::campaign::{PLANTED, SUFFIX};
use crate::history::{Call, Setting};
use crate::http::TIMEOUT;
use crate::questions::{Answer, Paging, Question};

const PATIENCE: Duration = Duration::from_millis(500);

impl Client {
    pub async fn run_project(mut self) {
        // A project is a name's first word, and outlives its trees.
        let word = String::from_iter((0..10).map(|_| rand::random_range('a'..='z')));
        self.turn_to(format!("chaos{word}{SUFFIX}"), Vec::new());
        self.pause_ms *= 2;
        self.api.insist(self.request(Call::Create { partitions: 1 })).await.ok();
        // However slow the run is, it goes on until there is a bug to mark.
        let stop = self.api.give_up.child_token();
        let mut clients = vec![tokio::spawn(Client { stop: stop.clone(), ..self.fork() }.simulate())];
        if let Some(signature) = self.bug_that_no_rule_changes().await {
            clients.push(tokio::spawn(self.fork().watch_settings(signature.clone())));
            for version in 1.. {
                let (signature, is_mark) = (signature.clone(), self.rng.random_ratio(2, 3));
                let call =
                    if is_mark { Call::Mark { signature, version } } else { Call::SetRules { version } };
                self.api.insist(self.request(call)).await.ok();
                if !self.rest(Duration::from_millis(self.pause_ms)).await {
                    break;
                }
            }
            for call in looks(&signature) {
                self.api.insist(self.request(call)).await.ok();
            }
        }
        stop.cancel();
        super::join(clients).await;
    }

    async fn bug_that_no_rule_changes(&mut self) -> Option<String> {
        while !self.api.give_up.is_cancelled() {
            tokio::time::sleep(PATIENCE).await;
            if let Some(Answer::Bugs { names, .. }) =
                self.answer(Question::Signatures, Paging::default()).await
                && let Some((signature, _)) = names.into_iter().find(|(_, text)| text == PLANTED[1].0)
            {
                return Some(signature);
            }
        }
        None
    }

    async fn watch_settings(mut self, signature: String) {
        while !self.stop.is_cancelled() {
            for call in looks(&signature) {
                tokio::time::timeout(PATIENCE, self.api.send(self.request(call), TIMEOUT)).await.ok();
            }
            self.pause().await;
        }
    }
}

fn looks(signature: &str) -> [Call; 4] {
    [
        Call::Get(Setting::Mark { signature: signature.into() }),
        Call::Get(Setting::Rules),
        Call::Get(Setting::Grouping),
        Call::Ask { question: Question::Signatures, paging: Paging::default() },
    ]
}
