//! What SQL needs of a store.

use std::fmt::Debug;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::RecordBatch;
use futures::stream::BoxStream;
use rootline_protocol::NodeId;
use rootline_protocol::sql::Scan;

/// It ends the query, whose caller gets it back as [`crate::Error::Snapshot`].
pub type SnapshotError = Arc<dyn std::error::Error + Send + Sync>;

/// One committed state of one tree. Every call sees the same nodes.
///
/// A query that ends drops its futures and streams, which must stop their work.
#[async_trait]
pub trait Snapshot: Debug + Send + Sync + 'static {
    /// Splits a scan, so that each of its rows is in exactly one part. Fails if it is within an unknown node.
    async fn parts(&self, scan: &Scan) -> Result<Vec<Part>, SnapshotError>;

    /// Exactly the part's rows, in any order, with the columns of [`Scan::schema`]. A batch without columns still has
    /// its number of rows. A part may be read more than once.
    fn read(
        self: Arc<Self>,
        scan: Arc<Scan>,
        part: Part,
    ) -> BoxStream<'static, Result<RecordBatch, SnapshotError>>;

    /// For each of `ids`, the index in `ids` of its nearest ancestor among them. They are distinct and ascending.
    /// A query can compute any id, so this must fail for one that is no node.
    async fn ancestors(&self, ids: &[NodeId]) -> Result<Vec<Option<u32>>, SnapshotError>;
}

/// Only the snapshot knows what it means. It is bytes, so that it can be sent to another process.
#[derive(Clone, Debug)]
pub struct Part(pub Vec<u8>);
