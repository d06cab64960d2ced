//! The nodes that wait for their parents, and when to ask the cluster for those.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rootline_protocol::limits;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::line::{Identity, KeptNode, KeyHash, Node, hash_key};
use crate::spool::record::Source;

/// A parent that another of this machine's workers has written comes sooner than this.
const FIRST_LOOKUP: Duration = Duration::from_millis(10);
const SHORTEST_PAUSE: Duration = Duration::from_millis(50);
pub const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// How many keys are sought at the shortest pause again, after another was found.
const HURRIED_KEYS: usize = 256;
/// Of one look-up's keys. They fit its body even if each byte is escaped.
const LOOKUP_BYTES: usize = limits::UNION_REQUEST_BYTES / 8;
/// What a parked node takes in the tables here and in the spool's.
const OVERHEAD_BYTES: usize = 400;

/// What some nodes take while they are kept in memory.
#[derive(Clone, Copy, Default)]
pub struct Burden {
    nodes: usize,
    bytes: usize,
}

impl Burden {
    pub fn add(&mut self, node: &KeptNode) {
        (self.nodes, self.bytes) = (self.nodes + 1, self.bytes + node.bytes());
    }

    pub fn remove(&mut self, node: &KeptNode) {
        (self.nodes, self.bytes) = (self.nodes - 1, self.bytes - node.bytes());
    }

    pub fn and(self, other: Burden) -> Burden {
        Burden { nodes: self.nodes + other.nodes, bytes: self.bytes + other.bytes }
    }

    pub fn memory(self) -> usize {
        self.bytes + self.nodes * OVERHEAD_BYTES
    }

    /// At least what they take in the spool.
    pub fn spooled_bytes(self) -> u64 {
        (self.bytes + self.nodes * 32) as u64
    }
}

pub struct ParkedNode {
    pub ticket: u64,
    pub node: KeptNode,
    pub identity: Option<Identity>,
    /// Those that have sent it.
    pub sources: Vec<Source>,
}

impl ParkedNode {
    fn parent_key(&self) -> &str {
        self.node.get().parent_key.expect("a root never waits")
    }
}

struct Awaited {
    children: Vec<u64>,
    /// The parent may be one of the nodes below this number that have left the window, and are not saved yet.
    numbered: u64,
    /// On the keeper's clock.
    since: Duration,
    due: Instant,
    /// The pauses between look-ups grow from then on.
    hoped_at: Instant,
    /// The last look-up has shown that the tree lacks it.
    is_missed: bool,
}

#[derive(Default)]
pub struct Parked {
    nodes: FxHashMap<u64, ParkedNode>,
    tickets: FxHashMap<KeyHash, u64>,
    awaited: FxHashMap<KeyHash, Awaited>,
    /// The awaited keys that were sought at first, by the ticket of their first child.
    by_age: BTreeMap<u64, KeyHash>,
    lookups: BTreeSet<(Instant, KeyHash)>,
    /// The first child of the last sought key that has come.
    last_come: u64,
    pub burden: Burden,
}

impl Parked {
    pub fn len(&self) -> usize {
        self.nodes.len()
    }

    pub fn get(&self, ticket: u64) -> Option<&ParkedNode> {
        self.nodes.get(&ticket)
    }

    pub fn with_key(&mut self, key: KeyHash) -> Option<&mut ParkedNode> {
        self.nodes.get_mut(self.tickets.get(&key)?)
    }

    pub fn has_key(&self, key: KeyHash) -> bool {
        self.tickets.contains_key(&key)
    }

    fn text_of(&self, awaited: &Awaited) -> &str {
        self.nodes[&awaited.children[0]].parent_key()
    }

    pub fn add(&mut self, ticket: u64, node: Node, source: Option<Source>, numbered: u64, since: Duration) {
        let node = ParkedNode {
            ticket,
            node: node.into(),
            identity: node.identity(),
            sources: Vec::from_iter(source),
        };
        let parent = hash_key(node.parent_key().as_bytes());
        let awaited = self.awaited.entry(parent).or_insert_with(|| {
            let due = Instant::now() + FIRST_LOOKUP;
            if !self.tickets.contains_key(&parent) {
                self.lookups.insert((due, parent));
                self.by_age.insert(ticket, parent);
            }
            Awaited { children: Vec::new(), numbered, since, due, hoped_at: due, is_missed: false }
        });
        awaited.children.push(ticket);
        self.tickets.extend(node.identity.map(|identity| (identity.key, ticket)));
        self.burden.add(&node.node);
        self.nodes.insert(ticket, node);
    }

    /// Removes the nodes that wait for this key.
    pub fn take_children(&mut self, parent: KeyHash) -> Vec<ParkedNode> {
        let Some(awaited) = self.awaited.remove(&parent) else { return Vec::new() };
        self.lookups.remove(&(awaited.due, parent));
        if self.by_age.remove(&awaited.children[0]).is_some() {
            self.last_come = awaited.children[0];
        }
        let take = |ticket| {
            let node = self.nodes.remove(&ticket).expect("a child is parked");
            node.identity.map(|identity| self.tickets.remove(&identity.key));
            self.burden.remove(&node.node);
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
                let text = self.text_of(&self.awaited[&key]);
                bytes += text.len().max(LOOKUP_BYTES / limits::LOOKUP_NAMES);
                keys.push(text.into());
            }
        }
        keys
    }

    /// If the look-up shows that the tree lacks the key, returns since when it has been sought. `saved` is what was
    /// saved when the look-up began, or `None` if that has failed.
    pub fn miss(&mut self, key: KeyHash, saved: Option<u64>, now: Instant) -> Option<Duration> {
        let awaited = self.awaited.get_mut(&key)?;
        awaited.is_missed = saved.is_some_and(|saved| saved >= awaited.numbered);
        self.lookups.remove(&(awaited.due, key));
        awaited.due = now + ((now - awaited.hoped_at) / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        self.lookups.insert((awaited.due, key));
        awaited.is_missed.then_some(awaited.since)
    }

    /// For when the cluster has found a parent. The next ones may descend from its children through other machines, so
    /// they may come soon.
    pub fn hurry(&mut self, now: Instant) {
        for (_, &key) in self.by_age.range(self.last_come..).take(HURRIED_KEYS) {
            let awaited = self.awaited.get_mut(&key).expect("it leaves both together");
            awaited.hoped_at = now;
            if self.lookups.remove(&(awaited.due, key)) {
                awaited.due = awaited.due.min(now + SHORTEST_PAUSE);
                self.lookups.insert((awaited.due, key));
            }
        }
    }

    /// The ancestor for which this node waits, if the tree lacks it.
    pub fn missed_ancestor<'a>(&'a self, node: &'a ParkedNode) -> Option<&'a str> {
        let above = |node: &ParkedNode| hash_key(node.parent_key().as_bytes());
        let ancestors =
            std::iter::successors(Some(node), |node| self.nodes.get(self.tickets.get(&above(node))?));
        // They may form a circle.
        let top = ancestors.take(self.len()).last()?;
        (self.is_sought(above(top)) && self.awaited[&above(top)].is_missed).then(|| top.parent_key())
    }

    fn sought(&self) -> impl Iterator<Item = &Awaited> {
        self.by_age.values().filter(|&&key| self.is_sought(key)).map(|key| &self.awaited[key])
    }

    pub fn oldest_missed(&self) -> Option<&str> {
        self.sought().find(|awaited| awaited.is_missed).map(|awaited| self.text_of(awaited))
    }

    pub fn has_missed_all(&self) -> bool {
        self.oldest_missed().is_some() && self.sought().all(|awaited| awaited.is_missed)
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
