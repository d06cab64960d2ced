//! A path from `rootline path`, which brings in the project's client with its retries and its choice of node.

use std::process::Stdio;

use rand::seq::IndexedRandom;
use tokio::process::Command;

use super::{Api, json};
use crate::audit::RETRYABLE;
use crate::content::Id;
use crate::history::{Call, Entry, Format, Op, Outcome, PathQuery, PathReply, Problem, Reply};
use crate::rows::stretches;

impl Api {
    /// The leaf must be saved, in a tree that stays. Of the filter, only the kinds are passed on.
    pub async fn path_by_command(&self, tree: &str, leaf: Id, query: PathQuery) -> anyhow::Result<()> {
        let urls = Vec::from_iter(self.urls.choose_multiple(&mut rand::rng(), 2).cloned()).join(",");
        let options = [
            query.filter.kinds.as_ref().map(|kinds| format!("--kinds={}", kinds.join(","))),
            query.from_depth.map(|depth| format!("--from-depth={depth}")),
            query.to_depth.map(|depth| format!("--to-depth={depth}")),
            Some(format!("--nodes={}", if query.matching_only { "matching" } else { "all" })),
            query.last.map(|rows| format!("--last={rows}")),
        ];
        let mut command = Command::new(std::env::current_exe()?);
        command.args([
            "path",
            tree,
            "--id",
            &leaf.to_string(),
            "--format=json",
            "--retry-for=3",
            "--url",
            &urls,
        ]);
        command.args(options.iter().flatten()).envs(self.token.iter().map(|token| ("ROOTLINE_TOKEN", token)));
        let start = self.start_time();
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await?;
        let said = String::from_utf8_lossy(&output.stderr).into_owned();
        let outcome = match (output.status.code(), json::decode_page(&output.stdout)) {
            (Some(0), Ok(page)) => Outcome::Ok(Reply::Path(PathReply {
                stretches: stretches(&page.rows),
                headers: Default::default(),
            })),
            (Some(RETRYABLE), _) => Outcome::Unknown(Problem::Transport(said)),
            _ => Outcome::Unknown(Problem::Malformed(said)),
        };
        self.recorder.record(&Entry::Op(Op {
            start,
            end: self.end_time(),
            first_try: None,
            url: urls,
            tree: tree.into(),
            format: Format::Command,
            call: Call::Path { leaf, query },
            outcome,
            receipt: None,
        }));
        Ok(())
    }
}
