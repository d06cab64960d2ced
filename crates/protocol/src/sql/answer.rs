//! A query's answer, as JSON.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// In Arrow, the schema's metadata has the [`super::Caveats`] under this key, as JSON.
pub const CAVEATS_KEY: &str = "rootline.sql";

#[derive(Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[schema(as = SqlAnswer)]
pub struct JsonAnswer {
    pub columns: Vec<JsonColumn>,
    /// A value for each column. Ids and other `UInt64` values are strings, bytes are base64, and times are RFC 3339.
    #[schema(value_type = Vec<Vec<serde_json::Value>>)]
    pub rows: Vec<Vec<Box<RawValue>>>,
    /// A pruning may have removed rows that the query would have read.
    pub thinned: bool,
    /// The kinds that the query names and the tree has never seen, each with the nearest ones that it has.
    pub unknown_kinds: BTreeMap<String, Vec<String>>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[schema(as = SqlColumn)]
pub struct JsonColumn {
    pub name: String,
    /// As Arrow names it, such as `UInt64` or `Utf8`.
    #[serde(rename = "type")]
    pub data_type: String,
}
