//! A pruned tree has just the paths to the kept kind, and says of every other saved node that it was removed.
//! Its counts and bugs are those of the whole tree, unless it refuses them.
//! The workload seals every stream first, so no node is in doubt.

use std::collections::HashSet;

use super::judge::Judge;
use super::model::{NEVER, Tree};
use super::policies::Expiry;
use super::presence::shown;
use super::promises::{Line, Promise};
use crate::content::{Id, KEPT_KIND};
use crate::history::{Call, Micros, Outcome, Reply};
use crate::questions::{Answer, Question};

pub struct Pruning {
    /// When it was first asked for, and first said to be done.
    pub began: Micros,
    done: Option<Micros>,
    pub kept: HashSet<Id>,
    nodes_before: usize,
}

impl Pruning {
    pub fn of(tree: &Tree) -> Option<Self> {
        let requests =
            tree.lines.iter().filter(|line| matches!(line.call, Call::Prune)).map(|line| line.start);
        let by_policy = Expiry::of(tree).filter(|expiry| expiry.prunes && expiry.removal < NEVER);
        let began = requests.chain(by_policy.map(|expiry| expiry.removal)).min()?;
        let done = tree.lines.iter().find(|line| match line.call {
            Call::Withdraw => line.outcome.is_refused_as("conflict"),
            _ => matches!(line.outcome, Outcome::Ok(Reply::Pruned { .. })),
        });
        let mut kept = HashSet::new();
        for (leaf, _) in
            tree.saved(..).filter(|(_, node)| node.content.events.iter().any(|it| it.kind == KEPT_KIND))
        {
            let mut next = Some(leaf);
            while let Some(id) = next.filter(|&id| kept.insert(id)) {
                next = tree.nodes.get(&id).and_then(|node| node.parent);
            }
        }
        Some(Self { began, done: done.map(|line| line.end), kept, nodes_before: tree.saved(..).count() })
    }
}

impl Judge<'_> {
    pub fn pruning(&mut self, line: Line) {
        let is_thinned = matches!(line.outcome, Outcome::Ok(Reply::Across(Answer::Thinned)));
        let (tree, is_removal) = (self.tree, is_thinned || line.outcome.is_refused_as("removed"));
        let Some(pruning) = tree.pruning_by(line.end) else {
            if is_removal {
                self.findings.require(Promise::Prunes, false, line, || "nothing has been pruned".into());
            }
            return;
        };
        let is_done = pruning.done.is_some_and(|done| done < line.start);
        let is_size = |nodes: usize| nodes == pruning.kept.len() || nodes == pruning.nodes_before && !is_done;
        let is_saved = |&id: &Id| tree.saved(id..=id).next().is_some();
        let is_removed = |id: &Id| is_saved(id) && !pruning.kept.contains(id);
        let subjects = match &line.call {
            Call::Path { leaf, .. } => vec![*leaf],
            Call::Ancestor { ids } => ids.clone(),
            Call::Append(batch) => batch.ids().collect(),
            Call::Ask { question, .. } => question.subjects(),
            _ => Vec::new(),
        };
        let is_right = match (&line.call, &line.outcome) {
            // A request that was delayed may have pruned it a second time.
            (_, &Outcome::Ok(Reply::Pruned { nodes_before, nodes_kept })) => {
                nodes_kept == pruning.kept.len() && [pruning.nodes_before, nodes_kept].contains(&nodes_before)
            }
            (_, Outcome::Ok(Reply::Totals(totals))) => is_size(totals.nodes as usize),
            (
                Call::Ask { question: Question::Export { under: None }, .. },
                Outcome::Ok(Reply::Across(Answer::Nodes(nodes))),
            ) => {
                let count = nodes.ids().count();
                is_size(count) && (count == pruning.nodes_before || !nodes.ids().any(|id| is_removed(&id)))
            }
            (Call::Seal { .. }, _) => return,
            (Call::OpenNamed { .. }, _) if is_removal => true,
            (Call::Ask { question, .. }, _) if is_removal && would_be_biased(question) => true,
            _ if is_thinned => false,
            (_, Outcome::Ok(_)) => !is_done || !shown(line).iter().any(is_removed),
            _ if is_removal => subjects.iter().any(is_removed),
            // A removed node's key is no longer found.
            (Call::Ask { question: Question::Paths { by_keys: true, .. }, .. }, outcome)
                if outcome.is_refused_as("unknown_node") =>
            {
                !subjects.iter().all(|id| pruning.kept.contains(id))
            }
            (_, outcome) if outcome.is_refused_as("unknown_node") => !subjects.iter().all(is_saved),
            _ => return,
        };
        self.findings.require(Promise::Prunes, is_right, line, || {
            let (kept, before) = (pruning.kept.len(), pruning.nodes_before);
            format!(
                "{kept} of {before} nodes are kept, and {subjects:?} got {:.300}",
                format!("{:?}", line.outcome)
            )
        });
    }
}

/// Whether its answer may need removed nodes.
fn would_be_biased(question: &Question) -> bool {
    match question {
        Question::Counts { filter, .. } | Question::Outcomes { filter, .. } => {
            filter.kinds.as_ref().is_none_or(|kinds| *kinds != [KEPT_KIND])
        }
        Question::Sql { filter, selection } => {
            crate::http::sql::kinds(filter, selection).any(|kind| kind != KEPT_KIND)
        }
        Question::Bugs { kind } => kind != "crash" && kind != KEPT_KIND,
        Question::Causes { .. } => true,
        _ => false,
    }
}
