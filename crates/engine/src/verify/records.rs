//! Checks the small objects that no manifest lists: streams' names, their copies, and the record of the tree's name.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::chain;
use object_store::ObjectMeta;
use object_store::path::Path;
use rootline_protocol::Result;

use crate::base::fault::Fault;
use crate::catalog::Tree;
use crate::format::names;
use crate::format::record::{Count, Record};
use crate::format::stream_name::StreamName;
use crate::store::Store;

const READS_IN_FLIGHT: usize = 64;

pub async fn problems(tree: &Tree) -> Result<Vec<String>> {
    let store = &tree.storage.store;
    // A name's copy is written after it, so the copies are listed first.
    let copies = store.list(&names::stream_name_copies(tree.id)).await?;
    let stored = store.list(&names::stream_names(tree.id)).await?;
    let known: BTreeSet<_> = stored.iter().filter_map(|name| name.location.filename()).collect();
    let lost = copies.iter().filter_map(|copy| copy.location.filename()).filter(|name| !known.contains(name));
    let lost = lost.map(|name| Fault::Missing(names::stream_name(tree.id, name).into()).to_string());
    let lost = Vec::from_iter(lost);

    let read = async |ObjectMeta { location, .. }| damage::<StreamName>(store, &location).await;
    let damaged: Vec<_> =
        stream::iter(chain(stored, copies)).map(read).buffered(READS_IN_FLIGHT).try_collect().await?;
    let of_name = damage::<Count>(store, &names::used_name(&tree.name)).await?;
    Ok(chain!(lost, damaged.into_iter().flatten(), of_name).collect())
}

async fn damage<T: Record>(store: &Store, path: &Path) -> Result<Option<String>> {
    let fault = store.examine(path, |bytes: Bytes| T::decode(&bytes)).await?.content.err();
    Ok(fault.filter(|fault| matches!(fault, Fault::Damaged(_))).map(|fault| fault.to_string()))
}
