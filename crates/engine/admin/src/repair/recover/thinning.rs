//! Writes a partition's runs again without the nodes that it gives up, and counts what is left.
//!
//! Each file that loses nodes is set aside first. The new ones belong to claimed jobs, as a merge's do, and the swap that cuts
//! the log publishes them. If an archived run loses nodes, all runs return to the manifest, and are archived again from there.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::merged_orphans::MergedLoss;
use crate::backup::data_files;
use crate::base::fault::broken_links;
use crate::base::{Trace, id};
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::format::file::Item;
use crate::format::manifest::{Manifest, Run, Work};
use crate::format::names::FileName;
use crate::format::rows::{Row, cut_epoch, indexed_node};
use crate::format::soundness::if_sound;
use crate::format::tally::{KindCount, are_few};
use crate::lsm::run_writer::RunWriter;
use crate::lsm::table::Writer;
use crate::lsm::{Source, View, scan};
use crate::repair::cuts::has_log_of;
use crate::retention::{Indexed, truncate};
use crate::verify::fences;

/// No roster has it, so compact nodes revoke its claims once the partition has thawed.
const HOLDER: u64 = 0;
const RUNS_IN_FLIGHT: usize = 4;
const FILES_IN_FLIGHT: usize = 16;

pub struct Thinned {
    /// The manifest in which its jobs were claimed, and what is to become of that one's runs and totals.
    before: Manifest,
    after: Manifest,
    jobs: Vec<u64>,
    replaced: Vec<u64>,
}

impl Thinned {
    /// Says whether the manifest is still one that it can take the place of.
    pub fn publish(&self, manifest: &mut Manifest) -> bool {
        let (Thinned { before, after, jobs, replaced }, claims) = (self, &manifest.jobs.claims);
        if (&manifest.runs, &manifest.archive) != (&before.runs, &before.archive)
            || !jobs.iter().all(|&job| claims.iter().any(|claim| claim.job == job))
        {
            return false;
        }
        let Manifest { runs, archive, inherited_below, tally, kinds, epoch, .. } = after.clone();
        *manifest = Manifest { runs, archive, inherited_below, tally, kinds, epoch, ..manifest.clone() };
        jobs.iter().for_each(|&job| _ = manifest.jobs.release(job));
        manifest.jobs.revoke(|_| true);
        manifest.jobs.discard_files(replaced.iter().copied());
        // A restored slot may still lie where the epoch's fence goes.
        manifest.jobs.spare_slot(epoch.start);
        true
    }
}

struct Thinning<'a> {
    tree: &'a Tree,
    view: &'a View,
    loss: &'a MergedLoss,
}

/// `None` if the partition has changed since the `view`.
#[boxed]
pub async fn write(
    tree: &Tree,
    view: &View,
    loss: &MergedLoss,
    unmerged_epochs: &BTreeSet<u64>,
) -> Result<Option<Thinned>> {
    let (thinning, partition) = (Thinning { tree, view, loss }, tree.partition(view.key.number));
    let mut runs = partition.up_to(view.manifest.floor).runs_from(0, usize::MAX, &Trace::default()).await?;
    let later = runs.split_off(runs.partition_point(|run| run.slots.end <= loss.epoch.start));
    let Some((before, jobs)) = thinning.claim(later.len() + 1).await? else { return Ok(None) };

    let mut cut_epochs = thinning.cut_epochs(unmerged_epochs).await?;
    let thin = |(run, &job)| thinning.thin(run, job, std::mem::take(&mut cut_epochs));
    let thinned = stream::iter(later.iter().zip(&jobs).map(thin).collect_vec()).buffered(RUNS_IN_FLIGHT);
    runs.extend(thinned.try_collect::<Vec<_>>().await?);

    let mut after = Manifest { epoch: loss.epoch, runs, ..before.clone() };
    thinning.count_again(&mut after, jobs[later.len()]).await?;
    if loss.epoch.start < before.archive.end {
        (after.archive, after.inherited_below) = (Default::default(), after.floor);
    }
    after.runs.retain(|run| run.slots.start >= after.archive.end);
    let replaced = &thinning.files_of(&before).await? - &thinning.files_of(&after).await?;
    Ok(Some(Thinned { before, after, jobs, replaced: replaced.into_iter().collect() }))
}

