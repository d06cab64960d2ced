//! What a kind's name says: that a run has crashed or passed, or that a fault was injected.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use regex::{Regex, RegexSet};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Among the kinds of a bug's crashes, this stands for all that are named like a crash.
pub const ALL_CRASHES: &str = "@crash";
/// Among the kinds of its causes, this stands for all that are named like a fault.
pub const ALL_FAULTS: &str = "@fault";

const CRASH_WORDS: &str = "crash(ed|es|ing)?|panic(ked|s|king)?|fatal|fail(ed|s|ing|ures?)?|violat[a-z]+\
    |error(ed|s|ing)?|bugs?|abort(ed|s|ing)?|exceptions?|oom(kill(ed)?)?|deadlock(ed|s|ing)?|coredump(ed|s)?\
    |(a|hwa|ka|l|m|t|ub)san|seg(mentation)?fault(ed|s|ing)?|segv|sig(segv|abrt|bus|ill|fpe)";
/// These are crashes only as the whole name: `send_SIGKILL` and `sanitizer_coverage` are none.
const CRASH_NAMES: &str = "sig(kill|trap|sys)\
    |((hw|kernel)?address|thread|memory|leak|undefined(behaviou?r)?)?saniti[sz]ers?(reports?)?";
/// A crash unless it is said to pass, before or after.
const ASSERTION_WORDS: &str = "assert(ed|s|ing|ions?)?";
const PASS_WORDS: &str = "pass(ed|es)?|ok|success|succeeded";
const FAULT_WORDS: &str = "fault[sy]?|inject[a-z]*|nemesis|chaos";
const PATTERNS: [&str; 5] = [CRASH_WORDS, ASSERTION_WORDS, PASS_WORDS, FAULT_WORDS, CRASH_NAMES];
/// Nobody injects these, so `chaos_test_failed` is a crash.
const VERDICT_WORDS: &str = "tests?|runs?|check(er|s)?|experiment|scenario|tolerance|recovery|handl(er|ing)|induced|caused\
    |invariants?|violat[a-z]+|assert(ions?)?|bugs?";
/// What follows one of these says only where a crash was, as in `crash_in_opt_pass`.
const PREPOSITIONS: [&str; 10] =
    ["in", "on", "at", "after", "during", "under", "while", "from", "by", "with"];
/// As in `not_ok` and `passed_without_errors`.
const DENIALS: [&str; 3] = ["no", "not", "without"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meaning {
    Crash,
    Pass,
    Fault,
}

impl Meaning {
    /// Whole words count, so `failover` is no crash. One may be written as two, as in `ASan` and `core_dump`.
    /// Of two endings the later counts, as in `opt_pass_crash` and `crash_test_ok`. What is injected is a fault.
    pub fn of(kind: &str) -> Option<Meaning> {
        static ANYWHERE: LazyLock<RegexSet> = LazyLock::new(|| RegexSet::new(PATTERNS).expect("valid"));
        static WHOLE: LazyLock<[Regex; 5]> = LazyLock::new(|| PATTERNS.map(whole));
        static VERDICT: LazyLock<Regex> = LazyLock::new(|| whole(VERDICT_WORDS));
        let mut letters = kind.to_ascii_lowercase();
        letters.retain(|letter| letter.is_ascii_alphabetic());
        // A tree may have millions of kinds.
        if !ANYWHERE.is_match(&letters) {
            return None;
        }
        let ([crash, assertion, pass, fault, crash_name], words) = (&*WHOLE, affirmed_words(kind));
        let last = |word: &Regex| {
            let is_at = |at: usize| {
                word.is_match(&words[at]) || (at > 0 && word.is_match(&words[at - 1..=at].concat()))
            };
            (0..words.len()).rfind(|&at| is_at(at))
        };
        let place = words.iter().rposition(|word| PREPOSITIONS.contains(&&**word));
        let is_placed = last(crash).is_some() && place > last(crash);
        let is_injected = words.first().is_some_and(|first| fault.is_match(first))
            || words.contains(&"injected".into()) && !is_placed;
        let is_a_verdict = words.iter().any(|word| VERDICT.is_match(word))
            && !words.iter().any(|word| ["inject", "injected"].contains(&&**word));
        if last(pass) > last(crash)
            && !(is_placed && last(pass).is_some_and(|at| words[at] == "pass" || place == Some(at - 1)))
        {
            Some(Meaning::Pass)
        } else if is_injected && !is_a_verdict {
            Some(Meaning::Fault)
        } else if last(crash).or(last(assertion)).is_some() || crash_name.is_match(&letters) {
            Some(Meaning::Crash)
        } else {
            last(fault).map(|_| Meaning::Fault)
        }
    }
}

fn whole(words: &str) -> Regex {
    Regex::new(&format!("^({words})$")).expect("valid")
}

/// In lower case. A capital begins one in `AssertionError` and in `IOError`.
fn affirmed_words(kind: &str) -> Vec<String> {
    static BORDERS: LazyLock<[Regex; 2]> = LazyLock::new(|| {
        ["([a-z])([A-Z])", "([A-Z])([A-Z][a-z]{2})"].map(|border| Regex::new(border).expect("valid"))
    });
    let spaced =
        BORDERS.iter().fold(kind.to_owned(), |name, border| border.replace_all(&name, "$1 $2").into());
    let spaced = spaced.to_ascii_lowercase();
    let mut parts = spaced.split(|sign: char| !sign.is_ascii_alphanumeric()).filter(|part| !part.is_empty());
    let mut words = Vec::new();
    while let Some(part) = parts.next() {
        if DENIALS.contains(&part) {
            parts.next();
        } else {
            words.extend(part.split(char::is_numeric).filter(|word| !word.is_empty()).map(String::from));
        }
    }
    words
}

/// Kinds by what their names mean.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Meanings {
    pub crash: BTreeSet<String>,
    pub pass: BTreeSet<String>,
    pub fault: BTreeSet<String>,
    /// There are too many to list, so some are left out.
    pub truncated: bool,
}

impl Extend<String> for Meanings {
    fn extend<Kinds: IntoIterator<Item = String>>(&mut self, kinds: Kinds) {
        for kind in kinds {
            match Meaning::of(&kind) {
                Some(Meaning::Crash) => self.crash.insert(kind),
                Some(Meaning::Pass) => self.pass.insert(kind),
                Some(Meaning::Fault) => self.fault.insert(kind),
                None => false,
            };
        }
    }
}

#[test]
fn whole_words_count_and_the_later_ending_unless_it_is_denied() {
    let crashes = "crash node_crash AssertionError IOError ASan core_dump SIG_KILL thread-sanitizer asserted \
        case_no_3_failed opt_pass_crash pass_failed segmentation_fault crash2 @crash chaos_test_failed \
        fault_tolerance_violation crash_in_opt_pass panic_after_injected_fault fault_injection_test_failed";
    let others =
        "failover default_config send_SIGKILL sanitizer_coverage not_ok no_errors debug token cov:12 é";
    for (kinds, meaning) in [
        (crashes, Some(Meaning::Crash)),
        (
            "pass assert_ok crash_test_ok passed_assertion passed_without_errors crash_on_start_ok",
            Some(Meaning::Pass),
        ),
        (
            "fault fault_sigkill diskFault injected nemesis @fault inject_disk_error fault_crash crash_injected \
            fault_crash_on_write inject_assertion_failure chaos_test",
            Some(Meaning::Fault),
        ),
        (others, None),
    ] {
        kinds.split_whitespace().for_each(|kind| assert_eq!(Meaning::of(kind), meaning, "{kind}"));
    }
}
