//! Output that a harness has put in quotes: each line as a field of logfmt, or all as a literal of Python.

use regex::Captures;

use super::objects::{parsed, shows_frames};
use super::without_colours;
use crate::signature::pattern;

/// `None` unless the quotes hide frames.
pub fn unquoted(log: &str) -> Option<String> {
    of_logfmt(log).or_else(|| of_python(log))
}

/// A logger's record is whole. So where one has a single frame, all of its form are a collector's.
fn of_logfmt(log: &str) -> Option<String> {
    let record = pattern!(
        r#"(?m)^(?:[a-z_.]+=(?:[^ "\n]*|"[^"\n]*") )*(?:msg|message|line|log)=(?:"((?:[^"\\\n]|\\.)*)"|([^ "\n]*))(?: [a-z_.]+=[^ \n]*)*$"#
    );
    let message = |found: &Captures| unescaped(found.extract::<1>().1[0]);
    let form =
        |found: &Captures| pattern!(r#"=("([^"\\]|\\.)*"|[^ ]*)"#).replace_all(&found[0], "").into_owned();
    let is_a_frame = |line: String| !line.trim_end().contains('\n') && shows_frames(&without_colours(&line));
    let collected = form(&record.captures_iter(log).find(|found| is_a_frame(message(found)))?);
    let opened =
        |found: &Captures| if form(found) == collected { message(found) } else { found[0].to_owned() };
    Some(record.replace_all(log, opened).into_owned())
}

fn of_python(log: &str) -> Option<String> {
    let literal = pattern!(r#"(?:(?:^|[ (=])b|^)'((?:[^'\\]|\\.)*)'|(?:^|[ (=])b"((?:[^"\\]|\\.)*)""#);
    let opened = |found: &Captures| match unescaped(found.extract::<1>().1[0]) {
        output if output.contains('\n') && shows_frames(&without_colours(&output)) => format!("\n{output}\n"),
        _ => found[0].to_owned(),
    };
    // Within JSON, the escapes are JSON's own.
    let lines = log.contains("\\n").then(|| log.split('\n'))?.map(|line| match parsed(line) {
        Some(_) => line.into(),
        None => literal.replace_all(line, opened),
    });
    Some(Vec::from_iter(lines).join("\n")).filter(|opened| opened != log)
}

fn unescaped(quoted: &str) -> String {
    let unescape = |found: &Captures| match &found[1] {
        "n" => "\n".to_owned(),
        "r" => "\r".to_owned(),
        "t" => "\t".to_owned(),
        "x1b" | "u001b" => "\x1b".to_owned(),
        sign => sign.to_owned(),
    };
    pattern!(r#"\\(x1b|u001b|[nrt\\'"])"#).replace_all(quoted, unescape).into_owned()
}
