//! The side of the node that was asked.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{AbortHandle, Abortable, RemoteHandle, ready};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use itertools::Itertools;
use rootline_protocol::{NodeId, Result, Role};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::ledger::{Ledger, Worker};
use super::parts::{Part, divide};
use super::{Invitation, Job, MOST_PARTS_AT_ONCE, Message, Outputs, Report, Work, pack};
use crate::base::Caller;
use crate::catalog::{Cut, Snapshot};
use crate::cluster::{Membership, Request};
use crate::format::roster::Member;
use crate::lsm::{Region, View};
use crate::query::Queries;
use crate::query::across::sources::{FILES_IN_FLIGHT, all_blocks, are_rare, blocks_with, is_by_index};
use crate::query::across::survey::Survey;
use crate::query::across::token::SINCE;

/// With fewer, the leader is done before a helper is ready.
const LEAST_PARTS: u64 = 4;
/// Larger trees have larger parts, since each costs a report.
const MOST_PARTS: u64 = 4096;
/// A part is one full file, or so many where excerpts stand in for them.
const FILES_OF_EXCERPTS: u64 = 16;

/// Which blocks a scan reads.
pub struct Scope<'a> {
    pub cut: &'a Cut,
    /// They hold at least the cut.
    pub views: &'a [Arc<View>],
    /// Within the cut.
    pub regions: Vec<Region>,
    /// Blocks without any of them may be left out.
    pub kinds: Option<&'a BTreeSet<String>>,
}

/// Takes in one output of a helper.
type Receive<T> = Arc<dyn Fn(Bytes) -> Result<T> + Send + Sync>;

/// Scans the blocks of a snapshot that may have these `kinds`, among those that are `named` if any are. A few blocks are
/// left to this node's `work`. Otherwise other nodes do the `job` for some, and their outputs pass through `receive`.
pub async fn spread<T: Send + 'static>(
    survey: &Arc<Survey>,
    snapshot: &Snapshot,
    (kinds, named): (Option<&BTreeSet<String>>, Option<Vec<NodeId>>),
    job: impl FnOnce() -> Job,
    work: Work<T>,
    receive: impl Fn(Bytes) -> Result<T> + Send + Sync + 'static,
) -> Result<Outputs<T>> {
    if named.is_some() || is_by_index(&snapshot.views, kinds) {
        return Ok(work(blocks_with(survey, snapshot, kinds, named), 1));
    }
    let Snapshot { cut, views, .. } = snapshot;
    let regions = cut.regions_since(&Cut::default(), &survey.tree);
    Scope { cut, views, regions, kinds }.spread(survey, job, work, receive).await
}

impl Scope<'_> {
    /// The same for all of these blocks.
    pub async fn spread<T: Send + 'static>(
        self,
        survey: &Arc<Survey>,
        job: impl FnOnce() -> Job,
        work: Work<T>,
        receive: impl Fn(Bytes) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Outputs<T>> {
        let (Scope { cut, views, regions, kinds }, tree) = (self, &survey.tree);
        let of_region = |region: &Region| views[usize::from(region.partition.key.number)].manifest.stored().1;
        let (bytes, settings) = (regions.iter().map(of_region).sum::<u64>(), &tree.storage.settings);
        let files = if are_rare(views, kinds, settings) { FILES_OF_EXCERPTS } else { 1 };
        // Files are seldom quite full.
        let part_bytes = (files * settings.file_bytes as u64 * 3 / 4).max(bytes / MOST_PARTS);
        let crew = Scope::helpers(survey).filter(|_| bytes >= LEAST_PARTS * part_bytes);
        let Some((membership, helpers)) = crew else {
            return Ok(work(all_blocks(regions, kinds.cloned(), FILES_IN_FLIGHT), 1));
        };

        survey.admission.enter().await;
        let (parts, cut) = tokio::try_join!(biased; divide(regions, part_bytes), SINCE.write(tree, cut))?;
        let (runtime, Caller { origin, name }) = (&survey.queries.runtime, survey.admission.standing.caller);
        let (scan, job) = (runtime.random(), job());
        let job_bytes = job.bytes();
        let invitation = Invitation { scan, tree: tree.name.to_string(), cut, caller: (origin, name), job };
        let invitation = pack(runtime, job_bytes, Message::Invitation(invitation.into())).await;

        let (outputs, mut received) = mpsc::channel(1);
        let (kinds, receive) = (kinds.cloned(), Arc::new(receive));
        let leader = Leader { survey: survey.clone(), membership, parts, kinds, work, receive, outputs };
        // A task of its own, so that a consumer that pauses leaves no read half done.
        let led = runtime.spawn_child(leader.lead(scan, invitation, helpers).boxed());
        let failure = stream::once(led).filter_map(|led| ready(led.err().map(Err)));
        Ok(stream::select(stream::poll_fn(move |context| received.poll_recv(context)).map(Ok), failure)
            .boxed())
    }

    /// The other query nodes, if there are any.
    pub fn helpers(survey: &Survey) -> Option<(Arc<Membership>, Vec<Member>)> {
        let membership = survey.tree.storage.membership.get().and_then(Weak::upgrade)?;
        let is_other = |member: &&Member| member.role == Role::Query && member.id != membership.me.id;
        let helpers = membership.roster().serving().iter().filter(is_other).cloned().collect_vec();
        (!helpers.is_empty()).then_some((membership, helpers))
    }
}

