//! Makes rows from the heads of blocks. A row is its top's exit, and then the row of the cell that the top is in.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Result};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{ends_rows, rows};
use crate::base::Trace;
use crate::base::fault::{Fault, broken_links};
use crate::catalog::Tree;
use crate::cells::Rules;
use crate::cells::label::{Cell, Label};
use crate::format::cell_runs::RunsManifest;
use crate::format::spine::{Exit, SpineRow};
use crate::skiptree::Link;
use crate::span::usable;
use crate::{labels, place};

const TOPS_IN_FLIGHT: usize = 256;
const ROWS_IN_A_LOOKUP: usize = 1024;
/// A path that has left so many cells with no end for a row in sight gets none.
const MOST_EXITS: usize = 2048;

pub struct Made {
    /// In the order of their keys.
    pub rows: Vec<SpineRow>,
    /// The tops that got no row, since blocks of their paths are damaged or the memory was full.
    pub put_off: Vec<Link>,
}

/// The rows that these tops and those above them still lack. It begins no further top once it holds `most_bytes`.
#[boxed]
pub async fn rows_for(
    tree: &Tree,
    manifest: &RunsManifest,
    tops: &[Link],
    most_bytes: usize,
) -> Result<Made> {
    let began = tokio::time::Instant::now();
    let cells = tops.iter().map(|top| Cell::under(top.id)).collect_vec();
    let mut lacking = Vec::new();
    for (tops, cells) in tops.chunks(ROWS_IN_A_LOOKUP).zip(cells.chunks(ROWS_IN_A_LOOKUP)) {
        let stored = rows(tree, manifest, cells, &Trace::default()).await?;
        lacking.extend(tops.iter().zip(stored).filter(|(_, row)| row.is_none()).map(|(top, _)| *top));
    }
    lacking.sort();
    let (hops, made, exits) = Default::default();
    let job = &Job { tree, manifest, rules: labels::rules(tree), hops, made, exits };
    let build = |top: Link| async move {
        if job.memory_bytes() > most_bytes {
            return Ok(Err(top));
        }
        // A store that has gone back may have lost the top for good.
        let rows = async {
            if tree.head(top.id, &Trace::default()).await?.is_some() {
                job.rows(top).await
            } else {
                Ok(Vec::new())
            }
        };
        match usable(tree, rows.await.map_err(Fault::from)) {
            // A node that has just started doubts known damage anew, and its merges must not wait for that.
            Err(Fault::Other(error)) if error.is_retryable() && !manifest.put_off.tops.is_empty() => {
                Ok(Err(top))
            }
            rows => Result::<_>::Ok(rows?.ok_or(top)),
        }
    };
    let built: Vec<_> = stream::iter(lacking).map(build).buffered(TOPS_IN_FLIGHT).try_collect().await?;
    tracing::debug!(tops = tops.len(), lacking = built.len(), exits = job.hops.lock().len(), took = ?began.elapsed(), "made rows");
    let (rows, put_off): (Vec<_>, _) = built.into_iter().partition_result();
    Ok(Made { rows: rows.into_iter().flatten().sorted_by_key(|row| row.cell).collect(), put_off })
}

struct Job<'a> {
    tree: &'a Tree,
    manifest: &'a RunsManifest,
    rules: Rules,
    /// Each exit that was met, with the next one.
    hops: Mutex<FxHashMap<NodeId, (Exit, Option<Link>)>>,
    made: Mutex<FxHashSet<Cell>>,
    /// In the rows that it has made.
    exits: AtomicUsize,
}

