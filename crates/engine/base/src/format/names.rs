//! Where each object lives.

use itertools::Itertools;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::acks::section_of;
use crate::base::id::mix;

/// Stores limit requests by directory.
const DATA_DIRECTORIES: u64 = 32;
const FILE_NUMBER_BITS: u32 = 20;

/// How many files a job may have numbered but not yet written.
pub const FILES_IN_FLIGHT: usize = 8;

pub const ACKS: &str = "acks";
pub const BACKUPS: &str = "backups";
pub const BALLAST: &str = "ballast";
pub const BACKUP_RECORD: &str = "snapshot";
/// Beside the files of a first backup until that has its record.
pub const UNFINISHED_BACKUP: &str = "unfinished";
/// Beside the record, to show its loss.
pub const FINISHED_BACKUP: &str = "finished";
pub const DISPLACED: &str = "displaced";
pub const CARD: &str = "card";
pub const CATALOG: &str = "catalog";
pub const CHECKPOINTS: &str = "checkpoints";
pub const USED_NAMES: &str = "used-names";
pub const ROSTER: &str = "members/roster";
pub const TREES: &str = "trees";
pub const PROJECTS: &str = "projects";
pub const PROBES: &str = "probes";
pub const WITNESSES: &str = "witnesses";
pub const BIRTHS: &str = "births";
pub const ROLLBACKS: &str = "rollbacks";
/// The note that a node has found the store to have gone back.
pub const ROLLBACK: &str = "rollbacks/last";
/// The folders of a place's keys.
const COPIES: [&str; 3] = ["log-a/", "log-b/", "log-c/"];

/// Which of so many stores holds an object. Each copy of a log keeps to one store, and the next copy to the next.
pub fn stripe_of(key: &Path, stripes: usize) -> usize {
    let (hashed, copy) = log_and_copy(key).unwrap_or((key.as_ref(), 0));
    ((xxh3_64(hashed.as_bytes()) % stripes as u64) as usize + copy) % stripes
}

/// Whether all keys in this folder lie in the store that [`stripe_of`] gives for it.
pub fn is_in_one_stripe(folder: &Path) -> bool {
    log_and_copy(folder).is_some()
}

fn log_and_copy(key: &Path) -> Option<(&str, usize)> {
    let in_log =
        |(copy, folder): (usize, &str)| Some((key.as_ref().strip_prefix(folder)?.split('/').next()?, copy));
    COPIES.into_iter().enumerate().find_map(in_log)
}

/// The keys that may hold the same bytes as this one.
pub fn other_copies(key: &Path) -> impl Iterator<Item = Path> {
    let place = key.as_ref().strip_prefix(COPIES[0]);
    COPIES[1..].iter().filter_map(move |folder| Some(format!("{folder}{}", place?).into()))
}

/// It holds one key of each place of all logs.
pub fn logs(copy: usize) -> Path {
    COPIES[copy].into()
}

/// One log of one life of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId {
    /// The member's id.
    pub writer: u64,
    pub serial: u32,
}

/// Where a log has one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    pub log: LogId,
    pub slot: u64,
}

impl LogId {
    pub fn at(self, slot: u64) -> Place {
        Place { log: self, slot }
    }

    /// The folder of its record of acknowledgements.
    pub fn acks(self) -> Path {
        format!("{ACKS}/{self}").into()
    }

    pub fn checkpoints(self) -> Path {
        format!("{CHECKPOINTS}/{self}").into()
    }

    fn parse(name: &str) -> Option<LogId> {
        let (writer, serial) = name.split_once('-')?;
        Some(LogId {
            writer: u64::from_str_radix(writer, 16).ok()?,
            serial: u32::from_str_radix(serial, 16).ok()?,
        })
    }

    pub fn folder(self, copy: usize) -> Path {
        format!("{}{self}", COPIES[copy]).into()
    }
}

impl std::fmt::Display for LogId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{:016x}-{:x}", self.writer, self.serial)
    }
}

impl Place {
    /// The place that a listed key belongs to.
    pub fn of_key(key: &Path) -> Option<Place> {
        Place::named_by(key).filter(|place| (0..COPIES.len()).any(|copy| place.path(copy) == *key))
    }

    /// One of the keys of its section's record of acknowledgements.
    pub fn acks(self, key: u8) -> Path {
        self.log.acks().join(match section_of(self.slot) {
            0 => key.to_string(),
            first => format!("{first:016x}-{key}"),
        })
    }

    /// The first place of the section that has this key.
    pub fn of_acks(key: &Path) -> Option<Place> {
        let [_, log, name] = key.as_ref().split('/').collect_array()?;
        let (first, number) = name.split_once('-').unwrap_or(("0", name));
        let place = LogId::parse(log)?.at(u64::from_str_radix(first, 16).ok()?);
        (place.acks(number.parse().ok()?) == *key).then_some(place)
    }

    /// The key of the checkpoint that begins here.
    pub fn checkpoint(self) -> Path {
        self.log.checkpoints().join(format!("{:016x}", self.slot))
    }

