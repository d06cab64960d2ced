//! Real processes, driven through the public contract: over raw HTTP, and through the command line.
//!
//! With `ROOTLINE_TEST_MINIO` set to MinIO's executable, the tests that use `on_each_store` also run on MinIO.

mod across;
mod agent;
mod appends;
mod births;
mod bugs;
mod changing_trees;
mod commands;
mod copies;
mod failures;
mod guide;
mod import;
mod import_exports;
mod import_files;
mod import_growth;
mod import_losses;
mod import_marks;
mod import_parquet;
mod import_spellings;
mod import_twins;
mod limits;
mod lookups;
mod outputs;
mod processes;
mod pruned;
mod reads;
mod real_trees;
mod retention;
#[cfg(feature = "sql")]
mod sql;
mod support;
mod trees;
