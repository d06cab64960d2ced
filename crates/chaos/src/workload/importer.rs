//! The project's own writers: `import`, `copy-paths` and Python's. They choose the ids, so the history cannot model
//! their trees. Each is compared with the numbered nodes that it must hold, and only that verdict is recorded.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::Rng;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::Client;
use crate::audit::RETRYABLE;
use crate::content::{Event, Id};
use crate::history::Entry;
use crate::rows::Row;
use crate::tokens::Right;

const MOST_NEW_NODES: u32 = 1500;
const PAUSE: Duration = Duration::from_secs(1);

impl Client {
    /// Imports a file that keeps growing, and copies some of its paths to another tree.
    pub async fn import_and_copy(mut self) {
        let [source, target] = ["import", "copy"].map(|name| format!("{}-{name}", self.board.tree));
        let (mut nodes, mut copied) = (0, BTreeSet::new());
        let work = async {
            let file = tempfile::NamedTempFile::with_suffix(".jsonl")?;
            while self.rest(PAUSE).await {
                nodes += self.rng.random_range(1..MOST_NEW_NODES);
                std::fs::write(&file, String::from_iter((0..nodes).map(line)))?;
                self.run_until_it_succeeds(&["import", &source, &file.path().to_string_lossy()]).await?;
                self.compare(&source, &(0..nodes).collect()).await?;

                let leaves = [(); 3].map(|()| self.rng.random_range(0..nodes));
                copied.extend(
                    leaves.iter().flat_map(|&leaf| std::iter::successors(Some(leaf), |&it| parent(it))),
                );
                let [a, b, c] = leaves.map(key);
                self.run_until_it_succeeds(&["copy-paths", &source, &target, &a, &b, &c]).await?;
                self.compare(&target, &copied).await?;
            }
            Ok(())
        };
        let result = work.await;
        self.record(&source, &result);
    }

    pub async fn write_by_python(mut self, interpreter: PathBuf) {
        let tree = format!("{}-python", self.board.tree);
        let result = self.feed_python(&interpreter, &tree).await;
        self.record(&tree, &result);
    }

    async fn feed_python(&mut self, interpreter: &Path, tree: &str) -> anyhow::Result<()> {
        let mut command = self.api.client_command(interpreter, Right::Append);
        command.args(["-c", include_str!("writers.py"), tree]);
        let mut python = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (mut input, output) = python.stdin.take().zip(python.stdout.take()).expect("they are piped");
        let (mut saved, mut nodes) = (BufReader::new(output).lines(), 0..0);
        while self.rest(PAUSE).await {
            nodes = nodes.end..nodes.end + self.rng.random_range(1..MOST_NEW_NODES);
            input.write_all((String::from_iter(nodes.clone().map(line)) + "\n").as_bytes()).await?;
            let said = self.api.give_up.run_until_cancelled(saved.next_line()).await;
            said.context("the Python writers are stuck")??.context("the Python writers have ended")?;
            self.compare(tree, &(0..nodes.end).collect()).await?;
        }
        Ok(())
    }

    /// Beside it runs a twin, which is killed unless it is quick.
    async fn run_until_it_succeeds(&mut self, args: &[&str]) -> anyhow::Result<()> {
        let life = Duration::from_millis(self.rng.random_range(0..4_000));
        let run = || async {
            loop {
                let mut command = self.api.client_command(&std::env::current_exe()?, Right::Append);
                let output = command.args(args).stdin(Stdio::null()).output();
                let output = self.api.give_up.run_until_cancelled(output).await;
                let output = output.with_context(|| format!("{} does not succeed", args[0]))??;
                if output.status.code() != Some(RETRYABLE) {
                    ensure!(
                        output.status.success(),
                        "{}: {}",
                        args[0],
                        String::from_utf8_lossy(&output.stderr)
                    );
                    return Ok(());
                }
            }
        };
        let (own, twin) = tokio::join!(run(), timeout(life, run()));
        own.and(twin.unwrap_or(Ok(())))
    }

    async fn compare(&self, tree: &str, due: &BTreeSet<u32>) -> anyhow::Result<()> {
        compare(&self.api.export_unrecorded(tree).await?, due).context(tree.to_owned())?;
        self.record(tree, &Ok(()));
        Ok(())
    }

    fn record(&self, tree: &str, result: &anyhow::Result<()>) {
        let verdict =
            result.as_ref().map_or_else(|error| format!("{error:#}"), |()| "each node is saved once".into());
        let (at, what) = (self.api.recorder.now(), format!("{tree}: {verdict}"));
        self.api.recorder.record(&Entry::Audit { at, held: result.is_ok(), what });
    }
}

fn key(number: u32) -> String {
    format!("n{number}")
}

/// One of the few nodes before it, or now and then any.
fn parent(number: u32) -> Option<u32> {
    let (last, draw) = (number.checked_sub(1)?, xxh3_64(&number.to_le_bytes()) as u32);
    Some(last.saturating_sub(draw / 64 % if draw % 64 == 0 { number } else { 3 }))
}

fn line(number: u32) -> String {
    let (key, parent) = (key(number), parent(number).map(key));
    format!("{}\n", json!({"key": key, "parent_key": parent, "kind": "log", "body": key}))
}

fn hash(number: u32) -> u64 {
    let event = Event { kind: "log".into(), time: None, body: key(number).into() };
    Row::new(0, 0, Some(&key(number)), [&event]).hash
}

fn compare(rows: &[(Row, Option<Id>)], due: &BTreeSet<u32>) -> anyhow::Result<()> {
    ensure!(rows.len() == due.len(), "it has {} nodes, and not {}", rows.len(), due.len());
    let saved: HashMap<_, _> = rows.iter().map(|(row, parent)| (row.hash, (row.id, *parent))).collect();
    let find = |number| saved.get(&hash(number)).with_context(|| format!("it lacks {}", key(number)));
    for &number in due {
        let parent = parent(number).map(find).transpose()?.map(|&(id, _)| id);
        ensure!(find(number)?.1 == parent, "{} has another parent", key(number));
    }
    Ok(())
}

#[test]
fn a_node_that_is_lost_repeated_changed_or_moved_is_noticed() {
    let row =
        |number| (Row { depth: 0, id: u64::from(number), hash: hash(number) }, parent(number).map(Id::from));
    let holds = |change: fn(&mut Vec<(Row, Option<Id>)>)| {
        let mut rows = Vec::from_iter((0..20).map(row));
        change(&mut rows);
        compare(&rows, &(0..20).collect()).is_ok()
    };
    assert!(holds(|rows| rows.reverse()));
    assert!(!holds(|rows| rows.truncate(19)));
    assert!(!holds(|rows| rows.push(rows[19])));
    assert!(!holds(|rows| rows[19].0.hash += 1));
    assert!(!holds(|rows| rows[19].1 = None));
}
