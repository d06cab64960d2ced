//! The system under test in the demo: a log on three replicas, with two bugs. Neither shows until a client reads.

use rand::Rng;

const NAMES: [&str; 3] = ["alpha", "beta", "gamma"];
/// Chances at each step.
const FAULT_CHANCE: f64 = 1.0 / 80.0;
const HEAL_CHANCE: f64 = 1.0 / 10.0;
const READ_CHANCE: f64 = 1.0 / 8.0;
/// The leader writes a snapshot during the last few of so many entries.
const SNAPSHOT_EVERY: u32 = 50;
const SNAPSHOT_TAKES: u32 = 3;

#[derive(Clone, Default)]
pub struct Replicas {
    pub clock_ms: i64,
    pub crashed: bool,
    leader: usize,
    /// How many entries each replica holds.
    lengths: [u32; 3],
    acknowledged: u32,
    cut_off: Option<usize>,
    /// What the next read will run into.
    damage: Option<&'static str>,
}

impl Replicas {
    /// Takes one step, and returns the kind and text of each of its events.
    pub fn step(&mut self, random: &mut impl Rng) -> Vec<(&'static str, String)> {
        self.clock_ms += random.random_range(1..20);
        let (leader, follower) = (NAMES[self.leader], (self.leader + random.random_range(1..3)) % 3);
        if random.random_bool(READ_CHANCE) {
            self.crashed = self.damage.is_some();
            let read = ("log", format!("a client reads entry {} from {leader}", self.acknowledged));
            return [read].into_iter().chain(self.damage.map(|damage| ("crash", damage.into()))).collect();
        }
        match self.cut_off {
            Some(replica) if random.random_bool(HEAL_CHANCE) => {
                self.cut_off = None;
                let behind = self.acknowledged - self.lengths[replica];
                vec![("fault", format!("{} is reachable again, {behind} entries behind", NAMES[replica]))]
            }
            None if random.random_bool(FAULT_CHANCE) => {
                self.cut_off = Some(follower);
                vec![("fault", format!("the network cuts off {}", NAMES[follower]))]
            }
            None if random.random_bool(FAULT_CHANCE) => {
                // One bug: whoever asks first wins, however short its log.
                self.leader = follower;
                if self.lengths[follower] < self.acknowledged {
                    self.damage.get_or_insert("lost writes");
                }
                let elected = format!("{} wins with {} entries", NAMES[follower], self.lengths[follower]);
                vec![("fault", format!("{leader} restarts")), ("election", elected)]
            }
            None if random.random_bool(FAULT_CHANCE) => {
                // The other: a snapshot is written over the old one.
                if self.is_writing_snapshot() {
                    self.damage.get_or_insert("torn snapshot");
                }
                vec![("fault", format!("the disk of {leader} loses power"))]
            }
            _ => vec![("log", self.write())],
        }
    }

    fn is_writing_snapshot(&self) -> bool {
        self.acknowledged % SNAPSHOT_EVERY >= SNAPSHOT_EVERY - SNAPSHOT_TAKES
    }

    /// Appends an entry. A replica that is behind also gets one of those it missed.
    fn write(&mut self) -> String {
        self.acknowledged += 1;
        for replica in (0..3).filter(|&replica| Some(replica) != self.cut_off) {
            self.lengths[replica] = self.acknowledged.min(self.lengths[replica] + 2);
        }
        let snapshot = if self.is_writing_snapshot() { " while writing a snapshot" } else { "" };
        format!(
            "{} commits entry {}{snapshot}; log lengths {:?}",
            NAMES[self.leader], self.acknowledged, self.lengths
        )
    }
}
