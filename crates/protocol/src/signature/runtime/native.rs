//! The reports of sanitizers and libFuzzer, and the frames that they and debuggers print.

use regex::Regex;

use super::{Ending, Report, callers, rust};
use crate::signature::message::{distinct, end_in, located};
use crate::signature::revision::INSTALLED_HEADERS;
use crate::signature::{log, pattern};

const LEAKS: &str = "LeakSanitizer: detected memory leaks";

/// An abort has the message that came before it, and counts only if no earlier error explains it.
pub fn errors(output: &str) -> Option<Report> {
    let mut all = reports(output, pattern!(r"(?-u)ERROR: ([A-Za-z]+Sanitizer|libFuzzer): "));
    let (start, first) = all.next()?;
    let is_a_helper = pattern!(
        r"(?i-u) in ([!-~]*[:_])?(die|fatal|panic|abort|fail(ed)?|check|assert|bug|crash|exit)($|[ _])"
    );
    let read = if is_a_helper.is_match(&first.text) { log::reason_to_exit } else { log::fatal_line };
    let reason = (first.ending != Ending::Fatal).then(|| read(&output[..start])).flatten();
    let later =
        Vec::from_iter(all.filter(|(_, later)| later.ending == Ending::Fatal).map(|(_, later)| later.text));
    let ending = if later.is_empty() { first.ending } else { Ending::Fatal };
    let texts = reason.into_iter().chain(distinct(later.into_iter().chain([first.text]), "; "));
    Some(Report { text: Vec::from_iter(texts).join("; "), end: first.end, ending })
}

pub fn warnings(output: &str) -> Option<Report> {
    let all = Vec::from_iter(reports(output, pattern!(r"(?-u)WARNING: [A-Za-z]+Sanitizer: ")));
    let end = all.last()?.1.end;
    let text = distinct(all.into_iter().map(|(_, report)| report.text), "; ")?;
    Some(Report { text, end, ending: Ending::Warning })
}

/// An indirect leak follows from a direct one, unless they form a cycle.
pub fn leaks(output: &str) -> Option<Report> {
    let (before, report) = output.split_once(LEAKS)?;
    let places = |sort| distinct(report.split(sort).skip(1).filter_map(leaker), " and ");
    let text = located(LEAKS, places("Direct leak").or_else(|| places("Indirect leak")));
    Some(Report { text, end: before.rfind('\n').unwrap_or(0), ending: Ending::Afterwards })
}

/// A function that allocates for its caller comes with that caller.
fn leaker(leak: &str) -> Option<String> {
    let allocates = |name: &String| pattern!(r"^[^ ]*(?i-u:alloc|strn?dup)").is_match(name);
    let mut frames = leak.lines().filter_map(own_function);
    let innermost = frames.next()?;
    let caller = allocates(&innermost).then(|| frames.find(|name| !allocates(name))).flatten();
    Some(with_user(caller.map_or(innermost.clone(), |caller| format!("{innermost} under {caller}")), leak))
}

/// Masked. UndefinedBehaviorSanitizer goes on after each error, and prints frames only if it is asked to.
pub fn undefined_behaviour(output: &str) -> impl Iterator<Item = String> {
    let error = pattern!(r"(?m)([^\s]+:[0-9]+: runtime error: .*)((?:\n +#[0-9].*)*)");
    let errors = output.contains(": runtime error: ").then(|| error.captures_iter(output));
    let errors = errors.into_iter().flatten().map(|found| found.extract().1);
    // Within JSON it has been read with its field.
    errors
        .filter(|[line, _]| !line.trim_end().ends_with('}'))
        .map(|[line, frames]| located(line, first_own(frames)))
}

/// Each comes with its start.
fn reports(output: &str, heading: &Regex) -> impl Iterator<Item = (usize, Report)> {
    let mut headings = heading.find_iter(output).peekable();
    let parts = std::iter::from_fn(move || {
        Some(headings.next()?.start()..headings.peek().map_or(output.len(), |next| next.start()))
    });
    parts.filter_map(move |part| {
        let report = output[part.clone()].split_once(' ')?.1.split("\nSUMMARY: ").next()?;
        Some((part.start, read(output, report).filter(|_| !report.starts_with(LEAKS))?))
    })
}

/// The tool, the sort of error, and the function.
fn read(output: &str, report: &str) -> Option<Report> {
    let line = report.lines().next()?;
    let sort =
        &line[..pattern!(r" on | \(|: [0-9]| 0x").find(line).map_or(line.len(), |details| details.start())];
    let ending = match sort.rsplit(": ").next()? {
        "fuzz target exited" => Ending::Exit,
        "deadly signal" | "ABRT" | "ILL" | "TRAP" => Ending::Abort,
        _ => Ending::Fatal,
    };
    let frames = report.lines().filter_map(own_function);
    let function = if sort.ends_with("data race") {
        // Which of the two accesses came last is chance.
        distinct(report.split(" of size ").skip(1).take(2).filter_map(first_own), " and ")
    } else if ending == Ending::Fatal {
        callers::recursion(sort, frames).or_else(|| first_own(report))
    } else {
        let before = output[..end_in(output, report) - report.len()].rsplit_once('\n').unwrap_or_default().0;
        let helper = callers::helper(log::last_message(before).unwrap_or_default(), frames);
        helper.map(|helper| with_user(helper, report)).or_else(|| first_own(report))
    };
    let text = located(if function.is_none() && line.contains(" in ") { line } else { sort }, function);
    Some(Report { text, end: end_in(output, report), ending })
}

