//! Reads the small JSON body of a request.

use serde::de::DeserializeOwned;

use crate::error::bad_request;
use crate::{Error, Result};

/// Of each end of serde's message. Its middle may quote any amount of the body.
const SHOWN_BYTES: usize = 120;

pub fn parse_request<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    serde_json::from_slice(body).map_err(|error| refusal(error).at("the request body"))
}

pub(crate) fn refusal(error: serde_json::Error) -> Error {
    let mut message = error.to_string();
    if message.len() > 2 * SHOWN_BYTES {
        let [start, end] =
            [SHOWN_BYTES, message.len() - SHOWN_BYTES].map(|at| message.floor_char_boundary(at));
        message.replace_range(start..end, "...");
    }
    bad_request(message)
}
