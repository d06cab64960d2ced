//! Reads pieces out of slots.

use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;

use super::Logs;
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::format::file::Extent;
use crate::format::slot::Directory;
use crate::store::{Fetched, JOB_GAP_BYTES, neighbours};

impl Logs {
    /// Reads an extent of the slot with this `directory` until `decode` accepts it.
    pub async fn read_in_slot<T>(
        &self,
        directory: &Directory,
        extent: Extent,
        trace: &Trace,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Outcome<T> {
        let decode = |read: Fetched| decode(read.bytes);
        self.keys.store.read(&directory.place.path(0), extent, trace, decode).await
    }

    /// The same for several, which lie in order. Neighbours share a request.
    pub(crate) async fn read_all_in_slot<T, D: Fn(Bytes) -> Option<T>>(
        &self,
        directory: &Directory,
        wanted: &[(Extent, D)],
        trace: &Trace,
    ) -> Vec<Outcome<T>> {
        // guard pieces-share-reads: `JOB_GAP_BYTES` -> `0 * $`
        let gap = if self.keys.store.is_link_behind() { 0 } else { JOB_GAP_BYTES };
        let requests = neighbours(wanted, gap, |(extent, _)| ((), *extent));
        let reads = requests.map(|wanted| self.read_together(directory, wanted, trace.fork())).collect_vec();
        join_all(reads).await.into_iter().flatten().collect()
    }

    async fn read_together<T, D: Fn(Bytes) -> Option<T>>(
        &self,
        directory: &Directory,
        wanted: &[(Extent, D)],
        trace: Trace,
    ) -> Vec<Outcome<T>> {
        let mut decoded = vec![None];
        if let [(first, _), .., (last, _)] = wanted {
            let whole = first.through(*last);
            let gaps = whole.len - wanted.iter().map(|(extent, _)| extent.len).sum::<u32>();
            let _memory = self.gaps.reserve(gaps.into()).await;
            let bytes = match self.read_in_slot(directory, whole, &trace, Some).await {
                Ok(bytes) => bytes,
                Err(fault) => return wanted.iter().map(|_| Err(fault.clone())).collect(),
            };
            // A part of the reply would keep all of it in memory.
            let part = |extent: &Extent| Some(Bytes::copy_from_slice(&extent.within(&bytes, whole.start)?));
            decoded = wanted.iter().map(|(extent, decode)| decode(part(extent)?)).collect();
        }
        let or_alone = |(position, decoded): (usize, Option<T>)| {
            let ((extent, decode), trace) = (&wanted[position], &trace);
            async move {
                match decoded {
                    Some(decoded) => Ok(decoded),
                    None => Box::pin(self.read_in_slot(directory, *extent, &trace.fork(), decode)).await,
                }
            }
        };
        join_all(decoded.into_iter().enumerate().map(or_alone).collect_vec()).await
    }
}
