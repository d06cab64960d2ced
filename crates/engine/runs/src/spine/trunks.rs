//! Copies the stretches of lasting paths that promotions have broken up, and shortens the rows that lead through them.
//!
//! ```text
//! exits    high, cell, loose, cell, loose, cell | high, cell | high ...
//! after    high with its trunk                  | high, cell | high ...
//! ```
//!
//! A trunk is named first by the row of its last node. The rows below take it from there.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::gather::Gatherer;
use super::{Made, rows, rows_for};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::cells::Rules;
use crate::cells::build::write_chain;
use crate::cells::format::{CopyFrames, PageFence};
use crate::cells::label::Cell;
use crate::format::cell_runs::RunsManifest;
use crate::format::spine::{Exit, SpineRow, TrunkPage};
use crate::lsm::table::Writer;
use crate::skiptree::Link;

/// The rest wait for the next job, so that new rows do not wait long.
const MOST_TRUNKS: usize = 128;
const TRUNKS_IN_FLIGHT: usize = 4;
/// A job's memory holds so many trunks' nodes. They exist twice while a trunk is made, and the gatherer has two caches.
const TRUNKS_IN_MEMORY: usize = 2 * TRUNKS_IN_FLIGHT + 2;
/// With more, a job has no use for it.
pub const TRUNK_JOB_BYTES: u64 = TRUNKS_IN_MEMORY as u64 * (24 << 20);

/// A row, and whether the spine lacks it as it is.
struct Draft {
    row: SpineRow,
    is_new: bool,
}

/// The rows that the waiting tops lack, and those that trunks now shorten, in the order of their keys. With each new trunk's size.
#[boxed]
pub async fn rows_with_trunks(
    tree: &Tree,
    manifest: &RunsManifest,
    (rules, most_bytes): (Rules, usize),
    writer: &Writer,
) -> Result<(Made, Vec<u64>)> {
    let (rules, tops, mut drafts) = (&rules, &manifest.tops, BTreeMap::new());
    let Made { rows, mut put_off } = rows_for(tree, manifest, tops, most_bytes / 4).await?;
    for row in rows {
        drafts.insert(row.cell, Draft { row, is_new: true });
    }
    add_stored(tree, manifest, tops.to_vec(), &mut drafts).await?;
    // For each top, the greatest depth that is known to descend from it.
    let mut reach = BTreeMap::new();
    for Draft { row, .. } in drafts.values() {
        for top in row.top().iter().chain(&row.links) {
            let known = reach.entry(*top).or_insert(0);
            *known = row.exits[0].node.depth.max(*known);
        }
    }
    add_stored(tree, manifest, reach.keys().copied().collect(), &mut drafts).await?;
    // A row goes on in that of its last exit. No window names that top if it is loose, or if its cell is tiny.
    let ends = reach.keys().copied().filter(|top| !drafts.contains_key(&Cell::under(top.id).0)).collect_vec();
    let of_ends = rows_for(tree, manifest, &ends, most_bytes / 4).await?;
    put_off.extend(of_ends.put_off);
    for row in of_ends.rows {
        drafts.entry(row.cell).or_insert(Draft { row, is_new: true });
    }

    // Nearly all of a path's rivals have died out a quarter of a cell further down.
    let (lasting, mut due) = (1 << rules.top_level.saturating_sub(2), BTreeMap::new());
    for Draft { row, .. } in drafts.values() {
        let reach = row.top().and_then(|top| reach.get(&top)).copied().unwrap_or(0);
        for stretch in broken_stretches(row, rules) {
            let end = row.exits[stretch.start].node;
            if end.depth.saturating_add(lasting) <= reach {
                let exits = || row.exits[stretch.start..].to_vec();
                let own =
                    || SpineRow { cell: Cell::under(end.id).0, exits: exits(), links: row.links.clone() };
                due.entry(end).or_insert_with(|| (own(), stretch.len()));
            }
        }
    }
    add_stored(tree, manifest, due.keys().copied().collect(), &mut drafts).await?;
    let named = drafts.values().flat_map(|draft| &draft.row.exits).filter(|exit| !exit.trunk.is_empty());
    let mut trunks: BTreeMap<_, _> = named.map(|exit| (exit.node, exit.trunk.clone())).collect();

    // A trunk whose hash is another cell's would have no row to name it, and be made again and again.
    let has_room = |end: &Link, cell| drafts.get(&cell).is_none_or(|own: &Draft| own.row.top() == Some(*end));
    due.retain(|end, (row, _)| !trunks.contains_key(end) && has_room(end, row.cell));
    let gatherer = &Gatherer::new(tree, manifest, most_bytes / TRUNKS_IN_MEMORY);
    let copy = |(end, (row, exits)): (Link, (SpineRow, usize))| async move {
        let pages = write(gatherer, &row.exits[..exits], row.exits.get(exits), *rules, writer).await?;
        Result::<_>::Ok(pages.map(|pages| (end, row, pages)))
    };
    let copies = stream::iter(due).take(MOST_TRUNKS).map(copy).buffered(TRUNKS_IN_FLIGHT);
    let mut sizes = Vec::new();
    for (end, row, (pages, bytes)) in copies.try_collect::<Vec<_>>().await?.into_iter().flatten() {
        trunks.insert(end, pages);
        sizes.push(bytes);
        drafts.entry(row.cell).or_insert(Draft { row, is_new: true });
    }

    for Draft { row, is_new } in drafts.values_mut() {
        for stretch in broken_stretches(row, rules).into_iter().rev() {
            if let Some(pages) = trunks.get(&row.exits[stretch.start].node) {
                row.exits.drain(stretch.start + 1..stretch.end);
                (row.exits[stretch.start].trunk, *is_new) = (pages.clone(), true);
            }
        }
    }
    let rows = drafts.into_values().filter(|draft| draft.is_new).map(|draft| draft.row).collect();
    Ok((Made { rows, put_off }, sizes))
}

