//! Checks the levels' manifest, the files of their tables, and the lists of nodes that wait for spans.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, Result};
use tokio::time::sleep;

use super::rows::SpanId;
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::unframe;
use crate::catalog::Tree;
use crate::format::file::Extent;
use crate::format::levels::{LevelsManifest, NodeList};
use crate::format::names::Folder;
use crate::format::record::Record;
use crate::format::span_row::SpanRow;
use crate::format::table::Segment;
use crate::levels::{self, Repairer};
use crate::lsm::table::{Files, ReadTable};
use crate::skiptree::{STORED_LEVELS, SpanKey};
use crate::store::Fetched;
use crate::verify::Verification;

const FILES_IN_FLIGHT: usize = 8;
/// Another repair that has claimed a damaged file's segment is waited for this many times.
const PRUNE_ATTEMPTS: u32 = 30;
const PRUNE_PAUSE: Duration = Duration::from_secs(1);

/// Returns the manifest, unless that is damaged itself.
pub async fn check(
    tree: &Arc<Tree>,
    mut repairer: Option<&mut Repairer>,
    found: &mut Verification,
) -> Result<Option<Arc<LevelsManifest>>> {
    let mut note = |is_repaired, finding: String| {
        if is_repaired { &mut found.repairs } else { &mut found.level_problems }.push(finding)
    };
    let manifest = match tree.levels_manifest.reload(&Trace::default()).await {
        Err(error) if error.code == Code::Corrupt => {
            match repairer {
                // guard later-manifests-stay: `!has_sound_checksum(tree, Folder::Levels(tree.id)).await?` -> `true`
                Some(repairer) if !has_sound_checksum(tree, Folder::Levels(tree.id)).await? => {
                    repairer.delete_manifest().await?;
                    note(true, format!("{} (all levels are built afresh)", error.message));
                }
                _ => note(false, error.message),
            }
            return Ok(None);
        }
        manifest => manifest?,
    };

    let files = Files { is_lossy: true, ..levels::files(tree) };
    for level in 0..STORED_LEVELS {
        for (segment, fault) in
            unreadable(&files, manifest.levels[level].table.segments().cloned().collect()).await?
        {
            let top = async || {
                let manifest = tree.levels_manifest.reload(&Trace::default()).await?;
                Result::<_>::Ok(
                    manifest.levels[level].table.top_of(&files, segment.name, &segment.first).await?,
                )
            };
            // One that a merge has replaced is no damage.
            let Some(first) = top().await? else { continue };
            let (mut holder, mut attempts) = (Some(first), 0..PRUNE_ATTEMPTS);
            while let (Some(holding), Some(repairer), Some(attempt)) =
                (holder, &mut repairer, attempts.next())
            {
                sleep(PRUNE_PAUSE * attempt.min(1)).await;
                repairer.prune(level, holding, segment.name).await?;
                holder = top().await?;
            }
            note(holder.is_none(), fault.to_string());
        }
    }

    for (level, file, fault) in visit_lists(tree, |_| {}).await?.1 {
        if let Some(repairer) = &mut repairer {
            repairer.drop_list(level, file).await?;
        }
        note(repairer.is_some(), fault.to_string());
    }
    Ok(Some(tree.levels_manifest.reload(&Trace::default()).await?))
}

/// Then a later version wrote the manifest, and it must stay.
pub async fn has_sound_checksum(tree: &Tree, folder: Folder) -> Result<bool> {
    let (path, is_sound) = (folder.manifest(), |read: Fetched| unframe(&read.bytes).map(drop));
    let read = tree.storage.store.read(&path, Extent::first(u32::MAX), &Trace::default(), is_sound).await;
    Ok(damage(read)?.is_ok())
}

/// Those of the `segments`, and of all that they list, that are missing or damaged.
async fn unreadable(
    files: &Files,
    mut segments: Vec<Segment<SpanKey>>,
) -> Result<Vec<(Segment<SpanKey>, Fault)>> {
    let open = async |segment: Segment<SpanKey>| {
        let entries = match segment.is_list() {
            true => files.list(&segment, &Trace::default()).await.map(|list| list.0.clone()),
            false => files.all_rows::<SpanRow>(&segment).await.map(|_| Vec::new()),
        };
        (segment, entries)
    };
    let mut faults = Vec::new();
    while !segments.is_empty() {
        let batch = segments.split_off(segments.len().saturating_sub(8 * FILES_IN_FLIGHT));
        let mut reads = stream::iter(batch.into_iter().map(open).collect_vec()).buffered(FILES_IN_FLIGHT);
        while let Some((segment, entries)) = reads.next().await {
            match damage(entries)? {
                Ok(entries) => segments.extend(entries),
                Err(fault) => faults.push((segment, fault)),
            }
        }
    }
    Ok(faults)
}

/// Visits at least the nodes in the lists of the manifest that it returns, and names its damaged lists.
pub async fn visit_lists(
    tree: &Tree,
    mut visit: impl FnMut(SpanId),
) -> Result<(Arc<LevelsManifest>, Vec<(usize, u64, Fault)>)> {
    let (trace, mut read, mut faults) = (&Trace::default(), Vec::new(), Vec::new());
    loop {
        let (manifest, known_faults) = (tree.levels_manifest.reload(trace).await?, faults.len());
        let lists = (0..)
            .zip(&manifest.levels)
            .flat_map(|(level, stored)| stored.waiting.iter().map(move |list| (level, list)));
        let lists = lists.collect_vec();
        for &(level, list) in &lists {
            if !read.contains(&list.file) {
                read.push(list.file);
                let (path, decode) = (Folder::Levels(tree.id).data(list.file).path(), |read: Fetched| {
                    NodeList::decode(&read.bytes)
                });
                match damage(tree.storage.store.read(&path, Extent::first(list.bytes), trace, decode).await)?
                {
                    Ok(list) => list.nodes.into_iter().for_each(|node| visit((level, node))),
                    Err(fault) => faults.push((level, list.file, fault)),
                }
            }
        }
        // A list that could not be read may have been taken meanwhile, which only a later manifest tells.
        if faults.len() == known_faults {
            faults.retain(|(_, file, _)| lists.iter().any(|(_, list)| list.file == *file));
            return Ok((manifest, faults));
        }
    }
}

/// Tells damage, which is a finding, from a check that could not be made.
pub fn damage<T>(read: Outcome<T>) -> Result<Outcome<T>> {
    match read {
        Err(fault) if !fault.is_damage() => Err(fault.into()),
        read => Ok(read),
    }
}
