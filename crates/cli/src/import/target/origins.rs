//! Pairs nodes by the ids that earlier imports and copies have recorded.
//!
//! A file does not name the tree that it was exported from. Trees draw their ids at random, so one such id with the
//! same history shows a recorded source. Other programs may number each file anew, so all their shared ids must agree,
//! and even then a key counts for more.

use std::cell::LazyCell;
use std::ops::Range;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_client::Client;
use rootline_protocol::NodeId;
use rootline_protocol::identity::Incarnation;
use rustc_hash::{FxHashMap, FxHashSet};

use super::appended::Received;
use super::lineage::Lineage;
use super::pairing::{Origin, Pairs};
use super::records::{READS_IN_FLIGHT, Record, Records, Run, SourceRuns, is_file};
use super::side::Side;
use super::sources::have_given;
use super::translation::Translation;
use crate::import::Paths;

/// Nearly all ids that a tree gives. Counters lie below, and the hashes of other names above.
pub const DRAWN_IDS: Range<NodeId> = 1 << 32..1 << 63;

/// The source of pairs that follow from another tree's records, and that the target has yet to record.
const INFERRED: Incarnation = Incarnation(u32::MAX as u64);

/// What is recorded of one source.
struct Recorded {
    source: Incarnation,
    /// They hold each of their nodes' ancestors too, and begin with a root.
    runs: Vec<Run>,
    /// Whether it is the plan's source. `None` if only the ids can tell.
    is_ours: Option<bool>,
}

#[derive(Default)]
pub struct Origins {
    /// The plan's own source first, and then the oldest.
    sources: Vec<Recorded>,
    pub received: Received,
    /// By the plan's source, if that is known.
    received_by_source: Option<Received>,
    lineage: Lineage,
}

/// A side, and its nodes in the order of their ids. One that surely has no partner has no number.
pub struct Named<'a>(&'a Side, Vec<(NodeId, Option<u32>)>);

impl<'a> Named<'a> {
    pub fn new(side: &'a Side, nodes: impl Iterator<Item = (NodeId, Option<u32>)>) -> Named<'a> {
        let mut nodes = Vec::from_iter(nodes);
        nodes.sort_unstable();
        Named(side, nodes)
    }

    fn among(&self, first: NodeId, count: u64) -> impl Iterator<Item = (NodeId, Option<u32>)> {
        let rest = &self.1[self.1.partition_point(|&(id, _)| id < first)..];
        rest.iter().copied().take_while(move |(id, _)| id - first < count)
    }

    /// For the side that these runs have as their target.
    fn in_runs<'b>(&self, runs: impl IntoIterator<Item = &'b Run>) -> impl Iterator<Item = u32> {
        runs.into_iter().flat_map(|run| self.among(run.target, run.nodes)).filter_map(|(_, node)| node)
    }
}

impl Origins {
    /// From the records of turns that have ended.
    pub async fn read(client: &Client, tree: &str, records: Vec<Record>) -> Result<Origins> {
        let received = Received::of(&records);
        let saved = stream::iter(records).map(|record| record.into_saved_runs(client, tree));
        let (mut saved, mut all) = (saved.buffered(READS_IN_FLIGHT), Vec::<Recorded>::new());
        while let Some(sources) = saved.try_next().await? {
            for (source, runs) in sources {
                match all.iter_mut().find(|recorded| recorded.source == source) {
                    Some(recorded) => recorded.runs.extend(runs),
                    None if runs.is_empty() => {}
                    None => all.push(Recorded { source, runs, is_ours: None }),
                }
            }
        }
        Ok(Origins { sources: all, received, ..Origins::default() })
    }

    /// Finds out what the records of both trees say of the nodes that are copied.
    pub async fn relate_to(&mut self, client: &Client, tree: &str, paths: &Paths) -> Result<()> {
        for recorded in self.sources.iter_mut().filter(|recorded| !is_file(recorded.source)) {
            recorded.is_ours = Some(recorded.source == paths.source);
        }
        self.sources.sort_by_key(|recorded| recorded.source != paths.source);
        self.identify(client, tree, std::slice::from_ref(&paths.tree)).await.map(drop)
    }

