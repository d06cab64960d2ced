//! One partition as an LSM tree: its unmerged pieces, its recent runs and its archive, and finding nodes and rows in them.
//!
//! A committed node never changes, so whatever is *found*, in any cache or view, is right. Only an
//! *absence* needs a proof that the view is fresh; [`Partition::prove`] gives it.

mod archive;
mod block_cache;
mod blocks;
mod body;
mod bulk;
mod continuity;
mod epochs;
mod file_blocks;
mod folder;
mod follow;
mod follower;
mod give_up;
pub mod kinds;
mod lost_manifest;
mod old_log;
mod partition;
#[cfg(test)]
mod races;
mod rebuild;
mod receipts;
mod region;
mod rows;
pub mod run_writer;
pub mod scan;
mod small_runs;
mod storage;
pub mod table;
mod tail;
mod view;

pub use block_cache::{BlockCache, ParentBlock};
pub use blocks::WithHead;
pub use body::{Body, BodyPart};
pub use bulk::{Section, Visit, Visitor};
pub use epochs::Tenure;
pub use file_blocks::{FileBlocks, StampedHead};
pub use partition::Partition;
pub use region::{Region, RegionFile};
pub use storage::Storage;
pub use tail::OwnEpoch;
pub use view::{Slot, Source, View};
