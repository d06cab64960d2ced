//! `rootline bugs`, `mark` and `rules`

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use rootline_client::Client;
use rootline_protocol::{ALL_CRASHES, Bug, Bugs, BugsQuery, MarkQuery, Rule, Signature, Status, Trend};

use crate::filter::warn_of_kinds;
use crate::output::{ReportFormat, count, note, print_headed, print_json};

#[derive(clap::Args)]
pub struct Args {
    tree: String,
    #[command(flatten)]
    crashes: CrashKinds,
    /// An earlier tree, against which each bug is new, ongoing, gone or unseen
    #[arg(long, value_name = "TREE")]
    against: Option<String>,
    /// Leave out the bugs with these statuses, unless they have returned
    #[arg(long, value_name = "A,B", value_delimiter = ',', value_parser = status())]
    hide: Vec<Status>,
    /// Exit with 1 if a fixed bug has returned, or if a bug has no status and is not in the earlier tree
    #[arg(long, value_name = "WHAT", value_parser = ["new"])]
    fail_on: Option<String>,
    /// Keep the N largest bugs
    #[arg(short = 'n', long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
}

#[derive(clap::Args)]
pub struct CrashKinds {
    /// The kinds of the events that are crashes. @crash is all that are named so, such as crash and panic
    #[arg(short, long, value_name = "A,B", value_delimiter = ',', default_value = "crash")]
    kinds: Vec<String>,
}

impl CrashKinds {
    pub fn set(self) -> BTreeSet<String> {
        self.kinds.into_iter().collect()
    }
}

fn status() -> impl TypedValueParser<Value = Status> {
    let named = |name: String| Status::NAMES.iter().find(|known| known.0 == name).expect("it was checked").1;
    PossibleValuesParser::new(Status::NAMES.map(|(name, _)| name)).map(named)
}

pub async fn run(client: Client, args: Args) -> Result<()> {
    let (hide, limit) = (args.hide.into_iter().collect(), args.limit.map(|limit| limit as usize));
    let query = BugsQuery { kinds: args.crashes.set(), against: args.against, hide, limit };
    let bugs = client.bugs(&args.tree, &query).await?;
    ensure!(
        !bugs.unknown_kinds.contains_key(ALL_CRASHES),
        "the node is too old to choose the kinds; name them"
    );
    warn_of_named_kinds(&args.tree, &bugs.unknown_kinds, |kind| {
        bugs.total == 0 || query.kinds.contains(kind)
    });
    if !bugs.removed_kinds.is_empty() {
        let kinds = Vec::from_iter(&bugs.removed_kinds);
        note(format!("warning: the kinds {kinds:?} are left out, since a pruning has not kept their bugs"));
    }
    for Bug { signature, doubt, moved_from, .. } in &bugs.bugs {
        doubt.iter().for_each(|doubt| note(format!("warning: {signature} counts as new, since {doubt}")));
        if let Some(former) = moved_from {
            note(format!(
                "{signature} is taken for the bug {former}, which an edit seems to have moved to other lines"
            ));
        }
    }
    let printed = if args.format == ReportFormat::Json { print_json(&bugs) } else { print_bugs(&bugs) };
    // Before the error of a closed pipe, which would end the command with 0.
    if args.fail_on.is_some() {
        ensure!(bugs.new_bugs == 0, "{} has {}", args.tree, count(bugs.new_bugs, "new bug"));
        if !bugs.removed_kinds.is_empty() {
            let alone = BugsQuery { kinds: bugs.removed_kinds.clone(), ..BugsQuery::default() };
            let mut fixed_elsewhere = BTreeSet::new();
            if let Some(against) = &query.against
                && let other = client.project(against).await?
                && other.name != client.project(&args.tree).await?.name
            {
                fixed_elsewhere.extend(
                    other.marks.iter().filter(|mark| mark.status == Status::Fixed).map(|mark| mark.signature),
                );
            }
            let found = client.bugs(&args.tree, &alone).await?.bugs;
            let unmarked =
                found.iter().filter(|bug| bug.is_new() || fixed_elsewhere.contains(&bug.signature)).count()
                    as u64;
            ensure!(
                unmarked == 0,
                "{} of those kinds may be new; mark them, or name other --kinds",
                count(unmarked, "bug")
            );
        }
        for (kind, nearest) in &bugs.unknown_kinds {
            if let Some(meant) =
                nearest.iter().find(|near| !bugs.kinds.contains(*near) && is_misspelling(kind, near))
            {
                bail!(
                    "{} has the kind {meant:?} and not {kind:?}, so its crashes may have gone unseen",
                    args.tree
                );
            }
        }
    }
    printed
}

/// The server always tries `crash`, which a tree with other crashes need not have.
pub fn warn_of_named_kinds(
    tree: &str,
    unknown: &BTreeMap<String, Vec<String>>,
    matters: impl Fn(&str) -> bool,
) {
    let mut unknown = unknown.clone();
    unknown.retain(|kind, _| matters(kind));
    warn_of_kinds(tree, &unknown);
}

/// A night without crashes lacks their kind too, so only a kind that is nearly the same shows a mistake.
fn is_misspelling(given: &str, present: &str) -> bool {
    let [given, present] =
        [given, present].map(|kind| kind.to_lowercase().replace(|sign: char| !sign.is_alphanumeric(), ""));
    let is_inflected = |long: &str, short: &str| {
        long.strip_prefix(short).is_some_and(|end| ["es", "ed", "ked"].contains(&end))
    };
    strsim::damerau_levenshtein(&given, &present) <= 1
        || is_inflected(&given, &present)
        || is_inflected(&present, &given)
}