    /// The `source` may itself have nodes from the target, or from a tree that the target has them from.
    async fn add_records_of(&mut self, client: &Client, source: &str) -> Result<Received> {
        let origin = client.origin(source).await?;
        let of_source =
            Origins::read(client, source, Records::read_all(client, source, origin).await?).await?;
        let earlier = of_source.sources.into_iter().map(|recorded| (recorded.source, recorded.runs));
        self.lineage = Lineage::new(origin, earlier);
        let runs = self.lineage.infer(&self.translation());
        self.sources.extend((!runs.is_empty()).then_some(Recorded {
            source: INFERRED,
            runs,
            is_ours: Some(true),
        }));
        Ok(of_source.received)
    }

    /// Asks the plan's `sources` which records are theirs, since it may share no root with them. Says whether any is.
    pub async fn identify(&mut self, client: &Client, tree: &str, sources: &[String]) -> Result<bool> {
        let identify = async |recorded: &mut Recorded| {
            recorded.is_ours = have_given(client, sources, tree, &recorded.runs[0]).await?.then_some(true);
            anyhow::Ok(())
        };
        let unknown = self.sources.iter_mut().filter(|recorded| recorded.is_ours.is_none());
        stream::iter(unknown).map(Ok).try_for_each_concurrent(READS_IN_FLIGHT, identify).await?;
        if let Some(source) = sources.first() {
            let received = self.add_records_of(client, source).await?;
            self.received_by_source = (sources.len() == 1).then_some(received);
        }
        Ok(self.are_related())
    }

    fn are_related(&self) -> bool {
        self.sources.iter().any(|recorded| recorded.is_ours == Some(true))
    }

    /// What the source has received, if no node can have passed between it and the target without a turn.
    pub fn all_received_by_source(&self) -> Option<&Received> {
        let source = self.received_by_source.as_ref().filter(|_| self.are_related())?;
        (source.began_as_copy || self.received.began_as_copy).then_some(source)
    }

    /// Whether it is known that the source began as a copy, and that no turn has sent it this node.
    pub fn was_appended_to_copy(&self, id: NodeId) -> bool {
        self.received_by_source.as_ref().is_some_and(|source| source.began_as_copy && !source.has(id))
    }

    /// Whether it is known that no turn has sent the source any node.
    pub fn source_is_original(&self) -> bool {
        self.received_by_source.as_ref().is_some_and(Received::is_empty)
    }

    pub fn take_all_for_ours(&mut self) {
        self.sources.iter_mut().for_each(|recorded| recorded.is_ours = Some(true));
    }

