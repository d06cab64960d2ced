//! `rootline backup` and `rootline restore`: copy one tree between its store and another bucket.

use std::io::Write;

use std::time::{Duration, SystemTime};

use reqwest::Url;
use rootline_engine::{
    Copied, Records, back_up_project, back_up_with_records, restore_project, restore_with_records,
};
use rootline_macros::boxed;
use rootline_protocol::copies_tree;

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

#[boxed]
pub async fn run_backup(args: BackupArgs) -> anyhow::Result<()> {
    let (environment, backups) = (args.store.environment().await?, args.backups().open().await?);
    let back_up = async {
        let done = back_up_with_records(environment.clone(), backups.clone(), &args.tree).await?;
        back_up_project(environment, backups, &args.tree).await.map(|()| done)
    };
    match back_up.await {
        Ok((copied, records)) => report_both("backed up", &args.tree, Some(copied), records),
        Err(failure) => Err(args.backups().explain(failure).await),
    }
}

#[boxed]
pub async fn run_restore(args: BackupArgs) -> anyhow::Result<()> {
    let backups = args.backups().open().await?;
    args.store.claim().await?;
    let environment = args.store.environment().await?;
    let restore = async {
        // First, since a restore that has published its tree cannot be run again.
        restore_project(environment.clone(), backups.clone(), &args.tree).await?;
        restore_with_records(environment, backups, &args.tree).await
    };
    match restore.await {
        Ok((copied, records)) => report_both("restored", &args.tree, copied, records),
        Err(failure) => Err(args.store.explain(failure).await),
    }
}

fn report_both(done: &str, tree: &str, copied: Option<Copied>, records: Records) -> anyhow::Result<()> {
    copied.map_or(Ok(()), |copied| report(done, tree, copied))?;
    let name = copies_tree(tree).unwrap_or_else(|| tree.to_owned());
    match records {
        Records::None => Ok(()),
        Records::Copied(copied) => report(done, &name, copied),
        Records::Kept => Ok(writeln!(std::io::stdout(), "kept {name}, which this store has already")?),
    }
}

fn report(done: &str, tree: &str, Copied { nodes, unix_ms, files, bytes }: Copied) -> anyhow::Result<()> {
    let taken = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms);
    let age = taken.elapsed().unwrap_or_default().as_secs();
    let line = format!("{done} {tree}: {nodes} nodes as of {age} s ago; copied {files} files, {bytes} bytes");
    Ok(writeln!(std::io::stdout(), "{line}")?)
}
