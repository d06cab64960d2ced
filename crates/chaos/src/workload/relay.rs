//! A relay: passes a lineage from stream to stream, without waiting for any acknowledgement.

use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use tokio::time::sleep;

use super::Client;
use super::stream::Stream;
use crate::content::Batch;
use crate::history::Call;

const STREAMS: usize = 4;
const WAITS_MS: [u32; 3] = [30, 2_000, 20_000];

impl Client {
    pub async fn relay(mut self) {
        while !self.stop.is_cancelled() {
            let opened = join_all((0..STREAMS).map(|_| self.open())).await;
            if let Some(mut streams) = Option::<Vec<_>>::from_iter(opened) {
                while self.hand_over(&mut streams).await && !self.stop.is_cancelled() {}
            }
            self.pause().await;
        }
    }

    /// Sends a chain of batches in any order. Now and then one of their workers dies before or while it sends, and its
    /// stream is sealed. So is that of each worker that is then refused. Says whether all streams can go on.
    async fn hand_over(&mut self, streams: &mut [Stream]) -> bool {
        let (mut tip, mut legs) = (self.board.notes.lock().any_saved(&mut self.rng), Vec::new());
        for _ in 0..self.rng.random_range(2..10) {
            let stream = &mut streams[self.rng.random_range(0..STREAMS)];
            let (first, mut last) = (stream.next_id(), stream.push(tip));
            for _ in 0..self.rng.random_range(0..8) {
                last = stream.push(Some(last));
            }
            tip = Some(last);
            let wait_ms = Some(WAITS_MS[self.rng.random_range(0..WAITS_MS.len())]);
            let (batch, mut worker) = (Batch { wait_ms, ..stream.cut(first..stream.next_id()) }, self.fork());
            legs.push(async move {
                sleep(Duration::from_millis(worker.rng.random_range(0..80))).await;
                let seal = worker.request(Call::Seal { stream: batch.stream });
                let is_saved = worker.send_or_die(batch).await;
                if is_saved {
                    worker.board.notes.lock().saved.push(last);
                } else {
                    worker.api.insist(seal).await.ok();
                    worker.board.notes.lock().abandoned.push(last);
                }
                if worker.rng.random_ratio(1, 4) {
                    worker.ask_about(last);
                }
                is_saved
            });
        }
        !join_all(legs).await.contains(&false)
    }

    async fn send_or_die(&mut self, batch: Batch) -> bool {
        match self.rng.random_range(0..60) {
            0 => false,
            1 => {
                let request = self.append(batch);
                self.api.send(request, crate::http::TIMEOUT);
                false
            }
            _ => self.deliver(batch).await,
        }
    }
}