    /// The records of the sources that are known to be ours, or have one of these ids, if a tree has drawn it.
    pub fn shared_with(&self, ids: &[NodeId]) -> Translation<'_> {
        let mut all = self.translation();
        all.keep_sources_of(
            ids.iter().copied().filter(|id| DRAWN_IDS.contains(id)),
            self.sources.iter().map(|recorded| recorded.is_ours == Some(true)),
        );
        all
    }

    pub fn translation(&self) -> Translation<'_> {
        Translation::new(self.sources.iter().map(|recorded| &recorded.runs[..]))
    }

    /// Returns the name under which this turn's ids are recorded: the `copied` tree, or else the source that is found.
    pub fn pair(
        &self,
        ours: &Named<'_>,
        theirs: &Named<'_>,
        has_key: &[bool],
        copied: Option<Incarnation>,
        pairs: &mut Pairs,
    ) -> Option<Incarnation> {
        let mut name = copied;
        for recorded in &self.sources {
            let links =
                if recorded.is_ours == Some(false) { Vec::new() } else { recorded.links(ours, theirs) };
            let (mut agreed, mut paired) = (Vec::new(), FxHashSet::default());
            let (mut is_drawn, mut has_moved) = (false, false);
            for &(node, other, id) in links.iter().flatten() {
                if ours.0.history(node) != theirs.0.history(other) {
                    continue;
                }
                let (above, partner) = (ours.0.parent(node), pairs.partners[node as usize]);
                // A copy by 0.8.0 may have put a node below its parent's twin. It is that node all the same.
                let is_in_place = copied == Some(recorded.source)
                    || above.map(|parent| pairs.partners[parent as usize])
                        == theirs.0.parent(other).map(Some);
                if is_in_place
                    && partner
                        .map_or(pairs.origins[other as usize] != Origin::Taken, |partner| partner == other)
                    && paired.insert(other)
                {
                    agreed.push((node as usize, pairs.partners[node as usize].replace(other)));
                    is_drawn |= DRAWN_IDS.contains(&id);
                } else {
                    has_moved = true;
                }
            }
            let is_certain = recorded.is_ours.unwrap_or(is_drawn && !has_moved);
            let origin = if is_certain || (!agreed.is_empty() && agreed.len() == links.len()) {
                if recorded.source != INFERRED && *name.get_or_insert(recorded.source) == recorded.source {
                    agreed.iter().for_each(|&(node, _)| pairs.skips_record[node] = true);
                }
                Origin::Taken
            } else {
                agreed.iter().rev().for_each(|&(node, former)| pairs.partners[node] = former);
                // Ids that agree in part were renumbered, and say nothing.
                if agreed.is_empty() { Origin::Elsewhere } else { Origin::Unknown }
            };
            let mut others = Vec::from_iter(theirs.in_runs(&recorded.runs));
            others.sort_unstable();
            for other in others {
                let goes_by_key = has_key.get(theirs.0.history(other) as usize) == Some(&true)
                    || theirs
                        .0
                        .parent(other)
                        .is_some_and(|parent| pairs.origins[parent as usize] != Origin::Taken);
                if origin != Origin::Taken || is_certain || paired.contains(&other) || !goes_by_key {
                    pairs.origins[other as usize] = origin.max(pairs.origins[other as usize]);
                }
            }
        }
        self.part_cousins(ours, theirs, pairs);
        name
    }

    /// Two nodes that the source and the target have from one tree, under different ids, are two nodes.
    fn part_cousins(&self, ours: &Named<'_>, theirs: &Named<'_>, pairs: &mut Pairs) {
        let unpaired = |&node: &u32| pairs.partners[node as usize].is_none();
        let by_history = |nodes: &mut dyn Iterator<Item = u32>| {
            let mut counts = FxHashMap::<u32, u32>::default();
            nodes.filter(unpaired).for_each(|node| *counts.entry(ours.0.history(node)).or_default() += 1);
            counts
        };
        let all = LazyCell::new(|| by_history(&mut (0..ours.0.count())));
        for recorded in self.sources.iter().filter(|recorded| recorded.is_ours != Some(true)) {
            let common = self.lineage.in_common(recorded.source, &recorded.runs);
            if common.is_empty() {
                continue;
            }
            let known = by_history(&mut FxHashSet::from_iter(ours.in_runs(common)).into_iter());
            for other in theirs.in_runs(&recorded.runs) {
                let history = theirs.0.history(other);
                if known.get(&history) == all.get(&history) {
                    pairs.origins[other as usize] = Origin::Taken;
                }
            }
        }
    }

    /// See [`Lineage::pass_on`].
    pub fn inherit(&self, pairs: impl Iterator<Item = (NodeId, NodeId)>) -> Vec<SourceRuns> {
        let find = |name| self.sources.iter().find(|recorded| recorded.source == name);
        self.lineage.pass_on(pairs, |name| find(name).map_or(&[], |recorded| &recorded.runs))
    }
}

impl Recorded {
    /// For each of our ids that is recorded, our node, theirs and the id, parents first. `None` where they differ.
    fn links(&self, ours: &Named<'_>, theirs: &Named<'_>) -> Vec<Option<(u32, u32, NodeId)>> {
        let mut links = Vec::new();
        for run in &self.runs {
            let other = |id: NodeId| theirs.among(run.target + (id - run.source), 1).next()?.1;
            links.extend(ours.among(run.source, run.nodes).map(|(id, node)| Some((node?, other(id)?, id))));
        }
        links.sort_unstable();
        links
    }
}
