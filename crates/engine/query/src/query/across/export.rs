//! Streams every node of a snapshot, or of one part of it. A part is a region, so it never changes.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, EventFilter, ExportPlan, ExportQuery, Format, NodeId, Result};
use serde::{Deserialize, Serialize};

use super::descendants::blocks_under;
use super::hits::Hits;
use super::reply::{self, Chunks, chunks};
use super::scan::{Group, Scan, Wanted};
use super::sieve::subtree;
use super::sources::{Candidates, Sources, all_blocks};
use super::spread::parts::{Part, divide};
use super::survey::Survey;
use super::token::{PART, SINCE, Token};
use crate::base::{Trace, id};
use crate::catalog::{Cut, Snapshot, Tree};
use crate::lsm::View;
use crate::query::Queries;
use crate::query::resolve::find;
use crate::query::select::Selector;

/// A part is about this many full files, which is a million nodes, unless that would make too many parts.
const PART_FILES: u64 = 2;
const MOST_PARTS: u64 = 20_000;
const HEADS_IN_FLIGHT: usize = 256;

#[derive(Serialize, Deserialize)]
enum Parcel {
    /// With the node that it is under, and the end of the partition in the plan's snapshot, whose epoch takes no listing
    /// to find.
    Region(Part, Option<NodeId>, u64),
    /// A subtree that is small enough to be walked, and so has one part.
    Subtree(Cut, NodeId),
}

impl Token for Parcel {
    fn ends(&self) -> Vec<(u16, u64)> {
        match self {
            Parcel::Region(part, _, end) => vec![(part.partition, part.slots.end.max(*end))],
            Parcel::Subtree(cut, _) => cut.ends(),
        }
    }
}

/// Given the `since` of an earlier plan or search, it holds only what was committed after that.
pub async fn export_plan(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    under: Option<NodeId>,
    since: Option<&str>,
) -> Result<ExportPlan> {
    let (survey, snapshot) = (
        Survey::new(queries, tree.clone(), &EventFilter::default()),
        snapshot_with(&tree, under.as_slice()).await?,
    );
    let after: Option<Cut> = match since {
        Some(since) => Some(SINCE.read(&tree, since).await?),
        None => None,
    };
    let nodes = (under.is_none() && after.is_none()).then_some(snapshot.nodes);
    let (since, thinned) = (SINCE.write(&tree, &snapshot.cut).await?, tree.is_thinned(None).await?);
    if after.is_none()
        && let Some((top, _)) =
            under.zip(blocks_under(&survey, &snapshot.views, under, snapshot.nodes).await?)
    {
        return Ok(ExportPlan {
            nodes: None,
            parts: vec![PART.write(&tree, &Parcel::Subtree(snapshot.cut, top)).await?],
            since,
            thinned,
        });
    }
    let bytes: u64 = snapshot.views.iter().map(|view| view.manifest.stored().1).sum();
    let part_bytes = (PART_FILES * tree.storage.settings.file_bytes as u64).max(bytes / MOST_PARTS);
    let mut tokens = Vec::new();
    for part in divide(snapshot.cut.regions_since(&after.unwrap_or_default(), &tree), part_bytes).await? {
        let end = snapshot.cut.end(part.partition);
        tokens.push(PART.write(&tree, &Parcel::Region(part, under, end)).await?);
    }
    Ok(ExportPlan { parts: tokens, nodes, since, thinned })
}

