//! Evaluates one SQL query in a child process, and answers its calls from the query's snapshot.
//!
//! A short text can make a planner or a function take any amount of time or memory, in a call that cannot be
//! interrupted. A process can be bounded and killed. It is this same program, started with no environment, so it has no
//! credentials and reaches nothing but its tables.

mod steps;

use std::collections::HashMap;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, AbortHandle, BoxStream, SelectAll};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use rootline_engine::{Evaluator, Tables};
use rootline_protocol::sql::messages::{self, ARGUMENT, Ending, Reply, Request, Start, Task};
use rootline_protocol::sql::{Finding, NARROW_IT, Scan};
use rootline_protocol::{Code, Error, Format, Result};
use rustix::process::{Pid, Signal};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::Semaphore;

pub use self::steps::start_reducing;
use crate::host;
use crate::scan_priority::ProcessPriority;

/// Unlike the program's path, it still is this program after an upgrade has replaced the file.
const OWN_PROGRAM: &str = "/proc/self/exe";
/// Each thread has batches under way, and a heap of its own.
const MEMORY_PER_THREAD: u64 = 24 << 20;
/// Each scan that has begun and not ended holds a few replies, here and in the child.
const MEMORY_PER_SCAN: u64 = 4 << 20;
const LAST_WORDS_BYTES: u64 = 4096;

enum Event {
    Request(Request),
    Reply(u32, Reply),
    /// The child has closed its output.
    Silence,
}

type Events = BoxStream<'static, Result<Event>>;

struct OpenScan {
    /// The weight of the findings that the child has room for.
    credit: Arc<Semaphore>,
    cancel: AbortHandle,
}

/// `None` if the query needs more memory. `hold` is told the answer's size as that grows. Dropping the future kills the
/// child.
pub async fn evaluate(
    Evaluator { tables, memory, largest_answer }: Evaluator,
    text: String,
    format: Format,
    hold: impl Fn(usize) -> Result<()>,
) -> Result<Option<Vec<Bytes>>> {
    let (child, priority, mut input, output) = start()?;
    // A write fails only if the child has ended, which its silence shows.
    let _ = input
        .write_all(&messages::frame(&Start {
            task: Task::Query { text, format },
            memory,
            threads: threads_for(memory),
            niceness: priority.niceness,
        }))
        .await;

    let requests = requests(output).map(Event::Request).chain(stream::iter([Event::Silence]));
    let mut events = SelectAll::<Events>::from_iter([requests.map(Ok).boxed()]);
    let (mut scans, mut answer, mut answer_bytes) = (HashMap::<u32, OpenScan>::new(), Vec::new(), 0);
    loop {
        let request = match events.try_next().await?.unwrap_or(Event::Silence) {
            Event::Request(request) => request,
            Event::Silence => return cause_of_death(child).await.map(|()| None),
            Event::Reply(call, reply) => {
                if let Reply::EndOfScan = reply {
                    scans.remove(&call);
                }
                let _ = input.write_all(&messages::frame(&(call, reply))).await;
                continue;
            }
        };
        match request {
            Request::Scan { .. } if scans.len() as u64 >= memory / MEMORY_PER_SCAN => return Ok(None),
            Request::Scan { call, scan } => {
                let credit = Arc::new(Semaphore::new(Finding::AHEAD as usize));
                let (replies, cancel) =
                    stream::abortable(replies_to_scan(tables.clone(), scan, credit.clone()));
                events.push(replies.map_ok(move |reply| Event::Reply(call, reply)).boxed());
                scans.insert(call, OpenScan { credit, cancel });
            }
            Request::More { call, weight } => {
                scans.get(&call).into_iter().for_each(|scan| scan.credit.add_permits(weight as usize))
            }
            Request::Cancel { call } => scans.remove(&call).into_iter().for_each(|scan| scan.cancel.abort()),
            Request::Ancestors { call, ids } => {
                let tables = tables.clone();
                let reply =
                    async move { Ok(Event::Reply(call, Reply::Ancestors(tables.ancestors(ids).await?))) };
                events.push(stream::once(reply).boxed());
            }
            Request::Answer(bytes) => {
                answer_bytes += bytes.len();
                if answer_bytes as u64 > largest_answer {
                    let most = largest_answer >> 20;
                    return Err(Code::TooLarge
                        .error(format!("the answer is over this node's {most} MiB. {NARROW_IT}")));
                }
                hold(answer_bytes)?;
                answer.push(bytes);
            }
            Request::Reduced { .. } => {
                return Err(Error::unavailable("the query's process has mistaken its task"));
            }
            Request::End(Ending::Whole) => return Ok(Some(answer)),
            Request::End(Ending::OutOfMemory) => return Ok(None),
            Request::End(Ending::Failed(error)) => return Err(error),
        }
    }
}

