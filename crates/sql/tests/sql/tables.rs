//! The tables, what is pushed into their scans, and JSON.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rootline_sql::{Column, Error, Hints, Scan, Table, Within, query};

use crate::kit::{LIMITS, chain, check, rows, small};

#[tokio::test]
async fn the_tables_have_their_columns() {
    check(&[
        ("SELECT * FROM nodes WHERE id <= 2 ORDER BY id", "1 null 0 root 1970-01-01T00:00:01Z; 2 1 1 null 1970-01-01T00:00:02Z"),
        ("SELECT * FROM events WHERE time = 8", "3 2 2 null 1970-01-01T00:00:03Z 1 crash 8 null ff"),
        ("SELECT count(*) FROM nodes", "5"),
        ("SELECT count(*) FROM events WHERE kind = 'none'", "0"),
        ("SELECT count(*) FROM nodes WHERE committed > '1970-01-01T00:00:02Z'", "2"),
        ("SELECT kind FROM path_to(3) ORDER BY depth, seq", "fault; step; fault; crash"),
        ("SELECT kind FROM UNDER('2') ORDER BY id, seq", "fault; crash; pass"),
        ("SELECT count(*) FROM under(2), under(4)", "3"),
        ("SELECT a.id FROM path_to(3) a JOIN path_to(4) b USING (id, seq)", "1; 1"),
        ("SELECT count(*) FROM path_to(3) WHERE id NOT IN (SELECT id FROM path_to(4))", "2"),
        ("SELECT (SELECT count(*) FROM under(2)) AS a, (SELECT count(*) FROM under(4)) AS b", "3 1"),
        ("SELECT id FROM under(18446744073709551615)", "18446744073709551615"),
        ("SELECT count(*) FROM nodes WHERE id = 18446744073709551614", "0"),
        ("SELECT count(*) FROM nodes WHERE id IN (1, 18446744073709551614)", "1"),
        ("\u{feff}-- Saved by an editor.\r\nSELECT 1;\r\n", "1"),
        (
            "WITH RECURSIVE up AS (SELECT id, parent FROM nodes WHERE id = 3
                UNION ALL SELECT n.id, n.parent FROM nodes n JOIN up ON n.id = up.parent) SELECT id FROM up ORDER BY id",
            "1; 2; 3",
        ),
        ("SELECT * FROM under(9)", "error: there is no node 9"),
        ("SELECT * FROM under(2.5)", "error: line 1, column 15: under takes one node's id"),
        ("SELECT * FROM\n path_to(-1)", "error: line 2, column 2: path_to takes one node's id"),
        ("SELECT * FROM path_to(1, 2)", "error: line 1, column 15: path_to takes one node's id"),
        ("SELECT * FROM path_to(id => 1, 2)", "error: line 1, column 15: path_to takes one node's id"),
        ("SELECT * FROM nodes n, LATERAL under(n.id)", "error: line 1, column 32: under takes one node's id"),
    ])
    .await;
}

#[tokio::test]
async fn a_scan_reads_only_the_kinds_and_columns_that_are_needed() {
    use Column::*;
    for (text, within, kinds, columns) in [
        ("SELECT count(*) FROM events WHERE kind = 'crash'", Within::Tree, Some(&["crash"][..]), &[][..]),
        (
            "SELECT time FROM under(2) WHERE kind IN ('a', 'b', 'c', 'd')",
            Within::Under(2),
            Some(&["a", "b", "c", "d"]),
            &[Time],
        ),
        (
            "SELECT id FROM events WHERE kind = 'a' OR kind = 'b' AND time > 1",
            Within::Tree,
            Some(&["a", "b"]),
            &[Id, Kind, Time],
        ),
        ("SELECT id FROM events WHERE kind = 'a' OR time > 1", Within::Tree, None, &[Id, Kind, Time]),
        (
            "SELECT sum(time) OVER path FROM path_to(3) WHERE kind = 'a'",
            Within::PathTo(3),
            Some(&["a"]),
            &[Id, Seq, Time],
        ),
        ("SELECT count(*) OVER subtree FROM events", Within::Tree, None, &[Id]),
    ] {
        let tree = small();
        rows(&tree, text).await;
        let kinds = kinds.map(|kinds| kinds.iter().map(|kind| kind.to_string()).collect());
        let hints = Hints { seq_only_orders: true, only_counts: columns.is_empty(), ..Hints::default() };
        let expected =
            Scan { table: Table::Events, within, kinds, columns: columns.to_vec(), hints, steps: None };
        let scans =
            Vec::from_iter(tree.scans.lock().unwrap().drain(..).map(|scan| Scan { steps: None, ..scan }));
        assert_eq!(scans, [expected], "{text}");
    }
}

