//! What every handler starts from. The engine can be reached only by naming the right that the call needs.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, RawPathParams};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::http::{HeaderMap, Uri, Version};
use rootline_engine::{Node, PATIENCE, Queue};
use rootline_protocol::{
    Code, Error, Format, NodeId, Result, headers, parse_id, query_string, validate_tree_name,
};
use tokio::time::{Instant, timeout};

use super::{Refusal, origin};
use crate::admission::{Caller, Permit, caller};
use crate::server::App;
use crate::tokens::{Right, Trees, bearer};
use crate::transport::connections::Client;

pub struct Call {
    pub app: Arc<App>,
    pub headers: HeaderMap,
    version: Version,
    uri: Uri,
    path: Path,
    pub client: Client,
    pub since: Instant,
}

enum Path {
    /// `None` if a part is not UTF-8.
    Matched(Option<RawPathParams>),
    /// Where the tree's name lies in a path that has no other parameter and no escapes.
    Tree(Range<usize>),
}

impl FromRequestParts<Arc<App>> for Call {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Self, Refusal> {
        let path = Path::Matched(RawPathParams::from_request_parts(parts, app).await.ok());
        let client = parts.extensions.remove().expect("each request is given its client");
        Ok(Call::new(app, parts, path, client))
    }
}

impl Call {
    fn new(app: &Arc<App>, parts: &mut Parts, path: Path, client: Client) -> Self {
        let (headers, uri) = (std::mem::take(&mut parts.headers), parts.uri.clone());
        Call { app: app.clone(), headers, version: parts.version, uri, path, client, since: Instant::now() }
    }

    /// For a request that has not passed the router.
    pub fn on_tree(app: &Arc<App>, mut parts: Parts, name: Range<usize>, client: Client) -> Self {
        Call::new(app, &mut parts, Path::Tree(name), client)
    }

    /// Checks the right on the URL's tree, if it names one, and says on which trees the caller has it.
    pub fn require(&self, right: Right) -> Result<Trees> {
        if right != Right::Read {
            origin::refuse_other_sites(&self.headers)?;
        }
        let tokens = self.app.tokens.read();
        if tokens.is_open() {
            origin::refuse_foreign_names(&self.headers, &self.app.url)?;
        }
        let trees = tokens.require(right, &self.app.url, self.headers.get(AUTHORIZATION))?;
        if self.path_part("tree").is_ok_and(|tree| !trees.includes(tree)) {
            return Err(Code::Forbidden.error("this token may not do that with this tree"));
        }
        Ok(trees)
    }

    pub fn node(&self, right: Right) -> Result<&Node> {
        self.require(right)?;
        if right != Right::Cluster {
            self.take_place(self.caller())?;
        }
        self.app.node.get().ok_or_else(|| Error::unavailable("the node is starting"))
    }

    /// Runs a change that an operator may have to account for, and logs who asked for it. The first line comes before
    /// it, since a change may take effect although its request fails or is abandoned.
    pub async fn audited<T>(&self, action: &str, change: impl Future<Output = Result<T>>) -> Result<T> {
        let token = self.app.tokens.read().name(self.headers.get(AUTHORIZATION)).map(String::from);
        let caller = self.headers.get(headers::CALLER).and_then(|name| name.to_str().ok());
        let (tree, client) = (self.tree()?, tracing::field::display(self.client.address));
        tracing::info!(target: "audit", action, tree, token, client, caller, "requested");
        let result = change.await;
        match &result {
            Ok(_) => tracing::info!(target: "audit", action, tree, token, "done"),
            Err(error) => {
                tracing::info!(target: "audit", action, tree, token, error = error.message, "failed")
            }
        }
        result
    }

    /// Counts the request among those that keep a connection busy.
    pub fn take_place(&self, caller: Caller) -> Result<()> {
        self.client.place.take(&self.app.requests, caller)
    }

    /// Its origin is its token and its address. Its name is its token and the name that it gives, or else its origin.
    pub fn caller(&self) -> Caller {
        let (token, name) = (self.headers.get(AUTHORIZATION), self.headers.get(headers::CALLER));
        let (token, address) = (token.and_then(bearer), Some(self.client.address));
        // A node without tokens takes any, so there they are only names.
        let proven = token.filter(|_| !self.app.tokens.read().is_open());
        caller((proven, address), (token, name, address.filter(|_| name.is_none())))
    }

