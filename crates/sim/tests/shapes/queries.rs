//! A small query node answers the same with and without the levels, within its memory, and in few rounds.

use futures::TryStreamExt;
use futures::future::{join_all, ready};
use rootline_engine::Node;
use rootline_protocol::{EventFilter, Format, Leaves, PathQuery, PathsQuery, Result, StoreCost};

use super::*;

/// The least of a query node. With large nodes it gets more, since it holds several of them several times.
const QUERY_MEMORY: usize = 16 << 20;
const MEMORY_IN_NODES: usize = 40;
/// A query may read a row and an index for each stretch of its path, and then find that blocks are cheaper.
const MORE_ROUNDS: u32 = 16;
/// A path may read so much more with the levels than without them, and a long one the second for each node.
const MOST_WASTE: u64 = 3 << 20;
const NODE_BYTES: u64 = 4 << 10;
const UNION_PATHS: usize = 2000;
/// Of all its paths. The check walks each to the root.
const UNION_DEPTHS: usize = 10_000_000;

#[derive(Clone, Debug)]
enum Question {
    Path(NodeId, PathQuery),
    Union(PathsQuery),
    CommonAncestor(Vec<NodeId>),
}

/// Without events, or the answers and their checks would be most of the memory and of the time.
fn bare() -> PathQuery {
    PathQuery { filter: EventFilter::of_kinds(["fault"]), ..PathQuery::default() }
}

fn questions(tree: &Tree, ids: &Range<NodeId>, rng: &mut SmallRng) -> Vec<Question> {
    let (deepest, mut any) = (tree.model.lock().deepest_saved().unwrap(), || rng.random_range(ids.clone()));
    let mut all = Vec::new();
    for leaf in [deepest, ids.end - 1, any()] {
        let middle = tree.model.lock()[leaf].depth / 2;
        all.extend(
            [
                bare(),
                PathQuery { last: Some(20), ..PathQuery::default() },
                PathQuery { from_depth: Some(middle), to_depth: Some(middle + 20), ..bare() },
                PathQuery { matching_only: true, last: Some(1), ..bare() },
            ]
            .map(|query| Question::Path(leaf, query)),
        );
    }
    let depth = tree.model.lock()[deepest].depth as usize + 1;
    all.push(Question::CommonAncestor(vec![deepest, any(), any()]));
    let leaves = Leaves::Ids((0..UNION_PATHS.min(UNION_DEPTHS / depth)).map(|_| any()).collect());
    all.push(Question::Union(PathsQuery { leaves, path: PathQuery { last: Some(400), ..bare() } }));
    all
}

impl Question {
    /// Against a plain walk.
    async fn check(&self, tree: &Tree) {
        let ask = || async {
            match self {
                Question::Path(leaf, query) => {
                    tree.narrowed_path("query-0", *leaf, query, Format::Arrow).await.map(drop)
                }
                Question::Union(query) => tree.paths(query, Format::Arrow).await,
                Question::CommonAncestor(ids) => tree.common_ancestor("query-0", ids).await,
            }
        };
        persist(ask).await.expect("an answer");
    }

    /// It keeps nothing of the answer. Only a path has a cost.
    async fn ask(&self, tree: &Tree) -> Result<StoreCost> {
        let ask = |node: Node| {
            let question = self.clone();
            async move {
                let (cost, body) = match question {
                    Question::Path(leaf, query) => {
                        let reply = node.path("main", leaf, query, Format::Arrow).await?;
                        (reply.summary.cost, reply.body)
                    }
                    Question::Union(query) => {
                        (StoreCost::default(), node.paths("main", query, Format::Arrow).await?)
                    }
                    Question::CommonAncestor(ids) => {
                        return node.common_ancestor("main", &ids).await.map(|_| StoreCost::default());
                    }
                };
                body.try_for_each(|_| ready(Ok(()))).await.map(|()| cost)
            }
        };
        persist(|| tree.cluster.call("query-0", ask)).await
    }

    /// The most that it goes through.
    fn nodes(&self, tree: &Tree) -> u64 {
        match self {
            Question::Path(leaf, query) if query.matching_only || query.last.or(query.to_depth).is_none() => {
                tree.model.lock()[*leaf].depth.into()
            }
            _ => 0,
        }
    }
}

