//! A closed tree has its final nodes. The workload closes only names that it does not use again.

use super::judge::Judge;
use super::promises::{Line, Promise};
use crate::history::{Call, Outcome, Reply};

impl Judge<'_> {
    pub fn closing(&mut self, line: Line) {
        let tree = self.tree;
        if line.outcome.is_refused_as("closed") {
            let is_saved = |id| tree.saved(id..=id).next().is_some();
            let is_wrong = tree.possibly_closed.is_none_or(|start| start > line.end)
                || matches!(&line.call, Call::Append(batch) if batch.twist.is_none() && is_saved(batch.ids().end - 1));
            self.findings.require(Promise::Closes, !is_wrong, line, || {
                "the tree is open, or the batch is saved".into()
            });
        }
        let Some(closed) = tree.closed.filter(|closed| closed.end < line.start) else { return };
        let is_final = match (&line.call, &line.outcome) {
            (Call::Open, Outcome::Ok(_)) => false,
            (Call::Append(batch), Outcome::Ok(_)) => tree.nodes[&(batch.ids().end - 1)].possible < closed.end,
            (_, Outcome::Ok(Reply::Totals(totals))) if tree.pruning_by(line.end).is_none() => {
                totals.nodes >= tree.saved(..).count() as u64
            }
            _ => return,
        };
        self.findings
            .require(Promise::Closes, is_final, line, || format!("the tree has grown after {closed}"));
    }
}
