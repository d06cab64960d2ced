//! Finds the crash within a program's output, and leaves out the logs, values and callers around it.

use std::borrow::Cow;
use std::collections::BTreeSet;

use super::closing::Counts;
use super::message::{distinct, once_each};
use super::runtime::{self, Ending, Report};
use super::{json_lines, log, pattern, prefix, test_runners};

/// Masked.
pub fn summary(output: &str) -> String {
    let output = &*as_printed(output);
    let text = of_runtimes(output).unwrap_or_else(|| log::summary(output));
    let undefined = BTreeSet::from_iter(runtime::undefined_behaviour(output));
    let earlier = undefined.into_iter().chain(of_a_child(output, &text));
    let mut texts = Vec::from_iter(earlier.filter(|error| !text.contains(error)));
    texts.push(text);
    texts.join("; ")
}

/// Why a program has ended, if the harness that ran it says only that it has failed.
fn of_a_child(output: &str, of_harness: &str) -> Option<String> {
    let error =
        pattern!(r"subprocess\.CalledProcessError: |Error: Command failed: ").find(of_harness)?.as_str();
    let mut before = output.rsplit_once(error)?.0;
    if error.starts_with("subprocess") {
        before = before.rsplit_once("Traceback (most recent call last):")?.0;
    }
    // A signal leaves a program no time to say why.
    let reason = if of_harness.contains("Signals.SIGSEGV") { log::fatal_line } else { log::reason_to_exit };
    of_runtimes(before).or_else(|| reason(before))
}

/// Without what a collector of logs has put around each line.
fn as_printed(log: &str) -> Cow<'_, str> {
    match prefix::of_docker(log).or_else(|| json_lines::unwrapped(log)) {
        Some(printed) => as_printed(&printed).into_owned().into(),
        None if json_lines::blanked(log) != log => log.into(),
        None => prefix::strip_before(prefix::strip(log), pattern!(r"\tfrom [^ \n]+:[0-9]+:in ")),
    }
}

/// Masked. Of a field that holds a stack trace, which may lack its message.
pub fn of_stack(stack: &str) -> String {
    let is_bare = stack.lines().find(|line| !line.trim().is_empty()).is_some_and(runtime::begins_trace);
    runtime::first_own(stack)
        .filter(|_| is_bare)
        .map_or_else(|| summary(stack), |place| super::mask::mask_place(&place))
}

/// Where several reports may each be the bug, the text has them all.
fn of_runtimes(output: &str) -> Option<String> {
    let mut all =
        Vec::from_iter(runtime::reports(&json_lines::blanked(output)).chain(json_lines::reports(output)));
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
    Some(once_each(kept.into_iter().map(|report| report.text).chain(others), "; "))
}

/// What the log says of the failure, besides the last report.
fn beside(last: &Report, output: &str) -> Option<String> {
    let (before, after) = output.split_at(last.end);
    match last.ending {
        Ending::PerhapsHandled | Ending::Warning => log::around_exception(output, last.end),
        Ending::Thread => log::last_words(after).or_else(|| after_a_side_thread(before, after)),
        Ending::Afterwards => {
            distinct(log::reason_to_exit(before).into_iter().chain(log::last_words(after)), "; ")
        }
        // Go's last test is the one that has panicked.
        _ => test_runners::failed_tests(
            &[before.rsplit_once("--- FAIL: ").map_or("", |(earlier, _)| earlier), after].join("\n"),
        ),
    }
}

/// The program outlives any thread but its main one.
fn after_a_side_thread(before: &str, after: &str) -> Option<String> {
    let death = pattern!(
        r#"thread '.*' (\([0-9]+\) )?panicked|Exception in thread "[^"]*"|terminated with exception"#
    );
    let death = death.find_iter(before).last()?.as_str();
    if pattern!(r#"['"]main['"]"#).is_match(death) || after.contains("\ntest result: ") {
        return None;
    }
    // Only this line shows where a panic's message ends.
    match pattern!(r"\n(note: run with|stack backtrace:).*").find(after) {
        Some(note) => log::closing_words(&after[note.end()..], Counts::Sentences),
        None if death.ends_with("panicked") => log::closing_words(after, Counts::Complaints),
        None => log::closing_words(after, Counts::Sentences),
    }
}
