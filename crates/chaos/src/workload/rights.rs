//! A client whose token is too weak for each of its calls. If one had an effect, the other checks would find that.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::Client;
use crate::history::{Call, PathQuery};
use crate::tokens::Right;

impl Client {
    pub async fn lack_rights(mut self) {
        let Some(mut stream) = self.open().await else { return };
        let batch = self.draft(&mut stream).batch;
        while self.rest(Duration::from_millis(100)).await {
            let call = match self.rng.random_range(0..8) {
                0 => Call::Drop,
                1 => Call::Close,
                2 => Call::Retain { after_s: 1 },
                3 => {
                    Call::Seal { stream: *self.board.notes.lock().streams.last().expect("it has opened one") }
                }
                4 => Call::Path { leaf: self.any_node(true), query: PathQuery::default() },
                5 => Call::Describe,
                _ => Call::Append(batch.clone()),
            };
            let weaker = [Right::None, Right::Read, Right::Append].into_iter();
            let right = weaker.filter(|right| *right < Right::needed_for(&call)).choose(&mut self.rng);
            self.api.send_with_only(right.expect("each call needs a token"), self.request(call));
        }
    }
}
