//! What each connection has sent, and when its waits are answered.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use tokio::sync::{oneshot, watch};

use crate::intake::Answer;
use crate::line::Until;

/// How far the agent has come, or must come for a wait.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// Syncs of the spool and of the refusals.
    pub commits: u64,
    /// The nodes below this number are saved or refused.
    pub saved: u64,
    /// The sender's looks at whether the tree still has what it had.
    pub checks: u64,
}

/// The lines of a connection from one wait to the next.
#[derive(Default)]
struct Stretch {
    needs: Progress,
    parked: BTreeSet<u64>,
    /// The numbers of the nodes that its repeats stand for lie in here.
    repeated: Option<Range<u64>>,
    /// The same for the nodes that it has added.
    added: Option<Range<u64>>,
    answer: Answer,
}

fn widen(range: &mut Option<Range<u64>>, numbers: Option<Range<u64>>) {
    let both = [range.take(), numbers].into_iter().flatten();
    *range = both.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
}

impl Stretch {
    fn fail(&mut self, cause: &str) {
        self.answer.error.get_or_insert_with(|| cause.into());
        self.answer.refused += 1;
    }

    /// Takes over what an answered stretch has left unsaved.
    fn inherit(&mut self, mut earlier: Stretch) {
        self.needs.saved = self.needs.saved.max(earlier.needs.saved);
        if earlier.parked.len() > self.parked.len() {
            std::mem::swap(&mut earlier.parked, &mut self.parked);
        }
        self.parked.extend(earlier.parked);
        widen(&mut self.repeated, earlier.repeated);
        widen(&mut self.added, earlier.added);
    }

    fn include(&mut self, number: u64, is_repeat: bool) {
        self.needs.saved = self.needs.saved.max(number + 1);
        widen(if is_repeat { &mut self.repeated } else { &mut self.added }, Some(number..number + 1));
    }
}

struct Wait {
    until: Until,
    lines: Stretch,
    reply: oneshot::Sender<Answer>,
}

pub struct Connection {
    /// While it is true, the intake passes nothing on.
    pub hold: watch::Sender<bool>,
    waits: VecDeque<Wait>,
    latest: Stretch,
    /// A repeat was skipped since the last wait for `saved`.
    has_repeated: bool,
}

impl Connection {
    pub fn new(hold: watch::Sender<bool>) -> Connection {
        Connection { hold, waits: VecDeque::new(), latest: Stretch::default(), has_repeated: false }
    }

    fn stretches(&mut self) -> impl Iterator<Item = &mut Stretch> {
        self.waits.iter_mut().map(|wait| &mut wait.lines).chain([&mut self.latest])
    }

    pub fn note_numbered(&mut self, number: u64) {
        self.latest.include(number, false);
    }

    pub fn note_repeat(&mut self, number: u64) {
        self.latest.include(number, true);
        self.has_repeated = true;
    }

    pub fn note_parked(&mut self, ticket: u64) {
        self.latest.parked.insert(ticket);
    }

    /// The spool names only a node's first sender, so for the others it counts as a repeat.
    pub fn note_released(&mut self, ticket: u64, number: u64, is_first_sender: bool) {
        for stretch in self.stretches().filter_map(|it| it.parked.remove(&ticket).then_some(it)) {
            stretch.include(number, !is_first_sender);
        }
    }

    pub fn fail_latest(&mut self, cause: &str) {
        self.latest.fail(cause);
    }

    /// Each `fail_` returns how many refusals the connection's waits will report. They follow the commit that keeps the line.
    pub fn fail_parked(&mut self, ticket: u64, cause: &str, commits: u64) -> usize {
        let stretches = self.stretches().filter_map(|it| it.parked.remove(&ticket).then_some(it));
        stretches.map(|stretch| (stretch.fail(cause), stretch.needs.commits = commits)).count()
    }

    pub fn fail_numbered(&mut self, number: u64, cause: &str, commits: u64) -> usize {
        let stretch = self.stretches().find(|it| number < it.needs.saved);
        stretch.map(|stretch| (stretch.fail(cause), stretch.needs.commits = commits)).into_iter().count()
    }

    /// Fails the waits whose repeats may stand for one of these nodes, which the tree will not have.
    pub fn fail_repeats(&mut self, numbers: &Range<u64>, cause: &str) -> usize {
        self.fail_overlaps(|stretch| &mut stretch.repeated, numbers, cause)
    }

    /// Fails the waits whose own nodes may be among these, which the tree has lost.
    pub fn fail_lost(&mut self, numbers: &Range<u64>, cause: &str) -> usize {
        self.fail_overlaps(|stretch| &mut stretch.added, numbers, cause)
    }

    fn fail_overlaps(
        &mut self,
        range_of: fn(&mut Stretch) -> &mut Option<Range<u64>>,
        numbers: &Range<u64>,
        cause: &str,
    ) -> usize {
        let overlaps = |range: &mut Range<u64>| range.start < numbers.end && numbers.start < range.end;
        let stretches = self.stretches().filter_map(|it| range_of(it).take_if(overlaps).map(|_| it));
        stretches.map(|stretch| stretch.fail(cause)).count()
    }

    /// Ends the waits for `saved`, whose lines stay in the spool.
    pub fn give_up_waiting(&mut self, cause: &str, only_parked: bool) {
        let first = self.waits.iter().position(|wait| !only_parked || !wait.lines.parked.is_empty());
        let held_up = self.waits.iter_mut().skip(first.unwrap_or(usize::MAX));
        for wait in held_up.filter(|wait| wait.until == Until::Saved) {
            wait.lines.answer.error.get_or_insert_with(|| cause.into());
            wait.until = Until::Spooled;
            self.has_repeated = true;
        }
    }

    /// `checks` counts those that are asked for. A repeat needs one, since a restore may have taken its node.
    pub fn wait(&mut self, until: Until, reply: oneshot::Sender<Answer>, commits: u64, checks: &mut u64) {
        let mut lines = std::mem::take(&mut self.latest);
        if until == Until::Saved && std::mem::take(&mut self.has_repeated) {
            *checks += 1;
            lines.needs.checks = *checks;
        }
        lines.needs.commits = commits;
        self.waits.push_back(Wait { until, lines, reply });
    }

    /// Answers in order, and returns whether waits are left.
    pub fn answer(&mut self, done: Progress) -> bool {
        let is_due = |Wait { until, lines: Stretch { needs, parked, .. }, .. }: &mut Wait| {
            let is_saved = parked.is_empty() && needs.saved <= done.saved && needs.checks <= done.checks;
            needs.commits <= done.commits && (*until == Until::Spooled || is_saved)
        };
        while let Some(Wait { until, mut lines, reply }) = self.waits.pop_front_if(is_due) {
            reply.send(std::mem::take(&mut lines.answer)).ok();
            if until == Until::Spooled {
                self.stretches().next().expect("there is the latest").inherit(lines);
            }
        }
        !self.waits.is_empty()
    }
}
