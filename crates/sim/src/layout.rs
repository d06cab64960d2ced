//! What an object is, from its key. docs/formats.md has the layout.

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
    Slot,
    /// A slot that a repair has taken out of its log.
    SetAside,
    /// A file of a run.
    Data,
    Spans,
    /// A file or list of a level's table, or a list of nodes that wait for spans.
    Rows,
    LevelsManifest,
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
            ["trees", _, _, "log", _] => Some(Object::Slot),
            ["trees", _, _, "data", ..] => Some(Object::Data),
            _ => None,
        }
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

    /// The log slots that hold commits, and not fences.
    pub fn commits(&self) -> Vec<String> {
        self.stored(Object::Slot)
            .into_iter()
            .filter(|key| self.inspect(key).contains("kind: Commit"))
            .collect()
    }
}
