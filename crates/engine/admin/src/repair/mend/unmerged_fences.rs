//! Writes a fence again that a restored or old log has lost before its merge. It held no node, and what follows it names its epoch.

use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::Result;

use crate::base::Trace;
use crate::format::epoch::{Epoch, Home};
use crate::format::file::{File, Index, SlotKind};
use crate::format::old::log_end::LogEnd;
use crate::partition::{Partition, View};
use crate::repair::cuts::written_before;

/// Returns what it has done. A `dry_run` only adds them to the view.
#[boxed]
pub async fn replace_unmerged_fences(partition: &Arc<Partition>, dry_run: bool) -> Result<Vec<String>> {
    let (store, trace, mut done) = (&partition.storage.store, &Trace::default(), Vec::new());
    while partition.has_a_loss().await? {
        let view = partition.prove_up_to_a_hole(trace).await?;
        let Some(epoch) = epoch_that_begins_after(partition, &view).await? else { break };
        let path = partition.key.slot(epoch.start).path();
        let fence = File::fence(epoch, SlotKind::Fence, written_before(&view, epoch.start).unwrap_or(0));
        let found = store.examine(&path, |bytes| Index::decode(&bytes)).await?;
        if found.content.is_ok() {
            break;
        } else if dry_run {
            partition.assume_fence(epoch.start, fence);
            done.push(format!("the lost fence {path} would be written again"));
        } else if store.replace_unless_changed(&path, found, fence.bytes).await? {
            done.push(format!("the lost fence {path} has been written again"));
        }
    }
    Ok(done)
}

/// `None` unless the slot after the view is known to have been a fence in the folder.
async fn epoch_that_begins_after(partition: &Partition, view: &View) -> Result<Option<Epoch>> {
    let (start, follows, trace) = (view.end(), view.epoch().id, &Trace::default());
    let Home::Folder { end } = view.manifest.log.home_of(start) else { return Ok(None) };
    let recorded: LogEnd = partition.storage.store.load(&partition.key.log_end(), trace).await?;
    // A slot past the recorded end may be a stray.
    let id = if start + 1 < end.unwrap_or(recorded.end) {
        let decode = |bytes: bytes::Bytes| Index::decode(&bytes)?.slot;
        let next = partition
            .storage
            .store
            .examine(&partition.key.slot(start + 1).path(), decode)
            .await?
            .content
            .ok();
        // One that is no fence knows where its epoch began.
        next.filter(|next| {
            next.epoch.start > start || (next.epoch.start, next.epoch.follows) == (start, follows)
        })
        .map(|next| next.follows())
    } else if let Home::Log(next) = view.manifest.log.home_of(start + 1) {
        Some(next.epoch.follows)
    } else if recorded.end == 1 {
        // A first commit has written that, so the slot was a receipt, and pieces follow it in a log.
        None
    } else {
        ((recorded.epoch.start, recorded.epoch.follows) == (start, follows)).then_some(recorded.epoch.id)
    };
    Ok(id.filter(|&id| id != follows && id != 0).map(|id| Epoch { id, start, follows }))
}
