//! SQL: its tables, the messages between a node and the process that evaluates a query, and the answer.

mod answer;
mod found;
pub mod messages;
mod scan;

pub use answer::{CAVEATS_KEY, JsonAnswer, JsonColumn};
pub use found::{Finding, Found, FoundNode, FoundWriter, Texts};
pub use scan::{Caveats, Column, Hints, Scan, Table, Within, schema_of};

/// How every refusal for want of time or memory ends.
pub const NARROW_IT: &str = "Narrow it with WHERE kind IN (…) or under(ID), or ask for fewer rows";
