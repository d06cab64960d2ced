//! Picks from a report what went wrong and where, and leaves out the logs, values and callers around that.

use std::borrow::Cow;

use super::frames;
use crate::signature::pattern;

pub fn of(report: &str) -> Cow<'_, str> {
    let formats = [rust, python, sanitizer, go];
    match formats.iter().find_map(|format| format(report)) {
        Some(headline) => headline.into(),
        None if !report.trim().contains('\n') => without_thread(report).into(),
        None => other(report).into(),
    }
}

fn located(message: &str, function: Option<&str>) -> String {
    let message = message.trim();
    function.map_or_else(|| message.to_owned(), |function| format!("{message} in {function}"))
}

fn first_line(text: &str) -> &str {
    text.trim_start().lines().next().unwrap_or_default()
}

/// The file tells panics apart, and so does the function where the message is the standard library's.
fn rust(report: &str) -> Option<String> {
    let (_, rest) = report.split_once("panicked at ")?;
    let (place, message) = match rest.strip_prefix('\'') {
        // Before Rust 1.73.
        Some(rest) => rest
            .split_once("\nnote: ")
            .map_or(rest, |(panic, _)| panic)
            .rsplit_once("', ")
            .map(|(a, b)| (b, a))?,
        None => rest.split_once(['\n', ' ']).unwrap_or((rest, "")),
    };
    let (file, line) = (place.split(':').next()?, first_line(message));
    // A value that is printed on many lines.
    let message = match line.ends_with(['{', '(', '[']) {
        true => message.split("\nnote: ").next()?.split("\nstack backtrace:").next()?.trim(),
        false => line,
    };
    let file = file.rmatch_indices('/').nth(1).map_or(file, |(slash, _)| &file[slash + 1..]);
    let is_standard = pattern!(
        "^(called `|index out of|no entry found|(RefCell )?already (mutably )?borrowed|"
        "attempt to |range (start|end) |explicit panic|not (yet )?implemented$|"
        "internal error: entered unreachable code$|assertion `left .. right` failed$)"
    );
    let backtrace = rest.split_once("stack backtrace:").filter(|_| is_standard.is_match(message));
    let function = backtrace.and_then(|(_, trace)| {
        trace.lines().filter(|line| !line.contains(" at ")).find_map(frames::first_own)
    });
    Some(located(&format!("panicked at {file}: {message}"), function))
}

/// The last exception, and the first if the last was raised from it.
fn python(report: &str) -> Option<String> {
    let exception = |traceback: &str| {
        let is_message = |line: &&str| !line.is_empty() && !line.starts_with([' ', '\t']);
        let at = traceback.lines().position(|line| is_message(&line))?;
        let function = frames::last_own_in_python(traceback);
        let mut lines = traceback.lines().map(str::trim);
        let (statement, message) =
            (lines.clone().take(at).filter(|line| line.starts_with("assert")).last(), lines.nth(at)?);
        Some(match statement.filter(|_| message == "AssertionError") {
            Some(statement) => located(&format!("{message}: {statement}"), function),
            None => located(message, function),
        })
    };
    let report = without_group_frame(report);
    let mut tracebacks = report.split("Traceback (most recent call last):").skip(1);
    let first = tracebacks.next()?;
    match tracebacks.last() {
        Some(last) if first.contains("was the direct cause") => {
            Some(format!("{}, from {}", exception(last)?, exception(first)?))
        }
        last => exception(last.unwrap_or(first)),
    }
}

/// The tracebacks of an exception group are drawn in a frame.
fn without_group_frame(report: &str) -> Cow<'_, str> {
    match report.contains("Exception Group Traceback") {
        true => pattern!(r"(?m)^ +[|+] | \([0-9]+ sub-exceptions?\)").replace_all(report, ""),
        false => report.into(),
    }
}

