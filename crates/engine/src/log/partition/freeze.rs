//! Keeps owners away from a tree while a recovery changes its logs.
//!
//! A partition is **frozen** while its manifest has a recovery's seal. No epoch ends or opens then, so once its open log is
//! fenced it gains no piece. A node breaks a seal that has lasted long, since the recovery may have been killed. That only
//! makes a living one start again.

use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use tokio::time::Instant;

use super::{Partition, View};
use crate::base::limits::COMMAND_DEADLINE;
use crate::format::manifest::Manifest;

/// The upper half of a recovery's seal.
const RECOVERING: u64 = 0xffff_fffe;

pub(super) fn is_of_a_recovery(seal: u64) -> bool {
    seal >> 32 == RECOVERING
}

impl Manifest {
    pub fn is_frozen(&self) -> bool {
        is_of_a_recovery(self.log.seal)
    }
}

impl Partition {
    pub(super) fn new_recovery_seal(&self) -> u64 {
        RECOVERING << 32 | self.storage.runtime.random() >> 32
    }

    /// Unless another recovery has cut it since the view. Returns its seal.
    #[boxed]
    pub async fn freeze(&self, view: &View) -> Result<u64> {
        let seal = self.new_recovery_seal();
        let freeze = |manifest: &mut Manifest| {
            let is_as_seen = manifest.version >= view.manifest.version
                && manifest.log.last_recovery == view.manifest.log.last_recovery;
            if is_as_seen && !manifest.is_frozen() && !manifest.closed {
                manifest.log.seal = seal;
            }
            Ok(())
        };
        Ok(self.storage.store.swap(&self.key.manifest(), freeze).await?.log.seal)
    }

    pub async fn thaw(self: &Arc<Self>, view: &View) -> Result<()> {
        if view.manifest.is_frozen() { self.break_seal(view.manifest.log.seal).await } else { Ok(()) }
    }

    #[boxed]
    pub(super) async fn refuse_if_frozen(self: &Arc<Self>, view: &View) -> Result<()> {
        if !view.manifest.is_frozen() {
            return Ok(());
        }
        let (_, since) = {
            let (frozen, seal) = (&mut *self.frozen_since.lock(), view.manifest.log.seal);
            frozen.take_if(|(earlier, _)| *earlier != seal);
            *frozen.get_or_insert((seal, Instant::now()))
        };
        if since.elapsed() > COMMAND_DEADLINE {
            self.thaw(view).await?;
        }
        Err(Error::unavailable("`rootline recover` is at work on the tree"))
    }
}
