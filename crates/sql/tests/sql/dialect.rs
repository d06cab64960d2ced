//! What is refused, and the numbers that cannot be exact. `python/tests/test_sql_answers.py` checks what is answered.

use rootline_sql::query;

use crate::kit::{LIMITS, check, small};

#[tokio::test]
async fn a_clause_is_refused_at_its_place_and_never_ignored() {
    let cases = [
        (
            "SELECT 1 FROM nodes START WITH id = 3 CONNECT BY PRIOR parent = id",
            "21: there is no CONNECT BY. Use",
        ),
        ("SELECT 1 FROM events PREWHERE kind = 'crash'", "31: there is no PREWHERE. Use WHERE"),
        ("SELECT kind FROM events GROUP BY kind WITH ROLLUP", "1: there is no WITH after GROUP BY. Use"),
        ("SELECT 1 FROM nodes FOR UPDATE", "1: there is no FOR"),
        ("SELECT 1 FROM nodes SETTINGS a = 1", "1: there is no SETTINGS"),
        ("SELECT 1 FROM nodes WITH (nolock)", "15: there is no such clause after a table"),
        ("SELECT * ILIKE 'i%' FROM nodes", "8: there is no ILIKE"),
        ("SELECT 1 FROM nodes a JOIN nodes b", "28: there is no JOIN without ON"),
        ("SELECT 1 AS a UNION BY NAME SELECT 1 AS b", "29: there is no BY NAME. List"),
        ("SELECT id FROM nodes ORDER BY id FETCH FIRST 1 ROWS WITH TIES", "1: there is no such FETCH. Use"),
        ("SELECT count(1)(depth) FROM nodes", "8: there is no call with two lists"),
        ("SELECT abs(DISTINCT depth) FROM nodes", "8: there is no DISTINCT for this function"),
        ("SELECT abs(depth) FILTER (WHERE false) FROM nodes", "8: there is no FILTER for this function"),
        ("SELECT any_value(id ORDER BY id) FROM nodes", "8: there is no ORDER BY for this function"),
        ("SELECT sum(time) IGNORE NULLS OVER () FROM events", "8: there is no IGNORE NULLS"),
        ("SELECT depth ^ 2 FROM nodes", "8: there is no ^, which has two meanings. Use power"),
        ("SELECT key::varchar(2) FROM nodes", "8: there is no type VARCHAR(2). Use text"),
        ("SELECT 1_000", "8: there is no _ in a number"),
        ("SELECT array_sum([1])", "8: Invalid function 'array_sum'"),
        ("SELECT 1 FROM nodes n WHERE EXISTS (SELECT id FROM nodes a, nodes b)", "44: Ambiguous name id"),
        (
            "SELECT (SELECT max(n.id) FROM events LIMIT 1) FROM nodes n",
            "20: a subquery cannot use an aggregate of",
        ),
        (
            "SELECT (SELECT n.id) FROM nodes n GROUP BY depth",
            "16: a subquery cannot use a column that is not in",
        ),
        (
            "SELECT EXISTS (SELECT 1 FROM events WHERE id = n.id GROUP BY ROLLUP (kind)) FROM nodes n",
            "48: a subquery cannot use this column below ROLLUP",
        ),
        (
            "SELECT 1 FROM nodes a LEFT JOIN nodes b ON EXISTS (SELECT 1 WHERE a.id = b.id)",
            "67: a subquery cannot use both sides",
        ),
        (
            "WITH RECURSIVE r AS (SELECT 1 UNION SELECT 2 FROM r LIMIT 1) FROM r",
            "16: there is no such clause around",
        ),
        (
            "WITH RECURSIVE r AS (SELECT 1 UNION SELECT 2 WHERE 1 IN (FROM r)) FROM r",
            "63: there is no recursion in a subquery",
        ),
    ];
    let errors = cases.map(|(_, error)| format!("error: line 1, column {error}"));
    check(&Vec::from_iter(cases.iter().zip(&errors).map(|((text, _), error)| (*text, &**error)))).await;
}

