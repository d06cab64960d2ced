//! Keeps the order of an upgrade. A query node of 0.3.0 or 0.4.0 calls a newer format `corrupt`, so no node
//! writes that format while one of them serves this store. Query nodes are replaced first, and meanwhile
//! forward commands to the old owners in those releases' own calls.

use std::time::Duration;

use futures::future::join_all;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result, Role};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::messenger::decode;
use super::timing::{ABANDONED_AFTER, RENEWAL};
use super::{Command, Reply};
use crate::base::{Environment, Peers, Runtime, Settings};
use crate::format::record::Record;
use crate::format::roster::{Member, MemberId};
use crate::store::Store;

/// Nodes that use this store show it within this time, even if they must first replace their coordinator.
const SIGN_OF_LIFE: Duration = ABANDONED_AFTER.saturating_mul(3);

/// A `Request::Liveness` as those releases read it.
#[derive(Serialize, Deserialize)]
struct OldCall {
    request: u8,
    message: u8,
    /// Read only in a poll.
    coordinator: MemberId,
}

const PROBE: OldCall = OldCall { request: 3, message: 1, coordinator: 0 };
const POLL: OldCall = OldCall { message: 2, ..PROBE };

impl Record for OldCall {
    const MAGIC: [u8; 4] = *b"RLRQ";
}

/// A `Request::Command` as those releases read it.
#[derive(Serialize, Deserialize)]
struct OldCommand {
    request: u8,
    tree: String,
    command: Command,
}

impl Record for OldCommand {
    const MAGIC: [u8; 4] = OldCall::MAGIC;
}

/// `None` unless both members are of an old release. The `coordinator` must have been seen to write this store's
/// roster, which shows that they use this store.
///
/// An old node's reply does not say who gave it, so it counts only if the same life is there before and after.
pub(super) async fn ask_old_owner(
    peers: &dyn Peers,
    [coordinator, owner]: [&Member; 2],
    tree: &str,
    command: &Command,
) -> Option<Result<Reply>> {
    let both = [coordinator.clone(), owner.clone()];
    if those_that_agree(peers, &both, PROBE).await != both {
        return None;
    }
    let call = OldCommand { request: 0, tree: tree.to_owned(), command: command.clone() };
    let reply = peers.call(&owner.url, call.encode()).await;
    if those_that_agree(peers, &both[1..], PROBE).await.is_empty() {
        return Some(Err(Error::unavailable(format!("{} does not answer", owner.url))));
    }
    Some(reply.and_then(|reply| decode(&owner.url, &reply)))
}

/// For a node that is about to start in `role`.
#[boxed]
pub async fn wait_for_old_query_nodes(
    environment: &Environment,
    settings: &Settings,
    role: Role,
) -> Result<()> {
    if role == Role::Query {
        return Ok(());
    }
    let store =
        Store::new(environment.store.clone(), environment.stripes, Runtime::new(environment), settings, role);
    let (peers, first, began) = (&*environment.peers, store.load_roster().await?, Instant::now());
    let members = first.seats.iter().map(|seat| seat.member.clone());
    let (mut old, mut use_this_store) =
        (Vec::from_iter(members.filter(|member| member.role == Role::Query)), false);
    loop {
        old = those_that_agree(peers, &old, PROBE).await;
        let Some(node) = old.first().filter(|_| use_this_store || began.elapsed() < SIGN_OF_LIFE) else {
            return Ok(());
        };
        tracing::warn!(
            url = node.url,
            "waiting for a query node of an older release to be replaced or stopped"
        );
        sleep(RENEWAL).await;
        // The roster of a copy names the original's nodes too, but none of them writes it or follows it.
        if !use_this_store
            && let Ok(roster) = store.load_roster().await
            && let Some(coordinator) = roster.coordinator().filter(|_| roster.version > first.version)
        {
            let writing = those_that_agree(peers, std::slice::from_ref(coordinator), PROBE).await;
            let following =
                those_that_agree(peers, &old, OldCall { coordinator: coordinator.id, ..POLL }).await;
            use_this_store = !writing.is_empty() || !following.is_empty();
        }
    }
}

async fn those_that_agree(peers: &dyn Peers, members: &[Member], call: OldCall) -> Vec<Member> {
    let ask = async |member: &Member| {
        let reply = timeout(RENEWAL, peers.call_urgently(&member.url, call.encode())).await.ok()?.ok()?;
        matches!(Reply::decode(&reply)?, Reply::Member(found) if found == *member).then(|| member.clone())
    };
    join_all(members.iter().map(ask)).await.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use object_store::memory::InMemory;

    use super::*;
    use crate::base::testing;
    use crate::format::roster::{Seat, StoredRoster};

    /// Answers probes until it is replaced.
    struct OldNode(Member, Instant);

    #[async_trait::async_trait]
    impl Peers for OldNode {
        async fn call(&self, _: &str, call: Bytes) -> Result<Bytes> {
            let answers = call == PROBE.encode() && Instant::now() < self.1;
            Ok(if answers { Reply::Member(self.0.clone()) } else { Reply::Done }.encode())
        }
    }

    /// Another life takes its address just as a command arrives, if `is_replaced`.
    struct OldOwner {
        member: parking_lot::Mutex<Member>,
        is_replaced: bool,
    }

    #[async_trait::async_trait]
    impl Peers for OldOwner {
        async fn call(&self, _: &str, call: Bytes) -> Result<Bytes> {
            if call == PROBE.encode() {
                return Ok(Reply::Member(self.member.lock().clone()).encode());
            }
            assert_eq!(OldCommand::decode(&call).unwrap().tree, "main");
            self.member.lock().id += u64::from(self.is_replaced);
            Ok(Reply::Executed { value: 5, incarnation: 1 }.encode())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_life_that_the_roster_names_executes_an_old_command() {
        let seated = Member { id: 7, role: Role::Ingest, url: "old".into() };
        for (id, is_replaced, expected) in [(7, false, Some(true)), (7, true, Some(false)), (8, false, None)]
        {
            let peers = OldOwner { member: Member { id, ..seated.clone() }.into(), is_replaced };
            let reply = ask_old_owner(&peers, [&seated; 2], "main", &Command::Open { partition: 0 }).await;
            assert_eq!(reply.map(|reply| reply.is_ok()), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_writer_waits_for_an_old_query_node_unless_its_store_is_only_a_copy() {
        for (is_copy, seconds) in [(false, 100..103), (true, 0..12)] {
            let (member, began) = (Member { id: 7, role: Role::Query, url: "old".into() }, Instant::now());
            let peers = Arc::new(OldNode(member.clone(), began + Duration::from_secs(100)));
            let environment = Environment { peers, ..testing::environment(Arc::new(InMemory::new()), 1) };
            let settings = Settings::tiny();
            let store = Store::new(
                environment.store.clone(),
                environment.stripes,
                Runtime::new(&environment),
                &settings,
                Role::Query,
            );
            let seats = vec![Seat { member, is_serving: true, strikes: 0 }];
            let roster = StoredRoster { coordinator: Some(7), seats, ..StoredRoster::default() };
            let roster = store.replace_roster(roster).await.unwrap();
            let renew = async {
                sleep(RENEWAL).await;
                if !is_copy {
                    store.replace_roster(roster).await.unwrap();
                }
            };
            tokio::join!(wait_for_old_query_nodes(&environment, &settings, Role::Ingest), renew).0.unwrap();
            assert!(seconds.contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
        }
    }
}
