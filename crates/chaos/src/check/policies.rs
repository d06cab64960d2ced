//! A policy closes a tree, and then drops it, only after its time has passed with no append.

use super::model::{NEVER, Tree};
use super::promises::{Findings, Promise};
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
