//! Freezes a partition, so that it gains no piece while a recovery changes its log, and thaws it again.

use std::convert::Infallible;
use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::Result;
use tokio::time::{Instant, sleep_until};

use super::give_up::{discard_derived, tidy_after_cut};
use crate::base::limits::COMMAND_DEADLINE;
use crate::format::manifest::{Manifest, RECOVERING};
use crate::format::names;
use crate::format::record::{Beat, Record};
use crate::partition::{Partition, Storage, View};

/// Shows that a recovery is alive. A short one writes nothing.
#[derive(Default)]
pub struct Pulse {
    next_beat: Option<Instant>,
}

impl Pulse {
    #[boxed]
    pub async fn keep_beating(&mut self, storage: &Storage, tree: u64) -> Infallible {
        let (store, path, interval) = (&storage.store, &names::pulse_of_recovery(tree), COMMAND_DEADLINE / 4);
        loop {
            // guard recoveries-have-a-pulse: `+ interval` -> `+ 1000 * interval`
            sleep_until(*self.next_beat.get_or_insert(Instant::now() + interval)).await;
            let beat = Beat(storage.runtime.random()).encode();
            let _or_the_next =
                async { store.replace(path, store.examine(path, Some).await?, beat).await }.await;
            self.next_beat = None;
        }
    }
}

pub fn new_recovery_seal(partition: &Partition) -> u64 {
    RECOVERING << 32 | partition.storage.runtime.random() >> 32
}

/// Unless another recovery has cut it since the view. Returns its seal.
#[boxed]
pub async fn freeze(partition: &Partition, view: &View) -> Result<u64> {
    let seal = new_recovery_seal(partition);
    let freeze = |manifest: &mut Manifest| {
        let is_as_seen = manifest.version >= view.manifest.version
            && manifest.log.last_recovery == view.manifest.log.last_recovery;
        if is_as_seen && !manifest.is_frozen() && !manifest.closed {
            manifest.log.seal = seal;
        }
        Ok(())
    };
    Ok(partition.storage.store.swap(&partition.key.manifest(), freeze).await?.log.seal)
}

pub async fn thaw(partition: &Arc<Partition>, view: &View) -> Result<()> {
    if !view.manifest.is_frozen() {
        return Ok(());
    } else if view.manifest.is_thinned() {
        discard_derived(partition).await?;
    }
    partition.break_seal(view.manifest.log.seal).await
}

/// Does what a recovery that was killed still had to do.
#[boxed]
pub async fn thaw_abandoned(partition: &Arc<Partition>, view: &View) -> Result<()> {
    if view.manifest.is_thinned() && !partition.has_a_loss().await? {
        tidy_after_cut(partition).await?;
    }
    thaw(partition, view).await
}
