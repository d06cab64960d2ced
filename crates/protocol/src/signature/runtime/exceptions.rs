//! The exceptions of Java, JavaScript and C#, whose frames all begin with `at`.

use super::{Ending, Report, callers};
use crate::signature::mask::mask;
use crate::signature::message::{distinct, end_in, located, whole};
use crate::signature::pattern;

/// An exception with its causes.
#[derive(Default)]
struct Thrown {
    /// Of the innermost cause, or of each member of a group.
    texts: Vec<String>,
    place: Option<String>,
    is_uncaught: bool,
    is_group: bool,
    end: usize,
}

/// Those that the runtime calls uncaught or that have failed a test, or else the last.
pub fn exception(output: &str) -> Option<Report> {
    let (mut all, mut read) = (Vec::<Thrown>::new(), 0);
    for frames in pattern!(r"(?mR)(^[ \t]+at [^ \n].*(\r?\n|$))+").find_iter(output) {
        let above = &output[std::mem::replace(&mut read, frames.end())..frames.start()];
        add_bare_cause(&mut all, &above[..above.len() - heading(above).map_or(0, str::len)]);
        let Some(heading) = heading(above).filter(|_| !frames.as_str().contains(".rs:")) else { continue };
        add(&mut all, above, heading, frames.as_str());
        all.last_mut()?.end = frames.end();
    }
    add_bare_cause(&mut all, &output[read..]);
    let last = all.last()?;
    let mut texts =
        Vec::from_iter(all.iter().filter(|thrown| thrown.is_uncaught).flat_map(|thrown| &thrown.texts));
    let ending = if texts.is_empty() { Ending::PerhapsHandled } else { Ending::Thread };
    if texts.is_empty() || has_ended_node(&output[last.end..]) {
        texts.extend(&last.texts);
    }
    let text = distinct(texts.into_iter().cloned(), "; ")?;
    Some(Report { text, end: last.end, ending })
}

/// Node.js names its version after the error that has ended it.
pub fn has_ended_node(after: &str) -> bool {
    after.contains("\nNode.js v")
}

/// Node.js prints no frames for a value that is no `Error`.
pub fn thrown_value(output: &str) -> Option<Report> {
    let value =
        below_source(output.rsplit_once("\nNode.js v")?.0).filter(|value| !value.contains("    at "))?;
    let value = value.split("(Use `node").next()?;
    Some(Report { text: mask(value), end: end_in(output, value), ending: Ending::Fatal })
}

/// Node.js shows the line that has thrown, and then what was thrown, whatever its name.
fn below_source(output: &str) -> Option<&str> {
    Some(&output[pattern!(r"(?mR):[0-9]+\r?\n.*\r?\n[ \t]*\^+ *(\r?\n)+").find_iter(output).last()?.end()..])
}

/// A cause may have no frames of its own.
fn add_bare_cause(all: &mut Vec<Thrown>, below: &str) {
    if let Some(cause) =
        pattern!(r"(?m)^ *(Caused by|\[cause\]): [^\s]").find_iter(below).last().filter(|_| !all.is_empty())
    {
        add(all, "", &below[cause.start()..], "");
    }
}

/// From the last line that names an exception.
fn heading(above: &str) -> Option<&str> {
    let sure = pattern!(
        r"(?mR)^[ \t]*(Exception in thread |Unhandled exception|Uncaught |Caused by: |Suppressed: |\[cause\]: |---> |"
        r"([A-Za-z0-9_.$]*(Exception|Error)|[a-z][a-z0-9_.]*\.[A-Z][A-Za-z0-9_$]*)(:|$| \[))"
    );
    let within_line = pattern!(r"(?mR)[A-Za-z0-9_.$]*(Exception|Error)(:|$| \[).*");
    let thrown = below_source(above);
    let above = thrown.unwrap_or(above);
    let starts = Vec::from_iter(sure.find_iter(above));
    // A message's next line may look like another exception.
    let goes_on = |a: &regex::Match, b: &regex::Match| {
        above[a.end()..b.start()].matches('\n').count() == 1
            && pattern!(r"^[A-Za-z]*(Exception|Error):").is_match(b.as_str())
    };
    let last = starts.chunk_by(goes_on).last().map(|lines| lines[0]);
    last.or_else(|| within_line.find_iter(above).last()).map(|found| &above[found.start()..]).or(thrown)
}

