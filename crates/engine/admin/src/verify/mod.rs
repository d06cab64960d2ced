//! Checks a whole tree: every checksum, every link, the counts and the levels. It may run beside a live
//! cluster. It only finds damage, and `repair` mends that.

mod copies;
mod excerpts;
pub mod fences;
pub mod inspect;
mod links;
pub mod logs;
pub mod old_spans;
pub mod records;
pub mod runs;
mod tables;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rootline_protocol::{Code, Error, RecoveryStatus, Result};

use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::catalog::{Cut, Tree};
use crate::format::block::{Block, sum_nodes};
use crate::format::contents::decode_body;
use crate::format::file::{Extent, Item, PRELUDE_BYTES, Prelude};
use crate::format::names::FileName;
use crate::format::rows::sum_row;
use crate::format::soundness::{checked_bytes, if_sound};
use crate::format::tally::Sum;
use crate::lsm::Storage;
use crate::lsm::scan;
use crate::lsm::{Partition, Source, View};
use crate::store::Fetched;
use crate::triage;

pub const PARTITIONS_IN_FLIGHT: usize = 8;
const RUNS_AT_ONCE: usize = 16;
const FILES_IN_FLIGHT: usize = 4;
const BLOCKS_IN_FLIGHT: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct Verification {
    pub nodes: u64,
    pub files: u64,
    /// Damage to primary data, each naming its object.
    pub problems: Vec<String>,
    /// Those of the problems that a repair mends.
    pub mendable: Vec<String>,
    /// The spans and the pages of runs that were checked. None is, if primary data is damaged.
    pub spans: u64,
    /// Damage to the levels that is still there. It costs queries time, and never an answer.
    pub level_problems: Vec<String>,
    /// What may be a loss, but does no harm alone.
    pub notes: Vec<String>,
    /// Damage that has been repaired.
    pub repairs: Vec<String>,
    /// Repairs have left work to the compact nodes, and those could not be told.
    pub waits_for_cluster: bool,
    /// The last of each partition that has had one.
    pub recoveries: Vec<RecoveryStatus>,
}

pub async fn verify_primary(tree: &Arc<Tree>) -> Result<Verification> {
    let check =
        |number| tree.storage.runtime.spawn_child(verify_partition(tree.clone(), tree.partition(number)));
    let mut partitions = stream::iter(0..tree.partition_count()).map(check).buffered(PARTITIONS_IN_FLIGHT);
    let mut total = Verification::default();
    while let Some(checked) = partitions.next().await {
        let checked = checked.or_else(|error| {
            as_problem(error).map(|problem| Verification { problems: vec![problem], ..Default::default() })
        })?;
        total.nodes += checked.nodes;
        total.files += checked.files;
        total.problems.extend(checked.problems);
    }
    let views = Vec::from_iter((0..tree.partition_count()).map(|number| tree.partition(number).known()));
    total.recoveries = views.iter().filter_map(|view| view.last_recovery()).collect();
    if let Err(error) = tree.check_ties(&views, &Cut::of(&views), &Trace::default()).await {
        total.problems.push(as_problem(error)?);
    }
    Ok(total)
}

/// No node depends on these, so their damage does not keep the levels from being checked.
pub async fn verify_records(tree: &Tree, found: &mut Verification) -> Result<()> {
    let check = async |number| fences::problems(&tree.partition(number)).await;
    let of_fences = stream::iter(0..tree.partition_count()).map(check).buffered(PARTITIONS_IN_FLIGHT);
    found.problems.extend(of_fences.try_concat().await?);
    if triage::has_findings(tree) {
        match tree.stored_findings().await {
            Ok(findings) if triage::are_of_an_earlier_pruning(&findings, tree) => {
                let path = crate::format::names::findings(tree.id);
                found.problems.push(format!("{path} is that of an earlier pruning"));
            }
            Ok(_) => {}
            Err(error) => found.problems.push(as_problem(error)?),
        }
    }
    for flaw in records::flaws(tree, false).await? {
        found.mendable.extend(flaw.is_mendable().then(|| flaw.problem.clone()));
        found.problems.push(flaw.problem);
    }
    logs::check(tree, found).await?;
    found.problems.sort();
    found.problems.dedup();
    Ok(())
}

