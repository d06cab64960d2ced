//! `rootline recover`: gives up the appends that the store has lost for good, so that their trees serve again.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::ensure;
use futures::FutureExt;
use parking_lot::Mutex;
use rootline_engine::{Environment, GivenUp, RECOVERIES_AT_ONCE, Recovered};
use rootline_macros::boxed;
use rootline_protocol::{Code, validate_tree_name};

use crate::StoreArgs;
use crate::each_tree::{failures_among, may_pass, records_of, say, sum_up, unless_gone};

#[derive(Clone, Debug, clap::Args)]
pub struct RecoverArgs {
    /// The trees to recover. One log holds the newest appends of many, so the default is all
    pub trees: Vec<String>,

    /// Only say what would be given up
    #[arg(long)]
    pub dry_run: bool,

    /// The store has gone back to an older copy, so end the streams of all trees, also of those that look whole. That is
    /// assumed if no node is running and the store has lost no object
    #[arg(long)]
    pub failover: bool,

    #[command(flatten)]
    pub store: StoreArgs,
}

const ADVICE: &str = "writers must open new ones, and named streams need new names";

/// What the recoveries of all the trees have found.
#[derive(Default)]
struct Findings {
    /// The trees whose streams are still open.
    whole: Vec<String>,
    has_lost_objects: bool,
    /// A killed run has left some tree half recovered, and may have ended its streams.
    has_resumed: bool,
    /// Of any tree, since they share the logs. The ids of such appends must not be given out again.
    may_hide_a_loss: bool,
}

#[boxed]
pub async fn run_recover(
    RecoverArgs { mut trees, dry_run, failover, store }: RecoverArgs,
) -> anyhow::Result<()> {
    trees.iter().try_for_each(|tree| validate_tree_name(tree))?;
    store.admit_endpoints().await?;
    let (environment, are_named) = (store.environment_for(!dry_run).await?, !trees.is_empty());
    for tree in trees.clone() {
        trees.extend(records_of(&environment, &tree).await?.filter(|records| !trees.contains(records)));
    }
    if !are_named {
        trees = rootline_engine::list_trees(environment.clone()).await?;
    }
    if trees.is_empty() {
        ensure!(store.is_marked().await?, "no cluster has used that place; check --store and --endpoint");
        say("the store has no trees".to_owned());
    }
    let excuse = |outcome| if are_named { outcome } else { unless_gone(outcome) };
    let findings = Mutex::new(Findings::default());
    let recover = |tree| recover(environment.clone(), tree, dry_run, &findings).map(excuse);
    let is_running = tokio::spawn(rootline_engine::are_nodes_running(environment.clone()));
    let mut failures = failures_among(&trees, RECOVERIES_AT_ONCE, "recovered", recover).await;
    let Findings { whole, has_lost_objects, has_resumed, may_hide_a_loss } = findings.into_inner();
    // The next attempt has more to go by.
    let is_decided = !has_lost_objects && !failures.iter().any(|(_, error)| may_pass(error));
    let ends_all = failover || may_hide_a_loss || !whole.is_empty() && is_decided && !is_running.await??;
    if ends_all {
        let verb = if dry_run { "would end" } else { "ended" };
        let cause = if may_hide_a_loss { "the store" } else { "a failover" };
        for tree in rootline_engine::end_streams(environment.clone(), &whole, dry_run).await? {
            say(format!("{tree}: {verb} its streams, since {cause} may have lost appends; {ADVICE}"));
        }
        if !are_named && !dry_run && failures.is_empty() {
            rootline_engine::forget_rollbacks(environment.clone()).await?;
        }
    } else if !whole.is_empty() && is_decided && !has_resumed {
        say("the writers of whole trees go on; if the store has gone back, run this with --failover"
            .to_owned());
    }
    // A failover need not wait for the next part, which reads every byte. Nor need another attempt.
    if !failures.is_empty() && failures.iter().all(|(_, error)| may_pass(error)) {
        say("the merged files were not checked".to_owned());
        return sum_up(failures, trees.len(), "recovered");
    } else if failures.is_empty() && !dry_run && !trees.is_empty() {
        say("the nodes can be started; the merged files are checked meanwhile".to_owned());
    }
    let has_failed = |tree: &&String| failures.iter().any(|(failed, _)| failed == tree);
    let others = Vec::from_iter(trees.iter().filter(|tree| !has_failed(tree)).cloned());
    let check = |tree| check_files(environment.clone(), tree, dry_run).map(excuse);
    failures.extend(failures_among(&others, RECOVERIES_AT_ONCE, "recovered", check).await);
    sum_up(failures, trees.len(), "recovered")
}

