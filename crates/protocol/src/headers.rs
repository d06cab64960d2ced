//! The contract's HTTP headers, and the choice between JSON and Arrow.

use std::str::FromStr;

use http::header::{ACCEPT, CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderMap, HeaderName, HeaderValue};

use crate::error::bad_request;
use crate::identity::Receipt;
use crate::{Code, Error, Format, PathSummary, Result, StoreCost};

pub const NODES: HeaderName = HeaderName::from_static("rootline-nodes");
pub const ROWS: HeaderName = HeaderName::from_static("rootline-rows");
pub const SNAPSHOT: HeaderName = HeaderName::from_static("rootline-snapshot");
pub const STORE_READS: HeaderName = HeaderName::from_static("rootline-store-reads");
pub const STORE_BYTES: HeaderName = HeaderName::from_static("rootline-store-bytes");
pub const STORE_ROUNDS: HeaderName = HeaderName::from_static("rootline-store-rounds");
/// On a reply: where to send this stream's next append.
pub const ROUTE: HeaderName = HeaderName::from_static("rootline-route");
/// On a reply to opening, appending or sealing: an [`crate::identity::Receipt`].
pub const RECEIPT: HeaderName = HeaderName::from_static("rootline-receipt");
/// On a streamed list of nodes: a pruning may have removed some that would be in it.
pub const THINNED: HeaderName = HeaderName::from_static("rootline-thinned");
/// On a request: the caller's name, for fair admission.
pub const CALLER: HeaderName = HeaderName::from_static("rootline-caller");
/// On a request: a random number that a question shares with its copies.
pub const QUESTION: HeaderName = HeaderName::from_static("rootline-question");
/// How long the caller of a repeated query has waited already.
pub const AGE_MS: HeaderName = HeaderName::from_static("rootline-age-ms");
/// On a request for a path: the leaves whose paths the caller holds already.
pub const HELD: HeaderName = HeaderName::from_static("rootline-held");
/// The same by their [`crate::held::PathTag`]s, which the server confirms.
pub const HELD_TAGS: HeaderName = HeaderName::from_static("rootline-held-tags");
/// On a path: its tag.
pub const PATH_TAG: HeaderName = HeaderName::from_static("rootline-path-tag");
/// On a path: a [`crate::held::Continued`], written `TAG DEPTH RENEWED`.
pub const CONTINUES: HeaderName = HeaderName::from_static("rootline-continues");

impl PathSummary {
    /// # Panics
    /// If the snapshot's name has a control character.
    pub fn to_headers(&self) -> HeaderMap {
        let mut headers = HeaderMap::from_iter([
            (NODES, self.nodes.into()),
            (ROWS, self.rows.into()),
            (SNAPSHOT, HeaderValue::from_str(&self.snapshot).expect("a snapshot's name is printable")),
        ]);
        headers.extend(self.cost.to_headers());
        headers
    }

    pub fn from_headers(headers: &HeaderMap) -> Result<Self> {
        Ok(PathSummary {
            nodes: parse(headers, NODES)?,
            rows: parse(headers, ROWS)?,
            snapshot: parse(headers, SNAPSHOT)?,
            cost: StoreCost {
                reads: parse(headers, STORE_READS)?,
                bytes: parse(headers, STORE_BYTES)?,
                rounds: parse(headers, STORE_ROUNDS)?,
            },
        })
    }
}

impl Receipt {
    pub fn from_headers(headers: &HeaderMap) -> Result<Self> {
        parse(headers, RECEIPT)
    }
}

impl StoreCost {
    /// The value of `Trailer` on a reply that reads on after its headers, and ends with its whole cost.
    pub const TRAILER: &str = "rootline-store-reads, rootline-store-bytes, rootline-store-rounds";

    pub fn to_headers(&self) -> HeaderMap {
        HeaderMap::from_iter([
            (STORE_READS, self.reads.into()),
            (STORE_BYTES, self.bytes.into()),
            (STORE_ROUNDS, self.rounds.into()),
        ])
    }
}

