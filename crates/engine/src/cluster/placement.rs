//! Spreads a tree's partitions over the live nodes of a role. Nodes that see the same members agree.

use object_store::path::Path;
use parking_lot::Mutex;
use rootline_protocol::{MemberStatus, Role};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::base::id::mix;

/// Placements that a roster remembers before it starts afresh.
const REMEMBERED: usize = 4096;

/// For each part, the position of its member.
type Placement = Vec<usize>;

/// The live members at one moment.
#[derive(Default)]
pub struct Roster {
    pub members: Vec<MemberStatus>,
    /// Changes also when a member restarts.
    pub heartbeats: Vec<Path>,
    placements: Mutex<FxHashMap<(Role, u64, u16), Placement>>,
}

impl Roster {
    pub fn new(members: Vec<MemberStatus>, heartbeats: Vec<Path>) -> Self {
        Roster { members, heartbeats, placements: Mutex::default() }
    }

    /// Whether the member with this [`super::Membership::id`] is alive.
    pub fn serves(&self, id: u64) -> bool {
        self.heartbeats.iter().any(|heartbeat| xxh3_64(heartbeat.as_ref().as_bytes()) == id)
    }

    pub fn count(&self, role: Role) -> usize {
        self.members.iter().filter(|member| member.role == role).count()
    }

    /// The compact node for work that concerns a whole tree.
    pub fn tree_keeper(&self, name: &str) -> Option<&str> {
        self.member_for(Role::Compact, xxh3_64(name.as_bytes()), 0, 1)
    }

    /// The node of `role` for one of so many `parts` of the thing that `seed` stands for.
    pub fn member_for(&self, role: Role, seed: u64, part: u16, parts: u16) -> Option<&str> {
        let mut placements = self.placements.lock();
        if placements.len() > REMEMBERED {
            placements.clear();
        }
        let placement =
            placements.entry((role, seed, parts)).or_insert_with(|| self.place(role, seed, parts));
        Some(&self.members[*placement.get(usize::from(part))?].url)
    }

    /// Rendezvous hashing with bounded loads: no node gets two parts more than another, and a change of
    /// members moves few parts.
    fn place(&self, role: Role, seed: u64, parts: u16) -> Placement {
        let candidates = self.members.iter().enumerate().filter(|(_, member)| member.role == role);
        let mut loads: Vec<_> =
            candidates.map(|(index, member)| (index, xxh3_64(member.url.as_bytes()), 0)).collect();
        let (nodes, parts) = (loads.len().max(1), usize::from(parts));
        let place_one = |part: usize| {
            let room = parts / nodes + usize::from(part >= parts / nodes * nodes);
            let open = loads.iter_mut().filter(|(_, _, load)| *load < room);
            let (index, _, load) = open.max_by_key(|(_, hash, _)| mix(mix(seed ^ hash) ^ part as u64))?;
            *load += 1;
            Some(*index)
        };
        (0..parts).map_while(place_one).collect()
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn loads_differ_by_at_most_one() {
        for (nodes, parts) in (1..20).cartesian_product([1, 8, 9, 64, 256]) {
            let member = |node| MemberStatus { role: Role::Ingest, url: format!("http://node-{node}") };
            let placement =
                Roster::new((0..nodes).map(member).collect(), Vec::new()).place(Role::Ingest, 3, parts);
            assert_eq!(placement.len(), usize::from(parts));
            let loads = (0..nodes).map(|node| placement.iter().filter(|&&keeper| keeper == node).count());
            let (least, most) = loads.minmax().into_option().unwrap();
            assert!(most - least <= 1, "{parts} parts on {nodes} nodes");
        }
    }
}