/// Damage is a finding. Any other error means that the check could not be made.
pub fn as_problem(error: Error) -> Result<String> {
    if error.code == Code::Corrupt { Ok(error.message) } else { Err(error) }
}

/// The nodes and the sum of a sound file.
type Checked = Result<(u64, Sum), String>;

async fn verify_partition(tree: Arc<Tree>, partition: Arc<Partition>) -> Result<Verification> {
    let (folder, trace) = (partition.key.folder(), Trace::default());
    let mut view = partition.prove(&trace).await?;
    let mut findings = Findings::default();

    // Files that compaction replaces meanwhile are made up for by checking their replacements.
    let (mut checked, mut archived_to) = (BTreeMap::<FileName, Checked>::new(), 0);
    loop {
        while archived_to < view.manifest.archive.end {
            let read = || async {
                partition.archived_runs(&partition.known(), archived_to, RUNS_AT_ONCE, &trace).await
            };
            let runs = partition.despite_compaction(&trace, read).await?;
            if runs.first().is_none_or(|run| run.slots.start != archived_to) {
                return Err(Code::Corrupt.error(format!("the archive of {folder} lacks slot {archived_to}")));
            }
            view = partition.known();
            let sources = Vec::from_iter(runs.iter().flat_map(|run| view.run_sources(run)));
            let missing = check_files(&tree, sources.iter().cloned(), &mut checked).await?;
            checked.extend(missing);
            sources
                .iter()
                .filter_map(|source| checked.remove(&source.file.name))
                .for_each(|file| findings.add(file));
            archived_to = runs[runs.len() - 1].slots.end;
        }
        let missing = check_files(&tree, view.sources(), &mut checked).await?;
        if missing.is_empty() {
            break;
        }
        partition.reload_manifest(&trace).await?;
        view = partition.known();
        checked.extend(missing);
    }
    view.sources().filter_map(|source| checked.remove(&source.file.name)).for_each(|file| findings.add(file));

    let Findings { mut found, sum } = findings;
    let adds_up = !found.problems.is_empty() || (found.nodes, sum) == recorded_totals(&view);
    match tables::add_up(&partition).await {
        Ok(true) if adds_up => {}
        Ok(_) => {
            found.problems.push(format!("the files of {} do not add up to its totals", folder.manifest()))
        }
        Err(error) => found.problems.push(as_problem(error)?),
    }
    found.files = view.manifest.stored().0 + view.tail.len() as u64;
    Ok(found)
}

#[derive(Default)]
struct Findings {
    found: Verification,
    sum: Sum,
}

impl Findings {
    fn add(&mut self, file: Checked) {
        match file {
            Ok((nodes, sum)) => {
                self.found.nodes += nodes;
                self.sum += sum;
            }
            Err(problem) => self.found.problems.push(problem),
        }
    }
}

/// Checks the files that are not `checked` yet, and returns those that are missing.
async fn check_files(
    tree: &Arc<Tree>,
    sources: impl Iterator<Item = Source>,
    checked: &mut BTreeMap<FileName, Checked>,
) -> Result<Vec<(FileName, Checked)>> {
    let unchecked: Vec<_> = sources.filter(|source| !checked.contains_key(&source.file.name)).collect();
    let check = |source: Source| {
        let (name, for_file) = (source.file.name, tree.clone());
        tree.storage.runtime.spawn_child(async move { (name, verify_file(&for_file, source).await) })
    };
    let mut checks = stream::iter(unchecked).map(check).buffer_unordered(FILES_IN_FLIGHT);
    let mut missing = Vec::new();
    while let Some((name, result)) = checks.next().await {
        match result {
            Ok(totals) => drop(checked.insert(name, Ok(totals))),
            Err(fault @ Fault::Missing(_)) => missing.push((name, Err(fault.to_string()))),
            Err(fault) => drop(checked.insert(name, Err(as_problem(fault.into())?))),
        }
    }
    Ok(missing)
}

