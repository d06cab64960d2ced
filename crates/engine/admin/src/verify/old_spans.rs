//! Checks the checksums of the spans of formats 3 to 10, in a tree that keeps them.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::Result;

use super::Verification;
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::unframe;
use crate::catalog::Tree;
use crate::format::names::Folder;
use crate::format::span_row::{Place, SpanRow};
use crate::lsm::table::{Files, ReadTable};
use crate::runs::span::usable;
use crate::store::{BULK_GAP_BYTES, neighbours};

const READS_IN_FLIGHT: usize = 32;

/// Gives the first damage, since any has the same remedy. Spans that runs are replacing already are not checked.
pub async fn check(tree: &Tree, found: &mut Verification) -> Result<Option<String>> {
    if !keeps_spans(tree).await? {
        return Ok(None);
    }
    match read_all(tree, found).await {
        Err(fault) if fault.is_damage() => Ok(keeps_spans(tree).await?.then(|| fault.to_string())),
        read => Ok(read.map(|()| None)?),
    }
}

async fn keeps_spans(tree: &Tree) -> Result<bool> {
    if !tree.is_old {
        return Ok(false);
    }
    let runs = usable(tree, tree.runs_manifest.reload(&Trace::default()).await.map_err(Fault::from))?;
    Ok(tree.may_have_spans() && !runs.is_some_and(|runs| runs.sorts_history))
}

async fn read_all(tree: &Tree, found: &mut Verification) -> Outcome<()> {
    let (folder, manifest) = (Folder::Levels(tree.id), tree.levels_manifest.reload(&Trace::default()).await?);
    let files = Files { storage: tree.storage.clone(), folder, is_lossy: false };
    let read = |near: &[Place]| {
        let extents = near.iter().map(|place| place.extent).collect();
        let verify = |frame: Bytes| unframe(&frame).map(drop);
        tree.storage.store.read_frames(folder.data(near[0].file), extents, verify)
    };
    for level in &manifest.levels {
        for segment in level.table.all_segments(&files).await? {
            let rows = files.all_rows::<SpanRow>(&segment).await?;
            let places = rows.iter().flat_map(|row| &row.copies).flat_map(|copy| copy.places());
            let places = places.sorted_unstable().dedup().collect_vec();
            let reads = neighbours(&places, BULK_GAP_BYTES, |place| (place.file, place.extent));
            stream::iter(reads.map(read).collect_vec())
                .buffer_unordered(READS_IN_FLIGHT)
                .try_concat()
                .await?;
            found.spans += rows.len() as u64;
        }
    }
    found.files += manifest.files();
    Ok(())
}
