//! The requests that decide who is alive. They have a class of their own, so that no backlog delays them.

use std::time::Duration;

use bytes::Bytes;
use object_store::PutMode;
use object_store::path::Path;
use rootline_protocol::{Code, Error, Result};
use tokio::time::timeout;

use super::{Class, Request, Store};
use crate::base::Trace;
use crate::format::names::{PROBES, ROSTER};
use crate::format::record::{Beat, Record};
use crate::format::roster::StoredRoster;

const LONGEST_PROBE: Duration = Duration::from_secs(10);
/// Longer than the roster of several hundred nodes, since a link may spare short replies.
const LONG_PROBE_BYTES: usize = 64 << 10;

impl Store {
    pub async fn load_roster(&self) -> Result<StoredRoster> {
        Ok(self.load_roster_with_mode().await?.0)
    }

    /// One that is damaged counts as lost, so the members write it again. But not while another object reads badly too.
    async fn load_roster_with_mode(&self) -> Result<(StoredRoster, PutMode)> {
        let path = Path::from(ROSTER);
        let load = async || self.load_with_mode(Class::Liveness, &path, &Trace::default()).await;
        match load().await {
            Err(error) if error.code == Code::Corrupt => {
                let probe = Beat(0).encode().iter().copied().cycle().take(LONG_PROBE_BYTES).collect();
                if self.reads_back_within(probe, LONGEST_PROBE).await != Some(true) {
                    return Err(error);
                }
                let Some(broken) = self.find_broken(&path).await? else { return load().await };
                tracing::warn!("{path} is damaged, and counts as lost");
                Ok((StoredRoster::default(), broken.unchanged))
            }
            loaded => loaded,
        }
    }

    /// Writes `next` as the version after its own, if that is still the newest. Returns the newest either way.
    pub async fn replace_roster(&self, next: StoredRoster) -> Result<StoredRoster> {
        self.supersede_roster(next.version, StoredRoster { version: next.version + 1, ..next }).await
    }

    /// Writes `next` as it is, if the store has this `version`. Returns the newest either way.
    pub async fn supersede_roster(&self, version: u64, next: StoredRoster) -> Result<StoredRoster> {
        let path = Path::from(ROSTER);
        let (found, mode) = self.load_roster_with_mode().await?;
        if found.version != version {
            return Ok(found);
        }
        let bytes = next.encode();
        let write = || self.clone().put(path.clone(), bytes.clone(), mode.clone());
        if self.write(Class::Liveness, &path, bytes.len(), write).await? {
            Ok(next)
        } else {
            self.load_roster().await
        }
    }

    /// Whether this node can write a small object and read it in `time`.
    pub async fn works_within(&self, time: Duration) -> bool {
        self.reads_back_within(Beat(0).encode(), time).await.is_some()
    }

    /// If it can, whether it has read what it wrote.
    async fn reads_back_within(&self, probe: Bytes, time: Duration) -> Option<bool> {
        let path = Path::from(format!("{PROBES}/{:016x}", self.runtime().random()));
        let check = async {
            let write = || self.clone().put(path.clone(), probe.clone(), PutMode::Create);
            self.write(Class::Liveness, &path, 0, write).await?;
            let read = Request { class: Class::Liveness, bytes: 0, written: None };
            let found =
                self.0.traffic.run(read, || self.clone().get(path.clone(), None, Trace::default())).await?;
            Ok::<_, Error>(found.is_some_and(|found| found.bytes == probe))
        };
        let is_right = timeout(time, check).await.ok().and_then(Result::ok);
        let store = self.clone();
        self.runtime().spawn(async move { store.delete(&[path]).await });
        is_right
    }
}
