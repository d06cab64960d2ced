//! The queries about bugs.

use std::collections::BTreeSet;

use super::queries::{either, join, shown};
use super::{Parameter, count, kind_set, list, parameters};
use crate::error::{bad_request, quoted};
use crate::identity::Revision;
use crate::{BugsQuery, CausesQuery, MarkQuery, Result, Status, validate_tree_name};

impl BugsQuery {
    pub fn parse(query: &str) -> Result<Self> {
        let [kinds, against, hide, limit] = parameters(query, ["kinds", "against", "hide", "limit"])?;
        let statuses = |text: &str| text.split_terminator(',').map(status).collect();
        Ok(BugsQuery {
            kinds: kinds.crash_kinds()?,
            against: against.read(|name| validate_tree_name(name).map(|()| name.to_owned()))?,
            hide: hide.read(statuses)?.unwrap_or_default(),
            limit: limit.read(|text| count(text, usize::MAX, "a reply", "bugs"))?,
        })
    }

    pub fn to_query_string(&self) -> String {
        join([
            Some(list("kinds", &self.kinds)),
            shown("against", self.against.as_ref()),
            (!self.hide.is_empty()).then(|| list("hide", self.hide.iter().map(|status| status.name()))),
            shown("limit", self.limit),
        ])
    }
}

impl CausesQuery {
    pub fn parse(query: &str) -> Result<Self> {
        let [kinds, of, against] = parameters(query, ["kinds", "of", "against"])?;
        let query = CausesQuery {
            kinds: kinds.crash_kinds()?,
            of: of.read(kind_set)?.unwrap_or(CausesQuery::default().of),
            against: against.read(|name| validate_tree_name(name).map(|()| name.to_owned()))?,
        };
        match query.of.intersection(&query.kinds).next() {
            _ if query.of.is_empty() => Err(bad_request("parameter of: names no kind")),
            Some(both) => {
                Err(bad_request(format!("parameter of: {} is a kind of the crashes", quoted(both))))
            }
            None => Ok(query),
        }
    }

    pub fn to_query_string(&self) -> String {
        join([
            Some(list("kinds", &self.kinds)),
            Some(list("of", &self.of)),
            shown("against", self.against.as_ref()),
        ])
    }
}

impl MarkQuery {
    pub fn parse(query: &str) -> Result<(Self, Option<Revision>)> {
        let [given, link, kinds, revision] = parameters(query, ["status", "link", "kinds", "revision"])?;
        let query = MarkQuery {
            status: given.read(status)?.ok_or_else(|| bad_request("parameter status: is missing"))?,
            link: link.read(|link| Ok(link.to_owned()))?,
            kinds: kinds.crash_kinds()?,
        };
        Ok((query, revision.read(str::parse)?))
    }

    pub fn to_query_string(&self) -> String {
        let kinds = Some(list("kinds", &self.kinds));
        join([shown("status", Some(self.status.name())), shown("link", self.link.as_ref()), kinds])
    }
}

impl Parameter {
    /// No kinds would mean no bugs, which a script with an empty variable must not take for good news.
    pub(super) fn crash_kinds(self) -> Result<BTreeSet<String>> {
        let some = |text: &str| match kind_set(text)? {
            kinds if kinds.is_empty() => Err(bad_request("names no kind")),
            kinds => Ok(kinds),
        };
        Ok(self.read(some)?.unwrap_or_else(|| BugsQuery::default().kinds))
    }
}

fn status(text: &str) -> Result<Status> {
    either(text, Status::NAMES)
}
