//! What the engine gives SQL: the tables of one snapshot, against a plain walk of the model, and its memory and time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, pending, try_join_all};
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use rootline_engine::{Evaluator, Node, Settings, Tables};
use rootline_protocol::sql::{Column, Finding, Found, Hints, Scan, Table, Within, messages};
use rootline_protocol::{Code, Event, NodeId, Payloads, Result};
use rootline_sim::layout::Object;
use rootline_sim::model::Model;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Dice, Mishap, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

const KINDS: [&str; 4] = ["log", "fault", "crash", "absent"];

/// Adds batches of chains and forks, whose parents are in any partition. Crashes are rare enough for excerpts.
pub async fn grow(tree: &Tree, pens: &mut [Pen], batches: usize) {
    let dice = tree.dice();
    for _ in 0..batches {
        let pen = &mut pens[dice.roll(0..pens.len())];
        let start = tree.model.lock().next_id(pen.stream);
        for _ in 0..=dice.roll(0..30) {
            let event = |time| {
                let kind = KINDS[[0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 2][dice.roll(0..15)]];
                let bodies: [&[u8]; 3] =
                    [b"a line that is long enough to stay out of the digests", b"a needle", b"\xff"];
                Event { kind, time: Some(time), body: bodies[dice.roll(0..3)] }
            };
            let (mut payload, mut model) = (Payloads::default(), tree.model.lock());
            let key = (dice.roll(0..4) == 0).then(|| format!("key-{}", dice.roll(0..1000)));
            payload.push(key.as_deref(), Vec::from_iter((0..dice.roll(0..4)).map(event)));
            let parent = match (dice.roll(0..200), model.saved()) {
                (0, _) => None,
                (_, []) => pen.tip,
                (1..8, saved) => Some(saved[dice.roll(0..saved.len())]),
                (8..16, _) => model.deepest_saved(),
                (16..30, _) => pen.tip.and_then(|tip| model[tip].parent),
                _ => pen.tip,
            };
            pen.tip = Some(model.add(pen.stream, parent, payload));
        }
        pen.send(start..pen.leaf() + 1).await;
        wait(0.1).await;
    }
}

pub async fn forest(world: &Arc<World>) -> (Arc<Tree>, Vec<Pen>) {
    let (_, tree) = scene(world, [2, 1, 1]).await;
    tree.grow_to(3).await;
    let mut pens = Vec::new();
    for partition in [0, 0, 1, 2] {
        pens.push(pen_in(&tree, partition).await);
    }
    (tree, pens)
}

/// Has `ask` stand in for the process that evaluates a query.
pub async fn evaluate<T, F>(tree: &Tree, ask: impl Fn(Evaluator) -> F + Send + Sync + 'static) -> Result<T>
where
    T: Send + 'static,
    F: Future<Output = Result<Option<T>>> + Send + 'static,
{
    let query = |node: Node| async move {
        let answer = Arc::new(Mutex::new(None));
        let attempt = |evaluator| {
            let (asked, answer) = (ask(evaluator), answer.clone());
            async move { Ok(asked.await?.map(|found| *answer.lock() = Some(found)).map(|()| Vec::new())) }
                .boxed()
        };
        node.sql("main", &attempt).await?;
        Ok(answer.lock().take().expect("it was answered"))
    };
    tree.cluster.call("query-0", query).await
}

fn random_scan(dice: &Dice, ids: &[NodeId]) -> Scan {
    let (node, chance) = (|| ids[dice.roll(0..ids.len())], |one_in| dice.roll(0..one_in) == 0);
    let table = if chance(5) { Table::Nodes } else { Table::Events };
    let of_events = |one_in| table == Table::Events && chance(one_in);
    let kinds = || KINDS.iter().filter(|_| chance(2)).map(|kind| kind.to_string()).collect();
    Scan {
        table,
        within: match table {
            Table::Nodes => Within::Tree,
            Table::Events => [Within::Tree, Within::PathTo(node()), Within::Under(node())][dice.roll(0..3)],
        },
        kinds: (table == Table::Events && !chance(4)).then(kinds),
        columns: table
            .columns()
            .iter()
            .copied()
            .filter(|&column| column == Column::Id || chance(2))
            .collect(),
        hints: Hints {
            ids: chance(6).then(|| [node(), node(), node() + 1, 1 << 62].into()),
            contains: of_events(4).then(|| "needle".into()),
            times: of_events(4).then(|| (dice.roll(0..2) as i64, dice.roll(0..3) as i64)),
            only_counts: false,
            seq_only_orders: chance(2),
        },
        steps: None,
    }
}

/// `None` for a column that the scan lacks.
#[derive(Debug)]
struct Row<'a> {
    id: NodeId,
    parent: Option<Option<NodeId>>,
    depth: Option<u32>,
    key: Option<&'a [u8]>,
    seq: Option<u32>,
    kind: Option<&'a [u8]>,
    time: Option<Option<i64>>,
    body: Option<&'a [u8]>,
}

