//! Tells slots that were merged and collected from lost ones, where the manifest no longer shows the merge.
//!
//! Mostly the watermark does that. But it may be lost too, and formats 8 and 9 raised it only to 1 for slots.

use rootline_macros::boxed;
use rootline_protocol::Result;

use super::plan::Ending;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::epoch::Home;
use crate::format::names::job_of;
use crate::format::watermark::Watermark;
use crate::repair::mend::merged_files::{list_data_files, rule_out_merges_from};

/// Fails if a file that the manifest does not know has nodes that this `cut` takes for lost.
#[boxed]
pub async fn rule_out(tree: &Tree, cut: &Ending) -> Result<()> {
    let manifest = &cut.view.manifest;
    let Some(lost) = cut.lost else { return Ok(()) };
    if !may_be_collected(tree, cut, lost).await? {
        return Ok(());
    }
    let is_later =
        |job| job >= manifest.jobs.next || manifest.jobs.claims.iter().any(|claim| claim.job == job);
    let partition = tree.partition(cut.view.key.number);
    let mut files = list_data_files(&partition).await?;
    files.retain(|&file| is_later(job_of(file)));
    rule_out_merges_from(&partition, lost, files).await
}

/// Otherwise such a file is an upload that has landed in an older copy of the store. A log loses its slots in order.
async fn may_be_collected(tree: &Tree, Ending { view, .. }: &Ending, lost: u64) -> Result<bool> {
    let (storage, trace) = (&tree.storage, &Trace::default());
    Ok(match view.manifest.log.home_of(lost) {
        _ if view.manifest.version == 0 => true,
        Home::Log(logged) if !storage.logs.keys.has(logged.log.at(logged.anchor), trace).await? => true,
        _ => storage.store.load::<Watermark>(&view.key.watermark(), trace).await?.least == 1,
    })
}
