//! Makes a path's record batch out of columns that were compressed apart, and leaves every buffer as it is.
//!
//! Arrow compresses each buffer by itself, and a message's header says where each one lies. So replies with
//! different filters can share the same ids and keys, and only need a header of their own.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow_array::cast::AsArray;
use arrow_array::types::{Int64Type, UInt32Type, UInt64Type};
use arrow_array::{Array, ArrayRef, RecordBatch, UInt64Array};
use arrow_buffer::Buffer as PlainBuffer;
use arrow_data::ArrayData;
use arrow_ipc::{
    BodyCompression, BodyCompressionArgs, Buffer, CompressionType, FieldNode, Message, MessageArgs,
};
use arrow_ipc::{MessageHeader, MetadataVersion, RecordBatchArgs};
use arrow_schema::{Schema, SchemaRef};
use bytes::Bytes;
use flatbuffers::FlatBufferBuilder;

use super::frames::{Frames, PREFIX};
use super::{compact, progression, schema, write};
use crate::payloads::put_event;
use crate::{Format, NodeId, Payloads, Rows, compression, limits};

const ALIGNMENT: usize = 8;
/// In place of a buffer's length.
const NOT_COMPRESSED: i64 = -1;
/// Of all three groups, in the compact format.
const MOST_BUFFERS: usize = 20;

/// Neighbouring columns of a path's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Group {
    /// With their depths.
    Ids,
    Keys,
    Events,
}

impl Group {
    /// In the order of the columns.
    pub const ALL: [Group; 3] = [Group::Ids, Group::Keys, Group::Events];

    /// How many fields it has with their children, and how many buffers.
    fn size(self) -> (usize, usize) {
        match self {
            Group::Ids => (2, 4),
            Group::Keys => (1, 3),
            Group::Events => (5, 11),
        }
    }

    fn schema(self) -> SchemaRef {
        static SCHEMAS: LazyLock<[SchemaRef; 3]> = LazyLock::new(|| {
            [0..2, 2..3, 3..4].map(|fields| Arc::new(Schema::new(&schema::REPLY.fields()[fields])))
        });
        SCHEMAS[self as usize].clone()
    }
}

/// One group for some rows, compressed.
#[derive(Clone, Debug)]
pub struct Columns {
    rows: i64,
    fields: Arc<[FieldNode]>,
    /// Within `body`, whose length is a multiple of the alignment.
    buffers: Arc<[Buffer]>,
    body: Bytes,
}

impl Columns {
    /// In the compact format each row becomes a run of its own, so that it goes with the same keys and events.
    ///
    /// # Panics
    /// If the bodies pass 2 GiB.
    pub fn encode(format: Format, group: Group, rows: &Rows) -> Columns {
        Columns::compress(&match group {
            Group::Ids if format == Format::Compact => compact::runs_of_one(rows),
            Group::Ids => rows.depths_and_ids(),
            Group::Keys => vec![write::keys(&rows.payloads)],
            Group::Events => vec![write::events(&rows.payloads)],
        })
    }

    /// Arrow's own writer cannot be given a [`progression`], and costs more than a short part's compression.
    fn compress(arrays: &[ArrayRef]) -> Columns {
        let (mut fields, mut plain, mut body) = (Vec::new(), Vec::new(), Vec::new());
        arrays.iter().for_each(|array| flatten(&array.to_data(), &mut fields, &mut plain));
        let append = |plain: &PlainBuffer| {
            let start = body.len();
            put_compressed(&mut body, plain);
            let buffer = Buffer::new(start as i64, (body.len() - start) as i64);
            body.resize(body.len().next_multiple_of(ALIGNMENT), 0);
            buffer
        };
        let buffers = plain.iter().map(append).collect();
        Columns {
            rows: fields[0].length(),
            fields: fields.into(),
            buffers,
            body: Bytes::copy_from_slice(&body),
        }
    }

    /// Takes a group out of a message in standard Arrow that has all the groups, only ids and keys, or only events.
    pub fn of(message: Bytes, group: Group) -> Option<Columns> {
        Columns::cut(message, |fields, buffers| {
            let (own_fields, own_buffers) = group.size();
            let (field, buffer) = match group {
                Group::Ids => (0, 0),
                Group::Keys => Group::Ids.size(),
                Group::Events => (fields.checked_sub(own_fields)?, buffers.checked_sub(own_buffers)?),
            };
            Some((field..field + own_fields, buffer..buffer + own_buffers))
        })
    }

