//! Ends a tree's appends for good. Anyone may finish a close that was interrupted.
//!
//! 1. The descriptor says `Closing`. A takeover reads it after it has sealed its manifest, and then gives up.
//! 2. In each partition the open epoch is ended, and the seal of any takeover that read the descriptor too early is broken.
//! 3. The descriptor says `Closed`.
//!
//! A policy's close gives way to writers. In its step 1 the policy is only `Expiring`, and a takeover takes that back.

use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};
use tokio::time::{Instant, sleep};

use super::Tree;
use crate::base::Trace;
use crate::base::limits::{COMMAND_DEADLINE, PROMPT};
use crate::format::descriptor::Descriptor;
use crate::format::life::{Appends, Phase};
use crate::partition::has_moved_on;

impl Tree {
    /// Also if that has only begun. It goes by what this node has heard.
    pub fn is_closed(&self) -> bool {
        self.life().appends != Appends::Open
    }

    pub fn closed(&self) -> Error {
        closed(&self.name)
    }

    /// As [`Self::confirm`], and the tree must take appends.
    pub async fn confirm_open(self: Arc<Self>) -> Result<()> {
        self.clone().confirm().await?;
        // guard writers-put-a-due-policy-off: if $ && false
        if self.life().policy_is(Phase::Expiring) && !self.is_closed() {
            self.put_policy_off().await?;
        }
        // guard takeovers-of-closed-trees: if $ && false
        if self.is_closed() { Err(self.closed()) } else { Ok(()) }
    }

    #[boxed]
    async fn put_policy_off(&self) -> Result<()> {
        self.change(|Descriptor { life, .. }| {
            if let Some(policy) = life.policy.as_mut().filter(|policy| policy.phase == Phase::Expiring) {
                *policy = policy.started_anew(self.storage.runtime.random());
            }
            Ok(())
        })
        .await
    }

    /// Steps 2 and 3. Every writer of the tree may ask for this at once, so a node's callers take turns.
    #[boxed]
    pub async fn finish_close(&self) -> Result<()> {
        let _turn = self.closing.lock().await;
        match self.life().appends {
            Appends::Open => {
                return Err(Error::unavailable("the store has gone back to before the tree was closed"));
            }
            Appends::Closing => self.end_epochs().await?,
            Appends::Closed => return Ok(()),
        }
        let close = |descriptor: &mut Descriptor| {
            if descriptor.life.appends == Appends::Open {
                return Err(self.has_gone_back());
            }
            descriptor.life.appends = Appends::Closed;
            Ok(())
        };
        self.change_despite_races(&close).await
    }

    /// Step 1 or 3. The owners of a young tree write its descriptor too.
    pub async fn change_despite_races(&self, change: &impl Fn(&mut Descriptor) -> Result<()>) -> Result<()> {
        let began = Instant::now();
        while self.has_lost_a_race(self.change(change).await, began).await? {}
        Ok(())
    }

    /// Step 2. It stops early if the policy that was expiring no longer is.
    pub async fn end_epochs(&self) -> Result<()> {
        let is_ending = || self.is_closed() || self.life().policy_is(Phase::Expiring);
        let began = Instant::now();
        let end = async |number| {
            let partition = self.partition(number);
            partition.reload_manifest(&Trace::default()).await?;
            // A lost one reads as unwritten, until a proof finds its receipt.
            if partition.known().manifest.version == 0 {
                partition.prove(&Trace::default()).await?;
            }
            let view = partition.known();
            // guard closes-wait-for-recoveries: drop
            partition.refuse_if_frozen(&view).await?;
            let log = &view.manifest.log;
            // Ending an epoch replaces the seal too.
            // guard seals-of-closed-trees: if $ && false
            if log.open().is_none() && is_ending() {
                while self.has_lost_a_race(partition.break_seal(log.seal).await, began).await? {}
            }
            while let Some(open) = partition.known().manifest.log.open().copied().filter(|_| is_ending()) {
                self.has_lost_a_race(partition.end_epoch(open.epoch.id).await, began).await?;
            }
            if is_ending() && self.life().appends != Appends::Closed {
                partition.end_old_log().await?;
            }
            Ok(())
        };
        try_join_all((0..self.partition_count()).map(end).collect_vec()).await.map(drop)
    }

    /// Other nodes finish the close too. The winner gets the time for its swap, which a new seal would void. Where a name takes
    /// one write a second, they may take each of this node's turns until its request is given up.
    async fn has_lost_a_race(&self, swapped: Result<()>, began: Instant) -> Result<bool> {
        let (Err(error), interval) = (swapped, self.storage.store.rewrite_interval()) else {
            return Ok(false);
        };
        // guard closes-outlast-refusals: `!interval.is_zero()` -> `false`
        let is_race = error == has_moved_on() || error.code == Code::Unavailable && !interval.is_zero();
        if !is_race || began.elapsed() >= COMMAND_DEADLINE || self.storage.runtime.unless_stopped().is_err() {
            return Err(error);
        }
        sleep(2 * interval + self.storage.runtime.jitter(PROMPT)).await;
        Ok(true)
    }
}

pub fn closed(name: &str) -> Error {
    Code::Closed.error(format!("the tree {name} is closed, and takes no more nodes"))
}