fn parse<T: FromStr>(headers: &HeaderMap, name: HeaderName) -> Result<T> {
    let value = headers.get(&name).and_then(|value| value.to_str().ok()?.parse().ok());
    value.ok_or_else(|| bad_request(format!("the header {name} is missing or malformed")))
}

impl Error {
    /// The headers that go with [`Error::to_json`]: its type and, where due, `Retry-After`.
    pub fn to_headers(&self) -> HeaderMap {
        let content_type = (CONTENT_TYPE, HeaderValue::from_static(Format::Json.media_type()));
        let retry_after = self.advised_wait_ms().map(|ms| (RETRY_AFTER, ms.div_ceil(1000).max(1).into()));
        [content_type].into_iter().chain(retry_after).collect()
    }

    /// The contract promises a wait with every `overloaded` and `unavailable`.
    pub(crate) fn advised_wait_ms(&self) -> Option<u64> {
        self.retry_after_ms.or_else(|| match self.code {
            Code::Overloaded => Error::overloaded("").retry_after_ms,
            Code::Unavailable => Error::unavailable("").retry_after_ms,
            _ => None,
        })
    }
}

impl Format {
    pub const fn media_type(self) -> &'static str {
        match self {
            Format::Json => "application/json",
            Format::Arrow => "application/vnd.apache.arrow.stream",
            Format::Compact => "application/vnd.rootline.compact-path",
        }
    }

    pub const fn media_type_of_batch(self) -> &'static str {
        match self {
            Format::Compact => "application/vnd.rootline.compact-batch",
            format => format.media_type(),
        }
    }

    /// For `Accept`. Where a node does not know the compact format, it sends Arrow.
    pub const fn accepted(self) -> &'static str {
        match self {
            Format::Compact => "application/vnd.rootline.compact-path, application/vnd.apache.arrow.stream",
            format => format.media_type(),
        }
    }

    /// A body is JSON unless it says otherwise.
    pub fn from_content_type(headers: &HeaderMap) -> Format {
        let value = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok()).unwrap_or_default();
        let is_named =
            |format: &Format| names(value, format.media_type()) || names(value, format.media_type_of_batch());
        [Format::Arrow, Format::Compact].into_iter().find(is_named).unwrap_or_default()
    }

    /// Compact if `Accept` names it and ranks nothing higher. Arrow if it names that and ranks JSON no higher,
    /// or allows it and refuses JSON. Otherwise JSON, even where nothing is allowed.
    pub fn from_accept(headers: &HeaderMap) -> Format {
        let weight = |range| weight_in_accept(headers, range);
        let wildcard = || weight("application/*").or_else(|| weight("*/*"));
        let json = weight(Format::Json.media_type()).or_else(wildcard).unwrap_or(0.0);
        let arrow = weight(Format::Arrow.media_type()).or_else(|| wildcard().filter(|_| json == 0.0));
        let best = json.max(arrow.unwrap_or(0.0));
        if weight(Format::Compact.media_type()).is_some_and(|compact| compact > 0.0 && compact >= best) {
            return Format::Compact;
        }
        if arrow.is_some_and(|arrow| arrow > 0.0 && arrow >= json) { Format::Arrow } else { Format::Json }
    }
}

/// The `q` of the entry for exactly this media range, if there is one.
fn weight_in_accept(headers: &HeaderMap, range: &str) -> Option<f32> {
    let lists = headers.get_all(ACCEPT).iter().filter_map(|value| value.to_str().ok());
    let entry = lists.flat_map(|list| list.split(',')).find(|entry| names(entry, range))?;
    let mut parameters = entry.split(';').filter_map(|parameter| parameter.trim().split_once('='));
    let weight = parameters.find(|(name, _)| name.eq_ignore_ascii_case("q"));
    Some(weight.and_then(|(_, weight)| weight.parse().ok()).unwrap_or(1.0))
}

/// Whether `value` is this media type, with any parameters.
fn names(value: &str, media_type: &str) -> bool {
    value.split(';').next().is_some_and(|name| name.trim().eq_ignore_ascii_case(media_type))
}
