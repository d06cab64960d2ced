//! The paths that a client holds, so that it fetches only the rest of the next one.
//!
//! A node never changes, and neither does its parent. So two paths that have one node in common are the same from the
//! root down to it. The server starts its reply at the deepest such node. But after a restore, or in another cluster, an id
//! may name another node. So a path is held under the tag that the server gave it, and used only by a reply that confirms it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::Rows;
use rootline_protocol::held::{PathTag, Tags};
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};
use tokio::time::timeout;

pub(crate) const DEFAULT_CACHE_BYTES: usize = 128 << 20;
/// The server looks for a common ancestor with each path that is offered.
const OFFERED_PATHS: usize = 4;
/// Less than this is fetched as quickly as it is looked up.
const WORTH_HOLDING_BYTES: usize = 256 << 10;
/// How long the first path of a sort may hold up others, which probably share most of it.
const FIRST_WAIT: Duration = Duration::from_secs(2);
const REMEMBERED_SORTS: usize = 1024;
/// After so many unrelated paths in a row none is offered, since the server would only lose time on them.
const MOST_MISSES: u32 = 2;

/// A whole path from its root on. No part is empty.
pub(crate) type Parts = Vec<Arc<Rows>>;

pub(crate) struct HeldPaths {
    most_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The most recently used first.
    paths: Vec<Arc<Held>>,
    sorts: HashMap<String, Sort>,
}

#[derive(Clone)]
struct Held {
    /// The tree and the query. Only paths of one sort can stand in for one another.
    sort: String,
    tag: PathTag,
    parts: Parts,
    bytes: usize,
}

#[derive(Default)]
struct Sort {
    /// Locked while its first path is being fetched.
    first: Arc<RwLock<()>>,
    misses: u32,
}

/// What one query may continue.
pub(crate) struct Offer<'a> {
    all: &'a HeldPaths,
    sort: String,
    paths: Vec<Arc<Held>>,
    _first: Option<OwnedRwLockWriteGuard<()>>,
}

impl HeldPaths {
    /// `None` for no bytes.
    pub fn new(most_bytes: usize) -> Option<Arc<Self>> {
        (most_bytes > 0).then(|| Arc::new(HeldPaths { most_bytes, state: Mutex::default() }))
    }

    /// In a burst, one query fetches the trunk and the others only their own ends.
    pub async fn offer(&self, sort: String) -> Offer<'_> {
        let (own_turn, first) = self.state.lock().first_of(&sort);
        if own_turn.is_none() {
            _ = timeout(FIRST_WAIT, first.read()).await;
        }
        let state = self.state.lock();
        let is_promising = state.sorts.get(&sort).is_none_or(|sort| sort.misses < MOST_MISSES);
        let paths = state.latest(&sort).filter(|_| is_promising).cloned().collect();
        Offer { all: self, sort, paths, _first: own_turn }
    }
}

impl State {
    fn first_of(&mut self, sort: &str) -> (Option<OwnedRwLockWriteGuard<()>>, Arc<RwLock<()>>) {
        if let Some(known) = self.sorts.get(sort) {
            return (None, known.first.clone());
        }
        if self.sorts.len() == REMEMBERED_SORTS {
            self.sorts.clear();
        }
        let first = self.sorts.entry(sort.to_owned()).or_default().first.clone();
        (first.clone().try_write_owned().ok(), first)
    }

    fn latest(&self, sort: &str) -> impl Iterator<Item = &Arc<Held>> {
        self.paths.iter().filter(move |path| path.sort == sort).take(OFFERED_PATHS)
    }
}

