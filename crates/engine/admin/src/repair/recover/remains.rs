//! Looks for the damage that giving up appends does not mend.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::Result;

use crate::backup::data_files;
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::catalog::{Cut, Tree};
use crate::format::soundness::if_sound;
use crate::lsm::{Partition, View};
use crate::triage;
use crate::verify::{as_problem, fences};

const PARTITIONS_IN_FLIGHT: usize = 4;
/// Of each partition. Each is held in memory.
const FILES_IN_FLIGHT: usize = 4;

pub async fn problems(tree: &Tree, views: &[Arc<View>]) -> Result<Vec<String>> {
    let (mut problems, trace) = (Vec::new(), &Trace::default());
    let of_fences = async |number| fences::problems(&tree.partition(number)).await;
    problems.extend(try_join_all((0..tree.partition_count()).map(of_fences).collect_vec()).await?.concat());
    problems.extend(problem_of(tree.check_ties(views, &Cut::of(views), trace).await)?);
    Ok(problems)
}

pub async fn of_files(tree: &Tree) -> Result<Vec<String>> {
    let check = async |number| {
        let (partition, trace) = (tree.partition(number), &Trace::default());
        // The recovery of its log names a manifest that cannot be read, or a dry run has assumed another.
        if !problem_of(partition.reload_manifest(trace).await)?.is_empty() {
            return Ok(Vec::new());
        }
        problem_of(partition.despite_compaction(trace, || check_files(&partition)).await)
    };
    let checks = stream::iter(0..tree.partition_count()).map(check).buffered(PARTITIONS_IN_FLIGHT);
    checks.try_concat().await
}

pub async fn of_findings(tree: &Tree) -> Result<Vec<String>> {
    if triage::has_findings(tree) { problem_of(tree.stored_findings().await) } else { Ok(Vec::new()) }
}

fn problem_of<T>(outcome: Result<T>) -> Result<Vec<String>> {
    outcome.err().into_iter().map(as_problem).collect()
}

async fn check_files(partition: &Partition) -> Outcome<()> {
    let storage = &partition.storage;
    let files = data_files(storage, partition.key, partition.known().manifest.clone()).await?;
    let read = |file| storage.store.read_whole(file, |bytes| if_sound(bytes).map(drop));
    stream::iter(files).map(read).buffered(FILES_IN_FLIGHT).boxed().try_collect().await
}
