//! Which ingest node owns which partitions. The roster stores that, so a change of members moves only what it must. No I/O.
//!
//! Each ingest node's address is a **home**. A tree hashes to one of 64 **buckets**, and its partitions are spread evenly over
//! the homes that take part in that bucket. What a bucket has at one home is a **share**, and the roster names its owner.
//!
//! ```text
//!   bucket      0  1  2  3 … 63
//!   home A      A  A  A  A … A      at rest, each node owns the shares of its home
//!   home B      A  C  A  C … C      B has failed, and its shares went to two heirs
//!   home C      C  C  C  C … C
//!   home D      D  D  -  - … -      D is new, and takes part in two buckets so far
//! ```
//!
//! A failure changes the table at once, by [`bequeath`]. Every other change is made a few shares at a time, by the `mover`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rootline_protocol::Role;
use xxhash_rust::xxh3::xxh3_64;

use crate::base::id::mix;
use crate::format::placement::{BUCKETS, Placement, Share, Site};
use crate::format::roster::{Member, StoredRoster};

/// Each heir has to read the failed owner's log, so they are few. With four, each gets a quarter more work.
const MOST_HEIRS: usize = 4;

pub fn site_of(member: &Member) -> Site {
    xxh3_64(member.url.as_bytes())
}

pub fn bucket_of(tree: u64) -> u32 {
    (mix(tree) % u64::from(BUCKETS)) as u32
}

pub fn shares_of(home: Site) -> impl Iterator<Item = Share> {
    (0..BUCKETS).map(move |bucket| Share { bucket, home })
}

/// Gives the shares of owners that no longer serve to those that do, and moves no other. The `doubtful` get none unless all are.
pub fn bequeath(roster: &mut StoredRoster, doubtful: &BTreeSet<Site>) {
    let owners: BTreeSet<_> =
        roster.serving().filter(|member| member.role == Role::Ingest).map(site_of).collect();
    let placement = &mut roster.placement;
    if placement.homes().next().is_none() {
        let shares = owners.iter().flat_map(|&home| shares_of(home));
        return shares.for_each(|share| placement.set(share, Some(share.home)));
    }
    let lost = placement.shares().filter(|(_, owner)| !owners.contains(owner)).collect_vec();
    let fit = &owners - doubtful;
    hand_on(placement, lost, if fit.is_empty() { &owners } else { &fit });
}

/// Gives each of these shares, which comes with its owner, to one of the `takers`. It goes home if it can.
pub fn hand_on(placement: &mut Placement, shares: Vec<(Share, Site)>, takers: &BTreeSet<Site>) {
    if shares.is_empty() || takers.is_empty() {
        return;
    }
    let mut by_giver = BTreeMap::<Site, Vec<Share>>::new();
    for (share, giver) in shares {
        match takers.contains(&share.home) {
            true => placement.set(share, Some(share.home)),
            false => by_giver.entry(giver).or_default().push(share),
        }
    }
    for (giver, shares) in by_giver {
        let heirs = heirs(placement, giver, shares.len(), takers);
        shares.into_iter().sorted_by_key(|share| share.home).zip(heirs).for_each(|(share, heir)| {
            placement.set(share, Some(heir));
        });
    }
}

/// The same for an owner that is too slow for its shares, and releases them. A few heirs would be the next to lag, so all take turns.
pub fn spread(placement: &mut Placement, shares: Vec<(Share, Site)>, takers: &BTreeSet<Site>) {
    let held = placement.shares().map(|(_, owner)| owner).counts();
    let mut heirs = takers.iter().copied().sorted_by_key(|taker| held.get(taker)).cycle();
    for (share, giver) in shares {
        let heir = takers.get(&share.home).copied().or_else(|| heirs.next());
        placement.set(share, heir.or(Some(giver)));
    }
}

