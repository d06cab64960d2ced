//! One partition as an LSM tree: its unmerged pieces, its recent runs and its archive, and finding nodes and rows in them.
//!
//! A committed node never changes, so whatever is *found*, in any cache or view, is right. Only an
//! *absence* needs a proof that the view is fresh; [`Partition::prove`] gives it.

mod archive;
mod blocks;
mod body;
mod bulk;
mod file_blocks;
pub mod kinds;
mod region;
mod rows;
pub mod run_writer;
pub mod scan;
mod small_runs;
mod source;
pub mod table;

pub use blocks::WithHead;
pub use body::{Body, BodyPart};
pub use bulk::{Section, Visit, Visitor};
pub use file_blocks::{FileBlocks, StampedHead};
pub use region::{Region, RegionFile};
pub use source::Source;

pub use crate::block_cache::{BlockCache, ParentBlock};
pub use crate::partition::{OwnEpoch, Partition, Slot, Storage, Tenure, View};
