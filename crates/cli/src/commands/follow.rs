//! `rootline search --follow`

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rootline_client::{Client, Follower};
use rootline_protocol::{SearchQuery, limits};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::exit::{interruption, reader_leaves};
use crate::filter::{warn_if_thinned, warn_of_kinds};
use crate::output::{NodeFormat, OutputArgs, Shape, note};

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// After a signal, the time that the reader gets to take the rest of a page.
const LAST_PAGE: Duration = Duration::from_secs(2);

/// Prints matches until it is interrupted or has printed `limit` nodes. However it ends, it says how to go on.
pub async fn follow(
    client: &Client,
    tree: &str,
    query: SearchQuery,
    limit: Option<u32>,
    output: &OutputArgs,
) -> Result<()> {
    let is_stream =
        output.file().is_none() && !matches!(output.format(), NodeFormat::Json | NodeFormat::Parquet);
    ensure!(is_stream, "--follow prints text, jsonl or csv as it comes; to keep it, redirect it to a file");
    let mut follower = client.follow(tree, query).await?;
    let mut printer =
        Printer { tree, output, left: limit.map_or(usize::MAX, |limit| limit as usize), pages: 0 };
    let (interrupted, printed) = (interruption()?, watch::Sender::new(resumption(&follower)));
    tokio::spawn(end_if_stuck(interruption()?, printed.subscribe()));
    let ended = printer.run(&mut follower, &printed).await;
    // Ctrl-C reaches the reader too, which may end before the signal is seen here.
    if ended.is_err() && timeout(LAST_PAGE / 4, interrupted).await.is_ok() {
        bail!(cut_short(&printed.subscribe()));
    }
    let ended = ended?;
    if let Some(options) = resumption(&follower) {
        note(format!("Go on from here with{options}"));
    }
    Ok(ended?)
}

/// The options with which another run goes on.
fn resumption(follower: &Follower) -> Option<String> {
    let SearchQuery { since, cursor, .. } = follower.query();
    let option = |(name, token): (&str, &Option<String>)| Some(format!(" --{name} {}", token.as_ref()?));
    [("since", since), ("cursor", cursor)].into_iter().filter_map(option).reduce(|all, next| all + &next)
}

fn cut_short(printed: &watch::Receiver<Option<String>>) -> String {
    let again =
        printed.borrow().as_ref().map_or("Another run".into(), |options| format!("A run with{options}"));
    format!("interrupted in a page that the reader does not take. {again} prints it again.")
}

/// A write to a full pipe never looks at a signal, so this ends the process from the side.
async fn end_if_stuck(interrupted: impl Future<Output = ()>, printed: watch::Receiver<Option<String>>) {
    interrupted.await;
    sleep(LAST_PAGE).await;
    let message = format!("error: {}", cut_short(&printed));
    // Standard error may be the same pipe.
    timeout(LAST_PAGE / 4, tokio::task::spawn_blocking(|| note(message))).await.ok();
    std::process::exit(1)
}

struct Printer<'a> {
    tree: &'a str,
    output: &'a OutputArgs,
    left: usize,
    pages: u64,
}

impl Printer<'_> {
    /// The outer error is the output's, after which the follower is ahead of what was printed.
    async fn run(
        &mut self,
        follower: &mut Follower,
        printed: &watch::Sender<Option<String>>,
    ) -> Result<rootline_protocol::Result<()>> {
        let (mut interrupted, mut reader_left) = (pin!(interruption()?), pin!(reader_leaves()));
        let mut is_failing = false;
        let mut writer = self.output.open(Shape::FOREST, true)?;
        while self.left > 0 {
            let next = async {
                if is_failing {
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
                follower.page(self.left.min(limits::SEARCH_PAGE_NODES)).await
            };
            let page = tokio::select! {
                biased;
                () = &mut interrupted => break,
                gone = &mut reader_left => return Err(gone.into()),
                page = next => page,
            };
            let page = match page {
                Ok(page) => page,
                // A cluster that has never answered is more likely a wrong URL than an outage.
                Err(error) if error.is_retryable() && self.pages > 0 => {
                    if !std::mem::replace(&mut is_failing, true) {
                        note(format!("warning: {error}; still following, and nothing will be missed"));
                    }
                    continue;
                }
                Err(error) => return Ok(Err(error)),
            };
            if std::mem::take(&mut is_failing) {
                note("The cluster answers again.");
            }
            if self.pages == 0 {
                warn_of_kinds(self.tree, &page.unknown_kinds);
                warn_if_thinned(self.tree, page.thinned);
            }
            (self.left, self.pages) = (self.left - page.rows.len(), self.pages + 1);
            writer.write(vec![page.rows])?;
            printed.send_replace(resumption(follower));
        }
        Ok(Ok(()))
    }
}
