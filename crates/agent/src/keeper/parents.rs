//! Seeks the parents of parked nodes in the cluster.
//!
//! No agent can tell a late parent from an absent one: it may lie in the spool of a machine that is cut off. So time
//! fails a wait, and the node stays. Only proof refuses it, or the user's `--refuse-overdue`.

use std::time::{Duration, Instant};

use rootline_protocol::{Code, NodeId, Result};

use super::Keeper;
use super::holds::Hold;
use super::nodes::Place;
use super::parked::LONGEST_PAUSE;
use super::waits::Stretch;
use crate::line::hash_key;
use crate::sender::{Found, Lookup};
use crate::{note, printable};

/// How many parents that the cluster has found are remembered.
const FOUND_PARENTS: usize = 200_000;

/// The time in which a parent could have been found: the cluster answered look-ups, and the agent took lines.
pub struct Clock {
    pub now: Duration,
    last_tick: Instant,
    last_answer: Option<Instant>,
}

impl Clock {
    pub fn new() -> Clock {
        Clock { now: Duration::ZERO, last_tick: Instant::now(), last_answer: None }
    }

    fn tick(&mut self, now: Instant, takes_lines: bool) {
        let passed = now - std::mem::replace(&mut self.last_tick, now);
        if takes_lines && self.last_answer.is_some_and(|at| now - at < 2 * LONGEST_PAUSE) {
            self.now += passed;
        }
    }
}

fn overdue(parent: &str, wait: Duration) -> String {
    format!("the parent {parent:?} has not come within {}", humantime::format_duration(wait))
}

impl Keeper {
    pub(super) fn seek_parents(&mut self, now: Instant) {
        self.clock.tick(now, !self.is_full() || self.queue.is_empty());
        if let Some(incarnation) = self.incarnation.filter(|_| self.lookup.is_none()) {
            let keys = self.parked.due(now);
            if !keys.is_empty() {
                self.lookup = Some(self.done.saved);
                self.finder.send(Lookup { keys, incarnation }).ok();
            }
        }
        if now - self.last_circle_search >= Duration::from_secs(5) {
            self.last_circle_search = now;
            for key in self.parked.in_circles() {
                self.refuse_below(key, "the node's ancestors form a circle");
            }
        }
    }

    pub(super) fn take_lookup(&mut self, parts: Vec<Found>) {
        let saved = self.lookup.take().expect("it was asked for");
        parts.into_iter().for_each(|(keys, found)| self.take_found(keys, found, saved));
        if let Some(latest) = self.clock.now.checked_sub(self.parent_wait).filter(|_| !self.refuses_overdue) {
            self.give_up_on_parents(latest);
        }
    }

    /// `saved` is what was saved when the cluster was asked.
    fn take_found(&mut self, keys: Vec<String>, found: Result<Vec<Vec<NodeId>>>, saved: u64) {
        let now = Instant::now();
        self.clock.last_answer = found.is_ok().then_some(now);
        let mut has_released = false;
        for (index, text) in keys.iter().enumerate() {
            let key = hash_key(text.as_bytes());
            if !self.parked.is_sought(key) {
                continue;
            }
            match found.as_ref().map(|found| &found[index][..]) {
                Ok(&[id]) => {
                    if self.found.len() == FOUND_PARENTS {
                        self.found.clear();
                    }
                    self.found.insert(key, id);
                    self.release(key, Place::BelowSaved(id));
                    has_released = true;
                }
                Ok(ids @ [_, _, ..]) => {
                    self.refuse_below(key, &format!("the parent_key {text:?} names {} nodes", ids.len()));
                }
                Err(error) if error.code == Code::TooLarge => {
                    self.refuse_below(key, &format!("the parent_key {text:?} cannot be looked up: {error}"));
                }
                // No other failure says anything about the parent.
                outcome => {
                    if let Some(since) = self.parked.miss(key, outcome.is_ok().then_some(saved), now) {
                        self.note_missing(text, since);
                    }
                }
            }
        }
        if has_released {
            self.parked.hurry(now);
        }
        if let Some(error) = found.err().filter(|it| it.code != Code::TooLarge) {
            // The tree may have been restored or replaced.
            self.want_check();
            if !error.is_retryable() {
                self.give_up_waiting(error, true);
            }
        }
    }

    /// The tree lacks this parent, which has been sought `since` then.
    fn note_missing(&mut self, parent: &str, since: Duration) {
        let (key, is_overdue) = (hash_key(parent.as_bytes()), self.clock.now - since >= self.parent_wait);
        if let Some(cause) = self.closure.clone() {
            self.refuse_below(key, &cause);
        } else if is_overdue && self.refuses_overdue {
            self.refuse_below(key, &overdue(parent, self.parent_wait));
        } else if is_overdue && self.last_overdue_note.is_none_or(|at| at.elapsed() > Duration::from_secs(60))
        {
            self.last_overdue_note = Some(Instant::now());
            let cause = printable(&overdue(parent, self.parent_wait));
            note(format_args!(
                "warning: {cause}; its descendants go on waiting, unless you use --refuse-overdue"
            ));
        }
    }

    /// Ends the waits that have seen no parent come since `latest`. The end of standard input is such a wait too.
    fn give_up_on_parents(&mut self, latest: Duration) {
        let cause_of = |stretch: &Stretch| {
            let first = stretch.tickets.iter().find_map(|&ticket| self.parked.get(ticket))?;
            let cause = overdue(self.parked.missed_ancestor(first)?, self.parent_wait);
            Some(format!("the lines stay in the spool, since {cause}"))
        };
        self.connections.values_mut().for_each(|connection| connection.give_up_waiting(latest, cause_of));
        let takes_no_more = self.input_outcome.is_some() || self.held.values().any(Hold::is_for_kept_lines);
        let has_saved_the_rest = self.done.saved == self.spool.next_number && self.is_checked();
        if self.is_pipe
            && takes_no_more
            && has_saved_the_rest
            && self.last_news <= latest
            && self.parked.has_missed_all()
        {
            self.stop_at = Some(Instant::now());
        }
    }
}
