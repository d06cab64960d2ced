//! A path's outline: how many events of each kind lie in each stretch of its depths.
//!
//! The web page draws its strip from these few kilobytes, where the path itself has tens of megabytes.

use std::any::Any;
use std::collections::BTreeMap;

use axum::Json;
use rootline_engine::Fold;
use rootline_protocol::json::Id;
use rootline_protocol::{Code, Keys, PathQuery, Rows};
use serde::Serialize;

use super::call::Call;
use super::openapi::{EventFilter, TreeName};
use super::refusal::Reply;
use crate::tokens::Right;

const MOST_BUCKETS: u32 = 1000;
const MOST_KINDS: usize = 64;

#[derive(Debug, Serialize, utoipa::ToSchema)]
pub struct Outline {
    /// The whole path's length.
    nodes: u32,
    /// Where the first bucket starts.
    from_depth: u32,
    /// The depths in each bucket; the last one may hold fewer.
    bucket_depths: u32,
    /// For each kind that occurs, its events in each bucket.
    events_by_kind: BTreeMap<String, Vec<u64>>,
    /// More than 64 kinds occur, and only the first 64 that do are counted by kind.
    kinds_truncated: bool,
    /// The events of the other kinds in each bucket. Empty unless `kinds_truncated`.
    other_events: Vec<u64>,
}

/// Counts a path's events by kind and depth, in at most 1,000 buckets
///
/// It costs the store what the same path query would.
#[utoipa::path(
    get, path = "/v1/trees/{tree}/nodes/{id}/outline", tag = "reading",
    params(TreeName, ("id" = Id, Path), EventFilter, ("from_depth" = Option<u32>, Query)),
    responses((status = 200, body = Outline))
)]
pub async fn outline(call: Call) -> Reply<Json<Outline>> {
    let (node, tree, leaf) = (call.node(Right::Read)?, call.tree()?, call.id("id")?);
    let (query, permit) = call.parse(call.enter()?, call.query(), PathQuery::parse).await?;
    let query = PathQuery { keys: Keys::None, ..query };
    if query.to_depth.is_some() || query.last.is_some() {
        return Err(Code::BadRequest.error("an outline takes a filter and from_depth").into());
    }
    let from_depth = query.from_depth.unwrap_or(0);
    let start = |nodes| Box::new(Outline::new(nodes, from_depth)) as Box<dyn Fold>;
    let (outline, _permit) = permit.run(node.fold_path(tree, leaf, query, &start)).await?;
    Ok(Json(*(outline as Box<dyn Any>).downcast().expect("it was started as an outline")))
}

impl Outline {
    fn new(nodes: u32, from_depth: u32) -> Self {
        let bucket_depths = nodes.saturating_sub(from_depth).div_ceil(MOST_BUCKETS).max(1);
        Outline {
            nodes,
            from_depth,
            bucket_depths,
            events_by_kind: BTreeMap::new(),
            kinds_truncated: false,
            other_events: Vec::new(),
        }
    }
}

impl Fold for Outline {
    fn add(&mut self, rows: &Rows) {
        let buckets = self.nodes.saturating_sub(self.from_depth).div_ceil(self.bucket_depths) as usize;
        for (depth, payload) in rows.depths.iter().zip(rows.payloads.iter()) {
            let bucket = ((depth - self.from_depth) / self.bucket_depths) as usize;
            for event in payload.events() {
                if let Some(counts) = self.events_by_kind.get_mut(event.kind) {
                    counts[bucket] += 1;
                } else if self.events_by_kind.len() < MOST_KINDS {
                    let counts = (0..buckets).map(|at| u64::from(at == bucket)).collect();
                    self.events_by_kind.insert(event.kind.to_owned(), counts);
                } else {
                    self.kinds_truncated = true;
                    self.other_events.resize(buckets, 0);
                    self.other_events[bucket] += 1;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rootline_protocol::Event;

    use super::*;

    fn rows<'a>(events: impl IntoIterator<Item = (u32, &'a str)>) -> Rows {
        let mut rows = Rows::default();
        for (depth, kind) in events {
            rows.depths.push(depth);
            rows.ids.push(depth.into());
            rows.payloads.push(None, [Event { kind, time: None, body: b"" }]);
        }
        rows
    }

    #[test]
    fn events_fall_into_buckets_from_the_first_depth_to_the_leaf() {
        let mut outline = Outline::new(2011, 10);
        outline.add(&rows([(10, "log"), (12, "log"), (13, "log")]));
        outline.add(&rows([(2010, "crash")]));
        assert_eq!(outline.bucket_depths, 3);
        assert_eq!(outline.events_by_kind["log"][..3], [2, 1, 0]);
        assert_eq!(outline.events_by_kind["crash"], [vec![0; 666], vec![1]].concat());
    }

    #[test]
    fn kinds_past_the_limit_are_reported_and_the_others_stay_exact() {
        let kinds: Vec<String> = (0..=MOST_KINDS).chain([0]).map(|kind| kind.to_string()).collect();
        let mut outline = Outline::new(kinds.len() as u32, 0);
        outline.add(&rows((0..).zip(kinds.iter().map(String::as_str))));
        assert_eq!((outline.events_by_kind.len(), outline.kinds_truncated), (MOST_KINDS, true));
        assert_eq!(outline.events_by_kind["0"].iter().sum::<u64>(), 2);
        assert_eq!(outline.other_events, [vec![0; MOST_KINDS], vec![1, 0]].concat());
    }
}
