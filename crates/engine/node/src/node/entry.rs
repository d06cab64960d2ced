//! How a node enters its cluster, for which it must write to the store.
//!
//! If that is full, the node stays outside and only answers its own clients, who may drop a tree to make room.

use std::sync::Arc;
use std::time::Duration;

use rootline_macros::boxed;
use rootline_protocol::{Result, Role};
use tokio::time::sleep;

use crate::base::Environment;
use crate::cluster::Membership;
use crate::lsm::Storage;
use crate::store::is_full;

const PAUSE: Duration = Duration::from_secs(1);

#[boxed]
pub async fn enter(
    storage: &Arc<Storage>,
    environment: &Environment,
    role: Role,
    url: String,
) -> Result<Arc<Membership>> {
    let is_outside = match leave_a_trace(storage, role).await {
        Err(full) if is_full(&full) && has_been_used(storage).await? => true,
        traced => traced.map(|()| false)?,
    };
    storage.runtime.spawn(storage.store.clone().keep_time());
    let membership = Membership::new(storage.witness.clone(), environment.peers.clone(), role, url).await?;
    if is_outside {
        tracing::warn!("the object store is full, so this node joins its cluster only once there is room");
        storage.runtime.spawn(join_later(storage.clone(), membership.clone()));
    } else {
        membership.join().await?;
    }
    Ok(membership)
}

async fn leave_a_trace(storage: &Storage, role: Role) -> Result<()> {
    // guard store-probe: drop
    storage.store.check_fitness().await?;
    storage.store.shut_earlier_releases_out().await?;
    storage.witness.start(role).await
}

/// By a node of this format, which has then probed it.
async fn has_been_used(Storage { store, .. }: &Storage) -> Result<bool> {
    Ok(store.roster_of_earlier_format().await?.is_none() && store.load_roster().await?.version > 0)
}

async fn join_later(storage: Arc<Storage>, membership: Arc<Membership>) {
    let join = async || {
        leave_a_trace(&storage, membership.me.role).await?;
        membership.read_roster().await?;
        membership.join().await
    };
    while storage.runtime.unless_stopped().is_ok() {
        match join().await {
            Ok(()) => return,
            Err(error) if error.is_retryable() => sleep(PAUSE).await,
            Err(refusal) => storage.runtime.stop(refusal),
        }
    }
}
