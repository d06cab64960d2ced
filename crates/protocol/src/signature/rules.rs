//! What users add to the built-in steps, and the function that runs them all.

use std::borrow::Cow;
use std::sync::Arc;

use regex::Regex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::mask::{MASK, mask};
use super::{Signature, VERSION, headline, json, pattern};
use crate::error::bad_request;
use crate::rules::at_most;
use crate::{Pattern, Result, limits};

/// Of a longer body, only so much of each end is read. Some formats have their message first, and others last.
const END_BYTES: usize = 32 << 10;
const TEXT_BYTES: usize = 1024;

/// Each has a regular expression, which is sought in the whole body.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// What it matches varies within a bug, and is masked as numbers are.
    Mask(String),
    /// What it first matches tells bugs apart, and is added to the text as it is.
    Keep(String),
    /// What it first matches is all that matters, and takes the place of the body.
    Only(String),
}

/// Compiled, and cheap to clone. The default has only the built-in steps.
#[derive(Clone, Debug, Default)]
pub struct Rules(Arc<[(Rule, Regex)]>);

impl Rules {
    /// They are applied in this order.
    pub fn new(rules: &[Rule]) -> Result<Rules> {
        at_most(rules.len(), limits::RULES, "a project", "rules")?;
        let compile = |rule: &Rule| {
            let (Rule::Mask(text) | Rule::Keep(text) | Rule::Only(text)) = rule;
            Pattern::new(text)?;
            match Regex::new(text) {
                Err(_) => Err(bad_request("it can match bytes that are not UTF-8, and rules see only text")),
                Ok(regex) if regex.is_match("") => Err(bad_request("it matches the empty text")),
                Ok(regex) => Ok((rule.clone(), regex)),
            }
        };
        let compile = |(at, rule)| compile(rule).map_err(|error| error.at(format_args!("rules[{at}]")));
        rules.iter().enumerate().map(compile).collect::<Result<_>>().map(Rules)
    }

    /// Rules with the same fingerprint give the same signatures.
    pub fn fingerprint(&self) -> u64 {
        let rules = Vec::from_iter(self.0.iter().map(|(rule, _)| rule));
        xxh3_64_with_seed(&serde_json::to_vec(&rules).expect("rules are plain data"), VERSION)
    }

    pub fn signature(&self, body: &[u8]) -> Signature {
        Signature::of(&self.text(body))
    }

    /// One line that says what went wrong, with `N` for each number, address, id or time, and `…` for a list.
    pub fn text(&self, body: &[u8]) -> String {
        let (mut body, mut kept) = (readable(body), String::new());
        for (rule, regex) in self.0.iter() {
            let Some(found) = regex.find(&body) else { continue };
            match rule {
                // A digit, since the body may be JSON and must stay so.
                Rule::Mask(_) => body = regex.replace_all(&body, "0").into_owned().into(),
                Rule::Keep(_) => kept.extend([" [", clipped(found.as_str()), "]"]),
                Rule::Only(_) => body = found.as_str().to_owned().into(),
            }
        }
        let text = json::summary(&body).unwrap_or_else(|| summary(&body)).replace(MASK, "N");
        [clipped(&text), clipped(&kept)].concat()
    }
}

/// Of a report in plain text.
pub(super) fn summary(report: &str) -> String {
    mask(&headline::of(report))
}

fn readable(body: &[u8]) -> Cow<'_, str> {
    let text = if body.len() > 2 * END_BYTES { ends(body).into() } else { String::from_utf8_lossy(body) };
    if !text.contains('\x1b') {
        return text;
    }
    let colours = pattern!(r"\x1b\[[0-9;]*[A-Za-z]");
    colours.replace_all(&text, "").into_owned().into()
}

/// Without the two lines that are cut, where there are others.
fn ends(body: &[u8]) -> String {
    let [start, end] = [&body[..END_BYTES], &body[body.len() - END_BYTES..]].map(String::from_utf8_lossy);
    let start = start.rsplit_once('\n').map_or(&*start, |(whole, _)| whole);
    [start, end.split_once('\n').map_or(&*end, |(_, whole)| whole)].join("\n")
}

fn clipped(text: &str) -> &str {
    &text[..text.floor_char_boundary(TEXT_BYTES)]
}
