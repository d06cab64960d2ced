//! How a pruning's scratch files begin. Only the release that wrote one reads the rest.

use crate::base::wire::unframe;

/// A record of a run that has been written anew.
pub const REWRITTEN: [u8; 4] = *b"RLRW";
/// Frames follow, each with ids that wait for their run.
pub const SPILL: [u8; 4] = *b"RLPE";

pub fn describe(object: &[u8]) -> Option<String> {
    let content = match *object.first_chunk()? {
        REWRITTEN => unframe(object).map(|_| "the record of a rewritten run")?,
        SPILL => "ids that wait for their runs",
        _ => return None,
    };
    Some(format!("a pruning's scratch file of {} bytes, with {content}\n", object.len()))
}
