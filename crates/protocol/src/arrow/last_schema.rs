//! Remembers the schema of the last append that this thread decoded.
//!
//! A writer starts every batch with the same bytes, and checking them costs more than a small batch's nodes do.

use std::cell::RefCell;

use arrow_schema::SchemaRef;
use bytes::{Buf, Bytes};

/// A usual schema's message takes a tenth of this.
const MESSAGE_BYTES: usize = 8 << 10;

thread_local! {
    static LAST: RefCell<Option<(Vec<u8>, SchemaRef)>> = const { RefCell::new(None) };
}

/// `schema` is what the whole `message` was checked and converted to.
pub(super) fn remember(message: &[u8], schema: &SchemaRef) {
    if message.len() <= MESSAGE_BYTES {
        LAST.set(Some((message.to_vec(), schema.clone())));
    }
}

/// Takes the remembered message off the start of `stream`, if it is there.
pub(super) fn skip(stream: &mut Bytes) -> Option<SchemaRef> {
    LAST.with_borrow(|last| {
        let (message, schema) = last.as_ref().filter(|(message, _)| stream.starts_with(message))?;
        stream.advance(message.len());
        Some(schema.clone())
    })
}
