//! Stories of objects that are lost or damaged, and their recovery.

#[path = "../kit/mod.rs"]
mod kit;

mod careful_recoveries;
mod damage;
mod damaged_drops;
mod either_order;
mod holes;
mod last_slots;
mod losses;
mod lost_fences;
mod lost_manifests;
mod mended_logs;
mod merged_orphans;
mod older_manifests;
mod older_records;
mod recoveries;
mod second_records;
mod shared_logs;
mod survivors;
mod unknown_reads;
