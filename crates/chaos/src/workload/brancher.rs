//! A brancher: appends a trunk in large batches, then grows many thin branches from it, a node each at a time.
//!
//! Every node of those batches has its parent in another batch, and the branches share the trunk above
//! their forks. Both are stored in ways of their own, which the writers' shapes seldom reach.

use std::ops::Range;

use futures::future::join_all;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Client;
use super::board::Place;
use super::stream::Stream;
use crate::content::Id;

const TRUNK_BATCHES: usize = 4;
const TRUNK_BATCH_NODES: Range<usize> = 500..2500;
const BRANCHES: Range<usize> = 40..160;
const GENERATIONS: Range<usize> = 30..90;

impl Client {
    pub async fn branch(mut self) {
        while !self.stop.is_cancelled() {
            self.grow_bush().await;
            self.pause().await;
        }
    }

    async fn grow_bush(&mut self) -> Option<()> {
        let mut streams = [self.open().await?, self.open().await?];
        let trunk = self.grow_trunk(&mut streams[0]).await?;
        let branches = self.rng.random_range(BRANCHES);
        let mut tips: Vec<_> = trunk.choose_multiple(&mut self.rng, branches).copied().collect();
        for _ in 0..self.rng.random_range(GENERATIONS) {
            let stream = &mut streams[self.rng.random_range(0..2)];
            let first = stream.next_id();
            // Some branches rest, so that a batch's parents lie in several batches.
            tips.shuffle(&mut self.rng);
            let growing = &mut tips[branches / 8..];
            growing.iter_mut().for_each(|tip| *tip = stream.push(Some(*tip)));
            self.save(stream, std::iter::once(first..stream.next_id())).await?;
            self.board.notes.lock().saved.push(growing[0]);
            if self.rng.random_ratio(1, 4) {
                self.ask_about(tips[0]);
                self.pause().await;
            }
            if self.stop.is_cancelled() {
                break;
            }
        }
        self.board.notes.lock().saved.extend(tips);
        Some(())
    }

    async fn grow_trunk(&mut self, stream: &mut Stream) -> Option<Vec<Place>> {
        let (mut trunk, mut batches) = (Vec::new(), Vec::new());
        for _ in 0..TRUNK_BATCHES {
            let first = stream.next_id();
            for _ in 0..self.rng.random_range(TRUNK_BATCH_NODES) {
                trunk.push(stream.push(trunk.last().copied()));
            }
            batches.push(first..stream.next_id());
        }
        self.save(stream, batches).await.map(|()| trunk)
    }

    /// Sends the batches at once. `None` means that one was not acknowledged.
    async fn save(&mut self, stream: &Stream, batches: impl IntoIterator<Item = Range<Id>>) -> Option<()> {
        let requests: Vec<_> = batches.into_iter().map(|ids| self.append(stream.cut(ids))).collect();
        let answers = join_all(requests.into_iter().map(|request| self.api.insist(request))).await;
        answers.iter().all(Result::is_ok).then_some(())
    }
}