fn threads_for(memory: u64) -> usize {
    host::cores().min((memory / MEMORY_PER_THREAD).max(1) as usize)
}

fn start() -> Result<(Child, ProcessPriority, ChildStdin, ChildStdout)> {
    let mut child = Command::new(OWN_PROGRAM)
        .arg0("rootline")
        .arg(ARGUMENT)
        .env_clear()
        // The allocator would otherwise map a GiB as writable at once, which the limit on memory cannot take back.
        .env("MIMALLOC_ARENA_EAGER_COMMIT", "0")
        .current_dir("/")
        // So that one call sets the priority of all its threads.
        .process_group(0)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .map_err(|error| Error::unavailable(format!("cannot start a process for SQL: {error}")))?;
    let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
    let pid = child.id().and_then(|id| Pid::from_raw(id as i32)).expect("it has not been waited for");
    Ok((child, ProcessPriority::of(pid), input, output))
}

fn requests(output: ChildStdout) -> BoxStream<'static, Request> {
    let next = async |mut output: BufReader<ChildStdout>| {
        let (length, mut message) = (output.read_u32_le().await.ok()?, Vec::new());
        (&mut output).take(length.into()).read_to_end(&mut message).await.ok()?;
        Some((messages::decode(&message)?, output))
    };
    stream::unfold(BufReader::new(output), next).boxed()
}

fn replies_to_scan(
    tables: Arc<Tables>,
    scan: Scan,
    credit: Arc<Semaphore>,
) -> BoxStream<'static, Result<Reply>> {
    let replies = async move {
        let (caveats, findings) = tables.scan(scan).await?;
        let found = findings.and_then(move |found| {
            let credit = credit.clone();
            async move {
                credit.acquire_many(found.weight()).await.expect("it is never closed").forget();
                Ok(Reply::Found(found))
            }
        });
        Ok(stream::iter([Ok(Reply::Caveats(caveats))])
            .chain(found)
            .chain(stream::iter([Ok(Reply::EndOfScan)])))
    };
    replies.try_flatten_stream().boxed()
}

/// Of a child that has stopped speaking before the end. Succeeds if it has run out of memory.
async fn cause_of_death(mut child: Child) -> Result<()> {
    let mut last_words = Vec::new();
    let _ =
        child.stderr.take().expect("it is a pipe").take(LAST_WORDS_BYTES).read_to_end(&mut last_words).await;
    let last_words = String::from_utf8_lossy(&last_words);
    // Rust has no other way to tell these two from any other abort.
    if last_words.contains("memory allocation of") {
        return Ok(());
    } else if last_words.contains("has overflowed its stack") {
        return Err(Code::BadRequest.error("the query is nested too deeply"));
    }
    let status = child.wait().await.map_err(|error| Error::unavailable(error.to_string()))?;
    tracing::warn!(%status, %last_words, "the process of an SQL query has ended early");
    let was_stopped = [Signal::KILL, Signal::TERM, Signal::INT, Signal::HUP].map(Signal::as_raw);
    Err(match status.signal().is_some_and(|signal| was_stopped.contains(&signal)) {
        true => Error::unavailable(format!("the query's process was stopped ({status})")),
        false => Code::BadRequest.error(format!("the query met a bug: its process has failed ({status})")),
    })
}
