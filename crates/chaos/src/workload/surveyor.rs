//! A surveyor asks the questions across the tree.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Client;
use crate::content::{Content, Id, KINDS, UNUSED_KIND};
use crate::history::{Call, Entry, Filter, Format, Micros, Op, Outcome, PathQuery, Reply};
use crate::http::{Request, TIMEOUT};
use crate::questions::{Answer, Nodes, Paging, Question, Selection};

/// A surveyor moves on after this long, so that a frozen node does not hold it.
const PATIENCE: Duration = Duration::from_millis(500);
/// The sorts of question that [`Client::survey_once`] asks. Exports are the last two.
pub const SORTS: u32 = 10;
pub const SEARCH: u32 = 1;
pub const COUNTS: u32 = 2;
/// Those that take one request, and so no cursor.
pub const UNPAGED: Range<u32> = COUNTS..SORTS - 1;
/// An export of the whole tree is as heavy as the rest of the load.
const WHOLE_EXPORT_ODDS: u32 = 12;

impl Client {
    pub async fn survey(mut self) {
        while !self.stop.is_cancelled() {
            let sort = self.rng.random_range(0..SORTS);
            self.survey_once(sort, false).await;
            self.pause().await;
        }
    }

    /// The last questions, once nothing changes, are about saved nodes and must be answered.
    pub async fn survey_once(&mut self, sort: u32, is_last: bool) {
        let (subject, mut selection) = (self.any_node(is_last), self.any_selection(is_last));
        // A small tree may lack the rarest kind, and then refuses to negate it.
        while is_last && selection.not_preceded_by == names(&KINDS[4..]) {
            selection = self.any_selection(is_last);
        }
        let (filter, rare) = (self.any_wide_filter(), self.any_rare_filter());
        let is_whole = is_last || self.rng.random_ratio(1, WHOLE_EXPORT_ODDS);
        let under = (!is_whole).then_some(subject);
        let question = match sort {
            0 => {
                let limit = *[1, 3, 100].choose(&mut self.rng).expect("there are some");
                return drop(
                    self.gather(Question::Children { parent: subject, filter }, limit, None, None).await,
                );
            }
            SEARCH => {
                let limit = if self.dawdling.is_zero() { 300 } else { 7 };
                return drop(
                    self.gather(Question::Search { filter: rare, selection }, limit, None, None).await,
                );
            }
            COUNTS => {
                self.count_in_sql(&rare, &selection, is_last).await;
                let by_body = self.rng.random();
                let limit = if by_body { Some(40) } else { self.rng.random_ratio(1, 4).then_some(1) };
                Question::Counts { filter: rare, selection, by_body, limit }
            }
            3 => Question::Outcomes { leaf: subject, filter: rare, selection },
            4 => {
                let mut leaves: Vec<_> =
                    (0..[0, 1, 2, 3, 40][self.rng.random_range(0..5)]).map(|_| self.any_node(true)).collect();
                leaves.push(subject);
                let keyed: Option<Vec<_>> = leaves.iter().map(|&leaf| self.keyed_near(leaf)).collect();
                let keyed = keyed.filter(|_| self.rng.random_ratio(1, 3));
                let query = PathQuery { filter, ..self.any_narrowing(2_000) };
                Question::Paths { by_keys: keyed.is_some(), leaves: keyed.unwrap_or(leaves), query }
            }
            5 => {
                let query = PathQuery { filter, matching_only: self.rng.random(), ..PathQuery::default() };
                return self.ask_once(self.request(Call::Path { leaf: subject, query }), is_last).await;
            }
            6 => Question::Bugs { kind: KINDS[self.rng.random_range(3..KINDS.len())].into() },
            7 => Question::Nodes {
                ids: Vec::from_iter(BTreeSet::from_iter(
                    (0..20).map(|_| self.any_node(true)).chain([subject]),
                )),
            },
            8 => Question::Export { under },
            _ => return drop(self.export_in_parts(under, None).await),
        };
        let request = self.ask(question, Paging::default());
        self.ask_once(request, is_last).await;
    }

    /// Asks as much of a count as SQL can word.
    async fn count_in_sql(&mut self, filter: &Filter, selection: &Selection, is_last: bool) {
        let filter = Filter { contains: None, not_contains: None, ..filter.clone() };
        let under = selection.under.filter(|_| !selection.has_conditions());
        let selection = Selection { under, preceded_by_contains: None, ..selection.clone() };
        if self.asks_sql {
            let request = self.ask(Question::Sql { filter, selection }, Paging::default());
            self.ask_once(request, is_last).await;
        }
    }

    pub fn ask(&mut self, question: Question, paging: Paging) -> Request {
        let format =
            if question.is_streamed() && self.rng.random_ratio(2, 3) { Format::Arrow } else { Format::Json };
        Request { format, ..self.request(Call::Ask { question, paging }) }
    }

    async fn ask_once(&self, request: Request, insist: bool) {
        if insist {
            self.api.insist(request).await.ok();
        } else {
            tokio::time::timeout(PATIENCE, self.api.send(request, TIMEOUT)).await.ok();
        }
    }

    pub async fn answer(&mut self, question: Question, paging: Paging) -> Option<Answer> {
        let request = self.ask(question, paging);
        let Ok(Reply::Across(answer)) = self.api.insist(request).await else { return None };
        Some(answer)
    }

