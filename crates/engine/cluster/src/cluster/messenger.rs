//! Calls between nodes. Where the link between two members is cut while both are well, a third relays.
//!
//! A change of way ends the calls in flight, and their senders repeat them. So a node that is only slow must
//! never look cut off: any reply proves its link, and probes do not queue behind other calls.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::select_ok;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_128;

use super::forwards::Forwards;
use super::messages::Liveness;
use super::timing::{HEARTBEAT, LATE_AFTER, PROMPT};
use super::turns::{LONGEST_OVERDUE, Question, Turn, Turns};
use super::{Address, Call, Command, Reply, Request, Roster};
use crate::base::limits::{COMMAND_DEADLINE, REFUSAL_DEADLINE, percent};
use crate::base::{LONG, Peers, Runtime};
use crate::format::record::Record;
use crate::format::roster::{Member, MemberId};

/// Members that are asked to relay a probe.
const RELAYS_TRIED: usize = 3;
/// For a probe, and from one survey of a link to the next.
const SURVEY_TIME: Duration = percent(PROMPT, 200);
/// A detour in use is surveyed this often, in case the link is back.
const DETOUR_TIME: Duration = SURVEY_TIME.saturating_mul(10);
/// Ethernet's. A way that loses full packets still carries heartbeats, but no batch.
const PACKET_BYTES: usize = 1500;
/// Longer than any caller waits.
const RELAY_PATIENCE: Duration = COMMAND_DEADLINE.saturating_add(REFUSAL_DEADLINE);

#[derive(Clone)]
pub struct Messenger(Arc<Inner>);

struct Inner {
    peers: Arc<dyn Peers>,
    forwards: Forwards,
    turns: Mutex<Turns<(String, Command)>>,
    runtime: Runtime,
    me: Member,
    roster: Arc<Mutex<Arc<Roster>>>,
    /// By address. Only those of which there has been some doubt.
    links: Mutex<BTreeMap<String, Link>>,
    /// When each address last replied directly.
    heard: Mutex<BTreeMap<String, Instant>>,
}

struct Link {
    way: Way,
    surveyed: Instant,
}

#[derive(Clone, Debug, PartialEq)]
enum Way {
    Direct,
    Through(Member),
    /// The last survey found none. Calls are still tried directly, but not waited for.
    None,
}

enum Urgency {
    /// With the tree's name.
    Forwarded((String, Command)),
    Usual,
    Liveness,
    Afresh,
}

impl Messenger {
    pub(super) fn new(
        peers: Arc<dyn Peers>,
        runtime: Runtime,
        me: Member,
        roster: Arc<Mutex<Arc<Roster>>>,
    ) -> Self {
        Messenger(Arc::new(Inner {
            peers,
            forwards: Forwards::default(),
            turns: Mutex::default(),
            runtime,
            me,
            roster,
            links: Mutex::default(),
            heard: Mutex::default(),
        }))
    }

