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
    let trace = &Trace::default();
    let is_small = views.iter().map(|view| view.manifest.stored().1).sum::<u64>() <= MOST_READ_BYTES;
    let of_partition = async |number| {
        let partition = tree.partition(number);
        let files = partition.despite_compaction(trace, || check_files(&partition, is_small)).await;
        Result::<_>::Ok([problem_of(files)?, fences::problems(&partition).await?].concat())
    };
    let mut problems =
        try_join_all((0..tree.partition_count()).map(of_partition).collect_vec()).await?.concat();
    problems.extend(problem_of(tree.check_ties(views, &Cut::of(views), trace).await)?);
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