impl Job<'_> {
    /// The rows exist twice while they are stored, and a hash table has room to spare.
    fn memory_bytes(&self) -> usize {
        2 * size_of::<Exit>() * (self.exits.load(Relaxed) + self.hops.lock().len())
    }

    /// The top's row, and those that it has found lacking on the way up.
    async fn rows(&self, top: Link) -> Result<Vec<SpineRow>> {
        let tower = labels::whole_ancestry(self.tree, top.id, &Trace::default()).await?.tower;
        let links = tower.into_iter().filter(|link| ends_rows(link.id, &self.rules)).collect_vec();
        let (mut exits, mut lacking, mut next) = (Vec::<Exit>::new(), Vec::new(), Some(top));
        while let Some(node) = next {
            let (cell, is_last) = (Cell::under(node.id), links.last() == Some(&node));
            if !is_last && exits.last().is_none_or(|below| below.cell == Some(cell.0)) {
                match rows(self.tree, self.manifest, &[cell], &Trace::default()).await?.pop().flatten() {
                    Some(row) if row.top() == Some(node) => {
                        exits.extend(row.exits);
                        break;
                    }
                    Some(_) => {}
                    None => lacking.push((cell, exits.len())),
                }
            }
            let (exit, above) = self.hop(node).await?;
            exits.push(exit);
            next = above.filter(|_| !is_last && exits.len() <= MOST_EXITS);
        }
        let mut made = self.made.lock();
        lacking.retain(|&(cell, _)| exits.len() <= MOST_EXITS && made.insert(cell));
        self.exits.fetch_add(lacking.iter().map(|(_, at)| exits.len() - at).sum(), Relaxed);
        let row = |(cell, at): (Cell, usize)| SpineRow {
            cell: cell.0,
            exits: exits[at..].to_vec(),
            links: links.clone(),
        };
        Ok(lacking.into_iter().map(row).collect())
    }

    /// This node as an exit, and the next exit above it. That never passes over a node that is high enough to be a top.
    async fn hop(&self, node: Link) -> Result<(Exit, Option<Link>)> {
        if let Some(hop) = self.hops.lock().get(&node.id) {
            return Ok(hop.clone());
        }
        let (tree, trace) = (self.tree, &Trace::default());
        let head = tree.head(node.id, trace).await?.ok_or_else(|| broken_links(node.id))?;
        let tower = labels::whole_ancestry(tree, node.id, trace).await?.tower;
        let high = tower.into_iter().rfind(|link| self.rules.is_high(link.id));
        let (stay, links) = self.stay(node).await?;
        let label = stay[stay.len() - 1].1;
        let above = match label.loose {
            Some(_) => {
                let inside = stay.iter().rfind(|(_, label)| label.loose.is_none()).map(|(link, _)| *link);
                inside.or(links.last().copied()).max(high)
            }
            None if high.map_or(Cell::default(), |high| Cell::under(high.id)) == label.cell => high,
            None => self.promoted_top(node, label.cell, high).await?,
        };
        let seconds = place::seconds(tree, self.manifest, &head, node.id);
        let second = seconds.map_or_else(|| tree.storage.runtime.unix_ms() / 1000, |seconds| *seconds.end());
        let hop = (
            Exit { node, cell: label.loose.is_none().then_some(label.cell.0), second, trunk: Vec::new() },
            above,
        );
        self.hops.lock().insert(node.id, hop.clone());
        Ok(hop)
    }

    /// The deepest ancestor that is not in the cell, given one that is not. It searches as in a skip list.
    async fn promoted_top(
        &self,
        mut inside: Link,
        cell: Cell,
        mut outside: Option<Link>,
    ) -> Result<Option<Link>> {
        let is_inside = |label: &Label| label.loose.is_none() && label.cell == cell;
        loop {
            let (stay, links) = self.stay(inside).await?;
            if let Some(&(link, _)) = stay.iter().rfind(|(_, label)| !is_inside(label)) {
                return Ok(outside.max(Some(link)));
            }
            if let Some(&top) = links.iter().rfind(|link| Cell::under(link.id) == cell) {
                return Ok(outside.max(Some(top)));
            }
            let Some(&link) = links.iter().find(|&&link| Some(link) > outside) else { return Ok(outside) };
            match self.stay(link).await?.0.last() {
                Some((_, label)) if is_inside(label) => inside = link,
                _ => outside = Some(link),
            }
        }
    }

    /// The nodes of the stay that ends here with their labels, and its entry's links. Both are in order.
    async fn stay(&self, node: Link) -> Result<(Vec<(Link, Label)>, Vec<Link>)> {
        let (trace, broken) = (&Trace::default(), || broken_links(node.id));
        let head = self.tree.head(node.id, trace).await?.ok_or_else(broken)?;
        let (entry, ids) = head.topology.follow(node).ok_or_else(broken)?;
        let labels = place::labels_along(self.tree, &head, node.id, trace).await?;
        let nodes = (entry.depth..).zip(ids.iter()).map(|(depth, id)| Link { depth, id });
        Ok((nodes.zip(labels).collect(), entry.links().sorted().dedup().collect()))
    }
}
