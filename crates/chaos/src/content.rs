//! What the workload appends. A node's key and events follow from its tree and id, so a history holds
//! only ids and parents, and a node that turns up under the wrong id or tree cannot look right.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::campaign;

pub type Id = u64;

/// From common to rare. The third needs escaping in a URL and in JSON.
pub const KINDS: [&str; 5] = ["log", "metric", "état \"a+b\" &c=%", "fault", "crash"];
/// The kind whose paths a pruning keeps.
pub const KEPT_KIND: &str = KINDS[3];
/// A misspelling of `fault` that no event has.
pub const UNUSED_KIND: &str = "fualt";
/// In the name of a tree that has large events too, on its trunks and above its forks.
pub const LARGE_EVENTS: &str = "-large";
/// Ends the name of a tree whose nodes each have 4 KiB that do not compress.
pub const HEAVY: &str = "-heavy";
/// The same with 256 bytes.
pub const WIDE: &str = "-wide";
const NODES_PER_LARGE_EVENT: u64 = 1000;
const WORDS: [&[u8]; 8] =
    [b"boot", b"disk full", b"a+b=c&d", "żółw".as_bytes(), b"\"\\\n\0", b"retry", b"ok", b"\xff\xfe raw"];

#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    pub kind: String,
    pub time: Option<i64>,
    pub body: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Content {
    pub key: Option<String>,
    pub events: Vec<Event>,
}

impl Content {
    pub fn of(tree: &str, id: Id) -> Self {
        if tree.ends_with(campaign::SUFFIX) {
            return Self { key: None, events: campaign::events(tree, id) };
        }
        let mut state = xxh3_64_with_seed(tree.as_bytes(), id);
        let mut draw = move || {
            state = xxh3_64(&state.to_le_bytes());
            state
        };
        let key = match draw() % 16 {
            0 | 1 => Some(format!("state-{id:x}")),
            2 => Some(shared_key(draw())),
            _ => None,
        };
        let count = [0, 1, 1, 1, 1, 1, 2, 4][draw() as usize % 8];
        let mut events: Vec<_> = (0..count).map(|_| event(&mut draw)).collect();
        if tree.contains(LARGE_EVENTS) && draw() % NODES_PER_LARGE_EVENT == 0 {
            events.push(large_event(&mut draw));
        }
        if tree.ends_with(HEAVY) || tree.ends_with(WIDE) {
            let words = if tree.ends_with(HEAVY) { 512 } else { 32 };
            let body = (0..words).flat_map(|_| draw().to_le_bytes()).collect();
            events.push(Event { kind: KINDS[1].into(), time: None, body });
        }
        Self { key, events }
    }
}

/// One of the keys that many nodes have.
pub fn shared_key(choice: u64) -> String {
    format!("ключ #{} +&=/?", choice % 500)
}

fn event(draw: &mut impl FnMut() -> u64) -> Event {
    let kind = match draw() % 1000 {
        0 => 4,
        1..=10 => 3,
        11..=50 => 2,
        51..=250 => 1,
        _ => 0,
    };
    let time = match draw() % 16 {
        0..=2 => None,
        3 => Some(i64::MIN),
        4 => Some(i64::MAX),
        5 => Some(0),
        _ => Some(draw() as i64 >> 20),
    };
    let words = match draw() % 4000 {
        0 => 3000,
        other => other % 5,
    };
    let mut body = Vec::new();
    for _ in 0..words {
        body.extend(WORDS[draw() as usize % WORDS.len()]);
        body.extend(format!(" {:x};", draw() >> 32).bytes());
    }
    Event { kind: KINDS[kind].into(), time, body }
}

/// From 128 KiB to the limit of 4 MiB. It compresses to almost nothing, so its stored size hides what it takes.
fn large_event(draw: &mut impl FnMut() -> u64) -> Event {
    let (mut event, bytes) = (event(draw), (4 << 20) >> (draw() % 6));
    // A twist may add a byte.
    event.body.resize(bytes - 1, b' ');
    event
}

/// The one difference between a conflicting resend and what was saved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Twist {
    Parent,
    Key,
    Kind,
    Time,
    Body,
    EventOrder,
}

impl Twist {
    pub const ALL: [Self; 6] =
        [Self::Parent, Self::Key, Self::Kind, Self::Time, Self::Body, Self::EventOrder];

    /// Changes the node. One that lacks the part in question gains an event instead.
    fn apply(self, node: &mut NewNode) {
        let before = node.clone();
        let Content { key, events } = &mut node.content;
        match (self, events.last_mut()) {
            (Self::Parent, _) => node.parent = None,
            (Self::Key, _) => *key = key.is_none().then(|| "twisted".into()),
            (Self::Kind, Some(event)) => event.kind.push('s'),
            (Self::Time, Some(event)) => event.time = event.time.is_none().then_some(0),
            (Self::Body, Some(event)) => event.body.push(0),
            _ => events.reverse(),
        }
        if *node == before {
            node.content.events.push(Event { kind: KINDS[0].into(), time: None, body: Vec::new() });
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct NewNode {
    pub id: Id,
    pub parent: Option<Id>,
    pub content: Content,
}

/// Consecutive ids of one stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// The stream's first id.
    pub stream: Id,
    pub first: Id,
    pub parents: Vec<Option<Id>>,
    /// Set only on a node that has been acknowledged, so the batch must be refused.
    pub twist: Option<(Id, Twist)>,
    /// How long it may wait for parents that are not saved yet.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wait_ms: Option<u32>,
}

impl Batch {
    pub fn ids(&self) -> Range<Id> {
        self.first..self.first + self.parents.len() as u64
    }

    pub fn nodes(&self, tree: &str) -> Vec<NewNode> {
        let node = |(id, &parent)| NewNode { id, parent, content: Content::of(tree, id) };
        let mut nodes: Vec<_> = self.ids().zip(&self.parents).map(node).collect();
        if let Some((id, twist)) = self.twist {
            twist.apply(&mut nodes[(id - self.first) as usize]);
        }
        nodes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_tree_that_is_named_so_has_large_events() {
        let largest = |tree: &str| {
            (0..50_000)
                .flat_map(|id| Content::of(tree, id).events)
                .map(|event| event.body.len())
                .max()
                .unwrap()
        };
        assert!(largest("t") < 96 << 10);
        assert_eq!(largest(&format!("t{LARGE_EVENTS}")), (4 << 20) - 1);
    }

    #[test]
    fn every_twist_changes_exactly_its_node() {
        let plain =
            Batch { stream: 0, first: 0, parents: [None, Some(0)].repeat(20), twist: None, wait_ms: None };
        let saved = plain.nodes("t");
        for twist in Twist::ALL {
            for id in plain.ids() {
                let resent = Batch { twist: Some((id, twist)), ..plain.clone() }.nodes("t");
                let changed: Vec<_> =
                    saved.iter().zip(&resent).filter(|(a, b)| a != b).map(|(a, _)| a.id).collect();
                assert_eq!(changed, [id], "{twist:?}");
            }
        }
    }
}
