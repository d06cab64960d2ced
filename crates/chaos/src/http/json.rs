//! The contract's JSON bodies. Reading is strict: an id must be a decimal string, and a body that is
//! UTF-8 must come as text.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use serde_json::{Value, from_slice, json};
use xxhash_rust::xxh3::xxh3_64;

use crate::campaign::{MASKED_TEXT, PLANTED};
use crate::content::{Event, Id, NewNode};
use crate::history::{Call, Page, Refusal, Reply, Setting};
use crate::questions::{self, Answer, Cause, Causes, Counts, Fork, Group, Question};
use crate::rows::Row;

pub fn encode(nodes: &[NewNode]) -> Vec<u8> {
    let event = |event: &Event| {
        let mut object = match str::from_utf8(&event.body) {
            Ok(text) => json!({"kind": event.kind, "body": text}),
            Err(_) => json!({"kind": event.kind, "body_base64": BASE64_STANDARD.encode(&event.body)}),
        };
        if let Some(time) = event.time {
            object["time"] = time.into();
        }
        object
    };
    let node = |node: &NewNode| {
        let events: Vec<_> = node.content.events.iter().map(event).collect();
        let parent = node.parent.map(|id| id.to_string());
        let mut object = json!({"id": node.id.to_string(), "parent": parent, "events": events});
        if let Some(key) = &node.content.key {
            object["key"] = key.as_str().into();
        }
        object
    };
    json!({"nodes": nodes.iter().map(node).collect::<Vec<_>>()}).to_string().into_bytes()
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
struct Decimal(Id);

impl TryFrom<String> for Decimal {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self)
    }
}

#[derive(Deserialize)]
struct Nodes {
    nodes: Vec<Node>,
    cursor: Option<String>,
    since: Option<String>,
    #[serde(default)]
    unknown_kinds: BTreeMap<String, Vec<String>>,
}

#[derive(Deserialize)]
struct Node {
    depth: u32,
    id: Decimal,
    parent: Option<Decimal>,
    key: Option<String>,
    events: Vec<JsonEvent>,
}

impl Node {
    fn decode(self) -> anyhow::Result<(Row, Option<Id>)> {
        let events = self.events.into_iter().map(JsonEvent::decode).collect::<anyhow::Result<Vec<_>>>()?;
        Ok((
            Row::new(self.depth, self.id.0, self.key.as_deref(), &events),
            self.parent.map(|parent| parent.0),
        ))
    }
}

#[derive(Deserialize)]
struct JsonEvent {
    kind: String,
    time: Option<i64>,
    body: Option<String>,
    body_base64: Option<String>,
}

impl JsonEvent {
    fn decode(self) -> anyhow::Result<Event> {
        let body = match (self.body, self.body_base64) {
            (Some(text), None) => text.into_bytes(),
            (None, Some(encoded)) => {
                let bytes = BASE64_STANDARD.decode(encoded)?;
                ensure!(str::from_utf8(&bytes).is_err(), "a UTF-8 body came as body_base64");
                bytes
            }
            _ => bail!("an event must have one of body and body_base64"),
        };
        Ok(Event { kind: self.kind, time: self.time, body })
    }
}

/// A search page, or a path: that is a page with no cursor.
pub fn decode_page(body: &[u8]) -> anyhow::Result<Page> {
    let Nodes { nodes, cursor, unknown_kinds, .. } = from_slice(body)?;
    let rows = nodes.into_iter().map(|node| Ok(node.decode()?.0)).collect::<anyhow::Result<_>>()?;
    Ok(Page { rows, cursor, unknown_kinds: unknown_kinds.into_keys().collect() })
}

pub fn decode_rows(body: &[u8]) -> anyhow::Result<Vec<(Row, Option<Id>)>> {
    from_slice::<Nodes>(body)?.nodes.into_iter().map(Node::decode).collect()
}

/// The command line's JSON Lines, in which a root is its own parent.
pub fn decode_lines(body: &[u8]) -> anyhow::Result<Vec<(Row, Option<Id>)>> {
    let decode = |line: &str| {
        let (row, parent) = serde_json::from_str::<Node>(line)?.decode()?;
        Ok((row, parent.filter(|&parent| parent != row.id)))
    };
    str::from_utf8(body)?.lines().map(decode).collect()
}

