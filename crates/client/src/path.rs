//! Reading a path, and checking that it is whole.

use std::sync::Arc;

use bytes::Bytes;
use http::Method;
use rootline_protocol::{Code, Error, Format, NodeId, PathQuery, PathSummary, Result, Rows, reply};

use crate::client::on_tree;
use crate::decoding::{PathDecoder, join};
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
        let (summary, parts) = self.read_path(tree, leaf.into(), query).await?;
        Ok(Path { summary, rows: join(parts.iter().map(Arc::as_ref))? })
    }

    /// As [`Client::path`], but the rows stay in the parts that they came in. That spares a copy, and they may pass 4 GiB.
    pub async fn path_in_parts(
        &self,
        tree: &str,
        leaf: impl Into<NodeName>,
        query: &PathQuery,
    ) -> Result<(PathSummary, Vec<Rows>)> {
        let (summary, parts) = self.read_path(tree, leaf.into(), query).await?;
        Ok((summary, parts.into_iter().map(Arc::unwrap_or_clone).collect()))
    }

    async fn read_path(
        &self,
        tree: &str,
        leaf: NodeName,
        query: &PathQuery,
    ) -> Result<(PathSummary, Vec<Arc<Rows>>)> {
        let leaf = self.resolve(tree, leaf).await?;
        let read = |mut reply: Reply| async move {
            let format = Format::from_content_type(&reply.head.headers);
            let mut decoder = PathDecoder::new(format, self.batches.clone());
            while let Some(chunk) = reply.chunk().await? {
                decoder.read(chunk).map_err(undecodable)?;
            }
            let summary = PathSummary::from_headers(&reply.head.headers).map_err(unreadable)?;
            let parts = decoder.finish().await.map_err(undecodable)?;
            check_parts(&summary, &Vec::from_iter(parts.iter().map(Arc::as_ref)), leaf, query)?;
            Ok((summary, parts))
        };
        self.transport.call(&request(tree, leaf, query, query.best_format())?, read).await.result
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
        let Outcome { result, retries } =
            self.transport.call(&request(tree, leaf, query, format)?, read).await;
        result.map(|(summary, format, chunks)| RawPath { summary, format, chunks, retries })
    }
}

fn request(tree: &str, leaf: NodeId, query: &PathQuery, format: Format) -> Result<Request> {
    let request = on_tree(Method::GET, tree, &format!("/nodes/{leaf}/path"))?;
    Ok(Request { accepted: format, ..request.with_query(&query.to_query_string()) })
}

pub(crate) fn undecodable(error: Error) -> Error {
    if error.code == Code::TooLarge { error } else { unreadable(error) }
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
    let count: u64 = parts.iter().map(|rows| rows.len() as u64).sum();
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
