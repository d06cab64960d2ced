//! Packs: copies of paths, in path order, so that a query reads dozens of ranges instead of thousands.
//!
//! Ingest cuts every path into **stretches** of at least eight blocks, at nodes called **anchors**. A path
//! that goes on for eight blocks below an anchor **marks** it: that anchor is on a trunk, and worth a pack.
//! The many short branches that never get that far cost nothing.
//!
//! ```text
//! root ──── A ──── B ──── C ──── D ──── E ── leaf       A to D are marked; E is not yet
//! tier 0   [A]    [B]           [D]
//! tier 1   [─────── C ───────]                          C drew a higher tier and absorbed A and B
//! ```
//!
//! The leaf's block names `D`. The pack index gives `D`'s address, and its head holds the **route**: the
//! addresses of all the packs above it, here just `C`. Only the stretches below `D` come from blocks.
//!
//! What always holds:
//! - Packs are derived data. A query that finds none, or a damaged one, reads blocks and gives the same answer.
//! - A pack never moves, so merging invalidates no cache, and every path through it shares its bytes.
//! - The pack index is a partition without a log. Its rows are merged and collected like any others.
//!
//! One job at a time packs a tree, and `packer` runs its steps: `window` picks the runs that are new, `survey`
//! decides what their marks need, `stretches` finds those nodes, `batch` gathers their events, `plan` decides
//! the tiers, and `files` writes the packs. The work on blocks is sent as `errands` to all compact nodes.
//! `read` serves queries.

mod batch;
mod cut;
mod errands;
mod files;
mod memory;
mod packer;
mod plan;
pub mod read;
mod stretches;
mod survey;
mod window;

pub use errands::{Crew, run_errand};
pub use packer::{Packed, Packer, reset};
pub use window::{Window, has_unpacked_runs, unpacked_since_ms};