    /// `choose` is told how many fields and buffers there are.
    fn cut(
        mut message: Bytes,
        choose: impl Fn(usize, usize) -> Option<(Range<usize>, Range<usize>)>,
    ) -> Option<Columns> {
        let frame = Frames::default().next(&mut message).ok()??;
        let batch = frame.header().ok()?.header_as_record_batch()?;
        batch.compression().filter(|compression| compression.codec() == CompressionType::ZSTD)?;
        let (fields, buffers): (Vec<FieldNode>, Vec<Buffer>) =
            (batch.nodes()?.iter().copied().collect(), batch.buffers()?.iter().copied().collect());
        let (own_fields, own_buffers) = choose(fields.len(), buffers.len())?;
        let (buffers, body) = (buffers.get(own_buffers)?, frame.body());
        let (start, last) = (buffers.first()?.offset(), buffers.last()?);
        let end =
            usize::try_from(last.offset().checked_add(last.length())?).ok()?.next_multiple_of(ALIGNMENT);
        let moved = |buffer: &Buffer| Buffer::new(buffer.offset().wrapping_sub(start), buffer.length());
        Some(Columns {
            rows: batch.length(),
            fields: fields.get(own_fields)?.into(),
            buffers: buffers.iter().map(moved).collect(),
            body: body.slice_ref(body.get(start.try_into().ok()?..end)?),
        })
    }

    pub fn rows(&self) -> usize {
        self.rows as usize
    }

    /// With the header of the message that it was cut from.
    pub fn memory_bytes(&self) -> usize {
        self.body.len()
            + size_of::<Self>()
            + 3 * (size_of_val(&self.fields[..]) + size_of_val(&self.buffers[..]))
    }

    /// One message with these groups, as its header and then each one's bytes, which are not copied.
    ///
    /// # Panics
    /// If they differ in their number of rows.
    pub fn join(groups: &[&Columns]) -> Vec<Bytes> {
        assert!(groups.iter().all(|group| group.rows == groups[0].rows), "the columns are of other rows");
        let (mut fields, mut buffers, mut body_bytes) =
            (Vec::with_capacity(MOST_BUFFERS), Vec::with_capacity(MOST_BUFFERS), 0);
        for group in groups {
            fields.extend_from_slice(&group.fields);
            let moved = |buffer: &Buffer| Buffer::new(buffer.offset() + body_bytes, buffer.length());
            buffers.extend(group.buffers.iter().map(moved));
            body_bytes += group.body.len() as i64;
        }
        let mut builder = FlatBufferBuilder::with_capacity(1024);
        let compression = BodyCompressionArgs { codec: CompressionType::ZSTD, ..Default::default() };
        let batch = RecordBatchArgs {
            length: groups[0].rows,
            nodes: Some(builder.create_vector(&fields)),
            buffers: Some(builder.create_vector(&buffers)),
            compression: Some(BodyCompression::create(&mut builder, &compression)),
            variadicBufferCounts: None,
        };
        let message = MessageArgs {
            version: MetadataVersion::V5,
            header_type: MessageHeader::RecordBatch,
            header: Some(arrow_ipc::RecordBatch::create(&mut builder, &batch).as_union_value()),
            bodyLength: body_bytes,
            custom_metadata: None,
        };
        let message = Message::create(&mut builder, &message);
        builder.finish(message, None);
        let padded = builder.finished_data().len().next_multiple_of(ALIGNMENT);
        let mut header = Vec::with_capacity(PREFIX + padded);
        header.extend([u32::MAX, padded as u32].into_iter().flat_map(u32::to_le_bytes));
        header.extend_from_slice(builder.finished_data());
        header.resize(PREFIX + padded, 0);
        [header.into()].into_iter().chain(groups.iter().map(|group| group.body.clone())).collect()
    }

