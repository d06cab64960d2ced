//! `rootline serve`: one node, until a signal.

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZero;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use reqwest::Url;
use rootline_engine::Settings;
use rootline_macros::boxed;
use rootline_protocol::Role;
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

use crate::store::wait_for_store;
use crate::telemetry::logs::LogArgs;
use crate::tokens::TokenArgs;
use crate::transport::parse_http_url;
use crate::{Config, Limits, Server, StoreArgs, TlsArgs, host, memory, output, panics};

const MIN_MEMORY: ByteSize = ByteSize::mib(64);
/// What an ingest node holds whatever its budget, for the sockets of thousands of writers that wait for their refusals.
const INGEST_OVERHEAD: u64 = 48 << 20;
/// The pages of its own program that a busy ingest node touches.
const PROGRAM_BYTES: u64 = 64 << 20;

#[derive(Clone, clap::Args)]
pub struct Args {
    /// Ingest nodes commit appends, query nodes serve reads, compact nodes merge and build levels
    #[arg(long, env = "ROOTLINE_ROLE", value_parser = roles())]
    pub role: Role,

    #[command(flatten)]
    store: StoreArgs,

    /// Where to listen; beyond loopback it takes a token, and TLS or --allow-plaintext. Port 0 picks a free one
    #[arg(long, env = "ROOTLINE_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:7401")]
    #[arg(value_parser = parse_address)]
    listen: SocketAddr,

    /// Where other nodes and clients reach this node [default: where it listens]
    #[arg(long, env = "ROOTLINE_ADVERTISE", value_name = "URL", value_parser = parse_http_url)]
    advertise: Option<Url>,

    /// The budget for caches, buffers and requests in flight [default: four fifths of the cgroup's limit, or 4GiB]
    #[arg(long, env = "ROOTLINE_MEMORY", value_name = "SIZE", value_parser = parse_memory)]
    memory: Option<u64>,

    /// After SIGTERM, fail /healthz but go on serving for at least this long, until load balancers have noticed
    #[arg(long, env = "ROOTLINE_DRAIN", value_name = "SECONDS", default_value_t = 0)]
    drain: u16,

    /// The queries that one caller may have in flight; more get 429 [default: one for each 2 MiB, up to 1024]
    #[arg(long, env = "ROOTLINE_MAX_QUERIES", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    max_queries: Option<u64>,

    /// An append that has waited this many milliseconds for the CPU gets 429
    #[arg(long, env = "ROOTLINE_MAX_CPU_WAIT", value_name = "MS")]
    #[arg(default_value_t = Limits::DEFAULT_CPU_WAIT_MS, value_parser = clap::value_parser!(u64).range(100..))]
    max_cpu_wait: u64,

    /// Milliseconds between two writes of an ingest node's log, or a third of it under load. More costs less, and delays acknowledgements by as much
    #[arg(long, env = "ROOTLINE_COMMIT_INTERVAL", value_name = "MS")]
    #[arg(default_value_t = Settings::DEFAULT_COMMIT_INTERVAL_MS, value_parser = clap::value_parser!(u64).range(..=900))]
    commit_interval: u64,

    /// How far a replica may lag that the store fails over to. Garbage stays for as long. 0 says that it never does
    #[arg(long, env = "ROOTLINE_REPLICA_LAG", value_name = "SECONDS")]
    #[arg(default_value_t = Settings::DEFAULT_REPLICA_LAG_S, value_parser = clap::value_parser!(u64).range(..=1800))]
    replica_lag: u64,

    /// Run `rootline recover` on any tree that has lost appends. That also gives up those which could have been put back
    #[arg(long, env = "ROOTLINE_AUTO_RECOVER", value_parser = clap::builder::BoolishValueParser::new())]
    auto_recover: bool,

    /// Replace the sound levels of earlier releases too, which can make their paths slower
    #[arg(long, env = "ROOTLINE_REPLACE_SPANS", value_parser = clap::builder::BoolishValueParser::new(), hide = true)]
    replace_spans: bool,

    #[command(flatten, next_help_heading = "Access")]
    tokens: TokenArgs,

    #[command(flatten)]
    tls: TlsArgs,

    #[command(flatten, next_help_heading = "Logs")]
    logs: LogArgs,
}

