//! Asks a folder's merged files for pieces that a manifest lacks. Their blocks are stamped with the pieces' numbers.

use bytes::Bytes;
use futures::{StreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};

use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::block::Head;
use crate::format::file::{Extent, Index, PRELUDE_BYTES, Prelude};
use crate::partition::{PIECES_IN_FLIGHT, Partition};
use crate::store::Fetched;

/// The names of all in the folder, whether or not a manifest has them.
#[boxed]
pub async fn list_data_files(partition: &Partition) -> Result<Vec<u64>> {
    let folder = partition.key.folder();
    let listed = partition.storage.store.list(&folder.path().join("data")).await?;
    Ok(listed.iter().filter_map(|object| folder.file_at(&object.location)?.name.data()).collect())
}

/// Fails if one of these data `files` has nodes of the piece `start`, or of a later one.
#[boxed]
pub async fn rule_out_merges_from(partition: &Partition, start: u64, files: Vec<u64>) -> Result<()> {
    let newest_first = stream::iter(files.into_iter().sorted().rev());
    let mut read = newest_first
        .map(|file| async move { (file, last_piece_in(partition, file).await) })
        .buffered(PIECES_IN_FLIGHT);
    while let Some((file, last)) = read.next().await {
        match last {
            Ok(last) if last >= Some(start) => {
                return Err(Code::Corrupt.error(format!(
                    "{} is missing or has gone back, since {} has merged nodes that it lacks. Put its newest \
                     version back. To give those nodes up instead, delete that file",
                    partition.key.manifest(),
                    partition.key.data(file).path()
                )));
            }
            Err(Fault::Other(unknown)) => return Err(unknown),
            _ => {}
        }
    }
    Ok(())
}

/// `None` if it has no nodes. A file of another kind counts as damaged.
async fn last_piece_in(partition: &Partition, file: u64) -> Outcome<Option<u64>> {
    let (store, file, trace) = (&partition.storage.store, partition.key.data(file), &Trace::default());
    let (path, prelude) = (file.path(), |read: Fetched| Prelude::decode(&read.bytes));
    let index_end = store.read(&path, Extent::first(PRELUDE_BYTES), trace, prelude).await?.index_end;
    let index = store.read(&path, Extent::first(index_end), trace, |read| Index::decode(&read.bytes)).await?;
    let heads = index.blocks.iter().filter(|block| !block.is_seal()).map(|block| block.head).collect();
    let last_piece = |frame: Bytes| Head::decode(&frame).map(|head| head.slot_of(head.ids().end - 1));
    Ok(store.read_frames(file, heads, last_piece).await?.into_iter().max())
}
