//! Keeps owners away from a tree while a recovery changes its logs.
//!
//! A partition is **frozen** while its manifest has a recovery's seal. No epoch ends or opens then, so once its open log is
//! fenced it gains no piece. Nor is any job claimed. A node breaks a seal once the recovery's **pulse** has stood still for long,
//! since it may have been killed. That only makes a living one start again.

use std::convert::Infallible;
use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use tokio::time::{Instant, sleep_until};

use super::{Partition, Storage, View};
use crate::base::limits::COMMAND_DEADLINE;
use crate::format::manifest::{Manifest, RECOVERING};
use crate::format::names;
use crate::format::record::{Beat, Record};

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
        if !view.manifest.is_frozen() {
            return Ok(());
        } else if view.manifest.is_thinned() {
            self.discard_derived().await?;
        }
        self.break_seal(view.manifest.log.seal).await
    }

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
        if since.elapsed() <= COMMAND_DEADLINE {
            return Ok(());
        } else if view.manifest.is_thinned() && !self.has_a_loss().await? {
            self.tidy_after_cut().await?;
        }
        self.thaw(view).await
    }

    pub async fn refuse_if_frozen(self: &Arc<Self>, view: &View) -> Result<()> {
        if !view.manifest.is_frozen() {
            return Ok(());
        }
        self.thaw_if_abandoned(view).await?;
        Err(Error::unavailable("`rootline recover` is at work on the tree"))
    }
}
