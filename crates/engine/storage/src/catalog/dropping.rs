//! Stops every writer of a dropped tree's partition, however damaged that is.

use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::{Code, Result};

use super::Tree;
use crate::base::Trace;
use crate::format::manifest::Manifest;
use crate::format::record::Record;
use crate::lsm::Partition;

/// Returns how many streams formats 1 and 2 have counted in it.
pub async fn close(tree: &Arc<Tree>, number: u16) -> Result<u32> {
    let (partition, is_dropped) = (tree.partition(number), || tree.clone().confirm_dropped());
    let is_damage = |outcome: Result<()>| match outcome {
        Err(error) if error.code == Code::Corrupt => Ok(true),
        outcome => outcome.map(|()| false),
    };
    let mut is_damaged = is_damage(partition.prove_even_if_closed(&Trace::default()).await.map(drop))?;
    let streams = partition.known().streams();
    is_dropped().await?;
    if is_damage(partition.close(is_dropped).await)? {
        close_manifest(tree, &partition).await?;
        is_damaged = true;
    }
    partition.stop_writers(is_damaged).await.map(|()| streams)
}

/// For one that is damaged, lost or has gone back. Versions rise more slowly than the clock, so nodes that have
/// seen any other take this one.
async fn close_manifest(tree: &Arc<Tree>, partition: &Partition) -> Result<()> {
    let (storage, path) = (&partition.storage, partition.key.manifest());
    loop {
        let found = storage.store.examine(&path, |bytes| Manifest::decode(&bytes)).await?;
        let manifest = found.content.clone().unwrap_or_default();
        let closed = Manifest { version: storage.runtime.unix_ms(), closed: true, ..manifest };
        tree.clone().confirm_dropped().await?;
        if manifest.closed || storage.store.replace(&path, found, closed.encode()).await? {
            return Ok(());
        }
    }
}

impl Tree {
    /// For a call that has found the tree dropped. A descriptor from before the drop may have been put back.
    #[boxed]
    pub async fn refuse_if_half_dropped(&self) -> Result<()> {
        let mut partitions = (0..self.partition_count()).map(|number| self.partition(number));
        let Some(closed) = partitions.find(|partition| partition.known().manifest.closed) else {
            return Ok(());
        };
        let path = closed.key.manifest();
        if self.storage.store.load::<Manifest>(&path, &Trace::default()).await?.closed
            && self.is_still_live().await?
        {
            let name = &self.name;
            return Err(Code::Corrupt.error(format!(
                "{path} is closed, so the store has lost a part of a drop of {name}; drop it again"
            )));
        }
        Ok(())
    }
}
