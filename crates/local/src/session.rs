//! Gives the processes that commit appends a session of their own.
//!
//! Linux shares the cores between sessions first, and only then between their threads (`sched(7)`, "The
//! autogroup feature"). In the starter's session, every step of a commit would wait its turn among all the
//! threads of the queries, the merges and whatever else runs in that terminal.
//!
//! A process in another session does not hear what is sent to the starter's process group. So it reads a pipe,
//! the **lifeline**, that the starter and the other nodes hold open, and dies when they have all gone.

use std::io::{self, PipeReader, PipeWriter};

use nix::sys::signal::{Signal, raise};
use tokio::process::Command;

use crate::Role;

/// Says that standard input is the lifeline. It is not recorded, so a command that is run by hand needs none.
const LIFELINE: &str = "ROOTLINE_LIFELINE";

pub(crate) struct Lifeline(PipeReader, PipeWriter);

impl Lifeline {
    pub fn new() -> io::Result<Self> {
        io::pipe().map(|(watched, held)| Lifeline(watched, held))
    }

    pub fn attach(&self, command: &mut Command, role: Role) -> io::Result<()> {
        match role {
            Role::Store | Role::Ingest => command.stdin(self.0.try_clone()?).env(LIFELINE, "stdin"),
            Role::Query | Role::Compact => command.stdin(self.1.try_clone()?),
        };
        Ok(())
    }
}

/// The program that a cluster runs calls this first. It does nothing unless the cluster asked for it.
pub fn take_own_session() -> io::Result<()> {
    if std::env::var_os(LIFELINE).is_some() {
        nix::unistd::setsid()?;
        std::thread::spawn(|| {
            _ = io::copy(&mut io::stdin(), &mut io::sink());
            raise(Signal::SIGKILL)
        });
    }
    Ok(())
}
