//! A reader: asks every kind of question about nodes that are saved, in flight, abandoned or made up.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::Client;
use super::board::Place;
use crate::content::{Content, Id, KINDS, UNUSED_KIND, shared_key};
use crate::history::{Call, Entry, Filter, Format, Keys, PathQuery, Reply, Search};
use crate::http::{Python, Request, TIMEOUT};

/// A reader moves on after this long, so that a frozen node does not end up holding them all.
const PATIENCE: Duration = Duration::from_millis(500);
const NEEDLES: [&[u8]; 5] = [b"disk full", b"a+b=c&d 1", "żółw f".as_bytes(), b"\xfe raw 2", b"nowhere"];
const MOST_PAGES: usize = 6;

impl Client {
    pub async fn read(mut self) {
        while !self.stop.is_cancelled() {
            let subject = self.subject();
            let request = match self.rng.random_range(0..24) {
                0 => self.request(Call::Describe),
                1 => self.request(Call::List),
                2..=5 => self.key_request(subject),
                6..=8 => {
                    let others = (0..self.rng.random_range(0..4)).map(|_| self.subject().id);
                    let ids = others.chain([subject.id]).collect();
                    self.request(Call::Ancestor { ids })
                }
                9 => {
                    let filter = self.any_filter();
                    let limit = [None, Some(1), Some(7), Some(300)][self.rng.random_range(0..4)];
                    self.search(filter, limit, MOST_PAGES).await;
                    continue;
                }
                _ => self.path_request(subject),
            };
            tokio::time::timeout(PATIENCE, self.api.send(request, TIMEOUT)).await.ok();
            self.pause().await;
        }
    }

    pub async fn read_by_command(mut self) {
        while self.rest(Duration::from_millis(300)).await {
            let Some((leaf, query)) = self.question_for_a_client() else { continue };
            let others = if self.rng.random_ratio(1, 4) { 3 } else { 0 };
            let leaves = Vec::from_iter((0..others).map(|_| self.any_node(true)).chain([leaf]));
            self.api
                .paths_by_command(&self.board.tree, leaves, query)
                .await
                .expect("this program can be run");
        }
    }

    pub async fn read_by_python(mut self, mut python: Python) {
        while self.rest(Duration::from_millis(50)).await {
            let Some((leaf, query)) = self.question_for_a_client() else { continue };
            if let Err(error) = self.api.path_by_python(&mut python, &self.board.tree, leaf, query).await {
                let (at, what) = (self.api.recorder.now(), format!("{error:#}"));
                return self.api.recorder.record(&Entry::Crashed { at, what, status: None });
            }
        }
    }

    fn question_for_a_client(&mut self) -> Option<(Id, PathQuery)> {
        let leaf = self.board.notes.lock().any_saved(&mut self.rng)?;
        let filter = Filter { kinds: self.any_filter().kinds, ..Filter::default() };
        Some((leaf.id, PathQuery { filter, keys: None, ..self.any_narrowing(leaf.depth) }))
    }

    /// Asks for the node's path or key, without waiting for the answer.
    pub fn ask_about(&mut self, place: Place) {
        let request =
            if self.rng.random_ratio(1, 4) { self.key_request(place) } else { self.path_request(place) };
        self.api.send(request, TIMEOUT);
    }

    /// Follows the cursor to the end, or for so many pages.
    pub async fn search(&self, filter: Filter, limit: Option<usize>, pages: usize) {
        let mut search = Search { filter, limit, cursor: None, since: self.api.start_time(), after: None };
        for _ in 0..pages {
            let reply = self.api.insist(self.request(Call::Search(search.clone()))).await;
            let Ok(Reply::Page(page)) = reply else { return };
            let Some(cursor) = page.cursor else { return };
            search.cursor = Some(cursor);
            search.after = page.rows.last().map(|row| row.id).or(search.after);
        }
    }

    fn subject(&mut self) -> Place {
        self.board.notes.lock().any_subject(&mut self.rng)
    }

    /// The key of this node or of one just before it.
    fn key_request(&mut self, place: Place) -> Request {
        let mut nearby = (place.id.saturating_sub(8)..=place.id).rev();
        let key = nearby.find_map(|id| Content::of(&self.board.tree, id).key);
        let key = key.unwrap_or_else(|| shared_key(self.rng.random()));
        self.request(Call::Key { key })
    }

    pub fn any_narrowing(&mut self, depth: u32) -> PathQuery {
        let mut query = PathQuery::default();
        let rng = &mut self.rng;
        if rng.random_bool(0.6) {
            let mut depths = [(); 2].map(|()| rng.random_range(0..=depth + 2));
            depths.sort();
            query.matching_only = rng.random();
            query.from_depth = rng.random_ratio(1, 3).then_some(depths[0]);
            query.to_depth = rng.random_ratio(1, 3).then_some(depths[1]);
            query.last = [None, None, None, Some(1), Some(20), Some(700)][rng.random_range(0..6)];
        }
        query.keys = Keys::CHOICES[rng.random_range(0..Keys::CHOICES.len())];
        query
    }

    pub fn path_request(&mut self, leaf: Place) -> Request {
        let mut query = PathQuery { filter: self.any_filter(), ..self.any_narrowing(leaf.depth) };
        let rng = &mut self.rng;
        if rng.random_ratio(1, 6) {
            let notes = self.board.notes.lock();
            query.held = Vec::from_iter((0..3).filter_map(|_| Some(notes.any_saved(rng)?.id)));
        }
        let format = [Format::Json, Format::Arrow, Format::Compact][rng.random_range(0..3)];
        Request { format, ..self.request(Call::Path { leaf: leaf.id, query }) }
    }

    fn any_filter(&mut self) -> Filter {
        let [log, metric, odd, fault, crash] = KINDS;
        let choices: [&[&str]; 6] =
            [&[], &[fault], &[crash, fault], &[odd, UNUSED_KIND], &[log, metric], &[crash]];
        let kinds = choices.choose(&mut self.rng).filter(|_| self.rng.random_ratio(2, 3));
        let contains = NEEDLES.choose(&mut self.rng).filter(|_| self.rng.random_ratio(1, 4));
        Filter {
            kinds: kinds.map(|kinds| kinds.iter().map(|&kind| kind.into()).collect()),
            contains: contains.map(|needle| needle.to_vec()),
            ..Filter::default()
        }
    }
}
