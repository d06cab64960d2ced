//! What a log has put before each line, such as a time or a container's name.

use std::cell::LazyCell;

use super::objects;
use crate::signature::latest::stacks::{count_frames, is_a_familiar_frame, is_a_frame};
use crate::signature::{pattern, prefix};

/// Of those that are never a part of a message. The lines lose their trailing spaces, and the log its outer empty lines.
pub fn without_known(log: &str) -> String {
    let known = pattern!(
        "^(?:(?:"
        // Docker Compose, and `kubectl --prefix`.
        r"[A-Za-z][A-Za-z0-9_.-]*(?:[_.-][0-9]+ +| {2,})\||\[pod/[^ \]]+\]|"
        // The system's log.
        r"(?:<[0-9]+>)?(?:[A-Z][a-z]{2} +[0-9]+ [0-9:.]{8,} [^ ]+ [^ ]+|[0-9-]{10}T[0-9:.+Z-]+ [A-Za-z0-9_.-]+ [^ ]+\[[0-9]+\]):|"
        // A time, with the job of GitHub Actions before it or the stream of containerd after it.
        r"(?:[^\t]+\t[^\t]+\t)?\[?(?:[0-9]{4}[/-][0-9]{2}[/-][0-9]{2}[T ]|[A-Z][a-z]{2} +[0-9]+ )?[0-9]{2}:[0-9]{2}:[0-9]+(?:[.,][0-9]+)?"
        r"(?:Z|[+-][0-9:]{4,5})?\]?(?: std(?:out|err) [FP])?|"
        r"\[ *[0-9]+\.[0-9]+\]|"
        // BuildKit, PyTorch, Ray and Android. An indent stays before what looks like a frame.
        r" *#[0-9]+ [0-9]+\.[0-9]+|\[rank[0-9]+\]:|\([^ ()]+ pid=[0-9]+(?:, ip=[0-9.]+)?\)|"
        r"[0-9]{2}-[0-9]{2} [0-9:.]{12} +[0-9]+ +[0-9]+ [VDIWEF] [^ :]+ *:"
        // MPI.
        r")(?: |$)| *\[[0-9]+,[0-9]+\]<std(?:out|err)>:)+"
    );
    let lines = log.lines().map(|line| {
        let line = line.trim_end();
        &line[known.find(line).map_or(0, |prefix| prefix.end())..]
    });
    let log = Vec::from_iter(lines).join("\n");
    log.trim_matches('\n').replace("#012", "\n").replace("#011", "\t")
}

/// Of those that only the frames, objects or failed tests behind them show to be prefixes. A tag such as `[election]` may name the bug.
pub fn without_others(log: &str) -> String {
    let lines = Vec::from_iter(log.lines());
    let is_known = |line: &&&str| is_an_object(line) || objects::is_a_verdict(line);
    // Behind a prefix, other lines may pass for frames.
    let worth = |lines: &[&str]| (lines.iter().filter(is_known).count(), count_frames(lines));
    let before = LazyCell::new(|| worth(&lines));
    let without = |prefix: &str, least: usize| {
        let rest = Vec::from_iter(lines.iter().map(|line| prefix::after(prefix, line)));
        let is_shared = rest.iter().flatten().count() >= least;
        let rest = Vec::from_iter(rest.iter().zip(&lines).map(|(rest, line)| rest.unwrap_or(line)));
        (is_shared && worth(&rest) > *before).then(|| rest.join("\n"))
    };
    let may_be_a_frame = pattern!(r#"0x[0-9A-Fa-f]{4}|[A-Za-z](:|", line )[0-9]"#);
    let hidden = lines.iter().filter(|line| {
        may_be_a_frame.is_match(line)
            && !line.starts_with("# ")
            && (!is_a_frame(line) || pattern!(r"[\]>|] [^ ]").is_match(line) && !is_a_familiar_frame(line))
            && !is_an_object(line)
    });
    let mut of_frames = hidden.take(16).filter_map(|line| {
        let before = |look: fn(&str) -> bool| beginnings(line).find(|prefix| look(&line[prefix.len()..]));
        // What begins a frame of a strange form is no prefix.
        let is_a_tag = |prefix: &&str| prefix.trim_end().ends_with([']', '>', '|']);
        match is_a_frame(line) {
            true => before(is_a_familiar_frame).filter(is_a_tag),
            false => before(is_a_familiar_frame).or_else(|| before(is_a_frame)),
        }
    });
    let ends_with_a_sign = |prefix: &&str| pattern!(r"[\]|>:)] $|\t$").is_match(prefix);
    let mut of_most = beginnings(lines.get(lines.len() / 2).unwrap_or(&"")).filter(ends_with_a_sign);
    of_most
        .find_map(|prefix| without(prefix, (2 * lines.len() / 3).max(2)))
        .or_else(|| of_frames.find_map(|prefix| without(prefix, 2)))
        .unwrap_or_else(|| match lines.iter().any(|line| line.contains("{\"")) {
            true => log.to_owned(),
            false => prefix::strip(log).into_owned(),
        })
}

fn is_an_object(line: &str) -> bool {
    objects::parsed(line).is_some_and(|value| value.is_object())
}

/// Each ends with the first space after a word.
fn beginnings(line: &str) -> impl Iterator<Item = &str> {
    pattern!(r"[^ \t][ \t]").find_iter(line).take(12).map(|word| &line[..word.end()])
}

/// Frames and Python's groups have an indent of their own.
pub fn unindented(log: &str) -> Option<String> {
    let lines = log.lines().filter(|line| !line.is_empty());
    let indent =
        lines.map(|line| line.len() - line.trim_ascii_start().len()).min().filter(|&least| least > 0)?;
    let first = log.lines().next()?;
    let is_its_own = is_a_frame(first) || first.trim_start().starts_with("+ Exception Group");
    (!is_its_own)
        .then(|| Vec::from_iter(log.lines().map(|line| line.get(indent..).unwrap_or_default())).join("\n"))
}
