//! Workers on two machines record a seeded tree, while their agents are killed, lose power and run out of disk, and
//! the cluster goes away. The tree must then equal the record.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::*;

const WORKERS: usize = 4;
const SPELLS: usize = 6;
const ROUNDS: usize = 8;
const MOST_LINES: usize = 120;

/// Each worker's lines for a round. A parent may be any node of an earlier round, or another worker's of this one.
fn draw_round(random: &mut StdRng, record: &mut Vec<Value>) -> Vec<Vec<Value>> {
    let draw_worker = |_| {
        let first = record.len();
        for number in first..first + random.random_range(1..=MOST_LINES) {
            let parent = match random.random_range(0..100) {
                _ if number == 0 => None,
                0 => None,
                1..10 => Some(random.random_range(0..number)),
                _ => Some(number - 1),
            };
            let event =
                json!({"kind": "log", "time": number, "body": "x".repeat(random.random_range(0..800))});
            record.push(json!({"key": number.to_string(), "parent_key": parent.map(|it| it.to_string()), "events": [event]}));
        }
        let mut lines = record[first..].to_vec();
        let turn = random.random_range(0..lines.len());
        lines.rotate_left(turn);
        lines
    };
    (0..WORKERS).map(draw_worker).collect()
}

/// As the manual says: after a broken connection, it sends what is not confirmed again, and nothing else.
async fn deliver(socket: &Path, lines: &[Value], until: &str) {
    let attempt = async || {
        let mut worker = Worker::connect(socket).await?;
        for some in lines.chunks(10) {
            worker.0.write_all(text_of(some).as_bytes()).await?;
            sleep(Duration::from_millis(3)).await;
        }
        worker.try_send(&[], until).await
    };
    eventually("a wait is answered", async || {
        attempt().await.map(|answer| assert_eq!(answer, json!({"ok": true}))).is_ok()
    })
    .await;
}

/// Leaves what was synced, and any part of what was not.
fn lose_power(spool: &Path, random: &mut StdRng) {
    let synced = spool.with_extension("synced");
    let durable =
        BTreeSet::from_iter(fs::read_to_string(synced.join(".names")).unwrap().lines().map(String::from));
    let present = BTreeSet::from_iter(
        fs::read_dir(spool).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap()),
    );
    for name in durable.union(&present) {
        let [mut old, new] = [&synced, spool].map(|folder| fs::read(folder.join(name)).unwrap_or_default());
        if durable.contains(name) != present.contains(name) && random.random() {
            fs::remove_file(spool.join(name)).ok();
            continue;
        }
        if new.len() > old.len() && random.random() {
            old.resize(random.random_range(old.len()..=new.len()), 0);
        }
        for (old, new) in old.chunks_mut(512).zip(new.chunks(512)).filter(|_| random.random()) {
            let length = old.len().min(new.len());
            old[..length].copy_from_slice(&new[..length]);
        }
        for folder in [spool, &synced] {
            fs::write(folder.join(name), &old).unwrap();
        }
    }
}

async fn harm(agent: &mut Agent, mut random: StdRng) {
    let pause = |random: &mut StdRng| sleep(Duration::from_millis(random.random_range(0..80)));
    pause(&mut random).await;
    if random.random_ratio(1, 3) {
        let used: u64 = fs::read_dir(&agent.spool)
            .unwrap()
            .filter_map(|file| Some(file.ok()?.metadata().ok()?.len()))
            .sum();
        agent.set_disk_size(used + random.random_range(0..5000));
        pause(&mut random).await;
    }
    if random.random_ratio(1, 2) {
        agent.end(Signal::SIGKILL).await;
        if random.random_ratio(2, 3) {
            lose_power(&agent.spool, &mut random);
        }
        agent.run().await;
    }
    agent.set_disk_size(1 << 40);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_tree_equals_the_record_after_kills_power_losses_full_disks_and_outages() {
    let (mut world, mut random) = (world().await, StdRng::seed_from_u64(seed()));
    // The window holds a spell's nodes of one machine, which is all that is ever sent again.
    let window = (ROUNDS * MOST_LINES * WORKERS / 2).to_string();
    let options = ["--spool-size", "2MiB", "--window", &window, "--retry-for", "1"];
    let mut agents =
        join_all(["a", "b"].map(|name| Agent::new(&world, name, &options).on_faulty_disk())).await;
    let sockets = Vec::from_iter((0..WORKERS).map(|worker| agents[worker % 2].socket.clone()));
    let mut record = Vec::new();
    for spell in 0..SPELLS {
        let outage = (spell % 2 == 1).then(|| random.random_range(ROUNDS / 2..ROUNDS));
        for round in 0..ROUNDS {
            let lines = draw_round(&mut random, &mut record);
            let workers =
                join_all(sockets.iter().zip(&lines).map(|(socket, lines)| deliver(socket, lines, "spooled")));
            let faults = join_all(agents.iter_mut().map(|agent| harm(agent, StdRng::from_rng(&mut random))));
            let delay = Duration::from_millis(random.random_range(0..100));
            tokio::join!(workers, faults, async {
                if outage == Some(round) {
                    sleep(delay).await;
                    begin_outage(&mut world).await;
                }
            });
        }
        if outage.is_some() {
            end_outage(&mut world).await;
        }
        for agent in &agents {
            agent.worker().await.send(&[], "spooled").await;
            agent.until("backlog_nodes", 0).await;
        }
    }
    for agent in &mut agents {
        assert_eq!(
            (agent.end(Signal::SIGTERM).await, refused(&agent.spool)),
            (Some(0), vec![]),
            "{}",
            agent.log()
        );
    }
    assert_tree(&world, &record).await;
}
