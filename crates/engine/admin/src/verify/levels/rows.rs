//! Checks the rows of some nodes, and then all that these lead to: the spans above them up to the next
//! anchor, and their own spans in the higher levels.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{NodeId, Result};
use rustc_hash::{FxHashMap, FxHashSet};

use super::sums::{self, Read};
use crate::base::fault::Fault;
use crate::base::{Trace, chunks};
use crate::catalog::Tree;
use crate::format::names::Folder;
use crate::format::span_row::{Place, SpanRow};
use crate::format::tally::Sum;
use crate::levels::{self, MOST_COPIES, Reach};
use crate::skiptree::{Link, STORED_LEVELS, SpanKey};
use crate::verify::links::{are_on_path, whole_ancestry};

const NODES_IN_FLIGHT: usize = 256;
/// Spans of this many nodes in all are compared together. A node takes about 50 bytes meanwhile.
const COMPARED_NODES: usize = 1 << 23;

/// A stored level, and the node at which the span ends.
pub type SpanId = (usize, Link);
pub type Flaws = BTreeMap<SpanId, Flaw>;

#[derive(Clone, Debug, PartialEq)]
pub enum Flaw {
    NoRow,
    FalseLinks,
    /// It has no copy, although its parts have.
    Hole,
    /// The frames whose files are gone, of which there is at least one.
    Lost(Vec<Place>),
    /// A checksum fails, or it holds other nodes than the blocks.
    Damaged {
        file: u64,
    },
}

impl Flaw {
    pub fn file(&self) -> Option<u64> {
        match self {
            Flaw::Lost(places) => Some(places[0].file),
            Flaw::Damaged { file } => Some(*file),
            _ => None,
        }
    }

    pub fn describe(&self, tree: &Tree) -> String {
        let path = |file| Folder::Levels(tree.id).data(file).path().to_string();
        match *self {
            Flaw::NoRow => "rows are missing".to_owned(),
            Flaw::FalseLinks => "rows have false links".to_owned(),
            Flaw::Hole => "copies are missing".to_owned(),
            Flaw::Lost(ref places) => Fault::Missing(path(places[0].file)).to_string(),
            Flaw::Damaged { file } => Fault::Damaged(path(file)).to_string(),
        }
    }
}

#[derive(Default)]
pub struct Checked {
    pub spans: u64,
    pub flaws: Flaws,
    /// Of the levels above the lowest. They are judged by their parts, which a repair may change.
    pub joined: Vec<SpanId>,
}

pub async fn check(tree: &Arc<Tree>, spans: impl Iterator<Item = SpanId>) -> Result<Checked> {
    let (stored, mut checked) = (tree.stored_levels(), Checked::default());
    let mut due: [BTreeSet<Link>; STORED_LEVELS] = Default::default();
    spans.for_each(|(level, node)| due[level].extend([node]));
    for level in 0..STORED_LEVELS {
        let (mut nodes, mut rows) = (due[level].iter().copied().collect_vec(), Vec::new());
        while !nodes.is_empty() {
            let found = find(tree, level, &nodes).await?;
            for (node, row) in std::mem::take(&mut nodes).into_iter().zip(found) {
                let Ok(row) = row.map_err(|flaw| checked.flaws.insert((level, node), flaw)) else { continue };
                let top = row.links.last().filter(|top| level == 0 && stored.reaches(0, top.id));
                nodes.extend(top.filter(|&&top| due[0].insert(top)));
                if level < stored.highest(node.id) {
                    due[level + 1].insert(node);
                }
                rows.push(row);
            }
        }
        checked.spans += rows.len() as u64;
        checked.joined.extend(rows.iter().filter(|_| level > 0).map(|row| (level, row.key.node)));
        rows.sort_unstable_by_key(|row| row.copies.first().map(|copy| copy.body));
        for rows in chunks::by_weight(&rows, COMPARED_NODES, |row| row.depths().len()) {
            let flaws = if level == 0 {
                compare_with_blocks(tree, rows).await?
            } else {
                compare_with_parts(tree, level, rows).await?
            };
            checked.flaws.extend(
                rows.iter().zip(flaws).filter_map(|(row, flaw)| Some(((level, row.key.node), flaw?))),
            );
        }
    }
    Ok(checked)
}

/// Each node's row, if that has the links that follow from the node's block.
async fn find(tree: &Tree, level: usize, nodes: &[Link]) -> Result<Vec<Result<SpanRow, Flaw>>> {
    let stored = tree.stored_levels();
    let tower = async |node: &Link| {
        let ancestry = whole_ancestry(tree, node.id).await?.filter(|ancestry| ancestry.depth == node.depth);
        Result::<_>::Ok(ancestry.map(|ancestry| stored.links(level, &ancestry.tower, &[])))
    };
    let towers: Vec<_> =
        stream::iter(nodes.iter().map(tower).collect_vec()).buffered(NODES_IN_FLIGHT).try_collect().await?;
    let key = |(&node, tower): (&Link, &Option<Vec<Link>>)| {
        stored.key(level, node, tower.as_deref().unwrap_or_default())
    };
    let rows = levels::rows(
        tree,
        level,
        &nodes.iter().zip(&towers).map(key).collect_vec(),
        Reach::All,
        &Trace::default(),
    )
    .await?;

    let judge = async |(row, tower): (Option<SpanRow>, Option<Vec<Link>>)| {
        let Some((row, tower)) = row.zip(tower) else { return Ok(Err(Flaw::NoRow)) };
        let anchors = row.links.iter().copied().filter(|link| !tower.contains(link)).collect_vec();
        let is_right = row.links == stored.links(level, &tower, &anchors)
            && anchors.iter().all(|anchor| anchor.depth < row.key.node.depth)
            && (anchors.is_empty() || are_on_path(tree, Some(row.key.node), anchors).await?);
        Result::<_>::Ok(if is_right { Ok(row) } else { Err(Flaw::FalseLinks) })
    };
    stream::iter(rows.into_iter().zip(towers).map(judge).collect_vec())
        .buffered(NODES_IN_FLIGHT)
        .try_collect()
        .await
}

