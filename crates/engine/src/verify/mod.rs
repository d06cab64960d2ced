//! Checks a whole tree: every checksum, every link and the counts. It may run beside a live cluster.

mod links;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rootline_protocol::{Code, Error, Result, Role};

use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::base::{Environment, Settings};
use crate::catalog::{Catalog, Tree};
use crate::format::block::{Block, sum_nodes};
use crate::format::contents::decode_body;
use crate::format::file::Item;
use crate::format::names::FileName;
use crate::format::rows::sum_row;
use crate::format::tally::Sum;
use crate::lsm::Storage;
use crate::lsm::scan;
use crate::lsm::{Partition, Source, View};

const MEMORY_BYTES: u64 = 4 << 30;
const PARTITIONS_IN_FLIGHT: usize = 8;
const FILES_IN_FLIGHT: usize = 4;
const BLOCKS_IN_FLIGHT: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct Verification {
    pub nodes: u64,
    pub files: u64,
    /// Damage to primary data, each naming its object.
    pub problems: Vec<String>,
    /// Damage to derived data, which the cluster now rebuilds.
    pub repairs: Vec<String>,
}

pub async fn verify(environment: Environment, tree: &str) -> Result<Verification> {
    let storage = Storage::new(&environment, Settings::for_memory(MEMORY_BYTES), Role::Ingest);
    let tree = Catalog::new(storage.clone()).open(tree, &Trace::default()).await?;
    let check = |number| storage.runtime.spawn_child(verify_partition(tree.clone(), tree.partition(number)));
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
    total.problems.sort();
    total.problems.dedup();
    Ok(total)
}

/// Damage is a finding. Any other error means that the check could not be made.
fn as_problem(error: Error) -> Result<String> {
    if error.code == Code::Corrupt { Ok(error.message) } else { Err(error) }
}

/// The nodes and the sum of a sound file.
type Checked = Result<(u64, Sum), String>;

async fn verify_partition(tree: Arc<Tree>, partition: Arc<Partition>) -> Result<Verification> {
    let (storage, trace) = (&tree.storage, Trace::default());
    let mut view = partition.prove_for_absence(&trace).await?;
    let mut problems = Vec::new();

    // Files that compaction replaces meanwhile are made up for by checking their replacements.
    let mut checked = BTreeMap::<FileName, Checked>::new();
    loop {
        let unchecked: Vec<_> =
            view.sources().filter(|source| !checked.contains_key(&source.file.name)).collect();
        let check = |source: Source| {
            let (name, tree) = (source.file.name, tree.clone());
            storage.runtime.spawn_child(async move { (name, verify_file(&tree, source).await) })
        };
        let mut checks = stream::iter(unchecked).map(check).buffer_unordered(FILES_IN_FLIGHT);
        let mut missing = Vec::new();
        while let Some((name, result)) = checks.next().await {
            match result {
                Ok(totals) => drop(checked.insert(name, Ok(totals))),
                Err(fault @ Fault::Missing(_)) => missing.push((name, fault)),
                Err(fault) => drop(checked.insert(name, Err(as_problem(fault.into())?))),
            }
        }
        if missing.is_empty() {
            break;
        }
        partition.reload_manifest(&trace).await?;
        view = partition.known();
        checked.extend(missing.into_iter().map(|(name, fault)| (name, Err(fault.to_string()))));
    }

    let results: Vec<_> = view.sources().map(|source| &checked[&source.file.name]).collect();
    problems.extend(results.iter().filter_map(|result| result.as_ref().err().cloned()));
    let (nodes, sums): (Vec<u64>, Vec<Sum>) =
        results.iter().filter_map(|result| result.as_ref().ok().copied()).unzip();
    let nodes = nodes.iter().sum();
    if problems.is_empty() && (nodes, sums.into_iter().sum()) != recorded_totals(&view) {
        problems.push(format!("the files of {} do not add up to its totals", partition.key.manifest()));
    }
    Ok(Verification { nodes, files: results.len() as u64, problems, repairs: Vec::new() })
}

fn recorded_totals(view: &View) -> (u64, Sum) {
    let sums =
        view.manifest.runs.iter().map(|run| run.sum).chain(view.tail.iter().map(|slot| slot.index.sum));
    (view.tally().nodes(), sums.sum())
}

async fn verify_file(tree: &Tree, source: Source) -> Outcome<(u64, Sum)> {
    let (storage, path) = (&tree.storage, &source.file.path());
    let (mut nodes, mut sum) = (0, Sum::default());
    let mut items = scan::items(storage, vec![source.clone()]);
    while let Some(window) = items.try_next().await? {
        sum += window.iter().map(Item::sum).sum();
        let blocks: Vec<_> = window.into_iter().filter_map(Item::into_block).collect();
        nodes += blocks.iter().map(|block| block.head.topology.len() as u64).sum::<u64>();
        let check = |block| async move {
            is_sound(tree, block).await?.then_some(()).ok_or_else(|| Fault::Damaged(path.to_string()))
        };
        stream::iter(blocks).map(check).buffer_unordered(BLOCKS_IN_FLIGHT).try_collect::<()>().await?;
    }
    let mut rows = scan::rows(storage, vec![source]);
    while let Some(window) = rows.try_next().await? {
        sum += window.iter().map(sum_row).sum();
    }
    Ok((nodes, sum))
}

/// Whether the block's nodes have its sum, and each entry's ancestry is right.
async fn is_sound(tree: &Tree, block: Block) -> Outcome<bool> {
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
