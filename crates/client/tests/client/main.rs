//! The client against small mock nodes on real sockets.

mod across;
mod calls;
mod failover;
mod held;
mod hints;
mod losses;
mod mock;
mod paths;
mod tls;
mod writer;
