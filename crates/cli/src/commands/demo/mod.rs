//! `rootline demo`: the whole job in small. Workers explore a buggy system by forking one another's states. Then the
//! cluster alone tells how many bugs there are, the shortest way to each, and the fault at which it became likely.

mod fuzzer;
mod replicas;

use std::io;

use anyhow::{Result, bail, ensure};
use rootline_client::Client;
use rootline_local::{Cluster, Config};
use rootline_protocol::{EventFilter, Group, Keys, OutcomesQuery, PathQuery};

use self::fuzzer::{WORKERS, crashes_by_message, fuzz};
use super::counts::print_groups;
use super::outcomes::Report;
use crate::connection::{Connected, Leading};
use crate::exit::interruption;
use crate::output::{EventLines, count, print};

/// Those shown before and after the one at which a bug became likely.
const NEARBY_FORKS: usize = 2;

#[derive(clap::Args)]
pub struct Args {
    /// Start no cluster, and keep the runs as this new tree of the one at --url
    #[arg(long, value_name = "TREE")]
    into: Option<String>,
}

pub async fn run(command: Connected<Args>, leading: Leading) -> Result<()> {
    if let Some(tree) = command.args.into.clone() {
        return command.run(leading, async |client, _| show(&client, &tree).await).await;
    }
    let interrupted = interruption()?;
    let dir = tempfile::Builder::new().prefix("rootline-demo-").tempdir()?;
    let config = Config {
        query: 1,
        compact: 1,
        memory: Some("1GiB".into()),
        ..Config::new(std::env::current_exe()?, dir.path())
    };
    let on_own_cluster = async {
        print(
            "Starting an object store, 2 ingest nodes, a query node and a compact node, each as a process...",
        )?;
        let cluster = Cluster::start(config).await?;
        show(&Client::new(cluster.url())?, "demo").await?;
        print(
            "\nTo ask more, keep a cluster with `rootline up --dir data`, and run `rootline demo --into demo`.",
        )
    };
    // Either way the cluster is dropped, which ends its processes, before its folder is removed.
    tokio::select! {
        biased;
        () = interrupted => bail!("interrupted"),
        done = on_own_cluster => done,
    }
}

async fn show(client: &Client, tree: &str) -> Result<()> {
    client.create_tree(tree, None).await?;
    ensure!(client.describe_tree(tree).await?.nodes == 0, "{tree} has nodes already; name a new tree");
    print(format!("{WORKERS} workers simulate a replicated log under faults, forking each other's runs..."))?;
    fuzz(client, tree).await?;

    let (bugs, nodes) =
        (client.counts(tree, &crashes_by_message()).await?, client.describe_tree(tree).await?.nodes);
    print(format!("\n$ rootline counts {tree} --kinds crash --group-by body"))?;
    print_groups(&bugs)?;
    print(format!(
        "{} crashed in a tree of {}: {}.",
        count(bugs.total, "run"),
        count(nodes, "node"),
        count(bugs.total_groups, "bug")
    ))?;
    for (number, bug) in (1..).zip(&bugs.groups) {
        explain(client, tree, number, bug).await?;
    }
    Ok(())
}

async fn explain(client: &Client, tree: &str, number: u32, bug: &Group) -> Result<()> {
    let (message, crash) = (bug.body.as_deref().unwrap_or_default(), bug.shallowest);
    let events_of = async |kinds: &[&str]| {
        let filter = EventFilter::of_kinds(kinds.iter().copied());
        client
            .path(
                tree,
                crash,
                &PathQuery { filter, matching_only: true, keys: Keys::None, ..PathQuery::default() },
            )
            .await
    };
    print(format!(
        "\nBug {number}: {message}. Its shortest reproduction has {}.",
        count(bug.shallowest_depth.into(), "step")
    ))?;
    print(format!("\n$ rootline path {tree} {crash} --kinds fault,election,crash"))?;
    let lines = EventLines { heading: true, ..EventLines::for_stdout() };
    lines.write(&mut io::stdout(), &[events_of(&["fault", "election", "crash"]).await?.rows])?;

    let (kinds, of) = (["crash", "pass"], ["crash".into()].into());
    let filter = EventFilter { contains: Some(message.into()), ..EventFilter::of_kinds(kinds) };
    let query = OutcomesQuery { filter, of, ..OutcomesQuery::default() };
    let (outcomes, faults) = (client.outcomes(tree, crash, &query).await?, events_of(&["fault"]).await?.rows);
    let report = Report { outcomes: &outcomes, kinds: &kinds, of: &query.of, events: &faults };
    let turn = report.turning_point().map_or(0, |point| point.fork);
    print(format!(
        "\n$ rootline outcomes {tree} {crash} --kinds crash,pass --contains '{message}' --show fault   # in part"
    ))?;
    report
        .print_forks(turn.saturating_sub(NEARBY_FORKS)..outcomes.forks.len().min(turn + NEARBY_FORKS + 1))?;
    print(report.verdict())
}
