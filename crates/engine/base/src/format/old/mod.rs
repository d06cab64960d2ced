//! Reads the records of earlier formats. The next swap writes one in today's format.
//!
//! What else they stored is read in place, since runs are never rewritten:
//!
//! | formats | stored | read in |
//! |---|---|---|
//! | 1, 2 | **Counted** streams, with no rows. Partition P opened them in bank P, in order from the descriptor's first, each at sequence 0 | `ingest/numbering` |
//! | 1, 2 | Links of form 2: bank, stream and sequence | `skiptree/ancestry` |
//! | 1, 2 | Runs with no stamps, excerpts or rows for children, and totals whose `kinds_truncated` means that counts were dropped | `stamps`, `tally` |
//! | 1 to 3 | Slots in the epoch `0, 0, 0` | `file` |
//! | 1 to 3 | Pages of whole rows, with each number less that of the row before, and no final 0 | `rows` |
//! | 3 | Tables of young runs, ripe segments and levels, which all read as runs | `table` |
//! | 4 | For a key, the row: the first number of its term, 0, the id | `rows` |
//! | 1 to 7 | A log in each partition's folder. From format 4 on, a commit's voucher has its writer's witness and count | `partition/old_log` |
//! | 1 to 7 | **Untied** slots, with no list of ties. A job rebuilds those, and gives a lost parent's tie the epoch 2^64 − 1 | `catalog/untied` |

pub(super) mod findings;
pub(super) mod life;
pub mod log_end;
pub(super) mod manifest;
pub(super) mod project;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// For a record that has only gained fields at its end, which then have the values `added`.
pub fn extended<T: DeserializeOwned>(fields: &[u8], added: impl Serialize) -> Option<T> {
    postcard::from_bytes(&postcard::to_extend(&added, fields.to_vec()).ok()?).ok()
}
