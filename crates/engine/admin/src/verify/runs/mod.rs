//! Checks the levels that are sorted by cell against the blocks: the runs' `pages`, and the spine's `rows`.
//!
//! A run may lack any node, since merges drop dead ends. So only what it has is checked. Beside a live cluster, a file that
//! a merge has replaced meanwhile is no damage, and what has replaced a run waits for the next check.

mod pages;
mod rows;
pub(super) mod sums;

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rootline_protocol::Result;

pub use self::rows::{Spine, check as check_spine};
use super::as_problem;
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::base::wire::unframe;
use crate::catalog::Tree;
use crate::format::cell_runs::Slots;
use crate::format::file::Extent;
use crate::format::names::Folder;
use crate::runs::labels;
use crate::skiptree::Link;
use crate::store::Fetched;

pub enum Checked {
    /// One that has a sound checksum was written by a later version.
    UnreadableManifest {
        problem: String,
        has_sound_checksum: bool,
    },
    Read(Box<Flaws>),
}

pub struct Flaws {
    pub files: u64,
    pub pages: u64,
    /// Of the manifest that they are in.
    pub first_job: u64,
    /// What is wrong with each such file of a run.
    pub of_runs: BTreeMap<u64, String>,
    pub left_out: Option<String>,
    pub given_up: Option<String>,
    pub spine: Spine,
    /// Of the cells that are worth a row, in order.
    pub tops: Vec<Link>,
}

/// The primary data must be sound.
pub async fn check(tree: &Arc<Tree>) -> Result<Checked> {
    let (folder, trace) = (Folder::Runs(tree.id), &Trace::default());
    let manifest = match tree.runs_manifest.reload(trace).await {
        Ok(manifest) => manifest,
        Err(error) => {
            // guard later-manifests-stay: `has_sound_checksum(tree, folder).await?` -> `$ && false`
            let (problem, has_sound_checksum) = (as_problem(error)?, has_sound_checksum(tree, folder).await?);
            return Ok(Checked::UnreadableManifest { problem, has_sound_checksum });
        }
    };
    let pages::Found { pages, mut faults, tops } = pages::check(tree, &manifest).await?;
    // A window has the rows made of only some of its cells, and a merge of only some promoted ones.
    let rules = labels::rules(tree);
    let due = tops
        .iter()
        .filter(|top| top.tier > 0 && rules.is_high(top.node.id))
        .map(|top| top.node)
        .collect_vec();
    let spine = check_spine(tree, manifest.first_job, &due).await?;
    let now = tree.runs_manifest.reload(trace).await?;
    faults.retain(|number, _| now.files().any(|file| file.number == *number));
    Ok(Checked::Read(Box::new(Flaws {
        files: manifest.file_count(),
        pages,
        first_job: manifest.first_job,
        of_runs: faults,
        left_out: describe(folder, &now.left_out),
        given_up: (now.failing.given_up_ms > 0).then(|| {
            format!("{} has given up jobs that kept failing, or had too little memory", folder.manifest())
        }),
        spine,
        tops: tops.into_iter().map(|top| top.node).sorted().dedup().collect(),
    })))
}

fn describe(folder: Folder, left_out: &Slots) -> Option<String> {
    let slots: u64 = left_out.0.iter().flat_map(|own| own.iter()).map(|slots| slots.end - slots.start).sum();
    (slots > 0).then(|| format!("{} leaves out {slots} commits whose blocks were damaged", folder.manifest()))
}

/// Then a later version wrote the manifest, and it must stay.
async fn has_sound_checksum(tree: &Tree, folder: Folder) -> Result<bool> {
    let (path, is_sound) = (folder.manifest(), |read: Fetched| unframe(&read.bytes).map(drop));
    let read = tree.storage.store.read(&path, Extent::first(u32::MAX), &Trace::default(), is_sound).await;
    Ok(damage(read)?.is_ok())
}

/// Tells damage, which is a finding, from a check that could not be made.
fn damage<T>(read: Outcome<T>) -> Result<Outcome<T>> {
    match read {
        Err(fault) if !fault.is_damage() => Err(fault.into()),
        read => Ok(read),
    }
}
