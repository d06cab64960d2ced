//! Questions that look down and across a tree.
//!
//! Most take a snapshot, and then:
//!
//! ```text
//! sources ──► scan ──► hits ──► sieve ──► search, counts, outcomes or export
//! ```
//!
//! `sources` names the blocks that may matter, from index rows, by listing files, or from a small subtree's
//! `descendants`. `scan` reads their heads and
//! bodies, or a file's excerpt in place of both, and gives the matching nodes as `hits`. The `sieve` keeps those
//! that are in the right place: `line` finds where a hit's path leaves a given one, and `precursors` what comes
//! earlier on it. Both remember what they learn about ancestors, which most hits share.
//!
//! A large scan is `spread` over all query nodes, each of which runs these same steps on some parts of the snapshot.
//!
//! `sql` lets another process scan the `tables` of one snapshot, and ask for the `nearest` ancestors among some nodes.
//!
//! `children` and `union` start from given nodes, and need no snapshot.

mod census;
mod children;
mod counts;
mod descendants;
mod distinct;
mod export;
mod hits;
mod kept_parents;
mod keyed;
mod large;
mod last_events;
mod line;
mod matches;
mod memo;
mod nearest;
mod outcomes;
mod page;
mod pieces;
mod precursors;
mod reply;
mod run_ends;
mod scan;
mod search;
mod sieve;
mod sources;
mod spread;
mod sql;
mod survey;
mod sweep;
mod tables;
mod token;
mod turning_point;
mod union;
mod union_parts;
mod unsent;

pub use children::children;
pub use counts::counts;
pub use export::{export, export_plan};
pub use hits::Hits;
pub use last_events::LastEvents;
pub use outcomes::outcomes;
pub use reply::Chunks;
pub use scan::{Scan, Wanted};
pub use search::search;
pub use sources::{all_blocks, events_of};
pub use spread::{Outputs, Spreading, answer};
pub use sql::{Evaluate, Evaluator, sql};
pub use survey::Survey;
pub use tables::{Reduce, StartReducing, Tables};
pub use union::union;
