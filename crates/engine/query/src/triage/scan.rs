//! Adds some of a tree's nodes to a summary. It reads each file's index, and the excerpts of its crashes.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Keys, Result, Signature};

use super::Grouping;
use crate::format::bug_table::{Commit, Group, Sample, Summary};
use crate::lsm::{FileBlocks, Region};
use crate::query::Selector;
use crate::query::across::{Hits, Scan, Survey, Wanted, all_blocks};

pub const FILES_IN_FLIGHT: usize = 128;
/// Masking a byte takes about as long as decoding this many.
const MASKING_COST: usize = 16;
const CURE: &str = "there are too many signatures, so add a rule that masks what varies in these crashes";

#[boxed]
pub async fn add(
    survey: &Arc<Survey>,
    grouping: &Grouping,
    earlier: &Summary,
    regions: Vec<Region>,
) -> Result<Summary> {
    survey.keep(earlier.memory_bytes(), CURE)?;
    let (all, runtime) = (Arc::new(Mutex::new(earlier.clone())), survey.tree.storage.runtime.clone());

    let (for_files, sampled) = (runtime.clone(), all.clone());
    let sample = move |blocks: FileBlocks| {
        let (all, nodes) =
            (sampled.clone(), blocks.wanted.iter().map(|(_, ids)| ids.end - ids.start).sum::<u64>());
        for_files.start_computing(nodes as usize, move || {
            add_controls(&all, &blocks);
            Ok(blocks)
        })
    };
    let files =
        all_blocks(regions, None, FILES_IN_FLIGHT).map_ok(sample).try_buffer_unordered(runtime.cores());

    let (for_hits, grouping_of_hits, counted) = (survey.clone(), Arc::new(grouping.clone()), all.clone());
    let count = move |found: Vec<Hits>| {
        let (survey, grouping, all) = (for_hits.clone(), grouping_of_hits.clone(), counted.clone());
        let bytes: usize = found.iter().map(|hits| hits.rows.memory_bytes()).sum();
        runtime.start_computing(MASKING_COST * bytes, move || add_crashes(&survey, &grouping, &all, &found))
    };
    let scan = Scan::new(survey, Selector::new(grouping.filter(), true).with_keys(Keys::None), Wanted::All);
    scan.run(files.boxed(), FILES_IN_FLIGHT, count).try_collect::<()>().await?;
    Ok(std::mem::take(&mut *all.lock()))
}

/// A file that a merge has just written may add some nodes that were committed after the regions.
fn add_controls(all: &Mutex<Summary>, blocks: &FileBlocks) {
    let before = all.lock().controls.clone();
    let mut controls = before.clone();
    controls.extend(blocks.wanted.iter().flat_map(|(_, ids)| ids.clone()));
    if controls != before {
        all.lock().controls.extend(controls.ids().iter().copied());
    }
}

fn add_crashes(survey: &Survey, grouping: &Grouping, all: &Mutex<Summary>, found: &[Hits]) -> Result<()> {
    let mut own = Summary::default();
    for hits in found {
        for (row, payload) in hits.rows.payloads.iter().enumerate() {
            let (node, stamp) = (hits.link(row), hits.stamps[row]);
            if grouping.skipped.contains(&node.id) {
                continue;
            }
            let era = survey.tree.era(node.id, stamp.slot);
            let commit = Commit { era, ms: stamp.ms, slot: stamp.slot, id: node.id };
            for crash in payload.raw_events() {
                let text = grouping.rules.text_of_crash(crash.kind, crash.body);
                let (signature, shallowest, sample) =
                    (Signature::of(&text), (node.depth, node.id), Sample::of(node.id));
                let former = grouping.former_signatures(&crash, &text, signature).into_iter();
                own.renamings.extend(former.map(|former| (former, signature)));
                own.add(
                    signature,
                    Group { text, count: 1, first: commit, newest: commit, shallowest, sample },
                );
            }
        }
    }
    let rarest = own.groups.values().min_by_key(|group| group.count);
    let cure = rarest.map_or(CURE.to_owned(), |group| format!("{CURE}, such as {:?}", group.text));
    let mut all = all.lock();
    all.renamings.extend(own.renamings);
    survey.keep(own.groups.into_iter().map(|(signature, group)| all.add(signature, group)).sum(), &cure)
}
