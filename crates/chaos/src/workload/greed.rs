//! Greedy callers, who overload every node. Their answers are drained and not decoded, so that only the nodes' own
//! delays are in the times of the refusals.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::Client;
use crate::content::{Content, Event, Id, KINDS, NewNode};
use crate::history::{Call, Filter, Format, PathQuery, Reply};
use crate::http::Request;
use crate::questions::{Paging, Question};

pub const ASKERS: usize = 192;
pub const APPENDERS: usize = 48;
const BATCH_NODES: u64 = 20_000;
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(300);

impl Client {
    pub async fn ask_greedily(mut self) {
        while !self.stop.is_cancelled() {
            let request = self.any_heavy_question();
            if !self.api.drain(&request, None).await {
                self.rest(PAUSE_AFTER_REFUSAL).await;
            }
        }
    }

    fn any_heavy_question(&mut self) -> Request {
        let tip = *self.board.notes.lock().deep_tips.choose(&mut self.rng).expect("the trunks are grown");
        let (selection, mut paging) = (self.any_selection(true), Paging::default());
        let [log, metric, .., crash] = KINDS;
        let question = match self.rng.random_range(0..8) {
            0 => return self.path_request(tip),
            1 => {
                let call = Call::Path { leaf: tip.id, query: PathQuery::default() };
                return Request { call, ..self.path_request(tip) };
            }
            2 => Question::Export { under: None },
            3 => Question::Counts { filter: Filter::of_kind(log), selection, by_body: true, limit: None },
            4 => {
                let filter = Filter { kinds: Some(vec![crash.into(), metric.into()]), ..Filter::default() };
                Question::Outcomes { leaf: tip.id, filter, selection: Default::default() }
            }
            5 => Question::Search { filter: Filter::of_kind(log), selection },
            6 => Question::Children { parent: self.any_node(true), filter: Filter::default() },
            _ => {
                let leaves = (0..30).map(|_| self.any_node(true)).collect();
                Question::Paths { leaves, by_keys: false, query: PathQuery::default() }
            }
        };
        paging.limit =
            matches!(question, Question::Search { .. } | Question::Children { .. }).then_some(10_000);
        self.ask(question, paging)
    }

    /// Into a tree of their own, which nobody reads.
    pub async fn append_greedily(self) {
        let request = |call| Request::json(&format!("{}-flood", self.board.tree), call);
        self.api.insist(request(Call::Create { partitions: 1 })).await.ok();
        let Ok(Reply::Id(mut first)) = self.api.insist(request(Call::Open)).await else { return };
        let append = request(Call::Append(super::stream::Stream::new(first).cut(first..first)));
        while !self.stop.is_cancelled() {
            let encode = move || crate::http::encode_arrow(&large_batch(first), Format::Arrow);
            let body = tokio::task::spawn_blocking(encode).await.expect("encoding does not panic");
            while !self.api.drain(&append, Some(&body)).await && self.rest(PAUSE_AFTER_REFUSAL).await {}
            first += BATCH_NODES;
        }
    }
}

fn large_batch(first: Id) -> Vec<NewNode> {
    let node = |step: u64| {
        let event =
            Event { kind: KINDS[0].into(), time: None, body: (step % 97).to_string().repeat(60).into() };
        let parent = (!step.is_multiple_of(50)).then(|| first + step - 1);
        NewNode { id: first + step, parent, content: Content { key: None, events: vec![event] } }
    };
    (0..BATCH_NODES).map(node).collect()
}
