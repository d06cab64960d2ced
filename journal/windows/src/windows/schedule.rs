//! Cuts the logs into windows, and runs this node's share of the jobs that are due.
//!
//! Jobs go round the compact nodes by their numbers. Two nodes that build one window write different files, and
//! only the first publishes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use rootline_protocol::{Result, Role};
use tokio::time::{Instant, sleep};

use super::roll::{self, Cut, Job, Name, Roll};
use super::write::build;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::cluster::Membership;

const WINDOW_NODES: u64 = 3_600_000;
/// Fewer nodes wait this long to be cut.
const CUT_AFTER: Duration = Duration::from_secs(4);
const SURVEY: Duration = Duration::from_millis(400);
const IDLE_AFTER: Duration = Duration::from_secs(10);
/// Of tier 1, and of the tiers above.
const JOBS_AT_ONCE: [usize; 2] = [3, 1];

pub async fn keep(tree: Arc<Tree>, membership: &Membership) -> Result<()> {
    let (storage, path) = (&tree.storage, roll::path(tree.id));
    let (mut running, mut names) = (FuturesUnordered::new(), BTreeSet::<Name>::new());
    let (mut busy, mut was_cut, mut version) = (Instant::now(), Instant::now(), 0);
    while busy.elapsed() < IDLE_AFTER {
        let (roster, pause) = (membership.roster(), sleep(SURVEY));
        while let Some((name, ended)) = running.next().now_or_never().flatten() {
            names.remove(&name);
            if let Err(error) = ended {
                tracing::warn!(?name, %error, "a window's job failed");
            }
        }
        let mut roll: Roll = storage.store.load(&path, &Trace::default()).await?;
        if roster.tree_keeper(&tree.name) == Some(&membership.url)
            && let Some(after) = cut(&tree, &roll, was_cut.elapsed() > CUT_AFTER).await?
        {
            (roll, was_cut) = (after, Instant::now());
        }
        let nodes = roster.members.iter().filter(|member| member.role == Role::Compact);
        let nodes = nodes.map(|member| &member.url).sorted().collect_vec();
        for job in roll.due() {
            let (name, is_upper) = (job.name(), job.name().0 > 1);
            let turn = (name.1 as usize + usize::from(name.0)) % nodes.len().max(1);
            let alike = names.iter().filter(|other| (other.0 > 1) == is_upper).count();
            busy = Instant::now();
            if nodes.get(turn) == Some(&&membership.url)
                && alike < JOBS_AT_ONCE[usize::from(is_upper)]
                && names.insert(name)
            {
                running.push(
                    storage.runtime.spawn_child(run(tree.clone(), job).map(move |ended| (name, ended))),
                );
            }
        }
        if std::mem::replace(&mut version, roll.version) != roll.version {
            busy = Instant::now();
        }
        pause.await;
    }
    Ok(())
}

/// The logs' ends are read within a moment, so few nodes come in a window before their parent's.
async fn cut(tree: &Tree, roll: &Roll, is_late: bool) -> Result<Option<Roll>> {
    let views = tree.prove_all(&Trace::default()).await?;
    let Some(since_ms) = roll.uncut_since_ms(&views) else { return Ok(None) };
    let nodes: u64 = views.iter().map(|view| view.tally().nodes()).sum();
    if nodes - roll.nodes < WINDOW_NODES && !is_late {
        return Ok(None);
    }
    let (windows, now_ms) = (((nodes - roll.nodes) / WINDOW_NODES).max(1), tree.storage.runtime.unix_ms());
    let change = |newest: &mut Roll| {
        if newest.next_number == roll.next_number {
            for part in 0..windows {
                let slots = views.iter().map(|view| {
                    let start = roll.end(view.key.number);
                    let at = |part| start + (view.end() - start) * part / windows;
                    at(part)..at(part + 1)
                });
                let since_ms = since_ms + now_ms.saturating_sub(since_ms) * part / windows;
                newest.cuts.push(Cut { number: roll.next_number + part, slots: slots.collect(), since_ms });
            }
            newest.ends = views.iter().map(|view| view.end()).collect();
            (newest.nodes, newest.cut_ms, newest.next_number) = (nodes, now_ms, roll.next_number + windows);
        }
        Ok(())
    };
    tree.storage.store.swap(&roll::path(tree.id), change).await.map(Some)
}

async fn run(tree: Arc<Tree>, job: Job) -> Result<()> {
    let window = build(tree.clone(), job.clone()).await?;
    let publish = |roll: &mut Roll| {
        roll.publish(&window);
        Ok(())
    };
    let roll = tree.storage.store.swap(&roll::path(tree.id), publish).await?;
    if let Job::Group { children, .. } = job {
        let gone = children.iter().filter(|child| roll.find(child.name).is_none());
        let files =
            gone.flat_map(|child| (0..child.files).map(|file| roll::file(tree.id, child.nonce, file)));
        let (files, storage) = (files.collect_vec(), tree.storage.clone());
        tree.storage.runtime.spawn(async move {
            sleep(storage.settings.collection_grace).await;
            storage.store.delete(&files).await
        });
    }
    Ok(())
}
