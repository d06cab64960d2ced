//! Nodes find each other through the store: each rewrites a heartbeat object, and lists all of them.
//! A node is alive while its heartbeat's ETag keeps changing, so no two clocks are ever compared.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use itertools::Itertools;
use object_store::ObjectMeta;
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_protocol::{Code, MemberStatus, Result, Role};
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep};

use super::Roster;
use crate::base::Settings;
use crate::format::names::MEMBERS;
use crate::format::record::{Beat, Record};
use crate::store::Store;

const ROLES: [(Role, &str); 3] =
    [(Role::Ingest, "ingest"), (Role::Query, "query"), (Role::Compact, "compact")];
/// When writes stall every heartbeat looks old. So death also takes this many listings in which the
/// observer's own heartbeat changed and the member's did not.
const SILENT_LISTINGS: u32 = 3;
/// A dead node's heartbeat is deleted after this long.
const BURIED_AFTER: Duration = Duration::from_secs(60);
/// Any host name fits, and the heartbeat's key stays within S3's 1,024 bytes.
const URL_BYTES: usize = 300;
/// MinIO makes a file name of each part of a key, so a part has at most 255 bytes.
const KEY_PART_BYTES: usize = 250;

pub struct Membership {
    settings: Settings,
    store: Store,
    pub url: String,
    heartbeat: Path,
    leaving: AtomicBool,
    /// Read-locked by each heartbeat in flight.
    beating: RwLock<()>,
    watched: Mutex<BTreeMap<Path, Watched>>,
    roster: Mutex<Arc<Roster>>,
}

struct Watched {
    e_tag: Option<String>,
    changed: Instant,
    silent_listings: u32,
    alive: bool,
}

impl Membership {
    pub async fn join(store: Store, role: Role, url: String, settings: &Settings) -> Result<Arc<Self>> {
        if url.len() > URL_BYTES {
            return Err(Code::BadRequest.error(format!("this node's URL has over {URL_BYTES} bytes")));
        }
        // A restart is a new member at the same URL, so that the others notice it.
        let heartbeat = heartbeat_path(role, &url, store.runtime().random());
        store.upload(&heartbeat, Beat(0).encode()).await?;
        let membership = Arc::new(Membership {
            settings: settings.clone(),
            store,
            url,
            heartbeat,
            leaving: false.into(),
            beating: RwLock::default(),
            watched: Mutex::default(),
            roster: Mutex::default(),
        });
        membership.store.runtime().spawn(membership.clone().keep_beating());
        if let Err(error) = membership.look().await {
            membership.leaving.store(true, Ordering::SeqCst);
            return Err(error);
        }
        membership.store.runtime().spawn(membership.clone().keep_looking());
        Ok(membership)
    }

