//! The requests that decide who is alive. They have a class of their own, so that no backlog delays them.

use std::time::Duration;

use object_store::PutMode;
use object_store::path::Path;
use rootline_protocol::{Error, Result};
use tokio::time::timeout;

use super::{Class, Request, Store};
use crate::base::Trace;
use crate::format::names::{PROBES, ROSTER};
use crate::format::record::{Beat, Record};
use crate::format::roster::StoredRoster;

impl Store {
    pub async fn load_roster(&self) -> Result<StoredRoster> {
        Ok(self.load_with_mode(Class::Liveness, &ROSTER.into(), &Trace::default()).await?.0)
    }

    /// Writes `next` as the version after its own, if that is still the newest. Returns the newest either way.
    pub async fn replace_roster(&self, next: StoredRoster) -> Result<StoredRoster> {
        self.supersede_roster(next.version, StoredRoster { version: next.version + 1, ..next }).await
    }

    /// Writes `next` as it is, if the store has this `version`. Returns the newest either way.
    pub async fn supersede_roster(&self, version: u64, next: StoredRoster) -> Result<StoredRoster> {
        let path = Path::from(ROSTER);
        let (found, mode) =
            self.load_with_mode::<StoredRoster>(Class::Liveness, &path, &Trace::default()).await?;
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
        let path = Path::from(format!("{PROBES}/{:016x}", self.runtime().random()));
        let check = async {
            let write = || self.clone().put(path.clone(), Beat(0).encode(), PutMode::Create);
            self.write(Class::Liveness, &path, 0, write).await?;
            let read = Request { class: Class::Liveness, bytes: 0, written: None };
            self.0.traffic.run(read, || self.clone().get(path.clone(), None, Trace::default())).await?;
            Ok::<_, Error>(())
        };
        let works = timeout(time, check).await == Ok(Ok(()));
        let store = self.clone();
        self.runtime().spawn(async move { store.delete(&[path]).await });
        works
    }
}
