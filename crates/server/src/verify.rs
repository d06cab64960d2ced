//! `rootline verify`: checks a whole tree straight from the store, with or without a running cluster.

use anyhow::ensure;
use rootline_engine::{Environment, Verification, VerifyOptions};
use rootline_macros::boxed;
use rootline_protocol::validate_tree_name;

use crate::StoreArgs;
use crate::each_tree::{records_of, say};

#[derive(Clone, Debug, clap::Args)]
pub struct VerifyArgs {
    /// The tree whose checksums, links, counts and levels to check
    pub tree: String,

    /// Write damaged levels, second records and lost copies of slots again. Without this, nothing is written
    #[arg(long)]
    pub repair: bool,

    /// Check only the levels, and take the appended data for sound
    #[arg(long)]
    pub levels_only: bool,

    #[command(flatten)]
    pub store: StoreArgs,
}

#[boxed]
pub async fn run_verify(VerifyArgs { tree, repair, levels_only, store }: VerifyArgs) -> anyhow::Result<()> {
    validate_tree_name(&tree)?;
    if repair {
        store.admit_endpoints().await?;
    }
    let environment = store.environment_for(repair).await?;
    let of_tree = verify(environment.clone(), tree.clone(), repair, levels_only).await;
    let of_records = async {
        let Some(records) = records_of(&environment, &tree).await? else { return Ok(()) };
        verify(Environment { seed: rand::random(), ..environment.clone() }, records, repair, levels_only)
            .await
    };
    of_tree.and(of_records.await)
}

async fn verify(
    environment: Environment,
    tree: String,
    repair: bool,
    levels_only: bool,
) -> anyhow::Result<()> {
    let options = VerifyOptions { repair, levels_only, ..VerifyOptions::default() };
    let found = rootline_engine::verify(environment, &tree, options).await?;
    say(report(&tree, &found, levels_only).trim_end().to_owned());
    let advice =
        if repair { "the repair did not succeed; run it again" } else { "run this again with --repair" };
    let remedy = match found.mendable.len() {
        0 => "restore the objects named above from a backup".to_owned(),
        all if all == found.problems.len() => advice.to_owned(),
        _ => format!("{advice}, and restore the objects that are still named then from a backup"),
    };
    ensure!(found.problems.is_empty(), "{tree} is damaged; {remedy}");
    ensure!(
        found.level_problems.is_empty(),
        "the levels of {tree} are damaged, which slows queries but changes no answer; {advice}"
    );
    Ok(())
}

fn report(tree: &str, found: &Verification, levels_only: bool) -> String {
    let Verification { nodes, files, problems, spans, level_problems, repairs, waits_for_cluster, .. } =
        found;
    let mut report = String::new();
    report.extend(repairs.iter().map(|repair| format!("repair: {repair}\n")));
    report.extend(level_problems.iter().map(|problem| format!("damaged level: {problem}\n")));
    report.extend(problems.iter().map(|problem| format!("damaged: {problem}\n")));
    report.extend(found.recoveries.iter().map(|recovery| format!("note: {recovery}\n")));
    report.extend(found.notes.iter().map(|note| format!("note: {note}\n")));
    if *waits_for_cluster {
        report += "note: no compact node could be told; they finish the repair in a few seconds, or when one starts\n";
    }
    let is_sound = problems.is_empty() && level_problems.is_empty();
    let verdict = if is_sound { "sound" } else { "DAMAGED" };
    report
        + &match levels_only {
            true => format!("the levels of {tree} are {verdict}: {spans} pages in {files} files\n"),
            false => {
                format!("{tree} is {verdict}: {nodes} nodes in {files} files, {spans} pages of levels\n")
            }
        }
}