/// Gives each question's cost on a cold node with much memory, and whether a small one answers it beside the others.
async fn ask_all(tree: &Tree, memory: usize, questions: &[Question]) -> Vec<(StoreCost, bool)> {
    let (cluster, mut costs) = (&tree.cluster, Vec::new());
    let restart_with = async |memory_bytes| {
        let usual = cluster.settings.lock().clone();
        cluster.settings.lock().memory_bytes = memory_bytes;
        cluster.restart("query-0").await;
        *cluster.settings.lock() = usual;
        sleep(Duration::from_secs(2)).await;
    };
    for question in questions {
        restart_with(3 << 30).await;
        costs.push(question.ask(tree).await.expect("an answer"));
    }
    restart_with(memory as u64 / 4 * 3).await;
    ALLOCATOR.set_limit(ALLOCATOR.allocated() + memory / 4 * 5).expect("it is above what is in use");
    let answers = join_all(questions.iter().map(|question| question.ask(tree))).await;
    ALLOCATOR.set_limit(usize::MAX).expect("it is above what is in use");
    for (question, _) in questions.iter().zip(&answers).filter(|(_, answer)| answer.is_ok()) {
        question.check(tree).await;
    }
    costs.into_iter().zip(answers.iter().map(Result::is_ok)).collect()
}

/// `grow` gives the questions.
async fn ask_before_and_after(
    world: Arc<World>,
    (settings, memory): (Settings, usize),
    grow: impl AsyncFnOnce(&Tree) -> Vec<Question>,
) -> Vec<(StoreCost, bool)> {
    // The tree is not read whole, as a small one is.
    let roomy = Settings { memory_bytes: 32 * MEMORY as u64, small_tree_bytes: 0, ..settings };
    let cluster = Cluster::start(&world, roomy, [1, 1, 1]).await;
    sleep(Duration::from_secs(2)).await;
    let tree = Tree::create(&cluster, "main", 1).await;
    let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::RunsManifest));
    let questions = grow(&tree).await;
    sleep(Duration::from_secs(130)).await;
    let before = ask_all(&tree, memory, &questions).await;

    stuck.release();
    while tree.describe("query-0").await.expect("a description").pack_lag_s > 0.0 {
        sleep(Duration::from_secs(1)).await;
    }
    fall_silent(&cluster).await;
    let after = ask_all(&tree, memory, &questions).await;
    for (at, ((before, was_answered), (after, is_answered))) in
        before.into_iter().zip(after.clone()).enumerate()
    {
        println!("  {at}: {before:?} and {after:?}, {was_answered} and {is_answered}");
        assert!(is_answered || !was_answered, "only the blocks answer question {at}");
        assert!(
            after.rounds <= before.rounds + MORE_ROUNDS,
            "question {at} costs {after:?}, and did {before:?}"
        );
        let is_wasteful = after.bytes > before.bytes + MOST_WASTE + NODE_BYTES * questions[at].nodes(&tree);
        assert!(!is_wasteful, "question {at} costs {after:?}, and did {before:?}");
    }
    after
}

fn ask_about(seed: u64, choose: impl FnOnce(Shape) -> Shape) {
    let (_alone, mut rng) = (ONE_AT_A_TIME.lock(), SmallRng::seed_from_u64(seed));
    let shape = choose(Shape::draw(&mut rng));
    println!("seed {seed}: {shape:?}");
    let sizes = (settings(), QUERY_MEMORY + MEMORY_IN_NODES * shape.large_bytes);
    let grow = async |tree: &Tree| {
        let ids = shape.grow(tree, &mut rng).await;
        questions(tree, &ids, &mut rng)
    };
    let outcome = simulate(seed, async |world| ask_before_and_after(world, sizes, grow).await);
    outcome.unwrap_or_else(|failure| panic!("{failure}"));
}

