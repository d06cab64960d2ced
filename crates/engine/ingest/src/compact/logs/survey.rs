//! Learns the epochs in the log of a node that is gone.
//!
//! Its slots and checkpoints name them. If one is lost, it may have held all of an epoch, which needs the later slots too once it is put back.
//! Then every manifest is asked.

use std::collections::BTreeSet;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, Result};
use tokio::time::sleep;

use super::{Collector, READS_IN_FLIGHT, Tracked};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::compact::SWEEP_PACE;
use crate::format::descriptor::Descriptor;
use crate::format::manifest::Manifest;
use crate::format::names::{self, PartitionKey};
use crate::format::slot::EpochKey;

/// The slots that were listed after the log was fenced.
#[derive(Default)]
pub struct Survey {
    /// Only these may be deleted.
    pub read: BTreeSet<u64>,
    /// In every copy.
    pub damaged: BTreeSet<u64>,
}

impl Survey {
    pub fn knows(&self, slot: u64) -> bool {
        self.read.contains(&slot) || self.damaged.contains(&slot)
    }
}

fn unless_damaged<T: Default>(record: Result<T>) -> Result<T> {
    record.or_else(|error| if error.code == Code::Corrupt { Ok(T::default()) } else { Err(error) })
}

impl Collector<'_> {
    pub(super) async fn survey(&mut self) -> Result<Survey> {
        let survey = self.fence_and_read().await?;
        let (first, last) = (survey.read.first().copied(), survey.read.last().copied());
        let acks = self.storage.logs.keys.acks(self.log, &Trace::default()).await?;
        let (start, end) = acks.map_or((first.unwrap_or(0), 0), |acks| (acks.start, acks.end));
        // guard epochs-of-lost-slots: if $ && false
        if (start..end.max(last.unwrap_or(0))).any(|slot| !survey.read.contains(&slot)) {
            self.ask_every_manifest().await?;
        }
        self.end_abandoned_epochs().await;
        Ok(survey)
    }

    async fn fence_and_read(&mut self) -> Result<Survey> {
        let (reader, trace) = (&self.storage.logs.reader(self.log), &Trace::default());
        let (mut survey, mut was_fenced, mut vouched) = (Survey::default(), false, 0);
        loop {
            let listed = self.storage.logs.keys.slots_of(self.log).await?;
            let new = listed.into_iter().filter(|&slot| !survey.knows(slot)).collect_vec();
            // The last is always read, since only a slot vouches for others.
            let earlier = &new[..new.len().saturating_sub(1)];
            for (slots, epochs) in self.storage.logs.checkpoints.epochs(self.log, earlier).await {
                epochs.into_iter().for_each(|copied| self.track(copied.epoch, copied.slots, false));
                survey.read.extend(slots);
            }
            let read = async |slot| (slot, reader.directory(slot, &Trace::default()).await);
            let unread = new.iter().copied().filter(|&slot| !survey.knows(slot)).map(read).collect_vec();
            let (is_news, mut directories) =
                (!new.is_empty(), stream::iter(unread).buffered(READS_IN_FLIGHT));
            while let Some((slot, directory)) = directories.next().await {
                match directory {
                    Ok(directory) => {
                        vouched = vouched.max(directory.saved);
                        directory
                            .entries
                            .iter()
                            .for_each(|entry| self.track(entry.epoch, (slot, slot), false));
                        survey.read.insert(slot);
                    }
                    Err(Fault::Damaged(_)) => _ = survey.damaged.insert(slot),
                    Err(Fault::Missing(_)) => {}
                    Err(Fault::Other(unknown)) => return Err(unknown),
                }
            }
            // The fence may have taken a place that a living writer had collected. Then the listing has shown later slots.
            if survey.read.is_empty() || was_fenced && !is_news && reader.find_end(trace).await?.is_fenced {
                return Ok(survey);
            }
            if !was_fenced {
                // guard fences-spare-ended-epochs: `self.end_by_manifests().await?` -> `$ * 0`
                reader.note_counted(self.end_by_manifests().await?);
            }
            reader.note_vouched(vouched, trace).await?;
            reader.fence().await?;
            was_fenced = true;
        }
    }

    async fn ask_every_manifest(&mut self) -> Result<()> {
        let (store, log, trace) = (&self.storage.store, self.log, &Trace::default());
        for (name, _) in self.compactor.catalog.names().await? {
            let tree =
                unless_damaged(store.load::<Descriptor>(&names::descriptor(&name), trace).await)?.current;
            let read = async |number| {
                let partition = PartitionKey { tree: tree.id, number };
                let manifest = store.load::<Manifest>(&partition.manifest(), &Trace::default()).await;
                unless_damaged(manifest).map(|manifest| (partition, manifest))
            };
            let mut manifests =
                stream::iter((0..tree.partitions).map(read).collect_vec()).buffered(READS_IN_FLIGHT);
            while let Some((partition, manifest)) = manifests.try_next().await? {
                for logged in manifest.log.unmerged.iter().filter(|logged| logged.log == log) {
                    self.track(
                        EpochKey { partition, id: logged.epoch.id },
                        (logged.anchor, logged.anchor),
                        false,
                    );
                }
            }
        }
        Ok(())
    }

    /// The log has come at least so far. If its last slots are lost, a fence in their place would keep them from being put back.
    async fn end_by_manifests(&self) -> Result<u64> {
        let end = async |(key, tracked): (&EpochKey, &Tracked)| match tracked.read_manifest().await {
            Err(error) if error.code == Code::Corrupt => Ok(0),
            manifest => Ok(manifest?
                .log
                .find(key.id)
                .map_or(0, |logged| logged.end.map_or(logged.anchor + 1, |end| end.slot))),
        };
        let ends = stream::iter(self.epochs.iter().map(end).collect_vec()).buffer_unordered(READS_IN_FLIGHT);
        ends.try_fold(0, async |last, end| Ok(end.max(last))).await
    }

    /// Ends those that a writer which is gone has left open, and nobody has taken over, and has them merged. No append waits
    /// for that, so it goes at the pace of a sweep.
    async fn end_abandoned_epochs(&self) {
        let is_open =
            |(key, tracked): &(&EpochKey, &Tracked)| tracked.partition.known().manifest.log.is_open(key.id);
        let open = self.epochs.iter().filter(is_open).collect_vec();
        for (turn, of_tree) in
            open.chunk_by(|a, b| a.0.partition.tree == b.0.partition.tree).enumerate().collect_vec()
        {
            sleep(SWEEP_PACE * u32::from(turn > 0)).await;
            let endings = of_tree.iter().map(|&(&key, tracked)| self.needs(key, tracked, None)).collect_vec();
            let _or_in_a_pass = join_all(endings).await;
        }
    }
}