fn recorded_totals(view: &View) -> (u64, Sum) {
    let sums =
        view.manifest.runs.iter().map(|run| run.sum).chain(view.tail.iter().map(|slot| slot.index.sum));
    (view.tally().nodes(), sums.chain([view.manifest.archive.totals.of_runs]).sum())
}

async fn verify_file(tree: &Tree, source: Source) -> Outcome<(u64, Sum)> {
    let (storage, path) = (&tree.storage, &source.file.path());
    let (mut nodes, mut sum) = (0, Sum::default());
    let mut excerpts = excerpts::Check::read(tree, &source).await?;
    let mut items = scan::items(storage, vec![source.clone()]);
    while let Some(window) = items.try_next().await? {
        sum += window.iter().map(Item::sum).sum();
        let blocks: Vec<_> = window.into_iter().filter_map(Item::into_block).collect();
        nodes += blocks.iter().map(|block| block.head.topology.nodes() as u64).sum::<u64>();
        excerpts.expect(&blocks);
        let check = |block: Block| async move {
            if is_sound(tree, &block).await? {
                return Ok(());
            }
            Err(match links::first_lost(tree, &block.head.topology).await? {
                Some(id) => Code::Corrupt
                    .error(format!("{path} has descendants of node {id}, which the tree lacks"))
                    .into(),
                None => Fault::Damaged(path.to_string()),
            })
        };
        stream::iter(blocks).map(check).buffer_unordered(BLOCKS_IN_FLIGHT).try_collect::<()>().await?;
    }
    excerpts.are_right().then_some(()).ok_or_else(|| Fault::Damaged(path.to_string()))?;
    verify_length(storage, &source).await?;
    let mut rows = scan::rows(storage, vec![source]);
    while let Some(window) = rows.try_next().await? {
        sum += window.iter().map(sum_row).sum();
    }
    Ok((nodes, sum))
}

/// No reader meets bytes after the last frame, but a backup refuses them.
async fn verify_length(storage: &Storage, source: &Source) -> Outcome<()> {
    let (path, trace) = (source.file.path(), &Trace::default());
    if source.file.name.place().is_some()
        || source.cached_index(storage).is_some_and(|index| index.blocks.is_empty() && index.pages.is_empty())
    {
        return Ok(());
    }
    let decode = |read: Fetched| Some((Prelude::decode(&read.bytes)?, read.meta.size));
    let (prelude, bytes) = storage.store.read(&path, Extent::first(PRELUDE_BYTES), trace, decode).await?;
    if checked_bytes(prelude, &*source.index(storage, trace).await?) == bytes {
        return Ok(());
    }
    // It may be a fence that has refilled a collected slot.
    storage.store.read_whole(source.file, if_sound).await.map(drop)
}

/// Whether the block's nodes have its sum, and each entry's ancestry is right.
async fn is_sound(tree: &Tree, block: &Block) -> Outcome<bool> {
    let topology = &block.head.topology;
    let Some((parents, payloads)) = topology.parents().zip(decode_body(&block.body_frame)) else {
        return Ok(false);
    };
    if parents.len() != payloads.len() || sum_nodes(topology.ids(), &parents, &payloads, 0) != block.head.sum
    {
        return Ok(false);
    }
    let entries: Vec<_> = topology.entry_ids().collect();
    let check = |id| links::is_right(tree, topology, id);
    stream::iter(entries).map(check).buffer_unordered(BLOCKS_IN_FLIGHT).try_all(std::future::ready).await
}
