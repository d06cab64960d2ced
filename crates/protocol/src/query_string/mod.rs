//! Queries to and from the part of a URL after `?`.
//!
//! Values are form-encoded bytes: `+` is a space and `%XX` any byte. An unknown parameter is refused, and so is a
//! repeated one that is not [`REPEATABLE`], since ignoring it would answer another question than the one that was meant.

mod bugs;
mod queries;
mod union;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Duration;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};

use crate::error::{bad_request, quoted};
use crate::identity::{Revision, Seen};
use crate::{NodeId, Result, limits, rules};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b',');

const REPEATABLE: [&str; 2] = ["also_preceded_by", "also_not_preceded_by"];

/// For a call that takes no parameters.
pub fn parse_nothing(query: &str) -> Result<()> {
    parameters(query, []).map(drop)
}

/// Whether parsing it compiles a regular expression, which can take seconds.
pub fn has_pattern(query: &str) -> bool {
    pairs(query).any(|(name, _)| decode(name) == b"regex")
}

/// `key=K`
pub fn parse_key(query: &str) -> Result<String> {
    only(query, "key", |key| rules::check_key_length(key.len()).map(|()| key.to_owned()))
}

pub fn format_key(key: &str) -> String {
    pair("key", key)
}

/// `name=N`, which is optional.
pub fn parse_stream_name(query: &str) -> Result<Option<String>> {
    let [name] = parameters(query, ["name"])?;
    name.read(|name| Ok(name.to_owned()))
}

pub fn format_stream_name(name: &str) -> String {
    pair("name", name)
}

/// `wait_for_parents_ms=N`, which is optional.
pub fn parse_parent_wait(query: &str) -> Result<Option<Duration>> {
    let [wait] = parameters(query, ["wait_for_parents_ms"])?;
    wait.read(|ms| Ok(Duration::from_millis(number(ms)?.into())))
}

pub fn format_parent_wait(wait: Duration) -> String {
    format!("wait_for_parents_ms={}", wait.as_millis())
}

/// `ids=a,b`
pub fn parse_ids(query: &str) -> Result<Vec<NodeId>> {
    only(query, "ids", |ids| {
        rules::at_most(ids.split(',').count(), limits::COMMON_ANCESTOR_IDS, "a request", "ids")?;
        ids.split(',').map(rules::decimal_id).collect()
    })
}

pub fn format_ids(ids: &[NodeId]) -> String {
    list("ids", ids)
}

/// `kinds=a,b`
pub fn parse_kinds(query: &str) -> Result<BTreeSet<String>> {
    only(query, "kinds", kind_set)
}

pub fn format_kinds(kinds: &BTreeSet<String>) -> String {
    list("kinds", kinds)
}

/// `under=ID` and `since=TOKEN`, which are optional.
pub fn parse_export_plan(query: &str) -> Result<(Option<NodeId>, Option<String>)> {
    let [under, since] = parameters(query, ["under", "since"])?;
    Ok((under.read(rules::decimal_id)?, since.token()?))
}

pub fn format_export_plan(under: Option<NodeId>, since: Option<&str>) -> String {
    let under = under.map(|top| pair("under", top.to_string()));
    Vec::from_iter(under.into_iter().chain(since.map(|since| pair("since", since)))).join("&")
}

/// `partitions=N`, which is optional.
pub fn parse_partitions(query: &str) -> Result<Option<u16>> {
    let [partitions] = parameters(query, ["partitions"])?;
    partitions.read(|text| Ok(count(text, limits::PARTITIONS.into(), "a tree", "partitions")? as u16))
}

/// `incarnation=X&revision=Y`. Both are optional, but the second needs the first.
pub fn parse_seen(query: &str) -> Result<Option<Seen>> {
    let [incarnation, revision] = parameters(query, ["incarnation", "revision"])?;
    match (incarnation.read(str::parse)?, revision.read(str::parse)?) {
        (None, Some(_)) => Err(bad_request("parameter revision: needs the incarnation that came with it")),
        (incarnation, revision) => Ok(incarnation.map(|incarnation| Seen { incarnation, revision })),
    }
}

pub fn format_seen(Seen { incarnation, revision }: Seen) -> String {
    let revision = revision.map(|revision| format!("&revision={revision}")).unwrap_or_default();
    format!("incarnation={incarnation}{revision}")
}

/// `revision=X`, which is optional.
pub fn parse_revision(query: &str) -> Result<Option<Revision>> {
    let [revision] = parameters(query, ["revision"])?;
    revision.read(str::parse)
}

