//! Refuses a store whose conditional writes or listings do not work, since every promise rests on them.

use std::time::Duration;

use futures::future::{join, join_all, try_join, try_join_all};
use object_store::path::Path;
use object_store::{PutMode, UpdateVersion};
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};
use tokio::time::{Instant, sleep};

use super::replies::{BAD_LISTING, refuse_if_it_lists_badly};
use super::{Class, Fetched, PAGE_OBJECTS, REWRITE_INTERVAL, Store};
use crate::base::Trace;
use crate::format::names::PROBES;
use crate::format::record::{Beat, Record};

const RACERS: usize = 4;
/// Racers may all clash, and a listing has no checksum. So only what fails this often refuses a store.
const ROUNDS: usize = 3;
/// In order. A store that has an order of its own passes once in 720 times, or less.
const LISTED: [&str; 7] = ["0", "A", "a/0", "a/1", "b", "c", "d"];
const CLOCK_INTERVAL: Duration = Duration::from_secs(6 * 3600);

impl Store {
    /// An error that is not retryable says that the store is unfit.
    #[boxed]
    pub async fn check_fitness(&self) -> Result<()> {
        let (writes, listings) = join(self.probe_conditional_writes(), self.probe_listings()).await;
        writes.and(listings)
    }

    /// Races creates, then swaps, on a scratch object. One of each must win. Its stamp sets the clock.
    #[boxed]
    async fn probe_conditional_writes(&self) -> Result<()> {
        let path = Path::from(format!("{PROBES}/{:016x}", self.runtime().random()));
        let raced = self.race_creates_and_swaps(&path).await;
        self.delete(std::slice::from_ref(&path)).await?;
        raced.map(|()| self.0.traffic.pacer.rule_out_limit())
    }

    async fn race_creates_and_swaps(&self, path: &Path) -> Result<()> {
        let began = Instant::now();
        let created = self.race_writers(path, PutMode::Create, "If-None-Match", began).await?;
        for _ in 0..ROUNDS {
            // guard a-swap-must-succeed (units): if $ || true
            if self.race_writers(path, PutMode::Update(created.clone()), "If-Match", began).await? != created
            {
                return Ok(());
            }
            sleep(REWRITE_INTERVAL).await;
        }
        Err(Code::BadRequest.error(
            "the object store lacks conditional writes: no write with If-Match succeeds, although it names the object's ETag",
        ))
    }

    #[boxed]
    async fn probe_listings(&self) -> Result<()> {
        for _ in 0..ROUNDS {
            if self.lists_what_is_written().await.map_err(refuse_if_it_lists_badly)? {
                return Ok(());
            }
            sleep(REWRITE_INTERVAL).await;
        }
        Err(Code::BadRequest.error(format!("{BAD_LISTING}: it leaves out keys that were just written")))
    }

    /// Fills a scratch folder, and lists it from its start and from within.
    async fn lists_what_is_written(&self) -> Result<bool> {
        let folder = Path::from(format!("{PROBES}/{:016x}", self.runtime().random()));
        let mut keys = Vec::from(LISTED.map(|name| Path::from(format!("{folder}/{name}"))));
        // No listing of the folder may have this one.
        keys.push(format!("{folder}0").into());
        // Some stores list by age, so they are not sent in order.
        let write = |key| self.create(key, Beat(0).encode());
        let written = join_all(Vec::from_iter(keys.iter().rev().map(write))).await;
        let gives = async |after, expected: &[Path]| {
            let listed = self.list_page(&folder, after, PAGE_OBJECTS).await?;
            Result::<_>::Ok(listed.iter().map(|object| &object.location).eq(expected))
        };
        let listed = match written.into_iter().find_map(Result::err) {
            Some(error) => Err(error),
            None => {
                try_join(gives(&folder, &keys[..LISTED.len()]), gives(&keys[2], &keys[3..LISTED.len()])).await
            }
        };
        self.delete(&keys).await?;
        listed.map(|(whole, rest)| whole && rest)
    }

    /// Repeats the race now and then, since clocks drift by seconds a day.
    pub async fn keep_time(self) {
        loop {
            sleep(CLOCK_INTERVAL).await;
            let _tried_again_later = self.probe_conditional_writes().await;
        }
    }

    #[boxed]
    async fn race_writers(
        &self,
        path: &Path,
        mode: PutMode,
        header: &str,
        began: Instant,
    ) -> Result<UpdateVersion> {
        // Writers that must take turns cannot race, and each takes a second.
        let racers = if self.0.traffic.pacer.interval().is_zero() { RACERS } else { 2 };
        let writers = (0..racers).map(|_| {
            let (bytes, mode) = (Beat(self.runtime().random()).encode(), mode.clone());
            self.write(Class::Record, path, 0, move || {
                self.clone().put(path.clone(), bytes.clone(), mode.clone())
            })
        });
        let winners = try_join_all(writers).await?.into_iter().filter(|&won| won).count();
        if winners > 1 {
            return Err(Code::BadRequest.error(format!(
                "the object store lacks conditional writes: {winners} of {racers} racing writes with {header} succeeded"
            )));
        }
        // A winner whose reply was lost thinks that it lost, so the store says what is there.
        let version = |Fetched { meta, .. }| {
            self.runtime().clock.agree_with(meta.last_modified.timestamp_millis().try_into().ok()?, began);
            Some(UpdateVersion { e_tag: meta.e_tag, version: meta.version })
        };
        let read = self.read_in(Class::Record, path, None, &Trace::default(), version).await;
        read.map_err(|fault| {
            rootline_protocol::Error::unavailable(format!("probing the object store: {fault}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::quirks::{Quirk, store_with};
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_store_is_refused_unless_it_lists_and_swaps() {
        for (quirk, cause) in [
            (Quirk::ListsBackwards, "out of order"),
            (Quirk::IgnoresPrefix, "outside the prefix"),
            (Quirk::ListsNothing, "leaves out keys"),
            (Quirk::RefusesSwaps, "If-Match"),
        ] {
            let error = store_with(quirk, &[]).await.check_fitness().await.unwrap_err();
            assert!(!error.is_retryable() && error.message.contains(cause), "{quirk:?}: {error}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_will_do_passes_and_is_left_empty() {
        for quirk in [Quirk::None, Quirk::IgnoresStart, Quirk::SkipsTheStartsFolder] {
            let store = store_with(quirk, &[]).await;
            store.check_fitness().await.unwrap();
            assert_eq!(store.list(&PROBES.into()).await.unwrap(), []);
        }
    }
}