#[tokio::test]
async fn a_whole_number_is_exact_or_an_error() {
    let rounded = "error: 18446744073709551615 would be rounded to a float";
    check(&[
        ("SELECT 9223372036854775807 + 1", "error: the result of + is too large"),
        ("SELECT -9223372036854775807 - depth FROM nodes", "error: the result of - is too large"),
        ("SELECT time * 4611686018427387904 FROM events", "error: the result of * is too large"),
        ("SELECT -(-9223372036854775807 - 1)", "error: the result of - is too large"),
        ("SELECT id + id FROM nodes", "error: the result of + is too large"),
        ("SELECT 1 << 64", "error: the result of << is too large"),
        ("SELECT sum(id) FROM nodes", "error: a sum is too large"),
        ("SELECT sum(9223372036854775807) OVER (ORDER BY id) FROM nodes", "error: a sum is too large"),
        ("SELECT sum('9e37'::decimal(38, 0)) FROM nodes", "error: a sum is too large"),
        ("SELECT sum(id::decimal(38, 0)) FROM nodes", "18446744073709551625"),
        ("SELECT sum(n) FROM (VALUES (9223372036854775807), (1), (-2)) t (n)", "9223372036854775806"),
        ("SELECT parent - id, id / 2 FROM nodes WHERE id = 3", "-1 1"),
        ("SELECT count(*) FROM nodes WHERE id = 18446744073709551614.0 OR id = 3.0", "1"),
        (
            "SELECT 9007199254740993 > 9007199254740992.5, 9007199254740993 > 9.007199254740992e15",
            "true true",
        ),
        ("SELECT id * 1.0 FROM nodes", rounded),
        ("SELECT coalesce(id, 0.5) FROM nodes", rounded),
        ("SELECT id FROM nodes UNION ALL SELECT 0.5", rounded),
        ("SELECT max(id::double) > 1e19, 1799590657418000000 / 1e9 > 0 FROM nodes", "true true"),
    ])
    .await;
}

#[tokio::test]
async fn a_value_that_cannot_be_given_is_an_error() {
    check(&[
        ("SELECT to_timestamp_millis(1799590657418000000) AS at", "error: at has a time beyond any calendar"),
        ("SELECT [from_unixtime(1799590657418000000)] AS at", "error: at has a time beyond any calendar"),
        (
            "SELECT (SELECT kind FROM events WHERE id = n.id) FROM nodes n",
            "error: a subquery that stands for a",
        ),
    ])
    .await;
}

