//! A call as an HTTP request, as the contract words it.

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use reqwest::{Client, Method, RequestBuilder};

use super::{arrow, json, media_type, sql};
use crate::campaign::MASKED_WORD;
use crate::content::{Content, KEPT_KIND};
use crate::history::{Call, Filter, Format, Keys, PathQuery, Setting};
use crate::questions::{Question, Selection};

pub fn build(client: &Client, url: &str, tree: &str, call: &Call, format: Format) -> RequestBuilder {
    let at = |method, rest: String| client.request(method, format!("{url}/v1/trees/{tree}{rest}"));
    let query = Query::default();
    match call {
        Call::Create { partitions: 1 } => at(Method::PUT, String::new()),
        Call::Create { partitions } => at(Method::PUT, format!("?partitions={partitions}")),
        Call::Drop => at(Method::DELETE, String::new()),
        Call::Close => at(Method::POST, "/close".into()),
        Call::Prune => {
            at(Method::POST, "/prune".into()).json(&serde_json::json!({"keep": {"kinds": [KEPT_KIND]}}))
        }
        Call::PruneStatus => at(Method::GET, "/prune".into()),
        Call::Incarnation => at(Method::GET, "/incarnation".into()),
        Call::DropEarlier { incarnation } => at(Method::DELETE, format!("?incarnation={incarnation}")),
        Call::Retain { after_s } => {
            at(Method::PUT, "/policy".into()).json(&serde_json::json!({"after_s": after_s, "drop": true}))
        }
        // A new tree's revision is 0, and no other policy has this time.
        Call::RetainLate { incarnation } => {
            at(Method::PUT, format!("/policy?incarnation={incarnation}&revision={:016}", 0))
                .json(&serde_json::json!({"after_s": 4, "drop": true}))
        }
        Call::PruneAfter { after_s } => at(Method::PUT, "/policy".into())
            .json(&serde_json::json!({"after_s": after_s, "keep": {"kinds": [KEPT_KIND]}})),
        Call::Withdraw => at(Method::DELETE, "/policy".into()),
        Call::Mark { signature, version } => {
            let query = query
                .text("status", Some("known"))
                .text("link", Some(format!("https://tickets.example/{version}")));
            at(Method::PUT, format!("/bugs/{signature}/mark{}", query.0))
        }
        Call::SetRules { version } => {
            let masks = [Some(format!("version/{version}")), (version % 2 == 1).then(|| MASKED_WORD.into())];
            let rules = Vec::from_iter(masks.iter().flatten().map(|mask| serde_json::json!({"mask": mask})));
            at(Method::PUT, "/project/rules".into()).json(&serde_json::json!({"rules": rules}))
        }
        Call::Get(Setting::Rules) => at(Method::GET, "/project".into()),
        Call::Get(_) => at(Method::GET, "/bugs".into()),
        Call::List => client.get(format!("{url}/v1/trees")),
        Call::Describe => at(Method::GET, String::new()),
        Call::Open => at(Method::POST, "/streams".into()),
        Call::OpenNamed { name } => at(Method::POST, format!("/streams?name={name}")),
        Call::Seal { stream } => at(Method::POST, format!("/streams/{stream}/seal")),
        Call::Append(batch) => {
            let nodes = batch.nodes(tree);
            let body =
                if format == Format::Json { json::encode(&nodes) } else { arrow::encode(&nodes, format) };
            let route = format!("/nodes{}", query.text("wait_for_parents_ms", batch.wait_ms).0);
            at(Method::POST, route).header(CONTENT_TYPE, media_type(format)).body(body)
        }
        Call::Path { leaf, query: path } => {
            let request = at(Method::GET, format!("/nodes/{leaf}/path{}", query.path(path).0));
            let held = Vec::from_iter(path.held.iter().map(u64::to_string)).join(",");
            let request = if held.is_empty() { request } else { request.header("rootline-held", held) };
            request.header(ACCEPT, media_type(format))
        }
        Call::Key { key } => at(Method::GET, format!("/keys{}", query.text("key", Some(key)).0)),
        Call::Search(search) => {
            let query = query
                .filter(&search.filter)
                .text("limit", search.limit)
                .text("cursor", search.cursor.as_ref());
            at(Method::GET, format!("/events{}", query.0))
        }
        Call::Ancestor { ids } => {
            let ids: Vec<_> = ids.iter().map(u64::to_string).collect();
            at(Method::GET, format!("/common-ancestor?ids={}", ids.join(",")))
        }
        Call::Ask { question, paging } => {
            let query = (query.text("limit", paging.limit))
                .text("cursor", paging.cursor.as_ref())
                .text("since", paging.since.as_ref());
            let get = |route: &str, query: Query| at(Method::GET, format!("{route}{}", query.0));
            let request = match question {
                Question::Children { parent, filter } => {
                    get(&format!("/nodes/{parent}/children"), query.filter(filter))
                }
                Question::Search { filter, selection } => {
                    get("/events", query.filter(filter).selection(selection))
                }
                Question::Counts { filter, selection, by_body, limit } => {
                    let query = query.text("group_by", by_body.then_some("body")).text("limit", *limit);
                    get("/counts", query.filter(filter).selection(selection))
                }
                Question::Sql { filter, selection } => {
                    at(Method::POST, "/sql".into()).body(sql::text(filter, selection))
                }
                Question::Bugs { kind } => get("/bugs", query.text("kinds", Some(kind))),
                Question::Signatures => get("/bugs", query),
                Question::Causes { signature, .. } => get(&format!("/bugs/{signature}/causes"), query),
                Question::Outcomes { leaf, filter, selection } => {
                    get(&format!("/nodes/{leaf}/outcomes"), query.filter(filter).selection(selection))
                }
                Question::Paths { leaves, by_keys, query: path } => {
                    let name =
                        |&leaf| if *by_keys { Content::of(tree, leaf).key } else { Some(leaf.to_string()) };
                    let (field, names) =
                        (if *by_keys { "keys" } else { "ids" }, Vec::from_iter(leaves.iter().map(name)));
                    at(Method::POST, format!("/paths{}", query.path(path).0))
                        .json(&serde_json::json!({field: names}))
                }
                Question::Export { under } => get("/export", query.text("under", *under)),
                Question::Nodes { ids } => at(Method::POST, "/export".into())
                    .json(&serde_json::json!({"ids": Vec::from_iter(ids.iter().map(u64::to_string))})),
                Question::Plan { under } => get("/export/plan", query.text("under", *under)),
                Question::Part { part, .. } => get("/export", query.text("part", Some(part))),
            };
            request.header(ACCEPT, media_type(format))
        }
        Call::Gathered { .. } => unreachable!("it is only recorded"),
    }
}

