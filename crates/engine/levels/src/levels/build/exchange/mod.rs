//! Sorts a window's nodes by path on all compact nodes at once, where paths wander through one another's blocks.
//!
//! A share of such paths has nodes in nearly every block. So the blocks are divided by ranges of ids instead. Each range
//! is read once, and its nodes go to the shares in **parcels**, through the store.
//!
//! | round | a task for each | does |
//! |---|---|---|
//! | plan | range | finds its marks' stretches, deals them to the shares, and cuts them into legs |
//! | trace | range | cuts the legs that pass through several blocks into those that lie in one |
//! | gather | range | reads the blocks, and sends each leg's ids and payloads to its share |
//!
//! The window's job sees only the places of the parcels. Each share then `receive`s its own. So no node's memory or
//! link bounds the size of a window.
//!
//! Every plan deals in the order of cells, so a share has about one range of them. A task of the next level then reads
//! few of the window's files, however many there are.
//!
//! Parcels only save reads. What is too large for one, or shared by many paths, or lost, a share takes from the blocks.

mod legs;
mod receive;
mod rounds;

use std::collections::BTreeMap;

use futures::future::try_join_all;
use itertools::Itertools;
pub(super) use receive::{Expected, Received};
use rootline_protocol::{NodeId, Result};
use serde::{Deserialize, Serialize};

use super::shares::Share;
use super::tasks::Part;
use super::{Job, MARK_BYTES};
use crate::format::span_row::Place;
use crate::jobs::{Crew, Round};
use crate::skiptree::Link;

/// The nodes that one task gathers. Smaller tasks make smaller parcels, each of which takes a read.
const BUCKETS_IN_A_TASK: u64 = 2;
/// Each plan sends every later task a parcel, so a node has several only for this many marks each.
const MARKS_IN_A_PLAN: usize = 16 << 10;

type Parcels = BTreeMap<Destination, Vec<Parcel>>;

/// The ids at which one range ends and the next begins.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bounds {
    of_traces: Vec<NodeId>,
    of_gathers: Vec<NodeId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Step {
    Plan { number: u16, marks: Vec<Link>, shares: u16, bounds: Bounds },
    Trace { inbox: Inbox, bounds: Bounds },
    Gather(Inbox),
}

/// The parcels for one range of ids. Where they are too much work, each of several tasks takes a part.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inbox {
    places: Vec<Place>,
    part: usize,
    parts: usize,
    /// About the memory that the part takes.
    bytes: u64,
}

/// The stretches that one plan has dealt to one share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lot {
    plan: u16,
    share: u16,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Destination {
    /// With the number of a range of ids.
    Trace(usize),
    Gather(usize),
    /// With that of a share.
    Stretches(u16),
    Nodes(u16),
}

#[derive(Serialize, Deserialize)]
pub struct Parcel {
    to: Destination,
    place: Place,
    /// About the memory that its receiver needs for it.
    bytes: u64,
    /// The ends of its stretches, which are built even if it is lost.
    marks: Vec<Link>,
}

/// The parcels for one share.
#[derive(Clone, Serialize, Deserialize)]
pub struct Delivery {
    stretches: Vec<Place>,
    nodes: Vec<Place>,
    pub bytes: u64,
}

impl Job {
    /// Returns so many `shares` or more. The `marks` are in the order of ids, and stand for about so many `bytes`.
    pub(super) async fn exchange(
        &self,
        marks: &[Link],
        shares: usize,
        bytes: u64,
        crew: &Crew,
    ) -> Result<Vec<Share>> {
        let task_bytes = BUCKETS_IN_A_TASK * self.memory.bucket_bytes();
        let least_tasks = bytes.div_ceil(task_bytes) as usize;
        let (ranges, shares) = (least_tasks.next_multiple_of(crew.seats()), shares.max(least_tasks));
        let least_plans = (MARK_BYTES * marks.len() as u64).div_ceil(self.memory.held.bytes()) as usize;
        let plans = (marks.len() / MARKS_IN_A_PLAN).max(1).next_multiple_of(crew.nodes()).min(crew.seats());
        let [plans, shares] =
            [plans.max(least_plans), shares].map(|count| count.try_into().unwrap_or(u16::MAX));
        let cut = |parts: usize| marks.chunks(marks.len().div_ceil(parts));
        let starts = |parts| cut(parts).skip(1).map(|marks| marks[0].id).collect();
        let bounds = Bounds { of_traces: starts(plans.into()), of_gathers: starts(ranges) };

        let mut parcels = Parcels::new();
        let plan = |(marks, number): (&[Link], _)| Step::Plan {
            number,
            marks: marks.to_vec(),
            shares,
            bounds: bounds.clone(),
        };
        self.run_round(cut(plans.into()).zip(0..).map(plan).collect(), &mut parcels, crew).await?;
        let traces = inboxes(&parcels, (0..plans.into()).map(Destination::Trace), task_bytes)
            .map(|inbox| Step::Trace { inbox, bounds: bounds.clone() })
            .collect();
        self.run_round(traces, &mut parcels, crew).await?;
        let gathers =
            inboxes(&parcels, (0..ranges).map(Destination::Gather), task_bytes).map(Step::Gather).collect();
        self.run_round(gathers, &mut parcels, crew).await?;
        self.built.lock().parcel_files = self.writer.files_named();

        let share = |share| {
            let stretches = parcels.remove(&Destination::Stretches(share))?;
            let nodes = parcels.remove(&Destination::Nodes(share)).unwrap_or_default();
            let places = |parcels: &[Parcel]| parcels.iter().map(|parcel| parcel.place).collect();
            let bytes = nodes.iter().map(|parcel| parcel.bytes).sum();
            let delivery = Some(Delivery { stretches: places(&stretches), nodes: places(&nodes), bytes });
            Some(Share::Lowest {
                marks: stretches.into_iter().flat_map(|parcel| parcel.marks).collect(),
                delivery,
            })
        };
        Ok((0..shares).filter_map(share).collect())
    }

    /// Each attempt has files of its own.
    async fn run_round(&self, steps: Vec<Step>, parcels: &mut Parcels, crew: &Crew) -> Result<()> {
        let (round, began) = (&Round::default(), tokio::time::Instant::now());
        let tasks = steps.iter().map(|step| {
            let compressed = if let Step::Gather(inbox) = step { inbox.bytes / 2 } else { 0 };
            let files = 1 + compressed / self.tree.storage.settings.file_bytes as u64;
            crew.run(round, move |member| {
                self.delegate(Part::Exchange(step.clone()), self.writer.name_files(files), crew, member)
            })
        });
        for done in try_join_all(tasks.collect_vec()).await? {
            done.parcels.into_iter().for_each(|parcel| parcels.entry(parcel.to).or_default().push(parcel));
            self.take_in(done.made).await?;
        }
        tracing::debug!(job = self.writer.job, tasks = steps.len(), took = ?began.elapsed(), "built parcels");
        Ok(())
    }
}

fn inboxes(
    parcels: &Parcels,
    ranges: impl Iterator<Item = Destination>,
    task_bytes: u64,
) -> impl Iterator<Item = Inbox> {
    ranges.filter_map(|range| parcels.get(&range)).flat_map(move |parcels| {
        let bytes: u64 = parcels.iter().map(|parcel| parcel.bytes).sum();
        let parts = bytes.div_ceil(task_bytes).max(1) as usize;
        let places = || parcels.iter().map(|parcel| parcel.place).collect();
        (0..parts).map(move |part| Inbox { places: places(), part, parts, bytes: bytes / parts as u64 })
    })
}
