//! Reads the records of earlier formats. The next swap writes one in today's format.

use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::jobs::{Garbage, Jobs};
use super::manifest::{Manifest, Run};
use super::tally::Tally;

/// For a record that has only gained fields at its end, which then have the values `added`.
pub fn extended<T: DeserializeOwned>(fields: &[u8], added: impl Serialize) -> Option<T> {
    postcard::from_bytes(&postcard::to_extend(&added, fields.to_vec()).ok()?).ok()
}

/// Of formats 1 and 2. What followed the claims was about packs.
#[derive(Deserialize)]
struct OldManifest {
    version: u64,
    floor: u64,
    streams: u32,
    closed: bool,
    runs: Vec<Run>,
    tally: Tally,
    next_job: u64,
    /// A job, its token and its slots.
    claims: Vec<(u64, u64, Range<u64>)>,
}

/// An old program cannot swap the new manifest, so its claims are as good as revoked.
pub(super) fn manifest(fields: &[u8]) -> Option<Manifest> {
    let OldManifest { version, floor, streams, closed, runs, tally, next_job, claims } =
        postcard::from_bytes(fields).ok()?;
    let garbage = claims.into_iter().map(|(job, ..)| Garbage::Job(job)).collect();
    Some(Manifest {
        version,
        floor,
        streams,
        closed,
        runs,
        tally,
        jobs: Jobs { next: next_job, garbage, ..Jobs::default() },
        inherited_below: floor,
        unindexed_below: floor,
        may_have_packs: !closed,
        ..Manifest::default()
    })
}
