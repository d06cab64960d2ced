//! `rootline up`: a local cluster in the foreground.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;
use rootline_local::{Cluster, Config};
use rootline_server::output::print;
use rootline_standin::Profile;

use crate::exit::interruption;

#[derive(clap::Args)]
pub struct Args {
    /// The folder for the data, the logs and cluster.json; the same folder opens the same data
    #[arg(long)]
    dir: PathBuf,
    /// How many ingest nodes
    #[arg(long, value_name = "N", default_value_t = 2)]
    ingest: u8,
    /// How many query nodes
    #[arg(long, value_name = "N", default_value_t = 2)]
    query: u8,
    /// How many compact nodes
    #[arg(long, value_name = "N", default_value_t = 2)]
    compact: u8,
    /// The port for clients; the other processes take the ports after it. 0 picks free ports
    #[arg(long, default_value_t = 7400)]
    port: u16,
    /// The delays and limits of the stand-in object store
    #[arg(long, value_name = "PROFILE", value_enum, default_value_t)]
    store_profile: Profile,
    /// Each node's memory budget [default: 4GiB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let config = Config {
        ingest: args.ingest.into(),
        query: args.query.into(),
        compact: args.compact.into(),
        port: args.port,
        store_profile: args.store_profile.to_possible_value().expect("none is skipped").get_name().into(),
        memory: args.memory,
        node_env: node_settings(),
        ..Config::new(std::env::current_exe()?, args.dir)
    };
    let mut interrupted = Box::pin(interruption()?);
    let mut cluster = tokio::select! {
        cluster = Cluster::start(config) => cluster?,
        () = &mut interrupted => return Ok(()),
    };
    for (index, process) in cluster.processes().iter().enumerate() {
        let (role, log) = (process.role.name(), cluster.log(index));
        print(format!("{role:8}{}  pid {:<8}{}", process.url, process.pid, log.display()));
    }
    print(format!("Ready at {}. Ctrl-C stops the cluster.", cluster.url()));
    loop {
        let (index, status) = tokio::select! {
            biased;
            () = &mut interrupted => break,
            exit = cluster.next_exit() => exit?,
        };
        let (process, log) = (&cluster.processes()[index], cluster.log(index));
        let (role, url, log) = (process.role.name(), &process.url, log.display());
        print(format!("The {role} process at {url} ended ({status}) and is not restarted; see {log}"));
    }
    // A second signal drops the cluster, which kills what is left.
    tokio::select! {
        stopped = cluster.shutdown() => stopped,
        () = interruption()? => Ok(()),
    }
}

/// Nodes inherit settings such as tokens from the environment. They are recorded, so that a
/// restarted node has them too.
fn node_settings() -> BTreeMap<String, String> {
    let is_setting =
        |name: &str| name.starts_with("ROOTLINE_") && !["ROOTLINE_URL", "ROOTLINE_TOKEN"].contains(&name);
    let variables = std::env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)));
    variables.filter(|(name, _)| is_setting(name)).collect()
}
