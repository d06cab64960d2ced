//! The **time of a fix** is when the marked campaign last ran without it. Any later crash is a return.
//!
//! Only a node that has run gives that time. The commit of a copy says nothing about when its original ran, and a commit
//! that opens or seals a stream has no node at all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use rangemap::RangeSet;
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Result, Signature};

use super::copies::Copies;
use super::pruned_runs::PrunedRuns;
use super::scan::FILES_IN_FLIGHT;
use super::{Grouping, Triage, has_findings};
use crate::base::{Trace, id};
use crate::catalog::{Catalog, Cut, Tree};
use crate::format::bug_table::{Commit, Summary};
use crate::lsm::{FileBlocks, Region};
use crate::query::across::all_blocks;

/// The search for the last node goes back by so many times more slots with each step.
const WIDENING: u64 = 8;
const HEAD_READS_IN_FLIGHT: usize = 8;

/// A bug that is being marked as fixed.
pub struct Fix<'a> {
    /// The marked tree's bugs, and those of them that the mark is on.
    pub summary: &'a Summary,
    pub heirs: BTreeSet<Signature>,
    /// The time that its earlier marks give.
    pub so_far: Option<u64>,
}

pub enum FixTime {
    /// The marked tree has run until then.
    OfRun(u64),
    /// The same by a foreign node, which may have run long before. It was taken since no earlier fix is known.
    OfImport(u64),
    /// It is 0 if no earlier mark shows a time either, so that every crash that has run is a return.
    Kept(u64),
}

impl Triage {
    #[boxed]
    pub(super) async fn time_of_fix(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        tree: &Arc<Tree>,
        kinds: &BTreeSet<String>,
        Fix { summary, heirs, so_far }: Fix<'_>,
    ) -> Result<FixTime> {
        let copies = self.copies_in(catalog, tree).await?;
        // Campaigns may come from elsewhere, so a foreign node gives a fix its first time. It never makes that later.
        let skipped = if so_far.is_some() { copies.all() } else { copies.local.clone() };
        let crashes = heirs.iter().filter_map(|heir| summary.groups.get(heir)).map(|bug| bug.newest);
        let Some(last) = crashes.max_by_key(|crash| crash.ms) else {
            return Ok(match (last_runs_ms(tree, &copies).await?, so_far) {
                ([Some(anywhere), here], None) if Some(anywhere) > here => FixTime::OfImport(anywhere),
                ([_, here], _) => here.map_or(FixTime::Kept(so_far.unwrap_or(0)), FixTime::OfRun),
            });
        };
        let time_of = |crash: Commit| match copies.foreign.contains(&crash.id) {
            true => FixTime::OfImport(crash.ms),
            false => FixTime::OfRun(crash.ms),
        };
        if !skipped.contains(&last.id) {
            return Ok(time_of(last));
        }
        let grouping = Grouping::of(tree, kinds).await?;
        let pruned = match has_findings(tree) {
            true => self.findings(tree, &grouping).await?.pruned_runs,
            false => PrunedRuns::default(),
        };
        let left = self.count(tree, &Grouping { skipped: skipped.clone(), ..grouping }).await?.summary;
        let own = heirs.iter().filter_map(|heir| pruned.newest(heir, &left, &skipped));
        let kept = so_far.unwrap_or(0).min(last.ms);
        Ok(own
            .max_by_key(|crash| crash.ms)
            .filter(|crash| crash.ms >= kept)
            .map_or(FixTime::Kept(kept), time_of))
    }
}

/// When the tree last ran, with its foreign nodes and without them.
pub async fn last_runs_ms(tree: &Tree, copies: &Copies) -> Result<[Option<u64>; 2]> {
    let pruned = if has_findings(tree) { tree.stored_findings().await?.last_runs_ms } else { [None; 2] };
    let anywhere = last_run_ms(tree, &copies.local, pruned[0]).await?;
    Ok(match copies.foreign.is_empty() {
        true => [anywhere; 2],
        false => [anywhere, last_run_ms(tree, &copies.all(), pruned[1]).await?],
    })
}

/// When the tree's last node that is no copy was committed. If an earlier release has pruned that, the time is earlier.
async fn last_run_ms(tree: &Tree, copied: &RangeSet<NodeId>, pruned: Option<u64>) -> Result<Option<u64>> {
    let regions = tree.snapshot(&Trace::default()).await?.cut.regions_since(&Cut::default(), tree);
    let lasts = try_join_all(regions.into_iter().map(|region| last_run_in(region, copied))).await?;
    let life = tree.life();
    let has_run = copied.is_empty() && life.pruned.first().is_some_and(|first| first.sizes.nodes_before > 0);
    Ok(lasts.into_iter().flatten().chain(pruned).max().or(life.created_ms.filter(|_| has_run)))
}

async fn last_run_in(mut rest: Region, copied: &RangeSet<NodeId>) -> Result<Option<u64>> {
    let (all_slots, mut width) = (rest.slots.clone(), 1);
    while !rest.slots.is_empty() {
        let start = rest.slots.end.saturating_sub(width);
        let files =
            all_blocks(vec![Region { slots: start..rest.slots.end, ..rest.clone() }], None, FILES_IN_FLIGHT);
        let last_in = |mut blocks: FileBlocks| {
            // A merged file also has earlier slots, which need not be read again.
            blocks.slots = all_slots.clone();
            last_run_of(blocks, copied)
        };
        let lasts: Vec<_> =
            files.map_ok(last_in).try_buffer_unordered(HEAD_READS_IN_FLIGHT).try_collect().await?;
        if let Some(last) = lasts.into_iter().flatten().max() {
            return Ok(Some(last));
        }
        (rest.slots.end, width) = (start, width.saturating_mul(WIDENING));
    }
    Ok(None)
}

/// A stream's nodes are committed in order, so only the last of each is read.
async fn last_run_of(mut blocks: FileBlocks, copied: &RangeSet<NodeId>) -> Result<Option<u64>> {
    let own = blocks.wanted.iter().filter_map(|(entry, ids)| Some((*entry, copied.gaps(ids).last()?)));
    let by_stream = BTreeMap::from_iter(own.map(|(entry, ids)| (id::stream_start(ids.start), (entry, ids))));
    blocks.wanted = by_stream.into_values().collect();
    Ok(blocks.heads().await?.iter().flat_map(|head| &head.nodes).map(|(_, stamp)| stamp.ms).max())
}
