//! What becomes of a node: it is skipped, numbered, parked or refused.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use rootline_protocol::{Code, NodeId, Result};

use super::{Keeper, Refusal};
use crate::line::{Identity, KeyHash, Node, Nodes, hash_key};
use crate::note;
use crate::sender::Unsendable;
use crate::spool::record::{Entry, Parent};

/// How many parents that the cluster has found are remembered.
const FOUND_PARENTS: usize = 200_000;

#[derive(Clone, Copy)]
enum Place {
    Root,
    Below(u64),
    BelowSaved(NodeId),
}

impl Keeper {
    /// Returns whether a node has burdened the agent, by being parked or refused.
    pub(super) fn take_nodes(&mut self, nodes: &Nodes, from: u64) -> bool {
        let (mut rest, mut is_burden) = (nodes.iter(), false);
        for identities in nodes.identities.chunks(64) {
            self.window.warm(identities);
            for (&identity, node) in identities.iter().zip(&mut rest) {
                is_burden |= self.take_node(node, identity, from);
            }
        }
        is_burden
    }

    fn take_node(&mut self, node: Node, identity: Option<Identity>, from: u64) -> bool {
        if let Some(is_same) = identity.and_then(|identity| self.skip_repeat(identity, from)) {
            if is_same {
                self.metrics.repeats.inc();
            } else {
                let key = node.payload().key().unwrap_or_default();
                let cause =
                    format!("the key {key:?} already names a node with another parent or other events");
                self.refuse_line(Refusal { line: node.to_line(), cause }, from);
            }
            return !is_same;
        }
        if let Some(cause) = self.closure.clone() {
            self.refuse_line(Refusal { line: node.to_line(), cause }, from);
            return true;
        }
        self.metrics.taken.inc();
        let place = node.parent_key.map_or(Some(Place::Root), |key| self.find(hash_key(key.as_bytes())));
        if let Some(place) = place {
            let number = self.number(node, identity, place, None, Some(from));
            self.connection(from).note_numbered(number);
            if let Some(identity) = identity.filter(|_| self.parked.len() > 0) {
                self.release(identity.key, Place::Below(number));
            }
        } else {
            let ticket = self.next_ticket;
            self.next_ticket += 1;
            self.spool.push(&Entry::Parked { node, ticket });
            self.parked.add(ticket, node, Some(from), self.spool.next_number);
            self.connection(from).note_parked(ticket);
        }
        place.is_none()
    }

    /// If the key is taken, returns whether that is the same node. The connection's waits then include it.
    fn skip_repeat(&mut self, identity: Identity, from: u64) -> Option<bool> {
        if let Some(slot) = self.window.get(identity.key).filter(|slot| !self.gone.contains(&slot.number)) {
            let is_same = slot.content == identity.content;
            if is_same {
                self.connection(from).note_repeat(slot.number);
            }
            return Some(is_same);
        }
        let parked = self.parked.with_key(identity.key)?;
        let (is_same, ticket) = (parked.identity == Some(identity), parked.ticket);
        if is_same {
            parked.connections.retain(|other| *other != from && self.connections.contains_key(other));
            parked.connections.push(from);
            self.connection(from).note_parked(ticket);
        }
        Some(is_same)
    }

    fn find(&self, key: KeyHash) -> Option<Place> {
        let slot = self.window.get(key).filter(|slot| !self.gone.contains(&slot.number));
        slot.map(|slot| Place::Below(slot.number))
            .or_else(|| self.found.get(&key).map(|&id| Place::BelowSaved(id)))
    }

    fn number(
        &mut self,
        node: Node,
        identity: Option<Identity>,
        place: Place,
        ticket: Option<u64>,
        connection: Option<u64>,
    ) -> u64 {
        let number = self.spool.next_number;
        let parent = match place {
            Place::Root => Parent::None,
            Place::Below(parent) => Parent::Before(number - parent),
            Place::BelowSaved(id) => Parent::Saved(id),
        };
        self.spool.push(&Entry::Numbered { node, parent, ticket, connection });
        self.window.add(number, identity);
        number
    }

    /// Numbers all that waits below this key.
    fn release(&mut self, key: KeyHash, place: Place) {
        let (mut next, mut later) = (Some((key, place)), VecDeque::new());
        while let Some((key, place)) = next {
            for child in self.parked.take_children(key) {
                let first_sender = child.connections.first().copied();
                let number =
                    self.number(child.node(), child.identity, place, Some(child.ticket), first_sender);
                for from in &child.connections {
                    if let Some(connection) = self.connections.get_mut(from) {
                        connection.note_released(child.ticket, number, Some(*from) == first_sender);
                    }
                }
                later.extend(child.identity.map(|identity| (identity.key, Place::Below(number))));
            }
            next = later.pop_front();
        }
    }