/// The 200 reply to any call but a path.
pub fn decode_reply(call: &Call, body: &[u8]) -> anyhow::Result<Reply> {
    Ok(match call {
        Call::Create { .. } | Call::Drop | Call::Close | Call::Prune | Call::Withdraw | Call::Append(_) => {
            Reply::Done
        }
        Call::PruneStatus => match field(body, "result")? {
            Value::Null => Reply::Done,
            sizes => Reply::deserialize(json!({"pruned": sizes}))?,
        },
        Call::DropEarlier { .. } | Call::Retain { .. } | Call::Mark { .. } | Call::SetRules { .. } => {
            Reply::Done
        }
        Call::RetainLate { .. } | Call::PruneAfter { .. } => Reply::Done,
        Call::Incarnation => Reply::Incarnation(field(body, "incarnation")?),
        Call::Get(setting) => decode_version(setting, body)?.map_or(Reply::Done, Reply::Version),
        Call::List => Reply::Trees(field(body, "trees")?),
        Call::Describe => Reply::Totals(from_slice(body)?),
        Call::Open | Call::OpenNamed { .. } => {
            let Decimal(first) = field(body, "first_id")?;
            ensure!(first >= 1 << 42, "the first id is below 2^42");
            Reply::Id(first)
        }
        Call::Seal { .. } => Reply::Id(field::<Decimal>(body, "next_id")?.0),
        Call::Key { .. } => Reply::Ids(field::<Vec<Decimal>>(body, "ids")?.iter().map(|id| id.0).collect()),
        Call::Search(_) | Call::Path { .. } => Reply::Page(decode_page(body)?),
        Call::Ask { question, .. } | Call::Gathered { question, .. } => {
            Reply::Across(decode_answer(question, body)?)
        }
        Call::Ancestor { .. } => match (field::<Option<Decimal>>(body, "id")?, field(body, "depth")?) {
            (Some(id), Some(depth)) => Reply::Ancestor(Some((id.0, depth))),
            (None, None) => Reply::Ancestor(None),
            _ => bail!("only one of id and depth is null"),
        },
    })
}

/// `None` if no crash shows the grouping yet.
fn decode_version(setting: &Setting, body: &[u8]) -> anyhow::Result<Option<u64>> {
    let list = |name| field::<Vec<Value>>(body, name);
    let text = match setting {
        Setting::Rules => list("rules")?.first().map_or(Value::Null, |rule| rule["mask"].clone()),
        Setting::Mark { signature } => {
            let bug = list("bugs")?.into_iter().find(|bug| bug["signature"] == **signature);
            bug.context("the marked bug is not listed")?["link"].take()
        }
        Setting::Grouping => {
            let parity =
                |bug: &Value| [PLANTED[0].0, MASKED_TEXT].iter().position(|text| bug["text"] == *text);
            let parities = Vec::from_iter(list("bugs")?.iter().filter_map(parity));
            ensure!(parities.len() < 2, "the crashes are grouped by two sets of rules");
            return Ok(parities.first().map(|&parity| parity as u64));
        }
    };
    Ok(Some(text.as_str().and_then(|text| text.rsplit('/').next()).map_or(Ok(0), str::parse)?))
}

