//! Checks the small objects that no manifest lists: streams' names, and the fences of merged slots.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path;
use rootline_protocol::Result;

use crate::base::fault::Fault;
use crate::catalog::Tree;
use crate::format::names;
use crate::format::record::Record;
use crate::format::soundness::if_sound;
use crate::format::stream_name::StreamName;
use crate::jobs::collect::is_fence;
use crate::lsm::Partition;

const READS_IN_FLIGHT: usize = 64;

pub async fn damaged_names(tree: &Tree) -> Result<Vec<String>> {
    let store = &tree.storage.store;
    let read = async |ObjectMeta { location, .. }| {
        Ok(store.examine(&location, |bytes: Bytes| StreamName::decode(&bytes)).await?.content.err())
    };
    let of_copies = damaged_in(tree, &names::stream_name_copies(tree.id), &read).await?;
    Ok([damaged_in(tree, &names::stream_names(tree.id), &read).await?, of_copies].concat())
}

pub async fn damaged_fences(tree: &Tree, partition: &Partition) -> Result<Vec<String>> {
    let read = async |ObjectMeta { location, size, .. }| match partition.key.folder().file_at(&location) {
        Some(file) if is_fence(&tree.storage, file, size).await? => {
            Ok(tree.storage.store.read_whole(file, if_sound).await.err())
        }
        _ => Ok(None),
    };
    damaged_in(tree, &partition.key.log(), read).await
}

/// What has gone since the listing was collected.
async fn damaged_in<F: Future<Output = Result<Option<Fault>>>>(
    tree: &Tree,
    folder: &Path,
    read: impl Fn(ObjectMeta) -> F,
) -> Result<Vec<String>> {
    let listed = tree.storage.store.list(folder).await?;
    let (mut faults, mut problems) = (stream::iter(listed).map(read).buffered(READS_IN_FLIGHT), Vec::new());
    while let Some(fault) = faults.try_next().await? {
        match fault {
            Some(damage @ Fault::Damaged(_)) => problems.push(damage.to_string()),
            Some(Fault::Other(error)) => return Err(error),
            Some(Fault::Missing(_)) | None => {}
        }
    }
    Ok(problems)
}
