//! `rootline backup` and `rootline restore`: copy one tree between its store and another bucket.

use std::num::NonZeroUsize;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use futures::FutureExt;
use reqwest::Url;
use rootline_engine::{
    Copied, Records, Rereading, RestoreOptions, back_up_project, back_up_with_records, list_backups,
    list_other_projects, list_trees, newest_first, restore_project, restore_with_records,
};
use rootline_macros::boxed;
use rootline_protocol::{Code, copies_target, copies_tree};

use crate::StoreArgs;
use crate::each_tree::{code, say, unless_gone, with_each};
use crate::store::{Bucket, Credentials};
use crate::transport::parse_http_url;

#[derive(Clone, Debug, clap::Args)]
pub struct BackupArgs {
    /// Of the files that earlier runs have read back, read only a 32nd. Damage to the others may go unseen
    // Off, since a run that exits with 0 must be restorable. It saves two hours for 2.4 TB, so use it between full runs
    // of a large tree. See journal/backups.md.
    #[arg(long)]
    quick: bool,

    /// The default, which 0.10.0 had as an option
    #[arg(long, hide = true, conflicts_with = "quick")]
    read_all: bool,

    #[command(flatten)]
    places: Places,
}

#[derive(Clone, Debug, clap::Args)]
struct Places {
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

#[derive(Clone, Debug, clap::Args)]
pub struct RestoreArgs {
    /// Take the last snapshot from before the tree was pruned, or from before its Nth pruning
    #[arg(long, value_name = "N", num_args = 0..=1, require_equals = true, default_missing_value = "1")]
    #[arg(conflicts_with = "all")]
    before_pruning: Option<NonZeroUsize>,

    #[command(flatten)]
    places: Places,
}

impl Places {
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
pub async fn run_backup(BackupArgs { quick, places: args, .. }: BackupArgs) -> anyhow::Result<()> {
    let rereading = if quick { Rereading::QUICK } else { Rereading::ALL };
    // Older nodes' own release could not restore what this one saves.
    let environment = args.store.environment_for(true).await?;
    args.backups().admit_endpoints().await?;
    if let Some(tree) = &args.tree {
        return back_up(&args, tree, rereading).await;
    }
    let trees = match list_trees(environment).await {
        Ok(trees) => trees,
        Err(failure) => return Err(args.store.explain(failure).await),
    };
    let of_trees = async {
        let trees = without_records(trees, "backed up")?;
        with_each(&trees, 1, "backed up", |tree| back_up(&args, tree, rereading).map(unless_gone)).await
    };
    of_trees.await.and(back_up_other_projects(&args).await)
}

/// Rules and marks outlive their trees. Those of a project with none go where a tree of its name would have them.
async fn back_up_other_projects(args: &Places) -> anyhow::Result<()> {
    let (environment, backups) = (args.store.environment().await?, args.backups().open().await?);
    let trees = list_trees(environment.clone()).await?;
    for project in list_other_projects(environment.clone(), &trees).await? {
        back_up_project(environment.clone(), backups.clone(), &project).await?;
        say(format!("backed up the rules and marks of {project}, which has no trees"));
    }
    Ok(())
}

#[boxed]
pub async fn run_restore(RestoreArgs { before_pruning, places: args }: RestoreArgs) -> anyhow::Result<()> {
    let options = RestoreOptions { before_pruning: before_pruning.map(usize::from), may_be_done: args.all };
    args.store.admit_endpoints().await?;
    let (backups, environment) = (args.backups().open().await?, args.store.environment_for(true).await?);
    if let Some(tree) = &args.tree {
        return restore(&args, tree, options).await;
    }
    match list_backups(environment.clone(), backups.clone()).await {
        Ok(trees) => {
            let trees = newest_first(environment, backups, without_records(trees, "restored")?).await?;
            with_each(&trees, 1, "restored", |tree| restore_listed(&args, tree, options)).await
        }
        Err(failure) => Err(args.backups().explain(failure).await),
    }
}

async fn back_up(args: &Places, tree: &str, rereading: Rereading) -> anyhow::Result<()> {
    let (environment, backups) = (args.store.environment().await?, args.backups().open().await?);
    match back_up_with_records(environment, backups, tree, rereading).await {
        Ok((copied, records)) => report_both("backed up", tree, Some(copied), records),
        Err(failure) => return Err(args.backups().explain(failure).await),
    }
    Ok(())
}

async fn restore(args: &Places, tree: &str, options: RestoreOptions) -> anyhow::Result<()> {
    let backups = args.backups().open().await?;
    args.store.claim().await?;
    match restore_with_records(args.store.environment().await?, backups, tree, options).await {
        Ok((copied, records)) => report_both("restored", tree, copied, records),
        Err(failure) => return Err(args.store.explain(failure).await),
    }
    Ok(())
}

/// A folder with no finished backup of a tree may still have a project's.
async fn restore_listed(args: &Places, name: &str, options: RestoreOptions) -> anyhow::Result<()> {
    match restore(args, name, options).await {
        Err(error) if code(&error) == Some(Code::UnknownTree) => {
            restore_project(args.store.environment().await?, args.backups().open().await?, name).await?;
            say(format!("restored only the rules and marks of {name}: {error}"));
            Ok(())
        }
        outcome => outcome,
    }
}

/// Records of copies go with their trees.
fn without_records(mut trees: Vec<String>, done: &str) -> anyhow::Result<Vec<String>> {
    trees.retain(|tree| copies_target(tree).is_none());
    ensure!(!trees.is_empty(), "there are no trees to be {done}; check --store and --backups");
    Ok(trees)
}

fn report_both(done: &str, tree: &str, copied: Option<Copied>, records: Records) {
    copied.inspect(|&copied| report(done, tree, copied));
    let name = copies_tree(tree).unwrap_or_else(|| tree.to_owned());
    match records {
        Records::None => {}
        Records::Copied(copied) => report(done, &name, copied),
        Records::Kept => say(format!("kept {name}, which this store has already")),
    }
}

fn report(done: &str, tree: &str, copied: Copied) {
    let Copied { nodes, unix_ms, files, bytes, oldest_check_ms, unread_bytes } = copied;
    let age_of =
        |ms| (SystemTime::UNIX_EPOCH + Duration::from_millis(ms)).elapsed().unwrap_or_default().as_secs();
    let age = age_of(unix_ms);
    say(format!("{done} {tree}: {nodes} nodes as of {age} s ago; copied {files} files, {bytes} bytes"));
    if let Some(age) = oldest_check_ms.map(age_of) {
        say(format!("the oldest check of a file of {tree} is {age} s old"));
    }
    if unread_bytes > 0 {
        say(format!(
            "left {unread_bytes} bytes of {tree} unread, which may be damaged; a run without --quick reads them"
        ));
    }
}
