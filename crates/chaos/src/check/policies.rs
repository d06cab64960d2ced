//! A policy closes a tree, and then drops it, only after its time has passed with no append, and never once it is withdrawn.

use super::model::{NEVER, Tree};
use super::promises::{Findings, Line, Promise};
use crate::history::{Call, Micros, Outcome, SECOND};

/// The earliest times at which the policy may act.
pub struct Expiry {
    pub close: Micros,
    pub drop: Micros,
}

impl Expiry {
    pub fn of(tree: &Tree) -> Option<Self> {
        let may_be_set = tree.lines.iter().filter(|line| !matches!(line.outcome, Outcome::Failed(_)));
        let policies = may_be_set.filter_map(|line| match line.call {
            Call::Retain { after_s } => Some((line.start, after_s * SECOND)),
            _ => None,
        });
        let (set, after) = policies.min()?;
        let appends = tree.nodes.values().filter_map(|node| Some((node.acknowledged?.end, node.possible)));
        let is_confirmed =
            |line: &&Line| matches!((&line.call, &line.outcome), (Call::Retain { .. }, Outcome::Ok(_)));
        // A setting starts the time anew, as an append does.
        let appends =
            appends.chain(tree.lines.iter().filter(is_confirmed).map(|line| (line.end, line.start)));
        // A create that was delayed may bring the name back.
        let gone = tree.lines.iter().find(|line| line.outcome.is_refused_as("unknown_tree"));
        let mut appends =
            Vec::from_iter(appends.filter(|&(_, sent)| gone.is_none_or(|gone| sent < gone.start)));
        appends.sort();
        let mut expiry = Self { close: set + after, drop: set + after };
        for (acknowledged, sent) in appends {
            expiry.drop = expiry.drop.max(sent + after);
            if acknowledged < expiry.close {
                expiry.close = expiry.drop;
            }
        }
        if let Some(withdrawn) = withdrawal(tree) {
            expiry = Self { close: if withdrawn < expiry.close { NEVER } else { expiry.close }, drop: NEVER };
        }
        Some(expiry)
    }

    /// The workload neither closes nor drops such a tree, and waits for its end.
    pub fn check(&self, tree: &Tree, findings: &mut Findings) {
        let created = tree.lines.iter().find(|line| matches!(line.outcome, Outcome::Ok(_)));
        for line in tree.lines.iter().filter(|line| line.start > created.map_or(NEVER, |created| created.end))
        {
            for (code, earliest) in [("closed", self.close), ("unknown_tree", self.drop)] {
                if line.outcome.is_refused_as(code) {
                    findings.require(Promise::Policies, line.end > earliest, line, || {
                        format!("{code} comes {} ms too soon", (earliest - line.end) / 1000)
                    });
                }
            }
        }
    }
}

/// When the policy was gone for sure: the name has had one tree, and no call that sets the policy can still arrive.
fn withdrawal(tree: &Tree) -> Option<Micros> {
    let lines = || tree.lines.iter().filter(|line| !matches!(line.outcome, Outcome::Failed(_)));
    let end = |line: &Line| if matches!(line.outcome, Outcome::Ok(_)) { line.end } else { NEVER };
    let set = lines().filter(|line| matches!(line.call, Call::Retain { .. })).map(end).max()?;
    let is_one_tree = lines().filter(|line| matches!(line.call, Call::Create { .. })).count() == 1;
    let withdrawals = lines().filter(|line| matches!(line.call, Call::Withdraw) && line.start > set);
    withdrawals.map(end).min().filter(|&end| is_one_tree && end < NEVER)
}
