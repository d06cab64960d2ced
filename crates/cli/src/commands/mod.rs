//! One module for each subcommand, or for a few small ones that belong together.

pub mod bugs;
pub mod causes;
pub mod compare;
pub mod copy;
pub mod counts;
pub mod demo;
pub mod export;
pub mod find;
mod follow;
pub mod import;
pub mod inspect;
pub mod outcomes;
pub mod path;
pub mod retention;
pub mod sql;
pub mod status;
pub mod trees;
pub mod up;