pub async fn export(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    query: &ExportQuery,
    format: Format,
) -> Result<Chunks> {
    let survey = Survey::stream(queries, tree.clone(), &EventFilter::default()).await;
    let (ahead, trace) = (survey.parts_ahead(format), &Trace::default());
    let whole = async |cut: Cut, views: Vec<Arc<View>>, under, nodes| {
        let regions = cut.regions_since(&Cut::default(), &tree);
        Result::<_>::Ok(match blocks_under(&survey, &views, under, nodes).await? {
            None => all_blocks(regions, None, ahead),
            named => Candidates::new(&survey, regions, None).with(named).all(),
        })
    };
    let (query, filter) = match query {
        ExportQuery::OfKinds(all, kinds) => (&**all, EventFilter::of_kinds(kinds)),
        all => (all, EventFilter::default()),
    };
    let (sources, under) = match query {
        ExportQuery::OfKinds(..) => return Err(Code::BadRequest.error("parameter kinds: is given twice")),
        &ExportQuery::Whole { under } => {
            let Snapshot { cut, nodes, views } = snapshot_with(&tree, under.as_slice()).await?;
            (whole(cut, views, under, nodes).await?, under)
        }
        ExportQuery::Nodes(ids) => {
            let ids = ids.iter().copied().sorted_unstable().dedup().collect_vec();
            let regions = snapshot_with(&tree, &ids).await?.cut.regions_since(&Cut::default(), &tree);
            let sources = Candidates::new(&survey, regions, None).with(Some(ids.clone())).all();
            return Ok(send(survey, sources, Wanted::Among(ids), filter, format));
        }
        ExportQuery::Part(part) => match PART.read(&tree, part).await? {
            Parcel::Subtree(cut, top) => {
                (whole(cut, tree.prove_all(trace).await?, Some(top), u64::MAX).await?, Some(top))
            }
            Parcel::Region(part, under, _) => (all_blocks(vec![part.region(&tree)], None, ahead), under),
        },
    };
    let wanted = subtree(&survey, under).await?.map_or(Wanted::All, Wanted::Under);
    Ok(send(survey, sources, wanted, filter, format))
}

fn send(
    survey: Arc<Survey>,
    sources: Sources,
    wanted: Wanted,
    filter: EventFilter,
    format: Format,
) -> Chunks {
    let ahead = survey.parts_ahead(format);
    let scan = Scan::new(&survey, Selector::new(filter, false), wanted);
    let groups = scan.groups(sources, ahead);
    let begin = move |group| survey.queries.runtime.spawn_child(part(scan.clone(), Arc::new(group), format));
    chunks(groups.map_ok(begin).try_buffer_unordered(ahead).boxed(), format)
}

async fn part(scan: Arc<Scan>, group: Arc<Group>, format: Format) -> Result<reply::Part> {
    let (survey, bytes) = (scan.survey.clone(), scan.bytes_of(&group));
    let encode = move |survey: Arc<Survey>, found: Vec<Hits>| async move {
        Ok(survey.encode(found.into_iter().map(|hits| hits.rows).collect_vec(), format).await)
    };
    let now = scan.clone().finish(group.clone(), |found| encode(survey.clone(), found));
    let again = move || {
        let (scan, group) = (scan.clone(), group.clone());
        async move { encode(scan.survey.clone(), scan.hits(group, None).await?).await }
    };
    survey.part((bytes, format), now, again).await
}

/// It holds these nodes, which are in order.
async fn snapshot_with(tree: &Tree, ids: &[NodeId]) -> Result<Snapshot> {
    refuse_unknown(tree, ids).await?;
    tree.snapshot(&Trace::default()).await
}

/// The ids are in order. Until a tree is pruned, the first and last of each stream vouch for the rest.
pub(super) async fn refuse_unknown(tree: &Tree, ids: &[NodeId]) -> Result<()> {
    let is_whole = tree.life().pruned.is_empty();
    let streams = ids.chunk_by(|&a, &b| is_whole && id::same_stream(a, b));
    let ends = streams.flat_map(|ids| [ids[0], ids[ids.len() - 1]]);
    let check = async |id| find(tree, id, &Trace::default()).await.map(drop);
    let checks = stream::iter(ends.dedup().collect_vec()).map(check).buffer_unordered(HEADS_IN_FLIGHT);
    checks.boxed().try_collect().await
}
