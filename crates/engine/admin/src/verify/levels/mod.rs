//! Checks the stored levels, and has what is damaged repaired if that is asked for.
//!
//! `files` checks the manifest and all that it names. Then the spans are met as the builders met them, so that
//! neighbours share their blocks: `marks` gives the trunks' anchors in the order of time, `rows` follows each
//! up through the levels, and `sums` compares a span with what it was copied from.
//!
//! Beside a live cluster a row may be missing only because it is not built yet. So a flaw counts once it has
//! been seen again, after a manifest in which its node waited in no list and in no slot that was not taken.

pub(super) mod files;
mod marks;
mod rows;
pub(super) mod sums;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use itertools::Itertools;
use rootline_protocol::Result;

use self::rows::{Flaw, Flaws, SpanId};
use super::Verification;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::span_row::Place;
use crate::levels::Repairer;

/// Flaws are dealt with once this many have gathered, which bounds their memory.
const MOST_FLAWS: usize = 1 << 18;
/// The spans in one job, at each attempt to repair them. A large job may outlast its claim.
const JOB_SPANS: [usize; 3] = [1024, 64, 4];

pub async fn verify(
    tree: &Arc<Tree>,
    mut repairer: Option<Repairer>,
    found: &mut Verification,
) -> Result<()> {
    if let Some(manifest) = files::check(tree, repairer.as_mut(), found).await? {
        let (mut marks, mut flaws) = (marks::Taken::new(tree.clone(), &manifest), Flaws::new());
        let mut report = Report::default();
        while let Some(anchors) = marks.next_batch().await? {
            let checked = rows::check(tree, anchors.into_iter().map(|anchor| (0, anchor))).await?;
            found.spans += checked.spans;
            flaws.extend(checked.flaws);
            report.joined.extend(checked.joined);
            if flaws.len() + report.joined.len() >= MOST_FLAWS {
                report.settle(tree, repairer.as_mut(), std::mem::take(&mut flaws)).await?;
            }
        }
        report.settle(tree, repairer.as_mut(), flaws).await?;
        found.files += manifest.files();
        found.level_problems.extend(describe(report.left));
        found.repairs.extend(describe(report.repaired));
    }
    if let Some(repairer) = repairer {
        found.waits_for_cluster = !repairer.wake_builders().await? && !found.repairs.is_empty();
    }
    Ok(())
}

/// How many spans of a level have a flaw.
type Counts = BTreeMap<(usize, String), u64>;

#[derive(Default)]
struct Report {
    left: Counts,
    repaired: Counts,
    /// The files and the frames whose loss has been counted.
    lost: (BTreeSet<u64>, BTreeSet<Place>),
    joined: Vec<SpanId>,
}

