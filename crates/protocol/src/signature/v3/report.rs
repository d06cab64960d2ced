//! Finds the crash within a program's output, and leaves out the logs, values and callers around it.

use super::message::distinct;
use super::runtime::{self, Ending, Report};
use super::{log, prefix, test_runners};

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
        .map_or_else(|| summary(stack), |place| super::mask_place(&place))
}

/// Where several reports may each be the bug, the text has them all.
fn of_runtimes(output: &str) -> Option<String> {
    let mut all = Vec::from_iter(runtime::READERS.iter().filter_map(|read| read(output)));
    all.sort_by_key(|report| report.end);
    let mut kept = Vec::<Report>::new();
    for report in all {
        let ends_the_last = kept.last().is_some_and(|last| match report.ending {
            Ending::Exit => true,
            Ending::Abort => matches!(last.ending, Ending::Fatal | Ending::Thread),
            _ => false,
        });
        if !ends_the_last {
            kept.retain(|earlier| {
                earlier.ending != Ending::PerhapsHandled || report.ending == Ending::Afterwards
            });
            kept.push(report);
        }
    }
    let last = kept.iter().rfind(|report| report.ending != Ending::Afterwards).or(kept.first())?;
    let others = beside(last, output);
    Some(Vec::from_iter(kept.into_iter().map(|report| report.text).chain(others)).join("; "))
}

/// What the log says of the failure, besides the last report.
fn beside(last: &Report, output: &str) -> Option<String> {
    let (before, after) = output.split_at(last.end);
    match last.ending {
        Ending::PerhapsHandled | Ending::Warning => log::around_exception(output, last.end),
        Ending::Thread => log::last_words(after),
        Ending::Afterwards => {
            distinct(log::reason_to_exit(before).into_iter().chain(log::last_words(after)), "; ")
        }
        // Go's last test is the one that has panicked.
        _ => test_runners::failed_tests(
            &[before.rsplit_once("--- FAIL: ").map_or("", |(earlier, _)| earlier), after].join("\n"),
        ),
    }
}
