//! Members take jobs, and finish or lose them, in any order. The jobs are made up: only their lists matter.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::format::manifest::RunFile;
use crate::format::names::data_file;
use crate::jobs::Root;
use crate::levels::build::Built;
use crate::levels::root::LevelJobs;
use crate::levels::root::Output;

const WINDOW_BYTES: u64 = 1000;

struct Model {
    settings: Settings,
    manifest: LevelsManifest,
    runs: Vec<Vec<Run>>,
    dice: StdRng,
}

impl Model {
    fn new(seed: u64) -> Model {
        let mut dice = StdRng::seed_from_u64(seed);
        let runs = vec![Vec::new(); dice.random_range(1..5)];
        Model { settings: Settings::for_memory(1 << 30), manifest: LevelsManifest::default(), runs, dice }
    }

    fn add_run(&mut self, partition: usize, bytes: u32, unix_ms: u64) {
        let start = self.runs[partition].last().map_or(0, |run| run.slots.end);
        let (slots, file) = (
            start..start + self.dice.random_range(1..9),
            RunFile { name: 0, bytes, index_end: 0, ids: None, rows: None },
        );
        self.runs[partition].push(Run {
            slots,
            first_ms: unix_ms,
            last_ms: unix_ms,
            sum: Default::default(),
            files: vec![file],
        });
    }

    fn schedule(&self, member: u64, is_quiet: bool) -> Schedule<'_> {
        Schedule {
            settings: &self.settings,
            member,
            runs: &self.runs,
            window_bytes: WINDOW_BYTES,
            is_quiet,
            has_ended: is_quiet,
        }
    }

    /// Claims all that is due, and checks that none of it is another job's.
    fn claim(&mut self, member: u64, is_quiet: bool) {
        while let Some(work) = self.schedule(member, is_quiet).next(&self.manifest) {
            let claims = &self.manifest.jobs.claims;
            match &work {
                Work::Window(window) => {
                    assert!(window.iter().any(|slots| !slots.is_empty()));
                    for (partition, slots) in window.iter().enumerate().filter(|(_, slots)| !slots.is_empty())
                    {
                        let free = free_slots(&self.manifest, partition);
                        assert!(free.start == slots.start && slots.end <= free.end, "{slots:?} of {free:?}");
                        assert!(slots.end <= self.runs[partition].last().unwrap().slots.end);
                    }
                }
                Work::Lists { files, .. } => {
                    let shares = |other: &Work| matches!(other, Work::Lists { files: taken, .. } if files.iter().any(|file| taken.contains(file)));
                    assert!(!files.is_empty() && !claims.iter().any(|claim| shares(&claim.work)));
                }
                Work::Merge { .. } => unreachable!("no job adds a run"),
            }
            self.manifest.jobs.claim(0, member, work);
        }
    }

    fn end_a_job(&mut self, loss_rate: f64) {
        let claims = &mut self.manifest.jobs.claims;
        if claims.is_empty() {
            return;
        }
        let claim = claims.remove(self.dice.random_range(0..claims.len()));
        if self.dice.random_bool(loss_rate) {
            return;
        }
        let mut built = Built::default();
        if let Some(added) = built.levels.get_mut(claim.work.level() + 1) {
            let (file, gain) =
                (data_file(claim.job, 0), if self.dice.random_bool(0.9) { 1 << 20 } else { 1 });
            added.waiting = Some(Waiting { file, bytes: 0, gain, nodes: 1000, since_ms: None });
        }
        LevelJobs::publish(&mut self.manifest, &claim.work, &Output::Built(Box::new(built)), &self.settings);
    }
}

#[test]
fn every_slot_and_list_is_taken_once_and_the_work_ends() {
    for seed in 0..300 {
        let mut model = Model::new(seed);
        let members = model.dice.random_range(1..5);
        for step in 0..60 {
            let (partition, bytes) =
                (model.dice.random_range(0..model.runs.len()), 1 << model.dice.random_range(0..11));
            model.add_run(partition, bytes, 500 * step);
            model.claim(step % members, false);
            model.end_a_job(0.2);
        }
        while !model.schedule(0, true).is_done(&model.manifest) {
            (0..members).for_each(|member| model.claim(member, true));
            let waiting = model.manifest.levels.each_ref().map(|level| level.waiting.len());
            assert!(!model.manifest.jobs.claims.is_empty(), "seed {seed} is stuck with {waiting:?} lists");
            let most = MOST_WAITING + JOBS_AT_ONCE;
            assert!(waiting.iter().all(|&lists| lists <= 2 * most), "seed {seed} has {waiting:?} lists");
            model.end_a_job(0.1);
        }
        for (partition, runs) in (0..).zip(&model.runs) {
            assert_eq!(model.manifest.cursor(partition), runs.last().map_or(0, |run| run.slots.end));
        }
    }
}

#[test]
fn a_small_window_waits_for_more_runs_unless_the_tree_is_quiet() {
    let mut model = Model::new(0);
    model.add_run(0, 1, 0);
    assert_eq!(model.schedule(0, false).next(&model.manifest), None);
    assert!(model.schedule(0, true).next(&model.manifest).is_some());
    model.add_run(0, 1, model.settings.window_interval.as_millis() as u64);
    assert!(model.schedule(0, false).next(&model.manifest).is_some());
}

#[test]
fn a_list_with_little_gain_is_taken_once_those_that_wait_for_it_hold_up_all_windows() {
    let mut model = Model::new(0);
    let list = |job| Waiting { file: data_file(job, 0), bytes: 0, gain: 1, nodes: 1000, since_ms: None };
    model.manifest.levels[1].waiting.push(list(1));
    for job in (2..).take(MOST_WAITING) {
        assert_eq!(model.schedule(1, false).next(&model.manifest), None);
        model.manifest.levels[2].waiting.push(list(job));
    }
    assert_eq!(model.schedule(1, false).next(&model.manifest).map(|work| work.level()), Some(1));
}

#[test]
fn a_backlog_is_taken_in_a_few_windows_of_one_size_however_many_members_there_are() {
    let mut model = Model::new(0);
    (0..100).for_each(|_| model.add_run(0, WINDOW_BYTES as u32 / 4, 0));
    (0..8).for_each(|member| model.claim(member, false));
    assert_eq!(model.manifest.jobs.claims.len(), JOBS_AT_ONCE);
    for claim in &model.manifest.jobs.claims {
        let Work::Window(window) = &claim.work else { panic!("{claim:?}") };
        assert_eq!(model.runs[0].iter().filter(|run| window[0].contains(&run.slots.start)).count(), 4);
    }
}
