//! What becomes of a node: it is numbered, parked, kept as a repeat, or refused.

use std::collections::VecDeque;

use rangemap::RangeSet;
use rootline_protocol::NodeId;

use super::waits::{LOSS, Stretch};
use super::window::Slot;
use super::{Keeper, Refusal};
use crate::line::{Identity, KeyHash, Node, Nodes, hash_key};
use crate::note;
use crate::sender::{Unsendable, Why};
use crate::spool::record::{Entry, Parent, Source};

#[derive(Clone, Copy)]
pub enum Place {
    Root,
    Below(u64),
    BelowSaved(NodeId),
}

impl Keeper {
    /// The stretch that answers for a line, unless its connection has closed.
    pub(super) fn stretch(&mut self, source: Option<Source>) -> Option<&mut Stretch> {
        let Source { connection, stretch } = source?;
        Some(self.connections.get_mut(&connection)?.stretch(stretch))
    }

    pub(super) fn give_ticket(&mut self, source: Option<Source>) -> u64 {
        let ticket = self.next_ticket;
        self.next_ticket += 1;
        self.stretch(source).map(|stretch| stretch.tickets.insert(ticket));
        ticket
    }

    pub(super) fn take_nodes(&mut self, nodes: &Nodes, source: Source) {
        let (mut rest, mut repeats) = (nodes.iter(), 0);
        for identities in nodes.identities.chunks(64) {
            self.window.warm(identities);
            for (&identity, node) in identities.iter().zip(&mut rest) {
                repeats += u64::from(self.take_node(node, identity, Some(source)));
            }
        }
        self.metrics.repeats.inc_by(repeats);
    }

    /// Returns whether it is a repeat.
    pub(super) fn take_node(
        &mut self,
        node: Node,
        identity: Option<Identity>,
        source: Option<Source>,
    ) -> bool {
        match identity.and_then(|identity| self.take_repeat(node, identity, source)) {
            Some(true) => return true,
            Some(false) => {
                // If a restore has freed the key, the next try must succeed.
                self.want_check();
                let key = node.payload().key().unwrap_or_default();
                let cause =
                    format!("the key {key:?} already names a node with another parent or other events");
                self.refuse_line(Refusal { line: node.to_line(), cause }, source);
            }
            None => match self.closure.clone() {
                Some(cause) => self.refuse_line(Refusal { line: node.to_line(), cause }, source),
                None => self.take_new(node, identity, source),
            },
        }
        false
    }

    fn take_new(&mut self, node: Node, identity: Option<Identity>, source: Option<Source>) {
        self.metrics.taken.inc();
        if let Some(place) =
            node.parent_key.map_or(Some(Place::Root), |key| self.find(hash_key(key.as_bytes())))
        {
            let number = self.number(node, identity, place, None, source);
            if let Some(identity) = identity.filter(|_| self.parked.len() > 0) {
                self.release(identity.key, Place::Below(number));
            }
        } else {
            let ticket = self.give_ticket(source);
            self.spool.push(&Entry::Parked { node, ticket });
            self.parked.add(ticket, node, source, self.spool.next_number, self.clock.now);
        }
    }

    /// If the key is taken, returns whether that is the same node. The source's waits then include it.
    fn take_repeat(&mut self, node: Node, identity: Identity, source: Option<Source>) -> Option<bool> {
        if let Some(slot) = self.window.get(identity.key) {
            let is_same = slot.content == identity.content;
            if !self.gone.contains(&slot.number) {
                if is_same {
                    self.keep_repeat(node, slot.number, source);
                }
                return Some(is_same);
            }
            self.missing.remove(slot.number..slot.number + 1);
        }
        let parked = self.parked.with_key(identity.key)?;
        let (is_same, ticket) = (parked.identity == Some(identity), parked.ticket);
        if is_same {
            parked.sources.retain(|it| Some(*it) != source && self.connections.contains_key(&it.connection));
            parked.sources.extend(source);
            self.stretch(source).map(|stretch| stretch.tickets.insert(ticket));
        }
        Some(is_same)
    }

    fn numbered(&self, key: KeyHash) -> Option<Slot> {
        self.window.get(key).filter(|slot| !self.gone.contains(&slot.number))
    }

    fn find(&self, key: KeyHash) -> Option<Place> {
        match self.numbered(key) {
            Some(slot) if (self.done.saved..self.numbered_before_loss).contains(&slot.number) => None,
            Some(slot) => Some(Place::Below(slot.number)),
            None => self.found.get(&key).map(|&id| Place::BelowSaved(id)),
        }
    }

    fn number(
        &mut self,
        node: Node,
        identity: Option<Identity>,
        place: Place,
        ticket: Option<u64>,
        source: Option<Source>,
    ) -> u64 {
        let number = self.spool.next_number;
        let parent = match place {
            Place::Root => Parent::None,
            Place::Below(parent) => Parent::Before(number - parent),
            Place::BelowSaved(id) => Parent::Saved(id),
        };
        self.spool.push(&Entry::Numbered { node, parent, ticket, source });
        self.window.add(number, identity);
        if let Some(stretch) = self.stretch(source) {
            stretch.include(number);
        }
        number
    }

    /// Takes the ticket from the stretches of these sources, and returns one source for each that had it.
    fn redeem(&mut self, ticket: u64, mut sources: Vec<Source>) -> Vec<Source> {
        let now = self.clock.now;
        sources.retain(|&source| {
            self.stretch(Some(source)).is_some_and(|stretch| {
                stretch.waits_since = now;
                stretch.tickets.remove(&ticket)
            })
        });
        sources
    }

