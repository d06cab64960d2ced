//! After healing: every node must serve again, and the whole tree is read back.

use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;

use super::Client;
use super::surveyor::SORTS;
use crate::history::{Call, Filter, PathQuery, Reply};
use crate::http::{Api, Request};

const AT_ONCE: usize = 24;
const SAMPLED_PATHS: usize = 300;
const PAGE: usize = 10_000;

/// Reads restored copies of the main tree.
pub struct CopyReader(pub(super) Client);

impl CopyReader {
    /// Asks for the totals, every event, and an export.
    pub async fn read(&mut self, api: Arc<Api>) {
        let client = &mut self.0;
        client.api = api;
        client.api.insist(client.request(Call::Describe)).await.ok();
        client.search(Filter::default(), Some(PAGE), usize::MAX).await;
        client.survey_once(SORTS - 1, true).await;
    }
}

impl Client {
    /// Appends through each node in turn, and reads the result from it.
    pub async fn use_every_node(&mut self) {
        for node in 0..self.api.node_count() {
            if let Some(mut stream) = self.open().await {
                let batch = self.draft(&mut stream).batch;
                let leaf = stream.place(batch.first);
                for request in [self.append(batch), self.path_request(leaf)] {
                    self.api.insist_on(node, request).await.ok();
                }
            }
        }
    }

    /// The seals settle every doubt about what is saved. From then on each answer has one right value:
    /// the totals, a search that returns every event, the trunks, a sample of other paths, and each sort of question across the tree.
    pub async fn read_back(&mut self) {
        let (trunks, mut leaves) = {
            let notes = self.board.notes.lock();
            let mut leaves: Vec<_> =
                notes.saved.choose_multiple(&mut self.rng, SAMPLED_PATHS).copied().collect();
            leaves.extend(notes.abandoned.choose_multiple(&mut self.rng, SAMPLED_PATHS));
            (notes.trunks, leaves)
        };
        self.seal_all().await;

        leaves.extend(trunks.iter().flatten());
        let mut requests: Vec<_> = leaves.into_iter().map(|leaf| self.path_request(leaf)).collect();
        let whole =
            trunks.iter().flatten().map(|tip| Call::Path { leaf: tip.id, query: PathQuery::default() });
        requests.extend(whole.chain([Call::Describe, Call::List]).map(|call| self.request(call)));
        tokio::join!(self.insist_on_all(requests), self.search(Filter::default(), Some(PAGE), usize::MAX));
        let survey = |sort| {
            let mut client = self.fork();
            async move { client.survey_once(sort, true).await }
        };
        join_all((0..SORTS).map(survey)).await;
    }

    /// Seals and reads every other tree that is left. A create that was delayed may have brought back one that was dropped.
    pub async fn read_side_trees_back(&mut self) {
        let Ok(Reply::Trees(names)) = self.api.insist(self.request(Call::List)).await else { return };
        let mut boards = self.side_boards.lock().clone();
        boards.retain(|board| names.contains(&board.tree));
        let read = |client: Client| async move {
            client.seal_all().await;
            client.api.insist(client.request(Call::Describe)).await.ok();
            client.search(Filter::default(), Some(PAGE), usize::MAX).await;
        };
        let clients = boards.into_iter().map(|board| Client { board, ..self.fork() });
        stream::iter(clients).for_each_concurrent(AT_ONCE, read).await;
    }

    pub async fn seal_all(&self) {
        let streams = self.board.notes.lock().streams.clone();
        self.insist_on_all(streams.into_iter().map(|stream| self.request(Call::Seal { stream })).collect())
            .await;
    }

    async fn insist_on_all(&self, requests: Vec<Request>) {
        let insist = |request| async { drop(self.api.insist(request).await) };
        stream::iter(requests).for_each_concurrent(AT_ONCE, insist).await;
    }
}
