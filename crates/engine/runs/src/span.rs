//! A stored span, or a run's copy, as a query holds it.

use std::hash::Hash;
use std::sync::OnceLock;

use bytes::Bytes;
use rootline_protocol::reply::{Columns, Group};
use rootline_protocol::{EventFilter, Keys, NodeId};

use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::{detached, unframe};
use crate::catalog::Tree;
use crate::cluster::Request;
use crate::format::file::Extent;
use crate::format::names::Folder;
use crate::format::span::{KeyFrames, SpanHead};
use crate::format::span_row::{Place, SpanCopy};
use crate::store::{Cache, Cached, Fetched, Store};

/// Names no file, so what is cached under it outlives every merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SpanName {
    pub tree: u64,
    /// Its last node.
    pub id: NodeId,
    /// Of its first node. Blocks that a merge has joined hide anchors, so a span that an earlier release built again may start higher.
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

/// A frame in a tree's levels. Copies of one span may store it differently.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct FrameName(pub Folder, pub Place);

impl FrameName {
    /// Verified.
    pub async fn read<K>(self, cache: &Cache<K>, store: &Store, trace: &Trace) -> Outcome<Bytes>
    where
        K: From<FrameName> + Hash + Eq + Clone + Send + Sync + 'static,
    {
        let read = |trace| {
            let (store, FrameName(folder, place)) = (store.clone(), self);
            let verify = |read: Fetched| Frame::new(read.bytes);
            async move { store.read(&folder.data(place.file).path(), place.extent, &trace, verify).await }
        };
        Ok(cache.get_or_load(self.into(), trace, read).await?.bytes.clone())
    }
}

/// A span's keys or events, verified and as they are stored.
#[derive(Clone)]
pub struct Frame {
    pub bytes: Bytes,
    /// By group, once it has been cut out.
    columns: [OnceLock<Option<Columns>>; 3],
}

impl Frame {
    pub fn new(bytes: Bytes) -> Option<Frame> {
        unframe(&bytes)?;
        Some(Frame { bytes: detached(bytes), columns: Default::default() })
    }

    /// As [`SpanHead::columns`].
    pub fn columns(&self, head: &SpanHead, group: Group) -> Option<Columns> {
        self.columns[group as usize].get_or_init(|| head.columns(&self.bytes, group)).clone()
    }
}

#[derive(Clone)]
pub struct Span {
    pub name: SpanName,
    pub head: SpanHead,
    /// Of its files.
    pub folder: Folder,
    pub body: Place,
    /// Of its head and its keys.
    pub front_file: u64,
    keys: KeyFrames<Extent>,
}

impl Span {
    /// `None` if the frame is not that copy's head.
    pub fn open(tree: u64, folder: Folder, copy: &SpanCopy, head: &[u8]) -> Option<Span> {
        let (name, head) = (SpanName::in_tree(tree, copy), SpanHead::decode(head)?);
        let (body, front_file, keys) = (copy.body, copy.head.file, copy.keys);
        name.is_of(&head).then_some(Span { name, head, folder, body, front_file, keys })
    }

    /// As [`SpanCopy::keys`].
    pub fn keys(&self, keys: Keys) -> Option<Place> {
        self.keys.holding(keys).map(|extent| Place { file: self.front_file, extent })
    }

    /// As [`SpanHead::events_in`].
    pub fn events(&self, filter: &EventFilter) -> Place {
        Place { extent: self.head.events_in(self.body.extent, filter), ..self.body }
    }

    pub fn damaged(&self) -> Fault {
        Fault::Damaged(self.folder.data(self.body.file).path().into())
    }
}

/// Damage to derived data is no error: the caller reads the blocks instead.
pub fn usable<T>(tree: &Tree, read: Outcome<T>) -> Outcome<Option<T>> {
    match read {
        // guard damaged-spans-read-as-absent: `.is_unreadable()` -> `$ && false`
        Err(fault) if fault.is_unreadable() => {
            tracing::debug!(tree = tree.name, %fault, "reading blocks instead of a span");
            tree.storage.metrics.unusable_packs.inc();
            report(tree, &fault);
            Ok(None)
        }
        read => read.map(Some),
    }
}

/// Tells a compact node of a run's file that is lost or damaged. If that is not heard, the next query tells again.
fn report(tree: &Tree, fault: &Fault) -> Option<()> {
    let (Fault::Missing(path) | Fault::Damaged(path)) = fault else { return None };
    let file = Folder::Runs(tree.id).file_at(&path.as_str().into())?.name.data()?;
    tree.runs_manifest.known().files().find(|own| own.number == file)?;
    let membership = tree.storage.membership.get()?.upgrade()?;
    let keeper = membership.roster().tree_keeper(&tree.name)?.clone();
    let request = Request::Unreadable { tree: tree.name.clone(), incarnation: tree.id, file };
    let patience = tree.storage.settings.route_deadline;
    tree.storage.runtime.spawn(async move { membership.messenger.ask(&keeper, request, patience).await });
    Some(())
}

impl Cached for Frame {
    fn weight(&self) -> usize {
        // With the lists of its columns' buffers.
        2 * size_of::<Frame>() + self.bytes.len()
    }
}

impl Cached for Span {
    fn weight(&self) -> usize {
        size_of::<Span>() + self.head.memory_bytes()
    }
}
