//! Queries on query nodes that have nothing of their paths cached.

use std::sync::Arc;

use anyhow::{Context, Result};
use rand::seq::IteratorRandom;
use rootline_client::Client;
use rootline_protocol::{Format, PathQuery};

use super::Bench;
use crate::report::{Costs, PhaseReport};
use crate::traffic::{Leaf, Queriers};
use crate::tree::Kinds;

/// Enough leaves to reach each partition of a tree of the default size.
const OTHER_LEAVES: usize = 64;

/// The state of the node that answers a cold query.
#[derive(Clone, Copy)]
pub enum Coldness {
    /// It has answered nothing.
    Started,
    /// It has answered for the last node of other paths, so it knows the tree's files but not this path.
    Running,
}

impl Coldness {
    pub const NAMED: [(Coldness, &str); 2] = [(Coldness::Started, "started"), (Coldness::Running, "running")];
}

impl Bench<'_> {
    pub(super) async fn burst(&self, queriers: Arc<Queriers>) -> Result<PhaseReport> {
        // The appends that count are those beside the burst, whose times are not known yet.
        let live = self.live(self.pace(), f64::INFINITY..f64::INFINITY).await?;
        let ask = async {
            if self.pace().is_some() {
                live.until(self.args.warmup.into()).await;
            }
            self.target.restart_queries(usize::MAX).await?;
            let clients = self.target.queriers(self.args.queriers, self.args.shard)?;
            let asks: Vec<_> = clients
                .into_iter()
                .map(|client| (client, Leaf::deep(&self.tree, &mut rand::rng())))
                .collect();
            live.acks.lock().window.start = live.start.elapsed().as_secs_f64();
            let answers = queriers.burst(asks).await?;
            live.acks.lock().window.end = live.start.elapsed().as_secs_f64();
            live.stop.cancel();
            Ok(answers)
        };
        let ((), answers) = tokio::try_join!(live.write(), ask)?;

        let mut report = self.cold_report();
        let costs = self.target.board.merged(Costs::of(&answers)).await?;
        report.answers("query", &costs);
        report.each_query_node(&costs, self.target.query_urls.len());
        if self.pace().is_some() {
            report.appends(&self.of_all(&live.acks).await?);
        }
        Ok(report)
    }

    pub(super) async fn cold(&self) -> Result<PhaseReport> {
        let mut report = self.cold_report();
        let leaves: Vec<_> =
            (0..self.args.samples).map(|_| Leaf::deep(&self.tree, &mut rand::rng())).collect();
        for (coldness, state) in Coldness::NAMED {
            let mut bytes = Vec::new();
            for (kinds, events) in [(Kinds::Rare, "rare"), (Kinds::All, "all"), (Kinds::Common, "common")] {
                let (queriers, mut answers) = (self.only(kinds, Format::Arrow), Vec::new());
                for leaf in &leaves {
                    answers
                        .extend(queriers.burst([(self.cold_client(coldness).await?, leaf.clone())]).await?);
                }
                report.answers(&format!("{state}_{events}"), &Costs::of(&answers));
                bytes.push(answers.iter().map(|answer| answer.cost.bytes).sum::<u64>() as f64);
            }
            report.row(format!("{state}_store_bytes"), [("rare_over_all", bytes[0] / bytes[1])]);
        }
        self.unseen_crashes(&mut report).await?;
        Ok(report)
    }

    /// One at a time, on a node that has answered for other whole paths. So it probably has their trunks, and not their ends.
    async fn unseen_crashes(&self, report: &mut PhaseReport) -> Result<()> {
        let (client, queriers) =
            (self.cold_client(Coldness::Started).await?, self.only(Kinds::Rare, Format::Arrow));
        let others = (0..OTHER_LEAVES).map(|_| (client.clone(), Leaf::deep(&self.tree, &mut rand::rng())));
        queriers.burst(others.collect::<Vec<_>>()).await?;
        let crashes = self.tree.crashes().choose_multiple(&mut rand::rng(), 4 * self.args.samples as usize);
        let mut answers = Vec::new();
        for node in crashes {
            answers.extend(queriers.burst([(client.clone(), Leaf { tree: self.tree.clone(), node })]).await?);
        }
        if !answers.is_empty() {
            report.answers("unseen_crash", &Costs::of(&answers));
        }
        Ok(())
    }

    /// As `cold` on a running node, for the mix and for leaves that the writers have added meanwhile.
    pub(super) async fn cold_live(&self) -> Result<PhaseReport> {
        let live = self.live(self.pace(), self.args.warmup.into()..f64::INFINITY).await?;
        let ask = async {
            live.until(f64::from(self.args.warmup) + f64::from(self.args.seconds)).await;
            let queriers = self.mix(Format::Arrow);
            let mut report = self.cold_report();
            for (name, is_fresh) in [("fresh", true), ("older", false)] {
                let mut answers = Vec::new();
                for _ in 0..self.args.samples {
                    let client = self.cold_client(Coldness::Running).await?;
                    let leaf =
                        if is_fresh { live.leaves.fresh() } else { live.leaves.older(&mut rand::rng()) };
                    let leaf =
                        leaf.context("the writers have added too few leaves; raise --seconds or --rate")?;
                    answers.extend(queriers.burst([(client, leaf)]).await?);
                }
                report.answers(name, &Costs::of(&answers));
            }
            live.acks.lock().window.end = live.start.elapsed().as_secs_f64();
            live.stop.cancel();
            Ok(report)
        };
        let ((), mut report) = tokio::try_join!(live.write(), ask)?;
        report.appends(&live.acks.lock());
        Ok(report)
    }

    /// Restarts a query node, and returns a client for it.
    pub(super) async fn cold_client(&self, coldness: Coldness) -> Result<Client> {
        self.target.restart_queries(1).await?;
        let client = self.target.lone_querier()?;
        if let Coldness::Running = coldness {
            let query = PathQuery { last: Some(1), ..PathQuery::default() };
            let others = (0..OTHER_LEAVES).map(|_| self.tree.id(self.tree.deep_leaf(&mut rand::rng())));
            futures::future::try_join_all(others.map(|id| client.path(&self.target.tree, id, &query)))
                .await?;
        }
        Ok(client)
    }

    pub(super) fn cold_report(&self) -> PhaseReport {
        let mut report = PhaseReport::default();
        if self.target.local.is_none() {
            report
                .notes
                .push("a running cluster's query nodes are not restarted, so they may have been warm".into());
        }
        report
    }
}
