//! The skiptree's stored levels: copies of the trunks in path order, so that a query reads dozens of
//! ranges instead of thousands.

mod span;

pub use span::{Span, SpanName, usable};
