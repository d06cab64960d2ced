//! Names the blocks that a scan must read: by index rows where those are few, and otherwise by listing files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::{ready, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result};
use tokio::sync::Semaphore;

use super::survey::Survey;
use crate::admission::Admission;
use crate::base::{Settings, Trace};
use crate::catalog::{Cut, Snapshot, Tree};
use crate::format::rows::Term;
use crate::format::tally::Tally;
use crate::lsm::{FileBlocks, Region, View};

pub type Sources = BoxStream<'static, Result<FileBlocks>>;

pub const BANKS_IN_FLIGHT: usize = 8;
const REGIONS_IN_FLIGHT: usize = 64;
pub const FILES_IN_FLIGHT: usize = 256;
const CANDIDATES_AT_ONCE: usize = 4096;
/// So many terms of a bank may have all their rows in memory. Among more, each is first asked for a few.
const FEW_TERMS: usize = 4;
const FEW_ROWS: usize = 32;
/// About what the scan of one file takes with those.
const SCAN_BYTES: usize = 2 << 10;
const ARCHIVE_FILES: usize = 8;

/// All of the regions' blocks, but for those of slots that have none of the `kinds`.
pub fn all_blocks(regions: Vec<Region>, kinds: Option<BTreeSet<String>>, in_flight: usize) -> Sources {
    let files =
        stream::iter(regions).flat_map_unordered(REGIONS_IN_FLIGHT.min(in_flight), |region| region.files());
    let files = files.try_filter(move |file| ready(kinds.as_ref().is_none_or(|kinds| file.may_have(kinds))));
    let opened = files.map_ok(|file| file.region.partition.storage.runtime.clone().spawn_child(file.open()));
    flatten(opened.try_buffer_unordered(in_flight))
}

/// The blocks of a snapshot that may have events of these kinds. They are among those that `named` names, if given.
pub fn blocks_with(
    survey: &Survey,
    snapshot: &Snapshot,
    kinds: Option<&BTreeSet<String>>,
    named: Option<Vec<NodeId>>,
) -> Sources {
    let mut regions = snapshot.cut.regions_since(&Cut::default(), &survey.tree);
    if named.is_none() && !is_by_index(&snapshot.views, kinds) {
        return all_blocks(regions, kinds.cloned(), FILES_IN_FLIGHT);
    }
    // Only a listed slot is known with its time.
    let mut tails = regions.clone();
    for (merged, tail) in regions.iter_mut().zip(&mut tails) {
        let floor = snapshot.views[usize::from(merged.partition.key.number)].manifest.floor;
        merged.slots.end = merged.slots.end.min(floor);
        tail.slots.start = merged.slots.end;
    }
    let merged = Candidates::new(survey, regions, kinds).with(named);
    stream::select(merged.all(), all_blocks(tails, kinds.cloned(), FILES_IN_FLIGHT)).boxed()
}

/// Whether most files have none of these kinds, so that index rows are the shorter way to them.
pub fn is_by_index(views: &[Arc<View>], kinds: Option<&BTreeSet<String>>) -> bool {
    let files: u64 = views.iter().map(|view| view.manifest.stored().0).sum();
    kinds.is_some() && events_of(views, kinds) < files / 2
}

/// Whether most files probably have excerpts of these kinds.
pub fn are_rare(views: &[Arc<View>], kinds: Option<&BTreeSet<String>>, settings: &Settings) -> bool {
    let nodes: u64 = views.iter().flat_map(|view| view.tallies()).map(Tally::nodes).sum();
    kinds.is_some() && events_of(views, kinds) <= nodes / settings.rare_kinds_share as u64
}

/// About how many events have these kinds, or any. It is too few in a tree of very many kinds.
pub fn events_of(views: &[Arc<View>], kinds: Option<&BTreeSet<String>>) -> u64 {
    let counts = views.iter().flat_map(|view| view.tallies()).flat_map(|tally| &tally.kinds);
    counts.filter(|(kind, _)| kinds.is_none_or(|kinds| kinds.contains(*kind))).map(|(_, events)| events).sum()
}

fn flatten(lists: impl futures::Stream<Item = Result<Vec<FileBlocks>>> + Send + 'static) -> Sources {
    lists.map_ok(|blocks| stream::iter(blocks).map(Ok)).try_flatten().boxed()
}

/// The blocks of some regions that have certain kinds, in id order. Each is named by one of its nodes.
pub struct Candidates {
    tree: Arc<Tree>,
    admission: Arc<Admission>,
    /// By partition.
    regions: BTreeMap<u16, Region>,
    pub terms: Vec<Term>,
    /// In order. If given, they stand in for the index rows.
    named: Option<Vec<NodeId>>,
}

impl Candidates {
    pub fn new(survey: &Survey, regions: Vec<Region>, kinds: Option<&BTreeSet<String>>) -> Self {
        let tree = &survey.tree;
        let terms = |kinds: &BTreeSet<String>| kinds.iter().map(|kind| Term::kind(tree.salt, kind)).collect();
        let regions = regions.into_iter().filter(|region| !region.slots.is_empty());
        Candidates {
            tree: tree.clone(),
            admission: survey.admission.clone(),
            regions: regions.map(|region| (region.partition.key.number, region)).collect(),
            terms: kinds.map_or(vec![Term::ANY_EVENT], terms),
            named: None,
        }
    }

