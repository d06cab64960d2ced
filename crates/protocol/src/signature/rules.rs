//! What users add to the built-in steps, and the function that runs them all.

use std::borrow::Cow;
use std::sync::Arc;

use regex::Regex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::mask::{MASK, mask};
use super::{Signature, abridge, json, pattern, property, report, revision, v1};
use crate::error::bad_request;
use crate::rules::at_most;
use crate::{Pattern, Result, limits};

/// Of a longer body, only so much is read.
const BODY_BYTES: usize = 64 << 10;
const TEXT_BYTES: usize = 1024;

/// Each has a regular expression, which is sought in the whole body.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// What it matches varies within a bug, and is masked as numbers are.
    Mask(String),
    /// What it first matches tells bugs apart, and is added to the text as it is.
    Keep(String),
    /// What it first matches is all that matters, and takes the place of the body.
    Only(String),
}

/// The version of the built-in steps. They are stored by their place in this list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Steps {
    Format8 = 1,
    /// No release had these. They are taken for format 10's with the numbers in names masked, as they nearly were.
    Format9 = 2,
    /// No release had these two either. They are taken for the released ones.
    Format10 = 3,
    Format10Revised = 4,
    Format10Released = 5,
    #[default]
    Latest = 6,
}

impl Steps {
    pub const ALL: [Steps; 6] = [
        Steps::Latest,
        Steps::Format10Released,
        Steps::Format10Revised,
        Steps::Format10,
        Steps::Format9,
        Steps::Format8,
    ];

    /// Whether both give this text to the same crashes, whatever those are.
    pub fn agrees_on(self, text: &str, other: Steps) -> bool {
        self == other || self.min(other) >= Steps::Format10 && !revision::may_change(text)
    }

    /// Whether the latest steps give this text to crashes that these may have kept apart by their details.
    pub fn may_have_split(self, text: &str) -> bool {
        self != Steps::Latest && text.starts_with(property::PREFIX)
    }
}

/// All that decides which signature a crash has. Its serde form is stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Naming {
    pub steps: Steps,
    pub rules: Vec<Rule>,
}

impl Naming {
    pub fn fingerprint(&self) -> u64 {
        xxh3_64_with_seed(&serde_json::to_vec(&self.rules).expect("rules are plain data"), self.steps as u64)
    }

    /// As [`Steps::agrees_on`].
    pub fn agrees_on(&self, text: &str, other: &Naming) -> bool {
        self.rules == other.rules && self.steps.agrees_on(text, other.steps)
    }

    /// Whether the other's rules may give one signature to crashes that these keep apart.
    pub fn may_be_joined_by(&self, other: &Naming) -> bool {
        let splits = |rule: &Rule| matches!(rule, Rule::Keep(_));
        other.rules.iter().any(|rule| !splits(rule) && !self.rules.contains(rule))
            || self.rules.iter().any(|rule| splits(rule) && !other.rules.contains(rule))
    }
}

/// A compiled [`Naming`], which is cheap to clone. The default has only the built-in steps.
#[derive(Clone, Debug, Default)]
pub struct Rules(Arc<(Naming, Vec<Regex>)>);

impl Rules {
    pub fn new(rules: &[Rule]) -> Result<Rules> {
        at_most(rules.len(), limits::RULES, "a project", "rules")?;
        Rules::of(Naming { steps: Steps::Latest, rules: rules.to_vec() })
    }

    /// The rules of several authors may together be more than one of them can set.
    pub fn of(naming: Naming) -> Result<Rules> {
        let rules = &naming.rules;
        let compile = |rule: &Rule| {
            let (Rule::Mask(text) | Rule::Keep(text) | Rule::Only(text)) = rule;
            Pattern::new(text)?;
            match Regex::new(text) {
                Err(_) => Err(bad_request("it can match bytes that are not UTF-8, and rules see only text")),
                Ok(regex) if regex.is_match("") => Err(bad_request("it matches the empty text")),
                Ok(regex) => Ok(regex),
            }
        };
        let compile = |(at, rule)| compile(rule).map_err(|error| error.at(format_args!("rules[{at}]")));
        let compiled = rules.iter().enumerate().map(compile).collect::<Result<_>>()?;
        Ok(Rules(Arc::new((naming, compiled))))
    }

    pub fn naming(&self) -> &Naming {
        &self.0.0
    }

    /// Of an event of the kind `crash`.
    pub fn signature(&self, body: &[u8]) -> Signature {
        Signature::of(&self.text(body))
    }

    /// A kind other than `crash` says something of the bug, and with an empty body it says all.
    pub fn text_of_crash(&self, kind: &[u8], body: &[u8]) -> String {
        let text = self.text(body);
        if kind == b"crash" || self.naming().steps == Steps::Format8 {
            return text;
        }
        format!("{text} ({})", String::from_utf8_lossy(kind).replace(char::is_control, " "))
            .trim_start()
            .to_owned()
    }

