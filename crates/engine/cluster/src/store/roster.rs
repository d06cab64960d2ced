//! Reads and swaps the roster.
//!
//! It is rewritten for ever, and some stores refuse a key that has too many versions. Then it goes on under the next key:
//! `members/roster`, `members/roster.1` and so on. The full key cannot point there, so a reader looks whether the next exists.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use futures::FutureExt;
use futures::future::try_join;
use object_store::PutMode;
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};

use super::liveness::LONGEST_PROBE;
use super::replies::is_out_of_versions;
use super::{Class, Request, Store};
use crate::base::Trace;
use crate::format::names::ROSTER;
use crate::format::record::{Beat, Record};
use crate::format::roster::StoredRoster;

/// Longer than the roster of several hundred nodes, since a link may spare short replies.
const LONG_PROBE_BYTES: usize = 64 << 10;
/// The store may remove old versions just after it has refused a write. So a coordinator may go on with a key that others have
/// left, and it looks for the next one once in so many renewals.
const RENEWALS_PER_LOOK: u64 = 16;
/// A new key begins so many versions ahead, which makes it news to such a coordinator too.
const LEAD: u64 = 64 * RENEWALS_PER_LOOK;

/// What this process knows of the roster's keys.
#[derive(Default)]
pub(super) struct Keys {
    newest: AtomicU64,
    are_listed: AtomicBool,
    /// The version that it last wrote.
    written: AtomicU64,
}

struct Found {
    key: u64,
    roster: StoredRoster,
    mode: PutMode,
}

fn path_of(key: u64) -> Path {
    if key == 0 { ROSTER.into() } else { format!("{ROSTER}.{key}").into() }
}

fn key_of(path: &Path) -> Option<u64> {
    path.as_ref().strip_prefix(ROSTER)?.strip_prefix('.')?.parse().ok()
}

impl Store {
    pub async fn load_roster(&self) -> Result<StoredRoster> {
        Ok(self.find_roster().await?.roster)
    }

    /// Writes `next` as a version after its own, if that is still the newest. Returns the newest either way.
    pub async fn replace_roster(&self, next: StoredRoster) -> Result<StoredRoster> {
        self.supersede_roster(next.version, StoredRoster { version: next.version + 1, ..next }).await
    }

    /// Writes `next` with its own version or a higher one, if the store has this `version`. Returns the newest either way.
    #[boxed]
    pub async fn supersede_roster(&self, version: u64, mut next: StoredRoster) -> Result<StoredRoster> {
        let keys = &self.0.roster_keys;
        let is_renewal = version == keys.written.load(SeqCst) && !version.is_multiple_of(RENEWALS_PER_LOOK);
        let mut found = match is_renewal {
            true => self.load_roster_at(keys.newest.load(SeqCst)).await?,
            false => self.find_roster().await?,
        };
        if found.roster.version != version {
            return if is_renewal { self.load_roster().await } else { Ok(found.roster) };
        }
        let mut is_written = self.put_roster(found.key, &next, found.mode).await?;
        if is_written.is_none() {
            (found.key, next.version) = (found.key + 1, next.version + LEAD);
            tracing::info!(key = %path_of(found.key), "the store keeps no more versions of the roster, so it moves");
            is_written = self.put_roster(found.key, &next, PutMode::Create).await?;
        }
        if is_written != Some(true) {
            return self.load_roster().await;
        }
        keys.newest.fetch_max(found.key, SeqCst);
        keys.written.store(next.version, SeqCst);
        Ok(next)
    }

    /// Whether it has won the race. `None` if the key takes no more versions.
    async fn put_roster(&self, key: u64, roster: &StoredRoster, mode: PutMode) -> Result<Option<bool>> {
        let (path, bytes) = (path_of(key), roster.encode());
        let write = || {
            self.clone().put(path.clone(), bytes.clone(), mode.clone()).map(|outcome| match outcome {
                // guard rosters-move-on: `is_out_of_versions(&*failure)` -> `$ && false`
                Err(failure) if is_out_of_versions(&*failure) => Ok(None),
                outcome => outcome.map(Some),
            })
        };
        self.write(Class::Liveness, &path, bytes.len(), write).await
    }

    #[boxed]
    async fn find_roster(&self) -> Result<Found> {
        let Keys { newest, are_listed, .. } = &self.0.roster_keys;
        // A process that has just started may be thousands of keys behind, and the earlier ones may be gone.
        if !are_listed.load(SeqCst)
            && let Some(folder) = path_of(0).parent()
        {
            let listed = self.list(&folder).await?;
            newest.fetch_max(listed.iter().filter_map(|it| key_of(&it.location)).max().unwrap_or(0), SeqCst);
            are_listed.store(true, SeqCst);
        }
        loop {
            let key = newest.load(SeqCst);
            let next = path_of(key + 1);
            let look = || self.clone().get(next.clone(), None, Trace::default());
            let look = self.0.traffic.run(Request::read(Class::Liveness, &next, 0), look);
            let (found, later) = try_join(self.load_roster_at(key), look).await?;
            if later.is_none() {
                return Ok(found);
            }
            newest.fetch_max(key + 1, SeqCst);
        }
    }

    /// One that is damaged counts as lost, so the members write it again. But not while another object reads badly too.
    #[boxed]
    async fn load_roster_at(&self, key: u64) -> Result<Found> {
        let path = path_of(key);
        let load = async || {
            let (roster, mode) = self.load_with_mode(Class::Liveness, &path, &Trace::default()).await?;
            Ok::<_, rootline_protocol::Error>(Found { key, roster, mode })
        };
        match load().await {
            Err(error) if error.code == Code::Corrupt => {
                let probe = Beat(0).encode().iter().copied().cycle().take(LONG_PROBE_BYTES).collect();
                // guard probe-before-a-damaged-roster: `!= Ok(true)` -> `.is_err()`
                if self.reads_back_within(probe, LONGEST_PROBE).await != Ok(true) {
                    return Err(error);
                }
                let Some(broken) = self.find_broken(&path).await? else {
                    // guard upgrades-stop-sleepers (formats): drop
                    self.stop_if_upgraded(&path).await?;
                    return load().await;
                };
                tracing::warn!("{path} is damaged, and counts as lost");
                Ok(Found { key, roster: StoredRoster::default(), mode: broken.unchanged })
            }
            loaded => loaded,
        }
    }
}
