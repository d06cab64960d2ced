//! The measurements. Each runs on the loaded history, and they can come in any order.

mod cold;
mod faults;
mod features;
mod fleet;
mod live;
mod load;
mod steady;
mod surge;

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rootline_local::Role;
use rootline_protocol::Format;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use load::load;
pub use surge::SurgeIn;

use self::faults::Fault;
use crate::Args;
use crate::check::Checker;
use crate::report::{Merge, Monitor, PhaseReport};
use crate::target::Target;
use crate::traffic::{ClientCache, Holding, Pace, Python, Queriers};
use crate::tree::{Kinds, Tree};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Phase {
    /// Nothing but the load, which comes first in any case
    Load,
    /// Wait for merging and the levels to catch up
    Settle,
    /// Writers alone, at --rate
    Ingest,
    /// Writers alone, as fast as they are acknowledged
    IngestMax,
    /// Writers alone, who offer --surge times --rate for the middle third
    Surge,
    /// Writers, and queriers in standard Arrow: 65% ask for rare kinds, 25% for logs and 10% for all events
    Mixed,
    /// The same in the compact format, which our clients use for a filter
    MixedCompact,
    /// The same in JSON
    MixedJson,
    /// Only rare kinds, in the compact format
    Rare,
    /// Rare kinds in standard Arrow
    RareArrow,
    /// All events in Arrow
    All,
    /// Rare kinds in JSON
    Json,
    /// All events in JSON
    JsonAll,
    /// Writers, and one query of the mix from each querier at once, on restarted query nodes
    BurstMixed,
    /// The same for rare kinds in the compact format
    BurstRare,
    /// The same for all events
    BurstAll,
    /// As mixed, in --trees uneven trees that come and go, with the price of their requests
    Fleet,
    /// Single queries that nothing is cached for, and then unseen crashes on a warm node
    Cold,
    /// Writers, and after --seconds such queries for leaves that they have added
    ColdLive,
    /// Search, key lookup, the end of a path and common ancestor, cold
    Features,
    /// As mixed, with a query node killed for the middle third
    KillQuery,
    /// The same with an ingest node
    KillIngest,
    /// The same with a compact node
    KillCompact,
    /// As mixed, with a query node frozen for the middle third
    FreezeQuery,
    /// The same with an ingest node
    FreezeIngest,
    /// The same with a compact node
    FreezeCompact,
    /// As mixed, with 1% of the store's requests stalling for the middle third
    Stalls,
}

impl Phase {
    /// Refuses a phase that these options cannot run, before a long load.
    pub fn validate(self, args: &Args) -> Result<()> {
        let is_local = args.url.is_empty();
        match self.fault() {
            Some(Fault::Stalls) => {
                ensure!(is_local || !args.store_url.is_empty(), "{self} needs --store-url")
            }
            Some(_) => ensure!(
                is_local,
                "{self} needs a local cluster; with --url, run mixed and end a node yourself"
            ),
            None => ensure!(
                !matches!(self, Phase::Ingest | Phase::Surge | Phase::ColdLive | Phase::Fleet)
                    || args.rate() > 0,
                "{self} needs a --rate above 0"
            ),
        }
        Ok(())
    }

    /// Whether its traffic is steady, and it has no fault of its own.
    fn is_calm(self) -> bool {
        matches!(
            self,
            Phase::Ingest
                | Phase::IngestMax
                | Phase::Mixed
                | Phase::MixedCompact
                | Phase::MixedJson
                | Phase::Rare
                | Phase::RareArrow
                | Phase::All
                | Phase::Json
                | Phase::JsonAll
        )
    }

    fn fault(self) -> Option<Fault> {
        match self {
            Phase::KillQuery => Some(Fault::Kill(Role::Query)),
            Phase::KillIngest => Some(Fault::Kill(Role::Ingest)),
            Phase::KillCompact => Some(Fault::Kill(Role::Compact)),
            Phase::FreezeQuery => Some(Fault::Freeze(Role::Query)),
            Phase::FreezeIngest => Some(Fault::Freeze(Role::Ingest)),
            Phase::FreezeCompact => Some(Fault::Freeze(Role::Compact)),
            Phase::Stalls => Some(Fault::Stalls),
            _ => None,
        }
    }
}

/// What all phases share.
pub struct Bench<'a> {
    pub args: &'a Args,
    pub target: &'a Target,
    /// The history.
    pub tree: Arc<Tree>,
    pub checker: Arc<Checker>,
}

