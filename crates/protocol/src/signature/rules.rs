//! What users add to the built-in steps, and the function that runs them all.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use regex::Regex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::mask::{MASK, mask};
use super::message::distinct;
use super::{Signature, abridge, latest, pattern, revision, v1};
use crate::error::bad_request;
use crate::rules::at_most;
use crate::{Pattern, Result, limits};

/// Of a longer body, only so much is looked at. Envelopes and the threads that have not crashed may be most of that.
const BODY_BYTES: usize = 4 * abridge::READ_BYTES;
const TEXT_BYTES: usize = 1024;

/// Each has a regular expression, which is sought in the whole body.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// What it matches varies within a bug, and is masked as numbers are.
    Mask(String),
    /// What it matches tells bugs apart, and is added to the text as it is.
    Keep(String),
    /// What it matches is all that matters, and takes the place of the body.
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
    Format11 = 6,
    #[default]
    Latest = 7,
}

impl Steps {
    pub const ALL: [Steps; 7] = [
        Steps::Latest,
        Steps::Format11,
        Steps::Format10Released,
        Steps::Format10Revised,
        Steps::Format10,
        Steps::Format9,
        Steps::Format8,
    ];

    /// Whether both give this text to the same crashes, whatever those are.
    pub fn agrees_on(self, text: &str, other: Steps) -> bool {
        let are_alike = [self, other].iter().all(|steps| (Steps::Format10..=Steps::Format11).contains(steps));
        self == other || are_alike && !revision::may_change(text)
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
        let (parts, kept) = self.applied_to(body);
        let finish = |text: String| shortened(text.replace(MASK, "N"));
        let body = &*parts[0];
        let text = match self.naming().steps {
            Steps::Format8 => return [clipped(&v1::text(body).replace(MASK, "N")), clipped(&kept)].concat(),
            Steps::Format9 => finish(mask(&revision::read(body).replace(MASK, "0"))),
            Steps::Format10 | Steps::Format10Revised | Steps::Format10Released => {
                finish(revision::read(body))
            }
            Steps::Format11 => revision::text(body, finish),
            Steps::Latest => {
                finish(distinct(parts.iter().map(|part| latest::text(part)), "; ").unwrap_or_default())
            }
        };
        text + &shortened(kept)
    }

    /// The parts of the body that the built-in steps get, and what is added to their text.
    pub fn applied_to<'a>(&self, body: &'a [u8]) -> (Vec<Cow<'a, str>>, String) {
        // A digit, since the body may be JSON and must stay so.
        self.apply(self.in_order(), readable(body, self.naming().steps), "0")
    }

    /// For a crash whose body is gone: applies those rules to its text that the text was not `made_by`.
    pub fn regroup(&self, text: &str, made_by: &[Rule]) -> String {
        let later = || self.in_order().filter(|(rule, _)| !made_by.contains(rule));
        let (of_body, kept_before) = text.split_at(self.start_of_kept(text, made_by));
        let kept = self.apply(later(), text.into(), "N").1;
        self.apply(later(), of_body.into(), "N").0.join("; ") + kept_before + &kept
    }

    /// Where that begins which these rules had added to the text when it was `made_by` them.
    fn start_of_kept(&self, text: &str, made_by: &[Rule]) -> usize {
        let keeps =
            self.in_order().filter(|(rule, _)| matches!(rule, Rule::Keep(_)) && made_by.contains(rule));
        Vec::from_iter(keeps).into_iter().rfold(text.len(), |end, (_, regex)| {
            let is_match = |kept: &str| regex.find(kept).is_some_and(|found| found.len() == kept.len());
            let start_of_last = |&end: &usize| {
                let open = text[..end].strip_suffix(']')?;
                Some(open.rmatch_indices(" [").find(|(at, sign)| is_match(&open[at + sign.len()..]))?.0)
            };
            std::iter::successors(Some(end), start_of_last).last().unwrap_or(end)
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

    /// Gives the parts that are left of the body, and what is to be kept beside their text.
    fn apply<'a, 'r>(
        &self,
        rules: impl Iterator<Item = (&'r Rule, &'r Regex)>,
        body: Cow<'a, str>,
        masked: &str,
    ) -> (Vec<Cow<'a, str>>, String) {
        let (mut parts, mut kept) = (vec![body], String::new());
        let most = if self.naming().steps == Steps::Latest { usize::MAX } else { 1 };
        for (rule, regex) in rules {
            // How often something matches, and in which order, is chance.
            let found = parts.iter().flat_map(|part| regex.find_iter(part)).take(most);
            let found = BTreeSet::from_iter(found.map(|found| found.as_str()));
            match rule {
                _ if found.is_empty() => {}
                Rule::Mask(_) => {
                    parts =
                        parts.iter().map(|part| regex.replace_all(part, masked).into_owned().into()).collect()
                }
                Rule::Keep(_) => kept.extend(found.into_iter().flat_map(|found| [" [", clipped(found), "]"])),
                Rule::Only(_) => parts = found.into_iter().map(|found| found.to_owned().into()).collect(),
            }
        }
        (parts, kept)
    }
}

fn readable(body: &[u8], steps: Steps) -> Cow<'_, str> {
    let text = match steps {
        Steps::Latest => abridge::to(body, BODY_BYTES),
        Steps::Format8 if body.len() > abridge::READ_BYTES => abridge::text(body, abridge::READ_BYTES).into(),
        _ => abridge::to(body, abridge::READ_BYTES),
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
