//! The `rootline` program: every server role, the local cluster and the client.

mod allocator;
mod births;
mod commands;
mod connection;
mod exit;
mod filter;
mod import;
mod nodes;
mod output;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use rootline_protocol::sql::messages;
#[cfg(feature = "sql")]
use rootline_sql::serve_parent as evaluate_sql;

use commands::{
    bugs, causes, compare, copy, counts, demo, export, find, inspect, outcomes, path, retention, sql, status,
    trees, up,
};
use connection::{Connected, Leading};

/// An event store for branching simulations: append a tree, read any root-to-leaf path.
#[derive(Parser)]
#[command(name = "rootline", version, after_help = exit::HELP)]
struct Cli {
    #[command(flatten)]
    leading: Leading,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a cluster, simulate a buggy system, and triage its crashes
    Demo(Connected<demo::Args>),
    /// Run a local cluster until interrupted
    Up(up::Args),
    /// Save the lines that a machine's workers write to a socket or a pipe, through a spool on disk
    Agent(Connected<rootline_agent::Args>),
    /// Add the nodes of an edge list or an export that the tree lacks
    Import(Connected<commands::import::Args>),
    /// Write a whole tree or a subtree to a file, for DuckDB, Polars or `import`
    Export(Connected<export::Args>),
    /// Copy paths into another tree, and print each leaf's new id; running it again adds no duplicates
    CopyPaths(Connected<copy::Args>),
    /// Print or export the events from the root to a node
    Path(Connected<path::Args>),
    /// Print or export the union of many paths, each node once
    Paths(Connected<path::UnionArgs>),
    /// Find events anywhere in a tree, or follow them as they come
    Search(Connected<find::SearchArgs>),
    /// List a node's children with their events
    Children(Connected<find::ChildrenArgs>),
    /// Count events by kind or by body, with each group's shallowest and newest node
    Counts(Connected<counts::Args>),
    /// Answer an SQL query, with windows along the tree's paths
    Sql(Connected<sql::Args>),
    /// Group a tree's crashes into bugs, and say which are new
    Bugs(Connected<bugs::Args>),
    /// Name the earlier faults that predict a bug
    Causes(Connected<causes::Args>),
    /// Give a bug a status and a link, in all the trees of a project
    Mark(Connected<bugs::MarkArgs>),
    /// Show or change the rules by which a project's crashes are grouped
    Rules(Connected<bugs::RulesArgs>),
    /// Count how the runs below each fork of a path ended, and find where a crash became likely
    Outcomes(Connected<outcomes::Args>),
    /// List the ids of the nodes that have a key
    Key(Connected<find::KeyArgs>),
    /// Find the deepest node that several paths share
    Ancestor(Connected<compare::AncestorArgs>),
    /// Show where two paths part, and what each saw after that
    Diff(Connected<compare::DiffArgs>),
    /// List the trees
    Trees(Connected<trees::ListArgs>),
    /// Show a tree's size and its kinds of events
    Describe(Connected<trees::DescribeArgs>),
    /// End a tree's appends for good; it can still be read
    Close(Connected<retention::CloseArgs>),
    /// Reduce a closed tree to the paths to some kinds of events; those nodes keep their ids
    Prune(Connected<retention::PruneArgs>),
    /// Have the cluster drop or prune a tree once it has been idle for some time
    Retain(Connected<retention::RetainArgs>),
    /// Drop a tree for good
    Drop(Connected<trees::DropArgs>),
    /// Show the cluster's nodes, the partitions' owners and the lag
    Status(Connected<status::Args>),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
    /// Run one node of a cluster on an S3 bucket
    Serve(Box<rootline_server::Args>),
    /// Check a tree's checksums, links, counts and levels in the store, and name any damaged object
    Verify(rootline_server::VerifyArgs),
    /// Give up the appends that the store has lost for good, so that their trees serve again
    Recover(rootline_server::RecoverArgs),
    /// Copy a snapshot of a tree to another bucket while appends go on; only what is new is copied
    Backup(rootline_server::BackupArgs),
    /// Put a tree's backup into a store that has no tree of that name
    Restore(rootline_server::RestoreArgs),
    /// Describe one stored object
    Inspect(inspect::Args),
    /// Run the stand-in S3 object store
    Store(rootline_standin::Args),
    /// Load a seeded tree, time appends and queries on it, and check every answer
    Bench(Box<rootline_bench::Args>),
    /// Inject faults under load, record every call, and check the record against the promises
    Chaos(rootline_chaos::Args),
}

