//! The events of a tree with planted bugs. Its ids fall into runs, each a chain whose faults decide how it ends.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::content::{Event, Id};

/// Ends the name of such a tree.
pub const SUFFIX: &str = "-bugs";
/// A run's first id is a multiple of this. That node has no fault, so other runs can fork from it.
pub const RUN_NODES: u64 = 16;
const FAULTS: [&str; 6] = ["clock_skew", "disk_full", "kill", "partition", "pause", "slow_link"];

/// Each bug's text, and the faults that a run needs for it, sorted.
pub const PLANTED: [(&str, &[&str]); 2] = [
    ("lost write at index N", &["disk_full", "partition"]),
    ("two leaders in term N", &["clock_skew", "pause"]),
];
/// A word that some rules mask, and the first planted bug's text without it.
pub const MASKED_WORD: &str = "lost";
pub const MASKED_TEXT: &str = "N write at index N";
/// Strikes any node, whatever came before.
const CAUSELESS: &str = "timeout in step N";

pub fn events(tree: &str, id: Id) -> Vec<Event> {
    let draw = |what: &str, seed| xxh3_64_with_seed(format!("{tree} {what}").as_bytes(), seed);
    let (run, step) = (id / RUN_NODES, id % RUN_NODES);
    let step_of = |fault: &str| Some(1 + draw(fault, run) % 40).filter(|&step| step < RUN_NODES - 1);
    let event = |kind: &str, text: &str| {
        let body = text.replace('N', &(draw(text, id) % 1000).to_string());
        Event { kind: kind.into(), time: None, body: body.into() }
    };
    let faults = FAULTS.iter().filter(|fault| step_of(fault) == Some(step));
    let strikes =
        |needs: &[&str]| step == RUN_NODES - 1 && needs.iter().all(|fault| step_of(fault).is_some());
    let bugs = PLANTED.iter().filter(|(_, needs)| strikes(needs)).map(|&(text, _)| text);
    let bugs = bugs.chain((draw("crash", id) % 300 == 0).then_some(CAUSELESS));
    faults
        .map(|fault| event("fault", &fault_text(fault)))
        .chain(bugs.map(|bug| event("crash", bug)))
        .collect()
}

pub fn fault_text(fault: &str) -> String {
    format!("{fault} node=N")
}

/// The text that a body of this tree was made from.
pub fn text_of(body: &[u8]) -> String {
    let parts = body.chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit());
    parts.map(|part| if part[0].is_ascii_digit() { 'N' } else { part[0].into() }).collect()
}
