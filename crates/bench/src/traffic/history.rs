//! Writes the history as fast as its parents are acknowledged. A batch is made ahead of time, and waits only
//! for the streams that hold its parents, whichever generator writes them.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::feeds::Feeds;
use super::streams::Streams;
use crate::args::Shard;
use crate::target::Target;
use crate::tree::{Grid, Slice, Tree};

const BATCH_NODES: u64 = 8192;
const STREAM_IN_FLIGHT: usize = 12;
const IN_FLIGHT: usize = 192;
/// Batches that are being made, waiting for their parents, or sent: this many epochs' worth, so that the next
/// is ready when its parents are, but no more than about 1 GB.
const EPOCHS_AHEAD: usize = 3;
const MOST_AHEAD: usize = 1024;

/// Writes this generator's streams, and returns the number of retries once all generators are done.
/// Together they write at most `rate` nodes a second.
pub async fn write_history(
    target: &Target,
    tree: &Arc<Tree>,
    shard: Shard,
    rate: Option<u64>,
) -> Result<u64> {
    let mut retries = 0;
    for segment in 0..tree.segments.len() {
        let grid = tree.segments[segment].grid;
        // One lane is one chain of acknowledgements, which more generators would only slow.
        let shard = if grid.lanes == 1 { Shard { count: 1, ..shard } } else { shard };
        let streams = Arc::new(Streams::new(
            target,
            (0..grid.streams).map(|_| target.ingest.fork()),
            tree.clone(),
            STREAM_IN_FLIGHT,
            IN_FLIGHT,
        ));
        let mut feeds = Feeds::open(target, &streams, segment, shard).await?;
        retries += tokio::select! {
            retries = write_segment(&streams, segment, shard, rate) => retries?,
            failure = feeds.failure() => return Err(failure),
        };
        target.board.meet().await?;
    }
    Ok(retries)
}

async fn write_segment(
    streams: &Arc<Streams>,
    segment: usize,
    shard: Shard,
    rate: Option<u64>,
) -> Result<u64> {
    let grid = streams.tree.segments[segment].grid;
    let batches = |epoch| own_batches(grid, segment, epoch, shard);
    let ahead = (batches(0).count() * EPOCHS_AHEAD).clamp(IN_FLIGHT, MOST_AHEAD);
    let cores = Arc::new(Semaphore::new(std::thread::available_parallelism().map_or(1, NonZero::get)));
    let (own_rate, start) =
        (rate.map_or(f64::INFINITY, |rate| rate as f64 / shard.count as f64), Instant::now());
    let schedule = (0..grid.epochs()).flat_map(batches).scan(0, |nodes, slice| {
        *nodes += slice.sequences.end - slice.sequences.start;
        Some((start + Duration::from_secs_f64(*nodes as f64 / own_rate), slice))
    });
    // Batches start in order, so the oldest that any generator lacks never waits for another.
    let started = stream::iter(schedule).then(async |(due, slice)| {
        sleep_until(due).await;
        let (streams, core) = (streams.clone(), cores.clone().acquire_owned().await?);
        // On another thread, so that no batch that may go waits for the making of later ones.
        let maker = streams.clone();
        let made = tokio::task::spawn_blocking(move || {
            let _busy = core;
            maker.make(slice)
        });
        let send = async move { streams.send(&streams.release(made.await?).await).await };
        let sent = AbortOnDropHandle::new(tokio::spawn(send));
        Ok(async { sent.await? })
    });
    started.try_buffer_unordered(ahead).try_fold(0, async |sum, retries| Ok(sum + u64::from(retries))).await
}

fn own_batches(grid: Grid, segment: usize, epoch: u64, shard: Shard) -> impl Iterator<Item = Slice> {
    let turns = (0..grid.lanes).map(move |lane| grid.turn_of(epoch, lane));
    turns.filter(move |&(stream, _)| shard.writes(stream)).flat_map(move |(stream, turn)| {
        let nodes = turn.end - turn.start;
        let size = nodes.div_ceil(nodes.div_ceil(BATCH_NODES));
        let slice = move |start| Slice { segment, stream, sequences: start..turn.end.min(start + size) };
        (turn.start..turn.end).step_by(size as usize).map(slice)
    })
}
