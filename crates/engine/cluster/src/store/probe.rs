//! Refuses a store whose conditional writes do not work, since every promise rests on them.

use std::time::Duration;

use futures::future::try_join_all;
use object_store::path::Path;
use object_store::{PutMode, UpdateVersion};
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};
use tokio::time::{Instant, sleep};

use super::{Class, Fetched, Store};
use crate::base::Trace;
use crate::format::names::PROBES;
use crate::format::record::{Beat, Record};

const RACERS: usize = 4;
const CLOCK_INTERVAL: Duration = Duration::from_secs(6 * 3600);

impl Store {
    /// Races creates, then swaps, on a scratch object. At most one of each may win. Its stamp sets the clock.
    #[boxed]
    pub async fn probe_conditional_writes(&self) -> Result<()> {
        let path = Path::from(format!("{PROBES}/{:016x}", self.runtime().random()));
        let began = Instant::now();
        let created = self.race_writers(&path, PutMode::Create, "If-None-Match", began).await;
        let swapped =
            async { self.race_writers(&path, PutMode::Update(created?), "If-Match", began).await }.await;
        self.delete(std::slice::from_ref(&path)).await?;
        // Nothing else would list before the node has work.
        self.list_page(&PROBES.into(), &path, 1).await?;
        swapped.map(|_| self.0.traffic.pacer.rule_out_limit())
    }

    /// Repeats the probe now and then, since clocks drift by seconds a day.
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
