//! Reads an append straight from its buffers, if it is laid out as our clients send it.
//!
//! Making Arrow's arrays costs more than reading a hundred nodes does. Whatever is unusual or malformed is
//! left to them all the same, so that it has one meaning and one error.

use std::ops::Range;

use arrow_buffer::bit_chunk_iterator::UnalignedBitChunk;
use arrow_buffer::bit_util::get_bit;
use arrow_ipc::{Buffer, FieldNode};
use flatbuffers::VectorIter;

use super::columns::{Event, Node, collect_with};
use super::sizes::bytes_of;
use crate::Result;
use crate::collector::Collector;

/// For a batch with the schema of [`super::schema::APPEND`]. `None` if it has collected nothing.
pub(super) fn collect(
    batch: arrow_ipc::RecordBatch,
    body: &[u8],
    nodes: &mut Collector,
) -> Option<Result<()>> {
    (batch.compression().is_none() && batch.variadicBufferCounts().is_none()).then_some(())?;
    let rows = usize::try_from(batch.length()).ok()?;
    let items = usize::try_from(batch.nodes()?.iter().nth(4)?.length()).ok()?;
    let mut next = Layout { arrays: batch.nodes()?.iter(), buffers: batch.buffers()?.iter(), body };
    let (ids, parents, keys) = (next.numbers(rows)?, next.numbers(rows)?, next.binaries(rows)?);
    let (lists, bounds, events) = (next.nulls(rows)?, next.offsets(rows)?.within(items)?, next.nulls(items)?);
    let (kinds, times, bodies) = (next.binaries(items)?, next.numbers(items)?, next.binaries(items)?);
    let node = |row| Node {
        id: ids(row).map(i128::from),
        link: parents(row).map(i128::from),
        parent: None,
        key: keys(row),
        events: if lists.has(row) { bounds.range(row) } else { 0..0 },
    };
    let event = |item| {
        let time = times(item).map(|time| time.cast_signed().into());
        events.has(item).then(|| Event { kind: kinds(item), time, body: bodies(item) })
    };
    nodes.reserve(rows, body.len());
    Some(collect_with(rows, node, event, nodes))
}

/// The arrays and buffers that are yet to be taken, in the schema's order.
struct Layout<'a> {
    arrays: VectorIter<'a, FieldNode>,
    buffers: VectorIter<'a, Buffer>,
    body: &'a [u8],
}

impl<'a> Layout<'a> {
    fn buffer(&mut self) -> Option<&'a [u8]> {
        bytes_of(self.buffers.next()?, self.body)
    }

    /// Begins an array of this `length`.
    fn nulls(&mut self, length: usize) -> Option<Nulls<'a>> {
        let (array, bits) =
            (self.arrays.next().filter(|array| array.length() == length as i64)?, self.buffer()?);
        if array.null_count() == 0 {
            return Some(Nulls(None));
        }
        let values = UnalignedBitChunk::new(bits.get(..length.div_ceil(8))?, 0, length).count_ones();
        (array.null_count() == (length - values) as i64).then_some(Nulls(Some(bits)))
    }

    fn offsets(&mut self, length: usize) -> Option<Offsets<'a>> {
        Some(Offsets(self.buffer()?.as_chunks().0.get(..=length)?))
    }

    fn numbers(&mut self, length: usize) -> Option<impl Fn(usize) -> Option<u64> + use<'a>> {
        let (nulls, values) = (self.nulls(length)?, self.buffer()?.as_chunks().0.get(..length)?);
        Some(move |row| nulls.has(row).then(|| u64::from_le_bytes(values[row])))
    }

    fn binaries(&mut self, length: usize) -> Option<impl Fn(usize) -> Option<&'a [u8]> + use<'a>> {
        let (nulls, offsets, bytes) = (self.nulls(length)?, self.offsets(length)?, self.buffer()?);
        let offsets = offsets.within(bytes.len())?;
        Some(move |row| nulls.has(row).then(|| &bytes[offsets.range(row)]))
    }
}

struct Nulls<'a>(Option<&'a [u8]>);

impl Nulls<'_> {
    #[inline]
    fn has(&self, row: usize) -> bool {
        self.0.is_none_or(|bits| get_bit(bits, row))
    }
}

struct Offsets<'a>(&'a [[u8; 4]]);

impl Offsets<'_> {
    fn within(self, end: usize) -> Option<Self> {
        let offsets = self.0.iter().map(|&offset| i32::from_le_bytes(offset));
        let last = usize::try_from(offsets.clone().next_back()?).ok()?;
        (offsets.clone().next()? >= 0 && offsets.is_sorted() && last <= end).then_some(self)
    }

    #[inline]
    fn range(&self, row: usize) -> Range<usize> {
        u32::from_le_bytes(self.0[row]) as usize..u32::from_le_bytes(self.0[row + 1]) as usize
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use arrow_ipc::reader::read_record_batch;
    use bytes::Bytes;

    use super::super::frames::Frames;
    use super::super::{columns, schema, sizes, write_batch};
    use super::*;
    use crate::Batch;
    use crate::collector::Side;

    #[test]
    fn a_batch_with_any_byte_changed_is_read_as_arrows_arrays_give_it_or_is_left_to_them() {
        let mut batch = Batch { first_id: 7, ..Batch::default() };
        for node in 0..11u8 {
            let time = (node % 4 > 0).then_some(3 - i64::from(node));
            let events = vec![crate::Event { kind: "é", time, body: b"step" }; usize::from(node % 3)];
            batch.payloads.push((node % 2 == 0).then_some("key"), events);
            batch.parents.push((node > 0).then_some(node.into()));
        }
        // `None` if it is left to the arrays.
        let read = |mut stream: Bytes| {
            let mut frames = Frames::default();
            let frame = frames.next(&mut stream).ok()??;
            let (header, body) = (frame.header().ok()?, frame.body());
            let message = header.header_as_record_batch()?;
            sizes::declared(message, &body).ok()?;
            let (mut direct, mut general) = (Collector::new(Side::Append), Collector::new(Side::Append));
            let direct = collect(message, &body, &mut direct)?.and_then(|()| direct.into_batch());
            let (schema, none) = (schema::LOOSE_APPEND.clone(), HashMap::new());
            let arrays = read_record_batch(&body.into(), message, schema, &none, None, &header.version());
            let general =
                columns::collect(&arrays.unwrap(), &mut general).and_then(|()| general.into_batch());
            assert_eq!(direct, general);
            Some(direct)
        };
        let mut stream = Bytes::from(write_batch(&batch, false));
        Frames::default().next(&mut stream).unwrap();
        assert_eq!(read(stream.clone()), Some(Ok(batch)));
        for (at, change) in (0..stream.len()).flat_map(|at| [1, 4, 8, 0x80, 0xff].map(|change| (at, change)))
        {
            let mut changed = stream.to_vec();
            changed[at] ^= change;
            read(changed.into());
        }
    }
}
