//! Finds the parents that a later export only names, by the ids that earlier imports and copies have recorded.

use anyhow::Result;
use rootline_protocol::NodeId;

use super::origins::Origins;
use super::records::Records;
use super::{DRAWN_IDS, Lookup};
use crate::import::{Paths, Progress};

/// The tree's paths to these nodes of a source, under the source's ids. `None` unless the records settle that.
pub async fn recorded_paths(tree: &Lookup, leaves: &[NodeId], progress: &Progress) -> Result<Option<Paths>> {
    if !leaves.iter().all(|leaf| DRAWN_IDS.contains(leaf)) {
        return Ok(None);
    }
    let records = Records::open(&tree.client, &tree.tree).await?;
    let records = records.read(0..records.count().await?).await?;
    let origins = Origins::read(&tree.client, &tree.tree, records).await?;
    // A file that has only new roots is recorded as another source.
    let ids = origins.shared_with(leaves);
    let saved = |&leaf| ids.in_target(leaf).next().filter(|&id| ids.in_target(leaf).all(|other| other == id));
    let Some(saved) = Option::<Vec<_>>::from_iter(leaves.iter().map(saved)) else { return Ok(None) };
    let mut paths = Paths::read(&tree.client, &tree.tree, &saved, progress).await?;
    let Some(ids) = paths.plan.ids.iter().map(|&id| ids.in_source(id).next()).collect() else {
        return Ok(None);
    };
    paths.plan.ids = ids;
    Ok(Some(paths))
}
