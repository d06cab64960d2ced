//! One job that builds spans. `marks` reads a window's marks. `stretches`, `climb`, `gather` and `lowest` turn nodes
//! into spans of the lowest level, `upper` joins those into higher ones, and `copy` writes them all,
//! with what many share above their `forks` only once. Where sizes were guessed wrongly, `weights` measures them.
//!
//! A large job cuts its work into `shares`, which are `tasks` for all compact nodes. They write the spans, and send it
//! the rows. Where each share would read all the blocks, an `exchange` reads them once for all.

mod climb;
mod copy;
mod exchange;
mod forks;
mod gather;
mod lowest;
mod marks;
mod memory;
mod shares;
mod stretches;
mod tasks;
mod upper;
mod weights;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use itertools::{Itertools, izip};
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::read::{self, Reach};
use super::usable;
use crate::base::{Runtime, Trace};
use crate::catalog::Tree;
use crate::format::file::Extent;
use crate::format::levels::{NodeList, Waiting};
use crate::format::record::Record;
use crate::format::span_row::SpanRow;
use crate::format::table::Run;
use crate::jobs::Crew;
use crate::lsm::table::Writer;
use crate::lsm::{Section, Visit, Visitor};
use crate::skiptree::{Link, STORED_LEVELS, SpanKey, StoredLevels};
use crate::store::Fetched;
pub use copy::is_long;
pub use marks::{MARK_BYTES, read_marks};
pub use memory::Memory;
pub use tasks::Task;
pub use upper::{MOST_COPIES, parts_of};

/// One part in this many of the largest copy is worth a read of its own, and too much to copy twice.
const HEAVY_SHARE: u64 = 16;
/// For sizes that are not known, and to tell what is unusually large.
const USUAL_NODE_BYTES: u64 = 100;
/// A pruned tree is nearly all trunks, and is kept for long. So it makes do with copies that are this many times shorter.
const SHORTER_IF_PRUNED: usize = 4;
/// A job writes its shares' rows as a run once they are this many, which take about 50 MB.
const ROWS_IN_MEMORY: usize = 1 << 17;

#[derive(Default)]
pub struct Built {
    pub levels: [Added; STORED_LEVELS],
    /// Of its window's slots and of its lists, those that damage has kept it from reading.
    pub unread_slots: Vec<Range<u64>>,
    pub unread_lists: Vec<u64>,
    /// Its garbage: the files of its exchange, and the first of each attempt at a share that was not used.
    pub parcel_files: Range<u64>,
    pub lost_attempts: Vec<u64>,
}

/// What a job adds to one level.
#[derive(Default)]
pub struct Added {
    pub runs: Vec<Run<SpanKey>>,
    pub waiting: Option<Waiting>,
    /// The nodes whose spans damage has kept from being built.
    pub put_off: Option<Waiting>,
    pub span_files: u64,
    pub span_bytes: u64,
}

/// What a job or a share has made of one level, and not yet written down.
#[derive(Default, Serialize, Deserialize)]
struct Made {
    rows: FxHashMap<NodeId, SpanRow>,
    put_off: Vec<Link>,
    span_files: u64,
    span_bytes: u64,
}

/// The rows that a job has written of nodes that the next level holds too, and the [`gain`] of all.
#[derive(Default)]
struct Promoted {
    rows: Vec<SpanRow>,
    gain: u32,
}

pub struct Job {
    tree: Arc<Tree>,
    stored: StoredLevels,
    writer: Writer,
    memory: Memory,
    made: [Mutex<Made>; STORED_LEVELS],
    promoted: [Mutex<Promoted>; STORED_LEVELS],
    built: Mutex<Built>,
    /// By level and node, the stored rows that count as missing.
    damaged: FxHashSet<(usize, NodeId)>,
    has_met_damage: Arc<AtomicBool>,
}

impl Job {
    pub fn new(tree: Arc<Tree>, writer: Writer, memory: Memory) -> Self {
        let stored = tree.stored_levels();
        Job {
            tree,
            stored,
            writer,
            memory,
            made: Default::default(),
            promoted: Default::default(),
            built: Mutex::default(),
            damaged: FxHashSet::default(),
            has_met_damage: Arc::default(),
        }
    }

    pub async fn take_lists(self, level: usize, lists: Vec<Waiting>, crew: &Crew) -> Result<Built> {
        let (tree, folder) = (&self.tree, self.writer.files.folder);
        let read = async |list: &Waiting| {
            let (path, decode) =
                (folder.data(list.file).path(), |read: Fetched| NodeList::decode(&read.bytes));
            let read =
                tree.storage.store.read(&path, Extent::first(list.bytes), &Trace::default(), decode).await;
            let nodes = usable(tree, read)?;
            self.built.lock().unread_lists.extend(nodes.is_none().then_some(list.file));
            Result::<_>::Ok(nodes)
        };
        let (mut nodes, mut ends) = (Vec::new(), Vec::new());
        for list in try_join_all(lists.iter().map(read).collect_vec()).await?.into_iter().flatten() {
            if list.rows.is_empty() { nodes.extend(list.nodes) } else { ends.extend(list.rows) }
        }
        if level == 0 {
            self.share_marks(nodes, 0, crew).await?;
        } else {
            ends.extend(self.ends(level, nodes).await?);
            self.share_ends(level, ends, crew).await?;
        }
        self.finish(lists.iter().filter_map(|list| list.since_ms).min()).await
    }

