//! What only an operator sees: `verify`, the lags, and backups that are taken during the faults.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use rand::rngs::StdRng;
use rootline_local::{Bucket, Cluster, Config};
use serde_json::Value;
use tokio::process::Command;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::bucket::Objects;
use crate::history::{Entry, Recorder};
use crate::http::{Api, plain_client};
use crate::tokens::{Right, Tokens};
use crate::workload::CopyReader;

const TOOL_TIME: Duration = Duration::from_secs(120);
const CATCH_UP_TIME: Duration = Duration::from_secs(90);
const COLLECTION_TIME: Duration = Duration::from_secs(240);
/// A backup that merges overtake asks to be run again.
const LAST_BACKUP_TRIES: u32 = 5;
const TOOLS_AT_ONCE: usize = 4;
const CALLS_AT_ONCE: usize = 16;
/// The exit status of a command that may succeed if it is run again.
pub const RETRYABLE: i32 = 75;

pub struct Operator {
    pub tree: String,
    /// Of a node.
    pub url: String,
    pub bucket: Bucket,
    pub dir: PathBuf,
    pub recorder: Arc<Recorder>,
    pub tokens: Tokens,
    /// Nobody runs `recover`, so the nodes must.
    pub is_away: bool,
}

impl Operator {
    /// Backs the tree up until told to stop, and kills some of those runs. Each time, it restores what the backups
    /// hold and reads that, as a query that began with the last run that succeeded. One more run must then succeed.
    pub async fn back_up(
        &self,
        mut copy: CopyReader,
        mut rng: StdRng,
        stop: &CancellationToken,
    ) -> anyhow::Result<()> {
        let backups = self.cluster("backups").await?;
        let (mut began, endpoint) = (None, backups.bucket().endpoint);
        let copying = |command| {
            [command, self.tree.as_str(), "--backups", "s3://backups/b", "--backups-endpoint", &endpoint]
        };
        let mut last_tries = 0;
        loop {
            stop.run_until_cancelled(sleep(Duration::from_millis(rng.random_range(1_000..8_000)))).await;
            last_tries += u32::from(stop.is_cancelled());
            if last_tries > LAST_BACKUP_TRIES {
                self.report(false, "no backup succeeds after the faults".into());
                return Ok(());
            }
            let start = self.recorder.now();
            let is_killed = rng.random_ratio(3, 10) && last_tries == 0;
            let life =
                if is_killed { Duration::from_millis(rng.random_range(200..2_000)) } else { TOOL_TIME };
            if let Some((status, said)) = self.tool(&copying("backup"), &self.bucket, life).await? {
                self.report(status.success() || status.code() == Some(RETRYABLE), format!("backup: {said}"));
                began = status.success().then_some(start).or(began);
            }
            let Some(window) = began.map(|began| began..self.recorder.now()) else { continue };
            let restored = self.cluster("restored").await?;
            if self.expect_success(&copying("restore"), &restored.bucket()).await? {
                let api = Api::of_copy(restored.url(), window, self.recorder.clone())?;
                if self.recorder.deadlines.timeout(TOOL_TIME, copy.read(api)).await.is_none() {
                    self.report(false, "a restored tree cannot be read".into());
                }
                self.expect_success(&["verify", &self.tree], &restored.bucket()).await?;
            }
            drop(restored);
            std::fs::remove_dir_all(self.dir.join("restored"))?;
            if last_tries > 0 && began == Some(start) {
                return Ok(());
            }
        }
    }

    /// Once the load and the faults have ended, all background work must end too, and leave every tree sound.
    /// `repairs` is for runs that have lost objects which only `verify --repair` writes again.
    pub async fn check_trees(&self, repairs: bool) -> anyhow::Result<()> {
        let lags = async || {
            let lag = async |name: String| {
                let tree = self.get(&format!("/{name}")).await?;
                Some((name, [tree["merge_lag_s"].as_f64()?, tree["pack_lag_s"].as_f64()?]))
            };
            let lags = stream::iter(self.trees().await?).map(lag).buffer_unordered(CALLS_AT_ONCE);
            let mut lags: BTreeMap<_, _> = Option::from_iter(lags.collect::<Vec<_>>().await)?;
            lags.retain(|_, lags| *lags != [0.0; 2]);
            Some(lags)
        };
        self.expect_within(CATCH_UP_TIME, "the lags of merges and levels", lags, BTreeMap::new()).await;
        let verify = async |tree: String| {
            if repairs {
                self.expect_success(&["verify", &tree, "--repair"], &self.bucket).await?;
            }
            self.expect_success(&["verify", &tree], &self.bucket).await.map(drop)
        };
        let trees = self.trees().await.unwrap_or_else(|| vec![self.tree.clone()]);
        stream::iter(trees).map(verify).buffer_unordered(TOOLS_AT_ONCE).try_collect().await
    }

