//! What a partition offers to the code that repairs it, which lies in a higher crate. A reader only detects damage.

use std::sync::Arc;

use futures::future::BoxFuture;
use rootline_protocol::{Code, Result};

use super::{Partition, Slot, View};
use crate::base::Trace;
use crate::format::file::{Extent, File};
use crate::format::manifest::Manifest;
use crate::format::names::FileName;

/// What a node has repaired as soon as a reader meets the damage. Neither gives anything up.
pub trait Repairs: Send + Sync {
    /// For a partition of the live tree with this `name`. Says whether it has a manifest again.
    fn rebuild_manifest<'a>(&self, partition: &'a Partition, name: &'a str) -> BoxFuture<'a, Result<bool>>;

    /// For a partition that a killed recovery has left frozen.
    fn thaw_abandoned<'a>(&self, partition: &'a Arc<Partition>, view: &'a View) -> BoxFuture<'a, Result<()>>;
}

impl Partition {
    pub async fn has_a_loss(self: &Arc<Self>) -> Result<bool> {
        match self.prove(&Trace::default()).await {
            Err(loss) if loss.code == Code::Corrupt => Ok(true),
            proven => proven.map(|_| false),
        }
    }

    /// For a dry run: goes by this manifest from now on, and reads no other.
    pub fn assume(self: &Arc<Self>, manifest: Manifest) -> Result<()> {
        self.state.lock().is_assumed = true;
        self.install_manifest(manifest)
    }

    /// For a dry run: goes on as if the folder had this fence.
    pub fn assume_fence(self: &Arc<Self>, number: u64, File { bytes, index, .. }: File) {
        let (name, extent) = (FileName::Slot(number), Extent::first(bytes.len() as u32));
        self.install_slot(&Slot::new(index, &bytes, name, extent).expect("it was just made").into());
    }

    /// The partition as it is known, but with reads of its own.
    pub fn apart(&self) -> Arc<Partition> {
        Partition::with_view(self.storage.clone(), self.known())
    }

    /// The partition as it is known, without the pieces from `end` on. It reads no later manifest.
    pub fn up_to(&self, end: u64) -> Arc<Partition> {
        let mut view = View::clone(&self.known());
        view.tail.retain(|piece| piece.header.number < end);
        let kept = Partition::with_view(self.storage.clone(), view.into());
        kept.state.lock().is_assumed = true;
        kept
    }
}
