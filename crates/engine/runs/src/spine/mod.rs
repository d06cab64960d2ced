//! The spine, which says for a cell where its path has been before. `format/spine.rs` has its rows.
//!
//! Merges `build` the rows of the cells that begin in their runs, and a job of its own does so for the newest windows. That
//! job also shortens them with `trunks`, whose nodes it `gather`s from the runs. What always holds:
//! - A row is made from blocks' links, so its exits are true ancestors of its top whatever the labels and the runs say.
//! - A cell is only a hash. So a row is known to be a path's only if its top is known to be on that path.
//! - A row that is missing or damaged costs a query the head of the top's block.

mod build;
mod gather;
mod trunks;

pub use build::{Made, rows_for};
use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result};
use rustc_hash::FxHashSet;
pub use trunks::{TRUNK_JOB_BYTES, rows_with_trunks};

use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::catalog::Tree;
use crate::cells::Rules;
use crate::cells::label::Cell;
use crate::format::cell_runs::RunsManifest;
use crate::format::names::Folder;
use crate::format::spine::SpineRow;
use crate::format::table::{Row, Segment, Table};
use crate::lsm::table::{Files, ReadTable};
use crate::span::usable;

/// A row ends at a node that is so many levels higher than a top need be. So it has about 32 exits.
const ROW_LEVELS: u32 = 5;

pub fn ends_rows(id: NodeId, rules: &Rules) -> bool {
    rules.levels.of(id) >= rules.top_level + ROW_LEVELS
}

pub fn files(tree: &Tree) -> Files {
    Files { storage: tree.storage.clone(), folder: Folder::Runs(tree.id), is_lossy: true }
}

/// The row under each cell's hash, in the `manifest` or a later version of its spine. Damage reads as absence.
pub async fn rows(
    tree: &Tree,
    manifest: &RunsManifest,
    cells: &[Cell],
    trace: &Trace,
) -> Result<Vec<Option<SpineRow>>> {
    // A long job outlasts the files of its own version. Each lookup would take a listing, and each walk go up to the root.
    tree.runs_manifest.renew(trace);
    let (known, spine_of) =
        (tree.runs_manifest.known(), |it: &RunsManifest| (it.first_job, it.trunks.first_job));
    let is_later = known.version > manifest.version && spine_of(&known) == spine_of(manifest);
    let manifest = if is_later { &known } else { manifest };
    let keys = cells.iter().map(|cell| (cell.0, Some(cell.0.into()))).collect_vec();
    let found = manifest.spine.get(&files(tree), &keys, trace).await;
    Ok(usable(tree, found)?.unwrap_or_else(|| vec![None; cells.len()]))
}

/// One query's lookups. They follow one another, so each would wait anew for a segment that cannot be read.
#[derive(Default)]
pub struct Reader {
    unreadable: Mutex<FxHashSet<u64>>,
}

impl Reader {
    /// As [`rows`].
    pub async fn row(
        &self,
        tree: &Tree,
        manifest: &RunsManifest,
        cell: Cell,
        trace: &Trace,
    ) -> Result<Option<SpineRow>> {
        let (files, keys) = (&Files { is_lossy: false, ..files(tree) }, &[(cell.0, Some(cell.0.into()))]);
        let read = |segment: &Segment<u32>| {
            let (name, trace) = (segment.name, trace.fork());
            let alone = Table::<SpineRow> { runs: vec![vec![segment.clone()]], merging: Vec::new() };
            async move {
                let found = usable(tree, alone.get(files, keys, &trace).await)?;
                if found.is_none() {
                    self.unreadable.lock().insert(name);
                }
                Result::<_>::Ok(found.and_then(|mut rows| rows.pop()?))
            }
        };
        let may_have_it = |segment: &&Segment<u32>| {
            (segment.first..=segment.last).contains(&cell.0)
                && !self.unreadable.lock().contains(&segment.name)
        };
        let reads = manifest.spine.segments().filter(may_have_it).map(read).collect_vec();
        let best = |mut row: SpineRow, other: SpineRow| {
            row.absorb(&other);
            row
        };
        Ok(try_join_all(reads).await?.into_iter().flatten().reduce(best))
    }
}

/// Reads what any lookup starts with.
pub async fn open(tree: &Tree, manifest: &RunsManifest, trace: &Trace) -> Outcome<()> {
    manifest.spine.open_lone(&files(tree), trace).await
}
