//! Finds the nodes to keep, from the outlines of runs that come newest first. Does no I/O.
//!
//! A parent is committed before its child. So once every run that ends after a run's start has come, no more of that
//! run's nodes can be needed, and it leaves. Only the runs of one moment are in memory, and the ids that reach past them.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use itertools::Itertools;
use rootline_protocol::{Code, Error, NodeId, Result};
use serde::{Deserialize, Serialize};

use super::outline::{Chain, Outline};
use crate::base::id;
use crate::format::descriptor::Banks;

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
}

pub struct Marking {
    banks: Banks,
    /// Of each partition, newest first.
    runs: Vec<VecDeque<(RunFacts, Outline)>>,
    pub pending: Pending,
}

/// What is known of nodes whose runs are still to come.
#[derive(Default, Serialize, Deserialize)]
pub struct Pending {
    kept: BTreeSet<NodeId>,
}

impl Pending {
    pub fn len(&self) -> usize {
        self.kept.len()
    }

    pub fn any_id(&self) -> Option<NodeId> {
        self.kept.first().copied()
    }

    pub fn add(&mut self, other: Pending) {
        self.kept.extend(other.kept);
    }

    pub fn move_to(&mut self, other: &mut Pending, ids: Range<NodeId>) {
        other.kept.extend(self.kept.extract_if(ids, |_| true));
    }
}

impl MarkedRun {
    fn new(facts: RunFacts, Outline { chains }: Outline) -> Self {
        let join = |a: Range<_>, b: Range<_>| if a.end == b.start { Ok(a.start..b.end) } else { Err((a, b)) };
        let kept = chains.iter().filter(|chain| chain.kept > 0).map(Chain::kept_ids).coalesce(join).collect();
        MarkedRun { facts, nodes: chains.iter().map(|chain| u64::from(chain.nodes)).sum(), kept }
    }

    pub fn kept_nodes(&self) -> u64 {
        self.kept.iter().map(|ids| ids.end - ids.start).sum()
    }
}

impl Marking {
    pub fn new(banks: Banks, partitions: u16) -> Self {
        let runs = (0..partitions).map(|_| VecDeque::new()).collect();
        Marking { banks, runs, pending: Pending::default() }
    }

    pub fn add(&mut self, facts: RunFacts, Outline { chains }: Outline, mut spilled: Pending) -> Result<()> {
        streams(&chains).for_each(|ids| self.pending.move_to(&mut spilled, ids));
        // guard parents-in-gaps (units): `position(&chains, id).is_none()` -> `$ && false`
        if let Some(&lost) = spilled.kept.iter().find(|&&id| position(&chains, id).is_none()) {
            return Err(lost_parent(lost));
        }
        let seeds = chains.iter().filter(|chain| chain.kept > 0);
        let mut due = seeds.map(|chain| chain.parent).chain(spilled.kept).collect_vec();
        self.runs[usize::from(facts.partition)].push_back((facts, Outline { chains }));
        while let Some(id) = due.pop() {
            match self.find(id).map(|(outline, at)| &mut outline.chains[at]) {
                Some(chain) => {
                    // guard ancestors-are-kept: `chain.kept == 0` -> `false`
                    due.extend((chain.kept == 0).then_some(chain.parent));
                    chain.kept = chain.kept.max((id - chain.first) as u32 + 1);
                }
                None => _ = self.pending.kept.insert(id),
            }
        }
        Ok(())
    }

    /// Takes out the runs that began at this time or later, each partition's newest first.
    pub fn take_from(&mut self, unix_ms: u64) -> Vec<MarkedRun> {
        let mut taken = Vec::new();
        for runs in &mut self.runs {
            while let Some((facts, outline)) = runs.pop_front_if(|(facts, _)| facts.first_ms >= unix_ms) {
                taken.push(MarkedRun::new(facts, outline));
            }
        }
        taken
    }

    /// Without what is pending, since that can be spilled.
    pub fn memory_bytes(&self) -> usize {
        self.runs.iter().flatten().map(|(_, outline)| size_of_val(&outline.chains[..])).sum()
    }

    /// The run that has the node, and the position of its chain.
    fn find(&mut self, id: NodeId) -> Option<(&mut Outline, usize)> {
        let runs = &mut self.runs[usize::from(self.banks.partition_of(id)?)];
        runs.iter_mut().find_map(|(_, outline)| position(&outline.chains, id).map(|at| (outline, at)))
    }
}

pub fn lost_parent(id: NodeId) -> Error {
    Code::Corrupt.error(format!("node {id} is lost, and its child is saved"))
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
    let mut marking = Marking::new(Banks { first: 0, partitions: vec![0, 1] }, 2);
    marking.pending.kept.insert(node(1000 * STEPS - 1));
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
        marking.add(facts, Outline { chains }, Pending::default()).unwrap();
        kept += marking.take_from(run + 1 - partition as u64).iter().map(MarkedRun::kept_nodes).sum::<u64>();
        assert!(marking.memory_bytes() < 1000);
    }
    assert_eq!((kept, marking.pending.len()), (1000 * STEPS, 0));
}

#[test]
fn a_parent_in_a_gap_is_lost() {
    let mut marking = Marking::new(Banks { first: 0, partitions: vec![0] }, 1);
    let mut add = |chains: &[(NodeId, NodeId)]| {
        let chains =
            chains.iter().map(|&(first, parent)| Chain { first, parent, nodes: 1, kept: 1 }).collect();
        let facts = RunFacts { partition: 0, slots: 0..1, first_ms: 0, last_ms: 0, bytes: 0 };
        marking.add(facts, Outline { chains }, Pending::default())
    };
    assert_eq!([add(&[(9, 2)]), add(&[(1, 1), (3, 1)])], [Ok(()), Err(lost_parent(2))]);
}
