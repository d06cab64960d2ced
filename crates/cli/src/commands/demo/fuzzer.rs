//! The demo's search. Workers run on from one another's states, and each run ends in a `crash` or a `pass`.
//! A run's last step has a key such as `run-17`.

use std::collections::HashMap;

use anyhow::Result;
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rootline_client::{Client, Writer};
use rootline_protocol::{Event, NodeId};

use super::replicas::Replicas;

pub const WORKERS: usize = 4;
const PASSED: &str = "no invariant broke";
const SEED: u64 = 1;
const RUN_STEPS: usize = 60;
const ROUNDS: usize = 12;
const RUNS_IN_A_ROUND: usize = 350;

struct Fuzzer {
    workers: Vec<Writer>,
    random: SmallRng,
    states: HashMap<NodeId, Replicas>,
    runs: usize,
}

pub async fn fuzz(client: &Client, tree: &str) -> Result<()> {
    let workers = try_join_all((0..WORKERS).map(|_| client.writer(tree))).await?;
    let root = workers[0].append(None, Some("boot"), &[]).await?;
    workers[0].flush().await?;
    let states = HashMap::from([(root, Replicas::default())]);
    let mut fuzzer = Fuzzer { workers, random: SmallRng::seed_from_u64(SEED), states, runs: 0 };

    let mut frontier = vec![root];
    for _ in 0..ROUNDS {
        let starts =
            (0..RUNS_IN_A_ROUND).filter_map(|_| frontier.choose(&mut fuzzer.random)).copied().collect();
        frontier.extend(fuzzer.run_from(starts).await?);
    }
    try_join_all(fuzzer.workers.into_iter().map(Writer::close)).await?;
    Ok(())
}

impl Fuzzer {
    /// Returns the last states of the runs that passed. They are durable, so any worker may go on from them.
    async fn run_from(&mut self, starts: Vec<NodeId>) -> Result<Vec<NodeId>> {
        let mut passed = Vec::new();
        'runs: for (mut node, writer) in starts.into_iter().zip(self.workers.iter().cycle()) {
            let mut state = self.states[&node].clone();
            self.runs += 1;
            let name = format!("run-{}", self.runs);
            for step in 1..=RUN_STEPS {
                let (seen, time) = (state.step(&mut self.random), Some(state.clock_ms));
                let events: Vec<_> =
                    seen.iter().map(|(kind, text)| Event { kind, time, body: text.as_bytes() }).collect();
                let key = (state.crashed || step == RUN_STEPS).then_some(&name[..]);
                node = writer.append(Some(node), key, &events).await?;
                if state.crashed {
                    continue 'runs;
                }
            }
            let verdict = Event { kind: "pass", time: Some(state.clock_ms), body: PASSED.as_bytes() };
            writer.append(Some(node), None, &[verdict]).await?;
            self.states.insert(node, state);
            passed.push(node);
        }
        try_join_all(self.workers.iter().map(Writer::flush)).await?;
        Ok(passed)
    }
}
