//! Checks that the spine can be read, that each row names only ancestors of its top, and that no row is missing. Its
//! trunks are checked as the runs are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::Result;

use super::damage;
use super::pages::check_trunks;
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::catalog::Tree;
use crate::format::names::Folder;
use crate::format::spine::{Exit, SpineRow};
use crate::format::table::Segment;
use crate::lsm::table::{Files, ReadTable};
use crate::runs::cells::label::Cell;
use crate::runs::spine;
use crate::skiptree::Link;
use crate::verify::links::are_on_path;

const ROWS_IN_FLIGHT: usize = 64;

#[derive(Default)]
pub struct Spine {
    /// All that were met, lists and trunks among them.
    pub files: BTreeSet<u64>,
    /// Each names a file.
    pub damage: Vec<String>,
    pub missing: Option<String>,
}

impl Spine {
    pub fn problems(&self) -> impl Iterator<Item = String> {
        self.damage.iter().chain(&self.missing).cloned()
    }
}

/// The `due` tops were in runs of the manifest that began with `first_job`, so their rows are in every later version.
pub async fn check(tree: &Arc<Tree>, first_job: u64, due: &[Link]) -> Result<Spine> {
    let (files, trace) = (&Files { is_lossy: false, ..spine::files(tree) }, &Trace::default());
    let (mut found, mut cells, mut trunks) = (Spine::default(), BTreeSet::new(), BTreeMap::new());
    // Files that a merge replaces meanwhile are made up for by checking their replacements.
    let manifest = loop {
        let manifest = tree.runs_manifest.reload(trace).await?;
        let (mut segments, mut faults) = (manifest.spine.segments().cloned().collect_vec(), Vec::new());
        while let Some(segment) = segments.pop() {
            let flaw = match found.files.insert(segment.name) {
                _ if segment.is_list() => files
                    .list(&segment, trace)
                    .await
                    .map(|list| segments.extend(list.0.clone()))
                    .map(|()| None),
                true => check_file(tree, files, &segment, &mut cells, &mut trunks).await,
                false => Ok(None),
            };
            faults.extend(
                damage(flaw)?.unwrap_or_else(|fault| Some(fault.to_string())).map(|flaw| (segment, flaw)),
            );
        }
        let (now, mut is_outdated) = (tree.runs_manifest.reload(trace).await?, false);
        for (segment, flaw) in faults {
            match now.spine.top_of(&spine::files(tree), segment.name, &segment.first).await? {
                Some(_) if found.damage.contains(&flaw) => {}
                Some(_) => found.damage.push(flaw),
                None => is_outdated = true,
            }
        }
        if !is_outdated {
            break now;
        }
    };

    found.files.extend(trunks.keys());
    found.damage.extend(check_trunks(tree, trunks.values()).await?);

    let lacking = due.iter().copied().filter(|top| !cells.contains(&Cell::under(top.id).0)).collect_vec();
    // A path with very many cells gets no row.
    let is_possible = async |tops: &[Link]| {
        Result::<_>::Ok(!spine::rows_for(tree, &manifest, tops, usize::MAX).await?.rows.is_empty())
    };
    if found.damage.is_empty() && manifest.first_job == first_job {
        for tops in lacking.chunks(ROWS_IN_FLIGHT) {
            if is_possible(tops).await? {
                let manifest = Folder::Runs(tree.id).manifest();
                found.missing = Some(format!("rows are missing from the spine of {manifest}"));
                break;
            }
        }
    }
    Ok(found)
}

/// Adds the cells that have a row, and the exits that have a trunk, by its file. Says what is wrong, if a row is.
async fn check_file(
    tree: &Tree,
    files: &Files,
    file: &Segment<u32>,
    cells: &mut BTreeSet<u32>,
    trunks: &mut BTreeMap<u64, Exit>,
) -> Outcome<Option<String>> {
    let rows = files.all_rows::<SpineRow>(file).await?;
    cells.extend(rows.iter().map(|row| row.cell));
    for exit in rows.iter().flat_map(|row| &row.exits) {
        exit.trunk.first().map(|page| trunks.entry(page.file).or_insert_with(|| exit.clone()));
    }
    let checks = stream::iter(rows.iter().map(|row| is_right(tree, row)).collect_vec());
    let are_right = checks.buffer_unordered(ROWS_IN_FLIGHT).try_all(std::future::ready).await?;
    let path = files.folder.data(file.name).path();
    Ok((!are_right).then(|| format!("{path} has a row that is not that of its cell's path")))
}

async fn is_right(tree: &Tree, row: &SpineRow) -> Outcome<bool> {
    let nodes = row.exits.iter().map(|exit| exit.node).chain(row.links.iter().copied());
    Ok(row.top().is_some_and(|top| Cell::under(top.id).0 == row.cell)
        && are_on_path(tree, row.top(), nodes.collect()).await?)
}
