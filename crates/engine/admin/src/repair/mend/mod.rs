//! The repairs that give nothing up. `verify --repair` and `recover` both make all of them, in this order.
//!
//! | step | damaged or lost | written again from |
//! |---|---|---|
//! | [`logs`] | a partition's watermark, or the record of its end | its manifest and its folder |
//! | | a manifest, or its last versions | the receipts and the logs |
//! | | a fence that is not merged yet | the slot after it |
//! | | the fence of an epoch that the manifest has | the manifest |
//! | | what vouches for an open log | nothing: a fence ends that log |
//! | [`copies`] | one copy of a slot, or a small record that repeats another | the other |
//! | [`runs`] | a file of a run | the slots that it was merged from |
//!
//! Readers and cuts need what the first step writes, and neither misses what the second does. So a recovery lets the nodes start in between.

pub mod fences;
mod lost_receipts;
mod lost_runs;
pub mod manifests;
pub mod merged_files;
mod open_logs;
mod records;
mod unmerged_fences;

use std::sync::Arc;

use futures::future::join_all;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};

pub use self::lost_runs::repair as runs;
use self::manifests::{add_lost_epochs, rebuild_or_assume_manifest};
pub use self::records::repair as copies;
use self::unmerged_fences::replace_unmerged_fences;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::partition::Partition;
use crate::verify::{self, as_problem};

#[derive(Default)]
pub struct Mended {
    pub done: Vec<String>,
    /// No failover explains what it has mended.
    pub has_lost_objects: bool,
    /// It has ended a log whose record of acknowledgements is damaged.
    pub may_hide_a_loss: bool,
    /// Why some partition could not be mended. Nothing may be given up while that is so.
    pub obstacle: Option<Error>,
}

/// A `dry_run` writes nothing, and the tree goes by the manifests and fences that it would have written.
#[boxed]
pub async fn logs(tree: &Tree, dry_run: bool) -> Result<Mended> {
    let mend = async |number| {
        let mut mended = Mended::default();
        match log_of(&tree.partition(number), &tree.name, dry_run, &mut mended).await {
            Err(error) if error.code == Code::Corrupt => Ok(Mended { obstacle: Some(error), ..mended }),
            outcome => outcome.map(|()| mended),
        }
    };
    let mut all = Mended::default();
    for mended in join_all((0..tree.partition_count()).map(mend).collect_vec()).await {
        let Mended { done, has_lost_objects, obstacle, .. } = mended?;
        all.done.extend(done);
        all.has_lost_objects |= has_lost_objects;
        all.obstacle = all.obstacle.or(obstacle);
    }
    let (ended, may_hide_a_loss) = if dry_run { Default::default() } else { open_logs::repair(tree).await? };
    all.may_hide_a_loss = may_hide_a_loss;
    all.has_lost_objects |= !ended.is_empty();
    all.done.extend(ended);
    Ok(all)
}

async fn log_of(partition: &Arc<Partition>, name: &str, dry_run: bool, mended: &mut Mended) -> Result<()> {
    let Mended { done, has_lost_objects, .. } = mended;
    // A log's end cannot be found until its watermark is mended, so it looks again.
    for _ in 0..2 {
        let flaws = verify::records::of_partition(partition).await?;
        done.extend(records::repair_each(&partition.storage.store, flaws, dry_run).await?);
        if done.is_empty() || dry_run {
            break;
        }
    }
    let is_rebuilt = rebuild_or_assume_manifest(partition, name, dry_run).await?;
    done.extend(is_rebuilt.then(|| manifests::report(partition, dry_run)));
    *has_lost_objects = !done.is_empty();
    // Only a recovery can deal with a manifest that is still lost.
    let has_manifest =
        partition.reload_manifest(&Trace::default()).await.err().map(as_problem).transpose()?.is_none();
    if !has_manifest {
        return Ok(());
    }
    let mut has_a_loss = partition.has_a_loss().await?;
    if has_a_loss {
        done.extend(replace_unmerged_fences(partition, dry_run).await?);
        *has_lost_objects = !done.is_empty();
        if add_lost_epochs(partition, name, dry_run).await? && !is_rebuilt {
            done.push(manifests::report(partition, dry_run));
        }
        has_a_loss = partition.has_a_loss().await?;
    }
    // A cut may take the manifest's last word of an epoch, so this cannot wait.
    if !has_a_loss && !dry_run {
        done.extend(fences::repair(partition).await?);
    }
    Ok(())
}