/// A hole here is taken to be too large: a span whose blocks were unreadable has no row at all.
async fn compare_with_blocks(tree: &Arc<Tree>, rows: &[SpanRow]) -> Result<Vec<Option<Flaw>>> {
    let read = sums::read(tree, rows.iter()).await?;
    let ids = rows.iter().map(|row| Some(read.get(&row.key.node.id)?.as_ref().ok()?.ids.clone()));
    let expected = sums::of_blocks(tree, ids.map(Option::unwrap_or_default).collect()).await?;
    Ok(rows.iter().zip(expected).map(|(row, sum)| judge(row, &read, Some(sum))).collect())
}

/// The parts are checked where their own level is, so one that cannot be read says nothing of the whole.
async fn compare_with_parts(tree: &Arc<Tree>, level: usize, rows: &[SpanRow]) -> Result<Vec<Option<Flaw>>> {
    let below = rows_in_cells(tree, level - 1, rows).await?;
    let (read, read_below) =
        tokio::try_join!(sums::read(tree, rows.iter()), sums::read(tree, below.values()))?;
    let compare = |row: &SpanRow| {
        let parts = levels::parts_of(row, &below);
        if row.is_hole() {
            let largest = tree.storage.settings.largest_span_bytes;
            return parts.is_none_or(|parts| lacks_copies(row, &parts, largest)).then_some(Flaw::Hole);
        }
        let sum = |part: &&SpanRow| Some(read_below.get(&part.key.node.id)?.as_ref().ok()?.sum);
        judge(row, &read, parts.and_then(|parts| parts.iter().map(sum).sum()))
    };
    Ok(rows.iter().map(compare).collect())
}

/// Whether the builder of this `hole` would have given it copies, had it seen these `parts`.
fn lacks_copies(hole: &SpanRow, parts: &[&SpanRow], largest_span_bytes: u64) -> bool {
    let mut filled = hole.clone();
    filled.use_copies(parts.iter().flat_map(|part| &part.copies));
    let weight: u64 = filled.copies.iter().map(|copy| u64::from(copy.weight)).sum();
    // Format 3 could not list the parts of a span that was too large for one copy.
    let was_too_large = hole.is_hole_of_format_3() && weight > largest_span_bytes;
    (1..=MOST_COPIES).contains(&filled.copies.len()) && !was_too_large
}

fn judge(row: &SpanRow, read: &Read, expected: Option<Sum>) -> Option<Flaw> {
    let file = row.copies.last()?.body.file;
    match &read[&row.key.node.id] {
        Ok(span) => {
            let is_elsewhere = span.ids.iter().last() != Some(row.key.node.id);
            // guard verify-compares-spans: `sum != span.sum` -> `$ && false`
            (is_elsewhere || expected.is_some_and(|sum| sum != span.sum)).then_some(Flaw::Damaged { file })
        }
        Err(faults) => {
            let lost = faults.iter().filter(|(_, fault)| matches!(fault, Fault::Missing(_)));
            let lost = lost.map(|(place, _)| *place).collect_vec();
            Some(if lost.is_empty() { Flaw::Damaged { file: faults[0].0.file } } else { Flaw::Lost(lost) })
        }
    }
}

/// The rows in `level` that make up these spans of the next.
async fn rows_in_cells(tree: &Tree, level: usize, spans: &[SpanRow]) -> Result<FxHashMap<NodeId, SpanRow>> {
    let (stored, mut known, mut asked) = (tree.stored_levels(), FxHashMap::default(), FxHashSet::default());
    let mut keys = spans.iter().map(|span| stored.key(level, span.key.node, &[])).collect_vec();
    while !keys.is_empty() {
        for row in levels::rows(tree, level, &std::mem::take(&mut keys), Reach::All, &Trace::default())
            .await?
            .into_iter()
            .flatten()
        {
            let root = stored.nearest(level + 1, &row.links);
            let in_cell = row.links.iter().filter(|&&link| Some(link) > root && asked.insert(link.id));
            keys.extend(in_cell.map(|&node| SpanKey { cell: root.map_or(0, |root| root.id), node }));
            known.insert(row.key.node.id, row);
        }
    }
    Ok(known)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::file::Extent;
    use crate::format::table::Row;

    /// As format 3 stored the span of these depths, with a copy of so many bytes or with none.
    fn old_row(top: Option<u32>, end: u32, weight: Option<u32>) -> SpanRow {
        let link = |depth| Link { depth, id: u64::from(depth) + 1 };
        let copy = weight.map(|weight| (7u64, Extent::first(1), Extent::first(1), weight));
        let row = (SpanKey { cell: 0, node: link(end) }, Vec::from_iter(top.map(link)), copy, None::<()>);
        SpanRow::decode(&postcard::to_stdvec(&vec![row]).unwrap()).unwrap().remove(0)
    }

    #[test]
    fn a_hole_that_format_3_left_for_a_large_span_is_no_flaw() {
        let (hole, parts) =
            (old_row(None, 9, None), [old_row(None, 4, Some(60)), old_row(Some(4), 9, Some(60))]);
        assert!(!lacks_copies(&hole, &parts.each_ref(), 100));
        assert!(lacks_copies(&hole, &parts.each_ref(), 120));
        assert!(lacks_copies(&SpanRow { job: 1, ..hole }, &parts.each_ref(), 100));
    }
}