fn decode_answer(question: &Question, body: &[u8]) -> anyhow::Result<Answer> {
    #[derive(Deserialize)]
    struct JsonGroup {
        #[serde(flatten)]
        event: JsonEvent,
        count: u64,
        shallowest: Decimal,
        shallowest_depth: u32,
        newest: Decimal,
    }
    #[derive(Deserialize)]
    struct JsonBug {
        signature: String,
        text: String,
        count: u64,
        shallowest: Option<Decimal>,
        shallowest_depth: Option<u32>,
        newest: Option<Decimal>,
        newest_ms: u64,
    }
    let shallowest_of = |bug: &JsonBug| bug.shallowest_depth.zip(bug.shallowest.as_ref().map(|id| id.0));
    let newest_of = |bug: &JsonBug| bug.newest.as_ref().map(|id| id.0);
    #[derive(Deserialize)]
    struct JsonFork {
        depth: u32,
        id: Decimal,
        counts: BTreeMap<String, u64>,
    }
    Ok(match *question {
        Question::Counts { by_body, .. } => {
            let mut order = Vec::new();
            let group = |JsonGroup { event, count, shallowest, shallowest_depth, newest }| {
                let (kind, shallowest) = (event.kind.clone(), Some((shallowest_depth, shallowest.0)));
                let body = by_body.then(|| event.decode()).transpose()?.map(|event| event.body);
                order.push((Reverse(count), kind.clone(), body.clone()));
                let body = body.as_deref().map(xxh3_64);
                Ok(Group { kind, body, count, shallowest, newest: Some(newest.0) })
            };
            let groups = field::<Vec<JsonGroup>>(body, "groups")?
                .into_iter()
                .map(group)
                .collect::<anyhow::Result<_>>()?;
            ensure!(order.is_sorted(), "the groups are not in order");
            Answer::Counts(Counts {
                total: field(body, "total")?,
                total_groups: field(body, "total_groups")?,
                groups,
            })
        }
        Question::Bugs { ref kind } => {
            let bugs: Vec<JsonBug> = field(body, "bugs")?;
            let shallowest = bugs.iter().filter_map(shallowest_of).min();
            let newest = bugs.iter().max_by_key(|bug| bug.newest_ms).and_then(newest_of);
            let (kind, count) = (kind.clone(), bugs.iter().map(|bug| bug.count).sum::<u64>());
            let all = (count > 0).then_some(Group { kind, body: None, count, shallowest, newest });
            let (total, groups) = (field(body, "total")?, Vec::from_iter(all));
            Answer::Counts(Counts { total, total_groups: groups.len() as u64, groups })
        }
        Question::Signatures => {
            let bugs: Vec<JsonBug> = field(body, "bugs")?;
            let groups = Vec::from_iter(bugs.iter().map(|bug| Group {
                kind: "crash".into(),
                body: Some(xxh3_64(bug.text.replace(MASKED_TEXT, PLANTED[0].0).as_bytes())),
                count: bug.count,
                shallowest: shallowest_of(bug),
                newest: newest_of(bug),
            }));
            let counts =
                Counts { total: field(body, "total")?, total_groups: field(body, "total_bugs")?, groups };
            Answer::Bugs { counts, names: bugs.into_iter().map(|bug| (bug.signature, bug.text)).collect() }
        }
        Question::Sql { .. } => super::sql::decode(body)?,
        Question::Causes { .. } => Answer::Causes(decode_causes(body)?),
        Question::Outcomes { .. } => {
            let fork = |JsonFork { depth, id, counts }| Fork { depth, id: id.0, counts };
            Answer::Forks(field::<Vec<JsonFork>>(body, "forks")?.into_iter().map(fork).collect())
        }
        Question::Plan { .. } => Answer::Plan {
            nodes: field(body, "nodes")?,
            parts: field(body, "parts")?,
            since: field(body, "since")?,
        },
        _ => {
            let Nodes { nodes, cursor, since, .. } = from_slice(body)?;
            let rows = nodes.into_iter().map(Node::decode).collect::<anyhow::Result<Vec<_>>>()?;
            Answer::Nodes(questions::Nodes { cursor, since, ..questions::Nodes::of(rows) })
        }
    })
}

fn decode_causes(body: &[u8]) -> anyhow::Result<Causes> {
    #[derive(Deserialize)]
    struct JsonCause {
        events: Vec<String>,
        crashes: usize,
        example: Option<Decimal>,
        example_depth: u32,
        example_events: Vec<Earlier>,
    }
    #[derive(Deserialize)]
    struct Earlier {
        depth: u32,
        id: Decimal,
        body: String,
    }
    let cause = |JsonCause { events, crashes, example, example_depth, example_events }| {
        let example_events = example_events.into_iter().map(|it| (it.depth, it.id.0, it.body)).collect();
        Cause { events, crashes, example: example.map(|id| id.0), example_depth, example_events }
    };
    Ok(Causes {
        total: field(body, "total")?,
        sampled: field(body, "sampled")?,
        unexplained: field(body, "unexplained")?,
        causes: field::<Vec<JsonCause>>(body, "causes")?.into_iter().map(cause).collect(),
    })
}

pub fn decode_refusal(status: u16, retry_after_s: Option<u64>, body: &[u8]) -> anyhow::Result<Refusal> {
    #[derive(Deserialize)]
    struct Error {
        code: String,
        message: String,
        retryable: bool,
        retry_after_ms: Option<u64>,
        next_id: Option<Decimal>,
        parent: Option<Decimal>,
    }
    let Error { code, message, retryable, retry_after_ms, next_id, parent } = field(body, "error")?;
    let (next_id, parent) = (next_id.map(|id| id.0), parent.map(|id| id.0));
    let retry_after_header = retry_after_ms.is_some_and(|ms| retry_after_s == Some(ms.div_ceil(1000)));
    Ok(Refusal { status, code, message, retryable, retry_after_header, retry_after_ms, next_id, parent })
}

fn field<T: serde::de::DeserializeOwned>(body: &[u8], name: &str) -> anyhow::Result<T> {
    match from_slice::<Value>(body)?.get(name) {
        Some(value) => Ok(T::deserialize(value)?),
        None => bail!("no field `{name}`"),
    }
}
