//! Writers that only add chains to acknowledged nodes.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use tokio::time::sleep;

use super::Client;
use super::board::Place;
use super::stream::Stream;
use crate::content::{Batch, HEAVY};
use crate::history::{Call, Entry};

const PROBE_PATIENCE: Duration = Duration::from_millis(100);

impl Client {
    pub fn chain(
        &mut self,
        stream: &mut Stream,
        parent: Option<Place>,
        nodes: RangeInclusive<u32>,
    ) -> (Batch, Place) {
        let (first, top) = (stream.next_id(), stream.push(parent));
        let tip = (1..self.rng.random_range(nodes)).fold(top, |tip, _| stream.push(Some(tip)));
        (stream.cut(first..stream.next_id()), tip)
    }

    pub fn any_parent(&mut self) -> Option<Place> {
        self.board.notes.lock().any_saved(&mut self.rng)
    }

    /// Trunks that hop between streams.
    pub async fn grow_deep_trunks(&mut self, trunks: usize, depth: u32) {
        let grow = async |mut client: Client| {
            let mut streams: Vec<_> = Option::from_iter(join_all((0..4).map(|_| client.open())).await)?;
            let mut tip: Option<Place> = None;
            while tip.map_or(0, |tip| tip.depth) < depth {
                let stream = &mut streams[client.rng.random_range(0..4)];
                let (batch, last) = client.chain(stream, tip, 30..=3000);
                tip = Some(client.deliver(batch).await.then_some(last)?);
                client.board.notes.lock().saved.push(last);
            }
            tip
        };
        let tips = join_all((0..trunks).map(|_| grow(self.fork()))).await;
        self.board.notes.lock().deep_tips.extend(tips.into_iter().flatten());
    }

    /// Offers one node to node after node, without waiting for earlier attempts: how soon can a writer go on?
    pub async fn probe(mut self) {
        let Some(mut stream) = self.open().await else { return };
        while self.rest(Duration::from_millis(50)).await {
            let (parent, start) = (self.any_parent(), self.api.recorder.now());
            let (batch, _) = self.chain(&mut stream, parent, 1..=1);
            let request = self.append(batch);
            self.api.hurry(request, PROBE_PATIENCE).await.ok();
            self.api.recorder.record(&Entry::Probe { start, end: self.api.recorder.now() });
        }
    }

    /// Uneven bursts of large batches, which make large runs. Each tree is read whole, and dropped under its writers.
    pub async fn run_heavy_trees(mut self, batches: usize) {
        let prefix = self.board.tree.clone();
        for life in 0.. {
            self.turn_to(format!("{prefix}-{life}{HEAVY}"), Vec::new());
            self.api.insist(self.request(Call::Create { partitions: 2 })).await.ok();
            let stop = self.stop.child_token();
            let mut helper = || Client { stop: stop.clone(), pause_ms: 300, ..self.fork() };
            let clients = [tokio::spawn(helper().probe()), tokio::spawn(helper().read())];
            join_all((0..3).map(|_| self.fork().send_bursts(batches.div_ceil(3)))).await;
            if self.stop.is_cancelled() {
                return super::join(clients).await;
            }
            self.survey_once(super::surveyor::SORTS - 1, true).await;
            self.api.insist(self.request(Call::Drop)).await.ok();
            stop.cancel();
            super::join(clients).await;
        }
    }

    async fn send_bursts(mut self, batches: usize) -> Option<()> {
        let mut stream = self.open().await?;
        for _ in 0..batches {
            let parent = self.any_parent();
            let (batch, _) = self.chain(&mut stream, parent, 1000..=1200);
            // Near the top, so that paths stay short.
            let fork = stream.place(batch.first + self.rng.random_range(0..20));
            (self.deliver(batch).await && !self.stop.is_cancelled()).then_some(())?;
            self.board.notes.lock().saved.push(fork);
            if self.rng.random_ratio(1, 10) {
                sleep(Duration::from_secs(self.rng.random_range(1..=4))).await;
            }
        }
        Some(())
    }
}
