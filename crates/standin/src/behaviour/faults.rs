//! The body of `PUT /_faults`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Profile;

/// S3's longest page of a listing.
const MAX_LIST_PAGE: usize = 1000;

/// The injected behaviour. Each rate is the share of requests hit, from 0 to 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// `None` is the profile that the store was started with.
    pub profile: Option<Profile>,
    /// The request gets a 500 and has no effect.
    pub error_rate: f64,
    /// The request takes effect, then gets a 500 or a closed connection.
    pub lost_reply_rate: f64,
    /// The request waits 5 s, before or after it takes effect.
    pub stall_rate: f64,
    /// One bit of a GET's body is flipped; the stored object stays whole.
    pub corrupt_read_rate: f64,
    /// The same for every GET whose `bucket/key` has this text.
    pub garbled_keys: Option<String>,
    /// Every GET whose `bucket/key` has this text is told that the object is absent. Listings still show it.
    pub denied_keys: Option<String>,
    /// Every request gets a 503.
    pub outage: bool,
    /// A conditional write gets a 409 and has no effect.
    pub conflict_rate: f64,
    /// A write or delete gets a 500, and takes effect up to 5 s later if its condition holds then.
    pub late_write_rate: f64,
    /// Writes go ahead whatever their `If-Match` or `If-None-Match`.
    pub ignore_conditions: bool,
    /// The most entries in a page of a listing.
    pub list_page: usize,
    pub hold: Option<Hold>,
    /// The share of keys, chosen by their hash, whose every request takes `slow_key_ms` longer.
    pub slow_key_rate: f64,
    pub slow_key_ms: u32,
    /// The bytes a second, each way, of a caller's link. See [`super::links::limit`] for the names.
    pub links: BTreeMap<String, f64>,
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            profile: None,
            error_rate: 0.0,
            lost_reply_rate: 0.0,
            stall_rate: 0.0,
            corrupt_read_rate: 0.0,
            garbled_keys: None,
            denied_keys: None,
            outage: false,
            conflict_rate: 0.0,
            late_write_rate: 0.0,
            ignore_conditions: false,
            list_page: MAX_LIST_PAGE,
            hold: None,
            slow_key_rate: 0.0,
            slow_key_ms: 2000,
            links: BTreeMap::new(),
        }
    }
}

impl Faults {
    pub(super) fn slowness(&self, keys: &[String]) -> Duration {
        let is_slow = |key: &String| (xxh3_64(key.as_bytes()) as f64) < self.slow_key_rate * 2f64.powi(64);
        Duration::from_millis(if keys.iter().any(is_slow) { self.slow_key_ms.into() } else { 0 })
    }

    pub(super) fn validate(&self) -> anyhow::Result<()> {
        for (name, rate) in [
            ("error_rate", self.error_rate),
            ("lost_reply_rate", self.lost_reply_rate),
            ("stall_rate", self.stall_rate),
            ("corrupt_read_rate", self.corrupt_read_rate),
            ("conflict_rate", self.conflict_rate),
            ("late_write_rate", self.late_write_rate),
            ("slow_key_rate", self.slow_key_rate),
        ] {
            ensure!((0.0..=1.0).contains(&rate), "{name} must be from 0 to 1, not {rate}");
        }
        ensure!((1..=MAX_LIST_PAGE).contains(&self.list_page), "list_page must be from 1 to {MAX_LIST_PAGE}");
        ensure!(self.links.values().all(|&limit| limit >= 1.0), "a link carries at least 1 byte a second");
        if let Some(method) = self.hold.as_ref().and_then(|hold| hold.method.as_deref()) {
            let known = ["GET", "PUT", "DELETE", "LIST"].contains(&method);
            ensure!(known, "hold.method must be GET, PUT, DELETE or LIST, not {method:?}");
        }
        Ok(())
    }
}

/// Chooses requests that wait until the faults are replaced by ones without this hold.
/// A held write goes on then even if its client has given up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Hold {
    /// `GET` (also HEAD), `PUT`, `DELETE` (also in bulk) or `LIST`; `None` matches all.
    pub method: Option<String>,
    /// Text in `bucket/key`, or in a listing's `bucket/prefix`.
    pub key_contains: String,
    /// How many matching requests to let through first.
    pub skip: u64,
    /// How many to hold; later ones pass.
    pub count: u64,
    pub at: HoldPoint,
}

impl Default for Hold {
    fn default() -> Self {
        Self { method: None, key_contains: String::new(), skip: 0, count: 1, at: HoldPoint::Request }
    }
}

/// Where a request waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum HoldPoint {
    /// Before it takes effect.
    Request,
    /// After it took effect.
    Reply,
}
