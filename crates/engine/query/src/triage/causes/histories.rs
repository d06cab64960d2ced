//! Reads the last faults above sampled nodes. A path never changes, so each history is cached for as long as it fits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rootline_protocol::{CauseEvent, NodeId, RawEvent, Result, Rules, Selection};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::bodies;
use super::statistics::{Fault, HISTORY_FAULTS, History};
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::base::id::mix;
use crate::catalog::Tree;
use crate::query::across::{LastEvents, Survey, events_of};
use crate::skiptree::Link;
use crate::store::{Cache, Cached};
use crate::triage::{Grouping, Triage};

const PATHS_IN_FLIGHT: usize = 512;
/// Masking is slow, so a question remembers what it has made of so many bodies.
const REMEMBERED_BODIES: usize = 16 << 10;

/// By tree, node, and a hash of the kinds and the rules.
pub type HistoryCache = Cache<(u64, NodeId, u64)>;

impl Cached for History {
    fn weight(&self) -> usize {
        size_of::<History>() + size_of_val(&self.faults[..])
    }
}

#[derive(Clone)]
pub struct Histories {
    triage: Arc<Triage>,
    survey: Arc<Survey>,
    /// Of the faults.
    grouping: Grouping,
    fingerprint: u64,
    /// The usual number of nodes for each fault.
    gap: f64,
    last_faults: Arc<LastEvents<Fault>>,
    /// Those that the question holds. In a small tree its samples overlap.
    held: Arc<Mutex<FxHashMap<NodeId, History>>>,
    pub unknown_kinds: Arc<BTreeMap<String, Vec<String>>>,
}

impl Histories {
    pub async fn new(
        triage: &Arc<Triage>,
        tree: &Arc<Tree>,
        kinds: &BTreeSet<String>,
        rules: &Rules,
    ) -> Result<Self> {
        let grouping = Grouping { kinds: kinds.clone(), rules: rules.clone(), ..Grouping::default() };
        let (survey, views) = (
            Survey::new(&triage.queries, tree.clone(), &grouping.filter()),
            tree.prove_all(&Trace::default()).await?,
        );
        let unknown_kinds = survey.unknown_kinds(&views, &grouping.filter(), &Selection::default()).await?;
        let nodes: u64 = views.iter().flat_map(|view| view.tallies()).map(|tally| tally.nodes()).sum();
        let gap = nodes as f64 / events_of(&views, Some(kinds)).max(1) as f64;
        Ok(Histories {
            triage: triage.clone(),
            last_faults: last_faults(&survey, &grouping, gap),
            fingerprint: grouping.fingerprint(),
            held: Arc::default(),
            unknown_kinds: unknown_kinds.into(),
            survey,
            grouping,
            gap,
        })
    }

    /// Takes those that another question of the same tree and rules has read.
    pub fn learn(&self, nodes: &[NodeId], histories: &[History]) {
        self.held.lock().extend(nodes.iter().copied().zip(histories.iter().cloned()));
    }

    pub async fn of(&self, nodes: &[NodeId]) -> Result<Vec<History>> {
        self.for_each(nodes, |histories, node| async move { histories.read(node).await.map(Some) }).await
    }

    /// For the runs that go through these nodes, and do not end in one of the `crash_kinds`.
    pub async fn of_ends(&self, nodes: &[NodeId], crash_kinds: &BTreeSet<String>) -> Result<Vec<History>> {
        let crash_kinds = Arc::new(crash_kinds.clone());
        let of_end = |histories: Histories, node| {
            let crash_kinds = crash_kinds.clone();
            async move {
                let Some(end) = histories.survey.end_of_run(node, &crash_kinds).await? else {
                    return Ok(None);
                };
                histories.read(end).await.map(Some)
            }
        };
        self.for_each(nodes, of_end).await
    }

    async fn for_each<F>(
        &self,
        nodes: &[NodeId],
        read: impl Fn(Histories, NodeId) -> F,
    ) -> Result<Vec<History>>
    where
        F: Future<Output = Result<Option<History>>> + Send + 'static,
    {
        let runtime = &self.survey.tree.storage.runtime;
        let start = |(at, node)| {
            runtime
                .spawn_child(read(self.clone(), node).boxed())
                .map(move |read| Result::<_>::Ok((at, read?)))
        };
        let reads =
            stream::iter(nodes.iter().copied().enumerate()).map(start).buffer_unordered(PATHS_IN_FLIGHT);
        let in_order: BTreeMap<usize, _> = reads.try_collect().await?;
        Ok(in_order.into_values().flatten().collect())
    }

    async fn read(&self, node: NodeId) -> Result<History> {
        let (cache, key) = (&self.triage.histories, (self.survey.tree.id, node, self.fingerprint));
        if self.unknown_kinds.len() == self.grouping.kinds.len() {
            return Ok(History::default());
        } else if let Some(held) = self.held.lock().get(&node) {
            return Ok(held.clone());
        }
        let history = match cache.get::<History>(&key) {
            Some(history) => history,
            None => {
                let (depth, faults) = self.last_faults.above(node).await?;
                let placed = |(at, fault): (Link, _)| Fault {
                    node: mix(at.id) as u32,
                    distance: depth - at.depth,
                    ..fault
                };
                let faults = faults.into_iter().map(placed);
                cache.insert(key, History { depth, faults: faults.collect() })
            }
        };
        let mut held = self.held.lock();
        if !held.contains_key(&node) {
            self.survey.keep(history.weight(), "ask a node with more memory")?;
        }
        Ok(held.entry(node).or_insert(History::clone(&history)).clone())
    }

    /// Those at these positions of the node's history.
    pub async fn events(&self, node: NodeId, positions: &[usize]) -> Result<Vec<CauseEvent>> {
        let rules = self.grouping.rules.clone();
        let whole = move |event: RawEvent| bodies::describe(&event, &rules);
        let most = positions.iter().max().map_or(0, |oldest| oldest + 1);
        let (_, events) = LastEvents::new(&self.survey, self.grouping.filter(), (most, self.gap), whole)
            .above(node)
            .await?;
        let placed = |&position: &usize| {
            let (at, event) = events.get(position).ok_or_else(|| broken_links(node))?;
            Ok(CauseEvent { id: at.id, depth: at.depth, ..event.clone() })
        };
        positions.iter().map(placed).collect()
    }
}

fn last_faults(survey: &Arc<Survey>, grouping: &Grouping, gap: f64) -> Arc<LastEvents<Fault>> {
    let (rules, known) = (grouping.rules.clone(), Mutex::new(FxHashMap::default()));
    let sum_up = move |event: RawEvent| {
        let body = xxh3_64_with_seed(event.body, xxh3_64(event.kind));
        if let Some(&fault) = known.lock().get(&body) {
            return fault;
        }
        let (fault, mut known) = (bodies::fault(&bodies::describe(&event, &rules)), known.lock());
        if known.len() < REMEMBERED_BODIES {
            known.insert(body, fault);
        }
        fault
    };
    Arc::new(LastEvents::new(survey, grouping.filter(), (HISTORY_FAULTS, gap), sum_up))
}
