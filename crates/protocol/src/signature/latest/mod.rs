//! The latest steps. They wrap the readers of format 10, which know some runtimes well and give up in silence on the rest.
//!
//! ```text
//!                                   ┌──► the readers ──► text ──┐
//! body ──► `envelope` ──► `property`┤                           ├──► text, with the frames that it lacks, and its `lines`
//!                                   └──► `stacks` of any format ┘
//! ```
//!
//! **Doubt splits.** Frames are known by their look and not by their tool, and each stack that no reader has explained adds
//! to the text.

mod envelope;
pub mod lines;
mod property;
mod stacks;

use std::borrow::Cow;

use regex::Captures;

use super::{abridge, pattern, revision};
use stacks::Stacks;

/// Masked.
pub fn text(body: &str) -> String {
    let printed = envelope::opened(body);
    property::text(&without_inputs(&printed), failure)
}

fn failure(log: &str) -> String {
    let mut stacks = Stacks::default();
    let rest = stacks.take_from(log);
    let rest = abridge::to(rest.as_bytes(), abridge::READ_BYTES);
    stacks.complete(&revision::with_headers(&rest))
}

/// Python shows data that is no text as `b'\xa3J'`.
fn without_inputs(log: &str) -> Cow<'_, str> {
    let literal = pattern!(r#"(?-u:\b)b('([^'\\\n]|\\.)*'|"([^"\\\n]|\\.)*")"#);
    literal.replace_all(log, |found: &Captures| match found[0].contains("\\x") {
        true => "b'0'".to_owned(),
        false => found[0].to_owned(),
    })
}
