//! Keeps a job that ends its node, or panics, from doing so for ever. Does no I/O.
//!
//! A job gets a **strike** each time that its holder vanishes or it panics. It loses them all once it succeeds.
//!
//! | strikes | the job |
//! |---|---|
//! | 1 | is claimed again as usual, since nodes also end for other reasons |
//! | 2 to 4 | is a **suspect**. It runs alone on its node, so that no other gets its blame, and with ever less memory |
//! | 5 | is **given up**, until `rootline verify --repair` forgives it |
//!
//! The levels are optional, so that only costs time. A window's slots are taken with no run, a merge's runs become final, and no
//! job of any other such kind is claimed again.

use std::mem::discriminant;
use std::ops::Range;

use super::root::make_final;
use crate::base::Settings;
use crate::format::cell_runs::{CellRun, RunsManifest, Slots, Strikes, Work};

const SUSPECT: u32 = 2;
const GIVEN_UP: u32 = 5;
/// A job outlasts a node that keeps restarting for some other reason, for so many times the store's deadline.
const RESTARTS_EXCUSED_FOR: u32 = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    Vanished,
    Panicked,
}

/// A window that is claimed anew takes in the slots that have come since, and the spine's merges change with its runs.
fn is_same_job(one: &Work, other: &Work) -> bool {
    match (one, other) {
        (Work::Window(one), Work::Window(other)) | (Work::History(one), Work::History(other)) => {
            Slots::of(one).overlaps(&Slots::of(other))
        }
        (Work::Merge { .. }, _) => one == other,
        _ => discriminant(one) == discriminant(other),
    }
}

fn strikes_of<'a>(root: &'a RunsManifest, work: &Work) -> Option<&'a Strikes> {
    root.failing.jobs.iter().find(|strikes| is_same_job(&strikes.work, work))
}

/// For a suspect, by how much its memory is divided.
pub fn suspicion(root: &RunsManifest, work: &Work) -> Option<u64> {
    let beyond = strikes_of(root, work)?.count.checked_sub(SUSPECT)?;
    Some(1 << beyond.min(GIVEN_UP - SUSPECT - 1))
}

pub fn is_given_up(root: &RunsManifest, work: &Work) -> bool {
    strikes_of(root, work).is_some_and(|strikes| strikes.is_given_up)
}

/// For a job whose claim has just been removed. Its number is the time of that claim.
pub fn strike(root: &mut RunsManifest, (job, work): (u64, &Work), cause: Cause, settings: &Settings) {
    let earlier = root.failing.jobs.extract_if(.., |strikes| is_same_job(&strikes.work, work)).next();
    let first = Strikes { work: work.clone(), count: 0, since_ms: job, is_given_up: false };
    let mut strikes = earlier.unwrap_or(first);
    strikes.count += 1;
    if let (Work::Window(all) | Work::History(all), Work::Window(last) | Work::History(last)) =
        (&mut strikes.work, work)
    {
        let shared =
            |(all, last): (&Range<u64>, &Range<u64>)| all.start.max(last.start)..all.end.min(last.end);
        *all = all.iter().zip(last).map(shared).collect();
    }
    let excused_ms = (RESTARTS_EXCUSED_FOR * settings.store_deadline).as_millis() as u64;
    if strikes.count < GIVEN_UP || cause == Cause::Vanished && job < strikes.since_ms + excused_ms {
        return root.failing.jobs.push(strikes);
    }
    root.failing.given_up_ms = job;
    match &strikes.work {
        Work::Window(slots) | Work::History(slots) => {
            root.taken.add(&Slots::of(slots));
            root.failing.slots.add(&Slots::of(slots));
        }
        Work::Merge { inputs, .. } => make_final(root, inputs),
        _ => root.failing.jobs.push(Strikes { is_given_up: true, ..strikes }),
    }
}

pub fn note_success(root: &mut RunsManifest, work: &Work) {
    root.failing.jobs.retain(|strikes| strikes.is_given_up || !is_same_job(&strikes.work, work));
}

/// Drops the strikes of merges that have ended, and the tops for which no job will come.
pub fn tidy(root: &mut RunsManifest) {
    let RunsManifest { failing, merges, .. } = root;
    failing.jobs.retain(|strikes| match &strikes.work {
        Work::Merge { inputs, .. } => merges.iter().any(|merging| merging.inputs == *inputs),
        _ => true,
    });
    if is_given_up(root, &Work::Rows) {
        root.tops.clear();
    }
}

/// Has all that was given up tried afresh.
pub fn forgive(root: &mut RunsManifest) {
    let failing = std::mem::take(&mut root.failing);
    root.taken.remove(&failing.slots);
    root.runs.iter_mut().for_each(CellRun::allow_merging);
}

#[test]
fn a_job_is_given_up_for_panics_at_once_and_for_restarts_only_if_they_last() {
    let settings = &Settings::tiny();
    for (cause, apart_ms, is_out) in
        [(Cause::Panicked, 1, true), (Cause::Vanished, 2000, false), (Cause::Vanished, 20_000, true)]
    {
        let mut root = RunsManifest::default();
        for tries in 0..u64::from(GIVEN_UP) {
            let window = Work::Window(vec![3..10 + tries, 0..0]);
            assert_eq!(suspicion(&root, &window), [None, None, Some(1), Some(2), Some(4)][tries as usize]);
            assert_eq!(root.taken, Slots::default());
            for work in [window, Work::Rows] {
                strike(&mut root, (1 + tries * apart_ms, &work), cause, settings);
            }
        }
        assert_eq!(root.taken == Slots::of(&[3..10, 0..0]), is_out);
        assert_eq!([is_given_up(&root, &Work::Rows), root.failing.given_up_ms > 0], [is_out; 2]);
        note_success(&mut root, &Work::Rows);
        assert_eq!(strikes_of(&root, &Work::Rows).is_some(), is_out);
        forgive(&mut root);
        assert!(!root.taken.contains(0, 3) && !is_given_up(&root, &Work::Rows));
    }
}