impl Thinning<'_> {
    /// Revokes the nodes' jobs, whose inputs are about to change.
    async fn claim(&self, count: usize) -> Result<Option<(Manifest, Vec<u64>)>> {
        let (Thinning { tree, view, loss }, seen) = (self, &self.view.manifest);
        let (token, now_ms) = (tree.storage.runtime.random(), tree.storage.runtime.unix_ms());
        let own = |manifest: &Manifest| {
            manifest
                .jobs
                .claims
                .iter()
                .filter(|claim| claim.token == token)
                .map(|claim| claim.job)
                .collect_vec()
        };
        let claim = |manifest: &mut Manifest| {
            let is_as_seen = has_log_of(view, manifest)
                && (&manifest.runs, manifest.archive.end) == (&seen.runs, seen.archive.end);
            if is_as_seen && own(manifest).is_empty() {
                manifest.jobs.revoke(|claim| claim.holder != HOLDER);
                manifest.jobs.catch_up(now_ms);
                (0..count).for_each(|_| {
                    manifest.jobs.claim(token, HOLDER, Work::Merge(loss.epoch.start..seen.floor))
                });
            }
            Ok(())
        };
        let manifest = tree.storage.store.swap(&view.key.manifest(), claim).await?;
        let jobs = own(&manifest);
        Ok((jobs.len() == count && manifest.runs == seen.runs).then_some((manifest, jobs)))
    }

    /// The rows that outdate every tie to the slots from the first thinned one on.
    async fn cut_epochs(&self, unmerged: &BTreeSet<u64>) -> Result<Vec<Row>> {
        let (Thinning { tree, view, loss }, start) = (self, self.loss.epoch.start);
        let (fences, _damaged) = fences::read_all(&tree.partition(view.key.number)).await?;
        let later = fences.range(start..).map(|(_, epoch)| epoch).chain([&view.manifest.epoch]);
        let ids = later.flat_map(|epoch| [epoch.id, epoch.follows]).chain([loss.epoch.follows]);
        Ok(ids.chain(unmerged.iter().copied()).map(|id| cut_epoch(id, start)).collect())
    }

    #[boxed]
    async fn thin(&self, run: &Run, job: u64, new_rows: Vec<Row>) -> Result<Run> {
        let (Thinning { tree, view, loss }, storage) = (self, &self.tree.storage);
        if !self.set_aside(run).await? && new_rows.is_empty() {
            return Ok(run.clone());
        }
        let mut writer =
            RunWriter::new(storage.clone(), view.key, tree.levels(), job, storage.settings.rare_kinds_share);
        // A block that is cut gets new rows. This has its first id, by its stream.
        let (mut index, mut cut_blocks) = (Indexed::of(new_rows), BTreeMap::new());
        let mut items = scan::items(storage, view.run_sources(run));
        while let Some(window) = items.try_next().await? {
            for item in window {
                let (first, end) = (item.first_id(), loss.ends.of(item.first_id()));
                let block = match item {
                    Item::Seal(_) if first <= end => {
                        writer.push_item(item).await?;
                        continue;
                    }
                    Item::Block(block) if block.head.ids().end <= end => block,
                    Item::Block(block) if first < end => {
                        cut_blocks.insert(id::stream_start(first), first);
                        let kept = truncate(&block, end, run.stamp());
                        kept.filter(|kept| index.add(kept, tree.levels()).is_some())
                            .ok_or_else(|| broken_links(first))?
                    }
                    _ => continue,
                };
                writer.push_item(Item::Block(block)).await?;
            }
        }
        let stays = |row: &Row| match indexed_node(row) {
            Some(id) => id < cut_blocks.get(&id::stream_start(id)).copied().unwrap_or(loss.ends.of(id)),
            None => true,
        };
        let (mut added, mut rows) =
            (BTreeSet::from_iter(index.rows), scan::rows(storage, view.run_sources(run)));
        while let Some(mut window) = rows.try_next().await? {
            window.retain(|row| stays(row) && !added.contains(row));
            if let Some(&last) = window.last() {
                window.extend(added.extract_if(..last, |_| true));
                window.sort();
                writer.push_rows(&window).await?;
            }
        }
        writer.push_rows(&Vec::from_iter(added)).await?;
        let (files, sum) = writer.finish().await?;
        Ok(Run { files, sum, ..run.clone() })
    }

    /// Copies the run's files that lose nodes, and says whether it has any.
    async fn set_aside(&self, run: &Run) -> Result<bool> {
        let (storage, mut has_any) = (&self.tree.storage, false);
        for source in self.view.run_sources(run) {
            let index = source.index(storage, &Trace::default()).await?;
            if index.blocks.iter().any(|entry| entry.ids().end > self.loss.ends.of(entry.first_id)) {
                let bytes = storage.store.read_whole(source.file, if_sound).await?;
                storage.store.upload(&self.view.key.set_aside(xxh3_64(&bytes)), bytes).await?;
                has_any = true;
            }
        }
        Ok(has_any)
    }

    /// From the heads of all runs, since nothing else tells the greatest depth that is left.
    #[boxed]
    async fn count_again(&self, manifest: &mut Manifest, job: u64) -> Result<()> {
        let (Thinning { tree, view, loss }, storage) = (self, &self.tree.storage);
        let read = async |source: Source| {
            let index = source.index(storage, &Trace::default()).await?;
            let heads = index.blocks.iter().filter(|entry| !entry.is_seal()).map(|entry| entry.head);
            storage.store.read_frames(source.file, heads.collect(), |frame| Head::decode(&frame)).await
        };
        let reads = manifest.runs.iter().flat_map(|run| view.run_sources(run)).map(read).collect_vec();
        let (mut files, mut totals) =
            (stream::iter(reads).buffered(FILES_IN_FLIGHT), Indexed::of(Vec::new()));
        while let Some(heads) = files.try_next().await? {
            for head in heads {
                totals.count(&head, tree.levels()).ok_or_else(|| broken_links(head.ids().start))?;
            }
        }
        if totals.tally.nodes() + loss.given_up_nodes != manifest.tally.nodes() {
            let manifest = view.key.manifest();
            return Err(Code::Corrupt.error(format!("the files of {manifest} do not add up to its totals")));
        }
        (manifest.tally, manifest.kinds) = (totals.tally, Default::default());
        if are_few(&totals.kinds.events) {
            manifest.tally.kinds = totals.kinds.events;
        } else {
            let rows =
                totals.kinds.events.into_iter().map(|(kind, events)| KindCount { kind: kind.into(), events });
            let writer = Writer::new(tree.partition(view.key.number).files(), job);
            manifest.kinds.add_run(writer.run::<KindCount>(rows.collect()).await?);
        }
        Ok(())
    }

    async fn files_of(&self, manifest: &Manifest) -> Result<BTreeSet<u64>> {
        let files = data_files(&self.tree.storage, self.view.key, manifest.clone().into()).await?;
        let number = |name| if let FileName::Data(number) = name { Some(number) } else { None };
        Ok(files.iter().filter_map(|file| number(file.name)).collect())
    }
}
