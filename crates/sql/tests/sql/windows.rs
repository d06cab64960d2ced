//! Windows in the places and shapes that the random queries leave out.

use rootline_sql::query;

use crate::kit::{LIMITS, chain, check, rows, small};

#[tokio::test]
async fn a_window_works_wherever_its_rows_keep_their_id() {
    check(&[
        ("SELECT count(*) OVER subtree, lag(id) OVER path FROM nodes ORDER BY id", "5 null; 3 1; 1 2; 1 2; 1 1"),
        ("SELECT sum(count(*)) OVER path FROM events GROUP BY id ORDER BY id", "2; 4; 3; 3"),
        ("SELECT id FROM nodes ORDER BY count(*) OVER subtree DESC LIMIT 2", "1; 2"),
        ("SELECT count(*) OVER subtree FROM nodes ORDER BY depth LIMIT 1 OFFSET 0", "5"),
        ("SELECT DISTINCT count(*) OVER subtree FROM nodes ORDER BY count(*) OVER subtree", "1; 3; 5"),
        ("SELECT parent AS id, count(*) OVER PATH AS n FROM nodes QUALIFY n = 3", "2 3; 2 3"),
        ("SELECT id, count(*) OVER path FROM events QUALIFY kind = 'pass' OR time = 8 ORDER BY id", "3 4; 4 3"),
        ("SELECT row_number() OVER (ORDER BY time) + 1 AS n FROM events QUALIFY time = 8", "5"),
        ("SELECT count(*) OVER path, rank() OVER (ORDER BY id), count(*) OVER subtree FROM nodes WHERE id < 4 ORDER BY 2", "1 1 3; 2 2 2; 3 3 1"),
        ("SELECT count(kind) OVER path FROM events RIGHT JOIN nodes USING (id) ORDER BY 1", "1; 2; 2; 3; 3; 3; 4"),
        ("SELECT count(*) OVER subtree FROM (SELECT parent AS id FROM nodes WHERE depth > 0) ORDER BY 1", "2; 2; 4; 4"),
        ("SELECT count(*) OVER subtree FROM (VALUES (1), (4)) t(id) ORDER BY id", "2; 1"),
        ("SELECT id FROM nodes WHERE id IN (SELECT count(*) OVER subtree FROM nodes) ORDER BY id", "1; 3"),
        ("SELECT sum(depth + (SELECT max(depth) FROM nodes)) OVER path FROM nodes WHERE id < 4 ORDER BY id", "2; 5; 9"),
        ("SELECT sum(time) OVER (w ROWS 1 PRECEDING) FROM path_to(3) WINDOW v AS (path), w AS (v) ORDER BY time", "1; 3; 6; 12"),
        ("SELECT sum(time) OVER w FROM path_to(3) WINDOW w AS (ORDER BY time DESC) ORDER BY time", "15; 14; 12; 8"),
        ("SELECT count(*) OVER path FROM events WHERE kind = 'none'", ""),
        ("SELECT count(*) FROM (SELECT count(*) OVER path FROM events)", "6"),
    ])
    .await;
}

#[tokio::test]
async fn values_keep_their_types() {
    check(&[
        ("SELECT sum(time::decimal(9, 2)) OVER path, sum(time / 2.0) OVER path FROM path_to(1) ORDER BY seq", "1.00 0.5; 3.00 1.5"),
        ("SELECT avg(time::decimal(9, 2)) OVER subtree FROM path_to(1)", "1.500000; 1.500000"),
        ("SELECT max(committed) OVER subtree, max(id) OVER subtree FROM nodes ORDER BY id LIMIT 1", "1970-01-01T00:00:03Z 18446744073709551615"),
        ("SELECT array_agg(body->>'type') FILTER (WHERE kind = 'fault') OVER path FROM path_to(3) ORDER BY time DESC LIMIT 1", "[pause, cut]"),
        ("SELECT lag(kind, 1, 'none') OVER path, lag(time, 1, -time) OVER path FROM path_to(1) ORDER BY seq", "none -1; fault 1"),
        ("SELECT last_value(named_struct('k', [kind])) OVER path FROM under(4)", "{k: [pass]}"),
        ("SELECT count(NULL) OVER path, max(NULL) OVER path, lag(NULL) OVER path FROM under(4)", "0 null null"),
        ("SELECT sum(body::int) FILTER (WHERE kind = 'none') OVER subtree FROM path_to(1)", "null; null"),
        ("SELECT count(body::int) FILTER (WHERE kind = 'x') OVER path, max(body::int) FILTER (WHERE kind = 'x') OVER path FROM under(4)", "0 null"),
        ("SELECT sum(id) OVER path FROM nodes", "error: line 1, column 8: the sum is too large"),
    ])
    .await;
}

