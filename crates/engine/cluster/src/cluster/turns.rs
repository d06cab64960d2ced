//! An owner's queue for the batches that are slow on their way to it. Its own link may be the cause, and no sender knows
//! of the others. No I/O.
//!
//! A batch is known by its digest, so it keeps its place when it is sent again, also through another node. The first
//! overdue batch has the **turn**. Meanwhile no later batch of another sender may go.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::base::limits::{COMMAND_DEADLINE, HEARTBEAT, PROMPT, percent};
use crate::format::roster::MemberId;

/// An overdue batch may be on its way for so much longer. Its ticket lasts until an append has come after that.
pub const LONGEST_OVERDUE: Duration = percent(COMMAND_DEADLINE, 200);

/// A sender repeats it with each heartbeat.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Question {
    pub sender: MemberId,
    pub digest: u128,
    pub is_overdue: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Turn {
    Go,
    Wait,
    /// By an earlier attempt, so it need not cross the link again.
    Arrived,
}

pub struct Turns<B> {
    tickets: BTreeMap<u128, Ticket<B>>,
    holder: Option<u128>,
}

struct Ticket<B> {
    issued: Instant,
    asked: Instant,
    /// When an overdue attempt was last told to go on.
    went_on: Option<Instant>,
    last: Question,
    arrived: Option<B>,
}

fn is_recent(question: Instant) -> bool {
    question.elapsed() <= HEARTBEAT + PROMPT
}

impl<B> Default for Turns<B> {
    fn default() -> Self {
        Turns { tickets: BTreeMap::new(), holder: None }
    }
}

impl<B: Clone> Turns<B> {
    pub fn answer(&mut self, question @ Question { sender, digest, is_overdue }: Question) -> Turn {
        let now = Instant::now();
        let new = Ticket { issued: now, asked: now, went_on: None, last: question, arrived: None };
        let own = self.tickets.entry(digest).or_insert(new);
        if own.arrived.is_some() {
            return Turn::Arrived;
        } else if !is_overdue && own.went_on.is_some_and(is_recent) {
            return Turn::Wait;
        }
        let (issued, is_overdue) = (own.issued, is_overdue || own.last.is_overdue);
        (own.asked, own.last) = (now, Question { is_overdue, ..question });
        let wants_turn = |ticket: &&Ticket<B>| {
            ticket.last.is_overdue && ticket.arrived.is_none() && is_recent(ticket.asked)
        };
        let order = |ticket: &&Ticket<B>| (Some(ticket.last.digest) != self.holder, ticket.issued);
        let holder = self.tickets.values().filter(wants_turn).min_by_key(order);
        self.holder = holder.map(|holder| holder.last.digest);
        match holder {
            Some(holder) if holder.last.sender != sender && (is_overdue || holder.issued <= issued) => {
                Turn::Wait
            }
            _ => {
                self.tickets.entry(digest).and_modify(|own| own.went_on = question.is_overdue.then_some(now));
                Turn::Go
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.tickets.is_empty()
    }

    /// Only an overdue batch is kept, so no more than slow links have lately carried.
    pub fn note_arrival(&mut self, digest: u128, batch: B) {
        self.tickets
            .entry(digest)
            .and_modify(|ticket| ticket.arrived = ticket.last.is_overdue.then_some(batch));
    }

    pub fn arrived(&self, digest: u128) -> Option<B> {
        self.tickets.get(&digest)?.arrived.clone()
    }

    pub fn forget_old(&mut self) {
        self.tickets.retain(|_, ticket| ticket.asked.elapsed() < LONGEST_OVERDUE + COMMAND_DEADLINE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_keeps_its_place_across_attempts_and_senders() {
    let mut turns = Turns::<()>::default();
    let mut ask = |sender, digest, is_overdue| turns.answer(Question { sender, digest, is_overdue });
    assert_eq!([ask(1, 5, true), ask(2, 9, true)], [Turn::Go, Turn::Wait]);
    // The first sender goes on with another batch, and the one that waits comes again through a third node.
    let mut answers = Vec::new();
    for _ in 0..5 {
        tokio::time::advance(HEARTBEAT).await;
        answers.push([ask(1, 6, true), ask(3, 9, false)]);
    }
    assert_eq!([answers[0], answers[4]], [[Turn::Go, Turn::Wait], [Turn::Wait, Turn::Go]]);
}
