//! What a bug does to a node.
//!
//! A panic in any task, thread or compute job ends the process: without its log's writer or a merge, a node
//! would look healthy and do nothing. The exceptions are work that is **contained** in one client's connection,
//! or done on its behalf, where it fails only that request, and a claimed job, which fails and is tried again.
//! The hook decides, since it runs before anything can catch the panic.

use std::sync::LazyLock;

use prometheus_client::metrics::counter::Counter;
pub use rootline_engine::{contained, run_contained};

use crate::output;

/// As for a panic in any Rust program's main thread.
const EXIT_CODE: i32 = 101;

pub static SURVIVED: LazyLock<Counter> = LazyLock::new(Counter::default);

pub fn install_hook() {
    std::panic::set_hook(Box::new(|panic| {
        let (cause, place) = (panic.payload_as_str(), panic.location().map(ToString::to_string));
        let backtrace = std::backtrace::Backtrace::capture();
        let ends_the_node = !rootline_engine::is_contained();
        tracing::error!(cause, place, ends_the_node, %backtrace, "panic");
        if ends_the_node {
            output::exit(EXIT_CODE);
        }
        SURVIVED.inc();
    }));
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::sync::Arc;
    use std::time::Duration;

    use futures::FutureExt;
    use object_store::memory::InMemory;

    use super::*;
    use crate::transport::peers::HttpPeers;

    const WHERE: &str = "PANIC_IN";

    /// Runs again as a child process for each place.
    #[tokio::test]
    async fn a_panic_ends_the_process_unless_it_is_one_requests() {
        let Ok(place) = std::env::var(WHERE) else {
            for (place, code) in [("task", 101), ("child task", 101), ("compute job", 101), ("request", 7)] {
                let mut child = Command::new(std::env::current_exe().unwrap());
                let output = child.arg("a_panic_ends_the_process").env(WHERE, place).output().unwrap();
                assert_eq!(output.status.code(), Some(code), "{place}");
                assert!(String::from_utf8(output.stderr).unwrap().contains("the bug"), "{place}");
            }
            return;
        };
        tracing_subscriber::fmt().with_writer(output::STDERR.clone()).init();
        install_hook();
        let peers = HttpPeers::new(&Default::default(), &Default::default()).unwrap();
        let (host, bug) = (
            crate::host::environment(crate::store::Striped::new(vec![Arc::new(InMemory::new())]), peers).host,
            || panic!("the bug"),
        );
        let (child_task, _never_awaited) = async move { bug() }.remote_handle();
        match place.as_str() {
            "task" => host.spawn(async move { bug() }.boxed()),
            "child task" => host.spawn(child_task.boxed()),
            "compute job" => host.compute(Box::new(|| panic!("the bug"))),
            _ => drop(tokio::spawn(contained(async move { bug() }))),
        }
        while SURVIVED.get() == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        output::exit(7);
    }
}
