//! The nodes that wait for their parents, and when to ask the cluster for those.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rootline_protocol::limits;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::line::{Identity, KeyHash, Node, hash_key};

/// A parent that another of this machine's workers has written comes sooner than this.
const FIRST_LOOKUP: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// Of one look-up's keys. They fit its body even if each byte is escaped.
const LOOKUP_BYTES: usize = limits::UNION_REQUEST_BYTES / 8;
/// What a parked node takes in the tables here and in the spool's.
const OVERHEAD_BYTES: usize = 400;

pub struct ParkedNode {
    pub ticket: u64,
    parent_key: String,
    payload: Vec<u8>,
    pub identity: Option<Identity>,
    /// Those that have sent it.
    pub connections: Vec<u64>,
}

impl ParkedNode {
    pub fn node(&self) -> Node<'_> {
        Node { parent_key: Some(&self.parent_key), payload: &self.payload }
    }

    fn bytes(&self) -> usize {
        self.parent_key.len() + self.payload.len() + OVERHEAD_BYTES
    }
}

struct Awaited {
    children: Vec<u64>,
    /// The parent may be one of the nodes below this number that have left the window, and are not saved yet.
    numbered: u64,
    due: Instant,
    last_miss: Option<Instant>,
    missed_for: Duration,
    /// The part of that which no longer counts.
    excused: Duration,
}

#[derive(Default)]
pub struct Parked {
    nodes: FxHashMap<u64, ParkedNode>,
    tickets: FxHashMap<KeyHash, u64>,
    awaited: FxHashMap<KeyHash, Awaited>,
    lookups: BTreeSet<(Instant, KeyHash)>,
    pub bytes: usize,
}

impl Parked {
    pub fn len(&self) -> usize {
        self.nodes.len()
    }

    /// At least what they take in the spool.
    pub fn spooled_bytes(&self) -> u64 {
        (self.bytes - self.len() * (OVERHEAD_BYTES - 32)) as u64
    }

    pub fn get(&self, ticket: u64) -> Option<&ParkedNode> {
        self.nodes.get(&ticket)
    }

    pub fn with_key(&mut self, key: KeyHash) -> Option<&mut ParkedNode> {
        self.nodes.get_mut(self.tickets.get(&key)?)
    }

    pub fn add(&mut self, ticket: u64, node: Node, connection: Option<u64>, numbered: u64) {
        let (parent_key, identity) = (node.parent_key.expect("a root never waits"), node.identity());
        let parent = hash_key(parent_key.as_bytes());
        let awaited = self.awaited.entry(parent).or_insert_with(|| {
            let due = Instant::now() + FIRST_LOOKUP;
            if !self.tickets.contains_key(&parent) {
                self.lookups.insert((due, parent));
            }
            let (missed_for, excused) = Default::default();
            Awaited { children: Vec::new(), numbered, due, last_miss: None, missed_for, excused }
        });
        awaited.children.push(ticket);
        self.tickets.extend(identity.map(|identity| (identity.key, ticket)));
        let (parent_key, payload, connections) =
            (parent_key.into(), node.payload.into(), Vec::from_iter(connection));
        let node = ParkedNode { ticket, parent_key, payload, identity, connections };
        self.bytes += node.bytes();
        self.nodes.insert(ticket, node);
    }

    /// Removes the nodes that wait for this key.
    pub fn take_children(&mut self, parent: KeyHash) -> Vec<ParkedNode> {
        let Some(awaited) = self.awaited.remove(&parent) else { return Vec::new() };
        self.lookups.remove(&(awaited.due, parent));
        let take = |ticket| {
            let node = self.nodes.remove(&ticket).expect("a child is parked");
            node.identity.map(|identity| self.tickets.remove(&identity.key));
            self.bytes -= node.bytes();
            node
        };
        awaited.children.into_iter().map(take).collect()
    }

    /// A parent that is parked itself is not sought. Its children share its fate.
    pub fn is_sought(&self, key: KeyHash) -> bool {
        self.awaited.contains_key(&key) && !self.tickets.contains_key(&key)
    }

    /// The keys to look up now. Each must be given to [`Parked::miss`], unless its children are taken.
    pub fn due(&mut self, now: Instant) -> Vec<String> {
        let (mut keys, mut bytes) = (Vec::new(), 0);
        while bytes < LOOKUP_BYTES
            && let Some(&(due, key)) = self.lookups.first().filter(|(due, _)| *due <= now)
        {
            self.lookups.remove(&(due, key));
            if self.is_sought(key) {
                let text = &self.nodes[&self.awaited[&key].children[0]].parent_key;
                bytes += text.len().max(LOOKUP_BYTES / limits::LOOKUP_NAMES);
                keys.push(text.clone());
            }
        }
        keys
    }

    /// Returns for how long the tree has been seen to lack the key. `saved` is what was saved when the look-up began,
    /// or `None` if that has failed.
    pub fn miss(&mut self, key: KeyHash, saved: Option<u64>, now: Instant) -> Option<Duration> {
        let awaited = self.awaited.get_mut(&key)?;
        let counts = saved.is_some_and(|saved| saved >= awaited.numbered);
        if let Some(last) =
            std::mem::replace(&mut awaited.last_miss, counts.then_some(now)).filter(|_| counts)
        {
            // A longer gap was an outage, in which the parent's agent could not save it either.
            awaited.missed_for += (now - last).min(2 * LONGEST_PAUSE);
        }
        self.lookups.remove(&(awaited.due, key));
        awaited.due = now + (awaited.missed_for / 4).clamp(5 * FIRST_LOOKUP, LONGEST_PAUSE);
        self.lookups.insert((awaited.due, key));
        counts.then_some(awaited.missed_for - awaited.excused)
    }

    /// For parents that the cluster has found, before their children are taken. A later node may descend from those through
    /// other machines, with a look-up for each hop, so its wait begins again. Only earlier nodes prolong it, so it ends.
    pub fn note_found(&mut self, keys: impl Iterator<Item = KeyHash>) {
        let Some(first) = keys.filter_map(|key| Some(self.awaited.get(&key)?.children[0])).min() else {
            return;
        };
        for later in self.awaited.values_mut().filter(|awaited| awaited.children[0] > first) {
            later.excused = later.missed_for;
        }
    }

    /// The awaited keys above which no parent is sought: their ancestors form a circle.
    pub fn in_circles(&self) -> Vec<KeyHash> {
        let (mut open, mut unreached): (Vec<_>, FxHashSet<_>) = Default::default();
        for &key in self.awaited.keys() {
            if self.is_sought(key) { open.push(key) } else { unreached.extend([key]) }
        }
        while let Some(key) = open.pop() {
            let children =
                self.awaited[&key].children.iter().filter_map(|ticket| self.nodes[ticket].identity);
            open.extend(children.map(|child| child.key).filter(|key| unreached.remove(key)));
        }
        unreached.into_iter().collect()
    }
}
