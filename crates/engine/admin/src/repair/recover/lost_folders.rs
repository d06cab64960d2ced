//! Gives a manifest to a partition whose folder no longer shows its history. It may have had appends of which nothing is left.

use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::stray_files::{give_up_stray_files, stray_files};
use super::{GivenUp, Recovered, fence_open_logs};
use crate::catalog::{Tree, has_streams_to_end};
use crate::format::life::Appends;
use crate::format::manifest::Manifest;
use crate::partition::Partition;
use crate::repair::mend::manifests::{self, create_manifest, manifest_by_logs};

/// What is left of such a partition.
enum Remains {
    Files(Vec<Path>),
    /// The manifest that they give.
    Logs(Box<Manifest>),
}

#[boxed]
pub async fn replace_manifests(tree: &Tree, dry_run: bool, done: &mut Recovered) -> Result<()> {
    let (series, survey) = (tree.series(), |number| survey(tree, tree.partition(number)));
    let found = try_join_all((0..tree.partition_count()).map(survey).collect_vec()).await?;
    if found.iter().all(Option::is_none) {
        return Ok(());
    } else if !dry_run {
        // First, since the new manifests hide the loss from a recovery that is run again.
        tree.end_series(series).await?;
        // The other partitions' owners then learn of it.
        fence_open_logs(tree).await?;
    }
    done.has_ended_streams |= has_streams_to_end(&tree.name, &tree.descriptor());
    for (partition, remains) in found.into_iter().flatten() {
        let number = partition.key.number;
        match remains {
            Remains::Files(files) => {
                if give_up_stray_files(&partition, &files, dry_run).await? {
                    let manifest = partition.key.manifest();
                    let cause = format!("{manifest} is missing, and only files of its merges are left");
                    done.given_up.push(GivenUp {
                        partition: number,
                        after_ms: None,
                        readable_nodes: 0,
                        kept_nodes: 0,
                        cause,
                    });
                }
            }
            Remains::Logs(manifest) => {
                done.has_lost_objects = true;
                if create_manifest(&partition, *manifest, dry_run).await? {
                    done.replaced.push(manifests::report(&partition, dry_run));
                    done.in_doubt.push(number);
                }
            }
        }
    }
    Ok(())
}

async fn survey(tree: &Tree, partition: Arc<Partition>) -> Result<Option<(Arc<Partition>, Remains)>> {
    if partition.known().manifest.version > 0 {
        return Ok(None);
    }
    // The files of a restore are no late uploads. Nor are those of a closed tree, which had all its manifests by then.
    let may_be_late = tree.life().appends != Appends::Closed && tree.past_restores(partition.key.number) == 0;
    let files = if may_be_late { stray_files(&partition).await? } else { Vec::new() };
    let remains = match files.is_empty() {
        true => manifest_by_logs(&partition, &tree.name).await?.map(Box::new).map(Remains::Logs),
        false => Some(Remains::Files(files)),
    };
    Ok(remains.map(|remains| (partition, remains)))
}
