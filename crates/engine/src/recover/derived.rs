//! Deletes the derived data that may repeat merged nodes which were given up. Compact nodes make it again.

use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::Result;

use crate::catalog::Tree;
use crate::format::levels::LevelsManifest;
use crate::format::names::{self, Folder};
use crate::format::record::Record;

/// For when every node has had to notice the thinning. Unless this run `has_thinned`, an earlier one may have, and may have
/// been killed. Then only the levels' age tells.
#[boxed]
pub async fn discard_if_thinned(tree: &Tree, has_thinned: bool) -> Result<()> {
    let (store, levels, mut thinned_ms) = (&tree.storage.store, Folder::Levels(tree.id).manifest(), None);
    for number in 0..tree.partition_count() {
        thinned_ms = thinned_ms.max(tree.partition(number).time_of_thinning().await?);
    }
    let Some(thinned_ms) = thinned_ms else { return Ok(()) };
    let noticed_ms = thinned_ms + tree.storage.settings.manifest_lifetime().as_millis() as u64;
    let found = store.examine(&levels, |bytes| LevelsManifest::decode(&bytes)).await?;
    if !has_thinned && found.content.is_ok_and(|manifest| manifest.first_job >= noticed_ms) {
        return Ok(());
    }
    let tables = store.list(&names::bug_tables(tree.id)).await?;
    store.delete(&tables.into_iter().map(|table| table.location).collect_vec()).await?;
    store.delete(&[levels]).await
}
