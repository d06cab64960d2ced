//! Holds each call against the model of its tree.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::rc::Rc;

use super::counts::By;
use super::describe::Growth;
use super::forest::Forest;
use super::model::{READ_GRACE, Tree};
use super::policies::may_be_too_late;
use super::promises::{Findings, Line, Promise};
use crate::content::Id;
use crate::history::{Call, Fault, Filter, Micros, Outcome, Problem, Reply, Search};
use crate::questions::{Answer, Paging, Question};

pub struct Judge<'a> {
    pub tree: &'a Tree<'a>,
    pub findings: &'a mut Findings,
    pub healed: Micros,
    pub faults: &'a [&'a Fault],
    pub keys: HashMap<&'a str, Vec<Id>>,
    /// For each filter searched so far, the saved nodes that match it, in id order.
    pub matches: HashMap<&'a Filter, Vec<Id>>,
    pub growth: Growth<'a>,
    /// What each follower has been given, and the time before which it may have left nodes out.
    pub followed: HashMap<usize, (HashSet<Id>, Micros)>,
    forest: Option<Rc<Forest<'a>>>,
}

impl<'a> Judge<'a> {
    pub fn new(
        tree: &'a Tree<'a>,
        healed: Micros,
        faults: &'a [&'a Fault],
        findings: &'a mut Findings,
    ) -> Self {
        let mut keys = HashMap::<_, Vec<_>>::new();
        for (id, node) in tree.saved(..) {
            node.content.key.iter().for_each(|key| keys.entry(key.as_str()).or_default().push(id));
        }
        let (matches, followed) = Default::default();
        Self {
            tree,
            findings,
            healed,
            faults,
            keys,
            matches,
            growth: Growth::new(tree),
            followed,
            forest: None,
        }
    }

    pub fn forest(&mut self) -> Rc<Forest<'a>> {
        self.forest.get_or_insert_with(|| Forest::new(self.tree).into()).clone()
    }

    pub fn judge(&mut self, line: Line<'a>) {
        self.existence(line);
        self.receipt(line);
        self.closing(line);
        self.pruning(line);
        match (&line.op.call, &line.op.outcome) {
            (Call::Append(batch), _) => self.append(line, batch),
            (&Call::Seal { stream }, _) => self.seal(line, stream),
            (&Call::Path { leaf, ref query }, Outcome::Ok(Reply::Path(reply))) => {
                self.path(line, leaf, query, reply)
            }
            (Call::Get(setting), &Outcome::Ok(Reply::Version(got))) => self.setting(line, setting, got),
            (Call::Key { key }, Outcome::Ok(Reply::Ids(ids))) => self.key(line, key, ids),
            (Call::Search(search), Outcome::Ok(Reply::Page(page))) => self.page(line, search, page),
            (Call::Search(search), outcome) if outcome.is_refused_as("bad_request") => {
                self.refused_cursor(line, search)
            }
            (Call::Ancestor { ids }, &Outcome::Ok(Reply::Ancestor(found))) => self.ancestor(line, ids, found),
            (Call::Withdraw, outcome) if outcome.is_refused_as("conflict") => {
                self.findings.require(Promise::Policies, may_be_too_late(self.tree, line), line, || {
                    "a conflict, but no policy can have pruned the tree since the last withdrawal".into()
                });
            }
            (Call::RetainLate { .. }, outcome) => {
                let is_refused = !matches!(outcome, Outcome::Ok(_));
                self.findings
                    .require(Promise::Policies, is_refused, line, || "it has undone a withdrawal".into());
            }
            (Call::Prune, outcome) if outcome.is_refused_as("bad_request") => {
                let is_empty = self.tree.pruning.as_ref().is_some_and(|pruning| pruning.kept.is_empty());
                self.findings.require(Promise::Prunes, is_empty, line, || format!("{outcome:?}"));
            }
            (Call::Describe, Outcome::Ok(Reply::Totals(totals))) => {
                if totals.policy_held {
                    super::policies::check_hold(self.tree, line, self.faults, self.findings);
                }
                self.describe(line, totals)
            }
            (&Call::Path { leaf, .. }, outcome) if outcome.is_refused_as("unknown_node") => {
                self.absent(line, leaf, line.start);
            }
            (Call::Ancestor { ids }, outcome) if outcome.is_refused_as("unknown_node") => {
                self.one_absent(line, ids)
            }
            (Call::Ask { paging: Paging { given: Some(given), .. }, .. }, _) => self.old_token(line, given),
            (Call::Ask { question, .. }, outcome) if outcome.is_refused_as("unknown_node") => {
                self.one_absent(line, &question.subjects());
            }
            (Call::Ask { question, .. }, outcome) if outcome.is_refused_as("bad_request") => {
                self.one_kind_absent(line, question.negated_kinds());
            }
            (Call::Ask { question, .. }, Outcome::Failed(Problem::Refused(refusal)))
                if refusal.status == 413 =>
            {
                self.too_large(line, question, &refusal.message);
            }
            (
                Call::Ask { question, .. } | Call::Gathered { question, .. },
                Outcome::Ok(Reply::Across(answer)),
            ) => {
                self.across(line, question, answer);
            }
            _ => {}
        }
    }

    fn across(&mut self, line: Line, question: &Question, answer: &Answer) {
        match (question, answer) {
            (_, Answer::Nodes(nodes)) => self.listing(line, question, nodes),
            (Question::Counts { filter, selection, by_body, limit }, Answer::Counts(counts)) => {
                self.counts(
                    line,
                    (filter, selection),
                    if *by_body { By::Body } else { By::Kind },
                    *limit,
                    counts,
                );
            }
            (Question::Sql { filter, selection }, Answer::Counts(counts)) => {
                self.counts(line, (filter, selection), By::Sql, None, counts);
            }
            (Question::Bugs { kind }, Answer::Counts(counts)) => {
                self.counts(line, (&Filter::of_kind(kind), &Default::default()), By::Kind, None, counts);
            }
            (Question::Signatures, Answer::Bugs { counts, .. }) => {
                self.counts(line, (&Filter::of_kind("crash"), &Default::default()), By::Bug, None, counts);
            }
            (Question::Causes { text, .. }, Answer::Causes(causes)) => self.causes(line, text, causes),
            (Question::Outcomes { leaf, filter, selection }, Answer::Forks(forks)) => {
                self.outcomes(line, *leaf, (filter, selection), forks);
            }
            // A plan is checked with its parts.
            _ => {}
        }
    }

    /// Only a pruned tree, or a later one of the same name, may refuse a cursor.
    fn refused_cursor(&mut self, line: Line, search: &Search) {
        let gave_it = |earlier: &&Line| matches!(&earlier.outcome, Outcome::Ok(Reply::Page(page)) if page.cursor == search.cursor);
        let given = self.tree.lines.iter().filter(gave_it).map(|earlier| earlier.start).max();
        let replaced = self.tree.pruning_by(line.end).is_some()
            || given.is_some_and(|given| self.tree.may_be_replaced_between(given, line.end));
        exists(self.tree, line, READ_GRACE, self.findings);
        self.findings.require(Promise::Errors, replaced, line, || "a cursor of this tree is refused".into());
    }

    /// A token is refused by the next tree of its name, or if it covers lost appends, and only then.
    fn old_token(&mut self, line: Line, given: &Range<Micros>) {
        let tree = self.tree;
        let is_right = match &line.outcome {
            Outcome::Ok(_) => {
                !(tree.is_dropped_between(given.end, line.start)
                    && tree.must_exist_throughout(line.start, line.end)
                    || tree.covers_a_loss(given, line.start))
            }
            outcome => {
                !outcome.is_refused_as("bad_request")
                    || tree.may_be_replaced_between(given.start, line.end)
                    || tree.may_cover_a_loss(given)
            }
        };
        self.findings
            .require(Promise::Follows, is_right, line, || format!("an old token got {:?}", line.outcome));
    }

    fn one_absent(&mut self, line: Line, ids: &[Id]) {
        self.findings.require(Promise::Errors, !ids.is_empty(), line, || "the call names no node".into());
        let least_sure = ids.iter().min_by_key(|&&id| self.must_see(line, id, line.start));
        least_sure.into_iter().for_each(|&id| self.absent(line, id, line.start));
    }

    /// Whether a reply that is fresh as of `since` has to know the node.
    pub fn must_see(&self, line: Line, id: Id, since: Micros) -> bool {
        self.must_count(line, id, since)
            && self.tree.pruning_by(line.end).is_none_or(|pruning| pruning.kept.contains(&id))
    }

    /// The same for a count, which a pruning may refuse but never lower.
    pub fn must_count(&self, line: Line, id: Id, since: Micros) -> bool {
        let node = self.tree.nodes.get(&id);
        node.is_some_and(|node| {
            node.proven_before(since) && self.tree.stream_lasts_until(node.stream, line.end)
        })
    }

    pub fn absent(&mut self, line: Line, id: Id, since: Micros) {
        self.sighting(line, id, since, false);
    }

    /// Checks one node that the reply must hold if it is saved. What proved it names the promise at stake.
    pub fn sighting(&mut self, line: Line, id: Id, since: Micros, present: bool) {
        if !self.must_see(line, id, since) {
            return;
        }
        let node = &self.tree.nodes[&id];
        let proof = node.proof.expect("it must be seen");
        let (promise, verb, earlier) = match node.acknowledged.filter(|ack| ack.end < since) {
            Some(ack) if ack.end < self.healed && self.healed < since => {
                (Promise::Durable, "acknowledged", ack)
            }
            Some(ack) => (Promise::Fresh, "acknowledged", ack),
            None if proof.by_batch => (Promise::WholeBatches, "showed part of the batch of", proof.line),
            None => (Promise::OnceSeen, "showed or implied", proof.line),
        };
        self.findings
            .require(promise, present, line, || format!("node {id} is absent, but {earlier} {verb} it"));
    }

    fn existence(&mut self, line: Line) {
        match (&line.call, &line.outcome) {
            (Call::Create { .. } | Call::Drop | Call::List, Outcome::Ok(_)) => {}
            (Call::DropEarlier { .. }, outcome) => {
                let is_wrong = matches!(outcome, Outcome::Ok(_))
                    && self.tree.must_exist_throughout(line.start, line.end);
                self.findings
                    .require(Promise::Trees, !is_wrong, line, || "it has dropped a later tree".into());
            }
            (Call::Append(_) | Call::Open | Call::OpenNamed { .. } | Call::Close, Outcome::Ok(_)) => {
                exists(self.tree, line, 0, self.findings)
            }
            (_, Outcome::Ok(_)) => exists(self.tree, line, READ_GRACE, self.findings),
            (_, outcome) if outcome.is_refused_as("unknown_tree") => {
                let wrong = self.tree.must_exist_throughout(line.start, line.end);
                self.findings
                    .require(Promise::Trees, !wrong, line, || format!("{} is called unknown", line.tree));
            }
            _ => {}
        }
    }
}

fn exists(tree: &Tree, line: Line, grace: Micros, findings: &mut Findings) {
    let may_exist = tree.may_exist_within(line.start.saturating_sub(grace), line.end);
    findings.require(Promise::Drops, may_exist, line, || "a tree that does not exist is still served".into());
}

/// Checks one tree's place in one listing.
pub fn listing(tree: &Tree, name: &str, line: Line, listed: bool, findings: &mut Findings) {
    if listed {
        exists(tree, line, READ_GRACE, findings);
    }
    if tree.must_exist_throughout(line.start, line.end) {
        findings.require(Promise::Trees, listed, line, || format!("{name} is not listed"));
    }
}
