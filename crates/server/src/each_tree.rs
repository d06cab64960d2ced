//! What the commands share that go through many trees.

use std::io::{Write, stderr, stdout};

use futures::{StreamExt, stream};
use rootline_engine::{Environment, has_tree};
use rootline_protocol::{Code, Error, copies_tree};

/// Each with its tree.
pub type Failures<'a> = Vec<(&'a String, anyhow::Error)>;

/// Does the `work` for so many trees `at_once`. One that fails does not stop the others.
pub async fn with_each<'a, F: Future<Output = anyhow::Result<()>>>(
    trees: &'a [String],
    at_once: usize,
    done: &str,
    work: impl Fn(&'a str) -> F,
) -> anyhow::Result<()> {
    sum_up(failures_among(trees, at_once, done, work).await, trees.len(), done)
}

/// The same, for work that has a further step.
pub async fn failures_among<'a, F: Future<Output = anyhow::Result<()>>>(
    trees: &'a [String],
    at_once: usize,
    done: &str,
    work: impl Fn(&'a str) -> F,
) -> Failures<'a> {
    let mut outcomes = stream::iter(Vec::from_iter(trees.iter().map(|tree| work(tree)))).buffered(at_once);
    let mut failures = Vec::new();
    for tree in trees {
        if let Some(Err(error)) = outcomes.next().await {
            let _unprinted = writeln!(stderr(), "{tree} was not {done}: {:?}", format!("{error:#}"));
            failures.push((tree, error));
        }
    }
    failures
}

/// The exit code says "try again" only if that may cure them all.
pub fn sum_up(failures: Failures, trees: usize, done: &str) -> anyhow::Result<()> {
    let summary = format!("{} of {trees} trees were not {done}", failures.len());
    let worst = failures.into_iter().map(|(_, error)| error).min_by_key(may_pass);
    worst.map_or(Ok(()), |error| Err(error.context(summary)))
}

pub fn may_pass(error: &anyhow::Error) -> bool {
    code(error).is_some_and(Code::is_retryable)
}

/// For a tree that was listed, and not named. It may have been dropped since.
pub fn unless_gone(outcome: anyhow::Result<()>) -> anyhow::Result<()> {
    match outcome {
        Err(error) if code(&error) == Some(Code::UnknownTree) => {
            let _unprinted = writeln!(stderr(), "left out: {error}");
            Ok(())
        }
        outcome => outcome,
    }
}

/// The tree that holds this one's records of copies, if the store has it.
pub async fn records_of(environment: &Environment, tree: &str) -> anyhow::Result<Option<String>> {
    let Some(name) = copies_tree(tree) else { return Ok(None) };
    Ok(has_tree(environment.clone(), &name).await?.then_some(name))
}

/// A closed pipe must neither end the work nor decide the exit code.
pub fn say(line: String) {
    let _unprinted = writeln!(stdout(), "{line}");
}

pub fn code(error: &anyhow::Error) -> Option<Code> {
    error.downcast_ref::<Error>().map(|error| error.code)
}
