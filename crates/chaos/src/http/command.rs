//! Paths from the command line and from Python, which brings in the project's clients with their retries, their
//! choice of node and their caches. The leaves must be saved, in a tree that stays. Of a filter, only the kinds are sent.

use std::path::Path;
use std::process::Stdio;

use anyhow::Context;
use bytes::Bytes;
use rand::seq::IndexedRandom;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdout, Command};

use super::{Api, arrow, json};
use crate::audit::RETRYABLE;
use crate::content::Id;
use crate::history::{Call, Entry, Format, Micros, Op, Outcome, PathQuery, PathReply, Problem, Reply};
use crate::questions::{Answer, Nodes, Paging, Question};
use crate::rows::{Row, stretches};
use crate::tokens::Right;

type Rows = Vec<(Row, Option<Id>)>;

/// One process for the whole run, so that it holds paths.
pub struct Python {
    process: Child,
    answers: BufReader<ChildStdout>,
}

impl Api {
    /// Runs `rootline path`, or `rootline paths` for several leaves.
    pub async fn paths_by_command(
        &self,
        tree: &str,
        leaves: Vec<Id>,
        query: PathQuery,
    ) -> anyhow::Result<()> {
        let (format, is_union) = (["json", "jsonl", "parquet"][rand::random_range(0..3)], leaves.len() > 1);
        let options = [
            query.filter.kinds.as_ref().map(|kinds| format!("--kinds={}", kinds.join(","))),
            query.from_depth.map(|depth| format!("--from-depth={depth}")),
            query.to_depth.map(|depth| format!("--to-depth={depth}")),
            Some(format!("--nodes={}", if query.matching_only { "matching" } else { "all" })),
            query.last.map(|rows| format!("--last={rows}")),
        ];
        let mut command = self.client_command(&std::env::current_exe()?, Right::Read);
        command.args(if is_union { ["paths", tree, "--ids"] } else { ["path", tree, "--id"] });
        command.args(leaves.iter().map(Id::to_string)).args(["--retry-for=3", "--format", format]);
        let start = self.start_time();
        let output = command.args(options.iter().flatten()).stdin(Stdio::null()).output().await?;
        let (said, printed) =
            (String::from_utf8_lossy(&output.stderr).into_owned(), Bytes::from(output.stdout));
        let rows = match (output.status.code(), format) {
            (Some(0), "json") => json::decode_rows(&printed).map_err(malformed),
            (Some(0), "jsonl") => json::decode_lines(&printed).map_err(malformed),
            (Some(0), _) => arrow::decode_parquet(printed, is_union).map_err(malformed),
            (Some(RETRYABLE), _) => Err(Problem::Transport(said)),
            (Some(1), _) => Err(Problem::Final(said)),
            _ => Err(Problem::Malformed(said)),
        };
        self.record_paths(start, tree, leaves, query, rows);
        Ok(())
    }

    pub fn start_python(&self, interpreter: &Path, tree: &str) -> anyhow::Result<Python> {
        let mut command = self.client_command(interpreter, Right::Read);
        command.args(["-c", include_str!("reader.py"), tree]);
        let process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut process = process.with_context(|| format!("cannot run {}", interpreter.display()))?;
        Ok(Python { answers: BufReader::new(process.stdout.take().expect("it is piped")), process })
    }

    pub async fn path_by_python(
        &self,
        python: &mut Python,
        tree: &str,
        leaf: Id,
        query: PathQuery,
    ) -> anyhow::Result<()> {
        let PathQuery { matching_only, from_depth, to_depth, last, .. } = query;
        let question = json!({
            "leaf": leaf, "kinds": query.filter.kinds, "matching_only": matching_only,
            "from_depth": from_depth, "to_depth": to_depth, "last": last,
        });
        let (start, mut head) = (self.start_time(), String::new());
        python
            .process
            .stdin
            .as_mut()
            .expect("it is piped")
            .write_all(format!("{question}\n").as_bytes())
            .await?;
        python.answers.read_line(&mut head).await?;
        let (verdict, length) = head.trim().split_once(' ').context("the Python reader has ended")?;
        let mut body = vec![0; length.parse()?];
        python.answers.read_exact(&mut body).await?;
        let rows = match verdict {
            "path" => arrow::decode_rows(&body, false).map_err(malformed),
            "retry" => Err(Problem::Transport(String::from_utf8(body)?)),
            _ => Err(Problem::Final(String::from_utf8(body)?)),
        };
        self.record_paths(start, tree, vec![leaf], query, rows);
        Ok(())
    }

    pub fn client_command(&self, program: &Path, right: Right) -> Command {
        let urls = Vec::from_iter(self.urls.choose_multiple(&mut rand::rng(), 2).cloned()).join(",");
        let mut command = Command::new(program);
        command.env("ROOTLINE_URL", urls).kill_on_drop(true);
        command.envs(self.tokens.with(right).map(|token| ("ROOTLINE_TOKEN", token)));
        command
    }

    fn record_paths(
        &self,
        start: Micros,
        tree: &str,
        leaves: Vec<Id>,
        query: PathQuery,
        rows: Result<Rows, Problem>,
    ) {
        let (call, reply) = if let [leaf] = leaves[..] {
            let reply = |rows: Rows| {
                let rows = Vec::from_iter(rows.into_iter().map(|(row, _)| row));
                Reply::Path(PathReply { stretches: stretches(&rows), headers: Default::default() })
            };
            (Call::Path { leaf, query }, rows.map(reply))
        } else {
            let question = Question::Paths { leaves, by_keys: false, query };
            let reply = rows.map(|rows| Reply::Across(Answer::Nodes(Nodes::of(rows))));
            (Call::Ask { question, paging: Paging::default() }, reply)
        };
        self.recorder.record(&Entry::Op(Op {
            start,
            end: self.end_time(),
            first_try: None,
            url: "a client's choice".into(),
            tree: tree.into(),
            format: Format::Command,
            call,
            outcome: reply.map_or_else(Outcome::Unknown, Outcome::Ok),
            receipt: None,
        }));
    }
}

fn malformed(error: anyhow::Error) -> Problem {
    Problem::Malformed(format!("{error:#}"))
}
