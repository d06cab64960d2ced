//! Holds answers against the tree's definition: every id, depth, key, kind, time and body.
//!
//! Deep paths share most of their bytes, so a reply is cut into pieces that recur. A piece is compared node
//! by node once. After that the same bytes, ending at the same node, are known to be right, and only need to
//! join the pieces around them.
//!
//! On the clock, `cutter` and `pieces` only cut and hash. `backlog` has the rest done when cores are idle.

mod backlog;
mod cutter;
mod pieces;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rootline_protocol::{NodeId, PathSummary, Rows, reply};

pub use backlog::wrong_path;
pub use pieces::{Body, KnownBatch};

use self::backlog::{Backlog, Unchecked};
use self::pieces::{Content, Pieces};
use crate::tree::{Kinds, Node, Tree};

#[derive(Default)]
pub struct Checker {
    pub pieces: Pieces,
    pub backlog: Backlog,
}

/// What a verified piece covers.
#[derive(Clone)]
struct Stretch {
    last: NodeId,
    depths: std::ops::Range<u64>,
    /// The parent of its first node.
    above: Option<Node>,
}

impl Checker {
    /// Takes the answer for the whole path to `leaf`. It is right only once [`Backlog::finish`] says so.
    pub fn submit(&self, tree: &Arc<Tree>, leaf: Node, summary: &PathSummary, body: Body) -> Result<()> {
        ensure!(summary.rows == summary.nodes, "the headers say {} of {} nodes", summary.rows, summary.nodes);
        self.backlog.push(Unchecked { tree: tree.clone(), leaf, nodes: summary.nodes, body });
        Ok(())
    }
}

fn check_path(tree: &Tree, leaf: Node, nodes: u64, body: &Body) -> Result<()> {
    let (mut next, mut depth_end) = (Some(leaf), nodes);
    for piece in body.pieces.iter().rev() {
        let last = next.context("there are rows above the root")?;
        let mut content = piece.lock();
        let stretch = match &*content {
            Content::Verified(stretch) => stretch.clone(),
            Content::Unverified(bytes) => {
                let whole = [reply::opening(body.format), bytes.clone(), reply::closing(body.format)];
                verify(tree, last, body.kinds, &reply::decode_chunks(body.format, whole)?)?
            }
            Content::Decoded(rows) => verify(tree, last, body.kinds, rows)?,
        };
        *content = Content::Verified(stretch.clone());
        ensure!(stretch.last == tree.id(last), "got node {} in place of {}", stretch.last, tree.id(last));
        ensure!(stretch.depths.end == depth_end, "the depths break before {depth_end}");
        (next, depth_end) = (stretch.above, stretch.depths.start);
    }
    ensure!(next.is_none(), "the path does not reach its root");
    ensure!(depth_end == 0, "the root has depth {depth_end}");
    Ok(())
}

/// Checks that `rows` are the piece of path that ends at `last`, with consecutive depths.
fn verify(tree: &Tree, last: Node, kinds: Kinds, rows: &Rows) -> Result<Stretch> {
    let mut nodes: Vec<_> = tree.ancestry(last).take(rows.len()).collect();
    nodes.reverse();
    let first = u64::from(*rows.depths.first().context("a record batch is empty")?);
    let depths = first..first + rows.len() as u64;
    check_rows(tree, rows, &nodes, depths.clone(), kinds)?;
    Ok(Stretch { last: tree.id(last), depths, above: tree.parent(nodes[0]) })
}

/// Checks that `rows` are exactly these nodes at these depths.
pub fn check_rows(
    tree: &Tree,
    rows: &Rows,
    nodes: &[Node],
    depths: impl IntoIterator<Item = u64>,
    kinds: Kinds,
) -> Result<()> {
    ensure!(rows.len() == nodes.len(), "there are {} rows in place of {}", rows.len(), nodes.len());
    let payloads = tree.payloads(nodes, kinds);
    for ((row, &node), depth) in nodes.iter().enumerate().zip(depths) {
        let got = (rows.ids[row], u64::from(rows.depths[row]), rows.payloads.get(row));
        let expected = (tree.id(node), depth, payloads.get(row));
        if got != expected {
            let [got, expected] = [got, expected].map(|(id, depth, payload)| {
                format!("node {id} at depth {depth} with \"{}\"", payload.as_bytes().escape_ascii())
            });
            bail!("got {got} in place of {expected}");
        }
    }
    Ok(())
}
