//! Keeps this program and nodes of earlier formats from writing side by side, since those cannot read its records.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result, Role};
use tokio::time::sleep;

use super::{DELETES_IN_FLIGHT, Examined, Store};
use crate::base::{Environment, Runtime, Settings};
use crate::format::names::{ROSTER, WITNESSES};
use crate::format::record::Record;
use crate::format::roster::StoredRoster;
use crate::format::witness::StoredWitness;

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
            // A node of this format writes its witness only once the roster is replaced.
            let witnesses = self.list(&WITNESSES.into()).await?;
            if self.roster_of_earlier_format().await?.is_none_or(|(now, _)| now != old) {
                continue;
            }
            let (version, epoch) = (old.version + 1, old.epoch + 1);
            let empty =
                StoredRoster { version, epoch, written_ms: old.written_ms, ..StoredRoster::default() };
            let has_vouchers =
                found.content.as_ref().is_ok_and(|(_, bytes)| StoredRoster::is_before_format_8(bytes));
            self.replace(&ROSTER.into(), found, empty.encode()).await?;
            if self.roster_of_earlier_format().await?.is_none() {
                let ends =
                    witnesses.iter().map(|witness| self.end_earlier_node(&witness.location, has_vouchers));
                stream::iter(Vec::from_iter(ends))
                    .buffer_unordered(DELETES_IN_FLIGHT)
                    .try_collect::<()>()
                    .await?;
            }
        }
        Ok(())
    }

    /// It may only be paused. It exits if its count has fallen, and takes no partition if it cannot read its witness. But no
    /// count falls below 1, nor one that slots vouch for, since those would then pass for strays.
    async fn end_earlier_node(&self, witness: &Path, has_vouchers: bool) -> Result<()> {
        loop {
            let found = self.examine(witness, |bytes| StoredWitness::decode(&bytes)).await?;
            let ended = match found.content.clone() {
                Ok(mut stored) if stored.count > 1 && !has_vouchers => {
                    stored.count = 1;
                    stored.encode()
                }
                Ok(stored) => stored.encode_as(StoredWitness::OF_AN_EARLIER_RELEASE),
                Err(_) => return Ok(()),
            };
            if self.replace_unless_changed(witness, found, ended).await? {
                return Ok(());
            }
        }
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
