//! Makes rows from the heads of blocks. A row is its top's exit, and then the row of the cell that the top is in.

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Result};
use rustc_hash::FxHashMap;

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

const TOPS_IN_FLIGHT: usize = 64;
/// A path that has left so many cells with no end for a row in sight gets none.
const MOST_EXITS: usize = 2048;

/// The rows that these tops still lack, in the order of their keys. One whose blocks are damaged gets none.
#[boxed]
pub async fn rows_for(tree: &Tree, manifest: &RunsManifest, tops: &[Link]) -> Result<Vec<SpineRow>> {
    let cells = tops.iter().map(|top| Cell::under(top.id)).collect_vec();
    let stored = rows(tree, manifest, &cells, &Trace::default()).await?;
    let lacking = tops.iter().zip(stored).filter(|(_, row)| row.is_none()).map(|(top, _)| *top).sorted();
    let job = &Job { tree, manifest, rules: labels::rules(tree), hops: Mutex::default() };
    let build = |top| async move { Result::<_>::Ok(usable(tree, job.row(top).await.map_err(Fault::from))?) };
    let built: Vec<_> = stream::iter(lacking).map(build).buffered(TOPS_IN_FLIGHT).try_collect().await?;
    let built = built.into_iter().flatten().flatten().sorted_by_key(|row| row.cell);
    Ok(built.dedup_by(|a, b| a.cell == b.cell).collect())
}

struct Job<'a> {
    tree: &'a Tree,
    manifest: &'a RunsManifest,
    rules: Rules,
    /// Each exit that was met, with the next one.
    hops: Mutex<FxHashMap<NodeId, (Exit, Option<Link>)>>,
}

impl Job<'_> {
    async fn row(&self, top: Link) -> Result<Option<SpineRow>> {
        let tower = labels::whole_ancestry(self.tree, top.id, &Trace::default()).await?.tower;
        let links = tower.into_iter().filter(|link| ends_rows(link.id, &self.rules)).collect_vec();
        let (mut exits, mut next) = (Vec::new(), Some(top));
        while let Some(node) = next {
            let is_last = links.last() == Some(&node);
            if node != top && !is_last {
                let cell = [Cell::under(node.id)];
                let row = rows(self.tree, self.manifest, &cell, &Trace::default()).await?.pop().flatten();
                if let Some(row) = row.filter(|row| row.top() == Some(node)) {
                    exits.extend(row.exits);
                    break;
                }
            }
            let (exit, above) = self.hop(node).await?;
            exits.push(exit);
            next = above.filter(|_| !is_last && exits.len() <= MOST_EXITS);
        }
        Ok((exits.len() <= MOST_EXITS).then(|| SpineRow { cell: Cell::under(top.id).0, exits, links }))
    }

    /// This node as an exit, and the next exit above it. That never passes over a node that is high enough to be a top.
    async fn hop(&self, node: Link) -> Result<(Exit, Option<Link>)> {
        if let Some(hop) = self.hops.lock().get(&node.id) {
            return Ok(*hop);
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
        let second = seconds.map_or_else(|| self.newest_second(), |seconds| *seconds.end());
        let hop = (Exit { node, cell: label.loose.is_none().then_some(label.cell.0), second }, above);
        self.hops.lock().insert(node.id, hop);
        Ok(hop)
    }

    fn newest_second(&self) -> u64 {
        self.manifest.runs.iter().map(|run| *run.seconds.end()).max().unwrap_or(0)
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
