//! Each folder of `buckets/` was written by the release of that stored format, and every later version must give
//! the same answers from it. If a test here fails, the change broke stored data. Never write a bucket again.

mod answers;
mod cluster;
mod conversion;
mod model;
mod pruned;
mod releases;
mod since_v4;
mod ties;
mod v1;
mod v10_release;
mod v11_cells;
mod v2;
mod v3;
mod v7_accidents;
mod v8_accidents;
mod watched;
mod write;
