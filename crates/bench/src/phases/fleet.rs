//! Many uneven trees that come and go. Each **team** of writers works on one tree after another.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::Rng;
use rootline_client::Client;
use rootline_protocol::Format;
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::Bench;
use crate::args::Shard;
use crate::report::{AppendTally, Moment, PhaseReport, QueryTally, TREE_INTERVAL};
use crate::traffic::{Crew, Leaves, OPENS_IN_FLIGHT, Pace, Queriers, Writers};
use crate::traffic::{open_streams, write_history};
use crate::tree::{Spec, Tree};

const TREES_STARTING: usize = 512;
/// The first batches of a team's next tree are due this long after it begins to open its streams.
const OPENING_S: f64 = 2.0;

struct Team {
    number: usize,
    writers: Range<usize>,
    /// Queriers hold this while they ask, so that no tree is dropped under them.
    campaign: RwLock<Option<Campaign>>,
}

#[derive(Clone)]
struct Campaign {
    name: String,
    history: Arc<Tree>,
    leaves: Arc<Leaves>,
    queriers: Arc<Queriers>,
    writers: Arc<Writers>,
}

struct Fleet<'a> {
    bench: &'a Bench<'a>,
    /// Keeps the names of this phase's trees apart from all earlier ones.
    id: u32,
    acks: Arc<Mutex<AppendTally>>,
    stop: CancellationToken,
}

impl Bench<'_> {
    pub(super) async fn fleet(&self) -> Result<PhaseReport> {
        let (args, target) = (self.args, self.target);
        let window = f64::from(args.warmup)..f64::from(args.warmup) + f64::from(args.seconds);
        let teams = uneven_teams(args.trees as usize, args.writers as usize);
        let teams = own_teams(teams, args.shard);
        let teams: Arc<[Team]> =
            teams.map(|(number, writers)| Team { number, writers, campaign: RwLock::default() }).collect();
        let acks = Arc::new(Mutex::new(AppendTally::new(args.writers as usize, window.clone())));
        let fleet = Fleet { bench: self, id: rand::random(), acks, stop: CancellationToken::new() };
        let first = stream::iter(&*teams).map(|team| fleet.begin(team, 0, None));
        let first: Vec<_> = first.buffered(TREES_STARTING).try_collect().await?;
        target.board.meet().await?;

        let (start, answers) =
            (Instant::now(), Arc::new(Mutex::new(QueryTally::new(window.clone(), 0.0..0.0))));
        let write = try_join_all(teams.iter().zip(first).map(|(team, first)| fleet.work(team, first, start)));
        let ask = target.queriers(args.queriers, args.shard)?.into_iter().map(|client| {
            let asking = keep_asking(client, teams.clone(), answers.clone(), start, fleet.stop.clone());
            async { AbortOnDropHandle::new(tokio::spawn(asking)).await? }
        });
        let urls = target.ingest_and_compact_urls().await?;
        let count = async {
            sleep_until(start + Duration::from_secs_f64(window.start)).await;
            let before = target.metrics_of(&urls).await;
            sleep_until(start + Duration::from_secs_f64(window.end)).await;
            let after = target.metrics_of(&urls).await;
            fleet.stop.cancel();
            Ok((before, after))
        };
        let (trees, _, (before, after), timeline) =
            tokio::try_join!(write, try_join_all(ask), count, fleet.watch(&teams[0], start))?;

        let mut report = PhaseReport::default();
        report.times(start, &window);
        let trees = target.board.merged([teams.len() as u32, trees.into_iter().sum()]).await?;
        report.row("trees", ["at_once", "in_all"].into_iter().zip(trees.map(f64::from)));
        report.lags_by_quarter("largest_tree_", &timeline);
        report.queries(&self.of_all(&answers).await?);
        let acks = self.of_all(&fleet.acks).await?;
        report.appends(&acks);
        report.course_of_appends(&acks);
        report.bill(&before, &after, args.seconds.into());
        Ok(report)
    }
}

