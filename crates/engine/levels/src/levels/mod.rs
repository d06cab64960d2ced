//! The skiptree's stored levels: copies of the trunks in path order, so that a query reads dozens of
//! ranges instead of thousands.
//!
//! A node's **span** in a level is its path up to the next ancestor in that level. Each level is a table
//! with a row for each span, which lists the copies that hold it and links to the spans above it. A level makes
//! a copy only where those below are short, so a path that stays long in its blocks is copied once.
//!
//! ```text
//! level 14   [root ........................ c]
//! level 10   [root ..... a][....... b][.... c][....... d]
//! level 8    [..][..][.. a][..][... b][..][ c][...][.. d][.. e][.. f]
//! blocks     |||||||||||||||||||||||||||||||||||||||||||||||||||||||||||| leaf
//! ```
//!
//! The leaf's block names `f`, its marked anchor, and its tower names `e`, `d` and `c`. Each is looked up in
//! the highest level that holds it, side by side, and the blocks below `f` are read meanwhile.
//!
//! A **stretch** is a path from one anchor to the next. A **cell** is the spans of one level that hang under one node of
//! the next, whose rows lie together.
//!
//! `build` makes the spans of one level from the level below, and the lowest from blocks. `schedule` says
//! what is due, `builder` claims and runs it on any compact node, and `read` finds rows and spans.
//! What damage keeps from being built is `put_off`. `repair` replaces what `verify` has found damaged.
//!
//! What always holds:
//! - A row and its span repeat committed nodes, so any copy is right, and building one twice does no harm.
//! - Only trunks get spans: ingest marks an anchor once a path has gone eight blocks past it.
//! - No job needs another's output. One that misses a span of the level below builds that too.
//! - Whatever is missing or damaged is made up for from the level below, or from blocks.

mod build;
mod builder;
mod progress;
mod put_off;
mod read;
mod repair;
mod root;
mod schedule;

use rootline_engine_runs::span;

pub use build::{MOST_COPIES, Task, is_long, parts_of, read_marks};
pub use builder::Builder;
pub use progress::{behind_since_ms, cursor};
pub use put_off::as_if_done;
pub use read::{Reach, Spans, files, read_ahead, rows};
pub use repair::Repairer;
pub use span::{Frame, FrameName, Span, SpanName, usable};
