//! A regular expression on bytes, compiled within the limits.

use std::hash::{Hash, Hasher};
use std::str::FromStr;

use regex::bytes::{Regex, RegexBuilder};

use crate::error::bad_request;
use crate::{Code, Error, Result, limits, rules};

/// Two are equal if their text is.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Pattern(Regex);

impl Pattern {
    /// In the syntax of the `regex` crate.
    pub fn new(text: &str) -> Result<Self> {
        rules::at_most(text.len(), limits::REGEX_BYTES, "a regular expression", "bytes")?;
        match RegexBuilder::new(text).size_limit(limits::COMPILED_REGEX_BYTES).build() {
            Ok(regex) => Ok(Pattern(regex)),
            Err(regex::Error::CompiledTooBig(limit)) => Err(Code::TooLarge.error(format!(
                "it compiles to over {limit} bytes; repeat less, or start it with (?-u) for ASCII classes"
            ))),
            // The lines before the last draw the pattern.
            Err(error) => {
                let cause = error.to_string();
                let cause = cause.lines().last().unwrap_or_default().trim_start_matches("error: ");
                Err(bad_request(format!("not a regular expression: {cause}")))
            }
        }
    }

    pub fn as_str(&self) -> &str {
        self.0.as_str()
    }

    pub fn is_match(&self, body: &[u8]) -> bool {
        self.0.is_match(body)
    }
}

impl FromStr for Pattern {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Pattern::new(text)
    }
}

impl TryFrom<String> for Pattern {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        Pattern::new(&text)
    }
}

impl From<Pattern> for String {
    fn from(pattern: Pattern) -> String {
        pattern.as_str().to_owned()
    }
}

impl PartialEq for Pattern {
    fn eq(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
    }
}

impl Eq for Pattern {}

impl Hash for Pattern {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.as_str().hash(state);
    }
}
