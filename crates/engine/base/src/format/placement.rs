//! The part of the roster that says which ingest node owns which partitions. `cluster/placement.rs` explains it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The hash of an ingest node's URL, which a restart keeps.
pub type Site = u64;

pub const BUCKETS: u32 = u64::BITS;

/// The partitions of one bucket that hash to one home. They have one owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Share {
    pub bucket: u32,
    pub home: Site,
}

/// For each home, the owners of its shares, each with a bit for every bucket that it has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement(BTreeMap<Site, BTreeMap<Site, u64>>);

impl Placement {
    pub fn homes(&self) -> impl Iterator<Item = Site> {
        self.0.keys().copied()
    }

    /// `None` if the bucket's partitions do not hash to that home.
    pub fn owner(&self, Share { bucket, home }: Share) -> Option<Site> {
        self.0.get(&home)?.iter().find(|(_, buckets)| *buckets >> bucket & 1 == 1).map(|(&owner, _)| owner)
    }

    /// Each with its owner, by bucket.
    pub fn shares(&self) -> impl Iterator<Item = (Share, Site)> {
        let all = (0..BUCKETS).flat_map(|bucket| self.homes().map(move |home| Share { bucket, home }));
        all.filter_map(|share| Some((share, self.owner(share)?)))
    }

    pub fn set(&mut self, Share { bucket, home }: Share, owner: Option<Site>) {
        let owners = self.0.entry(home).or_default();
        owners.values_mut().for_each(|buckets| *buckets &= !(1 << bucket));
        if let Some(owner) = owner {
            *owners.entry(owner).or_default() |= 1 << bucket;
        }
        owners.retain(|_, buckets| *buckets != 0);
        if owners.is_empty() {
            self.0.remove(&home);
        }
    }
}
