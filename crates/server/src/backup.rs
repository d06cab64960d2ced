//! `rootline backup` and `rootline restore`: copy one tree between its store and another bucket.

use std::io::{Write, stderr, stdout};
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use reqwest::Url;
use rootline_engine::{
    Copied, Records, back_up_project, back_up_with_records, list_backups, list_trees, restore_project,
    restore_with_records,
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
    /// Every tree, one after another. One that fails does not stop the others
    #[arg(long, conflicts_with = "tree")]
    all: bool,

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
    match &args.tree {
        Some(tree) => back_up(&args, tree).await,
        None => match list_trees(args.store.environment().await?).await {
            Ok(trees) => with_each(&trees, "backed up", |tree| back_up(&args, tree)).await,
            Err(failure) => Err(args.store.explain(failure).await),
        },
    }
}

#[boxed]
pub async fn run_restore(args: BackupArgs) -> anyhow::Result<()> {
    if let Some(tree) = &args.tree {
        return restore(&args, tree).await;
    }
    let backups = args.backups().open().await?;
    args.store.claim().await?;
    match list_backups(args.store.environment().await?, backups).await {
        Ok(trees) => with_each(&trees, "restored", |tree| restore(&args, tree)).await,
        Err(failure) => Err(args.backups().explain(failure).await),
    }
}

async fn back_up(args: &BackupArgs, tree: &str) -> anyhow::Result<()> {
    let (environment, backups) = (args.store.environment().await?, args.backups().open().await?);
    let back_up = async {
        let done = back_up_with_records(environment.clone(), backups.clone(), tree).await?;
        back_up_project(environment, backups, tree).await.map(|()| done)
    };
    match back_up.await {
        Ok((copied, records)) => report_both("backed up", tree, Some(copied), records),
        Err(failure) => Err(args.backups().explain(failure).await),
    }
}

async fn restore(args: &BackupArgs, tree: &str) -> anyhow::Result<()> {
    let backups = args.backups().open().await?;
    args.store.claim().await?;
    let environment = args.store.environment().await?;
    let restore = async {
        // First, since a restore that has published its tree cannot be run again.
        restore_project(environment.clone(), backups.clone(), tree).await?;
        restore_with_records(environment, backups, tree).await
    };
    match restore.await {
        Ok((copied, records)) => report_both("restored", tree, copied, records),
        Err(failure) => Err(args.store.explain(failure).await),
    }
}

async fn with_each<'a, F: Future<Output = anyhow::Result<()>>>(
    trees: &'a [String],
    done: &str,
    copy: impl Fn(&'a str) -> F,
) -> anyhow::Result<()> {
    // Records of copies go with their trees.
    let trees = Vec::from_iter(trees.iter().filter(|tree| copies_target(tree).is_none()));
    ensure!(!trees.is_empty(), "there are no trees to be {done}; check --store and --backups");
    let (code, mut failures) =
        (|error: &anyhow::Error| error.downcast_ref::<Error>().map(|error| error.code), Vec::new());
    for tree in &trees {
        match copy(tree).await {
            Ok(()) => {}
            // It has been dropped meanwhile, or its first backup was never finished.
            Err(error) if code(&error) == Some(Code::UnknownTree) => writeln!(stderr(), "left out: {error}")?,
            Err(error) => {
                writeln!(stderr(), "{tree} was not {done}: {:?}", format!("{error:#}"))?;
                failures.push(error);
            }
        }
    }
    // The exit code says "try again" only if that may cure them all.
    let summary = format!("{} of {} trees were not {done}", failures.len(), trees.len());
    let worst = failures.into_iter().min_by_key(|error| code(error).is_some_and(Code::is_retryable));
    worst.map_or(Ok(()), |error| Err(error.context(summary)))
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
