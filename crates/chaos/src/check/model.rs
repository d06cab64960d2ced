//! What clients sent to one tree name, and when each part may or must have taken effect.
//!
//! Nodes never change, so the only open question is when each was saved. Two times bound that:
//!
//! ```text
//!              first sent (`possible`)        first proof (`proof`)
//! ─────────────────────┼───────────────────────────────┼──────────────────► time
//!    must be absent    │     either answer is right    │  must be present
//! ```
//!
//! A reply that shows a node must end after the first, and one that lacks it must start before the second.

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};

use super::policies::Expiry;
use super::promises::{Findings, Line, Promise};
use super::pruning::Pruning;
use crate::content::{Batch, Content, Id};
use crate::history::{Call, Micros, Outcome, Problem, Reply, Rollback, SECOND};

pub const NEVER: Micros = Micros::MAX;
/// How long after a drop a read may still see the tree.
pub const READ_GRACE: Micros = 10 * SECOND;

pub struct Node<'a> {
    pub stream: Id,
    pub parent: Option<Id>,
    pub content: Content,
    /// The start of the first append that may have saved it.
    pub possible: Micros,
    /// The same, among the appends in which it was the last node.
    pub possibly_last: Micros,
    pub acknowledged: Option<Line<'a>>,
    pub proof: Option<Proof<'a>>,
    /// Known once there is proof.
    pub depth: u32,
}

/// The first reply after which a node is certainly saved.
#[derive(Clone, Copy)]
pub struct Proof<'a> {
    pub line: Line<'a>,
    /// The reply showed only an earlier part of the node's batch.
    pub by_batch: bool,
}

impl Node<'_> {
    pub fn proven_before(&self, time: Micros) -> bool {
        self.proof.is_some_and(|proof| proof.line.end < time)
    }
}

pub struct Stream<'a> {
    pub opened: Line<'a>,
    /// The start of the first seal that may have taken effect.
    pub possibly_sealed: Micros,
    /// The first seal to be answered, and its `next_id`.
    pub sealed: Option<(Line<'a>, Id)>,
}

/// A create or drop took effect at one moment in here. One with an unknown outcome never ends.
#[derive(Clone, Copy)]
struct Span {
    start: Micros,
    end: Micros,
}

#[derive(Default)]
pub struct Tree<'a> {
    /// In order of their ends.
    pub lines: Vec<Line<'a>>,
    pub streams: BTreeMap<Id, Stream<'a>>,
    pub nodes: BTreeMap<Id, Node<'a>>,
    /// The start of the first close that may have taken effect, and the first to be answered.
    pub possibly_closed: Option<Micros>,
    pub closed: Option<Line<'a>>,
    pub pruning: Option<Pruning>,
    /// The last reply for each name of a stream.
    names: BTreeMap<&'a str, (Line<'a>, Id)>,
    /// Each with the partitions that it asked for.
    creates: Vec<(Span, u16)>,
    drops: Vec<Span>,
    /// The times whose writes the store has lost.
    lost: Vec<Rollback>,
}

impl<'a> Tree<'a> {
    pub fn new(mut lines: Vec<Line<'a>>, lost: Vec<Rollback>, findings: &mut Findings) -> Self {
        lines.sort_by_key(|line| line.end);
        let mut tree = Self { lost, ..Self::default() };
        let (lives, others): (Vec<Line>, Vec<Line>) =
            lines.iter().partition(|line| matches!(line.call, Call::Create { .. } | Call::Drop));
        lives.into_iter().chain(others).for_each(|line| tree.note(line, findings));
        for (&first, stream) in &tree.streams {
            let owner = tree.nodes.get(&first).map_or(first, |node| node.stream);
            findings.require(Promise::UniqueIds, owner == first, stream.opened, || {
                format!("{first} is an id of stream {owner}")
            });
        }
        tree.lines = lines;
        if let Some(expiry) = Expiry::of(&tree) {
            expiry.check(&tree, findings);
            tree.possibly_closed = Some(expiry.close.min(tree.possibly_closed.unwrap_or(NEVER)));
            tree.drops.extend((!expiry.prunes).then_some(Span { start: expiry.removal, end: NEVER }));
        }
        tree
    }

