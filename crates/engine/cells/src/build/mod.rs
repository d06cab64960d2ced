//! The two jobs. A [`Window`] sorts a few seconds of blocks into a run, and a [`Merge`] joins consecutive runs into one.
//!
//! Both collect one cell at a time in a `forest`, which cuts it into chains, and hand those to the `writer`. A merge
//! first thins a giant cell with a `sweep`.

mod forest;
mod merge;
mod sweep;
mod window;
mod writer;

pub use merge::{Damaged, Merge, Plan};
pub use window::{Part, Window};
pub use writer::write_chain;
