//! The server with a real engine, over real sockets and a store in memory.

mod access;
mod across;
mod api;
mod bugs;
mod conventions;
mod homes;
mod identity;
mod limits;
mod overload;
mod questions;
mod rig;
mod slow_clients;
