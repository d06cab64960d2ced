//! `rootline demo`: the whole job in small. Workers explore a buggy system by forking one another's states. Then the
//! cluster alone tells how many bugs there are, the faults that each needs, and the shortest way to one.

mod fuzzer;
mod replicas;

use std::io;

use anyhow::{Result, bail, ensure};
use rootline_client::Client;
use rootline_local::{Cluster, Config};
use rootline_protocol::{BugsQuery, CausesQuery, EventFilter, PathQuery};

use self::fuzzer::{WORKERS, fuzz};
use super::bugs::print_bugs;
use super::causes::print_causes;
use crate::connection::{Connected, Leading};
use crate::exit::interruption;
use crate::output::{EventLines, count, print};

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

    let bugs = client.bugs(tree, &BugsQuery::default()).await?;
    print(format!("They have appended {}.", count(client.describe_tree(tree).await?.nodes, "node")))?;
    print(format!("\n$ rootline bugs {tree}"))?;
    print_bugs(&bugs)?;
    for bug in &bugs.bugs {
        print(format!("\n$ rootline causes {tree} {}", bug.signature))?;
        print_causes(&client.causes(tree, bug.signature, &CausesQuery::default()).await?)?;
    }

    let Some(crash) = bugs.bugs.first().and_then(|bug| bug.shallowest) else { return Ok(()) };
    print(format!("\n$ rootline path {tree} {crash} --kinds fault,crash"))?;
    let query = PathQuery {
        filter: EventFilter::of_kinds(["fault", "crash"]),
        matching_only: true,
        ..PathQuery::default()
    };
    let lines = EventLines { heading: true, ..EventLines::for_stdout() };
    Ok(lines.write(&mut io::stdout(), &[client.path(tree, crash, &query).await?.rows])?)
}