    /// Another one after a restart.
    pub fn id(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.heartbeat.as_ref().as_bytes())
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.roster.lock().clone()
    }

    /// A number that the nodes which see the same members share, and that none had before this one started.
    pub fn digest(&self) -> u64 {
        let roster = self.roster();
        let starts = roster.heartbeats.iter().chain([&self.heartbeat]).sorted().dedup();
        xxhash_rust::xxh3::xxh3_64(starts.format(" ").to_string().as_bytes())
    }

    /// Stops the heartbeat and deletes it, so that the others take this node's work at once.
    pub async fn leave(&self) -> Result<()> {
        self.leaving.store(true, Ordering::SeqCst);
        let _landed = self.beating.write().await;
        self.store.delete(std::slice::from_ref(&self.heartbeat)).await
    }

    async fn keep_beating(self: Arc<Self>) {
        for count in 1.. {
            sleep(self.settings.heartbeat_interval).await;
            if self.leaving.load(Ordering::SeqCst) {
                return;
            }
            // One stalled write must not hold up the next.
            let membership = self.clone();
            self.store.runtime().spawn(async move {
                let _in_flight = membership.beating.read().await;
                if !membership.leaving.load(Ordering::SeqCst) {
                    membership.store.upload_once(membership.heartbeat.clone(), Beat(count).encode()).await;
                }
            });
        }
    }

    async fn keep_looking(self: Arc<Self>) {
        loop {
            sleep(self.settings.heartbeat_interval).await;
            if let Err(error) = self.look().await {
                tracing::warn!(%error, "cannot list the cluster's members");
            }
        }
    }

    async fn look(&self) -> Result<()> {
        let listed = self.store.list(&MEMBERS.into()).await?;
        let buried = self.observe(listed);
        if !buried.is_empty() {
            let store = self.store.clone();
            self.store.runtime().spawn(async move { store.delete(&buried).await });
        }
        Ok(())
    }

    /// Updates the roster from a listing, and returns the heartbeats that are long dead.
    fn observe(&self, listed: Vec<ObjectMeta>) -> Vec<Path> {
        let dead_after = self.settings.dead_after;
        let newest = listed.iter().map(|object| object.last_modified).max();
        let mut watched = self.watched.lock();
        let mut before = std::mem::take(&mut *watched);
        let is_stalled =
            |own: &ObjectMeta| before.get(&own.location).is_some_and(|known| known.e_tag == own.e_tag);
        let writes_land =
            !listed.iter().any(|object| object.location == self.heartbeat && is_stalled(object));
        for ObjectMeta { location, e_tag, last_modified, .. } in listed {
            let beat =
                |alive| Watched { e_tag: e_tag.clone(), changed: Instant::now(), silent_listings: 0, alive };
            let member = match before.remove(&location) {
                Some(known) if known.e_tag == e_tag => {
                    let silent_listings = known.silent_listings + u32::from(writes_land);
                    let silent = writes_land
                        && silent_listings >= SILENT_LISTINGS
                        && known.changed.elapsed() > dead_after;
                    Watched { silent_listings, alive: known.alive && !silent, ..known }
                }
                Some(_) => beat(true),
                // At first sight, only the store's own clock can tell a heartbeat that stopped long ago.
                None => beat(
                    newest.and_then(|newest| (newest - last_modified).to_std().ok()) < Some(2 * dead_after),
                ),
            };
            watched.insert(location, member);
        }

        let alive =
            watched.iter().filter(|(_, member)| member.alive).map(|(path, _)| path.clone()).collect_vec();
        let mut roster = self.roster.lock();
        if roster.heartbeats != alive {
            let members = alive.iter().filter_map(member_at).sorted().dedup().collect_vec();
            tracing::info!(members = members.len(), "the cluster's members changed");
            self.store.metrics().live_members.set(members.len() as i64);
            *roster = Arc::new(Roster::new(members, alive));
        }
        let buried =
            watched.iter().filter(|(_, member)| !member.alive && member.changed.elapsed() > BURIED_AFTER);
        buried.map(|(path, _)| path.clone()).collect()
    }
}

/// The name holds all that the others need, so a listing is enough.
fn heartbeat_path(role: Role, url: &str, start: u64) -> Path {
    let (_, role) = ROLES.iter().find(|known| known.0 == role).expect("every role has a name");
    let name = format!("{role}-{}-{start:016x}", hex::encode(url));
    format!("{MEMBERS}/{}", name.as_bytes().chunks(KEY_PART_BYTES).map(String::from_utf8_lossy).join("/"))
        .into()
}

fn member_at(path: &Path) -> Option<MemberStatus> {
    let name = path.as_ref().strip_prefix(MEMBERS)?.replace('/', "");
    let (role, url, _) = name.split('-').collect_tuple()?;
    let &(role, _) = ROLES.iter().find(|known| known.1 == role)?;
    Some(MemberStatus { role, url: String::from_utf8(hex::decode(url).ok()?).ok()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_url_makes_a_key_that_stores_accept() {
        for length in 1..=URL_BYTES {
            let member = MemberStatus { role: Role::Compact, url: "u".repeat(length) };
            let path = heartbeat_path(member.role, &member.url, 7);
            assert!(path.as_ref().len() < 700 && path.parts().all(|part| part.as_ref().len() <= 255));
            assert_eq!(member_at(&path), Some(member));
        }
    }
}
