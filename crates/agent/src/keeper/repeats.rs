//! Lines that repeat a node of the window.
//!
//! The window is only a memory, and a restore may have taken that node. So a repeat is spooled like any line. It is
//! struck once the node is saved and a later check has passed, and taken anew if the node is gone.

use std::collections::BTreeMap;

use super::Keeper;
use super::parked::Burden;
use crate::line::{KeptNode, Node};
use crate::spool::record::{Entry, Source};

pub struct Repeat {
    pub node: KeptNode,
    /// Of the node that it repeats.
    pub number: u64,
    /// The first check that is younger than it.
    pub check: u64,
    pub source: Option<Source>,
}

#[derive(Default)]
pub struct Repeats {
    pub by_ticket: BTreeMap<u64, Repeat>,
    pub burden: Burden,
}

impl Repeats {
    pub fn add(&mut self, ticket: u64, repeat: Repeat) {
        self.burden.add(&repeat.node);
        self.by_ticket.insert(ticket, repeat);
    }
}

impl Keeper {
    pub(super) fn keep_repeat(&mut self, node: Node, number: u64, source: Option<Source>) {
        let (ticket, check) = (self.give_ticket(source), self.want_check());
        self.spool.push(&Entry::Repeat { node, ticket, number });
        self.repeats.add(ticket, Repeat { node: node.into(), number, check, source });
    }

    pub(super) fn strike_proven_repeats(&mut self) {
        let done = self.done;
        let is_proven = |repeat: &Repeat| repeat.number < done.saved && repeat.check <= done.checks;
        while let Some(first) = self.repeats.by_ticket.first_entry().filter(|first| is_proven(first.get())) {
            let (ticket, repeat) = first.remove_entry();
            assert!(!self.gone.contains(&repeat.number), "a repeat of a node that is gone is taken anew");
            self.repeats.burden.remove(&repeat.node);
            self.spool.strike_needless(ticket);
            if let Some(stretch) = self.stretch(repeat.source) {
                stretch.tickets.remove(&ticket);
                stretch.include(repeat.number);
            }
        }
    }

    /// Must follow each addition to `gone`.
    pub(super) fn retake_repeats(&mut self) {
        let are_gone = self.repeats.by_ticket.extract_if(.., |_, repeat| self.gone.contains(&repeat.number));
        for (ticket, Repeat { node, source, .. }) in Vec::from_iter(are_gone) {
            self.repeats.burden.remove(&node);
            self.spool.push(&Entry::Struck { ticket });
            self.stretch(source).map(|stretch| stretch.tickets.remove(&ticket));
            self.take_node(node.get(), node.get().identity(), source);
        }
    }
}