    /// Numbers all that waits below this key.
    pub(super) fn release(&mut self, key: KeyHash, place: Place) {
        let (mut next, mut later) = (Some((key, place)), VecDeque::new());
        while let Some((key, place)) = next {
            for child in self.parked.take_children(key) {
                let (node, mut sources) =
                    (child.node.get(), self.redeem(child.ticket, child.sources).into_iter());
                // A second restore may have brought its key back.
                let number = if let Some(slot) = child.identity.and_then(|it| self.numbered(it.key)) {
                    self.spool.push(&Entry::Struck { ticket: child.ticket });
                    self.take_node(node, child.identity, sources.next());
                    slot.number
                } else {
                    self.number(node, child.identity, place, Some(child.ticket), sources.next())
                };
                sources.for_each(|other| {
                    self.take_node(node, child.identity, Some(other));
                });
                later.extend(child.identity.map(|identity| (identity.key, Place::Below(number))));
                self.last_news = self.clock.now;
            }
            next = later.pop_front();
        }
    }

    /// Refuses all that waits below this key.
    pub(super) fn refuse_below(&mut self, key: KeyHash, cause: &str) {
        let mut keys = vec![key];
        while let Some(key) = keys.pop() {
            for child in self.parked.take_children(key) {
                self.spool.push(&Entry::Struck { ticket: child.ticket });
                let sources = self.redeem(child.ticket, child.sources);
                self.refuse_line(Refusal { line: child.node.get().to_line(), cause: cause.into() }, sources);
                keys.extend(child.identity.map(|identity| identity.key));
            }
        }
    }

    /// Keeps the line, and fails the next wait of each of its sources.
    pub(super) fn refuse_line(&mut self, refusal: Refusal, sources: impl IntoIterator<Item = Source>) {
        let commits = self.done.commits + 1;
        let fail = |source| self.stretch(Some(source)).map(|stretch| stretch.fail(&refusal.cause, commits));
        let reports = sources.into_iter().filter_map(fail).count();
        self.refusals.push(&refusal);
        self.metrics.untold.inc_by(reports.max(1) as i64);
        if (self.metrics.refused.inc() + 1).is_power_of_two() {
            let (count, path) = (self.metrics.refused.get(), self.refusals.path.display());
            note(format_args!(
                "warning: refusal {count}, kept in {path}: {}",
                crate::printable(&refusal.cause)
            ));
        }
        self.first_cause.get_or_insert(refusal.cause);
    }

    /// Refuses the nodes that the sender cannot save, but for twins and those whose lost parent has been sent again.
    pub(super) fn take_back(&mut self, nodes: Vec<Unsendable>) {
        self.found.clear();
        if nodes.iter().any(|node| matches!(node.why, Why::ParentIsBack)) {
            self.numbered_before_loss = self.spool.next_number;
        }
        for Unsendable { number, node, source, why } in nodes {
            // A connection's number means nothing after a restart.
            let (node, source) = (node.get(), source.filter(|_| number >= self.first_number));
            self.gone.insert(number..number + 1);
            let has_come_again = |key: &str| {
                let key = hash_key(key.as_bytes());
                let is_elsewhere = matches!(why, Why::ParentIsBack) || self.parked.has_key(key);
                self.numbered(key).map_or(is_elsewhere, |slot| slot.number > number)
            };
            let is_retaken = matches!(why, Why::Twin) || node.parent_key.is_some_and(has_come_again);
            let cause = match why {
                Why::Refused(cause) => cause,
                _ if is_retaken => {
                    self.spool.push(&Entry::Withdrawn { number });
                    self.take_node(node, node.identity(), source);
                    continue;
                }
                _ => "its parent was refused, or the tree has lost it, as in a restore".into(),
            };
            self.refuse_line(Refusal { line: node.to_line(), cause }, source);
        }
        self.retake_repeats();
    }

    /// At a start: the lost nodes whose lines an earlier run has taken anew are not missing.
    pub(super) fn note_resent_lines(&mut self) {
        let window = self.spool.next_number.saturating_sub(self.window_size)..self.spool.next_number;
        let lost =
            self.known_losses.iter().flat_map(|lost| lost.start.max(window.start)..lost.end.min(window.end));
        for number in lost {
            let key = self.window.key_of(number);
            if self.numbered(key).is_some() || self.parked.has_key(key) {
                self.missing.remove(number..number + 1);
            }
        }
    }

    /// The tree has gone back or forth. It lacks the `lost` nodes, which were saved, and has the `returned` ones again.
    /// Returns the twins of those.
    pub(super) fn note_restore(&mut self, lost: RangeSet<u64>, returned: RangeSet<u64>) -> RangeSet<u64> {
        let commits = self.done.commits + 1;
        let reports: usize = self.connections.values_mut().map(|it| it.fail_lost(&lost, commits)).sum();
        if reports > 0 {
            self.metrics.untold.inc_by(reports as i64);
            self.first_cause.get_or_insert_with(|| LOSS.into());
            self.commit_now();
        }
        for set in [&mut self.gone, &mut self.missing, &mut self.known_losses] {
            set.extend(lost.iter().cloned());
        }
        for numbers in returned.iter() {
            self.gone.remove(numbers.clone());
            self.missing.remove(numbers.clone());
        }
        let twins = (!returned.is_empty()).then(|| self.window.index(self.spool.next_number, &self.gone));
        self.numbered_before_loss = self.spool.next_number;
        self.found.clear();
        self.retake_repeats();
        twins.unwrap_or_default()
    }
}
