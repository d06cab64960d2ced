//! Finds the rows and the heads of spans. Both are cached by level and node, so no merge empties a cache.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{NodeId, Result};

use super::span::{Span, SpanName, usable};
use crate::base::fault::{Fault, Outcome};
use crate::base::{Runtime, Trace};
use crate::catalog::Tree;
use crate::format::levels::{Place, SpanCopy, SpanRow};
use crate::format::names::Folder;
use crate::format::span::SpanHead;
use crate::format::table::{Row, Table};
use crate::lsm::table::Files;
use crate::skiptree::SpanKey;
use crate::store::{self, Cache, Cached, Fetched};

/// Heads are small, and those of one cell lie together where one job wrote them.
const GAP_BYTES: u32 = 32 << 10;
/// Of the memory for spans, rows get one part in this many.
const ROWS_SHARE: u64 = 8;

pub struct Spans {
    rows: Cache<(u64, usize, NodeId)>,
    heads: Cache<SpanName>,
}

/// A span that is no hole.
#[derive(Clone)]
pub struct Longest {
    level: usize,
    pub row: Arc<SpanRow>,
}

/// One of its copies.
#[derive(Clone, Copy)]
pub struct Placed {
    level: usize,
    /// The node whose row names it.
    row: NodeId,
    pub copy: SpanCopy,
}

pub fn files(tree: &Tree) -> Files {
    Files { storage: tree.storage.clone(), folder: Folder::Levels(tree.id), is_lossy: false }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    /// Only the rows of the last minutes, which takes no more reads as a tree ages.
    Recent,
    All,
}

/// The rows with these keys, as of a recent manifest. Damage reads as absence.
pub async fn rows(
    tree: &Tree,
    level: usize,
    keys: &[SpanKey],
    reach: Reach,
    trace: &Trace,
) -> Result<Vec<Option<SpanRow>>> {
    let (files, keys) = (files(tree), keys.iter().map(|key| (*key, Some(key.node.id))).collect_vec());
    let find = async {
        let mut manifest = tree.levels_manifest.recent(trace).await?;
        let get = async |table: &Table<SpanRow>, files: &Files| match reach {
            Reach::Recent => table.recent().get(files, &keys, trace).await,
            Reach::All => table.get(files, &keys, trace).await,
        };
        loop {
            let found = get(&manifest.levels[level].table, &files).await;
            if !found.as_ref().is_err_and(Fault::is_damage) {
                return found;
            }
            // A merge may have replaced the file.
            let tried = std::mem::replace(&mut manifest, tree.levels_manifest.reload(trace).await?);
            if manifest.levels[level].table == tried.levels[level].table {
                tree.storage.metrics.unusable_packs.inc();
                return get(&manifest.levels[level].table, &Files { is_lossy: true, ..files.clone() }).await;
            }
        }
    };
    Ok(usable(tree, find.await)?.unwrap_or_else(|| vec![None; keys.len()]))
}

/// Reads, on a node that has just met the tree, what any lookup starts with. Otherwise it does nothing.
pub fn read_ahead(tree: &Arc<Tree>, trace: &Trace) {
    if tree.levels_manifest.is_stale() {
        let (runtime, tree, trace) = (&tree.storage.runtime, tree.clone(), trace.shared());
        runtime.spawn(async move {
            let (manifest, files) = (tree.levels_manifest.recent(&trace).await?, files(&tree));
            let opened = manifest.levels.iter().map(|level| level.table.open_young(&files, &trace));
            try_join_all(opened.collect_vec()).await
        });
    }
}

impl Spans {
    pub fn new(bytes: u64, runtime: &Runtime) -> Self {
        let rows = bytes / ROWS_SHARE;
        Spans { rows: Cache::new(rows, runtime.clone()), heads: Cache::new(bytes - rows, runtime.clone()) }
    }