/// A query string. Values are bytes, since `contains` need not be UTF-8.
#[derive(Default)]
struct Query(String);

impl Query {
    fn bytes(mut self, name: &str, value: Option<&[u8]>) -> Self {
        if let Some(value) = value {
            let joint = if self.0.is_empty() { '?' } else { '&' };
            self.0 += &format!("{joint}{name}={}", percent_encode(value, NON_ALPHANUMERIC));
        }
        self
    }

    fn text(self, name: &str, value: Option<impl ToString>) -> Self {
        self.bytes(name, value.map(|value| value.to_string().into_bytes()).as_deref())
    }

    fn filter(self, filter: &Filter) -> Self {
        let kinds = filter.kinds.as_ref().map(|kinds| kinds.join(","));
        (self.text("kinds", kinds).bytes("contains", filter.contains.as_deref()))
            .bytes("not_contains", filter.not_contains.as_deref())
            .text("regex", filter.starts.as_ref().map(|words| format!("^({})", words.join("|"))))
            .text("from_time", filter.from_time)
            .text("to_time", filter.to_time)
    }

    fn path(self, path: &PathQuery) -> Self {
        (self.filter(&path.filter).text("nodes", path.matching_only.then_some("matching")))
            .text("from_depth", path.from_depth)
            .text("to_depth", path.to_depth)
            .text("last", path.last)
            .text("keys", path.keys.map(Keys::name))
    }

    fn selection(self, selection: &Selection) -> Self {
        let joined = |kinds: &Option<Vec<String>>| kinds.as_ref().map(|kinds| kinds.join(","));
        (self.text("under", selection.under).text("within", selection.within))
            .text("preceded_by", joined(&selection.preceded_by))
            .text("not_preceded_by", joined(&selection.not_preceded_by))
            .bytes("preceded_by_contains", selection.preceded_by_contains.as_deref())
    }
}