/// As text, without the rows of the nodes that a scan is only told to drop.
pub async fn scanned(tables: &Tables, scan: &Scan) -> Result<Vec<String>> {
    let (mut findings, mut all) = (tables.scan(scan.clone()).await?.1, Vec::new());
    while let Some(finding) = findings.try_next().await? {
        let Finding::Rows(found) = finding else { panic!("the scan has no steps") };
        let found: Found = messages::decode(&found).unwrap();
        assert_eq!(found.committed.len(), if scan.has(Column::Committed) { found.ids.len() } else { 0 });
        assert!(!found.committed.contains(&0), "{scan:?}");
        let [keys, kinds, bodies] =
            [&found.keys, &found.kinds, &found.bodies].map(|texts| Vec::from_iter(texts.iter()));
        let nodes =
            found.rows_of_nodes.iter().enumerate().flat_map(|(node, &rows)| vec![node; rows as usize]);
        assert_eq!(nodes.clone().count(), found.rows);
        let rows = nodes.enumerate().map(|(row, node)| Row {
            id: found.ids[node],
            parent: found.parents.get(node).copied(),
            depth: found.depths.get(node).copied(),
            key: keys.get(node).copied().filter(|_| found.has_keys[node]),
            seq: found.seqs.get(row).copied(),
            kind: kinds.get(row).copied(),
            time: found.times.get(row).copied(),
            body: bodies.get(row).copied(),
        });
        all.extend(shown(scan, rows));
    }
    all.sort();
    Ok(all)
}

fn shown<'a>(scan: &Scan, rows: impl Iterator<Item = Row<'a>>) -> impl Iterator<Item = String> {
    let is_wanted = |row: &Row| scan.hints.ids.as_ref().is_none_or(|ids| ids.contains(&row.id));
    rows.filter(is_wanted).map(|Row { id, parent, depth, key, seq, kind, time, body }| {
        format!("{id} {parent:?} {depth:?} {key:?} {seq:?} {kind:?} {time:?} {body:?}")
    })
}

fn upwards(model: &Model, id: NodeId) -> impl Iterator<Item = NodeId> {
    std::iter::successors(Some(id), |&id| model[id].parent)
}

fn walked<'a>(model: &'a Model, ids: &[NodeId], scan: &Scan) -> Vec<String> {
    let within = ids.iter().copied().filter(|&id| match scan.within {
        Within::Tree => true,
        Within::PathTo(leaf) => upwards(model, leaf).any(|above| above == id),
        Within::Under(top) => upwards(model, id).any(|above| above == top),
    });
    let of_node = |id: NodeId| {
        let (node, payload) = (&model[id], model[id].payload.get(0));
        let row = |seq, event: Option<Event<'a>>| Row {
            id,
            parent: scan.has(Column::Parent).then_some(node.parent),
            depth: scan.has(Column::Depth).then_some(node.depth),
            key: payload.raw_key().filter(|_| scan.has(Column::Key)),
            seq: scan.has(Column::Seq).then_some(seq as u32),
            kind: event.filter(|_| scan.has(Column::Kind)).map(|event| event.kind.as_bytes()),
            time: event.filter(|_| scan.has(Column::Time)).map(|event| event.time),
            body: event.filter(|_| scan.has(Column::Body) || scan.has(Column::Bytes)).map(|event| event.body),
        };
        if scan.table == Table::Nodes {
            return vec![row(0, None)];
        }
        let Hints { contains, times, seq_only_orders, .. } = &scan.hints;
        let events = payload.events().enumerate().filter(|(_, event)| {
            scan.kinds.as_ref().is_none_or(|kinds| kinds.contains(event.kind))
                && contains.iter().all(|text| String::from_utf8_lossy(event.body).contains(text))
                && times.iter().all(|&(from, to)| event.time.is_some_and(|time| (from..=to).contains(&time)))
        });
        let numbered = |(order, (seq, event))| row(if *seq_only_orders { order } else { seq }, Some(event));
        events.enumerate().map(numbered).collect()
    };
    let mut rows = Vec::from_iter(shown(scan, within.flat_map(of_node)));
    rows.sort();
    rows
}