impl Report {
    /// Confirms, repairs and checks again. A span that has come back may lead to more flaws above it.
    async fn settle(
        &mut self,
        tree: &Arc<Tree>,
        mut repairer: Option<&mut Repairer>,
        mut flaws: Flaws,
    ) -> Result<()> {
        let (mut tried, mut left, mut known) = (BTreeMap::<SpanId, (Flaw, usize)>::new(), Flaws::new(), 0);
        while !flaws.is_empty() {
            let mut suspects: BTreeSet<_> = flaws.keys().copied().collect();
            // guard verify-knows-what-waits: if false
            if flaws.values().contains(&Flaw::NoRow) {
                let strike = |span| {
                    if flaws.get(&span) == Some(&Flaw::NoRow) {
                        suspects.remove(&span);
                    }
                };
                visit_waiting(tree, strike).await?;
            }
            tree.levels_manifest.reload(&Trace::default()).await?;
            let checked = rows::check(tree, suspects.iter().copied()).await?;
            self.joined.extend(checked.joined);
            flaws = checked.flaws;
            flaws.retain(|span, _| !left.contains_key(span));

            let mut due = Vec::new();
            for (&span, flaw) in flaws.iter().filter(|(span, _)| suspects.contains(span)) {
                let attempts = &mut tried.entry(span).or_insert((flaw.clone(), 0)).1;
                match JOB_SPANS.get(*attempts).filter(|_| repairer.is_some()) {
                    Some(&job_spans) => due.push(((span.0, job_spans), span, flaw)),
                    None => drop(left.insert(span, flaw.clone())),
                }
                *attempts += 1;
            }
            // From the lowest level up, since each is copied from the one below.
            due.sort_by_key(|(job, _, flaw)| (*job, flaw.file()));
            let jobs = due.chunk_by(|a, b| a.0 == b.0).flat_map(|alike| alike.chunks(alike[0].0.1));
            let losses = losses_of(due.iter().map(|&(_, span, flaw)| (span, flaw)), &mut self.lost);
            for job in jobs.collect_vec() {
                let nodes = job.iter().map(|(_, (_, node), _)| *node).collect_vec();
                let lost =
                    job.iter().filter_map(|(_, span, _)| Some((*span, *losses.get(span)?))).collect_vec();
                let count = || count_still_lost(tree.clone(), lost.clone()).boxed();
                let repairer = repairer.as_mut().expect("nothing is due without one");
                repairer.rebuild(job[0].0.0, &nodes, (!lost.is_empty()).then_some(&count)).await?;
            }
            flaws.retain(|span, _| !left.contains_key(span));
            if flaws.is_empty()
                && repairer.is_some()
                && std::mem::replace(&mut known, tried.len()) < tried.len()
            {
                flaws = rows::check(tree, self.joined.iter().copied()).await?.flaws;
            }
        }
        self.joined.clear();
        for (span, (flaw, _)) in tried {
            let counts = if left.contains_key(&span) { &mut self.left } else { &mut self.repaired };
            *counts.entry((span.0, flaw.describe(tree))).or_default() += 1;
        }
        Ok(())
    }
}

/// The files and the bytes that the manifest must count no more once each span is repaired. A file goes with its first span.
fn losses_of<'a>(
    due: impl Iterator<Item = (SpanId, &'a Flaw)>,
    (files, frames): &mut (BTreeSet<u64>, BTreeSet<Place>),
) -> BTreeMap<SpanId, [u64; 2]> {
    let mut losses = BTreeMap::<_, [u64; 2]>::new();
    for (span, flaw) in due {
        let Flaw::Lost(places) = flaw else { continue };
        let [count, bytes] = losses.entry(span).or_default();
        for place in places.iter().filter(|&&place| frames.insert(place)) {
            *count += u64::from(files.insert(place.file));
            *bytes += u64::from(place.extent.len);
        }
    }
    losses
}

async fn count_still_lost(tree: Arc<Tree>, losses: Vec<(SpanId, [u64; 2])>) -> Result<[u64; 2]> {
    let spans = losses.iter().map(|&(span, _)| span).collect_vec();
    let flaws = rows::check(&tree, spans.into_iter()).await?.flaws;
    let left = losses.iter().filter(|(span, _)| matches!(flaws.get(span), Some(Flaw::Lost(_))));
    Ok(left.fold([0, 0], |[files, bytes], (_, more)| [files + more[0], bytes + more[1]]))
}

/// Visits every span that the builders have yet to come to.
async fn visit_waiting(tree: &Arc<Tree>, mut visit: impl FnMut(SpanId)) -> Result<()> {
    let (manifest, _damaged) = files::visit_lists(tree, &mut visit).await?;
    marks::visit_untaken(tree, &manifest, |anchor| visit((0, anchor))).await
}

fn describe(counts: Counts) -> impl Iterator<Item = String> {
    let spans = |count| if count == 1 { "1 span".to_owned() } else { format!("{count} spans") };
    counts
        .into_iter()
        .map(move |((level, flaw), count)| format!("{flaw} ({} of stored level {level})", spans(count)))
}
