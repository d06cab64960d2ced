//! A query reaches only its tree, keeps to its limits, and is told where it is wrong.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootline_sql::{Error, Limits, query};

use crate::kit::{LIMITS, chain, check, small};
use crate::tree::{Tree, event};

const ENDLESS: &str =
    "WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM r) SELECT count(*) FROM r";

#[tokio::test]
async fn a_query_is_one_select_on_its_tree() {
    let only_select = "error: line 1, column 1: a query must be one SELECT";
    check(&[
        ("", "error: a query must be one SELECT"),
        ("SET datafusion.execution.batch_size = 1", only_select),
        ("SHOW TABLES", only_select),
        ("EXPLAIN SELECT 1", only_select),
        ("DROP TABLE nodes", only_select),
        ("DELETE FROM nodes", only_select),
        ("INSERT INTO nodes SELECT * FROM nodes", only_select),
        ("WITH a AS (SELECT 1) INSERT INTO nodes SELECT * FROM nodes", only_select),
        ("CREATE EXTERNAL TABLE t STORED AS CSV LOCATION 'Cargo.toml'", only_select),
        ("COPY nodes TO 'nodes.csv'", only_select),
        ("SELECT 1; SELECT 2", "error: line 1, column 11: a query must be one SELECT"),
        ("SELECT * INTO t FROM nodes", "error: line 1, column 1: a query cannot write"),
        ("SELECT * FROM 'Cargo.toml'", "error: there is no table"),
        ("SELECT * FROM read_csv('Cargo.toml')", "error: line 1, column 15: there is no table"),
        ("SELECT * FROM information_schema.df_settings", "error: line 1, column 15: there is no table"),
        ("SELECT * FROM nodes TABLESAMPLE (10 PERCENT)", "error: line 1, column 1: there is no TABLESAMPLE"),
        ("SELECT @@version", "error: "),
    ])
    .await;
}

#[tokio::test]
async fn an_error_names_its_place() {
    check(&[
        ("SELECT id,\n  kinds FROM events", "error: line 2, column 3: No field named kinds"),
        ("SELECT 'é', nope(id) FROM nodes", "error: line 1, column 13: Invalid function 'nope'"),
        ("SELECT * FROM event", "error: line 1, column 15: there is no table"),
        ("SELECT id FROM nodes a, nodes b", "error: line 1, column 8: Ambiguous"),
        ("SELECT kind, count(*) FROM events", "error: line 1, column 8: "),
        ("SELECT sum(nope) OVER path FROM events", "error: line 1, column 12: No field named nope"),
        (
            "SELECT sum(kind) OVER path FROM events",
            "error: line 1, column 8: sum does not take (Utf8). An argument",
        ),
        (
            "SELECT 1, avg(body->>'ms') FROM events",
            "error: line 1, column 11: avg does not take (Utf8). An argument",
        ),
        ("SELECT depth + kind FROM events", "error: line 1, column 8: "),
        (
            "SELECT * FROM (SELECT a, b FROM (SELECT id, (1 + ) FROM nodes))",
            "error: line 1, column 50: Expected: an expression",
        ),
        ("SELECT count(*) OVER paths FROM events", "error: line 1, column 8: there is no window paths"),
        ("SELECT (1 + ) FROM nodes", "error: line 1, column 13: Expected"),
        ("SELECT id FROM nodes WHERE", "error: line 1, column 27: Expected"),
        ("SELECT id FROM nodes a b", "error: line 1, column 24: b is not expected"),
        ("SELECT\n'open", "error: line 2, column 1: Unterminated"),
        ("SELECT body::int FROM under(18446744073709551615)", "error: Cast error: Cannot cast string 'boom'"),
    ])
    .await;
}