/// One for each of so many shares. Those with the least are filled up to the average. They take turns, so that
/// the partitions of one tree are spread over them too.
fn heirs(placement: &Placement, giver: Site, mut left: usize, takers: &BTreeSet<Site>) -> Vec<Site> {
    let held = placement.shares().map(|(_, owner)| owner).counts();
    let (average, least) = (held.values().sum::<usize>().div_ceil(takers.len()), left.div_ceil(MOST_HEIRS));
    let held = |taker: &Site| held.get(taker).copied().unwrap_or(0);
    let mut turns = Vec::new();
    for &heir in takers.iter().sorted_by_key(|&taker| (held(taker), Reverse(mix(giver ^ taker)))).cycle() {
        let taken = average.saturating_sub(held(&heir)).max(least).min(left);
        turns.extend((0..taken).map(|turn| (turn, heir)));
        left -= taken;
        if left == 0 {
            break;
        }
    }
    turns.into_iter().sorted().map(|(_, heir)| heir).collect()
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::cluster::Roster;
    use crate::cluster::coordinator::suspend;
    use crate::format::names::PartitionKey;
    use crate::format::roster::{MemberId, Seat};

    pub fn seat(id: MemberId) -> Seat {
        let member = Member { id, role: Role::Ingest, url: format!("http://node-{id}") };
        Seat { member, is_serving: true, strikes: 0 }
    }

    pub fn roster_of(owners: u64) -> StoredRoster {
        let mut roster = StoredRoster { seats: (0..owners).map(seat).collect(), ..StoredRoster::default() };
        bequeath(&mut roster, &BTreeSet::new());
        roster
    }

    /// Of each partition of so many trees.
    pub fn owners_of(stored: &StoredRoster, trees: u64, partitions: u16) -> Vec<MemberId> {
        let roster = Roster::new(stored);
        let owner = |(tree, number)| roster.keeper(Role::Ingest, PartitionKey { tree, number }, partitions);
        (0..trees).cartesian_product(0..partitions).map(|key| owner(key).unwrap().id).collect()
    }

    fn fail(roster: &mut StoredRoster, ids: impl Iterator<Item = MemberId>) {
        ids.for_each(|id| suspend(roster, id, |_| 1));
        bequeath(roster, &BTreeSet::new());
    }

    #[test]
    fn a_failure_moves_only_the_failed_owners_partitions_and_to_few_heirs() {
        for (owners, partitions) in [3, 9, 30].into_iter().cartesian_product([1, 4, 64]) {
            for lost in [1, owners / 3] {
                let mut roster = roster_of(owners);
                let before = owners_of(&roster, 300, partitions);
                fail(&mut roster, 0..lost);
                let moves = before.into_iter().zip(owners_of(&roster, 300, partitions));
                let heirs = moves.filter(|(was, is)| was != is).unique().into_group_map();
                assert_eq!(heirs.keys().copied().sorted().collect_vec(), Vec::from_iter(0..lost));
                let most = if lost == 1 { MOST_HEIRS } else { 2 };
                assert!(heirs.values().all(|heirs| heirs.len() <= most), "{heirs:?}");
            }
        }
    }

    #[test]
    fn no_heir_of_a_third_gets_much_more_than_the_others() {
        for owners in [6, 9, 30] {
            let [mut together, mut in_turn] = [(); 2].map(|()| roster_of(owners));
            fail(&mut together, 0..owners / 3);
            (0..owners / 3).for_each(|id| fail(&mut in_turn, id..id + 1));
            let most = |roster: &StoredRoster| {
                roster.placement.shares().map(|(_, owner)| owner).counts().into_values().max().unwrap()
            };
            assert_eq!(most(&together), 96);
            assert!(most(&in_turn) <= 112, "{} of {owners}", most(&in_turn));
        }
    }

    #[test]
    fn the_partitions_of_one_tree_are_spread_over_the_heirs() {
        let mut roster = roster_of(3);
        fail(&mut roster, 0..1);
        for tree in owners_of(&roster, 100, 12).chunks(12) {
            assert!(tree.iter().counts().values().all(|&count| count == 6), "{tree:?}");
        }
    }
}
