//! Keeps nodes of format 8 and of earlier formats from running side by side, since those cannot read its manifests.

use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::Result;
use tokio::time::sleep;

use super::Store;
use crate::format::names::ROSTER;
use crate::format::record::Record;
use crate::format::roster::StoredRoster;

/// Twice the time after which any running node of those releases has taken an abandoned roster over.
const ENDED_AFTER: Duration = Duration::from_millis(6400);

impl Store {
    /// Waits until nobody rewrites a roster of an earlier format, and replaces it by one that they cannot read.
    #[boxed]
    pub async fn shut_earlier_releases_out(&self) -> Result<()> {
        let path = Path::from(ROSTER);
        let decode = |bytes: Bytes| Some((StoredRoster::is_of_earlier_format(&bytes)?, bytes));
        loop {
            let found = self.examine(&path, decode).await?;
            let earlier = found.content.as_ref().ok().filter(|(is_earlier, _)| *is_earlier);
            let Some(old) = earlier.and_then(|(_, bytes)| StoredRoster::decode(bytes)) else { return Ok(()) };
            if old.coordinator.is_some() {
                tracing::warn!("waiting until every node of the earlier release has stopped");
                sleep(ENDED_AFTER).await;
            }
            let (version, epoch) = (old.version + 1, old.epoch + 1);
            let empty =
                StoredRoster { version, epoch, written_ms: old.written_ms, ..StoredRoster::default() };
            self.replace(&path, found, empty.encode()).await?;
        }
    }
}
