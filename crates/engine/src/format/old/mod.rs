//! Reads the records of earlier formats. The next swap writes one in today's format.

pub mod log_end;
pub(super) mod manifest;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// For a record that has only gained fields at its end, which then have the values `added`.
pub fn extended<T: DeserializeOwned>(fields: &[u8], added: impl Serialize) -> Option<T> {
    postcard::from_bytes(&postcard::to_extend(&added, fields.to_vec()).ok()?).ok()
}
