//! Five nodes of the `raft` crate, in an application with planted bugs. No crash is scripted: each follows from the state.

use std::collections::BTreeSet;

use fastrand::Rng;
use raft::prelude::*;
use raft::storage::MemStorage;
use raft::{ReadOnlyOption, StateRole};

pub const NODES: usize = 5;
pub const FAULTS: usize = 15;

/// The message, and the planted faults that led to it.
pub type Crash = (String, &'static str);

#[derive(Default)]
struct Node {
    raft: Option<RawNode<MemStorage>>,
    disk: MemStorage,
    applied: u64,
    requests: BTreeSet<u64>,
    synced: u64,
    down_until: u32,
    paused_until: u32,
    slow_until: u32,
    full_until: u32,
    skewed_until: u32,
    throttled_until: u32,
    bad_checkpoint: bool,
    flipped_until: u32,
    lost_log_by: &'static str,
}

#[derive(Default)]
pub struct World {
    now: u32,
    nodes: [Node; NODES],
    wire: Vec<(u32, Message)>,
    cut: [[(u32, &'static str); NODES]; NODES],
    lossy: [u32; NODES],
    doubling: [u32; NODES],
    slow: [u32; NODES],
    acknowledged: u64,
    stale_client: (usize, u32),
    /// Why the node that is being stepped may panic.
    pub blame: &'static str,
}

impl World {
    pub fn new() -> World {
        let mut world = World::default();
        for node in &mut world.nodes {
            node.disk = MemStorage::new_with_conf_state((Vec::from_iter(1..=NODES as u64), vec![]));
        }
        world
    }

    fn leader(&self) -> Option<usize> {
        self.nodes
            .iter()
            .position(|node| node.raft.as_ref().is_some_and(|it| it.raft.state == StateRole::Leader))
    }

    /// What the search counts as coverage.
    pub fn state(&self) -> Vec<u8> {
        let of = |node: &Node| {
            let behind = (self.acknowledged - node.applied + 1).ilog2() as u8;
            node.raft.as_ref().map_or(255, |it| it.raft.state as u8 * 16 + behind)
        };
        self.nodes.iter().map(of).collect()
    }

    pub fn inject(&mut self, fault: usize, random: &mut Rng) -> String {
        let at = self.leader().filter(|_| random.u8(..3) == 0).unwrap_or(random.usize(..NODES));
        let (other, steps) = ((at + random.usize(1..NODES)) % NODES, random.u32(4..30));
        let (id, until, ms, now) = (at + 1, self.now + steps, steps * 50, self.now);
        let node = &mut self.nodes[at];
        match fault {
            0 => {
                if node.raft.take().is_some() {
                    let last = node.disk.last_index().unwrap();
                    if now < node.slow_until && node.synced < last {
                        node.truncate(node.synced, "slow_disk kill");
                    } else if now < node.flipped_until && last > 5 {
                        node.truncate(last - 4, "bit_flip kill");
                    }
                }
                node.down_until = until;
                format!("kill node={id}")
            }
            1 => (node.paused_until = until, format!("pause node={id} for {ms}ms")).1,
            2 => {
                (node.slow_until = until, format!("slow_disk node={id} latency={}ms", random.u32(20..900))).1
            }
            3 => (node.full_until = until, format!("disk_full node={id}")).1,
            4 => (node.skewed_until = until + 20, format!("clock_skew node={id} by -{ms}ms")).1,
            5 => (node.bad_checkpoint = now < node.full_until, format!("checkpoint node={id}")).1,
            6 => {
                (node.flipped_until = now + 90, format!("bit_flip node={id} offset={:#x}", random.u32(..))).1
            }
            7 => (node.throttled_until = until, format!("cpu_throttle node={id} pct={}", random.u8(5..90))).1,
            8 | 9 => {
                let side = |node: usize| node == at || fault == 8 && node == other;
                let by = if fault == 8 { "clock_skew partition" } else { "clock_skew isolate" };
                for (a, b) in (0..NODES * NODES).map(|pair| (pair / NODES, pair % NODES)) {
                    if side(a) != side(b) {
                        self.cut[a][b] = (until + 8, by);
                    }
                }
                if fault == 8 {
                    format!("partition minority=[{id}, {}]", other + 1)
                } else {
                    format!("isolate node={id}")
                }
            }
            10 => (self.cut = Default::default(), "heal".into()).1,
            11 => (self.lossy[at] = until, format!("drop_messages from={id} p=0.{}", random.u8(1..6))).1,
            12 => (self.doubling[at] = until, format!("duplicate_messages from={id}")).1,
            13 => (self.slow[at] = until, format!("delay_messages from={id} by {ms}ms")).1,
            _ => {
                if let Some(leader) = self.leader() {
                    self.nodes[leader].raft.as_mut().unwrap().transfer_leader(other as u64 + 1);
                    // The client goes on sending to the old leader, which forwards.
                    self.stale_client = (leader, now + 8);
                }
                format!("transfer_leader to={}", other + 1)
            }
        }
    }

    pub fn step(&mut self, random: &mut Rng) -> Result<(), Crash> {
        self.now += 1;
        let now = self.now;
        let client = Some(self.stale_client.0).filter(|_| now < self.stale_client.1).or(self.leader());
        for at in 0..NODES {
            let node = &mut self.nodes[at];
            self.blame = node.lost_log_by;
            if now < node.paused_until || now < node.throttled_until && now % 2 == 0 {
                continue;
            }
            let due = self.wire.extract_if(.., |(due, message)| *due <= now && message.to == at as u64 + 1);
            let due = Vec::from_iter(due);
            if now < node.down_until {
                continue;
            }
            if node.raft.is_none() {
                node.start(at, random)?;
            }
            let raft = node.raft.as_mut().unwrap();
            due.into_iter().for_each(|(_, message)| drop(raft.step(message)));
            if now >= node.skewed_until || now % 3 == 0 {
                raft.tick();
            }
            if client == Some(at) && random.bool() {
                let _ = raft.propose(vec![], u64::from(now).to_le_bytes().to_vec());
            }
            let cut = self.cut[at].iter().max().filter(|cut| now < cut.0);
            let is_stale =
                raft.raft.state == StateRole::Leader && raft.raft.raft_log.committed < self.acknowledged;
            if let Some(cut) =
                cut.filter(|_| is_stale && raft.raft.commit_to_current_term() && now < node.skewed_until)
            {
                let (read, newest, id) = (raft.raft.raft_log.committed, self.acknowledged, at + 1);
                return Err((
                    format!("stale read on node {id}: index {read} is before acknowledged write {newest}"),
                    cut.1,
                ));
            }
            for message in node.work(now, &mut self.acknowledged)? {
                let to = message.to as usize - 1;
                if now < self.cut[at][to].0 || now < self.lossy[at] && random.u8(..3) == 0 {
                    continue;
                }
                let due = now + 1 + 3 * u32::from(now < self.slow[at]);
                self.wire
                    .extend(std::iter::repeat_n((due, message), 1 + usize::from(now < self.doubling[at])));
            }
        }
        Ok(())
    }
}

impl Node {
    fn truncate(&mut self, last: u64, by: &'static str) {
        let (state, context) = (self.disk.initial_state().unwrap(), raft::GetEntriesContext::empty(false));
        let entries = self.disk.entries(1, last + 1, None, context).unwrap();
        self.disk = MemStorage::new_with_conf_state(state.conf_state);
        self.disk.wl().append(&entries).unwrap();
        self.disk
            .wl()
            .set_hardstate(HardState { commit: state.hard_state.commit.min(last), ..state.hard_state });
        (self.synced, self.applied, self.lost_log_by) = (last, self.applied.min(last), by);
        self.requests.clear();
    }

    fn start(&mut self, at: usize, random: &mut Rng) -> Result<(), Crash> {
        if self.bad_checkpoint {
            let (id, sum, index) = (at + 1, random.u32(..), self.applied);
            let text = format!(
                "node {id} cannot load checkpoint-{index:016x}.bin: checksum {sum:#010x} does not match"
            );
            return Err((text, "disk_full checkpoint kill"));
        }
        let config = Config {
            id: at as u64 + 1,
            election_tick: 6,
            heartbeat_tick: 1,
            min_election_tick: 6 + 2 * at,
            max_election_tick: 7 + 2 * at,
            applied: self.applied,
            check_quorum: true,
            pre_vote: true,
            max_size_per_msg: 1 << 20,
            read_only_option: ReadOnlyOption::LeaseBased,
            ..Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        self.raft = Some(RawNode::new(&config, self.disk.clone(), &logger).unwrap());
        Ok(())
    }

    fn work(&mut self, now: u32, acknowledged: &mut u64) -> Result<Vec<Message>, Crash> {
        let raft = self.raft.as_mut().unwrap();
        let mut ready = raft.ready();
        self.disk.wl().append(ready.entries()).unwrap();
        if let Some(state) = ready.hs() {
            self.disk.wl().set_hardstate(state.clone());
        }
        if now >= self.slow_until {
            self.synced = self.disk.last_index().unwrap();
        }
        let mut messages = [ready.take_messages(), ready.take_persisted_messages()].concat();
        let mut entries = ready.take_committed_entries();
        let mut rest = raft.advance(ready);
        if let Some(commit) = rest.commit_index() {
            self.disk.wl().mut_hard_state().commit = commit;
        }
        messages.extend(rest.take_messages());
        entries.extend(rest.take_committed_entries());
        raft.advance_apply();
        for entry in entries {
            (self.applied, *acknowledged) = (entry.index, entry.index.max(*acknowledged));
            if let Ok(request) = entry.data[..].try_into().map(u64::from_le_bytes)
                && !self.requests.insert(request)
            {
                let text = format!(
                    "request {request} applied twice, again at index {} term {}",
                    entry.index, entry.term
                );
                return Err((text, "duplicate_messages transfer_leader"));
            }
        }
        Ok(messages)
    }
}