    /// The longest span that ends at a node, given the node's key in the highest level that holds it.
    pub async fn longest(&self, tree: &Tree, key: SpanKey, trace: &Trace) -> Result<Option<Longest>> {
        let highest = tree.stored_levels().highest(key.node.id);
        for level in (0..=highest).rev() {
            let name = (tree.id, level, key.node.id);
            let row = match self.rows.get::<SpanRow>(&name) {
                Some(row) => Some(row),
                None => {
                    let key = if level == highest { key } else { SpanKey { cell: key.node.id, ..key } };
                    let row = rows(tree, level, &[key], Reach::All, trace).await?.pop().flatten();
                    // A repair may fill a hole.
                    row.filter(|row| row.place.is_some()).map(|row| self.rows.insert(name, row))
                }
            };
            if let Some(row) = row {
                return Ok(Some(Longest { level, row }));
            }
        }
        Ok(None)
    }

    /// The spans of rows that are in the order of a path. One that is damaged is `None`.
    pub async fn open(&self, tree: &Tree, rows: &[Placed], trace: &Trace) -> Result<Vec<Option<Arc<Span>>>> {
        let mut spans = rows.iter().map(|row| self.heads.get(&row.name(tree))).collect_vec();
        let unread = rows.iter().enumerate().filter(|(at, _)| spans[*at].is_none()).collect_vec();
        let requests =
            store::neighbours(&unread, GAP_BYTES, |(_, row)| (row.copy.place.file, row.copy.place.head));
        let reads = requests.map(|rows| self.read_heads(tree, rows, trace.fork())).collect_vec();
        for ((at, _), span) in unread.iter().zip(try_join_all(reads).await?.into_iter().flatten()) {
            spans[*at] = span;
        }
        Ok(spans)
    }

    /// For a span that is damaged, since a repair gives it another place.
    pub fn forget(&self, span: SpanName) {
        self.heads.remove(&span);
        self.rows.remove(&(span.tree, span.level.into(), span.id));
    }

    /// With one request, or none if other queries are reading them all.
    async fn read_heads(
        &self,
        tree: &Tree,
        rows: &[(usize, &Placed)],
        trace: Trace,
    ) -> Result<Vec<Option<Arc<Span>>>> {
        let placed = rows.iter().map(|(_, row)| (row.name(tree), row.copy.place)).collect_vec();
        let file = Folder::Levels(tree.id).data(placed[0].1.file).path();
        let (store, strand) = (tree.storage.store.clone(), trace.shared());
        let read = async move {
            let whole = placed[0].1.head.through(placed[placed.len() - 1].1.head);
            let decode = |read: Fetched| {
                let open = |(name, place): &(SpanName, Place)| {
                    let head = SpanHead::decode(&place.head.within(&read.bytes, whole.start)?)?;
                    name.is_of(&head).then(|| Span {
                        name: *name,
                        head,
                        file: file.clone(),
                        body: place.body,
                    })
                };
                placed.iter().map(open).collect::<Option<Vec<_>>>().map(Arc::new)
            };
            store.read(&file, whole, &strand, decode).await
        };
        let read = read.boxed().shared();
        let open = async |(at, (_, row)): (usize, &(usize, &Placed))| {
            let load = |trace: Trace| {
                read.clone().map(move |spans| {
                    trace.add_rounds(1);
                    Outcome::Ok(spans?[at].clone())
                })
            };
            let span = usable(tree, self.heads.get_or_load(row.name(tree), &trace.fork(), load).await)?;
            if span.is_none() {
                self.rows.remove(&(tree.id, row.level, row.row));
            }
            Ok(span)
        };
        try_join_all(rows.iter().enumerate().map(open).collect_vec()).await
    }
}

impl Longest {
    pub fn copies(&self) -> impl Iterator<Item = Placed> {
        self.row.copies().map(|copy| Placed { level: self.level, row: self.row.key.node.id, copy })
    }
}

impl Placed {
    pub fn name(&self, tree: &Tree) -> SpanName {
        let (id, depth) = (self.copy.end.id, self.copy.depths().start);
        SpanName { tree: tree.id, level: self.level as u8, id, depth }
    }
}

impl Cached for SpanRow {
    fn weight(&self) -> usize {
        self.memory_bytes()
    }
}

impl Cached for Span {
    fn weight(&self) -> usize {
        size_of::<Span>() + self.head.memory_bytes() + self.file.as_ref().len()
    }
}
