//! Faults during a phase.

use std::time::Duration;

use anyhow::{Context, Result};
use rootline_local::{Cluster, Role, Signal};

use crate::target::Target;

const STALL_RATE: f64 = 0.01;

#[derive(Clone, Copy)]
pub enum Fault {
    Kill(Role),
    Freeze(Role),
    Stalls,
}

impl Fault {
    pub async fn begin(self, target: &Target) -> Result<()> {
        let (role, signal) = match self {
            Fault::Stalls => return target.stores.stall(STALL_RATE).await,
            Fault::Kill(role) => (role, Signal::SIGKILL),
            Fault::Freeze(role) => (role, Signal::SIGSTOP),
        };
        let mut cluster = target.local.as_ref().context("no local cluster")?.cluster().await;
        let victim = victim(target, &cluster, role).await?;
        eprintln!("{signal} to the {} node at {}", role.name(), cluster.processes()[victim].url);
        cluster.signal(victim, signal)
    }

    pub async fn end(self, target: &Target) -> Result<()> {
        eprintln!("the fault ends");
        let (Fault::Kill(role) | Fault::Freeze(role)) = self else {
            return target.stores.behave_as_usual().await;
        };
        let mut cluster = target.local.as_ref().context("no local cluster")?.cluster().await;
        match self {
            Fault::Kill(_) => cluster.restart_all().await,
            _ => {
                cluster.indexes(role).into_iter().try_for_each(|index| cluster.signal(index, Signal::SIGCONT))
            }
        }
    }
}

/// Kills every compact node, and starts them again after `seconds`.
pub async fn without_compact_nodes(target: &Target, seconds: u32) -> Result<()> {
    let local = target.local.as_ref().context("no local cluster")?;
    let mut cluster = local.cluster().await;
    for index in cluster.indexes(Role::Compact) {
        cluster.kill(index).await?;
    }
    eprintln!("no compact node runs");
    tokio::time::sleep(Duration::from_secs(seconds.into())).await;
    eprintln!("the compact nodes return");
    cluster.restart_all().await
}

/// The node of this role with the most work for the tree.
async fn victim(target: &Target, cluster: &Cluster, role: Role) -> Result<usize> {
    let status = target.ingest.tree_status(&target.tree).await?;
    let work = |&index: &usize| {
        let url = Some(&cluster.processes()[index].url);
        let holders = status.partitions.iter().flat_map(|partition| [&partition.owner, &partition.compactor]);
        (status.packer.as_ref() == url, holders.filter(|holder| holder.as_ref() == url).count())
    };
    cluster.indexes(role).into_iter().max_by_key(work).context("no node has that role")
}
