//! Tells whether a partition's file or a stream's name is whole, from its bytes alone.

use bytes::Bytes;
use itertools::Itertools;

use super::file::{Index, Prelude};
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
            || StreamName::decode(file).is_some();
    };
    let blocks =
        index.blocks.iter().filter(|block| !block.is_seal()).flat_map(|block| [block.head, block.body]);
    let pages = index.pages.iter().map(|page| page.extent);
    let frames =
        blocks.chain(pages).chain(index.excerpts.extents.iter().map(|(_, extent)| *extent)).collect_vec();
    // Otherwise a section that a later format adds would go unchecked.
    let checked = |prelude: Prelude| {
        frames.iter().fold(prelude.index_end as usize, |sum, frame| sum + frame.len as usize)
    };
    Prelude::decode(file).map(checked) == Some(file.len())
        && frames.iter().all(|frame| frame.within(file, 0).is_some_and(|frame| unframe(&frame).is_some()))
}