    /// When the caller first asked, by its own word. That only orders replies, and gains it little.
    pub fn first_asked(&self) -> Instant {
        let ms = self.headers.get(headers::AGE_MS).and_then(|ms| ms.to_str().ok()?.parse().ok());
        self.since - PATIENCE.min(Duration::from_millis(ms.unwrap_or(0)))
    }

    /// Runs a writer's command, which takes its caller and its age along if it is forwarded.
    pub fn command<F: Future>(&self, command: F) -> impl Future<Output = F::Output> + use<F> {
        self.caller().asks(self.since, command)
    }

    /// A place among the node's queries, if the caller has room for one more.
    pub fn enter(&self) -> Result<Permit> {
        self.app.queries.admit(self.caller(), 1)
    }

    pub async fn admit<T>(&self, query: impl Future<Output = Result<T>>) -> Result<(T, Permit)> {
        self.enter()?.run(query).await
    }

    /// Admits a query that may hold a regular expression, and only then parses it.
    pub async fn ask<Q: Send + 'static, T, F: Future<Output = Result<T>>>(
        &self,
        parse: fn(&str) -> Result<Q>,
        answer: impl FnOnce(Q) -> F,
    ) -> Result<(T, Permit)> {
        let (query, permit) = self.parse(self.enter()?, self.query(), parse).await?;
        permit.run(answer(query)).await
    }

    pub async fn parse<Q: Send + 'static>(
        &self,
        permit: Permit,
        query: &str,
        parse: fn(&str) -> Result<Q>,
    ) -> Result<(Q, Permit)> {
        if !query_string::has_pattern(query) {
            return Ok((parse(query)?, permit));
        }
        let turn = turn_to_compile(&self.app.patterns, self.caller()).await?;
        let query = query.to_owned();
        let compile = move || {
            let _turn = turn;
            parse(&query)
        };
        permit.run_aside(compile).await
    }

    /// For a reply that may fail after its 200.
    pub fn streamed_format(&self) -> Result<Format> {
        if self.version < Version::HTTP_11 {
            let message = "ask with HTTP/1.1: in HTTP/1.0 a broken transfer looks like a whole one";
            return Err(Code::BadRequest.error(message));
        }
        Ok(Format::from_accept(&self.headers))
    }

    pub fn query(&self) -> &str {
        self.uri.query().unwrap_or_default()
    }

    pub fn tree(&self) -> Result<&str> {
        let name = self.path_part("tree")?;
        validate_tree_name(name).map(|()| name)
    }

    pub fn id(&self, name: &str) -> Result<NodeId> {
        parse_id(name, self.path_part(name)?)
    }

    pub fn path_part(&self, name: &str) -> Result<&str> {
        let found = match &self.path {
            Path::Matched(parts) => {
                parts.iter().flatten().find_map(|(key, value)| (key == name).then_some(value))
            }
            Path::Tree(place) => (name == "tree").then(|| &self.uri.path()[place.clone()]),
        };
        found.ok_or_else(|| Code::BadRequest.error("the URL's path is not UTF-8"))
    }
}

async fn turn_to_compile(patterns: &Queue, caller: Caller) -> Result<rootline_engine::Permit> {
    let refusal = |_| Error::overloaded("this node is busy compiling other regular expressions");
    timeout(PATIENCE, patterns.take(caller, 0)).await.map_err(refusal)
}

#[tokio::test(start_paused = true)]
async fn a_caller_waits_for_its_own_patterns_and_leaves_turns_for_others() {
    let (patterns, greedy, other) = (Queue::of_turns(2), Caller::named(1), Caller::named(2));
    let take = |caller| turn_to_compile(&patterns, caller);
    let (held, began) = ([take(greedy).await.unwrap(), take(greedy).await.unwrap()], Instant::now());
    let (refused, granted) = tokio::join!(take(greedy), take(other));
    assert!(refused.is_err_and(|error| error.is_retryable()) && granted.is_ok());
    assert_eq!(began.elapsed().as_millis(), 1500);
    drop(held);
    assert!(take(greedy).await.is_ok());
}
