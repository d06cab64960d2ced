//! How a node's own jobs get on, and which jobs it therefore leaves to the others. Does no I/O.
//!
//! A job goes by **steps**, such as a round of reads or an upload. It has **stalled** while one of those is overdue.
//!
//! | once | the node **rests** from |
//! |---|---|
//! | another has raced one of its jobs | the [urgent](is_urgent) jobs, for 28 s |
//! | one of its jobs has stalled | all jobs, for as long as that lasts |
//! | such a job has been taken from it | all jobs, for 112 s |
//!
//! Each further setback doubles the time. A job that it then finishes without a setback ends the rest.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::base::Settings;
use crate::format::cell_runs::Work;

const REST_DOUBLINGS: u32 = 4;
/// The rest after a stall is so many times as long, since the next job would probably hang too.
const STALL_FACTOR: u32 = 4;

/// The time that a usual step has.
pub fn patience(settings: &Settings) -> Duration {
    2 * settings.store_deadline
}

/// New nodes' paths are slow until these jobs are done. The others only tidy up.
pub fn is_urgent(work: &Work) -> bool {
    matches!(work, Work::Window(_) | Work::Rows)
}

/// One job of this node.
pub struct Steps {
    pub began: Instant,
    patience: Duration,
    /// Of the steps that are under way.
    deadlines: Mutex<Vec<Instant>>,
    /// How long it took, and whether it has succeeded.
    pub end: OnceLock<(Duration, bool)>,
}

struct Step<'a>(&'a Steps, Instant);

impl Steps {
    /// Awaits a step that may take so many `times` the usual.
    pub async fn take<T>(&self, times: u32, step: impl Future<Output = T>) -> T {
        let open = Step(self, Instant::now() + times * self.patience);
        self.deadlines.lock().push(open.1);
        step.await
    }

    pub fn has_stalled(&self) -> bool {
        self.deadlines.lock().iter().any(|&deadline| deadline <= Instant::now())
    }
}

impl Drop for Step<'_> {
    fn drop(&mut self) {
        let mut deadlines = self.0.deadlines.lock();
        let own = deadlines.iter().position(|&deadline| deadline == self.1).expect("it was noted");
        deadlines.swap_remove(own);
    }
}

/// For all the trees of a node, since a slow machine is slow in each.
#[derive(Default)]
pub struct Pace {
    /// By the tree's id and the job's number.
    jobs: Mutex<BTreeMap<(u64, u64), Weak<Steps>>>,
    /// From the jobs that are not urgent, and from those that are.
    rests: Mutex<[Option<Rest>; 2]>,
}

#[derive(Clone, Copy)]
struct Rest {
    since: Instant,
    until: Instant,
    /// The earlier ones in a row.
    setbacks: u32,
}

impl Pace {
    /// For a job whose steps are `size` times the usual.
    pub fn begin(&self, (tree, job): (u64, u64), size: u32, settings: &Settings) -> Arc<Steps> {
        let (deadlines, end) = Default::default();
        let steps =
            Arc::new(Steps { began: Instant::now(), patience: size * patience(settings), deadlines, end });
        let mut jobs = self.jobs.lock();
        jobs.retain(|_, steps| steps.strong_count() > 0);
        jobs.insert((tree, job), Arc::downgrade(&steps));
        steps
    }

    /// Whether this node is at that job and it has not stalled, or has just finished it.
    pub fn gets_on(&self, tree: u64, job: u64) -> bool {
        let steps = self.jobs.lock().get(&(tree, job)).and_then(Weak::upgrade);
        steps.is_some_and(|steps| match steps.end.get() {
            Some(&(took, _)) => steps.began.elapsed() < took + steps.patience,
            None => !steps.has_stalled(),
        })
    }

    pub fn rests(&self, from_urgent: bool) -> bool {
        self.rests.lock()[usize::from(from_urgent)].is_some_and(|rest| Instant::now() < rest.until)
            || self.jobs.lock().values().filter_map(Weak::upgrade).any(|steps| steps.has_stalled())
    }

    /// Jobs that ran side by side count as one setback.
    pub fn note_setback(&self, steps: &Steps, has_stalled: bool, settings: &Settings) {
        let (now, first) = (Instant::now(), 2 * patience(settings));
        let (first, kinds) = if has_stalled { (STALL_FACTOR * first, 0..2) } else { (first, 1..2) };
        for rest in &mut self.rests.lock()[kinds] {
            let setbacks = rest.map_or(0, |last| last.setbacks + u32::from(steps.began >= last.since));
            let until = now + first * (1 << setbacks.min(REST_DOUBLINGS));
            *rest =
                Some(Rest { since: now, until: rest.map_or(until, |last| last.until.max(until)), setbacks });
        }
    }

    /// An urgent job shows that the node can do the others too.
    pub fn note_success(&self, steps: &Steps, work: &Work) {
        for rest in &mut self.rests.lock()[..=usize::from(is_urgent(work))] {
            rest.take_if(|rest| steps.began >= rest.since);
        }
    }
}
