//! The two jobs. A [`Window`] sorts a few seconds of blocks into a run, and a [`Merge`] joins consecutive runs into one.
//!
//! Both collect one cell at a time in a `forest`, which cuts it into chains, and hand those to the `writer`. A cell that does
//! not fit is written in parts. A merge first thins such a `large` cell by its ids, or with a `sweep` if those do not fit either.

mod forest;
mod large;
mod merge;
mod sweep;
mod window;
mod writer;

pub use merge::{Failure, Merge, Plan, Progress};
pub use window::{Part, Window};
pub use writer::write_chain;
