//! Runs the production engine in a simulated world, and holds every reply against a plain model.
//!
//! - [`world`]: the clock, processes, network and store, with their faults.
//! - [`Cluster`]: engine nodes in that world.
//! - [`model`]: what the writers sent, and the answers that follow from it by a walk along parents.
//! - [`Tree`]: a client whose every call is checked against the model.
//! - [`bill`]: the price of steady appends.
//! - [`workload`]: the random story that a seed stands for. The directed stories are in `tests/`.

pub mod bill;
mod client;
mod cluster;
pub mod layout;
pub mod model;
pub mod workload;
pub mod world;

pub use client::{Follower, RESUMES_WITHIN, Tree, persist};
pub use cluster::Cluster;
