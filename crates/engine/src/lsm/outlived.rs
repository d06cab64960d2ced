//! Revokes a merge that has outlived its slots.
//!
//! A log whose lost slots are given up uses their numbers again. A merge that has read them would raise the floor over
//! the new ones. So whoever cuts the log short, or goes on from there, first revokes every claim that passes its end.

use std::sync::Arc;

use rootline_protocol::Result;

use super::{Partition, View};
use crate::base::Trace;
use crate::format::manifest::{Manifest, Work};

impl View {
    /// The jobs that merge slots past this view. Those are lost, unless they were written after its end was found.
    pub fn merges_past_the_end(&self) -> Vec<u64> {
        let passes = |work: &Work| matches!(work, Work::Merge(slots) if slots.end > self.end());
        self.manifest.jobs.claims.iter().filter(|claim| passes(&claim.work)).map(|claim| claim.job).collect()
    }
}

impl Partition {
    /// For a `view` with merges past its end. One may be published first, so the caller has to find the end again.
    pub async fn revoke_outlived_merges(self: &Arc<Self>, view: &View, trace: &Trace) -> Result<()> {
        // A slot is written before it is claimed, so an end that is found now passes all that are not lost.
        let (doubted, later) = (view.merges_past_the_end(), self.prove_up_to_a_hole(trace).await?);
        let mut outlived = later.merges_past_the_end();
        outlived.retain(|job| doubted.contains(job));
        let revoke = |manifest: &mut Manifest| {
            // One that has gone back is left for the next proof to find.
            if manifest.version >= later.manifest.version && !manifest.closed {
                manifest.jobs.revoke(|claim| outlived.contains(&claim.job));
            }
            Ok(())
        };
        self.storage.store.swap(&self.key.manifest(), revoke).await.map(drop)
    }
}
