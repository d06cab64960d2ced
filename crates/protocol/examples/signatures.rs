//! Judges the signatures of reports whose bugs are known. It reads JSON Lines with a `body`, and a `key` that names the
//! bug before a slash. Only bugs whose keys agree up to a colon are compared. An argument such as `Format11` names the steps.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use rootline_protocol::{Naming, Rules, Steps};
use serde::Deserialize;

#[derive(Deserialize)]
struct Report {
    key: String,
    body: String,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let steps =
        std::env::args().nth(1).map_or(Ok(Steps::Latest), |name| serde_json::from_value(name.into()))?;
    let rules = Rules::of(Naming { steps, rules: Vec::new() })?;
    let reports = serde_json::Deserializer::from_reader(std::io::stdin().lock()).into_iter();
    let reports = reports.collect::<Result<Vec<Report>, _>>()?;
    let (mut by_text, mut by_bug) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for Report { key, body } in &reports {
        let (bug, text) = (key.split('/').next().unwrap_or(key), rules.text(body.as_bytes()));
        by_text.entry((bug.split_once(':').unwrap_or_default().0, text.clone())).or_default().insert(bug);
        by_bug.entry(bug).or_default().insert(text);
    }
    by_text.iter().for_each(|((_, text), bugs)| println!("{bugs:?}: {text}"));

    let started = Instant::now();
    reports.iter().for_each(|report| _ = std::hint::black_box(rules.signature(report.body.as_bytes())));
    let each = started.elapsed() / reports.len() as u32;
    let merged = BTreeSet::from_iter(by_text.values().filter(|bugs| bugs.len() > 1).flatten());
    let split = Vec::from_iter(by_bug.iter().filter(|(_, texts)| texts.len() > 1).map(|(bug, _)| bug));
    println!("merged: {merged:?}\nsplit: {split:?}");
    let (bugs, merged, split, texts) = (by_bug.len(), merged.len(), split.len(), by_text.len());
    println!("of {bugs} bugs, {merged} are merged and {split} split, into {texts} texts; {each:?} a report");
    Ok(())
}