    /// Takes each page from whichever node gives it. The first one decides the snapshot.
    pub async fn gather(
        &mut self,
        question: Question,
        limit: usize,
        since: Option<String>,
        follower: Option<usize>,
    ) -> Option<Nodes> {
        let (mut taken, mut all) = (self.api.start_time()..0, Nodes::default());
        for page in 0.. {
            // Pages grow, so that a long answer ends.
            let limit = Some(10_000.min(limit << (page / 2).min(14)));
            let paging = Paging { limit, cursor: all.cursor.clone(), since: since.clone(), given: None };
            let Answer::Nodes(nodes) = self.answer(question.clone(), paging).await? else { return None };
            all.extend(nodes);
            if page == 0 {
                taken.end = self.api.end_time();
            }
            if all.cursor.is_none() {
                break;
            } else if page == 0 {
                self.rest(self.dawdling).await;
            }
        }
        let from_now = since.as_deref() == Some("now");
        self.record_gathered(taken, Call::Gathered { question, follower, from_now }, all.clone());
        Some(all)
    }

    /// Gives the token from which a search goes on.
    pub async fn export_in_parts(&mut self, under: Option<Id>, follower: Option<usize>) -> Option<String> {
        let start = self.api.start_time();
        let plan = self.answer(Question::Plan { under }, Paging::default()).await?;
        let Answer::Plan { nodes, mut parts, since } = plan else { return None };
        let (taken, mut all) = (start..self.api.end_time(), Nodes { planned: nodes, ..Nodes::default() });
        parts.shuffle(&mut self.rng);
        self.rest(self.dawdling).await;
        for part in parts {
            let Answer::Nodes(nodes) = self.answer(Question::Part { under, part }, Paging::default()).await?
            else {
                return None;
            };
            all.extend(nodes);
        }
        let call = Call::Gathered { question: Question::Export { under }, follower, from_now: false };
        self.record_gathered(taken, call, all);
        Some(since)
    }

    fn record_gathered(&self, Range { start, end }: Range<Micros>, call: Call, nodes: Nodes) {
        self.api.recorder.record(&Entry::Op(Op {
            start,
            end,
            first_try: None,
            url: "several".into(),
            tree: self.board.tree.clone(),
            format: Format::Json,
            call,
            outcome: Outcome::Ok(Reply::Across(Answer::Nodes(nodes))),
            receipt: None,
        }));
    }

    pub fn any_node(&mut self, is_saved: bool) -> Id {
        let notes = self.board.notes.lock();
        let saved = notes.any_saved(&mut self.rng).filter(|_| is_saved);
        saved.unwrap_or_else(|| notes.any_subject(&mut self.rng)).id
    }

    /// This node or one just before it, with a key of its own.
    fn keyed_near(&self, id: Id) -> Option<Id> {
        let has_own_key =
            |&id: &Id| Content::of(&self.board.tree, id).key.is_some_and(|key| key.starts_with("state-"));
        (id.saturating_sub(30)..=id).rev().find(has_own_key)
    }

    fn any_wide_filter(&mut self) -> Filter {
        let rng = &mut self.rng;
        let times = [(Some(0), None), (None, Some(-1)), (Some(i64::MIN), Some(1 << 40))].choose(rng).copied();
        let (from_time, to_time) = times.filter(|_| rng.random_ratio(1, 4)).unwrap_or_default();
        Filter {
            kinds: names(&KINDS[..2]).filter(|_| rng.random_ratio(1, 4)),
            contains: rng.random_ratio(1, 8).then(|| b"\xfe raw".into()),
            not_contains: rng.random_ratio(1, 6).then(|| b"retry".into()),
            starts: names(&["boot", "disk full", "żółw"]).filter(|_| rng.random_ratio(1, 4)),
            from_time,
            to_time,
        }
    }

    fn any_rare_filter(&mut self) -> Filter {
        let [_, _, odd, fault, crash] = KINDS;
        let choices: [&[&str]; 5] =
            [&[crash], &[fault], &[crash, fault], &[fault, UNUSED_KIND], &[odd, crash]];
        let kinds = choices.choose(&mut self.rng).and_then(|kinds| names(kinds));
        Filter { kinds, ..self.any_wide_filter() }
    }

    pub fn any_selection(&mut self, is_saved: bool) -> Selection {
        let under = self.rng.random_ratio(1, 3).then(|| self.any_node(is_saved));
        let ([_, metric, odd, fault, crash], rng) = (KINDS, &mut self.rng);
        let choices: [&[&str]; 4] = [&[fault], &[crash], &[odd, fault], &[metric]];
        let [preceded_by, not_preceded_by] =
            [2, 3].map(|odds| names(choices.choose(rng)?).filter(|_| rng.random_ratio(1, odds)));
        let narrows = preceded_by.is_some() || not_preceded_by.is_some();
        Selection {
            under,
            preceded_by_contains: (narrows && rng.random_ratio(1, 3)).then(|| b"retry".into()),
            within: [0, 1, 20, 500].choose(rng).copied().filter(|_| narrows && rng.random()),
            preceded_by,
            not_preceded_by,
        }
    }
}

pub fn names(names: &[&str]) -> Option<Vec<String>> {
    Some(names.iter().map(|&name| name.into()).collect())
}
