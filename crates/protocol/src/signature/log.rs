//! Picks the lines that name the failure from the output of a logger.

use super::closing::{self, Counts};
use super::mask::{mask, mask_place};
use super::message::{distinct, end_in, first_and_last, says_nothing};
use super::rank::{Rank, complains, indent, level, rank, without_origin};
use super::test_runners::failed_tests;
use super::{json, pattern, runtime};

/// Masked.
pub fn summary(log: &str) -> String {
    if !log.trim().contains('\n') {
        return mask(runtime::without_thread(log));
    }
    failed_tests(log).unwrap_or_else(|| worst_lines(log).1)
}

/// The same, but only if the program says that it ends.
pub fn fatal_line(log: &str) -> Option<String> {
    let (rank, text) = worst_lines(log);
    failed_tests(log).or((rank == Rank::Fatal).then_some(text))
}

/// The line with which a program has ended after it went on. Rust's `main` prints its error so.
pub fn last_words(log: &str) -> Option<String> {
    let ends = |line: &&str| rank(line, "") == Rank::Fatal || without_origin(line).starts_with("Error: ");
    let lines = Vec::from_iter(log.lines().filter(|line| !line.trim().is_empty()));
    let rest = &lines[lines.iter().rposition(ends)?..];
    Some(text_of(&rest[..length_of_message(rest)]))
}

/// Of a program that may also have ended well. Its last line needs no mark, unless it only counts a step.
pub fn reason_to_exit(log: &str) -> Option<String> {
    fatal_line(log).or_else(|| last_message(log).map(mask))
}

/// The last line that is not a sanitizer's, unless it is routine.
pub fn last_message(log: &str) -> Option<&str> {
    let is_a_tools = |line| pattern!(r"^==|^[A-Za-z]+Sanitizer:").is_match(without_origin(line));
    let last =
        log.lines().rev().take(32).find(|line| line.contains(char::is_alphabetic) && !is_a_tools(line))?;
    let is_a_step = pattern!(r"(?i-u)^(step|tick|round|iteration|run|seed)[ =#:]+[0-9]").is_match(last);
    (rank(last, last) > Rank::Plain || is_prose(last) && !is_a_step && !closing::is_a_greeting(last))
        .then_some(last)
}

/// Whether it is neither a logger's line, nor a count or a frame.
pub fn is_prose(line: &str) -> bool {
    line.starts_with(char::is_alphabetic) && rank(line, line) != Rank::Routine && !runtime::begins_trace(line)
}

/// What the log says around an exception that may have been handled, which ends at `end`.
pub fn around_exception(log: &str, end: usize) -> Option<String> {
    let announces =
        |line: &&str| pattern!(r"(?-u)\b(FATAL|CRITICAL)\b").is_match(line) && !line.starts_with(' ');
    let before = log[..end].lines().rfind(announces).map(|line| text_of(&[line]));
    let (rank, after) = worst_lines(&log[end..]);
    let counts = if runtime::has_ended_node(&log[end..]) { Counts::Complaints } else { Counts::Sentences };
    let after = if rank >= Rank::Error { Some(after) } else { closing_words(&log[end..], counts) };
    failed_tests(log).or_else(|| distinct(before.into_iter().chain(after), "; "))
}

/// Of the log after a report that the program may have survived.
pub fn closing_words(log: &str, counts: Counts) -> Option<String> {
    let lines = worded_lines(log);
    let chosen = closing::lines(&lines, "", counts);
    (!chosen.is_empty()).then(|| messages_at(&chosen, &lines))
}

/// The same lines, not yet masked.
pub fn closing_lines(log: &str, counts: Counts) -> impl Iterator<Item = String> {
    let lines = worded_lines(log);
    closing::lines(&lines, "", counts).into_iter().map(move |at| lines[at].trim().to_owned())
}

pub fn worst_rank(log: &str) -> Option<Rank> {
    log.lines().map(|line| rank(line, "")).max()
}

fn worded_lines(log: &str) -> Vec<&str> {
    log.lines().filter(|line| line.contains(char::is_alphabetic)).collect()
}

