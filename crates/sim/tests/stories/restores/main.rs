//! Stories of backups, and a store that goes back to an older copy.

#[path = "../kit/mod.rs"]
mod kit;

mod backup_checks;
mod backup_mishaps;
mod backups;
mod ended_streams;
mod histories;
mod older_descriptors;
mod orphans;
mod overtaken;
mod publishing;
mod replica_lag;
mod restores;
mod rival_restores;
mod striped_backups;
mod ties;
mod whole_backups;
