//! Among ingest nodes, only a partition's owner says what the partition holds.
//!
//! To find out for itself, a node would have to read the owner's log. If all did that whenever an owner is late or has
//! failed, requests would grow with the square of the cluster, and make more owners late. So a late owner is awaited, and
//! a question follows its partition to the heir. Any node's answer is right, so the roster only decides who does the work.
//!
//! An owner that cannot read a partition reports that like a failing append, so the coordinator lets another try.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use rootline_protocol::{Code, Error, Result, Role};
use tokio::time::{Instant, timeout};

use super::Tree;
use crate::base::Backoff;
use crate::base::limits::{COMMAND_DEADLINE, STORE_DEADLINE};
use crate::cluster::{AboutTies, Membership, Outcome, Reply, Request, Roster};
use crate::format::roster::Member;
use crate::format::ties::{Tie, Ties};

/// For an owner that has to read. It leaves an append the time for its commit.
pub const OWNER_PATIENCE: Duration = COMMAND_DEADLINE.saturating_sub(STORE_DEADLINE);
/// A new roster ends a pause.
const RETRIES: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(400));

pub fn unexpected_reply() -> Error {
    Error::unavailable("another ingest node sent an unexpected reply")
}

impl Tree {
    /// Puts each of the `items` to the owner of its partition, which is `None` for this node. One that fails is asked again,
    /// or its heir is, for as long as a request to the store would be repeated.
    pub async fn ask_owners<'a, T: Copy, R>(
        &self,
        mut items: Vec<T>,
        partition_of: impl Fn(T) -> Option<u16>,
        ask: impl Fn(Option<Member>, Vec<T>) -> BoxFuture<'a, Result<R>>,
    ) -> Result<Vec<R>> {
        let Some(membership) = self.among_owners() else { return Ok(vec![ask(None, items).await?]) };
        let (began, mut retries, mut answers) = (Instant::now(), RETRIES, Vec::new());
        loop {
            let (roster, mut shares, mut last) = (membership.roster(), BTreeMap::new(), (None, None));
            for item in items.drain(..) {
                let number = partition_of(item);
                if number != last.0 {
                    last = (number, number.and_then(|number| self.other_owner(&roster, number)));
                }
                shares.entry(last.1.map(|owner| owner.id)).or_insert((last.1, Vec::new())).1.push(item);
            }
            let is_worth_retrying = |error: &Error| {
                error.code == Code::Unavailable
                    && began.elapsed() < self.storage.settings.store_deadline
                    && !membership.is_cut_off()
            };
            let asks = Vec::from_iter(shares.into_values().map(|(owner, share)| {
                let (asked, is_other) = (ask(owner.cloned(), share.clone()), owner.is_some());
                async move {
                    match asked.await {
                        Err(error) if is_other && is_worth_retrying(&error) => Ok(Err(share)),
                        outcome => outcome.map(Ok),
                    }
                }
            }));
            for outcome in try_join_all(asks).await? {
                outcome.map_or_else(|share| items.extend(share), |answer| answers.push(answer));
            }
            if items.is_empty() {
                return Ok(answers);
            }
            // Who owns a partition depends on the tree's size.
            self.doubt()?;
            let pause = retries.pause(&self.storage.runtime);
            if timeout(pause, membership.changed_from(&roster)).await.is_ok() {
                retries = RETRIES;
            }
        }
    }

    /// Makes a `read` of a partition that this node answers for. An idle one has no append whose failure would move it.
    pub async fn read_as_owner<T>(
        &self,
        number: Option<u16>,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (began, outcome) = (Instant::now(), read.await);
        let Some((number, membership)) = number.zip(self.among_owners()) else { return outcome };
        let mut unread_since = self.unread_since.lock();
        if !outcome.as_ref().is_err_and(|error| error.code == Code::Unavailable) {
            unread_since.remove(&number);
            return outcome;
        }
        // One failure may be a stall of the store, and no append would take the report back.
        let is_repeated = *unread_since.entry(number).or_insert_with(Instant::now) <= began;
        // guard unread-partitions-move: if $ && false
        if is_repeated {
            membership.note_outcome(self.key(number), membership.me.id, 0, Outcome::Failed { began });
        }
        outcome
    }

    /// For a question from another node, whose roster may be newer or older.
    pub fn refuse_unless_owner(&self, numbers: impl IntoIterator<Item = u16>) -> Result<()> {
        let Some(roster) = self.among_owners().map(|membership| membership.roster()) else { return Ok(()) };
        match numbers.into_iter().find(|&number| self.other_owner(&roster, number).is_some()) {
            Some(number) => self.doubt().and(Err(is_moving(number))),
            None => Ok(()),
        }
    }

    /// `None` if this node is the owner by the roster, or still writes the partition.
    fn other_owner<'a>(&self, roster: &'a Roster, number: u16) -> Option<&'a Member> {
        let owner = self.keeper(roster, Role::Ingest, number)?;
        (owner.id != self.storage.witness.id && !self.partition(number).is_held_here()).then_some(owner)
    }

    /// Other nodes and commands read for themselves.
    fn among_owners(&self) -> Option<Arc<Membership>> {
        let membership = self.storage.membership.get().and_then(Weak::upgrade);
        membership.filter(|membership| membership.me.role == Role::Ingest)
    }

    /// Asks each owner the `question` about its share of the `items`, and joins the replies.
    pub(super) async fn ask_about_ties<T: Copy + Send + Sync>(
        &self,
        items: Vec<T>,
        partition_of: impl Fn(T) -> Option<u16>,
        question: fn(Vec<T>) -> AboutTies,
    ) -> Result<Ties> {
        let ask = |owner: Option<Member>, share| -> BoxFuture<'_, _> {
            let question = question(share);
            Box::pin(async move {
                let Some((owner, membership)) = owner.zip(self.among_owners()) else {
                    return self.answer_here(question).await;
                };
                let request = Request::Ties { tree: self.name.clone(), incarnation: self.id, question };
                match membership.ask_while_it_serves(&owner, request, OWNER_PATIENCE).await? {
                    Reply::Ties(ties) => Ok(ties),
                    _ => Err(unexpected_reply()),
                }
            })
        };
        Ok(self.ask_owners(items, partition_of, ask).await?.iter().flat_map(Ties::iter).collect())
    }

    /// Answers [`Request::Ties`].
    pub async fn answer_about_ties(&self, question: AboutTies) -> Result<Reply> {
        match &question {
            AboutTies::Confirm(ties) | AboutTies::Shorten(ties) => {
                self.refuse_unless_owner(ties.iter().filter_map(|tie| self.partition_of_tie(tie)))?;
            }
            AboutTies::Unmerged(numbers) => self.refuse_unless_owner(numbers.iter().copied())?,
        }
        self.answer_here(question).await.map(Reply::Ties)
    }

    async fn answer_here(&self, question: AboutTies) -> Result<Ties> {
        match question {
            AboutTies::Confirm(ties) => self.find_parents_here(&ties).await,
            AboutTies::Shorten(ties) => Ok(self.fewer_ties_here(&ties).await),
            AboutTies::Unmerged(numbers) => self.unmerged_ties_here(numbers).await,
        }
    }

    pub fn partition_of_tie(&self, tie: Tie) -> Option<u16> {
        self.known_partition_of(tie.parent)
    }
}

pub fn is_moving(partition: u16) -> Error {
    Error::unavailable(format!("partition {partition} is moving to another node"))
}