    /// Gives a path's message, whose nodes must follow one another, the column of parents that other replies have.
    pub fn with_parents(message: Bytes, first_parent: Option<NodeId>) -> Option<Vec<Bytes>> {
        let [ids, keys, events] = Group::ALL.map(|group| Columns::of(message.clone(), group));
        let (_, own_ids) = ids.as_ref()?.ids()?;
        let parents = [first_parent].into_iter().chain(own_ids.split_last()?.1.iter().copied().map(Some));
        let parents = Columns::compress(&[Arc::new(UInt64Array::from_iter(parents))]);
        Some(Columns::join(&[&ids?, &parents, &keys?, &events?]))
    }

    /// Of [`Group::Ids`] in standard Arrow: the depths and the ids.
    pub fn ids(&self) -> Option<(Vec<u32>, Vec<NodeId>)> {
        let batch = self.decode(Group::Ids)?;
        let depths = batch.column(0).as_primitive::<UInt32Type>().values().to_vec();
        Some((depths, batch.column(1).as_primitive::<UInt64Type>().values().to_vec()))
    }

    /// Of [`Group::Keys`]: shows each node's key to `take`.
    pub fn keys(&self, take: impl FnMut(Option<&str>)) -> Option<()> {
        self.decode(Group::Keys).map(|batch| batch.column(0).as_string::<i32>().iter().for_each(take))
    }

    /// Of [`Group::Events`]: the nodes, with only the events of the kinds that `keep` accepts.
    pub fn events(&self, keep: impl Fn(&[u8]) -> bool) -> Option<Payloads> {
        let batch = self.decode(Group::Events)?;
        let lists = batch.column(0).as_list::<i32>();
        let events = lists.values().as_struct();
        let (kinds, bodies) = (events.column(0).as_string::<i32>(), events.column(2).as_binary::<i32>());
        let times = events.column(1).as_primitive::<Int64Type>();
        let bytes = kinds.value_data().len() + bodies.value_data().len() + 12 * events.len() + lists.len();
        let (mut payloads, mut node) = (Payloads::with_capacity(lists.len(), bytes), Vec::new());
        for ends in lists.value_offsets().windows(2) {
            node.clear();
            for event in ends[0] as usize..ends[1] as usize {
                let kind =
                    Some(kinds.value(event).as_bytes()).filter(|kind| kind.len() <= limits::KIND_BYTES)?;
                if keep(kind) {
                    put_event(
                        &mut node,
                        kind,
                        times.is_valid(event).then(|| times.value(event)),
                        bodies.value(event),
                    );
                }
            }
            payloads.push_encoded(None, &node);
        }
        Some(payloads)
    }

    fn decode(&self, group: Group) -> Option<RecordBatch> {
        let header = Columns::join(&[self]).swap_remove(0);
        let batch = arrow_ipc::root_as_message(&header[PREFIX..]).ok()?.header_as_record_batch()?;
        let (body, version) = (self.body.clone().into(), MetadataVersion::V5);
        arrow_ipc::reader::read_record_batch(
            &body,
            batch,
            group.schema(),
            &Default::default(),
            None,
            &version,
        )
        .ok()
    }
}

/// In the order of a message. An array without nulls leaves out the bits that mark them.
fn flatten(array: &ArrayData, fields: &mut Vec<FieldNode>, buffers: &mut Vec<PlainBuffer>) {
    assert_eq!(array.offset(), 0, "our own arrays are not sliced");
    fields.push(FieldNode::new(array.len() as i64, array.null_count() as i64));
    buffers.push(array.nulls().map(|nulls| nulls.inner().sliced()).unwrap_or_default());
    buffers.extend_from_slice(array.buffers());
    array.child_data().iter().for_each(|child| flatten(child, fields, buffers));
}

/// A buffer that is not empty begins with its length.
fn put_compressed(body: &mut Vec<u8>, plain: &[u8]) {
    if !plain.is_empty() {
        let frame = progression::compress(plain).unwrap_or_else(|| compression::compress(plain));
        let (length, bytes) = if frame.len() < plain.len() {
            (plain.len() as i64, &frame[..])
        } else {
            (NOT_COMPRESSED, plain)
        };
        body.extend(length.to_le_bytes());
        body.extend_from_slice(bytes);
    }
}
