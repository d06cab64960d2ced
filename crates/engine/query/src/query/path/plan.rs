//! Proves that a path is whole and counts its reply's rows, from the leaf upwards and in bounded memory.
//!
//! A usual path is resolved at once and its steps are kept. A longer or more scattered one is resolved a
//! stretch at a time, and most of its steps are forgotten until they are sent.

use std::ops::Range;
use std::sync::Arc;

use rootline_protocol::{Code, NodeId, Result};

use super::Question;
use super::pipeline::Pipeline;
use super::prefetch::Prefetch;
use super::segments;
use super::step::Step;
use crate::base::fault::broken_links;
use crate::query::allowance::Allowance;
use crate::query::piece::{Piece, id_at};
use crate::query::resolve::Path;
use crate::skiptree::Link;

/// Bounds the heads of spans that are held at once.
const LONGEST_STRETCH: u32 = 1 << 20;
/// The last N matching nodes are first sought among the last N times this many, then in ever longer
/// stretches above. Each stretch costs rounds, so the first is generous: it suits kinds of 1 in 100.
const FIRST_STRETCH: u32 = 128;
const STRETCH_GROWTH: u32 = 8;

#[derive(Default)]
pub struct Plan {
    pub steps: Vec<Step>,
    pub rows: usize,
    /// Of the steps that are not forgotten.
    kept_bytes: usize,
}

/// The plan for the `last` selected nodes at these depths.
pub async fn plan(question: &Arc<Question>, depths: Range<u32>, last: u32) -> Result<Plan> {
    let matching_only = question.selector.matching_only;
    let first = if matching_only { depths.start } else { depths.start.max(depths.end.saturating_sub(last)) };
    let may_have_segments = first == 0 && question.may_have_segments;
    let segments_to = |last| may_have_segments.then(|| segments::up_from(question, last)).flatten();
    let in_tower = question.segment_ends.iter().rev().filter(|link| link.depth + 1 < depths.end);
    let mut segments = in_tower.copied().find_map(segments_to).unwrap_or_default();
    let mut first = segments.first().map_or(first, |last| last.depths.end);
    let has_segments = |last| segments_to(last).is_some();
    let (mut plan, mut end, mut joint) = (Plan::default(), depths.end, None::<NodeId>);
    let (mut stretch, mut longest) = (last.saturating_mul(FIRST_STRETCH), LONGEST_STRETCH);
    let prefetch = Prefetch::new(question);
    while first < end && plan.rows < last as usize {
        let depths = first.max(end.saturating_sub(stretch.min(longest)))..end;
        let allowance = Allowance::new(&question.admission, 1, depths.len());
        let path = Path {
            prefetch: Some(&prefetch),
            may_end_below: Some(&has_segments),
            ..question.path(&allowance)
        };
        let pieces = match path.resolve(depths.clone(), &question.trace).await {
            Err(error) if error.code == Code::TooLarge && longest == LONGEST_STRETCH => {
                question.admission.outgrow().await;
                longest = Allowance::safe_depths(&question.admission, 1).min(LONGEST_STRETCH - 1);
                continue;
            }
            pieces => pieces?,
        };
        let depths = pieces[0].depths.start..end;
        let ends = question.segment_ends.iter().copied().filter(|link| depths.contains(&link.depth));
        let mut known = ends.chain(joint.map(|id| Link { depth: end - 1, id }));
        if known.any(|link| id_at(&pieces, link.depth) != Some(link.id)) {
            return Err(broken_links(question.leaf.link.id));
        }
        joint = depths.start.checked_sub(1).and_then(|above| pieces.first()?.id_at(above));
        plan.add_above(question, pieces, last as usize).await?;
        (end, stretch) = (depths.start, stretch.saturating_mul(STRETCH_GROWTH));
        let above = joint.filter(|_| first < end).map(|id| Link { depth: end - 1, id });
        if let Some(longer) = above.and_then(segments_to) {
            (segments, first) = (longer, end);
        }
    }
    if let Some(last) = segments.first().and_then(Step::last) {
        if joint != Some(last.id) {
            return Err(broken_links(last.id));
        }
        plan.rows += first as usize;
        plan.steps.extend(segments);
    }
    plan.steps.reverse();
    Ok(plan)
}

impl Plan {
    async fn add_above(&mut self, question: &Arc<Question>, pieces: Vec<Piece>, last: usize) -> Result<()> {
        let steps = Step::of_pieces(question, pieces);
        if !question.selector.matching_only {
            for step in steps.into_iter().rev() {
                self.rows += step.depths.len();
                self.push(question, step);
            }
            return Ok(());
        }
        // Only the events tell how many nodes match. The reply then finds most of them in the caches.
        let (mut pipeline, mut counted) = (Pipeline::new(question, steps), Vec::new());
        while let Some(part) = pipeline.first_part().await? {
            counted.push((pipeline.pop(), part.encoded.matches.unwrap_or_default()));
        }
        for (mut step, matches) in counted.into_iter().rev() {
            let wanted = &matches[matches.len().saturating_sub(last - self.rows)..];
            let Some(&first) = wanted.first() else { continue };
            if wanted.len() < matches.len() {
                step.depths.start = first;
            }
            self.rows += wanted.len();
            self.push(question, step);
        }
        Ok(())
    }

    fn push(&mut self, question: &Question, step: Step) {
        self.kept_bytes += step.memory_bytes();
        if self.kept_bytes <= question.admission.most_bytes() / 2 {
            self.steps.push(step);
        } else {
            step.forget_into(&mut self.steps, question.recalled_bytes());
        }
    }
}
