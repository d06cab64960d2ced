//! The bytes of every stored object. `docs/internals/formats.md` draws the layouts.

pub mod acks;
pub mod archive;
pub mod backup;
pub mod ballast;
pub mod block;
pub mod bug_table;
pub mod card;
pub mod cell_runs;
pub mod changes;
pub mod checkpoint;
pub mod contents;
pub mod descriptor;
pub mod epoch;
pub mod excerpt;
pub mod file;
pub mod findings;
pub mod inspect;
pub mod jobs;
pub mod keys;
pub mod labels;
pub mod levels;
pub mod life;
pub mod manifest;
pub mod names;
pub mod old;
mod packed_rows;
mod parts;
pub mod placement;
pub mod project;
pub mod record;
pub mod roster;
pub mod rows;
pub mod scratch;
pub mod slot;
pub mod soundness;
pub mod span;
pub mod span_file;
pub mod span_row;
pub mod spine;
pub mod stamps;
pub mod stream_name;
pub mod table;
pub mod table_merges;
pub mod tally;
pub mod ties;
pub mod watermark;
pub mod witness;

/// The version of the slots and files that this program writes.
pub const LATEST: u16 = 4;
/// The version of the objects and messages that no later format has changed.
pub const VERSION: u16 = 1;

/// What follows a magic number and a version, unless that is later than `latest`.
fn after_header(bytes: &[u8], magic: [u8; 4], latest: u16) -> Option<&[u8]> {
    let (version, rest) = bytes.strip_prefix(&magic)?.split_first_chunk()?;
    (1..=latest).contains(&u16::from_le_bytes(*version)).then_some(rest)
}
