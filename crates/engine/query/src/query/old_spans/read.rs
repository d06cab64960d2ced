//! Finds the rows, the heads and the other frames of spans.

use std::hash::Hash;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{FutureExt, TryFutureExt};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Keys, NodeId, Result, Rows};
use rustc_hash::FxHashMap;

use crate::base::fault::{Fault, Outcome};
use crate::base::{Runtime, Trace};
use crate::catalog::Tree;
use crate::format::names::Folder;
use crate::format::span_row::{Place, SpanCopy, SpanRow};
use crate::format::table::Table;
use crate::lsm::table::{Files, ReadTable};
use crate::runs::span::{Frame, FrameName, Span, SpanName, usable};
use crate::skiptree::{STORED_LEVELS, SpanKey, StoredLevels};
use crate::store::{self, Cache, Fetched, JOB_GAP_BYTES};

/// Of the memory for spans, rows get one part in this many.
const ROWS_SHARE: u64 = 8;
/// One path's heads may take one part in this many of that memory, or what those of any usual path take.
const PATH_SHARE: u64 = 16;
const USUAL_NODE_BYTES: usize = 100;
const USUAL_PATH_BYTES: u64 = 4 << 20;

pub struct Spans<K> {
    path_bytes: u64,
    rows: Cache<(u64, usize, NodeId)>,
    heads: Cache<SpanName>,
    /// Shared with whatever its user makes of the frames.
    frames: Arc<Cache<K>>,
}

/// Is told of each span whose head had to be read, as soon as that has come.
pub type WhenRead<'a> = &'a (dyn Fn(&SpanCopy, &Arc<Span>, &Trace) + Sync);

/// What is read of a span before its body.
#[derive(Clone, Copy)]
enum Front {
    Head(SpanName),
    Keys(FrameName),
}

#[derive(Clone)]
enum Opened {
    Head(Span),
    Keys(Frame),
}

fn files(tree: &Tree) -> Files {
    Files { storage: tree.storage.clone(), folder: Folder::Levels(tree.id), is_lossy: false }
}

/// As of a recent manifest. Damage reads as absence.
async fn row(tree: &Tree, level: usize, key: SpanKey, trace: &Trace) -> Result<Option<SpanRow>> {
    let (files, keys) = (files(tree), [(key, Some(key.node.id))]);
    let find = async {
        let mut manifest = tree.levels_manifest.recent(trace).await?;
        let get = async |table: &Table<SpanRow>, files: &Files| table.get(files, &keys, trace).await;
        loop {
            let found = get(&manifest.levels[level].table, &files).await;
            if !found.as_ref().is_err_and(Fault::is_unreadable) {
                return found;
            }
            // The spans may have been deleted.
            let tried = std::mem::replace(&mut manifest, tree.levels_manifest.reload(trace).await?);
            if manifest.levels[level].table == tried.levels[level].table {
                tree.storage.metrics.unusable_packs.inc();
                return get(&manifest.levels[level].table, &Files { is_lossy: true, ..files.clone() }).await;
            }
        }
    };
    Ok(usable(tree, find.await)?.and_then(|mut rows| rows.pop()?))
}

/// Whether a copy was stored as columns: it has a third of the nodes of a usual span of the highest level, or their bytes.
pub fn is_long(stored: StoredLevels, copy: &SpanCopy) -> bool {
    let (nodes, weight) = (copy.held.len(), copy.weight as usize);
    let payloads = weight.saturating_sub(Rows::ROW_BYTES * nodes);
    3 * nodes.max(payloads / USUAL_NODE_BYTES) >= 1 << stored.numbers[STORED_LEVELS - 1]
}

/// Reads, on a node that has just met the tree, what any lookup starts with. Otherwise it does nothing.
pub fn read_ahead(tree: &Arc<Tree>, trace: &Trace) {
    if tree.levels_manifest.is_stale() {
        let (runtime, tree, trace) = (&tree.storage.runtime, tree.clone(), trace.shared());
        runtime.spawn(async move {
            let (manifest, files) = (tree.levels_manifest.recent(&trace).await?, files(&tree));
            let opened = manifest.levels.iter().map(|level| level.table.open_lone(&files, &trace));
            try_join_all(opened.collect_vec()).await
        });
    }
}