impl Command {
    async fn run(self, leading: Leading) -> anyhow::Result<()> {
        match self {
            Command::Demo(command) => demo::run(command, leading).await,
            Command::Up(args) => up::run(args).await,
            Command::Agent(command) => {
                let stop = exit::interruption()?;
                command.run(leading, async |client, args| rootline_agent::run(client, args, stop).await).await
            }
            Command::Import(command) => command.run(leading, commands::import::run).await,
            Command::Path(command) => command.run(leading, path::run).await,
            Command::Search(command) => command.run(leading, find::search).await,
            Command::Export(command) => command.run(leading, export::run).await,
            Command::CopyPaths(command) => command.run(leading, copy::run).await,
            Command::Paths(command) => command.run(leading, path::union).await,
            Command::Children(command) => command.run(leading, find::children).await,
            Command::Counts(command) => command.run(leading, counts::run).await,
            Command::Sql(command) => command.run(leading, sql::run).await,
            Command::Bugs(command) => command.run(leading, bugs::run).await,
            Command::Causes(command) => command.run(leading, causes::run).await,
            Command::Mark(command) => command.run(leading, bugs::mark).await,
            Command::Rules(command) => command.run(leading, bugs::rules).await,
            Command::Outcomes(command) => command.run(leading, outcomes::run).await,
            Command::Key(command) => command.run(leading, find::key).await,
            Command::Ancestor(command) => command.run(leading, compare::ancestor).await,
            Command::Diff(command) => command.run(leading, compare::diff).await,
            Command::Trees(command) => command.run(leading, trees::list).await,
            Command::Describe(command) => command.run(leading, trees::describe).await,
            Command::Close(command) => command.run(leading, retention::close).await,
            Command::Prune(command) => command.run(leading, retention::prune).await,
            Command::Retain(command) => command.run(leading, retention::retain).await,
            Command::Drop(command) => command.run(leading, trees::drop).await,
            Command::Status(command) => command.run(leading, status::run).await,
            Command::Completions { shell } => print_completions(shell),
            Command::Serve(args) => rootline_server::run(*args).await,
            Command::Recover(args) => rootline_server::run_recover(args).await,
            Command::Verify(args) => rootline_server::run_verify(args).await,
            Command::Backup(args) => rootline_server::run_backup(args).await,
            Command::Restore(args) => rootline_server::run_restore(args).await,
            Command::Inspect(args) => inspect::run(args),
            Command::Store(args) => rootline_standin::run(args).await,
            Command::Bench(args) => rootline_bench::run(*args).await,
            Command::Chaos(args) => rootline_chaos::run(args, cfg!(feature = "sql")).await,
        }
    }
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "rootline", &mut script);
    output::print(String::from_utf8(script)?)
}

fn main() -> ExitCode {
    if std::env::args_os().skip(1).eq([messages::ARGUMENT]) {
        return exit::report(evaluate_sql().map_err(Into::into));
    }
    let matches = Cli::command().get_matches();
    let parsed = Leading::refuse_repeats(&matches).and_then(|()| Cli::from_arg_matches(&matches));
    let Cli { leading, command } = parsed.unwrap_or_else(|error| error.format(&mut Cli::command()).exit());
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    if let Command::Serve(args) = &command {
        args.prepare_process(&mut runtime);
        allocator::fit_to(args.memory(), args.role);
    }
    if let Command::Import(_) | Command::Agent(_) = &command {
        // It needs no more, and each thread's stack counts against a limit on memory.
        runtime.worker_threads(2);
    }
    if let Command::Path(_) | Command::Paths(_) = &command {
        // It reads one reply. Each further thread would cost more to start than it gains.
        runtime.worker_threads(1).max_blocking_threads(8);
    }
    let runtime = rootline_local::take_own_session()
        .and_then(|()| runtime.enable_all().build())
        .map_err(anyhow::Error::from);
    let is_server = matches!(command, Command::Serve(_) | Command::Store(_) | Command::Up(_));
    exit::report(runtime.and_then(|runtime| match runtime.block_on(command.run(leading)) {
        outcome if is_server => end_server(outcome),
        outcome => outcome,
    }))
}

/// Tells the node that has started this process that there is no SQL.
#[cfg(not(feature = "sql"))]
fn evaluate_sql() -> std::io::Result<()> {
    use std::io::Write;
    let refusal = rootline_protocol::Code::BadRequest.error("this node was built without the feature `sql`");
    let end = messages::Request::End(messages::Ending::Failed(refusal));
    std::io::stdout().write_all(&messages::frame(&end))
}

/// Waits neither for tasks that are still running nor for a log that nobody reads.
fn end_server(outcome: anyhow::Result<()>) -> ! {
    for line in outcome.as_ref().err().map(|error| format!("error: {error:#}")).unwrap_or_default().lines() {
        rootline_server::output::print_cause_of_exit(output::Escaped(line.as_bytes()));
    }
    rootline_server::output::exit(outcome.is_err().into())
}
