//! Where each object lives.

use object_store::path::Path;

use crate::base::id::mix;

/// Stores limit requests by directory.
const DATA_DIRECTORIES: u64 = 32;
const FILE_NUMBER_BITS: u32 = 20;

pub const CATALOG: &str = "catalog";
pub const MEMBERS: &str = "members";
pub const PROBES: &str = "probes";

pub fn descriptor(tree: &str) -> Path {
    Path::from_iter([CATALOG, tree])
}

/// One partition of one incarnation of a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PartitionKey {
    pub tree: u64,
    pub number: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FileKey {
    pub partition: PartitionKey,
    pub name: FileName,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileName {
    Slot(u64),
    /// The number of the job that wrote it, then its number within the job.
    Data(u64),
}

pub fn data_file(job: u64, number: usize) -> u64 {
    job << FILE_NUMBER_BITS | number as u64
}

pub fn job_of(data_file: u64) -> u64 {
    data_file >> FILE_NUMBER_BITS
}

impl PartitionKey {
    pub fn folder(self) -> Path {
        format!("trees/{:016x}/{}", self.tree, self.number).into()
    }

    pub fn manifest(self) -> Path {
        self.folder().join("manifest")
    }

    pub fn slot(self, number: u64) -> FileKey {
        FileKey { partition: self, name: FileName::Slot(number) }
    }

    pub fn data(self, file: u64) -> FileKey {
        FileKey { partition: self, name: FileName::Data(file) }
    }

    /// The file that a listed path stands for.
    pub fn file_at(self, path: &Path) -> Option<FileKey> {
        let number = u64::from_str_radix(path.filename()?, 16).ok()?;
        [self.slot(number), self.data(number)].into_iter().find(|file| file.path() == *path)
    }
}

impl FileKey {
    pub fn path(self) -> Path {
        let folder = self.partition.folder();
        let spread = |file| format!("{:02x}/{file:016x}", mix(file) % DATA_DIRECTORIES);
        match self.name {
            FileName::Slot(number) => format!("{folder}/log/{number:016x}"),
            FileName::Data(file) => format!("{folder}/data/{}", spread(file)),
        }
        .into()
    }
}