/// The rows of each kind, and then the nodes, from the stored totals.
async fn totals(tables: &Tables) -> Result<Vec<(String, u64)>> {
    let mut all = Vec::new();
    for table in [Table::Events, Table::Nodes] {
        let hints = Hints { only_counts: true, ..Hints::default() };
        let findings = tables
            .scan(Scan { table, hints, ..events(Within::Tree) })
            .await?
            .1
            .try_collect::<Vec<_>>()
            .await?;
        let [Finding::Totals(totals)] = &findings[..] else { panic!("it has read rows") };
        all.extend_from_slice(totals);
    }
    Ok(all)
}

/// Asks random scans and ancestors of a snapshot that is taken now, and is read after `delay` seconds. Any error
/// fails the story, unless there `are_faults`.
pub async fn assert_agrees(tree: &Tree, delay: f64, are_faults: bool) {
    let (dice, model) = (tree.dice(), tree.model.lock().clone());
    let ids = BTreeSet::from_iter(model.saved().iter().copied().filter(|id| !model.removed.contains(id)));
    let ids = Vec::from_iter(ids);
    for _ in 0..if delay > 0.0 { 1 } else { 4 } {
        let scans = Vec::from_iter((0..12).map(|_| random_scan(dice, &ids)));
        let chosen = [1, 3, 15, 60, 200]
            .map(|one_in| Vec::from_iter(ids.iter().copied().filter(|_| dice.roll(0..one_in) == 0)));
        let one_path =
            BTreeSet::from_iter(upwards(&model, ids[dice.roll(0..ids.len())]).step_by(1 + dice.roll(0..30)));
        let chosen = Vec::from_iter(chosen.into_iter().chain([Vec::from_iter(one_path)]));
        let asked = Arc::new((scans.clone(), chosen.clone()));
        let ask = move |Evaluator { tables, .. }| {
            let asked = asked.clone();
            async move {
                wait(delay).await;
                let rows = try_join_all(asked.0.iter().map(|scan| scanned(&tables, scan))).await;
                let ancestors = try_join_all(asked.1.iter().map(|ids| tables.ancestors(ids.clone()))).await;
                Ok(Some((rows?, ancestors?, totals(&tables).await?)))
            }
        };
        let attempt = || evaluate(tree, ask.clone());
        let (rows, ancestors, totals) =
            if are_faults { persist(attempt).await } else { attempt().await }.unwrap();
        let of_kind = |kind| {
            ids.iter()
                .flat_map(|&id| model[id].payload.get(0).events())
                .filter(|event| event.kind == kind)
                .count()
        };
        let counts =
            ["crash", "fault", "log"].map(|kind| (kind, of_kind(kind))).into_iter().chain([("", ids.len())]);
        let counts = counts.filter(|count| count.1 > 0).map(|(kind, rows)| (kind.to_owned(), rows as u64));
        assert_eq!(totals, Vec::from_iter(counts));
        for (scan, rows) in scans.iter().zip(rows) {
            assert_eq!(rows, walked(&model, &ids, scan), "{scan:?}");
        }
        for (ids, ancestors) in chosen.iter().zip(ancestors) {
            let nearest = |&id| {
                upwards(&model, id).skip(1).find_map(|above| Some(ids.binary_search(&above).ok()? as u32))
            };
            assert_eq!(ancestors, Vec::from_iter(ids.iter().map(nearest)), "{ids:?}");
        }
    }
}

#[test]
fn tables_and_ancestors_agree_with_a_walk_in_logs_in_runs_in_the_archive_and_after_a_pruning() {
    story(|world| async move {
        let (tree, mut pens) = forest(&world).await;
        grow(&tree, &mut pens, 3).await;
        assert_agrees(&tree, 0.0, false).await;
        grow(&tree, &mut pens, 90).await;
        assert_agrees(&tree, 0.0, false).await;

        fall_silent(&tree.cluster).await;
        assert!(!world.stored(Object::Spans).is_empty());
        assert!(
            world.stored(Object::Manifest).iter().any(|key| !world.inspect(key).contains("end: 0,")),
            "some runs are archived"
        );
        tree.cluster.restart("query-0").await;
        assert_agrees(&tree, 0.0, false).await;

        tree.close().await;
        tree.prune("crash").await;
        assert_agrees(&tree, 0.0, false).await;
        let model = tree.model.lock().clone();
        let (kept, removed) = (
            *model.saved().iter().find(|id| !model.removed.contains(id)).unwrap(),
            *model.removed.first().unwrap(),
        );
        let ask = move |Evaluator { tables, .. }| async move {
            for (within, kinds, is_thinned) in [
                (Within::Tree, None, true),
                (Within::Tree, Some("fault"), true),
                (Within::Under(kept), Some("fault"), true),
                (Within::Tree, Some("crash"), false),
                (Within::PathTo(kept), None, false),
            ] {
                let scan = Scan { kinds: kinds.map(|kind| [kind.into()].into()), ..events(within) };
                assert_eq!(tables.scan(scan).await?.0.thinned, is_thinned, "{within:?} {kinds:?}");
            }
            Ok(Some(tables.scan(events(Within::Under(removed))).await.err().map(|error| error.code)))
        };
        assert_eq!(evaluate(&tree, ask).await, Ok(Some(Code::Removed)));
    });
}

