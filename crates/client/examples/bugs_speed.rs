//! Grows a tree in which one node in a thousand crashes, and checks and times the question for its bugs:
//! `bugs_speed URL TREE MILLIONS_OF_NODES`. Other nodes are almost bare, so that a billion fit on a small disk.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;

use futures::future::try_join_all;
use rootline_client::Client;
use rootline_client::protocol::{Batch, BugsQuery, Event, Result};

const WRITERS: u64 = 16;
const BATCH_NODES: u64 = 62_500;
/// Each run forks from an earlier one, and ends in a crash.
const RUN_NODES: u64 = 1000;
const BUGS: u64 = 40;

fn mix(number: u64) -> u64 {
    let product = u128::from(number) * 0x9e37_79b9_7f4a_7c15_f39c;
    (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 8
}

/// Its bug's name, and a Rust panic, a Python traceback or a JSON object. Bugs differ much in size.
fn crash(id: u64) -> (String, String) {
    let (random, bug) = (mix(id), mix(!id) % BUGS * (mix(id ^ 1) % 1000) / 1000);
    let name =
        format!("check_{}{}", char::from(b'g' + (bug / 10) as u8), char::from(b'g' + (bug % 10) as u8));
    let (line, peers) = (bug * 9, Vec::from_iter(0..random % 5));
    let body = match bug % 3 {
        0 => format!(
            "thread 'sim' panicked at src/raft.rs:{line}:9:\n{name} failed at {random:#x} on {peers:?}"
        ),
        1 => format!(
            "Traceback (most recent call last):\n  File \"sim.py\", line 7, in run\n    step()\n  \
             File \"raft.py\", line {line}, in {name}\n    log[index]\nKeyError: {random}"
        ),
        _ => format!(r#"{{"error": "{name} failed for {random:016x}", "line": {line}, "peers": {peers:?}}}"#),
    };
    (name, body)
}

/// Returns the number of each bug's crashes.
async fn write(client: Client, tree: String, nodes: u64) -> Result<BTreeMap<String, u64>> {
    let (root, mut counts) = (client.open_stream(&tree).await?, BTreeMap::new());
    for start in (0..nodes).step_by(BATCH_NODES as usize) {
        let mut batch = Batch { first_id: root + start, ..Batch::default() };
        for (at, id) in (start..nodes.min(start + BATCH_NODES)).map(|at| (at, root + at)) {
            let starts_run = at > 0 && at % RUN_NODES == 0;
            batch.parents.push(if starts_run { Some(root + mix(id) % at) } else { (at > 0).then(|| id - 1) });
            let event = if at % RUN_NODES == RUN_NODES - 1 {
                let (name, body) = crash(id);
                *counts.entry(name).or_default() += 1;
                Some(("crash", body))
            } else {
                let faults = ["kill", "pause", "partition", "disk_full", "clock_jump"];
                mix(id).is_multiple_of(200).then(|| ("fault", faults[(mix(!id) % 5) as usize].to_owned()))
            };
            let event = event.as_ref().map(|(kind, body)| Event { kind, time: None, body: body.as_bytes() });
            batch.payloads.push(None, event);
        }
        client.append(&tree, &batch).await?;
    }
    Ok(counts)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [url, tree, millions] = &arguments[..] else {
        return Err("give a URL, a tree, and the millions of nodes to add".into());
    };
    let (client, nodes) = (Client::new(url)?, millions.parse::<u64>()? * 1_000_000);
    client.create_tree(tree, None).await?;
    let before = client.bugs(tree, &BugsQuery::default()).await?;
    let writers = (0..WRITERS).map(|_| tokio::spawn(write(client.fork(), tree.clone(), nodes / WRITERS)));
    let added = try_join_all(writers).await?.into_iter().collect::<Result<Vec<_>>>()?;

    let started = Instant::now();
    let after = client.bugs(tree, &BugsQuery::default()).await?;
    let seconds = started.elapsed().as_secs_f64();
    let mut expected = BTreeMap::<_, u64>::new();
    added.iter().flatten().for_each(|(name, count)| *expected.entry(name).or_default() += count);
    for (name, count) in expected {
        let [before, after] = [&before, &after].map(|found| {
            Vec::from_iter(found.bugs.iter().filter(|bug| bug.text.contains(name)).map(|bug| bug.count))
        });
        assert_eq!(after, [before.iter().sum::<u64>() + count], "the crashes of {name}");
    }
    println!("{} crashes of {} bugs, all as appended, in {seconds:.2} s", after.total, after.total_bugs);
    Ok(())
}
