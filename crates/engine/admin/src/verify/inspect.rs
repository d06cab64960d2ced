//! `rootline inspect`: checks one object by itself.

use bytes::Bytes;
use rootline_protocol::Result;

/// Describes any object that Rootline stores, and checks its checksums on the way.
pub fn inspect(object: Bytes) -> Result<String> {
    crate::format::inspect::inspect(object.clone())
        .or_else(|error| crate::runs::cells::format::describe(&object).ok_or(error))
}
