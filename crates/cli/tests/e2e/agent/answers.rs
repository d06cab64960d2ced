//! Three machines record a seeded tree, with waits that overlap. Whenever their agents are idle, the tree is taken back,
//! closed or dropped, or its ingest node goes away. Every answer and exit status is checked against the tree.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::restores::*;
use super::*;

const PARENT_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Failover,
    Restore,
    Close,
    OutageOfIngest,
}

/// What a machine does first after the tree has gone back.
#[derive(Clone, Copy)]
enum Reaction {
    Wait,
    ResendAndStop,
    Stop,
}

struct Machine {
    agent: Agent,
    worker: Worker,
    /// All that it has sent.
    lines: Vec<Value>,
    /// What the next `saved` answers for.
    owed: Vec<Value>,
}

/// Lines, and the wait that follows them.
type Stretch = (Vec<Value>, &'static str);

struct Run {
    world: World,
    random: StdRng,
    machines: Vec<Machine>,
    record: Vec<Value>,
    /// What is going on, for the findings.
    scene: String,
    findings: Vec<String>,
}

fn keys_of<'a>(lines: impl IntoIterator<Item = &'a Value>) -> BTreeSet<String> {
    lines.into_iter().map(|line| line["key"].as_str().unwrap().into()).collect()
}

impl Machine {
    /// Writes all before it reads the first answer. Returns the lines that were called saved.
    async fn send(&mut self, stretches: Vec<Stretch>) -> Vec<Value> {
        let text = |(lines, until): &Stretch| format!("{}{}\n", text_of(lines), json!({"wait": until}));
        self.worker.write(String::from_iter(stretches.iter().map(text))).await;
        let mut confirmed = Vec::new();
        for (lines, until) in stretches {
            self.owed.extend(lines);
            let answer = self.worker.answer().await.unwrap();
            if answer["ok"] == true && until == "saved" {
                confirmed.append(&mut self.owed);
            } else if answer["ok"] == false && answer["refused"] != 0 {
                self.owed.clear();
            }
        }
        confirmed
    }

    fn refused_keys(&self) -> BTreeSet<String> {
        let line = |kept: &Value| serde_json::from_str::<Value>(kept["line"].as_str().unwrap()).unwrap();
        keys_of(&Vec::from_iter(refused(&self.agent.spool).iter().map(line)))
    }
}

impl Run {
    fn find(&mut self, is_wrong: bool, finding: impl std::fmt::Display) {
        self.findings.extend(is_wrong.then(|| format!("{}: {finding}", self.scene)));
    }

    async fn lacked(&self, lines: &[Value]) -> BTreeSet<String> {
        let has_tree = self.world.http().call("GET", "t/incarnation").await.status == 200;
        let saved = if has_tree { saved_lines(&self.world).await } else { Vec::new() };
        &keys_of(lines) - &keys_of(&saved)
    }

