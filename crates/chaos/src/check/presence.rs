//! Gathers the proof that nodes are saved, and checks that each could have been.
//!
//! A reply that shows a node also proves its parent, the earlier nodes of its stream and the rest of its
//! batch. Replies are taken in order of their ends, so the first proof to reach a node is its earliest.

use super::model::{Proof, READ_GRACE, Tree};
use super::promises::{Findings, Line, Promise};
use crate::content::Id;
use crate::history::{Call, Outcome, Reply};
use crate::questions::Answer;

pub fn gather(tree: &mut Tree, findings: &mut Findings) {
    for line in tree.lines.clone() {
        if tree.may_be_lost(line) {
            let was_sent = |id: &Id| tree.nodes.get(id).is_some_and(|node| node.possible < line.end);
            findings.require(Promise::NoPhantoms, shown(line).iter().all(was_sent), line, || {
                "it shows a node that had only been refused or not been sent".into()
            });
            continue;
        }
        let grace = if matches!(line.call, Call::Append(_)) { 0 } else { READ_GRACE };
        for id in shown(line) {
            let node = tree.nodes.get(&id);
            let dropped = node
                .is_some_and(|node| tree.stream_is_dropped_by(node.stream, line.start.saturating_sub(grace)));
            findings
                .require(Promise::Drops, !dropped, line, || format!("node {id} belongs to a dropped tree"));
            prove(tree, id, line, findings);
        }
    }
}

/// The nodes that a reply says are saved.
pub fn shown(line: Line) -> Vec<Id> {
    match (&line.call, &line.outcome) {
        (Call::Append(batch), Outcome::Ok(_)) if batch.twist.is_none() => vec![batch.ids().end - 1],
        (&Call::Seal { stream }, &Outcome::Ok(Reply::Id(next_id))) if next_id > stream => vec![next_id - 1],
        (&Call::Path { leaf, .. }, Outcome::Ok(_)) => vec![leaf],
        (Call::Ancestor { ids }, Outcome::Ok(_)) | (_, Outcome::Ok(Reply::Ids(ids))) => ids.clone(),
        (_, Outcome::Ok(Reply::Page(page))) => page.rows.iter().map(|row| row.id).collect(),
        (Call::Ask { question, .. }, Outcome::Ok(Reply::Across(answer))) => {
            let named = match answer {
                Answer::Nodes(nodes) => nodes.runs.iter().map(|(first, count)| first + (count - 1)).collect(),
                Answer::Causes(all) => all.causes.iter().filter_map(|cause| cause.example).collect(),
                Answer::Counts(counts) | Answer::Bugs { counts, .. } => counts
                    .groups
                    .iter()
                    .flat_map(|group| [group.shallowest.map(|it| it.1), group.newest])
                    .flatten()
                    .collect(),
                Answer::Forks(_) | Answer::Plan { .. } | Answer::Thinned => Vec::new(),
            };
            [named, question.subjects()].concat()
        }
        _ => Vec::new(),
    }
}

fn prove<'a>(tree: &mut Tree<'a>, shown: Id, line: Line<'a>, findings: &mut Findings) {
    let mut proven = Vec::new();
    // Each id comes with the promise that is broken if it cannot have been saved.
    let (mut implied, mut batch_mates) = (vec![(shown, Promise::NoPhantoms)], Vec::new());
    let mut by_batch = false;
    loop {
        by_batch |= implied.is_empty();
        let Some((id, promise)) = implied.pop().or_else(|| batch_mates.pop()) else { break };
        let node = tree.nodes.get_mut(&id).filter(|node| node.possible < line.end);
        findings.require(promise, node.is_some(), line, || {
            format!("node {shown} is saved, and so {id} is, which had only been refused or not been sent")
        });
        let Some(node) = node.filter(|node| node.proof.is_none()) else { continue };
        node.proof = Some(Proof { line, by_batch });
        proven.push(id);
        implied.extend(node.parent.map(|parent| (parent, Promise::KnownParents)));
        if id > node.stream {
            implied.push((id - 1, Promise::StreamOrder));
        }
        if node.possibly_last >= line.end {
            batch_mates.push((id + 1, Promise::WholeBatches));
        }
    }
    set_depths(tree, &proven);
    proven.into_iter().for_each(|id| check_place(tree, id, line, findings));
}

/// A new node's depth is 0 until it is set here.
fn set_depths(tree: &mut Tree, proven: &[Id]) {
    for &id in proven {
        let (mut unset, mut next, mut depth) = (Vec::new(), id, 0);
        while let Some(node) = tree.nodes.get(&next) {
            depth = node.depth;
            let Some(parent) = node.parent.filter(|_| depth == 0) else { break };
            unset.push(std::mem::replace(&mut next, parent));
        }
        for id in unset.into_iter().rev() {
            depth += 1;
            tree.nodes.entry(id).and_modify(|node| node.depth = depth);
        }
    }
}

/// A saved node lies in an opened stream, before its seal, and in the same life of the tree as its parent.
fn check_place(tree: &Tree, id: Id, line: Line, findings: &mut Findings) {
    let node = &tree.nodes[&id];
    let stream = tree.streams.get(&node.stream);
    findings.require(Promise::StreamOrder, stream.is_some(), line, || {
        format!("node {id} is in no opened stream")
    });
    if let Some((seal, next_id)) = stream.and_then(|stream| stream.sealed) {
        findings.require(Promise::Seals, id < next_id, line, || {
            format!("node {id} is saved, but {seal} gave {next_id}")
        });
    }
    let parent =
        node.parent.and_then(|parent| tree.nodes.get(&parent)).map_or(node.stream, |parent| parent.stream);
    let too_late =
        [node.stream, parent].into_iter().find(|&stream| tree.stream_is_dropped_by(stream, node.possible));
    findings.require(Promise::Drops, too_late.is_none(), line, || {
        format!("node {id} was first sent after its tree or its parent's was dropped")
    });
}
