//! More long trunks than a query node can cache, so that query nodes relay paths from one another.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::Client;
use crate::content::WIDE;
use crate::history::{Call, Format, PathQuery};
use crate::http::{Request, TIMEOUT};

/// A shorter path is never relayed.
const DEPTH: u32 = 20_000;
const READERS: usize = 3;
const PATIENCE: Duration = Duration::from_secs(3);

impl Client {
    pub async fn grow_wide_tree(&mut self, trunks: usize) {
        self.turn_to(format!("{}{WIDE}", self.board.tree), Vec::new());
        self.api.insist(self.request(Call::Create { partitions: 3 })).await.ok();
        self.grow_deep_trunks(trunks, DEPTH).await;
    }

    pub async fn read_trunks(mut self) {
        super::join(Vec::from_iter((0..READERS).map(|_| tokio::spawn(self.fork().read_whole_paths())))).await;
    }

    async fn read_whole_paths(mut self) {
        let tips = self.board.notes.lock().deep_tips.clone();
        while let Some(tip) = tips.choose(&mut self.rng).filter(|_| !self.stop.is_cancelled()) {
            let held = Vec::from_iter(self.rng.random_ratio(1, 4).then(|| self.any_node(true)));
            let call = Call::Path { leaf: tip.id, query: PathQuery { held, ..PathQuery::default() } };
            let format = if self.rng.random_ratio(1, 8) { Format::Json } else { Format::Arrow };
            let attempt = self.api.send(Request { format, ..self.request(call) }, TIMEOUT);
            tokio::time::timeout(PATIENCE, attempt).await.ok();
            self.pause().await;
        }
    }
}
