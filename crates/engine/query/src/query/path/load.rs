//! Turns a step into a part within the node's memory: first its reads, and then whatever must be encoded.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use rootline_protocol::{Format, Result};

use super::Question;
use super::part::{Encoded, Part};
use super::recipe::{Read, Recipe};
use super::step::{Source, Stay, Step};
use crate::admission::{Need, Permit, ReadAhead, Room};
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::lsm::WithHead;
use crate::query::block::{StoredBlock, Wants};
use crate::runs::span::usable;
use crate::store::Cached;

pub enum Loaded {
    Ready(Part),
    /// It was all in the cache, and is left there because memory is short.
    InCache(Step),
    ToEncode(Box<(Recipe, Read)>, Room),
    /// The span or a page is missing or damaged, or the segment has left the cache. So its depths must be resolved again.
    Unusable,
}

/// Waits for room, and gives the reading, which may then go on beside that of later steps.
pub async fn prepare(
    question: Arc<Question>,
    read_ahead: Arc<ReadAhead>,
    step: Step,
    is_first: bool,
) -> impl Future<Output = Result<Loaded>> {
    let recipe = Recipe::new(&question, &step);
    let bytes = recipe.loading_bytes();
    // Most of a warm path is cached. To hold that would leave no room for the reads at its end.
    let may_stay = recipe.is_complete() && !is_first;
    let room = if may_stay { read_ahead.spare_room(bytes) } else { read_ahead.room(bytes).now_or_never() };
    let held = match room {
        Some(room) => Some((recipe, room)),
        None if may_stay => None,
        None => {
            // What is cached may be evicted during a wait, and would then be held outside every budget.
            drop(recipe);
            let room = read_ahead.room(bytes).await;
            Some((Recipe::new(&question, &step), room))
        }
    };
    let trace = question.trace.fork();
    let ready = match held {
        None => Ok(Loaded::InCache(step)),
        Some((recipe, room)) => match recipe.part() {
            Some(encoded) => Ok(ready(encoded, room)),
            None => Err(Box::pin(load(question, recipe, room, trace))),
        },
    };
    async move {
        match ready {
            Ok(loaded) => Ok(loaded),
            Err(loading) => loading.await,
        }
    }
}

fn ready(encoded: Encoded, mut room: Room) -> Loaded {
    room.shrink(encoded.weight());
    Loaded::Ready(Part { encoded, _memory: (Some(room), None) })
}

async fn load(question: Arc<Question>, mut recipe: Recipe, mut room: Room, trace: Trace) -> Result<Loaded> {
    let Some(read) = read(&question, &mut recipe, &trace).await? else { return Ok(Loaded::Unusable) };
    if let Some(encoded) = recipe.part() {
        return Ok(ready(encoded, room));
    }
    // A compressed part is about as large as what it is made from. So while memory is plenty, it is made at once.
    let is_bounded = question.format != Format::Json && question.selector.filter.regex.is_none();
    let (admission, bytes) = (&question.admission, recipe.encoding_bytes());
    if is_bounded
        && admission.queue(Need::Encode).has_plenty(bytes as u64)
        && let Some(memory) = admission.try_take(Need::Encode, bytes)
    {
        let encoded = encode(&question, recipe, read, Some(memory)).await?;
        return Ok(encoded.map_or(Loaded::Unusable, |encoded| ready(encoded, room)));
    }
    if let Read::Blocks(blocks) = &read {
        room.shrink(blocks.iter().map(StoredBlock::memory_bytes).sum());
    }
    Ok(Loaded::ToEncode(Box::new((recipe, read)), room))
}

