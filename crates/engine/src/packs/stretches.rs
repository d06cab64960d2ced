//! Finds the stretch of path that ends at an anchor, and gathers the events of many stretches at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{NodeId, Payloads, Result, Rows};

use super::window::Resident;
use crate::fault::broken_links;
use crate::format::block::Head;
use crate::format::contents::decode_some;
use crate::id;
use crate::skiptree::{Ancestry, IdRuns, Link};
use crate::store::Trace;
use crate::tree::{Body, Tree};

/// Blocks are decoded in tasks of this many, and so many tasks at once.
const TASK_BLOCKS: usize = 96;
const TASKS_IN_FLIGHT: usize = 32;

/// The path from the anchor before, exclusive, down to `anchor`.
pub struct Stretch {
    pub anchor: Link,
    pub above: Option<Link>,
    /// From the root's side down, with the block of each.
    stays: Vec<(Arc<Head>, IdRuns)>,
}

pub async fn head(tree: &Tree, resident: &Resident, id: NodeId) -> Result<Arc<Head>> {
    match resident.get(id) {
        Some((head, _)) => Ok(head.clone()),
        None => Box::pin(tree.head(id, &Trace::default())).await?.ok_or_else(|| broken_links(id)),
    }
}

/// The ancestry of the entry through which the path to `id` comes into its block.
pub async fn entry(tree: &Tree, resident: &Resident, id: NodeId) -> Result<Ancestry> {
    Ok(head(tree, resident, id).await?.topology.climb(id).ok_or_else(|| broken_links(id))?.0)
}

impl Stretch {
    pub async fn find(tree: &Tree, resident: &Resident, anchor: Link) -> Result<Stretch> {
        let mut stretch = Stretch { anchor, above: None, stays: Vec::new() };
        let mut next = Some(anchor);
        while let Some(link) = next {
            let head = head(tree, resident, link.id).await?;
            let (entry, ids) = head.topology.follow(link).ok_or_else(|| broken_links(link.id))?;
            if stretch.stays.is_empty() {
                stretch.above = entry.anchors.last().copied();
            }
            let skipped = stretch.depth().saturating_sub(entry.depth);
            stretch.stays.push((head, if skipped == 0 { ids } else { ids.slice(skipped..ids.len()) }));
            next = entry.tower.last().copied().filter(|parent| parent.depth >= stretch.depth());
        }
        stretch.stays.reverse();
        Ok(stretch)
    }

    /// Of its first node.
    pub fn depth(&self) -> u32 {
        self.above.map_or(0, |above| above.depth + 1)
    }

    pub fn nodes(&self) -> u32 {
        self.anchor.depth + 1 - self.depth()
    }

    /// A guess at its events' bytes. It is exact for large nodes, which have a block each.
    pub fn bytes(&self) -> usize {
        self.stays
            .iter()
            .map(|(head, ids)| head.contents.bytes * ids.len() as usize / head.topology.len())
            .sum()
    }
}

/// One block, and the stays that need it, each with its position among all the stays.
type Need = (Arc<Head>, Vec<(usize, IdRuns)>);

/// The rows of each stretch. Every block is decoded once, however many stretches pass through it.
pub async fn gather(tree: &Arc<Tree>, resident: &Arc<Resident>, stretches: &[&Stretch]) -> Result<Vec<Rows>> {
    let mut needs = BTreeMap::<(NodeId, NodeId), Need>::new();
    let mut stays = 0;
    for (head, ids) in stretches.iter().flat_map(|stretch| &stretch.stays) {
        let need =
            needs.entry((head.ids().start, head.ids().end)).or_insert_with(|| (head.clone(), Vec::new()));
        need.1.push((stays, ids.clone()));
        stays += 1;
    }
    let mut tasks = Vec::<Vec<Need>>::new();
    for ((first_id, _), need) in needs {
        match tasks.last_mut() {
            Some(task)
                if task.len() < TASK_BLOCKS
                    && id::partition(task[0].0.ids().start) == id::partition(first_id) =>
            {
                task.push(need)
            }
            _ => tasks.push(vec![need]),
        }
    }
    let start = |needs| tree.context.runtime.spawn_child(extract(tree.clone(), resident.clone(), needs));
    let extracts: Vec<Extract> =
        stream::iter(tasks).map(start).buffer_unordered(TASKS_IN_FLIGHT).try_collect().await?;

    let mut sources = vec![(0, 0); stays];
    for (index, extract) in extracts.iter().enumerate() {
        extract.stays.iter().for_each(|&(stay, first)| sources[stay] = (index, first));
    }
    let mut sources = sources.into_iter();
    let assemble = |stretch: &&Stretch| {
        let mut payloads = Payloads::with_capacity(stretch.nodes() as usize, stretch.bytes() / 4 * 5);
        let mut ids = Vec::with_capacity(stretch.nodes() as usize);
        for ((_, stay), (index, first)) in stretch.stays.iter().zip(sources.by_ref()) {
            payloads.extend_from(&extracts[index].payloads, first..first + stay.len() as usize);
            ids.extend(stay.iter());
        }
        Rows { depths: (stretch.depth()..=stretch.anchor.depth).collect(), ids, payloads }
    };
    Ok(stretches.iter().map(assemble).collect())
}

/// The payloads of some stays, one after another.
#[derive(Default)]
struct Extract {
    payloads: Payloads,
    /// Each stay's position among all the stays, and where it starts in `payloads`.
    stays: Vec<(usize, usize)>,
}

impl Extract {
    fn take(&mut self, body: &Body, stays: Vec<(usize, IdRuns)>) -> Option<()> {
        let position = |id: NodeId| id.wrapping_sub(body.ids.start) as usize;
        let wanted =
            stays.iter().flat_map(|(_, ids)| &ids.0).map(|run| position(run.start)..position(run.end));
        let payloads = decode_some(&body.frame, position(body.ids.end), wanted)?;
        let mut start = self.payloads.len();
        for (stay, ids) in stays {
            self.stays.push((stay, start));
            start += ids.len() as usize;
        }
        self.payloads.extend_from(&payloads, 0..payloads.len());
        (start == self.payloads.len()).then_some(())
    }
}

/// The needs are all in one partition.
async fn extract(tree: Arc<Tree>, resident: Arc<Resident>, needs: Vec<Need>) -> Result<Extract> {
    let held = |(head, _): &Need| {
        let (held, frame) =
            resident.get(head.ids().start).filter(|(held, _)| held.ids().end >= head.ids().end)?;
        Some(Body { ids: held.ids(), frame: frame.clone() })
    };
    let held = needs.iter().map(held).collect_vec();
    drop(resident);
    let absent = needs
        .iter()
        .zip(&held)
        .filter(|(_, held)| held.is_none())
        .map(|((head, _), _)| head.ids().start)
        .collect_vec();
    let mut read = match absent.first() {
        Some(&id) => tree.partition(id::partition(id)).bodies(&absent).await?.into_iter(),
        None => Default::default(),
    };

    let bytes = needs.iter().map(|(head, _)| head.contents.bytes).sum();
    let work = move || {
        let mut extract = Extract::default();
        for ((head, stays), held) in needs.into_iter().zip(held) {
            let taken = held.or_else(|| read.next()).and_then(|body| extract.take(&body, stays));
            taken.ok_or_else(|| broken_links(head.ids().start))?;
        }
        Ok(extract)
    };
    tree.context.runtime.compute(bytes, work).await
}
