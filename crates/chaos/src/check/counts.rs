//! Answers that are numbers. Each lies between that of the nodes which must be saved and that of those which may be.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::forest::Forest;
use super::judge::Judge;
use super::model::Node;
use super::promises::{Line, Promise};
use crate::campaign::text_of;
use crate::content::{Event, Id};
use crate::history::{Filter, Micros};
use crate::questions::{Counts, Fork, Question, Selection};

/// What any node has for one answer, and what it counts for each part beside the text.
const LEAST_MIB: usize = 4;
const GROUP_BYTES: usize = 256;
const FORK_BYTES: usize = 384;
const FORK_KIND_BYTES: usize = 32;
const PATH_NODE_BYTES: usize = 16;

/// A selected event that the call may have seen.
pub struct Hit<'a> {
    pub position: usize,
    pub event: &'a Event,
    pub is_certain: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum By {
    Kind,
    Body,
    Bug,
    /// By kind, and without the newest member.
    Sql,
}

fn allows(hits: &[&Hit], count: u64) -> bool {
    (hits.iter().filter(|hit| hit.is_certain).count()..=hits.len()).contains(&(count as usize))
}

fn is_acknowledged_before(node: &Node, time: Micros) -> bool {
    node.acknowledged.is_some_and(|ack| ack.end < time)
}