    fn note(&mut self, line: Line<'a>, findings: &mut Findings) {
        // A call that finds its tree gone may have had its effect just before.
        let settled = matches!(line.outcome, Outcome::Ok(_)) || line.outcome.is_refused_as("unknown_tree");
        let possible = settled || matches!(line.outcome, Outcome::Unknown(_));
        let span = Span { start: line.start, end: if settled { line.end } else { NEVER } };
        match (&line.op.call, &line.outcome) {
            (_, Outcome::Failed(Problem::Transport(_))) => {}
            (&Call::Create { partitions }, _) if possible => self.creates.push((span, partitions)),
            (Call::Drop, _) if possible => self.drops.push(span),
            (Call::Close, outcome) if possible => {
                self.possibly_closed = Some(line.start.min(self.possibly_closed.unwrap_or(NEVER)));
                self.closed = self.closed.or(matches!(outcome, Outcome::Ok(_)).then_some(line));
            }
            (Call::Open | Call::OpenNamed { .. }, &Outcome::Ok(Reply::Id(first))) => {
                self.note_opening(line, first, findings)
            }
            (Call::Seal { stream }, outcome) if possible => {
                if let Some(stream) = self.streams.get_mut(stream) {
                    stream.possibly_sealed = stream.possibly_sealed.min(line.start);
                    if let &Outcome::Ok(Reply::Id(next_id)) = outcome {
                        stream.sealed.get_or_insert((line, next_id));
                    }
                }
            }
            (Call::Append(batch), outcome) => {
                // The same goes for one that finds the next tree of that name, which lacks its stream.
                let outlived_its_tree = outcome.is_refused_as("bad_request")
                    && self.may_be_replaced_between(line.start, line.end);
                self.note_batch(line, batch, (possible || outlived_its_tree) && batch.twist.is_none());
            }
            _ => {}
        }
    }

    fn note_opening(&mut self, line: Line<'a>, first: Id, findings: &mut Findings) {
        let name_in =
            |line: Line<'a>| if let Call::OpenNamed { name } = &line.op.call { Some(name) } else { None };
        let stream = Stream { opened: line, possibly_sealed: NEVER, sealed: None };
        let (earlier, name) = (self.streams.entry(first).or_insert(stream).opened, name_in(line));
        let is_own = earlier.number == line.number || name.is_some() && name == name_in(earlier);
        findings.require(Promise::UniqueIds, is_own, line, || {
            format!("stream {first} was also given by {earlier}")
        });
        if let Some((before, given)) = name.and_then(|name| self.names.insert(name, (line, first))) {
            let is_same =
                given == first || self.may_be_replaced_between(before.start.min(line.start), line.end);
            findings
                .require(Promise::Names, is_same, line, || format!("got {first}, and {before} gave {given}"));
        }
    }

    fn note_batch(&mut self, line: Line<'a>, batch: &Batch, possible: bool) {
        let is_acknowledged = matches!(line.outcome, Outcome::Ok(_)) && !self.may_be_lost(line);
        for (id, &parent) in batch.ids().zip(&batch.parents) {
            let node = self.nodes.entry(id).or_insert_with(|| Node {
                stream: batch.stream,
                parent,
                content: Content::of(&line.tree, id),
                possible: NEVER,
                possibly_last: NEVER,
                acknowledged: None,
                proof: None,
                depth: 0,
            });
            if possible {
                node.possible = node.possible.min(line.start);
                if id + 1 == batch.ids().end {
                    node.possibly_last = node.possibly_last.min(line.start);
                }
                if is_acknowledged {
                    node.acknowledged.get_or_insert(line);
                }
            }
        }
    }

    /// The nodes for which there is proof at any time in the history.
    pub fn saved(&self, ids: impl RangeBounds<Id>) -> impl Iterator<Item = (Id, &Node<'a>)> {
        self.nodes.range(ids).filter(|(_, node)| node.proof.is_some()).map(|(&id, node)| (id, node))
    }

    /// The plain parent walk, from the root to a node that this reply may show.
    pub fn path(&self, line: Line, leaf: Id) -> Option<Vec<(Id, &Node<'a>)>> {
        let mut path = Vec::new();
        let mut next = Some(leaf);
        while let Some(id) = next {
            let node = self.nodes.get(&id).filter(|node| node.possible < line.end)?;
            path.push((id, node));
            next = node.parent;
        }
        path.reverse();
        Some(path)
    }

    pub fn pruning_by(&self, time: Micros) -> Option<&Pruning> {
        self.pruning.as_ref().filter(|pruning| pruning.began < time)
    }