/// `member=URL`
pub fn parse_member(query: &str) -> Result<String> {
    only(query, "member", |url| Ok(url.to_owned()))
}

pub fn format_member(url: &str) -> String {
    pair("member", url)
}

struct Parameter {
    name: &'static str,
    value: Option<Vec<u8>>,
}

impl Parameter {
    fn read<T>(self, parse: impl FnOnce(&str) -> Result<T>) -> Result<Option<T>> {
        let parsed =
            self.value.map(|value| parse(str::from_utf8(&value).or(Err(bad_request("is not UTF-8")))?));
        parsed.transpose().map_err(|error| error.at(format_args!("parameter {}", self.name)))
    }
}

/// The parameters of a request whose names have been checked.
struct Parameters(Vec<Parameter>);

impl Parameters {
    fn of(query: &str, names: &[&'static str]) -> Result<Self> {
        let mut found: Vec<_> = names.iter().map(|&name| Parameter { name, value: None }).collect();
        for (name, value) in pairs(query) {
            let name = decode(name);
            let Some(parameter) = found.iter_mut().find(|parameter| parameter.name.as_bytes() == name) else {
                let known = if names.is_empty() { "none".to_owned() } else { names.join(", ") };
                let name = quoted(&String::from_utf8_lossy(&name));
                return Err(bad_request(format!("unknown parameter {name}; this call takes {known}")));
            };
            if REPEATABLE.contains(&parameter.name) {
                let name = parameter.name;
                found.push(Parameter { name, value: Some(decode(value)) });
            } else if parameter.value.replace(decode(value)).is_some() {
                return Err(bad_request(format!("parameter {}: is given twice", parameter.name)));
            }
        }
        Ok(Parameters(found))
    }

    fn take_all(&mut self, name: &str) -> Vec<Vec<u8>> {
        let named = self.0.iter_mut().filter(|parameter| parameter.name == name);
        named.filter_map(|parameter| parameter.value.take()).collect()
    }

    fn take(&mut self, name: &'static str) -> Parameter {
        let parameter = self.0.iter_mut().find(|parameter| parameter.name == name);
        Parameter { name, value: parameter.expect("the call takes this parameter").value.take() }
    }
}

fn pairs(query: &str) -> impl Iterator<Item = (&str, &str)> {
    query.split('&').filter(|pair| !pair.is_empty()).map(|pair| pair.split_once('=').unwrap_or((pair, "")))
}

fn decode(text: &str) -> Vec<u8> {
    percent_decode_str(&text.replace('+', " ")).collect()
}

fn parameters<const N: usize>(query: &str, names: [&'static str; N]) -> Result<[Parameter; N]> {
    Parameters::of(query, &names).map(|mut found| names.map(|name| found.take(name)))
}

/// Reads a call's one parameter, which is required.
fn only<T>(query: &str, name: &'static str, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let [parameter] = parameters(query, [name])?;
    parameter.read(parse)?.ok_or_else(|| bad_request(format!("parameter {name}: is missing")))
}

fn kind_set(kinds: &str) -> Result<BTreeSet<String>> {
    Ok(listed_kinds(kinds)?.into_iter().filter(|kind| !kind.is_empty()).collect())
}

/// With any that is empty.
fn listed_kinds(kinds: &str) -> Result<BTreeSet<String>> {
    kinds.split(',').map(|kind| rules::check_kind_length(kind.len()).map(|()| kind.to_owned())).collect()
}

/// A number past 32 bits means the same as the largest one: no depth or count comes near either.
fn number(text: &str) -> Result<u32> {
    if text.is_empty() || !text.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(bad_request(format!("{} is not a whole number of 0 or more", quoted(text))));
    }
    Ok(text.parse().unwrap_or(u32::MAX))
}

fn count(text: &str, limit: usize, whole: &str, unit: &str) -> Result<usize> {
    match number(text)? as usize {
        0 => Err(bad_request("must be at least 1")),
        count => rules::at_most(count, limit, whole, unit).map(|()| count),
    }
}

fn pair(name: &str, value: impl AsRef<[u8]>) -> String {
    format!("{}={}", percent_encode(name.as_bytes(), ESCAPED), percent_encode(value.as_ref(), ESCAPED))
}

fn list(name: &str, items: impl IntoIterator<Item: Display>) -> String {
    pair(name, items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(","))
}