    /// Refuses all that waits below this key.
    pub(super) fn refuse_below(&mut self, key: KeyHash, cause: &str) {
        let (mut keys, commits) = (vec![key], self.done.commits + 1);
        while let Some(key) = keys.pop() {
            for child in self.parked.take_children(key) {
                self.spool.push(&Entry::Refused { ticket: child.ticket });
                let fail =
                    |from| Some(self.connections.get_mut(from)?.fail_parked(child.ticket, cause, commits));
                let reports = child.connections.iter().filter_map(fail).sum();
                self.keep(&Refusal { line: child.node().to_line(), cause: cause.into() }, reports);
                keys.extend(child.identity.map(|identity| identity.key));
            }
        }
    }

    pub(super) fn refuse_line(&mut self, refusal: Refusal, from: u64) {
        self.connection(from).fail_latest(&refusal.cause);
        self.keep(&refusal, 1);
    }

    pub(super) fn refuse_numbered(&mut self, nodes: Vec<Unsendable>) {
        let (mut numbers, commits) = (rangemap::RangeSet::new(), self.done.commits + 1);
        for Unsendable { number, connection, refusal } in &nodes {
            // A connection's number means nothing after a restart.
            let connection = connection.filter(|_| *number >= self.first_number);
            let connection = connection.and_then(|from| self.connections.get_mut(&from));
            let reports = connection.map_or(0, |it| it.fail_numbered(*number, &refusal.cause, commits));
            self.keep(refusal, reports);
            numbers.insert(*number..number + 1);
        }
        numbers.into_iter().for_each(|numbers| self.forget(numbers, &nodes[0].refusal.cause));
    }

    /// They were saved, and the tree lacks them now.
    pub(super) fn note_lost(&mut self, numbers: Range<u64>) {
        let cause = "the tree has gone back, as after a restore";
        self.forget(numbers.clone(), cause);
        let cause =
            format!("lines since the last wait for \"saved\" may be lost, so send them again: {cause}");
        let reports: usize = self.connections.values_mut().map(|it| it.fail_lost(&numbers, &cause)).sum();
        self.metrics.untold.inc_by(reports as i64);
    }

    /// The tree lacks these nodes, so their keys are free again.
    fn forget(&mut self, numbers: Range<u64>, cause: &str) {
        let cause =
            format!("a line may have been skipped as a repeat of a node that the tree lacks: {cause}");
        let reports: usize = self.connections.values_mut().map(|it| it.fail_repeats(&numbers, &cause)).sum();
        self.metrics.untold.inc_by(reports as i64);
        self.gone.insert(numbers);
        self.found.clear();
    }

    fn keep(&mut self, refusal: &Refusal, reports: usize) {
        self.refusals.push(refusal);
        self.metrics.untold.inc_by(reports.max(1) as i64);
        if (self.metrics.refused.inc() + 1).is_power_of_two() {
            let (count, path) = (self.metrics.refused.get(), self.refusals.path.display());
            note(format_args!(
                "warning: refusal {count}, kept in {path}: {}",
                crate::printable(&refusal.cause)
            ));
        }
        self.first_cause.get_or_insert_with(|| refusal.cause.clone());
    }

    /// Takes the cluster's answer about parents. `saved` is what was saved when it was asked.
    pub(super) fn take_found(&mut self, keys: Vec<String>, found: Result<Vec<Vec<NodeId>>>, saved: u64) {
        let now = Instant::now();
        let unique = keys.iter().zip(found.iter().flatten()).filter(|(_, ids)| ids.len() == 1);
        self.parked.note_found(unique.map(|(text, _)| hash_key(text.as_bytes())));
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
                }
                Ok(ids @ [_, _, ..]) => {
                    self.refuse_below(key, &format!("the parent_key {text:?} names {} nodes", ids.len()));
                }
                Err(error) if error.code == Code::TooLarge => {
                    self.refuse_below(key, &format!("the parent_key {text:?} cannot be looked up: {error}"));
                }
                outcome => {
                    // No other failure says anything about the parent.
                    let missed_for = self.parked.miss(key, outcome.is_ok().then_some(saved), now);
                    if let Some(cause) = self.closure.clone().filter(|_| missed_for.is_some()) {
                        self.refuse_below(key, &cause);
                    } else if missed_for.is_some_and(|time| time >= self.parent_wait) {
                        let wait = humantime::format_duration(self.parent_wait);
                        self.refuse_below(key, &format!("the parent {text:?} has not come within {wait}"));
                    }
                }
            }
        }
        if let Some(error) = found.err().filter(|it| !it.is_retryable() && it.code != Code::TooLarge) {
            self.give_up_waiting(error, true);
        }
    }
}