#[tokio::test]
async fn what_would_be_misread_is_refused() {
    check(&[
        (
            "SELECT lag(id, NULL) OVER (ORDER BY id) FROM nodes",
            "error: lag's second argument must be a whole",
        ),
        ("SELECT (time / 1e9)::timestamp FROM events", "error: there is no cast of a float to a time. Use"),
        ("SELECT unnest(named_struct('a', 1, 'b', 2))", "error: there is no unnest of a struct. Use"),
        (
            "SELECT nullif(n, 9007199254740992.0) FROM (SELECT 9007199254740993 AS n)",
            "error: 9007199254740993 would be rounded",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_window_along_the_tree_keeps_fractions_and_has_one_zero() {
    check(&[
        ("SELECT lag(depth, 1, 1.5) OVER path FROM nodes WHERE depth = 0", "1.5"),
        ("SELECT sum(7::decimal(38, 0)) OVER path / 2 FROM nodes WHERE depth = 0", "3.5000"),
        ("SELECT count(*) OVER (subtree PARTITION BY round(depth / 10.0 - 0.05)) FROM nodes QUALIFY depth = 0", "5"),
    ])
    .await;
}

#[tokio::test]
async fn there_is_one_nan_and_it_is_greater_than_every_number() {
    check(&[
        ("SELECT depth / 0.0 < 0.5, -(depth / 0.0) > 'inf'::real FROM nodes WHERE depth = 0", "false true"),
        (
            "SELECT asin(2.0) = '-nan'::double, 1 % 0.0 > 1, array_min(['-nan', '1']::double[])",
            "true true 1.0",
        ),
        ("SELECT sum((depth - 0.5) / 0.0) > 0, min(depth / 0.0) FROM nodes", "true inf"),
        ("SELECT sum((depth - 0.5) / 0.0) OVER () > 0 FROM nodes LIMIT 1", "true"),
        ("SELECT sum((depth - 0.5) / 0.0) OVER subtree > 0 FROM nodes QUALIFY depth = 0", "true"),
    ])
    .await;
}

#[tokio::test]
async fn a_float_is_compared_exactly_with_any_other_number() {
    check(&[
        ("SELECT 0::decimal(10, 2) = 1e-20, 0::decimal(10, 2) < 1e-300, 1::decimal(3, 1) < 1e300", "false true true"),
        ("SELECT 0.1::decimal(38, 30) = 0.1, 0.1::decimal(2, 1) = 0.1::real, 0.1::decimal(38, 30)::double", "true true 0.1"),
        ("SELECT '0.10000000000000000001'::decimal(38, 30) > 0.1, 16777217 > 16777216::real", "true true"),
        ("SELECT 9007199254740993 = x, 9007199254740993 > x FROM (SELECT 9007199254740992::double AS x)", "false true"),
        ("SELECT CASE 9007199254740993 WHEN 9007199254740992::double THEN 1 END", "null"),
        ("SELECT x = 1e23, -x = -1e23, y = 1.2345678901234567e18 FROM (VALUES (1e23, 1.2345678901234567e18)) t (x, y)", "true true true"),
        ("SELECT count(*) FROM nodes n WHERE (SELECT id FROM nodes WHERE id = n.id) > 0.5", "5"),
        ("SELECT count(*) FROM nodes WHERE id IN (SELECT id::double FROM nodes)", "4"),
        ("SELECT count(*) FROM nodes WHERE (id, depth) NOT IN (SELECT id::double, depth FROM nodes)", "1"),
        ("SELECT id FROM nodes INTERSECT SELECT 2.0", "2"),
        (
            "SELECT (SELECT count(*) FROM nodes WHERE depth < x), (SELECT count(*) FROM nodes WHERE depth * 1::decimal(2, 1) < x)
            FROM (SELECT 0::int AS x UNION ALL SELECT 1e-20) ORDER BY x",
            "0 0; 1 1",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_number_among_floats_keeps_its_value_or_is_an_error() {
    let rounded = "error: 9007199254740993 would be rounded to a float";
    check(&[
        ("SELECT array_has([9007199254740993], 9007199254740992::double)", rounded),
        ("SELECT array_position([9007199254740992.0], 9007199254740993)", rounded),
        ("SELECT [9007199254740993] = [9007199254740992.0]", rounded),
        ("SELECT {'a': 9007199254740993} = {'a': 9007199254740992.0}", rounded),
        ("SELECT [9007199254740993, 0.5]", rounded),
        ("SELECT floor(9007199254740993)", rounded),
        ("SELECT nullif(9007199254740993, 9007199254740992.0)", rounded),
        ("SELECT greatest(9007199254740993, 0.5)", rounded),
        ("SELECT CASE WHEN true THEN 9007199254740993 ELSE 0.5 END", rounded),
        ("SELECT 9007199254740993 UNION SELECT 0.5", rounded),
        ("VALUES (9007199254740993), (0.5)", rounded),
        ("SELECT lag(9007199254740993, 1, 0.5) OVER ()", rounded),
        ("SELECT lag(depth / 2.0, 1, 9007199254740993) OVER path FROM nodes", rounded),
        ("SELECT lag(0.5, 1, 9007199254740993) OVER ()", "error: "),
        ("SELECT lag(1::decimal(5, 2), 1, 1234567.89) OVER ()", "1234567.890000000000000"),
        ("VALUES (1::decimal(3, 1)), (1e-20)", "error: 1e-20 would be rounded to a decimal"),
        ("SELECT greatest(0::decimal(3, 1), 1e-20), nullif(0::decimal(3, 1), 1e-20)", "1e-20 0.0"),
        ("SELECT [0::decimal(3, 1)] = [1e-20], lag(1::decimal(3, 1), 1, 1e-20) OVER ()", "false 1e-20"),
        ("SELECT 0.1::decimal(3, 1) AS x UNION SELECT 1e-20 ORDER BY x", "1e-20; 0.1"),
        ("SELECT coalesce(NULL::decimal(3, 1), 1234567.89)", "1234567.890000000000000"),
        ("SELECT [9007199254740993]::double[], sqrt(9007199254740993) > 0", "[9007199254740992.0] true"),
        (
            "SELECT round(9007199254740993), abs(9007199254740993), avg(9007199254740993) > 0",
            "9007199254740993 9007199254740993 true",
        ),
    ])
    .await;
}

#[tokio::test]
#[should_panic(expected = "returned a different number of rows")]
async fn open_array_positions_takes_a_batch_of_no_rows() {
    let text = "SELECT DISTINCT array_positions(array_sort(array_union([a.depth], [1])), 1)[1]
        FROM nodes a LEFT ANTI JOIN nodes b ON a.id >= b.id";
    check(&[(text, "")]).await;
}

#[tokio::test]
#[should_panic(expected = "at least one column")]
async fn open_a_random_sample_can_be_counted_without_its_columns() {
    check(&[("SELECT count(*) FROM (SELECT id FROM nodes ORDER BY random() LIMIT 2)", "2")]).await;
}

#[tokio::test]
async fn valid_json_keeps_its_fields() {
    let deep = format!(r#"SELECT '{{"a": {}{}, "b": 1}}'->>'b'"#, "[".repeat(50_000), "]".repeat(50_000));
    let long = format!(r#"SELECT '[{}, 1]'->>1"#, "9".repeat(5000));
    check(&[
        (&deep, "1"),
        (&long, "1"),
        (r#"SELECT '{"\udc00": "\ud83d", "b": 1}'->>'b'"#, "1"),
        (
            r#"SELECT '["a\ud83d", "\udc00\ud83d\ude00\ud83d\n"]'->>0, '["\udc00\ud83d\ude00!"]'->>0"#,
            "a� �😀!",
        ),
        ("SELECT '[' || 7 || ']'->>0, 'x' || body->>'ms' || '!' FROM path_to(1) WHERE seq = 0", "7 x300!"),
    ])
    .await;
}

#[tokio::test]
async fn the_columns_have_the_names_that_the_query_gives_them() {
    let text = r#"SELECT a.id, b.id, MAX(a.depth), count(*), 1 AS "N" FROM nodes a, nodes b GROUP BY 1, 2"#;
    let answer = query(small(), text, LIMITS).await.unwrap();
    let names = Vec::from_iter(answer.schema.fields().iter().map(|field| field.name()));
    assert_eq!(names, ["id", "id", "max(a.depth)", "count(*)", "N"]);
}