/// For lineages of so many nodes, in cells of about 4,096. Each node has the events that `add` gives it by its number. The
/// questions are about their leaves, and must all be answered.
fn ask_about_lineages(
    (lineages, nodes): (usize, u64),
    add: impl Fn(&mut Payloads, u64, &mut SmallRng),
    questions: impl FnOnce(Vec<NodeId>) -> Vec<Question>,
) {
    let (_alone, mut rng) = (ONE_AT_A_TIME.lock(), SmallRng::seed_from_u64(0));
    let grow = async |tree: &Tree| {
        let mut leaves = Vec::new();
        for _ in 0..lineages {
            let first = persist(|| tree.open_stream("ingest-0")).await.expect("opening a stream");
            for batch in (0..nodes).step_by(1000).map(|start| start..nodes.min(start + 1000)) {
                for number in batch.clone() {
                    let mut payload = Payloads::default();
                    add(&mut payload, number, &mut rng);
                    tree.model.lock().add(first, number.checked_sub(1).map(|above| first + above), payload);
                }
                persist(|| tree.append("ingest-0", first + batch.start..first + batch.end))
                    .await
                    .expect("appending");
            }
            leaves.push(first + nodes - 1);
        }
        questions(leaves)
    };
    let sizes = (Settings { stored_levels: [8, 10, 12, 17], ..settings() }, QUERY_MEMORY);
    let outcome = simulate(0, async |world| ask_before_and_after(world, sizes, grow).await);
    let answers = outcome.unwrap_or_else(|failure| panic!("{failure}")).value;
    assert!(answers.iter().all(|&(_, is_answered)| is_answered));
}

#[test]
fn the_levels_make_no_answer_worse_in_any_shape() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split("..").map(|seed| seed.parse().unwrap()).collect_tuple().expect("a range");
    (first..end).for_each(|seed| ask_about(seed, |shape| shape));
}

#[test]
fn the_routes_of_a_wide_search_fit() {
    ask_about(0, |any| Shape { forks: Forks::Comb(5000), large_bytes: 0, batch_ms: 20, ..any });
}

#[test]
fn the_end_of_a_lineage_of_large_nodes_does_not_read_its_cell() {
    let forks = Forks::Lineages(1);
    ask_about(0, |any| Shape { forks, large_bytes: 20_000, large_every: 1, compresses: false, ..any });
}

#[test]
fn nodes_that_the_levels_leave_out_do_not_take_a_round_each() {
    for large_every in [2, 200] {
        let forks = Forks::Lineages(1);
        ask_about(0, |any| Shape { forks, large_bytes: 1_100_000, large_every, compresses: true, ..any });
    }
}

#[test]
fn a_union_of_many_paths_in_few_pages_is_answered() {
    let union = |tips: Vec<NodeId>| {
        let leaves = Leaves::Ids(tips.iter().flat_map(|tip| tip - 100..=*tip).collect());
        vec![Question::Union(PathsQuery { leaves, path: bare() })]
    };
    ask_about_lineages((20, 2000), |payload, _, _| payload.push(None, []), union);
}

#[test]
fn a_union_is_answered_although_the_heads_of_its_copies_are_too_large_to_keep() {
    // A copy's head repeats the rare events.
    let add = |payload: &mut Payloads, number: u64, rng: &mut SmallRng| {
        let (kind, mut body) = (if number.is_multiple_of(40) { "dump" } else { "log" }, [0; 1000]);
        rng.fill_bytes(if kind == "dump" { &mut body } else { &mut [] });
        payload.push(None, [Event { kind, time: None, body: &body }]);
    };
    let union = |leaves| vec![Question::Union(PathsQuery { leaves: Leaves::Ids(leaves), path: bare() })];
    ask_about_lineages((40, 8000), add, union);
}

#[test]
fn paths_through_many_copies_with_very_many_kinds_fit() {
    let add = |payload: &mut Payloads, number: u64, _: &mut SmallRng| {
        payload.push(None, [Event { kind: &format!("{:0100}", number % 1200), time: None, body: b"" }]);
    };
    let paths = |leaves: Vec<NodeId>| leaves.into_iter().map(|leaf| Question::Path(leaf, bare())).collect();
    ask_about_lineages((4, 300_000), add, paths);
}
