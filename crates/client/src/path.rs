//! Reading a path, and checking that it is whole.

use std::sync::Arc;

use bytes::Bytes;
use http::Method;
use rootline_protocol::headers::CONTINUES;
use rootline_protocol::held::Tags;
use rootline_protocol::{Code, Format, Keys, NodeId, PathQuery, PathSummary, Payloads, Result, Rows, reply};

use crate::client::on_tree;
use crate::decoding::{Cores, join, read_rows, undecodable};
use crate::held::{Above, Offer, Parts, Sort, rows_in};
use crate::transport::{Outcome, Reply, Request, unreadable};
use crate::{Client, NodeName};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Path {
    pub summary: PathSummary,
    /// In order from the root.
    pub rows: Rows,
}

/// A reply whose HTTP transfer ended properly. Its content is not checked yet.
#[derive(Clone, Debug)]
pub struct RawPath<Chunks = Vec<Bytes>> {
    pub summary: PathSummary,
    /// A node that does not know the compact format sends Arrow instead.
    pub format: Format,
    /// The body, cut wherever the socket's reads ended.
    pub chunks: Chunks,
    /// The attempts that failed first.
    pub retries: u32,
}

struct Fetched {
    summary: PathSummary,
    tags: Tags,
    parts: Parts,
}

impl RawPath {
    /// Decodes the body and checks it, as [`Client::path`] does.
    pub fn decode(&self, leaf: NodeId, query: &PathQuery) -> Result<Rows> {
        let rows = reply::decode_chunks(self.format, self.chunks.iter().cloned()).map_err(undecodable)?;
        check_whole(&self.summary, &rows, leaf, query)?;
        Ok(rows)
    }
}

impl Client {
    /// The nodes from the root to `leaf`, as narrowed by `query`. A reply that is not whole is retried.
    pub async fn path(&self, tree: &str, leaf: impl Into<NodeName>, query: &PathQuery) -> Result<Path> {
        let (summary, parts) = self.path_in_parts(tree, leaf, query).await?;
        Ok(Path { summary, rows: join(parts.iter().map(Arc::as_ref))? })
    }

    /// As [`Client::path`], but the rows stay in parts, which related paths share. That spares a copy, and they may pass 4 GiB.
    pub async fn path_in_parts(
        &self,
        tree: &str,
        leaf: impl Into<NodeName>,
        query: &PathQuery,
    ) -> Result<(PathSummary, Vec<Arc<Rows>>)> {
        let leaf = self.resolve(tree, leaf.into()).await?;
        let is_whole = query.from_depth.or(query.to_depth).or(query.last).is_none();
        let Some(held) = self.held.as_ref().filter(|_| is_whole) else {
            return self.fetch(tree, leaf, query, None).await.map(|all| (all.summary, all.parts));
        };
        let mut offer = held.offer(Sort::new(&self.urls, tree, query)).await;
        let mut path = self.fetch(tree, leaf, query, Some(&offer)).await?;
        if let Some(continued) = path.tags.continued {
            let above = match offer.above(continued, &path.parts).await {
                Some(Above::Nodes(above)) => Some(above),
                Some(Above::Keys(above)) => self.with_events(&above, tree, leaf, query, path.tags).await?,
                None => None,
            };
            match above.filter(|above| query.matching_only || rows_in(above) == continued.depth as usize) {
                Some(above) => {
                    path.summary.rows += rows_in(&above) as u64;
                    path.parts.splice(..0, above);
                }
                None => path = self.fetch(tree, leaf, query, None).await?,
            }
        }
        offer.end(path.tags, path.summary.nodes, &path.parts).await;
        Ok((path.summary, path.parts))
    }

    /// The path, or its rest if the tags say that it continues one of the `offer`.
    async fn fetch(
        &self,
        tree: &str,
        leaf: NodeId,
        query: &PathQuery,
        offer: Option<&Offer<'_>>,
    ) -> Result<Fetched> {
        let read = |reply: Reply| async {
            let (mut reply, mut parts) = (reply, Parts::new());
            let keep = |rows: Rows| {
                parts.push(rows.into());
                offer.inspect(|offer| offer.note_progress());
                Ok(())
            };
            read_rows(&mut reply, Cores::All, keep).await?;
            let summary = PathSummary::from_headers(&reply.head.headers).map_err(unreadable)?;
            let mut tags = Tags::from_headers(&reply.head.headers);
            tags.continued.take_if(|continued| !offer.is_some_and(|offer| offer.may_be(*continued, &parts)));
            let from_depth = tags.continued.map(|continued| continued.depth).or(query.from_depth);
            let rest = PathQuery { from_depth, ..query.clone() };
            // Gaps would hide that the start is missing.
            if tags.continued.is_none() && query.matching_only && reply.head.headers.contains_key(CONTINUES) {
                return Err(unreadable("it continues a path that is not held"));
            }
            check_parts(&summary, &Vec::from_iter(parts.iter().map(Arc::as_ref)), leaf, &rest)?;
            Ok(Fetched { summary, tags, parts })
        };
        let held = offer.map(Offer::tags).unwrap_or_default();
        let request = Request { held, ..request(tree, leaf, query, query.best_format())? };
        self.transport.call(&request, read).await.result
    }

