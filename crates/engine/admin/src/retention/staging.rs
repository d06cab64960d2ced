//! Makes the staged incarnation: gathers marked runs into rewrites, and their results into manifests.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use rootline_protocol::{Error, Result};

use super::marking::MarkedRun;
use super::rewrite::{RewriteTask, Rewritten};
use super::sweep::{Counts, Sweep, Swept};
use super::tasks::{Tasks, Work};
use crate::backup::copy_fences;
use crate::base::Trace;
use crate::catalog::{Cut, Tree};
use crate::format::life::KeptKinds;
use crate::format::manifest::Manifest;
use crate::format::names::job_of;
use crate::format::tally::{KindCount, are_few};
use crate::jobs::note_manifest;
use crate::lsm::table::Writer;

/// A rewrite reads no more, however little they keep, so that it is soon done.
const MOST_RUNS_IN_A_TASK: usize = 16;
/// The memory of a rewrite that makes a full run, in multiples of that run's bytes.
const FULL_TASK: u64 = 3;
const PARTITIONS_IN_FLIGHT: usize = 16;
const FILES_IN_FLIGHT: usize = 64;

struct Staging<'a> {
    tasks: &'a Arc<Tasks>,
    tree: &'a Tree,
    staged: &'a Tree,
    /// For each partition, the next rewrite and how many runs it has so far.
    gathered: Vec<Option<(RewriteTask, usize)>>,
    running: FuturesUnordered<BoxFuture<'static, Result<(u16, Rewritten)>>>,
    manifests: Vec<Manifest>,
}

/// Afterwards `staged` has the kept nodes of `tree`, and no levels.
pub async fn stage(tasks: &Arc<Tasks>, tree: &Arc<Tree>, staged: &Tree, keep: &KeptKinds) -> Result<Counts> {
    let begin = || Staging {
        tasks,
        tree,
        staged,
        gathered: (0..tree.partition_count()).map(|_| None).collect(),
        running: FuturesUnordered::new(),
        manifests: vec![Manifest::default(); tree.partition_count().into()],
    };
    let (mut sweep, mut staging) = (Sweep::new(tasks, tree, keep, false).await?, begin());
    // The copy has no ties, so it would hide an orphan.
    let views = Vec::from_iter((0..tree.partition_count()).map(|number| tree.partition(number).known()));
    // guard prunings-check-ties: drop
    tree.check_ties(&views, &Cut::of(&views), &Trace::default()).await?;
    loop {
        match sweep.next().await? {
            Swept::Run(run) => staging.add(run).await?,
            Swept::Again => {
                // Their files are orphans, which are sought only once.
                staging.wait_for_all_but(0).await?;
                staging = begin();
            }
            Swept::End(counts) => return staging.finish().await.map(|()| counts),
        }
    }
}

/// Whether a leader can go on with this copy. An earlier leader's manifest stays, though it may have landed in an older copy
/// of the store than its files. The check would find that only at the very end.
pub async fn has_its_files(staged: &Tree) -> Result<bool> {
    let (store, mut paths) = (&staged.storage.store, Vec::new());
    for key in (0..staged.partition_count()).map(|number| staged.key(number)) {
        let manifest: Manifest = store.load(&key.manifest(), &Trace::default()).await?;
        let files = manifest.runs.iter().flat_map(|run| &run.files);
        paths.extend(files.map(|file| key.folder().data(file.name).path()));
    }
    let looks = Vec::from_iter(paths.iter().map(|path| store.lists(path).boxed()));
    stream::iter(looks).buffer_unordered(FILES_IN_FLIGHT).try_all(std::future::ready).await
}