#[tokio::test]
async fn each_recipe_of_the_guide_reads_only_its_kinds_and_is_shared_by_other_nodes() {
    let guide = include_str!("../../../../docs/guides/sql.md").replace("1662223081711411872", "3");
    let recipes = Vec::from_iter(guide.split("```sql").skip(1).filter_map(|rest| rest.split("```").next()));
    assert_eq!(recipes.len(), 12);
    for recipe in recipes {
        let tree = small();
        rows(&tree, recipe).await;
        let scans = tree.scans.lock().unwrap();
        let is_narrow = |scan: &Scan| scan.kinds.is_some() && scan.steps.is_some();
        assert!(!scans.is_empty() && scans.iter().all(is_narrow), "{recipe}");
        assert!(
            scans.iter().all(|scan| scan.hints.seq_only_orders != recipe.contains("depth, seq")),
            "{recipe}"
        );
    }
}

async fn hints_of(text: &str) -> Hints {
    let tree = small();
    rows(&tree, text).await;
    tree.scans.lock().unwrap()[0].hints.clone()
}

#[tokio::test]
async fn a_scan_is_told_the_ids_and_the_text_that_every_row_must_have() {
    for (filter, ids, text) in [
        ("id = 3", Some(&[3][..]), None),
        ("id = '3' AND body LIKE 'a%long_er%'", Some(&[3]), Some("long")),
        ("id IN (3, 18446744073709551615)", Some(&[3, u64::MAX]), None),
        ("id IN (1, 2, 3, 4, 5) AND contains(body, 'a%')", Some(&[1, 2, 3, 4, 5]), Some("a%")),
        ("body = 'boom'", None, Some("boom")),
        ("id = 3 OR body LIKE '%a%'", None, None),
        ("id NOT IN (1, 2, 3, 4, 5) AND body NOT LIKE '%a%'", None, None),
        ("parent = 3 AND key LIKE '%a%' AND body ILIKE '%a%'", None, None),
        (r"body LIKE '%a\%b%'", None, None),
    ] {
        let hints = hints_of(&format!("SELECT depth FROM events WHERE {filter}")).await;
        let found = (hints.ids.map(Vec::from_iter), hints.contains);
        assert_eq!((found.0.as_deref(), found.1.as_deref()), (ids, text), "{filter}");
    }
}

#[tokio::test]
async fn a_scan_is_told_the_times_that_every_row_has() {
    for (filter, times, ids) in [
        ("time = 4", Some((4, 4)), "3"),
        ("time BETWEEN 2 AND 4", Some((2, 4)), "1 3"),
        ("2 < time AND time < 16 AND time <> 4", Some((3, 15)), "3"),
        ("time < 2 OR time IS NULL", None, "1 4"),
        ("depth <= time AND time < 1.5", None, "1"),
    ] {
        let text = format!("SELECT id FROM events WHERE {filter} ORDER BY id");
        assert_eq!(
            (hints_of(&text).await.times, rows(&small(), &text).await.join(" ")),
            (times, ids.into()),
            "{filter}"
        );
    }
}

