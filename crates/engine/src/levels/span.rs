//! A stored span, as a query holds it.

use bytes::Bytes;
use rootline_protocol::{Keys, NodeId};

use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::unframe;
use crate::catalog::Tree;
use crate::format::file::Extent;
use crate::format::names::Folder;
use crate::format::span::{KeyFrames, SpanHead};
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
        SpanName::in_tree(tree.id, copy)
    }

    fn in_tree(tree: u64, copy: &SpanCopy) -> Self {
        SpanName { tree, id: copy.last_id, depth: copy.held.start }
    }

    fn is_of(&self, head: &SpanHead) -> bool {
        head.depth == self.depth && head.id_at(head.depths().end - 1) == Some(self.id)
    }
}

#[derive(Clone)]
pub struct Span {
    pub name: SpanName,
    pub head: SpanHead,
    pub body: Place,
    /// Of its head and its keys.
    pub(super) front_file: u64,
    keys: KeyFrames<Extent>,
}

impl Span {
    /// `None` if the frame is not that copy's head.
    pub(super) fn open(tree: u64, copy: &SpanCopy, head: &[u8]) -> Option<Span> {
        let (name, head) = (SpanName::in_tree(tree, copy), SpanHead::decode(head)?);
        let (body, front_file, keys) = (copy.body, copy.head.file, copy.keys);
        name.is_of(&head).then_some(Span { name, head, body, front_file, keys })
    }

    /// As [`SpanCopy::keys`].
    pub fn keys(&self, keys: Keys) -> Option<Place> {
        self.keys.holding(keys).map(|extent| Place { file: self.front_file, extent })
    }

    pub fn damaged(&self) -> Fault {
        Fault::Damaged(self.path(self.body).to_string())
    }

    fn path(&self, place: Place) -> object_store::path::Path {
        Folder::Levels(self.name.tree).data(place.file).path()
    }

    /// One of its frames, verified.
    pub fn read(
        &self,
        place: Place,
        store: Store,
        trace: Trace,
    ) -> impl Future<Output = Outcome<Bytes>> + use<> {
        let path = self.path(place);
        // Copied, because what was read may be a slice of a much larger buffer.
        let verify =
            |read: Fetched| unframe(&read.bytes).is_some().then(|| Bytes::copy_from_slice(&read.bytes));
        async move { store.read(&path, place.extent, &trace, verify).await }
    }
}

/// Damage to derived data is no error: the caller reads the blocks instead.
pub fn usable<T>(tree: &Tree, read: Outcome<T>) -> Outcome<Option<T>> {
    match read {
        // guard damaged-spans-read-as-absent: `.is_damage()` -> `$ && false`
        Err(fault) if fault.is_damage() => {
            tracing::debug!(tree = tree.name, %fault, "reading blocks instead of a span");
            tree.storage.metrics.unusable_packs.inc();
            Ok(None)
        }
        read => read.map(Some),
    }
}
