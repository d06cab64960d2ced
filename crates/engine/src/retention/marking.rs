//! Finds the nodes to keep, from the outlines of runs that come newest first. Does no I/O.
//!
//! A parent is committed before its child. So once every run that ends after a run's start has come, no more of that
//! run's nodes can be needed, and it leaves. Only the runs of one moment are in memory, and the ids that reach past them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use itertools::Itertools;
use rootline_protocol::NodeId;

use super::outline::{Chain, Outline};
use crate::base::id;
use crate::format::descriptor::Banks;
use crate::skiptree::Link;

/// About what an id takes in a B-tree.
const ID_BYTES: usize = 24;

#[derive(Clone, Debug, PartialEq)]
pub struct RunFacts {
    pub partition: u16,
    pub slots: Range<u64>,
    pub first_ms: u64,
    pub last_ms: u64,
    pub bytes: u64,
}

pub struct MarkedRun {
    pub facts: RunFacts,
    pub nodes: u64,
    /// In order.
    pub kept: Vec<Range<NodeId>>,
    /// Those of its kept nodes that were marked for the levels.
    pub anchors: Vec<Link>,
}

pub struct Marking {
    banks: Banks,
    /// Of each partition, newest first.
    runs: Vec<VecDeque<(RunFacts, Vec<Chain>)>>,
    /// Those that were needed from the start. Their runs may have left before their children come.
    missed: BTreeSet<NodeId>,
    /// Kept nodes whose runs have not come.
    pub needed: BTreeSet<NodeId>,
    /// The depths of the anchors whose runs have not left.
    anchors: BTreeMap<NodeId, u32>,
}

impl MarkedRun {
    pub fn kept_nodes(&self) -> u64 {
        self.kept.iter().map(|ids| ids.end - ids.start).sum()
    }
}

impl Marking {
    pub fn new(banks: Banks, partitions: u16, missed: BTreeSet<NodeId>) -> Self {
        Marking {
            banks,
            runs: vec![VecDeque::new(); partitions.into()],
            needed: missed.clone(),
            missed,
            anchors: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, facts: RunFacts, Outline { chains, anchors }: Outline) {
        self.anchors.extend(anchors.into_iter().map(|anchor| (anchor.id, anchor.depth)));
        let mut due = chains.iter().filter(|chain| chain.kept > 0).map(|chain| chain.parent).collect_vec();
        streams(&chains).for_each(|ids| due.extend(self.needed.extract_if(ids, |_| true)));
        self.runs[usize::from(facts.partition)].push_back((facts, chains));
        while let Some(id) = due.pop() {
            match self.chain_of(id) {
                Some(chain) => {
                    // guard ancestors-are-kept: `chain.kept == 0` -> `false`
                    due.extend((chain.kept == 0).then_some(chain.parent));
                    chain.kept = chain.kept.max((id - chain.first) as u32 + 1);
                }
                None => self.needed.extend((!self.missed.contains(&id)).then_some(id)),
            }
        }
    }

    /// Takes out the runs that began at this time or later, each partition's newest first.
    pub fn take_from(&mut self, unix_ms: u64) -> Vec<MarkedRun> {
        let mut taken = Vec::new();
        for runs in &mut self.runs {
            while let Some((facts, chains)) = runs.pop_front_if(|(facts, _)| facts.first_ms >= unix_ms) {
                let mut anchors = Vec::new();
                for ids in streams(&chains) {
                    anchors.extend(
                        self.anchors.extract_if(ids, |_, _| true).map(|(id, depth)| Link { depth, id }),
                    );
                }
                anchors.retain(|anchor| {
                    position(&chains, anchor.id).is_some_and(|at| chains[at].kept_ids().contains(&anchor.id))
                });
                let join = |a: Range<_>, b: Range<_>| {
                    if a.end == b.start { Ok(a.start..b.end) } else { Err((a, b)) }
                };
                let kept = chains
                    .iter()
                    .filter(|chain| chain.kept > 0)
                    .map(Chain::kept_ids)
                    .coalesce(join)
                    .collect();
                let nodes = chains.iter().map(|chain| u64::from(chain.nodes)).sum();
                taken.push(MarkedRun { facts, nodes, kept, anchors });
            }
        }
        taken
    }

    pub fn memory_bytes(&self) -> usize {
        let chains: usize = self.runs.iter().flatten().map(|(_, chains)| size_of_val(&chains[..])).sum();
        chains + ID_BYTES * (self.missed.len() + self.needed.len() + self.anchors.len())
    }

    fn chain_of(&mut self, id: NodeId) -> Option<&mut Chain> {
        let runs = &mut self.runs[usize::from(self.banks.partition_of(id)?)];
        runs.iter_mut().find_map(|(_, chains)| position(chains, id).map(|at| &mut chains[at]))
    }
}

fn position(chains: &[Chain], id: NodeId) -> Option<usize> {
    chains
        .partition_point(|chain| chain.first <= id)
        .checked_sub(1)
        .filter(|&at| chains[at].ids().contains(&id))
}

/// The ids of each.
fn streams(chains: &[Chain]) -> impl Iterator<Item = Range<NodeId>> {
    let streams = chains.chunk_by(|a, b| id::same_stream(a.first, b.first));
    streams.map(|chains| chains[0].first..chains[chains.len() - 1].ids().end)
}

#[test]
fn a_path_that_changes_partition_at_every_step_is_marked_in_one_pass_and_constant_memory() {
    const STEPS: u64 = 50;
    let node = |depth: u64| id::new((depth % 2) as u16, 1, depth as u32 / 2 * 3);
    let mut marking =
        Marking::new(Banks { first: 0, partitions: vec![0, 1] }, 2, [node(1000 * STEPS - 1)].into());
    let mut kept = 0;
    for (run, partition) in (0..1000).rev().cartesian_product([0, 1]) {
        // Two dead ends follow each node of the path.
        let chain = |depth: u64| Chain {
            first: node(depth),
            parent: node(depth.saturating_sub(1)),
            nodes: 3,
            kept: 0,
        };
        let chains = (run * STEPS..(run + 1) * STEPS).skip(partition).step_by(2).map(chain).collect();
        let facts = RunFacts {
            partition: partition as u16,
            slots: run..run + 1,
            first_ms: run,
            last_ms: run,
            bytes: 0,
        };
        marking.add(facts, Outline { chains, anchors: Vec::new() });
        kept += marking.take_from(run + 1 - partition as u64).iter().map(MarkedRun::kept_nodes).sum::<u64>();
        assert!(marking.memory_bytes() < 1000);
    }
    assert_eq!((kept, marking.needed.len()), (1000 * STEPS, 0));
}