    /// One attempt. It ends early if it turns out to have gone the wrong way.
    #[boxed]
    pub async fn ask(&self, member: &Member, request: Request, patience: Duration) -> Result<Reply> {
        let urgency = match &request {
            Request::Command { tree, command } => Urgency::Forwarded((tree.clone(), command.clone())),
            _ => Urgency::Usual,
        };
        let (url, call) = (&member.url, self.encode(Some(member.id), request));
        let way = self.way_to(url);
        if way != Way::Direct {
            self.survey_after(if way == Way::None { SURVEY_TIME } else { DETOUR_TIME }, member);
        }
        let wrong_way = async {
            sleep(LATE_AFTER).await;
            loop {
                self.survey_after(SURVEY_TIME, member);
                match (self.way_to(url), &way) {
                    (Way::Direct, Way::None) => {}
                    (now, _) if now == Way::None || now != way => return,
                    _ => {}
                }
                sleep(HEARTBEAT / 2).await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = self.send(&way, url, call, urgency, patience) => reply,
            () = wrong_way => Err(Error::unavailable(format!("{url} cannot be reached"))),
        };
        decode(url, &reply.inspect_err(|_| self.survey_after(SURVEY_TIME, member))?)
    }

    /// At once, to any one member.
    pub fn most_forwards(&self) -> usize {
        self.0.peers.most_forwards()
    }

    /// Whether a batch has lately been slow on its way to this member.
    pub fn was_slow(&self, member: &Member) -> bool {
        self.0.forwards.was_slow(&member.url)
    }

    pub(super) fn has_heard(&self, member: &Member, within: Duration) -> bool {
        self.0.heard.lock().get(&member.url).is_some_and(|heard| heard.elapsed() < within)
    }

    /// Answers [`Liveness::Turn`].
    pub(super) fn give_turn(&self, question: Question) -> Reply {
        Reply::Turn(self.0.turns.lock().answer(question))
    }

    /// Keeps a command that was long on its way, and puts it in the place of [`Request::Again`].
    pub fn receive(&self, request: Request) -> Request {
        match &request {
            Request::Command { tree, command } if !self.0.turns.lock().is_empty() => {
                let command = (tree.clone(), command.clone());
                let digest = digest(&command);
                self.0.turns.lock().note_arrival(digest, command);
                request
            }
            &Request::Again(digest) => {
                let arrived = self.0.turns.lock().arrived(digest);
                arrived.map_or(request, |(tree, command)| Request::Command { tree, command })
            }
            _ => request,
        }
    }

    pub(super) fn forget_old_commands(&self) {
        self.0.turns.lock().forget_old();
    }

    /// Tests the link itself, so it takes no detour.
    pub(super) async fn ask_directly(
        &self,
        member: &Member,
        message: Liveness,
        patience: Duration,
    ) -> Result<Reply> {
        let (url, call) = (&member.url, self.encode(Some(member.id), Request::Liveness(message)));
        decode(url, &self.send(&Way::Direct, url, call, Urgency::Liveness, patience).await?)
    }

    /// The same on a new connection.
    pub(super) async fn connect(&self, member: &Member, patience: Duration) -> Result<Reply> {
        let connect = Liveness::Connect(Bytes::from_static(&[0; PACKET_BYTES]));
        let (url, call) = (&member.url, self.encode(Some(member.id), Request::Liveness(connect)));
        decode(url, &self.send(&Way::Direct, url, call, Urgency::Afresh, patience).await?)
    }

    /// Asks whichever life is at `url` whether it has lost `coordinator`. It may be of another cluster.
    pub(super) async fn poll(&self, url: &str, coordinator: MemberId) -> Result<Reply> {
        let call = self.encode(None, Request::Liveness(Liveness::Poll { coordinator }));
        decode(url, &self.send(&Way::Direct, url, call, Urgency::Liveness, PROMPT).await?)
    }

    /// Answers [`Request::Relay`]. Only members are called, since the call carries this node's token.
    pub async fn relay(&self, url: &str, call: Bytes) -> Result<Reply> {
        if !self.0.roster.lock().gives_work_at(url) {
            return Err(Error::unavailable(format!("{url} is not a serving member")));
        }
        decode(url, &self.send(&Way::Direct, url, call, Urgency::Usual, RELAY_PATIENCE).await?)
    }

    fn encode(&self, to: Option<MemberId>, request: Request) -> Bytes {
        Call { address: Address { from: self.0.me.id, to }, request }.encode()
    }

    #[boxed]
    async fn send(
        &self,
        way: &Way,
        url: &str,
        call: Bytes,
        urgency: Urgency,
        patience: Duration,
    ) -> Result<Bytes> {
        let (first_stop, call) = match way {
            Way::Through(relay) => {
                (&relay.url[..], self.encode(Some(relay.id), Request::Relay { url: url.to_owned(), call }))
            }
            Way::Direct | Way::None => (url, call),
        };
        let call = match urgency {
            Urgency::Forwarded(command) => self.forward_to_the_end(first_stop, call, command).boxed(),
            Urgency::Usual => self.0.peers.call(first_stop, call),
            Urgency::Liveness => self.0.peers.call_urgently(first_stop, call),
            Urgency::Afresh => self.0.peers.call_afresh(first_stop, call),
        };
        let reply = timeout(patience, call).await;
        let reply = reply.map_err(|_| Error::unavailable(format!("{url} does not answer")))??;
        self.0.heard.lock().insert(first_stop.to_owned(), Instant::now());
        Ok(reply)
    }

    /// A batch that has been on its way for long goes on without its caller, whose next attempt then finds it there.
    async fn forward_to_the_end(&self, url: &str, call: Bytes, command: (String, Command)) -> Result<Bytes> {
        let (messenger, url) = (self.clone(), url.to_owned());
        let mut forward = async move { messenger.forward(&url, call, command).await }.boxed();
        match timeout(LONG, &mut forward).await {
            Ok(reply) => reply,
            Err(_) => {
                let reply = self.0.runtime.spawn_detached(timeout(LONGEST_OVERDUE, forward)).await;
                reply.map_err(|_| Error::unavailable("a forwarded batch does not arrive"))?
            }
        }
    }

    async fn forward(&self, url: &str, call: Bytes, command: (String, Command)) -> Result<Bytes> {
        let (Inner { peers, forwards, me, .. }, digest) = (&*self.0, &LazyLock::new(|| digest(&command)));
        let ask_turn = |is_overdue| async move {
            let question = Liveness::Turn(Question { sender: me.id, digest: **digest, is_overdue });
            let call = self.encode(None, Request::Liveness(question));
            let reply = self.send(&Way::Direct, url, call, Urgency::Liveness, SURVEY_TIME).await;
            match reply.and_then(|reply| decode(url, &reply)) {
                Ok(Reply::Turn(turn)) => turn,
                _ => Turn::Go,
            }
        };
        match forwards.send(&**peers, url, call, ask_turn).await? {
            Some(reply) => Ok(reply),
            None => {
                peers.forward(url, self.encode(None, Request::Again(**digest)), oneshot::channel().0).await
            }
        }
    }

    fn way_to(&self, url: &str) -> Way {
        self.0.links.lock().get(url).map_or(Way::Direct, |link| link.way.clone())
    }

    /// Looks for a way in the background, unless that began within `pause`.
    fn survey_after(&self, pause: Duration, member: &Member) {
        let (url, mut links) = (&member.url, self.0.links.lock());
        if links.get(url).is_some_and(|link| link.surveyed.elapsed() < pause) {
            return;
        }
        links.retain(|_, link| link.surveyed.elapsed() < 6 * DETOUR_TIME);
        self.0.heard.lock().retain(|_, heard| heard.elapsed() < DETOUR_TIME);
        let surveyed = Instant::now();
        links.entry(url.to_owned()).or_insert(Link { way: Way::Direct, surveyed }).surveyed = surveyed;
        let (messenger, member) = (self.clone(), member.clone());
        self.0.runtime.spawn(async move {
            let (way, url) = (messenger.find_way(&member).await, &member.url);
            if let Some(link) = messenger.0.links.lock().get_mut(url).filter(|link| link.way != way) {
                tracing::info!(peer = url, ?way, "the way to another node changed");
                link.way = way;
            }
        });
    }

    /// The direct way has a head start, and after it the detour in use.
    async fn find_way(&self, Member { id, url, .. }: &Member) -> Way {
        let (roster, known) = (self.0.roster.lock().clone(), self.way_to(url));
        let others =
            roster.serving().iter().filter(|member| member.url != *url && member.url != self.0.me.url);
        let mut relays: Vec<_> = others.map(|member| Way::Through(member.clone())).collect();
        relays.sort_by_cached_key(|way| (*way != known, self.0.runtime.random()));
        let probe = |way: Way| {
            let handicap = match way {
                Way::Direct => Duration::ZERO,
                _ if way == known => PROMPT / 2,
                _ => PROMPT,
            };
            let call = self.encode(Some(*id), Request::Liveness(Liveness::Probe));
            async move {
                sleep(handicap).await;
                decode(url, &self.send(&way, url, call, Urgency::Liveness, SURVEY_TIME - handicap).await?)
                    .map(|_| way)
            }
            .boxed()
        };
        // guard detours: `RELAYS_TRIED` -> `0`
        let ways = [Way::Direct].into_iter().chain(relays.into_iter().take(RELAYS_TRIED));
        let began = Instant::now();
        let found = select_ok(ways.map(probe)).await.map_or(Way::None, |(way, _)| way);
        if self.0.heard.lock().get(url).is_some_and(|&heard| heard > began) { Way::Direct } else { found }
    }
}

fn digest(command: &(String, Command)) -> u128 {
    xxh3_128(&postcard::to_stdvec(command).expect("a command is plain data"))
}

pub(super) fn decode(url: &str, reply: &[u8]) -> Result<Reply> {
    match Reply::decode(reply) {
        Some(Reply::Failed(error)) => Err(error),
        Some(reply) => Ok(reply),
        None => Err(Error::unavailable(format!("{url} sent a reply that this version cannot read"))),
    }
}

/// One attempt by a program that is no member, and has written the witness `from`.
pub async fn ask_from_outside(
    peers: &dyn Peers,
    from: MemberId,
    Member { id, url, .. }: &Member,
    request: Request,
) -> Result<Reply> {
    let call = Call { address: Address { from, to: Some(*id) }, request };
    let reply = timeout(RELAY_PATIENCE, peers.call(url, call.encode())).await;
    decode(url, &reply.map_err(|_| Error::unavailable(format!("{url} does not answer")))??)
}
