//! Gives each of some **chosen** nodes its nearest chosen ancestor, which is all that a window along paths needs.
//!
//! Each block's head is reduced to **leaps**, side by side. A leap takes a range of ids to their nearest ancestor that
//! is chosen or lies outside the block. Following leaps then gives the answers.
//!
//! Where chosen nodes are rare, only their own blocks are read. A path that leaves those, by an **exit**, is followed
//! through the skiptree, unless the exits are so many that reading all heads is the shorter way.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::sql::NARROW_IT;
use rootline_protocol::{Code, EventFilter, Keys, NodeId, Result};
use serde::{Deserialize, Serialize};

use super::export::refuse_unknown;
use super::scan::{Group, Scan, Wanted};
use super::sources::blocks_with;
use super::spread::{Job, Work, decode, encode, spread};
use super::survey::Survey;
use crate::admission::Need;
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Snapshot;
use crate::lsm::StampedHead;
use crate::query::resolve::{find, unknown_node};
use crate::query::select::Selector;

/// Following an exit takes about as long as reducing this many blocks.
const BLOCKS_PER_EXIT: u64 = 16;
/// A path is climbed in steps that begin at a block's worth of depths, and grow by this factor.
const CLIMB_GROWTH: u32 = 8;
/// With more chosen nodes than this, the invitation to a helper would be too large.
const MOST_SENT_IDS: usize = 4 << 20;
/// Its id, its answer, its exit, and a leap for the nodes after it.
const CHOSEN_BYTES: usize = 32 + size_of::<Leap>();

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Leap {
    first: NodeId,
    nodes: u32,
    to: Above,
}

/// What lies above a node.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Above {
    Nothing,
    /// By its index.
    Chosen(u32),
    /// One that is not chosen, in two halves so that a leap takes 24 bytes.
    Node([u32; 2]),
}

/// The chosen `ids` are distinct and in order. The answers are indices in them.
pub async fn nearest_ancestors(
    survey: &Arc<Survey>,
    snapshot: &Snapshot,
    ids: Arc<[NodeId]>,
) -> Result<Vec<Option<u32>>> {
    let (most, nodes) = (survey.queries.limits.largest_answer as usize, snapshot.nodes as usize);
    let too_large = || {
        Code::TooLarge.error(format!(
            "a window over {} nodes needs more than this node's {} MiB. {NARROW_IT}",
            ids.len(),
            most >> 20
        ))
    };
    let room = most.checked_sub(ids.len() * CHOSEN_BYTES).ok_or_else(too_large)?;
    let most_leaps = ids.len() + nodes.min(room / size_of::<Leap>());
    let _memory = survey
        .admission
        .take(Need::LongWork, ids.len() * CHOSEN_BYTES + (most_leaps - ids.len()) * size_of::<Leap>())
        .await;

    let blocks = snapshot.nodes / survey.tree.storage.settings.block_nodes as u64;
    let by_leaps = async |named| match leaps(survey, snapshot, &ids, named, most_leaps).await? {
        Some(leaps) => follow_all(survey, leaps, &ids).await.map(Some),
        None => Ok(None),
    };
    let tries_all_first = ids.len() as u64 >= blocks;
    let mut above = if tries_all_first { by_leaps(None).await? } else { None };
    if above.is_none() {
        refuse_unknown(&survey.tree, &ids).await?;
        above = by_leaps(Some(ids.to_vec())).await?;
    }
    let mut above = above.ok_or_else(too_large)?;
    let mut exits = above.iter().filter_map(|above| above.node()).sorted_unstable().dedup().collect_vec();
    if !tries_all_first
        && exits.len() as u64 * BLOCKS_PER_EXIT > blocks
        && let Some(whole) = by_leaps(None).await?
    {
        exits = whole.iter().filter_map(|above| above.node()).sorted_unstable().dedup().collect();
        above = whole;
    }

    let climbs = stream::iter(exits.clone()).map(|exit| climb(survey, exit, &ids));
    let found: Vec<_> = climbs.buffered(survey.paths_at_once).boxed().try_collect().await?;
    let answer = |above: Above| match above {
        Above::Chosen(index) => Some(index),
        above => found[exits.binary_search(&above.node()?).expect("each exit was climbed")],
    };
    Ok(above.into_iter().map(answer).collect())
}

/// Of the blocks that are `named`, or of all. `None` if they are over `most`.
async fn leaps(
    survey: &Arc<Survey>,
    snapshot: &Snapshot,
    ids: &Arc<[NodeId]>,
    named: Option<Vec<NodeId>>,
    most: usize,
) -> Result<Option<Vec<Leap>>> {
    let (work, job) = (reducing(survey, ids), || Job::Leaps(ids.clone()));
    let mut reduced = match ids.len() <= MOST_SENT_IDS {
        true => spread(survey, snapshot, (None, named), job, work, |sent| decode(&sent)).await?,
        false => work(blocks_with(survey, snapshot, None, named), 1),
    };
    let mut all = Vec::new();
    while let Some(leaps) = reduced.try_next().await? {
        if all.len() + leaps.len() > most {
            return Ok(None);
        }
        all.extend(leaps);
    }
    Ok(Some(all))
}

