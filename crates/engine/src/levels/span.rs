//! A stored span, as a query holds it.

use std::sync::Arc;

use bytes::Bytes;
use rootline_protocol::NodeId;

use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::unframe;
use crate::catalog::Tree;
use crate::format::names::Folder;
use crate::format::span::SpanHead;
use crate::format::span_row::{Place, SpanCopy};
use crate::store::{Fetched, Store};

/// Names no file, so what is cached under it outlives every merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SpanName {
    pub tree: u64,
    /// Its last node.
    pub id: NodeId,
    /// Of its first node. Blocks that a merge has joined hide anchors, so a span built again may start higher.
    pub depth: u32,
}

impl SpanName {
    pub fn of(tree: &Tree, copy: &SpanCopy) -> Self {
        SpanName { tree: tree.id, id: copy.last_id, depth: copy.held.start }
    }

    pub(super) fn is_of(&self, head: &SpanHead) -> bool {
        head.depth == self.depth && head.id_at(head.depths().end - 1) == Some(self.id)
    }
}

#[derive(Clone)]
pub struct Span {
    pub name: SpanName,
    pub head: SpanHead,
    pub body: Place,
}

impl Span {
    pub fn damaged(&self) -> Fault {
        Fault::Damaged(self.file().to_string())
    }

    fn file(&self) -> object_store::path::Path {
        Folder::Levels(self.name.tree).data(self.body.file).path()
    }

    /// The body's frame, verified.
    pub async fn read_body(self: Arc<Self>, store: Store, trace: Trace) -> Outcome<Bytes> {
        // Copied, because what was read may be a slice of a much larger buffer.
        let verify =
            |read: Fetched| unframe(&read.bytes).is_some().then(|| Bytes::copy_from_slice(&read.bytes));
        store.read(&self.file(), self.body.extent, &trace, verify).await
    }
}

/// Damage to derived data is no error: the caller reads the blocks instead.
pub fn usable<T>(tree: &Tree, read: Outcome<T>) -> Outcome<Option<T>> {
    match read {
        Err(fault) if fault.is_damage() => {
            tracing::debug!(tree = tree.name, %fault, "reading blocks instead of a span");
            tree.storage.metrics.unusable_packs.inc();
            Ok(None)
        }
        read => read.map(Some),
    }
}
