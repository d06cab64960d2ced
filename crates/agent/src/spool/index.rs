//! The file `index` says which segments must be there, so that a lost one is not taken for one that was saved and removed.
//!
//! A segment is added once its name is synced, and taken out before it is removed. The file is overwritten in place,
//! which needs no room on the disk. If it is absent or torn, it asks for nothing.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, bail};
use rangemap::RangeSet;

use super::{open_file, record};

const RESERVED_BYTES: usize = 4 << 10;

pub struct Index {
    file: File,
    segments: RangeSet<u64>,
}

impl Index {
    /// Fails if a segment is lost. The `present` ones count from the next change on.
    pub fn open(folder: &Path, present: impl Iterator<Item = u64>) -> Result<Index> {
        let (mut file, mut bytes) = (open_file(&folder.join("index"))?, Vec::new());
        file.read_to_end(&mut bytes)?;
        let needed: RangeSet<u64> = record::body(&bytes).map_or(Ok(RangeSet::new()), postcard::from_bytes)?;
        let segments = RangeSet::from_iter(present.map(|segment| segment..segment + 1));
        if let Some(lost) = needed.iter().find_map(|needed| segments.gaps(needed).next()) {
            bail!("its file {:010}-*.spool is missing, and nothing was changed", lost.start);
        }
        Ok(Index { file, segments })
    }

    pub fn add(&mut self, segment: u64) -> io::Result<()> {
        self.segments.insert(segment..segment + 1);
        self.store()
    }

    pub fn remove(&mut self, segment: u64) -> io::Result<()> {
        self.segments.remove(segment..segment + 1);
        self.store()
    }

    fn store(&self) -> io::Result<()> {
        let mut bytes =
            postcard::to_extend(&self.segments, vec![0; record::HEADER_BYTES]).map_err(io::Error::other)?;
        record::seal(&mut bytes);
        bytes.resize(bytes.len().next_multiple_of(RESERVED_BYTES), 0);
        self.file.write_all_at(&bytes, 0).and_then(|()| self.file.sync_data())
    }
}
