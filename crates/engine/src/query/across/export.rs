//! Streams every node of a snapshot, or of one part of it. A part is a region, so it never changes.

use std::ops::Range;
use std::sync::Arc;

use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{EventFilter, ExportPlan, ExportQuery, Format, NodeId, Result};
use serde::{Deserialize, Serialize};

use super::hits::Hits;
use super::reply::{Chunks, chunks};
use super::scan::{Scan, Wanted};
use super::sieve::subtree;
use super::sources::all_blocks;
use super::survey::Survey;
use super::token::{PART, SINCE};
use crate::base::Trace;
use crate::catalog::{Cut, Snapshot, Tree};
use crate::lsm::{Region, RegionFile};
use crate::query::Queries;
use crate::query::resolve::find;
use crate::query::select::Selector;

/// A part is about this many full files, which is a million nodes, unless that would make too many parts.
const PART_FILES: u64 = 2;
const MOST_PARTS: u64 = 20_000;
const PARTITIONS_IN_FLIGHT: usize = 16;

#[derive(Serialize, Deserialize)]
struct Part {
    partition: u16,
    slots: Range<u64>,
    ids: Range<NodeId>,
    under: Option<NodeId>,
}

impl Part {
    /// Takes in the part that follows it, if together they are a region.
    fn absorb(&mut self, next: &Part) -> bool {
        if self.slots == next.slots && self.ids.end == next.ids.start {
            self.ids.end = next.ids.end;
        } else if self.ids == Region::ALL_IDS && next.ids == Region::ALL_IDS {
            self.slots.end = next.slots.end;
        } else {
            return false;
        }
        true
    }
}

pub async fn export_plan(tree: Arc<Tree>, under: Option<NodeId>) -> Result<ExportPlan> {
    let snapshot = snapshot(&tree, under).await?;
    let bytes: u64 = snapshot.views.iter().map(|view| view.manifest.stored().1).sum();
    let part_bytes = (PART_FILES * tree.storage.settings.file_bytes as u64).max(bytes / MOST_PARTS);
    let add = move |mut parts: Vec<(Part, u64)>, RegionFile { region, bytes, .. }: RegionFile| {
        parts.push((
            Part { partition: region.partition.key.number, slots: region.slots, ids: region.ids, under },
            bytes,
        ));
        while let [.., before, last] = &mut parts[..]
            && before.1 < part_bytes
            && before.0.absorb(&last.0)
        {
            before.1 += last.1;
            parts.pop();
        }
        ready(Ok(parts))
    };
    let regions = stream::iter(snapshot.cut.regions_since(&Cut::default(), &tree));
    let parts = regions.map(|region| region.files().try_fold(Vec::new(), add)).buffered(PARTITIONS_IN_FLIGHT);
    Ok(ExportPlan {
        parts: parts.try_concat().await?.iter().map(|(part, _)| PART.write(&tree, part)).collect(),
        nodes: under.is_none().then_some(snapshot.nodes),
        since: SINCE.write(&tree, &snapshot.cut),
    })
}

pub async fn export(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    query: &ExportQuery,
    format: Format,
) -> Result<Chunks> {
    let survey = Survey::new(queries, tree.clone(), &queries.surveys.streams);
    survey.enter().await?;
    let (regions, under) = match query {
        &ExportQuery::Whole { under } => {
            (snapshot(&tree, under).await?.cut.regions_since(&Cut::default(), &tree), under)
        }
        ExportQuery::Part(part) => {
            let Part { partition, slots, ids, under } = PART.read(&tree, part)?;
            let partition = (partition < tree.partition_count()).then(|| tree.partition(partition));
            let (partition, trace) = (partition.ok_or_else(|| PART.is_ahead())?, &Trace::default());
            if partition.view(trace).await?.end() < slots.end
                && partition.prove(trace).await?.end() < slots.end
            {
                return Err(PART.is_ahead());
            }
            (vec![Region { partition, slots, ids }], under)
        }
    };
    let wanted = subtree(&survey, under).await?.map_or(Wanted::All, Wanted::Under);
    let (scan, ahead) = (
        Scan::new(&survey, Selector::new(EventFilter::default(), false), wanted),
        survey.parts_ahead(format),
    );
    let encode = move |found: Vec<Hits>| {
        let survey = survey.clone();
        async move { Ok(survey.encode(found.into_iter().map(|hits| hits.rows).collect_vec(), format).await) }
    };
    Ok(chunks(scan.run(all_blocks(regions, None, ahead), ahead, encode), format))
}

/// It holds the node `under`.
async fn snapshot(tree: &Tree, under: Option<NodeId>) -> Result<Snapshot> {
    if let Some(top) = under {
        find(tree, top, &Trace::default()).await?;
    }
    tree.snapshot(&Trace::default()).await
}
