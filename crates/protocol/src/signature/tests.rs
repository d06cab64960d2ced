use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;

use super::*;

/// Each line that begins with `== ` has a bug's text, and the lines after it have the form of its reports.
const REPORTS: &str = concat!(
    include_str!("reports/plain.txt"),
    include_str!("reports/tangled.txt"),
    include_str!("reports/alike.txt"),
    include_str!("reports/revised.txt")
);
/// After this, such a line of the plain reports has the text of format 8, where that differs.
/// One of the revised reports has that of format 10.
const WAS: &str = " ⇐ ";

fn forms(reports: &str) -> impl Iterator<Item = (&str, &str)> {
    reports.split("\n== ").skip(1).map(|bug| bug.split_once('\n').unwrap())
}

fn bugs() -> impl Iterator<Item = (&'static str, &'static str)> {
    forms(REPORTS).map(|(texts, form)| (texts.split(WAS).next().unwrap(), form))
}

fn of_format_11() -> Rules {
    Rules::of(Naming { steps: Steps::Format11, rules: Vec::new() }).unwrap()
}

/// Puts random values in the place of each `«name»`, and picks one of each `«a¦b»`.
fn fill(form: &str, random: &mut StdRng) -> String {
    let mut report = String::new();
    for (at, part) in form.split(['«', '»']).enumerate() {
        let mut of = |letters: &str, length| -> String {
            (0..length).map(|_| char::from(*letters.as_bytes().choose(random).unwrap())).collect()
        };
        let hex = "0123456789abcdef";
        report += &match part {
            _ if at % 2 == 0 => part.to_owned(),
            "hex4" => of(hex, 4).replace("dead", "0").replace("fade", "0"),
            "hex" => of(hex, 8),
            "address" => format!("0x{}", of(hex, 12)),
            "uuid" => [8, 4, 4, 4, 12].map(|length| of(hex, length)).join("-"),
            "mac" => [2; 6].map(|length| of(hex, length)).join(":"),
            "ulid" => format!("01{}", of("0123456789ABCDEFGHJKMNPQRSTVWXYZ", 24)),
            "temp" => of("abcdefghijklmnopqrstuvwxyz0123456789_", 8),
            "n" => (random.random::<u32>() >> random.random_range(0..32)).to_string(),
            "signed" => random.random_range(-9..9).to_string(),
            "float" => format!("{:?}", random.random::<f64>().powi(random.random_range(-30..30))),
            "duration" => format!(
                "{:?}",
                std::time::Duration::from_nanos(random.random::<u64>() >> random.random_range(20..64))
            ),
            "time" => fill("2027-0«1¦2»-1«0¦7»T«09¦23»:41:07«¦.5¦.123456»«Z¦+01:00¦-08:00»", random),
            "date" => fill("«Mon¦Fri» «Jan¦Dec» « 8¦18» 12:«00¦45»:49 2027", random),
            _ => match part.split_once('×') {
                // At least so many items.
                Some((least, item)) => {
                    let (item, separator) = item.split_once('¦').unwrap();
                    let items = 0..random.random_range(least.parse().unwrap()..6);
                    Vec::from_iter(items.map(|_| fill(&item.replace('#', "«n»"), random))).join(separator)
                }
                None => Vec::from_iter(part.split('¦')).choose(random).unwrap().to_string(),
            },
        };
    }
    report
}

