//! Which stage of the write path a task works for. That ranks it for the network and the CPU, and its
//! costs are counted under that name. A task's children inherit it.

use futures::FutureExt;

use super::context::Context;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Appends, queries, and all else that is no job.
    Serving,
    /// A query's regular expression.
    Matching,
    /// A question that may read all of a tree.
    Scanning,
    LogMerge,
    RunMerge,
    Archiving,
    TableMerge,
    Collection,
    /// Building the levels: their windows, their merges, and their spine.
    LowLevel,
    HighLevel,
    LevelMerge,
    /// Counting bugs ahead of the question.
    Triage,
    Pruning,
}

/// Each gets the network and the CPU that those before it leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Rank {
    Serving,
    /// Beside serving, in a queue of its own, since a job may take minutes.
    Matching,
    /// It shares the network with serving, and gets the CPU that paths leave.
    Scanning,
    LogMerge,
    /// What keeps a partition's manifest small.
    Upkeep,
    Derived,
}

impl Stage {
    pub fn current() -> Stage {
        Context::current().stage
    }

    pub(super) fn scope<F: Future>(self, task: F) -> impl Future<Output = F::Output> {
        futures::future::lazy(move |_| Context { stage: self, ..Context::current() }.scope(task)).flatten()
    }

    pub fn rank(self) -> Rank {
        match self {
            Stage::Serving => Rank::Serving,
            Stage::Matching => Rank::Matching,
            Stage::Scanning => Rank::Scanning,
            Stage::LogMerge => Rank::LogMerge,
            Stage::RunMerge | Stage::Archiving | Stage::TableMerge | Stage::Collection => Rank::Upkeep,
            Stage::LowLevel | Stage::HighLevel | Stage::LevelMerge | Stage::Triage | Stage::Pruning => {
                Rank::Derived
            }
        }
    }

    pub fn label(self) -> [(&'static str, &'static str); 1] {
        let name = match self {
            Stage::Serving => "serving",
            Stage::Matching => "matching",
            Stage::Scanning => "scanning",
            Stage::LogMerge => "log_merge",
            Stage::RunMerge => "run_merge",
            Stage::Archiving => "archiving",
            Stage::TableMerge => "table_merge",
            Stage::Collection => "collection",
            Stage::LowLevel => "low_level",
            Stage::HighLevel => "high_level",
            Stage::LevelMerge => "level_merge",
            Stage::Triage => "triage",
            Stage::Pruning => "pruning",
        };
        [("stage", name)]
    }
}
