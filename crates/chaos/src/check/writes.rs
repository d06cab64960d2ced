//! Whether appends and seals were refused for true reasons. What they saved is checked in `presence`.

use super::judge::Judge;
use super::model::NEVER;
use super::promises::{Line, Promise};
use crate::content::{Batch, Id};
use crate::history::{Outcome, Refusal, Reply};

impl Judge<'_> {
    pub fn append(&mut self, line: Line, batch: &Batch) {
        let accepted = matches!(line.outcome, Outcome::Ok(_));
        if let Some((id, twist)) = batch.twist {
            self.findings.require(Promise::Immutable, !accepted, line, || {
                format!("node {id} was accepted again with another {twist:?}")
            });
        } else if accepted && self.must_see(line, batch.first, line.start) {
            self.findings.require(Promise::Resends, true, line, String::new);
        }
        // Whether `corrupt` had a cause is for `errors`, and `closed` is for `closing`.
        let is_final =
            |refusal: &Refusal| !refusal.retryable && !["corrupt", "closed"].contains(&&*refusal.code);
        if self.is_correct(line, batch) {
            let refused = line.outcome.refusal().is_some_and(is_final);
            self.findings.require(Promise::NeverRefused, !refused, line, || format!("{:?}", line.outcome));
        }
        let Some(refusal) = line.outcome.refusal() else { return };
        match refusal.code.as_str() {
            "conflict" if batch.twist.is_none() => self.conflict(line, batch),
            "sequence_gap" => self.gap(line, batch, refusal),
            "unknown_parent" | "parent_pending" => self.missing_parent(line, batch, refusal),
            "bad_request" => self.unopened(line, batch.stream),
            _ => {}
        }
    }

    /// Whether it is unchanged, its stream open, and each parent acknowledged or earlier in that stream.
    fn is_correct(&self, line: Line, batch: &Batch) -> bool {
        let is_good = |(id, parent): (Id, &Option<Id>)| {
            parent.is_none_or(|parent| {
                (batch.stream..id).contains(&parent) || self.must_see(line, parent, line.start)
            })
        };
        batch.twist.is_none()
            && self.tree.stream_lasts_until(batch.stream, line.end)
            && self.tree.streams[&batch.stream].possibly_sealed >= line.end
            && !self.is_ended_by_a_recovery(line, batch)
            && batch.ids().zip(&batch.parents).all(is_good)
    }

    /// The refusal must say so, and the stream must be older than a recovery's end.
    fn is_ended_by_a_recovery(&self, line: Line, batch: &Batch) -> bool {
        let says_so = |refusal: &Refusal| {
            refusal.code == "conflict" && refusal.message.contains("has ended its stream")
        };
        line.outcome.refusal().is_some_and(says_so)
            && self.tree.recovery_may_have_ended(batch.stream, line.end)
    }

    /// Only a seal or a recovery can make an unchanged batch conflict, by leaving its last node unsaved for good.
    fn conflict(&mut self, line: Line, batch: &Batch) {
        if !self.tree.stream_lasts_until(batch.stream, line.end) {
            return;
        }
        let last = batch.ids().end - 1;
        let may_be_sealed = self.tree.streams[&batch.stream].possibly_sealed < line.end
            || self.is_ended_by_a_recovery(line, batch);
        let proof = self.tree.nodes[&last].proof;
        self.findings.require(Promise::Resends, may_be_sealed && proof.is_none(), line, || match proof {
            Some(proof) => format!("a conflict, but {} proves the batch saved as it is", proof.line),
            None => "a conflict, but the batch is unchanged and its stream is not sealed".into(),
        });
    }

    fn gap(&mut self, line: Line, batch: &Batch, refusal: &Refusal) {
        let next_id = refusal.next_id.filter(|id| (batch.stream..batch.first).contains(id));
        self.findings.require(Promise::StreamOrder, next_id.is_some(), line, || {
            format!("next_id {:?} is not in the stream before {}", refusal.next_id, batch.first)
        });
        next_id.into_iter().for_each(|id| self.absent(line, id, line.start));
    }

    /// An earlier node of the same stream is a good parent even while it is in flight.
    fn missing_parent(&mut self, line: Line, batch: &Batch, refusal: &Refusal) {
        let foreign = |id: &Id| !(batch.stream..batch.ids().end).contains(id);
        let parent = refusal.parent.filter(|&id| batch.parents.contains(&Some(id))).filter(foreign);
        self.findings.require(Promise::KnownParents, parent.is_some(), line, || {
            format!("{:?} is not one of the batch's parents in other streams", refusal.parent)
        });
        if let Some(parent) = parent {
            self.absent(line, parent, line.start);
            self.hand_over(line, batch, parent, refusal);
        }
    }

    /// A parent is pending while its stream is open, and unknown only if it can never be saved.
    fn hand_over(&mut self, line: Line, batch: &Batch, parent: Id, refusal: &Refusal) {
        let tree = self.tree;
        let node = tree.nodes.get(&parent).filter(|node| tree.stream_lasts_until(node.stream, line.end));
        let Some((node, stream)) = node.map(|node| (node, &tree.streams[&node.stream])) else { return };
        let is_right = match (refusal.code.as_str(), batch.wait_ms) {
            ("parent_pending", None) => false,
            ("parent_pending", _) => stream.sealed.is_none_or(|(seal, _)| seal.end > line.start),
            (_, None) => return,
            _ if tree.has_gone_back_by(line.end) => return,
            _ => {
                node.proof.is_none()
                    && stream.possibly_sealed.min(tree.possibly_closed.unwrap_or(NEVER)) < line.end
            }
        };
        self.findings.require(Promise::HandOvers, is_right, line, || format!("{refusal:?}"));
    }

    fn unopened(&mut self, line: Line, stream: Id) {
        let open = self.tree.stream_lasts_until(stream, line.end);
        self.findings
            .require(Promise::Errors, !open, line, || format!("stream {stream} is open: {:?}", line.outcome));
    }

    pub fn seal(&mut self, line: Line, stream: Id) {
        if line.outcome.is_refused_as("bad_request") {
            self.unopened(line, stream);
        }
        let &Outcome::Ok(Reply::Id(next_id)) = &line.outcome else { return };
        let Some((first, said)) = self.tree.streams.get(&stream).and_then(|stream| stream.sealed) else {
            return;
        };
        self.findings.require(Promise::Seals, next_id == said && next_id >= stream, line, || {
            format!("stream {stream} ends at {next_id}, and {first} gave {said}")
        });
        let last = self.tree.nodes.get(&next_id.wrapping_sub(1)).filter(|_| next_id > stream);
        let at_batch_end = last.is_none_or(|node| node.possibly_last < line.end);
        self.findings
            .require(Promise::WholeBatches, at_batch_end, line, || format!("no batch ends before {next_id}"));
        self.absent(line, next_id, line.start);
    }
}