    /// One line that says what went wrong, with `N` for each number, address, id or time, and `…` for a list.
    pub fn text(&self, body: &[u8]) -> String {
        let (body, kept) = self.applied_to(body);
        let read = |body: &str| json::summary(body).unwrap_or_else(|| report::summary(body));
        let finish = |text: String| shortened(text.replace(MASK, "N"));
        let text = match self.naming().steps {
            Steps::Format8 => return [clipped(&v1::text(&body).replace(MASK, "N")), clipped(&kept)].concat(),
            Steps::Format9 => finish(mask(&read(&body).replace(MASK, "0"))),
            Steps::Format10 | Steps::Format10Revised | Steps::Format10Released => finish(read(&body)),
            Steps::Latest => revision::text(&body, read, finish),
        };
        text + &shortened(kept)
    }

    /// What the built-in steps get of the body, and what is added to their text.
    pub fn applied_to<'a>(&self, body: &'a [u8]) -> (Cow<'a, str>, String) {
        // A digit, since the body may be JSON and must stay so.
        apply(self.in_order(), readable(body, self.naming().steps), "0")
    }

    /// For a crash whose body is gone: applies those rules to its text that the text was not `made_by`.
    pub fn regroup(&self, text: &str, made_by: &[Rule]) -> String {
        let later = || self.in_order().filter(|(rule, _)| !made_by.contains(rule));
        let (of_body, kept_before) = text.split_at(self.start_of_kept(text, made_by));
        let kept = apply(later(), text.into(), "N").1;
        apply(later(), of_body.into(), "N").0.into_owned() + kept_before + &kept
    }

    /// Where that begins which these rules had added to the text when it was `made_by` them.
    fn start_of_kept(&self, text: &str, made_by: &[Rule]) -> usize {
        let keeps =
            self.in_order().filter(|(rule, _)| matches!(rule, Rule::Keep(_)) && made_by.contains(rule));
        Vec::from_iter(keeps).into_iter().rfold(text.len(), |end, (_, regex)| {
            let Some(open) = text[..end].strip_suffix(']') else { return end };
            let is_match = |kept: &str| regex.find(kept).is_some_and(|found| found.len() == kept.len());
            let found = open.rmatch_indices(" [").find(|(at, sign)| is_match(&open[at + sign.len()..]));
            found.map_or(end, |(at, _)| at)
        })
    }

    /// No rule may hide what another looks for, whichever was added first.
    fn in_order(&self) -> impl Iterator<Item = (&Rule, &Regex)> {
        let mut rules = Vec::from_iter(self.naming().rules.iter().zip(&self.0.1));
        if self.naming().steps != Steps::Format8 {
            rules.sort_by_key(|(rule, _)| (matches!(rule, Rule::Mask(_)), matches!(rule, Rule::Only(_))));
        }
        rules.into_iter()
    }
}

/// Gives what is left of the body, and what is to be kept beside its text.
fn apply<'a, 'r>(
    rules: impl Iterator<Item = (&'r Rule, &'r Regex)>,
    mut body: Cow<'a, str>,
    masked: &str,
) -> (Cow<'a, str>, String) {
    let mut kept = String::new();
    for (rule, regex) in rules {
        let Some(found) = regex.find(&body) else { continue };
        match rule {
            Rule::Mask(_) => body = regex.replace_all(&body, masked).into_owned().into(),
            Rule::Keep(_) => kept.extend([" [", clipped(found.as_str()), "]"]),
            Rule::Only(_) => body = found.as_str().to_owned().into(),
        }
    }
    (body, kept)
}

fn readable(body: &[u8], steps: Steps) -> Cow<'_, str> {
    let text = match steps {
        _ if body.len() <= BODY_BYTES => String::from_utf8_lossy(body),
        Steps::Format8 => abridge::text(body, BODY_BYTES).into(),
        _ => abridge::json(body, BODY_BYTES).unwrap_or_else(|| abridge::text(body, BODY_BYTES)).into(),
    };
    if !text.contains('\x1b') {
        return text;
    }
    let colours = pattern!(r"\x1b\[[0-9;]*[A-Za-z]");
    colours.replace_all(&text, "").into_owned().into()
}

fn clipped(text: &str) -> &str {
    &text[..text.floor_char_boundary(TEXT_BYTES)]
}

/// A long text keeps both ends, and a hash of its middle, which may be all that tells it from another.
fn shortened(mut text: String) -> String {
    if text.len() > TEXT_BYTES {
        let middle =
            text.floor_char_boundary(TEXT_BYTES / 2)..text.ceil_char_boundary(text.len() - TEXT_BYTES / 4);
        text.replace_range(middle.clone(), &format!(" …{}… ", Signature::of(&text[middle])));
    }
    text
}