impl Staging<'_> {
    async fn add(&mut self, run: MarkedRun) -> Result<()> {
        let (partition, slots) = (run.facts.partition, run.facts.slots.clone());
        let gathered = &mut self.gathered[usize::from(partition)];
        let (task, runs) = gathered.get_or_insert_with(|| {
            (
                RewriteTask {
                    staged: self.staged.id,
                    is_first: self.tree.life().pruned.is_empty(),
                    slots: slots.clone(),
                    ..RewriteTask::default()
                },
                0,
            )
        });
        (task.slots.start, *runs) = (slots.start, *runs + 1);
        task.bytes += run.facts.bytes.div_ceil(run.nodes.max(1)) * run.kept_nodes();
        Arc::make_mut(&mut task.kept).extend(run.kept);

        let full_bytes = FULL_TASK * self.tree.storage.settings.log_bytes;
        let is_due = |(task, runs): &mut (RewriteTask, usize)| {
            slots.start == 0 || *runs >= MOST_RUNS_IN_A_TASK || task.memory_bytes() >= full_bytes
        };
        if let Some((mut task, _)) = gathered.take_if(is_due) {
            Arc::make_mut(&mut task.kept).sort_by_key(|ids| ids.start);
            let rewritten = self.tasks.start(self.tree, partition, Work::Rewrite(task));
            self.running.push(rewritten.map_ok(move |rewritten| (partition, rewritten)).boxed());
        }
        self.wait_for_all_but(self.tasks.width()).await
    }

    async fn wait_for_all_but(&mut self, count: usize) -> Result<()> {
        while self.running.len() > count
            && let Some((number, Rewritten { run, tally, kinds })) = self.running.try_next().await?
        {
            let manifest = &mut self.manifests[usize::from(number)];
            // An earlier leader may have numbered it.
            run.files.iter().for_each(|file| manifest.jobs.catch_up(job_of(file.name) + 1));
            manifest.replace_runs(run);
            manifest.tally.add_nodes(&tally);
            kinds
                .into_iter()
                .for_each(|(kind, events)| *manifest.tally.kinds.entry(kind).or_default() += events);
            if !are_few(&manifest.tally.kinds) {
                let kinds = std::mem::take(&mut manifest.tally.kinds).into_iter();
                let rows = kinds.map(|(kind, events)| KindCount { kind: kind.into(), events }).collect();
                let writer = Writer::new(self.staged.partition(number).files(), self.tasks.next_job());
                manifest.kinds.add_run(writer.run::<KindCount>(rows).await?);
            }
        }
        Ok(())
    }

    async fn finish(mut self) -> Result<()> {
        self.wait_for_all_but(0).await?;
        let Staging { tasks, tree, staged, manifests, .. } = self;
        let write =
            |(number, manifest)| write_manifest(tree, staged, number, manifest, tasks.next_job()).boxed();
        let writes = Vec::from_iter((0..).zip(manifests).map(write));
        stream::iter(writes).buffer_unordered(PARTITIONS_IN_FLIGHT).try_collect().await
    }
}

/// The partition keeps its slots' numbers and its epochs, so a backup can tell that it has the same appends.
async fn write_manifest(
    tree: &Tree,
    staged: &Tree,
    number: u16,
    runs: Manifest,
    next_job: u64,
) -> Result<()> {
    let (storage, view, key) = (&tree.storage, tree.partition(number).known(), staged.key(number));
    let Manifest { floor, streams, epoch, .. } = *view.manifest;
    if floor == 0 {
        return Ok(());
    }
    copy_fences(storage, &view, staged.id).await?;
    let mut manifest = Manifest { floor, streams, epoch, ..runs };
    manifest.jobs.catch_up(next_job);
    manifest.log.folder_end = Some(floor);
    let create = |stored: &mut Manifest| {
        if stored.closed {
            return Err(Error::unavailable("another node has taken the pruning over"));
        } else if stored.version == 0 {
            stored.clone_from(&manifest);
        }
        // Under an earlier leader's manifest, this one's files are orphans.
        stored.jobs.catch_up(manifest.jobs.next);
        Ok(())
    };
    storage.store.swap(&key.manifest(), create).await?;
    note_manifest(storage, key, 1).await
}
