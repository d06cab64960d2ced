//! Keeps this program and nodes of earlier formats from writing side by side, since those cannot read its records.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result, Role};
use tokio::time::sleep;

use super::{DELETES_IN_FLIGHT, Examined, Store};
use crate::base::{Environment, Runtime, Settings};
use crate::format::names::{ROSTER, WITNESSES};
use crate::format::record::Record;
use crate::format::roster::StoredRoster;
use crate::format::witness::StoredWitness;

/// Twice the time after which any running node of those releases has taken an abandoned roster over.
const ENDED_AFTER: Duration = Duration::from_millis(6400);

type EarlierRoster = (StoredRoster, Examined<(bool, Bytes)>);

/// For a command that is about to write to the store, or to its backup. It locks nobody out, so it leaves the roster as it is.
#[boxed]
pub async fn refuse_beside_another_release(environment: Environment) -> Result<()> {
    let (runtime, settings) = (Runtime::new(&environment), Settings::for_command(1 << 30));
    let store = Store::new(environment.store, environment.stripes, runtime, &settings, Role::Ingest);
    if store.has_later_format(&ROSTER.into()).await? {
        return Err(Code::Conflict.error(
            "this store is in a later format, which this command would take for damage; use the nodes' release of it",
        ));
    }
    store.abandoned_roster(|refusal| Code::Conflict.error(refusal)).await.map(drop)
}

impl Store {
    /// Replaces a roster of an earlier format by one that keeps such nodes from starting. While one of them runs, the error is
    /// retryable, so the new node starts once they have stopped.
    #[boxed]
    pub async fn shut_earlier_releases_out(&self) -> Result<()> {
        while let Some((old, found)) = self.abandoned_roster(|refusal| Error::unavailable(refusal)).await? {
            // A node of this format writes its witness only once the roster is replaced, so none is among these.
            let witnesses = self.list(&WITNESSES.into()).await?;
            if self.roster_of_earlier_format().await?.is_none_or(|(now, _)| now != old) {
                continue;
            }
            let (version, epoch) = (old.version + 1, old.epoch + 1);
            let empty =
                StoredRoster { version, epoch, written_ms: old.written_ms, ..StoredRoster::default() };
            self.replace(&ROSTER.into(), found, empty.encode()).await?;
            if self.roster_of_earlier_format().await?.is_none() {
                let ends = Vec::from_iter(witnesses.iter().map(|it| self.end_earlier_node(&it.location)));
                stream::iter(ends).buffer_unordered(DELETES_IN_FLIGHT).try_collect::<()>().await?;
            }
        }
        Ok(())
    }

    /// It may only be paused, and would then take sound trees for damaged. It exits once its count has fallen.
    ///
    /// A witness from before format 8 has other bytes, and stays. Slots vouch for its count, and would pass for strays.
    #[boxed]
    async fn end_earlier_node(&self, witness: &Path) -> Result<()> {
        loop {
            let found = self.examine(witness, |bytes| Some((StoredWitness::decode(&bytes)?, bytes))).await?;
            let Ok((mut stored, bytes)) = found.content.clone() else { return Ok(()) };
            if stored.count <= 1 || stored.encode() != bytes {
                return Ok(());
            }
            stored.count = 1;
            if self.replace_unless_changed(witness, found, stored.encode()).await? {
                return Ok(());
            }
        }
    }

    /// For a node that cannot read the roster. One that was paused through an upgrade would take sound trees for damaged.
    #[boxed]
    pub(super) async fn stop_if_upgraded(&self, roster: &Path) -> Result<()> {
        if !self.has_later_format(roster).await? {
            return Ok(());
        }
        let cause = "a later release has upgraded this store, and this program cannot read what it writes; use that release";
        self.runtime().stop(Error::unavailable(cause));
        // Final, or a node that starts would wait for ever.
        Err(Code::Conflict.error(cause))
    }

    async fn has_later_format(&self, roster: &Path) -> Result<bool> {
        let found = self.examine(roster, |bytes| StoredRoster::is_of_later_format(&bytes)).await?;
        Ok(matches!(found.content, Ok(true)))
    }

    /// The roster, if it is of an earlier format. Fails if somebody still rewrites it. A paused node does not show.
    async fn abandoned_roster(&self, refuse: fn(&str) -> Error) -> Result<Option<EarlierRoster>> {
        let first = self.roster_of_earlier_format().await?;
        let Some((before, _)) = first.as_ref().filter(|(roster, _)| roster.coordinator.is_some()) else {
            return Ok(first);
        };
        sleep(ENDED_AFTER).await;
        match self.roster_of_earlier_format().await? {
            Some((now, _)) if now.coordinator.is_some() && now.version != before.version => Err(refuse(
                "nodes of an earlier release are running on this store, and could not read what this release writes; \
                 stop them all first, or use their release",
            )),
            now => Ok(now),
        }
    }

    /// There is none once a node of this format has started.
    #[boxed]
    pub async fn roster_of_earlier_format(&self) -> Result<Option<EarlierRoster>> {
        let decode = |bytes: Bytes| Some((StoredRoster::is_of_earlier_format(&bytes)?, bytes));
        let found = self.examine(&Path::from(ROSTER), decode).await?;
        let earlier = found.content.as_ref().ok().filter(|(is_earlier, _)| *is_earlier);
        Ok(earlier.and_then(|(_, bytes)| StoredRoster::decode(bytes)).map(|old| (old, found)))
    }
}
