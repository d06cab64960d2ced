//! What listings say of logs. A key's size tells a slot from a fence.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::{ready, try_join_all};
use futures::stream::{self, BoxStream};
use object_store::ObjectMeta;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::Reader;
use super::keys::{KEYS, Keys};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::names::{self, LogId, Place};
use crate::format::slot::{Directory, is_fence};
use crate::store::{PAGE_OBJECTS, start_of};

const READS_IN_FLIGHT: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub struct Listed {
    log: LogId,
    pub slot: u64,
    pub is_fence: bool,
}

impl Listed {
    fn of(object: &ObjectMeta) -> Option<Listed> {
        let Place { log, slot } = Place::of_key(&object.location)?;
        Some(Listed { log, slot, is_fence: is_fence(object.size) })
    }
}

impl Keys {
    /// The first of a log's keys of one `copy`, from a slot on.
    #[boxed]
    pub async fn list(
        &self,
        log: LogId,
        copy: usize,
        from: u64,
        most: usize,
        trace: &Trace,
    ) -> Result<Vec<Listed>> {
        let folder = log.folder(copy);
        let after = from.checked_sub(1).map_or(folder.clone(), |slot| log.at(slot).path(copy));
        trace.count_read();
        let page = self.store.list_page(&folder, &after, most).await?;
        trace.add_rounds(1);
        Ok(page.iter().filter_map(Listed::of).collect())
    }

    /// The places of a log in which any key holds a slot.
    pub async fn slots_of(&self, log: LogId) -> Result<BTreeSet<u64>> {
        self.slots_from(log.at(0), &Trace::default()).await
    }

    /// The same from a place on.
    pub async fn slots_from(&self, Place { log, slot }: Place, trace: &Trace) -> Result<BTreeSet<u64>> {
        let listed =
            try_join_all((0..KEYS).map(|copy| self.list(log, copy, slot, usize::MAX, trace))).await?;
        Ok(listed.iter().flatten().filter(|key| !key.is_fence).map(|key| key.slot).collect())
    }

    /// Whether any key holds one of these few slots.
    #[boxed]
    pub(super) async fn lists_any(&self, log: LogId, slots: Range<u64>, trace: &Trace) -> Result<bool> {
        let list = |copy| self.list(log, copy, slots.start, (slots.end - slots.start) as usize, trace);
        let listed = try_join_all((0..KEYS).map(list)).await?;
        Ok(listed.iter().flatten().any(|key| !key.is_fence && slots.contains(&key.slot)))
    }

    /// The logs of which any key holds a slot, of one `writer` or of all. It lists one page of each, however long it is.
    #[boxed]
    pub async fn logs_with_slots(&self, writer: Option<u64>) -> Result<BTreeSet<LogId>> {
        let in_copy = async |copy| {
            let (folder, mut logs) = (names::logs(copy), BTreeSet::new());
            let mut after =
                writer.map_or(folder.clone(), |writer| start_of(&LogId { writer, serial: 0 }.folder(copy)));
            loop {
                let mut page = self.store.list_page(&folder, &after, PAGE_OBJECTS).await?;
                page.retain(|object| {
                    writer.is_none() || Listed::of(object).map(|key| key.log.writer) == writer
                });
                logs.extend(
                    page.iter().filter_map(Listed::of).filter(|key| !key.is_fence).map(|key| key.log),
                );
                let Some(last) = page.get(PAGE_OBJECTS - 1) else { return Result::<_>::Ok(logs) };
                let known = Listed::of(last).filter(|last| logs.contains(&last.log));
                after = known.map_or(last.location.clone(), |last| last.log.at(u64::MAX).path(copy));
            }
        };
        Ok(try_join_all((0..KEYS).map(in_copy)).await?.into_iter().flatten().collect())
    }

    /// The logs that have a record of acknowledgements or a checkpoint, of one `writer` or of all. A late write may leave one
    /// that has no slot.
    #[boxed]
    pub async fn logs_with_records(&self, writer: Option<u64>) -> Result<BTreeSet<LogId>> {
        let list = async |folder: &str| match writer {
            Some(writer) => {
                let first = format!("{folder}/{}", LogId { writer, serial: 0 }).into();
                self.store.list_page(&folder.into(), &start_of(&first), PAGE_OBJECTS).await
            }
            None => self.store.list(&folder.into()).await,
        };
        let keys = [list(names::ACKS).await?, list(names::CHECKPOINTS).await?].concat();
        let place = |key: &ObjectMeta| Place::of_acks(&key.location).or(Place::of_checkpoint(&key.location));
        let logs = keys.iter().filter_map(place).map(|place| place.log);
        Ok(logs.filter(|log| writer.is_none_or(|writer| writer == log.writer)).collect())
    }
}

impl Reader {
    /// Of those of these slots that are not lost, whether or not they count.
    pub fn directories(self: &Arc<Self>, slots: Vec<u64>) -> BoxStream<'static, Result<Arc<Directory>>> {
        let reader = self.clone();
        let read = move |slot| {
            let reader = reader.clone();
            async move {
                match reader.directory(slot, &Trace::default()).await {
                    Err(Fault::Missing(_) | Fault::Damaged(_)) => None,
                    read => Some(read.map_err(Into::into)),
                }
            }
        };
        stream::iter(slots).map(read).buffered(READS_IN_FLIGHT).filter_map(ready).boxed()
    }
}
