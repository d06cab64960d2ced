//! A follower repeats one search with each answer's token. A dawdler keeps cursors and plans until their files are gone.

use std::time::Duration;

use rand::Rng;

use super::Client;
use super::surveyor::{SEARCH, SORTS, names};
use crate::content::KINDS;
use crate::history::Filter;
use crate::questions::{Question, Selection};

/// They begin in each way that [`Client::follow`] knows.
pub const FOLLOWERS: usize = 5;
/// Longer than a local cluster keeps replaced files.
const DAWDLING_S: std::ops::Range<u64> = 13..30;

impl Client {
    /// Goes on until one whole search has begun after the workload was told to stop.
    pub async fn follow(mut self, follower: usize) {
        let [.., fault, crash] = KINDS;
        let filter = Filter { kinds: names(&[fault, crash]), ..Filter::default() };
        let (mut selection, mut since) = (Selection::default(), None);
        self.rest(Duration::from_secs(2 * follower.saturating_sub(1) as u64)).await;
        match follower {
            0 => {}
            1 => (selection.preceded_by, selection.within) = (names(&[fault]), Some(60)),
            2 => selection.under = Some(self.any_node(true)),
            3 => since = Some("now".into()),
            _ => {
                self.dawdling = Duration::from_secs(DAWDLING_S.start);
                since = self.export_in_parts(None, Some(follower)).await;
                self.dawdling = Duration::ZERO;
            }
        }
        let question = Question::Search { filter, selection };
        while !self.api.give_up.is_cancelled() {
            let (is_last, limit) = (self.stop.is_cancelled(), self.rng.random_range(5..200));
            if let Some(found) = self.gather(question.clone(), limit, since.clone(), Some(follower)).await {
                since = found.since;
            }
            if is_last {
                return;
            }
            if self.rng.random_ratio(1, 250) {
                self.rest(Duration::from_secs(DAWDLING_S.start)).await;
            }
            self.pause().await;
        }
    }

    pub async fn dawdle(mut self) {
        while !self.stop.is_cancelled() {
            self.dawdling = Duration::from_secs(self.rng.random_range(DAWDLING_S));
            let sort = if self.rng.random_ratio(1, 20) { SORTS - 1 } else { SEARCH };
            self.survey_once(sort, false).await;
            self.pause().await;
        }
    }
}