    /// Builds the spans of these nodes, whether they have rows or not.
    pub async fn rebuild(mut self, level: usize, nodes: Vec<Link>) -> Result<Built> {
        self.damaged = nodes.iter().map(|node| (level, node.id)).collect();
        self.build(level, nodes).await?;
        self.finish(None).await
    }

    /// Builds the spans of those `nodes` that have none.
    fn build(&self, level: usize, nodes: Vec<Link>) -> BoxFuture<'_, Result<()>> {
        match level {
            0 => self.build_lowest(nodes).boxed(),
            _ => async move { self.build_upper(level, self.ends(level, nodes).await?).await }.boxed(),
        }
    }

    /// Leaves these nodes, whose spans it cannot build, to a later job if damage may be the cause. Says whether it does.
    fn put_off(&self, level: usize, nodes: impl IntoIterator<Item = Link>) -> bool {
        // A repair reports what is left.
        // guard putting-off: `self.has_met_damage.load(Relaxed)` -> `false`
        let is_put_off = self.has_met_damage.load(Relaxed) && self.damaged.is_empty();
        if is_put_off {
            self.made[level].lock().put_off.extend(nodes);
        }
        is_put_off
    }

    /// Fills in the `rows` that are not found yet, for those of their `keys` that are there.
    async fn find(
        &self,
        level: usize,
        rows: &mut [Option<SpanRow>],
        keys: &[Option<SpanKey>],
        reach: Reach,
    ) -> Result<()> {
        let sought = rows
            .iter_mut()
            .zip(keys.iter().copied())
            .filter_map(|(row, key)| Some((key.filter(|_| row.is_none())?, row)));
        let (keys, rows): (Vec<_>, Vec<_>) = sought.unzip();
        if !keys.is_empty() {
            // A repair needs the latest row of each key, which may be in any run.
            let reach = if self.damaged.is_empty() { reach } else { Reach::All };
            let found = read::rows(&self.tree, level, &keys, reach, &Trace::default()).await?;
            let own = &self.made[level].lock().rows;
            for (row, found, key) in izip!(rows, found, keys) {
                let found = found.filter(|_| !self.damaged.contains(&(level, key.node.id)));
                *row = own.get(&key.node.id).cloned().or(found);
            }
        }
        Ok(())
    }

    /// Leaves out only the rows that damage keeps from being built.
    async fn find_or_build(&self, level: usize, keys: &[SpanKey]) -> Result<Vec<SpanRow>> {
        let (mut rows, all) = (vec![None; keys.len()], keys.iter().copied().map(Some).collect_vec());
        self.find(level, &mut rows, &all, Reach::Recent).await?;
        self.find(level, &mut rows, &all, Reach::All).await?;
        let missing =
            keys.iter().zip(&rows).filter(|(_, row)| row.is_none()).map(|(key, _)| key.node).collect_vec();
        if !missing.is_empty() {
            self.build(level, missing).await?;
            self.find(level, &mut rows, &all, Reach::All).await?;
        }
        Ok(rows.into_iter().flatten().collect())
    }

    /// Keeps the items whose spans are not built. Each has a key, and says whether its row could be old.
    async fn unbuilt<T>(
        &self,
        level: usize,
        items: Vec<T>,
        key: impl Fn(&T) -> (SpanKey, bool),
    ) -> Result<Vec<T>> {
        let (keys, mut rows) = (items.iter().map(key).collect_vec(), vec![None; items.len()]);
        let [all, old] = [true, false]
            .map(|all| keys.iter().map(|&(key, is_old)| (all || is_old).then_some(key)).collect_vec());
        self.find(level, &mut rows, &all, Reach::Recent).await?;
        self.find(level, &mut rows, &old, Reach::All).await?;
        Ok(items.into_iter().zip(rows).filter(|(_, row)| row.is_none()).map(|(item, _)| item).collect())
    }

    /// Takes in what a task has made.
    async fn take_in(&self, task: [Made; STORED_LEVELS]) -> Result<()> {
        for (level, more) in task.into_iter().enumerate() {
            let rows = {
                let mut made = self.made[level].lock();
                made.rows.extend(more.rows);
                made.put_off.extend(more.put_off);
                made.span_files += more.span_files;
                made.span_bytes += more.span_bytes;
                made.rows.len()
            };
            if rows >= ROWS_IN_MEMORY {
                self.write_rows(level).await?;
            }
        }
        Ok(())
    }

    async fn write_rows(&self, level: usize) -> Result<()> {
        let (rows, stored) = (std::mem::take(&mut self.made[level].lock().rows), self.stored);
        let arrange = move || {
            let rows = rows.into_values().sorted_unstable_by_key(|row| row.key).collect_vec();
            let is_promoted =
                |row: &&SpanRow| level + 1 < STORED_LEVELS && stored.reaches(level + 1, row.key.node.id);
            let gain = gain(&rows, |id| level > 0 || !stored.reaches(0, id));
            (Promoted { rows: rows.iter().filter(is_promoted).cloned().collect(), gain }, rows)
        };
        let (more, rows) = self.runtime().compute(usize::MAX, arrange).await;
        let run = self.writer.run(rows).await?;
        self.built.lock().levels[level].runs.push(run);
        let mut promoted = self.promoted[level].lock();
        promoted.rows.extend(more.rows);
        promoted.gain = promoted.gain.max(more.gain);
        Ok(())
    }

    /// Writes the job's rows, and lists their nodes that the next level holds too.
    async fn finish(self, since_ms: Option<u64>) -> Result<Built> {
        for level in 0..STORED_LEVELS {
            self.write_rows(level).await?;
            let Promoted { rows, gain } = std::mem::take(&mut *self.promoted[level].lock());
            if !rows.is_empty() {
                let nodes = rows.iter().map(|row| row.key.node).collect();
                let list = self.write_list(NodeList { nodes, rows }).await?;
                self.built.lock().levels[level + 1].waiting = Some(Waiting { gain, since_ms, ..list });
            }
            let Made { put_off, span_files, span_bytes, .. } = std::mem::take(&mut *self.made[level].lock());
            if !put_off.is_empty() {
                let nodes = put_off.into_iter().sorted_unstable().dedup().collect();
                let list = self.write_list(NodeList { nodes, rows: Vec::new() }).await?;
                self.built.lock().levels[level].put_off = Some(Waiting { since_ms, ..list });
            }
            let added = &mut self.built.lock().levels[level];
            (added.span_files, added.span_bytes) = (span_files, span_bytes);
        }
        Ok(self.built.into_inner())
    }

    async fn write_list(&self, list: NodeList) -> Result<Waiting> {
        let (work, count) = (size_of_val(&list.nodes[..]), list.nodes.len() as u32);
        let encode = move |file| {
            let list = list.encode();
            (Waiting { file, bytes: list.len() as u32, nodes: count, gain: 0, since_ms: None }, list)
        };
        self.writer.file(work, encode).await
    }

    /// Calls `visit` with the heads or bodies of the blocks that hold the `wanted` nodes.
    async fn visit_blocks<N: Send + Sync + 'static>(
        &self,
        section: Section,
        wanted: impl FnOnce() -> Vec<(NodeId, N)> + Send + 'static,
        visit: impl Fn(&[Visit<N>]) -> Result<()> + Send + Sync + 'static,
    ) -> Result<()> {
        let Memory { buffers, scratch, .. } = self.memory.clone();
        let has_met_damage = self.has_met_damage.clone();
        self.tree.visit_blocks(wanted, Visitor { section, buffers, scratch, has_met_damage, visit }).await
    }

    /// Whether copies of so many `nodes` serve the level as they are.
    fn is_long_enough(&self, level: usize, nodes: usize) -> bool {
        self.stored.is_long(level, if self.tree.is_pruned_copy() { SHORTER_IF_PRUNED * nodes } else { nodes })
    }

    fn heavy_bytes(&self) -> u64 {
        self.tree.storage.settings.largest_span_bytes / HEAVY_SHARE
    }

    fn runtime(&self) -> Runtime {
        self.tree.storage.runtime.clone()
    }
}

