//! The repairs that give nothing up.

pub mod fences;
pub mod lost_receipts;
pub mod lost_runs;
pub mod manifests;
pub mod merged_files;
pub mod open_logs;
pub mod records;
pub mod unmerged_fences;