async fn recover(
    environment: Environment,
    tree: &str,
    dry_run: bool,
    findings: &Mutex<Findings>,
) -> anyhow::Result<()> {
    let done = match rootline_engine::recover_logs(environment, tree, dry_run).await {
        Err(error) if error.code == Code::Corrupt => {
            findings.lock().has_lost_objects = true;
            return refuse_if_damaged(tree, &[error.message]);
        }
        done => done?,
    };
    findings.lock().may_hide_a_loss |= done.may_hide_a_loss;
    findings.lock().has_resumed |= !done.given_up_before.is_empty();
    findings.lock().has_lost_objects |= done.has_lost_objects || !done.problems.is_empty();
    findings.lock().whole.extend((!done.has_ended_streams).then(|| tree.to_owned()));
    say(report(tree, &done, dry_run).trim_end().to_owned());
    refuse_if_damaged(tree, &done.problems)
}

async fn check_files(environment: Environment, tree: &str, dry_run: bool) -> anyhow::Result<()> {
    let Recovered { replaced, problems, .. } =
        rootline_engine::check_files(environment, tree, dry_run).await?;
    replaced.iter().for_each(|done| say(format!("{tree}: {done}")));
    refuse_if_damaged(tree, &problems)
}

fn refuse_if_damaged(tree: &str, problems: &[String]) -> anyhow::Result<()> {
    problems.iter().for_each(|problem| say(format!("{tree}: damaged: {problem}")));
    ensure!(
        problems.is_empty(),
        "still damaged: {tree}; put back the objects named above, or restore from a backup"
    );
    Ok(())
}

fn report(tree: &str, done: &Recovered, dry_run: bool) -> String {
    let Recovered { given_up, given_up_before, in_doubt, set_aside, replaced, .. } = done;
    let (verb, mut report) = (if dry_run { "would give up" } else { "gave up" }, String::new());
    for loss @ GivenUp { kept_nodes, cause, .. } in given_up {
        report += &format!(
            "{tree}: {verb} {}\n  cause: {cause}\n  later nodes that stay: {kept_nodes}\n",
            describe(loss)
        );
    }
    for loss in given_up_before {
        report +=
            &format!("{tree}: an earlier run gave up {}, and ended its streams; {ADVICE}\n", describe(loss));
    }
    report.extend(set_aside.iter().chain(replaced).map(|done| format!("{tree}: {done}\n")));
    for partition in in_doubt {
        report += &format!(
            "{tree}: later appends in partition {partition} may be lost, since all that could show them is gone \
             with its manifest\n"
        );
    }
    if given_up.is_empty() && given_up_before.is_empty() && in_doubt.is_empty() && !done.may_hide_a_loss {
        report += &format!("{tree}: its logs have no gap\n");
    }
    if done.has_ended_streams {
        report += &format!("{tree}: {} its streams; {ADVICE}\n", if dry_run { "would end" } else { "ended" });
    }
    report
}

fn describe(GivenUp { partition, after_ms, readable_nodes, .. }: &GivenUp) -> String {
    let age = |ms| (UNIX_EPOCH + Duration::from_millis(ms)).elapsed().unwrap_or_default().as_secs_f64();
    let appends =
        after_ms.map_or("the appends".to_owned(), |ms| format!("the appends of the last {:.1} s", age(ms)));
    format!(
        "{appends} in partition {partition} that were lost or depended on those, of which {readable_nodes} nodes were readable"
    )
}
