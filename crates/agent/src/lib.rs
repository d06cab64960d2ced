//! `rootline agent`: takes lines from a machine's workers, spools them, and saves each node once.
//!
//! ```text
//! workers --> intake ------> keeper ----------------> spool --> sender --> cluster
//!             parses lines   holds repeats,           on disk   turns numbers into ids
//!                            finds parents by key,
//!                            numbers nodes, answers waits
//! ```
//!
//! A node gets its *number* once its parent is known. Numbers count up for the life of a spool. A node is sent only
//! after its number is synced, and the sender notes on disk which ids of which stream the numbers stand for. So after
//! any crash, sealing that stream tells exactly which nodes are saved.

mod intake;
mod keeper;
mod line;
mod metrics;
mod sender;
mod spool;

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rootline_client::Client;
use tokio::sync::{oneshot, watch};

use crate::keeper::{Keeper, Message};
use crate::metrics::Metrics;
use crate::sender::{Demand, Numbering, Sender};

/// Lines wait this long for the first look at the tree, which may show that the spool is not this tree's.
const FIRST_LOOK: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// The tree, which is created if it is absent
    tree: String,
    /// The folder that keeps nodes until they are saved; one for each agent and tree
    #[arg(long, value_name = "DIR")]
    spool: PathBuf,
    /// Serve workers on this Unix socket until stopped, in place of reading standard input
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
    /// Writers are blocked while the spool holds this much
    #[arg(long, value_name = "SIZE", default_value = "4GiB")]
    spool_size: ByteSize,
    /// A wait for `saved` fails once a parent is this late; time without the cluster does not count
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = humantime::parse_duration)]
    parent_wait: Duration,
    /// Refuse the nodes whose parent is later than --parent-wait, in place of keeping them
    // Off, since a parent is also late while its own machine cannot save it. Use it to be rid of nodes whose parent will
    // never come. See journal/agent-evidence.md.
    #[arg(long)]
    refuse_overdue: bool,
    /// A line is skipped if it repeats one of so many latest nodes; fixed when the spool is made
    #[arg(long, value_name = "NODES", default_value_t = 2_000_000, value_parser = clap::value_parser!(u32).range(1..))]
    window: u32,
    /// Start although the spool has lost something or has gone back, and save what is left
    // Off, since confirmed lines would vanish with only a warning. Use it once, after such a loss. See journal/agent.md.
    #[arg(long)]
    accept_loss: bool,
    /// Serve Prometheus metrics at this address, such as 127.0.0.1:7410
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
}

/// Runs until standard input has ended and all is saved, or until `stop`.
pub async fn run(client: Client, args: Args, stop: impl Future<Output = ()>) -> Result<()> {
    rootline_protocol::validate_tree_name(&args.tree)?;
    ensure!(args.spool_size >= ByteSize::mib(1), "--spool-size must be at least 1MiB");
    let in_spool = || format!("the spool {}", args.spool.display());
    let _lock = spool::lock(&args.spool).with_context(in_spool)?;
    let mut numbering = Numbering::open(&args.spool, &args.tree, args.window).with_context(in_spool)?;
    let metrics = Arc::new(Metrics::default());
    let (to_keeper, messages) = mpsc::channel();
    let (demand, demands) = watch::channel(Demand::default());
    let (to_finder, lookups) = tokio::sync::mpsc::unbounded_channel();
    let keeper =
        Keeper::open(&args, &mut numbering, demand, to_finder, metrics.clone()).with_context(in_spool)?;
    if let Some(address) = args.metrics {
        metrics.serve(address).await.with_context(|| format!("cannot serve metrics at {address}"))?;
    }
    let socket = args.socket.as_deref().map(intake::Socket::bind).transpose()?;

    let client = metrics.watch(if numbering.origin.is_some() { client.with_known_urls() } else { client });
    tokio::spawn(sender::find_parents(
        client.fork(),
        args.tree.clone(),
        lookups,
        to_keeper.clone(),
        metrics.clone(),
    ));
    let mut sender = Sender::new(client, numbering, demands, to_keeper.clone(), metrics.clone());
    if let Ok(Err(error)) = tokio::time::timeout(FIRST_LOOK, sender.prepare()).await
        && !error.is_retryable()
    {
        return Err(error.into());
    }

    let (has_ended, mut ended) = oneshot::channel();
    std::thread::Builder::new().name("keeper".into()).spawn(move || has_ended.send(keeper.run(messages)))?;
    let (stopping, is_stopping) = watch::channel(false);
    intake::start(socket, to_keeper.clone(), is_stopping, metrics)?;
    let stop = async {
        stop.await;
        stopping.send_replace(true);
        to_keeper.send(Message::Stop).ok();
        std::future::pending().await
    };
    let (outcome, reported_losses) = tokio::select! {
        outcome = &mut ended => outcome.context("the agent has failed; its spool is kept")?,
        never = sender.run() => never,
        never = stop => never,
    };
    sender.note_progress(reported_losses);
    outcome
}

/// Others' text, without what a terminal would obey.
fn printable(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

/// A log that nobody reads is no reason to stop.
fn note(text: impl std::fmt::Display) {
    writeln!(std::io::stderr(), "{text}").ok();
}