fn worst_lines(log: &str) -> (Rank, String) {
    let lines = worded_lines(log);
    let ranks = Vec::from_iter(lines.iter().map(|line| rank(line, lines[0])));
    let Some(&worst) = ranks.iter().max() else { return (Rank::Routine, String::new()) };
    // A message often comes first and has no mark, so it takes a sure one to displace it.
    let opening = ranks.iter().position(|&rank| rank > Rank::Routine);
    let opening = opening.filter(|&at| ranks[at] == Rank::Hint || worst <= Rank::Hint);
    let of_rank = |rank| (0..lines.len()).zip(&ranks).filter(move |(_, its)| **its == rank).map(|(at, _)| at);
    let mut chosen = Vec::from_iter(opening);
    match worst {
        // Lines that have times are a log, which ends with its failure.
        Rank::Plain => {
            chosen.extend(of_rank(worst).next_back().filter(|&at| without_origin(lines[at]) != lines[at]))
        }
        Rank::Routine => chosen.extend(of_rank(worst).next_back()),
        Rank::Hint => chosen.extend(of_rank(worst).next()),
        Rank::Error | Rank::Fatal => {
            // UndefinedBehaviorSanitizer goes on after each error.
            let undefined = of_rank(worst).filter(|&at| lines[at].contains(": runtime error: "));
            chosen.extend(first_and_last(of_rank(worst)).chain(undefined));
            chosen.sort_unstable();
        }
    }
    let place = runtime::first_own(&log[end_in(log, lines[chosen[0]])..]);
    add_closing_lines(&mut chosen, &lines, &ranks);
    let place = place.map(|place| format!(" in {}", mask_place(&place)));
    (worst, messages_at(&chosen, &lines) + &place.unwrap_or_default())
}

/// The program may have survived all that is chosen. A greeting is left out if that shows another line.
fn add_closing_lines(chosen: &mut Vec<usize>, lines: &[&str], ranks: &[Rank]) {
    let greets = |at: usize| closing::is_progress(without_origin(lines[at]).trim());
    let trails = |at: usize| {
        length_of_message(&lines[at..]) == 1 && closing::is_a_trailer(without_origin(lines[at]).trim())
    };
    let last = chosen.iter().copied().rfind(|&at| !trails(at)).unwrap_or(chosen[0]);
    let is_a_bare_failure =
        level(lines[last]).is_none() && (ranks[last] == Rank::Error || complains(lines[last]));
    let counts = match ranks[last] {
        _ if greets(last) => Counts::Any,
        Rank::Fatal if !lines[last].contains(": runtime error: ") => Counts::Nothing,
        Rank::Hint if pattern!("(?i-u)segmentation fault|core dumped").is_match(lines[last]) => {
            Counts::Complaints
        }
        _ if is_a_bare_failure && closing::is_a_dump(&lines[last + 1..], lines[0]) => Counts::Complaints,
        _ => Counts::Sentences,
    };
    let rest = last + length_of_message(&lines[last..]);
    chosen.extend(closing::lines(&lines[rest..], lines[0], counts).into_iter().map(|at| rest + at));
    chosen.sort_unstable();
    if closing::is_a_greeting(without_origin(lines[chosen[0]]).trim())
        && chosen.iter().any(|&at| !greets(at) && !trails(at))
    {
        chosen.remove(0);
    }
}

fn messages_at(chosen: &[usize], lines: &[&str]) -> String {
    let (mut texts, mut read) = (Vec::new(), 0);
    for &at in chosen {
        if at >= read {
            read = at + length_of_message(&lines[at..]);
            texts.push(text_of(&lines[at..read]));
        }
    }
    texts.dedup();
    texts.join("; ")
}

/// How many lines the first leads to, itself included.
fn length_of_message(lines: &[&str]) -> usize {
    let label = pattern!(
        r"(?i-u)^[ \t]*(reason|cause|caused by|error|message|invariant|property|assertion|what\(\))[:=]|"
        r"^ +[0-9]: [a-z]+ "
    );
    let goes_on = |pair: &&[&str]| {
        let [last, next] = [pair[0].trim_end(), pair[1]].map(without_origin);
        (last.ends_with(':') || says_nothing(last) || label.is_match(next)) && !runtime::begins_trace(next)
    };
    let length = 1 + lines.windows(2).take(4).take_while(goes_on).count();
    // Rust's `anyhow` lists an error's causes, and the last is the root.
    let Some(heading) = lines[..length].iter().position(|line| without_origin(line).trim() == "Caused by:")
    else {
        return length;
    };
    let causes = lines[heading + 1..].iter().take_while(|line| indent(line) > indent(lines[heading]));
    length.max(heading + 1 + causes.count())
}

fn text_of(lines: &[&str]) -> String {
    json::summary(without_origin(lines[0])).unwrap_or_else(|| mask(runtime::without_thread(&lines.join(" "))))
}