#[tokio::test]
async fn only_plain_counts_come_from_totals() {
    for (text, only_counts, expected) in [
        ("SELECT count(*) FROM nodes", true, "5"),
        ("SELECT count(*), count(1) FROM events WHERE kind IN ('fault', 'pass')", true, "3 3"),
        (
            "SELECT kind, count(*) FROM events GROUP BY kind ORDER BY 1",
            true,
            "crash 2; fault 2; pass 1; step 1",
        ),
        ("SELECT DISTINCT kind FROM events ORDER BY 1", true, "crash; fault; pass; step"),
        ("SELECT count(time) FROM events", false, "5"),
        ("SELECT count(*) FILTER (WHERE kind < 'd') FROM events", false, "2"),
        ("SELECT count(*) FROM events WHERE kind <> 'pass'", false, "5"),
        ("SELECT count(*), min(kind) FROM events", false, "6 crash"),
        ("SELECT count(*) FROM events GROUP BY ROLLUP (kind) ORDER BY 1", false, "1; 1; 2; 2; 6"),
        (
            "SELECT count(*) FROM (SELECT body AS kind FROM events) GROUP BY kind ORDER BY 1 DESC LIMIT 1",
            false,
            "1",
        ),
    ] {
        let found = (hints_of(text).await.only_counts, rows(&small(), text).await.join("; "));
        assert_eq!(found, (only_counts, expected.into()), "{text}");
    }
}

#[tokio::test]
async fn other_nodes_filter_project_and_add_up_unless_a_subquery_decides() {
    for (text, is_reduced, expected) in [
        (
            "SELECT time % 2, count(*), avg(depth) FROM events GROUP BY 1 ORDER BY 1",
            true,
            "0 15000 14999.0; 1 15000 15000.0",
        ),
        (
            "SELECT count(DISTINCT time % 7), median(time) FROM events WHERE time % 1000 = 1",
            true,
            "7 14501.0",
        ),
        ("SELECT first_value(depth ORDER BY id), last_value(depth ORDER BY id) FROM nodes", true, "29999 0"),
        (
            "SELECT array_agg(time ORDER BY id) FROM events WHERE time % 9000 = 0",
            true,
            "[27000, 18000, 9000, 0]",
        ),
        ("SELECT depth FROM nodes ORDER BY abs(depth - 9000), depth LIMIT 2 OFFSET 1", true, "8999; 9001"),
        ("SELECT depth FROM nodes WHERE depth % 20000 = 10000 LIMIT 1", true, "10000"),
        ("SELECT max(depth) FROM nodes WHERE committed < now()", true, "29999"),
        (
            "SELECT depth FROM nodes WHERE depth * 9000 = (SELECT 9000 * 9000 + count(*) FROM events WHERE kind = '')",
            false,
            "9000",
        ),
    ] {
        let tree = chain(30_000);
        let found = (rows(&tree, text).await.join("; "), tree.reduced.load(Relaxed) > 0);
        assert_eq!(found, (expected.into(), is_reduced), "{text}");
    }
}

