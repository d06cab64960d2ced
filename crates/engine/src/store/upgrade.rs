//! Keeps this program and nodes of earlier formats from writing side by side, since those cannot read its records.

use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result, Role};
use tokio::time::sleep;

use super::{Examined, Store};
use crate::base::{Environment, Runtime, Settings};
use crate::format::names::ROSTER;
use crate::format::record::Record;
use crate::format::roster::StoredRoster;

/// Twice the time after which any running node of those releases has taken an abandoned roster over.
const ENDED_AFTER: Duration = Duration::from_millis(6400);

/// For a command that is about to write to the store, or to its backup. It locks nobody out, so it leaves the roster as it is.
#[boxed]
pub async fn refuse_beside_another_release(environment: Environment) -> Result<()> {
    let (runtime, settings) = (Runtime::new(&environment), Settings::for_command(1 << 30));
    let store = Store::new(environment.store, environment.stripes, runtime, &settings, Role::Ingest);
    let found = store.examine(&ROSTER.into(), |bytes| StoredRoster::is_of_later_format(&bytes)).await?;
    if matches!(found.content, Ok(true)) {
        return Err(Code::Conflict.error(
            "this store is in a later format, which this command would take for damage; use the nodes' release of it",
        ));
    }
    let in_use = async || {
        let earlier = store.roster_of_earlier_format().await?;
        Result::<_>::Ok(earlier.and_then(|(roster, _)| roster.coordinator.map(|_| roster.version)))
    };
    let Some(version) = in_use().await? else { return Ok(()) };
    sleep(ENDED_AFTER).await;
    if in_use().await?.is_some_and(|now| now != version) {
        return Err(Code::Conflict.error(
            "nodes of an earlier release are running on this store, and could not read what this command writes; \
             use their release of it, or upgrade them first",
        ));
    }
    Ok(())
}

impl Store {
    /// Waits until nobody rewrites a roster of an earlier format, and replaces it by one that they cannot read.
    #[boxed]
    pub async fn shut_earlier_releases_out(&self) -> Result<()> {
        while let Some((old, found)) = self.roster_of_earlier_format().await? {
            if old.coordinator.is_some() {
                tracing::warn!("waiting until every node of the earlier release has stopped");
                sleep(ENDED_AFTER).await;
            }
            let (version, epoch) = (old.version + 1, old.epoch + 1);
            let empty =
                StoredRoster { version, epoch, written_ms: old.written_ms, ..StoredRoster::default() };
            self.replace(&ROSTER.into(), found, empty.encode()).await?;
        }
        Ok(())
    }

    /// There is none once a node of this format has started.
    #[boxed]
    pub async fn roster_of_earlier_format(&self) -> Result<Option<(StoredRoster, Examined<(bool, Bytes)>)>> {
        let decode = |bytes: Bytes| Some((StoredRoster::is_of_earlier_format(&bytes)?, bytes));
        let found = self.examine(&Path::from(ROSTER), decode).await?;
        let earlier = found.content.as_ref().ok().filter(|(is_earlier, _)| *is_earlier);
        Ok(earlier.and_then(|(_, bytes)| StoredRoster::decode(bytes)).map(|old| (old, found)))
    }
}