#[tokio::test]
async fn a_window_that_has_no_meaning_is_refused_at_its_place() {
    check(&[
        ("SELECT count(*) OVER path FROM (SELECT kind FROM events)", "error: line 1, column 8: path and subtree find a row's node by the column id"),
        ("SELECT 1,\n  count(*) OVER path FROM nodes a JOIN nodes b ON a.id = b.parent", "error: line 2, column 3: id is ambiguous"),
        ("SELECT count(*) OVER path FROM events a JOIN events b USING (id)", "error: line 1, column 8: seq is ambiguous"),
        ("SELECT count(*) OVER path FROM (SELECT kind AS id FROM events)", "error: line 1, column 8: id must be a whole number"),
        ("SELECT count(*) OVER path FROM (SELECT parent AS id FROM nodes)", "error: line 1, column 8: a row's id is null"),
        ("SELECT count(*) OVER path FROM (SELECT 9 AS id)", "error: there is no node 9"),
        ("SELECT lag(kind) OVER path FROM (SELECT id, kind FROM events)", "error: line 1, column 8: this needs the rows in order, but two of node 1"),
        ("SELECT count(*) OVER (path ROWS 1 PRECEDING) FROM events, (VALUES (1), (2))", "error: line 1, column 8: this needs the rows in order"),
        ("SELECT lag(id) OVER subtree FROM nodes", "error: line 1, column 8: subtree serves count"),
        ("SELECT rank() OVER path FROM nodes", "error: line 1, column 8: path serves count"),
        ("SELECT lag(id) FILTER (WHERE true) OVER path FROM nodes", "error: line 1, column 8: lag takes no FILTER"),
        ("SELECT lag(id, -1) OVER path FROM nodes", "error: line 1, column 8: lag's second argument"),
        ("SELECT lag(id) IGNORE NULLS OVER path FROM nodes", "error: line 1, column 8: path and subtree take no IGNORE NULLS"),
        ("SELECT count(DISTINCT id) OVER path FROM nodes", "error: line 1, column 8: path and subtree take no DISTINCT"),
        ("SELECT count(*) FILTER (WHERE depth) OVER path FROM nodes", "error: line 1, column 8: FILTER needs a condition"),
        ("SELECT count(*) OVER (path ORDER BY id) FROM nodes", "error: line 1, column 8: path and subtree take no ORDER BY"),
        ("SELECT count(*) OVER (subtree ROWS 1 PRECEDING) FROM nodes", "error: line 1, column 8: subtree takes no frame"),
        ("SELECT count(*) OVER (path RANGE 1 PRECEDING) FROM nodes", "error: line 1, column 8: the only frame"),
        ("SELECT count(*) OVER (path ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM nodes", "error: line 1, column 8: the only frame"),
        ("SELECT 1 FROM nodes WINDOW path AS (ORDER BY id)", "error: line 1, column 28: the window path is always defined"),
        ("SELECT id FROM nodes WHERE count(*) OVER path > 1", "error: line 1, column 28: "),
("SELECT sum(count(*) OVER path) FROM nodes", "error: line 1, column 12: a window cannot be used here"),
        (
            "SELECT id FROM nodes n WHERE 1 IN (SELECT count(*) OVER path FROM events e WHERE e.depth = n.depth)",
            "error: line 1, column 43: a subquery with path or subtree cannot use a column",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_column_without_a_name_is_named_as_it_was_written() {
    let answer =
        query(small(), "SELECT count(*) OVER path, body->>'type' FROM events", LIMITS).await.unwrap();
    let names: Vec<_> = answer.schema.fields().iter().map(|field| field.name()).collect();
    assert_eq!(names, ["count(*) OVER path", "body ->> 'type'"]);
}

#[tokio::test]
async fn a_sample_of_a_windows_results_does_not_change_them() {
    let text = "SELECT bool_and(n = depth + 1) FROM (SELECT depth, count(*) OVER path AS n FROM nodes) WHERE random() < 0.5";
    assert_eq!(rows(&chain(1000), text).await, ["true"]);
}

/// A pass that recursed would overflow its stack, and one that walked each row's path would take hours.
#[tokio::test]
async fn a_path_may_be_400_000_deep() {
    let text = "
        SELECT count(*) FROM (SELECT id FROM events
        QUALIFY sum(time) OVER path = depth * (depth + 1) / 2
            AND count(*) OVER subtree = 400000 - depth
            AND count(*) OVER (path PARTITION BY depth % 1000) = depth / 1000 + 1
            AND min(time) OVER (path ROWS 100000 PRECEDING) = greatest(depth - 100000, 0)
            AND lag(time, 200000, -1) OVER path = greatest(depth - 200000, -1)
            AND array_agg(time) FILTER (WHERE depth = 0) OVER path = [0])";
    assert_eq!(rows(&chain(400_000), text).await, ["400000"]);
}
