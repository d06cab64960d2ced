//! What SQL needs of a store.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use futures::stream::BoxStream;

pub type NodeId = u64;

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

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scan {
    pub table: Table,
    pub within: Within,
    /// Only the events of these kinds. The set may be empty, or hold kinds that the tree lacks.
    pub kinds: Option<BTreeSet<String>>,
    pub columns: Vec<Column>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Nodes,
    Events,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Within {
    Tree,
    /// The node and its ancestors.
    PathTo(NodeId),
    /// The node and all below it.
    Under(NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    Id,
    Parent,
    Depth,
    Key,
    Committed,
    /// The event's place among all events of its node, from 0.
    Seq,
    Kind,
    Time,
    /// Null if it is not UTF-8.
    Body,
    /// The body as it was written.
    Bytes,
}

impl Scan {
    pub fn schema(&self) -> SchemaRef {
        schema_of(&self.columns)
    }
}

pub(crate) fn schema_of(columns: &[Column]) -> SchemaRef {
    Arc::new(Schema::new(columns.iter().map(|column| column.field()).collect::<Vec<_>>()))
}

impl Table {
    pub fn columns(self) -> &'static [Column] {
        use Column::*;
        match self {
            Table::Nodes => &[Id, Parent, Depth, Key, Committed],
            Table::Events => &[Id, Parent, Depth, Key, Committed, Seq, Kind, Time, Body, Bytes],
        }
    }
}

impl Column {
    /// `depth` and `seq` are signed, since queries subtract them.
    pub fn field(self) -> Field {
        let timestamp = DataType::Timestamp(TimeUnit::Millisecond, Some("UTC".into()));
        match self {
            Column::Id => Field::new("id", DataType::UInt64, false),
            Column::Parent => Field::new("parent", DataType::UInt64, true),
            Column::Depth => Field::new("depth", DataType::Int64, false),
            Column::Key => Field::new("key", DataType::Utf8, true),
            // The oldest stored formats have no commit times.
            Column::Committed => Field::new("committed", timestamp, true),
            Column::Seq => Field::new("seq", DataType::Int64, false),
            Column::Kind => Field::new("kind", DataType::Utf8, false),
            Column::Time => Field::new("time", DataType::Int64, true),
            Column::Body => Field::new("body", DataType::Utf8, true),
            Column::Bytes => Field::new("bytes", DataType::Binary, false),
        }
    }
}
