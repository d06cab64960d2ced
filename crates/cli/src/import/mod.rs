//! Imports an edge list: [`source`] reads its rows, [`Plan`] checks them and orders the nodes, and [`upload`]
//! sends them. Nothing is sent until the whole file is known to be good.

mod copy;
mod forest;
mod former;
mod gathered;
mod memory;
mod options;
mod order;
mod plan;
mod progress;
mod ranking;
mod source;
mod spelling;
mod spill;
mod twins;
mod upload;

pub use copy::{Paths, copy_into};
pub use memory::Memory;
pub use options::Options;
pub use plan::Plan;
pub use progress::Progress;
pub use upload::{Uploaded, has_begun, is_conflict, upload};
