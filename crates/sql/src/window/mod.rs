//! The windows `path` and `subtree`.
//!
//! Both need only the tree that their rows form, in which a row's parent is the row just before it on its path:
//!
//! ```text
//! nodes                         rows that pass WHERE
//! 1 [fault a, fault b]          a
//! └─ 2 [step]                   └─ b
//!    ├─ 3 [crash c]                ├─ c
//!    └─ 4 [fault d]                └─ d
//! ```
//!
//! `path` is one pass down that tree, and `subtree` one pass up. Each partition forms a tree of its own.
//!
//! - `syntax` turns each call into an ordinary window with a mark, so that DataFusion resolves its names and types.
//! - `logical` replaces the marked windows by one node of the plan, which `physical` runs.
//! - `forest` arranges the rows, `functions` makes the passes, and `results` builds their columns.

mod forest;
mod functions;
mod logical;
mod physical;
mod results;
mod syntax;

use datafusion::common::DataFusionError;
pub use logical::{replace_marked, without_seq};
pub use physical::Planner;
pub use syntax::{
    Candidates, MISPLACED, Marker, check_definitions, explain, inherit, name_a_window_in_qualify,
};

use crate::{Error, Place};

/// What the text says about one call, apart from its expressions.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Hash)]
pub struct Call {
    function: Function,
    frame: Frame,
    place: Option<Place>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Hash)]
enum Function {
    Count,
    Sum,
    Avg,
    /// Also `bool_and`.
    Min,
    /// Also `bool_or`.
    Max,
    First,
    Last,
    Array,
    Lag(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Hash)]
enum Frame {
    /// With the rows that have the same `id` and `seq` as the current one.
    Path,
    /// The current row, and so many before it on the path.
    Preceding(u32),
    Subtree,
}

impl Call {
    /// Whether a row whose value is null differs from one that fails the `FILTER`.
    fn keeps_nulls(&self) -> bool {
        matches!(self.function, Function::First | Function::Last | Function::Array | Function::Lag(_))
    }

    fn needs_order(&self) -> bool {
        self.keeps_nulls() || matches!(self.frame, Frame::Preceding(_))
    }

    fn refuse(&self, message: impl Into<String>) -> DataFusionError {
        Error::invalid(message, self.place).into()
    }
}