    /// Where the checkpoint with this key begins.
    pub fn of_checkpoint(key: &Path) -> Option<Place> {
        Place::named_by(key).filter(|place| place.checkpoint() == *key)
    }

    fn named_by(key: &Path) -> Option<Place> {
        let [_, log, slot] = key.as_ref().split('/').collect_array()?;
        Some(LogId::parse(log)?.at(u64::from_str_radix(slot, 16).ok()?))
    }

    pub fn path(self, copy: usize) -> Path {
        format!("{}{}/{:016x}", COPIES[copy], self.log, self.slot).into()
    }
}

/// The first of `NAME`, `NAME-1`, `NAME-2`… that lies in one of so many stores.
fn name_in(stripe: usize, stripes: usize, name: Path) -> Path {
    let others = (1u64..).map(|number| format!("{name}-{number}").into());
    let mut names = [name.clone()].into_iter().chain(others);
    names.find(|name| stripe_of(name, stripes) == stripe).expect("the names have no end")
}

pub fn witness_in(stripe: usize, stripes: usize, id: u64) -> Path {
    name_in(stripe, stripes, witness(id))
}

pub fn node_of_witness(key: &Path) -> Option<u64> {
    u64::from_str_radix(key.filename()?.split('-').next()?, 16).ok()
}

/// The second record of a `witness`, in the same store.
pub fn birth_of(witness: &Path, stripes: usize) -> Path {
    name_in(stripe_of(witness, stripes), stripes, witness.as_ref().replacen(WITNESSES, BIRTHS, 1).into())
}

/// Whether a node with so many stores would keep this witness or birth in that one. True of any other key.
pub fn fits_stripe(key: &Path, stripe: usize, stripes: usize) -> bool {
    let witness = node_of_witness(key).map(|id| witness_in(stripe, stripes, id));
    witness.is_none_or(|witness| [birth_of(&witness, stripes), witness].contains(key))
}

/// A key that nothing writes, in the store that holds `key`.
pub fn absent_beside(key: &Path, stripes: usize) -> Path {
    name_in(stripe_of(key, stripes), stripes, Path::from_iter([PROBES, "absent"]))
}

pub fn witness(id: u64) -> Path {
    format!("{WITNESSES}/{id:016x}").into()
}

pub fn descriptor(tree: &str) -> Path {
    Path::from_iter([CATALOG, tree])
}

pub fn project(name: &str) -> Path {
    Path::from_iter([PROJECTS, name])
}

pub fn project_copy(name: &str) -> Path {
    project(&format!("{name}.copy"))
}

/// A scratch object that a long recovery of the tree keeps changing.
pub fn pulse_of_recovery(tree: u64) -> Path {
    format!("{PROBES}/{tree:016x}").into()
}

pub fn log_ends(tree: u64) -> Path {
    tree_folder(tree).join("ends")
}

pub fn bug_tables(tree: u64) -> Path {
    tree_folder(tree).join("bugs")
}

/// By the hash of the kinds and the rules that it counts by. A dropped tree's are collected with its levels.
pub fn bug_table(tree: u64, grouping: u64) -> Path {
    bug_tables(tree).join(format!("{grouping:016x}"))
}

pub fn findings(tree: u64) -> Path {
    tree_folder(tree).join("findings")
}

/// What a pruning of this incarnation keeps while it runs.
pub fn scratch(tree: u64) -> Path {
    tree_folder(tree).join("pruning")
}

pub fn scratch_file(tree: u64, name: u128) -> Path {
    scratch(tree).join(format!("{name:032x}"))
}

/// It shows that the name has a descriptor.
pub fn used_name(tree: &str) -> Path {
    Path::from_iter([USED_NAMES, tree])
}

/// Second copies of the streams' names.
pub fn stream_name_copies(tree: u64) -> Path {
    tree_folder(tree).join("names")
}

/// A dropped tree's are collected with all else that is not in a partition's folder.
pub fn stream_name(tree: u64, name: &str) -> Path {
    stream_names(tree).join(name)
}

pub fn stream_names(tree: u64) -> Path {
    tree_folder(tree).join("streams")
}

/// A dropped tree's is collected with its streams' names.
pub fn restore_claim(tree: u64) -> Path {
    tree_folder(tree).join("restored")
}

/// It holds the backup's record, and the tree's files under their own keys.
pub fn backup_folder(tree: &str) -> Path {
    Path::from_iter([BACKUPS, tree])
}

/// In a backup's folder: a copy for the record of this `version`, by the hash of its content.
pub fn displaced(version: u64, hash: u128) -> Path {
    format!("{DISPLACED}/{version:016x}-{hash:032x}").into()
}

/// In a backup's folder.
pub fn file_checks(partition: u16) -> Path {
    format!("checks/{partition}").into()
}

/// One partition of one incarnation of a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartitionKey {
    pub tree: u64,
    pub number: u16,
}

