//! The paths that a client holds, so that it fetches only the rest of the next one.
//!
//! A node never changes, and neither does its parent. So two paths that have one node in common are the same from the
//! root down to it. The server starts its reply at the deepest such node. But after a restore, or in another cluster, an id
//! may name another node. So a path is held under the tag that the server gave it, and used only by a reply that confirms it.
//!
//! Paths are held in memory, and behind that on `disk`. One that shares most of its nodes with a held path belongs to
//! that path's **family**, which is named after its first leaf. Only one place offers a family.

mod content;
mod disk;
mod stored;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::held::{Continued, PathTag, Tags};
use rootline_protocol::{NodeId, Rows};
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};
use tokio::time::{Instant, timeout};

pub use self::disk::DiskCache;
pub(crate) use self::disk::Sort;
use self::stored::Stored;

pub(crate) const DEFAULT_CACHE_BYTES: usize = 128 << 20;
/// The server looks for a common ancestor with each path that is offered.
const OFFERED_PATHS: usize = 4;
/// Less than this is fetched as quickly as it is looked up.
const WORTH_HOLDING_BYTES: usize = 256 << 10;
/// A path is written whole, so it must also have added this share of itself.
const WORTH_WRITING_SHARE: usize = 64;
/// After a write, a client writes only the first paths of sorts for so many times as long.
const REST_AFTER_WRITING: u32 = 20;
/// How long the first path of a sort may stand still and hold up others, which probably share most of it.
const FIRST_WAIT: Duration = Duration::from_secs(2);
const REMEMBERED_SORTS: usize = 1024;
/// After so many unrelated paths in a row none is offered, since the server would only lose time on them.
const MOST_MISSES: u32 = 2;

/// A path from its root on, or all its matching nodes. No part is empty.
pub(crate) type Parts = Vec<Arc<Rows>>;

pub(crate) struct HeldPaths {
    pub most_bytes: usize,
    disk: Option<Arc<DiskCache>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The most recently used first.
    paths: Vec<Arc<Held>>,
    sorts: HashMap<Sort, Experience>,
    rests_until: Option<Instant>,
}

#[derive(Clone)]
struct Held {
    /// Only paths of one sort can stand in for one another.
    sort: Sort,
    tag: PathTag,
    family: NodeId,
    parts: Parts,
    bytes: usize,
}

#[derive(Default)]
struct Experience {
    /// Locked while the sort's first path is being fetched.
    first: Arc<RwLock<()>>,
    misses: u32,
}

/// What one query may continue.
pub(crate) struct Offer<'a> {
    all: &'a HeldPaths,
    sort: Sort,
    paths: Vec<Arc<Held>>,
    stored: Option<Stored>,
    /// The path that the reply continues, and whether it came from disk.
    base: Option<(Arc<Held>, bool)>,
    first: Option<OwnedRwLockWriteGuard<()>>,
}

/// What is held of the nodes above a reply.
pub(crate) enum Above {
    Nodes(Parts),
    /// They have another filter's events.
    Keys(Parts),
}

impl HeldPaths {
    /// `None` if there is no room anywhere.
    pub fn new(most_bytes: usize, disk: Option<DiskCache>) -> Option<Arc<Self>> {
        (most_bytes > 0 || disk.is_some())
            .then(|| Arc::new(HeldPaths { most_bytes, disk: disk.map(Arc::new), state: Mutex::default() }))
    }

    pub fn disk(&self) -> Option<DiskCache> {
        self.disk.as_deref().cloned()
    }

    /// In a burst, one query fetches the trunk and the others only their own ends.
    pub async fn offer(&self, sort: Sort) -> Offer<'_> {
        let (own_turn, first) = self.state.lock().first_of(&sort);
        if own_turn.is_none() {
            _ = timeout(FIRST_WAIT, first.read()).await;
        }
        let (mut paths, is_promising) = {
            let state = self.state.lock();
            let is_promising = state.sorts.get(&sort).is_none_or(|sort| sort.misses < MOST_MISSES);
            (Vec::from_iter(state.latest(&sort).cloned()), is_promising)
        };
        let mut stored = match &self.disk {
            Some(disk) => Stored::look(disk, &sort, &paths).await,
            None => None,
        };
        if !is_promising {
            paths.clear();
            stored.iter_mut().for_each(|stored| stored.offered.clear());
        }
        Offer { all: self, sort, paths, stored, base: None, first: own_turn }
    }
}

