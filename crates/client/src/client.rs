//! The contract's calls, one method each. Path reads are in `path`, questions across the tree in `across`,
//! and a stream's calls in `streams`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use http::Method;
use rootline_protocol::identity::{Incarnation, Seen, TreeIncarnation};
use rootline_protocol::{ClusterStatus, Code, CommonAncestor, NodeId, Result};
use rootline_protocol::{TreeDescription, TreeStatus};
use rootline_protocol::{json, query_string, validate_tree_name};
use serde::de::DeserializeOwned;

use crate::held::{DEFAULT_CACHE_BYTES, DiskCache, HeldPaths};
use crate::transport::{Outcome, Reply, Request, Transport, unreadable};
use crate::{NodeName, Options};

/// This many ids fit the 8 KB that proxies allow a URL.
const ANCESTOR_GROUP: usize = 300;

/// Calls retry by themselves, across the given URLs, until the deadline. Clones share connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) transport: Transport,
    /// As they were given. They name the cluster in the cache on disk.
    pub(crate) urls: Arc<str>,
    pub(crate) held: Option<Arc<HeldPaths>>,
}

impl Client {
    /// `urls` is one URL, or several with commas between. Nothing is connected until the first call.
    pub fn new(urls: &str) -> Result<Client> {
        Client::with_options(urls, Options::default())
    }

    pub fn with_options(urls: &str, options: Options) -> Result<Client> {
        let held = HeldPaths::new(DEFAULT_CACHE_BYTES, DiskCache::from_env()?);
        Ok(Client { transport: Transport::new(urls, &options)?, urls: urls.into(), held })
    }

    /// A cheap copy with its own connections and its own `Rootline-Route` hint, which prefers the next
    /// URL. Forks share the TLS set-up and what they learn about nodes being down.
    pub fn fork(&self) -> Client {
        Client { transport: self.transport.fork(), urls: self.urls.clone(), held: self.held.clone() }
    }

    /// A fork for another runtime. It shares nothing that waits for this one's, or goes by its clock.
    pub(crate) fn detach(&self) -> Result<Client> {
        Ok(Client { transport: self.transport.detach()?, urls: self.urls.clone(), held: None })
    }

    pub fn with_caller(mut self, caller: &str) -> Result<Client> {
        self.transport.set_caller(caller)?;
        Ok(self)
    }

    /// Has `observe` told of each attempt that fails and is retried, and of how long it took. Forks inherit it.
    pub fn on_retry(
        mut self,
        observe: impl Fn(&rootline_protocol::Error, Duration) + Send + Sync + 'static,
    ) -> Client {
        self.transport.on_retry = Some(std::sync::Arc::new(observe));
        self
    }

    /// For URLs that have led to a cluster before. A gateway's 404 or redirect then counts as an outage from the first
    /// call on, in this client's clones and forks too.
    pub fn with_known_urls(self) -> Client {
        self.transport.note_answer();
        self
    }

    pub fn with_deadline(mut self, deadline: Duration) -> Client {
        self.transport.deadline = deadline;
        self
    }

    /// Memory for recent paths, so that only the rest of a related one is fetched. This client shares it with its later
    /// clones and forks. It is 128 MiB by default, and 0 means no cache at all, on disk either. Every query is still sent.
    pub fn with_cache_bytes(mut self, bytes: usize) -> Client {
        self.held = HeldPaths::new(bytes, self.held.filter(|_| bytes > 0).and_then(|held| held.disk()));
        self
    }

    /// Where recent paths are kept for other processes, in place of [`DiskCache::from_env`].
    pub fn with_disk_cache(mut self, disk: Option<DiskCache>) -> Client {
        self.held = HeldPaths::new(self.held.map_or(0, |held| held.most_bytes), disk);
        self
    }

    /// Succeeds once some node can serve.
    pub async fn healthy(&self) -> Result<()> {
        self.bytes(Request::new(Method::GET, "/healthz")).await.result.map(drop)
    }

    /// One node's Prometheus text.
    pub async fn metrics(&self) -> Result<String> {
        let text = self.bytes(Request::new(Method::GET, "/metrics")).await.result?;
        String::from_utf8(text).map_err(unreadable)
    }

    pub async fn cluster_status(&self) -> Result<ClusterStatus> {
        self.json(Request::new(Method::GET, "/v1/status")).await
    }

    pub async fn list_trees(&self) -> Result<Vec<String>> {
        Ok(self.json::<json::TreeList>(Request::new(Method::GET, "/v1/trees")).await?.trees)
    }

    /// Creates the tree if it is absent, and grows it to `partitions` if it has fewer.
    pub async fn create_tree(&self, tree: &str, partitions: Option<u16>) -> Result<()> {
        let query = partitions.map(|count| format!("partitions={count}")).unwrap_or_default();
        self.bytes(on_tree(Method::PUT, tree, "")?.with_query(&query)).await.result.map(drop)
    }

    /// Which of the trees that have had this name is the present one.
    pub async fn incarnation(&self, tree: &str) -> Result<Incarnation> {
        Ok(self.identify(tree).await?.incarnation)
    }

