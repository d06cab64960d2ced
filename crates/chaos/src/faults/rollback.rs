//! The store goes back to a copy of itself under running nodes, and the operator does as docs/operating/recovery.md says.

use std::fs;
use std::path::Path;
use std::time::Duration;

use rootline_local::Signal;
use tokio::time::sleep;

use super::Injector;
use super::links::STORE;
use crate::history::{Entry, Rollback};

/// How long after the store has gone back a node may still answer from its cache, if the store is down for 2 s of that.
const CACHE_GRACE: Duration = Duration::from_secs(9);
/// From the store's return until the operator acts.
pub const UNNOTICED: Duration = Duration::from_secs(15);

impl Injector {
    pub(super) async fn roll_back(&self, loss: Duration) -> anyhow::Result<()> {
        let (store, copy) = (self.operator.dir.join("store"), self.operator.dir.join("store-copy"));
        let copied = self.recorder.now();
        self.cluster.lock().signal(STORE, Signal::SIGSTOP)?;
        let pid = self.cluster.lock().processes()[STORE].pid;
        while !is_still(pid)? {
            sleep(Duration::from_millis(2)).await;
        }
        link_all(&store, &copy)?;
        self.cluster.lock().signal(STORE, Signal::SIGCONT)?;
        sleep(loss).await;

        self.cluster.lock().signal(STORE, Signal::SIGKILL)?;
        self.until_ended(STORE).await;
        let (end, lost, deadlines) =
            (self.recorder.now(), self.operator.dir.join("store-lost"), &self.recorder.deadlines);
        let notice = async {
            deadlines.sleep(CACHE_GRACE).await;
            self.recorder.now()
        };
        let go_back = async {
            fs::rename(&store, &lost)?;
            fs::rename(copy, store)?;
            sleep(Duration::from_secs(if rand::random_ratio(1, 3) { 2 } else { 0 })).await;
            self.restart(STORE).await?;
            deadlines.sleep(UNNOTICED).await;
            if self.operator.is_away {
                return Ok(None);
            }
            self.operator.expect_success(&["recover", "--failover"], &self.operator.bucket).await?;
            anyhow::Ok(Some(self.recorder.now()))
        };
        let (noticed_by, recovery) = tokio::join!(notice, go_back);
        let recovered_by = recovery.as_ref().ok().copied().flatten();
        self.recorder.record(&Entry::WentBack(Rollback { start: copied, end, noticed_by, recovered_by }));
        recovery?;
        Ok(tokio::fs::remove_dir_all(lost).await?)
    }
}

/// Whether every thread has stopped.
fn is_still(pid: u32) -> anyhow::Result<bool> {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    let status = |thread: fs::DirEntry| fs::read_to_string(thread.path().join("status")).ok();
    Ok(threads.all(|thread| status(thread).is_none_or(|status| status.contains("(stopped)"))))
}

/// The store never changes an object's file.
fn link_all(from: &Path, to: &Path) -> std::io::Result<()> {
    if !from.is_dir() {
        return fs::hard_link(from, to);
    }
    fs::create_dir(to)?;
    fs::read_dir(from)?.flatten().try_for_each(|entry| link_all(&entry.path(), &to.join(entry.file_name())))
}
