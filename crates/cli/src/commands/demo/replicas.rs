//! The system under test in the demo: a log on three replicas, with three bugs. Two of them have the same message, and
//! none shows until a client reads.

use rand::Rng;

/// Chances at each step.
const FAULT_CHANCE: f64 = 1.0 / 12.0;
const READ_CHANCE: f64 = 1.0 / 6.0;
/// A partition and a slow disk last for so many steps.
const FAULT_STEPS: u32 = 12;
/// The leader writes a snapshot during the last few of so many entries.
const SNAPSHOT_EVERY: u32 = 50;
const SNAPSHOT_TAKES: u32 = 2;

#[derive(Clone, Default)]
pub struct Replicas {
    pub clock_ms: i64,
    pub crashed: bool,
    leader: usize,
    /// How many entries each replica holds.
    lengths: [u32; 3],
    acknowledged: u32,
    /// For each replica, for how many more steps it is so.
    cut_off: [u32; 3],
    slow_disk: [u32; 3],
    /// What the next read will run into.
    damage: Option<String>,
}

impl Replicas {
    /// Takes one step, and returns the kind and text of each of its events.
    pub fn step(&mut self, random: &mut impl Rng) -> Vec<(&'static str, String)> {
        self.clock_ms += random.random_range(1..20);
        for steps in self.cut_off.iter_mut().chain(&mut self.slow_disk) {
            *steps = steps.saturating_sub(1);
        }
        if random.random_bool(READ_CHANCE) {
            self.crashed = self.damage.is_some();
            let read =
                ("log", format!("a client reads entry {} from node {}", self.acknowledged, self.leader));
            return [read].into_iter().chain(self.damage.clone().map(|damage| ("crash", damage))).collect();
        }
        if random.random_bool(FAULT_CHANCE) {
            return vec![("fault", self.fault(random))];
        }
        vec![("log", self.write())]
    }

    fn fault(&mut self, random: &mut impl Rng) -> String {
        let node = random.random_range(0..3);
        match random.random_range(0..7) {
            0 => {
                self.cut_off[node] = FAULT_STEPS;
                format!("partition node={node}")
            }
            1 => {
                // One bug: whoever asks first wins, however short its log.
                self.leader = node;
                if self.lengths[node] < self.acknowledged {
                    self.lose_writes(self.lengths[node]);
                }
                "election_timeout".to_owned()
            }
            2 => {
                self.slow_disk[node] = FAULT_STEPS;
                format!("slow_disk node={node}")
            }
            3 => {
                // Another: entries are acknowledged before a slow disk has them.
                if self.slow_disk[node] > 0 {
                    self.lose_writes(self.acknowledged.saturating_sub(FAULT_STEPS - self.slow_disk[node]));
                }
                format!("power_loss node={node}")
            }
            4 => {
                // The third: a snapshot is written over the old one.
                if self.is_writing_snapshot() {
                    let (entry, checksum) = (self.acknowledged, random.random::<u32>());
                    self.damage
                        .get_or_insert(format!("torn snapshot at entry {entry}: bad checksum {checksum:#x}"));
                }
                format!("disk_full node={node}")
            }
            5 => format!("clock_skew node={node} ms={}", random.random_range(100..900)),
            _ => format!("packet_loss node={node} percent={}", random.random_range(10..60)),
        }
    }

    fn lose_writes(&mut self, kept: u32) {
        self.damage.get_or_insert(format!("lost writes: {kept} of {} entries are left", self.acknowledged));
    }

    fn is_writing_snapshot(&self) -> bool {
        self.acknowledged % SNAPSHOT_EVERY >= SNAPSHOT_EVERY - SNAPSHOT_TAKES
    }

    /// Appends an entry. A replica that can be reached gets all that it has missed.
    fn write(&mut self) -> String {
        self.acknowledged += 1;
        for replica in (0..3).filter(|&replica| self.cut_off[replica] == 0 || replica == self.leader) {
            self.lengths[replica] = self.acknowledged;
        }
        let snapshot = if self.is_writing_snapshot() { " while writing a snapshot" } else { "" };
        format!(
            "node {} commits entry {}{snapshot}; log lengths {:?}",
            self.leader, self.acknowledged, self.lengths
        )
    }
}
