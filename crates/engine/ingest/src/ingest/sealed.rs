//! Whether a stream is sealed. A seal cannot tell whether it is the first, since it may have been sent twice.

use std::sync::Arc;

use rootline_protocol::{NodeId, Result};

use super::Ingest;
use crate::base::{Trace, id};
use crate::catalog::Tree;

impl Ingest {
    /// It sees every seal that was acknowledged before it began. No restore or recovery seals a stream.
    pub async fn is_sealed(tree: Arc<Tree>, first_id: NodeId, trace: &Trace) -> Result<bool> {
        let Some(partition) = tree.find_partition(first_id, trace).await? else { return Ok(false) };
        partition.prove(trace).await?;
        let last =
            || async { partition.entry_up_to(&partition.known(), id::stream_end(first_id), trace).await };
        Ok(partition.despite_compaction(trace, last).await?.is_some_and(|last| last.entry.is_seal()))
    }
}
