//! Finds the lines with which a program has ended, after a greeting or an error that it may have survived. They need no mark.

use super::message::says_nothing;
use super::rank::{Rank, complains, indent, rank, without_origin};
use super::{pattern, runtime};

/// Which lines count until one shows that the program has gone on. The others may be the state below a message.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Counts {
    Nothing,
    Complaints,
    Sentences,
    Any,
}

/// The places of the last line with a word of failure, and of the last that says anything after it.
pub fn lines(later: &[&str], first_line: &str, mut counts: Counts) -> Vec<usize> {
    let (mut failure, mut last) = (None, None);
    let mut is_listed = counts <= Counts::Complaints && is_a_dump(later, first_line);
    for (at, line) in later.iter().enumerate() {
        let (rank, message) = (rank(line, first_line), without_origin(line).trim());
        let heads_a_list =
            message.ends_with(':') && later.get(at + 1).is_some_and(|next| indent(next) <= indent(line));
        let is_a_detail = is_listed || indent(line) > indent(first_line) || runtime::begins_trace(message);
        if rank == Rank::Routine || !is_a_detail && rank == Rank::Plain && is_progress(message) {
            is_listed = heads_a_list;
            counts = if winds_down(message) { counts } else { Counts::Any };
        } else if is_a_detail || is_state(message) || counts < Counts::Any && is_a_row(later, at) {
            continue;
        } else if is_a_trailer(message) {
            // An exit status may be all that is known.
            let is_telling = counts == Counts::Any && last.is_none() && message.contains("exit");
            failure = failure.or(is_telling.then_some(at));
        } else if rank > Rank::Plain && counts > Counts::Nothing {
            (failure, last) = (Some(at), None);
        } else if message.ends_with(':') && !complains(message) {
            is_listed = heads_a_list;
        } else if counts >= least_for(message) {
            failure = failure.or(last.filter(|&earlier| complains(later[earlier]) && !complains(message)));
            last = Some(at);
        }
    }
    failure.into_iter().chain(last).collect()
}

/// Many lines right below a failure are its state or its history, which has words such as `killed` too.
pub fn is_a_dump(later: &[&str], first_line: &str) -> bool {
    let below = later.iter().take_while(|line| rank(line, first_line) != Rank::Routine);
    let mut own =
        below.filter(|line| indent(line) <= indent(first_line) && !is_a_trailer(without_origin(line).trim()));
    own.nth(3).is_some()
}

/// Whether it begins as the line above or below does, as with `node 1` and `node 2`.
fn is_a_row(lines: &[&str], at: usize) -> bool {
    let subject = |at: usize| {
        Some(
            pattern!(r"^([A-Za-z]*)[ =#\[-]?[0-9]")
                .captures(without_origin(lines.get(at)?))?
                .get(1)?
                .as_str(),
        )
    };
    subject(at).is_some() && [at.wrapping_sub(1), at + 1].map(subject).contains(&subject(at))
}

fn least_for(message: &str) -> Counts {
    let sentence =
        pattern!(r#"^[A-Za-z0-9\[*][^=]* [A-Za-z]{2,}([ ,:.!]|$)|^[A-Za-z_]+$|^\{.*"(msg|message|event)":"#);
    let is_a_value =
        pattern!(r"^[^ :]+( [^ :]*[0-9])?: [^ ]+$|^[^:]*: [0-9.]+$|^[^ ]*[0-9] [^ ]+$").is_match(message);
    match message {
        _ if message.starts_with(char::is_alphanumeric) && complains(message) => Counts::Complaints,
        _ if sentence.is_match(message) && !is_a_value => Counts::Sentences,
        _ => Counts::Any,
    }
}

/// Whether it says only what the program is doing.
pub fn is_progress(message: &str) -> bool {
    let progress = pattern!(
        r"(?i-u)^((re)?(start|connect|load)(ing|ed)|[!-~]+ [!-~]+ start(ing|ed)$|(resum|recover|initiali[sz])(ing|ed)|running|using|checking|listening|"
        r"retrying|continuing|welcome|stopping|shutting down|cleaning up|closing|dumping|saving|done|finished|bye)\b"
    );
    let says_more = pattern!(r"(?i-u)\b(is|was|are|were|has|but|failed)\b|[:;] [a-z]+[ _][a-z]");
    is_a_greeting(message)
        || progress.is_match(message) && !complains(message) && !says_more.is_match(message)
}

/// Unlike `running test elect`, it cannot tell two bugs apart.
pub fn is_a_greeting(message: &str) -> bool {
    let greeting = pattern!(
        r"(?i-u)^((start(ing|ed)|running|using|run|sim(ulat(ion|or))?|with|random|seed|nodes?|0x[0-9a-f]+)[[:punct:]0-9 ]*)+$|"
        r"^[a-z_-]+ ((v|version )[0-9]+|[0-9]+\.[0-9]+)(\.[0-9]+)+( start(ing|ed))?$"
    );
    greeting.is_match(message)
}

fn winds_down(message: &str) -> bool {
    pattern!(r"(?i-u)\b(stopping|shutting down|cleaning up|closing|dumping|saving)\b").is_match(message)
}

/// What shells, runtimes and test runners add to every failure, and an error that says it is survived.
pub fn is_a_trailer(message: &str) -> bool {
    let of_a_runtime = pattern!(
        r"^(Node\.js v|\(Use `node|Emitted 'error' event|Caused by: |Extension modules: |FAILED \()"
    );
    let trailer = pattern!(
        r"(?i-u)(^|[0-9] )abort(ed|ing| trap: 6)?\.*( +\(core dumped\)|  |$)|^exit(ed with)? (status|code)|"
        r"^(process|command) [a-z]+ with (exit )?(status|code)|^(note|hint|help|summary|test result):|"
        r"^(==|---|make(\[[0-9]+\])?: |npm |error: test failed)|^test [!-~]+ \.\.\. |"
        r"^(to (reproduce|replay|rerun)|(reproduce|replay|rerun) with)|, retrying|will (retry|try again)"
    );
    of_a_runtime.is_match(message)
        || !message.ends_with(':') && (says_nothing(&without_seed(message)) || trailer.is_match(message))
}

fn without_seed(message: &str) -> std::borrow::Cow<'_, str> {
    pattern!("(?i-u)((with|for|at) )?seed[ :=]+[0-9a-fx]+").replace(message, "")
}

/// Not every word may come before such a label, since `unknown state:` begins a failure.
fn is_state(message: &str) -> bool {
    let state = pattern!(
        r"(?i-u)^((last|recent|current|final|injected|active|enabled|pending) [a-z ]+|"
        r"((cluster|node|fault|network|sim|simulation) )?(seed|state|faults|history|schedule|config)|"
        r"minimal failing input|nodes|peers|left|right|expected|actual|got|want) ?(: |=)"
    );
    let names_a_failure = |label| complains(label) || rank(label, label) > Rank::Plain;
    state.find(message).is_some_and(|label| !names_a_failure(label.as_str()))
}
