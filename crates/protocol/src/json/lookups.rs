//! The bodies of the calls that look up many keys or many ids.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Id, parse_request};
use crate::{NodeId, Result, limits, rules};

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeyList {
    pub keys: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct IdList {
    pub ids: Vec<Id>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct MatchesOfKeys {
    /// One list for each key, in the order of the request.
    pub ids: Vec<Vec<Id>>,
    /// A pruning may have removed nodes that would be here. It is left out unless true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub thinned: bool,
}

impl KeyList {
    pub fn parse(body: &[u8]) -> Result<Vec<String>> {
        let KeyList { keys } = parse_request(body)?;
        rules::at_most(keys.len(), limits::LOOKUP_NAMES, "a request", "keys")?;
        keys.iter().try_for_each(|key| rules::check_key_length(key.len()))?;
        Ok(keys)
    }
}

impl IdList {
    pub fn parse(body: &[u8]) -> Result<Vec<NodeId>> {
        let IdList { ids } = parse_request(body)?;
        rules::at_most(ids.len(), limits::LOOKUP_NAMES, "a request", "ids")?;
        Ok(ids.into_iter().map(|id| id.0).collect())
    }
}
