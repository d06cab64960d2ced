//! Each caller's link: so many bytes a second each way, which its connections share as TCP's flows do.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The most that a connection moves in one turn. Each asks for one turn at a time, so they get equal shares.
const TURN_BYTES: usize = 32 << 10;
/// Timers fire late, so a link makes up for this much lost time.
const SLACK: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
pub enum Direction {
    Up,
    Down,
}

/// When each direction is next free.
#[derive(Default)]
pub struct Link(Mutex<[Option<Instant>; 2]>);

impl Link {
    /// Books a turn for up to `bytes`. Returns how many it is for, and when they have passed.
    pub fn book(&self, direction: Direction, bytes: usize, bytes_per_s: f64) -> (usize, Instant) {
        // A slow link has short turns, so that a small request does not wait long among large ones.
        let bytes = bytes.min(TURN_BYTES).min((bytes_per_s * SLACK.as_secs_f64()).ceil() as usize);
        let (free_at, earliest) = (&mut self.0.lock()[direction as usize], Instant::now() - SLACK);
        let start = free_at.unwrap_or(earliest).max(earliest);
        (bytes, *free_at.insert(start + Duration::from_secs_f64(bytes as f64 / bytes_per_s)))
    }
}

/// The links of the callers that have had a limit.
#[derive(Default)]
pub struct Links(Mutex<HashMap<String, Arc<Link>>>);

impl Links {
    pub fn of(&self, caller: &str) -> Arc<Link> {
        self.0.lock().entry(caller.to_owned()).or_default().clone()
    }
}

/// The limit for `compact-1` is under that name, or else under `compact`, or else under `*`.
pub fn limit(limits: &BTreeMap<String, f64>, caller: &str) -> Option<f64> {
    let role = caller.rsplit_once('-').map_or(caller, |(role, _)| role);
    [caller, role, "*"].into_iter().find_map(|name| limits.get(name).copied())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_exact_name_gives_the_limit() {
        let limits = BTreeMap::from([("compact-1".into(), 1.0), ("compact".into(), 2.0), ("*".into(), 3.0)]);
        let found = ["compact-1", "compact-10", "ingest-1"].map(|caller| limit(&limits, caller));
        assert_eq!(found, [Some(1.0), Some(2.0), Some(3.0)]);
    }
}
