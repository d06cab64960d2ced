//! A made-up fault campaign: runs that fork from earlier states, and end in a crash or a pass.

use rand::prelude::*;

use crate::tree::{Tree, event};

pub const FAULTS: [&str; 8] = ["slow_disk", "pause", "resume", "cut", "heal", "kill", "skew", "drop"];

#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    /// `target` is a member or a link.
    Fault {
        name: &'static str,
        target: u8,
        ms: u32,
    },
    Other(&'static str),
}

/// Each node has one event, which the step at its index describes.
pub fn campaign(nodes: usize, faults: f64) -> (Tree, Vec<Step>) {
    let random = &mut StdRng::seed_from_u64(1);
    let (mut tree, mut steps, mut parent) = (Tree::new(8192), Vec::new(), None);
    for at in 0..nodes {
        let step = match random.random_range(0..100) {
            _ if at == 0 => Step::Other("step"),
            _ if random.random_bool(faults) => Step::Fault {
                name: FAULTS.choose(random).unwrap(),
                target: random.random_range(0..5),
                ms: random.random_range(0..2400),
            },
            0 => Step::Other("crash"),
            1 => Step::Other("pass"),
            2 => Step::Other("snapshot"),
            3 => Step::Other("election"),
            _ => Step::Other("step"),
        };
        let event = match step {
            Step::Fault { name, target, ms } => {
                event("fault", None, format!(r#"{{"type": "{name}", "target": {target}, "ms": {ms}}}"#))
            }
            Step::Other(kind) => event(kind, None, format!("{kind} {at}")),
        };
        parent = Some(tree.add((1 << 60) + at as u64, parent, vec![event]));
        steps.push(step);
        while parent.is_some_and(|at| matches!(steps[at], Step::Other("crash" | "pass"))) {
            parent = Some(random.random_range(0..=at));
        }
    }
    (tree, steps)
}