/// The most nodes of one path that these spans hold below the first that `is_milestone`. Those above it may
/// have taken any time.
fn gain(rows: &[SpanRow], is_milestone: impl Fn(NodeId) -> bool) -> u32 {
    let mut gains = FxHashMap::<NodeId, u32>::default();
    for row in rows.iter().sorted_unstable_by_key(|row| row.key.node) {
        let above = row.links.last().and_then(|top| gains.get(&top.id)).copied();
        let gain = above.map(|above| above + row.depths().len() as u32);
        gains.extend(gain.or(is_milestone(row.key.node.id).then_some(0)).map(|gain| (row.key.node.id, gain)));
    }
    gains.into_values().max().unwrap_or(0)
}

/// Cuts `items` into the fewest even parts of about `most` weight. A heavier item may still be in one.
fn even_parts<T>(items: Vec<T>, most: u64, weight: impl Fn(&T) -> u64) -> Vec<Vec<T>> {
    let total: u64 = items.iter().map(&weight).sum();
    let share = total.div_ceil(total.div_ceil(most.max(1)).max(1)).max(1);
    let mut before = 0;
    let parts = items.into_iter().chunk_by(|item| {
        let part = before / share;
        before += weight(item);
        part
    });
    parts.into_iter().map(|(_, part)| part.collect()).collect()
}
