//! Sorts a window's nodes by path on all compact nodes at once, where paths wander through one another's blocks.
//!
//! A share of such paths has nodes in nearly every block. So the blocks are divided by ranges of ids instead. Each range
//! is read once, and its nodes go to the shares in **parcels**, through the store.
//!
//! | round | a task for each | does |
//! |---|---|---|
//! | plan | share | finds its stretches, puts them in buckets, and cuts them into legs |
//! | trace | range | cuts the legs that pass through several blocks into those that lie in one |
//! | gather | range | reads the blocks, and sends each leg's ids and payloads to its bucket |
//!
//! The window's job hands these tasks to a `crew`, and sees only the places of their parcels. It leaves a list for each
//! share, whose job then `receive`s one bucket after another. So no node's memory or link bounds the size of a window.
//!
//! Parcels only save reads. What is too large for one, or shared by many paths, or lost, a share takes from the blocks.

mod crew;
mod legs;
mod receive;
mod tasks;

use std::collections::BTreeMap;

pub use crew::Crew;
use futures::future::try_join_all;
use itertools::Itertools;
pub(super) use receive::Received;
use rootline_protocol::Result;

use super::Job;
use crate::format::exchange::{Delivery, Destination, Inbox, Parcel, Step};
use crate::format::levels::{NodeList, Waiting};
use crate::skiptree::Link;

/// The nodes that one task gathers. Smaller tasks make smaller parcels, each of which takes a read.
const BUCKETS_IN_A_TASK: u64 = 2;

type Parcels = BTreeMap<Destination, Vec<Parcel>>;

impl Job {
    /// Returns a list for each of the `shares`. Their marks are in the order of ids, and stand for about so many `bytes`.
    pub(super) async fn exchange(
        &self,
        shares: Vec<Vec<Link>>,
        bytes: u64,
        crew: &Crew,
    ) -> Result<Vec<Waiting>> {
        let task_bytes = BUCKETS_IN_A_TASK * self.memory.bucket_bytes();
        let ranges = (bytes.div_ceil(task_bytes) as usize).next_multiple_of(crew.seats());
        let step = shares.iter().map(Vec::len).sum::<usize>().div_ceil(ranges);
        let bounds = shares.iter().flatten().step_by(step).skip(1).map(|mark| mark.id).collect_vec();

        let mut parcels = Parcels::new();
        let plans = (0..).zip(shares.clone()).map(|(share, marks)| Step::Plan { share, marks }).collect();
        sort_in(&mut parcels, crew.run(self, &bounds, plans).await?);
        let traces =
            inboxes(&parcels, (0..ranges).map(Destination::Trace), task_bytes).map(Step::Trace).collect();
        sort_in(&mut parcels, crew.run(self, &bounds, traces).await?);
        let gathers =
            inboxes(&parcels, (0..ranges).map(Destination::Gather), task_bytes).map(Step::Gather).collect();
        sort_in(&mut parcels, crew.run(self, &bounds, gathers).await?);

        let parcel_files = self.writer.files_named();
        let list = |nodes| NodeList { nodes, deliveries: Vec::new(), parcel_files: parcel_files.clone() };
        let mut lists = shares.into_iter().map(list).collect_vec();
        for parcel in parcels.values().flatten() {
            if let Destination::Stretches(bucket @ (share, _)) = parcel.to {
                let nodes = parcels.get(&Destination::Nodes(bucket)).into_iter().flatten();
                lists[usize::from(share)].deliveries.push(Delivery {
                    stretches: parcel.place,
                    nodes: nodes.clone().map(|parcel| parcel.place).collect(),
                    bytes: nodes.map(|parcel| parcel.bytes).sum(),
                });
            }
        }
        try_join_all(lists.into_iter().map(|list| self.write_list(list))).await
    }
}

fn sort_in(parcels: &mut Parcels, more: Vec<Parcel>) {
    more.into_iter().for_each(|parcel| parcels.entry(parcel.to).or_default().push(parcel));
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
