//! How a client command reaches the cluster.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::ArgMatches;
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use rootline_client::{Client, DiskCache, Options};

use crate::output::note;

/// A command's own arguments, and those of its connection.
#[derive(clap::Args)]
pub struct Connected<A: clap::Args> {
    #[command(flatten)]
    pub args: A,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
struct Connection {
    /// An ingest or query node; or several, with commas, to try in turn
    #[arg(long, env = "ROOTLINE_URL", default_value = "http://127.0.0.1:7400")]
    url: String,
    /// The access token, where the cluster has tokens
    #[arg(long, env = "ROOTLINE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A PEM file of certificate authorities to trust
    #[arg(long, env = "ROOTLINE_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// How long to retry a request while the cluster is unreachable or overloaded
    #[arg(long, env = "ROOTLINE_RETRY_FOR", value_name = "SECONDS", default_value_t = 15)]
    retry_for: u32,
}

/// `--url` and `--token` may also stand before the command.
#[derive(clap::Args)]
pub struct Leading {
    #[arg(long, hide = true)]
    url: Option<String>,
    #[arg(long, hide = true)]
    token: Option<String>,
}

impl Leading {
    /// Either may be the one that is meant, and the command may drop a tree.
    pub fn refuse_repeats(matches: &ArgMatches) -> Result<(), clap::Error> {
        let is_given = |matches: &ArgMatches, name: &str| {
            matches.ids().any(|id| id == name) && matches.value_source(name) == Some(ValueSource::CommandLine)
        };
        let is_repeated = |name: &&str| {
            is_given(matches, name) && matches.subcommand().is_some_and(|(_, own)| is_given(own, name))
        };
        ["url", "token"].into_iter().find(is_repeated).map_or(Ok(()), |name| {
            let message = format!("--{name} is given both before and after the command");
            Err(clap::Error::raw(ErrorKind::ArgumentConflict, message))
        })
    }
}

impl<A: clap::Args> Connected<A> {
    pub async fn run(
        self,
        leading: Leading,
        command: impl AsyncFnOnce(Client, A) -> Result<()>,
    ) -> Result<()> {
        let Connection { url, token, ca_file, retry_for } = self.connection;
        let token = leading.token.or(token).filter(|token| !token.is_empty());
        let options =
            Options { token, ca_file, deadline: Duration::from_secs(retry_for.into()), ..Options::default() };
        let client = Client::with_options(&leading.url.unwrap_or(url), options)?;
        // The process will not ask again.
        let client = client.with_cache_bytes(0).with_disk_cache(DiskCache::from_env()?);
        if io::stderr().is_terminal() {
            tokio::spawn(explain_silence(client.fork(), retry_for));
        }
        command(client, self.args).await
    }
}

/// Retries are silent, so a wrong URL would look like a hang until they end.
async fn explain_silence(client: Client, retry_for: u32) {
    tokio::time::sleep(Duration::from_millis(500)).await;
    if let Err(error) = client.with_deadline(Duration::from_secs(1)).healthy().await {
        note(format!("warning: {error}; retrying for up to {retry_for} s"));
    }
}
