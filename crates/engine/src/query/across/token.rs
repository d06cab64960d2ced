//! Cursors, `since` and an export's parts, as text that clients hand back. They hold no state of any node.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use rootline_protocol::{Code, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::base::wire::{frame, unframe};
use crate::catalog::Tree;

/// Its first letter keeps a command line from taking a token for an option.
#[derive(Clone, Copy)]
pub struct Parameter(char, &'static str);

pub const CURSOR: Parameter = Parameter('c', "cursor");
pub const CHILDREN: Parameter = Parameter('k', "cursor");
pub const SINCE: Parameter = Parameter('s', "since");
pub const PART: Parameter = Parameter('p', "part");

impl Parameter {
    pub fn write(self, tree: &Tree, value: &impl Serialize) -> String {
        let bytes = postcard::to_stdvec(&(tree.id, value)).expect("a token is plain data");
        format!("{}{}", self.0, BASE64_URL_SAFE_NO_PAD.encode(frame(bytes)))
    }

    pub fn read<T: DeserializeOwned>(self, tree: &Tree, text: &str) -> Result<T> {
        let bytes = text.strip_prefix(self.0).and_then(|text| BASE64_URL_SAFE_NO_PAD.decode(text).ok());
        match bytes.and_then(|bytes| postcard::from_bytes::<(u64, T)>(unframe(&bytes)?).ok()) {
            Some((id, value)) if id == tree.id => Ok(value),
            Some(_) => Err(self.refuse("is from another tree, which may have had this name")),
            None => Err(self.refuse("is not one that this call returned")),
        }
    }

    /// For a token from a store that has since been restored to an earlier state.
    pub fn is_ahead(self) -> rootline_protocol::Error {
        self.refuse("names appends that this tree does not have")
    }

    fn refuse(self, cause: &str) -> rootline_protocol::Error {
        Code::BadRequest.error(format!("parameter {}: {cause}", self.1))
    }
}
