//! Judges the signatures of reports whose bugs are known. It reads JSON Lines with a `body`, and a `key` that names the
//! bug before a slash.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use rootline_protocol::Rules;
use serde::Deserialize;

#[derive(Deserialize)]
struct Report {
    key: String,
    body: String,
}

fn main() -> Result<(), serde_json::Error> {
    let reports = serde_json::Deserializer::from_reader(std::io::stdin().lock()).into_iter();
    let (reports, rules) = (reports.collect::<Result<Vec<Report>, _>>()?, Rules::default());
    let mut bugs = BTreeMap::<_, BTreeSet<_>>::new();
    for Report { key, body } in &reports {
        bugs.entry(rules.text(body.as_bytes())).or_default().extend(key.split('/').next());
    }
    bugs.iter().for_each(|(text, bugs)| println!("{bugs:?}: {text}"));

    let started = Instant::now();
    reports.iter().for_each(|report| _ = std::hint::black_box(rules.signature(report.body.as_bytes())));
    let (each, all) =
        (started.elapsed() / reports.len() as u32, BTreeSet::from_iter(bugs.values().flatten()));
    let mixed = bugs.values().filter(|bugs| bugs.len() > 1).count();
    println!(
        "{} bugs have {} signatures, of which {mixed} join several; {each:?} a report",
        all.len(),
        bugs.len()
    );
    Ok(())
}
