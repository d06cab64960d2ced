//! Queries on trees in memory. It is one program, since linking DataFusion takes a while.

mod campaign;
mod dialect;
mod kit;
mod questions;
mod refusals;
mod tables;
mod timing;
mod tree;
mod walk;
mod windows;
