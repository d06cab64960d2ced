//! Clients that expect the store to go back.

use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::timeout;

use super::Client;
use crate::content::Batch;
use crate::history::Call;

/// After the store has gone back, `sequence_gap` can be the right answer for ever.
const STREAM_PATIENCE: Duration = Duration::from_secs(8);

impl Client {
    /// Leaves its stream at the first failure, and never relies on what was acknowledged.
    pub async fn write_warily(mut self) {
        let most = *[1, 20, 300].choose(&mut self.rng).expect("there are some");
        self.pause_ms = *[5, 25, 150, 750].choose(&mut self.rng).expect("there are some");
        while !self.stop.is_cancelled() {
            let Some(mut stream) = self.open().await else { return };
            while !self.stop.is_cancelled() {
                let parent = self.any_parent();
                let (batch, tip) = self.chain(&mut stream, parent, 1..=most);
                if timeout(STREAM_PATIENCE, self.deliver(batch)).await != Ok(true) {
                    break;
                }
                self.board.notes.lock().saved.push(tip);
                self.pause().await;
            }
        }
    }

    /// Hands a lineage through several streams at once. It seals none, since a seal can be lost too.
    pub async fn relay_warily(mut self) {
        while !self.stop.is_cancelled() {
            let opened = join_all((0..3).map(|_| self.open())).await;
            let Some(mut streams) = Option::<Vec<_>>::from_iter(opened) else { return };
            while !self.stop.is_cancelled() {
                let mut tip = self.any_parent();
                let legs = join_all(streams.iter_mut().map(|stream| {
                    let ((batch, last), mut worker) = (self.chain(stream, tip, 1..=8), self.fork());
                    tip = Some(last);
                    async move { worker.deliver(Batch { wait_ms: Some(2_000), ..batch }).await }
                }));
                if !timeout(STREAM_PATIENCE, legs).await.is_ok_and(|saved| !saved.contains(&false)) {
                    break;
                }
                self.board.notes.lock().saved.extend(tip);
                self.pause().await;
            }
        }
    }

    /// Takes no cursor, which a store that goes back would void.
    pub async fn read_warily(mut self) {
        while self.rest(Duration::from_millis(30)).await {
            match self.any_parent() {
                Some(leaf) if self.rng.random_ratio(7, 10) => self.ask_about(leaf),
                _ => self.survey_once(super::surveyor::COUNTS, false).await,
            }
        }
    }

    /// A further tree, whose appends share the main one's slots.
    pub async fn run_tree_warily(mut self, number: usize) {
        self.turn_to(format!("{}-{number}", self.board.tree), Vec::new());
        self.api.insist(self.request(Call::Create { partitions: 1 + number as u16 % 2 })).await.ok();
        let reader = tokio::spawn(Client { pause_ms: 8 * self.pause_ms, ..self.fork() }.read_paths_warily());
        tokio::join!(self.fork().write_warily(), self.write_warily(), super::join([reader]));
    }

    async fn read_paths_warily(mut self) {
        while !self.stop.is_cancelled() {
            self.any_parent().into_iter().for_each(|leaf| self.ask_about(leaf));
            self.pause().await;
        }
    }

    /// Keeps taking tokens, and tries one of any age each time.
    pub async fn try_old_tokens(mut self) {
        let mut tokens = Vec::new();
        while self.rest(Duration::from_millis(200)).await {
            let old = tokens.choose(&mut self.rng).cloned();
            tokens.extend(self.renew_token(old).await);
        }
    }
}
