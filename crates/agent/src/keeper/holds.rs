//! Blocks the connections that add to a burden which is past its limit, and no others.

use std::ops::Range;
use std::time::{Duration, Instant};

use tokio::sync::OwnedSemaphorePermit;

use super::Keeper;
use super::parked::Burden;
use crate::note;

/// The memory for parked nodes and repeats.
const KEPT_BYTES: usize = 256 << 20;
/// How far past that limit, or the spool's, workers that have left may take them.
const SLACK_BYTES: usize = 64 << 20;

/// Why a connection is blocked.
#[derive(Default)]
pub struct Hold {
    /// Its lines that were kept past the limit, and still are, have their tickets in here.
    tickets: Vec<Range<u64>>,
    has_refusals: bool,
    /// Past the slack, a connection that has closed keeps its place, which bounds what such can add.
    pub place: Option<OwnedSemaphorePermit>,
}

impl Hold {
    pub fn is_for_kept_lines(&self) -> bool {
        !self.tickets.is_empty()
    }
}

impl Keeper {
    fn keeps_too_much(&self, slack: usize) -> bool {
        self.burden().memory() > KEPT_BYTES + slack || self.excess_bytes() > slack as u64
    }

    pub(super) fn burden(&self) -> Burden {
        self.parked.burden.and(self.repeats.burden)
    }

    /// What blocked connections have added past half of the spool. It does not count as fullness, or it could keep out
    /// the very parents that it waits for.
    pub(super) fn excess_bytes(&self) -> u64 {
        self.burden().spooled_bytes().saturating_sub(self.spool_limit / 2)
    }

    fn has_too_many_refusals(&self) -> bool {
        self.refusals.bytes() > self.spool_limit
    }

    /// For a connection whose latest lines got these tickets, and may have had refusals.
    pub(super) fn hold_if_burdensome(&mut self, from: u64, tickets: Range<u64>, has_refusals: bool) {
        let tickets = Some(tickets).filter(|tickets| !tickets.is_empty() && self.keeps_too_much(0));
        let has_refusals = has_refusals && self.has_too_many_refusals();
        if tickets.is_none() && !has_refusals {
            return;
        }
        let is_news = self.last_note_of_a_hold.is_none_or(|at| at.elapsed() > Duration::from_secs(10));
        if is_news && (has_refusals || self.parked.len() > 0) {
            self.last_note_of_a_hold = Some(Instant::now());
            let cause =
                if has_refusals { "refused.jsonl is full" } else { "too many lines wait for parents" };
            note(format_args!("warning: a worker is blocked, since {cause}"));
        }
        self.connections[&from].hold.send_replace(true);
        let hold = self.held.entry(from).or_default();
        hold.tickets.extend(tickets);
        hold.has_refusals |= has_refusals;
    }

    pub(super) fn end_holds(&mut self) {
        if self.held.is_empty() {
            return;
        }
        let [is_past_limit, is_past_slack] = [0, SLACK_BYTES].map(|slack| self.keeps_too_much(slack));
        let has_too_many_refusals = self.has_too_many_refusals();
        let is_kept =
            |ticket| self.parked.get(ticket).is_some() || self.repeats.by_ticket.contains_key(&ticket);
        self.held.retain(|from, hold| {
            let keeps_too_much =
                if self.connections.contains_key(from) { is_past_limit } else { is_past_slack };
            hold.has_refusals &= has_too_many_refusals;
            hold.tickets.retain_mut(|tickets| {
                tickets.start = tickets.clone().find(|&ticket| is_kept(ticket)).unwrap_or(tickets.end);
                keeps_too_much && !tickets.is_empty()
            });
            let goes_on = hold.has_refusals || hold.is_for_kept_lines();
            self.connections.get(from).filter(|_| !goes_on).map(|it| it.hold.send_replace(false));
            goes_on
        });
    }
}
