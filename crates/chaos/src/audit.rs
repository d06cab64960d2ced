//! What only an operator sees: `verify`, the lags, and backups that are taken during the faults.

use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rootline_local::{Bucket, Cluster, Config};
use serde_json::Value;
use tokio::process::Command;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::history::{Entry, Recorder};
use crate::http::Api;
use crate::workload::CopyReader;

const TOOL_TIME: Duration = Duration::from_secs(120);
const CATCH_UP_TIME: Duration = Duration::from_secs(90);
/// The exit status of a command that may succeed if it is run again.
const RETRYABLE: i32 = 75;

pub struct Auditor<'a> {
    pub tree: &'a str,
    pub bucket: Bucket,
    pub dir: &'a Path,
    pub recorder: Arc<Recorder>,
}

impl Auditor<'_> {
    /// Backs the tree up until told to stop, and kills some of those runs. Each time, it restores what the backups
    /// hold and reads that, as a query that began with the last run that succeeded.
    pub async fn back_up(
        &self,
        mut copy: CopyReader,
        mut rng: StdRng,
        stop: &CancellationToken,
    ) -> anyhow::Result<()> {
        let backups = self.cluster("backups").await?;
        let (mut began, endpoint) = (None, backups.bucket().endpoint);
        let place = ["--backups", "s3://backups/b", "--backups-endpoint", &endpoint];
        while stop
            .run_until_cancelled(sleep(Duration::from_millis(rng.random_range(1_000..8_000))))
            .await
            .is_some()
        {
            let start = self.recorder.now();
            let is_killed = rng.random_ratio(3, 10);
            let life =
                if is_killed { Duration::from_millis(rng.random_range(200..2_000)) } else { TOOL_TIME };
            if let Some((status, said)) = self.tool("backup", &self.bucket, &place, life).await? {
                self.report(status.success() || status.code() == Some(RETRYABLE), format!("backup: {said}"));
                began = status.success().then_some(start).or(began);
            }
            let Some(window) = began.map(|began| began..self.recorder.now()) else { continue };
            let restored = self.cluster("restored").await?;
            if self.expect_success("restore", &restored.bucket(), &place).await? {
                let api = Api::of_copy(restored.url(), window, self.recorder.clone())?;
                if timeout(TOOL_TIME, copy.read(api)).await.is_err() {
                    self.report(false, "a restored tree cannot be read".into());
                }
                self.expect_success("verify", &restored.bucket(), &[]).await?;
            }
            drop(restored);
            std::fs::remove_dir_all(self.dir.join("restored"))?;
        }
        Ok(())
    }

    /// Once the load and the faults have ended, all background work must end too, and leave the tree sound.
    pub async fn check_tree(&self, url: &str) -> anyhow::Result<()> {
        let client = reqwest::Client::builder().no_proxy().timeout(TOOL_TIME).build()?;
        let lags = async || {
            let tree: Value =
                client.get(format!("{url}/v1/trees/{}", self.tree)).send().await.ok()?.json().await.ok()?;
            Some([tree["merge_lag_s"].as_f64()?, tree["pack_lag_s"].as_f64()?])
        };
        let (deadline, mut last) = (Instant::now() + CATCH_UP_TIME, lags().await);
        while last != Some([0.0; 2]) && Instant::now() < deadline {
            sleep(Duration::from_millis(200)).await;
            last = lags().await;
        }
        self.report(last == Some([0.0; 2]), format!("the lags of merges and levels are {last:?} s"));
        self.expect_success("verify", &self.bucket, &[]).await.map(drop)
    }

    /// A sound store and a query node.
    async fn cluster(&self, name: &str) -> anyhow::Result<Cluster> {
        let usual = Config::new(std::env::current_exe()?, self.dir.join(name));
        Cluster::start(Config { ingest: 0, query: 1, compact: 0, store_profile: "instant".into(), ..usual })
            .await
    }

    async fn expect_success(&self, command: &str, bucket: &Bucket, more: &[&str]) -> anyhow::Result<bool> {
        let (held, said) = match self.tool(command, bucket, more, TOOL_TIME).await? {
            Some((status, said)) => (status.success(), said),
            None => (false, "it does not end".into()),
        };
        self.report(held, format!("{command}: {said}"));
        Ok(held)
    }

    /// `None` if it was killed at the end of its `life`.
    async fn tool(
        &self,
        command: &str,
        bucket: &Bucket,
        more: &[&str],
        life: Duration,
    ) -> anyhow::Result<Option<(ExitStatus, String)>> {
        let mut tool = Command::new(std::env::current_exe()?);
        tool.args([command, self.tree, "--store", &bucket.store, "--endpoint", &bucket.endpoint]).args(more);
        tool.envs(bucket.credentials()).stdin(Stdio::null()).kill_on_drop(true);
        let Ok(output) = timeout(life, tool.output()).await else { return Ok(None) };
        let output = output?;
        Ok(Some((output.status, String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into())))
    }

    fn report(&self, held: bool, what: String) {
        self.recorder.record(&Entry::Audit { at: self.recorder.now(), held, what });
    }
}
