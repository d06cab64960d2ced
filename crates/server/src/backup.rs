//! `rootline backup` and `rootline restore`: copy one tree between its store and another bucket.

use std::io::Write;

use std::time::{Duration, SystemTime};

use reqwest::Url;
use rootline_engine::Copied;
use rootline_protocol::{Code, copies_target, copies_tree};

use crate::StoreArgs;
use crate::store::{Bucket, Credentials};
use crate::transport::parse_http_url;

#[derive(Clone, Debug, clap::Args)]
pub struct BackupArgs {
    pub tree: String,

    /// Where backups are kept: s3://BUCKET, gs://BUCKET or az://CONTAINER, and perhaps /PREFIX
    #[arg(long, env = "ROOTLINE_BACKUPS", value_name = "URL")]
    pub backups: Bucket,

    /// The server that keeps them [default: the store's first --endpoint if it is of the same kind, or the cloud's]
    #[arg(long, value_name = "URL", value_parser = parse_http_url)]
    pub backups_endpoint: Option<Url>,

    /// Where its credentials come from [default: as --credentials]
    #[arg(long, value_name = "SOURCE", value_enum)]
    pub backups_credentials: Option<Credentials>,

    #[command(flatten)]
    pub store: StoreArgs,
}

impl BackupArgs {
    fn backups(&self) -> StoreArgs {
        let shared =
            self.store.endpoints.first().filter(|_| self.backups.service == self.store.store.service);
        StoreArgs {
            store: self.backups.clone(),
            credentials: self.backups_credentials.unwrap_or(self.store.credentials),
            endpoints: self.backups_endpoint.as_ref().or(shared).into_iter().cloned().collect(),
            sends_checksums: true,
            ..self.store.clone()
        }
    }
}

/// The records of copies into the tree follow it, so that they cover all its nodes.
pub async fn run_backup(args: BackupArgs) -> anyhow::Result<()> {
    let (environment, backups) = (args.store.environment().await?, args.backups().open().await?);
    for tree in [args.tree.clone()].into_iter().chain(copies_tree(&args.tree)) {
        match rootline_engine::back_up(environment.clone(), backups.clone(), &tree).await {
            Ok(copied) => report("backed up", &tree, copied)?,
            Err(failure) if tree != args.tree && failure.code == Code::UnknownTree => {}
            Err(failure) => return Err(args.backups().explain(failure).await),
        }
    }
    Ok(())
}

/// The records of copies come first, so that no copy finds the tree without them. Any that are in the store stay.
pub async fn run_restore(args: BackupArgs) -> anyhow::Result<()> {
    let backups = args.backups().open().await?;
    args.store.claim().await?;
    let environment = args.store.environment().await?;
    for tree in copies_tree(&args.tree).into_iter().chain([args.tree.clone()]) {
        match rootline_engine::restore(environment.clone(), backups.clone(), &tree).await {
            Ok(copied) => report("restored", &tree, copied)?,
            Err(failure) if tree != args.tree && failure.code == Code::UnknownTree => {}
            Err(failure) if copies_target(&tree).is_some() && failure.code == Code::Conflict => {
                writeln!(std::io::stdout(), "kept {tree}, which this store has already")?
            }
            Err(failure) => return Err(args.store.explain(failure).await),
        }
    }
    Ok(())
}

fn report(done: &str, tree: &str, Copied { nodes, unix_ms, files, bytes }: Copied) -> anyhow::Result<()> {
    let taken = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms);
    let age = taken.elapsed().unwrap_or_default().as_secs();
    let line = format!("{done} {tree}: {nodes} nodes as of {age} s ago; copied {files} files, {bytes} bytes");
    Ok(writeln!(std::io::stdout(), "{line}")?)
}
