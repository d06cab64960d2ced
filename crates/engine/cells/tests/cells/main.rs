//! Sorted files against a plain walk, on real blocks.

mod answers;
mod costs;
mod kit;
mod labels;
mod trees;
