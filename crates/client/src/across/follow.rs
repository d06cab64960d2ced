//! Follows a tree: one search after another, each from where the last one's snapshot ended.

use std::time::Duration;

use futures::{Stream, stream};
use rootline_protocol::{Result, Rows, SearchPage, SearchQuery};
use tokio::time::{Instant, sleep_until};

use crate::Client;

/// The least time between the starts of two searches.
const PERIOD: Duration = Duration::from_millis(200);

/// Gives each matching node once. It moves on only when it hands over a page, so a call that fails or is
/// cancelled loses nothing, and can be made again.
pub struct Follower {
    client: Client,
    tree: String,
    query: SearchQuery,
    next_search: Instant,
}

impl Client {
    /// Follows from `query.since`, or from the tree's beginning. [`SearchQuery::NOW`] is the time of this call.
    pub async fn follow(&self, tree: &str, mut query: SearchQuery) -> Result<Follower> {
        if query.since.as_deref() == Some(SearchQuery::NOW) && query.cursor.is_none() {
            query.since = self.search(tree, &query).await?.since;
        }
        Ok(Follower { client: self.clone(), tree: tree.to_owned(), query, next_search: Instant::now() })
    }
}

impl Follower {
    /// Waits for the next nodes.
    pub async fn next(&mut self) -> Result<Rows> {
        loop {
            let rows = self.page(self.query.limit).await?.rows;
            if !rows.is_empty() {
                return Ok(rows);
            }
        }
    }

    /// The next page of at most `limit` nodes, which is empty if nothing is new.
    pub async fn page(&mut self, limit: usize) -> Result<SearchPage> {
        if self.query.cursor.is_none() {
            sleep_until(self.next_search).await;
            self.next_search = Instant::now() + PERIOD;
        }
        let page = self.client.search(&self.tree, &SearchQuery { limit, ..self.query.clone() }).await?;
        self.query.cursor = page.cursor.clone();
        if page.cursor.is_none() {
            self.query.since = page.since.clone();
        }
        Ok(page)
    }

    /// Following this query, in any process, goes on after the nodes that were handed over.
    pub fn query(&self) -> &SearchQuery {
        &self.query
    }

    /// The results of [`Follower::next`]. It goes on after a retryable error, and ends after any other.
    pub fn into_stream(self) -> impl Stream<Item = Result<Rows>> + Send {
        stream::unfold(Some(self), async |follower| {
            let mut follower = follower?;
            let rows = follower.next().await;
            let goes_on = rows.as_ref().err().is_none_or(|error| error.is_retryable());
            Some((rows, goes_on.then_some(follower)))
        })
    }
}
