//! Nodes as an Arrow IPC stream.
//!
//! `arrow-ipc` encodes and decodes single messages. The stream around them is handled here, because
//! its stream readers take a stream cut between messages as complete and put no cap on decompression.

mod columns;
pub(crate) mod compact;
mod frames;
mod last_schema;
mod page;
mod plain;
mod progression;
mod read;
mod schema;
mod sizes;
mod splice;
mod usual;
mod write;

pub(crate) use frames::{END_MARKER, message_length};
pub(crate) use read::Reader;
pub(crate) use sizes::declared_size;
pub use splice::{Columns, Group};
pub(crate) use write::{forest_opening, reply_opening, write_batch, write_part, write_plain_part};

use crate::Error;
use crate::error::bad_request;

fn malformed(cause: impl std::fmt::Display) -> Error {
    let cause = cause.to_string();
    let first_line = cause.lines().next().unwrap_or_default();
    let shown = &first_line[..first_line.floor_char_boundary(300)];
    bad_request(format!("malformed Arrow: {}", shown.replace(char::is_control, " ")))
}