impl Bench<'_> {
    pub async fn run(&self, phase: Phase) -> Result<PhaseReport> {
        self.target.board.meet().await?;
        let prices_nodes = matches!(phase, Phase::Ingest | Phase::IngestMax);
        let monitor =
            Monitor { target: self.target, shape: self.args.shape, phase: phase.to_string(), prices_nodes };
        let mut report = match self.args.no_compact_for.filter(|_| phase.is_calm()) {
            None => monitor.watch(self.measure(phase)).await?,
            Some(seconds) => {
                let outage = faults::without_compact_nodes(self.target, seconds);
                let both = async { Ok(tokio::try_join!(outage, self.measure(phase))?.1) };
                let mut report = monitor.watch(both).await?;
                report.backlog(seconds.into());
                report
            }
        };
        let measured = Instant::now();
        self.checker.backlog.finish().await?;
        // The report covers the others' answers too.
        self.target.board.meet().await?;
        report.row("checking_afterwards", [("seconds", measured.elapsed().as_secs_f64())]);
        Ok(report)
    }

    async fn measure(&self, phase: Phase) -> Result<PhaseReport> {
        let steady = |queriers| self.steady(self.pace(), Some(queriers), phase.fault());
        match phase {
            Phase::Load | Phase::Settle => load::settle(self.args, self.target).await,
            Phase::Ingest => self.ingest(self.pace()).await,
            Phase::IngestMax => self.ingest(Some(Pace::FlatOut)).await,
            Phase::Surge => self.surge().await,
            Phase::MixedCompact => steady(self.mix(Format::Compact)).await,
            Phase::MixedJson => steady(self.mix(Format::Json)).await,
            Phase::Rare => steady(self.only(Kinds::Rare, Format::Compact)).await,
            Phase::RareArrow => steady(self.only(Kinds::Rare, Format::Arrow)).await,
            Phase::All => steady(self.only(Kinds::All, Format::Arrow)).await,
            Phase::Json => steady(self.only(Kinds::Rare, Format::Json)).await,
            Phase::JsonAll => steady(self.only(Kinds::All, Format::Json)).await,
            Phase::BurstMixed => self.burst(self.mix(Format::Arrow)).await,
            Phase::BurstRare => self.burst(self.only(Kinds::Rare, Format::Compact)).await,
            Phase::BurstAll => self.burst(self.only(Kinds::All, Format::Arrow)).await,
            Phase::Fleet => self.fleet().await,
            Phase::Cold => self.cold().await,
            Phase::ColdLive => self.cold_live().await,
            Phase::Features => self.features().await,
            _ => steady(self.mix(Format::Arrow)).await,
        }
    }

    /// Takes what this generator has counted, and adds the others'.
    async fn of_all<T: Default + Merge + Serialize + DeserializeOwned>(&self, tally: &Mutex<T>) -> Result<T> {
        let own = std::mem::take(&mut *tally.lock());
        self.target.board.merged(own).await
    }

    /// `None` if there are to be no writers.
    fn pace(&self) -> Option<Pace> {
        (self.args.rate() > 0).then(|| Pace::Steady(self.args.rate() as f64 / self.args.writers as f64))
    }

    fn mix(&self, format: Format) -> Arc<Queriers> {
        self.queriers(&[(Kinds::Rare, 65), (Kinds::Common, 25), (Kinds::All, 10)], format)
    }

    fn only(&self, kinds: Kinds, format: Format) -> Arc<Queriers> {
        self.queriers(&[(kinds, 1)], format)
    }

    fn queriers(&self, mix: &[(Kinds, u32)], format: Format) -> Arc<Queriers> {
        let as_asked = |&(kinds, share): &(Kinds, u32)| match kinds {
            Kinds::Rare if self.args.matching_keys => (Kinds::RareWithTheirKeys, share),
            Kinds::Common if self.args.logs_and_faults => (Kinds::Several, share),
            _ => (kinds, share),
        };
        let python = self.args.python.clone().filter(|_| format == Format::Arrow).map(|program| Python {
            program,
            processes: self.args.python_processes.into(),
            urls: self.target.query_urls.clone(),
            token: self.args.token.clone(),
            ca_file: self.args.ca_file.clone(),
        });
        let usual = if python.is_some() { ClientCache::Memory } else { ClientCache::Off };
        let holding = match self.args.client_cache.filter(|_| format != Format::Json).unwrap_or(usual) {
            ClientCache::Off => Holding::Nowhere,
            ClientCache::Memory => Holding::InMemory,
            ClientCache::Disk => {
                Holding::OnDisk(tempfile::tempdir().expect("a temporary folder can be made"))
            }
        };
        let mix = mix.iter().map(as_asked).collect();
        Queriers::new(&self.target.tree, &self.checker, mix, format, python, holding)
    }
}
