//! `rootline backup` and `rootline restore`: copy one tree between its store and another bucket.

use std::io::{Write, stderr, stdout};
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use reqwest::Url;
use rootline_engine::{
    Copied, Records, back_up_project, back_up_with_records, list_trees, restore_project, restore_with_records,
};
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, copies_target, copies_tree};

use crate::StoreArgs;
use crate::store::{Bucket, Credentials};
use crate::transport::parse_http_url;

#[derive(Clone, Debug, clap::Args)]
pub struct BackupArgs {
    #[arg(required_unless_present = "all")]
    tree: Option<String>,
    /// Every tree of the store, one after another. One that fails does not stop the others
    #[arg(long, conflicts_with = "tree")]
    all: bool,
    #[command(flatten)]
    buckets: Buckets,
}

#[derive(Clone, Debug, clap::Args)]
pub struct RestoreArgs {
    tree: String,
    #[command(flatten)]
    buckets: Buckets,
}

#[derive(Clone, Debug, clap::Args)]
struct Buckets {
    /// Where backups are kept: s3://BUCKET, gs://BUCKET or az://CONTAINER, and perhaps /PREFIX
    #[arg(long, env = "ROOTLINE_BACKUPS", value_name = "URL")]
    backups: Bucket,

    /// The server that keeps them [default: the store's first --endpoint if it is of the same kind, or the cloud's]
    #[arg(long, value_name = "URL", value_parser = parse_http_url)]
    backups_endpoint: Option<Url>,

    /// Where its credentials come from [default: as --credentials]
    #[arg(long, value_name = "SOURCE", value_enum)]
    backups_credentials: Option<Credentials>,

    #[command(flatten)]
    store: StoreArgs,
}

impl Buckets {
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
    let Some(tree) = &args.tree else { return back_up_all(&args.buckets).await };
    back_up(&args.buckets, tree).await
}

async fn back_up(buckets: &Buckets, tree: &str) -> anyhow::Result<()> {
    let (environment, backups) = (buckets.store.environment().await?, buckets.backups().open().await?);
    let back_up = async {
        let done = back_up_with_records(environment.clone(), backups.clone(), tree).await?;
        back_up_project(environment, backups, tree).await.map(|()| done)
    };
    match back_up.await {
        Ok((copied, records)) => report_both("backed up", tree, Some(copied), records),
        Err(failure) => Err(buckets.backups().explain(failure).await),
    }
}

async fn back_up_all(buckets: &Buckets) -> anyhow::Result<()> {
    let mut trees = match list_trees(buckets.store.environment().await?).await {
        Ok(trees) => trees,
        Err(failure) => return Err(buckets.store.explain(failure).await),
    };
    // Records of copies go with their trees.
    trees.retain(|tree| copies_target(tree).is_none());
    ensure!(!trees.is_empty(), "this store has no trees; check --store");
    let (code, mut failures) =
        (|error: &anyhow::Error| error.downcast_ref::<Error>().map(|error| error.code), Vec::new());
    for tree in &trees {
        match back_up(buckets, tree).await {
            Ok(()) => {}
            Err(error) if code(&error) == Some(Code::UnknownTree) => {
                writeln!(stdout(), "left out {tree}, which has been dropped")?
            }
            Err(error) => {
                writeln!(stderr(), "{tree} was not backed up: {:?}", format!("{error:#}"))?;
                failures.push(error);
            }
        }
    }
    // The exit code says "try again" only if that may cure them all.
    let summary = format!("{} of {} trees were not backed up", failures.len(), trees.len());
    let worst = failures.into_iter().min_by_key(|error| code(error).is_some_and(Code::is_retryable));
    worst.map_or(Ok(()), |error| Err(error.context(summary)))
}

#[boxed]
pub async fn run_restore(args: RestoreArgs) -> anyhow::Result<()> {
    let RestoreArgs { tree, buckets: args } = args;
    let backups = args.backups().open().await?;
    args.store.claim().await?;
    let environment = args.store.environment().await?;
    let restore = async {
        // First, since a restore that has published its tree cannot be run again.
        restore_project(environment.clone(), backups.clone(), &tree).await?;
        restore_with_records(environment, backups, &tree).await
    };
    match restore.await {
        Ok((copied, records)) => report_both("restored", &tree, copied, records),
        Err(failure) => Err(args.store.explain(failure).await),
    }
}

fn report_both(done: &str, tree: &str, copied: Option<Copied>, records: Records) -> anyhow::Result<()> {
    copied.map_or(Ok(()), |copied| report(done, tree, copied))?;
    let name = copies_tree(tree).unwrap_or_else(|| tree.to_owned());
    match records {
        Records::None => Ok(()),
        Records::Copied(copied) => report(done, &name, copied),
        Records::Kept => Ok(writeln!(stdout(), "kept {name}, which this store has already")?),
    }
}

fn report(done: &str, tree: &str, Copied { nodes, unix_ms, files, bytes }: Copied) -> anyhow::Result<()> {
    let taken = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms);
    let age = taken.elapsed().unwrap_or_default().as_secs();
    let line = format!("{done} {tree}: {nodes} nodes as of {age} s ago; copied {files} files, {bytes} bytes");
    Ok(writeln!(stdout(), "{line}")?)
}
