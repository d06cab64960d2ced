//! Looks for the damage that giving up appends does not mend. A failover waits for this, so it reads no large tree.

use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::Result;
use rustc_hash::FxHashSet;

use crate::backup::data_files;
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::catalog::{Cut, Tree};
use crate::format::soundness::if_sound;
use crate::lsm::{Partition, View};
use crate::triage;
use crate::verify::{as_problem, fences};

/// The files of a larger tree are only looked for in a listing.
const MOST_READ_BYTES: u64 = 64 << 20;

pub async fn problems(tree: &Tree, views: &[Arc<View>]) -> Result<Vec<String>> {
    let (mut problems, trace) = (of_files(tree).await?, &Trace::default());
    let of_fences = async |number| fences::problems(&tree.partition(number)).await;
    problems.extend(try_join_all((0..tree.partition_count()).map(of_fences).collect_vec()).await?.concat());
    problems.extend(problem_of(tree.check_ties(views, &Cut::of(views), trace).await)?);
    Ok(problems)
}

/// Those that are the same before a recovery as after it.
pub async fn of_files(tree: &Tree) -> Result<Vec<String>> {
    let (partitions, trace) =
        ((0..tree.partition_count()).map(|number| tree.partition(number)).collect_vec(), &Trace::default());
    let bytes: u64 = partitions.iter().map(|partition| partition.known().manifest.stored().1).sum();
    let check = async |partition: Arc<Partition>| {
        problem_of(
            partition.despite_compaction(trace, || check_files(&partition, bytes <= MOST_READ_BYTES)).await,
        )
    };
    let mut problems = try_join_all(partitions.into_iter().map(check).collect_vec()).await?.concat();
    if triage::has_findings(tree) {
        problems.extend(problem_of(tree.stored_findings().await)?);
    }
    Ok(problems)
}

fn problem_of<T>(outcome: Result<T>) -> Result<Vec<String>> {
    outcome.err().into_iter().map(as_problem).collect()
}

async fn check_files(partition: &Partition, reads_all: bool) -> Outcome<()> {
    let (storage, key) = (&partition.storage, partition.key);
    let mut files = data_files(storage, key, partition.known().manifest.clone()).await?;
    if !reads_all {
        let listed = storage.store.list(&key.folder().path()).await?;
        let listed = FxHashSet::from_iter(listed.into_iter().map(|object| object.location));
        files = Vec::from_iter(files.into_iter().find(|file| !listed.contains(&file.path())));
    }
    let read = |file| storage.store.read_whole(file, |bytes| if_sound(bytes).map(drop));
    try_join_all(files.into_iter().map(read).collect_vec()).await.map(drop)
}