    pub fn with(self, named: Option<Vec<NodeId>>) -> Self {
        Candidates { named, ..self }
    }

    pub fn all(self) -> Sources {
        let next = async |(candidates, from): (Candidates, NodeId)| {
            if from == NodeId::MAX {
                return Ok(None);
            }
            let ids = candidates.first(from, CANDIDATES_AT_ONCE).await?;
            let (blocks, end) = candidates.blocks(&ids, from).await?;
            Ok(Some((blocks, (candidates, if ids.len() < CANDIDATES_AT_ONCE { NodeId::MAX } else { end }))))
        };
        flatten(stream::try_unfold((self, 0), next))
    }

    /// The first `limit` from the id `from` on. Some may lie outside the regions.
    pub async fn first(&self, from: NodeId, limit: usize) -> Result<Vec<NodeId>> {
        if let Some(named) = &self.named {
            return Ok(named[named.partition_point(|&id| id < from)..].iter().copied().take(limit).collect());
        }
        let in_bank = |(ids, region): (RangeInclusive<NodeId>, Region)| {
            self.first_in_bank(region, from.max(*ids.start())..=*ids.end(), limit)
        };
        let banks = self.tree.banks().into_iter().filter(|(ids, _)| *ids.end() >= from);
        let banks =
            banks.filter_map(|(ids, number)| Some((ids, self.regions.get(&number)?.clone()))).collect_vec();
        let (mut banks, mut ids) = (stream::iter(banks).map(in_bank).buffered(BANKS_IN_FLIGHT), Vec::new());
        while ids.len() < limit
            && let Some(more) = banks.try_next().await?
        {
            ids.extend(more.into_iter().take(limit - ids.len()));
        }
        Ok(ids)
    }

    /// A term takes a scan of each of the partition's files, so only as many run at once as fit in the place.
    async fn first_in_bank(
        &self,
        region: Region,
        ids: RangeInclusive<NodeId>,
        limit: usize,
    ) -> Result<Vec<NodeId>> {
        let (view, are_many) = (region.partition.known(), self.terms.len() > FEW_TERMS);
        let term_bytes = SCAN_BYTES * (view.tail.len() + view.manifest.runs.len() + ARCHIVE_FILES);
        let at_once = (self.admission.most_bytes() / BANKS_IN_FLIGHT / term_bytes)
            .clamp(FEW_TERMS, self.terms.len().max(FEW_TERMS));
        self.admission.hold(if are_many { at_once * term_bytes } else { 0 }).await;
        let (found, long_scans) = (&Mutex::new(Vec::new()), &Semaphore::new(FEW_TERMS));
        let (region, ids) = (&region, &ids);
        let scan = move |term: Term, most| async move {
            let last = found.lock().get(limit - 1).copied().unwrap_or(*ids.end());
            let range = term.row(*ids.start())..=term.row(last);
            region.partition.rows_since(region.slots.start, &range, most, &Trace::default()).await
        };
        let add = |term| async move {
            tokio::task::coop::consume_budget().await;
            let most = if are_many { limit.min(FEW_ROWS) } else { limit };
            let mut rows = scan(term, most).await?;
            if rows.len() == most && most < limit {
                let _turn = long_scans.acquire().await;
                rows = scan(term, limit).await?;
            }
            if !rows.is_empty() {
                let mut found = found.lock();
                *found =
                    found.iter().copied().merge(rows.iter().map(|row| row[2])).dedup().take(limit).collect();
            }
            Result::<_>::Ok(())
        };
        stream::iter(self.terms.clone()).map(add).buffer_unordered(at_once).try_collect::<()>().await?;
        Ok(std::mem::take(&mut *found.lock()))
    }

    /// The regions' nodes in the blocks around `ids`, from the id `from` on, and the id at which the last block ends.
    pub async fn blocks(&self, ids: &[NodeId], from: NodeId) -> Result<(Vec<FileBlocks>, NodeId)> {
        let mut by_partition = BTreeMap::<_, Vec<_>>::new();
        ids.iter().for_each(|&id| by_partition.entry(self.tree.known_partition_of(id)).or_default().push(id));
        let locate = |(number, ids): (Option<u16>, Vec<NodeId>)| {
            let Region { partition, slots, .. } = self.regions.get(&number?)?.clone();
            Some(
                self.tree
                    .storage
                    .runtime
                    .spawn_child(async move { partition.blocks_around(&ids, from, &slots).await }),
            )
        };
        let found = try_join_all(by_partition.into_iter().filter_map(locate).collect_vec()).await?;
        let end =
            found.iter().map(|(_, end)| *end).fold(ids.last().map_or(from, |last| last + 1), NodeId::max);
        Ok((found.into_iter().flat_map(|(blocks, _)| blocks).collect(), end))
    }
}
