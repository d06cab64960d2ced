//! Trees: the `directory` leads from a name to its `tree`, `lifecycle` creates and drops one, and `dropping`
//! stops a dropped one's writers. `closing` ends the appends of one that stays. A `snapshot` is a whole tree at one
//! moment, and `ties` show if that lacks a parent. Such `orphans` are kept out of runs, and answers rest only on
//! `rooted` pieces. Ingest nodes ask a partition's `owners` about it.

mod bulk;
mod closing;
mod damaged;
mod directory;
mod dropping;
mod latest;
pub mod lifecycle;
mod orphans;
mod outdated_ties;
mod owners;
mod pruned;
mod rooted;
mod series;
mod snapshot;
mod spread;
mod ties;
mod tree;
mod untied;
mod used_names;
mod written;

pub use damaged::incarnation_if_damaged;
pub use directory::{Catalog, Freshness, unknown_tree};
pub use outdated_ties::is_outdated;
pub use owners::{OWNER_PATIENCE, is_moving, unexpected_reply};
pub use series::has_streams_to_end;
pub use snapshot::{Cut, History, Snapshot};
pub use tree::Tree;
pub use used_names::{load_descriptor, note_name, noted_incarnation};
