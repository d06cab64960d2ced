//! Each check passes an honest history and catches a doctored one.

mod across;
mod doctored;
mod honest;
mod story;
mod triage;

use super::{Findings, check};
use story::Story;

/// Checks the common opening, followed by this plot.
fn findings(plot: impl FnOnce(&mut Story) -> &mut Story) -> Findings {
    let mut story = Story::opening();
    plot(&mut story).end();
    check(&story.entries)
}
