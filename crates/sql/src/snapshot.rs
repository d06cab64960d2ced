//! What SQL needs of a store.

use std::fmt::Debug;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use rootline_protocol::NodeId;
use rootline_protocol::sql::{Finding, Scan};

/// It ends the query, whose caller gets it back as [`crate::Error::Snapshot`].
pub type SnapshotError = Arc<dyn std::error::Error + Send + Sync>;

pub type Findings = BoxStream<'static, Result<Finding, SnapshotError>>;

/// One committed state of one tree. Every call sees the same nodes.
///
/// A query that ends drops its futures and streams, which must stop their work.
#[async_trait]
pub trait Snapshot: Debug + Send + Sync + 'static {
    /// Each of the scan's rows is in exactly one finding, in any order. Fails if it is within an unknown node.
    fn read(self: Arc<Self>, scan: &Scan) -> Findings;

    /// For each of `ids`, the index in `ids` of its nearest ancestor among them. They are distinct and ascending.
    /// A query can compute any id, so this must fail for one that is no node.
    async fn ancestors(&self, ids: &[NodeId]) -> Result<Vec<Option<u32>>, SnapshotError>;
}
