use std::cell::RefCell;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rootline_protocol::{Event, Format, Payloads, reply};

use super::*;
use crate::tree::Shape;

const PART_ROWS: usize = 1000;

#[derive(Clone)]
struct Row {
    depth: u32,
    id: NodeId,
    key: Option<String>,
    events: Vec<(String, Option<i64>, Vec<u8>)>,
}

#[derive(Clone, Copy)]
struct Question {
    leaf: Node,
    kinds: Kinds,
    format: Format,
}

/// A right answer, and a checker that has seen it, so that wrong ones meet its memory too.
struct Case {
    tree: Arc<Tree>,
    pieces: RefCell<Pieces>,
    asked: Question,
    path: Vec<Row>,
}

fn true_path(tree: &Tree, leaf: Node, kinds: Kinds) -> Vec<Row> {
    let mut nodes: Vec<_> = tree.ancestry(leaf).collect();
    nodes.reverse();
    let payloads = tree.payloads(&nodes, kinds);
    let row = |(depth, (&node, payload)): (u32, (&Node, rootline_protocol::Payload))| Row {
        depth,
        id: tree.id(node),
        key: payload.key().map(String::from),
        events: payload.events().map(|event| (event.kind.into(), event.time, event.body.into())).collect(),
    };
    (0..).zip(nodes.iter().zip(payloads.iter())).map(row).collect()
}

fn encode(format: Format, path: &[Row]) -> Bytes {
    let parts = path.chunks(PART_ROWS).map(|part| {
        let mut payloads = Payloads::default();
        for row in part {
            let events = row.events.iter().map(|(kind, time, body)| Event { kind, time: *time, body });
            payloads.push(row.key.as_deref(), events);
        }
        let (depths, ids) = part.iter().map(|row| (row.depth, row.id)).unzip();
        reply::encode_part(format, &Rows { depths, ids, payloads, ..Rows::default() })
    });
    let rows = parts.collect::<Vec<_>>().join(&*reply::separator(format));
    [&*reply::opening(format), &rows, &reply::closing(format)].concat().into()
}

impl Case {
    fn each() -> impl Iterator<Item = Case> {
        [Format::Arrow, Format::Json].into_iter().map(|format| {
            let tree = Arc::new(Tree::example(Shape::Search, 200_000, 9000, 30));
            let asked =
                Question { leaf: tree.deep_leaf(&mut SmallRng::seed_from_u64(1)), kinds: Kinds::All, format };
            let path = true_path(&tree, asked.leaf, asked.kinds);
            let case = Case { tree, pieces: RefCell::default(), asked, path };
            case.check(case.asked, &case.path).unwrap();
            case
        })
    }

    fn check(&self, asked: Question, path: &[Row]) -> Result<()> {
        self.check_body(asked, path.len() as u64, encode(asked.format, path))
    }

    fn check_body(&self, asked: Question, nodes: u64, body: Bytes) -> Result<()> {
        self.check_in_chunks(asked, nodes, &body, 7001)
    }

    /// Goes the whole way of an answer, through a backlog of its own.
    fn check_in_chunks(&self, asked: Question, nodes: u64, body: &Bytes, chunk_bytes: usize) -> Result<()> {
        let checker = Checker { pieces: self.pieces.take(), backlog: Backlog::new(0) };
        let mut intake = checker.pieces.intake(asked.kinds, asked.format);
        intake.extend(body.chunks(chunk_bytes).map(|chunk| body.slice_ref(chunk)));
        let summary = PathSummary { nodes, rows: nodes, ..PathSummary::default() };
        let taken = intake.finish().and_then(|body| checker.submit(&self.tree, asked.leaf, &summary, body));
        self.pieces.replace(checker.pieces);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        taken.and_then(|()| runtime.block_on(checker.backlog.finish()))
    }

    fn known_pieces(&self) -> usize {
        self.pieces.borrow().0.len()
    }
}

#[test]
fn a_second_path_on_the_same_trunk_reuses_its_pieces() {
    for case in Case::each() {
        let pieces = case.known_pieces();
        assert!(pieces >= 4, "{pieces}");
        let leaf = case.tree.ancestry(case.asked.leaf).nth(3).unwrap();
        case.check(Question { leaf, ..case.asked }, &case.path[..case.path.len() - 3]).unwrap();
        assert_eq!(case.known_pieces(), pieces + 1);
    }
}

#[test]
fn a_right_answer_passes_wherever_its_chunks_end() {
    for case in Case::each() {
        let (nodes, body) = (case.path.len() as u64, encode(case.asked.format, &case.path));
        for chunk_bytes in [1, 7, 8, 100, 4096, body.len() - 3, body.len()] {
            case.check_in_chunks(case.asked, nodes, &body, chunk_bytes).unwrap();
        }
    }
}

