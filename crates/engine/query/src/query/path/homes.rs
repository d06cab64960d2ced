//! Lets the query nodes' caches add up, by giving each trunk a **home** among them.
//!
//! A node answers every path itself until its cache proves too small: it is full, and a trunk that it had read
//! had to be read again. From then on it passes a path to its trunk's home, unless it still holds that trunk, or the trunk
//! is so hot that one node should not have it alone. Any node can answer any path, so all this affects only speed.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::Cache;
use rootline_protocol::{Format, NodeId, PathQuery, Result, Role};
use rustc_hash::FxBuildHasher;
use tokio::time::Instant;

use super::Question;
use super::step::{Source, Step};
use crate::base::Trace;
use crate::base::id::mix;
use crate::catalog::Tree;
use crate::cluster::Roster;
use crate::query::Queries;
use crate::query::allowance::Allowance;
use crate::query::piece::Nodes;
use crate::query::resolve::{Found, Path, find_for};
use crate::query::select::Selector;
use crate::runs::read::PagePlace;
use crate::skiptree::STORED_LEVELS;

/// After so long without reading a trunk again, a node tries to answer everything itself.
const CROWDED_FOR: Duration = Duration::from_secs(300);
/// A path whose trunk is cached reads less than so many full blocks.
const MANY_BLOCKS: u64 = 32;
/// A trunk's share is taken of about so many recent paths.
pub(super) const RECENT_PATHS: f64 = 512.0;
/// A trunk is hot if it alone would be this much of its home's work.
pub(super) const HOT_SHARE: f64 = 0.125;
const REMEMBERED_TRUNKS: u64 = 4096;

pub struct Homes(Mutex<State>);

struct State {
    crowded_until: Option<Instant>,
    paths: u64,
    trunks: Cache<u64, Trunk, UnitWeighter, FxBuildHasher>,
}

/// Of a node's recent paths, as of the path with this number.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    share: f64,
    as_of: u64,
}

impl Share {
    /// Adds the path with this number, and gives the share with it.
    pub fn count(&mut self, path: u64) -> f64 {
        let earlier = self.share * (-((path - self.as_of) as f64) / RECENT_PATHS).exp();
        *self = Share { share: earlier + 1.0 / RECENT_PATHS, as_of: path };
        self.share
    }
}

#[derive(Clone, Copy, Default)]
struct Trunk {
    share: Share,
    /// The shapes of question that this node has answered on it, and those that it seems to have cached still.
    answered: u64,
    cached: u64,
}

/// A question about a whole trunk.
#[derive(Clone, Copy)]
pub(super) struct Visit {
    trunk: u64,
    /// One bit stands for its filter and format.
    shape: u64,
}

impl Default for Homes {
    fn default() -> Self {
        let trunks = Cache::with(REMEMBERED_TRUNKS, UnitWeighter, FxBuildHasher, Default::default());
        Homes(Mutex::new(State { crowded_until: None, paths: 0, trunks }))
    }
}

impl Homes {
    /// Otherwise there is no need to look for a path's home.
    pub fn may_pass_on(&self, query: &PathQuery) -> bool {
        is_whole(query) && self.0.lock().crowded_until.is_some_and(|until| Instant::now() < until)
    }

    /// Counts a visit, and says whether to answer it here even if this is not its home.
    fn keeps(&self, visit: Visit, nodes: usize) -> bool {
        let state = &mut *self.0.lock();
        state.paths += 1;
        let mut trunk = state.trunks.get(&visit.trunk).copied().unwrap_or_default();
        let share = trunk.share.count(state.paths) - 1.0 / RECENT_PATHS;
        state.trunks.insert(visit.trunk, trunk);
        trunk.cached & visit.shape != 0 || share >= HOT_SHARE / nodes as f64
    }

    fn note_answer(&self, Visit { trunk: name, shape }: Visit, has_evicted: bool) {
        let state = &mut *self.0.lock();
        let mut trunk = state.trunks.get(&name).copied().unwrap_or_default();
        trunk.cached |= shape;
        if has_evicted && trunk.answered & shape != 0 {
            (trunk.cached, state.crowded_until) = (0, Some(Instant::now() + CROWDED_FOR));
        }
        trunk.answered |= shape;
        state.trunks.insert(name, trunk);
    }
}

