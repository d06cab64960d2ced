//! A tie stands for all earlier parents in its log. That no longer holds once a recovery has kept its parent, and given up
//! nodes before it. Such a tie is **outdated**, and counts as broken until the recovery has looked for each parent.

use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::Result;

use super::Tree;
use crate::base::Trace;
use crate::format::manifest::{Manifest, Work};
use crate::format::rows::cut_epoch;
use crate::format::ties::Tie;
use crate::lsm::Partition;

#[boxed]
pub async fn is_outdated(partition: &Arc<Partition>, tie: Tie, trace: &Trace) -> Result<bool> {
    let cuts = cut_epoch(tie.epoch, 0)..=cut_epoch(tie.epoch, tie.slot);
    let was_cut = tie.epoch != 0 && partition.known().manifest.log.last_recovery.is_some();
    // guard outdated-ties: `was_cut` -> `false && $`
    Ok(was_cut && !partition.rows(&cuts, 1, trace).await?.is_empty())
}

impl Tree {
    /// Replaces the outdated and broken ones of a partition's merged nodes, for which it reads all their heads. A parent that
    /// is lost, and still has a child, gets a broken tie again.
    #[boxed]
    pub async fn renew_ties(&self, number: u16) -> Result<()> {
        let (partition, trace, mut outdated) = (self.partition(number), &Trace::default(), Vec::new());
        let manifest = partition.known().manifest.clone();
        for &tie in manifest.ties.as_slice() {
            if !self.has_parent(tie, trace).await? {
                outdated.push(tie);
            }
        }
        if outdated.is_empty() {
            return Ok(());
        }
        let renewed = self.ties_of(number, 0..manifest.floor, trace).await?;
        let renew = |stored: &mut Manifest| {
            // A later merge may have added others like them.
            if stored.floor == manifest.floor && !stored.closed {
                stored.ties =
                    stored.ties.iter().filter(|tie| !outdated.contains(tie)).chain(renewed.iter()).collect();
                // It would bring the old ones back.
                stored
                    .jobs
                    .revoke(|claim| matches!(&claim.work, Work::Merge(slots) if slots.end > manifest.floor));
            }
            Ok(())
        };
        self.storage.store.swap(&partition.key.manifest(), renew).await?;
        partition.reload_manifest(trace).await
    }
}
