//! The options that choose events, and the warning for a kind that is probably a typo.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use rootline_client::Client;
use rootline_protocol::{EventFilter, Rows};

use crate::output::note;

#[derive(clap::Args)]
pub struct FilterArgs {
    /// Keep only events of these kinds; '' keeps none
    #[arg(short, long, value_name = "A,B", value_delimiter = ',')]
    kinds: Option<Vec<String>>,
    /// Keep only events whose body holds exactly this text
    #[arg(short, long, value_name = "TEXT", allow_hyphen_values = true)]
    contains: Option<OsString>,
}

impl FilterArgs {
    pub fn filter(&self) -> EventFilter {
        let named = |kinds: &Vec<String>| kinds.iter().filter(|kind| !kind.is_empty()).cloned().collect();
        let contains = self.contains.as_ref().filter(|text| !text.is_empty());
        EventFilter {
            kinds: self.kinds.as_ref().map(named),
            contains: contains.map(|text| text.as_bytes().into()),
            ..EventFilter::default()
        }
    }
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