struct Leader<T> {
    survey: Arc<Survey>,
    membership: Arc<Membership>,
    parts: Vec<Part>,
    kinds: Option<BTreeSet<String>>,
    work: Work<T>,
    receive: Receive<T>,
    outputs: mpsc::Sender<T>,
}

/// Helpers find the scan for as long as this lives.
struct Listing(Arc<Queries>, u64);

impl Drop for Listing {
    fn drop(&mut self) {
        self.0.spreading.led.lock().remove(&self.1);
    }
}

impl<T: Send + 'static> Leader<T> {
    async fn lead(self, scan: u64, invitation: Bytes, helpers: Vec<Member>) -> Result<()> {
        let (queries, me) = (&self.survey.queries, self.membership.me.id);
        let count =
            |who, parts| queries.runtime.metrics.scan_parts.get_or_create(&[("by", who)]).inc_by(parts);
        let ((to_leader, mut reports), _listing) =
            (mpsc::unbounded_channel(), Listing(queries.clone(), scan));
        queries.spreading.led.lock().insert(scan, to_leader);

        let mut ledger = Ledger::new(self.parts.len(), helpers.iter().map(|helper| helper.id).chain([me]));
        let (mut calls, mut hang_ups) = (FuturesUnordered::new(), FxHashMap::<Worker, _>::default());
        for helper in helpers {
            let (id, (hang_up, registration)) = (helper.id, AbortHandle::new_pair());
            calls
                .push(Abortable::new(self.invite(helper, invitation.clone()), registration).map(move |_| id));
            hang_ups.insert(id, hang_up);
        }

        let (mut own, mut longest_part, mut idle_since) = (FuturesUnordered::new(), Duration::ZERO, None);
        while !ledger.is_finished() {
            own.extend(ledger.give(me).into_iter().flatten().map(|part| self.begin(part)));
            // Once this node has waited for as long as a part takes it, it would have been quicker itself.
            let patience =
                own.is_empty().then(|| *idle_since.get_or_insert_with(Instant::now) + longest_part);
            tokio::select! {
                biased;
                Some(ended) = own.next() => {
                    let (part, took) = ended?;
                    assert!(ledger.finish(me, part), "the leader's outputs have gone out, so it keeps its parts");
                    longest_part = longest_part.max(took);
                    count("leader", 1);
                }
                Some((Report { helper, finished, wants_more, .. }, reply)) = reports.recv() => {
                    for (part, outputs) in finished {
                        if helper != me && ledger.finish(helper, part) {
                            self.pass_on(outputs).await?;
                            count("helper", 1);
                        }
                    }
                    if let Some(given) = if wants_more { ledger.give(helper) } else { Some(Vec::new()) } {
                        let given = given.into_iter().map(|part| (part, self.parts[part].clone()));
                        let _or_its_call_has_failed = reply.send(given.collect());
                    }
                }
                Some(helper) = calls.next() => drop(count("nobody", ledger.dismiss(helper) as u64)),
                () = sleep_until(patience.unwrap_or_else(Instant::now)), if patience.is_some() => {
                    let slowest = ledger.slowest_holder().expect("the parts that are left have holders");
                    count("nobody", ledger.dismiss(slowest) as u64);
                    hang_ups[&slowest].abort();
                }
            }
        }
        Ok(())
    }

    /// Ends when the helper does.
    fn invite(&self, helper: Member, invitation: Bytes) -> RemoteHandle<()> {
        let (membership, queries) = (self.membership.clone(), &self.survey.queries);
        let patience = queries.deadline;
        queries.runtime.spawn_child(async move {
            if let Err(error) =
                membership.ask_while_it_serves(&helper, Request::Scan(invitation), patience).await
            {
                tracing::debug!(%error, helper = helper.url, "a scan goes on without a helper");
            }
        })
    }

    /// Gives the part, and how long it has taken. Its outputs go out as they come.
    fn begin(&self, part: usize) -> RemoteHandle<Result<(usize, Duration)>> {
        let (work, outputs, began) = (self.work.clone(), self.outputs.clone(), Instant::now());
        let sources = super::job::sources(&self.survey, self.parts[part].clone(), self.kinds.clone());
        self.survey.queries.runtime.spawn_child(async move {
            let mut made = work(sources, MOST_PARTS_AT_ONCE);
            while let Some(output) = made.try_next().await? {
                let _or_the_scan_is_being_dropped = outputs.send(output).await;
            }
            Ok((part, began.elapsed()))
        })
    }

    async fn pass_on(&self, outputs: Vec<Bytes>) -> Result<()> {
        for output in outputs {
            let receive = self.receive.clone();
            let output = self.survey.queries.runtime.compute(output.len(), move || receive(output)).await?;
            let _or_the_scan_is_being_dropped = self.outputs.send(output).await;
        }
        Ok(())
    }
}
