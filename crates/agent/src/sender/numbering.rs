//! Which id each of the spool's numbers stands for, and which tree the spool belongs to.
//!
//! It is on disk before any of its ids is sent. Its two copies are overwritten in turn, so a crash leaves one whole,
//! and a full disk does not keep the agent from opening a stream and emptying the spool.

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rangemap::RangeSet;
use rootline_protocol::NodeId;
use rootline_protocol::identity::Incarnation;
use serde::{Deserialize, Serialize};

use crate::spool::{self, record};

const COPIES: [&str; 2] = ["streams.0", "streams.1"];
const RESERVED_BYTES: usize = 16 << 10;

/// Consecutive numbers with consecutive ids. The last has no end.
#[derive(Serialize, Deserialize)]
struct Span {
    numbers: Range<u64>,
    first_id: NodeId,
    /// That stream's first id.
    stream: NodeId,
}

/// What follows the numbering in its record. Spools of 0.10.0 lack it.
#[derive(Default, Serialize, Deserialize)]
pub struct Notes {
    /// The saved nodes that the tree has lost since an exit status last answered for such.
    pub unreported_losses: RangeSet<u64>,
    /// `--accept-loss` was given since the last stream was opened.
    pub accepts_loss: bool,
    /// The file `window` has a slot for every node from this number on.
    pub whole_window_from: Option<u64>,
    /// The last stream, until just before it is sealed. So only a later copy of the spool can have sealed this one.
    pub unsealed: Option<NodeId>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Numbering {
    #[serde(skip)]
    pub folder: PathBuf,
    pub tree: String,
    window: u32,
    pub origin: Option<Incarnation>,
    /// In which the last stream was opened.
    pub incarnation: Incarnation,
    /// The nodes below this number are saved or gone. On disk it lags.
    pub saved: u64,
    /// Where the spool ended at the first start since the last stream was opened. That stream has none of the later nodes,
    /// although it may have others with their numbers, which the spool has lost.
    pub left_at: Option<u64>,
    spans: Vec<Span>,
    /// The numbers of nodes that were refused or lost.
    gone: RangeSet<u64>,
    #[serde(skip)]
    pub notes: Notes,
    /// Nodes that the keeper must take again, since an earlier one has their key.
    #[serde(skip)]
    pub twins: RangeSet<u64>,
}

impl Numbering {
    pub fn open(folder: &Path, tree: &str, window: u32) -> Result<Numbering> {
        let mut found = None;
        for name in COPIES {
            let bytes = match fs::read(folder.join(name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                bytes => bytes?,
            };
            if let Some(body) = record::body(&bytes).filter(|_| found.is_none()) {
                let (numbering, rest) = postcard::take_from_bytes(body)?;
                let notes = if rest.is_empty() { Notes::default() } else { postcard::from_bytes(rest)? };
                found = Some((name, Numbering { notes, ..numbering }));
            }
        }
        ensure!(
            found.is_some() || !spool::has_had_segments(folder)?,
            "both {} are lost or damaged",
            COPIES.join(" and ")
        );
        if found.is_none() {
            spool::create(folder)?;
        }
        let (name, found) =
            found.unwrap_or(("", Numbering { tree: tree.into(), window, ..Numbering::default() }));
        ensure!(found.tree == tree, "it belongs to the tree {}", found.tree);
        ensure!(found.window == window, "it was made with --window {}", found.window);
        let mut numbering = Numbering { folder: folder.into(), ..found };
        // The other may be stale or torn, so it is written first.
        numbering.write(if name == COPIES[0] { [COPIES[1], COPIES[0]] } else { COPIES })?;
        spool::sync_folder(folder)?;
        Ok(numbering)
    }

    pub fn store(&mut self) -> io::Result<()> {
        self.write(COPIES)
    }

    fn write(&mut self, copies: [&str; 2]) -> io::Result<()> {
        // A parent lies in its child's window, or was released with it, which the agent's memory bounds.
        let oldest = self.saved.saturating_sub(u64::from(self.window) + (1 << 24));
        self.spans.retain(|span| span.numbers.end > oldest);
        if oldest > 0 {
            self.gone.remove(0..oldest);
        }
        let mut bytes = postcard::to_extend(&(&*self, &self.notes), vec![0; record::HEADER_BYTES])
            .map_err(io::Error::other)?;
        record::seal(&mut bytes);
        bytes.resize(bytes.len().next_multiple_of(RESERVED_BYTES), 0);
        copies.iter().try_for_each(|name| {
            let file = spool::open_file(&self.folder.join(name))?;
            file.write_all_at(&bytes, 0).and_then(|()| file.sync_data())
        })
    }

    /// At a start, given the numbers that the spool has, and those that it has withdrawn.
    pub fn resume(&mut self, spooled: Range<u64>, withdrawn: Vec<u64>, accepts_loss: bool) -> Result<()> {
        self.gone.extend(withdrawn.into_iter().map(|number| number..number + 1));
        // With a stream, its seal shows whether the others were saved.
        let absent = self.saved..spooled.start;
        ensure!(
            !self.spans.is_empty() || absent.is_empty() || self.gone.gaps(&absent).next().is_none(),
            "it lacks a file with nodes that were never sent, and nothing was changed"
        );
        self.saved = self.saved.clamp(spooled.start, spooled.end);
        self.gone.remove(spooled.end..u64::MAX);
        self.left_at = Some(self.left_at.map_or(spooled.end, |earlier| earlier.min(spooled.end)));
        self.notes.accepts_loss |= accepts_loss;
        self.notes.whole_window_from =
            Some(self.notes.whole_window_from.unwrap_or(u64::MAX).min(spooled.end));
        // Before a new node can take the number of a lost one.
        Ok(self.store()?)
    }

    pub fn gone(&self) -> &RangeSet<u64> {
        &self.gone
    }

    /// Oldest first.
    pub fn streams(&self) -> Vec<NodeId> {
        self.spans.chunk_by(|a, b| a.stream == b.stream).map(|spans| spans[0].stream).collect()
    }

    /// A second failover may bring such nodes back, and change nothing else that the spool knows.
    pub fn has_lost_in(&self, stream: NodeId) -> bool {
        self.spans.iter().any(|span| span.stream == stream && self.gone.overlaps(&span.numbers))
    }

    /// One for each stream that has saved a node which is not known to be gone.
    pub fn last_saved_ids(&self) -> Vec<NodeId> {
        let in_span = |span: &Span| {
            let saved = span.numbers.start..span.numbers.end.min(self.saved);
            self.id(self.gone.gaps(Some(&saved).filter(|saved| !saved.is_empty())?).last()?.end - 1)
        };
        let streams = self.spans.chunk_by(|a, b| a.stream == b.stream);
        streams.filter_map(|spans| spans.iter().rev().find_map(in_span)).collect()
    }

    pub fn id(&self, number: u64) -> Option<NodeId> {
        let span = self.spans.get(self.spans.partition_point(|span| span.numbers.end <= number))?;
        let has_id = span.numbers.contains(&number) && !self.gone.contains(&number);
        has_id.then(|| span.first_id + (number - span.numbers.start))
    }

    /// The numbers that a stream lacks if it has ended before `next_id`.
    pub fn unsaved(&self, stream: NodeId, next_id: NodeId) -> impl Iterator<Item = Range<u64>> {
        let rest =
            move |span: &Span| span.numbers.start + next_id.saturating_sub(span.first_id)..span.numbers.end;
        self.spans
            .iter()
            .filter(move |span| span.stream == stream)
            .map(rest)
            .filter(|numbers| !numbers.is_empty())
    }

    /// The numbers below `saved` that a stream has if it has ended before `next_id`.
    pub fn saved_in(&self, stream: NodeId, next_id: NodeId) -> impl Iterator<Item = Range<u64>> {
        let had = move |Span { numbers, first_id, .. }: &Span| {
            numbers.start
                ..(numbers.start + next_id.saturating_sub(*first_id)).min(numbers.end).min(self.saved)
        };
        self.spans
            .iter()
            .filter(move |span| span.stream == stream)
            .map(had)
            .filter(|numbers| !numbers.is_empty())
    }

    /// Notes which saved nodes the tree lacks and which it has. Returns those of each that are news.
    pub fn revise(
        &mut self,
        lacked: Vec<Range<u64>>,
        had: Vec<Range<u64>>,
    ) -> (RangeSet<u64>, RangeSet<u64>) {
        let lacked = lacked.iter().filter(|numbers| !numbers.is_empty());
        let lost = RangeSet::from_iter(lacked.flat_map(|numbers| self.gone.gaps(numbers)));
        let returned = &self.gone & &RangeSet::from_iter(had);
        for set in [&mut self.gone, &mut self.notes.unreported_losses] {
            set.extend(lost.iter().cloned());
            returned.iter().for_each(|numbers| set.remove(numbers.clone()));
        }
        (lost, returned)
    }

    /// Gives this node's id to the next. No id from it on may have been sent to a stream that is still open.
    pub fn refuse(&mut self, number: u64) {
        let id = self.id(number);
        self.gone.insert(number..number + 1);
        if let (Some(id), Some(last)) = (id, self.spans.last()) {
            self.assign(number, last.stream, id);
        }
    }

    /// Gives the nodes from this number on the ids from `first_id` on.
    pub fn assign(&mut self, from: u64, stream: NodeId, mut first_id: NodeId) {
        self.spans.truncate(self.spans.partition_point(|span| span.numbers.start < from));
        self.spans.last_mut().into_iter().for_each(|span| span.numbers.end = span.numbers.end.min(from));
        for numbers in self.gone.gaps(&(from..u64::MAX)) {
            let next_id = first_id.saturating_add(numbers.end - numbers.start);
            self.spans.push(Span { numbers, first_id: std::mem::replace(&mut first_id, next_id), stream });
        }
    }
}
