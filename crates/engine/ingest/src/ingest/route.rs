//! Takes a command from any node to its partition's owner, and follows the partition if it moves.

use std::sync::Arc;
use std::time::Duration;

use rootline_protocol::{Batch, Code, Error, NodeId, Result, Role};
use tokio::time::{Instant, timeout, timeout_at};

use super::{COMMAND_DEADLINE, Ingest, Routed, build, in_time, partition_of, too_slow};
use crate::base::{Backoff, Caller, may_be_refused};
use crate::catalog::Tree;
use crate::cluster::{Command, LARGE_FORWARD_BYTES, Outcome, Reply, Request, Roster};
use crate::format::names::PartitionKey;
use crate::format::roster::Member;
use crate::store::FULL;

/// A new roster ends a pause, and makes the next ones short again: the new owner may hear of it a moment later.
const RETRIES: Backoff = Backoff::new(Duration::from_millis(40), Duration::from_millis(400));
/// A command that waits for an owner looks again at who that is with each new roster, and this often, since the
/// tree may have grown. Few appends wait so long.
const REROUTE_INTERVAL: Duration = Duration::from_millis(400);
/// A batch whose owner does not say so soon whether it is early is sent all the same.
const TURN_PATIENCE: Duration = Duration::from_secs(10);
/// What any command costs its owner, in the bytes of a batch that cost as much.
const COMMAND_WORK: usize = 32 << 10;

impl Ingest {
    pub async fn route(self: &Arc<Self>, tree: Arc<Tree>, command: Command) -> Result<Routed<NodeId>> {
        if !tree.is_closed() {
            match self.follow_owner(&tree, &command).await {
                // The owner has heard of it first.
                Err(error) if error.code == Code::Closed => Box::pin(tree.clone().confirm()).await?,
                outcome => return outcome,
            }
        }
        in_time(self.answer_if_saved(&tree, &command)).await
    }

    async fn follow_owner(self: &Arc<Self>, tree: &Arc<Tree>, command: &Command) -> Result<Routed<NodeId>> {
        // It has started on a full store, so the members of its roster may all have ended.
        if !self.storage.witness.is_of_a_node() {
            return Err(Error::unavailable(FULL));
        }
        let (partition, began, mut retries) = (partition_of(tree, command)?, Instant::now(), RETRIES);
        loop {
            self.membership.note_client();
            let roster = self.membership.roster();
            let result = match tree.keeper(&roster, Role::Ingest, partition) {
                None => Err(Error::unavailable("no ingest node is running")),
                Some(owner) => tokio::select! {
                    biased;
                    result = self.run_at(owner, tree, partition, command) => result,
                    error = self.until_moved_or_late(tree, (partition, command), owner, roster.clone(), began) => Err(error),
                },
            };
            // The client of a node that is cut off does better to try another.
            let is_worth_retrying = |error: &Error| {
                error.code == Code::Unavailable
                    && began.elapsed() < self.storage.settings.route_deadline
                    && !self.membership.is_cut_off()
            };
            if !result.as_ref().is_err_and(is_worth_retrying) {
                return result;
            }
            // guard doubts-of-senders: drop
            tree.doubt()?;
            let pause = retries.pause(&self.storage.runtime);
            if timeout(pause, self.membership.changed_from(&roster)).await.is_ok() {
                retries = RETRIES;
            }
        }
    }

    async fn run_at(
        self: &Arc<Self>,
        owner: &Member,
        tree: &Arc<Tree>,
        partition: u16,
        command: &Command,
    ) -> Result<Routed<NodeId>> {
        let began = Instant::now();
        let result = if self.membership.is_me(Some(owner)) {
            self.run_here(tree.clone(), command.clone()).await.map(|value| (value, tree.id))
        } else {
            Box::pin(again_if_refused_late(|| self.forward(tree, owner, command))).await
        };
        let note = |outcome| self.note(tree.key(partition), owner, command, outcome);
        match &result {
            Ok(_) => note(Outcome::Succeeded),
            // It has done its part. The parent's owner has not, so a move would not help.
            // guard late-parents-move-nothing: `parent: Some(_)` -> `parent: Some(0)`
            Err(Error { code: Code::Unavailable, parent: Some(_), .. }) => note(Outcome::Succeeded),
            Err(Error { code: Code::Unavailable, .. }) => note(Outcome::Failed { began }),
            Err(_) => {}
        }
        result.map(|(value, tree)| Routed { value, owner: owner.url.clone(), tree })
    }

