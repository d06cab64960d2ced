//! Reads pieces whole, which shows damage that no view meets.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::{Partition, Slot, View};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::unframe;
use crate::format::file::{Extent, Index, Prelude, SlotKind};
use crate::format::names::FileKey;
use crate::format::soundness::frames;
use crate::store::Fetched;

pub const PIECES_IN_FLIGHT: usize = 32;

impl Partition {
    /// The view's first piece with a part that no copy has whole, and the damage. A view needs only their indexes.
    #[boxed]
    pub async fn first_damaged_piece(self: &Arc<Self>, view: &View) -> Result<Option<(u64, String)>> {
        let check = async |piece: Arc<Slot>| {
            (piece.header.number, self.read_whole_piece(view.file_of(&piece), piece.extent()).await.map(drop))
        };
        let stored =
            view.tail.iter().filter(|piece| piece.header.kind == SlotKind::Commit).cloned().collect_vec();
        let mut checks = stream::iter(stored).map(check).buffered(PIECES_IN_FLIGHT);
        while let Some((number, checked)) = checks.next().await {
            match checked {
                Ok(()) => {}
                Err(Fault::Other(error)) => return Err(error),
                Err(fault) => {
                    // It may have been merged and collected.
                    self.reload_manifest(&Trace::default()).await?;
                    if self.known().manifest.floor <= number && !self.known().is_closed() {
                        return Ok(Some((number, fault.to_string())));
                    }
                }
            }
        }
        Ok(None)
    }

    /// Takes each frame from any copy that has it whole.
    #[boxed]
    pub async fn read_whole_piece(&self, file: FileKey, extent: Extent) -> Outcome<(Index, Bytes)> {
        let (store, path, trace) = (&self.storage.store, &file.path(), &Trace::default());
        let decode = |Fetched { bytes, .. }| Some((Prelude::decode(&bytes)?, Index::decode(&bytes)?, bytes));
        let (prelude, index, first) = store.read(path, extent, trace, decode).await?;
        let mut parts = vec![first.slice(..prelude.index_end as usize)];
        let if_whole = |frame: Bytes| unframe(&frame).is_some().then_some(frame);
        for frame in frames(&index).sorted().collect_vec() {
            let stored = Extent { start: extent.start + frame.start, ..frame };
            parts.push(match frame.within(&first, 0).and_then(if_whole) {
                Some(part) => part,
                None => store.read(path, stored, trace, |read| if_whole(read.bytes)).await?,
            });
        }
        Ok((index, parts.concat().into()))
    }
}
