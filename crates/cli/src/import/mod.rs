//! Imports an edge list: [`source`] reads its rows, [`Plan`] checks them and orders the nodes, and [`upload`]
//! sends them. Nothing is sent until the whole file is known to be good.

mod order;
mod plan;
mod progress;
mod source;
mod spill;
mod turn;
mod upload;

pub use plan::Plan;
pub use progress::Progress;
pub use upload::{Collision, upload};
