//! Reads what a block has of some kinds, and leaves decoding it to a compute thread.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rootline_protocol::{NodeId, Payloads, Result};

use crate::base::Trace;
use crate::base::fault::{Fault, broken_links};
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::format::contents::decode_body;
use crate::format::names::FileKey;

pub enum StoredBlock {
    Digest(Arc<Head>),
    Body { ids: Range<NodeId>, file: FileKey, frame: Bytes },
}

impl StoredBlock {
    /// The block around `id`. Without its `head` the body is read, which always serves.
    pub async fn read(
        tree: &Tree,
        id: NodeId,
        head: Option<Arc<Head>>,
        kinds: Option<&BTreeSet<String>>,
        trace: &Trace,
    ) -> Result<Self> {
        if let Some(head) = head.filter(|head| head.contents.digest_has(kinds)) {
            return Ok(StoredBlock::Digest(head));
        }
        // Boxed, or a query's hundreds of digests would each carry this large future.
        let (at, frame) =
            Box::pin(async { tree.partition_of(id, trace).await?.body(id, trace).await }).await?;
        Ok(StoredBlock::Body { ids: at.entry.ids(), file: at.file, frame })
    }

    /// About the size of what [`Self::decode`] will give for a block with this head.
    pub fn decoded_bytes(head: &Head, kinds: Option<&BTreeSet<String>>) -> usize {
        let contents = &head.contents;
        let events = if contents.digest_has(kinds) { contents.most_digest_bytes() } else { contents.bytes };
        events + size_of::<u32>() * head.topology.len()
    }

    pub fn ids(&self) -> Range<NodeId> {
        match self {
            StoredBlock::Digest(head) => head.ids(),
            StoredBlock::Body { ids, .. } => ids.clone(),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            StoredBlock::Digest(head) => head.memory_bytes(),
            StoredBlock::Body { frame, .. } => frame.len(),
        }
    }

    /// A payload for each of its ids. Events of other kinds may be left out.
    pub fn decode(&self) -> Result<Payloads> {
        match self {
            StoredBlock::Digest(head) => {
                head.contents.digest(head.topology.len()).ok_or_else(|| broken_links(head.ids().start))
            }
            StoredBlock::Body { ids, file, frame } => decode_body(frame)
                .filter(|payloads| payloads.len() as u64 == ids.end - ids.start)
                .ok_or_else(|| Fault::Damaged(file.path().into()).into()),
        }
    }
}
