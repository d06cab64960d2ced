//! The story that a seed stands for: writers, readers and an operator work while faults strike. Then
//! the faults stop, and the cluster must recover, hold exactly what was saved, tidy up and fall silent.

mod audit;
mod ending;
mod faults;
mod going_back;
pub mod inputs;
mod losses;
mod plan;
mod reader;
mod surveyor;
mod triager;
mod writer;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use rootline_engine::Settings;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

pub use audit::{assert_no_garbage, assert_verified, fall_silent, read_back};
pub use plan::random_settings;
pub use surveyor::ask_every_question;
pub use writer::bare_batch;

use crate::layout::Object;
use crate::world::{Ending, Failure, World, simulate};
use crate::{Cluster, Tree, persist};
use ending::Campaign;
use faults::Incident;
use plan::Plan;

/// What a seed did, to show that it did something.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Tally {
    pub saved_nodes: u64,
    pub answered_reads: u64,
    pub incidents: u64,
    pub store_requests: u64,
    pub span_files: u64,
    /// By nodes that answer queries.
    pub span_reads: u64,
    pub repairs: u64,
    pub bug_tables: u64,
}

/// Earlier seeds meet none, so that those which once failed keep their faults.
pub const FIRST_SEED_WITH_STRANGERS: u64 = 100_000_000;
/// The same for events that are larger than a block.
pub const FIRST_SEED_WITH_LARGE_EVENTS: u64 = 1_000_000_000_000;
/// The same for lost objects of every kind.
pub const FIRST_SEED_WITH_LOSSES: u64 = 2_000_000_000_000;
/// From here on the store goes back to an older copy instead.
pub const FIRST_SEED_THAT_GOES_BACK: u64 = 3_000_000_000_000;
/// From here on it denies or garbles objects that it has instead, and every other seed has the shipped `--replica-lag`.
pub const FIRST_SEED_WITH_BAD_READS: u64 = 4_000_000_000_000;
/// So far past 0 or any of the last four, bugs are asked for too, and a few crashes make a table of them due.
pub const SEEDS_WITH_BUGS: u64 = 500_000_000_000;
/// So far past 0 or any of the last five, a second tree is pruned or expires while the faults strike.
pub const SEEDS_WITH_PRUNING: u64 = 250_000_000_000;

const SHIPPED_REPLICA_LAG: Duration = Duration::from_secs(900);

pub fn run_seed(seed: u64) -> Result<Ending<Tally>, Failure> {
    retell_seed(seed, 0)
}

/// With this much more delay in its network, a seed has the same plan and settings, but another history.
pub fn retell_seed(seed: u64, added_ms: u64) -> Result<Ending<Tally>, Failure> {
    simulate(seed, |world| story(world, seed, added_ms))
}

/// What the actors share.
struct Stage {
    cluster: Arc<Cluster>,
    plan: Plan,
    /// Every tree so far, dropped ones included.
    trees: Mutex<Vec<Arc<Tree>>>,
    curtain: Instant,
    has_damaged_levels: Mutex<bool>,
    /// Held while an object is lost. It has the keys of those lost before.
    loss: tokio::sync::Mutex<Vec<String>>,
    /// Told when the last incident has ended.
    calm: Notify,
}

impl Stage {
    fn new(cluster: &Arc<Cluster>, plan: Plan, trees: Vec<Arc<Tree>>, curtain: Instant) -> Arc<Stage> {
        Arc::new(Stage {
            cluster: cluster.clone(),
            plan,
            trees: trees.into(),
            curtain,
            has_damaged_levels: Mutex::default(),
            loss: Default::default(),
            calm: Notify::new(),
        })
    }

    /// Waits a little, and says whether to go on.
    async fn goes_on(&self, most_ms: u64) -> bool {
        sleep_until(self.curtain.min(Instant::now() + self.cluster.world.dice.delay(most_ms))).await;
        Instant::now() < self.curtain
    }

    /// Runs a crowd of more writers and readers until `curtain`.
    async fn surge(&self, curtain: Instant) {
        let plan = Plan { think_ms: 500, ..self.plan.clone() };
        let crowd = Stage::new(&self.cluster, plan, self.trees.lock().clone(), curtain);
        let world = &self.cluster.world;
        let writers = join_all((0..4).map(|_| world.spawn(writer::write(crowd.clone()))));
        let readers = join_all((0..12).map(|_| world.spawn(reader::read(crowd.clone()))));
        tokio::join!(biased; writers, readers);
    }

