//! Finds the parents that a later export only names, by the ids that earlier imports and copies have recorded.

use anyhow::Result;
use rootline_protocol::NodeId;

use super::origins::Origins;
use super::records::{Records, Run};
use super::{DRAWN_IDS, Lookup};
use crate::import::{Paths, Progress};

/// The tree's paths to these nodes of a source, under the source's ids. `None` unless the records settle that.
pub async fn recorded_paths(tree: &Lookup, leaves: &[NodeId], progress: &Progress) -> Result<Option<Paths>> {
    if !leaves.iter().all(|leaf| DRAWN_IDS.contains(leaf)) {
        return Ok(None);
    }
    let records = Records::open(&tree.client, &tree.tree).await?;
    let records = records.read(0..records.count().await?).await?;
    let origins = Origins::read(&tree.client, &tree.tree, records, None).await?;
    let mut found = origins
        .runs_by_source()
        .filter_map(|runs| Some((runs, translate(leaves, runs, |run| (run.source, run.target))?)));
    let Some((runs, saved)) = found.next().filter(|(_, saved)| found.all(|(_, other)| other == *saved))
    else {
        return Ok(None);
    };
    let mut paths = Paths::read(&tree.client, &tree.tree, &saved, progress).await?;
    let Some(ids) = translate(&paths.plan.ids, runs, |run| (run.target, run.source)) else { return Ok(None) };
    paths.plan.ids = ids;
    Ok(Some(paths))
}

/// `starts` gives a run's first id on the side of the `ids`, and on the other.
fn translate(ids: &[NodeId], runs: &[Run], starts: fn(&Run) -> (NodeId, NodeId)) -> Option<Vec<NodeId>> {
    let mut runs = Vec::from_iter(runs.iter().map(|run| (starts(run), run.nodes)));
    runs.sort_unstable();
    let other = |&id: &NodeId| {
        let &((from, to), nodes) = runs[..runs.partition_point(|&((from, _), _)| from <= id)].last()?;
        (id - from < nodes).then(|| to + (id - from))
    };
    ids.iter().map(other).collect()
}
