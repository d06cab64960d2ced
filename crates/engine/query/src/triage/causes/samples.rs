//! Picks the crashes and the controls whose histories are compared.
//!
//! Ids are chance, so a tree is read whole and sampled by its `shape`. One that is too large for that has the samples of its
//! table of bugs, which go by ids.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use futures::TryStreamExt;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, EventFilter, Keys, NodeId, Result, Rows, Signature};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::shape::{Labelled, Shape};
use crate::catalog::{Cut, Tree};
use crate::format::bug_table::{SAMPLED_CRASHES, SAMPLED_NODES};
use crate::query::Selector;
use crate::query::across::{Hits, Scan, Survey, Wanted, all_blocks};
use crate::store::Cached;
use crate::triage::scan::FILES_IN_FLIGHT;
use crate::triage::{Findings, Grouping, Triage};

pub const SAMPLED_ENDS: usize = 400;
/// Of a tree that is read whole, and of its shape.
const MOST_NODES: u64 = 4_000_000;
const MOST_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Samples {
    crashes: BTreeMap<Signature, Vec<NodeId>>,
    pub nodes: Vec<NodeId>,
    /// Of runs that did not crash. `None` if they must be found from the `nodes`.
    pub ends: Option<Vec<NodeId>>,
}

impl Cached for Samples {
    fn weight(&self) -> usize {
        let lists = self.crashes.values().chain([&self.nodes]).chain(&self.ends);
        lists.map(|ids| 2 * size_of_val(ids) + size_of_val(&ids[..])).sum()
    }
}

impl Samples {
    pub fn crashes(&self, bug: Signature) -> &[NodeId] {
        self.crashes.get(&bug).map_or(&[], Vec::as_slice)
    }

    fn by_ids(Findings { summary, .. }: &Findings) -> Samples {
        let groups = summary.groups.iter();
        let crashes =
            groups.map(|(&bug, group)| (bug, with(group.sample.ids().to_vec(), group.shallowest.1)));
        Samples { crashes: crashes.collect(), nodes: summary.controls.ids().to_vec(), ends: None }
    }
}

/// A shortest reproduction is always among them, so that it can be a cause's example.
fn with(mut crashes: Vec<NodeId>, shallowest: NodeId) -> Vec<NodeId> {
    if !crashes.contains(&shallowest) {
        crashes.pop();
        crashes.push(shallowest);
    }
    crashes
}

impl Triage {
    /// Of the snapshot in which the bugs were `found`.
    #[boxed]
    pub(super) async fn samples(
        &self,
        tree: &Arc<Tree>,
        found: &Findings,
        grouping: &Grouping,
        fault_kinds: &BTreeSet<String>,
    ) -> Result<Arc<Samples>> {
        if found.nodes > MOST_NODES {
            return Ok(Arc::new(Samples::by_ids(found)));
        }
        let question = postcard::to_stdvec(&(found.cut.ends(), fault_kinds)).expect("it is plain data");
        let key = (tree.id, found.nodes, xxh3_64_with_seed(&question, grouping.fingerprint()));
        if let Some(samples) = self.histories.get::<Samples>(&key) {
            return Ok(samples);
        }
        let samples = match self.sample_by_shape(tree, found, grouping, fault_kinds).await {
            Err(error) if error.code == Code::TooLarge => Samples::by_ids(found),
            samples => samples?,
        };
        Ok(self.histories.insert(key, samples))
    }

    async fn sample_by_shape(
        &self,
        tree: &Arc<Tree>,
        found: &Findings,
        grouping: &Grouping,
        fault_kinds: &BTreeSet<String>,
    ) -> Result<Samples> {
        let filter = EventFilter::of_kinds(grouping.kinds.union(fault_kinds));
        let (survey, census) =
            (Survey::new(&self.queries, tree.clone(), &filter), Arc::<Mutex<Census>>::default());
        let shared = (survey.clone(), Arc::new(grouping.clone()), census.clone());
        let count = move |found: Vec<Hits>| {
            let (survey, grouping, census) = shared.clone();
            let bytes = found.iter().map(|hits| hits.rows.memory_bytes()).sum();
            let add = move || found.iter().try_for_each(|hits| add(&survey, &grouping, &census, &hits.rows));
            shared.0.tree.storage.runtime.start_computing(bytes, add)
        };
        let files = all_blocks(found.cut.regions_since(&Cut::default(), tree), None, FILES_IN_FLIGHT);
        let scan = Scan::new(&survey, Selector::new(filter, false).with_keys(Keys::None), Wanted::All);
        scan.run(files, FILES_IN_FLIGHT, count).try_collect::<()>().await?;
        let census = std::mem::take(&mut *census.lock());
        Ok(tree.storage.runtime.compute(found.nodes as usize * Rows::ROW_BYTES, move || census.draw()).await)
    }
}