#[test]
fn a_store_that_fails_or_is_slow_costs_time_and_never_a_row() {
    story(|world| async move {
        let (tree, mut pens) = forest(&world).await;
        grow(&tree, &mut pens, 40).await;
        tree.cluster.restart("query-0").await;
        world.store.faults.lock().rates = vec![(Mishap::Error, 0.03), (Mishap::SlowRequest, 0.01)];
        assert_agrees(&tree, 0.0, true).await;
    });
}

pub fn events(within: Within) -> Scan {
    Scan {
        table: Table::Events,
        within,
        kinds: None,
        columns: vec![Column::Id],
        hints: Hints::default(),
        steps: None,
    }
}

#[test]
fn a_query_sees_nothing_that_came_after_it_began_although_merges_have_mixed_that_in() {
    story(|world| async move {
        let (tree, mut pens) = forest(&world).await;
        for _ in 0..4 {
            grow(&tree, &mut pens, 10).await;
            let later = async {
                wait(1.0).await;
                grow(&tree, &mut pens, 10).await;
            };
            tokio::join!(biased; assert_agrees(&tree, 6.0, false), later);
        }

        let (later, all) = (pens[0].leaf() + 1, Vec::from_iter(tree.model.lock().nodes().map(|(id, _)| id)));
        let ask = move |Evaluator { tables, .. }| {
            let with_all = BTreeSet::from_iter(all.iter().copied().chain([later])).into_iter().collect();
            async move {
                wait(3.0).await;
                Ok(Some([
                    tables.scan(events(Within::PathTo(later))).await.err(),
                    tables.scan(events(Within::Under(later))).await.err(),
                    tables.ancestors(vec![later]).await.err(),
                    tables.ancestors(with_all).await.err(),
                    tables.ancestors(vec![later + 1000]).await.err(),
                ]))
            }
        };
        let write = async {
            wait(1.0).await;
            pens[0].write(1).await
        };
        let (errors, _) = tokio::join!(biased; evaluate(&tree, ask), write);
        assert_eq!(errors.unwrap().map(|error| error.map(|error| error.code)), [Some(Code::UnknownNode); 5]);
    });
}

#[test]
fn a_query_gets_more_memory_once_and_is_refused_past_that_or_past_its_time() {
    stories(0..1, |world| async move {
        let settings = Settings { query_deadline: Duration::from_secs(24), ..Settings::for_memory(4 << 30) };
        let (_, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let leaf = Pen::start(&tree, 100).await.leaf();
        let needing = |mib: u64, seconds: f64| {
            evaluate(&tree, move |Evaluator { memory, .. }| async move {
                let fits = memory >= mib << 20;
                wait(if fits { seconds } else { 0.0 }).await;
                Ok(fits.then_some(memory >> 20))
            })
        };
        assert_eq!((needing(1, 0.0).await, needing(200, 0.0).await), (Ok(99), Ok(399)));
        let refusal = needing(400, 0.0).await.unwrap_err();
        assert!(refusal.code == Code::TooLarge && refusal.message.contains("399 MiB"), "{refusal:?}");

        let began = world.now();
        let late = evaluate::<(), _>(&tree, |_| pending()).await.unwrap_err();
        assert!(late.code == Code::TooLarge && late.message.contains("Narrow it"), "{late:?}");
        assert_eq!((world.now() - began).as_secs(), 20);

        let slow_to_fail = |Evaluator { .. }| wait(15.0).map(|()| Ok(None::<()>));
        assert_eq!(evaluate(&tree, slow_to_fail).await.unwrap_err(), late, "both attempts share the time");

        // A flood gets half of the queries' memory, and paths go on.
        let path = async {
            wait(0.5).await;
            let began = world.now();
            tree.path("query-0", leaf).await.unwrap();
            assert!(world.now() - began < Duration::from_secs(1));
        };
        let (flood, ()) = tokio::join!(biased; join_all((0..10).map(|_| needing(1, 10.0))), path);
        let refusals = Vec::from_iter(flood.into_iter().filter_map(Result::err).map(|error| error.code));
        assert_eq!(refusals, [Code::Overloaded; 6]);
    });
}