impl Fleet<'_> {
    /// Creates a team's tree with a few hundred nodes, and opens the writers' streams.
    async fn begin(&self, team: &Team, life: u32, start: Option<Instant>) -> Result<Campaign> {
        let (args, name) = (self.bench.args, format!("fleet-{:08x}-{}-{life}", self.id, team.number));
        let (target, spec) = (self.bench.target.for_tree(&name), self.bench.tree.spec);
        target.ingest.create_tree(&name, args.partitions).await?;
        let seed = spec.seed.wrapping_add(args.trees * u64::from(life) + team.number as u64);
        let mut tree = Tree::plan(Spec { seed, nodes: 1, depth: 100, writer_changes: 1, ..spec });
        for segment in &mut tree.segments {
            segment.first_ids =
                open_streams(&target.ingest, &name, segment.grid.streams, OPENS_IN_FLIGHT).await?.0;
        }
        let tree = Arc::new(tree);
        write_history(&target, &tree, Shard::ALONE, None).await?;
        self.start_writers(team, name, tree, start).await
    }

    /// They have new streams, and fork from the tree's history and from each other.
    async fn start_writers(
        &self,
        team: &Team,
        name: String,
        tree: Arc<Tree>,
        start: Option<Instant>,
    ) -> Result<Campaign> {
        let (args, target, history) = (self.bench.args, self.bench.target.for_tree(&name), tree.clone());
        let first_s = start.map_or(0.0, |start| start.elapsed().as_secs_f64() + OPENING_S);
        let crew = Crew {
            writers: team.writers.clone(),
            life_s: first_s + args.batch_interval_s() * scattered(team.number)..f64::INFINITY,
            ..Crew::of(0, Pace::Steady(args.rate() as f64 / args.writers as f64), args.batch_interval_s())
        };
        let (writers, leaves) = (Writers::open(&target, &tree, crew, &self.acks).await?, Leaves::new(&tree));
        leaves.draw_from(&writers);
        let bench = Bench { args, target: &target, tree, checker: self.bench.checker.clone() };
        let campaign = Campaign { name, history, leaves, queriers: bench.mix(Format::Arrow), writers };
        *team.campaign.write().await = Some(campaign.clone());
        Ok(campaign)
    }

    /// The state of a team's trees throughout the phase.
    async fn watch(&self, team: &Team, start: Instant) -> Result<Vec<Moment>> {
        let mut timeline = Vec::new();
        while self.stop.run_until_cancelled(sleep(TREE_INTERVAL)).await.is_some() {
            if let Some(campaign) = &*team.campaign.read().await {
                timeline.push(Moment::of(self.bench.target, &campaign.name, start).await?);
            }
        }
        Ok(timeline)
    }

    /// Returns how many trees the team has written. Every other one that ends is dropped, and the rest stay idle.
    async fn work(&self, team: &Team, mut campaign: Campaign, start: Instant) -> Result<u32> {
        let (client, mut life) = (&self.bench.target.watcher, 0);
        let (mut restarts, mut earlier_nodes) = (0, 0);
        loop {
            let Campaign { name, history, leaves, writers, .. } = campaign;
            let lives = f64::from(life) + 1.0 - scattered(team.number);
            let (end, stop) =
                (Duration::from_secs(self.bench.args.tree_life).mul_f64(lives), self.stop.child_token());
            let turns = f64::from(restarts) + 1.0 - scattered(team.number);
            let restart =
                self.bench.args.restart_every.map(|every| Duration::from_secs(every.into()).mul_f64(turns));
            let restart = restart.filter(|&restart| restart < end);
            let end = async {
                stop.run_until_cancelled(sleep_until(start + restart.unwrap_or(end))).await;
                stop.cancel();
                Ok(())
            };
            tokio::try_join!(writers.run(&leaves, &self.acks, start, &stop), end)?;
            let (counted, nodes) =
                (client.describe_tree(&name).await?.nodes, earlier_nodes + writers.saved_nodes());
            ensure!(
                counted == nodes,
                "WRONG ANSWER: {name} has {counted} nodes after {nodes} were acknowledged"
            );
            if restart.is_some() && !self.stop.is_cancelled() {
                (restarts, earlier_nodes) = (restarts + 1, nodes - history.loaded_nodes());
                campaign = self.start_writers(team, name, history, Some(start)).await?;
                continue;
            }
            (life, earlier_nodes) = (life + 1, 0);
            if self.stop.is_cancelled() {
                return Ok(life);
            }
            drop((team.campaign.write().await.take(), writers));
            if (team.number + life as usize).is_multiple_of(2) {
                client.drop_tree(&name).await?;
            }
            campaign = self.begin(team, life, Some(start)).await?;
        }
    }
}

/// Asks for paths in the tree of a random writer, one at a time.
async fn keep_asking(
    client: Client,
    teams: Arc<[Team]>,
    answers: Arc<Mutex<QueryTally>>,
    start: Instant,
    stop: CancellationToken,
) -> Result<()> {
    let by_size = rand::distr::weighted::WeightedIndex::new(teams.iter().map(|team| team.writers.len()))?;
    while !stop.is_cancelled() {
        let team = &teams[rand::rng().sample(&by_size)];
        match &*team.campaign.read().await {
            Some(Campaign { queriers, leaves, .. }) => {
                let answer = queriers.ask_once(&client, None, leaves, start).await?;
                answers.lock().add(&answer);
            }
            None => sleep(Duration::from_millis(1)).await,
        }
    }
    Ok(())
}

/// Each team has a writer, and the `n`th has one `n`th as many of the others as the first.
fn uneven_teams(teams: usize, writers: usize) -> impl Iterator<Item = Range<usize>> {
    let all: f64 = (1..=teams).map(|rank| 1.0 / rank as f64).sum();
    (1..=teams).scan((0.0, 0), move |(weight, end), rank| {
        *weight += 1.0 / rank as f64;
        let start =
            std::mem::replace(end, rank + ((writers - teams) as f64 * *weight / all).round() as usize);
        Some(start..*end)
    })
}

/// Each team, the largest first, goes to the generator that has the fewest writers so far.
fn own_teams(
    teams: impl Iterator<Item = Range<usize>>,
    shard: Shard,
) -> impl Iterator<Item = (usize, Range<usize>)> {
    let mut writers = vec![0; shard.count as usize];
    teams.enumerate().filter(move |(_, team)| {
        let least = (0..writers.len()).min_by_key(|&generator| writers[generator]).unwrap_or(0);
        writers[least] += team.len();
        least as u64 == shard.index
    })
}

/// From 0 to 1, and spread evenly over any neighbouring numbers.
fn scattered(number: usize) -> f64 {
    (number as f64 * std::f64::consts::SQRT_2).fract()
}

#[test]
fn teams_are_uneven_and_have_every_writer_once() {
    let teams = Vec::from_iter(uneven_teams(1000, 4000));
    assert!(teams.iter().cloned().flatten().eq(0..4000));
    assert_eq!([0, 9, 999].map(|team| teams[team].len()), [402, 41, 1]);
}
