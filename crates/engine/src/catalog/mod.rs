//! Trees: the `directory` leads from a name to its `tree`, `lifecycle` creates and drops one, and a `fence`
//! ends the writing of a partition's log by whoever wrote it before.

mod bulk;
mod directory;
mod fence;
mod latest;
pub mod lifecycle;
mod tree;

pub use directory::{Catalog, Freshness, unknown_tree};
pub use fence::{Written, fence};
pub use tree::Tree;
