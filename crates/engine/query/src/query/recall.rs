//! What one question has looked up, for a question that resolves many paths with the same ancestors.
//!
//! The node's caches are shared, and may have dropped a block by the time that the next path needs it. Such a question
//! would then read each block once for every path through it.

use std::sync::Arc;

use futures::FutureExt;
use itertools::Itertools;
use rootline_protocol::{Keys, NodeId, Result};

use super::Spans;
use crate::admission::{Admission, Need, Permit};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::format::file::BlockEntry;
use crate::format::span_row::{SpanCopy, SpanRow};
use crate::format::spine::SpineRow;
use crate::lsm::{BlockCache, WithHead};
use crate::runs::cells::format::Address;
use crate::runs::cells::label::Cell;
use crate::runs::read::Opened;
use crate::runs::span::{Span, SpanName};
use crate::skiptree::SpanKey;
use crate::store::Cache;

/// In all. Heads get a half, the levels a quarter, and the rest is [`Recall::SPARE_BYTES`].
const RECALL_BYTES: u64 = 3 << 20;

pub struct Recall {
    heads: BlockCache<Arc<Head>>,
    /// Also those that were not found. Blocks stand in for a span, so that is never wrong.
    rows: Cache<RowOf>,
    parts: Cache<Part>,
    _memory: Permit,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum RowOf {
    Span(NodeId),
    Cell(Cell),
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Part {
    Span(SpanName),
    OfRun(Address),
}

impl Recall {
    /// For what the question works out from its lookups.
    pub const SPARE_BYTES: usize = RECALL_BYTES as usize / 4;

    /// `None` if other questions hold the memory for it.
    pub fn new(admission: &Admission, tree: &Tree) -> Option<Recall> {
        let runtime = &tree.storage.runtime;
        let memory = admission.queue(Need::Recall).take(admission.standing.caller, RECALL_BYTES);
        // guard recall: `.now_or_never()` -> `$.filter(|_| false)`
        memory.now_or_never().map(|memory| Recall {
            heads: BlockCache::new(RECALL_BYTES / 2),
            rows: Cache::new(RECALL_BYTES / 12, runtime.clone()),
            parts: Cache::new(RECALL_BYTES / 6, runtime.clone()),
            _memory: memory,
        })
    }

    /// The head of the block that holds `id`, if the node or the question has it in memory.
    pub fn cached_head(&self, tree: &Tree, id: NodeId) -> Option<Arc<Head>> {
        tree.storage.cached_head(tree.id, id).or_else(|| self.heads.get(tree.id, id))
    }

    /// The block must be committed.
    pub fn keep_head(&self, tree: &Tree, head: &Arc<Head>) {
        self.heads.insert(tree.id, head.clone());
    }

    /// As [`Tree::head_with`].
    pub async fn head(
        &self,
        tree: &Tree,
        id: NodeId,
        wants_keys: impl Fn(&BlockEntry) -> bool + Sync,
        trace: &Trace,
    ) -> Result<Option<Arc<Head>>> {
        match self.cached_head(tree, id) {
            None => Ok(tree
                .head_with(id, WithHead::keys(&wants_keys), trace)
                .await?
                .inspect(|head| self.keep_head(tree, head))),
            head => Ok(head),
        }
    }

    /// The outer `None` means that it was not looked up.
    pub fn spine_row(&self, cell: Cell) -> Option<Option<SpineRow>> {
        self.rows.get(&RowOf::Cell(cell)).as_deref().cloned()
    }

    pub fn keep_spine_row(&self, cell: Cell, row: &Option<SpineRow>) {
        self.rows.insert(RowOf::Cell(cell), row.clone());
    }

    pub fn opened(&self, address: Address) -> Option<Opened> {
        self.parts.get(&Part::OfRun(address)).as_deref().cloned()
    }

    pub fn keep_opened(&self, all: &[(Address, Option<Opened>)]) {
        for (address, opened) in all {
            opened.clone().map(|opened| self.parts.insert(Part::OfRun(*address), opened));
        }
    }

    /// As [`Spans::longest`].
    pub async fn longest(
        &self,
        spans: &Spans,
        tree: &Tree,
        key: SpanKey,
        trace: &Trace,
    ) -> Result<Option<Arc<SpanRow>>> {
        let row = match self.rows.get::<Option<Arc<SpanRow>>>(&RowOf::Span(key.node.id)) {
            Some(row) => row,
            None => self.rows.insert(RowOf::Span(key.node.id), spans.longest(tree, key, trace).await?),
        };
        Ok(Option::clone(&row))
    }

    /// As [`Spans::open`].
    pub async fn open(
        &self,
        spans: &Spans,
        tree: &Tree,
        rows: &[SpanCopy],
        keys: Keys,
        trace: &Trace,
    ) -> Result<Vec<Option<Arc<Span>>>> {
        let kept = |row: &SpanCopy| {
            self.parts.get::<Arc<Span>>(&Part::Span(SpanName::of(tree, row))).map(Arc::unwrap_or_clone)
        };
        let mut all = rows.iter().map(kept).collect_vec();
        let (positions, unread): (Vec<_>, Vec<_>) =
            rows.iter().cloned().enumerate().filter(|(at, _)| all[*at].is_none()).unzip();
        for (at, span) in
            positions.into_iter().zip(spans.open(tree, &unread, keys, &|_, _, _| {}, trace).await?)
        {
            all[at] = span.inspect(|span| drop(self.parts.insert(Part::Span(span.name), span.clone())));
        }
        Ok(all)
    }
}
