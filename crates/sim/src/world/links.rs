//! Each node's link: so many bytes a second each way, for the store and for other nodes together.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A transfer books this much of the link at a time, so transfers get equal shares, as TCP's flows do.
const TURN: Duration = Duration::from_millis(4);
/// Timers are rounded up to this, and the link makes up for it.
const TICK: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Out,
    In,
}

#[derive(Default)]
pub struct Links(Mutex<BTreeMap<String, Link>>);

struct Link {
    bytes_per_s: [Option<u64>; 2],
    free_at: [Instant; 2],
    carried: [u64; 2],
}

impl Links {
    /// `None` lifts the limit.
    pub fn limit(&self, node: &str, bytes_per_s: Option<u64>) {
        self.limit_out_and_in(node, [bytes_per_s; 2]);
    }

    pub fn limit_out_and_in(&self, node: &str, bytes_per_s: [Option<u64>; 2]) {
        let link = Link { bytes_per_s, free_at: [Instant::now(); 2], carried: [0; 2] };
        self.0.lock().insert(node.to_owned(), link);
    }

    /// The bytes that a node has sent and received since its limit was last set, wasted ones included.
    pub fn carried(&self, node: &str) -> [u64; 2] {
        self.0.lock().get(node).map_or([0; 2], |link| link.carried)
    }

    pub(super) async fn carry(&self, node: &str, direction: Direction, mut bytes: usize) {
        while bytes > 0 {
            bytes -= self.carry_some(node, direction, bytes).await;
        }
    }

    /// Waits for one turn, and returns how many of the bytes it has moved.
    pub(super) async fn carry_some(&self, node: &str, direction: Direction, bytes: usize) -> usize {
        let booked = self.0.lock().get_mut(node).map(|link| link.book(direction, bytes));
        let Some((bytes, passed)) = booked else { return bytes };
        if passed > Instant::now() {
            sleep_until(passed).await;
        }
        bytes
    }
}

impl Link {
    fn book(&mut self, direction: Direction, mut bytes: usize) -> (usize, Instant) {
        let free_at = &mut self.free_at[direction as usize];
        if let Some(rate) = self.bytes_per_s[direction as usize].map(|rate| rate as f64) {
            bytes = bytes.min((rate * TURN.as_secs_f64()).ceil() as usize);
            *free_at = (*free_at).max(Instant::now() - TICK) + Duration::from_secs_f64(bytes as f64 / rate);
        }
        self.carried[direction as usize] += bytes as u64;
        (bytes, *free_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn transfers_share_one_direction_of_one_link_equally() {
        let (links, began) = (Links::default(), Instant::now());
        links.limit("slow", Some(1_000_000));
        let tenths = async |node, direction, bytes| {
            links.carry(node, direction, bytes).await;
            (began.elapsed().as_secs_f64() * 10.0).round()
        };
        let ends = tokio::join!(
            tenths("slow", Direction::Out, 3_000_000),
            tenths("slow", Direction::Out, 1_000_000),
            tenths("slow", Direction::In, 1_000_000),
            tenths("other", Direction::Out, 1_000_000),
        );
        assert_eq!(ends, (40.0, 20.0, 10.0, 0.0));
        assert_eq!(links.carried("slow"), [4_000_000, 1_000_000]);
    }
}
