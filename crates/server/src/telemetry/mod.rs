//! What a node tells its operator: metrics, logs, and an id for each request.

pub mod exposition;
pub mod logs;
pub mod output;
pub mod process;
pub mod requests;
