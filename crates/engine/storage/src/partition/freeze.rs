//! Keeps owners away from a tree while a recovery changes its logs.
//!
//! A partition is **frozen** while its manifest has a recovery's seal. No epoch ends or opens then, so once its open log is
//! fenced it gains no piece. Nor is any job claimed. A node breaks a seal once the recovery's **pulse** has stood still for long,
//! since it may have been killed. That only makes a living one start again.

use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use tokio::time::Instant;

use super::{Partition, View};
use crate::base::limits::COMMAND_DEADLINE;
use crate::format::names;
use crate::format::record::{Beat, Record};

impl Partition {
    #[boxed]
    pub async fn thaw_if_abandoned(self: &Arc<Self>, view: &View) -> Result<()> {
        if !view.manifest.is_frozen() {
            return Ok(());
        }
        let (store, pulse) = (&self.storage.store, names::pulse_of_recovery(self.key.tree));
        let beat = store.examine(&pulse, |bytes| Beat::decode(&bytes)).await?.content;
        let (_, since) = {
            let sign = view.manifest.log.seal ^ beat.map_or(0, |Beat(beat)| beat);
            let frozen = &mut *self.frozen_since.lock();
            frozen.take_if(|(earlier, _)| *earlier != sign);
            *frozen.get_or_insert((sign, Instant::now()))
        };
        match self.storage.repairs.get().filter(|_| since.elapsed() > COMMAND_DEADLINE) {
            Some(repairs) => repairs.thaw_abandoned(self, view).await,
            None => Ok(()),
        }
    }

    pub async fn refuse_if_frozen(self: &Arc<Self>, view: &View) -> Result<()> {
        if !view.manifest.is_frozen() {
            return Ok(());
        }
        self.thaw_if_abandoned(view).await?;
        Err(Error::unavailable("`rootline recover` is at work on the tree"))
    }
}