pub fn first_own(trace: &str) -> Option<String> {
    Some(with_user(trace.lines().find_map(own_function)?, trace))
}

/// A `place` in an installed header comes with the program's function that has led there, which may have misused it.
/// If that is only a harness, the library is what was tested.
fn with_user(place: String, trace: &str) -> String {
    let is_installed = |line: &str| line.contains(INSTALLED_HEADERS);
    let mut frames = trace.lines().skip_while(|line| own_function(line).is_none());
    if !is_installed(trace) || !frames.next().is_some_and(is_installed) {
        return place;
    }
    let same_stack = frames.take_while(|line| !line.trim_start().starts_with("#0 "));
    let user = same_stack.filter(|line| !is_installed(line)).find_map(own_function);
    let is_harness = pattern!(r"(?-u)^main($| )|(?i:fuzz|harness)");
    match user.filter(|user| !is_harness.is_match(user) && !place.ends_with(user)) {
        Some(user) => format!("{place} under {user}"),
        None => place,
    }
}

fn own_function(line: &str) -> Option<String> {
    let frame = &line[pattern!(r"^\s*#[0-9]+ +(0x[0-9a-f]+ +)?(in )?").find(line)?.end()..];
    let place =
        pattern!(r"( at| from)? ([^ ]+\.[A-Za-z+]+(:[0-9]+)*|[^ ]*/[^ ]*)( \(.*\))?$|(^| )\([^ ]*\+0x.*$");
    let (call, place) = frame.split_at(place.find(frame).map_or(frame.len(), |place| place.start()));
    let libraries = pattern!(
        r"libsanitizer/|compiler-rt/|/include/c\+\+/|/usr/include/|sysdeps/|glibc|/rustc/|libstdc\+\+|"
        r" (\./)?(nptl|stdlib|assert|malloc|libio|string|stdio-common)/[a-z_-]+\.c|"
        r"[/(]lib(c|m|pthread|gcc_s|c\+\+|c\+\+abi|[a-z]+san)[.-](so|[0-9])"
    );
    if libraries.is_match(place) {
        return None;
    } else if place.contains(".rs:") || rust::plain(call) != call.trim_end() {
        return Some(rust::plain(call)).filter(|name| !rust::is_library(name));
    }
    let name = function_in(call);
    // Two files may each have a static function of one name.
    let file = pattern!(r"([^ /]+\.[a-z+]+):([0-9]+)").captures(place).filter(|_| !name.contains("::"));
    (!is_library(&name)).then(|| match file.map(|found| found.extract().1) {
        // GCC gives every lambda this name.
        Some([file, line]) if name.starts_with("operator()") => format!("operator() of line {line} ({file})"),
        Some([file, _]) => format!("{name} ({file})"),
        None => name,
    })
}

pub fn function_in(call: &str) -> String {
    lambda_in(call).unwrap_or_else(|| name_in(call))
}

/// A lambda's full name has the function around it, and its number there.
fn lambda_in(call: &str) -> Option<String> {
    let found = pattern!(r"::(?:\{lambda\(.*\)#|\$_)([0-9]+)\}?::operator\(\)").captures(call)?;
    Some(format!("{}::lambda${}", name_in(&call[..found.get(0)?.start()]), &found[1]))
}

/// The last word before the arguments. A template's frame begins with its return type.
fn name_in(call: &str) -> String {
    let call =
        pattern!(r"\(anonymous namespace\)::|\[abi:[a-z0-9]+\]|^decltype ?\(.*?\) ").replace_all(call, "");
    let (mut name, mut depth) = (String::new(), 0usize);
    for (at, letter) in call.trim().char_indices() {
        match letter {
            _ if depth == 0
                && name.rsplit("::").next() == Some("operator")
                && !letter.is_alphanumeric()
                && letter != '_' =>
            {
                let sign = &call.trim()[at..];
                return name + &sign[..sign.rfind('(').filter(|&open| open > 0).unwrap_or(sign.len())];
            }
            '<' => depth += 1,
            '>' => depth = depth.saturating_sub(1),
            _ if depth > 0 => {}
            '(' => break,
            ' ' if call.trim()[at..].starts_with(" (") || call.trim()[at..].starts_with(" <") => break,
            ' ' => name.clear(),
            _ => name.push(letter),
        }
    }
    name
}

/// Of C, C++ and the tools, and the helpers that only raise an error.
pub fn is_library(name: &str) -> bool {
    let libraries = pattern!(
        r"^($|\?\?|__|_IO_|_Unwind_|std::|fuzzer::|google::Log|absl::.*log_internal|operator (new|delete)|"
        "(malloc|calloc|realloc|free|mem(cpy|move|set|cmp|r?chr|mem)|bcmp|strn?(cpy|cat|cmp|casecmp|len|dup)|strr?chr|strstr|"
        "v?(f|s|sn)?printf|printf_common|f?puts|[A-Za-z]+InterceptorCommon|raise|gsignal|abort|_?exit|pthread_[a-z_]+)$)"
    );
    libraries.is_match(name)
}
