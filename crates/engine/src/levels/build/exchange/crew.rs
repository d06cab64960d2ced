//! Runs a job's tasks on the compact nodes. A fast node takes more of them, and no task waits long for a slow one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use rootline_protocol::{Error, NodeId, Result, Role};
use tokio::time::{Instant, timeout};

use crate::cluster::{Membership, Reply, Request};
use crate::format::exchange::{Parcel, Step, Task};
use crate::format::roster::Member;
use crate::levels::build::Job;

/// A task waits for the store most of the time.
const TASKS_ON_A_NODE: usize = 3;

pub struct Crew {
    membership: Arc<Membership>,
    /// This node comes first.
    members: Vec<Member>,
}

impl Crew {
    pub fn new(membership: Arc<Membership>) -> Self {
        let (roster, me) = (membership.roster(), &membership.me);
        let others = roster.serving().iter().filter(|member| member.role == Role::Compact && *member != me);
        Crew { members: [me].into_iter().chain(others).cloned().collect(), membership }
    }

    pub fn nodes(&self) -> usize {
        self.members.len()
    }

    /// How many tasks it runs at once.
    pub fn seats(&self) -> usize {
        TASKS_ON_A_NODE * self.nodes()
    }

    /// Fails only if a task does so on this node.
    pub(super) async fn run(&self, job: &Job, bounds: &[NodeId], steps: Vec<Step>) -> Result<Vec<Parcel>> {
        let mut free: VecDeque<_> = self.members.iter().cycle().take(self.seats()).collect();
        let (mut waiting, mut running) = (VecDeque::from_iter(0..steps.len()), FuturesUnordered::new());
        let (mut results, mut longest, mut has_hedged) = (vec![None; steps.len()], None::<Duration>, false);
        while results.iter().any(Option::is_none) {
            waiting.retain(|&number| results[number].is_none());
            let count = waiting.len().min(free.len());
            for (number, member) in waiting.drain(..count).zip(free.drain(..count)) {
                let (began, task) = (Instant::now(), self.run_on(member, job, bounds, steps[number].clone()));
                running.push(task.map(move |result| (number, member, began.elapsed(), result)));
            }
            let patience = match longest.filter(|_| !has_hedged && !free.is_empty()) {
                Some(longest) => 2 * longest + job.tree.storage.settings.window_interval / 2,
                None => Duration::MAX,
            };
            match timeout(patience, running.select_next_some()).await {
                Ok((number, member, took, Ok(parcels))) => {
                    (results[number], longest) = (Some(parcels), longest.max(Some(took)));
                    free.push_front(member);
                }
                Ok((_, member, _, Err(error))) if *member == self.membership.me => return Err(error),
                Ok((number, member, _, Err(error))) => {
                    tracing::info!(node = member.url, %error, "another node takes a task of the levels");
                    waiting.push_front(number);
                }
                Err(_) => {
                    waiting.extend(results.iter().positions(Option::is_none));
                    has_hedged = true;
                }
            }
        }
        Ok(results.into_iter().flatten().flatten().collect())
    }

    /// Each attempt has files of its own.
    async fn run_on(&self, member: &Member, job: &Job, bounds: &[NodeId], step: Step) -> Result<Vec<Parcel>> {
        let (tree, settings) = (&job.tree, &job.tree.storage.settings);
        let compressed = if let Step::Gather(inbox) = &step { inbox.bytes as usize / 2 } else { 0 };
        let files = job.writer.name_files(1 + compressed / settings.file_bytes);
        let task =
            Task { tree: tree.name.clone(), incarnation: tree.id, files, bounds: bounds.to_vec(), step };
        if *member == self.membership.me {
            return Job::perform(tree.clone(), job.memory.clone(), task).await;
        }
        match self.membership.messenger.ask(member, Request::Task(task), settings.query_deadline).await? {
            Reply::Parcels(parcels) => Ok(parcels),
            _ => Err(Error::unavailable("a node has not understood a task")),
        }
    }
}