    /// New lines for a machine. A parent is one of the `earlier` nodes or one of these, which may come after its child.
    fn draw(&mut self, machine: usize, earlier: &[Value], waits: &[&'static str]) -> Vec<Stretch> {
        let mut lines: Vec<Value> = Vec::new();
        for _ in 0..self.random.random_range(8..24) {
            let parents = if self.random.random_ratio(1, 5) || lines.is_empty() { earlier } else { &lines };
            let parent = parents.choose(&mut self.random).map(|parent| parent["key"].as_str().unwrap());
            lines.push(line(&(self.record.len() + lines.len()).to_string(), parent));
        }
        self.record.extend(lines.clone());
        self.machines[machine].lines.extend(lines.clone());
        lines.shuffle(&mut self.random);
        let mut stretch = |lines: &[Value]| (lines.to_vec(), *waits.choose(&mut self.random).unwrap());
        lines.chunks(lines.len().div_ceil(3)).map(&mut stretch).collect()
    }

    /// Each machine sends its own stretches.
    async fn send(&mut self, stretches: Vec<Vec<Stretch>>) {
        let sends = self.machines.iter_mut().zip(stretches).map(|(machine, own)| machine.send(own));
        let confirmed = join_all(sends).await.concat();
        let lacked = self.lacked(&confirmed).await;
        self.find(
            !lacked.is_empty(),
            format!("`saved` confirmed {} lines that the tree lacks", lacked.len()),
        );
    }

    async fn traffic(&mut self, waits: &[&'static str]) {
        let earlier = self.record.clone();
        let stretches =
            Vec::from_iter((0..self.machines.len()).map(|machine| self.draw(machine, &earlier, waits)));
        self.send(stretches).await;
    }

    async fn idle(&self) {
        for machine in &self.machines {
            machine.agent.until("backlog_nodes", 0).await;
        }
    }

    async fn stop(&mut self, place: usize) -> Option<i32> {
        let status = self.machines[place].agent.end(Signal::SIGTERM).await;
        let machine = &self.machines[place];
        let lacked = &self.lacked(&machine.lines).await - &machine.refused_keys();
        self.find(
            status == Some(0) && !lacked.is_empty(),
            format!("exit 0 with {} lines lost", lacked.len()),
        );
        status
    }

    async fn restart(&mut self, place: usize) {
        self.stop(place).await;
        let machine = &mut self.machines[place];
        machine.agent.run().await;
        (machine.worker, machine.owed) = (machine.agent.worker().await, Vec::new());
    }

    async fn react(&mut self) {
        let mut reactions = [Reaction::Wait, Reaction::ResendAndStop, Reaction::Stop];
        reactions.shuffle(&mut self.random);
        let stretches = reactions.iter().zip(&self.machines).map(|(reaction, machine)| match reaction {
            Reaction::Wait => vec![(vec![], "saved")],
            Reaction::ResendAndStop => vec![(machine.lines.clone(), "spooled")],
            Reaction::Stop => vec![],
        });
        self.send(stretches.collect()).await;
        for place in (0..reactions.len()).filter(|&place| !matches!(reactions[place], Reaction::Wait)) {
            self.restart(place).await;
        }
    }

    /// Sends everything again until the tree has it, as the manual says. No node may be there twice.
    async fn heal(&mut self) {
        eventually(&format!("the tree is whole, with the findings {:#?}", self.findings), async || {
            self.send(self.machines.iter().map(|it| vec![(it.lines.clone(), "saved")]).collect()).await;
            self.lacked(&self.record).await.is_empty()
        })
        .await;
        self.idle().await;
        assert_tree(&self.world, &self.record).await;
        for machine in &mut self.machines {
            machine.worker.try_send(&[], "saved").await.unwrap();
            machine.owed.clear();
            fs::write(machine.agent.spool.join("refused.jsonl"), "").unwrap();
        }
    }

    /// Each machine spools lines below those of the one before it, whose agent cannot save them.
    async fn outlast_an_outage_of_ingest(&mut self) {
        begin_outage(&mut self.world).await;
        let mut earlier = self.record.clone();
        for place in 0..self.machines.len() {
            let stretches = self.draw(place, &earlier, &["spooled"]);
            earlier = stretches.iter().flat_map(|(lines, _)| lines.clone()).collect();
            self.machines[place].send(stretches).await;
        }
        tokio::time::sleep(3 * PARENT_WAIT).await;
        end_outage(&mut self.world).await;
        self.idle().await;
        let lacked = self.lacked(&self.record).await;
        self.find(!lacked.is_empty(), format!("{} spooled lines were refused", lacked.len()));
    }

    async fn suffer(&mut self, fault: Fault) {
        let copy = match fault {
            Fault::OutageOfIngest => return self.outlast_an_outage_of_ingest().await,
            Fault::Restore => None,
            Fault::Failover | Fault::Close => Some(copy_of_the_store(&mut self.world).await),
        };
        if copy.is_none() {
            back_up(&self.world, "seeded").await;
        }
        self.traffic(&["spooled", "saved"]).await;
        self.traffic(&["spooled"]).await;
        self.idle().await;
        if matches!(fault, Fault::Close) {
            self.world.program().ok(&["close", "t"]).await;
            self.traffic(&["saved"]).await;
        }
        match copy {
            Some(copy) => fail_over_to(&mut self.world, copy).await,
            None => drop_and_restore(&self.world, "seeded").await,
        }
        self.react().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_answer_and_exit_status_is_true_of_the_tree() {
    let world = World::with(|config| (config.ingest, config.query, config.compact) = (1, 1, 0)).await;
    let (mut machines, wait) = (Vec::new(), format!("{PARENT_WAIT:?}"));
    for name in ["a", "b", "c"] {
        let agent = Agent::start(&world, name, &["--parent-wait", &wait]).await;
        machines.push(Machine { worker: agent.worker().await, agent, lines: Vec::new(), owed: Vec::new() });
    }
    let (record, scene, findings) = Default::default();
    let mut run = Run { world, random: StdRng::seed_from_u64(seed()), machines, record, scene, findings };
    run.traffic(&["saved"]).await;
    run.heal().await;
    let mut faults = [Fault::Failover, Fault::Restore, Fault::Close, Fault::OutageOfIngest];
    faults.shuffle(&mut run.random);
    for fault in faults {
        run.scene = format!("{fault:?}");
        run.suffer(fault).await;
        run.heal().await;
    }

    // One stop reports what no wait has, and then nothing is left to report.
    run.scene = "At the end".into();
    run.restart(0).await;
    let status = run.stop(0).await;
    run.find(status != Some(0), format!("exit {status:?} although all is saved"));
    run.machines.remove(0);

    run.scene = "Drop".into();
    run.traffic(&["spooled"]).await;
    run.idle().await;
    run.world.program().ok(&["drop", "t", "--yes"]).await;
    run.send(vec![vec![(vec![], "saved")]]).await;
    run.stop(1).await;
    assert!(run.findings.is_empty(), "{:#?}", run.findings);
}
