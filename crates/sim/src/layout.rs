//! What an object is, from its key. docs/formats.md has the layout, and no story spells out a log's keys.

use rootline_protocol::NodeId;

use crate::world::{Request, Verb, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Object {
    Roster,
    Probe,
    Witness,
    Descriptor,
    /// It shows that a name has a descriptor.
    UsedName,
    StreamName,
    RestoreClaim,
    StreamNameCopy,
    LogEnd,
    Manifest,
    Watermark,
    /// A key of a node's log. It may hold a fence.
    Slot,
    LogMarker,
    /// In a partition's folder: an epoch's receipt, a restored piece, or a slot of an earlier format.
    FolderSlot,
    /// A slot that a repair has taken out of its log.
    SetAside,
    /// A file of a run.
    Data,
    Spans,
    /// A file or list of a level's table, or a list of nodes that wait for spans.
    Rows,
    LevelsManifest,
    BugTable,
    Project,
}

impl Object {
    pub fn at(key: &str) -> Option<Object> {
        match key.split('/').collect::<Vec<_>>()[..] {
            ["members", ..] => Some(Object::Roster),
            ["probes", ..] => Some(Object::Probe),
            ["witnesses", _] => Some(Object::Witness),
            ["catalog", _] => Some(Object::Descriptor),
            ["trees", _, "streams", _] => Some(Object::StreamName),
            ["trees", _, "restored"] => Some(Object::RestoreClaim),
            ["used-names", _] => Some(Object::UsedName),
            ["trees", _, "names", _] => Some(Object::StreamNameCopy),
            ["projects", _] => Some(Object::Project),
            ["trees", _, "bugs", _] => Some(Object::BugTable),
            ["trees", _, "ends", _] => Some(Object::LogEnd),
            ["trees", _, "strays", _] => Some(Object::SetAside),
            ["trees", _, "levels", "manifest"] => Some(Object::LevelsManifest),
            ["trees", _, "levels", "data", _, name] => {
                Some(if u64::from_str_radix(name, 16).ok()? & 1 << 19 == 0 {
                    Object::Rows
                } else {
                    Object::Spans
                })
            }
            ["trees", _, _, "manifest"] => Some(Object::Manifest),
            ["trees", _, _, "watermark"] => Some(Object::Watermark),
            ["log-a" | "log-b" | "log-c", _, _] => Some(Object::Slot),
            ["logs", _] => Some(Object::LogMarker),
            ["trees", _, _, "log", _] => Some(Object::FolderSlot),
            ["trees", _, _, "data", ..] => Some(Object::Data),
            _ => None,
        }
    }
}

/// The key that a copy in a backup has in a tree's store.
pub fn original_of(key: &str) -> Option<&str> {
    Some(key.strip_prefix("backups/")?.split_once('/')?.1)
}

pub fn is_copy_of_slot(key: &str) -> bool {
    original_of(key).and_then(Object::at) == Some(Object::FolderSlot)
}

/// The number of the partition that an object belongs to, if it belongs to one.
pub fn partition_at(key: &str) -> Option<u64> {
    match key.split('/').collect::<Vec<_>>()[..] {
        ["trees", _, "ends", number] | ["trees", _, number, _, ..] => number.parse().ok(),
        _ => None,
    }
}

/// Whether this is the folder that is listed to find a log's slots.
pub fn is_log(folder: &str) -> bool {
    folder.ends_with("/log") || folder.starts_with("log-")
}

/// The parts of a slot's key.
#[derive(Clone, Debug, PartialEq)]
pub struct SlotKey {
    tree: String,
    partition: u64,
    pub number: u64,
}

impl SlotKey {
    pub fn parse(key: &str) -> Option<SlotKey> {
        let ["trees", tree, partition, "log", number] = Vec::from_iter(key.split('/'))[..] else {
            return None;
        };
        let (partition, number) = (partition.parse().ok()?, u64::from_str_radix(number, 16).ok()?);
        Some(SlotKey { tree: tree.to_owned(), partition, number })
    }

    /// The key of any slot of the same log.
    pub fn at(&self, number: u64) -> String {
        format!("{}/log/{number:016x}", self.partition_folder())
    }

    pub fn partition_folder(&self) -> String {
        format!("trees/{}/{}", self.tree, self.partition)
    }

    pub fn log_end(&self) -> String {
        format!("trees/{}/ends/{}", self.tree, self.partition)
    }
}

impl Request {
    pub fn concerns(&self, object: Object) -> bool {
        Object::at(self.key.as_ref()) == Some(object)
    }

    pub fn reads(&self, object: Object) -> bool {
        self.verb == Verb::Get && self.concerns(object)
    }

    pub fn writes(&self, object: Object) -> bool {
        matches!(self.verb, Verb::Put | Verb::Create | Verb::Swap) && self.concerns(object)
    }

    pub fn concerns_log_of(&self, partition: u64) -> bool {
        self.concerns(Object::Slot) && partition_at(self.key.as_ref()) == Some(partition)
    }

    pub fn is_from(&self, process: &str) -> bool {
        *self.caller == *process
    }
}

impl World {
    /// The keys of the stored objects of one sort, in order.
    pub fn stored(&self, object: Object) -> Vec<String> {
        let bucket = self.store.bucket.lock();
        bucket.keys().filter(|key| Object::at(key) == Some(object)).map(String::from).collect()
    }

    pub fn copies_of_slots(&self) -> Vec<String> {
        self.store.bucket.lock().keys().filter(|key| is_copy_of_slot(key)).map(String::from).collect()
    }

    /// What `rootline inspect` prints.
    pub fn inspect(&self, key: &str) -> String {
        let (_, bytes) = self.store.bucket.lock().get(key).expect("the object exists");
        rootline_engine::inspect(bytes).unwrap_or_else(|error| panic!("{key}: {error}"))
    }

    /// By the banks in the tree's descriptor.
    pub fn partition_of(&self, tree: &str, id: NodeId) -> u64 {
        let descriptor = self.inspect(&format!("catalog/{tree}"));
        let (_, banks) = descriptor.split_once("banks:").expect("a descriptor has banks");
        let numbers: Vec<u64> = banks.split([' ', ',']).filter_map(|word| word.parse().ok()).collect();
        numbers[1 + ((id >> 54) + 512 - numbers[0]) as usize % 512]
    }

    pub fn is_in_dropped_tree(&self, key: &str) -> bool {
        let incarnation = key.split('/').nth(1).expect("a key under trees/");
        let manifest = format!("trees/{incarnation}/0/manifest");
        let exists = self.store.bucket.lock().get(&manifest).is_ok();
        exists && self.inspect(&manifest).contains("closed: true")
    }

    /// The keys that hold slots of logs which no manifest names, and commits in partitions' folders.
    pub fn unneeded_slots(&self) -> Vec<String> {
        let manifests = Vec::from_iter(self.stored(Object::Manifest).iter().map(|key| self.inspect(key)));
        let is_named = |key: &str| {
            let writer = u64::from_str_radix(&key["log-a/".len()..][..16], 16).expect("a log's id");
            manifests.iter().any(|manifest| manifest.contains(&format!("writer: {writer},")))
        };
        let in_logs = self.stored(Object::Slot).into_iter().filter(|key| !is_named(key));
        let slots = in_logs.chain(self.stored(Object::FolderSlot));
        slots
            .filter(|key| ["slot ", "kind: Commit"].iter().any(|text| self.inspect(key).contains(text)))
            .collect()
    }

    /// The log slots that hold commits, and not fences.
    pub fn commits(&self) -> Vec<String> {
        self.stored(Object::Slot)
            .into_iter()
            .filter(|key| self.inspect(key).contains("kind: Commit"))
            .collect()
    }
}
