//! Reads the pieces that are **stranded**: still stored, but behind the place where a recovery ends their partition.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::block::{Block, Head};
use crate::format::epoch::{Epoch, Home};
use crate::format::file::{Extent, Index, SlotHeader, SlotKind};
use crate::format::manifest::{Manifest, is_of_a_recovery};
use crate::format::names::{FileKey, FileName, LogId};
use crate::format::old::log_end::LogEnd;
use crate::format::rows::{Row, Term, decode_page, is_cut_epoch};
use crate::format::slot::Entry;
use crate::partition::{PIECES_IN_FLIGHT, Partition, View};
use crate::repair::cuts::place_before;
use crate::repair::fencing::reader_past_gaps;

#[derive(Default)]
pub struct Stranded {
    /// In order.
    pub pieces: Vec<StrandedPiece>,
    /// The store has lost what it knows to have been acknowledged. In an older copy, that record goes back too.
    pub lacks_acknowledged: bool,
    /// One of its logs has no such record, as in format 8.
    pub lacks_record: bool,
    /// No later piece of that log shows whether the loss was the partition's.
    may_lack_last: bool,
}

/// All but its events.
pub struct StrandedPiece {
    pub header: SlotHeader,
    pub standing: Standing,
    pub index: Index,
    pub heads: Vec<Head>,
    /// An earlier recovery's rows.
    pub cut_epochs: Vec<Row>,
    /// The first ids of the streams that it has opened.
    pub openings: Vec<NodeId>,
    file: FileKey,
    extent: Extent,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Standing {
    /// It lies behind a fence, or is of another history.
    Uncommitted,
    Committed,
    Acknowledged,
}

pub async fn blocks_of_stranded(partition: &Partition, piece: &StrandedPiece) -> Outcome<Vec<Block>> {
    let (index, bytes) = partition.read_whole_piece(piece.file, piece.extent).await?;
    let entries = index.blocks.iter().filter(|entry| !entry.is_seal());
    let blocks =
        entries.map(|entry| Block::open(entry.head.within(&bytes, 0)?, entry.body.within(&bytes, 0)?));
    Option::from_iter(blocks).ok_or_else(|| Fault::Damaged(piece.file.path().into()))
}

/// The pieces from `end` on, which is not below the view's floor. If it `sets_aside`, it first stops their writers, and
/// copies them out of the logs, whose slots will be collected.
#[boxed]
pub async fn stranded_from(
    partition: &Partition,
    view: &View,
    end: u64,
    sets_aside: bool,
) -> Result<Stranded> {
    let (epochs, mut found) = (&view.manifest.log, stranded_in_folder(partition, view, end).await?);
    // A recovery may have been killed before it set the receipts of the epochs that it replaced aside.
    if epochs.unmerged.iter().any(|logged| is_of_a_recovery(logged.epoch.id))
        && !partition.apart().has_a_loss().await?
    {
        found.pieces.retain(|piece| piece.header.kind != SlotKind::Receipt);
    }
    let mut logs = BTreeSet::from_iter(epochs.unmerged.iter().map(|logged| logged.log));
    // The manifest may have gone back, and then only their receipts name the later epochs.
    let receipts = found.pieces.iter().filter(|piece| piece.header.kind == SlotKind::Receipt);
    logs.extend(receipts.clone().filter_map(|receipt| receipt.header.log_of_receipt()));
    let receipts = receipts.map(|receipt| receipt.header.epoch.id).collect_vec();
    // A lost one may have lost receipts too.
    let is_lost = view.manifest.version == 0;
    if is_lost {
        logs.extend(partition.storage.logs.keys.logs_with_slots(None).await?);
    }
    // Any other was never committed, or has been given up before.
    let counts = |entry: &Entry| match epochs.find(entry.epoch.id) {
        Some(logged) => logged.end.is_none_or(|end| entry.number < end.piece),
        None if receipts.contains(&entry.epoch.id) => true,
        // A recovery writes its pieces before it decides.
        None => is_lost && entry.epoch.partition == partition.key && !is_of_a_recovery(entry.epoch.id),
    };
    let is_wanted = |entry: &Entry| entry.number >= end && entry.extent.len > 0 && counts(entry);
    for log in logs {
        add_stranded_in(partition, log, (view, end), &is_wanted, sets_aside, &mut found).await?;
    }
    found.pieces.sort_by_key(|piece| (piece.header.number, piece.header.written_ms));
    // Recoveries that overlap write the same epoch to two logs.
    found.pieces.dedup_by_key(|piece| (piece.header.number, piece.header.epoch));
    let in_folder = found.pieces.iter().rfind(|piece| piece.is_in_folder());
    let last = epochs.unmerged.last().map(|logged| logged.epoch);
    let last = last.or(in_folder.map(|piece| piece.header.epoch)).unwrap_or(view.epoch());
    keep_one_history(&mut found.pieces, last, &view.manifest);
    Ok(found)
}

async fn stranded_in_folder(partition: &Partition, view: &View, end: u64) -> Result<Stranded> {
    let trace = &Trace::default();
    let folder_end = match view.manifest.log.home_of(end) {
        Home::Folder { end: Some(end) } => end,
        Home::Folder { .. } => {
            partition.storage.store.load::<LogEnd>(&partition.key.log_end(), trace).await?.end
        }
        Home::Log(_) | Home::Nowhere => end,
    };
    let read = |number| {
        let standing = if number < folder_end { Standing::Acknowledged } else { Standing::Uncommitted };
        read_stranded(partition, FileName::Slot(number), Extent::first(u32::MAX), standing, false)
    };
    let numbers = partition.list_slots_from(end, usize::MAX, trace).await?;
    let read: Vec<_> = stream::iter(numbers).map(read).buffered(PIECES_IN_FLIGHT).try_collect().await?;
    let pieces = read.into_iter().flatten().filter(|piece| piece.header.kind != SlotKind::Void).collect_vec();
    let stored = pieces.iter().filter(|piece| piece.header.number < folder_end).count() as u64;
    let lacks_acknowledged = end + stored < folder_end && folder_end > 1;
    Ok(Stranded { pieces, lacks_acknowledged, lacks_record: false, may_lack_last: lacks_acknowledged })
}

#[boxed]
async fn add_stranded_in(
    partition: &Partition,
    log: LogId,
    (view, end): (&View, u64),
    is_wanted: &(dyn Fn(&Entry) -> bool + Sync),
    sets_aside: bool,
    found: &mut Stranded,
) -> Result<()> {
    let (logs, epochs, trace) = (&partition.storage.logs, &view.manifest.log, &Trace::default());
    let anchor = epochs.unmerged.iter().find(|logged| logged.log == log).map(|logged| logged.anchor);
    let last_kept = place_before(view, end).filter(|last| last.log == log).map(|last| last.slot);
    let first = last_kept.or(anchor).map_or(0, |slot| slot + 1);
    let (needed, acknowledged) = match logs.keys.acks(log, trace).await? {
        Some(acks) => (acks.start, acks.end),
        // Format 8 has only the witness. That does not say which slots are collected, but those after an anchor are not.
        None if anchor.is_some() => {
            found.lacks_record = true;
            (first, partition.storage.witness.end_of(log, trace).await?)
        }
        None => (0, 0),
    };
    let read = async |slot| match logs.reader(log).directory(slot, &Trace::default()).await {
        Ok(directory) => Ok((slot, Some(directory.entries.iter().copied().filter(is_wanted).collect_vec()))),
        Err(Fault::Missing(_) | Fault::Damaged(_)) => Ok((slot, None)),
        Err(Fault::Other(error)) => Err(error),
    };
    let read_all = async || {
        let slots = logs.keys.slots_from(log.at(first), trace).await?;
        stream::iter(slots).map(read).buffered(PIECES_IN_FLIGHT).boxed().try_collect::<Vec<_>>().await
    };
    let mut slots = read_all().await?;
    let has_ended = |entry: &Entry| epochs.find(entry.epoch.id).is_some_and(|logged| logged.end.is_some());
    let mut log_end = u64::MAX;
    if !slots.iter().filter_map(|(_, entries)| entries.as_ref()).flatten().all(has_ended) {
        let reader = reader_past_gaps(partition, log).await?;
        if sets_aside {
            reader.fence().await?;
            slots = read_all().await?;
        }
        log_end = reader.find_end(trace).await?.slot;
    }
    let sound = slots.iter().filter(|(_, entries)| entries.is_some()).map(|(slot, _)| *slot).collect_vec();
    let mut last_lost = (first.max(needed)..acknowledged).rfind(|slot| sound.binary_search(slot).is_err());

    let mut reads = Vec::new();
    for (slot, entries) in slots {
        let standing = |entry: &Entry| match slot {
            _ if slot < acknowledged || is_of_a_recovery(entry.epoch.id) => Standing::Acknowledged,
            _ if slot < log_end || has_ended(entry) => Standing::Committed,
            _ => Standing::Uncommitted,
        };
        let whole_slot = vec![(end, Extent::first(u32::MAX), Standing::Uncommitted)];
        let wanted = |entry: &Entry| (entry.number, entry.extent, standing(entry));
        for (number, extent, standing) in
            entries.map_or(whole_slot, |entries| entries.iter().map(wanted).collect())
        {
            let read =
                read_stranded(partition, FileName::Piece(number, log.at(slot)), extent, standing, sets_aside);
            reads.push(async move { read.await.map(|piece| (piece, slot)) });
        }
    }
    let (mut reads, mut last_read) = (stream::iter(reads).buffered(PIECES_IN_FLIGHT), None);
    while let Some((piece, slot)) = reads.try_next().await? {
        match piece {
            Some(_) => last_read = Some(slot),
            None => last_lost = last_lost.max(Some(slot).filter(|&slot| slot < acknowledged)),
        }
        found.pieces.extend(piece);
    }
    found.lacks_acknowledged |= last_lost.is_some();
    found.may_lack_last |= last_lost > last_read;
    Ok(())
}

/// `None` if it is lost. Damage is set aside as it is.
#[boxed]
async fn read_stranded(
    partition: &Partition,
    name: FileName,
    extent: Extent,
    standing: Standing,
    sets_aside: bool,
) -> Result<Option<StrandedPiece>> {
    let (store, file) = (&partition.storage.store, FileKey { folder: partition.key.folder(), name });
    let read = match partition.read_whole_piece(file, extent).await {
        Err(Fault::Missing(_) | Fault::Damaged(_)) => {
            store.read(&file.path(), extent, &Trace::default(), |read| Some((None, read.bytes))).await
        }
        read => read.map(|(index, bytes)| (Some(index), bytes)),
    };
    let (index, bytes) = match read {
        Err(Fault::Missing(_) | Fault::Damaged(_)) => return Ok(None),
        read => read?,
    };
    if sets_aside {
        store.upload(&partition.key.set_aside(xxh3_64(&bytes)), bytes.clone()).await?;
    }
    Ok(index.and_then(|mut index| {
        let entries = index.blocks.iter().filter(|entry| !entry.is_seal());
        let heads = Option::from_iter(entries.map(|entry| Head::decode(&entry.head.within(&bytes, 0)?)))?;
        let pages = index.pages.iter().map(|page| decode_page(&page.extent.within(&bytes, 0)?));
        let rows = Option::<Vec<_>>::from_iter(pages)?.concat();
        let openings = rows.iter().filter(|row| Term::of(row) == Term::STREAM).map(|row| row[2]).collect();
        Some(StrandedPiece {
            header: index.slot.take()?,
            standing,
            index,
            heads,
            cut_epochs: rows.into_iter().filter(is_cut_epoch).collect(),
            openings,
            file,
            extent,
        })
    }))
}

impl Stranded {
    /// Whether it has commits, and lacks at most the empty pieces that begin epochs.
    pub fn has_all_from(&self, mut next: u64) -> bool {
        let commits = self.pieces.iter().filter(|piece| piece.standing > Standing::Uncommitted);
        let starts = BTreeSet::from_iter(self.pieces.iter().map(|piece| piece.header.epoch.start));
        let mut numbers = commits.clone().map(|piece| piece.header.number);
        !self.may_lack_last
            && commits.clone().any(|piece| piece.header.kind == SlotKind::Commit)
            && numbers.all(|number| {
                (std::mem::replace(&mut next, number + 1)..number).all(|gap| starts.contains(&gap))
            })
    }
}

impl StrandedPiece {
    /// Whether it is of a restored or an old log.
    fn is_in_folder(&self) -> bool {
        self.file.name.place().is_none()
            && self.standing == Standing::Acknowledged
            && self.header.kind != SlotKind::Receipt
    }
}

/// Follows the epochs from the `last` that is sure. Where two histories part, the one that was written last stays.
fn keep_one_history(pieces: &mut [StrandedPiece], last: Epoch, manifest: &Manifest) {
    let is_known = |epoch: Epoch| manifest.log.find(epoch.id).is_some();
    let is_after = |epoch: Epoch, last: Epoch| epoch.start > last.start || last.id == 0 && epoch.id != 0;
    let mut history = vec![last];
    let headers = pieces.iter().map(|piece| &piece.header);
    let is_seen = |id| id == 0 || id == last.follows || headers.clone().any(|header| header.epoch.id == id);
    while let Some(&last) = history.last() {
        let later = headers.clone().filter(|header| is_after(header.epoch, last) && !is_known(header.epoch));
        let next =
            later.clone().filter(|next| next.epoch.follows == last.id).max_by_key(|next| next.written_ms);
        // The epochs in between may have left nothing.
        let next = next.or_else(|| later.clone().find(|next| !is_seen(next.epoch.follows)));
        let outlasts = |own: &SlotHeader, next: &SlotHeader| {
            own.epoch == last && own.number >= next.epoch.start && own.written_ms > next.written_ms
        };
        let is_committed = |piece: &&StrandedPiece| piece.standing > Standing::Uncommitted;
        match next.filter(|next| !pieces.iter().filter(is_committed).any(|own| outlasts(&own.header, next))) {
            Some(next) => history.push(next.epoch),
            None => break,
        }
    }
    for piece in pieces.iter_mut().filter(|piece| !piece.is_in_folder()) {
        let SlotHeader { epoch, number, .. } = piece.header;
        let due = history.iter().rfind(|epoch| epoch.start <= number);
        if due.map_or(!is_known(epoch), |due| *due != epoch) {
            piece.standing = Standing::Uncommitted;
        }
    }
}
