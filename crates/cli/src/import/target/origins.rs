//! Pairs nodes by the ids that earlier imports and copies have recorded.
//!
//! A file does not name the tree that it was exported from. Trees draw their ids at random, so one such id with the
//! same history shows a recorded source. Other programs may number each file anew, so all their shared ids must agree,
//! and even then a key counts for more.

use std::ops::Range;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_client::Client;
use rootline_protocol::NodeId;
use rootline_protocol::identity::Incarnation;
use rustc_hash::FxHashSet;

use super::pairing::{Origin, Pairs};
use super::records::{READS_IN_FLIGHT, Record, Records, Run, is_file};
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

/// The plan's own source first, and then the oldest.
#[derive(Default)]
pub struct Origins(Vec<Recorded>);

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
}

impl Origins {
    /// From the records of turns that have ended.
    pub async fn read(client: &Client, tree: &str, records: Vec<Record>) -> Result<Origins> {
        let saved = stream::iter(records).map(|record| record.into_saved_runs(client, tree));
        let (mut saved, mut all) = (saved.buffered(READS_IN_FLIGHT), Vec::<Recorded>::new());
        while let Some((source, runs)) = saved.try_next().await? {
            match all.iter_mut().find(|recorded| recorded.source == source) {
                Some(recorded) => recorded.runs.extend(runs),
                None if runs.is_empty() => {}
                None => all.push(Recorded { source, runs, is_ours: None }),
            }
        }
        Ok(Origins(all))
    }

    /// Finds out what the records of both trees say of the nodes that are copied.
    pub async fn relate_to(&mut self, client: &Client, tree: &str, paths: &Paths) -> Result<()> {
        for recorded in self.0.iter_mut().filter(|recorded| !is_file(recorded.source)) {
            recorded.is_ours = Some(recorded.source == paths.source);
        }
        self.0.sort_by_key(|recorded| recorded.source != paths.source);
        self.identify(client, tree, std::slice::from_ref(&paths.tree)).await.map(drop)
    }

    /// The `source` may itself have nodes from the target, or from a tree that the target has them from.
    async fn add_records_of(&mut self, client: &Client, source: &str) -> Result<()> {
        let records = Records::read_all(client, source, client.origin(source).await?).await?;
        let of_source = Origins::read(client, source, records).await?;
        let (ids, mut runs) = (self.translation(), Vec::new());
        let received = of_source.0.iter().flat_map(|recorded| &recorded.runs);
        for &Run { target: own, source: first, nodes } in
            received.filter(|run| DRAWN_IDS.contains(&run.source))
        {
            let in_target =
                ids.runs_of(first..first + nodes).chain([Run { target: first, source: first, nodes }]);
            runs.extend(in_target.map(|run| Run { source: own + (run.source - first), ..run }));
        }
        self.0.extend((!runs.is_empty()).then_some(Recorded { source: INFERRED, runs, is_ours: Some(true) }));
        Ok(())
    }

    /// Asks the plan's `sources` which records are theirs, since it may share no root with them. Says whether any is.
    pub async fn identify(&mut self, client: &Client, tree: &str, sources: &[String]) -> Result<bool> {
        let identify = async |recorded: &mut Recorded| {
            recorded.is_ours = have_given(client, sources, tree, &recorded.runs[0]).await?.then_some(true);
            anyhow::Ok(())
        };
        let unknown = self.0.iter_mut().filter(|recorded| recorded.is_ours.is_none());
        stream::iter(unknown).map(Ok).try_for_each_concurrent(READS_IN_FLIGHT, identify).await?;
        if let Some(source) = sources.first() {
            self.add_records_of(client, source).await?;
        }
        Ok(self.0.iter().any(|recorded| recorded.is_ours == Some(true)))
    }

    pub fn take_all_for_ours(&mut self) {
        self.0.iter_mut().for_each(|recorded| recorded.is_ours = Some(true));
    }

    /// The records of the sources that are known to be ours, or have one of these ids, if a tree has drawn it.
    pub fn shared_with(&self, ids: &[NodeId]) -> Translation<'_> {
        let mut all = self.translation();
        all.keep_sources_of(
            ids.iter().copied().filter(|id| DRAWN_IDS.contains(id)),
            self.0.iter().map(|recorded| recorded.is_ours == Some(true)),
        );
        all
    }

    pub fn translation(&self) -> Translation<'_> {
        Translation::new(self.0.iter().map(|recorded| &recorded.runs[..]))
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
        for recorded in &self.0 {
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
            let others = recorded.runs.iter().flat_map(|run| theirs.among(run.target, run.nodes));
            let mut others = Vec::from_iter(others.filter_map(|(_, other)| other));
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
        name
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
