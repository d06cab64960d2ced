//! Imports an edge list or copies paths: [`source`] reads a file's rows, [`Plan`] checks them and orders the nodes, and
//! [`target`] adds those that the tree lacks. Nothing is sent until all of them are known to be good.

mod blocks;
mod forest;
mod gathered;
mod gathering;
mod guesses;
mod memory;
mod options;
mod order;
mod paths;
mod plan;
mod progress;
mod requoted;
mod sorter;
mod source;
mod spelling;
mod spill;
mod target;

pub use memory::Memory;
pub use options::{Options, SourceArgs};
pub use paths::Paths;
pub use plan::Plan;
pub use progress::Progress;
pub use requoted::refuse_requoted_keys;
pub use target::{Lookup, Source, Target, add_recorded_tops};
