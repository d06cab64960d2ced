//! Seeded random windows on seeded random trees, against a plain walk from each row.

use std::num::NonZeroUsize;
use std::sync::Arc;

use rand::prelude::*;
use rootline_sql::{Limits, query};

use crate::kit::{LIMITS, lines, sorted};
use crate::tree::{Tree, event};

#[derive(Clone, Copy)]
struct Row {
    node: usize,
    depth: i64,
    seq: usize,
    kind: &'static str,
    time: Option<i64>,
}

/// An expression in SQL, and the same in Rust.
type Both<T> = (&'static str, fn(&Row) -> T);

const CONDITIONS: [Both<bool>; 8] = [
    ("true", |_| true),
    ("kind = 'a'", |row| row.kind == "a"),
    ("kind IN ('a', 'b')", |row| row.kind != "c"),
    ("kind <> 'b'", |row| row.kind != "b"),
    ("time > 0", |row| row.time > Some(0)),
    ("depth % 3 <> 1", |row| row.depth % 3 != 1),
    ("(kind = 'a' AND time > 0 OR kind = 'c')", |row| {
        row.kind == "a" && row.time > Some(0) || row.kind == "c"
    }),
    ("(kind = 'b' OR time IS NULL)", |row| row.kind == "b" || row.time.is_none()),
];
const NUMBERS: [Both<Option<i64>>; 3] = [
    ("time", |row| row.time),
    ("depth - 3", |row| Some(row.depth - 3)),
    ("(body->>'twice')::bigint", |row| row.time.map(|time| 2 * time)),
];
const PARTITIONS: [Both<(&str, Option<i64>)>; 5] = [
    ("", |_| ("", None)),
    ("", |_| ("", None)),
    ("PARTITION BY kind", |row| (row.kind, None)),
    ("PARTITION BY time % 2", |row| ("", row.time.map(|time| time % 2))),
    ("PARTITION BY kind, depth % 2", |row| (row.kind, Some(row.depth % 2))),
];
/// Those from `ORDERED` on need an order.
const FUNCTIONS: [&str; 13] = [
    "count(*)",
    "count(X)",
    "sum(X)",
    "avg(X)",
    "min(X)",
    "max(X)",
    "max(kind)",
    "bool_and(X > 0)",
    "bool_or(X > 0)",
    "first_value(X)",
    "last_value(X)",
    "array_agg(X)",
    "lag",
];
const ORDERED: usize = 9;

struct Call {
    function: &'static str,
    number: Both<Option<i64>>,
    filter: Option<Both<bool>>,
    partition: Both<(&'static str, Option<i64>)>,
    is_path: bool,
    preceding: Option<usize>,
    lag: (usize, Option<i64>),
}

impl Call {
    fn random(random: &mut StdRng, has_order: bool) -> Call {
        let is_path = random.random_bool(0.7);
        let has_order = has_order && is_path;
        let function =
            *FUNCTIONS[..if has_order { FUNCTIONS.len() } else { ORDERED }].choose(random).unwrap();
        Call {
            function,
            number: *NUMBERS.choose(random).unwrap(),
            filter: CONDITIONS.choose(random).copied().filter(|_| function != "lag" && random.random()),
            partition: *PARTITIONS.choose(random).unwrap(),
            is_path,
            preceding: [0, 1, 2, 3, 6, 7, 20]
                .choose(random)
                .copied()
                .filter(|_| has_order && random.random()),
            lag: (random.random_range(0..4), random.random::<bool>().then_some(99)),
        }
    }

    fn text(&self) -> String {
        let function = match (self.function, self.lag) {
            ("lag", (1, None)) => "lag(X)".into(),
            ("lag", (rows, None)) => format!("lag(X, {rows})"),
            ("lag", (rows, Some(default))) => format!("lag(X, {rows}, {default})"),
            (function, _) => function.into(),
        };
        format!(
            "{} {} OVER ({} {} {})",
            function.replace('X', self.number.0),
            self.filter.map_or(String::new(), |filter| format!("FILTER (WHERE {})", filter.0)),
            if self.is_path { "path" } else { "subtree" },
            self.partition.0,
            self.preceding.map_or(String::new(), |rows| format!("ROWS {rows} PRECEDING")),
        )
    }

    /// `rows` are in order of depth and `seq`.
    fn walk(&self, tree: &Tree, rows: &[Row], current: &Row, has_seq: bool) -> Option<String> {
        let path: Vec<usize> = tree.upwards(current.node).collect();
        let is_in_window = |row: &&Row| match self.is_path {
            true if row.node == current.node => !has_seq || row.seq <= current.seq,
            true => path.contains(&row.node),
            false => tree.upwards(row.node).any(|node| node == current.node),
        };
        let partition = rows.iter().filter(|row| self.partition.1(row) == self.partition.1(current));
        let mut frame: Vec<&Row> = partition.filter(is_in_window).collect();
        if self.function == "lag" {
            let value = frame.iter().rev().nth(self.lag.0).map_or(self.lag.1, |row| self.number.1(row));
            return value.map(|value| value.to_string());
        }
        frame.drain(..self.preceding.map_or(0, |rows| frame.len().saturating_sub(rows + 1)));
        frame.retain(|row| self.filter.is_none_or(|filter| filter.1(row)));
        let values: Vec<Option<i64>> = frame.iter().map(|row| self.number.1(row)).collect();
        let numbers = || values.iter().flatten();
        Some(match self.function {
            "count(*)" => frame.len().to_string(),
            "count(X)" => numbers().count().to_string(),
            "sum(X)" => numbers().copied().reduce(|a, b| a + b)?.to_string(),
            "avg(X)" => {
                format!("{:?}", numbers().copied().reduce(|a, b| a + b)? as f64 / numbers().count() as f64)
            }
            "min(X)" => numbers().min()?.to_string(),
            "max(X)" => numbers().max()?.to_string(),
            "max(kind)" => frame.iter().map(|row| row.kind).max()?.to_string(),
            "bool_and(X > 0)" => numbers().map(|&number| number > 0).reduce(|a, b| a && b)?.to_string(),
            "bool_or(X > 0)" => numbers().map(|&number| number > 0).reduce(|a, b| a || b)?.to_string(),
            "first_value(X)" => (*values.first()?)?.to_string(),
            "last_value(X)" => (*values.last()?)?.to_string(),
            _ => {
                let items = values.iter().map(|value| value.map_or("null".into(), |value| value.to_string()));
                format!("[{}]", items.reduce(|a, b| format!("{a}, {b}"))?)
            }
        })
    }
}

/// From a bush to a single path, with several roots and ids in no order.
fn random_tree(random: &mut StdRng) -> Tree {
    let (mut tree, forks) =
        (Tree::new(random.random_range(1..40)), *[0.0, 0.1, 0.4, 1.0].choose(random).unwrap());
    for at in 0..random.random_range(1..70) {
        let parent = match at {
            _ if at == 0 || random.random_bool(0.02) => None,
            _ if random.random_bool(forks) => Some(random.random_range(0..at)),
            _ => Some(at - 1),
        };
        let events = (0..random.random_range(0..4)).map(|_| {
            let time = random.random_bool(0.8).then(|| random.random_range(-9..10));
            let body = time.map_or("no JSON".into(), |time| format!(r#"{{"twice": {}}}"#, 2 * time));
            event(["a", "b", "c"].choose(random).unwrap(), time, body)
        });
        let events = events.collect();
        tree.add(random.random(), parent, events);
    }
    tree
}

async fn check(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let tree = Arc::new(random_tree(random));
    let top = random.random_range(0..tree.nodes.len());
    let (table, is_within): (String, &dyn Fn(usize) -> bool) = match random.random_range(0..5) {
        0 => (format!("under({})", tree.nodes[top].id), &|node| tree.upwards(node).any(|above| above == top)),
        1 => {
            (format!("path_to({})", tree.nodes[top].id), &|node| tree.upwards(top).any(|above| above == node))
        }
        _ => ("events".into(), &|_| true),
    };
    // Each gives every event so many times, with or without its seq.
    let (from, copies, has_seq) = match random.random_range(0..8) {
        0 => (format!("(SELECT id, depth, kind, time, body FROM {table})"), 1, false),
        1 => (format!("{table} e JOIN (SELECT id FROM nodes) n USING (id)"), 1, true),
        2 => (format!("(SELECT * FROM {table} UNION ALL SELECT * FROM {table})"), 2, true),
        _ => (table, 1, true),
    };
    let [inner, outer] = [(); 2].map(|()| CONDITIONS.choose(random).unwrap());
    let calls: Vec<Call> =
        (0..random.random_range(1..6)).map(|_| Call::random(random, has_seq && copies == 1)).collect();
    let columns: String =
        calls.iter().zip(0..).map(|(call, at)| format!(", {} AS c{at}", call.text())).collect();
    let text = format!(
        "SELECT * EXCEPT (depth) FROM (SELECT id, depth, kind, time{columns} FROM {from} WHERE {}) WHERE {}",
        inner.0, outer.0
    );

    let mut rows = Vec::new();
    for (at, node) in tree.nodes.iter().enumerate().filter(|&(at, _)| is_within(at)) {
        for (seq, event) in node.events.iter().enumerate() {
            let row = Row { node: at, depth: node.depth, seq, kind: event.kind, time: event.time };
            rows.extend(vec![row; copies].into_iter().filter(inner.1));
        }
    }
    rows.sort_by_key(|row| (row.depth, row.seq));
    let expected = rows.iter().filter(|row| outer.1(row)).map(|row| {
        let own = [
            Some(tree.nodes[row.node].id.to_string()),
            Some(row.kind.into()),
            row.time.map(|time| time.to_string()),
        ];
        let values = own.into_iter().chain(calls.iter().map(|call| call.walk(&tree, &rows, row, has_seq)));
        values.map(|value| value.unwrap_or("null".into())).collect::<Vec<_>>().join(" ")
    });

    let limits = Limits { parallelism: NonZeroUsize::new(random.random_range(1..5)).unwrap(), ..LIMITS };
    let answer = query(tree.clone(), &text, limits)
        .await
        .unwrap_or_else(|error| panic!("seed {seed}: {text}\n{error}"));
    assert_eq!(sorted(lines(&answer)), sorted(expected), "seed {seed}: {text}");
}

/// Set `SQL_SEEDS` for more.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn windows_agree_with_a_plain_walk() {
    for seed in 0..std::env::var("SQL_SEEDS").map_or(400, |seeds| seeds.parse().unwrap()) {
        check(seed).await;
    }
}
