//! What each connection has sent, and when its waits are answered.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use tokio::sync::{oneshot, watch};

use crate::intake::Answer;
use crate::line::Until;
use crate::metrics::Metrics;

pub const LOSS: &str = "lines since the last wait for \"saved\" may be lost, so send them again: the tree has gone back, as after a restore";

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
pub struct Stretch {
    needs: Progress,
    /// Of its lines that wait for a parent, or are repeats.
    pub tickets: BTreeSet<u64>,
    /// The numbers of the nodes that its other lines stand for lie in here.
    numbers: Option<Range<u64>>,
    /// Those among them that the tree has lost.
    lost: RangeSet<u64>,
    /// On the keeper's clock: when its wait came, or a parent of its lines after that.
    pub waits_since: Duration,
    answer: Answer,
}

impl Stretch {
    /// Its wait will report one more refusal, and not before this commit.
    pub fn fail(&mut self, cause: &str, commits: u64) {
        self.answer.error.get_or_insert_with(|| cause.into());
        self.answer.refused += 1;
        self.needs.commits = commits;
    }

    pub fn include(&mut self, number: u64) {
        self.widen(number..number + 1);
    }

    fn widen(&mut self, numbers: Range<u64>) {
        self.needs.saved = self.needs.saved.max(numbers.end);
        let all = self.numbers.get_or_insert(numbers.clone());
        *all = all.start.min(numbers.start)..all.end.max(numbers.end);
    }

    /// Takes over what an answered stretch has left unsaved.
    fn inherit(&mut self, mut earlier: Stretch) {
        if earlier.tickets.len() > self.tickets.len() {
            std::mem::swap(&mut earlier.tickets, &mut self.tickets);
        }
        self.tickets.extend(earlier.tickets);
        self.lost.extend(earlier.lost);
        earlier.numbers.into_iter().for_each(|numbers| self.widen(numbers));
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
    /// The number of the latest stretch. It may wrap.
    pub sent_waits: u32,
}

impl Connection {
    pub fn new(hold: watch::Sender<bool>) -> Connection {
        Connection { hold, waits: VecDeque::new(), latest: Stretch::default(), sent_waits: 0 }
    }

    /// The stretch with this number, or the one that has taken it over.
    pub fn stretch(&mut self, number: u32) -> &mut Stretch {
        let place = self.waits.len().saturating_sub(self.sent_waits.wrapping_sub(number) as usize);
        self.waits.get_mut(place).map_or(&mut self.latest, |wait| &mut wait.lines)
    }

    /// Fails the waits whose nodes may be among these, which the tree has lost. Returns how many those are.
    pub fn fail_lost(&mut self, lost: &RangeSet<u64>, commits: u64) -> usize {
        let stretches = self.waits.iter_mut().map(|wait| &mut wait.lines).chain([&mut self.latest]);
        let fail = |stretch: &mut Stretch| {
            let numbers = stretch.numbers.clone().filter(|numbers| lost.overlaps(numbers))?;
            stretch.lost.extend(lost & &RangeSet::from([numbers]));
            stretch.fail(LOSS, commits);
            Some(())
        };
        stretches.filter_map(fail).count()
    }

    /// Ends the first wait for `saved` that has a cause to fail, and the later ones, which it holds up. Their lines
    /// stay in the spool. Waits that began after `latest` are left alone.
    pub fn give_up_waiting(&mut self, latest: Duration, cause_of: impl Fn(&Stretch) -> Option<String>) {
        let mut cause = None;
        for wait in self.waits.iter_mut().take_while(|wait| wait.lines.waits_since <= latest) {
            cause = cause.or_else(|| cause_of(&wait.lines));
            if let Some(cause) = cause.as_ref().filter(|_| wait.until == Until::Saved) {
                wait.lines.answer.error.get_or_insert_with(|| cause.clone());
                wait.until = Until::Spooled;
            }
        }
    }

    /// Ends the latest stretch. `next` has the commit and the check that follow this wait.
    pub fn wait(&mut self, until: Until, reply: oneshot::Sender<Answer>, next: Progress, now: Duration) {
        let mut lines = std::mem::take(&mut self.latest);
        (lines.needs, lines.waits_since) = (Progress { saved: lines.needs.saved, ..next }, now);
        self.waits.push_back(Wait { until, lines, reply });
        self.sent_waits = self.sent_waits.wrapping_add(1);
    }

    /// Answers in order, and returns whether waits are left. The `missing` nodes are lost, and were not sent again.
    pub fn answer(&mut self, done: Progress, missing: &RangeSet<u64>, metrics: &Metrics) -> bool {
        let is_due = |Wait { until, lines: Stretch { needs, tickets, .. }, .. }: &mut Wait| {
            let is_saved = tickets.is_empty() && needs.saved <= done.saved && needs.checks <= done.checks;
            needs.commits <= done.commits && (*until == Until::Spooled || is_saved)
        };
        while let Some(Wait { until, mut lines, reply }) = self.waits.pop_front_if(is_due) {
            // A wait for `spooled` may have reported the loss, and its worker have sent only the latest lines again.
            let lacks_lines = lines.lost.iter().any(|numbers| missing.overlaps(numbers));
            if until == Until::Saved && lacks_lines && lines.answer.error.is_none() {
                lines.fail(LOSS, done.commits);
                metrics.untold.inc();
            }
            reply.send(std::mem::take(&mut lines.answer)).ok();
            if until == Until::Spooled {
                self.waits.front_mut().map_or(&mut self.latest, |wait| &mut wait.lines).inherit(lines);
            }
        }
        !self.waits.is_empty()
    }
}