/// A root record, and the files that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Folder {
    Partition(PartitionKey),
    /// The spans of a tree's incarnation, which formats 3 to 10 wrote.
    Levels(u64),
    /// Its levels, which are runs that are sorted by cell.
    Runs(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FileKey {
    pub folder: Folder,
    pub name: FileName,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileName {
    /// In the partition's own folder: a receipt, a restored piece, or a slot of formats 1 to 7.
    Slot(u64),
    /// With its number, in a slot of a node's log. Its extents count from the start of that.
    Piece(u64, Place),
    /// The number of the job that wrote it, then its number within the job.
    Data(u64),
}

impl FileName {
    /// Its number among its partition's pieces.
    pub fn piece(self) -> Option<u64> {
        if let FileName::Slot(number) | FileName::Piece(number, _) = self { Some(number) } else { None }
    }

    pub fn data(self) -> Option<u64> {
        if let FileName::Data(name) = self { Some(name) } else { None }
    }

    pub fn place(self) -> Option<Place> {
        if let FileName::Piece(_, place) = self { Some(place) } else { None }
    }
}

pub fn data_file(job: u64, number: usize) -> u64 {
    job << FILE_NUMBER_BITS | number as u64
}

/// A job numbers the files that only rows name from here, so that a listing tells them from the others.
pub const FIRST_VALUE_FILE: usize = 1 << (FILE_NUMBER_BITS - 1);

pub fn is_value_file(data_file: u64) -> bool {
    data_file & FIRST_VALUE_FILE as u64 != 0
}

pub fn job_of(data_file: u64) -> u64 {
    data_file >> FILE_NUMBER_BITS
}

/// Format 4 counted jobs, and no count is near the milliseconds of the year 2004.
pub fn is_numbered_by_clock(data_file: u64) -> bool {
    job_of(data_file) >= 1 << 40
}

/// The directory of a partition that a listing meets after the key `after`'s. Empty after the last.
pub fn next_directory(after: &str) -> String {
    let directories =
        (1..DATA_DIRECTORIES).map(|number| format!("data/{number:02x}")).chain(["log".to_owned()]);
    directories.into_iter().find(|directory| directory.as_str() > after).unwrap_or_default()
}

/// All that an incarnation of a tree stores.
pub fn tree_folder(tree: u64) -> Path {
    format!("{TREES}/{tree:016x}").into()
}

impl PartitionKey {
    pub fn folder(self) -> Folder {
        Folder::Partition(self)
    }

    pub fn manifest(self) -> Path {
        self.folder().manifest()
    }

    pub fn watermark(self) -> Path {
        self.folder().path().join("watermark")
    }

    pub fn log(self) -> Path {
        self.folder().path().join("log")
    }

    pub fn log_end(self) -> Path {
        log_ends(self.tree).join(self.number.to_string())
    }

    /// Where a repair keeps a slot that it has taken out of the log.
    pub fn set_aside(self, random: u64) -> Path {
        tree_folder(self.tree).join("strays").join(format!("{}-{random:016x}", self.number))
    }

    pub fn slot(self, number: u64) -> FileKey {
        self.folder().slot(number)
    }

    pub fn data(self, file: u64) -> FileKey {
        self.folder().data(file)
    }
}

impl Folder {
    pub fn tree(self) -> u64 {
        match self {
            Folder::Partition(PartitionKey { tree, .. }) | Folder::Levels(tree) | Folder::Runs(tree) => tree,
        }
    }

    pub fn path(self) -> Path {
        match self {
            Folder::Partition(key) => tree_folder(key.tree).join(key.number.to_string()),
            Folder::Levels(tree) => tree_folder(tree).join("levels"),
            Folder::Runs(tree) => tree_folder(tree).join("runs"),
        }
    }

    /// Its root record.
    pub fn manifest(self) -> Path {
        self.path().join("manifest")
    }

    pub fn slot(self, number: u64) -> FileKey {
        FileKey { folder: self, name: FileName::Slot(number) }
    }

    pub fn data(self, file: u64) -> FileKey {
        FileKey { folder: self, name: FileName::Data(file) }
    }

    /// `None` unless the path is a file's.
    pub fn of_file(path: &Path) -> Option<Folder> {
        let [_, tree, part] = path.as_ref().split('/').next_array()?;
        let tree = u64::from_str_radix(tree, 16).ok()?;
        let derived = if part == "runs" { Folder::Runs(tree) } else { Folder::Levels(tree) };
        let folder = part.parse().map_or(derived, |number| PartitionKey { tree, number }.folder());
        Some(folder.file_at(path)?.folder)
    }

    /// The file that a listed path stands for.
    pub fn file_at(self, path: &Path) -> Option<FileKey> {
        let number = u64::from_str_radix(path.filename()?, 16).ok()?;
        [self.slot(number), self.data(number)].into_iter().find(|file| file.path() == *path)
    }
}

impl std::fmt::Display for Folder {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.path().fmt(formatter)
    }
}

impl FileKey {
    pub fn path(self) -> Path {
        let folder = self.folder.path();
        let spread = |file| format!("{:02x}/{file:016x}", mix(file) % DATA_DIRECTORIES);
        match self.name {
            FileName::Slot(number) => format!("{folder}/log/{number:016x}"),
            FileName::Piece(_, place) => return place.path(0),
            FileName::Data(file) => format!("{folder}/data/{}", spread(file)),
        }
        .into()
    }
}
