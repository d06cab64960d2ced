//! The body of an append.

use bytes::Bytes;

use crate::collector::{Collector, Side};
use crate::error::bad_request;
use crate::{Batch, Format, Received, Result, arrow, compact_batch, json, limits, rules};

/// Decodes a whole request body. The batch passes [`Batch::validate`].
pub fn decode_batch(format: Format, body: Bytes) -> Result<Batch> {
    receive_batch(format, body).map(Received::into_batch)
}

/// The same for the node that will store it.
pub fn receive_batch(format: Format, body: Bytes) -> Result<Received> {
    rules::at_most(body.len(), limits::REQUEST_BYTES, "a request body", "bytes")?;
    check_format(format, &body)?;
    let mut nodes = Collector::new(Side::Append);
    match format {
        Format::Json => json::read_nodes(&body, &mut nodes)?,
        Format::Arrow => arrow::Reader::read_append(body, &mut nodes)?,
        Format::Compact => return compact_batch::read(&body),
    }
    nodes.into_batch().map(Received::from)
}

/// The same for JSON that is too large to hold, as it arrives. It is slower, and the caller bounds its length.
pub fn decode_arriving_json(start: Bytes, rest: impl std::io::Read) -> Result<Batch> {
    check_format(Format::Json, &start)?;
    let mut nodes = Collector::new(Side::Append);
    json::read_arriving_nodes(start, rest, &mut nodes)?;
    nodes.into_batch()
}

/// What a body's headers say of its size.
pub struct Declared {
    /// Of its text, or of its Arrow buffers once decompressed.
    pub bytes: usize,
    /// It has dictionaries or views, so only [`decoded_size`] tells how large the batch is.
    pub may_repeat: bool,
}

/// Unpacks nothing.
pub fn declared_size(format: Format, body: &Bytes) -> Result<Declared> {
    check_format(format, body)?;
    match format {
        Format::Json => Ok(Declared { bytes: body.len(), may_repeat: false }),
        Format::Arrow => arrow::declared_size(body.clone()),
        Format::Compact => Ok(Declared { bytes: compact_batch::declared_bytes(body)?, may_repeat: false }),
    }
}

/// The larger of the declared size and the batch's. Finding it takes no more memory than the declared size.
pub fn decoded_size(format: Format, body: &Bytes) -> Result<usize> {
    let (declared, mut nodes) = (declared_size(format, body)?, Collector::measuring());
    if declared.may_repeat {
        arrow::Reader::read_append(body.clone(), &mut nodes)?;
    }
    Ok(declared.bytes.max(nodes.measured_bytes()))
}

/// Names the formats that get sent by mistake, where a decoder could only say that a byte is wrong.
fn check_format(format: Format, body: &[u8]) -> Result<()> {
    let mistake = match (format, body) {
        (Format::Arrow | Format::Compact, []) => "is empty",
        (_, [b'A', b'R', b'R', b'O', b'W', b'1', ..]) => "has Arrow's file format; send its stream format",
        (_, [b'P', b'A', b'R', b'1', ..]) => "is Parquet; send JSON or an Arrow IPC stream",
        (_, [0x1f, 0x8b, ..] | [0x28, 0xb5, 0x2f, 0xfd, ..]) => {
            "is compressed as a whole; to compress, send Arrow with LZ4 or ZSTD buffers"
        }
        (_, [0xff, 0xfe, ..] | [0xfe, 0xff, ..]) => "is UTF-16; send UTF-8",
        (Format::Arrow, [b'{', ..]) => "looks like JSON, but its Content-Type names Arrow",
        (Format::Json, [0xff, 0xff, 0xff, 0xff, ..]) => {
            "is not JSON; for Arrow, send Content-Type: application/vnd.apache.arrow.stream"
        }
        (Format::Json | Format::Arrow, _) if body.starts_with(&compact_batch::MAGIC) => {
            "is a compact batch; send Content-Type: application/vnd.rootline.compact-batch"
        }
        _ => return Ok(()),
    };
    Err(bad_request(format!("the body {mistake}")))
}

/// Encodes without checking the limits. Arrow buffers are left uncompressed.
pub fn encode_batch(format: Format, batch: &Batch) -> Vec<u8> {
    match format {
        Format::Json => json::write_batch(batch),
        Format::Arrow => arrow::write_batch(batch, false),
        Format::Compact => compact_batch::write(batch),
    }
}

/// Arrow with ZSTD buffers, for a network that is scarcer than CPU.
pub fn encode_compressed_batch(batch: &Batch) -> Vec<u8> {
    arrow::write_batch(batch, true)
}
