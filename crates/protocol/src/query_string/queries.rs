//! The queries that take several parameters.

use std::collections::BTreeSet;

use super::{Parameter, Parameters, REPEATABLE, count, kind_set, list, listed_kinds, number, pair};
use crate::error::{bad_request, quoted};
use crate::{ChildrenQuery, CountsQuery, EventFilter, ExportQuery, GroupBy, Keys, OutcomesQuery};
use crate::{PathQuery, Pattern, Precedence, Result, SearchQuery, Selection, limits, rules};

const FILTER: &[&str] = &["kinds", "contains", "not_contains", "regex", "from_time", "to_time"];
const SELECTION: &[&str] = &[
    "under",
    "preceded_by",
    "not_preceded_by",
    "preceded_by_contains",
    "also_preceded_by",
    "also_not_preceded_by",
    "within",
    "signature",
];
const PAGE: &[&str] = &["limit", "cursor"];

impl PathQuery {
    pub fn parse(query: &str) -> Result<Self> {
        let mut given = Parameters::of(
            query,
            &[FILTER, &["nodes", "from_depth", "to_depth", "last", "keys", "parents"]].concat(),
        )?;
        let nodes = |text: &str| either(text, [("matching", true), ("all", false)]);
        let query = PathQuery {
            filter: EventFilter::take(&mut given)?,
            matching_only: given.take("nodes").read(nodes)?.unwrap_or(false),
            from_depth: given.take("from_depth").read(number)?,
            to_depth: given.take("to_depth").read(number)?,
            last: given.take("last").read(number)?,
            kept_parents: given
                .take("parents")
                .read(|text| either(text, [("kept", true), ("own", false)]))?
                .unwrap_or(false),
            keys: given.take("keys").read(|text| either(text, Keys::NAMES))?.unwrap_or_default(),
        };
        if query.from_depth.unwrap_or(0) > query.to_depth.unwrap_or(u32::MAX) {
            return Err(bad_request("parameter from_depth: is greater than to_depth"));
        }
        Ok(query)
    }

    pub fn to_query_string(&self) -> String {
        join(self.filter.pairs().into_iter().chain([
            self.matching_only.then(|| pair("nodes", "matching")),
            shown("from_depth", self.from_depth),
            shown("to_depth", self.to_depth),
            shown("last", self.last),
            self.kept_parents.then(|| pair("parents", "kept")),
            shown(
                "keys",
                Keys::NAMES[1..].iter().find_map(|&(name, keys)| (keys == self.keys).then_some(name)),
            ),
        ]))
    }
}

impl SearchQuery {
    pub fn parse(query: &str) -> Result<Self> {
        let mut given = Parameters::of(query, &[FILTER, SELECTION, PAGE, &["since", "until"]].concat())?;
        Ok(SearchQuery {
            filter: EventFilter::take(&mut given)?,
            selection: Selection::take(&mut given)?,
            limit: given.take("limit").read(page_limit)?.unwrap_or(Self::default().limit),
            cursor: given.take("cursor").token()?,
            since: given.take("since").token()?,
            until: given.take("until").token()?,
        })
    }

    pub fn to_query_string(&self) -> String {
        join(self.filter.pairs().into_iter().chain(self.selection.pairs()).chain([
            shown("limit", Some(self.limit)),
            shown("cursor", self.cursor.as_ref()),
            shown("since", self.since.as_ref()),
            shown("until", self.until.as_ref()),
        ]))
    }
}

impl ChildrenQuery {
    pub fn parse(query: &str) -> Result<Self> {
        let mut given = Parameters::of(query, &[FILTER, PAGE].concat())?;
        Ok(ChildrenQuery {
            filter: EventFilter::take(&mut given)?,
            limit: given.take("limit").read(page_limit)?.unwrap_or(Self::default().limit),
            cursor: given.take("cursor").token()?,
        })
    }

    pub fn to_query_string(&self) -> String {
        let page = [shown("limit", Some(self.limit)), shown("cursor", self.cursor.as_ref())];
        join(self.filter.pairs().into_iter().chain(page))
    }
}

