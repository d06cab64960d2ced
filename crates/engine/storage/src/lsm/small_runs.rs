//! Reads the runs of a small partition whole. That takes about as long as reading their indexes, and saves the rounds
//! for all their heads and bodies.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use rootline_macros::boxed;

use super::{BodyPart, Partition, Storage};
use crate::base::Trace;
use crate::base::wire::unframe;
use crate::format::block::Head;
use crate::format::file::{Extent, Index};
use crate::format::manifest::RunFile;
use crate::format::names::FileKey;
use crate::store::Fetched;

impl Partition {
    /// Caches the blocks of its runs, if those have at most so many bytes and their indexes are not cached yet.
    /// Whoever needs them meets any failure again.
    #[boxed]
    pub async fn read_if_small(self: &Arc<Self>, most_bytes: u64, trace: &Trace) {
        let Ok(view) = self.view(trace).await else { return };
        let files = || view.manifest.runs.iter().flat_map(|run| &run.files);
        let read = async |file: &RunFile, trace: Trace| {
            let (storage, key) = (self.storage.clone(), self.key.data(file.name));
            let decode = move |read: Fetched| storage.cache_blocks(key, &read.bytes);
            self.storage
                .indexes
                .read(&self.storage.store, key, Extent::first(file.bytes), &trace, decode)
                .await
        };
        if files().map(|file| u64::from(file.bytes)).sum::<u64>() <= most_bytes {
            let with_blocks = files().filter(|file| file.ids.is_some());
            join_all(with_blocks.map(|file| read(file, trace.fork())).collect::<Vec<_>>()).await;
        }
    }
}

impl Storage {
    /// Leaves out the frames that are damaged.
    fn cache_blocks(&self, file: FileKey, whole: &Bytes) -> Option<Index> {
        let index = Index::decode(whole)?;
        let frame = |extent: Extent| extent.within(whole, 0).filter(|frame| unframe(frame).is_some());
        for block in index.blocks.iter().filter(|block| block.nodes > 0) {
            let head = frame(block.head).and_then(|head| Head::decode_from(file.name, &head));
            if let Some(head) = head.filter(|head| head.ids() == block.ids()) {
                let keys = block.keys().and_then(frame);
                self.heads.insert(file.folder.tree(), Arc::new(head.with_keys(keys.as_ref())));
            }
            self.cache_body(file, block, BodyPart::Whole.frames(block).map(|at| at?.within(whole, 0)));
        }
        Some(index)
    }
}
