//! A campaign with planted bugs, and an engineer who asks for its bugs and their causes while it runs.

use rand::Rng;

use super::Client;
use crate::campaign::{RUN_NODES, SUFFIX};
use crate::history::Call;
use crate::questions::{Answer, Paging, Question};

const WORKERS: usize = 3;

impl Client {
    pub async fn run_campaign(mut self) {
        self.turn_to(format!("{}{SUFFIX}", self.board.tree), Vec::new());
        self.api.insist(self.request(Call::Create { partitions: 3 })).await.ok();
        let workers = Vec::from_iter((0..WORKERS).map(|_| tokio::spawn(self.fork().simulate())));
        while !self.stop.is_cancelled() {
            self.triage().await;
            self.pause().await;
        }
        super::join(workers).await;
        self.triage().await;
    }

    pub async fn simulate(mut self) {
        let Some(mut stream) = self.open().await else { return };
        let mut tip = None;
        while !self.stop.is_cancelled() {
            let (first, mut starts) = (stream.next_id(), Vec::new());
            for id in first..first + self.rng.random_range(1..400) {
                let is_start = id % RUN_NODES == 0;
                let parent = if is_start { self.board.notes.lock().any_saved(&mut self.rng) } else { tip };
                tip = Some(stream.push(parent));
                starts.extend(tip.filter(|_| is_start));
            }
            if !self.deliver(stream.cut(first..stream.next_id())).await {
                return;
            }
            self.board.notes.lock().saved.extend(starts);
            self.pause().await;
        }
    }

    pub async fn triage(&mut self) {
        let Some(Answer::Bugs { names, .. }) = self.answer(Question::Signatures, Paging::default()).await
        else {
            return;
        };
        for (signature, text) in names {
            self.answer(Question::Causes { signature, text }, Paging::default()).await;
        }
    }
}