impl<'a> Judge<'a> {
    pub fn hits(
        &self,
        line: Line,
        forest: &Forest<'a>,
        filter: &Filter,
        selection: &Selection,
    ) -> Vec<Hit<'a>> {
        let hit = |(position, event): (usize, &'a Event)| {
            let place = &forest.places[position];
            let is_certain = self.must_count(line, place.id, line.start);
            let sealed = self.tree.streams.get(&place.node.stream).and_then(|stream| stream.sealed);
            let is_sealed_out =
                sealed.is_some_and(|(_, next_id)| place.id >= next_id) && !self.tree.may_be_lost(line);
            (place.node.possible < line.end && !is_sealed_out).then_some(Hit { position, event, is_certain })
        };
        forest.selected(filter, selection).into_iter().filter_map(hit).collect()
    }

    /// The refusal must name the node's limit, and the answer from all that may be saved must pass it.
    pub fn too_large(&mut self, line: Line, question: &Question, message: &str) {
        let forest = self.forest();
        let (Question::Counts { filter, selection, .. } | Question::Outcomes { filter, selection, .. }) =
            question
        else {
            return;
        };
        let hits = self.hits(line, &forest, filter, selection);
        let parts: usize = if let Question::Outcomes { leaf, .. } = question {
            let path: Vec<_> = forest.ancestry(*leaf).collect();
            let fork =
                |hit: &Hit| path.partition_point(|&at| !(at..forest.places[at].end).contains(&hit.position));
            let kinds: usize = filter.kinds.iter().flatten().map(|kind| FORK_KIND_BYTES + kind.len()).sum();
            (FORK_BYTES + kinds)
                * BTreeSet::from_iter(hits.iter().map(fork).filter(|&at| at < path.len())).len()
        } else {
            let by_body = matches!(question, Question::Counts { by_body: true, .. });
            let groups =
                hits.iter().map(|hit| (&hit.event.kind, if by_body { &hit.event.body[..] } else { &[] }));
            BTreeSet::from_iter(groups).iter().map(|(kind, body)| GROUP_BYTES + kind.len() + body.len()).sum()
        };
        let path_nodes: usize = question.subjects().into_iter().map(|id| forest.ancestry(id).count()).sum();
        let bytes = parts + PATH_NODE_BYTES * path_nodes;
        let mib = message.split_once(" MiB").and_then(|(before, _)| before.rsplit(' ').next()?.parse().ok());
        let is_passed = mib.is_some_and(|mib: usize| mib >= LEAST_MIB && bytes > mib << 20);
        self.findings.require(Promise::Errors, is_passed, line, || format!("{message:?} for {bytes} bytes"));
    }

    pub fn counts(
        &mut self,
        line: Line,
        (filter, selection): (&Filter, &Selection),
        by: By,
        limit: Option<usize>,
        got: &Counts,
    ) {
        let forest = self.forest();
        let promise = match by {
            By::Kind | By::Body => Promise::Counts,
            By::Bug => Promise::Bugs,
            By::Sql => Promise::Sql,
        };
        let body = |event: &Event| match by {
            By::Kind | By::Sql => None,
            By::Body => Some(xxh3_64(&event.body)),
            By::Bug => Some(xxh3_64(text_of(&event.body).as_bytes())),
        };
        let (hits, mut groups) = (self.hits(line, &forest, filter, selection), BTreeMap::<_, Vec<_>>::new());
        for hit in &hits {
            groups.entry((hit.event.kind.as_str(), body(hit.event))).or_default().push(hit);
        }
        let certain = |members: &Vec<&Hit>| members.iter().filter(|hit| hit.is_certain).count() as u64;
        let certain_groups = groups.values().filter(|members| certain(members) > 0).count();
        let (listed, is_cut) = (got.groups.len(), (got.groups.len() as u64) < got.total_groups);
        let totals_fit = allows(&Vec::from_iter(&hits), got.total)
            && (certain_groups..=groups.len()).contains(&(got.total_groups as usize))
            && listed == (got.total_groups as usize).min(limit.unwrap_or(usize::MAX))
            && (is_cut || got.groups.iter().map(|group| group.count).sum::<u64>() == got.total)
            && got.groups.is_sorted_by(|a, b| a.count >= b.count);
        self.findings.require(promise, totals_fit, line, || {
            let (total, all) = (got.total, got.total_groups);
            format!(
                "{total} events in {all} groups, {listed} listed, of at most {} in {}",
                hits.len(),
                groups.len()
            )
        });

        if !is_cut {
            let counted =
                got.groups.iter().map(|group| ((group.kind.as_str(), group.body), group.count as i64));
            let group = |hit: &Hit<'a>| Some((hit.event.kind.as_str(), body(hit.event)));
            self.one_snapshot(line, promise, &hits, group, counted.collect());
        }

        let link = |hit: &&Hit| (forest.places[hit.position].depth, forest.places[hit.position].id);
        for group in &got.groups {
            let members = groups.remove(&(group.kind.as_str(), group.body)).unwrap_or_default();
            let node = |hit: &Hit| forest.places[hit.position].node;
            let last_sent = members.iter().filter(|hit| hit.is_certain).map(|hit| node(hit).possible).max();
            let may_be_last =
                |hit: &&&Hit| last_sent.is_none_or(|sent| !is_acknowledged_before(node(hit), sent));
            let has_nodes_of = |stays: &dyn Fn(Id) -> bool| {
                let left = || members.iter().filter(|hit| stays(link(hit).1));
                let is_newest = |(_, id)| group.newest == stays(id).then_some(id);
                group.shallowest.is_none_or(|shallowest| left().map(link).any(|member| member == shallowest))
                    && left()
                        .filter(|hit| hit.is_certain)
                        .all(|hit| group.shallowest.is_some_and(|it| it <= link(hit)))
                    && (by == By::Sql || members.iter().filter(may_be_last).map(link).any(is_newest))
            };
            let pruning = self.tree.pruning_by(line.end);
            let fits = allows(&members, group.count)
                && (group.shallowest.is_some() && has_nodes_of(&|_| true)
                    || pruning.is_some_and(|pruning| has_nodes_of(&|id| pruning.kept.contains(&id))));
            self.findings.require(promise, fits, line, || {
                format!("{group:?} has {} to {} members", certain(&members), members.len())
            });
        }
        let smallest = got.groups.last().filter(|_| is_cut).map_or(0, |group| group.count);
        let left_out = groups.iter().find(|(_, members)| certain(members) > smallest).map(|(group, _)| group);
        self.findings.require(promise, left_out.is_none(), line, || format!("{left_out:?} is left out"));
    }

    /// The counts must all come from the same snapshot.
    fn one_snapshot<G: Ord + Copy>(
        &mut self,
        line: Line,
        promise: Promise,
        hits: &[Hit<'a>],
        group: impl Fn(&Hit<'a>) -> Option<G>,
        mut counts: BTreeMap<G, i64>,
    ) {
        let (forest, mut in_doubt) = (self.forest(), Vec::new());
        for (hit, group) in hits.iter().filter_map(|hit| Some((hit, group(hit)?))) {
            if hit.is_certain {
                *counts.entry(group).or_default() -= 1;
            } else {
                in_doubt.push((forest.places[hit.position].id, group));
            }
        }
        let exists = self.has_snapshot(line, &in_doubt, &counts);
        self.findings.require(promise, exists, line, || {
            format!("no snapshot of whole batches has these counts, with {} events in doubt", in_doubt.len())
        });
    }

    /// What a node's subtree holds beyond the next node's is checked, which is stricter than the sums.
    pub fn outcomes(
        &mut self,
        line: Line,
        leaf: Id,
        (filter, selection): (&Filter, &Selection),
        forks: &[Fork],
    ) {
        let forest = self.forest();
        let mut path: Vec<_> = forest.ancestry(leaf).collect();
        path.reverse();
        let is_on_path =
            |fork: &Fork| path.get(fork.depth as usize).is_some_and(|&at| forest.places[at].id == fork.id);
        let kinds = filter.kinds.as_deref().unwrap_or_default();
        let is_formed = forks.first().is_some_and(|root| root.depth == 0)
            && forks
                .iter()
                .all(|fork| is_on_path(fork) && fork.counts.keys().all(|kind| kinds.contains(kind)))
            && forks.is_sorted_by(|a, b| a.depth < b.depth && a.counts != b.counts);
        let evidence =
            || format!("the {} forks are not the root and changes along the path to {leaf}", forks.len());
        if !self.findings.require(Promise::Outcomes, is_formed, line, evidence) {
            return;
        }
        let hits = self.hits(line, &forest, filter, selection);
        for kind in kinds {
            let positions = |only_certain: bool| -> Vec<usize> {
                let kept =
                    hits.iter().filter(|hit| hit.event.kind == *kind && (hit.is_certain || !only_certain));
                kept.map(|hit| hit.position).collect()
            };
            let (certain, possible) = (positions(true), positions(false));
            // The least, the answer and the most for the subtree at this depth.
            let below = |depth: usize| {
                let Some(&top) = path.get(depth) else { return [0; 3] };
                let fork = &forks[forks.partition_point(|fork| fork.depth as usize <= depth) - 1];
                let (subtree, got) =
                    (top..forest.places[top].end, fork.counts.get(kind).copied().unwrap_or(0));
                [among(&certain, &subtree), got as i64, among(&possible, &subtree)]
            };
            let beside = |depth: usize| {
                let (here, next) = (below(depth), below(depth + 1));
                [0, 1, 2].map(|bound| here[bound] - next[bound])
            };
            let leaves_at = |hit: &Hit| {
                let above = path.partition_point(|&at| (at..forest.places[at].end).contains(&hit.position));
                above.checked_sub(1).filter(|_| hit.event.kind == *kind)
            };
            let counted =
                (0..path.len()).map(|depth| (depth, beside(depth)[1])).filter(|(_, count)| *count != 0);
            self.one_snapshot(line, Promise::Outcomes, &hits, leaves_at, counted.collect());
            let wrong =
                (0..path.len()).map(|depth| (depth, beside(depth))).find(|(_, bounds)| !bounds.is_sorted());
            self.findings.require(Promise::Outcomes, wrong.is_none(), line, || {
                format!("of {kind} off the path to {leaf}, the depth and [least, answer, most] are {wrong:?}")
            });
        }
    }
}

fn among(positions: &[usize], range: &Range<usize>) -> i64 {
    (positions.partition_point(|&at| at < range.end) - positions.partition_point(|&at| at < range.start))
        as i64
}