pub fn print_bugs(bugs: &Bugs) -> Result<()> {
    let or_dash = |cell: Option<String>| cell.unwrap_or("-".to_owned());
    let row = |bug: &Bug| {
        let status = if bug.returned { "returned" } else { bug.status.name() };
        [
            bug.signature.to_string(),
            bug.count.to_string(),
            bug.trend.map_or("-", Trend::name).to_owned(),
            (if bug.status == Status::None { "-" } else { status }).to_owned(),
            or_dash(bug.shallowest.map(|id| id.to_string())),
            or_dash(bug.shallowest_depth.map(|depth| depth.to_string())),
            bug.link.as_ref().map_or(bug.text.clone(), |link| format!("{}  <{link}>", bug.text)),
        ]
    };
    let heading = ["signature", "count", "trend", "status", "shallowest", "depth", "text"];
    print_headed(heading, bugs.bugs.iter().map(row))?;
    let left_out = match bugs.total_bugs - bugs.bugs.iter().filter(|bug| bug.count > 0).count() as u64 {
        0 => String::new(),
        left_out => format!(", of which {left_out} not shown"),
    };
    note(format!("{} in {}{left_out}.", count(bugs.total, "event"), count(bugs.total_bugs, "bug")));
    Ok(())
}

#[derive(clap::Args)]
pub struct MarkArgs {
    tree: String,
    /// As `rootline bugs` prints it
    signature: Signature,
    /// A fixed bug counts as new once it has a crash that is later than its last in this tree
    #[arg(long, value_parser = status())]
    status: Status,
    /// Of a ticket, for example; '' removes it
    #[arg(long, value_name = "URL")]
    link: Option<String>,
    #[command(flatten)]
    crashes: CrashKinds,
}

pub async fn mark(client: Client, args: MarkArgs) -> Result<()> {
    let MarkArgs { tree, signature, status, link, crashes } = args;
    let kinds = crashes.set();
    let query = BugsQuery { kinds: kinds.clone(), ..BugsQuery::default() };
    let bugs = client.bugs(&tree, &query).await?;
    client.mark(&tree, signature, &MarkQuery { status, link, kinds }).await?;
    let project = client.project(&tree).await?.name;
    note(format!("{signature} has the status {} in the project {project}.", status.name()));
    if !bugs.bugs.iter().any(|bug| bug.signature == signature) {
        let before = BTreeSet::from_iter(bugs.bugs.iter().map(|bug| (bug.signature, bug.status)));
        let mut renamed = client.bugs(&tree, &query).await?.bugs;
        renamed.retain(|bug| bug.status == status && !before.contains(&(bug.signature, status)));
        match Vec::from_iter(renamed.iter().map(|bug| bug.signature.to_string())).join(", ") {
            now if now.is_empty() => note(format!("warning: no crash of {tree} has this signature")),
            now => note(format!("Its crashes are now listed as {now}.")),
        }
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct RulesArgs {
    tree: String,
    /// Add a rule: what this matches varies within a bug, and is masked
    #[arg(long, value_name = "PATTERN", allow_hyphen_values = true)]
    mask: Vec<String>,
    /// Add a rule: what this matches tells bugs apart, and is added to the text as it is
    #[arg(long, value_name = "PATTERN", allow_hyphen_values = true)]
    keep: Vec<String>,
    /// Add a rule: where this matches, the rest of the body is left out
    #[arg(long, value_name = "PATTERN", allow_hyphen_values = true)]
    only: Vec<String>,
    /// Remove the rule with this number
    #[arg(long, value_name = "N")]
    remove: Vec<usize>,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
}

pub async fn rules(client: Client, args: RulesArgs) -> Result<()> {
    let project = client.project(&args.tree).await?;
    let numbers = 1..=project.rules.len();
    for number in &args.remove {
        ensure!(numbers.contains(number), "the project {} has no rule {number}", project.name);
    }
    let removed = Vec::from_iter(args.remove.iter().map(|number| &project.rules[number - 1]));
    let added = args.keep.into_iter().map(Rule::Keep).chain(args.only.into_iter().map(Rule::Only));
    let added = Vec::from_iter(added.chain(args.mask.into_iter().map(Rule::Mask)));
    let edit = |rules: &mut Vec<Rule>| {
        rules.retain(|rule| !removed.contains(&rule));
        added.iter().for_each(|rule| rules.extend((!rules.contains(rule)).then(|| rule.clone())));
    };
    let rules = match removed.is_empty() && added.is_empty() {
        true => project.rules.clone(),
        false => client.edit_rules(&args.tree, edit).await?,
    };
    if args.format == ReportFormat::Json {
        return print_json(&rootline_protocol::RuleList { rules });
    }
    let row = |(number, rule): (usize, &Rule)| match rule {
        Rule::Mask(pattern) => [number.to_string(), "mask".to_owned(), pattern.clone()],
        Rule::Keep(pattern) => [number.to_string(), "keep".to_owned(), pattern.clone()],
        Rule::Only(pattern) => [number.to_string(), "only".to_owned(), pattern.clone()],
    };
    print_headed(["number", "rule", "pattern"], (1..).zip(&rules).map(row))?;
    note(format!("The project {} has {}.", project.name, count(rules.len() as u64, "rule")));
    Ok(())
}
