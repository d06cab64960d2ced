//! The right answer to each query, worked out the plain way.

use std::collections::BTreeSet;

use super::errors::corrupts;
use super::judge::Judge;
use super::model::Node;
use super::promises::{Line, Promise};
use crate::content::{Event, Id, UNUSED_KIND};
use crate::history::{Fault, Filter, Format, Keys, Micros, Page, PathQuery, PathReply, SECOND, Search};
use crate::rows::{Row, stretches};

const DEFAULT_LIMIT: usize = 100;
/// A node that gets no answer from the store for so long may give up a read.
const READS_FAIL_AFTER: Micros = 6 * SECOND;

pub fn matches(filter: &Filter, event: &Event) -> bool {
    let holds =
        |needle: &Vec<u8>| needle.is_empty() || event.body.windows(needle.len()).any(|part| part == needle);
    filter.kinds.as_ref().is_none_or(|kinds| kinds.contains(&event.kind))
        && filter.contains.as_ref().is_none_or(holds)
        && !filter.not_contains.as_ref().is_some_and(holds)
        && filter
            .starts
            .as_ref()
            .is_none_or(|words| words.iter().any(|word| event.body.starts_with(word.as_bytes())))
        && filter.from_time.is_none_or(|from| event.time.is_some_and(|time| from <= time))
        && filter.to_time.is_none_or(|to| event.time.is_some_and(|time| time <= to))
}

fn has_match(filter: &Filter, node: &Node) -> bool {
    node.content.events.iter().any(|event| matches(filter, event))
}

pub fn is_kept(query: &PathQuery, depth: u32, node: &Node) -> bool {
    (query.from_depth.unwrap_or(0)..=query.to_depth.unwrap_or(u32::MAX)).contains(&depth)
        && (!query.matching_only || has_match(&query.filter, node))
}

fn row(filter: &Filter, keys: Option<Keys>, (depth, id): (u32, Id), node: &Node) -> Row {
    let events = node.content.events.iter().filter(|event| matches(filter, event));
    Row::new(depth, id, Keys::shown(keys, node.content.key.as_deref(), has_match(filter, node)), events)
}

impl<'a> Judge<'a> {
    pub fn path(&mut self, line: Line, leaf: Id, query: &PathQuery, reply: &PathReply) {
        // A path that cannot exist has been reported already.
        let Some(path) = self.tree.path(line, leaf) else { return };
        self.sighting(line, leaf, line.start, true);
        let forest = self.forest();
        let shared = |&held: &Id| {
            let leads_there =
                |id| forest.position(held).is_some_and(|at| forest.subtree(Some(id)).contains(&at));
            let deepest = path.partition_point(|&(id, _)| leads_there(id)).saturating_sub(1);
            deepest.min(query.to_depth.unwrap_or(u32::MAX) as usize)
        };
        // A held path may be ignored while either leaf is in doubt, or may be unreadable.
        let has_waited_out =
            |fault: &Fault| fault.start.max(line.start) + READS_FAIL_AFTER <= fault.end.min(line.end);
        let is_sound = !self.faults.iter().any(|fault| corrupts(fault, line) || has_waited_out(fault));
        let is_known = |id| is_sound && self.must_see(line, id, line.start);
        let [first, latest] = [true, false].map(|is_sure| {
            let known = query.held.iter().filter(|&&id| !is_sure || is_known(id) && is_known(leaf));
            known.map(shared).max().unwrap_or(0)
        });
        let begins = reply.stretches.first().map_or(latest, |stretch| stretch.first.depth as usize);
        let rest = (0..path.len() as u32).zip(&path).skip(begins.clamp(first, latest)).rev();
        let kept = rest
            .filter(|&(depth, (_, node))| is_kept(query, depth, node))
            .take(query.last.unwrap_or(usize::MAX));
        let mut rows: Vec<_> =
            kept.map(|(depth, &(id, node))| row(&query.filter, query.keys, (depth, id), node)).collect();
        rows.reverse();

        let expected = stretches(&rows);
        let got: usize = reply.stretches.iter().map(|stretch| stretch.rows).sum();
        self.findings.require(Promise::Paths, reply.stretches == expected, line, || {
            let same =
                reply.stretches.iter().zip(&expected).take_while(|(got, expected)| got == expected).count();
            let (wrong, right) = (reply.stretches.get(same), expected.get(same));
            format!("{got} rows of {} for {leaf}, {query:?}; got {wrong:?}, not {right:?}", rows.len())
        });

        let number = |name: &str| reply.headers.get(name).and_then(|value| value.parse::<usize>().ok());
        let right = number("nodes") == Some(path.len())
            && number("rows") == Some(got)
            && reply.headers.get("snapshot").is_some_and(|snapshot| !snapshot.is_empty())
            && ["store-reads", "store-bytes", "store-rounds"].into_iter().all(|name| number(name).is_some());
        self.findings.require(Promise::PathHeaders, right || line.format == Format::Command, line, || {
            format!("{:?} for {got} rows of a path of {}", reply.headers, path.len())
        });
    }

