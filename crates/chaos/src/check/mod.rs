//! Checks a history against each promise. It needs nothing but the history.

mod causes;
mod closing;
mod counts;
mod describe;
mod errors;
mod forest;
mod judge;
mod listings;
mod model;
mod policies;
mod presence;
mod promises;
mod pruning;
mod reads;
mod receipts;
mod service;
mod settings;
mod snapshots;
#[cfg(test)]
mod tests;
mod writes;

use std::collections::BTreeMap;

use crate::history::{Call, Entry, Filter, Micros, Outcome, Reply};
use judge::Judge;
use model::{NEVER, Tree};
use promises::Line;
pub use promises::{Findings, Promise, seconds};
pub use service::{LOSS_ECHO, refusal_in};

pub fn check(history: &[Entry]) -> Findings {
    let mut findings = Findings::default();
    let mut by_tree = BTreeMap::<&str, Vec<Line>>::new();
    let (mut faults, mut listings, mut lost, mut healed) = (Vec::new(), Vec::new(), Vec::new(), NEVER);
    for (entry, number) in history.iter().zip(1..) {
        match entry {
            Entry::Op(op) => {
                let line = Line { number, op };
                by_tree.entry(&op.tree).or_default().push(line);
                if let Outcome::Ok(Reply::Trees(names)) = &op.outcome {
                    listings.push((line, names));
                }
            }
            Entry::Fault(fault) => faults.push(fault),
            Entry::WentBack(time) => lost.push(time.clone()),
            Entry::Healed { at } => healed = *at,
            _ => {}
        }
    }
    service::check(history, &faults, &mut findings);
    let finished = healed != NEVER && matches!(history.last(), Some(Entry::Finished { .. }));
    findings.require(Promise::Resumes, finished, "the last line", || "the run did not finish".into());

    for (name, lines) in by_tree {
        lines.iter().for_each(|&line| errors::check(line, &faults, &mut findings));
        let mut tree = Tree::new(lines, lost.clone(), &mut findings);
        presence::gather(&mut tree, &mut findings);
        tree.pruning = pruning::Pruning::of(&tree);
        for &(line, names) in &listings {
            judge::listing(&tree, name, line, names.iter().any(|listed| listed == name), &mut findings);
        }
        check_read_back(&tree, healed, &mut findings);
        let mut judge = Judge::new(&tree, healed, &faults, &mut findings);
        tree.lines.iter().for_each(|&line| judge.judge(line));
    }
    findings
}

/// A run that never read a tree back proves little, so each surviving stream must have been sealed,
/// and a search of all events that began after the healing must have reached its end.
fn check_read_back(tree: &Tree, healed: Micros, findings: &mut Findings) {
    let searched = tree.lines.iter().any(|line| match (&line.call, &line.outcome) {
        (Call::Search(search), Outcome::Ok(Reply::Page(page))) => {
            search.since > healed && search.filter == Filter::default() && page.cursor.is_none()
        }
        _ => false,
    });
    for (&first, stream) in &tree.streams {
        if tree.nodes.contains_key(&first) && tree.stream_lasts_until(first, NEVER) {
            findings.require(Promise::Resumes, stream.sealed.is_some() && searched, stream.opened, || {
                format!("stream {first} was not both sealed and read back")
            });
        }
    }
}
