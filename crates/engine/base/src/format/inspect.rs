//! Describes a stored object for a person.

use bytes::Bytes;
use itertools::Itertools;
use rootline_protocol::{Code, Result};

use super::acks::Acks;
use super::backup::{BackupRecord, FileChecks, RestoreClaim};
use super::block::Block;
use super::bug_table::BugTable;
use super::cell_runs::RunsManifest;
use super::descriptor::Descriptor;
use super::excerpt::Excerpt;
use super::file::{BlockEntry, Index, Prelude};
use super::findings::StoredFindings;
use super::levels::{LevelsManifest, NodeList};
use super::manifest::{Manifest, Run};
use super::old::log_end::LogEnd;
use super::project::ProjectRecord;
use super::record::{Beat, Record};
use super::roster::StoredRoster;
use super::rows::decode_page;
use super::slot::{self, Directory, Entry, EpochKey};
use super::stream_name::StreamName;
use super::watermark::Watermark;
use super::witness::StoredWitness;

/// Describes any object whose format is in this crate, and checks its checksums on the way.
pub fn inspect(object: Bytes) -> Result<String> {
    let described = (Descriptor::decode(&object).map(|descriptor| format!("{descriptor:#?}\n")))
        .or_else(|| Manifest::decode(&object).map(|manifest| format!("{manifest:#?}\n")))
        .or_else(|| StoredFindings::decode(&object).map(|findings| format!("{findings:#?}\n")))
        .or_else(|| StreamName::decode(&object).map(|name| format!("{name:?}\n")))
        .or_else(|| {
            BackupRecord::decode(&object).map(|BackupRecord { nodes, unix_ms, partitions, .. }| {
                format!(
                    "a backup of {nodes} nodes in {} partitions, taken at Unix time {}\n",
                    partitions.len(),
                    unix_ms / 1000
                )
            })
        })
        .or_else(|| {
            FileChecks::decode(&object).map(|checks| format!("checks of {} files\n", checks.files.len()))
        })
        .or_else(|| RestoreClaim::decode(&object).map(|claim| format!("{claim:?}\n")))
        .or_else(|| Run::decode(&object).map(|run| format!("{run:#?}\n")))
        .or_else(|| StoredRoster::decode(&object).map(|roster| format!("{roster:#?}\n")))
        .or_else(|| LogEnd::decode(&object).map(|end| format!("{end:?}\n")))
        .or_else(|| Beat::decode(&object).map(|beat| format!("{beat:?}\n")))
        .or_else(|| Acks::decode(&object).map(|acks| format!("{acks:?}\n")))
        .or_else(|| Watermark::decode(&object).map(|mark| format!("{mark:?}\n")))
        .or_else(|| StoredWitness::decode(&object).map(|witness| format!("{witness:?}\n")))
        .or_else(|| RunsManifest::decode(&object).map(|manifest| format!("{manifest:#?}\n")))
        .or_else(|| LevelsManifest::decode(&object).map(|manifest| format!("{manifest:#?}\n")))
        .or_else(|| {
            NodeList::decode(&object).map(|list| format!("{} nodes that wait for spans\n", list.nodes.len()))
        })
        .or_else(|| ProjectRecord::decode(&object).map(|project| format!("{project:#?}\n")))
        .or_else(|| BugTable::decode(&object).map(|table| table.describe()))
        .or_else(|| object.starts_with(b"RLPA").then(|| "parcels of an exchange\n".into()))
        .or_else(|| {
            object.starts_with(super::ballast::HEADER).then(|| "ballast, which holds no data\n".into())
        })
        .or_else(|| super::scratch::describe(&object))
        .or_else(|| super::span_file::describe(&object))
        .or_else(|| super::table::describe(&object))
        .or_else(|| super::checkpoint::describe(&object))
        .or_else(|| describe_slot(&object))
        .or_else(|| describe_file(&object));
    described.ok_or_else(|| {
        Code::Corrupt.error("this is not a Rootline object of this version, or its start is damaged")
    })
}

fn describe_slot(slot: &Bytes) -> Option<String> {
    if slot::Prelude::decode(slot)? == slot::Prelude::Fence {
        return Some("the fence of a log\n".to_owned());
    }
    let Directory { place, saved, entries, .. } = Directory::decode(slot)?;
    let mut text =
        format!("slot {} of the log {}, which vouches for those before {saved}\n", place.slot, place.log);
    for Entry { epoch: EpochKey { partition, id }, number, extent, .. } in entries {
        let folder = partition.folder();
        text += &match extent.len {
            0 => format!("the opening of epoch {id} of {folder}\n"),
            _ => {
                let piece = extent.within(slot, 0).and_then(|piece| describe_file(&piece));
                format!("piece {number} of {folder}: {}", piece.unwrap_or_else(|| "DAMAGED\n".to_owned()))
            }
        };
    }
    Some(text)
}

fn describe_file(file: &Bytes) -> Option<String> {
    let (prelude, index) = (Prelude::decode(file)?, Index::decode(file)?);
    let mut lines = vec![format!("file of {} bytes, {prelude:?}, {:?}", file.len(), index.sum)];
    lines.extend(index.slot.iter().map(|header| format!("{header:?}")));
    for entry in &index.blocks {
        let description = describe_block(file, entry).unwrap_or_else(|| "DAMAGED".to_owned());
        lines.push(format!("ids {:?}: {description}", entry.ids()));
    }
    for page in &index.pages {
        let rows = page.extent.within(file, 0).and_then(|bytes| decode_page(&bytes));
        let description = rows.map_or("DAMAGED".to_owned(), |rows| format!("{} rows", rows.len()));
        lines.push(format!("page {:x?} to {:x?}: {description}", page.first, page.last));
    }
    for (kind, extent) in &index.excerpts.extents {
        let excerpt = extent.within(file, 0).and_then(|bytes| Excerpt::decode(&bytes));
        let description = excerpt.map_or("DAMAGED".to_owned(), |found| format!("{} nodes", found.ids.len()));
        lines.push(format!("excerpt of {kind:?}, {} bytes: {description}", extent.len));
    }
    Some(lines.join("\n") + "\n")
}

fn describe_block(file: &Bytes, entry: &BlockEntry) -> Option<String> {
    if entry.is_seal() {
        return Some("the stream is sealed here".to_owned());
    }
    let head = Block::open(entry.head.within(file, 0)?, entry.body.within(file, 0)?)?.head;
    let kinds = head.contents.kinds().map(|kind| format!("{:?} x{}", kind.name, kind.events)).join(", ");
    let (contents, body) = (head.contents.byte_len(), entry.body.len);
    let keys = entry.keys().map_or(String::new(), |keys| format!(" ({} of keys)", keys.len));
    let nodes = head.topology.nodes();
    let kept = if nodes < head.topology.len() { format!(", {nodes} nodes kept") } else { String::new() };
    let entries: Vec<_> =
        head.topology.entry_ids().map(|id| head.topology.climb(id)).collect::<Option<_>>()?;
    let (thin, entries) = (entries.iter().filter(|(entry, _)| entry.is_thin).count(), entries.len());
    Some(format!(
        "head {} bytes ({contents} of kinds and digest), body {body} bytes{keys}, {entries} entries ({thin} thin){kept}, events: {kinds}",
        entry.head.len
    ))
}
