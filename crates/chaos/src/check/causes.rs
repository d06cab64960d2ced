//! The causes of a campaign's bugs: the planted ones are found, and all that is said of any is true.

use super::judge::Judge;
use super::promises::{Line, Promise};
use crate::campaign::{PLANTED, fault_text, text_of};
use crate::content::Id;
use crate::history::Filter;
use crate::questions::{Cause, Causes};

/// From so many crashes on, a planted cause must be found.
const ENOUGH_CRASHES: usize = 30;

impl Judge<'_> {
    pub fn causes(&mut self, line: Line, text: &str, got: &Causes) {
        let forest = self.forest();
        let mut crashes = self.hits(line, &forest, &Filter::of_kind("crash"), &Default::default());
        crashes.retain(|crash| text_of(&crash.event.body) == text);
        let certain = crashes.iter().filter(|crash| crash.is_certain).count();
        let explained: usize = got.causes.iter().map(|cause| cause.crashes).sum();
        let has_removed_one_at = |depth| {
            let mut places = crashes.iter().map(|crash| &forest.places[crash.position]);
            self.tree
                .pruning_by(line.end)
                .is_some_and(|pruning| places.any(|it| it.depth == depth && !pruning.kept.contains(&it.id)))
        };
        let adds_up = (certain..=crashes.len()).contains(&got.total)
            && got.sampled <= got.total
            && explained + got.unexplained == got.sampled
            && got.causes.iter().all(|cause| match cause.example {
                Some(example) => self.is_example_true(line, text, cause, example),
                None => has_removed_one_at(cause.example_depth),
            });
        let is_found = |&(_, needs): &(&str, &[&str])| {
            let mut named = got.causes.first().map(|cause| cause.events.clone()).unwrap_or_default();
            named.sort();
            named.into_iter().eq(needs.iter().map(|fault| fault_text(fault)))
        };
        let due = PLANTED.iter().find(|(planted, _)| *planted == text && certain >= ENOUGH_CRASHES);
        self.findings.require(Promise::Causes, adds_up && due.is_none_or(is_found), line, || {
            format!("{text:?} has {certain} to {} crashes, and got {got:?}", crashes.len())
        });
    }

    /// It is a crash of that bug, and has the cause's events on its path.
    fn is_example_true(&self, line: Line, text: &str, cause: &Cause, example: Id) -> bool {
        let path = self.tree.path(line, example).unwrap_or_default();
        let bodies = |depth: u32, id| {
            let node = path.get(depth as usize).filter(|(on_path, _)| *on_path == id);
            node.into_iter().flat_map(|(_, node)| &node.content.events).map(|event| &event.body[..])
        };
        let shown = &cause.example_events;
        bodies(cause.example_depth, example).any(|body| text_of(body) == text)
            && shown.iter().all(|(depth, id, body)| bodies(*depth, *id).any(|own| own == body.as_bytes()))
            && cause
                .events
                .iter()
                .all(|event| shown.iter().any(|(.., body)| text_of(body.as_bytes()) == *event))
    }
}
