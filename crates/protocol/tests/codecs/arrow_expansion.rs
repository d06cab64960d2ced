//! Small Arrow bodies that stand for huge batches.

use std::sync::Arc;

use arrow_array::builder::{StringViewBuilder, make_view};
use arrow_array::*;
use arrow_buffer::{Buffer, OffsetBuffer};
use arrow_ipc::CompressionType;
use arrow_ipc::writer::{DictionaryHandling, IpcWriteOptions};
use arrow_schema::Field;
use bytes::Bytes;
use rootline_protocol::{Code, Format, decode_batch, decoded_size, limits};

use crate::arrow_input::one_list;
use crate::samples::{assert_refused, stream, structs, table};

fn compressed(codec: CompressionType) -> IpcWriteOptions {
    IpcWriteOptions::default().try_with_compression(Some(codec)).unwrap()
}

fn roots(first_id: u64, column: &str, values: ArrayRef) -> RecordBatch {
    let ids = Arc::new(UInt64Array::from_iter_values(first_id..first_id + values.len() as u64));
    table(vec![("id", ids), ("parent", Arc::new(NullArray::new(values.len()))), (column, values)])
}

fn repeated(text: &str, count: usize) -> ArrayRef {
    let values = Arc::new(StringArray::from(vec![text]));
    Arc::new(DictionaryArray::new(Int8Array::from(vec![0; count]), values))
}

fn zeros(first_id: u64, bodies: usize, body_bytes: usize) -> RecordBatch {
    let offsets = OffsetBuffer::from_lengths(vec![body_bytes; bodies]);
    let zeros = BinaryArray::new(offsets, Buffer::from_vec(vec![0u8; bodies * body_bytes]), None);
    roots(
        first_id,
        "events",
        one_list(structs(vec![("kind", repeated("k", bodies)), ("body", Arc::new(zeros))])),
    )
}

#[track_caller]
fn assert_too_large(body: Bytes, naming: &str) {
    assert!(body.len() < 8 << 20, "the body itself is small");
    assert_refused(decode_batch(Format::Arrow, body), Code::TooLarge, naming);
}

#[test]
fn declared_sizes_are_added_up_over_all_messages() {
    for codec in [CompressionType::ZSTD, CompressionType::LZ4_FRAME] {
        let batches: Vec<_> = (0..17).map(|id| zeros(id, 1, 4_000_000)).collect();
        let fitting = stream(&batches[..16], compressed(codec));
        assert!((64_000_000..64_100_000).contains(&decoded_size(Format::Arrow, &fitting).unwrap()));
        assert_eq!(decode_batch(Format::Arrow, fitting).unwrap().len(), 16);

        let past = stream(&batches, compressed(codec));
        assert_refused(decoded_size(Format::Arrow, &past), Code::TooLarge, "decompressed");
        assert_too_large(past, "decompressed");
    }
}

#[test]
fn a_slice_that_carries_its_whole_view_column_is_told_so() {
    let column = StringViewArray::from_iter_values(vec!["k".repeat(1000); 70_000]);
    let body = stream(&[roots(0, "key", Arc::new(column.slice(0, 3)))], compressed(CompressionType::ZSTD));
    assert_refused(decoded_size(Format::Arrow, &body), Code::TooLarge, "slice of a view column");
    assert_too_large(body, "slice of a view column");
}

#[test]
fn buffers_may_hold_exactly_the_limit_even_in_a_column_that_is_ignored() {
    let with_ballast = |bytes: usize| {
        let ballast = Arc::new(BinaryArray::from_vec(vec![&vec![0; bytes]]));
        stream(&[roots(0, "depth", ballast)], compressed(CompressionType::ZSTD))
    };
    let room = limits::BATCH_BYTES - decoded_size(Format::Arrow, &with_ballast(0)).unwrap();
    assert_eq!(decode_batch(Format::Arrow, with_ballast(room)).unwrap().len(), 1);
    assert_too_large(with_ballast(room + 1), "decompressed");
}