/// The URL of the query node that should answer, unless any will do.
pub async fn home(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    (leaf, query, format): (NodeId, &PathQuery, Format),
    roster: &Roster,
    trace: &Trace,
) -> Result<Option<String>> {
    let (tree, selector, allowance) = (&tree, Selector::of(query), &Allowance::admitted());
    let leaf = &find_for(tree, leaf, Some(&selector), trace).await?;
    let Some(depth) = naming_depth(tree, leaf) else { return Ok(None) };
    let path = Path {
        queries,
        tree,
        leaf,
        allowance,
        recall: None,
        selector: None,
        prefetch: None,
        may_end_below: None,
    };
    let pieces = Box::pin(path.resolve(depth..depth + 1, trace)).await?;
    let name = match &pieces[0].nodes {
        Nodes::Span(span) => Some(span.name.id),
        Nodes::Page { page, .. } => Some(name_of(page.place)),
        Nodes::Stay { .. } | Nodes::Chain(_) => pieces[0].id_at(depth),
    };
    let visit = name.map(|name| Visit::new(tree, name, &selector, format));
    let passed_on = visit.filter(|&visit| !queries.homes.keeps(visit, roster.count(Role::Query)));
    Ok(passed_on.and_then(|visit| Some(roster.member_for(Role::Query, visit.trunk, 0, 1)?.url.clone())))
}

impl Visit {
    fn new(tree: &Tree, name: NodeId, selector: &Selector, format: Format) -> Self {
        let shape = (format, selector.fingerprint(), selector.matching_only, selector.keys);
        Visit { trunk: mix(tree.id ^ name), shape: 1 << (mix(FxBuildHasher.hash_one(shape)) % 64) }
    }

    pub fn of(question: &Question, query: &PathQuery, steps: &[Step]) -> Option<Self> {
        let depth = naming_depth(&question.tree, &question.leaf).filter(|_| is_whole(query))?;
        let name = match &steps.iter().find(|step| step.depths.contains(&depth))?.source {
            Source::Span(span) => span.name.id,
            Source::Stays { stays, .. } => {
                stays.iter().find_map(|stay| stay.ids.nth(depth.checked_sub(stay.depth)?))?
            }
            Source::Pages { chains, .. } => {
                name_of(chains.iter().find(|chain| chain.depths.contains(&depth))?.page)
            }
            Source::Segment { .. } | Source::Forgotten { .. } => return None,
        };
        Some(Visit::new(&question.tree, name, &question.selector, question.format))
    }

    /// To be called once its reply needs no more reads.
    pub fn end(self, Question { queries, tree, trace, .. }: &Question) {
        let has_read_much = trace.cost().bytes >= MANY_BLOCKS * tree.storage.settings.block_bytes as u64;
        queries.homes.note_answer(self, has_read_much && queries.parts.is_full());
    }
}

fn name_of(page: PagePlace) -> u64 {
    FxBuildHasher.hash_one(page.address)
}

fn is_whole(query: &PathQuery) -> bool {
    query.from_depth.unwrap_or(0) == 0 && query.to_depth.is_none() && query.last.is_none()
}

/// A trunk is named by its span or page at a power of two, or else by its node there, so its paths share about half of their
/// nodes or more. A path that is shorter than a span of the highest level has none.
fn naming_depth(tree: &Tree, leaf: &Found) -> Option<u32> {
    let power = (leaf.link.depth / 8 * 7).checked_ilog2()?;
    (power >= tree.stored_levels().numbers[STORED_LEVELS - 1]).then(|| 1 << power)
}

#[tokio::test(start_paused = true)]
async fn a_node_passes_on_only_what_it_has_lost_and_what_is_not_hot() {
    let (homes, whole) = (Homes::default(), &PathQuery::default());
    let [held, lost, unseen] = [1, 2, 3].map(|trunk| Visit { trunk, shape: 1 });
    [held, lost, Visit { shape: 2, ..lost }].into_iter().for_each(|first| homes.note_answer(first, true));
    homes.note_answer(held, false);
    assert!(!homes.may_pass_on(whole));

    homes.note_answer(lost, true);
    assert!(homes.may_pass_on(whole) && !homes.may_pass_on(&PathQuery { last: Some(9), ..whole.clone() }));
    assert_eq!([held, lost, unseen].map(|visit| homes.keeps(visit, 4)), [true, false, false]);
    for (one_in, is_hot) in [(100, false), (10, true), (100, false)] {
        let visits =
            (0..5000).map(|at| if at % one_in == 0 { lost } else { Visit { trunk: 9 + at % 999, shape: 1 } });
        visits.for_each(|visit| _ = homes.keeps(visit, 4));
        assert_eq!(homes.keeps(lost, 4), is_hot);
    }
    tokio::time::sleep(CROWDED_FOR).await;
    assert!(!homes.may_pass_on(whole));
}
