//! Reads the manifests of formats 1 to 7.

use std::ops::Range;

use serde::Deserialize;

use super::extended;
use crate::format::after_header;
use crate::format::epoch::Epoch;
use crate::format::jobs::{Garbage, Jobs};
use crate::format::manifest::{Manifest, Run};
use crate::format::record::Record;
use crate::format::tally::Tally;

/// Format 4 added the epoch, and format 6 the ties. All merged slots are untied, unless the record says which are.
pub fn decode(record: &[u8]) -> Option<Manifest> {
    let (mut manifest, mut rest): (Manifest, &[u8]) =
        match [2, 3, 7].map(|latest| after_header(record, Manifest::MAGIC, latest)) {
            [Some(fields), ..] => (with_packs(fields)?, &[]),
            [_, Some(fields), _] => (extended(fields, Epoch::default())?, &[]),
            [.., fields] => postcard::take_from_bytes(fields?).ok()?,
        };
    if !rest.is_empty() {
        (manifest.ties, rest) = postcard::take_from_bytes(rest).ok()?;
    }
    manifest.untied = if rest.is_empty() { 0..manifest.floor } else { postcard::from_bytes(rest).ok()? };
    Some(manifest)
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
fn with_packs(fields: &[u8]) -> Option<Manifest> {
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