#[tokio::test]
async fn one_wrong_answer_among_many_that_wait_together_fails_the_backlog() {
    let tree = Arc::new(Tree::example(Shape::Search, 200_000, 9000, 30));
    let (checker, mut rng) = (Checker::default(), SmallRng::seed_from_u64(1));
    let mut submit = |change: fn(&mut Row)| {
        let leaf = tree.deep_leaf(&mut rng);
        let mut path = true_path(&tree, leaf, Kinds::All);
        change(&mut path[5]);
        let mut intake = checker.pieces.intake(Kinds::All, Format::Arrow);
        intake.extend([encode(Format::Arrow, &path)]);
        let nodes = path.len() as u64;
        let summary = PathSummary { nodes, rows: nodes, ..PathSummary::default() };
        checker.submit(&tree, leaf, &summary, intake.finish().unwrap()).unwrap();
    };
    (0..10).for_each(|_| submit(|_| {}));
    checker.backlog.finish().await.unwrap();
    submit(|row| row.id += 1);
    (0..10).for_each(|_| submit(|_| {}));
    assert!(checker.backlog.finish().await.unwrap_err().to_string().starts_with("WRONG ANSWER"));
    assert!(checker.backlog.room().await.is_err());
}

#[test]
fn any_change_to_a_node_is_rejected() {
    let changes: [fn(&mut Row); 9] = [
        |row| row.id += 1,
        |row| row.depth += 1,
        |row| row.key = Some("other".into()),
        |row| row.events[0].0.push('s'),
        |row| row.events[0].1 = None,
        |row| *row.events[1].2.last_mut().unwrap() ^= 1,
        |row| row.events.swap(0, 1),
        |row| row.events.truncate(1),
        |row| row.events.push(row.events[0].clone()),
    ];
    for case in Case::each() {
        for (number, change) in changes.iter().enumerate() {
            for from in [0, 4096, case.path.len() - 50] {
                let mut path = case.path.clone();
                change(path[from..].iter_mut().find(|row| row.events.len() == 2).unwrap());
                assert!(case.check(case.asked, &path).is_err(), "change {number} from {from}");
            }
        }
    }
}

#[test]
fn gaps_repeats_and_wrong_ends_are_rejected() {
    let changes: [fn(&mut Vec<Row>); 9] = [
        |path| drop(path.remove(3000)),
        |path| drop(path.pop()),
        |path| drop(path.drain(..PART_ROWS)),
        |path| drop(path.drain(..2048)),
        |path| drop(path.drain(PART_ROWS..2 * PART_ROWS)),
        |path| drop(path.drain(2048..4096)),
        |path| path[..2 * PART_ROWS].rotate_left(PART_ROWS),
        |path| *path = [&path[..PART_ROWS], path].concat(),
        |path| path.clear(),
    ];
    for case in Case::each() {
        for (number, change) in changes.iter().enumerate() {
            let mut path = case.path.clone();
            change(&mut path);
            let body = encode(case.asked.format, &path);
            assert!(case.check_body(case.asked, case.path.len() as u64, body).is_err(), "change {number}");
            assert!(case.check(case.asked, &path).is_err(), "change {number}, with its own length");
            (0..).zip(&mut path).for_each(|(depth, row)| row.depth = depth);
            assert!(case.check(case.asked, &path).is_err(), "change {number}, renumbered");
        }
    }
}

#[test]
fn a_right_answer_to_another_question_is_rejected() {
    for case in Case::each() {
        let leaf = case.tree.deep_leaf(&mut SmallRng::seed_from_u64(2));
        assert!(case.check(Question { leaf, ..case.asked }, &case.path).is_err());
        let rare = Question { kinds: Kinds::Rare, ..case.asked };
        assert!(case.check(rare, &case.path).is_err());
        let filtered = true_path(&case.tree, rare.leaf, rare.kinds);
        case.check(rare, &filtered).unwrap();
        assert!(case.check(case.asked, &filtered).is_err());
    }
}

#[test]
fn a_wrong_header_or_frame_is_rejected() {
    for case in Case::each() {
        let (nodes, body) = (case.path.len() as u64, encode(case.asked.format, &case.path));
        assert!(case.check_body(case.asked, nodes + 1, body.clone()).is_err());
        assert!(case.check_body(case.asked, nodes, body.slice(..body.len() - 2)).is_err());
        assert!(case.check_body(case.asked, nodes, body.slice(1..)).is_err());
        assert!(case.check_body(case.asked, nodes, [&*body, &body].concat().into()).is_err());
    }
}
