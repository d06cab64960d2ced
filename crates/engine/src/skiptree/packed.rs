//! The form of an ancestry in an owner's memory and between nodes, which is never stored.
//!
//! It is about as small as the stored form and several times faster, since an id is one word and not three numbers. It
//! does not depend on its block, so passing it on is a copy.
//!
//! ```text
//! ancestry = depth * 2 + is thin, tower, trail, anchors, starts      each list: count, link*
//! link     = distance in depth * 16 + n, the low n bytes of its id xor the one before
//! ```
//!
//! Each list runs towards the root. The tower's first id stands alone, and the other lists' follow it.

use rootline_protocol::NodeId;
use smallvec::SmallVec;

use super::{Ancestry, Link};
use crate::base::wire::{Reader, Writer};

impl Ancestry {
    pub fn pack(&self, out: &mut Vec<u8>) {
        out.number(u64::from(self.depth) << 1 | u64::from(self.is_thin));
        pack_links(&self.tower, Link { depth: self.depth, id: 0 }, out);
        for links in [&self.trail[..], &self.anchors, &self.starts] {
            pack_links(links, self.before_lists(), out);
        }
    }

    /// In place, as [`Self::decode_over`].
    pub fn unpack_over(&mut self, bytes: &[u8]) -> Option<()> {
        let mut reader = Reader(bytes);
        let tagged: u64 = reader.number()?;
        (self.depth, self.is_thin) = (u32::try_from(tagged >> 1).ok()?, tagged & 1 == 1);
        unpack_links(&mut self.tower, Link { depth: self.depth, id: 0 }, &mut reader)?;
        let before = self.before_lists();
        unpack_links(&mut self.trail, before, &mut reader)?;
        unpack_links(&mut self.anchors, before, &mut reader)?;
        unpack_links(&mut self.starts, before, &mut reader)
    }

    pub fn is_packed_thin(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|first| first & 1 == 1)
    }

    fn before_lists(&self) -> Link {
        Link { depth: self.depth, id: self.parent().unwrap_or(0) }
    }
}

fn pack_links(links: &[Link], mut below: Link, out: &mut Vec<u8>) {
    out.number(links.len());
    for &link in links.iter().rev() {
        let difference = link.id ^ below.id;
        let unused = difference.leading_zeros() as usize / 8;
        out.number(u64::from(below.depth - link.depth) << 4 | (8 - unused) as u64);
        // A copy of a fixed length is one instruction.
        out.extend_from_slice(&difference.to_le_bytes());
        out.truncate(out.len() - unused);
        below = link;
    }
}

fn unpack_links<const N: usize>(
    links: &mut SmallVec<[Link; N]>,
    mut below: Link,
    reader: &mut Reader,
) -> Option<()> {
    links.resize(reader.count()?, below);
    for link in links.iter_mut().rev() {
        let tagged: u64 = reader.number()?;
        let (word, used) = (reader.0.first_chunk().copied(), reader.bytes(tagged as usize & 15)?);
        let difference = match word {
            Some(word) => NodeId::from_le_bytes(word) & !NodeId::MAX.unbounded_shl(8 * used.len() as u32),
            None => used.iter().rfold(0, |high, &byte| high << 8 | NodeId::from(byte)),
        };
        below = Link {
            depth: below.depth.checked_sub((tagged >> 4).try_into().ok()?)?,
            id: below.id ^ difference,
        };
        *link = below;
    }
    Some(())
}
