//! The options that choose events, and the warning for a kind that is probably a typo.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Result, ensure};
use rootline_client::Client;
use rootline_protocol::{EventFilter, NodeId, Pattern, Precedence, Rows, Selection, Signature};

use crate::nodes::{NumberArgs, with_ids};
use crate::output::note;

#[derive(clap::Args)]
pub struct FilterArgs {
    /// Keep only events of these kinds; '' keeps none
    #[arg(short, long, value_name = "A,B", value_delimiter = ',')]
    kinds: Option<Vec<String>>,
    /// Keep only events whose body holds exactly this text
    #[arg(short, long, value_name = "TEXT", allow_hyphen_values = true)]
    contains: Option<OsString>,
    /// Leave out the events whose body holds exactly this text
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    not_contains: Option<OsString>,
    /// Keep only events in whose body this regular expression matches
    #[arg(short = 'e', long, value_name = "PATTERN", allow_hyphen_values = true)]
    regex: Option<Pattern>,
    /// Keep only events with this time or a later one
    #[arg(long, value_name = "TIME", allow_negative_numbers = true)]
    from_time: Option<i64>,
    /// Keep only events with this time or an earlier one
    #[arg(long, value_name = "TIME", allow_negative_numbers = true)]
    to_time: Option<i64>,
}

impl FilterArgs {
    pub fn filter(&self) -> Result<EventFilter> {
        let filter = EventFilter {
            kinds: kind_set(&self.kinds),
            contains: needle(&self.contains),
            not_contains: self.not_contains.as_ref().map(|text| text.as_bytes().into()),
            regex: self.regex.clone(),
            from_time: self.from_time,
            to_time: self.to_time,
        };
        ensure!(filter.times().is_none_or(|times| !times.is_empty()), "--from-time is past --to-time");
        Ok(filter)
    }

    /// As they were given, each once.
    pub fn kinds_in_order(&self) -> Vec<&str> {
        let mut seen = BTreeSet::from([""]);
        self.kinds.iter().flatten().map(String::as_str).filter(|kind| seen.insert(kind)).collect()
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Selecting events by where they are")]
#[command(group = clap::ArgGroup::new("earlier").args(["preceded_by", "not_preceded_by", "also_preceded_by", "also_not_preceded_by"]).multiple(true))]
pub struct SelectionArgs {
    /// In this node's subtree, the node included; an id or a key
    #[arg(long, value_name = "NODE", allow_hyphen_values = true)]
    under: Option<String>,
    /// After an event of one of these kinds on their path
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    preceded_by: Option<Vec<String>>,
    /// After no event of these kinds, which the tree must have
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    not_preceded_by: Option<Vec<String>>,
    /// For both: only earlier events whose body holds this text count
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true, requires = "earlier")]
    preceded_by_contains: Option<OsString>,
    /// A further condition, with its own text. Repeat it for more; all must hold
    #[arg(long, value_name = "A,B[:TEXT]")]
    also_preceded_by: Vec<OsString>,
    /// The same for events that must not come earlier
    #[arg(long, value_name = "A,B[:TEXT]")]
    also_not_preceded_by: Vec<OsString>,
    /// For all of these: only earlier events at most N depths above count
    #[arg(long, value_name = "N", requires = "earlier")]
    within: Option<u32>,
    /// Of this bug, as `rootline bugs` names it
    #[arg(long)]
    signature: Option<Signature>,
    #[command(flatten)]
    numbers: NumberArgs,
}

impl SelectionArgs {
    /// Runs `query` on the ids of the command's other nodes, and the selection.
    pub async fn with<T>(
        &self,
        client: &Client,
        tree: &str,
        nodes: &[String],
        query: impl AsyncFnOnce(&[NodeId], Selection) -> Result<T>,
    ) -> Result<T> {
        let also = [(&self.also_preceded_by, true), (&self.also_not_preceded_by, false)].into_iter();
        let also = also.flat_map(|(texts, is_wanted)| {
            texts.iter().map(move |text| Precedence::parse(text.as_bytes(), is_wanted))
        });
        let also = also.collect::<Result<_, _>>()?;
        let ask = async |ids: &[NodeId]| {
            let selection = Selection {
                under: ids.get(nodes.len()).copied(),
                preceded_by: kind_set(&self.preceded_by),
                not_preceded_by: self.not_preceded_by.clone().map(BTreeSet::from_iter),
                preceded_by_contains: needle(&self.preceded_by_contains),
                also,
                within: self.within,
                signature: self.signature,
            };
            query(&ids[..nodes.len()], selection).await
        };
        with_ids(client, tree, &[nodes, self.under.as_slice()].concat(), self.numbers.numbers(), ask).await
    }
}

pub fn kind_set(kinds: &Option<Vec<String>>) -> Option<BTreeSet<String>> {
    Some(kinds.as_ref()?.iter().filter(|kind| !kind.is_empty()).cloned().collect())
}

fn needle(text: &Option<OsString>) -> Option<Vec<u8>> {
    text.as_ref().filter(|text| !text.is_empty()).map(|text| text.as_bytes().into())
}

/// Whether a path leaves out its nodes without a matching event, unless the user says. That decides what `--last` counts,
/// so there the format plays no part. Otherwise every format has the same events, and only text leaves those nodes out.
pub fn keeps_only_matching(filter: &EventFilter, last: Option<u32>, is_text: bool) -> bool {
    let keeps_events = !filter.kinds.as_ref().is_some_and(BTreeSet::is_empty);
    keeps_events && if last.is_some() { *filter != EventFilter::default() } else { is_text }
}

/// Asks the tree only about the kinds that the replies do not show.
pub async fn check_kinds(client: &Client, tree: &str, filter: &EventFilter, replies: &[&Rows]) -> Result<()> {
    let mut unseen: BTreeSet<String> = filter.kinds.clone().unwrap_or_default();
    for event in replies.iter().flat_map(|rows| rows.payloads.iter()).flat_map(|payload| payload.events()) {
        if unseen.is_empty() {
            break;
        }
        unseen.remove(event.kind);
    }
    if !unseen.is_empty() {
        warn_of_kinds(tree, &client.unknown_kinds(tree, &unseen).await?);
    }
    Ok(())
}

pub fn warn_if_thinned(tree: &str, is_thinned: bool) {
    if is_thinned {
        note(format!("warning: {tree} was pruned, and this leaves out the nodes that were removed"));
    }
}

pub fn warn_of_kinds(tree: &str, unknown: &BTreeMap<String, Vec<String>>) {
    for (kind, nearest) in unknown {
        let nearest: Vec<_> = nearest.iter().map(|kind| format!("{kind:?}")).collect();
        let advice = match nearest.is_empty() {
            true => format!("`rootline describe {tree}` lists its kinds"),
            false => format!("did you mean {}?", nearest.join(" or ")),
        };
        note(format!("warning: {tree} has no event of the kind {kind:?}; {advice}"));
    }
}