#[test]
fn the_steps_of_format_11_give_the_texts_that_it_stored() {
    let (rules, mut random, mut wrong) = (of_format_11(), StdRng::seed_from_u64(1), BTreeMap::new());
    for (expected, form) in bugs() {
        for report in (0..500).map(|_| fill(form, &mut random)) {
            for report in [report.replace('\n', "\r\n"), format!("\x1b[1;31m{report}\x1b[0m\n"), report] {
                let text = rules.text(report.as_bytes());
                if text != expected {
                    wrong.insert(expected, format!("expected {expected}\n     got {text}\n{report}\n\n"));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{}", String::from_iter(wrong.into_values()));
    assert_eq!(BTreeSet::from_iter(bugs().map(|(text, _)| Signature::of(text))).len(), bugs().count());
}

/// With the same lines of source each time.
fn unedited(form: &str) -> String {
    pattern!(r#"(:|line |line": )«n»|(\+0x)«hex4»"#).replace_all(form, "${1}${2}7").into_owned()
}

#[test]
fn all_reports_of_a_bug_have_one_text_of_their_own() {
    let (rules, mut random, mut wrong) = (Rules::default(), StdRng::seed_from_u64(1), Vec::new());
    let mut seen = BTreeSet::new();
    for (name, form) in bugs() {
        let form = unedited(form);
        let texts = BTreeSet::from_iter((0..300).map(|_| rules.text(fill(&form, &mut random).as_bytes())));
        // Each keeps all words of its text under format 11, but for those of an envelope or before a line.
        let kept =
            pattern!("(msg|log|stack)=|level=error|stream=stderr|of line [0-9]+").replace_all(name, "");
        let says_less = texts.iter().any(|text| lines::says_more(&kept, text));
        if texts.len() > 1 || says_less || !texts.iter().all(|text| seen.insert(text.clone())) {
            wrong.push(format!("{name}: {:#?}", Vec::from_iter(texts.iter().take(3))));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// Each file in `pairs` says what once went wrong. Each of its pairs has two reports of one bug, and one of another.
fn pairs() -> Vec<(String, [String; 3])> {
    let mut all = Vec::new();
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src/signature/pairs")).unwrap() {
        let path = file.unwrap().path();
        let content = std::fs::read_to_string(&path).unwrap();
        let pairs = Vec::from_iter(content.strip_suffix('\n').unwrap().split("\n>>> pair: ").skip(1));
        assert!(!pairs.is_empty(), "{path:?}");
        for pair in pairs {
            let (name, rest) = pair.split_once("\n>>> a bug\n").unwrap();
            let (first, rest) = rest.split_once("\n>>> the same bug\n").unwrap();
            let (same, other) = rest.split_once("\n>>> another bug\n").unwrap();
            all.push((
                format!("{:?}, {name}", path.file_stem().unwrap()),
                [first, same, other].map(str::to_owned),
            ));
        }
    }
    all.sort();
    all
}

#[test]
fn a_bug_is_neither_split_nor_merged_with_another() {
    let wrong = Vec::from_iter(pairs().into_iter().filter_map(|(name, reports)| {
        let texts = reports.map(|report| Rules::default().text(report.as_bytes()));
        (texts[0] != texts[1] || texts[0] == texts[2]).then(|| format!("{name}: {texts:#?}"))
    }));
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

type Envelope = fn(&str) -> String;

fn each_line(log: &str, wrap: impl Fn(usize, &str) -> String) -> String {
    log.lines().enumerate().map(|(at, line)| wrap(at, line) + "\n").collect()
}

const ENVELOPES: [(&str, Envelope); 16] = [
    ("MPI", |log| each_line(log, |_, line| format!("[1,0]<stderr>:{line}"))),
    ("BuildKit", |log| each_line(log, |at, line| format!("#12 0.{at} {line}"))),
    ("colours", |log| each_line(log, |_, line| format!("\x1b[1;31m{line}\x1b[0m\x1b[K"))),
    ("a terminal's line ends", |log| each_line(log, |_, line| format!("{line}\r"))),
    ("an indent", |log| each_line(log, |_, line| format!("    {line}"))),
    ("Compose", |log| each_line(log, |_, line| format!("sim-3  | {line}"))),
    ("kubectl", |log| each_line(log, |_, line| format!("[pod/sim-x7k2/worker] {line}"))),
    ("a time", |log| each_line(log, |at, line| format!("2027-01-08T02:14:07.{at}Z {line}"))),
    ("containerd", |log| {
        each_line(log, |at, line| format!("2027-01-08T02:14:07.{at}+01:00 stderr F {line}"))
    }),
    ("the system's log", |log| each_line(log, |_, line| format!("Jan  8 02:14:07 runner sim[41]: {line}"))),
    ("an uptime", |log| each_line(log, |at, line| format!("[{at:5}.000042] {line}"))),
    ("Docker's file", |log| {
        each_line(log, |_, line| {
            json!({"log": format!("{line}\n"), "stream": "stderr", "time": "2027-01-08T02:14:07Z"})
                .to_string()
        })
    }),
    ("JSON Lines", |log| {
        each_line(log, |at, line| json!({"ts": at, "host": "alder", "message": line}).to_string()) + "\n"
    }),
    ("journald", |log| {
        each_line(log, |_, line| json!({"MESSAGE": line, "PRIORITY": "6", "_COMM": "sim"}).to_string())
    }),
    ("a field", |log| json!({"seed": 7, "output": log}).to_string()),
    ("a field on many lines", |log| format!("{:#}", json!({"run_id": "k3", "stderr": log}))),
];

#[test]
fn no_envelope_and_no_pair_of_them_changes_a_text() {
    let (rules, mut random, mut wrong) = (Rules::default(), StdRng::seed_from_u64(4), Vec::new());
    let filled = bugs().map(|(name, form)| (name.to_owned(), fill(form, &mut random)));
    for (name, report) in pairs().into_iter().map(|(name, [first, ..])| (name, first)).chain(filled) {
        let text = rules.text(report.as_bytes());
        let once = ENVELOPES.map(|(envelope, wrap)| (envelope.to_owned(), wrap(&report)));
        let twice = once.iter().flat_map(|(inner, log)| {
            ENVELOPES.map(|(outer, wrap)| (format!("{inner} in {outer}"), wrap(log)))
        });
        let mut texts = once
            .clone()
            .into_iter()
            .chain(twice)
            .map(|(envelopes, log)| (envelopes, rules.text(log.as_bytes())));
        if let Some((envelopes, other)) = texts.find(|(_, other)| *other != text) {
            wrong.push(format!("{name}, in {envelopes}:\n  {text}\n  {other}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// Only the frames within show that these are envelopes.
const DOUBTFUL_ENVELOPES: [(&str, Envelope); 5] = [
    ("a tag", |log| each_line(log, |_, line| format!("[sim] {line}"))),
    ("logfmt", |log| each_line(log, |at, line| format!("time={at} stream=stderr msg={}", json!(line)))),
    ("a nested field", |log| json!({"result": {"output": log}}).to_string()),
    ("CloudWatch", |log| {
        json!({"events": Vec::from_iter(log.lines().map(|line| json!({"timestamp": 7, "message": line})))})
            .to_string()
    }),
    ("Python's bytes", |log| format!("b'\\x1b[31m{}'", log.as_bytes().escape_ascii())),
];

#[test]
fn no_envelope_changes_the_text_of_a_report_with_frames() {
    let (rules, mut wrong) = (Rules::default(), Vec::new());
    let files = ["bystanders_lines", "caller_of_a_package", "frames_of_common_idioms"];
    let chosen = |name: &str| files.iter().any(|file| name.contains(file)) && !name.ends_with("Erlang");
    for (name, [report, ..]) in pairs().into_iter().filter(|(name, _)| chosen(name)) {
        for (envelope, wrap) in DOUBTFUL_ENVELOPES {
            let [text, other] = [&report, &wrap(&report)].map(|log| rules.text(log.as_bytes()));
            wrong.extend((text != other).then(|| format!("{name}, in {envelope}:\n  {text}\n  {other}")));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn the_steps_of_format_8_give_the_texts_that_it_stored() {
    let rules = Rules::of(Naming { steps: Steps::Format8, rules: Vec::new() }).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    for (texts, form) in forms(include_str!("reports/plain.txt")) {
        for report in (0..100).map(|_| fill(form, &mut random)) {
            assert_eq!(rules.text(report.as_bytes()), texts.rsplit(WAS).next().unwrap(), "{report}");
        }
    }
}

#[test]
fn the_steps_of_format_10_give_the_texts_that_it_stored_and_say_which_have_changed() {
    let old = Rules::of(Naming { steps: Steps::Format10Released, rules: Vec::new() }).unwrap();
    let (latest, mut random) = (of_format_11(), StdRng::seed_from_u64(1));
    for (texts, form) in forms(include_str!("reports/revised.txt")) {
        if let Some((_, was)) = texts.split_once(WAS) {
            assert_eq!(old.text(fill(form, &mut random).as_bytes()), was);
        }
    }
    let agree_on = |text: &str| old.naming().agrees_on(text, latest.naming());
    for (now, form) in bugs() {
        let then = old.text(fill(form, &mut random).as_bytes());
        assert!(then == now || !agree_on(&then) && !agree_on(now), "{then}");
    }
    for text in
        ["KeyError: 'term' in node.elect", "panicked at a.rs: lost in sim::elect", "error=two leaders"]
    {
        assert!(agree_on(text), "{text}");
    }
    assert!(agree_on("panic: runtime error: index out of range […] with length N in main.vote"));
}

#[test]
fn a_logs_prefix_changes_no_text_of_a_trace_under_format_11() {
    let (rules, mut random) = (of_format_11(), StdRng::seed_from_u64(3));
    let is_trace = |form: &str| {
        ["Traceback", "goroutine", "panicked", "#0 ", "\tat ", "  at ", "Node.js v", "# JRE"]
            .iter()
            .any(|mark| form.contains(mark))
    };
    for (expected, form) in bugs().filter(|(_, form)| is_trace(form) && !form.starts_with('{')) {
        for prefix in [
            "    ",
            "sim-3  | ",
            "2027-01-08T02:14:«n»Z ",
            "Jan 08 02:14:«n» runner sim[41]: ",
            "[pod/a] ",
            "[«  9¦ 10¦100».5] ",
        ] {
            let report = fill(form, &mut random);
            let logged = String::from_iter(
                report.lines().map(|line| format!("{}{line}\n", fill(prefix, &mut random))),
            );
            assert_eq!(rules.text(logged.as_bytes()), expected, "{logged}");
        }
    }
}

#[test]
fn a_rule_works_whenever_it_was_added() {
    let (keep, body) = (Rule::Keep(r"HTTP \d+".into()), b"lost quorum; last reply: HTTP 503");
    for earlier in [Rule::Only(r"lost \w+".into()), Rule::Mask("; last .*".into())] {
        assert!(Rules::new(&[earlier, keep.clone()]).unwrap().text(body).ends_with("[HTTP 503]"));
    }
    let rules = Rules::new(&[Rule::Mask("quorum".into()), Rule::Only("lost quorum".into())]).unwrap();
    assert_eq!(rules.text(body), "lost N");
}

#[test]
fn crashes_of_two_kinds_are_two_bugs() {
    let texts = ["crash", "timeout", "deadlock"]
        .map(|kind| Rules::default().text_of_crash(kind.as_bytes(), b"seed=7"));
    assert_eq!(texts, ["seed=N", "seed=N (timeout)", "seed=N (deadlock)"]);
    assert_eq!(Rules::default().text_of_crash(b"timeout", b""), "(timeout)");
}

#[test]
fn long_texts_that_differ_anywhere_stay_apart() {
    let long = "select this, that and more from there ".repeat(40);
    let text = |[middle, function]: [&str; 2]| {
        Rules::default()
            .text(format!("a.Error: {long}{middle} {long}\n\tat a.B.{function}(B.java:1)").as_bytes())
    };
    let texts = [["x", "put"], ["y", "put"], ["x", "get"]].map(text);
    assert_eq!(BTreeSet::from_iter(&texts).len(), 3);
    assert!(texts[0].ends_with(" in a.B.put at line 1") && texts[0].len() <= 1024);
}

#[test]
fn a_signature_stays_the_same_for_good() {
    let signature = Signature::of(&Rules::default().text_of_crash(b"crash", b"disk full on node 3"));
    assert_eq!(signature.to_string(), "14034ab5b43f10d8");
    assert_eq!(signature.to_string().parse(), Ok(signature));
    for bad in ["", "abc", "+123456789abcdef", "0123456789abcdeg"] {
        assert!(bad.parse::<Signature>().is_err(), "{bad}");
    }
}

#[test]
fn rules_join_and_split_bugs() {
    let text = |rule: Rule, body: &str| Rules::new(&[rule]).unwrap().text(body.as_bytes());
    assert_eq!(text(Rule::Mask("alice|bob".into()), "no account for bob"), "no account for N");
    assert_eq!(
        text(Rule::Mask("alice|bob".into()), r#"{"error": "bob is gone", "n": 1}"#),
        "error=N is gone"
    );
    assert_eq!(
        text(Rule::Keep(r"HTTP \d+".into()), "HTTP 503 after 7 tries"),
        "HTTP N after N tries [HTTP 503]"
    );
    assert_eq!(text(Rule::Only(r"lost \w+".into()), "alpha: lost quorum, with beta"), "lost quorum");
    assert_eq!(text(Rule::Only("absent".into()), "as it was"), "as it was");
}

#[test]
fn a_rule_takes_all_its_matches_in_any_order() {
    let (keep, only) = (Rule::Keep(r"HTTP \d+".into()), Rule::Only(r"lost \w+".into()));
    let rules = Rules::new(&[keep.clone(), only.clone()]).unwrap();
    let text = "lost lease; lost quorum; lost write [HTTP 200] [HTTP 500]";
    assert_eq!(rules.text(b"HTTP 200, lost write, lost lease, lost quorum, HTTP 500"), text);
    assert_eq!(rules.text(b"lost quorum, HTTP 500, HTTP 200, lost lease, lost write, lost lease"), text);
    let later = Rules::new(&[keep.clone(), only.clone(), Rule::Mask("HTTP|write".into())]).unwrap();
    assert_eq!(later.regroup(text, &[keep.clone(), only.clone()]), text.replace("write", "N"));
    let old = Rules::of(Naming { steps: Steps::Format11, rules: vec![keep, only] }).unwrap();
    assert_eq!(old.text(b"HTTP 200, lost write, lost lease, HTTP 500"), "lost write [HTTP 200]");
}

#[test]
fn a_bug_has_moved_only_if_no_more_have_come_than_have_gone() {
    let moves = |before: &[&str], now: &[&str]| {
        let texts = [before, now]
            .map(|lines| Vec::from_iter(lines.iter().map(|at| format!("lost at line {at} [x]"))));
        let [before, now] = texts.each_ref().map(|texts| texts.iter().map(String::as_str).collect());
        let line = |text: &str| text.split(' ').nth(3).unwrap().to_owned();
        let sure = lines::moves(&before, &now).into_iter().filter(|moved| moved.is_sure);
        Vec::from_iter(sure.map(|moved| format!("{}>{}", line(moved.from), line(moved.to)))).join(" ")
    };
    assert_eq!(moves(&["40", "45"], &["44", "49"]), "40>44 45>49");
    assert_eq!(moves(&["40", "90"], &["93"]), "90>93");
    assert_eq!(moves(&["40:5"], &["41:5"]), "40:5>41:5");
    for now in [&["40", "43"][..], &["41", "43"], &["212"], &["41:5"]] {
        assert_eq!(moves(&["40"], now), "", "{now:?}");
    }
}

#[test]
fn a_bad_rule_is_named() {
    for (pattern, cause) in [("(", "not a regular expression"), ("a*", "empty text"), (r"(?-u)\xff", "UTF-8")]
    {
        let error = Rules::new(&[Rule::Mask("a".into()), Rule::Keep(pattern.into())]).unwrap_err();
        assert!(error.message.starts_with("rules[1]: ") && error.message.contains(cause), "{error}");
    }
}

#[test]
fn any_body_has_a_short_text() {
    let (rules, mut random) = (Rules::default(), StdRng::seed_from_u64(2));
    let pieces =
        Vec::from_iter(REPORTS.as_bytes().chunks(7).chain([&b"\xff"[..], b"[", b"}", b"\x01", b"\n"]));
    for length in (0..40).cycle().take(20_000) {
        let body = Vec::from_iter((0..length).map(|_| *pieces.choose(&mut random).unwrap())).concat();
        assert!(!rules.text(&body).contains(char::is_control));
    }
    for piece in ["[", "[a ", "1 ", "a", "é", "{\"a\":", "(]", "\n", " ", ",", "a, "] {
        assert!(rules.text(piece.repeat(4 << 20).as_bytes()).len() <= 1024);
    }
    assert!(rules.text(("msg=".repeat(50_000) + "a.c:1").as_bytes()).len() <= 1024);
}

#[test]
fn no_damage_to_a_report_stops_the_steps() {
    let (rules, mut random) = (Rules::default(), StdRng::seed_from_u64(5));
    let reports = Vec::from_iter(pairs().into_iter().map(|(_, [first, ..])| first));
    for report in reports.iter().cycle().take(10 * reports.len()) {
        let mut body = report.as_bytes().to_vec();
        for _ in 0..8 {
            let start = random.random_range(0..=body.len());
            let end = body.len().min(start + random.random_range(0..40));
            let other = ["", "é", "\u{3000}", "\n", "\n\t", "(", " 0x", "99999999999999999999", "\"", "#0 "];
            body.splice(start..end, other.choose(&mut random).unwrap().bytes());
        }
        assert!(!rules.text(&body).contains(char::is_control), "{}", String::from_utf8_lossy(&body));
    }
}

#[test]
fn the_message_is_found_after_a_very_long_traceback() {
    let frame = "  File \"/app/tree.py\", line 9, in walk\n    walk(child)\n";
    let report =
        format!("Traceback (most recent call last):\n{}RecursionError: too deep", frame.repeat(9000));
    assert_eq!(Rules::default().text(report.as_bytes()), "RecursionError: too deep in tree.walk");
}

#[test]
fn long_json_keeps_its_fields() {
    let log = vec!["INFO step done"; 9000];
    for log in [json!(log), log.join("\n").into()] {
        let body = json!({"context": log, "error": "two leaders", "log": log});
        assert!(Rules::default().text(body.to_string().as_bytes()).contains("error=two leaders"));
    }
}

#[test]
fn dockers_file_of_a_log_has_the_logs_text() {
    let line = |line| format!("{}\n", json!({"log": line, "stream": "stderr"}));
    let file = ["panic: lost\n", "\n", "goroutine 1 [running]:\n", "main.vote()\n"].map(line).concat();
    assert_eq!(Rules::default().text(file.as_bytes()), "panic: lost in main.vote");
}

#[test]
fn the_steps_of_format_9_mask_the_numbers_in_names() {
    let rules = Rules::of(Naming { steps: Steps::Format9, rules: Vec::new() }).unwrap();
    assert_eq!(
        rules.text(b"a.Error: signal 11 at 7\n\tat a.B.read32(B.java:1)"),
        "a.Error: signal 11 at N in a.B.readN"
    );
}
