//! The questions that look down and across a tree. The server answers them; this asks, and checks that replies are whole.

mod export;
mod follow;
mod lookups;
mod union;

use http::Method;
use rootline_protocol::{ChildrenQuery, Counts, CountsQuery, Error, Format, Outcomes, OutcomesQuery};
use rootline_protocol::{Result, Rows, SearchPage, SearchQuery, headers};

pub use self::export::Export;
pub use self::follow::Follower;
use crate::client::on_tree;
use crate::decoding::{Cores, read_rows};
use crate::transport::{Reply, Request, unreadable};
use crate::{Client, NodeName};

impl Client {
    /// One page. Ask again with its cursor until that is `None`.
    pub async fn search(&self, tree: &str, query: &SearchQuery) -> Result<SearchPage> {
        let request = on_tree(Method::GET, tree, "/events")?.with_query(&query.to_query_string());
        self.page(request, |page| page.cursor.is_some() || page.since.is_some()).await
    }

    /// One page of a node's children, in id order. Ask again with its cursor until that is `None`.
    pub async fn children(
        &self,
        tree: &str,
        parent: impl Into<NodeName>,
        query: &ChildrenQuery,
    ) -> Result<SearchPage> {
        let parent = self.resolve(tree, parent.into()).await?;
        let request = on_tree(Method::GET, tree, &format!("/nodes/{parent}/children"))?;
        let are_children = |page: &SearchPage| page.rows.parents.iter().all(|&other| other == Some(parent));
        self.page(request.with_query(&query.to_query_string()), are_children).await
    }

    /// The selected events of the whole tree, counted in groups.
    pub async fn counts(&self, tree: &str, query: &CountsQuery) -> Result<Counts> {
        self.json(on_tree(Method::GET, tree, "/counts")?.with_query(&query.to_query_string())).await
    }

    /// The selected events below the root, and below each node of the path to `leaf` at which they change.
    pub async fn outcomes(
        &self,
        tree: &str,
        leaf: impl Into<NodeName>,
        query: &OutcomesQuery,
    ) -> Result<Outcomes> {
        let leaf = self.resolve(tree, leaf.into()).await?;
        let request = on_tree(Method::GET, tree, &format!("/nodes/{leaf}/outcomes"))?;
        self.json(request.with_query(&query.to_query_string())).await
    }

    async fn page(&self, request: Request, fits: impl Fn(&SearchPage) -> bool) -> Result<SearchPage> {
        let read = |reply: Reply| async {
            let page = match Format::from_content_type(&reply.head.headers) {
                Format::Json => SearchPage::from_json(&reply.bytes().await?),
                _ => SearchPage::from_arrow(reply.bytes().await?.into()),
            };
            let mut page = page.map_err(unreadable)?;
            page.rows.thinned = page.thinned;
            check_parents(&page.rows)?;
            match page.rows.ids.is_sorted_by(|a, b| a < b) && fits(&page) {
                true => Ok(page),
                false => Err(not_whole("the page is out of order, or answers another question")),
            }
        };
        self.transport.call(&Request { accepted: Format::Arrow, ..request }, read).await.result
    }
}

/// Hands over a streamed reply's rows as they arrive. They are all there only if this succeeds.
async fn read_forest(mut reply: Reply, cores: Cores, mut take: impl FnMut(Rows) -> Result<()>) -> Result<()> {
    let thinned = reply.head.headers.contains_key(headers::THINNED);
    read_rows(&mut reply, cores, |rows| check_parents(&rows).and_then(|()| take(Rows { thinned, ..rows })))
        .await
}

fn check_parents(rows: &Rows) -> Result<()> {
    match rows.parents.len() == rows.len() {
        true => Ok(()),
        false => Err(not_whole("its nodes have no parents")),
    }
}

pub(crate) fn not_whole(why: impl std::fmt::Display) -> Error {
    Error::unavailable(format!("the reply is not whole: {why}"))
}
