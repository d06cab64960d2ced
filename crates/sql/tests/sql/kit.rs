//! Small trees, and answers as text.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use rootline_sql::arrow::util::display::{ArrayFormatter, FormatOptions};
use rootline_sql::{Answer, Error, Limits, query};

use crate::tree::{Tree, event};

pub const LIMITS: Limits =
    Limits { memory: 1 << 30, time: Duration::from_secs(3600), parallelism: NonZeroUsize::new(4).unwrap() };

/// ```text
/// 1 [fault, step]
/// ├─ 2 []
/// │  ├─ 3 [fault, crash]
/// │  └─ 4 [pass]
/// └─ 2^64 - 1 [crash]
/// ```
pub fn small() -> Arc<Tree> {
    let mut tree = Tree::new(2);
    let first =
        vec![event("fault", Some(1), r#"{"type": "pause", "ms": 300}"#), event("step", Some(2), "text")];
    let root = tree.add(1, None, first);
    let fork = tree.add(2, Some(root), vec![]);
    let third =
        vec![event("fault", Some(4), r#"{"type": "cut", "ms": 2500}"#), event("crash", Some(8), [0xff])];
    tree.add(3, Some(fork), third);
    tree.add(4, Some(fork), vec![event("pass", None, "")]);
    tree.add(u64::MAX, Some(root), vec![event("crash", Some(16), "boom")]);
    Arc::new(tree)
}

/// One path, whose ids fall. Each node has a `step` whose time is its depth.
pub fn chain(nodes: u64) -> Arc<Tree> {
    let mut tree = Tree::new(8192);
    (0..nodes).fold(None, |parent, depth| {
        Some(tree.add(nodes - depth, parent, vec![event("step", Some(depth as i64), "")]))
    });
    Arc::new(tree)
}

/// Each row is its values with spaces between them.
pub async fn rows(tree: &Arc<Tree>, text: &str) -> Vec<String> {
    lines(&query(tree.clone(), text, LIMITS).await.unwrap_or_else(|error| panic!("{text}\n{error}")))
}

pub fn lines(answer: &Answer) -> Vec<String> {
    let (options, mut lines) = (FormatOptions::new().with_null("null"), Vec::new());
    for batch in &answer.batches {
        let columns = batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options).unwrap());
        let columns: Vec<_> = columns.collect();
        for row in 0..batch.num_rows() {
            lines.push(
                columns.iter().map(|column| column.value(row).to_string()).collect::<Vec<_>>().join(" "),
            );
        }
    }
    lines
}

pub fn sorted(rows: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut rows: Vec<String> = rows.into_iter().collect();
    rows.sort();
    rows
}

/// Runs each query on the small tree. `;` separates the rows that are expected, and an error is expected by its start.
pub async fn check(cases: &[(&str, &str)]) {
    let mut wrong = String::new();
    for (text, expected) in cases {
        println!("{text:.200}");
        let (found, is_right) = match query(small(), text, LIMITS).await {
            Ok(answer) => (lines(&answer).join("; "), lines(&answer).join("; ") == *expected),
            Err(error) => {
                let prefix = if matches!(error, Error::Internal(_)) { "bug" } else { "error" };
                let found = format!("{prefix}: {error}");
                (found.clone(), expected.starts_with("error: ") && found.starts_with(expected))
            }
        };
        if !is_right {
            wrong += &format!("{text:.300}\n  expected: {expected}\n  found:    {found:.500}\n");
        }
    }
    assert!(wrong.is_empty(), "{wrong}");
}