impl Offer<'_> {
    pub fn tags(&self) -> Vec<PathTag> {
        self.paths.iter().map(|path| path.tag).collect()
    }

    /// The nodes above `rest`, if it continues an offered path.
    pub fn above(&self, tags: Tags, rest: &Parts) -> Parts {
        let Some((base, (part, row))) = self.base_of(tags, rest) else { return Parts::new() };
        let mut cut = Rows::default();
        cut.extend_from(&base.parts[part], 0..row);
        base.parts[..part].iter().cloned().chain((row > 0).then(|| cut.into())).collect()
    }

    /// Takes note of a path that has proved whole, and holds it if its `rest` has added enough.
    pub fn end(self, tags: Tags, whole: &Parts, rest: &Parts) {
        let bytes_of = |parts: &[Arc<Rows>]| parts.iter().map(|rows| rows.memory_bytes()).sum::<usize>();
        let (base, sort) = (self.base_of(tags, rest), self.sort.clone());
        let is_worth_holding = bytes_of(rest) >= WORTH_HOLDING_BYTES / if base.is_some() { 8 } else { 1 };
        let new = tags.own.filter(|_| is_worth_holding);
        let new = new.map(|tag| Held { sort, tag, parts: whole.clone(), bytes: bytes_of(whole) });
        let has_much_else = |(base, (part, row)): &(&Arc<Held>, (usize, usize))| {
            let shared = base.parts[*part].payloads.bytes_of(0..*row).len() + row * Rows::ROW_BYTES;
            bytes_of(&base.parts[*part..]) - shared >= WORTH_HOLDING_BYTES
        };
        let used = base.filter(|base| new.is_none() || has_much_else(base)).zip(tags.continued);
        let used = used.map(|((base, _), continued)| Held { tag: continued.renewed, ..Held::clone(base) });

        let state = &mut *self.all.state.lock();
        let middle = whole.iter().map(|rows| rows.len() as u32).sum::<u32>() / 2;
        let id_in = |parts: &Parts| find(parts, middle).map(|(part, row)| parts[part].ids[row]);
        let is_related = state.latest(&self.sort).map(|path| id_in(&path.parts) == id_in(whole)).max();
        if let Some((sort, is_related)) = state.sorts.get_mut(&self.sort).zip(is_related) {
            sort.misses = if is_related { 0 } else { sort.misses.saturating_add(1) };
        }
        state
            .paths
            .retain(|path| base.is_none_or(|(base, _)| (base.tag, &base.sort) != (path.tag, &path.sort)));
        for path in used.into_iter().chain(new) {
            state.paths.retain(|other| (other.tag, &other.sort) != (path.tag, &path.sort));
            state.paths.insert(0, path.into());
        }
        let mut room = self.all.most_bytes;
        state.paths.retain(|path| room.checked_sub(path.bytes).map(|left| room = left).is_some());
    }

    /// The offered path that the server has confirmed, and where it has the first node of `rest`.
    fn base_of(&self, tags: Tags, rest: &Parts) -> Option<(&Arc<Held>, (usize, usize))> {
        let first = rest.first().filter(|first| first.depths[0] > 0)?;
        let continued = tags.continued.filter(|continued| continued.depth == first.depths[0])?;
        let path = self.paths.iter().find(|path| path.tag == continued.tag)?;
        let (part, row) = find(&path.parts, continued.depth)?;
        (path.parts[part].ids[row] == first.ids[0]).then_some((path, (part, row)))
    }
}

/// The part and the row of the node at this depth.
fn find(parts: &Parts, depth: u32) -> Option<(usize, usize)> {
    let part = parts.partition_point(|rows| rows.depths[0] <= depth).checked_sub(1)?;
    let row = (depth - parts[part].depths[0]) as usize;
    (row < parts[part].len()).then_some((part, row))
}

#[tokio::test]
async fn the_held_paths_stay_within_their_size() {
    let held = HeldPaths::new(5 * WORTH_HOLDING_BYTES).unwrap();
    for leaf in 0..12 {
        let mut rows = Rows { depths: vec![0], ids: vec![leaf], ..Rows::default() };
        let body = &[0; WORTH_HOLDING_BYTES];
        rows.payloads.push(None, [rootline_protocol::Event { kind: "log", time: None, body }]);
        let parts = vec![rows.into()];
        let tags = Tags { own: Some(PathTag { leaf, commit: 0, end: 0, epoch: 0 }), continued: None };
        held.offer(format!("t{}", leaf % 2)).await.end(tags, &parts, &parts);
    }
    assert_eq!(Vec::from_iter(held.state.lock().paths.iter().map(|path| path.tag.leaf)), [11, 10, 9, 8]);
}