    /// Gives the `keyed` nodes, with which the path of these `tags` begins, the query's events in place of their own.
    /// `None` if the leaf may have become another node since.
    async fn with_events(
        &self,
        keyed: &Parts,
        tree: &str,
        leaf: NodeId,
        query: &PathQuery,
        tags: Tags,
    ) -> Result<Option<Parts>> {
        let Some(last) = keyed.last() else { return Ok(Some(Parts::new())) };
        let query = PathQuery { keys: Keys::None, to_depth: last.depths.last().copied(), ..query.clone() };
        let events = self.fetch(tree, leaf, &query, None).await?;
        let mut nodes = keyed.iter().flat_map(|rows| rows.ids.iter().zip(rows.payloads.iter()));
        let with_keys = |rows: Arc<Rows>| {
            let mut payloads = Payloads::with_capacity(rows.len(), rows.payloads.byte_len());
            for (id, payload) in rows.ids.iter().zip(rows.payloads.iter()) {
                payloads.push_with_key(nodes.next().filter(|node| node.0 == id)?.1.key(), payload);
            }
            Some(Arc::new(Rows { payloads, ..Arc::unwrap_or_clone(rows) }))
        };
        let is_same = tags.own.is_some() && tags.own == events.tags.own;
        Ok(is_same.then(|| events.parts.into_iter().map(with_keys).collect()).flatten())
    }

    /// The reply's bytes as they came, neither copied nor decoded. A broken transfer is retried.
    pub async fn path_raw(
        &self,
        tree: &str,
        leaf: impl Into<NodeName>,
        query: &PathQuery,
        format: Format,
    ) -> Result<RawPath> {
        self.path_raw_into(tree, leaf, query, format, Vec::new).await
    }

    /// As [`Client::path_raw`], but each chunk goes to a sink as it arrives. Every attempt makes a new sink.
    pub async fn path_raw_into<Sink: Extend<Bytes>>(
        &self,
        tree: &str,
        leaf: impl Into<NodeName>,
        query: &PathQuery,
        format: Format,
        new_sink: impl Fn() -> Sink,
    ) -> Result<RawPath<Sink>> {
        let leaf = self.resolve(tree, leaf.into()).await?;
        let read = |mut reply: Reply| {
            let mut chunks = new_sink();
            async move {
                while let Some(chunk) = reply.chunk().await? {
                    chunks.extend([chunk]);
                }
                let summary = PathSummary::from_headers(&reply.head.headers).map_err(unreadable)?;
                Ok((summary, Format::from_content_type(&reply.head.headers), chunks))
            }
        };
        let Outcome { result, retries, .. } =
            self.transport.call(&request(tree, leaf, query, format)?, read).await;
        result.map(|(summary, format, chunks)| RawPath { summary, format, chunks, retries })
    }
}

fn request(tree: &str, leaf: NodeId, query: &PathQuery, format: Format) -> Result<Request> {
    let request = on_tree(Method::GET, tree, &format!("/nodes/{leaf}/path"))?;
    Ok(Request { accepted: format, is_path: true, ..request.with_query(&query.to_query_string()) })
}

/// Checks a reply's rows against its headers and the question.
///
/// With `matching_only` gaps are expected, so there only the count, the order and the range are known.
pub fn check_whole(summary: &PathSummary, rows: &Rows, leaf: NodeId, query: &PathQuery) -> Result<()> {
    check_parts(summary, &[rows], leaf, query)
}

fn check_parts(summary: &PathSummary, parts: &[&Rows], leaf: NodeId, query: &PathQuery) -> Result<()> {
    let broken =
        |why: String| Err(Code::Unavailable.error(format!("the path to {leaf} is not whole: {why}")));
    let count = parts.iter().map(|rows| rows.len() as u64).sum::<u64>();
    if count != summary.rows || summary.nodes == 0 {
        return broken(format!(
            "{count} nodes came, but {} of {} were announced",
            summary.rows, summary.nodes
        ));
    }
    let end = summary.nodes.min(query.to_depth.map_or(u64::MAX, |depth| u64::from(depth) + 1));
    let mut start = end.min(query.from_depth.unwrap_or(0).into());
    let most = (end - start).min(query.last.map_or(u64::MAX, u64::from));
    if count > most || (count < most && !query.matching_only) {
        return broken(format!("{count} nodes came where {most} were asked for"));
    }
    if !query.matching_only {
        start = end - most;
    }
    // Rising depths that fill their range can have no gap.
    for depth in parts.iter().flat_map(|rows| &rows.depths).copied().map(u64::from) {
        if !(start..end).contains(&depth) {
            return broken(format!("depth {depth} came where one in {start}..{end} was due"));
        }
        start = depth + 1;
    }
    match parts.last().and_then(|rows| rows.ids.last()) {
        Some(&last) if (start == summary.nodes) != (last == leaf) => {
            broken(format!("it ends with node {last} at depth {}", start - 1))
        }
        _ => Ok(()),
    }
}