#[tokio::test]
async fn a_text_that_is_too_large_to_plan_is_refused() {
    let doubling: String = (1..40)
        .map(|at| format!(", t{at} AS (SELECT * FROM t{0} UNION ALL SELECT * FROM t{0})", at - 1))
        .collect();
    let stacked: String = (0..40)
        .map(|at| format!(", t{} AS (SELECT id FROM t{at} QUALIFY count(*) OVER path > 0)", at + 1))
        .collect();
    let ids: Vec<String> = (0..5000).map(|id| id.to_string()).collect();
    check(&[
        (&format!("SELECT {}1{}", "(".repeat(1000), ")".repeat(1000)), "error: line 1, column "),
        (&format!("{}SELECT 1{}", "SELECT * FROM (".repeat(500), ")".repeat(500)), "error: line 1, column "),
        (
            &format!("SELECT 1{}", "+1".repeat(3990)),
            "error: line 1, column 1: an expression is nested too deeply",
        ),
        (
            &format!("SELECT 1{}", "+1".repeat(100_000)),
            "error: line 1, column 8007: a query may have 4000 words",
        ),
        (&format!("SELECT 1{}", " ".repeat(300_000)), "error: a query may have 256 KiB"),
        (
            &format!("WITH t0 AS (SELECT 1){doubling} SELECT * FROM t39"),
            "error: line 1, column 363: a query may read tables",
        ),
        (
            &format!("SELECT count(*) FROM (SELECT 1{})", " UNION SELECT 1".repeat(1900)),
            "error: line 1, column 1: a query may have 128 SELECTs",
        ),
        (&format!("SELECT 1::int{}", "[]".repeat(1900)), "error: line 1, column 142: a query may have"),
        (&format!("SELECT NULL::int{} IS NULL", "[]".repeat(64)), "true"),
        (&format!("SELECT max(depth{}) FROM nodes", " + depth".repeat(120)), "242"),
        (&format!("SELECT count(*) FROM (SELECT 1{})", " UNION SELECT 1".repeat(120)), "1"),
        (&format!("SELECT count(*) FROM nodes WHERE id IN ({})", ids.join(", ")), "4"),
        (&format!("{}SELECT 1{}", "SELECT * FROM (".repeat(20), ")".repeat(20)), "1"),
        (&format!("WITH t0 AS (SELECT id FROM nodes){stacked} SELECT count(*) FROM t40"), "5"),
        (
            &format!("SELECT 1 FROM nodes GROUP BY CUBE (depth{})", ", id".repeat(30)),
            "error: line 1, column 1: CUBE and ROLLUP",
        ),
        ("SELECT repeat('x', 1000000)", "error: line 1, column 8: Invalid function"),
    ])
    .await;
}

#[tokio::test]
async fn a_query_that_needs_too_much_memory_is_refused() {
    let mut wide = Tree::new(100);
    let root = wide.add(0, None, vec![event("step", None, vec![b'x'; 1 << 20])]);
    (1..1000).for_each(|id| _ = wide.add(id, Some(root), vec![event("step", None, "")]));
    let (deep, wide, limits) = (chain(200_000), Arc::new(wide), Limits { memory: 8 << 20, ..LIMITS });
    for (tree, text) in [
        (&deep, "SELECT a.id FROM nodes a, nodes b"),
        (&deep, "SELECT * FROM events ORDER BY time % 7, id"),
        (&deep, "SELECT max(n) FROM (SELECT count(*) OVER path AS n FROM nodes)"),
        (
            &deep,
            "SELECT max(cardinality(ids)) FROM (SELECT array_agg(id) OVER path AS ids FROM nodes WHERE depth < 5000)",
        ),
        (&deep, "SELECT cardinality(array_agg(a.id)) FROM nodes a, nodes b"),
        (&wide, "SELECT max(length(first)) FROM (SELECT first_value(body) OVER path AS first FROM events)"),
        (
            &wide,
            "WITH RECURSIVE r AS (SELECT 'x' AS s UNION ALL SELECT s || s FROM r) SELECT count(s) FROM r",
        ),
    ] {
        let error = query(tree.clone(), text, limits).await.map(|_| ()).expect_err(text);
        assert!(error.to_string().starts_with("the query needs more than the 8 MiB"), "{text}: {error}");
    }
    for text in [
        "SELECT depth % 7, count(*) FROM events GROUP BY 1 ORDER BY 1",
        "SELECT sum(time) OVER path FROM events WHERE depth < 10000",
    ] {
        query(deep.clone(), text, limits).await.expect(text);
    }
}

#[tokio::test]
async fn a_query_that_would_never_end_is_refused() {
    let limits = Limits { time: Duration::from_millis(300), ..LIMITS };
    for (tree, text) in [
        (small(), ENDLESS),
        (chain(50_000), "SELECT max(a.depth + b.depth + c.depth) FROM nodes a, nodes b, nodes c"),
    ] {
        assert!(matches!(query(tree, text, limits).await, Err(Error::Time { .. })), "{text}");
    }
}

#[tokio::test]
async fn a_query_stops_when_its_caller_leaves() {
    let tree = small();
    let text =
        "WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT n FROM r, under(4)) SELECT count(*) FROM r";
    let running = tokio::spawn(query(tree.clone(), text, LIMITS));
    while tree.reads.load(Relaxed) < 3 {
        assert!(!running.is_finished());
        tokio::task::yield_now().await;
    }
    running.abort();
    // Each of its tasks holds the snapshot.
    while Arc::strong_count(&tree) > 1 {
        tokio::task::yield_now().await;
    }
}
