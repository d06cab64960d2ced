//! Finds the crash within a program's output, and leaves out the logs, values and callers around it.

use super::runtime::{self, Ending, Report};
use super::{log, prefix};

/// Masked.
pub fn summary(output: &str) -> String {
    let output = &*prefix::strip(output);
    of_runtimes(output).unwrap_or_else(|| log::summary(output))
}

/// The same for a field that holds a stack trace, which may lack its message.
pub fn of_stack(stack: &str) -> String {
    let is_bare = stack.lines().find(|line| !line.trim().is_empty()).is_some_and(runtime::begins_trace);
    runtime::first_own(stack)
        .filter(|_| is_bare)
        .map_or_else(|| summary(stack), |place| super::mask::mask(&place))
}

/// Where several reports may each be the bug, the text has them all.
fn of_runtimes(output: &str) -> Option<String> {
    let mut all = Vec::from_iter(runtime::READERS.iter().filter_map(|read| read(output)));
    all.sort_by_key(|report| report.end);
    let mut kept = Vec::<Report>::new();
    for report in all {
        let ends_the_last = kept.last().is_some_and(|last| match report.ending {
            Ending::Exit => true,
            Ending::Abort => last.ending == Ending::Fatal,
            _ => false,
        });
        if !ends_the_last {
            kept.retain(|earlier| earlier.ending != Ending::PerhapsHandled);
            kept.push(report);
        }
    }
    let last = kept.last()?;
    let went_on = matches!(last.ending, Ending::PerhapsHandled | Ending::Warning);
    let others = match output[..last.end].rsplit_once("--- FAIL: ") {
        _ if went_on => log::around_exception(output, last.end),
        // Go's last test is the one that has panicked.
        tests => tests.and_then(|(earlier, _)| log::failed_tests(earlier)),
    };
    Some(Vec::from_iter(kept.into_iter().map(|report| report.text).chain(others)).join("; "))
}
