//! Builds a share's buckets from their parcels.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::Result;
use rustc_hash::FxHashSet;

use super::tasks::Gathered;
use crate::format::exchange::Delivery;
use crate::levels::build::Job;
use crate::levels::build::climb::{Climbed, UNKNOWN};
use crate::levels::build::gather::{Bucket, Chunk};
use crate::levels::build::lowest::BUCKETS_IN_FLIGHT;
use crate::levels::build::stretches::Stretch;
use crate::skiptree::Link;

/// What need not be read from blocks.
#[derive(Default)]
pub struct Received {
    pub climbed: Climbed,
    pub payloads: Arc<Bucket>,
}

impl Job {
    /// Returns those of the `marks` that the deliveries lack.
    pub(in crate::levels::build) async fn receive(
        &self,
        deliveries: &[Delivery],
        mut marks: Vec<Link>,
    ) -> Result<Vec<Link>> {
        let receive = async |delivery: &Delivery| {
            let stretches: Vec<Stretch> =
                self.read_parcels(vec![delivery.stretches]).await?.pop().unwrap_or_default();
            let (ends, guess) = (
                stretches.iter().map(|stretch| stretch.end).collect_vec(),
                stretches.iter().map(Stretch::plain_bytes).sum(),
            );
            // A node with more memory may have planned it.
            if stretches.is_empty() || delivery.bytes.max(guess) > self.memory.held.bytes() / 2 {
                return Ok(Vec::new());
            }
            self.copy_arranged(&Arc::new(stretches), Some(delivery)).await.map(|()| ends)
        };
        let built =
            stream::iter(deliveries.iter().map(&receive).collect_vec()).buffer_unordered(BUCKETS_IN_FLIGHT);
        let built = FxHashSet::from_iter(built.try_concat().await?);
        marks.retain(|mark| !built.contains(mark));
        Ok(marks)
    }

    /// For a bucket of so many `nodes`.
    pub(in crate::levels::build) async fn open_delivery(
        &self,
        delivery: &Delivery,
        nodes: usize,
    ) -> Result<Received> {
        let parcels = self.read_parcels::<Gathered>(delivery.nodes.clone()).await?;
        let sort = move || {
            let (mut climbed, mut chunks) =
                (Climbed { ids: vec![UNKNOWN; nodes], ..Climbed::default() }, Vec::new());
            for Gathered { chains, payloads, tops } in parcels {
                let mut indexes = Vec::with_capacity(payloads.len());
                for (first, chain) in chains {
                    for (index, id) in (chain.index..chain.index + chain.nodes).zip(first..) {
                        climbed.ids[index as usize] = id;
                        indexes.push(index);
                    }
                }
                climbed.tops.extend(tops);
                chunks.push(Chunk::of(indexes, payloads));
            }
            (climbed, chunks)
        };
        let (climbed, chunks) = self.runtime().compute(usize::MAX, sort).await;
        Ok(Received { climbed, payloads: self.open_bucket(chunks, 0..nodes as u32, None).await.into() })
    }
}
