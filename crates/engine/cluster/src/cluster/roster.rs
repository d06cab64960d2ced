//! Spreads a tree's partitions over the serving nodes of a role. Nodes with the same roster agree.

use std::collections::BTreeMap;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::Role;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::placement::{bucket_of, site_of};
use crate::base::id::mix;
use crate::format::names::PartitionKey;
use crate::format::placement::{BUCKETS, Placement, Share};
use crate::format::roster::{Member, MemberId, StoredRoster};

/// Spreads that a roster remembers before it starts afresh.
const REMEMBERED: usize = 1 << 14;
const FEW_OWNERS: usize = 6;

/// For each part, the position of its member.
type Spread = Vec<usize>;

/// Who works at one moment.
#[derive(Default)]
pub struct Roster {
    /// Rises whenever a member starts or stops serving.
    pub epoch: u64,
    /// Those that serve by the stored roster. A failure is announced before it raises the epoch.
    pub(super) of_epoch: Vec<(Role, MemberId)>,
    /// The first `serving` serve. Each of the others is the last of a role in which none does: it may only
    /// be cut off from the other nodes, and nobody else could do its work.
    members: Vec<Member>,
    serving: usize,
    /// With those that have just failed.
    seated_owners: usize,
    pins: BTreeMap<PartitionKey, MemberId>,
    pub(super) placement: Placement,
    spreads: Mutex<FxHashMap<(Role, u64, u16), Spread>>,
}

impl Roster {
    pub fn new(stored: &StoredRoster) -> Self {
        let serving = stored.serving().sorted_by_key(|member| (member.role, &member.url));
        Roster {
            epoch: stored.epoch,
            of_epoch: serving.as_slice().iter().map(|member| (member.role, member.id)).collect(),
            serving: serving.len(),
            seated_owners: stored.seats.iter().filter(|seat| seat.member.role == Role::Ingest).count(),
            members: serving.chain(last_resorts(stored)).cloned().collect(),
            pins: stored.pins.clone(),
            placement: stored.placement.clone(),
            spreads: Mutex::default(),
        }
    }

    pub(super) fn is_same(&self, other: &Roster) -> bool {
        (self.epoch, self.serving, &self.members, &self.pins, &self.placement)
            == (other.epoch, other.serving, &other.members, &other.pins, &other.placement)
    }

    /// The members that are alive and well, by role and address. A node that restarts has a new id.
    pub fn serving(&self) -> &[Member] {
        &self.members[..self.serving]
    }

    /// The members that served when the epoch began. So two rosters of one epoch agree on them.
    pub fn of_epoch(&self, role: Role) -> Vec<MemberId> {
        self.of_epoch.iter().filter(|member| member.0 == role).map(|member| member.1).collect()
    }

    /// The same roster, in which some failures are only announced, and are not in the `stored` one yet.
    pub(super) fn ahead_of(self, stored: &StoredRoster) -> Self {
        Roster { of_epoch: Roster::new(stored).of_epoch, ..self }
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
        let mut spreads = self.spreads.lock();
        if spreads.len() > REMEMBERED {
            spreads.clear();
        }
        let spread = spreads.entry((role, seed, parts)).or_insert_with(|| {
            let stored = (role == Role::Ingest).then(|| self.look_up(seed, parts)).flatten();
            stored.unwrap_or_else(|| self.place(role, seed, parts))
        });
        Some(&self.members[*spread.get(usize::from(part))?])
    }

    /// The owner that a partition has unless loads are in the way, however many partitions its tree has.
    pub(super) fn first_choice(&self, PartitionKey { tree, number }: PartitionKey) -> Option<&Member> {
        self.owners().max_by_key(|owner| weight(tree, site_of(owner), number.into()))
    }

    /// The owners of a tree's partitions. `None` if the placement is empty, or no ingest node serves.
    fn look_up(&self, tree: u64, partitions: u16) -> Option<Spread> {
        let (bucket, placement) = (bucket_of(tree), &self.placement);
        let owner = |bucket, home| placement.owner(Share { bucket: bucket % BUCKETS, home });
        let homes = placement.homes().filter(|&home| owner(bucket, home).is_some()).collect_vec();
        let serving = self.serving().iter().enumerate().filter(|(_, member)| member.role == Role::Ingest);
        let positions: FxHashMap<_, _> = serving.map(|(index, member)| (site_of(member), index)).collect();
        // Its further partitions at one home go with the next buckets' shares, so that heirs divide them.
        let mut earlier = vec![0; homes.len()];
        let position = |index: usize| {
            earlier[index] += 1;
            let site = owner(bucket + earlier[index] - 1, homes[index]).or(owner(bucket, homes[index]))?;
            positions.get(&site).copied()
        };
        spread(tree, partitions, &homes).map(position).collect::<Option<_>>().filter(|_| !homes.is_empty())
    }

    fn place(&self, role: Role, seed: u64, parts: u16) -> Spread {
        let candidates = self.members.iter().enumerate().filter(|(_, member)| member.role == role);
        let (positions, hashes): (Vec<_>, Vec<_>) = candidates.map(|(at, it)| (at, site_of(it))).unzip();
        spread(seed, parts, &hashes).map(|index| positions[index]).collect()
    }
}

/// For each part, the position of one of these `hashes` of addresses. This is rendezvous hashing with bounded loads: none
/// gets two parts more than another, and one address more or less moves few parts.
fn spread(seed: u64, parts: u16, hashes: &[u64]) -> impl Iterator<Item = usize> {
    let (mut loads, nodes, parts) = (vec![0; hashes.len()], hashes.len().max(1), usize::from(parts));
    (0..parts).map_while(move |part| {
        let room = parts / nodes + usize::from(part >= parts / nodes * nodes);
        let open = loads.iter().positions(|&load| load < room);
        let index = open.max_by_key(|&index| weight(seed, hashes[index], part as u64))?;
        loads[index] += 1;
        Some(index)
    })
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