    async fn forward(&self, tree: &Tree, owner: &Member, command: &Command) -> Result<(NodeId, u64)> {
        let _copy = match command {
            Command::Append(batch) | Command::HandOver(batch) => {
                let copy = self.room.reserve_to_forward(batch, Caller::asking()).await?;
                self.refuse_if_early(tree, owner, batch).await?;
                Some(copy)
            }
            _ => None,
        };
        let request = Request::Command { tree: tree.name.clone(), command: command.clone() };
        match self.membership.messenger.ask(owner, request, COMMAND_DEADLINE).await? {
            // guard incarnation-of-the-owner: `Ok((value, incarnation`
            //   -> `Ok((value, if incarnation == 0 { 0 } else { tree.id }`
            Reply::Executed { value, incarnation } => Ok((value, incarnation)),
            _ => Err(Error::unavailable(format!("{} sent an unexpected reply", owner.url))),
        }
    }

    /// An early batch would take a slow link from the one that it waits for, and then be refused.
    async fn refuse_if_early(&self, tree: &Tree, owner: &Member, batch: &Batch) -> Result<()> {
        let messenger = &self.membership.messenger;
        if !messenger.was_slow(owner) || build::memory_bytes(batch) < LARGE_FORWARD_BYTES as u64 {
            return Ok(());
        }
        let command = Command::AwaitTurn { first_id: batch.first_id };
        match messenger.ask(owner, Request::Command { tree: tree.name.clone(), command }, TURN_PATIENCE).await
        {
            Err(gap) if gap.code == Code::SequenceGap => Err(gap),
            _ => Ok(()),
        }
    }

    async fn until_moved_or_late(
        &self,
        tree: &Tree,
        (partition, command): (u16, &Command),
        owner: &Member,
        mut roster: Arc<Roster>,
        began: Instant,
    ) -> Error {
        let sent = Instant::now();
        while began.elapsed() < COMMAND_DEADLINE {
            let again = (began + COMMAND_DEADLINE).min(Instant::now() + REROUTE_INTERVAL);
            let _either_way = timeout_at(again, self.membership.changed_from(&roster)).await;
            self.membership.note_client();
            roster = self.membership.roster();
            if tree.keeper(&roster, Role::Ingest, partition) != Some(owner) {
                return Error::unavailable(format!("the partition has left {}", owner.url));
            }
            self.note(tree.key(partition), owner, command, Outcome::Unanswered { began: sent });
        }
        too_slow()
    }

    fn note(&self, partition: PartitionKey, owner: &Member, command: &Command, outcome: Outcome) {
        let counts = match (outcome, command) {
            (Outcome::Succeeded, _) => true,
            (Outcome::Unanswered { .. }, Command::AwaitSaved { .. }) => false,
            // A slow link may be this node's own, and after a move its batches would have to cross it again.
            _ => !self.membership.messenger.was_slow(owner),
        };
        if counts {
            self.membership.note_outcome(partition, owner.id, work(command), outcome);
        }
    }
}

/// The owner is told a command's age, but cannot know the time of the way there and back. If that has made its refusal
/// late, it is asked again, and then lets the command wait.
async fn again_if_refused_late<T, F: Future<Output = Result<T>>>(forward: impl Fn() -> F) -> Result<T> {
    let since = Caller::asking().1;
    let was_young = may_be_refused(since);
    match forward().await {
        Err(error) if error.code == Code::Overloaded && was_young && !may_be_refused(since) => {}
        outcome => return outcome,
    }
    forward().await
}

/// What a command counts for when partitions are spread by load.
pub(super) fn work(command: &Command) -> u64 {
    match command {
        Command::Append(batch) | Command::HandOver(batch) => (COMMAND_WORK + build::work_bytes(batch)) as u64,
        _ => COMMAND_WORK as u64,
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_owner_that_is_far_away_refuses_in_time_or_not_at_all() {
    for (way_ms, is_refused) in [(100, true), (3000, false)] {
        let since = Instant::now();
        let forward = || async {
            let looks_young = may_be_refused(since);
            tokio::time::sleep(Duration::from_millis(way_ms)).await;
            if looks_young { Err(Error::overloaded("full")) } else { Ok(()) }
        };
        assert_eq!(Caller::default().asks(since, again_if_refused_late(forward)).await.is_err(), is_refused);
    }
}