async fn add_stored(
    tree: &Tree,
    manifest: &RunsManifest,
    tops: Vec<Link>,
    drafts: &mut BTreeMap<u32, Draft>,
) -> Result<()> {
    let cells = tops.iter().map(|top| Cell::under(top.id)).filter(|cell| !drafts.contains_key(&cell.0));
    for row in rows(tree, manifest, &cells.collect_vec(), &Trace::default()).await?.into_iter().flatten() {
        drafts.insert(row.cell, Draft { row, is_new: false });
    }
    Ok(())
}

/// The places of the exits from a high one up to the next or to the root, wherever there are several.
fn broken_stretches(row: &SpineRow, rules: &Rules) -> Vec<Range<usize>> {
    let highs = row.exits.iter().positions(|exit| rules.is_high(exit.node.id));
    let bounds = highs.chain(row.links.is_empty().then_some(row.exits.len()));
    bounds.tuple_windows().map(|(start, end)| start..end).filter(|stretch| stretch.len() > 1).collect()
}

/// Its pages and its size. `None` if the nodes are not to be had cheaply.
async fn write(
    gatherer: &Gatherer<'_>,
    exits: &[Exit],
    above: Option<&Exit>,
    rules: Rules,
    writer: &Writer,
) -> Result<Option<(Vec<TrunkPage>, u64)>> {
    let Some((ids, payloads)) = gatherer.gather(exits, above).await? else { return Ok(None) };
    let parent = above.map(|above| above.node);
    let (bytes, mut end) = (payloads.byte_len(), parent.map_or(0, |parent| parent.depth + 1));
    let encode = move |file| {
        let written = write_chain(parent, &ids, &payloads, rules);
        let page = |&PageFence { nodes, extent, copy, .. }: &PageFence| {
            end += nodes;
            let copy =
                copy.map(|CopyFrames { head, digest_keys, keys, body }| [head, digest_keys, keys, body]);
            TrunkPage { depths: end - nodes..end, file, extent, copy }
        };
        ((written.index.pages.iter().map(page).collect(), written.bytes.len() as u64), written.bytes)
    };
    writer.value_file(bytes, encode).await.map(Some)
}
