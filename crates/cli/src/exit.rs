//! How the program ends: the message and the exit code.

use std::io::ErrorKind;
use std::os::fd::AsFd;
use std::process::ExitCode;

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use rootline_protocol::{Code, Error};
use tokio::signal::unix::{SignalKind, signal};

use crate::output::note;

pub const HELP: &str = "Exit codes: 0 done, 1 failed for good, 2 bad usage, 75 failed for now (the same command may succeed later).";

/// `EX_TEMPFAIL` of sysexits.h.
const RETRYABLE: u8 = 75;

pub fn report(outcome: anyhow::Result<()>) -> ExitCode {
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    if error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe) {
        return ExitCode::SUCCESS;
    }
    note(format!("error: {error:#}"));
    if let Some(advice) = error.downcast_ref::<Error>().and_then(|error| advice(error.code)) {
        note(advice);
    }
    if is_retryable(&error) { RETRYABLE.into() } else { ExitCode::FAILURE }
}

pub fn is_retryable(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(Error::is_retryable)
}

pub fn has_code(error: &anyhow::Error, code: Code) -> bool {
    error.downcast_ref().is_some_and(|error: &Error| error.code == code)
}

fn advice(code: Code) -> Option<&'static str> {
    Some(match code {
        Code::Unauthorized => {
            "Check --token or ROOTLINE_TOKEN, and for https, --ca-file or ROOTLINE_CA_FILE."
        }
        Code::Forbidden => "Use a token that allows this: read, append or admin.",
        Code::UnknownTree => "`rootline trees` lists the trees.",
        Code::UnknownNode => "`rootline search` finds ids.",
        Code::Corrupt => "`rootline verify` checks the whole tree.",
        Code::Overloaded => "The cluster is busy. Try again, or raise --retry-for.",
        Code::Unavailable => {
            "Try again, or check --url or ROOTLINE_URL. `rootline up --dir DIR` starts a local cluster."
        }
        _ => return None,
    })
}

/// Catches SIGINT and SIGTERM from now on; the future ends at the first.
pub fn interruption() -> std::io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Ends with the error that the next write would get, once standard output is a pipe that has lost its reader.
pub async fn reader_leaves() -> std::io::Error {
    let (has_left, left) = tokio::sync::oneshot::channel();
    // Asked for no event, `poll` returns only for an error or a hang-up, which a file never has.
    std::thread::spawn(move || {
        let output = std::io::stdout();
        while poll(&mut [PollFd::new(output.as_fd(), PollFlags::empty())], PollTimeout::NONE)
            == Err(Errno::EINTR)
        {}
        has_left.send(())
    });
    left.await.ok();
    ErrorKind::BrokenPipe.into()
}