#[tokio::test]
async fn seq_is_exact_wherever_a_query_could_see_its_value() {
    for (text, only_orders) in [
        ("SELECT id, count(*) OVER path FROM events", true),
        ("WITH e AS (SELECT id, seq, time FROM events) SELECT lag(time) OVER path FROM e", true),
        ("SELECT max(n) FROM (SELECT *, count(*) OVER path AS n FROM events)", true),
        ("SELECT * FROM events", false),
        ("SELECT seq AS s FROM events", false),
        ("SELECT s FROM (SELECT id, seq FROM events) AS e (id, s)", false),
        ("SELECT s FROM events AS e (a, b, c, d, f, s, g, h, i, j)", false),
        ("SELECT id FROM events WHERE seq = 1", false),
        ("SELECT id FROM events ORDER BY seq", false),
        ("SELECT count(*) FROM events GROUP BY seq", false),
        ("SELECT sum(seq) OVER path FROM events", false),
        ("SELECT count(*) FILTER (WHERE seq > 0) OVER path FROM events", false),
        ("SELECT count(*) OVER (path PARTITION BY seq) FROM events", false),
        ("SELECT count(*) FROM (SELECT DISTINCT seq FROM events)", false),
        ("SELECT n FROM (SELECT 1 AS n UNION ALL SELECT seq FROM events)", false),
        ("SELECT count(*) FROM (SELECT id, seq FROM events EXCEPT SELECT id, seq FROM under(2))", false),
        ("SELECT count(*) FROM events a JOIN events b USING (seq)", false),
        ("SELECT count(*) FROM (SELECT seq FROM events) a NATURAL JOIN (SELECT seq FROM under(2)) b", false),
        ("SELECT id FROM nodes WHERE depth IN (SELECT seq FROM events)", false),
        ("SELECT (SELECT seq FROM under(4)) AS s", false),
        ("SELECT id FROM events e WHERE EXISTS (SELECT 1 FROM nodes WHERE depth = e.seq)", false),
    ] {
        assert_eq!(hints_of(text).await.seq_only_orders, only_orders, "{text}");
    }
}

#[tokio::test]
async fn a_part_that_cannot_be_read_fails_the_query_with_its_own_error() {
    let mut tree = Arc::into_inner(chain(30_000)).unwrap();
    tree.lost = Some(20_000);
    let tree = Arc::new(tree);
    for text in [
        "SELECT count(parent) FROM nodes",
        "SELECT depth % 5, max(n) FROM (SELECT depth, count(*) OVER path AS n FROM events) GROUP BY 1",
    ] {
        let error = query(tree.clone(), text, LIMITS).await.unwrap_err();
        assert!(matches!(&error, Error::Snapshot(error) if error.is::<std::io::Error>()), "{error:?}");
    }
}

#[tokio::test]
async fn arrows_read_json_and_give_null_for_other_text() {
    check(&[
        ("SELECT body->>'type' FROM path_to(3) ORDER BY time", "pause; null; cut; null"),
        ("SELECT id FROM events WHERE body->>'ms' > 2000", "3"),
        ("SELECT DISTINCT body->>'type' FROM events ORDER BY body->>'type'", "cut; pause; null"),
        ("SELECT body->>'type', count(*) FROM events GROUP BY body->>'type' ORDER BY 1", "cut 1; pause 1; null 4"),
        (r#"SELECT '{"a": "x\n\u00e9"}'->'a', '{"a": "x\n\u00e9"}'->>'a'"#, "\"x\\n\\u00e9\" x\né"),
        (r#"SELECT ' { "a" : { "b" : [1 , 2.50, {"c": true}] } } '->'a'->'b'->2->>'c'"#, "true"),
        ("SELECT '[1 , 2.50 ]'->>1, '[1, 2]'->>(-2), '[1]'->>1, '[1]'->>(-2), '[1]'->>'0'", "2.50 1 null null null"),
        (r#"SELECT '{"a": null}'->'a' IS NULL, '{"a": null}'->>'a' IS NULL, '{"a": "null"}'->>'a' IS NULL"#, "false true false"),
        (r#"SELECT '{"id": 18446744073709551615123}'->>'id'"#, "18446744073709551615123"),
        (r#"SELECT '{"a": 1, "\u0061": 2}'->>'a'"#, "2"),
        (r#"SELECT '{"a": 1, "b'->>'a', '{"a": 1} x'->>'a', ''->>'a', '7'->>'a', NULL->>'a', '{}'->>NULL"#, "null null null null null null"),
        (r#"SELECT '{"pass": 1}'->>kind FROM under(4)"#, "1"),
        ("SELECT depth->>'a' FROM nodes", "error: ->> does not take (Int64, Utf8)"),
    ])
    .await;
}
