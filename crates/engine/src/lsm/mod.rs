//! One partition as an LSM tree: its log, its recent runs and its archive, and finding nodes and rows in them.
//!
//! A committed node never changes, so whatever is *found*, in any cache or view, is right. Only an
//! *absence* needs a proof that the view is fresh; [`Partition::prove`] gives it.

mod archive;
mod block_cache;
mod blocks;
mod body;
mod bulk;
mod continuity;
mod file_blocks;
mod holes;
pub mod kinds;
mod lost_manifest;
mod new_files;
mod outlived;
mod partition;
#[cfg(test)]
mod races;
mod region;
mod rows;
pub mod run_writer;
pub mod scan;
mod slots;
mod small_runs;
mod storage;
pub mod table;
mod tail;
mod view;

pub use block_cache::{BlockCache, ParentBlock};
pub use body::{Body, BodyPart};
pub use bulk::{Section, Visit, Visitor};
pub use file_blocks::{FileBlocks, StampedHead};
pub use holes::MOST_STRAYS;
pub use partition::Partition;
pub use region::{Region, RegionFile};
pub use storage::Storage;
pub use tail::RecentSlots;
pub use view::{Slot, Source, View};
