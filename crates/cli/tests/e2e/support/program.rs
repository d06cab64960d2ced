//! Runs the command line.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use serde_json::{Value, json};
use tokio::process::Command;
use tokio::time::timeout;

use super::PATIENCE;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_rootline");

pub struct Program {
    url: String,
    dir: PathBuf,
    /// The folder of the cache of paths.
    pub(super) cache: Option<PathBuf>,
}

pub struct Ended {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Program {
    pub fn new(url: &str, dir: &Path) -> Program {
        Program { url: url.into(), dir: dir.into(), cache: None }
    }

    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(PROGRAM);
        command
            .args(args)
            .current_dir(&self.dir)
            .env_clear()
            .env("ROOTLINE_URL", &self.url)
            .envs(self.cache.iter().map(|folder| ("ROOTLINE_PATH_CACHE", folder)))
            .env("TMPDIR", &self.dir);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        command
    }

    pub async fn run(&self, args: &[&str]) -> Ended {
        Ended::of(&mut self.command(args)).await
    }

    /// The output of a command that must succeed.
    pub async fn ok(&self, args: &[&str]) -> String {
        let ended = self.run(args).await;
        assert_eq!(ended.code, Some(0), "{args:?}: {}", ended.stderr);
        ended.stdout
    }

    pub async fn json(&self, args: &[&str]) -> Value {
        serde_json::from_str(&self.ok(&[args, &["--format", "json"]].concat()).await).unwrap()
    }

    /// The path to the node with this key, as `[key, [[kind, time, body], ...]]` for each node.
    pub async fn content(&self, tree: &str, key: &str) -> Value {
        let path = self.json(&["path", tree, "--key", key]).await;
        let event = |event: &Value| {
            json!([event["kind"], event["time"], event.get("body").or(event.get("body_base64"))])
        };
        let node = |node: &Value| {
            json!([node["key"], Value::from_iter(node["events"].as_array().unwrap().iter().map(event))])
        };
        path["nodes"].as_array().unwrap().iter().map(node).collect()
    }

    /// Checks that a command ends with `code`, prints no result, and says each of `words`.
    pub async fn fails(&self, args: &[&str], code: i32, words: &[&str]) {
        let Ended { code: found, stdout, stderr } = self.run(args).await;
        assert_eq!((found, &*stdout), (Some(code), ""), "{args:?}: {stderr}");
        assert!(words.iter().all(|word| stderr.contains(word)), "{args:?} should say {words:?}: {stderr}");
    }
}

impl Ended {
    pub async fn of(command: &mut Command) -> Ended {
        let output = timeout(PATIENCE, command.output()).await.expect("the command hangs").unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Ended { code: output.status.code(), stdout, stderr }
    }
}