impl State {
    fn first_of(&mut self, sort: &Sort) -> (Option<OwnedRwLockWriteGuard<()>>, Arc<RwLock<()>>) {
        if let Some(known) = self.sorts.get(sort) {
            return (None, known.first.clone());
        }
        if self.sorts.len() == REMEMBERED_SORTS {
            self.sorts.clear();
        }
        let first = self.sorts.entry(sort.clone()).or_default().first.clone();
        (first.clone().try_write_owned().ok(), first)
    }

    fn latest(&self, sort: &Sort) -> impl Iterator<Item = &Arc<Held>> {
        self.paths.iter().filter(move |path| path.sort == *sort).take(OFFERED_PATHS)
    }
}

impl Held {
    /// Whether it agrees with the reply about the `first` node. A reply with gaps need not begin with a shared one.
    fn fits(&self, depth: u32, first: Option<&Arc<Rows>>) -> bool {
        id_at(&self.parts, depth) == first.filter(|first| first.depths[0] == depth).map(|first| first.ids[0])
    }

    /// The nodes above this depth.
    fn above(&self, depth: u32) -> Parts {
        let (part, row) = place_of(&self.parts, depth);
        let cut = self.parts.get(part).filter(|_| row > 0).map(|rows| {
            let mut cut = Rows::default();
            cut.extend_from(rows, 0..row);
            cut.into()
        });
        self.parts[..part].iter().cloned().chain(cut).collect()
    }

    fn bytes_from(&self, depth: u32) -> usize {
        let (part, row) = place_of(&self.parts, depth);
        let above = self.parts.get(part).map_or(0, |rows| rows.payloads.bytes_of(0..row).len());
        bytes_of(&self.parts[part..]) - above - row * Rows::ROW_BYTES
    }
}

