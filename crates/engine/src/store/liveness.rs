//! The requests that decide who is alive. They have a lane of their own, so that no backlog delays them.

use std::time::Duration;

use object_store::PutMode;
use object_store::path::Path;
use rootline_protocol::{Error, Result};
use tokio::time::timeout;

use super::Store;
use crate::base::Trace;
use crate::format::names::{PROBES, ROSTER};
use crate::format::record::{Beat, Record};
use crate::format::roster::StoredRoster;

impl Store {
    pub async fn load_roster(&self) -> Result<StoredRoster> {
        Ok(self.load_with_mode(&self.0.liveness, &ROSTER.into(), &Trace::default()).await?.0)
    }

    /// Writes `next` as the version after its own, if that is still the newest. Returns the newest either way.
    pub async fn replace_roster(&self, mut next: StoredRoster) -> Result<StoredRoster> {
        let (lane, path) = (&self.0.liveness, Path::from(ROSTER));
        let (found, mode) = self.load_with_mode::<StoredRoster>(lane, &path, &Trace::default()).await?;
        if found.version != next.version {
            return Ok(found);
        }
        next.version += 1;
        let bytes = next.encode();
        let write = || self.clone().put(path.clone(), bytes.clone(), mode.clone());
        if self.0.racer.write(lane, &path, bytes.len(), write).await? {
            Ok(next)
        } else {
            self.load_roster().await
        }
    }

    /// Whether this node can write a small object and read it in `time`.
    pub async fn works_within(&self, time: Duration) -> bool {
        let (lane, path) =
            (&self.0.liveness, Path::from(format!("{PROBES}/{:016x}", self.runtime().random())));
        let check = async {
            let write = || self.clone().put(path.clone(), Beat(0).encode(), PutMode::Create);
            self.0.racer.run(lane, 0, write).await?;
            self.0.racer.run(lane, 0, || self.clone().get(path.clone(), None, Trace::default())).await?;
            Ok::<_, Error>(())
        };
        let works = timeout(time, check).await == Ok(Ok(()));
        let store = self.clone();
        self.runtime().spawn(async move { store.delete(&[path]).await });
        works
    }
}
