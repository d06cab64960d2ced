//! The live writers. Each has a stream of a new segment, and a schedule that no slow reply changes.
//!
//! As in the clients, what falls due while a writer cannot send goes into its next request.

use std::mem::take;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::Rng;
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::streams::{OPENS_IN_FLIGHT, Streams, open_streams};
use super::{Crew, Leaves, run_all};
use crate::report::AppendTally;
use crate::target::Target;
use crate::tree::{Node, Shape, Slice, Tree, live_grid};

/// The nodes in flight from all unpaced writers.
const FLAT_OUT_NODES: f64 = 2e6;

/// The writers' own, so that no acknowledgement waits behind a querier's megabytes.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().expect("threads can be started"));

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pace {
    /// Each writer sends this many nodes a second.
    Steady(f64),
    /// Each writer sends a batch as soon as its last is acknowledged.
    FlatOut,
}

/// One acknowledged batch. Times are seconds from the start of the phase.
#[derive(Clone, Copy)]
pub struct Ack {
    pub writer: usize,
    pub due_s: f64,
    pub sent_s: f64,
    pub done_s: f64,
    pub nodes: u64,
    pub retries: u32,
    pub was_held: bool,
}

/// One crew at work.
pub struct Writers {
    streams: Streams,
    segment: usize,
    crew: Crew,
    batch_nodes: f64,
    /// For each writer.
    in_flight: usize,
}

impl Writers {
    pub async fn open(
        target: &Target,
        history: &Tree,
        crew: Crew,
        tally: &Arc<Mutex<AppendTally>>,
    ) -> Result<Arc<Writers>> {
        let count = crew.writers.len();
        let batch_nodes = match crew.pace {
            Pace::Steady(rate) => rate * crew.interval_s,
            Pace::FlatOut if history.spec.shape == Shape::Trickle => 1.0,
            Pace::FlatOut => (FLAT_OUT_NODES / count as f64).min(8192.0),
        };
        let grid = live_grid(history.spec.shape, count as u64, batch_nodes);
        let at_once = if crew.is_sudden { count } else { OPENS_IN_FLIGHT };
        let refusals = tally.clone();
        let client =
            target.ingest.clone().on_retry(move |error, took| refusals.lock().add_refusal(error, took));
        // Their connections belong to the threads that open them.
        let name = target.tree.clone();
        let opening = THREADS.spawn(async move { open_streams(&client, &name, count as u64, at_once).await });
        let (first_ids, clients) = AbortOnDropHandle::new(opening).await??;
        let (tree, segment) = (Arc::new(history.with_live(grid, first_ids)), history.segments.len());
        let in_flight = target.in_flight.map_or(crew.in_flight(), usize::from);
        let streams = Streams::new(target, clients, tree, in_flight, in_flight * count);
        Ok(Arc::new(Writers { streams, segment, crew, batch_nodes, in_flight }))
    }

    /// The history and this live segment.
    pub fn tree(&self) -> &Arc<Tree> {
        &self.streams.tree
    }

    /// Writes until `stop`, in a phase that began at `start`.
    pub async fn run(
        self: &Arc<Self>,
        leaves: &Arc<Leaves>,
        tally: &Arc<Mutex<AppendTally>>,
        start: Instant,
        stop: &CancellationToken,
    ) -> Result<()> {
        let writers = (0..self.streams.count()).map(|stream| {
            let (writers, leaves, tally, stop) =
                (self.clone(), leaves.clone(), tally.clone(), stop.child_token());
            async move { writers.write(stream, &leaves, &tally, start, stop).await }
        });
        AbortOnDropHandle::new(THREADS.spawn(run_all(writers.collect::<Vec<_>>()))).await?.map(drop)
    }

    /// Those of the history, and all that this crew has had acknowledged.
    pub fn saved_nodes(&self) -> u64 {
        let live = (0..self.streams.count()).map(|stream| self.streams.acknowledged(stream));
        self.tree().loaded_nodes() + live.sum::<u64>()
    }

    /// A random acknowledged node; `None` if the writer that was drawn has none.
    pub fn any_acknowledged(&self, rng: &mut impl Rng) -> Option<Node> {
        let stream = rng.random_range(0..self.streams.count());
        let last = self.streams.acknowledged(stream).checked_sub(1)?;
        Some(self.node(stream, rng.random_range(0..=last)))
    }

    async fn write(
        &self,
        stream: usize,
        leaves: &Leaves,
        tally: &Mutex<AppendTally>,
        start: Instant,
        stop: CancellationToken,
    ) -> Result<()> {
        let sequence = move |number: u32| (f64::from(number) * self.batch_nodes) as u64;
        let stagger = if self.crew.is_sudden { 0.0 } else { stream as f64 / self.streams.count() as f64 };
        let scheduled = move |number: u32| {
            let due_s = self.crew.life_s.start + (f64::from(number) + stagger) * self.crew.interval_s;
            start + Duration::from_secs_f64(due_s)
        };
        let is_paced = self.crew.pace != Pace::FlatOut;
        let ready = stream::unfold(0, |first| async move {
            let due = if is_paced || first == 0 { scheduled(first) } else { Instant::now() };
            sleep_until(due).await;
            let slice =
                Slice { segment: self.segment, stream, sequences: sequence(first)..sequence(first + 1) };
            let mut ready = self.streams.release(self.streams.make(slice)).await;
            let overdue = (first + 1..).take_while(|&next| is_paced && scheduled(next) <= Instant::now());
            let end = first + 1 + self.streams.gather(&mut ready, overdue.map(|next| sequence(next + 1)));
            Some(((due, first..end, ready), end))
        });
        let sent = ready.take_until(stop.cancelled()).boxed().map(|(due, numbers, ready)| async move {
            let sent_s = start.elapsed().as_secs_f64();
            let mut retries = self.streams.send(&ready).await?;
            let (writer, done_s) = (self.crew.writers.start + stream, start.elapsed().as_secs_f64());
            let newest_first = ready.slice.sequences.rev().map(|sequence| self.node(stream, sequence));
            leaves.offer(self.tree(), newest_first);
            // Batches that went together each count from their own time.
            for number in numbers.clone() {
                let was_gathered = number > numbers.start;
                let due_s = (if was_gathered { scheduled(number) } else { due } - start).as_secs_f64();
                let (nodes, retries) = (sequence(number + 1) - sequence(number), take(&mut retries));
                let was_held = ready.was_held || was_gathered;
                tally.lock().add(Ack { writer, due_s, sent_s, done_s, nodes, retries, was_held });
            }
            Ok(())
        });
        let in_flight = if is_paced { self.in_flight + 1 } else { 1 };
        sent.buffer_unordered(in_flight).try_collect().await
    }

    fn node(&self, stream: usize, sequence: u64) -> Node {
        Node { segment: self.segment, place: self.tree().segments[self.segment].grid.place(stream, sequence) }
    }
}