/// AssertJ and Hamcrest begin below the exception's name, and say what they expected only after a value.
fn message_of(heading: &str) -> String {
    match pattern!(
        r"^[^\n]*(Assert|Comparison|MultipleFailures)[A-Za-z]*:( \[.*\])? *\r?\n|\nExpect(ing|ed:) "
    )
    .is_match(heading)
    {
        true => heading.trim().to_owned(),
        false => whole(heading),
    }
}

fn add(all: &mut Vec<Thrown>, above: &str, heading: &str, frames: &str) {
    let (message, is_indented) = (message_of(heading), heading.starts_with([' ', '\t']));
    let cause = pattern!(r"^(Caused by:|\[cause\]:|--->) ").find(&message);
    let opens_group = above.contains("[errors]: [");
    let is_member = opens_group || is_indented && all.last().is_some_and(|last| last.is_group);
    if message.starts_with("Suppressed: ") || heading.starts_with("\tCaused by: ") {
        return;
    } else if all.is_empty() || !is_member && cause.is_none_or(|cause| cause.as_str() == "---> ") {
        let uncaught = pattern!(
            r"(?m)^\s*(Exception in thread |Unhandled exception|Uncaught |== Java Exception|✖ |[0-9]+\) )"
        );
        all.push(Thrown { is_uncaught: uncaught.is_match(above), ..Thrown::default() });
    }
    let thrown = all.last_mut().expect("one was added");
    let message = without_thread(&message[cause.map_or(0, |cause| cause.end())..]);
    // A cause leaves out the frames that it shares with its wrapper.
    thrown.place = callers::place(message, frames.lines().filter_map(first_own))
        .or_else(|| first_own(frames))
        .or(thrown.place.take());
    if opens_group || cause.is_some() {
        thrown.texts.pop();
    }
    thrown.is_group |= opens_group;
    thrown.texts.push(located(message, thrown.place.as_ref()));
}

pub fn without_thread(line: &str) -> &str {
    let line = line.trim();
    let named = line.strip_prefix("Exception in thread \"").and_then(|rest| rest.split_once("\" "));
    named.map_or(line, |(_, exception)| exception)
}

/// An installed package may be the program or its library, so its function comes with the first that is in none.
pub fn first_own(trace: &str) -> Option<String> {
    let function =
        |line: &str| own_function(line.trim().strip_prefix("at ")?.trim_end_matches([' ', '{', ',']));
    let innermost = trace.lines().find_map(function)?;
    Some(match trace.lines().filter(|line| !line.contains("node_modules")).find_map(function) {
        Some(own) if own != innermost => format!("{innermost} under {own}"),
        _ => innermost,
    })
}

fn own_function(frame: &str) -> Option<String> {
    // Java and C#. A slash ends the name of a Java module.
    if let Some(call) = pattern!(r"^[^ (]+\(").find(frame) {
        let name = call.as_str().trim_end_matches('(').rsplit('/').next()?;
        return (!is_library(name)).then(|| name.to_owned());
    }
    // JavaScript's built-in functions have no line.
    let javascript = pattern!(r"^(?:async )?(?:(.*?)(?: \[as .*\])? \()?(.*?):([0-9]+)(?::[0-9]+)*\)?$")
        .captures(frame)?;
    let (name, file) = (javascript.get(1).map_or("", |name| name.as_str()), &javascript[2]);
    if pattern!(r"^(node:|internal/)|\.rs$").is_match(file) {
        return None;
    }
    // It names a plain function after whatever called it.
    let name = pattern!(r"^(Object|Timeout|Immediate|Module|Array|EventEmitter)\.").replace(name, "");
    let file = file.rsplit(['/', '\\']).find(|name| !name.starts_with("index.")).unwrap_or(file);
    Some(match &*name {
        name if name.is_empty() || name.ends_with("<anonymous>") => {
            format!("<anonymous> of line {} ({file})", &javascript[3])
        }
        name if name.contains('.') => name.to_owned(),
        name => format!("{name} ({file})"),
    })
}

/// Of Java and C#, and the helpers that only raise an error.
pub fn is_library(name: &str) -> bool {
    let libraries = pattern!(
        r"^(java|javax|jdk|sun|com\.sun|kotlinx?|scala|System|Microsoft|"
        r"org\.(junit|assertj|hamcrest|opentest4j)|junit|Xunit|NUnit|com\.google\.common)\."
    );
    libraries.is_match(name)
}