    /// Whether the reply may rest on writes that the store has lost, and so proves nothing.
    pub fn may_be_lost(&self, line: Line) -> bool {
        let end = |lost: &Rollback| {
            if matches!(line.call, Call::Append(_) | Call::Open) { lost.end } else { lost.noticed_by }
        };
        self.lost.iter().any(|lost| lost.start < line.end && line.start < end(lost))
    }

    pub fn has_gone_back_by(&self, time: Micros) -> bool {
        self.lost.iter().any(|lost| lost.end < time)
    }

    /// Whether the store has gone back by `time`, and the stream's opening began before that recovery had ended.
    pub fn recovery_may_have_ended(&self, stream: Id, time: Micros) -> bool {
        let Some(stream) = self.streams.get(&stream) else { return false };
        let began = self.opening_began(stream.opened);
        self.lost.iter().any(|lost| lost.end < time && began < lost.recovered_by.unwrap_or(NEVER))
    }

    /// A named stream may have been opened by an earlier call, whose reply was lost.
    fn opening_began(&self, opened: Line) -> Micros {
        let Call::OpenNamed { name } = &opened.call else { return opened.start };
        let may_have_opened = |line: &&Line| {
            matches!(&line.call, Call::OpenNamed { name: other } if other == name)
                && !matches!(line.outcome, Outcome::Failed(_))
        };
        self.lines.iter().filter(may_have_opened).map(|line| line.start).fold(opened.start, Micros::min)
    }

    /// Whether a token from this time may cover lost writes.
    pub fn may_cover_a_loss(&self, given: &Range<Micros>) -> bool {
        self.lost.iter().any(|lost| lost.start < given.end && given.start < lost.noticed_by)
    }

    /// Whether it covers an acknowledged append that was lost before `time`, and never seen again.
    pub fn covers_a_loss(&self, given: &Range<Micros>, time: Micros) -> bool {
        let is_lost_since = |since: Micros, line: &Line| match (&line.call, &line.outcome) {
            (Call::Append(batch), Outcome::Ok(_)) => {
                (since..given.start).contains(&line.end) && self.nodes[&batch.first].proof.is_none()
            }
            _ => false,
        };
        let mut losses = self.lost.iter().filter(|lost| given.end < lost.end && lost.noticed_by < time);
        losses.any(|lost| self.lines.iter().any(|line| is_lost_since(lost.start, line)))
    }

    fn may_be_dropped_between(&self, from: Micros, to: Micros) -> bool {
        self.drops.iter().any(|drop| drop.start < to && drop.end > from)
    }

    /// Whether a drop and then a create may have taken effect.
    pub fn may_be_replaced_between(&self, from: Micros, to: Micros) -> bool {
        let follows_a_drop = |end| end > from && self.may_be_dropped_between(from, to.min(end));
        self.creates.iter().any(|(create, _)| create.start < to && follows_a_drop(create.end))
    }

    pub fn is_dropped_between(&self, from: Micros, to: Micros) -> bool {
        self.drops.iter().any(|drop| drop.start > from && drop.end < to)
    }

    /// Whether the stream was opened, in a tree that nothing can have dropped by then.
    pub fn stream_lasts_until(&self, stream: Id, time: Micros) -> bool {
        self.streams.get(&stream).is_some_and(|stream| {
            !self.may_be_lost(stream.opened) && !self.may_be_dropped_between(stream.opened.start, time)
        })
    }

    pub fn stream_is_dropped_by(&self, stream: Id, time: Micros) -> bool {
        self.streams.get(&stream).is_some_and(|stream| self.is_dropped_between(stream.opened.end, time))
    }

    /// 0 unless the tree must exist from `start` to `end`.
    pub fn least_partitions(&self, start: Micros, end: Micros) -> u16 {
        let lasts = |create: &Span| create.end < start && !self.may_be_dropped_between(create.start, end);
        self.creates
            .iter()
            .filter(|(create, _)| lasts(create))
            .map(|&(_, partitions)| partitions)
            .max()
            .unwrap_or(0)
    }

    pub fn must_exist_throughout(&self, start: Micros, end: Micros) -> bool {
        self.least_partitions(start, end) > 0
    }

    pub fn may_exist_within(&self, start: Micros, end: Micros) -> bool {
        self.creates
            .iter()
            .any(|(create, _)| create.start < end && !self.is_dropped_between(create.end, start))
    }
}
