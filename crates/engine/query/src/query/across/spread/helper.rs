//! The side of a node that another has invited.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use tokio::sync::oneshot;
use tokio::task::unconstrained;
use tokio::time::{Instant, timeout};

use super::job::sources;
use super::{Given, Invitation, MOST_PARTS_AT_ONCE, Message, Outputs, Report};
use super::{decode, encode, pack, unpack, unreadable};
use crate::admission::{Need, Permit};
use crate::base::{Caller, Trace};
use crate::catalog::{Catalog, Cut};
use crate::cluster::{Membership, Reply, Request};
use crate::format::roster::MemberId;
use crate::query::Queries;
use crate::query::across::survey::Survey;
use crate::query::across::token::SINCE;

/// A helper reports at least this often, and so learns that the scan has ended.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A part's result is held and sent whole. The leader can pass a larger one on as it comes, so it is left to that.
const MOST_RESULT_BYTES: usize = 16 << 20;
/// A result's memory is reserved in steps of this size, and the first is free.
const RESULT_STEP_BYTES: usize = 128 << 10;

/// All the outputs of one part.
#[derive(Default)]
struct Finished {
    outputs: Vec<Bytes>,
    bytes: usize,
    memory: Vec<Permit>,
}

/// Answers a [`Request::Scan`].
#[boxed]
pub async fn answer(
    queries: &Arc<Queries>,
    catalog: &Arc<Catalog>,
    membership: &Membership,
    from: MemberId,
    message: Bytes,
) -> Result<Bytes> {
    match unpack(&queries.runtime, message).await? {
        Message::Report(report) => {
            let (reply, given) = oneshot::channel();
            // Dropping the sender refuses the report.
            queries.spreading.led.lock().get(&report.scan).map(|leader| leader.send((report, reply)));
            Ok(encode(&given.await.map_err(|_| Error::unavailable("the scan needs no more help"))?))
        }
        Message::Invitation(invitation) => {
            // It is never started again, so its error is not the query's.
            let help = || help(queries, catalog, membership, from, &invitation).map(Ok).boxed();
            let help = queries.scanning(queries.run(help));
            let (origin, name) = invitation.caller;
            Caller { origin, name }.asks(Instant::now(), help).await?.map(|()| Bytes::new())
        }
    }
}

async fn help(
    queries: &Arc<Queries>,
    catalog: &Arc<Catalog>,
    membership: &Membership,
    leader: MemberId,
    Invitation { scan, tree, cut, job, .. }: &Invitation,
) -> Result<()> {
    let (runtime, roster) = (&queries.runtime, membership.roster());
    let leader = roster.member(leader).ok_or_else(|| Error::unavailable("the leader is no member"))?;
    // The descriptor is as new as the cut, so the tree knows all its banks.
    let survey = job.survey(queries, catalog.reopen(tree, &Trace::default()).await?);
    // This node's own callers come first: it waits for no place, and takes no more parts while one of them does.
    let is_in_the_way =
        || [Need::Place, Need::Process].iter().any(|&need| survey.admission.queue(need).has_waiters());
    unconstrained(survey.admission.enter()).now_or_never().ok_or_else(|| no_room("place"))?;
    let (_, work) = tokio::try_join!(biased; SINCE.read::<Cut>(&survey.tree, cut), job.prepare(&survey))?;

    let (mut running, mut finished) = (FuturesUnordered::new(), Vec::<(usize, Finished)>::new());
    loop {
        let bytes = finished.iter().map(|(_, result)| result.bytes).sum();
        let (outputs, _memory): (_, Vec<_>) =
            finished.drain(..).map(|(part, result)| ((part, result.outputs), result.memory)).unzip();
        let (helper, wants_more) = (membership.me.id, !is_in_the_way());
        let report = Message::Report(Report { scan: *scan, helper, finished: outputs, wants_more });
        let report = Request::Scan(pack(runtime, bytes, report).await);
        runtime.unless_stopped()?;
        let Reply::Scan(given) = membership.ask_while_it_serves(leader, report, queries.deadline).await?
        else {
            return Err(unreadable());
        };
        for (number, part) in decode::<Given>(&given)? {
            let (survey, work, kinds) = (survey.clone(), work.clone(), job.kinds().cloned());
            running.push(runtime.spawn_child(async move {
                let outputs = work(sources(&survey, part, kinds), MOST_PARTS_AT_ONCE);
                gather(&survey, outputs).await.map(|result| (number, result))
            }));
        }
        match timeout(REPORT_INTERVAL, running.try_next()).await {
            Ok(Ok(None)) => return Ok(()),
            Ok(next) => finished.extend(next?),
            Err(_) => {}
        }
        while finished.iter().map(|(_, result)| result.bytes).sum::<usize>() < MOST_RESULT_BYTES
            && let Some(Some(next)) = running.next().now_or_never()
        {
            finished.push(next?);
        }
    }
}

async fn gather(survey: &Survey, mut outputs: Outputs<Bytes>) -> Result<Finished> {
    let mut result = Finished::default();
    while let Some(output) = outputs.try_next().await? {
        let steps = (result.bytes + output.len()) / RESULT_STEP_BYTES - result.bytes / RESULT_STEP_BYTES;
        result.bytes += output.len();
        if steps > 0 {
            // It exists as it is, encoded and compressed.
            let more = survey.admission.try_take(Need::Answer, 3 * steps * RESULT_STEP_BYTES);
            let more = more.filter(|_| result.bytes <= MOST_RESULT_BYTES);
            result.memory.push(more.ok_or_else(|| no_room("memory"))?);
        }
        result.outputs.push(output);
    }
    Ok(result)
}

fn no_room(what: &str) -> Error {
    Error::overloaded(format!("this node has no {what} for another's scan"))
}
