//! Ends the previous owner's log with a fence.
//!
//! An owner writes one slot at a time, so its next write is to exactly the slot that holds the fence, and
//! fails. Fences are never deleted, so that holds however long it was stalled.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{try_join, try_join3};
use rootline_protocol::{Error, Result};
use tokio::time::Instant;

use super::Tree;
use crate::base::Trace;
use crate::format::epoch::Epoch;
use crate::format::file::{File, SlotKind};
use crate::lsm::View;
use crate::store::Attempts;

/// A busy owner wins every race for the next slot, until it learns that it should stop.
const PATIENCE: Duration = Duration::from_secs(10);

/// Appends a fence of this `kind`, and returns a view that holds everything up to it, and its epoch.
/// A log that is closed already is left as it is.
pub async fn fence(tree: &Arc<Tree>, number: u16, kind: SlotKind) -> Result<(Arc<View>, Epoch)> {
    let (partition, trace) = (&tree.partition(number), Trace::default());
    // The witness misses a short loss, which may have taken the partition or the drop.
    let is_wanted = || {
        let tree = tree.clone();
        async move { if kind == SlotKind::Close { tree.confirm_dropped().await } else { tree.confirm().await } }
    };
    // A failure may be a restore under way, which has taken the slots that the fence would follow.
    let look_again = || {
        let (partition, is_wanted) = (partition.clone(), is_wanted());
        async move {
            is_wanted.await?;
            if kind == SlotKind::Close { Ok(()) } else { partition.confirm_view(&Trace::default()).await }
        }
    };
    let failures = || partition.storage.metrics.store_errors.get();
    let earlier_failures = failures();
    let find_end = async {
        // A tree whose log has a hole can still be dropped.
        if kind == SlotKind::Close {
            return partition.prove_up_to_a_hole(&trace).await;
        }
        // A successor must not build on strays that this node remembers.
        Ok(try_join(partition.prove_even_if_closed(&trace), partition.confirm_view(&trace)).await?.0)
    };
    // guard stopped-nodes-write-no-slots: `partition.storage.witness.confirm(Duration::ZERO, &trace)`
    //   -> `async { Ok(Duration::ZERO).map(drop) }`
    let (mut view, (), ()) =
        try_join3(find_end, partition.storage.witness.confirm(Duration::ZERO, &trace), is_wanted()).await?;
    let race_began = Instant::now();
    loop {
        let epoch =
            Epoch { id: partition.storage.runtime.random(), start: view.end(), follows: view.epoch().id };
        // guard closing-fence: if $ || kind == SlotKind::Close
        // guard fence: add `if view.end() > 0 && kind == SlotKind::Fence { let epoch = view.epoch(); return
        //   Ok((view, epoch)); }`
        if view.is_closed() {
            return Ok((view, epoch));
        }
        if race_began.elapsed() > PATIENCE {
            return Err(Error::unavailable("another node keeps writing to the partition's log"));
        }
        if kind == SlotKind::Fence && !view.merges_past_the_end().is_empty() {
            partition.revoke_outlived_merges(&view, &trace).await?;
            view = partition.prove_even_if_closed(&trace).await?;
            continue;
        }
        if failures() > earlier_failures {
            look_again().await?;
        }
        let written_ms = partition.storage.runtime.unix_ms();
        let won = partition
            .write_slot(File::fence(epoch, kind, written_ms), &Attempts::default(), look_again)
            .await?;
        // The slot may have been free only because it was collected. Then the floor has passed it.
        // A store that has the descriptor now can lose it only with the fence.
        (view, ()) = try_join(partition.prove_up_to_a_hole(&trace), is_wanted()).await?;
        let is_in_log = view.slot(epoch.start).is_some_and(|slot| slot.header.epoch == epoch);
        // Fences fill a log that was cut back to before a restore, or its next commits would count as restored.
        // guard floor-check-of-contenders: `is_in_log` -> `($ || true)`
        if won && is_in_log && kind == SlotKind::Fence && view.end() >= tree.past_restores(number) {
            return Ok((view, epoch));
        }
    }
}