    pub fn key(&mut self, line: Line, key: &str, ids: &[Id]) {
        let found = BTreeSet::from_iter(ids);
        let has_key =
            |id| self.tree.nodes.get(id).is_none_or(|node| node.content.key.as_deref() == Some(key));
        self.findings.require(
            Promise::Keys,
            found.len() == ids.len() && ids.iter().all(has_key),
            line,
            || format!("{ids:?} repeats a node, or has one whose key is not {key:?}"),
        );
        for id in self.keys.get(key).cloned().unwrap_or_default() {
            self.sighting(line, id, line.start, found.contains(&id));
        }
    }

    pub fn page(&mut self, line: Line, search: &'a Search, page: &Page) {
        let (tree, filter) = (self.tree, &search.filter);
        let ids: Vec<_> = page.rows.iter().map(|row| row.id).collect();
        let ordered = search.after.iter().chain(&ids).is_sorted_by(|a, b| a < b);
        let within_limit = ids.len() <= search.limit.unwrap_or(DEFAULT_LIMIT);
        self.findings.require(Promise::Search, ordered && within_limit, line, || {
            format!("{} rows are out of order or past the limit", ids.len())
        });
        for got in &page.rows {
            let Some((id, node)) = tree.saved(got.id..=got.id).next() else { continue };
            let right = has_match(filter, node).then(|| row(filter, None, (node.depth, id), node));
            self.findings.require(Promise::Search, right == Some(*got), line, || {
                format!("got {got:?}, not {right:?}")
            });
        }
        self.unknown_kinds(line, search, page);

        // The page answers for every id from the last page's end to its own, or to the end of the tree.
        let covered = |id: &Id| page.cursor.is_none() || ids.last().is_some_and(|last| id <= last);
        let all = self.matches.entry(filter).or_insert_with(|| {
            tree.saved(..).filter(|(_, node)| has_match(filter, node)).map(|(id, _)| id).collect()
        });
        let from = all.partition_point(|&id| search.after.is_some_and(|after| id <= after));
        let due: Vec<_> = all[from..].iter().copied().take_while(covered).collect();
        let found = BTreeSet::from_iter(ids);
        due.into_iter().for_each(|id| self.sighting(line, id, search.since, found.contains(&id)));
    }

    /// The first page points out a kind that no event has, and no page one that it shows.
    fn unknown_kinds(&mut self, line: Line, search: &Search, page: &Page) {
        let asked = search.filter.kinds.as_deref().unwrap_or_default();
        let has_typo = |kinds: &[String]| kinds.iter().any(|kind| kind == UNUSED_KIND);
        let typo_missed = search.cursor.is_none() && has_typo(asked) && !has_typo(&page.unknown_kinds);
        let (least, _) = self.growth.bounds(self.tree, search.since, line.end);
        let known_kind_named = page.unknown_kinds.iter().any(|kind| least.events(kind) > 0);
        self.findings.require(Promise::Search, !typo_missed && !known_kind_named, line, || {
            format!("of {asked:?}, {:?} are called unknown", page.unknown_kinds)
        });
    }

    pub fn one_kind_absent(&mut self, line: Line, kinds: &[String]) {
        let (least, _) = self.growth.bounds(self.tree, line.start, line.end);
        let is_one_absent = kinds.iter().any(|kind| least.events(kind) == 0);
        self.findings.require(Promise::Errors, is_one_absent, line, || format!("it has all of {kinds:?}"));
    }

    pub fn ancestor(&mut self, line: Line, ids: &[Id], found: Option<(Id, u32)>) {
        let Some(paths) = ids.iter().map(|&id| self.tree.path(line, id)).collect::<Option<Vec<_>>>() else {
            return;
        };
        let Some(first) = paths.first() else { return };
        let shared = |&(depth, &(id, _)): &(usize, &(Id, &Node))| {
            paths.iter().all(|path| path.get(depth).is_some_and(|&(other, _)| other == id))
        };
        let right =
            first.iter().enumerate().take_while(shared).last().map(|(depth, &(id, _))| (id, depth as u32));
        self.findings.require(Promise::CommonAncestor, found == right, line, || {
            format!("got {found:?} for {ids:?}, not {right:?}")
        });
    }
}
