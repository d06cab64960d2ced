//! The log of what the agent has taken, in files that are called segments.
//!
//! A segment is removed once its numbered nodes are saved, and none of its nodes is still parked. It also stays while
//! it ends the parking of a node whose own segment is still there, or a restart would park that node again.

mod index;
mod reader;
pub mod record;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustc_hash::FxHashMap;

use self::index::{Contents, Index};
pub use self::reader::{Numbered, Reader};
use self::record::{Entry, HEADER_BYTES};
use crate::note;

const SEGMENT_BYTES: u64 = 8 << 20;

/// Makes the folder, and keeps other agents out until the file is dropped or the process ends.
pub fn lock(folder: &Path) -> Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    folder.canonicalize()?.parent().map_or(Ok(()), sync_folder)?;
    let file = open_file(&folder.join("lock"))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => bail!("another agent is using it"),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

pub fn open_file(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Every loss that a start finds stops the agent, unless the user has accepted it.
pub fn judge_loss(loss: anyhow::Error, is_accepted: bool) -> Result<()> {
    ensure!(is_accepted, "{loss:#}, and nothing was changed. Put it back, or see --accept-loss");
    note(format_args!("warning: the spool has lost something: {loss:#}"));
    Ok(())
}

pub fn has_had_segments(folder: &Path) -> io::Result<bool> {
    Ok(!list(folder)?.is_empty() || index::names_segments(folder)?)
}

/// Begins a new spool, before any other of its files is written.
pub fn create(folder: &Path) -> io::Result<()> {
    Index::create(folder, Contents::default()).map(drop)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Name {
    index: u64,
    /// The number of its first numbered node.
    first: u64,
}

impl Name {
    fn path(self, folder: &Path) -> PathBuf {
        folder.join(format!("{:010}-{}.spool", self.index, self.first))
    }

    fn parse(name: &str) -> Option<Name> {
        let (index, first) = name.strip_suffix(".spool")?.split_once('-')?;
        Some(Name { index: index.parse().ok()?, first: first.parse().ok()? })
    }
}

fn list(folder: &Path) -> io::Result<BTreeSet<Name>> {
    let files = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    Ok(files.iter().filter_map(|file| Name::parse(file.file_name().to_str()?)).collect())
}

#[derive(Default)]
struct Segment {
    numbers: Range<u64>,
    bytes: u64,
    parked: usize,
    /// The segments whose parked nodes this one has numbered, refused or repeated.
    supersedes: BTreeSet<u64>,
    /// Its removal has begun, so its file may be gone.
    is_leaving: bool,
}

#[derive(Default)]
struct Segments {
    by_index: BTreeMap<u64, Segment>,
    /// The segment of each parked node, by its ticket.
    homes: FxHashMap<u64, u64>,
}

/// An entry's ticket, and whether its line is parked after it. A repeat counts as parked here.
pub fn parking(entry: &Entry) -> Option<(u64, bool)> {
    match *entry {
        Entry::Numbered { ticket, .. } => ticket.map(|ticket| (ticket, false)),
        Entry::Parked { ticket, .. } | Entry::Repeat { ticket, .. } => Some((ticket, true)),
        Entry::Struck { ticket } => Some((ticket, false)),
        Entry::Withdrawn { .. } => None,
    }
}

impl Segments {
    fn last(&mut self) -> (u64, &mut Segment) {
        self.by_index.iter_mut().next_back().map(|(&index, last)| (index, last)).expect("the last one stays")
    }

    /// For the index.
    fn lengths(&self) -> impl Iterator<Item = (u64, u64)> {
        self.by_index.iter().filter(|(_, it)| !it.is_leaving).map(|(&index, it)| (index, it.bytes))
    }

    fn add(&mut self, Name { index, first }: Name) {
        self.by_index.insert(index, Segment { numbers: first..first, ..Segment::default() });
    }

    /// Notes a synced entry of the last segment.
    fn note_parking(&mut self, (ticket, is_parked): (u64, bool)) {
        let (index, last) = self.last();
        last.parked += usize::from(is_parked);
        if let Some(home) =
            if is_parked { self.homes.insert(ticket, index) } else { self.homes.remove(&ticket) }
        {
            self.by_index.get_mut(&home).expect("it had a parked node").parked -= 1;
            self.last().1.supersedes.extend((home != index).then_some(home));
        }
    }
}

pub struct Spool {
    folder: PathBuf,
    segments: Segments,
    index: Index,
    segment_bytes: u64,
    /// Of all segments.
    bytes: u64,
    last: File,
    /// The segment that was to follow `last`. It may exist, so nothing more goes into `last`.
    successor: Option<Name>,
    /// The record that the next commit writes.
    pending: Vec<u8>,
    pending_parkings: Vec<(u64, bool)>,
    /// The tickets that it strikes as needless.
    needless: Vec<u64>,
    is_withdrawing: bool,
    /// The nodes below this number are synced.
    pub synced: u64,
    pub next_number: u64,
}

impl Spool {
    /// Shows `replay` each entry, with the number that is next.
    pub fn open(
        folder: &Path,
        limit: u64,
        accepts_loss: bool,
        mut replay: impl FnMut(u64, &Entry),
    ) -> Result<Spool> {
        let mut names = Vec::from_iter(list(folder)?);
        let (mut segments, mut whole, mut torn) = (Segments::default(), 0, 0);
        for (place, &name) in names.iter().enumerate() {
            let path = name.path(folder);
            let bytes = fs::read(&path).with_context(|| path.display().to_string())?;
            segments.add(name);
            let (mut rest, mut number) = (&bytes[..], name.first);
            while let Some(mut body) = record::body(rest) {
                rest = &rest[HEADER_BYTES + body.len()..];
                while !body.is_empty() {
                    let entry = record::take_entry(&mut body)?;
                    replay(number, &entry);
                    number += u64::from(matches!(entry, Entry::Numbered { .. }));
                    parking(&entry).into_iter().for_each(|parking| segments.note_parking(parking));
                }
            }
            (whole, torn) = ((bytes.len() - rest.len()) as u64, rest.len());
            ensure!(
                torn == 0 || names.last() == Some(&name) && !record::has_whole(rest),
                "{} is damaged at byte {whole}, and nothing was changed",
                path.display()
            );
            // A later segment begins where this one ended, so a cut between two records shows too.
            let next = names.get(place + 1).filter(|next| next.index == name.index + 1);
            ensure!(
                next.is_none_or(|next| next.first == number),
                "{} is cut off at byte {whole}, and nothing was changed",
                path.display()
            );
            let segment = segments.last().1;
            (segment.bytes, segment.numbers.end) = (whole, number);
        }
        index::check(folder, segments.lengths()).or_else(|loss| judge_loss(loss, accepts_loss))?;
        if names.is_empty() {
            names.push(Name { index: 0, first: 0 });
            segments.add(names[0]);
        }
        let last = open_file(&names[names.len() - 1].path(folder))?;
        if torn > 0 {
            note(format_args!("the spool's last record is torn, so its {torn} bytes are dropped"));
            last.set_len(whole)?;
        }
        // A killed agent may have left its last record unsynced.
        last.sync_all()?;
        sync_folder(folder)?;
        let index = Index::create(folder, segments.lengths().collect())?;
        let synced = segments.last().1.numbers.end;
        Ok(Spool {
            folder: folder.into(),
            bytes: segments.by_index.values().map(|segment| segment.bytes).sum(),
            segments,
            index,
            segment_bytes: SEGMENT_BYTES.min(limit / 8),
            last,
            successor: None,
            pending: vec![0; HEADER_BYTES],
            pending_parkings: Vec::new(),
            needless: Vec::new(),
            is_withdrawing: false,
            synced,
            next_number: synced,
        })
    }

    /// The latest numbers that are here without a gap. Earlier ones were saved, or their segments would be here too.
    pub fn numbers(&self) -> Range<u64> {
        let join = |later: u64, segment: &Segment| {
            if segment.numbers.end == later { segment.numbers.start } else { later }
        };
        self.segments.by_index.values().rev().fold(self.synced, join)..self.synced
    }

    pub fn bytes(&self) -> u64 {
        self.bytes + self.pending_bytes() as u64
    }

    pub fn pending_bytes(&self) -> usize {
        self.pending.len() - HEADER_BYTES
    }

    pub fn push(&mut self, entry: &Entry) {
        postcard::to_io(entry, &mut self.pending).expect("a vector takes all");
        self.pending_parkings.extend(parking(entry));
        self.is_withdrawing |= matches!(entry, Entry::Withdrawn { .. });
        self.next_number += u64::from(matches!(entry, Entry::Numbered { .. }));
    }

    /// Whether the next commit has the only copy of a withdrawn node that will stay.
    pub fn is_withdrawing(&self) -> bool {
        self.is_withdrawing
    }

    /// For a repeat whose node the tree has.
    pub fn strike_needless(&mut self, ticket: u64) {
        self.push(&Entry::Struck { ticket });
        self.needless.push(ticket);
    }

    /// Lets needless repeats go before their strikes are synced, for which a full disk has no room.
    pub fn free_needless(&mut self) {
        for home in self.needless.drain(..).filter_map(|ticket| self.segments.homes.remove(&ticket)) {
            self.segments.by_index.get_mut(&home).expect("it had a parked node").parked -= 1;
        }
    }

    /// Must follow a commit before a wait confirms it.
    pub fn confirm(&mut self) -> io::Result<()> {
        self.index.mirror()
    }

    /// Syncs what was pushed. After an error all of it is written again, since a failed sync may forget its pages.
    pub fn commit(&mut self) -> io::Result<()> {
        if self.pending_bytes() > 0 {
            self.write_pending()?;
        }
        self.index.store(self.segments.lengths().collect())
    }

    fn write_pending(&mut self) -> io::Result<()> {
        if self.successor.is_some() || self.segments.last().1.bytes >= self.segment_bytes {
            self.begin_segment()?;
        }
        record::seal(&mut self.pending);
        let segment = self.segments.last().1;
        if let Err(error) =
            self.last.write_all_at(&self.pending, segment.bytes).and_then(|()| self.last.sync_data())
        {
            self.last.set_len(segment.bytes).ok();
            return Err(error);
        }
        segment.bytes += self.pending.len() as u64;
        self.bytes += self.pending.len() as u64;
        (segment.numbers.end, self.synced) = (self.next_number, self.next_number);
        self.pending_parkings.drain(..).for_each(|parking| self.segments.note_parking(parking));
        self.needless.clear();
        self.is_withdrawing = false;
        self.pending.truncate(HEADER_BYTES);
        self.pending.shrink_to(SEGMENT_BYTES as usize);
        Ok(())
    }

    /// Lets the last segment be removed in its turn.
    pub fn begin_segment(&mut self) -> io::Result<()> {
        let (index, last) = self.segments.last();
        if last.bytes == 0 {
            return Ok(());
        }
        self.last.set_len(last.bytes)?;
        self.last.sync_all()?;
        let name = *self.successor.insert(Name { index: index + 1, first: self.synced });
        let file = open_file(&name.path(&self.folder))?;
        sync_folder(&self.folder)?;
        self.index.store(self.segments.lengths().chain([(name.index, 0)]).collect())?;
        (self.last, self.successor) = (file, None);
        self.segments.add(name);
        Ok(())
    }

    fn saved_segments(&self, saved: u64) -> impl Iterator<Item = (&u64, &Segment)> {
        let closed = self.segments.by_index.iter().take(self.segments.by_index.len() - 1);
        closed.take_while(move |(_, segment)| segment.numbers.end <= saved)
    }

    /// Removes the segments that are no longer needed, each after a call of `before`.
    pub fn trim(&mut self, saved: u64, mut before: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        for index in Vec::from_iter(self.saved_segments(saved).map(|(&index, _)| index)) {
            let (all, segment) = (&self.segments.by_index, &self.segments.by_index[&index]);
            if segment.parked == 0 && !segment.supersedes.iter().any(|older| all.contains_key(older)) {
                before()?;
                let (name, bytes) = (Name { index, first: segment.numbers.start }, segment.bytes);
                self.segments.by_index.entry(index).and_modify(|segment| segment.is_leaving = true);
                self.index.store(self.segments.lengths().collect())?;
                match fs::remove_file(name.path(&self.folder)) {
                    Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    _ => sync_folder(&self.folder)?,
                }
                self.bytes -= bytes;
                self.segments.by_index.remove(&index);
            }
        }
        Ok(())
    }

    /// The parked nodes that keep saved segments of more than `bytes` here. Pushing them again frees those.
    pub fn tickets_that_keep(&self, saved: u64, bytes: u64) -> Vec<u64> {
        let (kept, last) =
            self.saved_segments(saved).fold((0, 0), |(sum, _), (&index, it)| (sum + it.bytes, index));
        let homes = (kept > bytes).then_some(&self.segments.homes).into_iter().flatten();
        homes.filter(|&(_, &home)| home <= last).map(|(&ticket, _)| ticket).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::record::Parent;
    use super::*;
    use crate::line::Node;

    #[test]
    fn a_restart_parks_no_node_again_that_was_numbered() {
        let folder = tempfile::tempdir().unwrap();
        let node = Node { parent_key: Some("parent"), payload: &[] };
        let parked = |ticket| Entry::Parked { node, ticket };
        let numbered = Entry::Numbered { node, parent: Parent::Saved(7), ticket: Some(0), source: None };
        create(folder.path()).unwrap();
        let mut spool = Spool::open(folder.path(), 1 << 20, false, |_, _| {}).unwrap();
        // Returns the segments that are left, and the tickets that a restart would find parked.
        let mut write_segment = |entries: &[Entry]| {
            entries.iter().for_each(|entry| spool.push(entry));
            spool.commit().and_then(|()| spool.begin_segment()).unwrap();
            spool.trim(spool.synced, || Ok(())).unwrap();
            let restarted = Spool::open(folder.path(), 1 << 20, false, |_, _| {}).unwrap().segments;
            (Vec::from_iter(restarted.by_index.into_keys()), BTreeSet::from_iter(restarted.homes.into_keys()))
        };
        assert_eq!(write_segment(&[parked(0), parked(1)]), (vec![0, 1], [0, 1].into()));
        assert_eq!(write_segment(&[numbered]), (vec![0, 1, 2], [1].into()));
        assert_eq!(write_segment(&[parked(1)]), (vec![2, 3], [1].into()));
        assert_eq!(write_segment(&[Entry::Struck { ticket: 1 }]), (vec![4], [].into()));
    }
}
