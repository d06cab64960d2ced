//! Spreads a tree's partitions over the serving nodes of a role. Nodes with the same roster agree.

use std::collections::BTreeMap;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::Role;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::base::id::mix;
use crate::format::names::PartitionKey;
use crate::format::roster::{Member, MemberId, StoredRoster};

/// Placements that a roster remembers before it starts afresh.
const REMEMBERED: usize = 4096;
const FEW_OWNERS: usize = 6;

/// For each part, the position of its member.
type Placement = Vec<usize>;

/// Who works at one moment.
#[derive(Default)]
pub struct Roster {
    /// Rises whenever a member starts or stops serving.
    pub epoch: u64,
    /// The first `serving` serve. Each of the others is the last of a role in which none does: it may only
    /// be cut off from the other nodes, and nobody else could do its work.
    members: Vec<Member>,
    serving: usize,
    /// With those that have just failed.
    seated_owners: usize,
    pins: BTreeMap<PartitionKey, MemberId>,
    placements: Mutex<FxHashMap<(Role, u64, u16), Placement>>,
}

impl Roster {
    pub fn new(stored: &StoredRoster) -> Self {
        let serving = stored.serving().sorted_by_key(|member| (member.role, &member.url));
        Roster {
            epoch: stored.epoch,
            serving: serving.len(),
            seated_owners: stored.seats.iter().filter(|seat| seat.member.role == Role::Ingest).count(),
            members: serving.chain(last_resorts(stored)).cloned().collect(),
            pins: stored.pins.clone(),
            placements: Mutex::default(),
        }
    }

    pub(super) fn is_same(&self, other: &Roster) -> bool {
        (self.epoch, self.serving, &self.members, &self.pins)
            == (other.epoch, other.serving, &other.members, &other.pins)
    }

    /// The members that are alive and well, by role and address. A node that restarts has a new id.
    pub fn serving(&self) -> &[Member] {
        &self.members[..self.serving]
    }

    /// The partitions that the coordinator has moved, each with its owner.
    pub(super) fn pins(&self) -> impl Iterator<Item = (PartitionKey, MemberId)> {
        self.pins.iter().map(|(&key, &owner)| (key, owner))
    }

    pub(super) fn owners(&self) -> impl Iterator<Item = &Member> {
        self.serving().iter().filter(|member| member.role == Role::Ingest)
    }

    /// Whether this life of a node is given work.
    pub fn serves(&self, id: MemberId) -> bool {
        self.member(id).is_some()
    }

    /// The same, with its address.
    pub fn member(&self, id: MemberId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    pub(super) fn gives_work_at(&self, url: &str) -> bool {
        self.members.iter().any(|member| member.url == url)
    }

    pub fn count(&self, role: Role) -> usize {
        self.serving().iter().filter(|member| member.role == role).count()
    }

    /// So many that if each read a failed one's log, they would hold up its takeover.
    pub fn has_many_owners(&self) -> bool {
        self.seated_owners > FEW_OWNERS
    }

    /// The compact node for work that concerns a whole tree.
    pub fn tree_keeper(&self, name: &str) -> Option<&Member> {
        self.member_for(Role::Compact, xxh3_64(name.as_bytes()), 0, 1)
    }

    /// The node of `role` for one of a tree's so many `partitions`.
    pub fn keeper(&self, role: Role, partition: PartitionKey, partitions: u16) -> Option<&Member> {
        let pinned = self.pins.get(&partition).filter(|_| role == Role::Ingest);
        let pinned = pinned.and_then(|&id| self.serving().iter().find(|member| member.id == id));
        pinned.or_else(|| self.member_for(role, partition.tree, partition.number, partitions))
    }

    /// The node of `role` for one of so many `parts` of the thing that `seed` stands for.
    pub fn member_for(&self, role: Role, seed: u64, part: u16, parts: u16) -> Option<&Member> {
        let mut placements = self.placements.lock();
        if placements.len() > REMEMBERED {
            placements.clear();
        }
        let placement =
            placements.entry((role, seed, parts)).or_insert_with(|| self.place(role, seed, parts));
        Some(&self.members[*placement.get(usize::from(part))?])
    }

    /// The owner that a partition has unless loads are in the way, however many partitions its tree has.
    pub(super) fn first_choice(&self, PartitionKey { tree, number }: PartitionKey) -> Option<&Member> {
        self.owners().max_by_key(|owner| weight(tree, xxh3_64(owner.url.as_bytes()), number.into()))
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
            let (index, _, load) = open.max_by_key(|(_, hash, _)| weight(seed, *hash, part as u64))?;
            *load += 1;
            Some(*index)
        };
        (0..parts).map_while(place_one).collect()
    }
}

/// How well a part suits the member whose address has this `hash`.
fn weight(seed: u64, hash: u64, part: u64) -> u64 {
    mix(mix(seed ^ hash) ^ part)
}

/// The last member of each role in which none serves.
pub(super) fn last_resorts(stored: &StoredRoster) -> impl Iterator<Item = &Member> {
    let last_seats = stored.seats.iter().rev().map(|seat| &seat.member).unique_by(|member| member.role);
    last_seats.filter(|last| stored.serving().all(|member| member.role != last.role))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::roster::Seat;

    /// A node that was told of a suspension may have given it the epoch that the coordinator then gives the return.
    #[test]
    fn the_return_of_the_last_compact_node_is_a_change() {
        let [suspended, serving] = [false, true].map(|is_serving| {
            let member = Member { id: 1, role: Role::Compact, url: "http://compact".to_owned() };
            Roster::new(&StoredRoster {
                seats: vec![Seat { member, is_serving, strikes: 0 }],
                ..Default::default()
            })
        });
        assert!(!suspended.is_same(&serving));
    }

    #[test]
    fn loads_differ_by_at_most_one() {
        for (nodes, parts) in (1..20).cartesian_product([1, 8, 9, 64, 256]) {
            let member =
                |node| Member { id: node as u64, role: Role::Ingest, url: format!("http://node-{node}") };
            let roster = Roster { members: (0..nodes).map(member).collect(), ..Roster::default() };
            let placement = roster.place(Role::Ingest, 3, parts);
            assert_eq!(placement.len(), usize::from(parts));
            let loads = (0..nodes).map(|node| placement.iter().filter(|&&keeper| keeper == node).count());
            let (least, most) = loads.minmax().into_option().unwrap();
            assert!(most - least <= 1, "{parts} parts on {nodes} nodes");
        }
    }
}