fn reducing(survey: &Arc<Survey>, ids: &Arc<[NodeId]>) -> Work<Vec<Leap>> {
    let heads_alone = Selector::new(EventFilter::of_kinds([""; 0]), false).with_keys(Keys::None);
    let (scan, ids) = (Scan::new(survey, heads_alone, Wanted::All), ids.clone());
    Arc::new(move |sources, scans| {
        let (scan, ids, ahead) = (scan.clone(), ids.clone(), scan.survey.reads_ahead(scans));
        let groups = scan.groups(sources, ahead);
        let reduce_all = move |group: Group| {
            let ids = ids.clone();
            scan.survey.queries.runtime.start_computing(scan.bytes_of(&group), move || {
                let mut leaps = Vec::new();
                group.heads().iter().try_for_each(|block| reduce(block, &ids, &mut leaps)).map(|()| leaps)
            })
        };
        groups.map_ok(reduce_all).try_buffer_unordered(ahead).boxed()
    })
}

pub fn for_leader(survey: &Arc<Survey>, ids: &Arc<[NodeId]>) -> Work<Bytes> {
    let work = reducing(survey, ids);
    Arc::new(move |sources, scans| work(sources, scans).map_ok(|leaps| encode(&leaps)).boxed())
}

/// Adds the leaps of the block's nodes that are in the snapshot.
fn reduce(block: &StampedHead, chosen: &[NodeId], leaps: &mut Vec<Leap>) -> Result<()> {
    let ids = block.head.ids();
    let places = block.head.topology.places().ok_or_else(|| broken_links(ids.start))?;
    let mut next_chosen = chosen.partition_point(|&id| id < ids.start);
    // For each node, what lies above it, and what lies above its children.
    let mut known = Vec::<(Above, Above)>::with_capacity(places.len());
    for (id, (_, parent)) in ids.clone().zip(places) {
        let above = match parent {
            None => Above::Nothing,
            Some(parent) if (ids.start..id).contains(&parent) => known[(parent - ids.start) as usize].1,
            Some(parent) => Above::of(parent, chosen),
        };
        let is_chosen = chosen.get(next_chosen) == Some(&id);
        known.push((above, if is_chosen { Above::Chosen(next_chosen as u32) } else { above }));
        next_chosen += usize::from(is_chosen);
    }
    for node in block.nodes.iter().flat_map(|(nodes, _)| nodes.clone()) {
        let (id, to) = (ids.start + node as u64, known[node].0);
        match leaps.last_mut() {
            Some(last) if last.to == to && last.ids().end == id => last.nodes += 1,
            _ => leaps.push(Leap { first: id, nodes: 1, to }),
        }
    }
    Ok(())
}

/// For each chosen node, where the leaps lead. A node there is an exit.
async fn follow_all(survey: &Survey, mut leaps: Vec<Leap>, ids: &Arc<[NodeId]>) -> Result<Vec<Above>> {
    let (ids, tree, bytes) = (ids.clone(), survey.tree.clone(), size_of_val(&leaps[..]));
    let follow = move || {
        leaps.sort_unstable_by_key(|leap| leap.first);
        let (mut own, mut passed) = (0, Vec::new());
        let follow_one = |&id: &NodeId| {
            own += leaps[own..].iter().take_while(|leap| leap.ids().end <= id).count();
            leaps.get(own).filter(|leap| leap.first <= id).ok_or_else(|| unknown_node(&tree, id))?;
            let mut at = own;
            while let Some(next) = leaps[at].to.node().and_then(|node| leap_of(&leaps, node)) {
                passed.push(std::mem::replace(&mut at, next));
                if passed.len() > leaps.len() {
                    return Err(broken_links(id));
                }
            }
            let end = leaps[at].to;
            passed.drain(..).for_each(|earlier| leaps[earlier].to = end);
            Ok(end)
        };
        ids.iter().map(follow_one).collect()
    };
    survey.queries.runtime.compute(bytes, follow).await
}

fn leap_of(leaps: &[Leap], id: NodeId) -> Option<usize> {
    leaps.partition_point(|leap| leap.first <= id).checked_sub(1).filter(|&at| leaps[at].ids().contains(&id))
}

/// The index of the deepest chosen node on the path to `exit`.
async fn climb(survey: &Survey, exit: NodeId, chosen: &[NodeId]) -> Result<Option<u32>> {
    let leaf = find(&survey.tree, exit, &Trace::default()).await?;
    let (mut end, mut step) = (leaf.link.depth + 1, survey.tree.storage.settings.block_nodes as u32);
    while end > 0 {
        let mut depths = end.saturating_sub(step)..end;
        for piece in survey.last_pieces(&leaf, &mut depths, None).await?.iter().rev() {
            let last_chosen = |run: &Range<NodeId>| {
                chosen
                    .partition_point(|&id| id < run.end)
                    .checked_sub(1)
                    .filter(|&at| chosen[at] >= run.start)
            };
            if let Some(index) = piece.ids()?.0.iter().rev().find_map(last_chosen) {
                return Ok(Some(index as u32));
            }
            tokio::task::coop::consume_budget().await;
        }
        (end, step) = (depths.end, step.saturating_mul(CLIMB_GROWTH));
    }
    Ok(None)
}

impl Leap {
    fn ids(&self) -> Range<NodeId> {
        self.first..self.first + u64::from(self.nodes)
    }
}

impl Above {
    fn of(id: NodeId, chosen: &[NodeId]) -> Above {
        let other = Above::Node([(id >> 32) as u32, id as u32]);
        chosen.binary_search(&id).map_or(other, |index| Above::Chosen(index as u32))
    }

    fn node(self) -> Option<NodeId> {
        let Above::Node([high, low]) = self else { return None };
        Some(u64::from(high) << 32 | u64::from(low))
    }
}
