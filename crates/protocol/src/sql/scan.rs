//! The tables of SQL, and what one scan of them asks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow_schema::{DataType, Field, Schema, SchemaRef, TimeUnit};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    pub table: Table,
    pub within: Within,
    /// Only the events of these kinds. The set may be empty, or hold kinds that the tree lacks.
    pub kinds: Option<BTreeSet<String>>,
    pub columns: Vec<Column>,
    pub hints: Hints,
    /// What the query does to the rows before it needs them all: its filters, projections and partial aggregates. Only a
    /// process that evaluates SQL can read this. Other nodes have one of their own take these steps, and send the result.
    pub steps: Option<Bytes>,
}

/// What the query does with the rows. A scan may ignore any of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hints {
    /// It drops the rows of all other nodes. These need not exist.
    pub ids: Option<BTreeSet<NodeId>>,
    /// It drops the events whose body lacks this text.
    pub contains: Option<String>,
    /// It drops the events without a time, or with one outside these bounds, which are included.
    pub times: Option<(i64, i64)>,
    /// It only counts the rows, or those of each kind.
    pub only_counts: bool,
    /// `seq` only orders a node's rows, so it need not count the events that the scan leaves out.
    pub seq_only_orders: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Table {
    Nodes,
    Events,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Within {
    Tree,
    /// The node and its ancestors.
    PathTo(NodeId),
    /// The node and all below it.
    Under(NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// What a reader should know about an answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caveats {
    /// A pruning may have removed rows that the query would have read.
    pub thinned: bool,
    /// The kinds that the query names and the tree has never seen, each with the nearest ones that it has.
    pub unknown_kinds: BTreeMap<String, Vec<String>>,
}

impl Scan {
    pub fn has(&self, column: Column) -> bool {
        self.columns.contains(&column)
    }

    pub fn schema(&self) -> SchemaRef {
        schema_of(&self.columns)
    }
}

pub fn schema_of(columns: &[Column]) -> SchemaRef {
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