#[derive(Default)]
struct Census {
    shape: Shape,
    crashes: BTreeSet<(NodeId, Signature)>,
}

fn add(survey: &Survey, grouping: &Grouping, census: &Mutex<Census>, rows: &Rows) -> Result<()> {
    let (mut hashes, mut crashes) = (vec![None; rows.len()], Vec::new());
    for (row, payload) in rows.payloads.iter().enumerate() {
        for event in payload.raw_events() {
            let of_kind = xxh3_64_with_seed(event.kind, hashes[row].unwrap_or(0));
            hashes[row] = Some(xxh3_64_with_seed(event.body, of_kind));
            if grouping.kinds.iter().any(|kind| kind.as_bytes() == event.kind) {
                crashes.push((
                    rows.ids[row],
                    Signature::of(&grouping.rules.text_of_crash(event.kind, event.body)),
                ));
            }
        }
    }
    let mut census = census.lock();
    let before = census.memory_bytes();
    census.crashes.extend(crashes);
    for (row, events) in hashes.into_iter().enumerate() {
        census.shape.add(rows.ids[row], rows.parents[row], rows.depths[row], events);
    }
    for ids in rows.ids.chunk_by(|id, next| id + 1 == *next) {
        census.shape.add_ids(ids[0]..ids[0] + ids.len() as u64);
    }
    if census.memory_bytes() > MOST_BYTES {
        return Err(Code::TooLarge.error("the tree has too many runs and events"));
    }
    survey.keep(census.memory_bytes() - before, "ask a node with more memory")
}

impl Census {
    fn memory_bytes(&self) -> usize {
        self.shape.memory_bytes() + 2 * size_of::<(NodeId, Signature)>() * self.crashes.len()
    }

    fn draw(self) -> Samples {
        let bugs_at =
            |id| self.crashes.range((id, Signature(0))..=(id, Signature(u64::MAX))).map(|crash| crash.1);
        let (mut nodes, mut ends) = (Lowest::<SAMPLED_NODES>::default(), Lowest::<SAMPLED_ENDS>::default());
        let mut bugs = BTreeMap::<_, (Lowest<SAMPLED_CRASHES>, _)>::new();
        self.shape.label(|Labelled { id, label, depth, parent, is_leaf }| {
            nodes.offer(label, id);
            // A verdict may have been appended below a crash.
            if is_leaf && parent.into_iter().chain([id]).flat_map(bugs_at).next().is_none() {
                ends.offer(label, id);
            }
            for bug in bugs_at(id) {
                let (sample, shallowest) = bugs.entry(bug).or_insert((Lowest::default(), (depth, label, id)));
                sample.offer(label, id);
                *shallowest = (depth, label, id).min(*shallowest);
            }
        });
        let crashes =
            bugs.into_iter().map(|(bug, (sample, shallowest))| (bug, with(sample.ids(), shallowest.2)));
        Samples { crashes: crashes.collect(), nodes: nodes.ids(), ends: Some(ends.ids()) }
    }
}

/// The `N` nodes with the lowest labels.
#[derive(Default)]
struct Lowest<const N: usize>(BinaryHeap<(u64, NodeId)>);

impl<const N: usize> Lowest<N> {
    fn offer(&mut self, label: u64, id: NodeId) {
        if self.0.len() < N {
            self.0.push((label, id));
        } else if let Some(mut highest) = self.0.peek_mut().filter(|highest| label < highest.0) {
            *highest = (label, id);
        }
    }

    fn ids(self) -> Vec<NodeId> {
        self.0.into_sorted_vec().into_iter().map(|(_, id)| id).collect()
    }
}
