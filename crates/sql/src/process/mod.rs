//! The child process in which a node has one query evaluated, or the first steps of another node's.
//!
//! It confines itself before it looks at the query. From then on it can open no file and no socket, and the kernel
//! refuses it memory past its share. Its parent kills it when its time is up or its caller has left.

mod helping;
mod parent;

use std::io::{self, stdin};
use std::num::NonZeroUsize;
use std::os::fd::RawFd;
use std::time::Duration;
use std::{fs, thread};

use rlimit::Resource;
use rootline_protocol::Code;
use rootline_protocol::sql::messages::{Ending, Request, Start, Task};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use tokio::runtime::Builder;
use tokio::sync::mpsc::unbounded_channel;

use self::parent::{Parent, receive};
use crate::query::STACK_BYTES;
use crate::{Error, Limits, query, render};

/// The rest is for what DataFusion does not count, such as batches that are passing through.
const COUNTED_PERCENT: u64 = 85;
/// Where Rust would abort, Arrow returns an error or panics. Only these words tell that from any other.
const ARROW_HAS_NO_MEMORY: &str = "failed to allocate memory for layout";

/// Answers the query that comes on standard input.
pub fn serve_parent() -> io::Result<()> {
    // A panic reaches the caller as an error, and nobody reads standard error until the process has ended.
    std::panic::set_hook(Box::new(|panic| {
        if panic.payload_as_str().is_some_and(|words| words.contains(ARROW_HAS_NO_MEMORY)) {
            std::alloc::handle_alloc_error(std::alloc::Layout::new::<u8>());
        }
    }));
    close_inherited_files()?;
    let start: Start = receive(&mut stdin().lock())?;
    let evaluation = thread::Builder::new().stack_size(2 * STACK_BYTES).spawn(|| evaluate(start))?;
    evaluation.join().map_err(|_| io::Error::other("it panicked"))?
}

fn evaluate(Start { task, memory, threads, niceness }: Start) -> io::Result<()> {
    // The threads that it starts inherit this.
    rustix::process::nice(niceness)?;
    let runtime = Builder::new_multi_thread().worker_threads(threads).enable_time().build()?;
    let (to_helper, parts) = unbounded_channel();
    let parent = Parent::listen(matches!(task, Task::Steps(_)).then_some(to_helper))?;
    confine(memory)?;

    let limits = Limits {
        memory: (memory / 100 * COUNTED_PERCENT) as usize,
        time: Duration::MAX,
        parallelism: NonZeroUsize::new(threads).unwrap_or(NonZeroUsize::MIN),
    };
    let send = |bytes: Vec<u8>| parent.send(&Request::Answer(bytes.into()));
    let outcome = match task {
        Task::Query { text, format } => runtime.block_on(async {
            let answer = query(parent.clone(), &text, limits).await?;
            parent.clone().look_up(&answer.kinds).await.map_err(Error::Snapshot)?;
            render(answer, parent.caveats(), format, send)
        }),
        Task::Steps(scan) => runtime.block_on(helping::help(parent.clone(), &scan, parts, limits)),
    };
    let ending = match outcome {
        Ok(()) => Ending::Whole,
        Err(Error::Memory { .. }) => Ending::OutOfMemory,
        Err(error) if error.to_string().contains(ARROW_HAS_NO_MEMORY) => Ending::OutOfMemory,
        Err(error) => Ending::Failed(Code::BadRequest.error(error.to_string())),
    };
    parent.send(&Request::End(ending));
    runtime.shutdown_background();
    Ok(())
}

/// The node opens its own so that no child gets them, but whatever has started the node may have left some open.
fn close_inherited_files() -> io::Result<()> {
    let names =
        fs::read_dir("/proc/self/fd")?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    for number in
        names.iter().filter_map(|name| name.to_str()?.parse::<RawFd>().ok()).filter(|&number| number > 2)
    {
        let _or_it_was_the_listings_own = nix::unistd::close(number);
    }
    Ok(())
}

/// Call it once all threads have their stacks, which the kernel counts in full.
fn confine(memory: u64) -> io::Result<()> {
    // If the machine runs out of memory all the same, this is the process to lose.
    let _or_a_sandbox_forbids_it = fs::write("/proc/self/oom_score_adj", "1000");
    let status = fs::read_to_string("/proc/self/status")?;
    let kib =
        status.lines().find_map(|line| line.strip_prefix("VmData:")?.strip_suffix("kB")?.trim().parse().ok());
    let mapped: u64 = kib.ok_or_else(|| io::Error::other("/proc/self/status has no VmData"))?;
    let limit = ((mapped << 10) + memory).min(Resource::DATA.get_hard()?);
    Resource::DATA.set(limit, limit)?;
    Resource::NOFILE.set(0, 0)?;
    // An allocation that fails aborts the process, which is no reason to write its memory to a disk.
    Ok(set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
}
