//! Finds the rows and the heads of spans. Both are cached by node, so no merge empties a cache.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::RwLock;
use rootline_protocol::{NodeId, Result};

use super::span::{Span, SpanName, usable};
use crate::base::fault::{Fault, Outcome};
use crate::base::{Runtime, Trace};
use crate::catalog::Tree;
use crate::format::names::Folder;
use crate::format::span::SpanHead;
use crate::format::span_row::{Place, SpanCopy, SpanRow};
use crate::format::table::{Row, Table};
use crate::lsm::table::Files;
use crate::skiptree::SpanKey;
use crate::store::{self, Cache, Cached, Fetched, JOB_GAP_BYTES};

/// Of the memory for spans, rows get one part in this many.
const ROWS_SHARE: u64 = 8;
const DAMAGED_FILES: usize = 256;

pub struct Spans {
    rows: Cache<(u64, usize, NodeId)>,
    heads: Cache<SpanName>,
    /// By tree, the files that were last found damaged. A repair replaces the rows that name them.
    damaged: RwLock<VecDeque<(u64, u64)>>,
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
        Spans {
            rows: Cache::new(rows, runtime.clone()),
            heads: Cache::new(bytes - rows, runtime.clone()),
            damaged: RwLock::default(),
        }
    }

    /// The longest span that ends at a node, given the node's key in the highest level that holds it.
    pub async fn longest(&self, tree: &Tree, key: SpanKey, trace: &Trace) -> Result<Option<Arc<SpanRow>>> {
        let highest = tree.stored_levels().highest(key.node.id);
        for level in (0..=highest).rev() {
            let name = (tree.id, level, key.node.id);
            let row = match self.rows.get::<SpanRow>(&name).filter(|row| self.trusts(tree, row)) {
                Some(row) => Some(row),
                None => {
                    let key = if level == highest { key } else { SpanKey { cell: key.node.id, ..key } };
                    let row = rows(tree, level, &[key], Reach::All, trace).await?.pop().flatten();
                    // A repair may fill a hole.
                    row.filter(|row| !row.is_hole()).map(|row| self.rows.insert(name, row))
                }
            };
            if row.is_some() {
                return Ok(row);
            }
        }
        Ok(None)
    }

    /// The spans in `copies`, which are in the order of a path. One that is damaged is `None`.
    pub async fn open(
        &self,
        tree: &Tree,
        copies: &[SpanCopy],
        trace: &Trace,
    ) -> Result<Vec<Option<Arc<Span>>>> {
        let mut spans = copies.iter().map(|copy| self.heads.get(&SpanName::of(tree, copy))).collect_vec();
        let unread = copies.iter().enumerate().filter(|(at, _)| spans[*at].is_none()).collect_vec();
        let requests =
            store::neighbours(&unread, JOB_GAP_BYTES, |(_, copy)| (copy.head.file, copy.head.extent));
        let reads = requests.map(|copies| self.read_heads(tree, copies, trace.fork())).collect_vec();
        for ((at, _), span) in unread.iter().zip(try_join_all(reads).await?.into_iter().flatten()) {
            spans[*at] = span;
        }
        Ok(spans)
    }

    /// For a span whose body is damaged, since a repair gives it another place.
    pub fn forget(&self, span: &Span) {
        self.heads.remove(&span.name);
        self.distrust(span.name.tree, span.body.file);
    }

    fn distrust(&self, tree: u64, file: u64) {
        let mut damaged = self.damaged.write();
        if !damaged.contains(&(tree, file)) {
            damaged.truncate(DAMAGED_FILES - 1);
            damaged.push_front((tree, file));
        }
    }

    fn trusts(&self, tree: &Tree, row: &SpanRow) -> bool {
        let files = row.copies.iter().flat_map(|copy| [copy.head.file, copy.body.file]);
        let damaged = self.damaged.read();
        damaged.is_empty() || files.dedup().all(|file| !damaged.contains(&(tree.id, file)))
    }

    /// With one request, or none if other queries are reading them all.
    async fn read_heads(
        &self,
        tree: &Tree,
        copies: &[(usize, &SpanCopy)],
        trace: Trace,
    ) -> Result<Vec<Option<Arc<Span>>>> {
        let places =
            copies.iter().map(|(_, copy)| (SpanName::of(tree, copy), copy.head, copy.body)).collect_vec();
        let (first, last) = (places[0].1, places[places.len() - 1].1);
        let (file, whole) =
            (Folder::Levels(tree.id).data(first.file).path(), first.extent.through(last.extent));
        let (store, strand) = (tree.storage.store.clone(), trace.shared());
        let read = async move {
            let decode = |read: Fetched| {
                let open = |&(name, head, body): &(SpanName, Place, Place)| {
                    let head = SpanHead::decode(&head.extent.within(&read.bytes, whole.start)?)?;
                    name.is_of(&head).then_some(Span { name, head, body })
                };
                places.iter().map(open).collect::<Option<Vec<_>>>().map(Arc::new)
            };
            store.read(&file, whole, &strand, decode).await
        };
        let read = read.boxed().shared();
        let open = async |(at, (_, copy)): (usize, &(usize, &SpanCopy))| {
            let load = |trace: Trace| {
                read.clone().map(move |spans| {
                    trace.add_rounds(1);
                    Outcome::Ok(spans?[at].clone())
                })
            };
            let span =
                usable(tree, self.heads.get_or_load(SpanName::of(tree, copy), &trace.fork(), load).await)?;
            if span.is_none() {
                self.distrust(tree.id, first.file);
            }
            Ok(span)
        };
        try_join_all(copies.iter().enumerate().map(open).collect_vec()).await
    }
}

impl Cached for SpanRow {
    fn weight(&self) -> usize {
        self.memory_bytes()
    }
}

impl Cached for Span {
    fn weight(&self) -> usize {
        size_of::<Span>() + self.head.memory_bytes()
    }
}
