//! What an object is, from its key. docs/internals/formats.md has the layout, and no story spells out a log's keys.

use itertools::Itertools;
use rootline_engine::inspect;
use rootline_protocol::NodeId;

use crate::world::{Request, Verb, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Object {
    Roster,
    Probe,
    Witness,
    /// It shows that a node has had a witness.
    Birth,
    /// A node's note that the store has gone back.
    Rollback,
    /// A key of the record of how far a log is acknowledged.
    Acks,
    /// A copy of the starts of the pieces in some slots of a log.
    Checkpoint,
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
    /// A file of the levels that are sorted by cell.
    Cells,
    RunsManifest,
    BugTable,
    Findings,
    /// What a pruning keeps while it runs.
    Scratch,
    Project,
}

impl Object {
    pub fn at(key: &str) -> Option<Object> {
        match key.split('/').collect::<Vec<_>>()[..] {
            ["members", ..] => Some(Object::Roster),
            ["probes", ..] => Some(Object::Probe),
            ["witnesses", _] => Some(Object::Witness),
            ["births", _] => Some(Object::Birth),
            ["rollbacks", _] => Some(Object::Rollback),
            ["acks", _, _] => Some(Object::Acks),
            ["checkpoints", _, _] => Some(Object::Checkpoint),
            ["catalog", _] => Some(Object::Descriptor),
            ["trees", _, "streams", _] => Some(Object::StreamName),
            ["trees", _, "restored"] => Some(Object::RestoreClaim),
            ["used-names", _] => Some(Object::UsedName),
            ["trees", _, "names", _] => Some(Object::StreamNameCopy),
            ["trees", _, "findings"] => Some(Object::Findings),
            ["trees", _, "pruning", _] => Some(Object::Scratch),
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
            ["trees", _, "runs", "manifest"] => Some(Object::RunsManifest),
            ["trees", _, "runs", "data", ..] => Some(Object::Cells),
            ["trees", _, _, "manifest"] => Some(Object::Manifest),
            ["trees", _, _, "watermark"] => Some(Object::Watermark),
            ["log-a" | "log-b" | "log-c", _, _] => Some(Object::Slot),
            ["trees", _, _, "log", _] => Some(Object::FolderSlot),
            ["trees", _, _, "data", ..] => Some(Object::Data),
            _ => None,
        }
    }

    /// The sorts of spans include their counterparts among the runs, so that one story serves old trees and new ones.
    pub fn includes(self, key: &str) -> bool {
        match (self, Object::at(key)) {
            (Object::Spans, Some(Object::Cells)) | (Object::LevelsManifest, Some(Object::RunsManifest)) => {
                true
            }
            (_, sort) => sort == Some(self),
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

/// The folder of the partition that an object belongs to.
pub fn partition_folder(key: &str) -> String {
    key.split('/').take(3).join("/")
}

/// The key of a partition's receipt or restored piece with this number, beside any other object of the partition.
pub fn folder_slot(beside: &str, number: u64) -> String {
    format!("{}/log/{number:016x}", partition_folder(beside))
}

/// The place of a slot in a node's log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SlotKey {
    pub log: String,
    pub number: u64,
}

impl SlotKey {
    pub fn parse(key: &str) -> Option<SlotKey> {
        let ["log-a" | "log-b" | "log-c", log, number] = Vec::from_iter(key.split('/'))[..] else {
            return None;
        };
        Some(SlotKey { log: log.to_owned(), number: u64::from_str_radix(number, 16).ok()? })
    }

    /// The keys of its two copies, and the one that decides between a copy and a fence.
    pub fn keys(&self) -> [String; 3] {
        ["log-a", "log-b", "log-c"].map(|folder| format!("{folder}/{}/{:016x}", self.log, self.number))
    }

    pub fn next(&self) -> SlotKey {
        SlotKey { number: self.number + 1, ..self.clone() }
    }
}

impl Request {
    pub fn concerns(&self, object: Object) -> bool {
        object.includes(self.key.as_ref())
    }

    pub fn reads(&self, object: Object) -> bool {
        self.verb == Verb::Get && self.concerns(object)
    }

    pub fn writes(&self, object: Object) -> bool {
        matches!(self.verb, Verb::Put | Verb::Create | Verb::Swap) && self.concerns(object)
    }

    /// Whether it is for any key of the log that has this `slot`.
    pub fn concerns_log_of(&self, slot: &str) -> bool {
        let log = |key: &str| Some(SlotKey::parse(key)?.log);
        log(self.key.as_ref()).is_some_and(|own| Some(own) == log(slot))
    }

    pub fn is_from(&self, process: &str) -> bool {
        *self.caller == *process
    }
}

impl World {
    /// The keys of the stored objects of one sort, in order.
    pub fn stored(&self, object: Object) -> Vec<String> {
        let bucket = self.store.bucket.lock();
        bucket.keys().filter(|key| object.includes(key)).map(String::from).collect()
    }

    pub fn copies_of_slots(&self) -> Vec<String> {
        self.store.bucket.lock().keys().filter(|key| is_copy_of_slot(key)).map(String::from).collect()
    }

    /// What `rootline inspect` prints.
    pub fn inspect(&self, key: &str) -> String {
        let (_, bytes) = self.store.bucket.lock().get(key).expect("the object exists");
        inspect(bytes).unwrap_or_else(|error| panic!("{key}: {error}"))
    }

    /// By the stored descriptor.
    pub fn partition_count(&self, tree: &str) -> u16 {
        let descriptor = self.inspect(&format!("catalog/{tree}"));
        let (_, count) = descriptor.split_once("partitions:").expect("an incarnation has partitions");
        count.split([' ', ',']).find_map(|word| word.parse().ok()).expect("their number")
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

    /// The keys that hold slots of logs, and commits in partitions' folders. No collector deletes a slot that it cannot read.
    pub fn uncollected_slots(&self) -> Vec<String> {
        let read = |key: &String| inspect(self.store.bucket.lock().get(key).ok()?.1).ok();
        // The collector keeps a slot of which no copy can be read.
        let is_commit = |key: &String| {
            let text = read(key).or_else(|| self.copies_of(key).iter().find_map(read));
            text.is_some_and(|text| text.contains("slot "))
        };
        let (slots, in_folders) = (self.stored(Object::Slot), self.stored(Object::FolderSlot));
        let in_folders = in_folders.into_iter().filter(|key| self.inspect(key).contains("kind: Commit"));
        slots.into_iter().filter(is_commit).chain(in_folders).collect()
    }

    /// One key for each slot with a commit that is not merged yet, oldest first.
    pub fn commits(&self) -> Vec<String> {
        let floor = |folder: &str| {
            let key = format!("{folder}/manifest");
            let manifest = self.store.bucket.lock().get(&key).ok().and_then(|(_, bytes)| inspect(bytes).ok());
            manifest.map_or(0, |text| {
                if text.contains("closed: true") { u64::MAX } else { number_after(&text, "floor: ") }
            })
        };
        let mut commits = Vec::new();
        for key in [self.stored(Object::FolderSlot), self.slots()].concat() {
            let Ok(text) = inspect(self.store.bucket.lock().get(&key).expect("it was listed").1) else {
                continue;
            };
            let in_log = text.lines().filter_map(|line| {
                let (number, rest) = line.strip_prefix("piece ")?.split_once(" of ")?;
                Some((rest.split_once(':')?.0, number.parse().ok()?))
            });
            let in_folder = key.rsplit_once("/log/").filter(|_| text.contains("kind: Commit"));
            let in_folder = in_folder.map(|(folder, _)| (folder, number_after(&text, "number: ")));
            if in_log.chain(in_folder).any(|(folder, number)| number >= floor(folder)) {
                commits.push((number_after(&text, "written_ms: "), key));
            }
        }
        commits.sort();
        commits.into_iter().map(|(_, key)| key).collect()
    }

    /// The first key of each place of a log that holds a slot.
    pub fn slots(&self) -> Vec<String> {
        let holds_slot = |key: &String| !self.is_fence(key);
        let keys = self.stored(Object::Slot).into_iter().filter(holds_slot);
        keys.unique_by(|key| SlotKey::parse(key)).collect()
    }

    /// Whether a later slot of its log says that this one was saved.
    pub fn is_vouched(&self, slot: &SlotKey) -> bool {
        let is_in_log = |key: &&String| SlotKey::parse(key).is_some_and(|other| other.log == slot.log);
        self.slots()
            .iter()
            .filter(is_in_log)
            .any(|key| number_after(&self.inspect(key), "before ") > slot.number)
    }

    /// Of a key in a node's log.
    pub fn is_fence(&self, key: &str) -> bool {
        let (_, bytes) = self.store.bucket.lock().get(key).expect("the object exists");
        inspect(bytes).is_ok_and(|text| text.starts_with("the fence of a log"))
    }

    /// All the keys that hold a slot. Any other object has one.
    pub fn copies_of(&self, key: &str) -> Vec<String> {
        let Some(slot) = SlotKey::parse(key) else { return vec![key.to_owned()] };
        slot.keys().into_iter().filter(|key| self.store.bucket.lock().get(key).is_ok()).collect()
    }

    /// Deletes every copy of an object.
    pub fn lose(&self, key: &str) {
        self.copies_of(key).iter().for_each(|copy| self.store.bucket.lock().delete(copy));
    }

    /// The numbers of the partitions that have a piece in this slot.
    pub fn partitions_in(&self, slot: &str) -> Vec<u64> {
        let partition =
            |line: &str| line.strip_prefix("piece ")?.split_once(':')?.0.rsplit('/').next()?.parse().ok();
        self.inspect(slot).lines().filter_map(partition).collect()
    }
}

pub(crate) fn number_after(text: &str, label: &str) -> u64 {
    let digits =
        text.split_once(label).and_then(|(_, rest)| rest.split(|c: char| !c.is_ascii_digit()).next());
    digits.and_then(|digits| digits.parse().ok()).unwrap_or_default()
}