impl<K: From<FrameName> + Hash + Eq + Clone + Send + Sync + 'static> Spans<K> {
    pub fn new(bytes: u64, frames: Arc<Cache<K>>, runtime: &Runtime) -> Self {
        let rows = bytes / ROWS_SHARE;
        Spans {
            path_bytes: USUAL_PATH_BYTES.max(bytes / PATH_SHARE),
            rows: Cache::new(rows, runtime.clone()),
            heads: Cache::new(bytes - rows, runtime.clone()),
            frames,
        }
    }

    /// Whether one path's `copies` have heads that the cache can keep, so that queries share them. A head lists its
    /// kinds, which may take megabytes.
    pub fn can_share(&self, copies: &[SpanCopy]) -> bool {
        copies.iter().map(|copy| u64::from(copy.head.extent.len)).sum::<u64>() <= self.path_bytes
    }

    /// The longest span that ends at a node, given the node's key in the highest level that holds it.
    pub async fn longest(&self, tree: &Tree, key: SpanKey, trace: &Trace) -> Result<Option<Arc<SpanRow>>> {
        let highest = tree.stored_levels().highest(key.node.id);
        for level in (0..=highest).rev() {
            let name = (tree.id, level, key.node.id);
            let row = match self.rows.get::<SpanRow>(&name) {
                Some(row) => Some(row),
                None => {
                    let key = if level == highest { key } else { SpanKey { cell: key.node.id, ..key } };
                    let row = row(tree, level, key, trace).await?;
                    row.filter(|row| !row.is_hole()).map(|row| self.rows.insert(name, row))
                }
            };
            if row.is_some() {
                return Ok(row);
            }
        }
        Ok(None)
    }

    pub fn opened(&self, tree: &Tree, copy: &SpanCopy) -> Option<Arc<Span>> {
        self.heads.get(&SpanName::of(tree, copy))
    }

    /// The spans in `copies`. One that is damaged is `None`. With each head that is read, these `keys` of its span
    /// are read into the cache.
    #[boxed]
    pub async fn open(
        &self,
        tree: &Tree,
        copies: &[SpanCopy],
        keys: Keys,
        when_read: WhenRead<'_>,
        trace: &Trace,
    ) -> Result<Vec<Option<Arc<Span>>>> {
        let mut spans = copies.iter().map(|copy| self.opened(tree, copy)).collect_vec();
        let (mut wanted, mut unwanted) = (Vec::new(), Vec::new());
        for (copy, _) in copies.iter().zip(&spans).filter(|(_, span)| span.is_none()) {
            let own = copy.keys(keys).map(|place| FrameName(Folder::Levels(tree.id), place));
            let own = own.filter(|&name| self.frames.get::<Frame>(&name.into()).is_none());
            wanted.push((copy.head, Front::Head(SpanName::of(tree, copy)), copy));
            wanted.extend(own.map(|name| (name.1, Front::Keys(name), copy)));
            unwanted.extend(copy.keys(Keys::All).filter(|&all| Some(all) != copy.keys(keys)));
        }
        wanted.sort_unstable_by_key(|(place, ..)| *place);
        wanted.dedup_by_key(|(place, ..)| *place);
        unwanted.sort_unstable();
        // No request passes over keys that are not wanted.
        // guard unwanted-keys: `unwanted.partition_point(|keys| keys < place)` -> `0`
        let side = |place: &Place| (place.file, unwanted.partition_point(|keys| keys < place));
        let requests = store::neighbours(&wanted, JOB_GAP_BYTES, |(place, ..)| (side(place), place.extent));
        let reads =
            requests.map(|frames| self.read_fronts(tree, frames, when_read, trace.fork())).collect_vec();
        let read = try_join_all(reads).await?.into_iter().flatten().flatten();
        let read: FxHashMap<_, _> = read.map(|span| (span.name, span)).collect();
        for (copy, span) in copies.iter().zip(&mut spans).filter(|(_, span)| span.is_none()) {
            *span = read.get(&SpanName::of(tree, copy)).cloned();
        }
        Ok(spans)
    }

    /// With one request, or none if other queries are reading them all. Gives the spans of the heads.
    async fn read_fronts(
        &self,
        tree: &Tree,
        frames: &[(Place, Front, &SpanCopy)],
        when_read: WhenRead<'_>,
        trace: Trace,
    ) -> Result<Vec<Option<Arc<Span>>>> {
        let (first, last) = (frames[0].0, frames[frames.len() - 1].0);
        let (file, whole) =
            (Folder::Levels(tree.id).data(first.file).path(), first.extent.through(last.extent));
        let owned = frames.iter().map(|&(place, name, copy)| (place, name, copy.clone())).collect_vec();
        let (store, strand) = (tree.storage.store.clone(), trace.shared());
        let read = async move {
            let decode = |read: Fetched| {
                let open = |(place, name, copy): &(Place, Front, SpanCopy)| {
                    let frame = place.extent.within(&read.bytes, whole.start)?;
                    match name {
                        Front::Head(name) => Some(Opened::Head(Span::open(
                            name.tree,
                            Folder::Levels(name.tree),
                            copy,
                            &frame,
                        )?)),
                        Front::Keys(..) => Frame::new(frame).map(Opened::Keys),
                    }
                };
                owned.iter().map(open).collect::<Option<Vec<_>>>().map(Arc::new)
            };
            store.read(&file, whole, &strand, decode).await
        };
        let read = read.boxed().shared();
        let open = async |(at, &(_, name, copy)): (usize, &(Place, Front, &SpanCopy)), trace: Trace| {
            let load = |trace: Trace| {
                read.clone().map(move |opened| {
                    trace.add_rounds(1);
                    Outcome::Ok(opened?[at].clone())
                })
            };
            let opened = match name {
                Front::Head(name) => {
                    let load = |trace| load(trace).map_ok(Opened::into_head);
                    let span = self.heads.get_or_load(name, &trace, load).await;
                    span.inspect(|span| when_read(copy, span, &trace)).map(Some)
                }
                Front::Keys(name) => {
                    let load = |trace| load(trace).map_ok(Opened::into_keys);
                    self.frames.get_or_load(name.into(), &trace, load).await.map(|_| None)
                }
            };
            Ok(usable(tree, opened)?.flatten())
        };
        try_join_all(frames.iter().enumerate().map(|frame| open(frame, trace.fork())).collect_vec()).await
    }
}

impl Opened {
    fn into_head(self) -> Span {
        if let Opened::Head(span) = self { span } else { unreachable!("it was opened as its name says") }
    }

    fn into_keys(self) -> Frame {
        if let Opened::Keys(frame) = self { frame } else { unreachable!("it was opened as its name says") }
    }
}
