//! Looks up an append's parents beside the last two writes of the takeover that it waits for.
//!
//! Their owner is often a new one too, which confirms its view before it answers. That check keeps the child of a lost
//! parent out of the store, and is worth less the older it is. So the answer serves only for a commit interval, which any
//! append may wait for its slot, and which an epoch's first appends are spared. The checks after the write stay as they are.

use std::pin::pin;
use std::sync::Arc;

use futures::future::try_join;
use itertools::Itertools;
use rootline_protocol::{NodeId, Received, Result};
use tokio::time::Instant;

use super::Ingest;
use super::ancestries::Ancestries;
use super::owner::Owner;
use crate::base::Caller;
use crate::catalog::Tree;

pub struct Ahead {
    found: Ancestries,
    until: Instant,
}

impl Ahead {
    pub fn unless_stale(self) -> Option<Ancestries> {
        (Instant::now() <= self.until).then_some(self.found)
    }
}

impl Ingest {
    pub(super) async fn take_over_for(
        self: &Arc<Self>,
        tree: Arc<Tree>,
        number: u16,
        batch: &Received,
    ) -> Result<(Arc<Owner>, Option<Box<Ahead>>)> {
        let (partition, mut owner) = (tree.partition(number), pin!(self.owner(tree.clone(), number)));
        tokio::select! {
            biased;
            // No sooner, since a parent that is written here needs no proof only if its child goes into the same log.
            () = partition.opening.notified() => {}
            owner = &mut owner => return Ok((owner?, None)),
        }
        try_join(owner, self.look_ahead(&tree, number, batch)).await
    }

    async fn look_ahead(&self, tree: &Arc<Tree>, own: u16, batch: &Received) -> Result<Option<Box<Ahead>>> {
        let is_foreign = |&id: &NodeId| tree.known_partition_of(id).is_some_and(|number| number != own);
        let ids = batch.parents.iter().flatten().copied().filter(is_foreign).collect_vec();
        let Some(_memory) = self.room.try_reserve(batch, Caller::asking().0) else { return Ok(None) };
        let lifetime = self.storage.settings.commit_interval;
        match self.parents.look_up(tree, ids, own, &[]).await {
            Ok(found) => Ok(Some(Box::new(Ahead { found, until: Instant::now() + lifetime }))),
            Err(error) if error.is_retryable() => Err(error),
            // Only the owner may refuse for good.
            Err(_) => Ok(None),
        }
    }
}