/// `None` if the step's span cannot be used.
pub async fn finish(question: Arc<Question>, loaded: Loaded) -> Result<Option<Part>> {
    let admission = &question.admission;
    let (encoded, mut memory) = match loaded {
        Loaded::Ready(part) => return Ok(Some(part)),
        Loaded::Unusable => return Ok(None),
        Loaded::ToEncode(both, _room) => {
            let memory = admission.take(Need::Encode, both.0.encoding_bytes()).await;
            (Box::pin(encode(&question, both.0, both.1, None)).await?, memory)
        }
        Loaded::InCache(step) => {
            let recipe = Recipe::new(&question, &step);
            let bytes = recipe.loading_bytes() + recipe.encoding_bytes();
            match recipe.part().and_then(|encoded| Some((encoded, admission.try_take(Need::Read, bytes)?))) {
                Some((encoded, memory)) => (Some(encoded), Some(memory)),
                // Later steps may hold room for loading, so this must not wait for that.
                None => {
                    drop(recipe);
                    let memory = admission.take(Need::Encode, bytes).await;
                    (Box::pin(make(&question, &step)).await?, memory)
                }
            }
        }
    };
    Ok(encoded.map(|encoded| {
        memory.iter_mut().for_each(|memory| memory.shrink(encoded.weight() as u64));
        Part { encoded, _memory: (None, memory) }
    }))
}

async fn make(question: &Arc<Question>, step: &Step) -> Result<Option<Encoded>> {
    let mut recipe = Recipe::new(question, step);
    if recipe.is_complete() {
        return Ok(recipe.part());
    }
    let Some(read) = read(question, &mut recipe, &question.trace.fork()).await? else { return Ok(None) };
    encode(question, recipe, read, None).await
}

async fn encode(
    question: &Question,
    recipe: Recipe,
    read: Read,
    memory: Option<Permit>,
) -> Result<Option<Encoded>> {
    Ok(match (recipe.part(), &read) {
        (Some(encoded), _) => Some(encoded),
        (None, Read::Span(_) | Read::Pages(_)) => usable(&question.tree, recipe.encode(read, memory).await)?,
        (None, Read::Blocks(_)) => Some(recipe.encode(read, memory).await?),
    })
}

async fn read(question: &Question, recipe: &mut Recipe, trace: &Trace) -> Result<Option<Read>> {
    match recipe.step().source.clone() {
        Source::Span(span) => {
            Ok(usable(&question.tree, recipe.read_span(&span, trace).await)?.map(Read::Span))
        }
        Source::Stays { stays, .. } => {
            let reads = stays.iter().map(|stay| read_stay(question, stay, recipe.wants(), trace.fork()));
            Ok(Some(Read::Blocks(try_join_all(reads).await?.into_iter().flatten().collect())))
        }
        Source::Pages { chains, .. } => {
            let Question { queries, tree, .. } = question;
            let decode = async |page, trace: Trace| queries.runs.decode(tree, page, &trace).await;
            let pages = Vec::from_iter(chains.iter().map(|chain| decode(chain.page, trace.fork())));
            Ok(usable(tree, try_join_all(pages).await)?.map(Read::Pages))
        }
        Source::Segment { .. } => Ok(None),
        Source::Forgotten { .. } => unreachable!("it is not loaded"),
    }
}

/// One block, or several from before a merge joined them.
async fn read_stay(
    question: &Question,
    stay: &Stay,
    wants: Wants<'_>,
    trace: Trace,
) -> Result<Vec<StoredBlock>> {
    let (tree, mut blocks, mut end) = (&question.tree, Vec::new(), 0);
    while let Some(run) = stay.ids.0.iter().find(|run| run.end > end) {
        let id = run.start.max(end);
        let mut head = tree.storage.cached_head(tree.id, id);
        // A head that has left the cache is not worth reading again when the body is needed anyway.
        if head.is_none() && wants.kinds.is_some() {
            let with_keys = |block: &_| question.selector.wants_keys_with_head(block);
            head = Some(
                Box::pin(tree.head_with(id, WithHead::keys(&with_keys), &trace))
                    .await?
                    .ok_or_else(|| broken_links(id))?,
            );
        }
        let wants = head.as_ref().map_or(wants, |head| wants.of_nodes(head, &stay.ids));
        let block = StoredBlock::read(tree, id, head, wants, &trace).await?;
        end = block.ids().end;
        blocks.push(block);
    }
    Ok(blocks)
}