impl CountsQuery {
    pub fn parse(query: &str) -> Result<Self> {
        let mut given = Parameters::of(query, &[FILTER, SELECTION, &["group_by", "limit"]].concat())?;
        let group_by = |text: &str| either(text, [("kind", GroupBy::Kind), ("body", GroupBy::Body)]);
        Ok(CountsQuery {
            filter: EventFilter::take(&mut given)?,
            selection: Selection::take(&mut given)?,
            group_by: given.take("group_by").read(group_by)?.unwrap_or_default(),
            limit: given.take("limit").read(|text| count(text, usize::MAX, "a reply", "groups"))?,
        })
    }

    pub fn to_query_string(&self) -> String {
        join(self.filter.pairs().into_iter().chain(self.selection.pairs()).chain([
            (self.group_by == GroupBy::Body).then(|| pair("group_by", "body")),
            shown("limit", self.limit),
        ]))
    }
}

impl OutcomesQuery {
    pub fn parse(query: &str) -> Result<Self> {
        let mut given = Parameters::of(query, &[FILTER, SELECTION, &["of"]].concat())?;
        let filter = EventFilter::take(&mut given)?;
        let missing = || bad_request("parameter kinds: is missing; it names the outcomes to count");
        let kinds = filter.kinds.as_ref().ok_or_else(missing)?;
        rules::at_most(kinds.len(), limits::OUTCOME_KINDS, "a request for outcomes", "kinds")?;
        let of = given.take("of").read(kind_set)?.unwrap_or_default();
        if let Some(other) = of.difference(kinds).next() {
            return Err(bad_request(format!("parameter of: {} is not among the kinds", quoted(other))));
        }
        Ok(OutcomesQuery { filter, selection: Selection::take(&mut given)?, of })
    }

    pub fn to_query_string(&self) -> String {
        let of = (!self.of.is_empty()).then(|| list("of", &self.of));
        join(self.filter.pairs().into_iter().chain(self.selection.pairs()).chain([of]))
    }
}

impl ExportQuery {
    pub fn parse(query: &str) -> Result<Self> {
        let mut given = Parameters::of(query, &["under", "part", "kinds"])?;
        let part = given.take("part").read(|part| Ok(part.to_owned()))?;
        let all = match (given.take("under").read(rules::decimal_id)?, part) {
            (under, None) => ExportQuery::Whole { under },
            (None, Some(part)) => ExportQuery::Part(part),
            _ => return Err(bad_request("parameter under: belongs to the call that gave the part")),
        };
        Ok(all.of_kinds(given.take("kinds").read(kind_set)?))
    }

    /// `None` keeps every event.
    pub fn of_kinds(self, kinds: Option<BTreeSet<String>>) -> Self {
        match kinds {
            Some(kinds) => ExportQuery::OfKinds(self.into(), kinds),
            None => self,
        }
    }

    /// That of a whole export also asks for its plan.
    pub fn to_query_string(&self) -> String {
        match self {
            ExportQuery::Whole { under } => join([shown("under", *under)]),
            ExportQuery::OfKinds(all, kinds) => {
                join([Some(list("kinds", kinds)), Some(all.to_query_string())])
            }
            ExportQuery::Part(part) => pair("part", part),
            ExportQuery::Nodes(_) => String::new(),
        }
    }
}

impl EventFilter {
    fn take(given: &mut Parameters) -> Result<Self> {
        let filter = EventFilter {
            kinds: given.take("kinds").read(kind_set)?,
            contains: given.take("contains").bytes(),
            not_contains: given.take("not_contains").value,
            regex: given.take("regex").read(Pattern::new)?.filter(|regex| !regex.as_str().is_empty()),
            from_time: given.take("from_time").read(time)?,
            to_time: given.take("to_time").read(time)?,
        };
        if filter.not_contains.as_ref().is_some_and(Vec::is_empty) {
            return Err(bad_request("parameter not_contains: is empty, and no body lacks the empty text"));
        }
        if filter.times().is_some_and(|times| times.is_empty()) {
            return Err(bad_request("parameter from_time: is greater than to_time"));
        }
        Ok(filter)
    }

    fn pairs(&self) -> [Option<String>; 6] {
        [
            self.not_contains.as_ref().map(|bytes| pair("not_contains", bytes)),
            self.kinds.as_ref().map(|kinds| list("kinds", kinds)),
            self.contains.as_ref().map(|bytes| pair("contains", bytes)),
            shown("regex", self.regex.as_ref().map(Pattern::as_str)),
            shown("from_time", self.from_time),
            shown("to_time", self.to_time),
        ]
    }
}

