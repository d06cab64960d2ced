//! Calls between nodes, with delay, loss and one-way cuts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rootline_engine::{Node, Peers};
use rootline_protocol::{Error, Result};
use tokio::sync::oneshot;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::links::Direction;
use super::{Links, Process, Trap, World};

#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkFaults {
    /// The longest ordinary trip, one way.
    pub latency_ms: u64,
    /// Of requests, and of replies.
    pub loss_rate: f64,
    /// Trips that take up to [`STALL_MS`].
    pub stall_rate: f64,
}

const STALL_MS: u64 = 8000;

#[derive(Default)]
pub struct Network {
    pub faults: Mutex<NetworkFaults>,
    pub links: Links,
    listeners: Mutex<BTreeMap<Arc<str>, (Process, Node)>>,
    /// What the first sends to the second is lost.
    cuts: Mutex<BTreeSet<(Arc<str>, Arc<str>)>>,
    /// Nodes that no other can call, as behind a firewall. Their own calls are answered.
    pub unreachable: Mutex<BTreeSet<String>>,
    /// Nodes that take no new connection. Those that are open go on.
    pub shut: Mutex<BTreeSet<String>>,
    /// Nodes to which no call comes that fills a packet, as with a wrong MTU.
    pub losing_full_packets: Mutex<BTreeSet<String>>,
    /// The bytes a second that one call carries, however many there are.
    pub connection_rate: Mutex<Option<u64>>,
    /// As with 0.5.1 and earlier, only its reply shows that a batch has arrived.
    pub tells_no_arrival: Mutex<bool>,
    /// A call that is given up takes no more of the links. Otherwise half go on, as if from a proxy's buffer.
    pub resets_abandoned_calls: Mutex<bool>,
    /// Added to each trip to or from a node.
    pub delays: Mutex<BTreeMap<String, Duration>>,
    /// Addresses that lead to any one of several nodes, as through a load balancer.
    pub shared_addresses: Mutex<BTreeMap<String, Vec<String>>>,
    /// Nodes that are cut off from the others until a trap is released.
    isolated: Mutex<Vec<(String, Trap)>>,
    /// Since the story began.
    pub calls: Mutex<u64>,
    /// What other nodes have sent to each node since then.
    pub bytes_to: Mutex<BTreeMap<String, usize>>,
}

impl Network {
    /// The store's name in [`Self::cut`].
    pub const STORE: &str = "store";

    /// A process's name is its URL.
    pub fn plug_in(&self, process: Process, node: Node) {
        self.listeners.lock().insert(process.name.clone(), (process, node));
    }

    pub fn unplug(&self, name: &str) {
        let _dropped_outside_the_lock = self.listeners.lock().remove(name);
    }

    pub(super) fn unplug_all(&self) {
        let _dropped_outside_the_lock = std::mem::take(&mut *self.listeners.lock());
    }

    pub fn listener(&self, name: &str) -> Result<(Process, Node)> {
        let listener = self.listeners.lock().get(name).cloned();
        listener.ok_or_else(|| Error::unavailable(format!("{name} refused the connection")))
    }

    /// Loses what `from` sends to `to`, be it a request or a reply.
    pub fn cut(&self, from: &str, to: &str) {
        self.cuts.lock().insert((from.into(), to.into()));
    }

    pub fn mend(&self, from: &str, to: &str) {
        self.cuts.lock().remove(&(from.into(), to.into()));
    }

    pub fn isolate_until_released(&self, node: &str, trap: &Trap) {
        self.isolated.lock().push((node.to_owned(), trap.clone()));
    }

    fn is_isolated(&self, node: &str) -> bool {
        self.isolated.lock().iter().any(|(isolated, trap)| isolated == node && !trap.is_released())
    }

    pub(super) fn is_cut(&self, from: &str, to: &str) -> bool {
        self.cuts.lock().iter().any(|cut| (&*cut.0, &*cut.1) == (from, to))
    }
}

pub(super) struct PeerClient {
    pub world: Arc<World>,
    pub caller: Arc<str>,
}

#[async_trait]
impl Peers for PeerClient {
    async fn call_afresh(&self, url: &str, request: Bytes) -> Result<Bytes> {
        if self.world.network.shut.lock().contains(url) {
            return std::future::pending().await;
        }
        self.call(url, request).await
    }

    async fn call(&self, url: &str, request: Bytes) -> Result<Bytes> {
        self.forward(url, request, oneshot::channel().0).await
    }

    async fn forward(&self, url: &str, request: Bytes, on_its_way: oneshot::Sender<()>) -> Result<Bytes> {
        let (world, from) = (self.world.clone(), self.caller.clone());
        let to = world
            .network
            .shared_addresses
            .lock()
            .get(url)
            .map_or(url.to_owned(), |nodes| world.dice.pick(nodes));
        *world.network.calls.lock() += 1;
        let resets = *world.network.resets_abandoned_calls.lock();
        cross_links(&world, &from, &to, if resets { request.len() } else { 0 }).await;
        let exchange = async move {
            cross_links(&world, &from, &to, if resets { 0 } else { request.len() }).await;
            let is_blocked = world.network.unreachable.lock().contains(&to)
                || request.len() > 1400 && world.network.losing_full_packets.lock().contains(&to);
            travel(&world, &from, &to, request.len(), is_blocked).await?;
            let _until_the_reply = world.network.tells_no_arrival.lock().then_some(on_its_way);
            world.note(format_args!("{from} calls {to} {:x}", xxh3_64(&request)));
            let (process, node) = world.network.listener(&to)?;
            let reply = process.call(async move { Ok(node.answer_peer(request).await) }).await?;
            cross_links(&world, &to, &from, reply.len()).await;
            travel(&world, &to, &from, reply.len(), false).await?;
            Ok(reply)
        };
        // A server may or may not notice that its caller has gone.
        if self.world.dice.chance(0.5) {
            exchange.await
        } else {
            self.world.spawn(exchange).await.expect("nothing aborts an exchange")
        }
    }
}

async fn cross_links(world: &World, from: &str, to: &str, bytes: usize) {
    *world.network.bytes_to.lock().entry(to.into()).or_default() += bytes;
    world.network.links.carry(from, Direction::Out, bytes).await;
    world.network.links.carry(to, Direction::In, bytes).await;
}

async fn travel(world: &World, from: &str, to: &str, bytes: usize, is_blocked: bool) -> Result<()> {
    let (dice, network, faults) = (&world.dice, &world.network, *world.network.faults.lock());
    let connection_rate = *network.connection_rate.lock();
    if let Some(rate) = connection_rate {
        sleep(Duration::from_secs_f64(bytes as f64 / rate as f64)).await;
    }
    let delay: Duration =
        [from, to].iter().filter_map(|&node| network.delays.lock().get(node).copied()).sum();
    sleep(delay + dice.delay(if dice.chance(faults.stall_rate) { STALL_MS } else { faults.latency_ms }))
        .await;
    let is_cut = network.is_cut(from, to) || network.is_isolated(from) || network.is_isolated(to);
    if is_blocked || is_cut || dice.chance(faults.loss_rate) {
        world.note(format_args!("lost: {from} to {to}"));
        // Anything from a prompt reset to a long silence.
        sleep(dice.delay(30_000)).await;
        return Err(Error::unavailable(format!("the connection from {from} to {to} broke")));
    }
    Ok(())
}
