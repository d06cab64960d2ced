//! The index says which segments must be there and how long they are, so that no loss is taken for a removal or a tear.
//!
//! A segment is added once its name is synced, and taken out before it is removed. A length is noted once it is synced,
//! and before any wait confirms it. The index's two files are overwritten in turn, which needs no room on the disk. So a
//! crash can tear only a change that nothing relies on yet. Both have what a wait confirms, so damage to one hides no
//! loss. They are made first, so a spool without them has lost them.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::{open_file, record, sync_folder};

const FILES: [&str; 2] = ["index.0", "index.1"];
const RESERVED_BYTES: usize = 4 << 10;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    segments: RangeSet<u64>,
    /// Of all but the last. A sum keeps the index within its room.
    earlier_bytes: u64,
    last_bytes: u64,
}

/// From each segment's index and length, in order.
impl FromIterator<(u64, u64)> for Contents {
    fn from_iter<Lengths: IntoIterator<Item = (u64, u64)>>(lengths: Lengths) -> Contents {
        let mut contents = Contents::default();
        for (segment, bytes) in lengths {
            contents.segments.insert(segment..segment + 1);
            contents.earlier_bytes += std::mem::replace(&mut contents.last_bytes, bytes);
        }
        contents
    }
}

/// The newest version that is whole.
fn read(folder: &Path) -> io::Result<Option<(u64, Contents)>> {
    let mut whole = Vec::new();
    for name in FILES {
        match fs::read(folder.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            bytes => whole.extend(record::body(&bytes?).and_then(|body| postcard::from_bytes(body).ok())),
        }
    }
    Ok(whole.into_iter().max_by_key(|(version, _)| *version))
}

pub fn names_segments(folder: &Path) -> io::Result<bool> {
    Ok(read(folder)?.is_some_and(|(_, contents)| !contents.segments.is_empty()))
}

/// Fails if segments of these `lengths` lack something that was synced.
pub fn check(folder: &Path, lengths: impl Iterator<Item = (u64, u64)>) -> Result<()> {
    for name in FILES {
        let file = fs::metadata(folder.join(name)).with_context(|| format!("its file {name} is missing"))?;
        // No crash shortens it.
        ensure!(file.len() >= RESERVED_BYTES as u64, "its file {name} is cut off");
    }
    let (_, needed) = read(folder)?.with_context(|| format!("both {} are damaged", FILES.join(" and ")))?;
    let found = Contents::from_iter(lengths.filter(|(segment, _)| needed.segments.contains(segment)));
    if let Some(lost) = needed.segments.iter().find_map(|needed| found.segments.gaps(needed).next()) {
        bail!("its file {:010}-*.spool is missing", lost.start);
    }
    ensure!(found.earlier_bytes >= needed.earlier_bytes, "a .spool file before its last is cut off");
    let end = found.last_bytes;
    ensure!(end >= needed.last_bytes, "its last .spool file is cut off or damaged at byte {end}");
    Ok(())
}

pub struct Index {
    folder: PathBuf,
    /// Of the last change that is synced. It lies in the file of its parity.
    version: u64,
    stored: Contents,
    /// Both files have it.
    is_mirrored: bool,
}

impl Index {
    /// Writes both files anew.
    pub fn create(folder: &Path, contents: Contents) -> io::Result<Index> {
        let version = read(folder)?.map_or(0, |(version, _)| version);
        let mut index =
            Index { folder: folder.into(), version, stored: Contents::default(), is_mirrored: true };
        FILES.iter().try_for_each(|_| index.write(&contents))?;
        sync_folder(folder)?;
        Ok(Index { stored: contents, ..index })
    }

    pub fn store(&mut self, contents: Contents) -> io::Result<()> {
        if contents != self.stored {
            self.write(&contents)?;
            (self.stored, self.is_mirrored) = (contents, false);
        }
        Ok(())
    }

    pub fn mirror(&mut self) -> io::Result<()> {
        if !self.is_mirrored {
            self.write(&self.stored.clone())?;
            self.is_mirrored = true;
        }
        Ok(())
    }

    fn write(&mut self, contents: &Contents) -> io::Result<()> {
        let version = self.version + 1;
        let mut bytes = postcard::to_extend(&(version, contents), vec![0; record::HEADER_BYTES])
            .map_err(io::Error::other)?;
        record::seal(&mut bytes);
        bytes.resize(bytes.len().next_multiple_of(RESERVED_BYTES), 0);
        let file = open_file(&self.folder.join(FILES[version as usize % 2]))?;
        file.write_all_at(&bytes, 0).and_then(|()| file.sync_data())?;
        self.version = version;
        Ok(())
    }
}
