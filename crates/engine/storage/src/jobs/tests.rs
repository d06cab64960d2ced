//! Several workers fill and merge one table, and lose claims to one another.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rootline_protocol::{Result, Role};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::garbage::Collector;
use super::{Root, Worker};
use crate::base::fault::Outcome;
use crate::base::id::mix;
use crate::base::wire::{Reader, Writer as _};
use crate::base::{Settings, TableSettings, Trace, testing};
use crate::format::jobs::{Claim, Garbage, HasJobs, Jobs};
use crate::format::names::{FileName, Folder};
use crate::format::record::{Record, Versioned};
use crate::lsm::Storage;
use crate::lsm::table::{Files, Merge, MergeTable, Merged, ReadTable, Row, Segment, Table, Writer};

const FOLDER: Folder = Folder::Runs(1);
const BATCHES: u64 = 300;

#[derive(Clone, Debug, PartialEq)]
struct Number(u64);

impl Row for Number {
    type Key = u64;

    fn key(&self) -> u64 {
        self.0
    }

    fn hashes(&self) -> [Option<u64>; 2] {
        [Some(self.0), None]
    }

    fn encode(rows: &[Self], page: &mut Vec<u8>) {
        rows.iter().for_each(|row| page.number(row.0));
    }

    fn decode(page: &[u8]) -> Option<Vec<Self>> {
        let mut reader = Reader(page);
        Some(std::iter::from_fn(|| reader.number().map(Number)).collect())
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Numbers {
    version: u64,
    table: Table<Number>,
    added: BTreeSet<u64>,
    jobs: Jobs<Work>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Work {
    Add(u64),
    Merge(Merge),
}

enum Output {
    Run(Vec<Segment<u64>>),
    Merged(Merged<Number>),
}

impl Record for Numbers {
    const MAGIC: [u8; 4] = *b"TEST";
}

impl Versioned for Numbers {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

impl HasJobs for Numbers {
    type Work = Work;

    fn jobs(&self) -> &Jobs<Work> {
        &self.jobs
    }

    fn jobs_mut(&mut self) -> &mut Jobs<Work> {
        &mut self.jobs
    }
}

impl Root for Numbers {
    type Record = Numbers;
    type Work = Work;
    type Output = Output;

    fn stage(_: &Work, _: &Numbers) -> crate::base::Stage {
        crate::base::Stage::RunMerge
    }

    fn publish(root: &mut Numbers, work: &Work, output: &Output, _: &Settings) {
        match (work, output) {
            (Work::Add(batch), Output::Run(run)) => {
                root.added.insert(*batch);
                root.table.add_run(run.clone());
            }
            (Work::Merge(merge), Output::Merged(merged)) => {
                root.table.publish(merge, merged);
                root.jobs.discard_files(merged.replaced.iter().copied());
            }
            _ => unreachable!(),
        }
    }

    fn searched_to(_: &mut Numbers) -> &mut String {
        unreachable!("collection alone must leave no file behind")
    }

    fn names(root: &Numbers, file: FileName) -> bool {
        root.table.segments().any(|segment| FileName::Data(segment.name) == file)
    }

    async fn needs(root: &Numbers, _: &Files, file: FileName, _: u64) -> Outcome<bool> {
        Ok(Self::names(root, file))
    }
}

impl Numbers {
    fn next_work(&self, holder: u64, settings: &TableSettings) -> Option<Work> {
        let claims = &self.jobs.claims;
        let merges = claims
            .iter()
            .filter_map(|claim| if let Work::Merge(merge) = &claim.work { Some(merge) } else { None });
        let is_open = |batch: &u64| {
            !self.added.contains(batch) && claims.iter().all(|claim| claim.work != Work::Add(*batch))
        };
        let add = || (0..BATCHES).find(is_open).filter(|_| self.table.backlog(settings) < 24).map(Work::Add);
        let has_room = claims.iter().filter(|claim| claim.holder == holder).count() < 3;
        has_room.then(|| self.table.next_merge(merges, settings).map(Work::Merge).or_else(add))?
    }
}

/// Even keys: scattered, rising, and repeated from batch to batch.
fn batch(number: u64) -> BTreeSet<u64> {
    let key = |at: u64| match at % 8 {
        0 => at,
        1..4 => (1 << 30) + number * 100 + at,
        _ => mix(number << 8 | at) % (1 << 31),
    };
    (0..1 + mix(number) % 90).map(|at| 2 * key(at)).collect()
}

async fn run_job(files: Files, table: Table<Number>, claim: Claim<Work>) -> Result<Output> {
    let writer = Writer::new(files, claim.job);
    let output = match &claim.work {
        Work::Add(number) => Output::Run(writer.run(batch(*number).into_iter().map(Number).collect()).await?),
        Work::Merge(merge) => Output::Merged(table.merge(merge, &writer).await?),
    };
    sleep(Duration::from_millis(claim.token % 110)).await;
    Ok(output)
}

/// Says whether it saw a merge between two of its jobs, and how many it started.
async fn work(files: Files, holder: u64) -> (bool, u64) {
    let (mut has_split, started) = (false, AtomicU64::new(0));
    let (storage, settings) = (&files.storage, &files.storage.settings.table);
    let mut worker = Worker::<Numbers>::new(storage.clone(), FOLDER, holder);
    loop {
        let root: Numbers = storage.store.load(&FOLDER.manifest(), &Trace::default()).await.unwrap();
        assert!(root.table.all_runs().all(|run| run.is_sorted_by(|a, b| a.last < b.first)));
        has_split |= !root.table.merging.is_empty();
        let is_clean = worker.collect(&root);
        let is_slow =
            |_: &Claim<Work>, seen| (seen > Duration::from_millis(80)).then_some(super::Loss::Stuck);
        let start = |root: &Numbers, claim| {
            started.fetch_add(1, Relaxed);
            run_job(files.clone(), root.table.clone(), claim)
        };
        let changed =
            worker.update(&root, is_slow, |root| root.next_work(holder, settings), start).await.unwrap();
        if changed.is_none() && is_clean && worker.is_idle() && root.jobs.claims.is_empty() {
            return (has_split, started.into_inner());
        }
        worker.wait(Duration::from_millis(20)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn workers_that_revoke_each_other_keep_every_row_and_leave_no_other_file() {
    let bucket = Arc::new(InMemory::new());
    let tiny = Settings::tiny();
    let settings = Settings { table: TableSettings { merge_bytes: 2048, ..tiny.table }, ..tiny };
    let node = |seed| Files {
        is_lossy: false,
        storage: Storage::new(&testing::environment(bucket.clone(), seed), settings.clone(), Role::Compact),
        folder: FOLDER,
    };
    let ends = try_join_all((0..3).map(|holder| tokio::spawn(work(node(holder), holder)))).await.unwrap();
    assert!(ends.iter().any(|&(has_split, _)| has_split));
    assert!(ends.iter().map(|&(_, started)| started).sum::<u64>() > 2 * BATCHES);
    tokio::spawn(check(node(9))).await.unwrap();
}

/// A root forgets its oldest garbage once it has too much, so a collector that is slow deletes nothing.
#[tokio::test(start_paused = true)]
async fn files_go_at_once_however_many_abandoned_jobs_are_sought_beside_them() {
    const ROUND: Duration = Duration::from_millis(50);
    let reads_take_a_round = ThrottleConfig { wait_get_per_call: ROUND, ..ThrottleConfig::default() };
    let bucket = Arc::new(ThrottledStore::new(InMemory::new(), reads_take_a_round));
    let storage = Storage::new(&testing::environment(bucket, 0), Settings::tiny(), Role::Compact);
    let abandon = |root: &mut Numbers| {
        (1..=320).for_each(|job| root.jobs.discard(Garbage::Job(job)));
        root.jobs.discard_files([7]);
        Ok(())
    };
    storage.store.upload(&FOLDER.data(7).path(), "replaced".into()).await.unwrap();
    let root = storage.store.swap(&FOLDER.manifest(), abandon).await.unwrap();
    let mut collector = Collector::new(storage.clone(), FOLDER);
    collector.collect::<Numbers>(&root);
    sleep(storage.grace(FOLDER)).await;
    collector.collect::<Numbers>(&root);

    sleep(10 * ROUND).await;
    assert_eq!(storage.store.list(&FOLDER.path()).await.unwrap().len(), 1, "only the manifest is left");
    // In turn, they would take 640 rounds.
    sleep(100 * ROUND).await;
    assert_eq!(collector.deleted(), root.jobs.garbage_positions().end);
}

async fn check(files: Files) {
    let trace = Trace::default();
    let Numbers { table, jobs, .. } = files.storage.store.load(&FOLDER.manifest(), &trace).await.unwrap();
    assert!(table.merging.is_empty() && table.runs.len() < 12 && table.runs.iter().all(|run| run.len() <= 4));
    assert!(table.segments().any(|top| top.files > 8 * 8), "no list names lists");
    assert_eq!(jobs.overflowed, 0);

    let keys: BTreeSet<u64> = (0..BATCHES).flat_map(batch).collect();
    let sought = keys.iter().rev().flat_map(|&key| [(key, Some(key)), (key + 1, None)]).collect_vec();
    let expected = sought.iter().map(|&(key, _)| keys.contains(&key).then_some(Number(key))).collect_vec();
    assert_eq!(table.get(&files, &sought, &trace).await.unwrap(), expected);
    let warm = Trace::default();
    table.get(&files, &sought[..50], &warm).await.unwrap();
    assert_eq!(warm.cost().reads, 0);

    for (start, end, pages) in [(0, u64::MAX, 1), (1 << 31, (1 << 31) + 9001, 3), (77, 1 << 29, 1000)] {
        let (mut rows, mut rest) = (Vec::new(), Some(start));
        while let Some(start) = rest {
            let scanned = table.scan(&files, &(start..=end), None, pages, &trace).await.unwrap();
            rows.extend(scanned.rows.iter().map(Number::key));
            rest = scanned.rest;
        }
        assert_eq!(rows, keys.range(start..=end).copied().collect_vec());
    }

    let named =
        table.all_segments(&files).await.unwrap().into_iter().map(|segment| FOLDER.data(segment.name).path());
    let stored =
        files.storage.store.list(&FOLDER.path()).await.unwrap().into_iter().map(|object| object.location);
    assert_eq!(stored.collect_vec(), named.chain([FOLDER.manifest()]).sorted().collect_vec());
}