    fn live_trees(&self) -> Vec<Arc<Tree>> {
        self.trees.lock().iter().filter(|tree| tree.is_live()).cloned().collect()
    }
}

async fn story(world: Arc<World>, seed: u64, added_ms: u64) -> Tally {
    let has_large_events = (FIRST_SEED_WITH_LARGE_EVENTS..FIRST_SEED_WITH_LOSSES).contains(&seed);
    let (has_losses, goes_back) = (
        (FIRST_SEED_WITH_LOSSES..FIRST_SEED_THAT_GOES_BACK).contains(&seed),
        (FIRST_SEED_THAT_GOES_BACK..FIRST_SEED_WITH_BAD_READS).contains(&seed),
    );
    *world.store.checks_deletes.lock() = !goes_back;
    let mut plan = Plan::draw(&world.dice, has_large_events);
    plan.network.latency_ms += added_ms;
    if seed >= FIRST_SEED_WITH_STRANGERS {
        plan.incidents.push(Incident::Stranger);
    }
    if has_losses || goes_back {
        // One expects sound primary data, and the other waits for clients that a restore leaves hanging.
        plan.incidents.retain(|incident| !matches!(incident, Incident::Verify | Incident::Overload));
    }
    if has_losses {
        plan.incidents.extend(vec![Incident::Loss; plan.incidents.len()]);
        plan.incident_gap_ms = 3000;
        plan.loses_only_copies = seed % 4 == 3;
    }
    if seed >= FIRST_SEED_WITH_BAD_READS {
        plan.incidents.extend(vec![Incident::BadReads; plan.incidents.len()]);
        plan.incident_gap_ms = 3000;
    }
    plan.has_operator &= !goes_back;
    let has_pruning = seed % SEEDS_WITH_BUGS >= SEEDS_WITH_PRUNING;
    plan.has_ending = has_pruning && !goes_back;
    let mut settings = random_settings(&world.dice);
    if seed >= FIRST_SEED_WITH_BAD_READS && seed % 2 == 1 {
        settings.replica_lag = SHIPPED_REPLICA_LAG;
    }
    let settings = if has_large_events { Settings { excerpt_bytes: 8 << 10, ..settings } } else { settings };
    plan.has_triager = seed % FIRST_SEED_WITH_LARGE_EVENTS >= SEEDS_WITH_BUGS;
    let settings = match plan.has_triager {
        true => Settings { bug_table_nodes: world.dice.pick(&[1, 100, 1000]), ..settings },
        false => settings,
    };
    world.note(format_args!("{plan:?} {settings:?}"));
    let cluster = Cluster::start(&world, settings, plan.node_counts).await;
    let closed =
        OptionFuture::from((has_pruning && goes_back).then(|| Campaign::closed(&cluster, &plan))).await;
    let stage_for = |tree| Stage::new(&cluster, plan.clone(), vec![tree], Instant::now() + plan.length);
    let mut stage = stage_for(Tree::create(&cluster, "main", plan.partitions).await);
    let mut ended = None;
    if goes_back {
        let prune = OptionFuture::from(closed.as_ref().map(|closed| closed.prune_before_going_back(&stage)));
        let (deleted, tree) = tokio::join!(biased; prune, going_back::play_and_go_back(&stage));
        let Some(tree) = tree else { return Tally::default() };
        if let Some((closed, deleted)) = closed.zip(deleted) {
            ended = Some(closed.prune_after_going_back(&deleted).await);
        }
        stage = stage_for(tree);
        // A builder may have published files that the copy lacks.
        *stage.has_damaged_levels.lock() = true;
    }
    let is_harmed = has_losses && !plan.loses_only_copies;
    cluster.loses_objects.store(is_harmed, Relaxed);
    *cluster.excuses_corrupt.lock() = is_harmed;
    let (incidents, answered_reads) = play(stage.clone()).await;
    *cluster.excuses_corrupt.lock() = false;

    stage.trees.lock().extend(ended);
    let trees = stage.trees.lock().clone();
    let mut repairs = 0;
    if *stage.has_damaged_levels.lock() {
        // Builders never rest while their manifest is damaged, and may spread other damage until they do.
        for _ in 0..2 {
            world.store.all_writes_landed().await;
            for tree in stage.live_trees() {
                repairs +=
                    persist(|| cluster.repair(tree.name)).await.expect("repairing").repairs.len() as u64;
            }
            fall_silent(&cluster).await;
        }
    }
    if goes_back {
        // What lost jobs and owners have left stays until later ones pass it.
        world.store.all_writes_landed().await;
        fall_silent(&cluster).await;
        read_back(&trees[0]).await;
        assert_verified(&trees[0]).await;
    } else if cluster.settings.lock().replica_lag == SHIPPED_REPLICA_LAG {
        // Each round of garbage waits so long, so only the first is awaited.
        sleep(SHIPPED_REPLICA_LAG * 3 / 2).await;
        for tree in stage.live_trees() {
            read_back(&tree).await;
            assert_verified(&tree).await;
        }
    } else {
        audit::audit(&cluster, &trees).await;
    }
    for tree in stage.live_trees().iter().filter(|_| plan.has_triager) {
        triager::ask_for_all(tree).await;
    }
    let history = world.store.history.lock();
    Tally {
        saved_nodes: trees.iter().map(|tree| tree.model.lock().saved().len() as u64).sum(),
        answered_reads,
        incidents,
        store_requests: history.len() as u64,
        repairs,
        bug_tables: history.iter().filter(|request| request.writes(Object::BugTable)).count() as u64,
        span_reads: history
            .iter()
            .filter(|request| request.reads(Object::Spans) && cluster.takes_requests(&request.caller))
            .count() as u64,
        span_files: history.iter().filter(|request| request.writes(Object::Spans)).count() as u64,
    }
}

