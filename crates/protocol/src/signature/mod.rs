//! Groups crashes into bugs: from a crash's body to a text that all crashes of its bug share, and that text's hash.
//!
//! ```text
//! body ──► the user's `rules` ──► its `json` fields, a `runtime`'s `report`, or a `log`'s worst lines ──► `mask` ──► text
//! ```
//!
//! Users keep signatures in marks and tickets. So a change to a released step needs a new [`Steps`], and the old ones stay.
//! Those of format 11 are format 10's with a `revision`, and the `latest` wrap both.

mod abridge;
mod closing;
mod json;
mod json_items;
mod json_lines;
mod latest;
mod lists;
mod log;
mod mask;
mod message;
mod prefix;
mod property;
mod rank;
mod report;
mod revision;
mod rules;
mod runtime;
mod test_runners;
#[cfg(test)]
mod tests;
mod v1;

use std::fmt;
use std::str::FromStr;

pub use latest::lines;
pub use rules::{Naming, Rule, Rules, Steps};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{bad_request, quoted};
use crate::{Error, Result};

/// A pattern that is compiled at its first use.
macro_rules! pattern {
    ($($part:literal)+) => {{
        static COMPILED: std::sync::LazyLock<regex::Regex> =
            std::sync::LazyLock::new(|| regex::Regex::new(concat!($($part),+)).expect("it is a valid pattern"));
        &*COMPILED
    }};
}
use pattern;

/// The name of a bug: 16 hexadecimal digits.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9a-f]{16}$")]
pub struct Signature(pub u64);

impl Signature {
    /// Of a text from [`Rules::text`].
    pub fn of(text: &str) -> Signature {
        Signature(xxh3_64(text.as_bytes()))
    }
}

impl fmt::Display for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for Signature {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_whole = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        u64::from_str_radix(text, 16).ok().filter(|_| is_whole).map(Signature).ok_or_else(|| {
            bad_request(format!("{} is not a signature, which has 16 hexadecimal digits", quoted(text)))
        })
    }
}

impl From<Signature> for String {
    fn from(signature: Signature) -> String {
        signature.to_string()
    }
}

impl TryFrom<String> for Signature {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}
