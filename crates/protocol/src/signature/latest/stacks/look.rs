//! Knows a frame by its look, whichever tool has printed it. It is a line with some of these, and with few other words:
//!
//! ```text
//!   #3       0x55d14e09e1d7   in apply_entry (n=1)   at store.c:40:17   (/out/sim+0x2400)
//!   a lead   an address       a call                 a position         a module and an offset
//! ```

use super::frame::{Frame, sources_in};
use crate::signature::pattern;
use crate::signature::rank::level;

const LONGEST_FRAME: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Look {
    /// It is a frame only among others, or below a heading such as `stack traceback:`.
    #[default]
    Doubtful,
    /// As the runtimes print them that have a reader.
    Managed,
    Native,
}

/// Without Valgrind's process id, or the border of a group of exceptions.
pub fn content(line: &str) -> &str {
    &line[pattern!(r"^(==[0-9:. ]+==( |$)| +\| )").find(line).map_or(0, |border| border.end())..]
}

/// `is_announced` if the line is below a heading that promises frames.
pub fn frame_in(line: &str, is_announced: bool) -> Option<Frame> {
    let (look, lead, rest) = look_of(line, is_announced)?;
    let number = lead.trim_matches(|letter: char| !letter.is_ascii_digit()).parse().ok();
    of_a_script(content(line).trim()).or_else(|| Some(Frame { number, ..Frame::of(look, rest) }))
}

/// With the frame's lead, and the rest of it.
pub fn look_of(line: &str, is_announced: bool) -> Option<(Look, &str, &str)> {
    let line = content(line);
    let (is_indented, line) = (line.starts_with([' ', '\t']), line.trim());
    let may_be_one = pattern!(
        r"0x|^(\* )?(#|at |frame #|[0-9]+[#:])|\+ ?[0-9]|\.[A-Za-z][^ ]* ?([:(@]|line) ?[0-9]|line [0-9]|0000|node:"
    );
    // JSON, what libFuzzer has newly covered, a kernel's guesses, a sanitizer's remarks, and a method of Java.
    let is_none =
        pattern!(r"^(\{|NEW_FUNC\[|\? |SUMMARY: |# [Jjv] |Location is |at 0x[0-9a-f]+ (by|thread) )");
    if line.len() > LONGEST_FRAME || !is_announced && !may_be_one.is_match(line) || is_none.is_match(line) {
        return None;
    }
    let lead =
        pattern!(r"^(\* )?((frame )?#[0-9]+:?|[0-9]+#|\[?[0-9]{1,4}[:.)\] ]|(PC: )?@|at|by|from) +|^[0-9]+ ");
    let (lead, rest) = line.split_at(lead.find(line).map_or(0, |lead| lead.end()));
    let look = match lead {
        _ if is_managed(lead, rest, is_indented) || script().is_match(line) => Look::Managed,
        _ if is_native(lead, rest) => Look::Native,
        _ => may_be_a_frame(lead, rest, is_indented, is_announced).then_some(Look::Doubtful)?,
    };
    Some((look, lead, rest))
}

/// Of Python and Ruby.
fn script() -> &'static regex::Regex {
    pattern!(
        r#"^File "(.*)", line ([0-9]+),? in (.+)|^(?:from )?([^\s]+):([0-9]+):in [`'](?:[^']* in )?([^']+)'"#
    )
}

fn of_a_script(line: &str) -> Option<Frame> {
    let [file, line, name] = script().is_match(line).then(|| script().captures(line))??.extract().1;
    let (name, file, position) = (name.into(), file.into(), Some((line.parse().ok()?, None)));
    Some(Frame { look: Look::Managed, name, file, position, is_familiar: true, ..Frame::default() })
}

/// Of Java, JavaScript, C# and Rust.
fn is_managed(lead: &str, rest: &str, is_indented: bool) -> bool {
    match lead.trim_end() {
        "at" => {
            is_indented
                && !rest.starts_with("0x")
                && (rest.ends_with(')') || sources_in(rest).next().is_some())
        }
        lead => {
            pattern!("^[0-9]+:$").is_match(lead)
                && pattern!(r"^(0x[0-9a-f]+ - ([^<]|<.*::)|[^ ]*::|<.*>::)").is_match(rest)
        }
    }
}

fn is_native(lead: &str, rest: &str) -> bool {
    let has_a_source = || sources_in(rest).next().is_some();
    let has_an_offset =
        pattern!(r"[^ ]\+0x[0-9a-f]+(/0x|\)|\]|$| \[)|\[0x[0-9a-f]+\]$|\s0x[0-9a-f]{8,} .* \+ [0-9]+");
    let is_where_it_stopped =
        pattern!(r"^0x[0-9a-f]+ in [^ ].* \(|^[^ ]+ \((.*=.*)?\) at [^ ]+:[0-9]+$|:[0-9]+: 0x[0-9a-f]+ in ");
    let ends_with_an_arity =
        pattern!(r"^(\([^()]*\) )?[^ ]+:[0-9]+: (anonymous fn/[0-9]+ in )?[^ ]+/[0-9]+$");
    !lead.is_empty()
        && pattern!("^(0x[0-9A-Fa-f]{4,}|(pc )?0000[0-9a-f]{4,})(:? |$)").is_match(rest)
        && !lead.starts_with("from")
        || lead.contains('@') && rest.starts_with("0x")
        || lead.contains('#') && (rest.contains(['(', '<', '{']) || has_a_source())
        || has_an_offset.is_match(rest) && count_words(rest) <= 5 && !has_a_source() && level(rest).is_none()
        || lead.is_empty() && is_where_it_stopped.is_match(rest)
        || ends_with_an_arity.is_match(rest)
}

fn may_be_a_frame(lead: &str, rest: &str, is_indented: bool, is_announced: bool) -> bool {
    let is_a_message = pattern!(r"^\[?[^ ]+:[0-9]+[:\]]( |$)").is_match(rest)
        && (!rest.contains(": in ") || rest.contains(".py:"))
        && !(is_announced && is_indented);
    let has_a_place =
        sources_in(rest).next().is_some() || pattern!(r"[A-Za-z_)] ?\+ ?0x[0-9a-f]").is_match(rest);
    let most_words = match has_a_place {
        true if is_indented || is_announced || !lead.is_empty() => 7,
        true => 3,
        false if is_announced && !rest.ends_with(':') && !rest.is_empty() => {
            2 + 2 * usize::from(!lead.is_empty())
        }
        false => return false,
    };
    count_words(rest) <= most_words && !is_a_message && level(rest).is_none()
}

/// But for those in brackets, and those that any frame may have.
fn count_words(text: &str) -> usize {
    let is_a_link = pattern!(
        "(?i-u)^(in|at|from|by|call(ed)?|raised|function|file|line|characters|source|pc|0x[0-9a-f]+)[,:]?$"
    );
    let outside = pattern!(r"\(.*\)|<.*>").replace_all(text, "");
    outside
        .split_whitespace()
        .filter(|word| word.contains(char::is_alphabetic) && !is_a_link.is_match(word))
        .count()
}