    /// Where no write can land late, the store ends up with just the files that the trees count, and with no slot.
    pub async fn check_leftovers(&self) -> anyhow::Result<()> {
        let objects = Objects::at(&self.bucket.endpoint)?;
        let leftovers = async || {
            let (mut stored, mut uncounted) = (objects.list("").await?, BTreeMap::new());
            stored.retain(|object| object.is_slot() || object.key.contains("/data/"));
            for object in stored {
                *uncounted.entry(String::from_iter(object.key.split_inclusive('/').take(2))).or_default() +=
                    1;
            }
            // The list of trees leaves out the records of imports.
            for descriptor in objects.list("catalog/").await? {
                let tree = descriptor.key.strip_prefix("catalog/")?;
                // A dropped tree keeps its descriptor.
                let Some(files) = self.get(&format!("/{tree}")).await?["files"].as_i64() else { continue };
                *uncounted.entry(self.folder_of(tree).await?).or_insert(0) -= files;
            }
            uncounted.retain(|_, files| *files != 0);
            Some(uncounted)
        };
        self.expect_within(COLLECTION_TIME, "the files that no tree counts", leftovers, BTreeMap::new())
            .await;
        Ok(())
    }

    /// Shows that a run with deep trunks has reached every stored level.
    pub async fn check_levels(&self) {
        let status = self.get(&format!("/{}/status", self.tree)).await.unwrap_or_default();
        let levels = status["levels"].as_array().cloned().unwrap_or_default();
        let are_built = !levels.is_empty() && levels.iter().all(|level| level["spans"].as_u64() > Some(0));
        self.report(are_built, format!("the levels are {}", status["levels"]));
    }

    pub async fn folder_of(&self, tree: &str) -> Option<String> {
        Some(format!("trees/{}/", self.get(&format!("/{tree}/incarnation")).await?["incarnation"].as_str()?))
    }

    async fn trees(&self) -> Option<Vec<String>> {
        serde_json::from_value(self.get("").await?["trees"].take()).ok()
    }

    async fn get(&self, route: &str) -> Option<Value> {
        self.fetch(format!("{}/v1/trees{route}", self.url)).await?.json().await.ok()
    }

    /// The value in the node's first line of metrics that has all of these `words`.
    pub async fn metric(&self, url: &str, words: &[&str]) -> Option<u64> {
        let metrics = self.fetch(format!("{url}/metrics")).await?.text().await.ok()?;
        let mut lines = metrics.lines().filter(|line| words.iter().all(|word| line.contains(word)));
        lines.find_map(|line| line.rsplit(' ').next()?.parse().ok())
    }

    async fn fetch(&self, url: String) -> Option<reqwest::Response> {
        self.tokens.sign(plain_client().ok()?.get(url), Right::Read).send().await.ok()
    }

    async fn expect_within<T: PartialEq + Debug>(
        &self,
        time: Duration,
        what: &str,
        look: impl AsyncFn() -> Option<T>,
        due: T,
    ) {
        let (began, due, mut last) = (Instant::now(), Some(due), look().await);
        let until_due = async {
            while last != due {
                sleep(Duration::from_secs(1)).await;
                last = look().await;
            }
        };
        if self.recorder.deadlines.timeout(time, until_due).await.is_none() {
            // The last whole look may be from long before the deadline.
            last = look().await;
        }
        eprintln!("The wait for {what} took {:.0?}", began.elapsed());
        self.report(last == due, format!("{what} are {last:?}"));
    }

    /// A sound store and a query node.
    async fn cluster(&self, name: &str) -> anyhow::Result<Cluster> {
        let usual = Config::new(std::env::current_exe()?, self.dir.join(name));
        Cluster::start(Config { ingest: 0, query: 1, compact: 0, store_profile: "instant".into(), ..usual })
            .await
    }

    pub async fn expect_success(&self, command: &[&str], bucket: &Bucket) -> anyhow::Result<bool> {
        let (held, said) = match self.tool(command, bucket, TOOL_TIME).await? {
            Some((status, said)) => (status.success() && said.lines().all(is_harmless), said),
            None => (false, "it does not end".into()),
        };
        self.report(held, format!("{}: {said}", command[0]));
        Ok(held)
    }

    /// `None` if it was killed at the end of its `life`.
    async fn tool(
        &self,
        command: &[&str],
        bucket: &Bucket,
        life: Duration,
    ) -> anyhow::Result<Option<(ExitStatus, String)>> {
        let mut tool = Command::new(std::env::current_exe()?);
        tool.args(command).args(["--store", &bucket.store, "--endpoint", &bucket.endpoint]);
        tool.envs(bucket.credentials()).stdin(Stdio::null()).kill_on_drop(true);
        let Some(output) = self.recorder.deadlines.timeout(life, tool.output()).await else {
            return Ok(None);
        };
        let output = output?;
        Ok(Some((output.status, String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into())))
    }

    pub fn report(&self, held: bool, what: String) {
        self.recorder.record(&Entry::Audit { at: self.recorder.now(), held, what });
    }
}

/// A repair may write only a slot's copy or a part of the levels again.
fn is_harmless(line: &str) -> bool {
    !line.starts_with("repair: ") || ["log-", "level", "/runs/"].iter().any(|part| line.contains(part))
}