impl Offer<'_> {
    pub fn tags(&self) -> Vec<PathTag> {
        let stored = self.stored.iter().flat_map(|stored| &stored.offered).map(|(entry, _)| entry.tag);
        self.paths.iter().map(|path| path.tag).chain(stored).collect()
    }

    pub fn note_progress(&self) {
        self.stored.iter().for_each(Stored::note_progress);
    }

    /// Whether `rest` continues an offered path, as far as that shows without reading one.
    pub fn may_be(&self, continued: Continued, rest: &Parts) -> bool {
        match self.paths.iter().find(|path| path.tag == continued.tag) {
            Some(path) => path.fits(continued.depth, rest.first()),
            None => self.tags().contains(&continued.tag),
        }
    }

    /// `None` if the path that `rest` continues is gone or damaged.
    pub async fn above(&mut self, continued: Continued, rest: &Parts) -> Option<Above> {
        let (base, was_loaded) = match self.paths.iter().find(|path| path.tag == continued.tag) {
            Some(path) => (path.clone(), false),
            None => (self.stored.as_mut()?.load(continued).await?.into(), true),
        };
        base.fits(continued.depth, rest.first()).then_some(())?;
        let (parts, is_own) = (base.above(continued.depth), base.sort == self.sort);
        self.base = Some((base, was_loaded));
        Some(if is_own { Above::Nodes(parts) } else { Above::Keys(parts) })
    }

    /// Takes note of a path of so many `nodes` that has proved whole, and holds it if it adds enough.
    pub async fn end(self, tags: Tags, nodes: u64, whole: &Parts) {
        let shared = self.base.as_ref().zip(tags.continued);
        let relative = shared.filter(|(_, continued)| u64::from(continued.depth) >= nodes / 2);
        let base = shared.filter(|((base, _), _)| base.sort == self.sort);
        let new = tags.own.map(|tag| {
            let family = relative.map_or(tag.leaf, |((base, _), _)| base.family);
            Held { sort: self.sort.clone(), tag, family, parts: whole.clone(), bytes: bytes_of(whole) }
        });
        let added =
            new.as_ref().map_or(0, |new| new.bytes_from(base.map_or(0, |(_, continued)| continued.depth)));
        let new = new.filter(|_| added >= WORTH_HOLDING_BYTES / if base.is_some() { 8 } else { 1 });
        let is_replaced = base.is_some_and(|((base, _), continued)| {
            new.is_some() && base.bytes_from(continued.depth) < WORTH_HOLDING_BYTES
        });
        let used = base.filter(|_| !is_replaced);
        let used = used.map(|((base, _), continued)| Held { tag: continued.renewed, ..Held::clone(base) });

        let is_rested = {
            let state = &mut *self.all.state.lock();
            let middle = whole.iter().flat_map(|rows| &rows.depths).nth(rows_in(whole) / 2);
            let has_middle =
                |path: &Arc<Held>| middle.is_some_and(|&at| id_at(&path.parts, at) == id_at(whole, at));
            let is_related =
                state.latest(&self.sort).map(|path| relative.is_some() || has_middle(path)).max();
            if let Some((sort, is_related)) = state.sorts.get_mut(&self.sort).zip(is_related) {
                sort.misses = if is_related { 0 } else { sort.misses.saturating_add(1) };
            }
            let is_same = |one: &Held, other: &Held| (one.tag, &one.sort) == (other.tag, &other.sort);
            state.paths.retain(|path| base.is_none_or(|((base, _), _)| !is_same(base, path)));
            for path in used.into_iter().chain(new.clone()) {
                state.paths.retain(|other| !is_same(other, &path));
                state.paths.insert(0, path.into());
            }
            let mut room = self.all.most_bytes;
            state.paths.retain(|path| room.checked_sub(path.bytes).map(|left| room = left).is_some());
            state.rests_until.is_none_or(|until| until <= Instant::now())
        };

        if let Some((stored, new)) = self.stored.as_ref().zip(new)
            && added >= WORTH_HOLDING_BYTES.max(new.bytes / WORTH_WRITING_SHARE)
            && (is_rested || stored.is_first)
        {
            // This process's other queries need not wait for the file.
            drop(self.first);
            let (began, was_loaded) = (Instant::now(), base.is_some_and(|((_, was_loaded), _)| *was_loaded));
            self.all.state.lock().rests_until = Some(began + FIRST_WAIT);
            stored.keep(new.tag, new.family, whole, is_replaced && was_loaded).await;
            self.all.state.lock().rests_until = Some(Instant::now() + REST_AFTER_WRITING * began.elapsed());
        }
    }
}

pub(crate) fn rows_in(parts: &[Arc<Rows>]) -> usize {
    parts.iter().map(|rows| rows.len()).sum()
}

fn bytes_of(parts: &[Arc<Rows>]) -> usize {
    parts.iter().map(|rows| rows.memory_bytes()).sum()
}

/// The part and the row of the first node that is at least so deep, or the end.
fn place_of(parts: &Parts, depth: u32) -> (usize, usize) {
    let part = parts.partition_point(|rows| rows.depths[rows.len() - 1] < depth);
    (part, parts.get(part).map_or(0, |rows| rows.depths.partition_point(|&other| other < depth)))
}

fn id_at(parts: &Parts, depth: u32) -> Option<NodeId> {
    let (part, row) = place_of(parts, depth);
    parts.get(part).filter(|rows| rows.depths[row] == depth).map(|rows| rows.ids[row])
}

#[tokio::test]
async fn the_held_paths_stay_within_their_size() {
    let held = HeldPaths::new(5 * WORTH_HOLDING_BYTES, None).unwrap();
    for leaf in 0..12 {
        let mut rows = Rows { depths: vec![0], ids: vec![leaf], ..Rows::default() };
        let body = &[0; WORTH_HOLDING_BYTES];
        rows.payloads.push(None, [rootline_protocol::Event { kind: "log", time: None, body }]);
        let parts = vec![rows.into()];
        let tags = Tags { own: Some(PathTag { leaf, commit: 0, end: 0, epoch: 0 }), continued: None };
        let sort = Sort::new("", &format!("t{}", leaf % 2), &Default::default());
        held.offer(sort).await.end(tags, 1, &parts).await;
    }
    assert_eq!(Vec::from_iter(held.state.lock().paths.iter().map(|path| path.tag.leaf)), [11, 10, 9, 8]);
}
