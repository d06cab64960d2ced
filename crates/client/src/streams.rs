//! Opening a stream, appending to it and sealing it. A 200 counts only with a receipt for what was asked.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use http::Method;
use rootline_protocol::identity::{Incarnation, Receipt};
use rootline_protocol::json::StreamState;
use rootline_protocol::{Batch, Error, Format, NodeId, Result, decode_batch, encode_batch, query_string};

use crate::Client;
use crate::client::on_tree;
use crate::transport::{Outcome, Reply, Request};

/// Of one attempt. A longer silence would look like a node that has failed.
const PARENT_WAIT: Duration = Duration::from_millis(1500);

/// The batch is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Appended {
    /// The attempts that failed first.
    pub retries: u32,
}

/// A batch as it is sent.
#[derive(Clone, Debug)]
pub struct EncodedBatch {
    /// The ids in the body.
    pub ids: Range<NodeId>,
    pub format: Format,
    pub body: Bytes,
}

impl EncodedBatch {
    pub fn new(format: Format, batch: &Batch) -> Self {
        EncodedBatch { ids: batch.first_id..batch.end_id(), format, body: encode_batch(format, batch).into() }
    }
}

impl From<&Batch> for EncodedBatch {
    fn from(batch: &Batch) -> Self {
        EncodedBatch::new(Format::Arrow, batch)
    }
}

/// The tree that a receipt must name.
#[derive(Clone, Copy)]
pub(crate) struct Destination<'a> {
    pub tree: &'a str,
    /// A writer knows it from opening its stream.
    pub incarnation: Option<Incarnation>,
    pub waits_for_parents: bool,
}

impl<'a> From<&'a str> for Destination<'a> {
    fn from(tree: &'a str) -> Self {
        Destination { tree, incarnation: None, waits_for_parents: false }
    }
}

impl Client {
    /// Returns the new stream's first id.
    pub async fn open_stream(&self, tree: &str) -> Result<NodeId> {
        Ok(self.open(tree).await?.ids.start)
    }

    /// Every call with this `name`, from any client, gets the same stream. All must send it the same nodes.
    pub async fn open_named_stream(&self, tree: &str, name: &str) -> Result<NodeId> {
        let query = query_string::format_stream_name(name);
        let request = on_tree(Method::POST, tree, "/streams")?.with_query(&query);
        Ok(self.receipt(tree.into(), request, Range::is_empty).await.result?.ids.start)
    }

    /// After a retryable error the batch may or may not be saved: send it again unchanged, or seal.
    pub async fn append(&self, tree: &str, batch: &Batch) -> Result<Appended> {
        batch.validate()?;
        self.append_prepared(tree, &batch.into()).await
    }

    /// Appends a body that is encoded already. It is decoded here too, to learn its ids.
    pub async fn append_encoded(&self, tree: &str, format: Format, body: Bytes) -> Result<Appended> {
        let ids = decode_batch(format, body.clone()).map(|batch| batch.first_id..batch.end_id())?;
        self.append_prepared(tree, &EncodedBatch { ids, format, body }).await
    }

    /// Appends a body that is encoded already, without reading it.
    pub async fn append_prepared(&self, tree: &str, batch: &EncodedBatch) -> Result<Appended> {
        self.append_to(tree.into(), batch, true).await
    }

    /// The same, where only a receipt from this incarnation of the tree counts.
    pub async fn append_in(
        &self,
        tree: &str,
        incarnation: Incarnation,
        batch: &EncodedBatch,
    ) -> Result<Appended> {
        self.append_to(Destination { incarnation: Some(incarnation), ..tree.into() }, batch, true).await
    }

    /// Ends a stream for good, and returns its first id that is not saved.
    pub async fn seal(&self, tree: &str, first_id: NodeId) -> Result<NodeId> {
        self.seal_in(tree.into(), first_id).await
    }

    /// Whether somebody has sealed the stream. Servers of 0.10.0 and before answer `bad_request`.
    pub async fn is_sealed(&self, tree: &str, first_id: NodeId) -> Result<bool> {
        let request = on_tree(Method::GET, tree, &format!("/streams/{first_id}"))?;
        Ok(self.json::<StreamState>(request).await?.sealed)
    }

    pub(crate) async fn open(&self, tree: &str) -> Result<Receipt> {
        let request = on_tree(Method::POST, tree, "/streams")?;
        let began = std::time::Instant::now();
        let opened = self.receipt(tree.into(), request, Range::is_empty).await.result;
        self.transport.window.note_opening(began.elapsed());
        opened
    }

    pub(crate) async fn append_to(
        &self,
        to: Destination<'_>,
        batch: &EncodedBatch,
        retries_gaps: bool,
    ) -> Result<Appended> {
        let (format, body) = (batch.format, batch.body.clone());
        let query = to.waits_for_parents.then(|| query_string::format_parent_wait(PARENT_WAIT));
        let request = on_tree(Method::POST, to.tree, "/nodes")?.with_query(&query.unwrap_or_default());
        let request = Request {
            format,
            body,
            follows_hint: true,
            retries_gaps,
            ids: Some(batch.ids.clone()),
            ..request
        };
        let Outcome { result, retries, .. } = self.receipt(to, request, |ids| *ids == batch.ids).await;
        result.map(|_| Appended { retries })
    }

    pub(crate) async fn seal_in(&self, to: Destination<'_>, first_id: NodeId) -> Result<NodeId> {
        let request = on_tree(Method::POST, to.tree, &format!("/streams/{first_id}/seal"))?;
        let request = Request { follows_hint: true, ..request };
        Ok(self.receipt(to, request, |ids| ids.start == first_id).await.result?.ids.end)
    }

    /// Another reply is retried, since a load balancer may lead to the right place next time.
    async fn receipt(
        &self,
        to: Destination<'_>,
        request: Request,
        are_expected: impl Fn(&Range<NodeId>) -> bool,
    ) -> Outcome<Receipt> {
        let read = |reply: Reply| async {
            let (receipt, url) = (Receipt::from_headers(&reply.head.headers), reply.url().to_owned());
            let is_ours = |receipt: &Receipt| {
                receipt.tree == to.tree
                    && to.incarnation.is_none_or(|ours| ours == receipt.incarnation)
                    && are_expected(&receipt.ids)
            };
            let receipt = receipt.ok().filter(is_ours).ok_or_else(|| {
                Error::unavailable(format!(
                    "{url} answered 200 without a receipt for this call: it is another server"
                ))
            })?;
            self.transport.take_hint(to.tree, &reply);
            // Frees the connection for the next call.
            reply.bytes().await.map(|_| receipt)
        };
        self.transport.call(&Request { is_query: false, ..request }, read).await
    }
}
