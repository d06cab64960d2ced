//! Tells whether a partition's file or a stream's name is whole, from its bytes alone.

use bytes::Bytes;

use super::file::{Extent, Index, Prelude};
use super::findings::StoredFindings;
use super::manifest::Run;
use super::record::Record;
use super::stream_name::StreamName;
use super::table;
use crate::base::wire::unframe;

pub fn if_sound(bytes: Bytes) -> Option<Bytes> {
    is_sound(&bytes).then_some(bytes)
}

/// Whether every checksum matches.
fn is_sound(file: &Bytes) -> bool {
    let Some(index) = Index::decode(file) else {
        return table::describe(file).is_some()
            || Run::decode(file).is_some()
            || StoredFindings::decode(file).is_some()
            || StreamName::decode(file).is_some();
    };
    // Otherwise a section that a later format adds would go unchecked.
    Prelude::decode(file).map(|prelude| checked_bytes(prelude, &index)) == Some(file.len() as u64)
        && frames(&index).all(|frame| frame.within(file, 0).is_some_and(|frame| unframe(&frame).is_some()))
}

/// The length of a sound file.
pub fn checked_bytes(prelude: Prelude, index: &Index) -> u64 {
    frames(index).map(|frame| frame.len).chain([prelude.index_end]).map(u64::from).sum()
}

/// All that follow the index.
pub fn frames(index: &Index) -> impl Iterator<Item = Extent> {
    let blocks =
        index.blocks.iter().filter(|block| !block.is_seal()).flat_map(|block| [block.head, block.body]);
    let pages = index.pages.iter().map(|page| page.extent);
    blocks.chain(pages).chain(index.excerpts.extents.iter().map(|(_, extent)| *extent))
}
