//! Reads a step's events from the cache or the store, and leaves them compressed.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use rootline_protocol::Result;

use super::block::StoredBlock;
use super::part::{Encoded, SpanPart};
use super::path::Question;
use super::read_ahead::{ReadAhead, Room};
use super::span::SpanFrames;
use super::step::{Source, Stay, Step};
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::levels;

pub struct Loaded {
    pub step: Step,
    pub events: Events,
    pub room: Room,
}

pub enum Events {
    Encoded(Encoded),
    Span(SpanPart, SpanFrames),
    /// They hold the step's nodes, in order.
    Blocks(Vec<StoredBlock>),
    /// The span is missing or damaged, so blocks must stand in.
    Unusable,
}

/// Waits for room, and gives the reading, which may then go on beside that of later steps.
pub async fn prepare(
    question: Arc<Question>,
    read_ahead: Arc<ReadAhead>,
    step: Step,
) -> impl Future<Output = Result<Loaded>> {
    let (bytes, events) = match &step.source {
        Source::Segment(encoded) => (encoded.bytes.len(), Some(Events::Encoded(Encoded::clone(encoded)))),
        Source::Span(span) => {
            let part = SpanPart::new(&question, span, &step.depths);
            match part.cached() {
                Some(encoded) => (encoded.bytes.len(), Some(Events::Encoded(encoded))),
                None => match part.needs().stored_bytes() {
                    0 => (0, Some(Events::Span(part, SpanFrames::default()))),
                    bytes => (bytes, None),
                },
            }
        }
        Source::Stays { bytes, .. } => (*bytes, None),
        Source::Forgotten { .. } => unreachable!("a step is resolved again before it is loaded"),
    };
    // What is cached may be evicted during a wait, and would then be held outside every budget.
    let (mut room, events) = match read_ahead.room(bytes).now_or_never() {
        Some(room) => (room, events),
        None => {
            drop(events);
            (read_ahead.room(bytes).await, None)
        }
    };
    let trace = question.trace.fork();
    async move {
        let events = match events {
            Some(events) => events,
            None => Box::pin(read(&question, &step, &trace)).await?,
        };
        if let Events::Blocks(blocks) = &events {
            room.shrink(blocks.iter().map(StoredBlock::memory_bytes).sum());
        }
        Ok(Loaded { step, events, room })
    }
}

async fn read(question: &Arc<Question>, step: &Step, trace: &Trace) -> Result<Events> {
    match &step.source {
        Source::Segment(encoded) => Ok(Events::Encoded(Encoded::clone(encoded))),
        Source::Span(span) => {
            let part = SpanPart::new(question, span, &step.depths);
            if let Some(encoded) = part.cached() {
                return Ok(Events::Encoded(encoded));
            }
            let read = part.needs().read(&question.queries, &question.tree, trace).await;
            let Some(frames) = levels::usable(&question.tree, read)? else { return Ok(Events::Unusable) };
            Ok(match frames.body.as_ref().and_then(|body| part.as_stored(body)) {
                Some(encoded) => Events::Encoded(encoded),
                None => Events::Span(part, frames),
            })
        }
        Source::Stays { stays, .. } => {
            let blocks =
                try_join_all(stays.iter().map(|stay| read_stay(question, stay, trace.fork()))).await?;
            Ok(Events::Blocks(blocks.into_iter().flatten().collect()))
        }
        Source::Forgotten { .. } => unreachable!("a step is resolved again before it is loaded"),
    }
}

/// One block, or several from before a merge joined them.
async fn read_stay(question: &Question, stay: &Stay, trace: Trace) -> Result<Vec<StoredBlock>> {
    let (tree, wants) = (&question.tree, question.selector.wants());
    let (mut blocks, mut end) = (Vec::new(), 0);
    while let Some(run) = stay.ids.0.iter().find(|run| run.end > end) {
        let id = run.start.max(end);
        let mut head = tree.storage.cached_head(tree.id, id);
        // A head that has left the cache is not worth reading again when the body is needed anyway.
        if head.is_none() && wants.kinds.is_some() {
            let with_keys = |block: &_| question.selector.wants_keys_with_head(block);
            head = Some(
                Box::pin(tree.head_beside_keys(id, with_keys, &trace))
                    .await?
                    .ok_or_else(|| broken_links(id))?,
            );
        }
        let block = StoredBlock::read(tree, id, head, wants, &trace).await?;
        end = block.ids().end;
        blocks.push(block);
    }
    Ok(blocks)
}
