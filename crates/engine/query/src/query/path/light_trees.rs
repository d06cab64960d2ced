//! Gives each **light** tree a home among the query nodes. Its paths are short, and are a small share of a node's.
//!
//! Such a tree has few levels or none, so a node reads each block of its trunks, and keeps its descriptor, manifests and logs
//! fresh. That costs the same however seldom it is asked. With a home, one node does it instead of all.
//!
//! Only the tree's name is needed, so a node that passes a path on reads nothing. Any node can answer any path, so all this
//! affects only speed. See journal/homes-for-light-trees.md.

use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::Cache;
use rootline_protocol::Role;
use rustc_hash::FxBuildHasher;
use xxhash_rust::xxh3::xxh3_64;

use super::homes::{HOT_SHARE, RECENT_PATHS, Share};
use crate::cluster::Roster;

/// Such a reply may have a megabyte, which costs more to send twice than the reads that a home would save.
const LONG_PATH_NODES: u64 = 1 << 14;
/// With more nodes, a single path would make a tree hot.
const MOST_NODES: usize = (HOT_SHARE * RECENT_PATHS) as usize / 2;
const REMEMBERED_TREES: u64 = 4096;

pub struct LightTrees(Mutex<State>);

struct State {
    paths: u64,
    /// The share of all trees together. It is less than 1 on a node that has just started.
    all: Share,
    /// By the hash of the name.
    trees: Cache<u64, Seen, UnitWeighter, FxBuildHasher>,
}

#[derive(Clone, Copy, Default)]
struct Seen {
    share: Share,
    has_long_paths: bool,
}

impl Default for LightTrees {
    fn default() -> Self {
        let trees = Cache::with(REMEMBERED_TREES, UnitWeighter, FxBuildHasher, Default::default());
        LightTrees(Mutex::new(State { paths: 0, all: Share::default(), trees }))
    }
}

impl LightTrees {
    /// Counts a path. Gives the URL of the query node that should answer, if the tree is light.
    pub fn home(&self, tree: &str, roster: &Roster) -> Option<String> {
        let (name, nodes) = (xxh3_64(tree.as_bytes()), roster.count(Role::Query));
        // guard homes-of-light-trees: `nodes > 1` -> `$ && false`
        let is_passed_on = nodes > 1 && self.is_light(name, nodes);
        is_passed_on.then(|| Some(roster.member_for(Role::Query, name, 0, 1)?.url.clone()))?
    }

    /// For every path that is answered, here or by a home.
    pub fn note_length(&self, tree: &str, nodes: u64) {
        if nodes >= LONG_PATH_NODES
            && let Some(mut seen) = self.0.lock().trees.get_mut(&xxh3_64(tree.as_bytes()))
        {
            seen.has_long_paths = true;
        }
    }

    fn is_light(&self, name: u64, nodes: usize) -> bool {
        let State { paths, all, trees } = &mut *self.0.lock();
        *paths += 1;
        let mut seen = trees.get(&name).copied().unwrap_or_default();
        let share = seen.share.count(*paths) / all.count(*paths);
        trees.insert(name, seen);
        !seen.has_long_paths && share < HOT_SHARE / nodes.min(MOST_NODES) as f64
    }
}

#[test]
fn a_tree_is_light_unless_it_is_hot_or_has_long_paths() {
    let (trees, [hot, long, light]) = (LightTrees::default(), ["hot", "long", "light"]);
    let is_light = |tree: &str, nodes| trees.is_light(xxh3_64(tree.as_bytes()), nodes);
    assert!(
        ![hot, long, light].iter().any(|tree| is_light(tree, 4)),
        "a node with few trees answers for all"
    );
    trees.note_length(long, LONG_PATH_NODES);
    trees.note_length(light, LONG_PATH_NODES - 1);
    for path in 0..5000 {
        is_light(&if path % 10 == 0 { hot.into() } else { format!("other-{}", path % 999) }, 4);
    }
    assert_eq!([hot, long, light].map(|tree| is_light(tree, 4)), [false, false, true]);
    assert!(is_light("new", 1000));
}