impl Selection {
    fn take(given: &mut Parameters) -> Result<Self> {
        let mut also = Vec::new();
        for (name, is_wanted) in REPEATABLE.into_iter().zip([true, false]) {
            for text in given.take_all(name) {
                also.push(
                    Precedence::parse(&text, is_wanted)
                        .map_err(|error| error.at(format_args!("parameter {name}")))?,
                );
            }
        }
        rules::at_most(also.len(), limits::FURTHER_CONDITIONS, "a request", "further conditions")?;
        let selection = Selection {
            also,
            under: given.take("under").read(rules::decimal_id)?,
            preceded_by: given.take("preceded_by").read(kind_set)?,
            not_preceded_by: given.take("not_preceded_by").read(listed_kinds)?,
            preceded_by_contains: given.take("preceded_by_contains").bytes(),
            within: given.take("within").read(number)?,
            signature: given.take("signature").read(str::parse)?,
        };
        let conditions = selection.conditions().len();
        if selection.preceded_by_contains.is_some() && conditions == selection.also.len()
            || selection.within.is_some() && conditions == 0
        {
            return Err(bad_request("preceded_by_contains and within need preceded_by or not_preceded_by"));
        }
        Ok(selection)
    }

    fn pairs(&self) -> impl Iterator<Item = Option<String>> {
        let single = [
            shown("signature", self.signature),
            shown("under", self.under),
            self.preceded_by.as_ref().map(|kinds| list("preceded_by", kinds)),
            self.not_preceded_by.as_ref().map(|kinds| list("not_preceded_by", kinds)),
            self.preceded_by_contains.as_ref().map(|bytes| pair("preceded_by_contains", bytes)),
            shown("within", self.within),
        ];
        single.into_iter().chain(self.also.iter().map(|condition| Some(condition.pair())))
    }
}

impl Precedence {
    /// `KINDS` or `KINDS:TEXT`. In the kinds, `\:` is a colon and `\\` a backslash.
    pub fn parse(mut text: &[u8], is_wanted: bool) -> Result<Self> {
        let mut kinds = Vec::new();
        let contains = loop {
            match text {
                [] | [b':'] => break None,
                [b':', rest @ ..] => break Some(rest.to_vec()),
                [b'\\', byte @ (b':' | b'\\'), rest @ ..] | [byte, rest @ ..] => {
                    kinds.push(*byte);
                    text = rest;
                }
            }
        };
        let kinds = str::from_utf8(&kinds).or(Err(bad_request("a kind is not UTF-8")))?;
        Ok(Precedence { kinds: listed_kinds(kinds)?, contains, is_wanted })
    }

    fn pair(&self) -> String {
        let kinds = Vec::from_iter(self.kinds.iter().map(String::as_str)).join(",");
        let kinds = kinds.replace('\\', r"\\").replace(':', r"\:");
        let text = [kinds.as_bytes(), b":", self.contains.as_deref().unwrap_or_default()].concat();
        pair(REPEATABLE[usize::from(!self.is_wanted)], text)
    }
}

impl Parameter {
    /// Every body holds the empty string.
    fn bytes(self) -> Option<Vec<u8>> {
        self.value.filter(|bytes| !bytes.is_empty())
    }

    /// An empty one counts as absent, so that a loop can start with it.
    pub(super) fn token(self) -> Result<Option<String>> {
        Ok(self.read(|text| Ok(text.to_owned()))?.filter(|token| !token.is_empty()))
    }
}

fn page_limit(text: &str) -> Result<usize> {
    count(text, limits::SEARCH_PAGE_NODES, "a page", "nodes")
}

fn time(text: &str) -> Result<i64> {
    text.parse().map_err(|_| bad_request(format!("{} is not a signed 64-bit whole number", quoted(text))))
}

pub(super) fn either<T, const N: usize>(text: &str, choices: [(&str, T); N]) -> Result<T> {
    let names = choices.each_ref().map(|(name, _)| format!("{name:?}"));
    let chosen = choices.into_iter().find_map(|(name, value)| (name == text).then_some(value));
    chosen.ok_or_else(|| bad_request(format!("{} is neither {}", quoted(text), names.join(" nor "))))
}

pub(super) fn shown(name: &str, value: Option<impl ToString>) -> Option<String> {
    value.map(|value| pair(name, value.to_string()))
}

pub(super) fn join(pairs: impl IntoIterator<Item = Option<String>>) -> String {
    pairs.into_iter().flatten().collect::<Vec<_>>().join("&")
}
