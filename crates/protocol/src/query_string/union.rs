//! The body of a request for many paths. Its fields other than the list of `ids` or of `keys` count as parameters.

use std::fmt;

use serde::de::{Deserialize, Deserializer, Error, MapAccess, Visitor};
use serde_json::{Map, Value};

use super::queries::join;
use super::{list, pair};
use crate::error::{bad_request, quoted};
use crate::json::{Id, parse_request, refusal};
use crate::{Leaves, PathsQuery, Result, limits, rules};

const NUMBERS: [&str; 5] = ["from_time", "to_time", "from_depth", "to_depth", "last"];

impl PathsQuery {
    /// The leaves, and all the parameters as the query string of a path.
    pub fn split(query: &str, body: &[u8]) -> Result<(Leaves, String)> {
        let malformed = |place| move |error| refusal(error).at(place);
        let Fields(mut fields) = parse_request(body)?;
        fields.retain(|_, value| !value.is_null());
        let ids = fields.remove("ids");
        let is_parameter = ids.is_some() && fields.get("keys").is_some_and(Value::is_string);
        let leaves = match (ids, if is_parameter { None } else { fields.remove("keys") }) {
            (Some(ids), None) => {
                let ids: Vec<Id> = serde_json::from_value(ids).map_err(malformed("ids"))?;
                rules::at_most(ids.len(), limits::UNION_PATHS, "a request", "ids")?;
                Leaves::Ids(ids.into_iter().map(|id| id.0).collect())
            }
            (None, Some(keys)) => {
                let keys: Vec<String> = serde_json::from_value(keys).map_err(malformed("keys"))?;
                rules::at_most(keys.len(), limits::UNION_PATHS, "a request", "keys")?;
                keys.iter().try_for_each(|key| rules::check_key_length(key.len()))?;
                Leaves::Keys(keys)
            }
            _ => return Err(bad_request("the request body needs either \"ids\" or \"keys\"")),
        };
        let pairs = fields.iter().map(|(name, value)| parameter(name, value).map(Some));
        Ok((leaves, join(pairs.chain([Ok(Some(query.to_owned()))]).collect::<Result<Vec<_>>>()?)))
    }

    /// The query string is that of `path`.
    pub fn to_body(&self) -> Vec<u8> {
        let body = match &self.leaves {
            Leaves::Ids(ids) => serde_json::json!({"ids": ids.iter().copied().map(Id).collect::<Vec<_>>()}),
            Leaves::Keys(keys) => serde_json::json!({"keys": keys}),
        };
        body.to_string().into_bytes()
    }
}

fn parameter(name: &str, value: &Value) -> Result<String> {
    let wrong = |expected| bad_request(format!("field {}: must be {expected}", quoted(name)));
    match value {
        Value::String(text) => Ok(pair(name, text)),
        Value::Number(number) if NUMBERS.contains(&name) => Ok(pair(name, number.to_string())),
        Value::Array(kinds) if name == "kinds" => {
            let kinds = kinds.iter().map(|kind| kind.as_str().filter(|kind| !kind.contains(',')));
            Ok(list(name, kinds.collect::<Option<Vec<_>>>().ok_or_else(|| wrong("strings without commas"))?))
        }
        _ if NUMBERS.contains(&name) => Err(wrong("one whole number")),
        _ if name == "kinds" => Err(wrong("a list of strings")),
        _ => Err(wrong("one string, if it is a parameter of this call")),
    }
}

/// A JSON object in which no name comes twice.
struct Fields(Map<String, Value>);

impl<'de> Deserialize<'de> for Fields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Fields(Map::new()))
    }
}

impl<'de> Visitor<'de> for Fields {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = entries.next_entry::<String, Value>()? {
            if self.0.contains_key(&name) {
                return Err(A::Error::custom(format_args!("field {} is given twice", quoted(&name))));
            }
            self.0.insert(name, value);
        }
        Ok(self)
    }
}