#[test]
fn a_declared_size_is_checked_before_decompressing_and_after() {
    for codec in [CompressionType::ZSTD, CompressionType::LZ4_FRAME] {
        let honest = stream(&[zeros(0, 1, 1_234_567)], compressed(codec));
        let at = honest.windows(8).rposition(|bytes| bytes == 1_234_567i64.to_le_bytes()).unwrap();
        let declaring =
            |size: i64| Bytes::from([&honest[..at], &size.to_le_bytes(), &honest[at + 8..]].concat());
        assert_too_large(declaring(i64::MAX), "decompressed");
        for size in [-2, 100] {
            assert_refused(decode_batch(Format::Arrow, declaring(size)), Code::BadRequest, "malformed Arrow");
        }
    }
}

#[test]
fn repeats_of_a_dictionary_entry_or_a_view_count_in_full() {
    let (count, megabyte) = (60_000, "x".repeat(1 << 20));
    let view = make_view(megabyte.as_bytes(), 0, 0);
    let views = BinaryViewArray::new(vec![view; count].into(), vec![Buffer::from(megabyte.as_bytes())], None);
    for bodies in [repeated(&megabyte, count), Arc::new(views)] {
        let events = one_list(structs(vec![("kind", repeated("k", count)), ("body", bodies)]));
        assert_too_large(stream(&[roots(0, "events", events)], Default::default()), "nodes[0]: a batch");
    }

    let mut keys = StringViewBuilder::new();
    let block = keys.append_block(Buffer::from(megabyte.as_bytes()));
    (0..10).for_each(|_| keys.try_append_view(block, 0, 1 << 20).unwrap());
    assert_too_large(stream(&[roots(0, "key", Arc::new(keys.finish()))], Default::default()), "nodes[0].key");
}

#[test]
fn the_size_of_repeats_is_known_before_they_are_unpacked() {
    let (count, text) = (300, "x".repeat(16_000));
    let view = make_view(text.as_bytes(), 0, 0);
    let views = BinaryViewArray::new(vec![view; count].into(), vec![Buffer::from(text.as_bytes())], None);
    let plain = |text: &str, count| Arc::new(StringArray::from(vec![text; count])) as ArrayRef;
    let events = |bodies| {
        let times = Arc::new(Int64Array::from_iter_values((0..count as i64).map(|time| -time.pow(7))));
        one_list(structs(vec![("kind", plain("k", count)), ("time", times), ("body", bodies)]))
    };
    let items = structs(vec![("kind", plain("k", 1)), ("body", plain(&text, 1))]);
    let item = Arc::new(Field::new_list_field(items.data_type().clone(), true));
    let lists = ListViewArray::new(item, vec![0; count].into(), vec![1; count].into(), items, None);
    for (column, values) in [
        ("events", events(repeated(&text, count))),
        ("events", events(Arc::new(views))),
        ("events", Arc::new(lists)),
        ("key", repeated(&text[..1000], count)),
    ] {
        for options in [Default::default(), compressed(CompressionType::ZSTD)] {
            let body = stream(&[roots(0, column, values.clone())], options);
            let size = decoded_size(Format::Arrow, &body).unwrap();
            assert_eq!(size, decode_batch(Format::Arrow, body).unwrap().payloads.byte_len());
        }
    }
}

#[test]
fn lists_that_share_their_items_count_in_full() {
    let (nodes, events) = (60_000, 60_000);
    let items =
        structs(vec![("kind", repeated("a long kind", events)), ("body", repeated("and a body", events))]);
    let item = Arc::new(Field::new_list_field(items.data_type().clone(), true));
    let lists =
        ListViewArray::new(item, vec![0; nodes].into(), vec![events as i32; nodes].into(), items, None);
    assert_too_large(stream(&[roots(0, "events", Arc::new(lists))], Default::default()), "a batch");
}

#[test]
fn small_deltas_cannot_copy_a_large_dictionary_without_end() {
    let large = "x".repeat(4 << 20);
    let values = StringArray::from_iter_values([large].into_iter().chain((0..300).map(|n| n.to_string())));
    let keys = |id: usize| DictionaryArray::new(Int16Array::from(vec![1]), Arc::new(values.slice(0, id + 2)));
    let batches: Vec<_> = (0..299).map(|id| roots(id as u64, "key", Arc::new(keys(id)))).collect();
    let options = IpcWriteOptions::default().with_dictionary_handling(DictionaryHandling::Delta);
    assert_too_large(stream(&batches, options), "deltas");
}
