//! Scores a way to find causes on random campaigns: `cargo run --release -- METHOD FIRST_SEED SEEDS [-v]`.

#![allow(dead_code, unused_imports)]

#[path = "../../../../crates/engine/query/src/triage/causes/statistics/campaign.rs"]
mod campaign;
mod rivals;
#[path = "../../../../crates/engine/query/src/triage/causes/statistics/mod.rs"]
mod stats;

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Instant;

use campaign::{BUGS, Campaign, MADE_UP, SEARCHES};
use itertools::Itertools;
use stats::{Evidence, Fault, HISTORY_FAULTS, History, Values};

type Method = fn(&Evidence) -> Vec<Vec<u32>>;

fn main() {
    let args = std::env::args().collect_vec();
    let method: Method = match &*args[1] {
        "chosen" => |evidence| {
            stats::rank(evidence)
                .into_iter()
                .map(|cause| cause.names.into_iter().sorted().collect())
                .collect()
        },
        "last-fault" => rivals::last_fault,
        "every-path" => rivals::every_path,
        "fault-trials" => rivals::fault_trials,
        other => panic!("no method {other}"),
    };
    let (first, seeds): (u64, u64) = (args[2].parse().unwrap(), args[3].parse().unwrap());
    let is_verbose = args.len() > 4;
    let plans = itertools::iproduct!(0..seeds, SEARCHES, BUGS).zip(first * 1000..).collect_vec();
    let (plans, scores) = (Mutex::new(plans), Mutex::new(BTreeMap::<String, [usize; 2]>::new()));
    let times = Mutex::new(Vec::new());
    let score = |rows: &[String], holds: bool| {
        for row in rows {
            let mut scores = scores.lock().unwrap();
            let [yes, all] = scores.entry(row.clone()).or_default();
            (*yes, *all) = (*yes + usize::from(holds), *all + 1);
        }
    };
    let next = || plans.lock().unwrap().pop();
    let work = || {
        while let Some(((round, search, bug), seed)) = next() {
            let mut campaign = Campaign::run(seed, search, bug, [40, 200, 8][round as usize % 3]);
            campaign.names_targets = std::env::var("NAMED_TARGETS").is_ok();
            let (truth, crashes) =
                (campaign.truth(), campaign.crashes.iter().map(|crash| crash.0).collect_vec());
            let evidence = campaign.evidence(&crashes);
            let began = Instant::now();
            let named = method(&evidence);
            times.lock().unwrap().push(began.elapsed());
            let extra = named.iter().any(|names| truth.iter().all(|(planted, ..)| planted != names));
            let mut is_wrong = false;
            for (names, _, triggers) in truth.iter().filter(|(_, crashes, _)| *crashes >= 30) {
                let triggers = match triggers {
                    0..5 => "1 to 4",
                    5..10 => "5 to 9",
                    _ => "over 9",
                };
                let rows = [
                    "".into(),
                    format!(" by {search:?}"),
                    format!(" of {bug:?}"),
                    format!(" with {triggers} triggers"),
                ];
                score(&rows.map(|row| format!("found{row}")), named.contains(names));
                is_wrong |= !named.contains(names);
            }
            if crashes.len() >= 30 {
                score(&["an innocent set too".into(), format!("an innocent set too, {search:?}")], extra);
            }
            if is_verbose && (is_wrong || extra && crashes.len() >= 30) {
                println!("{seed} {search:?} {bug:?} {truth:?}");
                for c in stats::rank(&evidence) {
                    println!(
                        "      {:?} o={} t={} span={} within={} n={} base={:.4}",
                        c.names,
                        c.is_ordered,
                        c.has_one_target,
                        c.span,
                        c.within,
                        c.crashes.len(),
                        c.base_rate
                    );
                }
            }
            let sort = MADE_UP[(seed + round) as usize % MADE_UP.len()];
            let group = campaign.made_up(sort, [30, 100, 300][seed as usize / 5 % 3]);
            let evidence = campaign.evidence(&group);
            let named = method(&evidence);
            let rows = ["".into(), format!(", {sort:?}"), format!(" by {search:?}")];
            score(&rows.map(|row| format!("made-up with a cause{row}")), !named.is_empty());
            if is_verbose && !named.is_empty() {
                println!("{seed} {search:?} {bug:?} {truth:?} MADE UP {sort:?} {}", group.len());
                for c in stats::rank(&evidence) {
                    println!(
                        "      {:?} o={} t={} span={} within={} n={} base={:.4}",
                        c.names,
                        c.is_ordered,
                        c.has_one_target,
                        c.span,
                        c.within,
                        c.crashes.len(),
                        c.base_rate
                    );
                }
            }
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(work))));
    for (row, [yes, all]) in scores.into_inner().unwrap() {
        println!("{row:45} {yes:4} of {all:4} {:5.1}%", 100.0 * yes as f64 / all as f64);
    }
    let times = times.into_inner().unwrap().into_iter().sorted().collect_vec();
    println!("time: median {:?}, most {:?}", times[times.len() / 2], times[times.len() - 1]);
}