    /// The tree's incarnation, origin and revision, as of one moment.
    pub async fn identify(&self, tree: &str) -> Result<TreeIncarnation> {
        self.json(on_tree(Method::GET, tree, "/incarnation")?).await
    }

    /// The incarnation that the tree was created with, which every restore keeps.
    pub async fn origin(&self, tree: &str) -> Result<Incarnation> {
        let found = self.identify(tree).await?;
        Ok(found.origin.unwrap_or(found.incarnation))
    }

    /// Drops the tree that has this name now. However late a request arrives, it drops no later one.
    pub async fn drop_tree(&self, tree: &str) -> Result<()> {
        self.drop_as_seen(tree, self.look_at(tree).await?).await
    }

    /// If the name has another incarnation by now, that is left alone and the error is `unknown_tree`.
    pub async fn drop_incarnation(&self, tree: &str, seen: impl Into<Seen>) -> Result<()> {
        self.drop_as_seen(tree, self.with_revision(tree, seen.into()).await?).await
    }

    async fn drop_as_seen(&self, tree: &str, seen: Seen) -> Result<()> {
        let request = on_tree(Method::DELETE, tree, "")?.with_query(&query_string::format_seen(seen));
        let Outcome { result, retries } = self.bytes(Request { is_quick: false, ..request }).await;
        match result {
            // An earlier attempt may have dropped it and lost its reply.
            Err(error) if error.code == Code::UnknownTree && retries > 0 => Ok(()),
            result => result.map(drop),
        }
    }

    pub async fn describe_tree(&self, tree: &str) -> Result<TreeDescription> {
        self.json(on_tree(Method::GET, tree, "")?).await
    }

    pub async fn tree_status(&self, tree: &str) -> Result<TreeStatus> {
        self.json(on_tree(Method::GET, tree, "/status")?).await
    }

    pub async fn find_key(&self, tree: &str, key: &str) -> Result<Vec<NodeId>> {
        Ok(self.key_matches(tree, key).await?.ids.into_iter().map(|id| id.0).collect())
    }

    /// The same, and whether a pruning may have removed others.
    pub async fn key_matches(&self, tree: &str, key: &str) -> Result<json::KeyMatches> {
        self.json(on_tree(Method::GET, tree, "/keys")?.with_query(&query_string::format_key(key))).await
    }

    /// The id of the one node with this key. If several have it, that is a `conflict`.
    pub async fn node(&self, tree: &str, key: &str) -> Result<NodeId> {
        let found = self.key_matches(tree, key).await?;
        match found.ids[..] {
            [json::Id(id)] => Ok(id),
            [] if found.thinned => Err(Code::UnknownNode
                .error(format!("{tree} was pruned, and no node that is left has the key {key:?}"))),
            [] => Err(Code::UnknownNode.error(format!("no node of {tree} has the key {key:?}"))),
            ref ids => Err(Code::Conflict.error(format!("{} nodes have the key {key:?}", ids.len()))),
        }
    }

    /// `None` if the nodes share no root. There may be any number of them: many are asked about in groups, and
    /// then the groups' ancestors.
    pub async fn common_ancestor(
        &self,
        tree: &str,
        nodes: &[impl Into<NodeName> + Clone],
    ) -> Result<Option<CommonAncestor>> {
        let ask = async |ids: &[NodeId]| -> Result<Option<CommonAncestor>> {
            let request = on_tree(Method::GET, tree, "/common-ancestor")?;
            Ok(self.json::<json::Ancestor>(request.with_query(&query_string::format_ids(ids))).await?.into())
        };
        let names = nodes.iter().cloned().map(Into::into).collect();
        let mut ids = self.resolve_all(tree, names).await?;
        while ids.len() > ANCESTOR_GROUP {
            // Every group is asked about, so that an unknown id is always an error.
            let mut ancestors = Vec::new();
            for group in ids.chunks(ANCESTOR_GROUP) {
                ancestors.push(ask(group).await?.map(|found| found.id));
            }
            let Some(ancestors) = ancestors.into_iter().collect() else { return Ok(None) };
            ids = ancestors;
        }
        ask(&ids).await
    }

    /// Those of `kinds` that the tree has never seen, each with the nearest ones that it has.
    pub async fn unknown_kinds(
        &self,
        tree: &str,
        kinds: &BTreeSet<String>,
    ) -> Result<BTreeMap<String, Vec<String>>> {
        let request = on_tree(Method::GET, tree, "/kinds")?.with_query(&query_string::format_kinds(kinds));
        Ok(self.json::<json::UnknownKinds>(request).await?.unknown_kinds)
    }

    async fn bytes(&self, request: Request) -> Outcome<Vec<u8>> {
        self.transport.call(&request, Reply::bytes).await
    }

    pub(crate) async fn json<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        let read = |reply: Reply| async { serde_json::from_slice(&reply.bytes().await?).map_err(unreadable) };
        self.transport.call(&request, read).await.result
    }
}

/// The name is checked here, because one like `a/../b` would reach another call.
pub(crate) fn on_tree(method: Method, tree: &str, rest: &str) -> Result<Request> {
    validate_tree_name(tree)?;
    Ok(Request::new(method, format!("/v1/trees/{tree}{rest}")))
}