#[boxed]
pub async fn run(args: Args) -> anyhow::Result<()> {
    args.logs.install()?;
    panics::install_hook();
    // A log file that reaches `ulimit -f` then fails its writes, where the signal would end the process.
    let _caught = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut stop_signal = async || {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    };

    let config = args.config()?;
    let stores = args.store.connect(config.limits.store_reads)?;
    let overhead = if args.role == Role::Ingest { INGEST_OVERHEAD.min(config.memory / 4) } else { 0 };
    let for_the_engine = args.memory_for_data() - overhead;
    let settings = Settings {
        one_write_a_second: args.store.limits_rewrites(),
        commit_interval: Duration::from_millis(args.commit_interval),
        replica_lag: Duration::from_secs(args.replica_lag),
        has_punch_card: true,
        auto_recover: args.auto_recover,
        replaces_spans: args.replace_spans,
        ..Settings::for_memory(for_the_engine)
    };
    let server = Server::listen(config)?;
    server.follow_tokens(args.tokens);
    // For scripts that asked for port 0.
    output::print(format!("listening on {}", server.url()));
    let start = async {
        wait_for_store(|| args.store.check_endpoints()).await?;
        let drives = crate::store::DriveCheck::default();
        server.start_if(stores, settings, || args.store.check_drives(&drives)).await
    };
    tokio::select! {
        started = start => started?,
        () = stop_signal() => return Ok(()),
    }

    tokio::select! {
        // No drain: whatever the node still answered could be wrong.
        cause = server.stopped() => return Err(cause).context("this node must not go on"),
        () = stop_signal() => {}
    }
    tokio::select! {
        drained = server.shut_down() => {
            drained.context("this node must not go on")?;
            tracing::info!("stopped");
        }
        () = stop_signal() => {}
    }
    Ok(())
}

impl Args {
    /// Sets what threads inherit, so call it before starting any.
    pub fn prepare_process(&self, runtime: &mut tokio::runtime::Builder) {
        // Queries take all the CPU that they are offered, so on a machine that it shares a query node lets
        // commits go first.
        if self.role == Role::Query {
            let _ = rustix::process::nice(8);
            crate::scan_priority::yield_only_to_paths();
        }
        host::fit_into(self.memory(), self.role);
        if self.role == Role::Ingest {
            runtime.on_thread_park(crate::wake_ups::nap_before_parking);
        }
        let wanted = std::env::var("TOKIO_WORKER_THREADS").ok().and_then(|threads| threads.parse().ok());
        runtime.worker_threads(
            wanted.map_or(host::cores(), |threads: NonZero<usize>| threads.get().min(host::most_cores())),
        );
    }

    /// The node's budget in bytes.
    pub fn memory(&self) -> u64 {
        self.memory.unwrap_or_else(memory::default_budget)
    }

    /// A budget of up to twice the program would have too little left for appends, so it does not cover the program.
    fn memory_for_data(&self) -> u64 {
        let program = (self.memory().saturating_sub(2 * PROGRAM_BYTES) / 2).min(PROGRAM_BYTES);
        self.memory() - if self.role == Role::Ingest { program } else { 0 }
    }

    fn config(&self) -> anyhow::Result<Config> {
        let files = rlimit::increase_nofile_limit(u64::MAX).context("raising the limit on open files")?;
        let memory = self.memory();
        ensure!(
            memory >= MIN_MEMORY.as_u64(),
            "a node needs at least {MIN_MEMORY}; raise its cgroup's limit"
        );
        let cpu_wait = Duration::from_millis(self.max_cpu_wait);
        let mut limits =
            Limits { cpu_wait, ..Limits::for_memory(self.memory_for_data()) }.within_files(files as usize);
        limits.queries = self.max_queries.unwrap_or(limits.queries);
        tracing::info!(memory, open_files = files, ?limits, "starting");
        Ok(Config {
            role: self.role,
            listen: self.listen,
            advertise: self.advertise.clone(),
            memory,
            limits,
            tokens: self.tokens.load()?,
            tls: self.tls.clone(),
            drain: Duration::from_secs(self.drain.into()),
        })
    }
}

fn roles() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(["ingest", "query", "compact"])
        .try_map(|name| serde_json::from_value(name.into()))
}

fn parse_address(text: &str) -> anyhow::Result<SocketAddr> {
    text.to_socket_addrs().context("expected HOST:PORT")?.next().context("the host has no address")
}

fn parse_memory(text: &str) -> anyhow::Result<u64> {
    let size: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    ensure!(size >= MIN_MEMORY, "a node needs at least {MIN_MEMORY}; give a unit, as in 4GiB");
    Ok(size.as_u64())
}