/// The sanitizer, the sort of error, and the function.
fn sanitizer(report: &str) -> Option<String> {
    let found = pattern!(r"(?-u)(ERROR|WARNING): [A-Za-z]+Sanitizer: ").find(report)?;
    let (_, rest) = report[found.start()..].split_once(' ')?;
    let line = first_line(rest);
    let details = pattern!(r" on | \(|: [0-9]| 0x").find(line).map_or(line.len(), |details| details.start());
    match frames::first_own(rest) {
        None if line.contains(" in ") => Some(line.to_owned()),
        function => Some(located(&line[..details], function)),
    }
}

fn go(report: &str) -> Option<String> {
    let (before, trace) = report.split_once("\ngoroutine ")?;
    let line =
        before.lines().find(|line| line.starts_with("panic: ") || line.starts_with("fatal error: "))?;
    let message = line.split(" [recovered").next()?;
    // In a deadlock, which goroutine is listed first says nothing.
    Some(located(message, frames::first_own(trace).filter(|_| !message.contains("deadlock"))))
}

/// The first line that names a failure, with the lines that it leads to, and the first frame after it. Of Java's
/// chained exceptions that is the innermost.
fn other(report: &str) -> String {
    let cause = report.rsplit_once("\nCaused by: ").filter(|(_, cause)| !cause.starts_with('\n'));
    let report = cause.map_or(report, |(_, cause)| cause);
    let has_words = |line: &&str| line.contains(char::is_alphabetic);
    let is_frame = |line: &&str| frames::function(line).is_some();
    let lines = Vec::from_iter(report.lines().filter(has_words));
    let above_trace = &lines[..lines.iter().skip(1).position(is_frame).map_or(lines.len(), |at| at + 1)];

    let exception = pattern!(
        r"^(Exception in thread |Unhandled exception|Uncaught |WARNING: DATA RACE|[A-Za-z0-9_.$]*(Exception|Error)(:|$| \[))"
    );
    let is_log = pattern!(r"(?-u)\b(TRACE|DEBUG|INFO|WARN|WARNING)\b");
    let failure =
        pattern!(r"(?i-u)assert|error|fatal|violat|fail|panic|exception|invariant|crash|abort|fault");
    // The state that is printed below a message mentions failures too.
    let sure_failure = pattern!(
        r"^[^ \t].*(FATAL|ERROR|PANIC|[Aa]ssert.*fail|violat)|^(?i-u:(fatal|error|panic|assertion)\b)"
    );
    let messages = || above_trace.iter().enumerate().filter(|(_, line)| !is_log.is_match(line));
    let message = (messages().next().filter(|(_, line)| failure.is_match(line)))
        .or_else(|| messages().find(|(_, line)| sure_failure.is_match(line)))
        .or_else(|| messages().next());
    let start = above_trace
        .iter()
        .position(|line| exception.is_match(line))
        .or(message.map(|(at, _)| at))
        .unwrap_or(0);

    let label = pattern!(
        r"(?i-u)^[ \t]*(reason|cause|caused by|error|message|invariant|property|assertion|what\(\))[:=]"
    );
    let mut headline = without_thread(above_trace.get(start).unwrap_or(&"")).to_owned();
    for line in above_trace.iter().skip(start + 1).take(2) {
        let is_bare = headline.ends_with(':') || says_nothing(&headline);
        if !is_bare && !label.is_match(line) {
            break;
        }
        headline = format!("{headline} {}", line.trim());
    }
    let mut functions = lines[above_trace.len()..].iter().filter_map(|line| frames::function(line));
    located(&headline, functions.find(|function| frames::is_own(function)))
}

fn says_nothing(line: &str) -> bool {
    let only_such_words = pattern!(
        r"(?i-u)^([[:punct:][:digit:] ]|fatal|error|panic|crash(ed)?|assert(ion)?|check|test|simulation|"
        r"invariant|safety|property|fail(ed|ure)|violat(ed|ion)|detected)*$"
    );
    only_such_words.is_match(line)
}

fn without_thread(line: &str) -> &str {
    let line = line.trim();
    let named = line.strip_prefix("Exception in thread \"").and_then(|rest| rest.split_once("\" "));
    named.map_or(line, |(_, exception)| exception)
}