/// Until the curtain has fallen and every call has ended. Returns the number of incidents, and of answered reads.
async fn play(stage: Arc<Stage>) -> (u64, u64) {
    let world = &stage.cluster.world;
    let writers = join_all((0..stage.plan.writers).map(|_| world.spawn(writer::write(stage.clone()))));
    let readers = join_all((0..stage.plan.readers).map(|_| world.spawn(reader::read(stage.clone()))));
    let surveyor = world.spawn(surveyor::survey(stage.clone()));
    let operator = world.spawn(operate(stage.clone()));
    let triager =
        OptionFuture::from(stage.plan.has_triager.then(|| world.spawn(triager::triage(stage.clone()))));
    let ending =
        OptionFuture::from(stage.plan.has_ending.then(|| world.spawn(ending::end_a_campaign(stage.clone()))));
    let incidents = faults::strike(&stage).await;
    let (_, reads, ..) = tokio::join!(biased; writers, readers, surveyor, operator, triager);
    // Only now, since the other actors would write to it.
    let ended = ending.await.and_then(Result::ok);
    stage.trees.lock().extend(ended);
    (incidents, reads.into_iter().flatten().sum())
}

/// Adds partitions to the main tree, and creates, drops and creates again a second one.
async fn operate(stage: Arc<Stage>) {
    let (cluster, dice) = (&stage.cluster, &stage.cluster.world.dice);
    let (main, mut partitions) = (stage.trees.lock()[0].clone(), stage.plan.partitions);
    let mut scratch: Option<Arc<Tree>> = None;
    while stage.plan.has_operator && stage.goes_on(8000).await {
        match &scratch {
            _ if partitions < 5 && dice.chance(0.2) => {
                partitions += 1;
                main.grow_to(partitions).await;
            }
            Some(tree) if tree.is_live() => tree.drop_tree().await,
            _ => {
                let tree = match &scratch {
                    Some(dropped) => dropped.create_again(dice.roll(1..=2)).await,
                    None => Tree::create(cluster, "scratch", dice.roll(1..=2)).await,
                };
                stage.trees.lock().push(tree.clone());
                scratch = Some(tree);
                stage.goes_on(8000).await;
            }
        }
    }
}

impl std::ops::AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.saved_nodes += other.saved_nodes;
        self.answered_reads += other.answered_reads;
        self.incidents += other.incidents;
        self.store_requests += other.store_requests;
        self.span_files += other.span_files;
        self.span_reads += other.span_reads;
        self.repairs += other.repairs;
        self.bug_tables += other.bug_tables;
    }
}
